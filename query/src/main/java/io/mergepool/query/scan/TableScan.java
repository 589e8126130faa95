package io.mergepool.query.scan;

import com.google.common.collect.Iterables;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.storage.scan.RowBlock;
import io.mergepool.storage.scan.ScanContext;
import io.mergepool.storage.scan.ScanSplit;
import io.mergepool.storage.scan.ScanSplits;
import io.mergepool.storage.scan.Scans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One scan of this node's shards of a table.
 *
 * @param runtimeFilters refer to the columns of the table
 * @param cachesProjection whether the projected columns enter the page cache
 * @param queryMemory holds the list of splits
 */
public record TableScan(
        PlanNode.Scan node,
        ScanPlan plan,
        List<ShardSnapshot> snapshots,
        List<RuntimeFilter> runtimeFilters,
        ColumnPageCache pageCache,
        boolean cachesProjection,
        MemoryReservation queryMemory) {
    /** Small enough that workers finish together, and large enough to reuse what they know of a dictionary. */
    private static final int SPLIT_ROW_COUNT = 1 << 15;

    private boolean isEmpty() {
        return plan.isEmpty() || snapshots.isEmpty();
    }

    public List<ScanSplit> listSplits() {
        return isEmpty() ? List.of() : ScanSplits.listSplits(snapshots, plan.request(), queryMemory::reserveBytes);
    }

    private ScanRequest.Builder createRequest() {
        return plan.request().toBuilder().addAllColumnIndexes(node.columnIndexes());
    }

    private ScanContext createContext(ScanRequest request, Worker worker) {
        return new ScanContext(
                request,
                plan.createFilter(runtimeFilters, worker.getReservation()),
                pageCache,
                cachesProjection,
                worker.getReservation());
    }

    public WindowReader createReader(Worker worker) {
        return new WindowReader(
                createContext(createRequest().build(), worker),
                node.columnIndexes(),
                worker.createBatch(node.getColumnTypes()));
    }

    /** Returns the rows in no order. */
    public Pipeline createPipeline() {
        List<ScanSplit> splits = new ArrayList<>();
        long rowCount = 0;
        for (ScanSplit split : listSplits()) {
            splits.addAll(split instanceof RowBlock block ? block.divideRows(SPLIT_ROW_COUNT) : List.of(split));
            rowCount += split.getRowCount();
        }
        if (Iterables.any(runtimeFilters, RuntimeFilter::prefersLastRows)) {
            Collections.reverse(splits);
        }
        AtomicInteger nextIndex = new AtomicInteger();
        return Pipeline.createSource(node.getColumnTypes(), splits.size(), rowCount, worker -> {
            WindowReader reader = createReader(worker);
            return () -> {
                Batch batch = reader.readBatch();
                if (batch != null) {
                    return batch;
                }
                int index = nextIndex.getAndIncrement();
                if (index >= splits.size()) {
                    return null;
                }
                reader.startSplit(splits.get(index));
                return Batch.EMPTY;
            };
        });
    }

    /** Returns the first {@code rowLimit} rows in key order. */
    public Pipeline createOrderedPipeline(long rowLimit) {
        List<ColumnType> types = node.getColumnTypes();
        if (isEmpty() || rowLimit == 0) {
            return Pipeline.createEmpty(types);
        }
        ScanRequest request =
                createRequest().setIsOrdered(true).setRowLimit(rowLimit).build();
        return Pipeline.createSource(types, 1, plan.conjuncts().isEmpty() ? rowLimit : Long.MAX_VALUE, worker -> {
            BatchIterator batches = Scans.scanInKeyOrder(snapshots, createContext(request, worker));
            Batch batch = worker.createBatch(types);
            return () -> {
                RowBatch rows = batches.readBatch();
                return rows == null ? null : batch.wrapImmutableRows(rows);
            };
        });
    }
}
