package io.mergepool.cluster;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StatusServer;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Polls the processes of a local cluster until they are ready. */
final class Readiness {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int HEALTH_TIMEOUT_MILLIS = 3_000;

    private final LocalCluster cluster;
    private final @Nullable SSLSocketFactory socketFactory;
    private final long startNanos = System.nanoTime();

    Readiness(LocalCluster cluster) {
        TlsSettings tls = cluster.getConfiguration().tls();
        this.cluster = cluster;
        this.socketFactory = tls.isEnabled() ? tls.createJdkClientContext().getSocketFactory() : null;
    }

    /** @param restartableNames the servers that are started once more if they exit */
    void awaitServers(List<String> names, Set<String> restartableNames) throws InterruptedException {
        Set<String> restartedNames = new HashSet<>();
        List<String> pendingNames = new ArrayList<>(names);
        while (!pendingNames.isEmpty()) {
            for (String name : pendingNames) {
                ProcessStatus process = cluster.getProcess(name);
                if (process.isRunning()) {
                    continue;
                }
                if (!restartableNames.contains(name) || !restartedNames.add(name)) {
                    throw createError(process, "exited");
                }
                try {
                    cluster.startProcess(name);
                } catch (IOException error) {
                    throw new UncheckedIOException("Cannot start " + name, error);
                }
            }
            ProcessStatus process = cluster.getProcess(pendingNames.getFirst());
            if (isHealthy(process)) {
                pendingNames.removeFirst();
            } else {
                sleepOrTimeOut(process);
            }
        }
    }

    /** Waits until a scheduler is active and has the minimum number of executors. */
    void awaitExecutors() throws InterruptedException {
        try (MergepoolClient client = cluster.connectToPool().withRetryTimeout(START_TIMEOUT)) {
            while (client.callAdmin(PoolAdminServiceGrpc.getGetPoolStatusMethod(), Empty.getDefaultInstance())
                            .getSummary()
                            .getExecutorCount()
                    < cluster.getConfiguration().minExecutorCount()) {
                sleepOrTimeOut(cluster.getProcess(Role.EXECUTOR.createProcessName(1)));
            }
        }
    }

    Optional<ProcessStatus> findActiveScheduler() {
        try (MergepoolClient client = cluster.connectToPool()) {
            return cluster.listProcesses(Role.SCHEDULER).stream()
                    .filter(scheduler -> scheduler.isRunning() && isActive(client, scheduler))
                    .findFirst();
        }
    }

    private static boolean isActive(MergepoolClient client, ProcessStatus scheduler) {
        try {
            client.callServer(
                    Objects.requireNonNull(scheduler.address()),
                    PoolAdminServiceGrpc.getGetPoolStatusMethod(),
                    Empty.getDefaultInstance());
            return true;
        } catch (MergepoolException _) {
            return false;
        }
    }

    private boolean isHealthy(ProcessStatus process) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create(process.statusUrl() + "/health").toURL().openConnection(Proxy.NO_PROXY);
            if (connection instanceof HttpsURLConnection secureConnection) {
                secureConnection.setSSLSocketFactory(socketFactory);
            }
            connection.setConnectTimeout(HEALTH_TIMEOUT_MILLIS);
            connection.setReadTimeout(HEALTH_TIMEOUT_MILLIS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK
                        && connection.getHeaderFieldLong(StatusServer.PROCESS_ID_HEADER, process.pid())
                                == process.pid();
            } finally {
                connection.disconnect();
            }
        } catch (SSLHandshakeException error) {
            if (error.getCause() instanceof CertificateException) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "--tls-certificate must be valid for 127.0.0.1 and trusted through --tls-ca: "
                                + error.getMessage(),
                        error);
            }
            return false;
        } catch (IOException _) {
            return false;
        }
    }

    private void sleepOrTimeOut(ProcessStatus process) throws InterruptedException {
        if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
            throw createError(process, "is not ready after " + START_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_INTERVAL);
    }

    private static MergepoolException createError(ProcessStatus process, String problem) {
        return new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "Process %s %s: %s (see %s)"
                        .formatted(
                                process.name(),
                                problem,
                                Processes.readLastLogLine(process.logFile()),
                                process.logFile()));
    }
}
