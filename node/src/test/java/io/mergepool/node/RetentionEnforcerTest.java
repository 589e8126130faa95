package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.NodeStatus;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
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

    @Test
    void ignoresForwardStepOfClockForOneDay() {
        long hourMillis = Duration.ofHours(1).toMillis();
        long hourNanos = Duration.ofHours(1).toNanos();
        long stepMillis = Duration.ofDays(365).toMillis();
        RetentionClock clock = new RetentionClock(0, 0);

        assertThat(clock.advanceClock(hourMillis + stepMillis, hourNanos)).isEqualTo(hourMillis);
        // The operator corrects the clock, and it steps again.
        assertThat(clock.advanceClock(2 * hourMillis + 500, 2 * hourNanos)).isEqualTo(2 * hourMillis + 500);
        assertThat(clock.advanceClock(25 * hourMillis + stepMillis, 25 * hourNanos))
                .isEqualTo(25 * hourMillis + 500);
        assertThat(clock.advanceClock(26 * hourMillis + stepMillis, 26 * hourNanos))
                .isEqualTo(26 * hourMillis + stepMillis);
    }

    @Test
    @ExpectedFailure(
            "Clocks that are all ahead when the nodes start look like downtime; see journal/bugs/wrong-clock-drops-live-days.md")
    void ignoresClocksThatAreAllAheadAtStart() {
        long actualMillis = 1000;
        long wrongMillis = actualMillis + Duration.ofDays(20).toMillis();
        long ownMillis = new RetentionClock(wrongMillis, 0).advanceClock(wrongMillis, 0);

        assertThat(RetentionEnforcer.selectEarliestClock(List.of(createStatus(wrongMillis)), 1, ownMillis))
                .isLessThanOrEqualTo(actualMillis);
    }
}
