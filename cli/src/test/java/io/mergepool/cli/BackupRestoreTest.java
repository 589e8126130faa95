package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Follows "Backup and restore" in docs/operations.md, with the commands that it reads from that page. */
@SlowTest
class BackupRestoreTest {
    private static final Path MANUAL_FILE = Path.of("../docs/operations.md");
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(90);

    @Test
    void refusesBackupOverNewerBucketAndRestoresItIntoEmptyOne() throws Exception {
        Process versionCheck = new ProcessBuilder("sh", "-c", "aws --version | grep -q ^aws-cli/2").start();
        assumeTrue(versionCheck.waitFor() == 0, "Needs version 2 of the AWS CLI on PATH");
        List<String> scripts = readManualScripts();
        assertThat(scripts).hasSize(2);
        try (TestCluster cluster = new TestCluster(
                TestCluster.createDirectory("backup"),
                TestCluster.createConfiguration().setStorageNodeCount(1).build())) {
            LocalCluster processes = cluster.getLocalCluster();
            processes.start();
            String tenantName = cluster.createTenantWithOrders();
            insertOrders(cluster, tenantName, 1, 2, 3, 4);
            cluster.compactOrders(tenantName);
            insertOrders(cluster, tenantName, 5, 6);
            String expectedOrders = cluster.readOrders(tenantName);
            stopRoles(processes, Signal.TERM, Role.STORAGE_NODE);
            runScript(processes, scripts.getFirst());

            processes.start();
            insertOrders(cluster, tenantName, 7, 8);
            stopRoles(processes, Signal.TERM, Role.STORAGE_NODE, Role.SCHEDULER, Role.EXECUTOR);
            runScript(processes, "aws s3 cp --recursive --checksum-algorithm CRC32C BACKUP_DIRECTORY s3://BUCKET");
            ProcessStatus node = processes.listProcesses(Role.STORAGE_NODE).getFirst();
            processes.startProcess(node.name());
            assertThat(processes.awaitExit(node.name(), EXIT_TIMEOUT)).isTrue();
            assertThat(node.logFile()).content().contains("restore it into an empty bucket");

            runScript(processes, scripts.getLast());
            processes.start();
            cluster.runCommand("table", "verify", "--tenant", tenantName, "--table=orders")
                    .requireOutput();
            assertThat(cluster.readOrders(tenantName)).isEqualTo(expectedOrders);

            insertOrders(cluster, tenantName, 9, 10);
            stopRoles(processes, Signal.KILL, Role.STORAGE_NODE);
            processes.start();
            assertThat(cluster.runSql(tenantName, "SELECT order_id FROM orders ORDER BY order_id"))
                    .isEqualTo("order_id\n1\n2\n3\n4\n5\n6\n9\n10\n");
        }
    }

    private static List<String> readManualScripts() throws Exception {
        String section = Files.readString(MANUAL_FILE)
                .split("\n## Backup and restore\n", 2)[1]
                .split("\n## ", 2)[0];
        return SHELL_BLOCK
                .matcher(section)
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    private static void insertOrders(TestCluster cluster, String tenantName, int... orderIds) {
        for (int orderId : orderIds) {
            cluster.runSql(tenantName, "INSERT INTO orders VALUES ('2026-01-01', %d, 'paid', 1.50)".formatted(orderId));
        }
    }

    private static void stopRoles(LocalCluster processes, Signal signal, Role... roles) throws Exception {
        for (Role role : roles) {
            for (ProcessStatus process : processes.listProcesses(role)) {
                processes.signalProcess(process.name(), signal);
                assertThat(processes.awaitExit(process.name(), EXIT_TIMEOUT)).isTrue();
            }
        }
    }

    /** The CLI gets configuration files of its own, because the manual changes a setting. */
    private static void runScript(LocalCluster processes, String script) throws Exception {
        Path directory = processes.getDataDirectory();
        TestPrograms.runProgram(
                List.of(
                        "sh",
                        "-ec",
                        script.replace("BUCKET", "mergepool").replace("BACKUP_DIRECTORY", "\"$BACKUP_DIRECTORY\"")),
                Map.of(
                        "BACKUP_DIRECTORY", directory.resolve("backup").toString(),
                        "AWS_ENDPOINT_URL", processes.listStoreEndpoints().getFirst(),
                        "AWS_ACCESS_KEY_ID", processes.getSecrets().s3AccessKey(),
                        "AWS_SECRET_ACCESS_KEY", processes.getSecrets().s3SecretKey(),
                        "AWS_DEFAULT_REGION", "us-east-1",
                        "AWS_EC2_METADATA_DISABLED", "true",
                        "AWS_CONFIG_FILE", directory.resolve("aws-config").toString(),
                        "AWS_SHARED_CREDENTIALS_FILE",
                                directory.resolve("aws-credentials").toString()));
    }
}
