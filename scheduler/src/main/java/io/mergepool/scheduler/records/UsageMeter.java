package io.mergepool.scheduler.records;

import io.mergepool.common.EventLoop;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.PoolUsage;
import io.mergepool.protocol.TenantUsage;
import io.mergepool.scheduler.share.GroupQueue;
import io.mergepool.scheduler.share.Tenant;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/** Counts the tenants' usage in one term of the scheduler. Event loop only. */
public final class UsageMeter {
    /** A successor counts the time for which this scheduler is paused. */
    private static final double MAX_TICK_SECONDS = 1;

    private final EventLoop loop;
    private UsageTotals totals = new UsageTotals();

    public UsageMeter(EventLoop loop) {
        this.loop = loop;
    }

    public void recordSlotTime(Collection<Tenant> tenants, double elapsedSeconds) {
        for (Tenant tenant : tenants) {
            for (GroupQueue queue : tenant.queues) {
                if (queue.getHeldSlots() > 0) {
                    totals.addUsage(createUsage(queue.policy.getTenantName(), queue.deploymentId)
                            .setSlotSeconds(queue.getHeldSlots() * Math.min(elapsedSeconds, MAX_TICK_SECONDS))
                            .build());
                }
            }
        }
    }

    public void recordTransfers(JobDescriptor job, AssignmentEnd end) {
        totals.addUsage(createUsage(job.getTenantName(), job.getDeploymentId())
                .setReadBytes(end.getReadBytes())
                .setWrittenBytes(end.getWrittenBytes())
                .build());
    }

    /** Returns the usage since the previous call. */
    public PoolUsage takeUsage() {
        PoolUsage usage = totals.toMessage();
        totals = new UsageTotals();
        return usage;
    }

    private TenantUsage.Builder createUsage(String tenantName, String deploymentId) {
        return TenantUsage.newBuilder()
                .setEpochHour(TimeUnit.MILLISECONDS.toHours(loop.getEpochMillis()))
                .setTenantName(tenantName)
                .setDeploymentId(deploymentId);
    }
}
