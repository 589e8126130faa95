package io.mergepool.sql.parse;

import io.mergepool.format.TableSchema;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A statement as written. Immutable. */
public sealed interface StatementSyntax {
    record Query(QuerySyntax query) implements StatementSyntax {}

    record Explain(QuerySyntax query) implements StatementSyntax {}

    record ShowTables() implements StatementSyntax {}

    record DescribeTable(String tableName) implements StatementSyntax {}

    /**
     * INSERT with VALUES or a query.
     *
     * @param columnNames empty for all columns
     */
    record Insert(String tableName, List<String> columnNames, QuerySyntax source) implements StatementSyntax {}

    /**
     * An UPDATE that assigns {@code values} to {@code columnNames}, or a DELETE if both are empty.
     *
     * @param from the other tables, after FROM or USING
     */
    record Mutation(
            List<QuerySyntax.NamedQuery> namedQueries,
            String tableName,
            @Nullable String alias,
            List<String> columnNames,
            List<ExpressionSyntax> values,
            @Nullable TableSyntax from,
            @Nullable ExpressionSyntax where)
            implements StatementSyntax {}

    record CreateTable(
            String tableName, TableSchema schema, OptionalInt shardCount, int retentionDays, boolean ignoresExisting)
            implements StatementSyntax {}

    record AlterTable(String tableName, boolean ignoresMissing, AlterationSyntax alteration)
            implements StatementSyntax {}

    record Truncate(String tableName) implements StatementSyntax {}

    /** Drops the partition of {@code value} or, if {@code isUpperBound}, all those below it. */
    record DropPartitions(String tableName, String columnName, boolean isUpperBound, ExpressionSyntax value)
            implements StatementSyntax {}

    record SetRetention(String tableName, int dayCount) implements StatementSyntax {}

    record DropTable(String tableName, boolean ignoresMissing) implements StatementSyntax {}
}
