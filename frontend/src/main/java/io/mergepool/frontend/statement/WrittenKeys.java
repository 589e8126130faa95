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
import org.jspecify.annotations.Nullable;

/** The keys that a transaction has written to one table. */
final class WrittenKeys {
    private final TableSchema schema;
    private final List<ColumnType> keyTypes;
    private final MemoryReservation memory;

    /** Null once the keys exceed one batch, after which any key counts as written. */
    private @Nullable RowBatchBuilder keys;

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
        if (keys == null || keys.getRowCount() + rows.rowCount() > Batch.MAX_ROW_COUNT) {
            keys = null;
            return;
        }
        RowBatch addedKeys = RowBatches.selectColumns(rows, schema.keyColumnIndexes());
        // The arrays of a builder grow by doubling.
        memory.reserveBytes(2 * RowBatches.estimateSizeBytes(addedKeys));
        keys.appendRange(addedKeys, 0, rows.rowCount());
    }

    /** Returns false only if {@code filter} rejects every row that has a written key, whatever its other values are. */
    boolean mayMatchFilter(Expression filter) {
        if (keys == null) {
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
