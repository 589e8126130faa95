package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ReportAttemptRequest.Outcome;
import io.mergepool.simulation.ScriptedCluster.Attempt;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A three-minute merge whose input changes meanwhile, which times out and is retried while the owner may crash. */
class LongMergeTest {
    enum CrashPoint {
        NEVER,
        BEFORE_REPORT,
        WHILE_CHECKING_OUTPUTS,
        WHILE_PREPARING_OUTPUTS,
        SWAP_LANDS_BEFORE_TAKEOVER,
        SWAP_LANDS_AFTER_TAKEOVER,
        AFTER_SWAP_BEFORE_PUBLICATION,
        BEFORE_DELETING_INPUTS
    }

    private static final int ROW_COUNT = 500;

    private final ScriptedCluster script = new ScriptedCluster();
    private final SimulatedBucket bucket = script.cluster.bucket;

    @ParameterizedTest
    @EnumSource
    void installsAtMostOneResultAndRevivesNoRow(CrashPoint crashPoint) {
        script.upsertRows(1, LongStream.range(0, ROW_COUNT).toArray());
        Attempt original = script.beginDeltaMerge();
        // Five deletes and five updates are 2% of the input.
        for (long index = 0; index < 5; index++) {
            script.deleteRows(100 * index);
            script.upsertRows(2, 100 * index + 1);
            original.workFor(Duration.ofSeconds(36));
        }
        script.simulator.advanceTime(Duration.ofSeconds(7));
        Attempt retry = script.beginAttempt(original.getJobId()).uploadOutputs();
        assertThat(original.uploadOutputs().reportResult().getIsAccepted()).isFalse();

        runInstallUntil(retry, crashPoint);
        if (crashPoint != CrashPoint.NEVER) {
            script.owner.process.kill();
            if (crashPoint != CrashPoint.SWAP_LANDS_AFTER_TAKEOVER) {
                bucket.releaseHeldRequests();
            }
            script.acquireOnNewNode("second");
            bucket.releaseHeldRequests();
            script.simulator.advanceTime(Duration.ofSeconds(1));
        }

        boolean isInstalled = switch (crashPoint) {
            case BEFORE_REPORT, WHILE_CHECKING_OUTPUTS, WHILE_PREPARING_OUTPUTS, SWAP_LANDS_AFTER_TAKEOVER -> false;
            default -> true;
        };
        assertThat(script.cluster.bucketChecker.getInstallCount()).isEqualTo(isInstalled ? 1 : 0);
        assertThat(script.getLiveNames())
                .containsAll(isInstalled ? retry.getOutputNames() : retry.getInputNames())
                .doesNotContainAnyElementsOf(isInstalled ? retry.getInputNames() : retry.getOutputNames())
                .doesNotContainAnyElementsOf(original.getOutputNames());
        assertThat(script.queryRows()).hasSize(ROW_COUNT - 5);
        script.verifyRows();
    }

    private void runInstallUntil(Attempt attempt, CrashPoint crashPoint) {
        switch (crashPoint) {
            case NEVER, BEFORE_DELETING_INPUTS -> attempt.installResult();
            case BEFORE_REPORT -> {}
            case WHILE_CHECKING_OUTPUTS -> reportUntilHeld(attempt, Operation.HEAD, ".parquet");
            case WHILE_PREPARING_OUTPUTS ->
                assertThat(attempt.reportResult().getIsAccepted()).isTrue();
            case SWAP_LANDS_BEFORE_TAKEOVER, SWAP_LANDS_AFTER_TAKEOVER ->
                reportUntilHeld(attempt, Operation.PUT, "/manifest");
            case AFTER_SWAP_BEFORE_PUBLICATION -> {
                var _ = attempt.sendReport(Outcome.COMPLETED, attempt.getResult());
                script.waitUntil(() -> script.getLiveNames().containsAll(attempt.getOutputNames()));
            }
        }
    }

    private void reportUntilHeld(Attempt attempt, Operation operation, String keySuffix) {
        bucket.setFaultScript(request -> request.processName().equals("first")
                        && request.operation() == operation
                        && request.key().endsWith(keySuffix)
                ? Fault.HOLD
                : Fault.NONE);
        var _ = attempt.sendReport(Outcome.COMPLETED, attempt.getResult());
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
    }
}
