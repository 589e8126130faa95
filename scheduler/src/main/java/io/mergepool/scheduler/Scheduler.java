package io.mergepool.scheduler;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorRegistration;
import io.mergepool.protocol.ExecutorStatus;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.PoolReservation;
import io.mergepool.protocol.PoolSummary;
import io.mergepool.protocol.PoolUsage;
import io.mergepool.protocol.RelayBatch;
import io.mergepool.protocol.TenantStatus;
import io.mergepool.scheduler.autoscale.Autoscaler;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.scheduler.records.PoolRecords;
import io.mergepool.scheduler.records.UsageMeter;
import io.mergepool.scheduler.relay.RelaySession;
import io.mergepool.scheduler.session.ExecutorRegistry;
import io.mergepool.scheduler.session.ExecutorSession;
import io.mergepool.scheduler.session.GroupLabels;
import io.mergepool.scheduler.session.NodeAdmission;
import io.mergepool.scheduler.session.NodeRoster;
import io.mergepool.scheduler.session.NodeSession;
import io.mergepool.scheduler.session.PeerConnector;
import io.mergepool.scheduler.session.PeerSession;
import io.mergepool.scheduler.session.SessionObserver;
import io.mergepool.scheduler.share.FairShare;
import io.mergepool.scheduler.share.Job;
import io.mergepool.scheduler.share.JobFilter;
import io.mergepool.scheduler.share.JobRegistry;
import io.mergepool.scheduler.share.PreemptionRound;
import io.mergepool.scheduler.share.RecoveryPeriod;
import io.mergepool.scheduler.share.SlotAssignment;
import io.mergepool.scheduler.share.Tenant;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of the active scheduler: a deterministic state machine that hands out slots. All its state comes from the
 * connected nodes and executors. Every method, and every method of the returned observers, must run on the event loop.
 */
public final class Scheduler implements PeerConnector, PoolRecords.Term, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int TICKS_PER_RESIZE = 5;
    private static final int TICKS_PER_NODE_CHECK = 10 * TICKS_PER_RESIZE;
    private static final int EXECUTOR_TIMEOUT_TICKS = 40;
    private static final int NODE_TIMEOUT_TICKS = 150;

    /** Keeps the nodes' heartbeats at 5,000 a second at most, up to 40,000 nodes. */
    private static final int NODES_PER_OMITTED_HEARTBEAT = 10_000;

    private static final int MAX_OMITTED_HEARTBEAT_COUNT = 3;
    private static final int MAX_SLOTS_PER_EXECUTOR = 1024;

    private final EventLoop loop;
    private final SchedulerConfig config;
    private final ExecutorProvider provider;
    private final JobRegistry jobs;
    private final ExecutorRegistry executors = new ExecutorRegistry();
    private final NodeRoster roster;
    private final GroupLabels groupLabels = new GroupLabels();
    private final NodeAdmission admission;
    private final RecoveryPeriod recovery;
    private final FairShare fairShare;
    private final Autoscaler autoscaler;
    private final UsageMeter usage;

    private final Set<NodeSession> nodeSessions = new LinkedHashSet<>();
    private final Map<Long, NodeSession> nodesBySenderId = new HashMap<>();
    private final Set<ExecutorSession> executorSessions = new LinkedHashSet<>();
    private final Set<RelaySession> relaySessions = new LinkedHashSet<>();
    private final Set<PeerSession<?>> sessionsWithDirective = new LinkedHashSet<>();

    private long tickCount;
    private long lastTickNanos;
    private final AtomicLong assignmentCount = new AtomicLong();
    private long preemptionCount;
    private boolean isDispatchScheduled;
    private boolean isClosed;

    public Scheduler(EventLoop loop, SchedulerConfig config, ExecutorProvider provider) {
        this.loop = loop;
        this.config = config;
        this.provider = provider;
        this.recovery = new RecoveryPeriod(loop.getNanoTime());
        this.usage = new UsageMeter(loop);
        this.roster = new NodeRoster(loop);
        this.admission = new NodeAdmission(loop);
        this.fairShare = new FairShare(config.preemptionDelay(), loop.getNanoTime());
        this.jobs = new JobRegistry(loop, config.defaultMaxQueuedJobCount(), sessionsWithDirective::add, executors);
        this.lastTickNanos = loop.getNanoTime();
        this.autoscaler = new Autoscaler(config, lastTickNanos);
    }

    public void start() {
        provider.resetDisconnectionTimes();
        loop.schedule(TICK_INTERVAL, this::runTick);
    }

    @Override
    public StreamObserver<NodeUpdate> connectNode(StreamObserver<NodeDirective> directives) {
        NodeSession node = new NodeSession(directives);
        nodeSessions.add(node);
        return new SessionObserver<>(
                node, () -> tickCount, update -> handleNodeUpdate(node, update), cause -> closeNode(node, cause));
    }

    @Override
    public StreamObserver<ExecutorUpdate> connectExecutor(StreamObserver<ExecutorDirective> directives) {
        ExecutorSession executor = new ExecutorSession(directives);
        executorSessions.add(executor);
        return new SessionObserver<>(
                executor,
                () -> tickCount,
                update -> handleExecutorUpdate(executor, update),
                cause -> closeExecutor(executor, cause));
    }

    StreamObserver<RelayBatch> connectRelay(StreamObserver<RelayBatch> batches, String dashboardUrl) {
        RelaySession relay = new RelaySession(loop, this, relaySessions::remove);
        relaySessions.add(relay);
        relay.start(batches, dashboardUrl);
        return relay;
    }

    /** Limits the pool to {@code executorCount} for {@code duration}, even below the configured minimum. */
    public void capPoolSize(int executorCount, Duration duration) {
        autoscaler.setCap(executorCount, loop.getNanoTime() + duration.toNanos());
        resizePool();
        scheduleDispatch();
    }

    @Override
    public void setReservations(List<PoolReservation> reservations) {
        autoscaler.setReservations(reservations);
    }

    @Override
    public PoolUsage takeUsage() {
        return usage.takeUsage();
    }

    /** Asks an executor to checkpoint its jobs and exit. Throws NOT_FOUND if it is not connected. */
    public void drainExecutor(String executorName) {
        ExecutorSession executor = executors.findExecutor(executorName);
        if (executor == null) {
            throw new MergepoolException(ErrorCode.NOT_FOUND, "No connected executor: executorName=" + executorName);
        }
        LOGGER.info("Draining executor={}, runningJobCount={}", executorName, executor.assignments.size());
        executors.updateExecutor(executor, () -> executor.isDraining = true);
        executor.directive.setShouldDrain(true);
        sessionsWithDirective.add(executor);
        scheduleDispatch();
    }

    /** Thread-safe. */
    long getAssignmentCount() {
        return assignmentCount.get();
    }

    public PoolSummary getSummary() {
        return PoolSummaries.summarizeJobs(jobs, nodeSessions, tickCount)
                .setNodeCount(nodeSessions.size())
                .setExecutorCount(executors.getActiveCount())
                .setSlotCount(executors.getActiveSlotCount())
                .setDesiredExecutorCount(autoscaler.getDesiredExecutorCount(loop.getNanoTime()))
                .setAssignmentCount(getAssignmentCount())
                .setPreemptionCount(preemptionCount)
                .build();
    }

    public List<TenantStatus> listTenants() {
        return jobs.listQueues().stream()
                .map(queue -> TenantStatus.newBuilder()
                        .setPolicy(queue.policy)
                        .setGroupName(queue.groupName)
                        .setRunningJobCount(queue.getRunningCount())
                        .setHeldSlotCount(queue.getHeldSlots())
                        .setQueuedJobCount(queue.jobs.size())
                        .setDeferredJobCount(queue.deferredJobCount)
                        .setEntitledSlotCount(fairShare.getShare(queue))
                        .setUsedSlotSeconds(queue.usedSlotSeconds)
                        .setSecondsBelowShare(Math.max(0, lastTickNanos - queue.tenant.floorMetAtNanos) / 1e9)
                        .build())
                .toList();
    }

    public List<ExecutorStatus> listExecutors() {
        return executors.getExecutors().stream().map(ExecutorSession::getStatus).toList();
    }

    /** Returns the latest status of each node that has sent one, and for which {@link NodeSession#isSilent} is {@code isSilent}. */
    public List<NodeStatus> listNodes(boolean isSilent) {
        return nodeSessions.stream()
                .filter(node -> node.isSilent(tickCount) == isSilent)
                .map(NodeSession::getLabeledStatus)
                .filter(status -> !status.getNodeName().isEmpty())
                .toList();
    }

    @Override
    public NodeRoster getRoster() {
        return roster;
    }

    /** Returns the dashboard URLs of the standbys that answer. */
    public List<String> listStandbyUrls() {
        return relaySessions.stream()
                .filter(relay -> !relay.isLate())
                .map(RelaySession::getPeerDashboardUrl)
                .toList();
    }

    /** Returns the first {@code maxJobsPerTenant} jobs of each tenant's queue. */
    public List<JobDescriptor> listQueuedJobs(int maxJobsPerTenant) {
        return jobs.listQueuedJobs(maxJobsPerTenant);
    }

    /** Ends the term and every stream. Running attempts continue. */
    @Override
    public void close() {
        isClosed = true;
        String cause = "The scheduler is no longer active";
        List.copyOf(relaySessions).forEach(relay -> relay.closeStream(cause));
        Stream.concat(nodeSessions.stream(), executorSessions.stream()).forEach(session -> session.closeStream(cause));
        nodeSessions.clear();
        executorSessions.clear();
    }

    private void handleNodeUpdate(NodeSession node, NodeUpdate update) {
        boolean isRegistration = node.address.isEmpty();
        if (isRegistration) {
            if (update.getNodeAddress().isEmpty()) {
                closeNode(node, "The first update has no node_address");
                return;
            }
            if (!replaceEarlierStream(node, update)) {
                return;
            }
            node.address = update.getNodeAddress();
        }
        if (!update.getGroupName().isEmpty() && !identifyGroup(node, update)) {
            return;
        }
        update.getPoliciesList().forEach(policy -> jobs.updatePolicy(node, policy));
        update.getDeletedTenantNamesList().forEach(tenantName -> jobs.removePolicy(node, tenantName));
        update.getWithdrawnJobIdsList().forEach(jobId -> jobs.withdrawJob(node, jobId));
        Set<String> runningJobIds = Set.copyOf(update.getRunningJobIdsList());
        for (JobDescriptor submittedJob : update.getSubmittedJobsList()) {
            JobDescriptor job = node.labelJob(submittedJob);
            jobs.submitJob(node, job, runningJobIds.contains(job.getJobId()));
            if (update.getHasWaited()) {
                fairShare.exhaustTolerance(jobs.getQueue(job).tenant);
            }
        }
        if (update.getHasWaited()) {
            recovery.recordReconnection(loop.getNanoTime());
        }
        update.getDeferredDemandsList().forEach(demand -> jobs.updateDeferredDemand(node, demand));
        if (update.hasStatus()) {
            node.status = update.getStatus();
            node.failedJobCount = update.getFailedJobCount();
            roster.recordStatus(node);
        }
        if (isRegistration) {
            admission.addNode(node);
        } else if (update.getIsHeartbeat() && node.isAdmitted) {
            node.omittedHeartbeatCount =
                    Math.min(nodeSessions.size() / NODES_PER_OMITTED_HEARTBEAT, MAX_OMITTED_HEARTBEAT_COUNT);
            node.flushDirective();
        }
        if (update.getSubmittedJobsCount() > 0) {
            scheduleDispatch();
        }
    }

    /** Returns false if it closed {@code node}, which then sends its state again under its new group id. */
    private boolean identifyGroup(NodeSession node, NodeUpdate update) {
        if (node.groupName.isEmpty()) {
            node.groupName = update.getGroupName();
            node.groupId = update.getGroupId();
            node.deploymentId = update.getDeploymentId();
            groupLabels.addNode(node);
        } else if (!node.groupId.equals(update.getGroupId())) {
            closeNode(node, "The group_id has changed");
            return false;
        }
        return true;
    }

    /**
     * Keeps only a node's latest stream. Late messages of an abandoned one would take jobs over, and its end would then
     * remove them. Returns false if it closed {@code node}.
     */
    private boolean replaceEarlierStream(NodeSession node, NodeUpdate registration) {
        node.senderId = registration.getSenderId();
        node.streamNumber = registration.getStreamNumber();
        if (node.streamNumber == 0) {
            return true;
        }
        NodeSession other = nodesBySenderId.get(node.senderId);
        if (other != null) {
            closeNode(other.streamNumber < node.streamNumber ? other : node, "The node has opened a later stream");
        }
        return nodesBySenderId.putIfAbsent(node.senderId, node) == null;
    }

    private void handleExecutorUpdate(ExecutorSession executor, ExecutorUpdate update) {
        if (executor.name.isEmpty() && !registerExecutor(executor, update.getRegistration())) {
            return;
        }
        if (update.getEndedAssignmentsCount() > 0
                || update.getEndingAssignmentIdsCount() > 0
                || (update.getIsDraining() && !executor.isDraining)) {
            executors.updateExecutor(executor, () -> applyExecutorChanges(executor, update));
            scheduleDispatch();
        }
        if (update.getIsHeartbeat()) {
            executor.flushDirective();
        }
    }

    private void applyExecutorChanges(ExecutorSession executor, ExecutorUpdate update) {
        executor.isDraining |= update.getIsDraining();
        for (long assignmentId : update.getEndingAssignmentIdsList()) {
            SlotAssignment assignment = executor.assignments.get(assignmentId);
            if (assignment != null) {
                jobs.markEnding(assignment);
            }
        }
        for (AssignmentEnd end : update.getEndedAssignmentsList()) {
            SlotAssignment assignment = executor.assignments.get(end.getAssignmentId());
            if (assignment != null) {
                usage.recordTransfers(assignment.descriptor, end);
                executor.recordEnd(
                        assignment.descriptor.getGroupName(),
                        end.getReason(),
                        jobs.endAssignment(assignment, end),
                        loop.getNanoTime());
            }
        }
    }

    /** Returns false if it closed the stream because the registration is invalid. */
    private boolean registerExecutor(ExecutorSession executor, ExecutorRegistration registration) {
        String name = registration.getExecutorName();
        if (name.isEmpty() || registration.getSlotCount() < 1 || registration.getSlotCount() > MAX_SLOTS_PER_EXECUTOR) {
            closeExecutor(
                    executor,
                    "Expected an executor_name and 1 <= slot_count <= %d: executor_name=%s, slot_count=%d"
                            .formatted(MAX_SLOTS_PER_EXECUTOR, name, registration.getSlotCount()));
            return false;
        }
        ExecutorSession previous = executors.findExecutor(name);
        if (previous != null) {
            closeExecutor(previous, "Another stream registered the same executor_name");
        }
        executor.name = name;
        executor.slotCount = registration.getSlotCount();
        executor.maxOverlappedJobCount = registration.getMaxOverlappedJobCount();
        executor.lastAssignmentId = registration.getLastAssignmentId();
        executor.isCold = executor.lastAssignmentId == 0;
        for (Assignment assignment : registration.getRunningAssignmentsList()) {
            // Its start time is unknown, but it has run through a reconnection and may be preempted at once.
            jobs.addAssignment(executor, assignment, loop.getNanoTime() - PreemptionRound.MIN_RUN_NANOS);
        }
        executors.addExecutor(executor);
        scheduleDispatch();
        return true;
    }

    private void closeNode(NodeSession node, String cause) {
        if (nodeSessions.remove(node)) {
            node.closeStream(cause);
            nodesBySenderId.remove(node.senderId, node);
            jobs.removeNode(node);
            roster.recordDisconnection(node);
            groupLabels.removeNode(node).forEach(other -> closeNode(other, "The group's label has changed"));
        }
    }

    private void closeExecutor(ExecutorSession executor, String cause) {
        if (!executorSessions.remove(executor)) {
            return;
        }
        executor.closeStream(cause);
        if (!executor.name.isEmpty()) {
            if (!executor.assignments.isEmpty() && !executor.isPeerAlive) {
                LOGGER.info(
                        "Lost executor={}, runningJobCount={}, cause={}",
                        executor.name,
                        executor.assignments.size(),
                        cause);
            }
            executors.removeExecutor(executor);
            jobs.removeExecutor(executor);
            scheduleDispatch();
        }
    }

    /** The dispatch runs after the updates already queued, so under load each executor gets one batched directive. */
    private void scheduleDispatch() {
        if (!isDispatchScheduled) {
            isDispatchScheduled = true;
            loop.execute(() -> {
                isDispatchScheduled = false;
                fillFreeSlots();
                flushDirectives();
            });
        }
    }

    private void fillFreeSlots() {
        while (!isClosed && executors.canOverlapJob()) {
            Tenant tenant = fairShare.selectOverlappingTenant(
                    jobs.getTenantsWithQueuedJobs(), executors.getFreeSlotCount() - jobs.getOverlappedSlots());
            if (tenant == null) {
                break;
            }
            assignNextJob(tenant, JobFilter.SHORT);
        }
        JobFilter filter = getWholeSlotFilter();
        while (!isClosed && executors.getFreeSlotCount() > 0) {
            Tenant tenant = fairShare.selectTenant(
                    recovery.filterTenants(jobs.getTenantsWithQueuedJobs(), filter, loop.getNanoTime()),
                    filter,
                    executors.getFreeSlotCount(),
                    jobs.getOverlappedSlots());
            if (tenant == null
                    || (!fairShare.isBelowShare(tenant) && executors.getFreeSlotCount() <= countReservedSlots())) {
                return;
            }
            assignNextJob(tenant, filter);
        }
    }

    private JobFilter getWholeSlotFilter() {
        return executors.canOverlapJob() ? JobFilter.LONG : JobFilter.ALL;
    }

    private void assignNextJob(Tenant tenant, JobFilter filter) {
        Job job = tenant.getNextJob(filter);
        boolean isOverlapped = filter == JobFilter.SHORT;
        ExecutorSession executor = executors.selectFreeExecutor(
                isOverlapped, job.descriptor.getGroupName(), job.avoidedExecutorNames, loop.getNanoTime());
        Assignment assignment = Assignment.newBuilder()
                .setAssignmentId(++executor.lastAssignmentId)
                .setJob(job.descriptor)
                .setNodeAddress(job.node.address)
                .setIsOverlapped(isOverlapped)
                .build();
        executors.updateExecutor(executor, () -> {
            executor.lastAssignmentSequence = assignmentCount.incrementAndGet();
            jobs.addAssignment(executor, assignment, loop.getNanoTime());
        });
        fairShare.recordAssignment(tenant, loop.getNanoTime());
        executor.directive.addAssignments(assignment);
        sessionsWithDirective.add(executor);
    }

    /** Returns the free slots that are not lent out, because refused jobs will claim them at their next retry. */
    private int countReservedSlots() {
        int slotCount = 0;
        for (Tenant tenant : jobs.getTenantsWithDeferredJobs()) {
            slotCount += Math.clamp(
                    (long) (fairShare.getShareFloor(tenant) - tenant.getHeldSlots()), 0, jobs.getQueueLimit(tenant));
        }
        return slotCount;
    }

    private void flushDirectives() {
        while (!sessionsWithDirective.isEmpty()) {
            Iterator<PeerSession<?>> sessions = sessionsWithDirective.iterator();
            PeerSession<?> session = sessions.next();
            sessions.remove();
            session.flushDirective();
        }
    }

    private void runTick() {
        if (isClosed) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        double elapsedSeconds = (nowNanos - lastTickNanos) / 1e9;
        lastTickNanos = nowNanos;
        jobs.releaseExpiredHolds();
        executors.updateSuspensions(nowNanos);
        fairShare.updateShares(jobs.getTenants(), executors.getActiveSlotCount(), elapsedSeconds, nowNanos);
        usage.recordSlotTime(jobs.getTenants(), elapsedSeconds);
        autoscaler.updateReservedCount(loop.getEpochMillis());
        fillFreeSlots();
        if (!recovery.isRunning(nowNanos) || executors.getFreeSlotCount() == 0) {
            preemptAssignments(nowNanos);
        }
        autoscaler.updateRecommendation(
                jobs.getTenants(), executors.getActiveCount(), provider.getGrowthLimit(), elapsedSeconds, nowNanos);
        autoscaler.updateFailures(executors.getExecutors(), provider.isExternal(), nowNanos);
        if (++tickCount % TICKS_PER_RESIZE == 0) {
            closeSilentSessions();
            resizePool();
        }
        flushDirectives();
        loop.schedule(TICK_INTERVAL, this::runTick);
    }

    private void preemptAssignments(long nowNanos) {
        for (SlotAssignment victim : PreemptionRound.selectVictims(
                jobs.getTenants(),
                fairShare,
                getWholeSlotFilter(),
                executors.getFreeSlotCount(),
                config.preemptionDelay(),
                nowNanos)) {
            victim.executor.addPreemption(victim);
            sessionsWithDirective.add(victim.executor);
            preemptionCount++;
        }
    }

    private void closeSilentSessions() {
        if (recovery.isCatchingUp(loop.getNanoTime()) || relaySessions.stream().anyMatch(RelaySession::isLate)) {
            return;
        }
        findSilentSessions(executorSessions, EXECUTOR_TIMEOUT_TICKS)
                .forEach(executor -> closeExecutor(executor, "Heartbeat timeout"));
        if (tickCount % TICKS_PER_NODE_CHECK == 0) {
            findSilentSessions(nodeSessions, NODE_TIMEOUT_TICKS).forEach(node -> closeNode(node, "Heartbeat timeout"));
        }
    }

    private <S extends PeerSession<?>> List<S> findSilentSessions(Set<S> sessions, int timeoutTicks) {
        return sessions.stream()
                .filter(session -> tickCount - session.lastMessageTick >= timeoutTicks)
                .toList();
    }

    private void resizePool() {
        long nowNanos = loop.getNanoTime();
        int desiredCount = autoscaler.getDesiredExecutorCount(nowNanos);
        int maxCount = provider.isExternal() ? autoscaler.getCap(nowNanos) : desiredCount;
        int drainCount = executors.getActiveCount() - maxCount;
        if (drainCount == 0 && !provider.isExternal() && autoscaler.tryStartReplacement(nowNanos)) {
            LOGGER.warn("Replacing one executor because all fail their attempts: cause={}", jobs.getFailureCause());
            drainCount = 1;
        }
        if (drainCount > 0) {
            executors.getExecutors().stream()
                    .filter(executor -> !executor.isDraining)
                    .sorted(ExecutorSession.DRAIN_ORDER)
                    .limit(drainCount)
                    .toList()
                    .forEach(executor -> drainExecutor(executor.name));
        }
        if (provider.isExternal()) {
            return;
        }
        Set<String> activeNames = new HashSet<>();
        Set<String> drainingNames = new HashSet<>();
        for (ExecutorSession executor : executors.getExecutors()) {
            (executor.isDraining ? drainingNames : activeNames).add(executor.name);
        }
        provider.startMissingExecutors(desiredCount, activeNames, drainingNames);
    }
}
