package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Test uploads, which tell a node whose own writes are slow from a store that is slow for all nodes. See journal/upload-health.md.
 * Thread-safe.
 */
final class UploadProbes {
    static final int MAX_PROBE_BYTES = 1 << 20;

    /** A node counts as slow if its write takes so many times as long as another node's probe. */
    static final int SLOWDOWN_FACTOR = 4;

    private static final int MAX_REQUESTED_PROBE_COUNT = 4;
    /** All probes share it. */
    private static final byte[] BODY = new byte[MAX_PROBE_BYTES];

    private final HostContext host;
    private final Supplier<List<NodeMember>> members;
    private final Semaphore requestPermits = new Semaphore(MAX_REQUESTED_PROBE_COUNT);
    private final AtomicInteger nextPeerNumber;

    UploadProbes(HostContext host, Supplier<List<NodeMember>> members) {
        this.host = host;
        this.members = members;
        this.nextPeerNumber = new AtomicInteger(host.nodeId.hashCode());
    }

    /** Returns each other node in turn, unless it is draining. */
    Optional<NodeMember> selectPeer() {
        List<NodeMember> peers = members.get().stream()
                .filter(member -> !member.isDraining() && !member.nodeId().equals(host.nodeId))
                .toList();
        return peers.isEmpty()
                ? Optional.empty()
                : Optional.of(peers.get(Math.floorMod(nextPeerNumber.getAndIncrement(), peers.size())));
    }

    /** Completes with whether {@code peer} has stored an object of {@code sizeBytes}, or of {@link #MAX_PROBE_BYTES} if that is less. */
    CompletableFuture<Boolean> requestProbe(NodeMember peer, int sizeBytes) {
        return callPeer(peer, LogRequest.newBuilder().setUploadProbeBytes(sizeBytes));
    }

    /** Completes with whether the call has succeeded. */
    CompletableFuture<Boolean> callPeer(NodeMember peer, LogRequest.Builder request) {
        return host.environment
                .logTransport()
                .callLeader(peer.nodeId(), peer.address(), request.build())
                .handle((_, error) -> error == null);
    }

    CompletableFuture<LogResponse> handleRequest(LogRequest request) {
        if (!requestPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "Node %s is uploading %d probes, which is its limit"
                            .formatted(host.configuration.nodeName(), MAX_REQUESTED_PROBE_COUNT)));
        }
        return uploadProbe(request.getUploadProbeBytes())
                .whenComplete((_, _) -> requestPermits.release())
                .thenApply(_ -> LogResponse.getDefaultInstance());
    }

    /** The object takes nothing of a full store's reserve, and its refusal is not repeated. */
    CompletableFuture<Void> uploadProbe(int sizeBytes) {
        ObjectStore store = host.environment.store();
        String key = BucketLayout.getUploadProbeKey(host.configuration.groupName());
        return store.put(
                        key,
                        ByteBuffer.wrap(BODY, 0, Math.clamp(sizeBytes, 1, MAX_PROBE_BYTES))
                                .slice(),
                        TransferClass.CRITICAL)
                .whenComplete((_, _) -> {
                    var _ = store.delete(List.of(key));
                });
    }
}
