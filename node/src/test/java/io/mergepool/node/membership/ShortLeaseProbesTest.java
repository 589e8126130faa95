package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ProbeResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShortLeaseProbesTest {
    private static final GroupMember MEMBER =
            GroupMember.newBuilder().setNodeId("peer").build();

    private final Queue<CompletableFuture<ProbeResponse>> calls = new ArrayDeque<>();
    private final ShortLeaseProbes probes = new ShortLeaseProbes(
            _ -> {
                CompletableFuture<ProbeResponse> call = new CompletableFuture<>();
                calls.add(call);
                return call;
            },
            0);
    private long nowNanos;

    private void answerProbe(boolean hasShortLease) {
        calls.remove()
                .complete(ProbeResponse.newBuilder()
                        .setHasShortLease(hasShortLease)
                        .build());
    }

    private boolean advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
        return probes.sendDueProbes(List.of(MEMBER), nowNanos);
    }

    @Test
    void sendsNoProbeToMemberWithDefaultLease() {
        var _ = probes.sendProbe(MEMBER);
        answerProbe(false);

        assertThat(advanceTime(Duration.ofSeconds(1))).isFalse();
        assertThat(calls).isEmpty();
    }

    @Test
    void countsProbesSinceTheLastResponseAndNotTime() {
        var _ = probes.sendProbe(MEMBER);
        answerProbe(true);

        assertThat(advanceTime(Duration.ofSeconds(10))).isTrue();
        advanceTime(ShortLeaseProbes.MIN_INTERVAL.dividedBy(4));
        assertThat(probes.countUnansweredProbes("peer")).isEqualTo(1);
        advanceTime(ShortLeaseProbes.MIN_INTERVAL);
        assertThat(probes.countUnansweredProbes("peer")).isEqualTo(2);

        answerProbe(true);
        assertThat(probes.countUnansweredProbes("peer")).isZero();
    }
}
