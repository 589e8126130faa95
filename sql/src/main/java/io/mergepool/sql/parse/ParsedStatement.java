package io.mergepool.sql.parse;

import java.util.Optional;

/**
 * The syntax tree of {@code sql}. It depends on no tenant or table, so it can be cached by its text.
 */
public record ParsedStatement(String sql, StatementSyntax syntax, int parameterCount) {
    /** Returns the name of the table that the statement changes, if it is an INSERT, UPDATE or DELETE. */
    public Optional<String> findDmlTableName() {
        return switch (syntax) {
            case StatementSyntax.Insert insert -> Optional.of(insert.tableName());
            case StatementSyntax.Mutation mutation -> Optional.of(mutation.tableName());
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
