package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionEnforcerTest {
    private static NodeStatus createStatus(long epochMillis) {
        return NodeStatus.newBuilder().setEpochMillis(epochMillis).build();
    }

    @Test
    void ignoresOwnClockThatIsAhead() {
        assertThat(RetentionEnforcer.selectEarliestClock(List.of(createStatus(9000), createStatus(1000)), 3, 9000))
                .isEqualTo(1000);
    }

    @Test
    void refusesClocksOfMinority() {
        assertThatThrownBy(() -> RetentionEnforcer.selectEarliestClock(List.of(createStatus(9000)), 2, 9000))
                .hasMessageContaining("Only 1 of 2 members");
    }
}
