package io.mergepool.shard.write;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.RowMutation;
import io.mergepool.storage.scan.Scans;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the changes of an UPDATE or DELETE on a snapshot, in bounded memory. Its methods block and close the snapshot. */
public final class MutationEvaluator {
    /** @param resumeKey the normalized key at which the next part starts; empty if no row remains */
    @SuppressWarnings("ArrayRecordComponent")
    record Changes(int rowCount, byte[] encodedRows, Set<ByteBuffer> keys, ByteString resumeKey) {}

    /** The heap size of an element of {@link Changes#keys}. */
    private static final int KEY_OVERHEAD_BYTES = 100;
    /** A builder's arrays are up to twice their content, and the encoded rows are a further copy. */
    private static final int COPY_COUNT = 3;
    /** Limits the assigned values that one call of the mutation returns. */
    private static final long MAX_SLICE_BYTES = 16L << 20;

    /** A batch of candidates is read, selected, projected, and appended to a builder that doubles its arrays. */
    private static final int CANDIDATE_COPY_COUNT = 5;

    private final TableSchema schema;
    private final MemoryManager memoryManager;
    private final String tenantName;
    private final KeyCodec keyCodec;
    private final RowMutation mutation;

    public MutationEvaluator(TableSchema schema, RowMutation mutation, MemoryManager memoryManager, String tenantName) {
        this.memoryManager = memoryManager;
        this.tenantName = tenantName;
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.mutation = mutation;
    }

    /** Throws the error of the first row for which the statement is invalid. */
    public void checkRows(ShardSnapshot snapshot) {
        scanChanges(snapshot, mutation.getScanRequest(), false, _ -> true);
    }

    /**
     * Returns all changes, or null if they exceed {@code maxBytes} or {@code memory}. In either case, unless
     * {@code isChecked}, it has the effect of {@link #checkRows}.
     */
    @Nullable
    Changes tryComputeChanges(ShardSnapshot snapshot, boolean isChecked, long maxBytes, MemoryReservation memory) {
        List<RowBatch> batches = new ArrayList<>();
        AtomicBoolean isTooLarge = new AtomicBoolean();
        scanChanges(snapshot, mutation.getScanRequest(), isChecked, changes -> {
            long heapBytes = estimateHeapBytes(changes);
            if (!isTooLarge.get()
                    && memory.getUsedBytes() + heapBytes <= COPY_COUNT * maxBytes
                    && memory.tryReserveBytes(heapBytes)) {
                batches.add(changes);
                return true;
            }
            isTooLarge.set(true);
            batches.clear();
            memory.setBytes(0);
            return !isChecked;
        });
        return isTooLarge.get() ? null : encodeChanges(batches, true);
    }

    /** Returns the changes from {@code startKey} on, in key order, until they reach {@code targetBytes}. Requires checked rows. */
    Changes computePart(ShardSnapshot snapshot, ByteString startKey, long targetBytes, MemoryReservation memory) {
        List<RowBatch> batches = new ArrayList<>();
        ScanRequest request = restrictScan(mutation.getScanRequest(), startKey);
        if (request.getKeysCount() == 0 && request.getKeyRangesCount() == 0) {
            snapshot.close();
            return encodeChanges(batches, true);
        }
        boolean isComplete = scanChanges(snapshot, request, true, changes -> {
            if (memory.getUsedBytes() >= COPY_COUNT * targetBytes) {
                return false;
            }
            memory.reserveBytes(estimateHeapBytes(changes));
            batches.add(changes);
            return true;
        });
        return encodeChanges(batches, isComplete);
    }

    private static long estimateHeapBytes(RowBatch changes) {
        return COPY_COUNT * RowBatches.estimateSizeBytes(changes) + (long) KEY_OVERHEAD_BYTES * changes.rowCount();
    }

    /** Returns an ordered scan of the keys from {@code startKey} on. It has no keys and no key ranges if none remain. */
    private static ScanRequest restrictScan(ScanRequest request, ByteString startKey) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        ScanRequest.Builder result =
                request.toBuilder().setIsOrdered(true).clearKeys().clearKeyRanges();
        if (request.getKeysCount() == 0 && request.getKeyRangesCount() == 0) {
            result.addKeyRangesBuilder().setStart(startKey);
        }
        request.getKeysList().stream()
                .filter(key -> order.compare(key, startKey) >= 0)
                .forEach(result::addKeys);
        for (KeyRange range : request.getKeyRangesList()) {
            if (range.getEnd().isEmpty() || order.compare(range.getEnd(), startKey) > 0) {
                result.addKeyRanges(range.toBuilder().setStart(Comparators.max(range.getStart(), startKey, order)));
            }
        }
        return result.build();
    }

    /** Passes nonempty batches of changes to {@code consumer} while it returns true, and returns whether it accepted all. */
    private boolean scanChanges(
            ShardSnapshot snapshot, ScanRequest request, boolean isChecked, Predicate<RowBatch> consumer) {
        int sliceRowCount =
                Math.clamp(MAX_SLICE_BYTES / Math.max(1, mutation.getMaxAssignedBytes()), 1, Integer.MAX_VALUE);
        try (BatchIterator candidates = Scans.scan(List.of(snapshot), request, mutation.createFilter());
                MemoryReservation scanMemory = memoryManager.createReservation(tenantName, MemoryUse.STATEMENT)) {
            for (RowBatch batch = candidates.readBatch(); batch != null; batch = candidates.readBatch()) {
                long copyBytes = CANDIDATE_COPY_COUNT * RowBatches.estimateSizeBytes(batch);
                scanMemory.reserveBytes(Math.max(0, copyBytes - scanMemory.getUsedBytes()));
                memoryManager.awaitHeapHeadroom(copyBytes);
                for (int start = 0; start < batch.rowCount(); start += sliceRowCount) {
                    if (!evaluateRows(
                            RowBatches.sliceRows(batch, start, Math.min(sliceRowCount, batch.rowCount() - start)),
                            isChecked,
                            consumer)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /**
     * If {@code isChecked}, a row for which the statement is invalid was written after the check. The statement is
     * ordered before that write and leaves the row alone, because other rows may already have changed.
     */
    private boolean evaluateRows(RowBatch rows, boolean isChecked, Predicate<RowBatch> consumer) {
        RowBatch changes;
        try {
            changes = mutation.computeChanges(rows);
        } catch (MergepoolException error) {
            if (!isChecked || error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            int halfCount = rows.rowCount() / 2;
            return halfCount == 0
                    || (evaluateRows(RowBatches.sliceRows(rows, 0, halfCount), true, consumer)
                            && evaluateRows(
                                    RowBatches.sliceRows(rows, halfCount, rows.rowCount() - halfCount),
                                    true,
                                    consumer));
        }
        return changes.rowCount() == 0 || consumer.test(changes);
    }

    private Changes encodeChanges(List<RowBatch> batches, boolean isComplete) {
        RowBatch rows = batches.isEmpty()
                ? new RowBatchBuilder(schema.getColumnTypes()).build()
                : RowBatches.concatenate(batches);
        batches.clear();
        List<ByteBuffer> keys = listKeys(keyCodec, rows).toList();
        // A key followed by a zero byte is the least byte string above it.
        ByteString resumeKey = isComplete
                ? ByteString.EMPTY
                : ByteString.copyFrom(keys.getLast().duplicate()).concat(ByteString.copyFrom(new byte[1]));
        return new Changes(rows.rowCount(), BatchCodec.encode(rows), new HashSet<>(keys), resumeKey);
    }

    static Stream<ByteBuffer> listKeys(KeyCodec keyCodec, RowBatch rows) {
        BytesVector keys = keyCodec.encodeKeys(rows);
        return IntStream.range(0, rows.rowCount())
                .mapToObj(index ->
                        ByteBuffer.wrap(keys.data(), keys.getStart(index), keys.getEnd(index) - keys.getStart(index)));
    }
}
