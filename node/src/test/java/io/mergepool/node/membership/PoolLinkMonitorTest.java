package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PoolContact;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node a of three, with a bound of 1,000 rows and an admission limit of 500. A scheduler answers the connected nodes each second. */
class PoolLinkMonitorTest {
    private static final class Node {
        final NodeStatus.Builder status;
        boolean isConnected = true;
        boolean isAnswered = true;
        boolean answersStatusCalls = true;
        long durationSeconds;
        long silenceSeconds;

        Node(String nodeId) {
            status = NodeStatus.newBuilder()
                    .setNodeId(nodeId)
                    .setOwnedShardCount(1)
                    .setMaxBacklogRowCount(1000)
                    .setAdmissionLimitRowCount(500)
                    .setMaxBacklogBytes(1000)
                    .setAdmissionLimitBytes(500);
        }

        PoolContact advanceSecond() {
            boolean hasAnswer = isConnected && isAnswered;
            durationSeconds = isConnected ? durationSeconds + (hasAnswer ? 1 : 0) : 0;
            silenceSeconds = hasAnswer ? 0 : silenceSeconds + 1;
            return PoolContact.newBuilder()
                    .setIsConnected(isConnected)
                    .setDurationMillis(1000 * durationSeconds)
                    .setSilenceMillis(1000 * silenceSeconds)
                    .build();
        }
    }

    private final Node self = new Node("a");
    private final Node second = new Node("b");
    private final Node third = new Node("c");
    private final Map<String, Node> othersById = new TreeMap<>(Map.of("b", second, "c", third));
    private final Set<String> memberIds = new HashSet<>(Set.of("a", "b", "c"));
    private long nanoTime;
    private int statusCallCount;
    private final PoolLinkMonitor monitor = new PoolLinkMonitor("a", this::readStatuses, () -> nanoTime);

    PoolLinkMonitorTest() {
        self.status.setBacklogRowCount(470).addJobs(JobStatus.getDefaultInstance());
        advanceSeconds(20);
    }

    private CompletableFuture<Collection<NodeStatus>> readStatuses() {
        statusCallCount++;
        return CompletableFuture.completedFuture(List.of(self, second, third).stream()
                .filter(node -> node.answersStatusCalls)
                .map(node -> node.status.build())
                .toList());
    }

    /** Follows the decisions as {@link Membership} does, and returns whether the node is a member at the end. */
    private boolean advanceSeconds(int seconds) {
        for (int index = 0; index < seconds; index++) {
            nanoTime += Duration.ofSeconds(1).toNanos();
            othersById.forEach((nodeId, node) -> monitor.recordContact(nodeId, node.advanceSecond()));
            monitor.updateDecision(self.advanceSecond(), self.status.build(), Set.copyOf(memberIds), 2);
            if (monitor.shouldYieldShards(memberIds)) {
                memberIds.remove("a");
            } else {
                memberIds.add("a");
            }
        }
        return memberIds.contains("a");
    }

    @Test
    void yieldsUntilLinkHasWorkedFor30Seconds() {
        self.isConnected = false;
        assertThat(advanceSeconds(5)).isTrue();
        assertThat(advanceSeconds(3)).isFalse();

        for (int round = 0; round < 3; round++) {
            self.isConnected = true;
            assertThat(advanceSeconds(25)).isFalse();
            self.isConnected = false;
            assertThat(advanceSeconds(2)).isFalse();
        }

        self.isConnected = true;
        assertThat(advanceSeconds(31)).isTrue();
    }

    @Test
    void staysMemberThroughOutageOfPoolThatOthersNoticeLate() {
        self.isConnected = false;
        othersById.values().forEach(node -> node.isAnswered = false);
        assertThat(advanceSeconds(14)).isTrue();
        othersById.values().forEach(node -> node.isConnected = false);
        assertThat(advanceSeconds(600)).isTrue();

        othersById.values().forEach(node -> {
            node.isAnswered = true;
            node.isConnected = true;
        });
        assertThat(advanceSeconds(5)).isTrue();
        self.isConnected = true;

        assertThat(advanceSeconds(5)).isTrue();
        assertThat(statusCallCount).isZero();
    }

    @Test
    void staysMemberIfFewerThanHalfOfNodesReachPool() {
        self.isConnected = false;
        second.isConnected = false;

        assertThat(advanceSeconds(120)).isTrue();
    }

    @Test
    void yieldsLowBacklogOnlyForJobAndAfterOneMinute() {
        self.status.setBacklogRowCount(10);
        self.isConnected = false;
        assertThat(advanceSeconds(59)).isTrue();
        self.status.clearJobs();
        assertThat(advanceSeconds(60)).isTrue();

        self.status.addJobs(JobStatus.getDefaultInstance());

        assertThat(advanceSeconds(3)).isFalse();
    }

    @Test
    void waitsUntilEveryMemberHasConfirmedRoom() {
        self.isConnected = false;
        third.status.setBacklogRowCount(400);
        assertThat(advanceSeconds(20)).isTrue();
        third.status.setBacklogRowCount(100);
        third.answersStatusCalls = false;
        assertThat(advanceSeconds(20)).isTrue();

        third.answersStatusCalls = true;

        assertThat(advanceSeconds(4)).isFalse();
    }

    @Test
    void withdrawsDecisionIfAnotherMemberLeavesFirst() {
        self.isConnected = false;
        advanceSeconds(6);
        monitor.updateDecision(self.advanceSecond(), self.status.build(), Set.copyOf(memberIds), 2);

        assertThat(monitor.shouldYieldShards(Set.of("a", "b", "c"))).isTrue();
        assertThat(monitor.shouldYieldShards(Set.of("a", "b"))).isFalse();
    }
}
