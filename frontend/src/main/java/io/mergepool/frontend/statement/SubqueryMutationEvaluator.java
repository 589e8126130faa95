package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.Session;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.plan.StatementPlan.SubqueryMutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One evaluation of a {@link SubqueryMutation}. Each part has some of the keys, and the subqueries' results as constants. */
final class SubqueryMutationEvaluator {
    /** The heap size of the expression nodes and messages that one value of a subquery becomes. */
    private static final int SUBQUERY_VALUE_BYTES = 250;

    /** The heap size up to which the results of subqueries become constants, which every shard receives. */
    private static final int MAX_SUBQUERY_BYTES = 8 << 20;

    /** The heap size of the keys that may arrive before the last result of a subquery. */
    private static final int MAX_PENDING_KEY_BYTES = 16 << 20;

    private final Session session;
    private final String sql;
    private final SubqueryMutation mutation;
    private final List<ColumnType> types;
    private final int countColumnIndex;

    /** The keys that are read and in no part yet. */
    private final Deque<RowBatch> pendingKeys = new ArrayDeque<>();

    SubqueryMutationEvaluator(Session session, String sql, SubqueryMutation mutation) {
        this.session = session;
        this.sql = sql;
        this.mutation = mutation;
        types = mutation.rowPlan().getColumnTypes();
        countColumnIndex =
                types.size() - mutation.table().schema().keyColumnIndexes().size() - 1;
    }

    /** Returns false, having passed nothing to {@code parts}, if the statement needs its fallback plan. */
    boolean tryEvaluateParts(Consumer<MutationMessage> parts) {
        List<@Nullable Object[]> results = null;
        try (MemoryReservation resultMemory = session.createReservation(MemoryUse.STATEMENT);
                MemoryReservation keyMemory = session.createReservation(MemoryUse.STATEMENT);
                BatchIterator batches = session.executeQuery(mutation.rowPlan(), sql)) {
            results = tryReadResults(batches, resultMemory, keyMemory);
            if (results != null) {
                encodeParts(MutationCodec.createEntry(mutation.changeFactory().apply(results)), batches, parts);
            }
        } catch (RuntimeException error) {
            // In the fallback plan, a CASE or the like may skip the subquery that failed.
            if (results != null || !MergepoolException.hasCode(error, ErrorCode.INVALID_ARGUMENT)) {
                throw error;
            }
        }
        return results != null;
    }

    /** Returns null if the results, or the keys that arrive before the last of them, are too large. */
    private @Nullable List<@Nullable Object[]> tryReadResults(
            BatchIterator batches, MemoryReservation resultMemory, MemoryReservation keyMemory) {
        List<ColumnType> resultTypes = types.subList(1, countColumnIndex);
        List<@Nullable Object[]> results = new ArrayList<>();
        long expectedRowCount = -1;
        for (RowBatch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
            RowBatch count = selectRows(batch, SubqueryMutation.COUNT_TAG, countColumnIndex, countColumnIndex + 1);
            if (count.rowCount() > 0) {
                expectedRowCount = getFirstColumn(count)[0];
            }
            RowBatch rows = selectRows(batch, SubqueryMutation.RESULT_TAG, 1, countColumnIndex);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                results.add(Batches.readRow(rows, resultTypes, rowIndex));
                resultMemory.reserveBytes(SqlValues.estimateSizeBytes(results.getLast())
                        + (resultTypes.size() - 1L) * SUBQUERY_VALUE_BYTES);
                if (resultMemory.getUsedBytes() > MAX_SUBQUERY_BYTES
                        || results.size() > SubqueryMutation.MAX_RESULT_ROW_COUNT) {
                    return null;
                }
            }
            keyMemory.reserveBytes(addPendingKeys(batch));
            if (results.size() == expectedRowCount) {
                return results;
            }
            if (keyMemory.getUsedBytes() > MAX_PENDING_KEY_BYTES) {
                return null;
            }
        }
        throw new IllegalStateException(
                "The subqueries returned %d rows; expected_row_count=%d".formatted(results.size(), expectedRowCount));
    }

    /** An entry without keys would apply to the whole table, so the part of a statement that matches no row has no entry. */
    private void encodeParts(
            MutationMessage.Entry.Builder entry, BatchIterator batches, Consumer<MutationMessage> parts) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT)) {
            KeyedPartSize partSize = new KeyedPartSize(memory);
            for (RowBatch keys = readKeys(batches); keys != null; keys = readKeys(batches)) {
                if (partSize.isFull()) {
                    parts.accept(MutationMessage.newBuilder().addEntries(entry).build());
                    entry.clearKeys();
                    partSize.startNextPart();
                }
                MutationMessage.Entry encodedKeys = MutationMessage.Entry.newBuilder()
                        .addAllKeys(MutationCodec.encodeKeys(mutation.table().schema(), keys))
                        .build();
                partSize.addRows(keys, encodedKeys.getSerializedSize());
                entry.addAllKeys(encodedKeys.getKeysList());
            }
            parts.accept(
                    entry.getKeysCount() == 0
                            ? MutationMessage.getDefaultInstance()
                            : MutationMessage.newBuilder().addEntries(entry).build());
        }
    }

    private @Nullable RowBatch readKeys(BatchIterator batches) {
        while (pendingKeys.isEmpty()) {
            RowBatch batch = batches.readBatch();
            if (batch == null) {
                return null;
            }
            var _ = addPendingKeys(batch);
        }
        return pendingKeys.remove();
    }

    /** Returns the heap size of the keys in {@code batch}. */
    private long addPendingKeys(RowBatch batch) {
        RowBatch keys = selectRows(batch, SubqueryMutation.KEY_TAG, countColumnIndex + 1, types.size());
        if (keys.rowCount() > 0) {
            RowStager.splitRows(keys, KeyedPartSize.MAX_BATCH_BYTES).forEach(pendingKeys::add);
        }
        return RowBatches.estimateSizeBytes(keys);
    }

    private static RowBatch selectRows(RowBatch batch, long tag, int startColumnIndex, int endColumnIndex) {
        long[] tags = getFirstColumn(batch);
        int[] rowIndexes = IntStream.range(0, batch.rowCount())
                .filter(rowIndex -> tags[rowIndex] == tag)
                .toArray();
        return RowBatches.selectRows(
                new RowBatch(batch.rowCount(), batch.columns().subList(startColumnIndex, endColumnIndex), null),
                rowIndexes,
                rowIndexes.length);
    }

    private static long[] getFirstColumn(RowBatch batch) {
        return ((LongVector) batch.columns().getFirst()).values();
    }
}
