package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import org.jspecify.annotations.Nullable;

/** Parses the clauses that drop partitions. */
final class PartitionParser {
    private static final int MAX_RETENTION_DAYS = 100_000;

    private PartitionParser() {}

    /** Parses what follows ALTER TABLE and its name, or returns null if that is another action. */
    static @Nullable StatementSyntax tryParseAction(TokenStream tokens, String tableName) {
        StatementSyntax statement;
        if (tokens.acceptText("DROP", "PARTITION", "(")) {
            String columnName = tokens.parseName();
            boolean isUpperBound = tokens.acceptText("<");
            if (!isUpperBound && !tokens.acceptText("=")) {
                throw tokens.createSyntaxError("'=' or '<'");
            }
            statement = new StatementSyntax.DropPartitions(
                    tableName, columnName, isUpperBound, new ExpressionParser(tokens).parseExpression());
        } else if (tokens.acceptText("SET", "(")) {
            statement = new StatementSyntax.SetRetention(tableName, parseRetentionDays(tokens));
        } else {
            return null;
        }
        tokens.expectText(")");
        return statement;
    }

    static int parseRetentionDays(TokenStream tokens) {
        tokens.expectText("retention_days", "=");
        int dayCount = tokens.parseInteger();
        if (dayCount < 0 || dayCount > MAX_RETENTION_DAYS) {
            throw createInvalidArgument(
                    "Expected 0 <= retention_days <= %d: retention_days=%d".formatted(MAX_RETENTION_DAYS, dayCount));
        }
        return dayCount;
    }
}
