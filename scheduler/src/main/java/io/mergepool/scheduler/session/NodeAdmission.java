package io.mergepool.scheduler.session;

import io.mergepool.common.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Paces the answers to nodes' registrations. A node sends its jobs once it is answered, and the jobs of all nodes at once
 * would delay the heartbeats of connected peers past their timeouts. Confined to the event loop.
 */
public final class NodeAdmission {
    private static final int NODES_PER_BATCH = 250;
    /** A batch also waits for the tasks queued before it, so the rate falls when the event loop is behind. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(10);

    private final EventLoop loop;
    private final Deque<NodeSession> waitingNodes = new ArrayDeque<>();
    private int admittedCount;
    private boolean isBatchScheduled;

    public NodeAdmission(EventLoop loop) {
        this.loop = loop;
    }

    public void addNode(NodeSession node) {
        waitingNodes.add(node);
        admitNodes();
    }

    private void admitNodes() {
        for (; admittedCount < NODES_PER_BATCH && !waitingNodes.isEmpty(); admittedCount++) {
            NodeSession node = waitingNodes.remove();
            node.isAdmitted = true;
            node.flushDirective();
        }
        if (admittedCount > 0 && !isBatchScheduled) {
            isBatchScheduled = true;
            loop.schedule(BATCH_INTERVAL, () -> {
                isBatchScheduled = false;
                admittedCount = 0;
                admitNodes();
            });
        }
    }
}
