package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server from PATH on a loopback port, which trusts the user "acme". */
final class ReferencePostgres implements AutoCloseable {
    private static final int NOBODY_ID = 65_534;

    private final Path directory;
    private final boolean isRoot;
    private final int port;

    /** Skips the test if PostgreSQL is not installed. */
    ReferencePostgres() throws IOException, InterruptedException {
        assumeTrue(
                Splitter.on(File.pathSeparatorChar)
                        .splitToStream(System.getenv("PATH"))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "initdb"))),
                "Needs PostgreSQL's initdb and pg_ctl on PATH");
        directory = Files.createTempDirectory("mergepool-postgres-");
        isRoot = Files.getAttribute(directory, "unix:uid").equals(0);
        if (isRoot) {
            Files.setAttribute(directory, "unix:uid", NOBODY_ID);
        }
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        runServerProgram("initdb", "-U", "acme", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync");
        runServerProgram("pg_ctl", "start", "-t", "300", "-l", "log", "-o", "-h 127.0.0.1 -k '' -F -p " + port);
    }

    int getPort() {
        return port;
    }

    /** PostgreSQL refuses to run as root. */
    private void runServerProgram(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                isRoot
                        ? List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups")
                        : List.of());
        command.addAll(List.of(arguments));
        command.addAll(List.of("-D", "data"));
        runProgram(new ProcessBuilder(command).directory(directory.toFile()));
    }

    static void runProgram(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor())
                .as("exit code of %s: %s", builder.command(), output)
                .isZero();
    }

    @Override
    public void close() throws IOException, InterruptedException {
        runServerProgram("pg_ctl", "stop", "-m", "immediate");
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
