package io.mergepool.sql.parse;

import java.util.Optional;

/**
 * The syntax tree of {@code sql}. It depends on no tenant or table, so it can be cached by its text.
 *
 * @param hasOutputParameter whether a select list or VALUES has a parameter, which can then affect the types of the result
 * @param hasExponentLiteral whether a number has an exponent, as drivers write floats, so that products can be of any size
 */
public record ParsedStatement(
        String sql,
        StatementSyntax syntax,
        int parameterCount,
        boolean hasOutputParameter,
        boolean hasExponentLiteral) {
    /** Returns the name of the table that the statement changes, unless it is a query. */
    public Optional<String> findChangedTableName() {
        return switch (syntax) {
            case StatementSyntax.Insert insert -> Optional.of(insert.tableName());
            case StatementSyntax.Mutation mutation -> Optional.of(mutation.tableName());
            case StatementSyntax.CreateTable creation -> Optional.of(creation.tableName());
            case StatementSyntax.AlterTable alteration -> Optional.of(alteration.tableName());
            case StatementSyntax.Truncate truncation -> Optional.of(truncation.tableName());
            case StatementSyntax.DropPartitions drop -> Optional.of(drop.tableName());
            case StatementSyntax.SetRetention retention -> Optional.of(retention.tableName());
            case StatementSyntax.DropTable drop -> Optional.of(drop.tableName());
            default -> Optional.empty();
        };
    }

    /** Returns whether the statement returns rows and changes nothing. */
    public boolean isQuery() {
        return syntax instanceof StatementSyntax.Query
                || syntax instanceof StatementSyntax.Explain
                || syntax instanceof StatementSyntax.ShowTables
                || syntax instanceof StatementSyntax.DescribeTable;
    }

    /** Returns the line and column of the character at {@code position}. */
    public String describePosition(int position) {
        return SqlTokenizer.describePosition(sql, position);
    }
}
