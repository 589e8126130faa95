package io.mergepool.simulation;

import static io.mergepool.simulation.SimulatedCluster.SCHEDULER_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.simulation.SimulatedExecutor.Defect;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each step of a job against a slow, a hung and a damaging part. The pool has two slots: another tenant's long merge holds that of
 * the healthy executor, so the job goes to the faulty one first.
 */
final class JobStepFaultTest {
    private static final String FAULTY_NAME = "faulty";
    private static final Duration FAULT_DURATION = Duration.ofMinutes(5);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

    /** Faults of one executor or its links. The job must be installed while they last. */
    enum ExecutorFault {
        HUNG_GRANT,
        HUNG_DOWNLOAD,
        DAMAGED_DOWNLOAD,
        SLOW_SORT,
        HUNG_SORT,
        DAMAGED_SORT,
        SLOW_UPLOAD,
        HUNG_UPLOAD,
        DAMAGED_UPLOAD,
        HUNG_REPORT
    }

    /** Faults that every executor shares. The job must be installed soon after they end. */
    enum SharedFault {
        SLOW_SUBMIT,
        HUNG_SUBMIT,
        SLOW_GRANT,
        HUNG_DOWNLOAD,
        HUNG_UPLOAD,
        SLOW_REPORT,
        HUNG_OUTPUT_CHECK,
        SLOW_PREPARATION,
        HUNG_SWAP
    }

    private final ScriptedCluster script = new ScriptedCluster();
    private final SimulatedCluster cluster = script.cluster;
    private final Simulator simulator = script.simulator;
    private final String ownerName = script.owner.process.getName();
    private SimulatedExecutor healthy;
    private SimulatedExecutor faulty;
    private String baseName;

    @BeforeEach
    void startPool() {
        script.upsertRows(1, 1, 3);
        script.compactFully();
        baseName = Iterables.getOnlyElement(script.getLiveNames());
        cluster.startScheduler();
        healthy = cluster.startExecutor("healthy", 1, /* maxOverlappedJobCount= */ 0);
        cluster.setMergeDurationSource(() -> Duration.ofHours(1));
        ShardId otherShard = ShardId.newBuilder().setTableId(2).build();
        script.createShard(otherShard, "other");
        simulator.waitForResult(
                script.owner.writer.writeRows(otherShard, BatchCodec.encode(script.createUpserts(1, 1)), null));
        script.waitUntil(() -> healthy.getRunningMergeCount() == 1);
        cluster.setMergeDurationSource(() -> Duration.ofSeconds(2));
        faulty = cluster.startExecutor(FAULTY_NAME, 1, /* maxOverlappedJobCount= */ 0);
        script.upsertRows(2, 1, 2, 3);
        script.waitUntil(this::hasDeltaFile);
    }

    @ParameterizedTest
    @EnumSource
    void installsDespiteFaultOfOneExecutor(ExecutorFault fault) {
        switch (fault) {
            case HUNG_GRANT -> cluster.network.blockLink(ownerName, FAULTY_NAME);
            case SLOW_SORT -> cluster.setMergeDurationSource(() -> Duration.ofSeconds(100));
            case HUNG_DOWNLOAD -> faulty.readFaults = _ -> Optional.of(ErrorCode.UNAVAILABLE);
            case DAMAGED_DOWNLOAD -> faulty.readFaults = _ -> Optional.of(ErrorCode.CORRUPT_DATA);
            case HUNG_SORT -> faulty.defectSource = () -> Defect.HANG;
            case DAMAGED_SORT -> faulty.defectSource = () -> Defect.OMIT_OUTPUT;
            case SLOW_UPLOAD -> cluster.bucket.setUploadDelay(FAULTY_NAME, 0, Duration.ofSeconds(100));
            case HUNG_UPLOAD -> cluster.network.blockLink(FAULTY_NAME, SimulatedNetwork.STORE_NAME);
            case DAMAGED_UPLOAD -> faulty.defectSource = () -> Defect.SKIP_UPLOAD;
            case HUNG_REPORT -> {
                script.waitUntil(() -> faulty.getRunningMergeCount() == 1);
                cluster.network.blockLink(FAULTY_NAME, ownerName);
            }
        }

        assertThat(runWithoutQuarantine(() -> !hasDeltaFile(), FAULT_DURATION)).isTrue();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @ParameterizedTest
    @EnumSource
    void installsAfterSharedFault(SharedFault fault) {
        switch (fault) {
            case SLOW_SUBMIT -> cluster.getSchedulerProcess().pause(false);
            case HUNG_SUBMIT -> cluster.network.blockLink(ownerName, SCHEDULER_NAME);
            case SLOW_GRANT -> cluster.network.setLatency(SimulatedNetwork.CALL_TIMEOUT);
            case HUNG_DOWNLOAD -> setReadFault("", ErrorCode.UNAVAILABLE);
            case HUNG_UPLOAD -> injectStoreFault(Operation.PUT, ".parquet", Fault.FAIL);
            case SLOW_REPORT -> {
                script.waitUntil(() -> faulty.getRunningMergeCount() == 1);
                cluster.network.setLatency(Duration.ofSeconds(7));
            }
            case HUNG_OUTPUT_CHECK -> injectStoreFault(Operation.HEAD, ".parquet", Fault.HOLD);
            case SLOW_PREPARATION -> script.owner.backgroundDelay = () -> FAULT_DURATION;
            case HUNG_SWAP -> injectStoreFault(Operation.PUT, "/manifest", Fault.HOLD);
        }
        assertThat(runWithoutQuarantine(() -> !hasDeltaFile(), FAULT_DURATION)).isFalse();

        cluster.getSchedulerProcess().resume();
        cluster.network.unblockAllLinks();
        cluster.network.setLatency(Duration.ZERO);
        cluster.bucket.releaseHeldRequests();
        script.owner.backgroundDelay = () -> Duration.ZERO;
        List.of(healthy, faulty).forEach(executor -> executor.readFaults = _ -> Optional.empty());

        assertThat(runWithoutQuarantine(() -> !hasDeltaFile(), RECOVERY_TIMEOUT))
                .isTrue();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @DetectsRemoval(SafetyRule.FAILED_JOB_MOVES_TO_ANOTHER_EXECUTOR)
    void executorThatDamagesReadsGetsNoJobQuarantined() {
        installsDespiteFaultOfOneExecutor(ExecutorFault.DAMAGED_DOWNLOAD);
    }

    /** The store fails every read of one file, and does not say that it is damaged. */
    @DetectsRemoval(SafetyRule.UNREADABLE_INPUT_IS_ISOLATED)
    void mergesOtherInputsWithoutUnreadableOne() {
        setReadFault(baseName, ErrorCode.UNAVAILABLE);

        assertThat(runWithoutQuarantine(() -> !hasDeltaFile(), FAULT_DURATION)).isTrue();

        assertThat(script.getLiveNames()).contains(baseName);
        List.of(healthy, faulty).forEach(executor -> executor.readFaults = _ -> Optional.empty());
        script.waitUntil(() -> !script.getLiveNames().contains(baseName));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void quarantinesOnlyInputThatIsDamagedForEveryExecutor() {
        setReadFault(baseName, ErrorCode.CORRUPT_DATA);

        simulator.waitUntil(() -> !hasDeltaFile(), FAULT_DURATION, () -> "the merge of the delta file");

        assertThat(script.waitForJob(JobStatus.State.QUARANTINED).getFailureCause())
                .contains(baseName);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    private void setReadFault(String namePrefix, ErrorCode code) {
        for (SimulatedExecutor executor : List.of(healthy, faulty)) {
            executor.readFaults = name -> name.startsWith(namePrefix) ? Optional.of(code) : Optional.empty();
        }
    }

    private void injectStoreFault(Operation operation, String keySuffix, Fault fault) {
        cluster.bucket.setFaultScript(
                request -> request.operation() == operation && request.key().endsWith(keySuffix) ? fault : Fault.NONE);
    }

    private boolean hasDeltaFile() {
        return script.getManifest().getFilesList().stream()
                .map(FileMetadata::getKind)
                .anyMatch(FileKind.DELTA::equals);
    }

    /** Returns whether {@code condition} holds within {@code timeout}. */
    private boolean runWithoutQuarantine(BooleanSupplier condition, Duration timeout) {
        for (long second = 0; second < timeout.toSeconds() && !condition.getAsBoolean(); second++) {
            simulator.advanceTime(Duration.ofSeconds(1));
            assertThat(script.owner.getStatus().getJobsList())
                    .noneMatch(job -> job.getState() == JobStatus.State.QUARANTINED);
        }
        return condition.getAsBoolean();
    }
}
