package io.mergepool.storage.scan;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link ScanRequest}s. A result does its work in {@code readBatch}, on the caller's thread. */
public final class Scans {
    /**
     * Bounds the memory of page buffers when queries arrive faster than they finish. It is well above the processor
     * count, because a scan may wait for the object store, and so that short scans overtake long ones.
     */
    private static final ScanPermits ROW_SCAN_PERMITS = new ScanPermits("scans", 64, Integer.MAX_VALUE);

    /**
     * Aggregations have permits of their own, so that a queue of them neither delays lookups nor takes all of a node's
     * request threads. One is refused before it has returned a row.
     */
    private static final ScanPermits AGGREGATION_PERMITS = new ScanPermits("aggregations", 16, 256);

    private Scans() {}

    /**
     * Returns the result over one or more shards of a table. It is the final result if these are all the shards, and
     * otherwise an input of {@link #combine}. The result owns {@code snapshots}; a failure here closes them.
     */
    public static BatchIterator scan(List<ShardSnapshot> snapshots, ScanRequest request) {
        ResultIterator result = createResult(snapshots, request);
        return new BatchIterator() {
            @Override
            public @Nullable RowBatch readBatch() {
                return request.getIsAggregation() ? result.readBatch() : ROW_SCAN_PERMITS.runStep(result::readBatch);
            }

            @Override
            public void close() {
                result.close();
            }
        };
    }

    /**
     * Returns the rows of the key ranges of {@code context} in key order. A batch may be empty. The caller keeps the
     * snapshots.
     */
    public static BatchIterator scanInKeyOrder(List<ShardSnapshot> snapshots, ScanContext context) {
        return new OrderedResult(snapshots, context, () -> {});
    }

    private static ResultIterator createResult(List<ShardSnapshot> snapshots, ScanRequest request) {
        Runnable closeInputs = () -> snapshots.forEach(ShardSnapshot::close);
        try {
            TableSchema schema = snapshots.getFirst().schema;
            ScanRequests.validateRequest(schema, request);
            ScanContext context = new ScanContext(request, schema);
            if (request.getIsOrdered() && request.getKeysCount() == 0) {
                return new OrderedResult(snapshots, context, closeInputs);
            }
            WindowScan scan = new WindowScan(snapshots, context);
            return request.getIsAggregation()
                    ? new AggregationResult(() -> AGGREGATION_PERMITS.runStep(scan::aggregateRows), closeInputs)
                    : new ProjectionResult(scan.readWindows(), request, closeInputs);
        } catch (RuntimeException e) {
            closeInputs.run();
            throw e;
        }
    }

    /** Returns the final result, which owns {@code partialResults}: the results of {@link #scan} for disjoint shards. */
    public static BatchIterator combine(List<BatchIterator> partialResults, TableSchema schema, ScanRequest request) {
        if (partialResults.size() == 1) {
            return partialResults.getFirst();
        }
        Runnable closeInputs = () -> partialResults.forEach(BatchIterator::close);
        if (request.getIsOrdered()) {
            return new MergedResult(partialResults, schema, request, closeInputs);
        }
        Iterator<RowBatch> batches =
                Iterators.concat(Iterators.transform(partialResults.iterator(), Scans::readBatches));
        if (request.getIsAggregation()) {
            return new AggregationResult(
                    () -> {
                        Aggregator total = new Aggregator(schema, request);
                        batches.forEachRemaining(total::addPartialResult);
                        return total;
                    },
                    closeInputs);
        }
        return new ResultIterator(request.getRowLimit(), closeInputs) {
            @Override
            @Nullable
            RowBatch computeBatch(long maxRowCount) {
                return batches.hasNext() ? batches.next() : null;
            }
        };
    }

    private static Iterator<RowBatch> readBatches(BatchIterator input) {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable RowBatch computeNext() {
                RowBatch batch = input.readBatch();
                return batch == null ? endOfData() : batch;
            }
        };
    }

    /** Returns the column types of a result of {@link #scan}, which equal those of the final result. */
    public static List<ColumnType> getResultTypes(TableSchema schema, ScanRequest request) {
        List<ColumnType> types = new ArrayList<>();
        request.getColumnIndexesList()
                .forEach(columnIndex -> types.add(ScanRequests.getColumnType(schema, columnIndex)));
        request.getAggregatesList().forEach(aggregate -> types.add(ScanRequests.getAggregateType(schema, aggregate)));
        return types;
    }
}
