package io.mergepool.scheduler.share;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects the assignments to preempt at one instant. The freed slots are not reserved: {@link FairShare#selectTenant}
 * gives them to the tenants for which they were freed, because it ranks those first.
 */
public final class PreemptionRound {
    /** Most merges finish sooner than this, and interrupting one would save nothing. */
    public static final long MIN_RUN_NANOS = Duration.ofSeconds(1).toNanos();

    /** In a pool of short jobs, a slot falls idle within this time without any preemption. */
    private static final long MIN_WAIT_NANOS = Duration.ofMillis(150).toNanos();

    /** A preempted job that has not stopped after this time is no longer expected to free its slot. */
    private static final long CHECKPOINT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    /** Longer than the 10 s that an executor gives a small merge of delta files. */
    private static final long ABORT_DELAY_NANOS = Duration.ofSeconds(12).toNanos();

    /** A time-shared slot changes tenant when their lags differ by this much. */
    private static final double ROTATION_LAG_SLOT_SECONDS = 4;

    /** A tenant that holds this fraction of its share does not preempt for the rest. */
    private static final double SUFFICIENT_SHARE_FRACTION = 0.95;

    /** A queued job preempts a job of its own tenant whose urgency is lower by this much. */
    private static final double MIN_URGENCY_DIFFERENCE = 0.5;

    private static final double MIN_DELAY_FRACTION = 0.2;

    /** Least urgent first, then most recently started, so that the oldest jobs run to completion. */
    private static final Comparator<SlotAssignment> VICTIM_ORDER = Comparator.comparingDouble(
                    (SlotAssignment assignment) -> assignment.descriptor.getUrgency())
            .thenComparingLong(assignment -> -assignment.startedAtNanos);

    private static final Comparator<SlotAssignment> START_ORDER =
            Comparator.comparingLong(assignment -> assignment.startedAtNanos);

    private final Collection<Tenant> tenants;
    private final FairShare fairShare;
    /** The jobs that wait for a whole slot. */
    private final JobFilter filter;

    private final Duration preemptionDelay;
    private final long nowNanos;
    private final Map<Tenant, Deque<SlotAssignment>> candidatesByTenant = new HashMap<>();
    private final List<SlotAssignment> victims = new ArrayList<>();

    /** Slots that earlier preemptions will free and that no waiting tenant has been matched with. */
    private int pendingSlotCount;

    private PreemptionRound(
            Collection<Tenant> tenants,
            FairShare fairShare,
            JobFilter filter,
            Duration preemptionDelay,
            long nowNanos) {
        this.tenants = tenants;
        this.fairShare = fairShare;
        this.filter = filter;
        this.preemptionDelay = preemptionDelay;
        this.nowNanos = nowNanos;
    }

    /** Marks the selected assignments as preempted or aborted, and returns them. Call it only after filling the free slots. */
    public static List<SlotAssignment> selectVictims(
            Collection<Tenant> tenants,
            FairShare fairShare,
            JobFilter filter,
            int freeSlotCount,
            Duration preemptionDelay,
            long nowNanos) {
        PreemptionRound round = new PreemptionRound(tenants, fairShare, filter, preemptionDelay, nowNanos);
        round.enforceSlotLimits();
        round.countPendingSlots();
        round.abortOverdueVictims();
        round.restoreShareFloors(fairShare.countExcessJobs(freeSlotCount));
        round.rotateSharedSlots();
        round.promoteUrgentJobs();
        return round.victims;
    }

    private void enforceSlotLimits() {
        for (Tenant tenant : tenants) {
            for (GroupQueue queue : tenant.queues) {
                if (queue.getRetainedSlots() > queue.getSlotLimit()) {
                    Deque<SlotAssignment> candidates =
                            sortVictims(queue.assignments.stream().filter(this::isPreemptible));
                    while (queue.getRetainedSlots() > queue.getSlotLimit() && !candidates.isEmpty()) {
                        preemptAssignment(candidates.removeFirst());
                    }
                }
            }
        }
    }

    private void countPendingSlots() {
        for (Tenant tenant : tenants) {
            for (GroupQueue queue : tenant.queues) {
                queue.stoppingAssignments.removeIf(
                        assignment -> nowNanos - assignment.preemptedAtNanos >= CHECKPOINT_TIMEOUT_NANOS);
                for (SlotAssignment assignment : queue.stoppingAssignments) {
                    pendingSlotCount += assignment.isOverlapped ? 0 : 1;
                }
            }
        }
    }

    private int countMissingSlots(Tenant tenant) {
        return Math.clamp(
                fairShare.getShareFloor(tenant) - (long) tenant.getHeldSlots(), 0, tenant.countQueuedJobs(filter));
    }

    /** Returns the slots that {@code tenant} has lacked for the abort delay. A share below one slot counts as one. */
    private int countOverdueSlots(Tenant tenant) {
        if (!tenant.canStartJob(filter)) {
            return 0;
        }
        if (fairShare.getShareFloor(tenant) > 0) {
            return nowNanos - tenant.floorMetAtNanos >= ABORT_DELAY_NANOS ? countMissingSlots(tenant) : 0;
        }
        // Two tenants whose merges outlast the delay would otherwise abort each other's in turn.
        return nowNanos - tenant.shareMetAtNanos >= ABORT_DELAY_NANOS && !tenant.getNextJob(filter).wasAborted ? 1 : 0;
    }

    /**
     * Returns the merges that always reach their checkpoints, so that repeated aborts cannot prevent all progress: each tenant's oldest.
     * The only merge of a tenant whose share is below one slot needs an earlier abort for that, and at most half of the slots hold such.
     */
    private Set<SlotAssignment> selectExemptAssignments() {
        Set<SlotAssignment> exemptAssignments = new HashSet<>();
        List<SlotAssignment> repeatedAssignments = new ArrayList<>();
        int slotCount = 0;
        for (Tenant tenant : tenants) {
            List<SlotAssignment> assignments =
                    streamWholeSlots(tenant.queues).sorted(START_ORDER).toList();
            slotCount += assignments.size();
            if (assignments.size() == 1 && fairShare.getShareFloor(tenant) == 0) {
                assignments.stream()
                        .filter(assignment -> assignment.followsAbort)
                        .forEach(repeatedAssignments::add);
            } else if (!assignments.isEmpty()) {
                exemptAssignments.add(assignments.getFirst());
            }
        }
        repeatedAssignments.stream()
                .sorted(START_ORDER)
                .limit(Math.ceilDiv(slotCount, 2))
                .forEach(exemptAssignments::add);
        return exemptAssignments;
    }

    /** A long sort or a slow transfer can precede a victim's checkpoint, and a tenant below its share must not wait for that. */
    private void abortOverdueVictims() {
        long missingSlotCount =
                tenants.stream().mapToLong(this::countOverdueSlots).sum();
        if (missingSlotCount == 0) {
            return;
        }
        Set<SlotAssignment> exemptAssignments = selectExemptAssignments();
        List<SlotAssignment> candidates = new ArrayList<>();
        for (Tenant tenant : tenants) {
            long stoppingCount = streamWholeSlots(tenant.queues)
                    .filter(assignment ->
                            assignment.isAborted && assignment.queue.stoppingAssignments.contains(assignment))
                    .count();
            missingSlotCount -= stoppingCount;
            long excessCount = (long) tenant.getHeldSlots() - fairShare.getShareFloor(tenant) - stoppingCount;
            streamWholeSlots(tenant.queues)
                    .filter(assignment -> assignment.isPreempted
                            && !assignment.isAborted
                            && nowNanos - assignment.preemptedAtNanos >= ABORT_DELAY_NANOS
                            && !exemptAssignments.contains(assignment))
                    .sorted(VICTIM_ORDER)
                    .limit(Math.max(0, excessCount))
                    .forEach(candidates::add);
        }
        candidates.stream()
                .sorted(VICTIM_ORDER)
                .limit(Math.max(0, missingSlotCount))
                .forEach(victim -> {
                    victim.isAborted = true;
                    preemptAssignment(victim);
                    pendingSlotCount++;
                });
    }

    /** Takes slots from the tenants furthest above their shares, for waiting tenants and for overlapped jobs. */
    private void restoreShareFloors(int excessJobCount) {
        int missingSlotCount = excessJobCount;
        for (Tenant tenant : tenants) {
            if (hasWaited(tenant, tenant.floorMetAtNanos) || hasWaitedRepeatedly(tenant)) {
                missingSlotCount += countMissingSlots(tenant);
            }
        }
        int victimCount = missingSlotCount - claimPendingSlots(missingSlotCount);
        if (victimCount == 0) {
            return;
        }
        PriorityQueue<Tenant> donors = new PriorityQueue<>(
                Comparator.comparingDouble(tenant -> fairShare.getShare(tenant) - tenant.getRetainedSlots()));
        tenants.stream().filter(this::canDonateSlot).forEach(donors::add);
        for (; victimCount > 0 && !donors.isEmpty(); victimCount--) {
            Tenant donor = donors.remove();
            preemptCandidate(donor);
            if (canDonateSlot(donor)) {
                donors.add(donor);
            }
        }
    }

    /** Pairs the tenants most behind on a fractional share with those most ahead. */
    private void rotateSharedSlots() {
        List<Tenant> recipients = tenants.stream()
                .filter(tenant -> hasWaited(tenant, tenant.shareMetAtNanos)
                        && tenant.getHeldSlots() >= fairShare.getShareFloor(tenant)
                        && tenant.getHeldSlots() < SUFFICIENT_SHARE_FRACTION * fairShare.getShare(tenant))
                .sorted(Comparator.comparingDouble(tenant -> -tenant.lagSlotSeconds))
                .toList();
        int firstIndex = claimPendingSlots(recipients.size());
        if (firstIndex == recipients.size()) {
            return;
        }
        Iterator<Tenant> donors = tenants.stream()
                .filter(this::canDonateSlot)
                .sorted(Comparator.comparingDouble(tenant -> tenant.lagSlotSeconds))
                .toList()
                .iterator();
        for (int index = firstIndex; index < recipients.size() && donors.hasNext(); index++) {
            Tenant donor = donors.next();
            if (recipients.get(index).lagSlotSeconds - donor.lagSlotSeconds < ROTATION_LAG_SLOT_SECONDS) {
                return;
            }
            preemptCandidate(donor);
        }
    }

    /** Preempts within a tenant, one batch at a time. A group at its slot limit can use only a slot that it holds. */
    private void promoteUrgentJobs() {
        for (Tenant tenant : tenants) {
            if (tenant.getRetainedSlots() == tenant.getHeldSlots()) {
                for (GroupQueue queue : tenant.queues) {
                    promoteUrgentJobs(queue, queue.canStartJob(JobFilter.ALL) ? tenant.queues : List.of(queue));
                }
            }
        }
    }

    private void promoteUrgentJobs(GroupQueue queue, List<GroupQueue> donorQueues) {
        for (Job job : queue.jobs) {
            if (nowNanos - job.queuedAtNanos < getDelayNanos(job)) {
                return;
            }
            Optional<SlotAssignment> victim = streamPreemptible(donorQueues)
                    .filter(assignment ->
                            job.descriptor.getUrgency() - assignment.descriptor.getUrgency() >= MIN_URGENCY_DIFFERENCE)
                    .min(VICTIM_ORDER);
            if (victim.isEmpty()) {
                return;
            }
            preemptAssignment(victim.get());
        }
    }

    private int claimPendingSlots(int maxSlotCount) {
        int slotCount = Math.min(pendingSlotCount, maxSlotCount);
        pendingSlotCount -= slotCount;
        return slotCount;
    }

    private boolean hasWaited(Tenant tenant, long sinceNanos) {
        return tenant.canStartJob(filter) && nowNanos - sinceNanos >= getDelayNanos(tenant.getNextJob(filter));
    }

    /**
     * A tenant with short jobs is below its share after each of them, because long jobs take every slot that falls idle.
     * No single wait reaches the delay, so the waits are added up.
     */
    private boolean hasWaitedRepeatedly(Tenant tenant) {
        return tenant.canStartJob(filter)
                && fairShare.getRemainingToleranceSeconds(tenant) <= 0
                && nowNanos - tenant.floorMetAtNanos >= MIN_WAIT_NANOS;
    }

    /** The delay shortens as the job's node approaches its backlog bound. */
    private long getDelayNanos(Job job) {
        return (long) (preemptionDelay.toNanos() * Math.clamp(1 - job.descriptor.getUrgency(), MIN_DELAY_FRACTION, 1));
    }

    private boolean canDonateSlot(Tenant tenant) {
        return tenant.getRetainedSlots() - 1 >= fairShare.getShareFloor(tenant) && hasCandidate(tenant);
    }

    private boolean hasCandidate(Tenant tenant) {
        return !getCandidates(tenant).isEmpty();
    }

    private Deque<SlotAssignment> getCandidates(Tenant tenant) {
        return candidatesByTenant.computeIfAbsent(tenant, _ -> sortVictims(streamPreemptible(tenant.queues)));
    }

    private static Deque<SlotAssignment> sortVictims(Stream<SlotAssignment> candidates) {
        return candidates.sorted(VICTIM_ORDER).collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** Returns the assignments whose preemption would free a whole slot. */
    private Stream<SlotAssignment> streamPreemptible(List<GroupQueue> queues) {
        return streamWholeSlots(queues).filter(this::isPreemptible);
    }

    private static Stream<SlotAssignment> streamWholeSlots(List<GroupQueue> queues) {
        return queues.stream()
                .flatMap(queue -> queue.assignments.stream())
                .filter(assignment -> !assignment.isOverlapped);
    }

    private boolean isPreemptible(SlotAssignment assignment) {
        return !assignment.isPreempted
                && !assignment.executor.isDraining
                && nowNanos - assignment.startedAtNanos >= MIN_RUN_NANOS;
    }

    private void preemptCandidate(Tenant tenant) {
        preemptAssignment(getCandidates(tenant).removeFirst());
    }

    private void preemptAssignment(SlotAssignment victim) {
        victim.isPreempted = true;
        victim.preemptedAtNanos = nowNanos;
        victim.queue.stoppingAssignments.add(victim);
        victims.add(victim);
    }
}
