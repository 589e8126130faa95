package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The owner's classification of a small delta merge. */
final class ShortJobTest {
    private final ScriptedCluster script = new ScriptedCluster();

    @Test
    void submitsJobAgainThatIsNoLongerShort() {
        JobDescriptor job = submitDeltaMerge();
        assertThat(job.getIsShort()).isTrue();
        script.simulator.waitForResult(script.owner.host.delayJobs(
                JobDelay.newBuilder().setJobCount(1).setJobSeconds(180).build()));

        assertThatThrownBy(() -> script.simulator.waitForResult(
                        script.owner.jobOwner.beginAttempt(BeginAttemptRequest.newBuilder()
                                .setJobId(job.getJobId())
                                .setFormatVersion(StoredMessages.MERGE_OUTPUT_FORMAT_VERSION)
                                .setIsOverlapped(true)
                                .build())))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.FENCED));

        script.simulator.advanceTime(Duration.ofSeconds(1));
        JobDescriptor resubmittedJob = script.waitForJob(JobStatus.State.QUEUED).getJob();
        assertThat(resubmittedJob.getIsShort()).isFalse();
        assertThat(resubmittedJob.getSubmissionNumber()).isGreaterThan(job.getSubmissionNumber());
    }

    private JobDescriptor submitDeltaMerge() {
        script.upsertRows(1, LongStream.range(0, 2500).toArray());
        script.requestCompaction(false);
        return script.waitForJob(JobStatus.State.QUEUED).getJob();
    }
}
