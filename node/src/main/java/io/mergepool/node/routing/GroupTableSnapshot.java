package io.mergepool.node.routing;

import io.mergepool.common.GrpcErrors;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.node.routing.ShardOwner.SnapshotHandle;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardScan;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableSnapshot;
import io.mergepool.storage.scan.Scans;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Scans the snapshots that the owners of a table's shards hold. A scan is never repeated on another owner. */
record GroupTableSnapshot(TableDefinition table, List<SnapshotHandle> handles) implements TableSnapshot {
    @Override
    public BatchIterator scan(ScanRequest request) {
        Set<Integer> selectedIndexes = Set.copyOf(GroupWarehouse.selectShards(table, request));
        List<Supplier<BatchIterator>> scans = new ArrayList<>();
        for (SnapshotHandle handle : handles) {
            List<Integer> shardIndexes = handle.shards().getShardIndexesList().stream()
                    .filter(selectedIndexes::contains)
                    .toList();
            if (!shardIndexes.isEmpty()) {
                scans.add(handle.owner()
                        .startScan(ShardScan.newBuilder()
                                .setTableId(table.tableId())
                                .addAllShardIndexes(shardIndexes)
                                .setSnapshotId(handle.snapshotId())
                                .setRequest(request)
                                .build()));
            }
        }
        List<BatchIterator> results = new ArrayList<>();
        RuntimeException failure = null;
        // Every supplier must be called, also after a failure, so that its scan can be closed.
        for (Supplier<BatchIterator> scan : scans) {
            try {
                results.add(scan.get());
            } catch (RuntimeException error) {
                failure = error;
            }
        }
        if (failure != null) {
            results.forEach(BatchIterator::close);
            throw GrpcErrors.toMergepoolException(failure);
        }
        return Scans.combine(results, table.schema(), request);
    }

    @Override
    public void close() {
        handles.forEach(SnapshotHandle::close);
    }
}
