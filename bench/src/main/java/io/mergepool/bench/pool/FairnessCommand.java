package io.mergepool.bench.pool;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.mergepool.bench.ReportOptions;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.Secrets;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.executor.MergeRunner;
import io.mergepool.scheduler.SchedulerConfig;
import io.mergepool.scheduler.SchedulerServer;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench fairness}: independent trials of the fairness promise. */
@Command(
        name = "fairness",
        description = "Fills the pool with one tenant's long jobs, adds 1, 10 or 60 tenants and checks their shares.")
public final class FairnessCommand implements Callable<Integer> {
    private static final int PEERS_PER_CONNECTION = 64;
    private static final int MAX_REPORTED_FAILURE_COUNT = 20;
    private static final Duration TRIAL_TIMEOUT = Duration.ofMinutes(10);

    /** Spreads the connection and burst phases of concurrent trials. */
    private static final Duration START_INTERVAL = Duration.ofMillis(500);

    record Report(
            boolean passed,
            String method,
            long seed,
            int trialCount,
            int passedTrialCount,
            int executorCount,
            int burstJobCount,
            double worstSecondsToFairShare,
            double discardedSlotTimeFraction,
            double worstSampleFraction,
            double worstServiceFraction,
            double worstBusySlotFraction,
            long mergedRowCount,
            List<String> failures,
            List<FairnessTrial.Result> trials) {}

    @Mixin
    private ReportOptions reportOptions;

    @Option(names = "--trials", description = "Default: ${DEFAULT-VALUE}.")
    private int trialCount = 60;

    @Option(names = "--concurrent-trials", description = "Trials that run side by side. Default: 3 per core.")
    private int concurrentTrialCount = 3 * Runtime.getRuntime().availableProcessors();

    @Option(names = "--seed", description = "Seed of the first trial. Default: random.")
    private long seed = new SplittableRandom().nextInt(1_000_000_000);

    @Option(names = "--added-tenants", split = ",", description = "The trials take these in turn. Default: 1,10,60.")
    private List<Integer> addedTenantCounts = List.of(1, 10, 60);

    @Option(names = "--executors", description = "Default: ${DEFAULT-VALUE}.")
    private int executorCount = 500;

    @Option(names = "--slots-per-executor", description = "Default: ${DEFAULT-VALUE}.")
    private int slotsPerExecutor = 8;

    @Option(names = "--burst-jobs", description = "Default: ${DEFAULT-VALUE}.")
    private int burstJobCount = 10_000;

    @Option(names = "--job-seconds", description = "Duration of the burst's jobs. Default: ${DEFAULT-VALUE}.")
    private double jobSeconds = 180;

    @Option(
            names = "--attempt-startup-millis",
            description = "Slot time that each synthetic attempt discards at its start. Default: ${DEFAULT-VALUE}.")
    private int attemptStartupMillis = 300;

    @Option(
            names = "--real-merge-rows",
            description = "Make each job a real merge of this many rows. Every slot then needs CPU and heap, so use few"
                    + " executors, and set --job-seconds to about the time that one merge takes.")
    private long realMergeRowCount;

    @Option(names = "--preemption-delay-seconds", description = "Default: the scheduler's, ${DEFAULT-VALUE}.")
    private long preemptionDelaySeconds = SchedulerConfig.DEFAULT_PREEMPTION_DELAY.toSeconds();

    // Gains: a trial takes seconds and is reproducible. Off because it leaves out the transport and the scheduler's
    // CPU time. Turn on to compare policies. See journal/preemption.md.
    @Option(names = "--simulated", description = "Run in virtual time, without sockets.")
    private boolean isSimulated;

    @Override
    public Integer call() throws Exception {
        checkArgument(
                IntStream.of(trialCount, concurrentTrialCount, executorCount, slotsPerExecutor, burstJobCount)
                                .allMatch(count -> count > 0)
                        && jobSeconds >= 1
                        && attemptStartupMillis >= 0,
                "Expected positive counts, --job-seconds >= 1 and --attempt-startup-millis >= 0");
        if (realMergeRowCount <= 0) {
            List<FairnessTrial.Result> results = runTrials(
                    createSettings(seconds -> new TimedWork(seconds, attemptStartupMillis), TimedWork.NO_MERGES));
            return reportOptions.publishReport(createReport(results, List.of(), 0));
        }
        checkArgument(!isSimulated, "--real-merge-rows cannot be combined with --simulated");
        try (RealMerges merges = new RealMerges(realMergeRowCount)) {
            List<FairnessTrial.Result> results = runTrials(createSettings(merges::createWork, merges.getRunner()));
            return reportOptions.publishReport(
                    createReport(results, merges.listFailures(), merges.getMergedRowCount()));
        }
    }

    private FairnessTrial.Settings createSettings(DoubleFunction<SyntheticOwner.Work> workFactory, MergeRunner runner) {
        return new FairnessTrial.Settings(
                executorCount, slotsPerExecutor, burstJobCount, jobSeconds, workFactory, runner);
    }

    private List<FairnessTrial.Result> runTrials(FairnessTrial.Settings settings) throws Exception {
        int threadCount = isSimulated ? Runtime.getRuntime().availableProcessors() : concurrentTrialCount;
        System.err.printf("Running %d trials, up to %d at a time%n", trialCount, threadCount);
        List<Future<FairnessTrial.Result>> futures = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            for (int index = 0; index < trialCount; index++) {
                int addedTenantCount = addedTenantCounts.get(index % addedTenantCounts.size());
                long trialSeed = seed + index;
                futures.add(threads.submit(() -> isSimulated
                        ? simulateTrial(
                                createSchedulerConfig(),
                                VirtualPoolNetwork.DEFAULT_LATENCY,
                                settings,
                                addedTenantCount,
                                trialSeed)
                        : runTrial(settings, addedTenantCount, trialSeed)));
                Thread.sleep(isSimulated ? Duration.ZERO : START_INTERVAL);
            }
        }
        List<FairnessTrial.Result> results = new ArrayList<>();
        for (Future<FairnessTrial.Result> future : futures) {
            results.add(future.get());
        }
        return results;
    }

    static FairnessTrial.Result simulateTrial(
            SchedulerConfig config,
            Duration latency,
            FairnessTrial.Settings settings,
            int addedTenantCount,
            long trialSeed) {
        VirtualEventLoop loop = new VirtualEventLoop();
        VirtualPoolNetwork network = new VirtualPoolNetwork(loop, latency);
        network.startScheduler(config, ExecutorProvider.EXTERNAL);
        CompletableFuture<FairnessTrial.Result> result =
                new FairnessTrial(loop, network, settings, addedTenantCount, trialSeed).start();
        checkState(loop.runUntil(result::isDone, TRIAL_TIMEOUT), "The trial did not end: seed=%s", trialSeed);
        return result.join();
    }

    private FairnessTrial.Result runTrial(FairnessTrial.Settings settings, int addedTenantCount, long trialSeed)
            throws Exception {
        Secrets secrets = Secrets.generate();
        CompletableFuture<FairnessTrial.Result> result = new CompletableFuture<>();
        try (ThreadEventLoop schedulerLoop = new ThreadEventLoop("scheduler", result::completeExceptionally);
                ThreadEventLoop peerLoop = new ThreadEventLoop("peers", result::completeExceptionally);
                SchedulerServer server = SchedulerServer.start(
                        "scheduler",
                        schedulerLoop,
                        createSchedulerConfig(),
                        ExecutorProvider.EXTERNAL,
                        GrpcServers.createBuilder(new ListenerOptions(), TlsSettings.DISABLED),
                        TlsSettings.DISABLED,
                        secrets);
                GrpcPoolNetwork network = new GrpcPoolNetwork(
                        new GrpcChannels(TlsSettings.DISABLED, secrets.clusterSecret()),
                        List.of("127.0.0.1:" + server.getPort()),
                        PEERS_PER_CONNECTION)) {
            server.setActive(true);
            var _ = new FairnessTrial(peerLoop, network, settings, addedTenantCount, trialSeed)
                    .start()
                    .thenAccept(result::complete);
            try {
                return result.get(TRIAL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            } finally {
                // Otherwise every peer would log the loss of its stream.
                peerLoop.close();
            }
        }
    }

    private SchedulerConfig createSchedulerConfig() {
        return new SchedulerConfig(
                Duration.ofSeconds(preemptionDelaySeconds),
                SchedulerConfig.DEFAULT_MAX_QUEUED_JOB_COUNT,
                executorCount,
                executorCount,
                slotsPerExecutor,
                SchedulerConfig.DEFAULT_SCALE_DOWN_DELAY);
    }

    private Report createReport(List<FairnessTrial.Result> results, List<String> mergeFailures, long mergedRowCount) {
        List<String> failures = Stream.concat(
                        mergeFailures.stream(), results.stream().flatMap(result -> result.listFailures().stream()))
                .limit(MAX_REPORTED_FAILURE_COUNT)
                .toList();
        return new Report(
                failures.isEmpty(),
                describeMethod(),
                seed,
                trialCount,
                (int) results.stream()
                        .filter(result -> result.listFailures().isEmpty())
                        .count(),
                executorCount,
                burstJobCount,
                summarizeTrials(results, FairnessChecker.Verdict::worstSecondsToFairShare)
                        .getMax(),
                summarizeTrials(results, FairnessChecker.Verdict::discardedSlotTimeFraction)
                        .getMax(),
                summarizeTrials(results, FairnessChecker.Verdict::worstSampleFraction)
                        .getMin(),
                summarizeTrials(results, FairnessChecker.Verdict::worstServiceFraction)
                        .getMin(),
                summarizeTrials(results, FairnessChecker.Verdict::busySlotFraction)
                        .getMin(),
                mergedRowCount,
                failures,
                results);
    }

    private String describeMethod() {
        String transport = isSimulated ? "simulated in virtual time" : "in real time over loopback gRPC";
        String work = realMergeRowCount > 0
                ? "Each job is a real merge of %d rows, from memory with 20 ms of store latency."
                        .formatted(realMergeRowCount)
                : "The merge work is synthetic, and each attempt discards its first %d ms."
                        .formatted(attemptStartupMillis);
        return "Production scheduler, node client and executor classes in one process, " + transport
                + ". The shard owners are stand-ins. " + work + " Each figure is that of the worst trial.";
    }

    private static DoubleSummaryStatistics summarizeTrials(
            List<FairnessTrial.Result> results, ToDoubleFunction<FairnessChecker.Verdict> figure) {
        return results.stream()
                .map(FairnessTrial.Result::verdict)
                .mapToDouble(figure)
                .summaryStatistics();
    }
}
