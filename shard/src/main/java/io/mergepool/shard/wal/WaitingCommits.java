package io.mergepool.shard.wal;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergepool.protocol.RequestIdentity;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The records that a leader can neither log nor refuse yet, in the order of their arrival. Leader loop only. */
final class WaitingCommits {
    /** A tenant's records may take this much whatever the other tenants hold. */
    private static final long MIN_TENANT_BYTES = 1L << 20;
    /** Bounds the memory that a batch takes beyond its rows. */
    private static final long BATCH_OVERHEAD_BYTES = 256;

    private final Map<Long, PendingCommit> commitsByDemandId = new LinkedHashMap<>();
    private final SetMultimap<RequestIdentity, PendingCommit> commitsByRequest = LinkedHashMultimap.create();
    private final Map<String, Long> bytesByTenant = new HashMap<>();
    private final long maxBytes;
    private final long maxRecordBytes;
    private long totalBytes;

    /** @param maxRecordBytes the most that one record counts, because {@link InboundRecords} limits larger ones separately */
    WaitingCommits(long maxBytes, long maxRecordBytes) {
        this.maxBytes = maxBytes;
        this.maxRecordBytes = maxRecordBytes;
    }

    /** Returns false if the tenant already holds as much as is left of {@code maxBytes}. */
    boolean tryAddCommit(PendingCommit commit) {
        if (commitsByDemandId.containsKey(commit.demandId)) {
            return true;
        }
        long sizeBytes = computeSizeBytes(commit);
        long tenantBytes = bytesByTenant.getOrDefault(commit.record.getTenantName(), 0L);
        if (tenantBytes >= maxBytes - totalBytes && tenantBytes + sizeBytes > MIN_TENANT_BYTES) {
            return false;
        }
        commitsByDemandId.put(commit.demandId, commit);
        commitsByRequest.put(commit.record.getRequest(), commit);
        addBytes(commit, sizeBytes);
        return true;
    }

    void removeCommit(PendingCommit commit) {
        // Its answer may wait for the store. Owners would meanwhile answer its demands again and again.
        commit.blockedBatches.clear();
        if (!commitsByDemandId.isEmpty() && commitsByDemandId.remove(commit.demandId) != null) {
            commitsByRequest.remove(commit.record.getRequest(), commit);
            addBytes(commit, -computeSizeBytes(commit));
        }
    }

    private void addBytes(PendingCommit commit, long changeBytes) {
        totalBytes += changeBytes;
        bytesByTenant.merge(commit.record.getTenantName(), changeBytes, Long::sum);
        bytesByTenant.remove(commit.record.getTenantName(), 0L);
    }

    private long computeSizeBytes(PendingCommit commit) {
        return Math.min(
                maxRecordBytes,
                commit.request.getSerializedSize()
                        + BATCH_OVERHEAD_BYTES * commit.batches.size()
                        + (commit.statementKeys == null ? 0 : commit.statementKeys.computeSizeBytes()));
    }

    @Nullable
    PendingCommit findCommit(long demandId) {
        return commitsByDemandId.get(demandId);
    }

    /** Returns a copy. */
    List<PendingCommit> listCommits() {
        return commitsByDemandId.isEmpty() ? List.of() : List.copyOf(commitsByDemandId.values());
    }

    /** Returns a copy. */
    List<PendingCommit> listCommits(RequestIdentity request) {
        return List.copyOf(commitsByRequest.get(request));
    }

    long getTotalBytes() {
        return totalBytes;
    }
}
