package io.mergepool.scheduler.share;

import io.mergepool.scheduler.autoscale.SlidingMaximum;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Weighted max-min shares, and the choice of the tenant that receives a free slot.
 *
 * <p>A share is min(demand, weight * slotsPerWeight). Every tenant first receives the floor of its share. The remaining
 * slots go to the tenants with the highest lag, which time-shares the fractional parts.
 *
 * <p>An overlapped job counts as a part of a slot. It starts at once while its tenant's overlapped jobs fit in the share, even
 * if the pool then holds more than its slots. Tenants above their share repay that: they start no long job, and are preempted
 * if the excess lasts.
 */
public final class FairShare {
    private static final double ROUNDING_TOLERANCE = 1e-9;

    /** A tenant that borrowed slots repays little, so that it is not starved later. */
    private static final double MIN_LAG_SLOT_SECONDS = -3;

    private static final double MAX_LAG_SLOT_SECONDS = 10;

    private static final double LAG_DECAY_SECONDS = 120;

    /** A tenant's shortfall falls by this fraction of the time for which it runs jobs. */
    private static final double TOLERATED_SHORTFALL_FRACTION = 0.02;

    /** The fraction of all slots, and of one tenant's share, that can stay idle as headroom. */
    private static final double MAX_HEADROOM_FRACTION = 0.05;

    private static final double SATURATION_ONSET_FRACTION = 0.01;
    private static final double HEADROOM_SMOOTHING_SECONDS = 1;
    private static final Duration HEADROOM_WINDOW = Duration.ofSeconds(10);

    private static final double OVERLAP_SMOOTHING_SECONDS = 5;
    /** A moving average never reaches its input. A long job starts only with twice this margin, so that it is not preempted at once. */
    private static final double EXCESS_TOLERANCE_SLOTS = 0.125;

    /** The inverse of the lowest recent slotsPerWeight. */
    private final SlidingMaximum recentWeightPerSlot;

    private double smoothedWeightPerSlot;

    /** The jobs that tenants without a backlog started in about the last second. Without them, no headroom is needed. */
    private double recentArrivalCount;

    /** A moving average of the slots that all overlapped jobs count as. */
    private double smoothedOverlappedSlots;

    private int maxHeadroomSlotCount;
    private final double maxShortfallSeconds;
    private double slotsPerWeight = Double.POSITIVE_INFINITY;

    public FairShare(Duration preemptionDelay, long nowNanos) {
        this.recentWeightPerSlot = new SlidingMaximum(HEADROOM_WINDOW, nowNanos, 0);
        this.maxShortfallSeconds = preemptionDelay.toMillis() / 1000.0;
    }

    /** Recomputes the shares of {@code slotCount} slots and accounts the last {@code elapsedSeconds} of service. */
    public void updateShares(Collection<Tenant> tenants, int slotCount, double elapsedSeconds, long nowNanos) {
        slotsPerWeight = computeSlotsPerWeight(tenants, slotCount);
        double weightPerSlot = slotsPerWeight > 0 ? 1 / slotsPerWeight : 0;
        if (recentWeightPerSlot.getMaximum() < SATURATION_ONSET_FRACTION * weightPerSlot) {
            // Smoothing from 0 would leave no headroom in the first seconds of a burst.
            smoothedWeightPerSlot = weightPerSlot;
        }
        smoothedWeightPerSlot +=
                (weightPerSlot - smoothedWeightPerSlot) * -Math.expm1(-elapsedSeconds / HEADROOM_SMOOTHING_SECONDS);
        recentWeightPerSlot.addValue(nowNanos, smoothedWeightPerSlot);
        recentArrivalCount *= Math.exp(-elapsedSeconds / HEADROOM_SMOOTHING_SECONDS);
        maxHeadroomSlotCount = (int) Math.min(MAX_HEADROOM_FRACTION * slotCount, recentArrivalCount);
        double decayFactor = Math.exp(-elapsedSeconds / LAG_DECAY_SECONDS);
        double overlappedSlots = 0;
        for (Tenant tenant : tenants) {
            overlappedSlots += tenant.getOverlappedSlots();
            tenant.queues.forEach(queue -> queue.usedSlotSeconds += queue.getHeldSlots() * elapsedSeconds);
            tenant.lagSlotSeconds = Math.clamp(
                    tenant.lagSlotSeconds * decayFactor + (getShare(tenant) - tenant.getHeldSlots()) * elapsedSeconds,
                    MIN_LAG_SLOT_SECONDS,
                    MAX_LAG_SLOT_SECONDS);
            updateShortfall(tenant, elapsedSeconds);
            recordService(tenant, nowNanos);
        }
        smoothedOverlappedSlots +=
                (overlappedSlots - smoothedOverlappedSlots) * -Math.expm1(-elapsedSeconds / OVERLAP_SMOOTHING_SECONDS);
    }

    /** Returns how many long jobs the pool has been running beyond what its overlapped jobs leave. */
    int countExcessJobs(int freeSlotCount) {
        return (int) Math.max(0, smoothedOverlappedSlots - freeSlotCount + EXCESS_TOLERANCE_SLOTS);
    }

    /**
     * Returns the tenant whose short job starts next, or null if none may.
     *
     * @param idleSlots the free slots, less those that overlapped jobs count as
     */
    @Nullable
    public Tenant selectOverlappingTenant(Collection<Tenant> candidates, double idleSlots) {
        Tenant bestTenant = null;
        double bestLoad = 0;
        for (Tenant tenant : candidates) {
            if (tenant.canStartJob(JobFilter.SHORT) && canOverlapJob(tenant, idleSlots)) {
                double load = tenant.getOverlappedSlots() / tenant.getWeight();
                if (bestTenant == null
                        || load < bestLoad
                        || (load == bestLoad && tenant.lagSlotSeconds > bestTenant.lagSlotSeconds)) {
                    bestTenant = tenant;
                    bestLoad = load;
                }
            }
        }
        return bestTenant;
    }

    /** The tenant's running long jobs do not count, so that they cannot delay its short ones. Its lag rounds the share. */
    private boolean canOverlapJob(Tenant tenant, double idleSlots) {
        double jobSlots = tenant.getNextJob(JobFilter.SHORT).queue.getShortJobSlots();
        double overlappedSlots = tenant.getOverlappedSlots();
        double unusedShare = getShare(tenant) - overlappedSlots;
        int claimedSlotCount = tenant.countClaimedSlots();
        return claimedSlotCount + jobSlots <= Math.max(idleSlots, unusedShare) + ROUNDING_TOLERANCE
                || (tenant.lagSlotSeconds >= 0 && (overlappedSlots == 0 || claimedSlotCount < unusedShare));
    }

    /** Returns the time that {@code tenant} can still wait before its short waits add up to the preemption delay. */
    double getRemainingToleranceSeconds(Tenant tenant) {
        return maxShortfallSeconds - tenant.shortfallSeconds;
    }

    /** Records that {@code tenant} has already waited for the whole preemption delay. */
    public void exhaustTolerance(Tenant tenant) {
        tenant.shortfallSeconds = maxShortfallSeconds;
    }

    private void updateShortfall(Tenant tenant, double elapsedSeconds) {
        double heldSlots = tenant.getHeldSlots();
        double waitingFraction = heldSlots < getShareFloor(tenant) ? 1 : 0;
        double toleratedFraction = heldSlots > 0 ? TOLERATED_SHORTFALL_FRACTION : 0;
        tenant.shortfallSeconds = Math.clamp(
                tenant.shortfallSeconds + (waitingFraction - toleratedFraction) * elapsedSeconds,
                0,
                maxShortfallSeconds);
    }

    /** Called after {@code tenant} has received a slot. */
    public void recordAssignment(Tenant tenant, long nowNanos) {
        if (tenant.getQueuedCount() == 0 && tenant.getDeferredCount() == 0) {
            recentArrivalCount++;
        }
        recordService(tenant, nowNanos);
    }

    /** Restarts the preemption delays of a tenant that is not waiting for its share. */
    private void recordService(Tenant tenant, long nowNanos) {
        boolean isWaiting = tenant.getHeldSlots() < tenant.getDemand();
        if (!isWaiting || tenant.getHeldSlots() >= getShareFloor(tenant)) {
            tenant.floorMetAtNanos = nowNanos;
        }
        if (!isWaiting || !isBelowShare(tenant)) {
            tenant.shareMetAtNanos = nowNanos;
        }
    }

    public double getShare(Tenant tenant) {
        return Math.min(tenant.getDemand(), tenant.getWeight() * slotsPerWeight);
    }

    /** Returns the part of the tenant's share that is in proportion to the demand of {@code queue}. */
    public double getShare(GroupQueue queue) {
        return queue.getDemand() == 0
                ? 0
                : getShare(queue.tenant) * ((double) queue.getDemand() / queue.tenant.getDemand());
    }

    public int getShareFloor(Tenant tenant) {
        return (int) (getShare(tenant) + ROUNDING_TOLERANCE);
    }

    public boolean isBelowShare(Tenant tenant) {
        return tenant.getHeldSlots() < getShare(tenant) - ROUNDING_TOLERANCE;
    }

    /**
     * Returns the tenant that receives the next free slot, or null if none can start a job.
     *
     * @param overlappedSlots the slots that all overlapped jobs count as
     */
    @Nullable
    public Tenant selectTenant(
            Collection<Tenant> candidates, JobFilter filter, int freeSlotCount, double overlappedSlots) {
        boolean isPoolFull =
                Math.max(overlappedSlots, smoothedOverlappedSlots) + 2 * EXCESS_TOLERANCE_SLOTS > freeSlotCount;
        Tenant bestTenant = null;
        int bestRank = Integer.MAX_VALUE;
        double bestLoad = 0;
        for (Tenant tenant : candidates) {
            if (!tenant.canStartJob(filter)
                    || (isPoolFull && (!isBelowShare(tenant) || tenant.lagSlotSeconds < 0))
                    || (freeSlotCount <= maxHeadroomSlotCount && mustLeaveHeadroom(tenant))) {
                continue;
            }
            // Rank 0 is below the floor, rank 1 is below a fractional share, and rank 2 borrows an idle slot.
            int rank = tenant.getHeldSlots() < getShareFloor(tenant) ? 0 : isBelowShare(tenant) ? 1 : 2;
            double load = computeLoad(tenant, rank);
            if (bestTenant == null
                    || rank < bestRank
                    || (rank == bestRank
                            && (load < bestLoad
                                    || (load == bestLoad && tenant.lagSlotSeconds > bestTenant.lagSlotSeconds)))) {
                bestTenant = tenant;
                bestRank = rank;
                bestLoad = load;
            }
        }
        return bestTenant;
    }

    /** Orders the tenants of one rank, lowest first. */
    private double computeLoad(Tenant tenant, int rank) {
        if (rank == 0 && Double.isFinite(slotsPerWeight)) {
            // The largest deficit goes first, so that a brief shortage does not fall on the largest tenant alone.
            return tenant.getHeldSlots() - getShareFloor(tenant);
        }
        return rank == 1 ? 0 : tenant.getHeldSlots() / tenant.getWeight();
    }

    /**
     * A backlogged tenant does not follow every brief rise of its share, because the tenants whose demand dipped would
     * soon have to preempt it.
     */
    private boolean mustLeaveHeadroom(Tenant tenant) {
        double recentMinShare = tenant.getWeight() / recentWeightPerSlot.getMaximum();
        return tenant.getHeldSlots() >= Math.max(recentMinShare, (1 - MAX_HEADROOM_FRACTION) * getShare(tenant));
    }

    /** Progressive filling. Returns infinity if {@code slotCount} covers all demand. */
    private static double computeSlotsPerWeight(Collection<Tenant> tenants, int slotCount) {
        List<Tenant> demandingTenants = tenants.stream()
                .filter(tenant -> tenant.getDemand() > 0)
                .sorted(Comparator.comparingDouble(tenant -> tenant.getDemand() / tenant.getWeight()))
                .toList();
        double remainingWeight =
                demandingTenants.stream().mapToDouble(Tenant::getWeight).sum();
        double remainingSlotCount = slotCount;
        for (Tenant tenant : demandingTenants) {
            double level = remainingSlotCount / Math.max(remainingWeight, tenant.getWeight());
            if (tenant.getDemand() > level * tenant.getWeight()) {
                return level;
            }
            remainingSlotCount -= tenant.getDemand();
            remainingWeight -= tenant.getWeight();
        }
        return Double.POSITIVE_INFINITY;
    }
}
