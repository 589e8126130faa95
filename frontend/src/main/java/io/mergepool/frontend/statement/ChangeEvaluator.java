package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.query.StatementTimer;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.Batches;
import io.mergepool.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the upserts and tombstones of one evaluation of an INSERT, UPDATE or DELETE. Changes no table. */
final class ChangeEvaluator {
    private final Session session;
    private final RunningStatement statement;
    private final ReadTracker reads;
    private final BiConsumer<TableDefinition, RowBatch> changeConsumer;
    private @Nullable RowDigest digest;
    private long rowCount;
    private @Nullable RowBatch lastRows;

    ChangeEvaluator(Session session, RunningStatement statement, ReadTracker reads, ChangeSet changes) {
        this(session, statement, reads, changes::addRows);
    }

    private ChangeEvaluator(
            Session session,
            RunningStatement statement,
            ReadTracker reads,
            BiConsumer<TableDefinition, RowBatch> changeConsumer) {
        this.session = session;
        this.statement = statement;
        this.reads = reads;
        this.changeConsumer = changeConsumer;
    }

    /** For a statement of a transaction. Adds the rows that its queries return to {@code rowDigest}. */
    long evaluatePlan(StatementPlan.RowChanges plan, RowDigest rowDigest) {
        digest = rowDigest;
        return evaluatePlan(plan, new SourceSnapshots());
    }

    /** Returns the {@link RowDigest} of an evaluation of {@code plan}, and discards its changes. */
    static long digestPlan(
            Session session, RunningStatement statement, ReadTracker reads, StatementPlan.RowChanges plan) {
        RowDigest rowDigest = new RowDigest();
        var _ = new ChangeEvaluator(session, statement, reads, (_, _) -> {}).evaluatePlan(plan, rowDigest);
        return rowDigest.getHash();
    }

    /** Adds the rows of {@code plan} to the change set, and returns their number. Throws a CONFLICT if it loses its snapshot. */
    long evaluatePlan(StatementPlan.RowChanges plan, SourceSnapshots snapshots) {
        switch (plan) {
            case StatementPlan.Insert insert -> evaluateInsert(insert, snapshots);
            case StatementPlan.QueryMutation mutation -> evaluateQuery(mutation);
            case StatementPlan.Mutation mutation -> evaluateParameterRows(mutation, null);
        }
        return rowCount;
    }

    /** Like {@link #evaluatePlan}, for a table that has only {@code row}. Reads nothing. */
    long evaluateOnRow(StatementPlan.Mutation plan, RowBatch row) {
        evaluateParameterRows(plan, row);
        return rowCount;
    }

    /** Returns the last nonempty batch of changed rows. */
    RowBatch getLastRows() {
        return requireNonNull(lastRows);
    }

    private void evaluateInsert(StatementPlan.Insert insert, SourceSnapshots snapshots) {
        try {
            for (Iterator<PlanNode> sources = insert.sources().iterator(); sources.hasNext(); ) {
                PlanNode source = sources.next();
                snapshots.holdTables(source, sources::hasNext, session, statement, reads);
                readRows(source, rows -> {
                    RowValidator.checkRows(
                            insert.table().schema(), rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
                    addRows(insert.table(), rows);
                });
            }
        } finally {
            snapshots.releaseTables();
        }
    }

    private void evaluateQuery(StatementPlan.QueryMutation mutation) {
        TableSchema schema = mutation.table().schema();
        readRows(mutation.rowPlan(), result -> {
            if (mutation.isDelete()) {
                addRows(mutation.table(), createTombstones(schema, result));
            } else {
                RowValidator.checkRows(schema, result, _ -> "UPDATE");
                addRows(mutation.table(), result);
            }
        });
    }

    /** The result ends with the last key or version column, like a batch from before the other columns were added. */
    private static RowBatch createTombstones(TableSchema schema, RowBatch keys) {
        Iterator<ColumnVector> keyColumns = keys.columns().iterator();
        // The columns share one vector of NULLs for each representation.
        List<ColumnVector> nullColumns = RowBatches.appendNullColumns(
                        new RowBatch(keys.rowCount(), List.of(), null), 2, index -> index == 1)
                .columns();
        List<ColumnVector> columns = new ArrayList<>();
        while (keyColumns.hasNext()) {
            Column column = schema.columns().get(columns.size());
            columns.add(
                    schema.isTombstoneColumn(columns.size())
                            ? keyColumns.next()
                            : nullColumns.get(column.type().isBytes() ? 1 : 0));
        }
        boolean[] tombstones = new boolean[keys.rowCount()];
        Arrays.fill(tombstones, true);
        return new RowBatch(keys.rowCount(), columns, tombstones);
    }

    /** Reads each candidate row once, and applies the changes to it in turn. */
    private void evaluateParameterRows(StatementPlan.Mutation plan, @Nullable RowBatch givenRow) {
        TableDefinition table = plan.table();
        StatementTimer timer = new StatementTimer(session.limits().queryTimeout(), () -> {
            statement.checkNotCancelled();
            return session.cancellationCheck().getAsBoolean();
        });
        try (RowMutator mutator = new RowMutator(table.schema(), session, timer)) {
            mutator.addChanges(plan.changes());
            if (!mutator.canMatchRows()) {
                return;
            }
            Consumer<RowBatch> consumer =
                    candidates -> mutator.computeChanges(candidates, rows -> addRows(table, rows));
            if (givenRow == null) {
                List<Integer> columnIndexes = IntStream.range(
                                0, table.schema().columns().size())
                        .boxed()
                        .toList();
                readRows(new PlanNode.Scan(table, columnIndexes, mutator.createCandidateCondition()), consumer);
            } else {
                consumer.accept(givenRow);
            }
        }
    }

    private void readRows(PlanNode plan, Consumer<RowBatch> consumer) {
        RowDigest rowDigest = digest;
        if (rowDigest == null || plan instanceof PlanNode.Values) {
            executePlan(plan, consumer);
            return;
        }
        Optional<SortKeyPlan> sortKeyPlan = SortKeyPlan.addSortKeys(plan);
        boolean isOrdered = sortKeyPlan.isEmpty() && isSorted(plan);
        int columnCount = plan.getColumnTypes().size();
        rowDigest.startQuery();
        executePlan(sortKeyPlan.map(SortKeyPlan::plan).orElse(plan), rows -> {
            rowDigest.addRows(rows, isOrdered);
            consumer.accept(
                    rows.columns().size() <= columnCount
                            ? rows
                            : new RowBatch(
                                    rows.rowCount(), List.copyOf(rows.columns().subList(0, columnCount)), null));
        });
    }

    private void executePlan(PlanNode plan, Consumer<RowBatch> consumer) {
        try (BatchIterator batches = plan instanceof PlanNode.Values values
                ? Batches.fromRows(values.rows().iterator(), values.types())
                : session.executeQuery(plan, statement, reads)) {
            for (RowBatch rows = batches.readBatch(); rows != null; rows = batches.readBatch()) {
                consumer.accept(rows);
            }
        }
    }

    /** Of the rows with one key, the last one applies. */
    private static boolean isSorted(PlanNode plan) {
        return plan instanceof PlanNode.Sort
                || (plan.getInputs().size() == 1
                        && !(plan instanceof PlanNode.Aggregate)
                        && isSorted(plan.getInputs().getFirst()));
    }

    private void addRows(TableDefinition table, RowBatch rows) {
        RowValidator.checkRowSizes(rows);
        statement.addRowCount(rows.rowCount());
        changeConsumer.accept(table, rows);
        rowCount += rows.rowCount();
        if (rows.rowCount() > 0) {
            lastRows = rows;
        }
    }
}
