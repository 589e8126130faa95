package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays an owner's CLOSE entry, and its later appends, for the records that were already waiting for the shard. Otherwise
 * statements on different shards could keep one of a record's shards closed at all times. Leader loop only.
 */
final class DeferredCloses {
    private record Deferral(long attachment, long maxDemandId, List<Runnable> appends) {}

    private final CommitAdmission commits;
    private final Map<ShardId, Deferral> deferralsByShard = new LinkedHashMap<>();

    DeferredCloses(CommitAdmission commits) {
        this.commits = commits;
    }

    /** Returns true if the unlogged {@code entry} has to wait. {@link #resumeAppends} then runs {@code append}, which holds it. */
    boolean deferEntry(StreamShard shard, LogEntry entry, Runnable append) {
        if (entry.getAttachment() != shard.attachment || SafetyRule.CLOSE_WAITS_FOR_EARLIER_RECORDS.isRemoved()) {
            return false;
        }
        Deferral deferral = deferralsByShard.get(shard.id);
        if (deferral == null
                && shard.isOpen
                && entry.getKind() == LogEntry.Kind.CLOSE
                && entry.getAppendNumber() == shard.appendNumber + 1
                && entry.getAppendNumber() != shard.deferredAppendNumber
                && commits.isDeferringClose(shard.id, commits.getLastDemandId())) {
            deferral = new Deferral(shard.attachment, commits.getLastDemandId(), new ArrayList<>());
            deferralsByShard.put(shard.id, deferral);
            shard.deferredAppendNumber = entry.getAppendNumber();
        }
        return deferral != null
                && deferral.attachment() == shard.attachment
                && deferral.appends().add(append);
    }

    void resumeAppends() {
        if (deferralsByShard.isEmpty()) {
            return;
        }
        List<Runnable> appends = new ArrayList<>();
        deferralsByShard
                .entrySet()
                .removeIf(entry -> !commits.isDeferringClose(
                                entry.getKey(), entry.getValue().maxDemandId())
                        && appends.addAll(entry.getValue().appends()));
        appends.forEach(Runnable::run);
    }
}
