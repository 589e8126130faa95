package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class DurabilityTest {
    private final OrdersModel model = new OrdersModel();

    @Test
    void duckDbFindsSameRowsInInstalledBaseFiles(TestCluster cluster, @TempDir Path directory) throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        model.applyOperations(cluster, tenantName, 6_000);
        cluster.compactOrders(tenantName);
        model.applyOperations(cluster, tenantName, 2_000);
        cluster.compactOrders(tenantName);

        List<String> localFiles = new ArrayList<>();
        try (S3ObjectStore store = cluster.openStore()) {
            for (JsonNode file : cluster.fetchRows("table", "files", "--tenant", tenantName, "--table=orders")) {
                assertThat(file.get("kind").asText()).isEqualTo("base");
                byte[] content = store.get(file.get("object_key").asText())
                        .join()
                        .orElseThrow()
                        .body();
                localFiles.add(Files.write(directory.resolve(localFiles.size() + ".parquet"), content)
                        .toString());
            }
        }

        assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());
        assertThat(TestPrograms.runPythonResource("read_base_files.py", localFiles.toArray(String[]::new)))
                .isEqualTo(model.formatCsv());
    }

    @Test
    void losesNothingWhenStorageNodeDirectoriesAreDeleted(TestCluster cluster) throws Exception {
        LocalCluster processes = cluster.getLocalCluster();
        String tenantName = cluster.createTenantWithOrders();
        model.applyOperations(cluster, tenantName, 6_000);
        cluster.compactOrders(tenantName);
        model.applyOperations(cluster, tenantName, 2_000);

        cluster.runCommand("cluster", "stop").requireOutput();
        try {
            assertThat(processes.listProcesses()).noneMatch(ProcessStatus::isRunning);
            assertThat(cluster.runCommand("node", "list").requireError()).contains("mergepool cluster start");
            for (ProcessStatus node : processes.listProcesses(Role.STORAGE_NODE)) {
                MoreFiles.deleteRecursively(node.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } finally {
            cluster.runCommand("cluster", "start").requireOutput();
        }

        assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());
        model.applyOperations(cluster, tenantName, 1_000);
        cluster.compactOrders(tenantName);
        assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());
    }

    @Test
    void servesAcknowledgedRowsWhileNodeIsKilledAndRestartsOnlyThatNode(TestCluster cluster) throws Exception {
        LocalCluster processes = cluster.getLocalCluster();
        String tenantName = cluster.createTenantWithOrders();
        model.applyOperations(cluster, tenantName, 2_000);
        long survivorPid = processes.getProcess("node-2").pid();

        processes.signalProcess("node-1", Signal.KILL);
        try {
            model.applyOperations(cluster, tenantName, 2_000);
            assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());
        } finally {
            cluster.runCommand("cluster", "start").requireOutput();
        }

        assertThat(processes.getProcess("node-1").isRunning()).isTrue();
        assertThat(processes.getProcess("node-2").pid()).isEqualTo(survivorPid);
    }
}
