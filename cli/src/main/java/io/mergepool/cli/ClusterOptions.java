package io.mergepool.cli;

import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.Role;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@code cluster start}. An absent flag keeps the stored or default value. */
final class ClusterOptions {
    @Option(names = "--storage-nodes", paramLabel = "COUNT", description = "Default: 3. Can only grow.")
    private @Nullable Integer storageNodeCount;

    @Option(names = "--min-executors", paramLabel = "COUNT", description = "Default: 1.")
    private @Nullable Integer minExecutorCount;

    @Option(names = "--max-executors", paramLabel = "COUNT", description = "Default: 4.")
    private @Nullable Integer maxExecutorCount;

    @Option(names = "--slots-per-executor", paramLabel = "COUNT", description = "Default: 2.")
    private @Nullable Integer slotsPerExecutor;

    @Option(names = "--schedulers", paramLabel = "COUNT", description = "Default: 2. Fixed at the first start.")
    private @Nullable Integer schedulerCount;

    @Option(names = "--blob-servers", paramLabel = "COUNT", description = "Default: 3. Fixed at the first start.")
    private @Nullable Integer blobServerCount;

    @Option(names = "--max-backlog-rows", paramLabel = "COUNT", description = "Each storage node's backlog bound.")
    private @Nullable Long maxBacklogRows;

    @Option(
            names = "--memory-mib",
            paramLabel = "ROLE=MIB",
            description = "Resident memory limit of each process of a role, such as storage_node=4096.")
    private Map<String, Integer> memoryMibByRole = new LinkedHashMap<>();

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "PEM certificate for 127.0.0.1. Enables TLS on every listener.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Unencrypted PKCS#8 PEM key of the certificate.")
    private @Nullable Path keyFile;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "PEM certificates to trust. Default: --tls-certificate.")
    private @Nullable Path caFile;

    @Option(names = "--enable-fault-injection", description = "Accept the test hooks that benchmarks use.")
    private @Nullable Boolean isFaultInjectionEnabled;

    @Option(
            names = "--store-latency",
            paramLabel = "P50,P99",
            converter = StoreLatency.Converter.class,
            description = "Log-normal delay of each blob request, in milliseconds. Needs --enable-fault-injection.")
    private @Nullable StoreLatency storeLatency;

    ClusterConfiguration applyTo(ClusterConfiguration configuration) {
        ClusterConfiguration.Builder builder = configuration.toBuilder();
        // One end of the range moves the other only if that one was not given.
        if (minExecutorCount != null) {
            builder.setMaxExecutorCount(Math.max(minExecutorCount, configuration.maxExecutorCount()));
        }
        if (maxExecutorCount != null) {
            builder.setMinExecutorCount(Math.min(maxExecutorCount, configuration.minExecutorCount()));
        }
        applyIfPresent(storageNodeCount, builder::setStorageNodeCount);
        applyIfPresent(minExecutorCount, builder::setMinExecutorCount);
        applyIfPresent(maxExecutorCount, builder::setMaxExecutorCount);
        applyIfPresent(slotsPerExecutor, builder::setSlotsPerExecutor);
        applyIfPresent(schedulerCount, builder::setSchedulerCount);
        applyIfPresent(blobServerCount, builder::setBlobServerCount);
        applyIfPresent(maxBacklogRows, builder::setMaxBacklogRows);
        applyIfPresent(isFaultInjectionEnabled, builder::setFaultInjectionEnabled);
        applyIfPresent(storeLatency, builder::setStoreLatency);
        memoryMibByRole.forEach((roleName, limitMib) ->
                builder.updateRole(Role.parseName(roleName), settings -> settings.withMemoryMib(limitMib)));
        return builder.setTls(applyTlsFlags(configuration.tls())).build();
    }

    private TlsSettings applyTlsFlags(TlsSettings stored) {
        if (certificateFile == null && keyFile == null) {
            if (caFile == null) {
                return stored;
            }
            if (!stored.isEnabled()) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT, "--tls-ca needs --tls-certificate and --tls-key");
            }
            return new TlsSettings(true, stored.certificateFile(), stored.keyFile(), toAbsolutePath(caFile));
        }
        // A stored --tls-ca that was only the default follows the certificate.
        Path defaultCaFile =
                Objects.equals(stored.caFile(), stored.certificateFile()) ? certificateFile : stored.caFile();
        return new TlsSettings(
                true,
                toAbsolutePath(certificateFile),
                toAbsolutePath(keyFile),
                toAbsolutePath(caFile == null ? defaultCaFile : caFile));
    }

    private static <T> void applyIfPresent(@Nullable T value, Consumer<T> setter) {
        if (value != null) {
            setter.accept(value);
        }
    }

    private static @Nullable Path toAbsolutePath(@Nullable Path file) {
        return file == null ? null : file.toAbsolutePath();
    }
}
