package io.mergepool.shard.wal;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergepool.protocol.DemandNotification;
import io.mergepool.protocol.HeadroomDemand;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import java.util.HashSet;
import java.util.Set;

/** What a leader has to tell each owner about the records that wait for it. {@link DemandResponder} answers. Leader loop only. */
final class OwnerDemands {
    private final LeaderTerm term;
    private final Runnable localDemandListener;
    private final SetMultimap<String, PendingCommit> commitsByOwnerId = LinkedHashMultimap.create();
    /** The owners that need no further notification before their next fetch response. */
    private final Set<String> notifiedOwnerIds = new HashSet<>();

    OwnerDemands(LeaderTerm term, Runnable localDemandListener) {
        this.term = term;
        this.localDemandListener = localDemandListener;
    }

    /** Demands {@code commit} of the owners of its blocked batches. */
    void addDemands(PendingCommit commit) {
        for (PendingCommit.Batch batch : commit.blockedBatches) {
            StreamShard shard = batch.shard;
            if (shard != null && !shard.ownerId.isEmpty() && commit.askedOwnerIds.add(shard.ownerId)) {
                term.host.metrics.headroomDemands.increment();
                commitsByOwnerId.put(shard.ownerId, commit);
                if (notifiedOwnerIds.add(shard.ownerId)) {
                    notifyOwner(shard);
                }
            }
        }
    }

    private void notifyOwner(StreamShard shard) {
        if (shard.ownerId.equals(term.host.nodeId)) {
            localDemandListener.run();
        } else {
            var _ = term.host
                    .environment
                    .logTransport()
                    .callLeader(
                            shard.ownerId,
                            shard.ownerAddress,
                            LogRequest.newBuilder()
                                    .setStreamIndex(term.streamIndex)
                                    .setDemandNotification(DemandNotification.getDefaultInstance())
                                    .build());
        }
    }

    /** Call it once {@code commit} is refused, or can be fetched. Its owners then release what they have reserved. */
    void removeDemands(PendingCommit commit) {
        commit.askedOwnerIds.forEach(ownerId -> commitsByOwnerId.remove(ownerId, commit));
    }

    void beginFetch(String ownerId) {
        notifiedOwnerIds.add(ownerId);
    }

    void finishFetch(String ownerId, LogResponse.Builder response) {
        notifiedOwnerIds.remove(ownerId);
        if (!commitsByOwnerId.containsKey(ownerId)) {
            return;
        }
        for (PendingCommit commit : commitsByOwnerId.get(ownerId)) {
            boolean isBlocked = commit.blockedBatches.stream()
                    .anyMatch(batch -> batch.shard != null && batch.shard.ownerId.equals(ownerId));
            response.addDemands(
                    isBlocked
                            ? commit.createDemand(ownerId)
                            : HeadroomDemand.newBuilder()
                                    .setDemandId(commit.demandId)
                                    .build());
        }
    }
}
