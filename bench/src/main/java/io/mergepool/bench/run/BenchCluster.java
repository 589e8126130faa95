package io.mergepool.bench.run;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.workload.ClusterShape;
import io.mergepool.bench.workload.Workload;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.PoolStatus;
import io.mergepool.protocol.TableReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The cluster that a benchmark drives: a local one that this object owns, or one that was started elsewhere. */
public final class BenchCluster implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final int COMPACTION_PARALLELISM = 64;

    private final List<String> nodeAddresses;
    private final List<String> blobStatusUrls;
    private final MergepoolClient adminClient;
    private final @Nullable MergepoolClient poolClient;
    private final Optional<CpuSets> cpuSets;
    private final @Nullable LocalProcesses processes;

    private record LocalProcesses(LocalCluster cluster, Thread shutdownHook, boolean keepsData) {}

    private BenchCluster(
            List<String> nodeAddresses,
            List<String> schedulerAddresses,
            List<String> blobStatusUrls,
            String adminToken,
            TlsSettings tls,
            Optional<CpuSets> cpuSets,
            @Nullable LocalProcesses processes) {
        this.cpuSets = cpuSets;
        this.blobStatusUrls = blobStatusUrls;
        this.nodeAddresses = nodeAddresses;
        this.adminClient = MergepoolClient.connect(nodeAddresses, adminToken, tls);
        this.poolClient =
                schedulerAddresses.isEmpty() ? null : MergepoolClient.connect(schedulerAddresses, adminToken, tls);
        this.processes = processes;
    }

    /**
     * Connects to a running node group.
     *
     * @param schedulerAddresses may be empty, which disables the pool's figures and events
     * @param blobStatusUrls may be empty, which disables the store's figures
     */
    public static BenchCluster connectRemote(
            List<String> nodeAddresses,
            List<String> schedulerAddresses,
            List<String> blobStatusUrls,
            String adminToken,
            TlsSettings tls) {
        return new BenchCluster(
                nodeAddresses, schedulerAddresses, blobStatusUrls, adminToken, tls, Optional.empty(), null);
    }

    /** Connects to a server on this machine that the caller has pinned to one of {@code cpuSets}. */
    public static BenchCluster connectPinned(String address, String adminToken, Optional<CpuSets> cpuSets) {
        return new BenchCluster(
                List.of(address), List.of(), List.of(), adminToken, TlsSettings.DISABLED, cpuSets, null);
    }

    /**
     * Configures a local cluster of the workload's shape in a new directory under {@code parentDirectory}. The caller
     * starts it. Closing this object, or the JVM's shutdown, kills the processes.
     *
     * @param keepsData leave the directory in place afterwards
     */
    public static BenchCluster configureLocal(
            Workload workload,
            Path parentDirectory,
            boolean keepsData,
            UnaryOperator<ClusterConfiguration.Builder> customizer)
            throws IOException {
        ClusterShape shape = workload.cluster();
        Optional<CpuSets> cpuSets = CpuSets.assignCpus(shape.cores());
        ClusterConfiguration.Builder builder = ClusterConfiguration.createBuilder()
                .setStorageNodeCount(shape.storageNodeCount())
                .setMinExecutorCount(shape.minExecutorCount())
                .setMaxExecutorCount(shape.maxExecutorCount())
                .setSlotsPerExecutor(shape.slotsPerExecutor())
                .setBlobServerCount(shape.blobServerCount())
                .setReplicaCount(shape.replicaCount())
                .setStoreLatency(StoreLatency.createConstant(shape.blobLatencyMs()))
                .setMaxBacklogRows(workload.limits().maxBacklogRowsPerNode())
                .setFaultInjectionEnabled(true)
                // With few cores and a short run, the optimizing compilers of ten JVMs cost more than they gain.
                .setShortLived(Runtime.getRuntime().availableProcessors() <= 4 && workload.getDurationSeconds() <= 120);
        if (Runtime.getRuntime().availableProcessors() <= 2 && !workload.hasEventOn(Role.SCHEDULER)) {
            // A standby would never become active, and each start of its JVM takes seconds from the other roles.
            builder.setSchedulerCount(1);
        }
        for (Role role : Role.values()) {
            builder.updateRole(
                    role,
                    settings -> settings.withMemoryMib(shape.memoryMib().getOrDefault(role, 0))
                            .withCpuIndexes(cpuSets.map(sets -> sets.getCpuIndexes(role.getName()))
                                    .orElse(List.of())));
        }
        return configureLocal(customizer.apply(builder).build(), cpuSets, parentDirectory, keepsData);
    }

    public static BenchCluster configureLocal(
            ClusterConfiguration configuration, Optional<CpuSets> cpuSets, Path parentDirectory, boolean keepsData)
            throws IOException {
        Files.createDirectories(parentDirectory);
        LocalCluster cluster =
                LocalCluster.configure(Files.createTempDirectory(parentDirectory, "mergepool-bench-"), configuration);
        Thread shutdownHook = new Thread(() -> destroyCluster(cluster, keepsData));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        return new BenchCluster(
                cluster.listAddresses(Role.STORAGE_NODE),
                cluster.listAddresses(Role.SCHEDULER),
                cluster.listProcesses(Role.BLOB_SERVER).stream()
                        .map(ProcessStatus::statusUrl)
                        .toList(),
                cluster.getSecrets().adminToken(),
                configuration.tls(),
                cpuSets,
                new LocalProcesses(cluster, shutdownHook, keepsData));
    }

    public Optional<LocalCluster> findLocalCluster() {
        return Optional.ofNullable(processes).map(LocalProcesses::cluster);
    }

    Optional<CpuSets> findCpuSets() {
        return cpuSets;
    }

    public List<String> listNodeAddresses() {
        return nodeAddresses;
    }

    List<String> listBlobStatusUrls() {
        return blobStatusUrls;
    }

    public MergepoolClient getAdminClient() {
        return adminClient;
    }

    public Optional<MergepoolClient> findPoolClient() {
        return Optional.ofNullable(poolClient);
    }

    /** Returns empty if the node does not answer. */
    public Optional<NodeStatus> fetchNodeStatus(String address) {
        try {
            return Optional.of(adminClient
                    .withResponseTimeout(STATUS_TIMEOUT)
                    .callServer(address, AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance()));
        } catch (MergepoolException _) {
            return Optional.empty();
        }
    }

    /** Returns empty if no scheduler is active. */
    public Optional<PoolStatus> fetchPoolStatus() {
        try {
            return findPoolClient()
                    .map(client -> client.withResponseTimeout(STATUS_TIMEOUT)
                            .withRetryTimeout(Duration.ofMillis(50))
                            .callAdmin(PoolAdminServiceGrpc.getGetPoolStatusMethod(), Empty.getDefaultInstance()));
        } catch (MergepoolException _) {
            return Optional.empty();
        }
    }

    /** Merges the delta files of {@code tables}, and returns whether all were installed within {@code timeout}. */
    public boolean drainBacklog(List<TableReference> tables, Duration timeout) throws InterruptedException {
        List<TaskGroup.Task> tasks = tables.stream()
                .<TaskGroup.Task>map(table -> () -> adminClient.compactTable(table, false, _ -> {}))
                .toList();
        try (TaskGroup group = new TaskGroup()) {
            group.startVirtualThread(() -> TaskGroup.runAll(tasks, COMPACTION_PARALLELISM));
            return group.awaitAll(timeout);
        }
    }

    @Override
    public void close() {
        adminClient.close();
        findPoolClient().ifPresent(MergepoolClient::close);
        if (processes != null) {
            destroyCluster(processes.cluster(), processes.keepsData());
            Runtime.getRuntime().removeShutdownHook(processes.shutdownHook());
        }
    }

    private static void destroyCluster(LocalCluster cluster, boolean keepsData) {
        try {
            cluster.kill();
            if (!keepsData) {
                MoreFiles.deleteRecursively(cluster.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException | InterruptedException error) {
            throw new MergepoolException(
                    ErrorCode.INTERNAL, "Cannot remove the cluster in " + cluster.getDataDirectory(), error);
        }
    }
}
