package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.mergepool.bench.load.LoadGenerator;
import io.mergepool.bench.load.LoadListener;
import io.mergepool.bench.load.LoadOptions;
import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.RequestClass;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.bench.workload.Workload;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.JobReference;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.NodeReference;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Faults of storage nodes and their files, on real processes. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class StorageFaultsTest {
    private static final Path SMOKE_WORKLOAD = Path.of("../workloads/smoke.json");

    /** The workload has a drain timeout, so it shares the CPUs with no other cluster; see cli/pom.xml. */
    @Test
    @Tag("benchmark")
    void passesSmokeWorkload(@TempDir Path directory) throws Exception {
        Path reportFile = directory.resolve("report.json");

        CommandResult.runCommand(
                        "bench",
                        "run",
                        SMOKE_WORKLOAD.toString(),
                        "--report=" + reportFile,
                        "--work-directory=" + directory)
                .requireOutput();

        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.required("wrong_answer_count").longValue()).isZero();
        assertThat(report.required("checked_answer_count").longValue()).isGreaterThan(500);
        assertThat(report.required("installed_job_count").longValue()).isPositive();
        assertThat(report.required("events")).hasSize(3);
        assertThat(report.at("/cpu_seconds_per_million_rows/executor").doubleValue())
                .isPositive();
        assertThat(report.at("/resources/blob_bytes/write").longValue()).isPositive();
    }

    /** The clients use only node-1, and even an attempt that they would repeat counts as a failed request. */
    @Test
    void addsDrainsAndRestartsNodeUnderLoadWithoutFailedRequest() throws Exception {
        Path directory = TestCluster.createDirectory("membership");
        Workload workload = Workload.readFile(SMOKE_WORKLOAD)
                .withPhases(List.of(new Phase("steady", 3600, 0, false, false, true, Map.of())));
        Queue<MergepoolException> errors = new ConcurrentLinkedQueue<>();
        try (TestCluster cluster = new TestCluster(
                directory,
                TestCluster.createConfiguration().setStorageNodeCount(1).build())) {
            LocalCluster local = cluster.getLocalCluster();
            local.start();
            try (MergepoolClient client = local.connect(local.getSecrets().adminToken());
                    LoadGenerator generator = new LoadGenerator(workload, new LoadOptions(3, "", 0.2, 0, 1), client)) {
                generator.createTables();
                generator.preloadTables();
                generator.startLoad(RunClock.startAfter(Duration.ZERO), collectErrors(errors));

                LocalCluster grown = LocalCluster.configure(
                        directory,
                        local.getConfiguration().toBuilder()
                                .setStorageNodeCount(2)
                                .build());
                try {
                    startSecondNode(grown, client);
                    client.callAdmin(
                            AdminServiceGrpc.getDrainNodeMethod(),
                            NodeReference.newBuilder().setNodeName("node-2").build());
                    assertThat(countShardsOfSecondNode(client)).isZero();
                    restartSecondNode(grown, client);
                    restartSecondNode(grown, client);

                    assertThat(generator.awaitRequests(Duration.ZERO))
                            .as("the load has ended")
                            .isFalse();
                    assertThat(errors).isEmpty();
                    assertThat(generator.checkAnswers(true).listViolations()).isEmpty();
                } finally {
                    grown.kill();
                }
            }
        }
    }

    @Test
    void quarantinesJobWithCorruptInputAndMergesOtherShards(TestCluster cluster) throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        TableReference table = TableReference.newBuilder()
                .setTenantName(tenantName)
                .setTableName("orders")
                .build();
        LocalCluster local = cluster.getLocalCluster();
        try (MergepoolClient client = local.connect(local.getSecrets().adminToken());
                S3ObjectStore store = cluster.openStore()) {
            setCompactionPaused(client, tenantName, true);
            cluster.runSql(
                    tenantName,
                    IntStream.range(0, 100)
                            .mapToObj("(DATE '2026-11-11', %d, 'paid', 1.00)"::formatted)
                            .collect(Collectors.joining(", ", "INSERT INTO orders VALUES ", "")));
            String expectedRows = cluster.readOrders(tenantName);
            client.requestCompaction(table, false);
            TestCluster.waitUntil(
                    "every shard has flushed",
                    () -> listShardsWithDeltas(client, table).size() == 4);
            String fileName =
                    fetchManifests(client, table).getFirst().getFiles(0).getName();
            byte[] originalBody = store.get(fileName).join().orElseThrow().body();
            byte[] corruptBody = originalBody.clone();
            corruptBody[corruptBody.length / 2] ^= 1;
            store.put(fileName, ByteBuffer.wrap(corruptBody)).join();

            setCompactionPaused(client, tenantName, false);

            TestCluster.waitUntil(
                    "a job is quarantined", () -> !listQuarantinedJobs(client).isEmpty());
            JobStatus job = listQuarantinedJobs(client).getFirst();
            assertThat(job.getFailureCause()).contains(fileName);
            TestCluster.waitUntil(
                    "the other shards are merged",
                    () -> listShardsWithDeltas(client, table).equals(List.of(0)));
            assertThat(cluster.readOrders(tenantName)).isEqualTo(expectedRows);

            store.put(fileName, ByteBuffer.wrap(originalBody)).join();
            client.callAdmin(
                    AdminServiceGrpc.getRetryJobMethod(),
                    JobReference.newBuilder().setJobId(job.getJob().getJobId()).build());
            TestCluster.waitUntil(
                    "the repaired shard is merged",
                    () -> listShardsWithDeltas(client, table).isEmpty());
            assertThat(cluster.readOrders(tenantName)).isEqualTo(expectedRows);
        }
    }

    private static LoadListener collectErrors(Queue<MergepoolException> errors) {
        return new LoadListener() {
            @Override
            public void handleResponse(Response response) {}

            @Override
            public void handleError(Tenant tenant, RequestClass requestClass, MergepoolException error) {
                errors.add(error);
            }
        };
    }

    private static void restartSecondNode(LocalCluster cluster, MergepoolClient client) throws Exception {
        cluster.signalProcess("node-2", Signal.TERM);
        TestCluster.waitUntil(
                "node-2 has exited",
                () -> !cluster.listProcesses(Role.STORAGE_NODE).getLast().isRunning());
        startSecondNode(cluster, client);
    }

    private static void startSecondNode(LocalCluster cluster, MergepoolClient client) throws Exception {
        cluster.startProcess("node-2");
        cluster.awaitReady("node-2");
        TestCluster.waitUntil("node-2 owns shards", () -> countShardsOfSecondNode(client) > 0);
    }

    private static int countShardsOfSecondNode(MergepoolClient client) {
        return fetchNodes(client).stream()
                .filter(node -> node.getNodeName().equals("node-2"))
                .mapToInt(NodeStatus::getOwnedShardCount)
                .sum();
    }

    private static List<JobStatus> listQuarantinedJobs(MergepoolClient client) {
        return fetchNodes(client).stream()
                .flatMap(node -> node.getJobsList().stream())
                .filter(job -> job.getState() == JobStatus.State.QUARANTINED)
                .toList();
    }

    private static List<NodeStatus> fetchNodes(MergepoolClient client) {
        return client.callAdmin(AdminServiceGrpc.getGetGroupStatusMethod(), Empty.getDefaultInstance())
                .getNodesList();
    }

    private static List<Integer> listShardsWithDeltas(MergepoolClient client, TableReference table) {
        return fetchManifests(client, table).stream()
                .filter(manifest -> manifest.getFilesList().stream().anyMatch(file -> file.getKind() == FileKind.DELTA))
                .map(ManifestSummary::getShardIndex)
                .toList();
    }

    private static List<ManifestSummary> fetchManifests(MergepoolClient client, TableReference table) {
        return client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table).getManifestsList();
    }

    private static void setCompactionPaused(MergepoolClient client, String tenantName, boolean isPaused) {
        client.callAdmin(
                AdminServiceGrpc.getUpdateTenantMethod(),
                TenantUpdate.newBuilder()
                        .setTenantName(tenantName)
                        .setIsCompactionPaused(isPaused)
                        .build());
    }
}
