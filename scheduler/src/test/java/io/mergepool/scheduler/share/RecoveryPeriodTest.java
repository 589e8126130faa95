package io.mergepool.scheduler.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.NodeUpdate;
import io.mergepool.scheduler.SchedulerFixture;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import org.junit.jupiter.api.Test;

class RecoveryPeriodTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final FakeExecutor executor = fixture.new FakeExecutor("executor", 2);

    @Test
    void startsOnlyShortJobsUntilNodesHaveStoppedReconnecting() {
        resendJob("long", 180);
        fixture.advanceSeconds(0.3);
        resendJob("short", 3);
        fixture.advanceSeconds(0.3);
        assertThat(executor.listJobIds()).containsExactly("short");

        fixture.advanceSeconds(0.3);
        assertThat(executor.listJobIds()).containsExactly("short", "long");
    }

    @Test
    void delaysNoJobLaterInTerm() {
        fixture.advanceSeconds(5);
        resendJob("long", 180);

        assertThat(executor.listJobIds()).containsExactly("long");
    }

    @Test
    void postponesExecutorTimeoutAfterFailover() {
        resendJob("short", 3);
        executor.isPaused = true;
        fixture.advanceSeconds(14);
        assertThat(executor.isClosed).isFalse();

        fixture.advanceSeconds(2);
        assertThat(executor.isClosed).isTrue();
    }

    private void resendJob(String name, double workSeconds) {
        fixture.new FakeNode()
                .sendUpdate(NodeUpdate.newBuilder()
                        .setHasWaited(true)
                        .addSubmittedJobs(SchedulerFixture.createJob(name, name, 0).toBuilder()
                                .setEstimatedWorkSeconds(workSeconds)));
    }
}
