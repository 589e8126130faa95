package io.mergepool.frontend.statement;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.TableDefinition;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A statement that changes a table, with its parameters bound. Nothing has been read or evaluated yet. */
public sealed interface PlannedUpdate {
    /**
     * An INSERT whose rows are not computed yet.
     *
     * @param isConstant whether every evaluation gives the same rows
     * @param rows evaluates the statement, and yields whole rows in the table's types
     */
    record Insert(TableDefinition table, boolean isConstant, boolean readsTables, Supplier<BatchIterator> rows)
            implements PlannedUpdate {}

    /**
     * UPDATE or DELETE.
     *
     * @param readsOwnTable whether a subquery or the FROM clause reads {@code table}, and could see the statement's changes
     * @param strictEvaluationCount how many of the first evaluations skip a row that another statement has changed after
     *     their query. Empty if no query selects the rows
     * @param evaluator evaluates the statement, and passes its parts, at least one and with disjoint keys, to its argument.
     *     Each call uses the same current time
     */
    record Mutation(
            TableDefinition table,
            boolean readsOwnTable,
            OptionalInt strictEvaluationCount,
            SourceTables sources,
            Consumer<Consumer<MutationMessage>> evaluator)
            implements PlannedUpdate {}
}
