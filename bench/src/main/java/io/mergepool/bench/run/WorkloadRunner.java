package io.mergepool.bench.run;

import com.google.common.collect.Maps;
import io.mergepool.bench.check.CheckResult;
import io.mergepool.bench.load.LoadGenerator;
import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.workload.ClusterShape;
import io.mergepool.bench.workload.Workload;
import io.mergepool.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs the four steps of a run that workloads/README.md defines. */
public final class WorkloadRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkloadRunner.class);
    private static final Duration PRELOAD_DRAIN_TIMEOUT = Duration.ofMinutes(10);
    /** Time for the writers' threads to start. */
    private static final Duration START_DELAY = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final double AUDIT_INTERVAL_SECONDS = 10;

    private final Workload workload;
    private final BenchCluster cluster;
    private final RunOptions options;
    private final Scenario scenario;
    private final LoadGenerator generator;
    private final Failures failures;
    private final Map<String, Double> stepSeconds;
    private final RunClock clock;
    private final RunContext context;
    private final RequestStatistics statistics;
    private final ClusterMonitor monitor;
    private final BacklogAudit audit;
    private final StorageMonitor storage;
    private final PauseDetector pauses = new PauseDetector();
    private boolean stoppedEarly;
    private double loadSeconds;
    private long sampledOperationCount;

    private WorkloadRunner(
            Workload workload,
            BenchCluster cluster,
            RunOptions options,
            Scenario scenario,
            LoadGenerator generator,
            Map<String, Double> stepSeconds) {
        this.workload = workload;
        this.cluster = cluster;
        this.options = options;
        this.scenario = scenario;
        this.generator = generator;
        this.stepSeconds = stepSeconds;
        failures = new Failures();
        monitor = new ClusterMonitor(cluster, workload, failures);
        clock = RunClock.startAfter(START_DELAY);
        context =
                new RunContext(workload, cluster, generator, clock, new EventLog(clock, options.listener()), failures);
        statistics = new RequestStatistics(workload, options, clock, failures);
        long preloadedRowCount = generator.listTenants().stream()
                .mapToLong(tenant -> tenant.group().preloadedRows())
                .sum();
        audit = new BacklogAudit(cluster, generator.listTables(), preloadedRowCount, failures);
        storage = new StorageMonitor(
                cluster.getAdminClient().withRetryTimeout(Duration.ZERO),
                generator,
                () -> monitor.findBlobs().map(BlobMonitor::getStoredBytes).orElse(0L));
    }

    /** Starts {@code cluster} if it is local and runs the workload. An error before the first phase is thrown. */
    public static RunReport runWorkload(Workload workload, BenchCluster cluster, RunOptions options, Scenario scenario)
            throws Exception {
        Map<String, Double> stepSeconds = new LinkedHashMap<>();
        ProgressListener listener = options.listener();
        Optional<LocalCluster> local = cluster.findLocalCluster();
        if (local.isPresent()) {
            listener.handleMessage("Starting a cluster in " + local.get().getDataDirectory());
            timeStep(stepSeconds, "start", local.get()::start);
        }
        try (LoadGenerator generator = new LoadGenerator(workload, options.load(), cluster.getAdminClient())) {
            listener.handleMessage("Creating and preloading %d tables"
                    .formatted(generator.listTenants().size()));
            timeStep(stepSeconds, "create_tables", generator::createTables);
            timeStep(stepSeconds, "preload", generator::preloadTables);
            listener.handleMessage("Preloaded in %.0f s; merging the backlog".formatted(stepSeconds.get("preload")));
            timeStep(stepSeconds, "preload_drain", () -> {
                if (!cluster.drainBacklog(generator.listTables(), PRELOAD_DRAIN_TIMEOUT)) {
                    throw new IllegalStateException("The preloaded rows were not merged within %d s"
                            .formatted(PRELOAD_DRAIN_TIMEOUT.toSeconds()));
                }
            });
            Optional<CpuSets> cpuSets = cluster.findCpuSets();
            if (cpuSets.isPresent()) {
                cpuSets.get().pinCurrentProcess(ClusterShape.GENERATOR);
            }
            return new WorkloadRunner(workload, cluster, options, scenario, generator, stepSeconds).runMeasuredSteps();
        }
    }

    private RunReport runMeasuredSteps() throws IOException, InterruptedException {
        if (!workload.cluster().cores().isEmpty() && cluster.findCpuSets().isEmpty()) {
            context.events()
                    .addWarning("no CPU pinning: the workload needs a local cluster on "
                            + workload.cluster().cores());
        }
        boolean isLoadComplete = runStep("load_and_drain", this::runLoad);
        if (cluster.findCpuSets().isPresent()) {
            cluster.findCpuSets().get().unpinCurrentProcess();
        }
        options.listener().handleMessage("Checking every answer against the reference copy");
        boolean comparesFinalState = isLoadComplete && !stoppedEarly;
        runStep("check", () -> generator.checkAnswers(comparesFinalState));
        if (comparesFinalState && !scenario.equals(Scenario.NONE)) {
            runStep("check_cluster", () -> scenario.checkCluster(context));
        }
        generator
                .getCheckResult()
                .listViolations()
                .forEach(violation -> failures.addFailure(Failures.Kind.WRONG_ANSWER, violation, violation));
        pauses.addWarning(context.events());
        if (!stoppedEarly) {
            statistics.checkLatencyLimits();
            monitor.getBacklog().checkGrowth();
        }
        return createReport();
    }

    private void runLoad() throws Exception {
        Optional<ProcessFaults> processes = cluster.findLocalCluster()
                .map(local -> new ProcessFaults(
                        context, local, monitor.findResources().orElseThrow()::sampleProcesses));
        try (monitor;
                generator;
                TaskGroup events = new TaskGroup()) {
            monitor.startSampling(clock);
            monitor.repeatTask(clock, 1, this::publishProgress);
            monitor.repeatTask(clock, PauseDetector.TICK_INTERVAL_SECONDS, () -> pauses.recordTick(clock.getSeconds()));
            if (scenario.auditsBacklog()) {
                monitor.repeatTask(
                        clock,
                        AUDIT_INTERVAL_SECONDS,
                        () -> audit.auditUnderLoad(statistics.getOperationCount(), clock.getSeconds()));
                monitor.repeatTask(clock, AUDIT_INTERVAL_SECONDS, this::sampleStorage);
            }
            new EventRunner(context, processes).startEvents(events);
            processes.ifPresent(faults -> {
                monitor.repeatTask(clock, 0.5, faults::restartExitedServers);
                events.startPlatformThread("scenario", () -> scenario.injectFaults(context, faults));
            });
            generator.startLoad(clock, statistics);
            awaitPhases(events);
            if (!stoppedEarly) {
                if (!scenario.equals(Scenario.NONE)) {
                    events.awaitAll();
                }
                options.listener().handleMessage("Finishing the due requests and draining the backlog");
                timeStep(stepSeconds, "drain", this::drainCluster);
            }
            monitor.stopSampling(clock);
            if (!stoppedEarly) {
                events.awaitAll();
            }
        }
    }

    private void awaitPhases(TaskGroup events) throws InterruptedException {
        while (clock.getSeconds() < workload.getDurationSeconds() && !stoppedEarly) {
            Thread.sleep(POLL_INTERVAL);
            loadSeconds =
                    Math.clamp(clock.getSeconds(), POLL_INTERVAL.toMillis() / 1e3, workload.getDurationSeconds() + 1);
            // These two throw if a thread has failed.
            generator.awaitRequests(Duration.ZERO);
            events.awaitAll(Duration.ZERO);
            stoppedEarly = options.stopsEarly() && !failures.isEmpty();
        }
    }

    private void drainCluster() throws InterruptedException {
        double timeoutSeconds = workload.limits().drainTimeoutSeconds();
        long deadlineNanos = clock.getNanos() + RunClock.toNanos(timeoutSeconds);
        if (!generator.awaitRequests(Duration.ofNanos(deadlineNanos - clock.getNanos()))) {
            failures.addFailure(
                    Failures.Kind.DRAIN_TIMEOUT,
                    "",
                    "due requests were still open %.0f s after the last phase".formatted(timeoutSeconds));
        } else if (!cluster.drainBacklog(generator.listTables(), Duration.ofNanos(deadlineNanos - clock.getNanos()))) {
            failures.addFailure(
                    Failures.Kind.DRAIN_TIMEOUT,
                    "",
                    "the backlog was %s rows %.0f s after the last phase"
                            .formatted(monitor.getBacklog().getBacklogRowsByNode(), timeoutSeconds));
        } else if (scenario.auditsBacklog()) {
            audit.auditAfterDrain(statistics.getOperationCount());
            sampleStorage();
        }
    }

    private void sampleStorage() {
        storage.sampleTables(monitor.getSeries(), clock.getSeconds() - 1);
    }

    private void publishProgress() {
        double seconds = clock.getSeconds();
        long operationCount = statistics.getOperationCount();
        options.listener()
                .handleSample(new ProgressListener.Sample(
                        seconds,
                        seconds < workload.getDurationSeconds() + 0.5
                                ? workload.findPhase(seconds - 0.5).name()
                                : "drain",
                        (double) (operationCount - sampledOperationCount),
                        statistics.getQueryCount(),
                        monitor.getBacklog().getBacklogRowsByNode().values().stream()
                                .reduce(0L, Math::max),
                        monitor.getExecutorCount(),
                        monitor.getBacklog().getInstalledJobCount()));
        sampledOperationCount = operationCount;
    }

    /** Returns false after recording the step's error as a failure, so that the run still yields a report. */
    private boolean runStep(String name, TaskGroup.Task step) throws InterruptedException {
        try {
            timeStep(stepSeconds, name, step);
            return true;
        } catch (InterruptedException error) {
            throw error;
        } catch (Exception error) {
            LOGGER.error("Step {} failed", name, error);
            failures.addFailure(Failures.Kind.ERROR, name, "step %s failed: %s".formatted(name, error.getMessage()));
            return false;
        }
    }

    private static void timeStep(Map<String, Double> stepSeconds, String name, TaskGroup.Task step) throws Exception {
        long startNanos = System.nanoTime();
        step.runTask();
        stepSeconds.put(name, TimeSeries.roundFigure((System.nanoTime() - startNanos) / 1e9));
    }

    private RunReport createReport() {
        CheckResult check = generator.getCheckResult();
        BacklogMonitor backlog = monitor.getBacklog();
        statistics.addToTimeSeries(monitor.getSeries());
        Map<String, Double> cpuSeconds = monitor.findResources()
                .map(ResourceMonitor::getCpuSecondsByRole)
                .orElse(Map.of());
        Map<String, Double> clusterCpuSeconds = new TreeMap<>(cpuSeconds);
        clusterCpuSeconds.remove(ClusterShape.GENERATOR);
        return new RunReport(
                failures.isEmpty(),
                workload.name(),
                workload.seed(),
                options.load().rateMultiplier(),
                Math.rint(statistics.computeRowsPerSecond(loadSeconds)),
                !stoppedEarly && backlog.isSustained(),
                stoppedEarly,
                failures.findFirstKind()
                        .map(Failures.Kind::toString)
                        .orElse(backlog.isSustained() ? null : Failures.Kind.BACKLOG_GROWTH.toString()),
                failures.listDescriptions(),
                context.events().listWarnings(),
                check.getWrongAnswerCount(),
                check.getCheckedAnswerCount(),
                check.getCheckedRowCount(),
                statistics.getOperationCount(),
                backlog.getInstalledJobCount(),
                divideByMillionRows(clusterCpuSeconds),
                monitor.findBlobs()
                        .map(blobs -> blobs.getCosts()
                                .computeDollarsPerNodeMonth(
                                        workload, cluster.listNodeAddresses().size()))
                        .orElse(Map.of()),
                statistics.computeP99ByClass(),
                statistics.computeWorstP99ByClass(),
                pauses.getLongestPauseMs(),
                TimeSeries.roundFigure(
                        (double) backlog.getMergeOutputRowCount() / Math.max(1, statistics.getOperationCount())),
                backlog.getPeakBacklogRows(),
                backlog.summarizeInstallSteps(),
                TimeSeries.roundFigure(backlog.computeGrowthFraction()),
                audit.getAuditCount(),
                storage.summarizeSamples().orElse(null),
                monitor.findResources().map(this::summarizeResources).orElse(null),
                statistics.getErrorCounts(),
                stepSeconds,
                statistics.listErrorExamples(),
                context.events().listResults(statistics),
                statistics.listLatencies(),
                statistics.listLatencyWindows(),
                monitor.getSeries().listRows());
    }

    private RunReport.Resources summarizeResources(ResourceMonitor resources) {
        BlobMonitor blobs = monitor.findBlobs().orElseThrow();
        return new RunReport.Resources(
                cluster.findCpuSets().isPresent(),
                Maps.transformValues(resources.getCpuSecondsByRole(), TimeSeries::roundFigure),
                resources.getPeakResidentMibByRole(),
                resources.getPeakDiskBytes(),
                blobs.getBytesByDirection(),
                blobs.getRequestCountsByOperation(),
                divideByMillionRows(blobs.getBytesByDirection()),
                divideByMillionRows(blobs.getRequestCountsByOperation()));
    }

    private Map<String, Double> divideByMillionRows(Map<String, ? extends Number> totals) {
        double millionRows = Math.max(1, statistics.getOperationCount()) / 1e6;
        Map<String, Double> quotients = new TreeMap<>();
        totals.forEach((name, total) -> quotients.put(name, TimeSeries.roundFigure(total.doubleValue() / millionRows)));
        return quotients;
    }
}
