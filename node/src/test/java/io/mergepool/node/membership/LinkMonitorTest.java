package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.mergepool.protocol.GroupMember;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkMonitorTest {
    private static final List<GroupMember> MEMBERS =
            List.of(GroupMember.newBuilder().setNodeId("peer").build());

    private final Queue<CompletableFuture<Void>> probes = new ArrayDeque<>();
    private final LinkMonitor monitor = new LinkMonitor(_ -> {
        CompletableFuture<Void> probe = new CompletableFuture<>();
        probes.add(probe);
        return probe;
    });

    /** Each character of {@code responses} is one round: '+' if its probe is answered, and '-' if it fails. */
    @ParameterizedTest
    @CsvSource({
        "-----, false",
        "------, true",
        "-----+-----, false",
        "------++++, true",
        "------++++-++++, true",
        "------+++++, false"
    })
    void changesStateOnlyAfterConsecutiveRounds(String responses, boolean isBroken) {
        for (char response : Lists.charactersOf(responses)) {
            monitor.runRound(MEMBERS);
            if (response == '+') {
                probes.remove().complete(null);
            } else {
                probes.remove().completeExceptionally(new IllegalStateException("Scripted failure"));
            }
        }

        assertThat(monitor.runRound(MEMBERS).contains("peer")).isEqualTo(isBroken);
    }

    @Test
    void doesNotReportAMemberThatAnswersFourRoundsLate() {
        for (int round = 0; round < 30; round++) {
            assertThat(monitor.runRound(MEMBERS)).isEmpty();
            if (probes.size() > 4) {
                probes.remove().complete(null);
            }
        }
    }
}
