package io.mergepool.sql.parse;

import java.util.Optional;

/**
 * The syntax tree of {@code sql}. It depends on no tenant or table, so it can be cached by its text.
 *
 * @param hasSelect whether the text has the keyword SELECT
 */
public record ParsedStatement(String sql, StatementSyntax syntax, int parameterCount, boolean hasSelect) {
    /** Returns the statement if it is an INSERT with a VALUES list that reads no table. */
    public Optional<StatementSyntax.Insert> findConstantInsert() {
        return syntax instanceof StatementSyntax.Insert insert
                        && insert.source() instanceof QuerySyntax.ValueRows
                        && !hasSelect
                ? Optional.of(insert)
                : Optional.empty();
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
