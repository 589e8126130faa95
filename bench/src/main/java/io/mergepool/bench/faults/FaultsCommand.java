package io.mergepool.bench.faults;

import io.mergepool.bench.ReportOptions;
import io.mergepool.bench.load.LoadOptions;
import io.mergepool.bench.run.BenchCluster;
import io.mergepool.bench.run.LocalClusterOptions;
import io.mergepool.bench.run.ProcessFaults;
import io.mergepool.bench.run.ProgressListener;
import io.mergepool.bench.run.RunContext;
import io.mergepool.bench.run.RunOptions;
import io.mergepool.bench.run.RunReport;
import io.mergepool.bench.run.Scenario;
import io.mergepool.bench.run.WorkloadRunner;
import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.Workload;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench faults}. */
@Command(
        name = "faults",
        description = "Kills, pauses, restarts and partitions every role under load, and checks every answer.",
        mixinStandardHelpOptions = true)
public final class FaultsCommand implements Callable<Integer> {
    private static final double STATEMENT_FRACTION = 0.2;
    private static final double DUPLICATE_FRACTION = 0.05;
    private static final int SWEEP_INTERVAL_SECONDS = 15;
    private static final int PROGRESS_INTERVAL_SECONDS = 10;

    @Mixin
    private LocalClusterOptions localOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Option(names = "--seed", description = "Seeds the load and the faults. Default: a new seed.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--duration-seconds", paramLabel = "N", description = "Length of the load. Default: 120.")
    private int durationSeconds = 120;

    @Option(names = "--rate-multiplier", paramLabel = "M", description = "Scales the 8,000 rows/s. Default: 1.")
    private double rateMultiplier = 1;

    @Option(
            names = "--concurrent-faults",
            paramLabel = "N",
            description = "Faults at a time, at most one per role. Use 1 to attribute recovery times. Default: 4.")
    private int maxConcurrentFaultCount = 4;

    @Override
    public Integer call() throws Exception {
        if (durationSeconds < 1 || maxConcurrentFaultCount < 1) {
            throw new IllegalArgumentException("Expected positive values: --duration-seconds=%d, --concurrent-faults=%d"
                    .formatted(durationSeconds, maxConcurrentFaultCount));
        }
        Workload workload = Workload.readResource("faults.json")
                .withSeed(seed)
                .withPhases(List.of(new Phase("faults", durationSeconds, 0, true, false, true, Map.of())));
        RunOptions options = new RunOptions(
                new LoadOptions(rateMultiplier, "", STATEMENT_FRACTION, DUPLICATE_FRACTION, 1),
                false,
                ProgressListener.createPrinter(System.err, PROGRESS_INTERVAL_SECONDS));
        options.listener().handleMessage("Seed " + seed);
        // Processes restart every few seconds, so start-up time matters more than peak speed.
        try (BenchCluster cluster = localOptions.configureCluster(
                workload,
                builder -> builder.setShortLived(true)
                        .setSchedulerCount(2)
                        .updateRole(
                                Role.STORAGE_NODE,
                                settings ->
                                        settings.addArguments("--sweep-interval-seconds=" + SWEEP_INTERVAL_SECONDS)))) {
            LocalCluster local = cluster.findLocalCluster().orElseThrow();
            try (PartitionProxy proxy = new PartitionProxy(local::listProcesses)) {
                ProxiedCluster.routeConnections(local, proxy);
                RunReport run = WorkloadRunner.runWorkload(workload, cluster, options, createScenario(local, proxy));
                return reportOptions.publishReport(FaultsReport.createReport(run, proxy.getHeldTransferCount()));
            }
        }
    }

    private Scenario createScenario(LocalCluster cluster, PartitionProxy proxy) {
        return new Scenario() {
            @Override
            public void injectFaults(RunContext context, ProcessFaults processes) throws InterruptedException {
                new FaultInjector(context, processes, proxy, maxConcurrentFaultCount).injectFaults();
            }

            @Override
            public void checkCluster(RunContext context) throws InterruptedException {
                BucketAudit.auditBucket(context, cluster);
            }
        };
    }
}
