package io.mergepool.scheduler.autoscale;

import static com.google.common.base.Preconditions.checkArgument;

import io.mergepool.common.PidFile;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs executors as processes on this machine. Its state is the file NAME.pid of each executor, so a restarted or
 * standby scheduler adopts the running ones. Executors outlive the scheduler that started them.
 */
public final class LocalProcessProvider implements ExecutorProvider {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalProcessProvider.class);
    private static final String NAME_PLACEHOLDER = "{name}";
    private static final String PID_SUFFIX = ".pid";

    /** A process that has not been connected for this long is replaced. It is drained if it returns. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration KILL_TIMEOUT = Duration.ofMinutes(5);

    /** Bounds the rate of restarts when executors fail at start-up. */
    private static final Duration MIN_START_INTERVAL = Duration.ofSeconds(1);

    private static final double MAX_GROWTH_FACTOR = 1.5;
    /** If an executor has this many threads waiting for a core on average, another executor would only slow it down. */
    private static final double MAX_WAITING_THREAD_COUNT = 0.3;

    private static final Duration CPU_SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private final List<String> commandTemplate;
    private final Path directory;
    private final LongSupplier nanoClock;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("executor-provider").daemon().factory());
    private final AtomicBoolean isReconciling = new AtomicBoolean();
    private final Map<Long, Long> disconnectionNanosByPid = new HashMap<>();
    private final ToLongFunction<Collection<Long>> cpuWaitMeter;
    private long nextStartNanos;
    private long cpuSampleNanos;
    private boolean isCpuContended;
    private volatile int growthLimit;

    /**
     * @param commandTemplate an executor's arguments, in which {name} stands for its name
     * @param cpuWaitMeter as {@link CpuWaitMonitor#takeWaitNanos}
     */
    public LocalProcessProvider(
            List<String> commandTemplate,
            Path directory,
            LongSupplier nanoClock,
            ToLongFunction<Collection<Long>> cpuWaitMeter)
            throws IOException {
        checkArgument(
                commandTemplate.stream().anyMatch(argument -> argument.contains(NAME_PLACEHOLDER)),
                "The executor command must contain %s, as in --name=%s",
                NAME_PLACEHOLDER,
                NAME_PLACEHOLDER);
        this.commandTemplate = List.copyOf(commandTemplate);
        this.directory = Files.createDirectories(directory);
        this.nanoClock = nanoClock;
        this.cpuWaitMeter = cpuWaitMeter;
        this.nextStartNanos = nanoClock.getAsLong();
        this.cpuSampleNanos = nextStartNanos;
    }

    @Override
    public void startMissingExecutors(int desiredCount, Set<String> activeNames, Set<String> drainingNames) {
        if (isReconciling.compareAndSet(false, true)) {
            thread.execute(() -> {
                try {
                    reconcileProcesses(desiredCount, activeNames, drainingNames);
                } catch (IOException error) {
                    LOGGER.error("Cannot start executors: directory={}, cause={}", directory, error.toString());
                } finally {
                    isReconciling.set(false);
                }
            });
        }
    }

    @Override
    public void resetDisconnectionTimes() {
        thread.execute(disconnectionNanosByPid::clear);
    }

    @Override
    public int getGrowthLimit() {
        return growthLimit;
    }

    @Override
    public boolean isExternal() {
        return false;
    }

    @Override
    public void close() {
        thread.close();
    }

    void reconcileProcesses(int desiredCount, Set<String> activeNames, Set<String> drainingNames) throws IOException {
        long nowNanos = nanoClock.getAsLong();
        Map<String, ProcessHandle> processes = listProcesses();
        Set<String> usedNames = new HashSet<>(activeNames);
        usedNames.addAll(drainingNames);
        Set<Long> disconnectedPids = new HashSet<>();
        int missingCount = desiredCount - activeNames.size();
        for (Map.Entry<String, ProcessHandle> entry : processes.entrySet()) {
            if (!usedNames.add(entry.getKey())) {
                continue;
            }
            ProcessHandle process = entry.getValue();
            disconnectedPids.add(process.pid());
            long disconnectedNanos = nowNanos - disconnectionNanosByPid.computeIfAbsent(process.pid(), _ -> nowNanos);
            if (disconnectedNanos < CONNECTION_TIMEOUT.toNanos()) {
                missingCount--;
            } else if (disconnectedNanos >= KILL_TIMEOUT.toNanos()) {
                LOGGER.warn(
                        "Killing executor={}, pid={}: not connected for {}",
                        entry.getKey(),
                        process.pid(),
                        KILL_TIMEOUT);
                process.destroyForcibly();
            }
        }
        disconnectionNanosByPid.keySet().retainAll(disconnectedPids);
        sampleCpuWait(processes.values(), nowNanos);
        // Executors share this machine's cores, so the pool grows in steps and observes the effect of each.
        int liveCount = desiredCount - missingCount;
        boolean canGrow = liveCount == activeNames.size() && !isCpuContended;
        growthLimit = Math.max(1, canGrow ? (int) Math.ceil(MAX_GROWTH_FACTOR * liveCount) : liveCount);
        if (missingCount > 0 && nowNanos - nextStartNanos >= 0) {
            nextStartNanos = nowNanos + MIN_START_INTERVAL.toNanos();
            startProcesses(missingCount, usedNames);
        }
    }

    private void sampleCpuWait(Collection<ProcessHandle> processes, long nowNanos) {
        long elapsedNanos = nowNanos - cpuSampleNanos;
        if (elapsedNanos >= CPU_SAMPLE_INTERVAL.toNanos()) {
            cpuSampleNanos = nowNanos;
            long waitNanos = cpuWaitMeter.applyAsLong(
                    processes.stream().map(ProcessHandle::pid).toList());
            isCpuContended = waitNanos > MAX_WAITING_THREAD_COUNT * processes.size() * elapsedNanos;
        }
    }

    Map<String, ProcessHandle> listProcesses() throws IOException {
        Map<String, ProcessHandle> processes = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + PID_SUFFIX)) {
            for (Path file : files) {
                String fileName = file.getFileName().toString();
                PidFile.findProcess(file)
                        .ifPresent(process ->
                                processes.put(fileName.substring(0, fileName.length() - PID_SUFFIX.length()), process));
            }
        }
        return processes;
    }

    private void startProcesses(int processCount, Set<String> usedNames) throws IOException {
        int startedCount = 0;
        for (int number = 1; startedCount < processCount; number++) {
            String name = "executor-" + number;
            if (usedNames.contains(name)) {
                continue;
            }
            Process process = new ProcessBuilder(commandTemplate.stream()
                            .map(argument -> argument.replace(NAME_PLACEHOLDER, name))
                            .toList())
                    .redirectErrorStream(true)
                    .redirectOutput(
                            Redirect.appendTo(directory.resolve(name + ".log").toFile()))
                    .start();
            try {
                process.getOutputStream().close();
                PidFile.write(directory.resolve(name + PID_SUFFIX), process.toHandle());
            } catch (IOException error) {
                process.destroyForcibly();
                throw error;
            }
            LOGGER.info("Started executor={}, pid={}", name, process.pid());
            startedCount++;
        }
    }
}
