package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.common.Secrets;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class SecretRotationTest {
    private final OrdersModel model = new OrdersModel();

    @Test
    void servesAndMergesWhileProcessesAreOneStepApart() throws Exception {
        Path directory = TestCluster.createDirectory("rotation");
        Path secretsFile = directory.resolve("secrets.json");
        try (TestCluster cluster =
                new TestCluster(directory, TestCluster.createConfiguration().build())) {
            LocalCluster processes = cluster.getLocalCluster();
            cluster.runCommand("cluster", "start").requireOutput();
            String tenantName = cluster.createTenantWithOrders();
            Secrets original = processes.getSecrets();

            for (String step : List.of("add", "swap", "remove")) {
                CommandResult.runCommand("secrets", "rotate", secretsFile.toString(), step)
                        .requireOutput();
                // This writes the executors' file again.
                LocalCluster.configure(directory, processes.getConfiguration());
                restartProcess(processes, processes.getProcess("node-1"));

                model.applyOperations(cluster, tenantName, 500);
                cluster.compactOrders(tenantName);
                assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());

                for (ProcessStatus process : processes.listProcesses()) {
                    if (!process.name().equals("node-1")) {
                        restartProcess(processes, process);
                    }
                }
            }

            Secrets rotated = Secrets.load(secretsFile);
            assertThat(rotated.acceptsClusterSecret(original.clusterSecret())).isFalse();
            assertThat(cluster.fetchRows("node", "list")).hasSize(2);
            original.save(secretsFile);
            assertThat(cluster.runCommand("node", "list").requireError()).containsIgnoringCase("token");
        }
    }

    /** Follows the procedure of docs/operations.md. */
    @Test
    void exportsExecutorSecretsAfterEachStepOnceEarlierFileIsDeleted(@TempDir Path directory) throws Exception {
        String secretsFile = directory.resolve("secrets.json").toString();
        Path executorFile = directory.resolve("executor-secrets.json");
        String[] exportArguments = {"secrets", "export-executor", secretsFile, executorFile.toString()};
        CommandResult.runCommand("secrets", "generate", secretsFile).requireOutput();
        CommandResult.runCommand(exportArguments).requireOutput();

        for (String step : List.of("add", "swap", "remove")) {
            CommandResult.runCommand("secrets", "rotate", secretsFile, step).requireOutput();
            assertThat(CommandResult.runCommand(exportArguments).requireError()).contains("already exists");
            Files.delete(executorFile);
            CommandResult.runCommand(exportArguments).requireOutput();

            assertThat(Secrets.loadForExecutor(executorFile).clusterSecret())
                    .isEqualTo(Secrets.load(Path.of(secretsFile)).clusterSecret());
        }
    }

    /** The scheduler replaces an executor by itself. */
    private static void restartProcess(LocalCluster processes, ProcessStatus process) throws Exception {
        processes.signalProcess(process.name(), Signal.TERM);
        assertThat(processes.awaitExit(process.name(), Duration.ofMinutes(2))).isTrue();
        if (process.role() != Role.EXECUTOR) {
            processes.startProcess(process.name());
            processes.awaitReady(process.name());
        }
    }
}
