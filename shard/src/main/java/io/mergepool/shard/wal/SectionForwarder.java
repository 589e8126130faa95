package io.mergepool.shard.wal;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.AtomicLongMap;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.ForwardedSections;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.shard.HostContext;
import java.util.List;

/** Sends the sections of assembled slots to their owners. An owner that does not get one has the leader read its slot. Thread-safe. */
final class SectionForwarder {
    /** Beyond this, an owner that does not answer gets no more. */
    private static final long MAX_OWNER_BYTES = 8L << 20;

    private final LogPeers peers;
    private final MemoryReservation memory;
    private final AtomicLongMap<String> unansweredBytesByOwnerId = AtomicLongMap.create();

    SectionForwarder(HostContext host, LogPeers peers) {
        this.peers = peers;
        this.memory = host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        var _ = host.termination.thenRun(memory::close);
    }

    /** @param owner has no node id if no owner has fetched the sections' shards in the leader's term */
    void forwardSections(int streamIndex, long historyId, LogPeer owner, List<EncodedSection> sections) {
        LogRequest request = LogRequest.newBuilder()
                .setStreamIndex(streamIndex)
                .setForwardedSections(ForwardedSections.newBuilder()
                        .setHistoryId(historyId)
                        .addAllSections(Lists.transform(sections, EncodedSection::bytes)))
                .build();
        String ownerId = owner.getNodeId();
        long sizeBytes = request.getSerializedSize();
        if (ownerId.isEmpty()
                || unansweredBytesByOwnerId.get(ownerId) >= MAX_OWNER_BYTES
                || !memory.tryReserveBytes(sizeBytes)) {
            return;
        }
        unansweredBytesByOwnerId.addAndGet(ownerId, sizeBytes);
        var _ = peers.callPeer(owner, request).whenComplete((_, _) -> {
            memory.releaseBytes(sizeBytes);
            unansweredBytesByOwnerId.addAndGet(ownerId, -sizeBytes);
            unansweredBytesByOwnerId.removeIfZero(ownerId);
        });
    }
}
