package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.Batches;
import io.mergepool.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Computes the upserts and tombstones of one evaluation of an INSERT, UPDATE or DELETE. Changes no table. */
final class ChangeEvaluator {
    private final Session session;
    private final RunningStatement statement;
    private final ReadTracker reads;
    private final ChangeSet changes;
    private long rowCount;

    ChangeEvaluator(Session session, RunningStatement statement, ReadTracker reads, ChangeSet changes) {
        this.session = session;
        this.statement = statement;
        this.reads = reads;
        this.changes = changes;
    }

    /** Adds the rows of {@code plan} to the change set, and returns their number. */
    long evaluatePlan(StatementPlan.RowChanges plan) {
        switch (plan) {
            case StatementPlan.Insert insert -> evaluateInsert(insert);
            case StatementPlan.QueryMutation mutation -> evaluateQuery(mutation);
            case StatementPlan.Mutation mutation -> evaluateParameterRows(mutation);
        }
        return rowCount;
    }

    private void evaluateInsert(StatementPlan.Insert insert) {
        for (PlanNode source : insert.sources()) {
            readRows(source, rows -> {
                RowValidator.checkRows(insert.table().schema(), rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
                addRows(insert.table(), rows);
            });
        }
    }

    private void evaluateQuery(StatementPlan.QueryMutation mutation) {
        TableSchema schema = mutation.table().schema();
        readRows(mutation.rowPlan(), result -> {
            RowBatch rows = mutation.isDelete() ? createTombstones(schema, result) : result;
            RowValidator.checkRows(schema, rows, _ -> "UPDATE");
            addRows(mutation.table(), rows);
        });
        if (!mutation.isDelete()) {
            checkColumnCount(mutation.table());
        }
    }

    private static RowBatch createTombstones(TableSchema schema, RowBatch keys) {
        Iterator<ColumnVector> keyColumns = keys.columns().iterator();
        // The columns share one vector of NULLs for each representation.
        List<ColumnVector> nullColumns = RowBatches.appendNullColumns(
                        new RowBatch(keys.rowCount(), List.of(), null), 2, index -> index == 1)
                .columns();
        List<ColumnVector> columns = new ArrayList<>();
        for (Column column : schema.columns()) {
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
    private void evaluateParameterRows(StatementPlan.Mutation plan) {
        TableDefinition table = plan.table();
        MutationMessage message = ChangeEncoder.encodeChanges(table.schema(), plan.changes());
        if (message.getEntriesCount() == 0) {
            return;
        }
        BoundMutation mutation = new BoundMutation(table.schema(), message, session);
        mutation.setCancellationCheck(() -> {
            statement.checkNotCancelled();
            return session.cancellationCheck().getAsBoolean();
        });
        List<Integer> columnIndexes =
                IntStream.range(0, table.schema().columns().size()).boxed().toList();
        readRows(
                new PlanNode.Scan(table, columnIndexes, mutation.createCandidateCondition()),
                rows -> applyMutation(table, mutation, rows));
        checkColumnCount(table);
    }

    /** Halves {@code candidates} after an error, because the size limit of a mutation applies to each batch. */
    private void applyMutation(TableDefinition table, BoundMutation mutation, RowBatch candidates) {
        RowBatch rows;
        try {
            rows = mutation.computeChanges(candidates);
        } catch (MergepoolException error) {
            int halfCount = candidates.rowCount() / 2;
            if (halfCount == 0) {
                throw error;
            }
            applyMutation(table, mutation, RowBatches.sliceRows(candidates, 0, halfCount));
            applyMutation(
                    table, mutation, RowBatches.sliceRows(candidates, halfCount, candidates.rowCount() - halfCount));
            return;
        }
        addRows(table, rows);
    }

    /** An UPDATE writes whole rows, so it would clear a column that was added between its planning and its snapshot. */
    private void checkColumnCount(TableDefinition table) {
        if (session.warehouse()
                .findTable(table.tenantName(), table.name())
                .filter(current -> current.schema().columns().size()
                        == table.schema().columns().size())
                .isEmpty()) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "Table %s was altered or dropped during the statement".formatted(table.name()));
        }
    }

    private void readRows(PlanNode plan, Consumer<RowBatch> consumer) {
        try (BatchIterator batches = plan instanceof PlanNode.Values values
                ? Batches.fromRows(values.rows().iterator(), values.types())
                : session.executeQuery(plan, statement, reads)) {
            for (RowBatch rows = batches.readBatch(); rows != null; rows = batches.readBatch()) {
                consumer.accept(rows);
            }
        }
    }

    private void addRows(TableDefinition table, RowBatch rows) {
        statement.addRowCount(rows.rowCount());
        changes.addRows(table, rows);
        rowCount += rows.rowCount();
    }
}
