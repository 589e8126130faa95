package io.mergepool.bench.pool;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.sun.management.UnixOperatingSystemMXBean;
import io.grpc.Server;
import io.mergepool.bench.ReportOptions;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.PoolSummary;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench region}: a region's nodes and executors against real scheduler processes. */
@Command(
        name = "region",
        description = "Drives the scheduler with a region's nodes, executors and jobs, then kills it at full load.")
public final class RegionCommand implements Callable<Integer> {
    /** Kept free of connections, for jars, logs and other sockets. */
    private static final int RESERVED_FILE_DESCRIPTOR_COUNT = 1000;

    /** The flags for schedulers that were started elsewhere. */
    private static final class RemoteOptions {
        @Option(
                names = "--scheduler",
                required = true,
                paramLabel = "HOST:PORT",
                description = "Drive these schedulers instead of starting two. Nothing is killed.")
        private List<String> addresses;

        @Option(
                names = "--secrets-file",
                required = true,
                paramLabel = "FILE",
                description = "The schedulers' secrets.")
        private Path secretsFile;

        @Option(names = "--driver-index", description = "This process, from 0. Default: 0.")
        private int driverIndex;

        @Option(
                names = "--driver-log",
                paramLabel = "FILE",
                description =
                        "Write this driver's log for --combine, instead of a report. Required with several drivers.")
        private @Nullable Path logFile;
    }

    @Mixin
    private ReportOptions reportOptions;

    @Mixin
    private ListenerOptions listener;

    @ArgGroup(exclusive = false)
    private @Nullable RemoteOptions remote;

    @Option(
            names = "--scale",
            description = "1 is 3,000 nodes, 500 executors, 800 jobs/s and 10,000 queued jobs. Default: 1.")
    private double scale = 1;

    @Option(
            names = "--scheduler-cpus",
            split = ",",
            paramLabel = "INDEX",
            description = "CPU set of the schedulers that this command starts. Default: no pinning.")
    private List<Integer> schedulerCpuIndexes = List.of();

    @Option(
            names = "--driver-count",
            paramLabel = "COUNT",
            description =
                    "Processes that share the load. Default: as many as the limit on open files requires, or 1 with --scheduler.")
    private @Nullable Integer requestedDriverCount;

    @Option(
            names = "--scheduler-count",
            paramLabel = "COUNT",
            description =
                    "Schedulers that this command starts. Default: one more than the limit on open files requires.")
    private @Nullable Integer requestedSchedulerCount;

    @Option(
            names = "--combine",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Run nothing, and write the report of these files from --driver-log.")
    private List<Path> combinedLogFiles = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Each of the thousands of peers would log the failover.
        System.setProperty("org.slf4j.simpleLogger.log.io.mergepool.poolclient", "error");
        checkArgument(scale >= 0.01 && scale <= 100, "Expected 0.01 <= --scale <= 100: --scale=%s", scale);
        List<DriverLog> logs = new ArrayList<>();
        if (!combinedLogFiles.isEmpty()) {
            for (Path file : combinedLogFiles) {
                logs.add(DriverLog.load(file));
            }
        } else if (remote == null) {
            logs.addAll(runLocally());
        } else {
            int driverCount = Objects.requireNonNullElse(requestedDriverCount, 1);
            checkArgument(
                    0 <= remote.driverIndex && remote.driverIndex < driverCount,
                    "Expected 0 <= --driver-index < --driver-count: --driver-index=%s, --driver-count=%s",
                    remote.driverIndex,
                    driverCount);
            checkArgument(
                    driverCount == 1 || remote.logFile != null, "--driver-count=%s needs --driver-log", driverCount);
            logs.add(runDriver(
                    remote.addresses, Secrets.load(remote.secretsFile), () -> {}, remote.driverIndex, driverCount));
            if (remote.logFile != null) {
                logs.getFirst().save(remote.logFile);
                return 0;
            }
        }
        return reportOptions.publishReport(RegionReport.combineLogs(logs));
    }

    /** This process is driver 0. The schedulers that survive the kill must hold every connection. */
    private List<DriverLog> runLocally() throws IOException, InterruptedException {
        int maxConnectionCount = getMaxConnectionCount();
        int minProcessCount = Math.ceilDiv(RegionSize.createForScale(scale).getPeerCount(), maxConnectionCount);
        int driverCount = Objects.requireNonNullElse(requestedDriverCount, minProcessCount);
        checkArgument(
                driverCount >= minProcessCount,
                "Expected --driver-count >= %s, because a process can open %s connections: --driver-count=%s",
                minProcessCount,
                maxConnectionCount,
                driverCount);
        int schedulerCount = Objects.requireNonNullElse(requestedSchedulerCount, minProcessCount + 1);
        checkArgument(
                schedulerCount > minProcessCount,
                "Expected --scheduler-count > %s, because one is killed and a process can open %s connections: --scheduler-count=%s",
                minProcessCount,
                maxConnectionCount,
                schedulerCount);
        try (LocalSchedulers schedulers = new LocalSchedulers(schedulerCount, maxConnectionCount, schedulerCpuIndexes);
                DriverProcesses otherDrivers = new DriverProcesses(schedulers)) {
            schedulers.start();
            otherDrivers.startDrivers(scale, driverCount);
            List<DriverLog> logs = new ArrayList<>();
            logs.add(runDriver(
                    schedulers.getAddresses(),
                    schedulers.getSecrets(),
                    schedulers::killActiveScheduler,
                    0,
                    driverCount));
            logs.addAll(otherDrivers.awaitLogs());
            return logs;
        }
    }

    private DriverLog runDriver(
            List<String> addresses, Secrets secrets, Runnable schedulerKiller, int driverIndex, int driverCount)
            throws IOException, InterruptedException {
        try (MergepoolClient adminClient =
                        MergepoolClient.connect(addresses, secrets.adminToken(), TlsSettings.DISABLED);
                GrpcPoolNetwork network = new GrpcPoolNetwork(createChannels(secrets), addresses, 1);
                RegionDriver driver = new RegionDriver(
                        new RegionDriver.Target(
                                network, createChannels(secrets), () -> getSummary(adminClient), schedulerKiller),
                        scale,
                        driverIndex,
                        driverCount)) {
            Server ownerServer = GrpcServers.createBuilder(listener, TlsSettings.DISABLED)
                    .directExecutor()
                    .addService(GrpcServers.requireToken(driver.createOwnerService(), secrets::acceptsClusterSecret))
                    .build()
                    .start();
            try {
                return driver.runPhases(listener.getAdvertisedAddress(ownerServer.getPort()));
            } finally {
                ownerServer.shutdown();
            }
        }
    }

    private static GrpcChannels createChannels(Secrets secrets) {
        return new GrpcChannels(TlsSettings.DISABLED, secrets.clusterSecret());
    }

    private static PoolSummary getSummary(MergepoolClient adminClient) {
        return adminClient
                .callAdmin(PoolAdminServiceGrpc.getGetPoolStatusMethod(), Empty.getDefaultInstance())
                .getSummary();
    }

    private static int getMaxConnectionCount() {
        long fileLimit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        checkState(
                fileLimit >= 2 * RESERVED_FILE_DESCRIPTOR_COUNT,
                "Expected a limit of at least %s open files: limit=%s",
                2 * RESERVED_FILE_DESCRIPTOR_COUNT,
                fileLimit);
        return Math.clamp(fileLimit - RESERVED_FILE_DESCRIPTOR_COUNT, 1, Integer.MAX_VALUE);
    }
}
