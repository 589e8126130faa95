package io.mergepool.sql.parse;

/** The syntax tree of {@code sql}. It depends on no tenant or table, so it can be cached by its text. */
public record ParsedStatement(String sql, StatementSyntax syntax, int parameterCount) {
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
