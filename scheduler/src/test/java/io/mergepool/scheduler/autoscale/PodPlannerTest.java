package io.mergepool.scheduler.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.scheduler.autoscale.PodPlanner.Plan;
import io.mergepool.scheduler.autoscale.PodPlanner.PodState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PodPlannerTest {
    private final PodPlanner planner = new PodPlanner();

    @Test
    void countsStartingPodsAndDeletesOnlyFinishedOrSurplusPendingOnes() {
        List<PodState> pods = List.of(
                new PodState("active", "Running", true),
                new PodState("draining", "Running", true),
                new PodState("reconnecting", "Running", true),
                new PodState("drained", "Succeeded", true),
                new PodState("pending", "Pending", true));

        assertThat(planChanges(pods, 5, 0)).isEqualTo(new Plan(2, List.of("drained")));
        assertThat(planChanges(pods, 1, 1)).isEqualTo(new Plan(0, List.of("drained", "pending")));
        assertThat(planChanges(pods, 3, 60)).isEqualTo(new Plan(1, List.of("reconnecting", "drained")));
    }

    @Test
    void keepsPodThatWasDisconnectedInEarlierTerm() {
        List<PodState> pods = List.of(new PodState("reconnecting", "Running", true));
        planChanges(pods, 2, 0);

        planner.resetDisconnectionTimes();

        assertThat(planChanges(pods, 2, 600)).isEqualTo(new Plan(0, List.of()));
    }

    @Test
    void replacesFailedPodAfterDelayAndDeletesItLater() {
        List<PodState> pods = List.of(new PodState("failed", "Failed", true));

        assertThat(planChanges(pods, 2, 0)).isEqualTo(new Plan(0, List.of()));
        assertThat(planChanges(pods, 2, 5)).isEqualTo(new Plan(1, List.of()));
        assertThat(planChanges(pods, 2, 30)).isEqualTo(new Plan(1, List.of("failed")));
    }

    @Test
    void replacesOutdatedPodOnlyWhilePoolIsComplete() {
        List<PodState> pods = List.of(new PodState("old", "Running", false), new PodState("new", "Running", true));

        assertThat(planner.planChanges(pods, 2, Set.of("old"), Set.of(), 0)).isEqualTo(new Plan(0, List.of()));
        assertThat(planner.planChanges(pods, 2, Set.of("old", "new"), Set.of(), 0))
                .isEqualTo(new Plan(0, List.of("old")));
    }

    private Plan planChanges(List<PodState> pods, int desiredCount, int seconds) {
        return planner.planChanges(
                pods, desiredCount, Set.of("active"), Set.of("draining"), TimeUnit.SECONDS.toNanos(seconds));
    }
}
