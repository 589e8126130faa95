package io.mergepool.node.membership;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delays a node's departure until its backlog fits within the bound of every node that may receive it. */
final class Handover {
    private static final Logger LOGGER = LoggerFactory.getLogger(Handover.class);
    private static final Duration CAPACITY_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** The rest of the bound is left for the rows that arrive during the move. */
    private static final double MAX_BOUND_FRACTION = 0.85;

    private Handover() {}

    /** Blocks while the node keeps serving and has its delta files merged. Returns after a timeout regardless. */
    static void awaitCapacity(ShardHost host, Peers peers) {
        long deadlineNanos = System.nanoTime() + CAPACITY_TIMEOUT.toNanos();
        while (!hasCapacity(host, peers)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                LOGGER.warn("Handing over a backlog that may take another node past its bound");
                return;
            }
            host.getOwnedShards().forEach(shard -> {
                var _ = host.requestCompaction(shard, false, OptionalLong.empty());
            });
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private static boolean hasCapacity(ShardHost host, Peers peers) {
        NodeStatus own = Futures.awaitResult(host.readStatus(), "read the node's status");
        return own.getBacklogRowCount() == 0
                || Futures.awaitResult(peers.readStatuses(), "read the group's status").stream()
                        .filter(peer -> !peer.getIsDraining())
                        .allMatch(peer -> isWithinBound(own, peer));
    }

    static boolean isWithinBound(NodeStatus own, NodeStatus peer) {
        return own.getBacklogRowCount() + peer.getBacklogRowCount() <= MAX_BOUND_FRACTION * peer.getMaxBacklogRowCount()
                && own.getBacklogBytes() + peer.getBacklogBytes() <= MAX_BOUND_FRACTION * peer.getMaxBacklogBytes();
    }
}
