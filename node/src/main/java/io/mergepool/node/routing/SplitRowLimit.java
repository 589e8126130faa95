package io.mergepool.node.routing;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardScan;
import io.mergepool.storage.scan.Scans;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an ordered scan with a small row limit by asking each owner for only its likely share of the rows. Keys are
 * hashed to shards, so an owner with a sixth of the shards rarely has more than 56 of the next 200 rows.
 */
final class SplitRowLimit {
    private static final int MAX_ROW_LIMIT = 1024;

    /** An owner's share is exceeded in about one of 10,000 scans. */
    private static final int STANDARD_DEVIATION_COUNT = 4;

    /** Opens one partial result per owner. */
    interface ScanOpener {
        /** @param startScan wraps the start of one owner's scan */
        List<BatchIterator> openScans(BiFunction<ShardOwner, ShardScan, Supplier<BatchIterator>> startScan);
    }

    private final ScanRequest request;
    private final int shardCount;
    private boolean isShareExceeded;

    private SplitRowLimit(ScanRequest request, int shardCount) {
        this.request = request;
        this.shardCount = shardCount;
    }

    /** Returns the final result of {@code request}, which reads {@code shardCount} shards. */
    static BatchIterator scanShards(ScanOpener opener, TableSchema schema, int shardCount, ScanRequest request) {
        if (request.getIsOrdered()
                && request.getKeysCount() == 0
                && request.getFiltersCount() == 0
                && request.getRowLimit() > 0
                && request.getRowLimit() <= MAX_ROW_LIMIT) {
            BatchIterator result = new SplitRowLimit(request, shardCount).tryScan(opener, schema);
            if (result != null) {
                return result;
            }
        }
        return Scans.combine(opener.openScans(ShardOwner::startScan), schema, request);
    }

    /** Returns null if the scan must be repeated with the whole limit for each owner. */
    private @Nullable BatchIterator tryScan(ScanOpener opener, TableSchema schema) {
        List<BatchIterator> partialResults = opener.openScans(this::startScan);
        if (partialResults.size() == 1) {
            return partialResults.getFirst();
        }
        try (BatchIterator result = Scans.combine(partialResults, schema, request)) {
            RowBatch rows = result.readBatch();
            // Rows that are too large for one batch are not buffered here.
            boolean isComplete = rows == null || result.readBatch() == null;
            return isComplete && !isShareExceeded ? new SingleBatch(rows) : null;
        }
    }

    private Supplier<BatchIterator> startScan(ShardOwner owner, ShardScan scan) {
        double share = (double) scan.getShardIndexesCount() / shardCount;
        double mean = share * request.getRowLimit();
        long rowLimit = (long) Math.ceil(mean + STANDARD_DEVIATION_COUNT * Math.sqrt(mean * (1 - share))) + 1;
        if (rowLimit >= request.getRowLimit()) {
            return owner.startScan(scan);
        }
        Supplier<BatchIterator> result = owner.startScan(scan.toBuilder()
                .setRequest(request.toBuilder().setRowLimit(rowLimit))
                .build());
        return () -> new LimitedResult(result.get(), rowLimit);
    }

    /** A merge reads past the last row of an input only if it needs a further row. */
    private final class LimitedResult implements BatchIterator {
        private final BatchIterator input;
        private long remainingRowCount;

        LimitedResult(BatchIterator input, long rowLimit) {
            this.input = input;
            this.remainingRowCount = rowLimit;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            isShareExceeded |= remainingRowCount == 0;
            RowBatch batch = input.readBatch();
            remainingRowCount -= batch == null ? 0 : batch.rowCount();
            return batch;
        }

        @Override
        public void close() {
            input.close();
        }
    }

    private static final class SingleBatch implements BatchIterator {
        private @Nullable RowBatch unreadBatch;

        SingleBatch(@Nullable RowBatch batch) {
            unreadBatch = batch;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            RowBatch batch = unreadBatch;
            unreadBatch = null;
            return batch;
        }

        @Override
        public void close() {}
    }
}
