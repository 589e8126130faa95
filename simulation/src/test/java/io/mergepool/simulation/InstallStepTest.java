package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergepool.protocol.InstallStep;
import io.mergepool.protocol.JobStatus;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class InstallStepTest {
    private final ScriptedCluster script = new ScriptedCluster();

    @Test
    void attributesEachWaitToItsStep() {
        // The default delays a tenth of the tasks by up to 1.5 s, for which the range of the total has no margin.
        script.owner.backgroundDelay = () -> Duration.ofMillis(10);
        script.upsertRows(1, LongStream.range(0, 2500).toArray());
        script.requestCompaction(false);
        String jobId = script.waitForJob(JobStatus.State.QUEUED).getJob().getJobId();
        script.simulator.advanceTime(Duration.ofSeconds(20));
        ScriptedCluster.Attempt attempt = script.beginAttempt(jobId);
        script.simulator.advanceTime(Duration.ofSeconds(2));
        attempt.installResult();
        script.simulator.advanceTime(Duration.ofSeconds(1));

        Map<String, Float> millisByStep = script.owner.getStatus().getInstallStepsList().stream()
                .collect(Collectors.toMap(InstallStep::getName, InstallStep::getMeanMillis));
        // The script polls for the job, which has been queued for up to 2 s by then.
        assertThat(millisByStep.get("queue")).isBetween(20_000f, 22_000f);
        assertThat(millisByStep.get("merge")).isCloseTo(2000, within(500f));
        assertThat(millisByStep.get("total")).isBetween(22_000f, 25_000f);
        assertThat(millisByStep.values()).allMatch(millis -> millis >= 0);
    }
}
