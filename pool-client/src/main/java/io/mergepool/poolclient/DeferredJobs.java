package io.mergepool.poolclient;

import io.mergepool.common.EventLoop;
import io.mergepool.protocol.DeferredDemand;
import io.mergepool.protocol.JobDescriptor;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One tenant's refused jobs on one node, and the timer of their next retry. */
final class DeferredJobs {
    private final String tenantName;
    private final Map<String, JobDescriptor> jobs = new LinkedHashMap<>();
    private double workSeconds;
    private boolean isBackingOff;
    private EventLoop.@Nullable Timer retryTimer;

    DeferredJobs(String tenantName) {
        this.tenantName = tenantName;
    }

    void putJob(JobDescriptor job) {
        JobDescriptor previous = jobs.put(job.getJobId(), job);
        workSeconds += job.getEstimatedWorkSeconds() - (previous == null ? 0 : previous.getEstimatedWorkSeconds());
    }

    /** Returns whether the job was deferred. */
    boolean removeJob(String jobId) {
        JobDescriptor job = jobs.remove(jobId);
        if (job != null) {
            workSeconds = jobs.isEmpty() ? 0 : workSeconds - job.getEstimatedWorkSeconds();
        }
        return job != null;
    }

    boolean containsJob(String jobId) {
        return jobs.containsKey(jobId);
    }

    boolean isEmpty() {
        return jobs.isEmpty();
    }

    List<JobDescriptor> removeMostUrgentJobs(int maxJobCount) {
        List<JobDescriptor> selectedJobs = jobs.values().stream()
                .sorted(Comparator.comparingDouble(JobDescriptor::getUrgency).reversed())
                .limit(maxJobCount)
                .toList();
        selectedJobs.forEach(job -> removeJob(job.getJobId()));
        return selectedJobs;
    }

    /** Returns whether the retry timer is waiting out a refusal. */
    boolean isBackingOff() {
        return isBackingOff;
    }

    void setBackingOff(boolean value) {
        isBackingOff = value;
    }

    /** Cancels the previous timer. */
    void setRetryTimer(EventLoop.Timer timer) {
        if (retryTimer != null) {
            retryTimer.cancel();
        }
        retryTimer = timer;
    }

    DeferredDemand getDemand() {
        return DeferredDemand.newBuilder()
                .setTenantName(tenantName)
                .setJobCount(jobs.size())
                .setWorkSeconds(Math.max(0, workSeconds))
                .build();
    }
}
