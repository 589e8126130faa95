package io.mergepool.poolclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.protocol.DeferredDemand;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.TenantPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolJobQueueTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final FakeScheduler first = new FakeScheduler();
    private final FakeScheduler second = new FakeScheduler();
    private final NodeStatus.Builder status = NodeStatus.newBuilder();
    private final PoolJobQueue queue =
            new PoolJobQueue(loop, new SplittableRandom(1), List.of(first, second), "node:1", status::build);

    @Test
    void batchesChangesAndSendsOnlyTheLatest() {
        connectQueue();
        queue.submitJob(createJob("kept", 0.1));
        queue.submitJob(createJob("kept", 0.2));
        queue.submitJob(createJob("withdrawn", 0));
        queue.withdrawJob("withdrawn");
        queue.withdrawJob("unknown");
        advanceSeconds(0);

        assertThat(first.listSubmittedJobs()).containsExactly(createJob("kept", 0.2));
        assertThat(first.updates.getLast().getWithdrawnJobIdsList()).containsExactly("withdrawn");
    }

    @Test
    void sendsLoneWithdrawalWithNextHeartbeatAndOmitsHeartbeatsOnRequest() {
        first.omittedHeartbeatCount = 3;
        connectQueue();
        queue.submitJob(createJob("job", 0));
        advanceSeconds(0);
        first.updates.clear();

        queue.withdrawJob("job");
        advanceSeconds(80);

        assertThat(first.updates).hasSize(10).allMatch(NodeUpdate::getIsHeartbeat);
        assertThat(first.updates).flatMap(NodeUpdate::getWithdrawnJobIdsList).containsExactly("job");
    }

    @Test
    void retriesDeadPoolAboutOnceASecondAndThenSendsCurrentState() {
        first.mode = Mode.DEAD;
        queue.start();
        for (int index = 0; index < 1000; index++) {
            queue.submitJob(createJob("job-" + index, 0));
            queue.withdrawJob("job-" + (index - 1));
            advanceSeconds(0.1);
        }
        assertThat(first.streamCount + second.streamCount).isBetween(100, 200);
        assertThat(first.listSubmittedJobs()).isEmpty();

        second.mode = Mode.ACTIVE;
        advanceSeconds(2);
        assertThat(second.listSubmittedJobs()).containsExactly(createJob("job-999", 0));
    }

    @Test
    void leavesSilentSchedulerAndMarksRunningJobsForItsSuccessor() {
        connectQueue();
        TenantPolicy policy =
                TenantPolicy.newBuilder().setTenantName("tenant").setVersion(2).build();
        queue.updateTenantPolicy(policy);
        queue.updateTenantPolicy(policy.toBuilder().setVersion(1).build());
        queue.submitJob(createJob("running", 0));
        queue.submitJob(createJob("queued", 0));
        status.addJobs(JobStatus.newBuilder().setJob(createJob("running", 0)).setState(JobStatus.State.RUNNING));

        first.mode = Mode.SILENT;
        second.mode = Mode.ACTIVE;
        advanceSeconds(9);

        assertThat(second.listSubmittedJobs()).hasSize(2);
        assertThat(second.updates).flatMap(NodeUpdate::getRunningJobIdsList).containsExactly("running");
        assertThat(second.updates).flatMap(NodeUpdate::getPoliciesList).containsExactly(policy);
    }

    @Test
    void reportsRefusedJobsAsDemandAndRetriesFewMostUrgentOnes() {
        connectQueue();
        first.mode = Mode.REFUSING;
        IntStream.range(0, 10_000).forEach(index -> queue.submitJob(createJob("job-" + index, index / 10_000.0)));
        advanceSeconds(0.4);
        assertThat(first.updates)
                .flatMap(NodeUpdate::getDeferredDemandsList)
                .last()
                .extracting(DeferredDemand::getJobCount)
                .isEqualTo(10_000);

        first.updates.clear();
        advanceSeconds(10);
        assertThat(first.listSubmittedJobs()).hasSizeBetween(320, 640).allMatch(job -> job.getUrgency() > 0.99);

        first.updates.clear();
        first.mode = Mode.ACTIVE;
        advanceSeconds(3);
        assertThat(first.listSubmittedJobs()).hasSize(10_000).doesNotHaveDuplicates();
    }

    @Test
    void retriesDeferredJobWhileNewJobsAreRefusedFrequently() {
        connectQueue();
        first.mode = Mode.REFUSING;
        queue.submitJob(createJob("old", 0.5));
        advanceSeconds(0.2);
        first.updates.clear();

        for (int index = 0; index < 20; index++) {
            queue.submitJob(createJob("new-" + index, 0.6 + index / 100.0));
            advanceSeconds(0.2);
        }

        assertThat(first.listSubmittedJobs()).map(JobDescriptor::getJobId).contains("old");
    }

    @Test
    void spreadsConnectionsOverLiveSchedulersAndClosesThoseToDeadOnes() {
        FakeScheduler third = new FakeScheduler();
        second.mode = Mode.ACTIVE;
        third.mode = Mode.ACTIVE;
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 600; index++) {
            new PoolJobQueue(loop, random.split(), List.of(first, second, third), "node:1", status::build).start();
        }
        advanceSeconds(1);

        assertThat(first.closedConnectionCount).isPositive().isEqualTo(first.streamCount);
        assertThat(second.streamCount + third.streamCount).isEqualTo(600);
        assertThat(second.streamCount).isBetween(260, 340);
    }

    @Test
    void keepsRefusedJobsDeferredThroughFailover() {
        connectQueue();
        first.mode = Mode.REFUSING;
        IntStream.range(0, 10_000).forEach(index -> queue.submitJob(createJob("job-" + index, 0)));
        advanceSeconds(0.4);

        first.mode = Mode.DEAD;
        advanceSeconds(5);
        second.mode = Mode.REFUSING;
        advanceSeconds(3);
        assertThat(second.listSubmittedJobs()).hasSizeBetween(32, 320);
        assertThat(second.updates)
                .flatMap(NodeUpdate::getDeferredDemandsList)
                .anyMatch(demand -> demand.getJobCount() == 10_000);

        second.updates.clear();
        second.mode = Mode.ACTIVE;
        advanceSeconds(3);
        assertThat(second.listSubmittedJobs()).hasSize(10_000).doesNotHaveDuplicates();
    }

    private void connectQueue() {
        first.mode = Mode.ACTIVE;
        queue.start();
        // The queue may try the dead scheduler first.
        advanceSeconds(0.1);
    }

    private void advanceSeconds(double seconds) {
        loop.advanceTime(Duration.ofMillis(Math.round(seconds * 1000)));
    }

    private static JobDescriptor createJob(String jobId, double urgency) {
        return JobDescriptor.newBuilder()
                .setJobId(jobId)
                .setTenantName("tenant")
                .setUrgency(urgency)
                .build();
    }

    private enum Mode {
        ACTIVE,
        REFUSING,
        SILENT,
        DEAD
    }

    private static final class FakeScheduler implements SchedulerEndpoint<NodeUpdate, NodeDirective> {
        final List<NodeUpdate> updates = new ArrayList<>();
        Mode mode = Mode.DEAD;
        int streamCount;
        int closedConnectionCount;
        int omittedHeartbeatCount;

        List<JobDescriptor> listSubmittedJobs() {
            return updates.stream()
                    .flatMap(update -> update.getSubmittedJobsList().stream())
                    .toList();
        }

        @Override
        public StreamObserver<NodeUpdate> openStream(StreamObserver<NodeDirective> directives) {
            streamCount++;
            return new StreamObserver<>() {
                @Override
                public void onNext(NodeUpdate update) {
                    updates.add(update);
                    answerUpdate(update, directives);
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {}
            };
        }

        @Override
        public void closeConnection() {
            closedConnectionCount++;
        }

        private void answerUpdate(NodeUpdate update, StreamObserver<NodeDirective> directives) {
            switch (mode) {
                case ACTIVE ->
                    directives.onNext(NodeDirective.newBuilder()
                            .setOmittedHeartbeatCount(omittedHeartbeatCount)
                            .build());
                case REFUSING ->
                    directives.onNext(NodeDirective.newBuilder()
                            .addAllRefusedJobIds(update.getSubmittedJobsList().stream()
                                    .map(JobDescriptor::getJobId)
                                    .toList())
                            .setRetryAfterMillis(500)
                            .build());
                case DEAD -> directives.onError(Status.UNAVAILABLE.asException());
                case SILENT -> {}
            }
        }
    }
}
