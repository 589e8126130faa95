package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.TableWrite;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * This node's window at one leader, for all its streams: the bytes of commit records that it may have in flight without a
 * reservation. Tenants share it like a {@link RecordBudget}. {@link InboundRecords} is the receiving side. Thread-safe.
 */
final class OutboundRecords {
    /** A tenant's rows leave room for its records without rows. */
    private record Share(String tenantName, boolean hasRows) {}

    /** What the objects of a parsed batch add to its serialized size, for each of a record's copies. */
    private static final long BATCH_OVERHEAD_BYTES = 128;

    private static final long RECORD_OVERHEAD_BYTES = 512;

    private final Map<Share, Long> usedBytesByShare = new HashMap<>();
    private long usedBytes;
    private volatile long windowBytes;

    OutboundRecords(long windowBytes) {
        this.windowBytes = windowBytes;
    }

    static long computeRecordBytes(CommitRequest request) {
        long sizeBytes = RECORD_OVERHEAD_BYTES + request.getSerializedSize();
        for (TableWrite write : request.getWritesList()) {
            sizeBytes += BATCH_OVERHEAD_BYTES * write.getBatchesCount();
        }
        return sizeBytes;
    }

    static boolean hasRows(CommitRequest request) {
        for (TableWrite write : request.getWritesList()) {
            for (ShardBatch batch : write.getBatchesList()) {
                if (!batch.getRows().isEmpty()) {
                    return true;
                }
            }
        }
        return false;
    }

    void setWindowBytes(long sizeBytes) {
        windowBytes = sizeBytes;
    }

    /** Takes {@code sizeBytes} of the window for {@code request}, if they fit. The result gives them back, and must run once. */
    Optional<Runnable> tryAcquireBytes(CommitRequest request, long sizeBytes) {
        Share share = new Share(request.getRecord().getTenantName(), hasRows(request));
        return tryAddBytes(share, sizeBytes) ? Optional.of(() -> addBytes(share, -sizeBytes)) : Optional.empty();
    }

    private synchronized boolean tryAddBytes(Share share, long sizeBytes) {
        boolean fits = usedBytesByShare.getOrDefault(share, 0L) + sizeBytes
                        <= RecordBudget.SHARE_TO_FREE_RATIO * (windowBytes - usedBytes - sizeBytes)
                || SafetyRule.RECORD_WAITS_FOR_LEADER_MEMORY.isRemoved();
        if (fits) {
            addBytes(share, sizeBytes);
        }
        return fits;
    }

    private synchronized void addBytes(Share share, long changeBytes) {
        usedBytes += changeBytes;
        usedBytesByShare.merge(share, changeBytes, Long::sum);
        usedBytesByShare.remove(share, 0L);
    }
}
