package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.evaluator.RowEvaluator;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.vector.Batch;
import java.util.List;

/** The keys that a transaction has written to one table. */
final class WrittenKeys {
    private final TableSchema schema;
    private final List<ColumnType> keyTypes;
    private final MemoryReservation memory;

    /** The first keys, which fit in one batch. If there are more, any key counts as written. */
    private RowBatchBuilder keys;

    private long rowCount;

    /** @param memory is used only by this object, and closed by the caller */
    WrittenKeys(TableSchema schema, MemoryReservation memory) {
        this.schema = schema;
        this.keyTypes = schema.keyColumnIndexes().stream()
                .map(schema.getColumnTypes()::get)
                .toList();
        this.memory = memory;
        this.keys = new RowBatchBuilder(keyTypes);
    }

    void addRows(TableDefinition table, RowBatch rows) {
        if (table.schema().columns().size() != schema.columns().size()) {
            throw new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    ErrorReason.CONFLICT,
                    "Table %s was altered during the transaction".formatted(table.name()));
        }
        rowCount += rows.rowCount();
        if (rowCount > Batch.MAX_ROW_COUNT) {
            return;
        }
        RowBatch addedKeys = RowBatches.selectColumns(rows, schema.keyColumnIndexes());
        // The arrays of a builder grow by doubling.
        memory.reserveBytes(2 * RowBatches.estimateSizeBytes(addedKeys));
        keys.appendRange(addedKeys, 0, rows.rowCount());
    }

    long getRowCount() {
        return rowCount;
    }

    /** Forgets the keys that were added since {@link #getRowCount} returned {@code earlierRowCount}. */
    void truncateKeys(long earlierRowCount) {
        if (earlierRowCount < keys.getRowCount()) {
            RowBatch earlierKeys = keys.build();
            keys = new RowBatchBuilder(keyTypes);
            keys.appendRange(earlierKeys, 0, (int) earlierRowCount);
            memory.setBytes(Math.min(memory.getUsedBytes(), 2 * RowBatches.estimateSizeBytes(keys.build())));
        }
        rowCount = earlierRowCount;
    }

    /** Returns false only if {@code filter} rejects every row that has a written key, whatever its other values are. */
    boolean mayMatchFilter(Expression filter) {
        if (rowCount > Batch.MAX_ROW_COUNT) {
            return true;
        }
        List<Integer> keyIndexes = schema.keyColumnIndexes();
        Expression condition = Expressions.replaceColumns(
                Expressions.combineConjuncts(Expressions.splitConjuncts(filter).stream()
                        .filter(conjunct -> !Expressions.canFail(conjunct)
                                && Expressions.collectColumns(conjunct).stream().allMatch(keyIndexes::contains))
                        .toList()),
                column -> new Expression.ColumnReference(keyIndexes.indexOf(column.index()), column.type()));
        try (MemoryReservation buffers = memory.createChild()) {
            return new RowEvaluator(keyTypes, buffers::reserveBytes).selectRows(condition, keys.build()).length > 0;
        }
    }
}
