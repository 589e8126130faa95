package io.mergepool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Role;
import io.mergepool.common.PrivateFiles;
import io.mergepool.common.TlsSettings;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class TlsClusterTest {
    private static final String KEY_STORE_PASSWORD = "test-password";
    private static final String LISTEN_STATE = "0A";
    private static final int POSTGRES_TLS_REQUEST = 80_877_103;
    private static final int POSTGRES_PROTOCOL_VERSION = 3 << 16;

    @TempDir
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void servesAndMergesWithTlsOnEveryListener() throws Exception {
        TlsSettings tls = createSelfSignedCertificate();
        try (TestCluster cluster = new TestCluster(
                TestCluster.createDirectory("tls"),
                TestCluster.createConfiguration().setTls(tls).build())) {
            LocalCluster processes = cluster.getLocalCluster();
            assertThat(cluster.runCommand("cluster", "start").requireOutput()).contains("grpc+tls://", "https://");
            String tenantName = cluster.createTenantWithOrders();
            OrdersModel model = new OrdersModel();
            model.applyOperations(cluster, tenantName, 2_000);
            cluster.compactOrders(tenantName);
            assertThat(cluster.readOrders(tenantName)).isEqualTo(model.formatCsv());

            List<Integer> postgresPorts = processes.listPostgresUris().stream()
                    .map(uri -> URI.create(uri).getPort())
                    .toList();
            assertThat(postgresPorts).isNotEmpty().allSatisfy(TlsClusterTest::checkPlaintextStartupIsRefused);
            assertThat(processes.listProcesses())
                    .allSatisfy(process -> assertThat(listListeningPorts(process.pid()))
                            .as(process.name())
                            .isNotEmpty()
                            .allSatisfy(port -> completeHandshake(tls, port, postgresPorts.contains(port))));

            Path tokenFile = directory.resolve("token");
            PrivateFiles.writeText(tokenFile, processes.loadTenantToken(tenantName));
            List<String> arguments = List.of(
                    "sql",
                    "SELECT 1",
                    "--retry-seconds=0",
                    "--token-file=" + tokenFile,
                    "--address=" + processes.listAddresses(Role.STORAGE_NODE).getFirst());
            runWithFlag(arguments, "--tls-ca=" + tls.caFile()).requireOutput();
            assertThat(runWithFlag(arguments, "--tls").requireError()).contains("certification path");
            CommandResult.runCommand(arguments.toArray(String[]::new)).requireError();
        }
    }

    private static CommandResult runWithFlag(List<String> arguments, String flag) {
        return CommandResult.runCommand(
                Stream.concat(arguments.stream(), Stream.of(flag)).toArray(String[]::new));
    }

    private static void completeHandshake(TlsSettings tls, int port, boolean isPostgres) throws IOException {
        try (Socket socket = openSocket(port)) {
            if (isPostgres) {
                socket.getOutputStream()
                        .write(ByteBuffer.allocate(8)
                                .putInt(8)
                                .putInt(POSTGRES_TLS_REQUEST)
                                .array());
                assertThat(socket.getInputStream().read()).isEqualTo('S');
            }
            try (SSLSocket tlsSocket = (SSLSocket)
                    tls.createJdkClientContext().getSocketFactory().createSocket(socket, "127.0.0.1", port, true)) {
                tlsSocket.startHandshake();
            }
        }
    }

    private static void checkPlaintextStartupIsRefused(int port) throws IOException {
        byte[] parameters = "user\0shop\0\0".getBytes(UTF_8);
        int length = 8 + parameters.length;
        try (Socket socket = openSocket(port)) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(length)
                            .putInt(length)
                            .putInt(POSTGRES_PROTOCOL_VERSION)
                            .put(parameters)
                            .array());
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("The server requires TLS");
        }
    }

    private static Socket openSocket(int port) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        return socket;
    }

    /** Finds the ports from the kernel, so that a listener that the cluster does not report is checked too. */
    private static List<Integer> listListeningPorts(long pid) throws IOException {
        Set<String> openFiles = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    openFiles.add(Files.readSymbolicLink(descriptor).toString());
                } catch (IOException _) {
                    // The descriptor was closed after the listing.
                }
            }
        }
        List<Integer> ports = new ArrayList<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] fields = line.strip().split("\\s+", -1);
                if (fields[3].equals(LISTEN_STATE) && openFiles.contains("socket:[" + fields[9] + "]")) {
                    ports.add(Integer.parseInt(fields[1].substring(fields[1].indexOf(':') + 1), 16));
                }
            }
        }
        return ports;
    }

    private TlsSettings createSelfSignedCertificate() throws Exception {
        Path keyStoreFile = directory.resolve("keys.p12");
        TestPrograms.runProgram(
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-alias",
                        "server",
                        "-keyalg",
                        "EC",
                        "-groupname",
                        "secp256r1",
                        "-dname",
                        "CN=mergepool-test",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        keyStoreFile.toString(),
                        "-storepass",
                        KEY_STORE_PASSWORD),
                Map.of());
        KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), KEY_STORE_PASSWORD.toCharArray());
        Path certificateFile = writePem(
                "certificate.pem",
                "CERTIFICATE",
                keyStore.getCertificate("server").getEncoded());
        Path keyFile = writePem(
                "key.pem",
                "PRIVATE KEY",
                keyStore.getKey("server", KEY_STORE_PASSWORD.toCharArray()).getEncoded());
        return new TlsSettings(true, certificateFile, keyFile, certificateFile);
    }

    private Path writePem(String fileName, String label, byte[] content) throws IOException {
        return Files.writeString(
                directory.resolve(fileName),
                "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
    }
}
