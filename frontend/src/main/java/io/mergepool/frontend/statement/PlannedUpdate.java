package io.mergepool.frontend.statement;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Volatility;
import io.mergepool.sql.parse.StatementSyntax;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A statement that changes a table, with its parameters bound. Nothing has been read or evaluated yet. */
public sealed interface PlannedUpdate {
    /**
     * An INSERT whose rows are not computed yet.
     *
     * @param rows evaluates the statement, and yields whole rows in the table's types
     */
    record Insert(TableDefinition table, Volatility volatility, Supplier<BatchIterator> rows)
            implements PlannedUpdate {}

    /**
     * UPDATE or DELETE.
     *
     * @param isConstant whether it assigns only constants under a condition that cannot fail. It is then idempotent, and
     *     valid either for all rows or for none
     * @param evaluator evaluates the statement, and passes its parts, at least one and with disjoint keys, to its argument
     */
    record Mutation(
            TableDefinition table,
            Volatility volatility,
            boolean isConstant,
            Consumer<Consumer<MutationMessage>> evaluator)
            implements PlannedUpdate {}

    record CreateTable(
            String tableName, TableSchema schema, OptionalInt shardCount, int retentionDays, boolean ignoresExisting)
            implements PlannedUpdate {}

    record AlterTable(StatementSyntax.AlterTable statement) implements PlannedUpdate {}
    /** TRUNCATE or DROP PARTITION. */
    record DropPartitions(TableDefinition table, PartitionRange range) implements PlannedUpdate {}

    record SetRetention(TableDefinition table, int dayCount) implements PlannedUpdate {}

    record DropTable(String tableName, boolean ignoresMissing) implements PlannedUpdate {}
}
