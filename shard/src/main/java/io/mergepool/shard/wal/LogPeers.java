package io.mergepool.shard.wal;

import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.shard.HostContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls the log of any member, this node included. Thread-safe. */
final class LogPeers {
    final LogPeer self;

    private final LogTransport transport;
    private final Function<LogRequest, CompletableFuture<LogResponse>> localHandler;

    LogPeers(HostContext host, Function<LogRequest, CompletableFuture<LogResponse>> localHandler) {
        this.self = createPeer(host.nodeId, host.configuration.address());
        this.transport = host.environment.logTransport();
        this.localHandler = localHandler;
    }

    static LogPeer createPeer(String nodeId, String address) {
        return LogPeer.newBuilder().setNodeId(nodeId).setAddress(address).build();
    }

    CompletableFuture<LogResponse> callPeer(LogPeer peer, LogRequest request) {
        return peer.getNodeId().equals(self.getNodeId())
                ? localHandler.apply(request)
                : transport.callLeader(peer.getNodeId(), peer.getAddress(), request);
    }
}
