package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.LogPeer;
import io.mergepool.shard.ownership.NodeMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AssemblerCandidatesTest {
    private final List<NodeMember> members = new ArrayList<>();
    private long nowNanos;
    private final AssemblerCandidates candidates = new AssemblerCandidates("leader", () -> nowNanos, () -> members);
    private List<LogPeer> assemblers = List.of();

    private void addMember(String nodeId, long delayMicros) {
        members.add(new NodeMember(nodeId, nodeId, nodeId, false, false));
        candidates.recordTickDelay(nodeId, delayMicros);
    }

    private List<String> selectAssemblers(int count) {
        assemblers = candidates.selectAssemblers(0, assemblers, count);
        return assemblers.stream().map(LogPeer::getNodeId).toList();
    }

    @Test
    void prefersPromptMembersAndReplacesOnlyMuchSlowerOne() {
        addMember("leader", 0);
        addMember("starved", 20_000);
        addMember("first", 100);
        addMember("second", 200);
        addMember("spare", 1000);
        assertThat(selectAssemblers(2)).containsExactlyInAnyOrder("first", "second");

        candidates.recordTickDelay("first", 4000);
        assertThat(selectAssemblers(2)).containsExactlyInAnyOrder("first", "second");

        candidates.recordTickDelay("first", 6000);
        assertThat(selectAssemblers(2)).containsExactlyInAnyOrder("second", "spare");
    }

    @Test
    void prefersMembersThatHaveNotFailedWithinAnHour() {
        addMember("slow_link", 0);
        addMember("first", 1000);
        addMember("second", 4000);
        candidates.excludeNode("slow_link");

        nowNanos += Duration.ofMinutes(59).toNanos();
        for (int tick = 0; tick < 2; tick++) {
            assertThat(selectAssemblers(2)).containsExactly("first", "second");
        }

        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(selectAssemblers(2)).containsExactly("first", "slow_link");
    }

    @Test
    void replacesMemberWhileItIsIsolated() {
        addMember("first", 0);
        addMember("second", 1000);
        assertThat(selectAssemblers(2)).containsExactly("first", "second");

        candidates.setIsolatedMembers(Set.of("first"));
        assertThat(selectAssemblers(2)).containsExactly("second");

        candidates.setIsolatedMembers(Set.of());
        assertThat(selectAssemblers(2)).containsExactly("second", "first");
    }

    @Test
    void skipsDrainingOverdueAndExcludedMembers() {
        members.add(new NodeMember("draining", "draining", "draining", true, false));
        members.add(new NodeMember("overdue", "overdue", "overdue", false, true));
        addMember("failed", 0);
        addMember("healthy", 0);
        assertThat(selectAssemblers(4)).containsExactlyInAnyOrder("failed", "healthy");

        candidates.excludeNode("failed");
        assertThat(selectAssemblers(4)).containsExactly("healthy");

        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(selectAssemblers(4)).containsExactly("healthy", "failed");
    }
}
