package io.mergepool.scheduler.share;

import com.google.common.collect.Collections2;
import java.time.Duration;
import java.util.Collection;

/**
 * The start of a term, while peers of the previous one are still registering. Demand is then understated, so a long job
 * would take a slot that must soon be preempted. See journal/scheduler-scale.md.
 */
public final class RecoveryPeriod {
    private static final long MAX_DURATION_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long REGISTRATION_GAP_NANOS = Duration.ofMillis(500).toNanos();
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(10).toNanos();
    private static final double MAX_JOB_SECONDS = 10;

    private final long maxEndNanos;
    private long endNanos;
    private boolean followsFailover;

    public RecoveryPeriod(long nowNanos) {
        this.maxEndNanos = nowNanos + MAX_DURATION_NANOS;
        this.endNanos = nowNanos;
    }

    /** Called when a node resends jobs after the loss of its stream. */
    public void recordReconnection(long nowNanos) {
        endNanos = nowNanos + Math.min(REGISTRATION_GAP_NANOS, maxEndNanos - nowNanos);
        followsFailover |= isRunning(nowNanos);
    }

    /** Returns whether the burst of work after a failover may still delay the heartbeats of live executors. */
    public boolean isCatchingUp(long nowNanos) {
        return followsFailover && nowNanos - maxEndNanos < CATCH_UP_NANOS;
    }

    public boolean isRunning(long nowNanos) {
        return endNanos - nowNanos > 0;
    }

    /** Returns those of {@code tenants}, which all have a queued job, whose next job may start. */
    public Collection<Tenant> filterTenants(Collection<Tenant> tenants, JobFilter filter, long nowNanos) {
        return isRunning(nowNanos)
                ? Collections2.filter(
                        tenants,
                        tenant -> tenant.canStartJob(filter)
                                && tenant.getNextJob(filter).descriptor.getEstimatedWorkSeconds() <= MAX_JOB_SECONDS)
                : tenants;
    }
}
