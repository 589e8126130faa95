package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PrefetchPolicyTest {
    private final PrefetchPolicy policy = new PrefetchPolicy();
    private long nowNanos;

    private Optional<String> selectNode(Map<String, Boolean> isStoppedByNodeId) {
        nowNanos += Duration.ofMillis(500).toNanos();
        return policy.selectNode(isStoppedByNodeId, nowNanos);
    }

    @Test
    void prefetchesSingleSuspectOnce() {
        assertThat(selectNode(Map.of("first", false, "second", true))).isEmpty();
        assertThat(selectNode(Map.of("first", false))).contains("first");
        assertThat(selectNode(Map.of("first", true))).isEmpty();
    }

    @Test
    void prefetchesNodeThatStallsRepeatedlyOnlyOnceItHasStopped() {
        assertThat(selectNode(Map.of("busy", false))).contains("busy");
        for (int stallIndex = 0; stallIndex < 60; stallIndex++) {
            assertThat(selectNode(Map.of())).isEmpty();
            assertThat(selectNode(Map.of("busy", false))).isEmpty();
        }
        assertThat(selectNode(Map.of("other", false))).contains("other");
        assertThat(selectNode(Map.of("busy", true))).contains("busy");
    }

    @Test
    void forgetsFalseSuspicionAfterBackoff() {
        assertThat(selectNode(Map.of("busy", false))).contains("busy");
        assertThat(selectNode(Map.of())).isEmpty();
        nowNanos += PrefetchPolicy.FALSE_SUSPICION_BACKOFF.toNanos();
        assertThat(selectNode(Map.of("busy", false))).contains("busy");
    }
}
