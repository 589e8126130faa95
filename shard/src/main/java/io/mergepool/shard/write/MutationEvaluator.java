package io.mergepool.shard.write;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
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
import io.mergepool.storage.visibility.RewrittenRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the changes of an UPDATE or DELETE on a snapshot, in bounded memory. For one call, which blocks and closes the snapshot. */
public final class MutationEvaluator {
    /**
     * The rows that one part of a statement writes.
     *
     * @param rowCount the rows changed in the snapshot, those removed by {@link #removeOverwrittenRows} included
     * @param resumeKey the normalized key at which the next part starts; empty if no row remains
     * @param skippedRowCount the rows of this part to which the statement cannot be applied
     * @param skippedKeys the normalized keys of the first of those
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Changes(
            int rowCount,
            byte[] encodedRows,
            Set<ByteBuffer> keys,
            ByteString resumeKey,
            long skippedRowCount,
            List<ByteString> skippedKeys) {}

    /** Receives a row to which the statement cannot be applied, and returns whether the scan continues. */
    private interface SkipHandler {
        boolean handleRow(RowBatch row, RuntimeException cause);
    }

    /** Limits the skipped keys in a shard's response. */
    private static final int MAX_SKIPPED_KEY_BYTES = 32 << 10;

    /** The heap size of an element of {@link Changes#keys}. */
    private static final int KEY_OVERHEAD_BYTES = 100;
    /** A builder's arrays are up to twice their content, and the encoded rows are a further copy. */
    private static final int COPY_COUNT = 3;
    /** Limits the assigned values that one call of the mutation returns, and a batch of changes with more than one row. */
    private static final long MAX_SLICE_BYTES = 16L << 20;

    /** A batch of candidates is read, selected, projected, and appended to a builder that doubles its arrays. */
    private static final int CANDIDATE_COPY_COUNT = 5;

    private final TableSchema schema;
    private final MemoryManager memoryManager;
    private final String tenantName;
    private final KeyCodec keyCodec;
    private final RowMutation mutation;
    private final LongPredicate isBlindWrite;
    private final List<ByteString> skippedKeys = new ArrayList<>();
    private long skippedKeyBytes;
    private long skippedRowCount;

    /** Null if the scanned snapshot has no write after {@link RowMutation#getSnapshotSequence}. */
    private @Nullable RewrittenRows rewrittenRows;

    public MutationEvaluator(
            TableSchema schema,
            RowMutation mutation,
            LongPredicate isBlindWrite,
            MemoryManager memoryManager,
            String tenantName) {
        this.memoryManager = memoryManager;
        this.tenantName = tenantName;
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.mutation = mutation;
        this.isBlindWrite = isBlindWrite;
    }

    /** Throws the error of the first row for which the statement is invalid. */
    public void checkRows(ShardSnapshot snapshot) {
        mutation.restartTimeout();
        scanChanges(
                snapshot,
                mutation.getScanRequest(),
                (_, cause) -> {
                    if (cause instanceof RowMutation.StaleRowException) {
                        return true;
                    }
                    throw cause;
                },
                _ -> true);
    }

    /**
     * Returns all changes, or null if they exceed {@code maxBytes} or {@code memory}.
     *
     * @param maySkipRows if false, every row is evaluated, and the result has no changes if one is skipped
     */
    @Nullable
    Changes tryComputeChanges(ShardSnapshot snapshot, boolean maySkipRows, long maxBytes, MemoryReservation memory) {
        List<RowBatch> batches = new ArrayList<>();
        AtomicBoolean isTooLarge = new AtomicBoolean();
        SkipHandler skipHandler = (row, _) -> {
            recordSkippedRow(row);
            return maySkipRows;
        };
        scanChanges(snapshot, mutation.getScanRequest(), skipHandler, changes -> {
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
            return !maySkipRows;
        });
        if (!maySkipRows && skippedRowCount > 0) {
            batches.clear();
        } else if (isTooLarge.get()) {
            return null;
        }
        return encodeChanges(batches, true);
    }

    private void recordSkippedRow(RowBatch row) {
        skippedRowCount++;
        if (skippedKeyBytes < MAX_SKIPPED_KEY_BYTES) {
            skippedKeys.add(ByteString.copyFrom(listKeys(row).findAny().orElseThrow()));
            skippedKeyBytes += skippedKeys.getLast().size();
        }
    }

    /** Returns the changes from {@code startKey} on, in key order, until they reach {@code targetBytes}. Requires checked rows. */
    Changes computePart(ShardSnapshot snapshot, ByteString startKey, long targetBytes, MemoryReservation memory) {
        List<RowBatch> batches = new ArrayList<>();
        ScanRequest request = restrictScan(mutation.getScanRequest(), startKey);
        if (request.getKeysCount() == 0 && request.getKeyRangesCount() == 0) {
            snapshot.close();
            return encodeChanges(batches, true);
        }
        SkipHandler skipHandler = (row, _) -> {
            recordSkippedRow(row);
            return true;
        };
        AtomicLong coveredSkipCount = new AtomicLong();
        boolean isComplete = scanChanges(snapshot, request, skipHandler, changes -> {
            // A row that exceeds a slice may need a whole log entry.
            if (memory.getUsedBytes() >= COPY_COUNT * targetBytes || (!batches.isEmpty() && exceedsSlice(changes))) {
                return false;
            }
            memory.reserveBytes(estimateHeapBytes(changes));
            batches.add(changes);
            coveredSkipCount.set(skippedRowCount);
            return true;
        });
        if (!isComplete) {
            // The next part meets the rows after the last changed one again.
            skippedRowCount = coveredSkipCount.get();
        }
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
            ShardSnapshot snapshot, ScanRequest request, SkipHandler skipHandler, Predicate<RowBatch> consumer) {

        long snapshotSequence = mutation.getSnapshotSequence();
        rewrittenRows =
                snapshot.getLastSequence() > snapshotSequence ? new RewrittenRows(snapshot, snapshotSequence) : null;
        try (MemoryReservation cacheMemory = memoryManager.createReservation(tenantName, MemoryUse.STATEMENT);
                BatchIterator candidates =
                        Scans.scan(List.of(snapshot), request, mutation.createFilter(), cacheMemory);
                MemoryReservation scanMemory = memoryManager.createReservation(tenantName, MemoryUse.STATEMENT)) {
            for (RowBatch batch = candidates.readBatch(); batch != null; batch = candidates.readBatch()) {
                long copyBytes = CANDIDATE_COPY_COUNT * RowBatches.estimateSizeBytes(batch);
                scanMemory.reserveBytes(Math.max(0, copyBytes - scanMemory.getUsedBytes()));
                memoryManager.awaitHeapHeadroom(copyBytes);
                if (!evaluateSlices(batch, skipHandler, consumer)) {
                    return false;
                }
            }
        } finally {
            rewrittenRows = null;
        }
        return true;
    }

    /** Returns whether the statement would change or skip one of the written {@code rows}. */
    boolean matchesAnyRow(RowBatch rows) {
        int[] upsertIndexes = IntStream.range(0, rows.rowCount())
                .filter(index -> !rows.isTombstone(index))
                .toArray();
        List<ColumnType> types = schema.getColumnTypes();
        try (MemoryReservation memory = memoryManager.createReservation(tenantName, MemoryUse.STATEMENT)) {
            memory.reserveBytes(CANDIDATE_COPY_COUNT * RowBatches.estimateSizeBytes(rows));
            RowBatch upserts = RowBatches.appendNullColumns(
                    RowBatches.selectRows(rows, upsertIndexes, upsertIndexes.length),
                    types.size(),
                    index -> types.get(index).isBytes());
            return !evaluateSlices(upserts, (_, _) -> false, _ -> false);
        }
    }

    private boolean evaluateSlices(RowBatch rows, SkipHandler skipHandler, Predicate<RowBatch> consumer) {
        int sliceRowCount =
                Math.clamp(MAX_SLICE_BYTES / Math.max(1, mutation.getMaxAssignedBytes()), 1, Integer.MAX_VALUE);
        for (int start = 0; start < rows.rowCount(); start += sliceRowCount) {
            if (!evaluateRows(
                    RowBatches.sliceRows(rows, start, Math.min(sliceRowCount, rows.rowCount() - start)),
                    skipHandler,
                    consumer)) {
                return false;
            }
        }
        return true;
    }

    /** Halves {@code rows} until it has found each to which the statement cannot be applied, and their changes fit in a slice. */
    private boolean evaluateRows(RowBatch rows, SkipHandler skipHandler, Predicate<RowBatch> consumer) {
        RowBatch changes;
        try {
            changes = removeRewrittenRows(mutation.computeChanges(rows));
            if (changes.rowCount() == 1 && exceedsSlice(changes)) {
                checkRowSize(changes);
            }
        } catch (MergepoolException | RowMutation.StaleRowException error) {
            if (error instanceof MergepoolException failure && failure.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            return rows.rowCount() == 1
                    ? skipHandler.handleRow(rows, error)
                    : evaluateHalves(rows, skipHandler, consumer);
        }
        return changes.rowCount() > 1 && exceedsSlice(changes)
                ? evaluateHalves(rows, skipHandler, consumer)
                : changes.rowCount() == 0 || consumer.test(changes);
    }

    /** The statement is ordered before a blind write that has followed its query, so that write's row stays. */
    private RowBatch removeRewrittenRows(RowBatch changes) {
        if (rewrittenRows == null) {
            return changes;
        }
        List<OptionalLong> sequences = listKeys(changes)
                .map(key -> ByteString.copyFrom(key).toByteArray())
                .map(rewrittenRows::findSequence)
                .toList();
        int[] selection = IntStream.range(0, changes.rowCount())
                .filter(index -> sequences.get(index).stream().noneMatch(isBlindWrite))
                .toArray();
        if (mutation.conflictsWithStatements()
                && Arrays.stream(selection)
                        .anyMatch(index -> sequences.get(index).isPresent())) {
            throw new RowMutation.StaleRowException();
        }
        return RowBatches.selectRows(changes, selection, selection.length);
    }

    private boolean evaluateHalves(RowBatch rows, SkipHandler skipHandler, Predicate<RowBatch> consumer) {
        int halfCount = rows.rowCount() / 2;
        return evaluateRows(RowBatches.sliceRows(rows, 0, halfCount), skipHandler, consumer)
                && evaluateRows(
                        RowBatches.sliceRows(rows, halfCount, rows.rowCount() - halfCount), skipHandler, consumer);
    }

    private static boolean exceedsSlice(RowBatch changes) {
        return RowBatches.estimateSizeBytes(changes) > MAX_SLICE_BYTES;
    }

    /** Throws INVALID_ARGUMENT unless {@code row} fits in a log entry together with the resume key that follows it. */
    private void checkRowSize(RowBatch row) {
        long keyBytes = listKeys(row).findAny().orElseThrow().remaining() + 1L;
        long sizeBytes = RowBatches.estimateSizeBytes(row) + keyBytes;
        if (sizeBytes > ShardWriter.MAX_ENTRY_BYTES / 2 && sizeBytes <= ShardWriter.MAX_ENTRY_BYTES) {
            memoryManager.awaitHeapHeadroom(sizeBytes);
            sizeBytes = BatchCodec.encode(row).length + keyBytes;
        }
        if (sizeBytes > ShardWriter.MAX_ENTRY_BYTES) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A changed row has %d bytes; the limit is %d".formatted(sizeBytes, ShardWriter.MAX_ENTRY_BYTES));
        }
    }

    private Changes encodeChanges(List<RowBatch> batches, boolean isComplete) {
        RowBatch rows = batches.isEmpty()
                ? new RowBatchBuilder(schema.getColumnTypes()).build()
                : RowBatches.concatenate(batches);
        batches.clear();
        List<ByteBuffer> keys = listKeys(rows).toList();
        // A key followed by a zero byte is the least byte string above it.
        ByteString resumeKey = isComplete
                ? ByteString.EMPTY
                : ByteString.copyFrom(keys.getLast().duplicate()).concat(ByteString.copyFrom(new byte[1]));
        return new Changes(
                rows.rowCount(),
                BatchCodec.encode(rows),
                new HashSet<>(keys),
                resumeKey,
                skippedRowCount,
                skippedKeys.stream().limit(skippedRowCount).toList());
    }

    /**
     * Returns {@code changes} without the rows that blind writes of {@code writtenKeys} would have overwritten, had they
     * followed them. With a version column a tombstone stays, because the version filter decides whether it wins.
     */
    Changes removeOverwrittenRows(Changes changes, Stream<ByteBuffer> writtenKeys) {
        Set<ByteBuffer> keys = new HashSet<>(changes.keys());
        writtenKeys.forEach(keys::remove);
        if (keys.size() == changes.keys().size()) {
            return changes;
        }
        RowBatch rows = BatchCodec.decode(changes.encodedRows());
        List<ByteBuffer> rowKeys = listKeys(rows).toList();
        int[] selection = IntStream.range(0, rows.rowCount())
                .filter(index ->
                        keys.contains(rowKeys.get(index)) || (schema.versioning() != null && rows.isTombstone(index)))
                .toArray();
        return new Changes(
                changes.rowCount(),
                BatchCodec.encode(RowBatches.selectRows(rows, selection, selection.length)),
                keys,
                changes.resumeKey(),
                changes.skippedRowCount(),
                changes.skippedKeys());
    }

    Stream<ByteBuffer> listKeys(RowBatch rows) {
        BytesVector keys = keyCodec.encodeKeys(rows);
        return IntStream.range(0, rows.rowCount())
                .mapToObj(index ->
                        ByteBuffer.wrap(keys.data(), keys.getStart(index), keys.getEnd(index) - keys.getStart(index)));
    }
}
