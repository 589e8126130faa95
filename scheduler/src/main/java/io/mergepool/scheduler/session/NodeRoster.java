package io.mergepool.scheduler.session;

import io.mergepool.common.EventLoop;
import io.mergepool.protocol.ExpectedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The storage nodes that the scheduler expects: those that have sent a status, and have not drained. A term takes them
 * over from its predecessor, because a node that is down cannot announce itself. Confined to the event loop.
 */
public final class NodeRoster {
    private static final long RETENTION_MILLIS = Duration.ofHours(24).toMillis();

    /** For this long after a term has begun, a node of the previous term may still be reconnecting. */
    private static final long RECONNECTION_NANOS = Duration.ofSeconds(10).toNanos();

    private record NodeKey(String deploymentId, String name) {}

    /** @param lossEpochMillis 0 for a node that was connected when the scheduler last knew of it */
    private record NodeState(long lossEpochMillis, boolean isInherited, boolean isDraining) {}

    private static final NodeState CONNECTED = new NodeState(0, false, false);
    private static final NodeState DRAINING = new NodeState(0, false, true);

    private final EventLoop loop;
    private final long startNanos;
    private final Map<NodeKey, NodeState> states = new HashMap<>();
    private boolean hasInheritedNodes;
    private long version;

    public NodeRoster(EventLoop loop) {
        this.loop = loop;
        this.startNanos = loop.getNanoTime();
    }

    /** Records the latest status of {@code node}. */
    public void recordStatus(NodeSession node) {
        if (!node.status.getNodeName().isEmpty()) {
            setState(createKey(node), node.status.getIsDraining() ? DRAINING : CONNECTED);
        }
    }

    public void recordDisconnection(NodeSession node) {
        if (node.status.getNodeName().isEmpty()) {
            return;
        }
        if (!node.status.getIsDraining()) {
            setState(createKey(node), createLostState());
        } else if (hasInheritedNodes) {
            // Until then, the entry overrides the previous term's.
            states.remove(createKey(node), DRAINING);
        }
    }

    /** Adds the nodes of the previous term that have sent no status in this one. */
    public void inheritNodes(List<ExpectedNode> nodes) {
        for (ExpectedNode node : nodes) {
            states.putIfAbsent(
                    new NodeKey(node.getDeploymentId(), node.getName()),
                    new NodeState(node.getLossEpochMillis(), node.getLossEpochMillis() == 0, false));
        }
        hasInheritedNodes = true;
    }

    /** Returns a number that rises whenever the result of {@link #listNodes} changes. */
    public long getVersion() {
        applyTimeouts();
        return version;
    }

    public List<ExpectedNode> listNodes() {
        return states.entrySet().stream()
                .filter(entry -> !entry.getValue().isDraining())
                .map(entry -> ExpectedNode.newBuilder()
                        .setDeploymentId(entry.getKey().deploymentId())
                        .setName(entry.getKey().name())
                        .setLossEpochMillis(entry.getValue().lossEpochMillis())
                        .build())
                .toList();
    }

    /** Returns GROUP/NODE for each expected node that is not connected. */
    public List<String> listLostNames() {
        applyTimeouts();
        return states.entrySet().stream()
                .filter(entry -> entry.getValue().lossEpochMillis() != 0)
                .map(entry -> entry.getKey().name())
                .sorted()
                .toList();
    }

    private void applyTimeouts() {
        if (loop.getNanoTime() - startNanos >= RECONNECTION_NANOS) {
            states.forEach((key, state) -> {
                if (state.isInherited()) {
                    setState(key, createLostState());
                }
            });
        }
        long minLossEpochMillis = loop.getEpochMillis() - RETENTION_MILLIS;
        if (states.values()
                .removeIf(state -> state.lossEpochMillis() != 0 && state.lossEpochMillis() < minLossEpochMillis)) {
            version++;
        }
    }

    private void setState(NodeKey key, NodeState state) {
        if (!state.equals(states.put(key, state))) {
            version++;
        }
    }

    private NodeState createLostState() {
        return new NodeState(Math.max(1, loop.getEpochMillis()), false, false);
    }

    private static NodeKey createKey(NodeSession node) {
        return new NodeKey(node.deploymentId, node.status.getGroupName() + "/" + node.status.getNodeName());
    }
}
