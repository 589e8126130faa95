package io.mergepool.storage.scan;

import com.google.common.collect.Iterators;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a {@link ScanRequest} on one thread. A result does its work in {@code readBatch}. */
public final class Scans {
    private Scans() {}

    public static BatchIterator scan(List<ShardSnapshot> snapshots, ScanRequest request) {
        return scan(snapshots, request, PageFilter.NONE);
    }

    /**
     * Returns the rows of one or more shards of a table that match {@code filter}. A batch may be empty. The result owns
     * {@code snapshots}; a failure here closes them.
     */
    public static BatchIterator scan(List<ShardSnapshot> snapshots, ScanRequest request, PageFilter filter) {
        return scan(snapshots, request, filter, null);
    }

    /**
     * Like {@link #scan(List, ScanRequest, PageFilter)}, which decodes a page for each key of {@code request}.
     *
     * @param cacheMemory if not null, an otherwise unused reservation for rows that are decoded together with an earlier key's
     */
    public static BatchIterator scan(
            List<ShardSnapshot> snapshots,
            ScanRequest request,
            PageFilter filter,
            @Nullable MemoryReservation cacheMemory) {
        Runnable closeInputs = () -> snapshots.forEach(ShardSnapshot::close);
        try {
            ScanRequests.validateRequest(snapshots.getFirst().schema, request);
            ScanContext context = new ScanContext(request, filter, null, false, _ -> {});
            if (request.getIsOrdered() && request.getKeysCount() == 0) {
                return new OrderedResult(snapshots, context, closeInputs);
            }
            return new ProjectionResult(
                    Iterators.concat(Iterators.transform(
                            ScanSplits.listSplits(snapshots, request, cacheMemory, _ -> {})
                                    .iterator(),
                            split -> split.readWindows(context))),
                    request,
                    closeInputs);
        } catch (RuntimeException error) {
            closeInputs.run();
            throw error;
        }
    }

    /** Like {@link #scan} for the key ranges of an ordered request, but the caller keeps the snapshots. */
    public static BatchIterator scanInKeyOrder(List<ShardSnapshot> snapshots, ScanContext context) {
        return new OrderedResult(snapshots, context, () -> {});
    }

    public static List<ColumnType> getResultTypes(TableSchema schema, ScanRequest request) {
        return request.getColumnIndexesList().stream()
                .map(columnIndex -> ScanRequests.getColumnType(schema, columnIndex))
                .toList();
    }
}
