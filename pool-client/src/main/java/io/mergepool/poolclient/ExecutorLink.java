package io.mergepool.poolclient;

import io.grpc.ManagedChannel;
import io.mergepool.common.EventLoop;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorRegistration;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.PoolServiceGrpc;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * An executor's side of the pool. It tracks the running assignments and registers them with each new active scheduler.
 * Confined to the event loop.
 */
public final class ExecutorLink {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

    /** Receives the scheduler's directives on the event loop. */
    public interface Listener {
        /** The listener must eventually call {@link ExecutorLink#endAssignment}. */
        void startAssignment(Assignment assignment);

        void preemptAssignment(long assignmentId);

        void abortAssignment(long assignmentId);

        void startDrain();
    }

    private final String executorName;
    private final int slotCount;
    private final int maxOverlappedJobCount;
    private final Listener listener;
    private final SchedulerLink<ExecutorUpdate, ExecutorDirective> link;
    private final Map<Long, Assignment> assignments = new LinkedHashMap<>();
    private long lastAssignmentId;
    private boolean hasRecentAssignment;
    private boolean hasRecentEnd;
    private boolean isDraining;

    public ExecutorLink(
            EventLoop loop,
            RandomGenerator random,
            List<SchedulerEndpoint<ExecutorUpdate, ExecutorDirective>> endpoints,
            String executorName,
            int slotCount,
            int maxOverlappedJobCount,
            Listener listener) {
        this.executorName = executorName;
        this.slotCount = slotCount;
        this.maxOverlappedJobCount = maxOverlappedJobCount;
        this.listener = listener;
        this.link = new SchedulerLink<>(loop, random, endpoints, HEARTBEAT_INTERVAL, new ExecutorPeer());
    }

    /** Returns an endpoint for each channel, which carries the cluster secret. The caller closes the channels. */
    public static List<SchedulerEndpoint<ExecutorUpdate, ExecutorDirective>> createEndpoints(
            List<ManagedChannel> schedulerChannels) {
        return GrpcEndpoints.createEndpoints(
                schedulerChannels, channel -> PoolServiceGrpc.newStub(channel)::connectExecutor);
    }

    public void connect() {
        link.connect();
    }

    public boolean isConnected() {
        return link.isConnected();
    }

    public void endAssignment(AssignmentEnd end) {
        assignments.remove(end.getAssignmentId());
        hasRecentEnd = true;
        link.send(createUpdate().addEndedAssignments(end).build());
    }

    /** Tells the scheduler that the assignment ends in a moment, so that its successor arrives in time. */
    public void announceEnd(long assignmentId) {
        link.send(createUpdate().addEndingAssignmentIds(assignmentId).build());
    }

    /** Tells the scheduler to assign nothing more. */
    public void announceDrain() {
        isDraining = true;
        link.send(createUpdate().build());
    }

    public void close() {
        link.close();
    }

    private ExecutorUpdate.Builder createUpdate() {
        return ExecutorUpdate.newBuilder().setIsDraining(isDraining);
    }

    private final class ExecutorPeer implements SchedulerLink.Peer<ExecutorUpdate, ExecutorDirective> {
        @Override
        public ExecutorUpdate createRegistration() {
            return createUpdate()
                    .setIsHeartbeat(true)
                    .setRegistration(ExecutorRegistration.newBuilder()
                            .setExecutorName(executorName)
                            .setSlotCount(slotCount)
                            .setMaxOverlappedJobCount(maxOverlappedJobCount)
                            .setLastAssignmentId(lastAssignmentId)
                            .addAllRunningAssignments(assignments.values()))
                    .build();
        }

        @Override
        public ExecutorUpdate createHeartbeat() {
            return createUpdate().setIsHeartbeat(true).build();
        }

        /** An assignment and its end have shown each side that the other is alive. */
        @Override
        public boolean canOmitHeartbeat() {
            boolean hasTraffic = hasRecentAssignment && hasRecentEnd;
            hasRecentAssignment = false;
            hasRecentEnd = false;
            return hasTraffic;
        }

        @Override
        public void handleConnection() {
            // The registration already carried the whole state.
        }

        @Override
        public void handleDirective(ExecutorDirective directive) {
            for (Assignment assignment : directive.getAssignmentsList()) {
                lastAssignmentId = Math.max(lastAssignmentId, assignment.getAssignmentId());
                hasRecentAssignment = true;
                assignments.put(assignment.getAssignmentId(), assignment);
                listener.startAssignment(assignment);
            }
            directive.getPreemptedAssignmentIdsList().forEach(listener::preemptAssignment);
            directive.getAbortedAssignmentIdsList().forEach(listener::abortAssignment);
            if (directive.getShouldDrain()) {
                listener.startDrain();
            }
        }
    }
}
