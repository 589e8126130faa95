package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Signal;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class OperatorCommandsTest {
    private final TestCluster cluster;
    private final OrdersModel model = new OrdersModel();
    private final String tenantName;

    OperatorCommandsTest(TestCluster cluster) {
        this.cluster = cluster;
        this.tenantName = cluster.createTenantWithOrders();
        model.applyOperations(cluster, tenantName, 1_000);
    }

    @Test
    void changesOnlyTheGivenPolicyFields() throws IOException {
        cluster.runCommand("tenant", "update", tenantName, "--weight=2.5").requireOutput();
        cluster.runCommand("tenant", "update", tenantName, "--max-slots=3").requireOutput();

        assertThat(cluster.runCommand("tenant", "list", "--format=csv").requireOutput())
                .contains(tenantName + ",2.5,3,0,false");
        assertThat(cluster.runCommand("tenant", "update", tenantName, "--weight=-1")
                        .requireError())
                .contains("weight");
        assertThat(cluster.runCommand("tenant", "create", tenantName).requireError())
                .contains(tenantName, "exists");
    }

    @Test
    void listsAndCancelsJobsOfPausedTenant() throws Exception {
        cluster.runCommand("tenant", "pause-compaction", tenantName).requireOutput();
        cluster.runCommand("pool", "cap", "0", "--duration-seconds=300").requireOutput();
        try {
            TestCluster.waitUntil(
                    "the pool is empty",
                    () -> cluster.fetchRows("pool", "executors").isEmpty());
            cluster.runCommand("tenant", "resume-compaction", tenantName).requireOutput();
            cluster.runCommand("compact", "--tenant", tenantName, "--table=orders")
                    .requireOutput();
            TestCluster.waitUntil("a job is queued", () -> !listJobIds().isEmpty());
            String jobId = listJobIds().getFirst();

            cluster.runCommand("job", "retry", jobId).requireOutput();
            cluster.runCommand("job", "cancel", jobId).requireOutput();

            assertThat(listJobIds()).doesNotContain(jobId);
            assertThat(cluster.runCommand("job", "cancel", "no-such-job").requireError())
                    .contains("no-such-job");
        } finally {
            cluster.runCommand("pool", "cap", "0", "--duration-seconds=0").requireOutput();
        }
        cluster.compactOrders(tenantName);
        assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());
    }

    @Test
    void keepsReservationsAndUsageThroughTheLossOfEveryScheduler() throws Exception {
        cluster.runCommand(
                        "pool",
                        "reserve",
                        "1",
                        "--start=2099-11-11T00:00+08:00",
                        "--duration-seconds=60",
                        "--name=sale")
                .requireOutput();
        cluster.compactOrders(tenantName);
        TestCluster.waitUntil("the usage is stored", () -> sumUsage("written_bytes") > 0);
        long writtenBytes = sumUsage("written_bytes");

        cluster.getLocalCluster().signalProcess("scheduler-1", Signal.KILL);
        cluster.getLocalCluster().awaitExit("scheduler-1", Duration.ofMinutes(1));
        cluster.getLocalCluster().startProcess("scheduler-1");

        assertThat(cluster.runCommand("pool", "reservations", "--format=csv").requireOutput())
                .contains("sale,1,2099-11-10T16:00:00Z,2099-11-10T16:01:00Z");
        assertThat(sumUsage("written_bytes")).isGreaterThanOrEqualTo(writtenBytes);
        assertThat(sumUsage("read_bytes")).isPositive();
        cluster.runCommand("pool", "unreserve", "sale").requireOutput();
        assertThat(cluster.runCommand("pool", "unreserve", "sale").requireError())
                .contains("name=sale");
        assertThat(cluster.runCommand("pool", "reserve", "2", "--duration-seconds=60")
                        .requireError())
                .contains("--max-executors");
        cluster.compactOrders(tenantName);
    }

    private long sumUsage(String columnName) throws IOException {
        String yesterday = LocalDate.now(ZoneOffset.UTC).minusDays(1).toString();
        return cluster
                .fetchRows("pool", "usage", "--tenant", tenantName, "--from", yesterday)
                .findValues(columnName)
                .stream()
                .mapToLong(value -> value.asLong())
                .sum();
    }

    @Test
    void replacesDrainedExecutor() throws Exception {
        LocalCluster processes = cluster.getLocalCluster();
        String executorName =
                cluster.fetchRows("pool", "executors").get(0).get("executor").asText();
        long pid = processes.getProcess(executorName).pid();

        cluster.runCommand("pool", "drain", executorName).requireOutput();

        TestCluster.waitUntil(
                "the executor exits", () -> processes.getProcess(executorName).pid() != pid);
        cluster.compactOrders(tenantName);
        assertThat(cluster.fetchRows("pool", "status").get(0).get("executors").asInt())
                .isEqualTo(1);
    }

    @Test
    void movesEveryShardOffDrainedNode() throws Exception {
        try {
            cluster.runCommand("node", "drain", "node-1").requireOutput();

            assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());
            assertThat(cluster.fetchRows("table", "manifest", "--tenant", tenantName, "--table=orders")
                            .findValuesAsText("owner"))
                    .hasSize(4)
                    .containsOnly("node-2");
            assertThat(cluster.runCommand("node", "list", "--format=csv").requireOutput())
                    .containsPattern("node-1,[^,]+,true,0,");
        } finally {
            cluster.getLocalCluster().signalProcess("node-1", Signal.TERM);
            cluster.getLocalCluster().awaitExit("node-1", Duration.ofMinutes(1));
            cluster.runCommand("cluster", "start").requireOutput();
        }
    }

    @Test
    void verificationNamesMissingFile() throws IOException {
        cluster.compactOrders(tenantName);
        String[] verifyArguments = {"table", "verify", "--tenant", tenantName, "--table=orders"};
        assertThat(cluster.runCommand(verifyArguments).requireOutput()).startsWith("Verified ");
        JsonNode file = cluster.fetchRows("table", "files", "--tenant", tenantName, "--table=orders", "--shard=2")
                .get(0);
        String objectKey = file.get("object_key").asText();

        try (S3ObjectStore store = cluster.openStore()) {
            store.delete(List.of(objectKey)).join();
        }

        CommandResult result = cluster.runCommand(verifyArguments);
        cluster.runSql(tenantName, "DROP TABLE orders");
        assertThat(result.requireError()).contains("Found 1 problems");
        assertThat(result.output()).contains(objectKey);
    }

    private List<String> listJobIds() throws IOException {
        return cluster.fetchRows("job", "list", "--tenant", tenantName).findValuesAsText("job_id");
    }
}
