package io.mergepool.scheduler.autoscale;

import io.mergepool.protocol.PoolReservation;
import io.mergepool.scheduler.SchedulerConfig;
import io.mergepool.scheduler.session.ExecutorSession;
import io.mergepool.scheduler.share.GroupQueue;
import io.mergepool.scheduler.share.JobFilter;
import io.mergepool.scheduler.share.Tenant;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Computes the desired pool size from outstanding work. It grows at once and shrinks after the scale-down delay. */
public final class Autoscaler {
    /** Running jobs should fill this fraction of the slots, so that a new job usually finds one free. */
    private static final double TARGET_UTILIZATION = 0.75;

    /** The pool gets enough further slots to finish the waiting work in this time. */
    private static final double QUEUE_DRAIN_SECONDS = 10;

    private static final long LONG_WAIT_NANOS = Duration.ofMillis(500).toNanos();
    private static final double SMOOTHING_SECONDS = 2;

    /** Rounds down this fraction of an executor, so that the smoothed value, which never reaches 0, can yield 0. */
    private static final double ROUNDING_TOLERANCE = 0.001;

    private final SchedulerConfig config;
    private final long startedAtNanos;

    private final SlidingMaximum recommendations;
    private final FailureRecovery failureRecovery;

    private List<PoolReservation> reservations = List.of();
    private int reservedExecutorCount;
    private int initialExecutorCount;
    private double smoothedSlotCount;
    private int capExecutorCount;
    private long capEndNanos;

    public Autoscaler(SchedulerConfig config, long nowNanos) {
        this.config = config;
        this.startedAtNanos = nowNanos;
        this.capEndNanos = nowNanos;
        this.recommendations = new SlidingMaximum(config.scaleDownDelay(), nowNanos, 0);
        this.failureRecovery = new FailureRecovery(nowNanos);
    }

    /**
     * Recomputes the desired executor count.
     *
     * @param growthLimit as {@link ExecutorProvider#getGrowthLimit}
     */
    public void updateRecommendation(
            Collection<Tenant> tenants, int executorCount, int growthLimit, double elapsedSeconds, long nowNanos) {
        double neededSlotCount = tenants.stream()
                .mapToDouble(tenant -> computeNeededSlots(tenant, nowNanos))
                .sum();
        // An empty pool needs an executor for any job, however small its estimate.
        if (executorCount == 0 && tenants.stream().anyMatch(tenant -> tenant.canStartJob(JobFilter.ALL))) {
            neededSlotCount = Math.max(1, neededSlotCount);
        }
        smoothedSlotCount += (neededSlotCount - smoothedSlotCount) * -Math.expm1(-elapsedSeconds / SMOOTHING_SECONDS);
        double neededCount = Math.ceil(smoothedSlotCount / config.slotsPerExecutor() - ROUNDING_TOLERANCE);
        recommendations.addValue(nowNanos, Math.min(neededCount, growthLimit));
        // A new scheduler has no history, so it assumes that the executors it finds were needed when it started.
        initialExecutorCount =
                nowNanos - startedAtNanos < config.scaleDownDelay().toNanos()
                        ? Math.max(initialExecutorCount, executorCount)
                        : 0;
    }

    /**
     * Recomputes the number of spare executors.
     *
     * @param isExternal as {@link ExecutorProvider#isExternal}. Such a controller may stop a working executor and keep a
     *     failed one, so the spare remains as long as the failed executor does.
     */
    public void updateFailures(Collection<ExecutorSession> executors, boolean isExternal, long nowNanos) {
        failureRecovery.updateFailures(executors, isExternal && getBaseCount() > 0, nowNanos);
    }

    /** Returns whether the caller must now drain one executor, so that the provider replaces it. */
    public boolean tryStartReplacement(long nowNanos) {
        return failureRecovery.tryStartReplacement(nowNanos);
    }

    public void setReservations(List<PoolReservation> newReservations) {
        reservations = newReservations;
    }

    public void updateReservedCount(long epochMillis) {
        reservedExecutorCount = reservations.stream()
                .filter(reservation -> reservation.getStartEpochMillis() <= epochMillis
                        && epochMillis < reservation.getEndEpochMillis())
                .mapToInt(PoolReservation::getExecutorCount)
                .max()
                .orElse(0);
    }

    public void setCap(int executorCount, long endNanos) {
        capExecutorCount = executorCount;
        capEndNanos = endNanos;
    }

    /** Returns the operator's cap, or Integer.MAX_VALUE if none applies. */
    public int getCap(long nowNanos) {
        return capEndNanos - nowNanos > 0 ? capExecutorCount : Integer.MAX_VALUE;
    }

    public int getDesiredExecutorCount(long nowNanos) {
        int spareCount = failureRecovery.getSpareCount();
        // Jobs that wait for a retry are not demand, so the base count can be 0 while they fail.
        long neededCount = spareCount > 0 ? (long) Math.max(1, getBaseCount()) + spareCount : getBaseCount();
        return Math.min(
                getCap(nowNanos),
                Math.clamp(Math.max(neededCount, initialExecutorCount), 0, config.maxExecutorCount()));
    }

    /** Returns the pool size that the load, the configured minimum and the reservations require. */
    private int getBaseCount() {
        return Math.max(Math.max(config.minExecutorCount(), reservedExecutorCount), (int) recommendations.getMaximum());
    }

    /** A tenant adds no more slots than its limit, nor more than it has jobs to fill at the target utilization. */
    private static double computeNeededSlots(Tenant tenant, long nowNanos) {
        return tenant.queues.stream()
                .mapToDouble(queue -> computeNeededSlots(queue, nowNanos))
                .sum();
    }

    private static double computeNeededSlots(GroupQueue queue, long nowNanos) {
        double waitingSlotCount = (queue.queuedWorkSeconds + queue.deferredWorkSeconds) / QUEUE_DRAIN_SECONDS;
        // A shard's queued job grows instead of being joined by others, so a short queue can hide a large shortage.
        if (!queue.jobs.isEmpty() && nowNanos - queue.jobs.first().queuedAtNanos >= LONG_WAIT_NANOS) {
            waitingSlotCount = Math.max(waitingSlotCount, Math.min(queue.getQueuedSlots(), queue.getHeldSlots() + 1));
        }
        return Math.min(
                Math.min(queue.getSlotLimit(), queue.getDemand() / TARGET_UTILIZATION),
                queue.getHeldSlots() / TARGET_UTILIZATION + waitingSlotCount);
    }
}
