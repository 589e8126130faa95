package io.mergepool.cli;

import io.grpc.MethodDescriptor;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.PrivateFiles;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that name a local cluster by its data directory, or a remote one by address and token. */
final class ConnectionOptions {
    private static final String TOKEN_VARIABLE = "MERGEPOOL_TOKEN";

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "The local cluster to use.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description = "A storage node of a remote cluster, or a scheduler for 'pool'. Repeat it for failover.")
    private List<String> addresses = new ArrayList<>();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "File with the tenant or admin token. Default with --address: $$" + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(names = "--tls", description = "Connect to --address with TLS.")
    private boolean isTlsEnabled;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "PEM certificates to trust. Implies --tls.")
    private @Nullable Path caFile;

    @Option(
            names = "--retry-seconds",
            paramLabel = "SECONDS",
            description = "How long to repeat a request while the cluster is unavailable. Default: ${DEFAULT-VALUE}.")
    private int retrySeconds = 30;

    /** @param tenantName selects the token of a local cluster; a remote one knows the tenant from the token */
    MergepoolClient connectAsTenant(@Nullable String tenantName) throws IOException {
        // The node ends a statement or load at its query timeout, and probes detect a node that has failed.
        return connectWithTenantToken(tenantName).withResponseTimeout(Duration.ofNanos(Long.MAX_VALUE));
    }

    private MergepoolClient connectWithTenantToken(@Nullable String tenantName) throws IOException {
        LocalCluster cluster = openLocalCluster(Role.STORAGE_NODE);
        if (cluster == null) {
            return connectToRemoteCluster();
        }
        if (tokenFile != null) {
            return configureRetries(cluster.connect(readToken()));
        }
        if (tenantName == null) {
            throw createError("--data-directory needs --tenant NAME");
        }
        return configureRetries(cluster.connect(cluster.loadTenantToken(tenantName)));
    }

    MergepoolClient connectAsAdmin() throws IOException {
        LocalCluster cluster = openLocalCluster(Role.STORAGE_NODE);
        return cluster == null
                ? connectToRemoteCluster()
                : configureRetries(
                        cluster.connect(tokenFile == null ? cluster.getSecrets().adminToken() : readToken()));
    }

    /** Makes one call to the storage nodes' admin service. */
    <Q, R> R callNodes(MethodDescriptor<Q, R> method, Q request) throws IOException {
        try (MergepoolClient client = connectAsAdmin()) {
            return client.callAdmin(method, request);
        }
    }

    /** Makes one call to the active scheduler's admin service. */
    <Q, R> R callPool(MethodDescriptor<Q, R> method, Q request) throws IOException {
        LocalCluster cluster = openLocalCluster(Role.SCHEDULER);
        try (MergepoolClient client =
                cluster == null ? connectToRemoteCluster() : configureRetries(cluster.connectToPool())) {
            return client.callAdmin(method, request);
        }
    }

    /** Stores a new token if the cluster is local. */
    void saveTenantToken(String tenantName, String token) throws IOException {
        if (dataDirectory != null) {
            LocalCluster.open(dataDirectory).saveTenantToken(tenantName, token);
        }
    }

    void deleteTenantToken(String tenantName) throws IOException {
        if (dataDirectory != null) {
            LocalCluster.open(dataDirectory).deleteTenantToken(tenantName);
        }
    }

    /** Returns null for a remote cluster. */
    private @Nullable LocalCluster openLocalCluster(Role requiredRole) throws IOException {
        if ((dataDirectory == null) == addresses.isEmpty()) {
            throw createError("Expected either --data-directory for a local cluster or --address for a remote one");
        }
        if (dataDirectory == null) {
            return null;
        }
        LocalCluster cluster = LocalCluster.open(dataDirectory);
        if (cluster.listProcesses(requiredRole).stream().noneMatch(ProcessStatus::isRunning)) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "No %s is running; run 'mergepool cluster start --data-directory %s'"
                            .formatted(requiredRole.getName(), dataDirectory));
        }
        return cluster;
    }

    private MergepoolClient connectToRemoteCluster() {
        boolean usesTls = isTlsEnabled
                || caFile != null
                || addresses.stream().anyMatch(address -> address.startsWith("grpc+tls://"));
        return configureRetries(MergepoolClient.connect(
                addresses.stream()
                        .map(address -> address.replaceFirst("^grpc(\\+tls|\\+tcp)?://", ""))
                        .toList(),
                readToken(),
                usesTls ? TlsSettings.createForClient(caFile) : TlsSettings.DISABLED));
    }

    private MergepoolClient configureRetries(MergepoolClient client) {
        return client.withRetryTimeout(Duration.ofSeconds(retrySeconds));
    }

    private String readToken() {
        String token = tokenFile == null ? System.getenv(TOKEN_VARIABLE) : PrivateFiles.readText(tokenFile);
        if (token == null || token.isBlank()) {
            throw createError("Expected a token in --token-file or in the environment variable " + TOKEN_VARIABLE);
        }
        return token.strip();
    }

    private static MergepoolException createError(String message) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
