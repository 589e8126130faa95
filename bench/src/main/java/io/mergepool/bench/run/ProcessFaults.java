package io.mergepool.bench.run;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.workload.Event.Selection;
import io.mergepool.bench.workload.Event.Target;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.protocol.ExecutorStatus;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PoolStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Kills, pauses and restarts the processes of a local cluster. Faults may overlap: a process starts again only when the
 * last fault that holds it has ended. Thread-safe.
 */
public final class ProcessFaults {
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
    private static final double POLL_INTERVAL_SECONDS = 0.05;
    private static final Pattern LEADER_PATTERN =
            Pattern.compile("(?m)^mergepool_(blob_is_leader|wal_led_streams) [1-9]");

    private final RunContext context;
    private final LocalCluster cluster;
    private final Runnable sampleResources;
    private final Multiset<String> heldNames = ConcurrentHashMultiset.create();

    ProcessFaults(RunContext context, LocalCluster cluster, Runnable sampleResources) {
        this.context = context;
        this.cluster = cluster;
        this.sampleResources = sampleResources;
    }

    /** Returns up to {@code target.count()} running processes that no other fault holds. */
    public List<String> selectProcesses(Target target, RandomGenerator random) {
        List<ProcessStatus> candidates = cluster.listProcesses(target.role()).stream()
                .filter(process -> process.isRunning() && !heldNames.contains(process.name()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates, random);
        if (target.selection() != Selection.RANDOM || target.role() == Role.SCHEDULER) {
            Optional<PoolStatus> pool = context.cluster().fetchPoolStatus();
            Map<String, Long> loads = new HashMap<>();
            candidates.forEach(process -> loads.put(
                    process.name(),
                    target.selection() == Selection.LEADER && isLeader(process)
                            ? Long.MAX_VALUE
                            : measureLoad(process, pool)));
            candidates.sort(Comparator.comparingLong(process -> -loads.getOrDefault(process.name(), 0L)));
        }
        return candidates.stream()
                .limit(target.count())
                .map(ProcessStatus::name)
                .toList();
    }

    /** Returns whether {@code process} leads a log stream or the blob service. */
    public static boolean isLeader(ProcessStatus process) {
        return process.statusUrl() != null
                && LEADER_PATTERN
                        .matcher(BlobMonitor.fetchMetrics(process.statusUrl()))
                        .find();
    }

    private long measureLoad(ProcessStatus process, Optional<PoolStatus> pool) {
        return switch (process.role()) {
            case EXECUTOR -> listJobIds(pool, List.of(process.name())).size();
            case SCHEDULER ->
                pool.filter(status -> status.getSchedulerName().equals(process.name()))
                                .isPresent()
                        ? 1
                        : 0;
            case BLOB_SERVER -> ResourceMonitor.measureDirectoryBytes(process.dataDirectory());
            case STORAGE_NODE ->
                context.cluster()
                        .fetchNodeStatus(Objects.requireNonNull(process.address()))
                        .map(NodeStatus::getBacklogRowCount)
                        .orElse(0L);
        };
    }

    public List<String> listNames(Role role) {
        return cluster.listProcesses(role).stream().map(ProcessStatus::name).toList();
    }

    /** Sends SIGKILL, runs {@code whileDown} and starts the processes again. The scheduler replaces executors. */
    public void killProcesses(List<String> names, TaskGroup.Task whileDown) throws Exception {
        holdProcesses(names, () -> {
            sampleResources.run();
            signalProcesses(names, Signal.KILL);
            whileDown.runTask();
        });
    }

    /** Kills executors, and records in {@code entry} when their jobs were running elsewhere or had finished. */
    public void killExecutors(List<String> names, EventLog.Entry entry, TaskGroup.Task whileDown) throws Exception {
        Set<String> jobIds = listJobIds(context.cluster().fetchPoolStatus(), names);
        killProcesses(names, () -> {
            double startSeconds = context.clock().getSeconds();
            try (TaskGroup tasks = new TaskGroup()) {
                if (!jobIds.isEmpty()) {
                    tasks.startVirtualThread(() -> {
                        awaitJobRestart(jobIds, names);
                        entry.setJobRestartSeconds(context.clock().getSeconds() - startSeconds);
                    });
                }
                whileDown.runTask();
                tasks.awaitAll(EXIT_TIMEOUT);
            }
        });
    }

    /** A replacement can take a killed executor's name, so a job has restarted once its attempt number has risen. */
    private void awaitJobRestart(Set<String> jobIds, List<String> executorNames) throws InterruptedException {
        Map<String, Integer> killedAttempts = new HashMap<>();
        Set<String> pendingJobIds = new HashSet<>(jobIds);
        while (!pendingJobIds.isEmpty()) {
            Set<String> unfinishedJobIds = new HashSet<>();
            context.cluster().listNodeAddresses().stream()
                    .flatMap(address -> context.cluster().fetchNodeStatus(address).stream())
                    .flatMap(node -> node.getJobsList().stream())
                    .filter(job -> pendingJobIds.contains(job.getJob().getJobId()))
                    .forEach(job -> {
                        boolean isElsewhere =
                                !job.getExecutorName().isEmpty() && !executorNames.contains(job.getExecutorName());
                        int killedAttempt =
                                killedAttempts.computeIfAbsent(job.getJob().getJobId(), _ -> job.getAttemptNumber());
                        if (!isElsewhere && job.getAttemptNumber() == killedAttempt) {
                            unfinishedJobIds.add(job.getJob().getJobId());
                        }
                    });
            pendingJobIds.retainAll(unfinishedJobIds);
            context.sleepFor(pendingJobIds.isEmpty() ? 0 : POLL_INTERVAL_SECONDS);
        }
    }

    /** Kills every scheduler and executor, runs {@code whileDown} and starts the schedulers again. */
    public void killPool(TaskGroup.Task whileDown) throws Exception {
        killProcesses(listNames(Role.SCHEDULER), () -> killProcesses(listNames(Role.EXECUTOR), whileDown));
    }

    public void pauseProcesses(List<String> names, double durationSeconds) throws Exception {
        holdProcesses(names, () -> {
            signalProcesses(names, Signal.STOP);
            context.sleepFor(durationSeconds);
            signalProcesses(names, Signal.CONT);
        });
    }

    public void restartProcesses(List<String> names) throws Exception {
        holdProcesses(names, () -> {
            List<ProcessHandle> handles = names.stream()
                    .flatMap(name -> ProcessHandle.of(cluster.getProcess(name).pid()).stream())
                    .toList();
            signalProcesses(names, Signal.TERM);
            for (String name : names) {
                // By process id, because a replacement executor takes the same name.
                double deadlineSeconds = context.clock().getSeconds() + EXIT_TIMEOUT.toSeconds();
                while (handles.stream()
                        .anyMatch(handle ->
                                handle.pid() == cluster.getProcess(name).pid())) {
                    if (context.clock().getSeconds() > deadlineSeconds) {
                        throw new IllegalStateException(
                                "%s did not exit within %d s of SIGTERM".formatted(name, EXIT_TIMEOUT.toSeconds()));
                    }
                    context.sleepFor(POLL_INTERVAL_SECONDS);
                }
            }
        });
    }

    private void holdProcesses(List<String> names, TaskGroup.Task action) throws Exception {
        synchronized (this) {
            heldNames.addAll(names);
        }
        action.runTask();
        synchronized (this) {
            for (String name : names) {
                if (heldNames.remove(name, 1) == 1) {
                    cluster.startProcess(name);
                }
            }
        }
    }

    /** Starts every server that exited without a fault, as a supervisor would, and fails the run. */
    synchronized void restartExitedServers() throws IOException {
        for (ProcessStatus process : cluster.listProcesses()) {
            if (process.isRunning() || heldNames.contains(process.name()) || process.role() == Role.EXECUTOR) {
                continue;
            }
            String description = "%s exited by itself at %.1f s; see %s"
                    .formatted(process.name(), context.clock().getSeconds(), process.logFile());
            context.failures().addFailure(Failures.Kind.PROCESS_EXIT, process.name(), description);
            cluster.startProcess(process.name());
        }
    }

    private void signalProcesses(List<String> names, Signal signal) throws IOException, InterruptedException {
        for (String name : names) {
            cluster.signalProcess(name, signal);
        }
    }

    private static Set<String> listJobIds(Optional<PoolStatus> pool, List<String> executorNames) {
        return pool.stream()
                .flatMap(status -> status.getExecutorsList().stream())
                .filter(executor -> executorNames.contains(executor.getExecutorName()))
                .map(ExecutorStatus::getRunningJobsList)
                .flatMap(List::stream)
                .map(JobDescriptor::getJobId)
                .collect(Collectors.toSet());
    }
}
