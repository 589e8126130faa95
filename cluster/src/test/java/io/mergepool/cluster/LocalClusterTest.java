package io.mergepool.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.PidFile;
import io.mergepool.common.StatusServer;
import io.mergepool.common.TlsSettings;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests configuration and process control. The cli module's tests run the real roles. */
@SlowTest
class LocalClusterTest {
    private static final ClusterConfiguration DEFAULTS =
            ClusterConfiguration.createBuilder().build();

    @TempDir
    Path directory;

    @Test
    void keepsConfigurationPortsAndSecretsOfExistingDirectory() throws IOException {
        Path pemFile = Files.createFile(directory.resolve("any.pem"));
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        ClusterConfiguration configuration = DEFAULTS.toBuilder()
                .setStorageNodeCount(4)
                .setFaultInjectionEnabled(true)
                .setTls(new TlsSettings(true, pemFile, pemFile, null))
                .updateRole(
                        Role.EXECUTOR,
                        settings -> settings.withCpuIndexes(List.of(0)).addArguments("--flag"))
                .build();

        LocalCluster.configure(directory, configuration);
        LocalCluster reopenedCluster = LocalCluster.open(directory);

        assertThat(reopenedCluster.getConfiguration()).isEqualTo(configuration);
        assertThat(reopenedCluster.getSecrets()).isEqualTo(cluster.getSecrets());
        assertThat(reopenedCluster.listAddresses(Role.STORAGE_NODE))
                .hasSize(4)
                .doesNotHaveDuplicates()
                .containsAll(cluster.listAddresses(Role.STORAGE_NODE));
    }

    @Test
    void changesTlsOnlyWhileStoppedAlsoWithoutTheOldFiles() throws Exception {
        ClusterConfiguration oldConfiguration = createTlsConfiguration("old.pem");
        ClusterConfiguration newConfiguration = createTlsConfiguration("new.pem");
        LocalCluster cluster = LocalCluster.configure(directory, oldConfiguration);
        cluster.setCommandRewriter((_, _) -> List.of("sleep", "120"));
        try {
            cluster.startProcess("node-1");
            assertThatThrownBy(() -> LocalCluster.configure(directory, newConfiguration))
                    .hasMessageContaining("run 'mergepool cluster stop' first");

            Files.delete(directory.resolve("old.pem"));
            LocalCluster.open(directory).stop();
        } finally {
            cluster.kill();
        }

        assertThatThrownBy(() -> LocalCluster.configure(directory, oldConfiguration))
                .hasMessageStartingWith("Cannot read --tls-certificate");
        assertThat(LocalCluster.configure(directory, newConfiguration).getConfiguration())
                .isEqualTo(newConfiguration);
    }

    private ClusterConfiguration createTlsConfiguration(String fileName) throws IOException {
        Path pemFile = Files.createFile(directory.resolve(fileName));
        return DEFAULTS.toBuilder()
                .setTls(new TlsSettings(true, pemFile, pemFile, pemFile))
                .build();
    }

    @Test
    void replacesEarlierProcessThatExitsDuringStart() throws Exception {
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        cluster.setCommandRewriter((_, _) -> List.of("sleep", "120"));
        try {
            cluster.startProcess("blob-1");
            long earlierPid = cluster.getProcess("blob-1").pid();
            cluster.setCommandRewriter((name, _) -> {
                // The start has already seen that blob-1 is running.
                ProcessHandle.of(earlierPid).ifPresent(ProcessHandle::destroyForcibly);
                return name.equals("blob-1")
                        ? List.of("sh", "-c", "echo Second process; exit 1")
                        : List.of("sleep", "120");
            });

            assertThatThrownBy(cluster::start).hasMessageContaining("blob-1 exited: Second process");
        } finally {
            cluster.kill();
        }
    }

    @Test
    void refusesToChangeBlobServerCount() throws IOException {
        LocalCluster.configure(directory, DEFAULTS);

        assertThatThrownBy(() -> LocalCluster.configure(
                        directory, DEFAULTS.toBuilder().setBlobServerCount(5).build()))
                .hasMessageContaining("blob_server count of an existing local cluster from 3 to 5");
    }

    @Test
    void refusesInvalidExecutorRange() {
        assertThatThrownBy(() -> DEFAULTS.toBuilder().setMinExecutorCount(5).build())
                .hasMessage("Expected 0 <= minExecutorCount <= 4: minExecutorCount=5");
    }

    @ParameterizedTest
    @EnumSource(Role.class)
    void keepsHeapAndDirectMemoryWithinResidentLimit(Role role) {
        ClusterConfiguration configuration = DEFAULTS.toBuilder()
                .updateRole(role, settings -> settings.withMemoryMib(2048))
                .build();

        assertThat(JvmOptions.createOptions(configuration, role).stream()
                        .filter(option -> option.startsWith("-Xmx") || option.startsWith("-XX:MaxDirectMemorySize"))
                        .mapToInt(option -> Integer.parseInt(option.replaceAll("\\D", "")))
                        .sum())
                .isBetween(512, 2048 - 256);
    }

    @Test
    void reportsOutputOfProcessThatExitsAtStart() throws IOException {
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        cluster.setCommandRewriter((_, _) -> List.of("sh", "-c", "echo Cannot bind; exit 1"));

        assertThatThrownBy(cluster::start).hasMessageContaining("exited: Cannot bind");
    }

    @Test
    void startsNoProcessWhileAnotherClusterHasOneOfItsPorts() throws IOException {
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        List<String> startedNames = new ArrayList<>();
        cluster.setCommandRewriter((name, _) -> {
            startedNames.add(name);
            return List.of("false");
        });
        int port = GrpcChannels.parseAddress(
                        cluster.listAddresses(Role.STORAGE_NODE).getLast())
                .getPort();

        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(ClusterLayout.HOST))) {
            assertThatThrownBy(cluster::start).hasMessageContaining("Port %d of node-3 is already in use", port);
        }
        assertThat(startedNames).isEmpty();
    }

    @Test
    void ignoresHealthResponseOfAnotherProcess() throws Exception {
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        cluster.setCommandRewriter((_, _) -> List.of("sleep", "120"));
        cluster.startProcess("blob-1");
        ProcessStatus process = cluster.getProcess("blob-1");
        HttpServer server = HttpServer.create(
                new InetSocketAddress(
                        ClusterLayout.HOST, URI.create(process.statusUrl()).getPort()),
                0);
        server.createContext("/health", exchange -> {
            ProcessHandle.of(process.pid()).ifPresent(ProcessHandle::destroyForcibly);
            exchange.getResponseHeaders()
                    .set(
                            StatusServer.PROCESS_ID_HEADER,
                            Long.toString(ProcessHandle.current().pid()));
            StatusServer.sendText(exchange, 200, "text/plain", "ready");
            exchange.close();
        });
        server.start();
        try {
            assertThatThrownBy(() -> cluster.awaitReady("blob-1")).hasMessageContaining("blob-1 exited");
        } finally {
            server.stop(0);
            cluster.kill();
        }
    }

    @Test
    void stopsExecutorWhoseLogWasRotated() throws Exception {
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        Process executor = new ProcessBuilder("sleep", "120").start();
        try {
            PidFile.write(directory.resolve("executors/executor-2.pid"), executor.toHandle());

            cluster.stop();

            assertThat(PidFile.isRunning(executor.toHandle())).isFalse();
        } finally {
            executor.destroyForcibly();
        }
    }

    @Test
    void startsProcessOnceAndStopsItWhilePaused() throws Exception {
        LocalCluster cluster = LocalCluster.configure(directory, DEFAULTS);
        cluster.setCommandRewriter((_, _) -> List.of("sleep", "120"));
        try {
            cluster.startProcess("node-2");
            long pid = cluster.getProcess("node-2").pid();
            cluster.startProcess("node-2");
            assertThat(cluster.listProcesses())
                    .filteredOn(ProcessStatus::isRunning)
                    .extracting(ProcessStatus::pid)
                    .containsExactly(pid);
            cluster.signalProcess("node-2", Signal.STOP);
        } finally {
            LocalCluster.open(directory).stop();
        }

        assertThat(cluster.listProcesses()).noneMatch(ProcessStatus::isRunning);
    }
}
