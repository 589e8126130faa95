package io.mergepool.bench.run;

import io.mergepool.bench.load.LoadOptions;
import io.mergepool.bench.workload.Workload;
import io.mergepool.common.Secrets;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that select a workload and the cluster to run it on. */
final class WorkloadOptions {
    private static final int PROGRESS_INTERVAL_SECONDS = 5;

    @Parameters(paramLabel = "WORKLOAD", description = "A file in the format of workloads/README.md.")
    private Path workloadFile;

    @Option(names = "--seed", description = "Replaces the workload's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--store-latency",
            paramLabel = "P50,P99",
            converter = StoreLatency.Converter.class,
            description = "Replaces the workload's blob_latency_ms with a log-normal delay, in milliseconds.")
    private @Nullable StoreLatency storeLatency;

    @Option(
            names = "--aggregate-check-interval",
            paramLabel = "N",
            description = "Checks one in N aggregate answers, because each check reads a whole table. Default: 1.")
    private int aggregateCheckInterval = 1;

    @Mixin
    private LocalClusterOptions localOptions;

    @Option(
            names = "--node",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Drive a running node group instead of starting a cluster. List every node of the group.")
    private List<String> nodeAddresses = new ArrayList<>();

    @Option(
            names = "--scheduler",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "With --node: the schedulers, for scale_down events and the pool's figures.")
    private List<String> schedulerAddresses = new ArrayList<>();

    @Option(names = "--secrets-file", paramLabel = "FILE", description = "With --node: the cluster's secrets.")
    private @Nullable Path secretsFile;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "With --node: connect with TLS and trust this CA.")
    private @Nullable Path caFile;

    @Option(
            names = "--blob-status-url",
            paramLabel = "URL",
            split = ",",
            description = "With --node: the status listeners of all blob servers, for the store's requests and cost.")
    private List<String> blobStatusUrls = new ArrayList<>();

    Workload readWorkload() throws IOException {
        Workload workload = Workload.readFile(workloadFile);
        return seed == null ? workload : workload.withSeed(seed);
    }

    RunReport runWorkload(Workload workload, double rateMultiplier, boolean stopsEarly) throws Exception {
        // A cluster that was started elsewhere may hold the tenants of other runs.
        String tenantNamePrefix = nodeAddresses.isEmpty()
                ? ""
                : "run_" + UUID.randomUUID().toString().substring(0, 8) + "_";
        RunOptions options = new RunOptions(
                new LoadOptions(rateMultiplier, tenantNamePrefix, 0, 0, aggregateCheckInterval),
                stopsEarly,
                ProgressListener.createPrinter(System.err, PROGRESS_INTERVAL_SECONDS));
        try (BenchCluster cluster = openCluster(workload)) {
            return WorkloadRunner.runWorkload(workload, cluster, options, Scenario.NONE);
        }
    }

    private BenchCluster openCluster(Workload workload) throws IOException {
        if (nodeAddresses.isEmpty()) {
            if (secretsFile != null || caFile != null || !schedulerAddresses.isEmpty() || !blobStatusUrls.isEmpty()) {
                throw new IllegalArgumentException(
                        "--secrets-file, --tls-ca, --scheduler and --blob-status-url need --node");
            }
            return localOptions.configureCluster(
                    workload, builder -> storeLatency == null ? builder : builder.setStoreLatency(storeLatency));
        }
        if (storeLatency != null) {
            throw new IllegalArgumentException("With --node, pass --store-latency to the blob servers instead");
        }
        if (secretsFile == null) {
            throw new IllegalArgumentException("--node needs --secrets-file");
        }
        return BenchCluster.connectRemote(
                nodeAddresses,
                schedulerAddresses,
                blobStatusUrls,
                Secrets.load(secretsFile).adminToken(),
                caFile == null ? TlsSettings.DISABLED : TlsSettings.createForClient(caFile));
    }
}
