package io.mergepool.scheduler.session;

import com.google.common.collect.Iterables;
import io.mergepool.protocol.JobDescriptor;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The registered executors, indexed by name and by load. */
public final class ExecutorRegistry {
    /** Bounds the search while an outage of the store makes every executor fail. */
    private static final int MAX_CANDIDATE_COUNT = 64;

    private final Map<String, ExecutorSession> executorsByName = new LinkedHashMap<>();
    private final NavigableSet<ExecutorSession> executorsWithFreeSlot = new TreeSet<>(ExecutorSession.LOAD_ORDER);
    private final NavigableSet<ExecutorSession> executorsThatCanOverlap = new TreeSet<>(ExecutorSession.LOAD_ORDER);
    /** By tenant name, when a job was last submitted that has failed on several executors. */
    private final Map<String, Long> jobFaultNanosByTenant = new HashMap<>();

    private int freeSlotCount;
    private int activeCount;
    private int activeSlotCount;

    public void addExecutor(ExecutorSession executor) {
        executorsByName.put(executor.name, executor);
        addToIndex(executor);
    }

    public void removeExecutor(ExecutorSession executor) {
        removeFromIndex(executor);
        executorsByName.remove(executor.name);
    }

    /** Applies a change to the assignments or drain state of {@code executor}, which determine its index position. */
    public void updateExecutor(ExecutorSession executor, Runnable change) {
        removeFromIndex(executor);
        change.run();
        addToIndex(executor);
    }

    /**
     * Takes the slots of faulty executors out of the pool, as long as another executor works. They are always free, so
     * jobs would go to them in turn, and neither preemption nor the autoscaler would see those jobs wait. An executor
     * stays while a group's jobs fail only on others: it may be the only one with that group's release, or a route to it.
     */
    public void updateSuspensions(long nowNanos) {
        jobFaultNanosByTenant.values().removeIf(faultNanos -> nowNanos - faultNanos >= ExecutorSession.SUSPICION_NANOS);
        Set<String> failingGroupLabels = new HashSet<>();
        for (ExecutorSession executor : getExecutors()) {
            executor.removeExpiredFailures(nowNanos);
            failingGroupLabels.addAll(executor.failureNanosByGroup.keySet());
        }
        boolean hasWorkingExecutor =
                getExecutors().stream().anyMatch(executor -> !executor.isDraining && !executor.isFailing(nowNanos));
        for (ExecutorSession executor : getExecutors()) {
            boolean isSuspended = hasWorkingExecutor
                    && executor.isFaulty(nowNanos)
                    && executor.failureNanosByGroup.keySet().containsAll(failingGroupLabels);
            if (isSuspended != executor.isSuspended) {
                updateExecutor(executor, () -> executor.isSuspended = isSuspended);
            }
        }
    }

    /**
     * Counts an executor as faulty until a job that fails only there can have run on another, which shows which is to blame. While
     * any job of a tenant fails on several executors, the failures of its jobs are no evidence against an executor.
     */
    public void recordFailures(JobDescriptor job, long nowNanos) {
        if (job.getFailedExecutorNamesCount() < 2) {
            return;
        }
        String tenantName = job.getTenantName();
        if (Set.copyOf(job.getFailedExecutorNamesList()).size() > 1) {
            if (jobFaultNanosByTenant.put(tenantName, nowNanos) == null) {
                getExecutors().forEach(executor -> executor.suspicionNanosByTenant.remove(tenantName));
                updateSuspensions(nowNanos);
            }
            return;
        }
        ExecutorSession executor = findExecutor(job.getFailedExecutorNames(0));
        if (executor != null && !jobFaultNanosByTenant.containsKey(tenantName)) {
            executor.suspicionNanosByTenant.put(tenantName, nowNanos);
            updateSuspensions(nowNanos);
        }
    }

    private void addToIndex(ExecutorSession executor) {
        if (executor.countFreeSlots() > 0) {
            executorsWithFreeSlot.add(executor);
        }
        if (executor.canOverlapJob()) {
            executorsThatCanOverlap.add(executor);
        }
        updateTotals(executor, 1);
    }

    private void removeFromIndex(ExecutorSession executor) {
        if (executor.countFreeSlots() > 0) {
            executorsWithFreeSlot.remove(executor);
        }
        if (executor.canOverlapJob()) {
            executorsThatCanOverlap.remove(executor);
        }
        updateTotals(executor, -1);
    }

    private void updateTotals(ExecutorSession executor, int sign) {
        if (!executor.isDraining) {
            freeSlotCount += sign * executor.countFreeSlots();
            activeCount += sign;
            activeSlotCount += sign * executor.countActiveSlots();
        }
    }

    @Nullable
    public ExecutorSession findExecutor(String name) {
        return executorsByName.get(name);
    }

    public int getFreeSlotCount() {
        return freeSlotCount;
    }

    public boolean canOverlapJob() {
        return !executorsThatCanOverlap.isEmpty();
    }

    /**
     * Returns the least loaded executor with room for the job, preferring those not failing and not in {@code avoidedNames}. For a
     * job that has already failed, the failures of groups other than {@code groupLabel} do not count. A cold executor
     * gets a second short job only if no other has room.
     */
    public ExecutorSession selectFreeExecutor(
            boolean isOverlapped, String groupLabel, Set<String> avoidedNames, long nowNanos) {
        NavigableSet<ExecutorSession> candidates = isOverlapped ? executorsThatCanOverlap : executorsWithFreeSlot;
        for (ExecutorSession executor : Iterables.limit(candidates, MAX_CANDIDATE_COUNT)) {
            boolean isFailing = executor.isFailing(nowNanos)
                    && (avoidedNames.isEmpty() || executor.failureNanosByGroup.containsKey(groupLabel));
            boolean wouldDelayJob = isOverlapped && executor.isCold && !executor.assignments.isEmpty();
            if (!avoidedNames.contains(executor.name) && !isFailing && !wouldDelayJob) {
                return executor;
            }
        }
        return candidates.first();
    }

    public Collection<ExecutorSession> getExecutors() {
        return executorsByName.values();
    }

    /** Returns the number of executors that are not draining. */
    public int getActiveCount() {
        return activeCount;
    }

    public int getActiveSlotCount() {
        return activeSlotCount;
    }
}
