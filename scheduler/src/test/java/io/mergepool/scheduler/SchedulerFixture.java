package io.mergepool.scheduler;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorRegistration;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantStatus;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.scheduler.session.PeerConnector;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A scheduler in virtual time, with scripted nodes and executors that speak the wire protocol. */
public final class SchedulerFixture {
    final VirtualEventLoop loop = new VirtualEventLoop();
    final Scheduler scheduler;

    /** Accepts the peers that are created next. */
    PeerConnector connector;

    public SchedulerFixture() {
        this(SchedulerConfig.createDefault(0, 100, 2), ExecutorProvider.EXTERNAL);
    }

    SchedulerFixture(SchedulerConfig config, ExecutorProvider provider) {
        scheduler = new Scheduler(loop, config, provider);
        connector = scheduler;
        scheduler.start();
    }

    public static JobDescriptor createJob(String tenantName, String jobId, double urgency) {
        return JobDescriptor.newBuilder()
                .setTenantName(tenantName)
                .setJobId(jobId)
                .setUrgency(urgency)
                .setEstimatedWorkSeconds(60)
                .build();
    }

    static TenantPolicy.Builder createPolicy(String tenantName, long version) {
        return TenantPolicy.newBuilder()
                .setTenantName(tenantName)
                .setVersion(version)
                .setWeight(1);
    }

    public void advanceSeconds(double seconds) {
        loop.advanceTime(Duration.ofMillis(Math.round(seconds * 1000)));
    }

    TenantStatus getTenant(String name) {
        return scheduler.listTenants().stream()
                .filter(tenant -> tenant.getPolicy().getTenantName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public final class FakeNode {
        final RecordingObserver<NodeDirective> directives = new RecordingObserver<>();
        final StreamObserver<NodeUpdate> updates = connector.connectNode(directives);

        private NodeUpdate group = NodeUpdate.getDefaultInstance();

        public FakeNode() {
            this(0);
        }

        /** All nodes with a {@code streamNumber} above 0 are streams of one process. */
        FakeNode(long streamNumber) {
            updates.onNext(NodeUpdate.newBuilder()
                    .setNodeAddress("node:1")
                    .setStreamNumber(streamNumber)
                    .setIsHeartbeat(true)
                    .build());
            loop.schedule(Duration.ofSeconds(2), this::sendHeartbeat);
        }

        /** Adds the group's name and id to all later updates. */
        FakeNode setGroup(String name, String id) {
            return setGroup(name, id, "");
        }

        FakeNode setGroup(String name, String id, String deploymentId) {
            group = NodeUpdate.newBuilder()
                    .setDeploymentId(deploymentId)
                    .setGroupName(name)
                    .setGroupId(id)
                    .build();
            sendUpdate(NodeUpdate.newBuilder());
            return this;
        }

        public void sendUpdate(NodeUpdate.Builder update) {
            if (!group.getGroupName().isEmpty()) {
                update.mergeFrom(group)
                        .getSubmittedJobsBuilderList()
                        .forEach(job -> job.setGroupName(group.getGroupName()));
            }
            updates.onNext(update.build());
            advanceSeconds(0);
        }

        void submitJobs(JobDescriptor... jobs) {
            sendUpdate(NodeUpdate.newBuilder().addAllSubmittedJobs(List.of(jobs)));
        }

        void submitJobs(String tenantName, int jobCount) {
            submitJobs(IntStream.range(0, jobCount)
                    .mapToObj(index -> createJob(tenantName, tenantName + index, 0))
                    .toArray(JobDescriptor[]::new));
        }

        void setPolicy(TenantPolicy.Builder policy) {
            sendUpdate(NodeUpdate.newBuilder().addPolicies(policy));
        }

        List<String> listRefusedJobIds() {
            return directives.messages.stream()
                    .flatMap(directive -> directive.getRefusedJobIdsList().stream())
                    .toList();
        }

        private void sendHeartbeat() {
            updates.onNext(NodeUpdate.newBuilder()
                    .setNodeAddress("node:1")
                    .setIsHeartbeat(true)
                    .build());
            loop.schedule(Duration.ofSeconds(2), this::sendHeartbeat);
        }
    }

    /** Holds each job until it is preempted or the test ends it. */
    public final class FakeExecutor implements StreamObserver<ExecutorDirective> {
        final Map<Long, Assignment> assignments = new LinkedHashMap<>();
        final StreamObserver<ExecutorUpdate> updates = connector.connectExecutor(this);
        public boolean isPaused;
        boolean ignoresPreemption;
        int abortCount;
        float busyFraction;
        public boolean isClosed;
        boolean isDrainRequested;

        public FakeExecutor(String name, int slotCount, JobDescriptor... runningJobs) {
            this(name, slotCount, 0, runningJobs);
        }

        FakeExecutor(String name, int slotCount, int maxOverlappedJobCount, JobDescriptor... runningJobs) {
            for (JobDescriptor job : runningJobs) {
                long assignmentId = assignments.size() + 1L;
                assignments.put(
                        assignmentId,
                        Assignment.newBuilder()
                                .setAssignmentId(assignmentId)
                                .setJob(job)
                                .build());
            }
            updates.onNext(ExecutorUpdate.newBuilder()
                    .setRegistration(ExecutorRegistration.newBuilder()
                            .setExecutorName(name)
                            .setSlotCount(slotCount)
                            .setMaxOverlappedJobCount(maxOverlappedJobCount)
                            .setLastAssignmentId(assignments.size())
                            .addAllRunningAssignments(assignments.values()))
                    .build());
            sendHeartbeat();
            advanceSeconds(0);
        }

        public List<String> listJobIds() {
            return assignments.values().stream()
                    .map(assignment -> assignment.getJob().getJobId())
                    .toList();
        }

        void endOldestJob(AssignmentEnd.Reason reason) {
            endAssignment(assignments.keySet().iterator().next(), reason);
            advanceSeconds(0);
        }

        @Override
        public void onNext(ExecutorDirective directive) {
            isDrainRequested |= directive.getShouldDrain();
            directive
                    .getAssignmentsList()
                    .forEach(assignment -> assignments.put(assignment.getAssignmentId(), assignment));
            for (long assignmentId : directive.getAbortedAssignmentIdsList()) {
                abortCount++;
                loop.schedule(
                        Duration.ofSeconds(3), () -> endAssignment(assignmentId, AssignmentEnd.Reason.INTERRUPTED));
            }
            for (long assignmentId : directive.getPreemptedAssignmentIdsList()) {
                if (!ignoresPreemption) {
                    loop.execute(() -> endAssignment(assignmentId, AssignmentEnd.Reason.INTERRUPTED));
                }
            }
        }

        @Override
        public void onError(Throwable error) {
            isClosed = true;
        }

        @Override
        public void onCompleted() {
            isClosed = true;
        }

        void endAssignment(long assignmentId, AssignmentEnd.Reason reason) {
            assignments.remove(assignmentId);
            sendUpdate(ExecutorUpdate.newBuilder()
                    .addEndedAssignments(AssignmentEnd.newBuilder()
                            .setAssignmentId(assignmentId)
                            .setReason(reason)
                            .setBusyFraction(busyFraction)
                            .setFailureCause("AccessDenied")));
        }

        private void sendHeartbeat() {
            sendUpdate(ExecutorUpdate.newBuilder().setIsHeartbeat(true));
            loop.schedule(Duration.ofSeconds(1), this::sendHeartbeat);
        }

        private void sendUpdate(ExecutorUpdate.Builder update) {
            if (!isPaused) {
                updates.onNext(update.build());
            }
        }
    }
}
