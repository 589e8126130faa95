package io.mergepool.blobserver;

import com.google.common.net.HostAndPort;
import io.mergepool.blobserver.network.TransferBudget;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.SecurityOptions;
import io.mergepool.common.ShutdownSignal;
import io.mergepool.common.StatusServer;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.ThreadScheduling;
import io.mergepool.common.TlsSettings;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one server of the blob service until SIGTERM. */
@Command(name = "blob-server", description = "Runs one server of the replicated S3-compatible blob service.")
public final class BlobServerCommand implements Callable<Integer> {
    private static final int DEFAULT_REPLICA_COUNT = 3;
    private static final long MAX_DEFAULT_CACHE_BYTES = 256 << 20;

    @Mixin
    private ListenerOptions listener = new ListenerOptions();

    @Mixin
    private SecurityOptions security;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "This server's permanent name.")
    private String name;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Holds the bodies and the Raft log.")
    private Path dataDirectory;

    @Option(
            names = "--peer",
            paramLabel = "NAME=HOST:PORT",
            description = "Replication address of a server. Repeat it for every server, this one included."
                    + " Omit it for a single server.")
    private Map<String, String> peers = new LinkedHashMap<>();

    @Option(names = "--bucket", paramLabel = "NAME", description = "Name of the bucket. Default: ${DEFAULT-VALUE}.")
    private String bucket = "mergepool";

    @Option(
            names = "--replica-count",
            paramLabel = "COUNT",
            description = "Servers that keep each body. Default: 3, or all servers if there are fewer.")
    private @Nullable Integer replicaCount;

    @Option(
            names = "--max-stored-bytes",
            paramLabel = "BYTES",
            description = "Limit of this server's bodies. Default: none.")
    private long maxStoredBytes = BlobServerConfig.SpaceLimits.DEFAULT.maxStoredBytes();

    @Option(
            names = "--min-free-bytes",
            paramLabel = "BYTES",
            description = "Disk space that bodies leave free. Default: ${DEFAULT-VALUE}.")
    private long minFreeBytes = BlobServerConfig.SpaceLimits.DEFAULT.minFreeBytes();

    @Option(
            names = "--cache-bytes",
            paramLabel = "BYTES",
            description =
                    "Direct memory for recently uploaded files. Default: 256 MiB, or less if -XX:MaxDirectMemorySize is below 768 MiB.")
    private @Nullable Long cacheBytes;

    @Option(
            names = "--election-timeout-millis",
            paramLabel = "MILLIS",
            description = "Must exceed a round trip between servers plus an fsync. Default: ${DEFAULT-VALUE}.")
    private long electionTimeoutMillis =
            BlobServerConfig.Timing.DEFAULT.electionTimeout().toMillis();

    // Gains: the latency of a cloud object store on a test machine. Off because it slows every request down. Turn on
    // for benchmarks. See journal/blob-data-path.md.
    @Option(
            names = "--store-latency",
            paramLabel = "P50,P99",
            converter = StoreLatency.Converter.class,
            description = "Log-normal delay of each blob request, in milliseconds. Needs --enable-fault-injection.")
    private StoreLatency storeLatency = StoreLatency.NONE;

    // Gains: a restart while another server is lost. Off because a server on an old disk could then discard
    // acknowledged writes. Turn on for one start, if the lost server cannot be replaced and this disk is known to be
    // current. See journal/blob-recovery.md.
    @Option(
            names = "--trust-data-directory",
            description =
                    "Vote without asking the other servers whether this disk is current, and accept a torn log. Loses data if the disk is old.")
    private boolean isDataDirectoryTrusted;

    @Override
    public Integer call() throws IOException {
        ThreadScheduling.requestShortSlices();
        // Ratis logs every setting, election step and log segment at INFO.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.ratis", "error");
        BlobServerConfig config = createConfig();
        TlsSettings tls = security.getTlsSettings();
        Secrets secrets = security.loadSecrets();
        try (ShutdownSignal signal = ShutdownSignal.install();
                StatusServer status = StatusServer.start(listener, tls);
                BlobServer server =
                        new BlobServer(config, listener, secrets, tls, status.getRegistry(), FileChannel::open)) {

            status.setReadinessCheck(server::isReady);
            CompletableFuture<String> failure = server.getFailure();
            var _ = failure.thenRun(signal::requestShutdown);
            signal.awaitRequest();
            if (failure.isDone()) {
                throw new MergepoolException(ErrorCode.INTERNAL, failure.join());
            }
        }
        return 0;
    }

    BlobServerConfig createConfig() {
        BlobServerConfig.checkSetting(
                storeLatency.equals(StoreLatency.NONE) || listener.isFaultInjectionEnabled(),
                "--store-latency=%s needs --enable-fault-injection".formatted(storeLatency));
        Map<String, HostAndPort> peerAddresses = new HashMap<>();
        peers.forEach((peerName, address) -> peerAddresses.put(peerName, parsePeerAddress(peerName, address)));
        return new BlobServerConfig(
                name,
                dataDirectory,
                bucket,
                peerAddresses,
                replicaCount != null ? replicaCount : Math.clamp(peers.size(), 1, DEFAULT_REPLICA_COUNT),
                storeLatency,
                new BlobServerConfig.SpaceLimits(maxStoredBytes, minFreeBytes),
                cacheBytes != null ? cacheBytes : computeDefaultCacheBytes(),
                BlobServerConfig.Timing.DEFAULT.withElectionTimeout(Duration.ofMillis(electionTimeoutMillis)),
                isDataDirectoryTrusted);
    }

    /** Leaves room for the transfers and for the allocator's fragmentation. */
    private static long computeDefaultCacheBytes() {
        return Math.clamp(
                (PlatformDependent.maxDirectMemory() - TransferBudget.TOTAL_BYTES) * 2 / 3, 0, MAX_DEFAULT_CACHE_BYTES);
    }

    private static HostAndPort parsePeerAddress(String peerName, String address) {
        String message = "Expected NAME=HOST:PORT: --peer=%s=%s".formatted(peerName, address);
        try {
            HostAndPort parsed = HostAndPort.fromString(address);
            BlobServerConfig.checkSetting(parsed.hasPort() && !peerName.isEmpty(), message);
            return parsed;
        } catch (IllegalArgumentException error) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, message, error);
        }
    }
}
