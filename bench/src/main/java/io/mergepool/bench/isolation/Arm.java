package io.mergepool.bench.isolation;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.mergepool.bench.check.CheckResult;
import io.mergepool.bench.load.LoadGenerator;
import io.mergepool.bench.load.LoadListener;
import io.mergepool.bench.load.LoadOptions;
import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.run.BenchCluster;
import io.mergepool.bench.run.CpuSets;
import io.mergepool.bench.run.LocalClusterOptions;
import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.Workload;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.ExecutorStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PoolStatus;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One measured storage node with a blob server and a pool of its own, and its load generator. A second node, in another
 * group, runs only to saturate the pool.
 */
final class Arm implements AutoCloseable {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);
    private static final int AGGREGATE_CHECK_INTERVAL = 50;
    private static final int SLOT_COUNT = 2;
    private static final int SATURATING_TENANT_ROW_COUNT = 1_000_000;

    private final Workload workload;
    private final PairCpus cpus;
    private final List<Integer> nodeCpus;
    private final BenchCluster benchCluster;
    private final LocalCluster cluster;
    private final ProcessStatus node;
    private final ProcessStatus otherNode;
    private final MergepoolClient client;
    private final LoadGenerator generator;

    private Arm(Workload workload, LocalClusterOptions clusterOptions, PairCpus cpus, List<Integer> nodeCpus)
            throws IOException {
        this.workload = workload;
        this.cpus = cpus;
        this.nodeCpus = nodeCpus;
        this.benchCluster = clusterOptions.configureCluster(workload, builder -> {
            for (Role role : Role.values()) {
                builder.updateRole(
                        role,
                        settings -> settings.withCpuIndexes(role == Role.STORAGE_NODE ? nodeCpus : cpus.listAllCpus()));
            }
            return builder.setStorageNodeCount(2)
                    .setSchedulerCount(1)
                    .setMinExecutorCount(1)
                    .setMaxExecutorCount(1)
                    .setSlotsPerExecutor(SLOT_COUNT)
                    .setShortLived(false);
        });
        this.cluster = benchCluster.findLocalCluster().orElseThrow();
        this.node = cluster.listProcesses(Role.STORAGE_NODE).getFirst();
        this.otherNode = cluster.listProcesses(Role.STORAGE_NODE).getLast();
        cluster.setCommandRewriter(
                (name, command) -> name.equals(otherNode.name()) ? createOtherCommand(command) : command);
        this.client = connectToNode(node);
        this.generator = new LoadGenerator(workload, new LoadOptions(1, "", 0, 0, AGGREGATE_CHECK_INTERVAL), client);
    }

    /** The second node gets a small heap that grows on demand, however large that of the measured node is. */
    private static List<String> createOtherCommand(List<String> command) {
        return Stream.concat(command.stream(), Stream.of("--group", "other"))
                .filter(argument ->
                        !argument.matches("-Xms.*|-XX:(\\+AlwaysPreTouch|InitialRAMPercentage=.*|SoftMaxHeapSize=.*)"))
                .map(argument -> argument.startsWith("-Xmx") ? "-Xmx2g" : argument)
                .toList();
    }

    private MergepoolClient connectToNode(ProcessStatus process) {
        return MergepoolClient.connect(
                List.of(Objects.requireNonNull(process.address())),
                cluster.getSecrets().adminToken(),
                cluster.getConfiguration().tls());
    }

    /** Starts one cluster at a time, because each selects ports that are free when it is configured. */
    static synchronized Arm startArm(
            Workload workload, LocalClusterOptions clusterOptions, PairCpus cpus, List<Integer> nodeCpus)
            throws IOException, InterruptedException {
        Arm arm = new Arm(workload, clusterOptions, cpus, nodeCpus);
        try {
            arm.cluster.start();
            return arm;
        } catch (IOException | InterruptedException | RuntimeException e) {
            arm.close();
            throw e;
        }
    }

    void preloadTables() throws IOException, InterruptedException {
        cluster.signalProcess(otherNode.name(), Signal.KILL);
        pinProcesses(false);
        generator.createTables();
        generator.preloadTables();
    }

    /** Confines every process to its CPU set or, to prepare faster, lets all of them use all of the pair's CPUs. */
    void pinProcesses(boolean isMeasuring) throws IOException, InterruptedException {
        for (ProcessStatus process : cluster.listProcesses()) {
            List<Integer> ownCpus = process.name().equals(node.name())
                    ? nodeCpus
                    : process.role() == Role.BLOB_SERVER ? cpus.support() : cpus.pool();
            Optional<ProcessHandle> handle = process.isRunning() ? ProcessHandle.of(process.pid()) : Optional.empty();
            if (handle.isPresent()) {
                CpuSets.setAffinity(handle.get(), isMeasuring ? ownCpus : cpus.listAllCpus());
            }
        }
    }

    List<TableReference> listTables() {
        return generator.listTables();
    }

    void setCompactionPaused(List<TableReference> tables, boolean isPaused) {
        for (TableReference table : tables) {
            client.callAdmin(
                    AdminServiceGrpc.getUpdateTenantMethod(),
                    TenantUpdate.newBuilder()
                            .setTenantName(table.getTenantName())
                            .setIsCompactionPaused(isPaused)
                            .build());
        }
    }

    /** Merges every table fully, and then pauses compaction. */
    void compactFully() throws InterruptedException {
        setCompactionPaused(listTables(), false);
        TaskGroup.runAll(
                Lists.transform(
                        listTables(), table -> (TaskGroup.Task) () -> client.compactTable(table, true, _ -> {})),
                listTables().size());
        setCompactionPaused(listTables(), true);
    }

    /** Requests a merge of the delta files of {@code table} without waiting for it. */
    void requestMerge(TableReference table) {
        client.requestCompaction(table, false);
    }

    void runLoad(List<Phase> phases, RunClock clock, LoadListener listener) throws InterruptedException {
        generator.startLoad(phases, clock, listener);
        Preconditions.checkState(
                generator.awaitRequests(STEP_TIMEOUT), "Requests are still open after %s", STEP_TIMEOUT);
    }

    NodeStatus fetchStatus() {
        return client.callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance());
    }

    void signalPool(Signal signal) throws IOException, InterruptedException {
        for (Role role : List.of(Role.SCHEDULER, Role.EXECUTOR)) {
            for (ProcessStatus process : cluster.listProcesses(role)) {
                cluster.signalProcess(process.name(), signal);
            }
        }
    }

    /** Returns once an executor has registered, so that no process of the pool starts during the next window. */
    void restartPool() throws IOException, InterruptedException {
        signalPool(Signal.KILL);
        cluster.startProcess(cluster.listProcesses(Role.SCHEDULER).getFirst().name());
        long startNanos = System.nanoTime();
        while (benchCluster.fetchPoolStatus().map(PoolStatus::getExecutorsCount).orElse(0) == 0) {
            Preconditions.checkState(
                    System.nanoTime() - startNanos < STEP_TIMEOUT.toNanos(),
                    "The pool has no executor after %s",
                    STEP_TIMEOUT);
            Thread.sleep(100);
        }
    }

    /** Keeps every slot of the pool busy with full merges of another group's table, until it is closed. */
    final class Saturation implements AutoCloseable {
        private final TaskGroup tasks = new TaskGroup();
        private final MergepoolClient otherClient = connectToNode(otherNode);
        private long sampleCount;
        private long busySlotCount;

        void startMerges(RunClock clock) throws IOException, InterruptedException {
            cluster.startProcess(otherNode.name());
            cluster.awaitReady(otherNode.name());
            pinProcesses(false);
            Workload otherWorkload = IsolationWorkloads.createSaturatingWorkload(workload, 4 * SLOT_COUNT, (int)
                    Math.min(SATURATING_TENANT_ROW_COUNT, 2 * workload.limits().maxBacklogRowsPerNode()));
            LoadGenerator otherGenerator =
                    new LoadGenerator(otherWorkload, new LoadOptions(1, "other" + clock.getNanos() + "_"), otherClient);
            otherGenerator.createTables();
            otherGenerator.preloadTables();
            tasks.startVirtualThread(() -> {
                try (otherGenerator) {
                    otherGenerator.startLoad(RunClock.startAfter(Duration.ZERO), _ -> {});
                    while (true) {
                        otherClient.requestCompaction(
                                otherGenerator.listTables().getFirst(), true);
                        Thread.sleep(100);
                    }
                }
            });
        }

        void sampleSlots() {
            sampleCount++;
            busySlotCount += benchCluster
                    .fetchPoolStatus()
                    .map(status -> status.getExecutorsList().stream()
                            .mapToInt(ExecutorStatus::getRunningJobsCount)
                            .sum())
                    .orElse(0);
        }

        double getBusyFraction() {
            return (double) busySlotCount / SLOT_COUNT / Math.max(1, sampleCount);
        }

        @Override
        public void close() {
            tasks.close();
            otherClient.close();
        }
    }

    void killOtherNode() throws IOException, InterruptedException {
        cluster.signalProcess(otherNode.name(), Signal.KILL);
    }

    CheckResult checkAnswers() throws InterruptedException {
        return generator.checkAnswers(false);
    }

    @Override
    public void close() {
        generator.close();
        client.close();
        benchCluster.close();
    }
}
