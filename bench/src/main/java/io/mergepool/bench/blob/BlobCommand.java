package io.mergepool.bench.blob;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergepool.bench.ReportOptions;
import io.mergepool.bench.run.ProcessFaults;
import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.store.StoreOptions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the blob service and the S3 client alone, on three server processes. */
@Command(
        name = "blob",
        description = "Measures the blob service under the store requests of a flash sale.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class BlobCommand implements Callable<Integer> {
    enum Fault {
        NONE,
        KILL_LEADER,
        KILL_FOLLOWER,
        PAUSE_LEADER,
        PAUSE_FOLLOWER;

        boolean isKill() {
            return this == KILL_LEADER || this == KILL_FOLLOWER;
        }
    }

    record Latency(long requestCount, double p50Ms, double p99Ms, double maxMs) {}

    record Report(
            boolean passed,
            List<String> failures,
            Map<String, Latency> latency,
            Map<String, Latency> latencyAfterReturn,
            double serverCores,
            double clientCores) {}

    @Mixin
    private ReportOptions reportOptions;

    @Option(names = "--wal-rate", description = "Conditional WAL PUTs per second.")
    private double walRate = 600;

    @Option(names = "--wal-burst", description = "WAL PUTs that start at the same instant, one per storage node.")
    private int walBurstCount = 6;

    @Option(names = "--wal-bytes", description = "Mean size of a WAL object.")
    private int walBytes = 200_000;

    @Option(names = "--manifest-rate", description = "If-Match PUTs per second.")
    private double manifestRate = 30;

    @Option(names = "--file-rate", description = "Files written and read back per second.")
    private double fileRate = 150;

    @Option(names = "--file-bytes", description = "Mean size of a file.")
    private int meanFileBytes = 1_600_000;

    @Option(names = "--latency-millis", description = "Delay that the servers add to every request.")
    private int latencyMillis = 20;

    @Option(names = "--server-cpus", split = ",", paramLabel = "CPU", description = "CPUs that the servers share.")
    private List<Integer> serverCpus = new ArrayList<>();

    @Option(names = "--server-jvm-option", paramLabel = "OPTION", description = "Extra JVM option of the servers.")
    private List<String> serverJvmOptions = new ArrayList<>();

    @Option(names = "--warmup-seconds", description = "Untimed load; the first half runs at a quarter of the rates.")
    private int warmupSeconds = 30;

    @Option(names = "--duration-seconds", description = "Timed load.")
    private int durationSeconds = 20;

    @Option(
            names = "--fault",
            description =
                    "Injected halfway through the timed load. The server then returns, and the load repeats: ${COMPLETION-CANDIDATES}.")
    private Fault fault = Fault.NONE;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Math.min(walRate, Math.min(manifestRate, fileRate)) < 0
                || Math.min(walBurstCount, Math.min(walBytes, meanFileBytes)) < 1
                || durationSeconds < 1) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected rates >= 0, sizes >= 1, --wal-burst >= 1 and --duration-seconds >= 1");
        }
        Path directory = Files.createTempDirectory("mergepool-blob-");
        LocalCluster cluster = LocalCluster.configure(
                directory,
                ClusterConfiguration.createBuilder()
                        .setFaultInjectionEnabled(true)
                        .setStoreLatency(StoreLatency.createConstant(latencyMillis))
                        .updateRole(
                                Role.BLOB_SERVER,
                                settings -> settings.withCpuIndexes(serverCpus)
                                        .withMemoryMib(2048)
                                        .addJvmOptions(serverJvmOptions.toArray(String[]::new)))
                        .build());
        try {
            for (ProcessStatus server : cluster.listProcesses(Role.BLOB_SERVER)) {
                cluster.startProcess(server.name());
            }
            for (ProcessStatus server : cluster.listProcesses(Role.BLOB_SERVER)) {
                cluster.awaitReady(server.name());
            }
            return reportOptions.publishReport(measureService(cluster));
        } finally {
            cluster.kill();
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Report measureService(LocalCluster cluster) throws IOException, InterruptedException {
        StoreLocation location = new StoreOptions()
                .getLocation().toBuilder()
                        .addAllEndpoints(cluster.listStoreEndpoints())
                        .build();
        try (S3ObjectStore store =
                new S3ObjectStore(location, cluster.getSecrets(), TlsSettings.DISABLED, new SimpleMeterRegistry())) {
            BlobLoad load = new BlobLoad(
                    store, new BlobLoad.Mix(walRate, walBurstCount, walBytes, manifestRate, fileRate, meanFileBytes));
            load.run(Duration.ofSeconds(warmupSeconds).dividedBy(2), 0.25);
            load.run(Duration.ofSeconds(warmupSeconds).dividedBy(2), 1);

            List<Long> serverPids = Lists.transform(cluster.listProcesses(Role.BLOB_SERVER), ProcessStatus::pid);
            List<Long> clientPids = List.of(ProcessHandle.current().pid());
            long startNanos = System.nanoTime();
            double serverSeconds = sumCpuSeconds(serverPids);
            double clientSeconds = sumCpuSeconds(clientPids);
            CompletableFuture<Optional<String>> injection = CompletableFuture.supplyAsync(
                    () -> injectFault(cluster),
                    CompletableFuture.delayedExecutor(durationSeconds * 500L, TimeUnit.MILLISECONDS));
            Map<String, Latency> latency = measureLatency(load);
            Map<String, Latency> latencyAfterReturn = Map.of();
            Optional<String> targetName = injection.join();
            if (targetName.isPresent()) {
                if (fault.isKill()) {
                    cluster.startProcess(targetName.get());
                } else {
                    cluster.signalProcess(targetName.get(), Signal.CONT);
                }
                latencyAfterReturn = measureLatency(load);
            }
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            return new Report(
                    load.getFailures().isEmpty(),
                    load.getFailures(),
                    latency,
                    latencyAfterReturn,
                    fault == Fault.NONE ? (sumCpuSeconds(serverPids) - serverSeconds) / elapsedSeconds : Double.NaN,
                    (sumCpuSeconds(clientPids) - clientSeconds) / elapsedSeconds);
        }
    }

    private Map<String, Latency> measureLatency(BlobLoad load) throws InterruptedException {
        return new TreeMap<>(
                Maps.transformValues(load.run(Duration.ofSeconds(durationSeconds), 1), BlobCommand::summarizeLatency));
    }

    /** Returns the name of the affected server. */
    private Optional<String> injectFault(LocalCluster cluster) {
        if (fault == Fault.NONE) {
            return Optional.empty();
        }
        boolean targetsLeader = fault == Fault.KILL_LEADER || fault == Fault.PAUSE_LEADER;
        ProcessStatus target = cluster.listProcesses(Role.BLOB_SERVER).stream()
                .filter(server -> ProcessFaults.isLeader(server) == targetsLeader)
                .findFirst()
                .orElseThrow();
        try {
            cluster.signalProcess(target.name(), fault.isKill() ? Signal.KILL : Signal.STOP);
            return Optional.of(target.name());
        } catch (IOException | InterruptedException error) {
            throw new CompletionException(error);
        }
    }

    private static double sumCpuSeconds(List<Long> pids) {
        return pids.stream()
                .flatMap(pid ->
                        ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration()).stream())
                .mapToDouble(duration -> duration.toMillis() / 1e3)
                .sum();
    }

    private static Latency summarizeLatency(Histogram micros) {
        return new Latency(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
