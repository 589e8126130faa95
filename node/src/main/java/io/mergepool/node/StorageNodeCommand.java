package io.mergepool.node;

import io.mergepool.common.ListenerOptions;
import io.mergepool.common.SecurityOptions;
import io.mergepool.common.ShutdownSignal;
import io.mergepool.common.StatusServer;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.ThreadScheduling;
import io.mergepool.frontend.SqlOptions;
import io.mergepool.memory.MemoryManager;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.storage.cache.BlockCache;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.store.StoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The storage node process. If its lease is revoked, for example after a long pause, it joins again with a new one. */
@Command(name = "storage-node", description = "Runs a storage node in the foreground.")
public final class StorageNodeCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageNodeCommand.class);

    @Option(
            names = "--name",
            paramLabel = "NAME",
            required = true,
            description = "The node's name, unique in its group.")
    private String nodeName;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            defaultValue = "default",
            description = "The node group. Default: ${DEFAULT-VALUE}.")
    private String groupName;

    @Option(
            names = "--data-directory",
            paramLabel = "DIRECTORY",
            required = true,
            description = "The directory for cached files. It holds nothing durable.")
    private Path dataDirectory;

    @Option(
            names = "--scheduler",
            required = true,
            paramLabel = "HOST:PORT",
            description = "A scheduler's address. Repeat it for each standby.")
    private List<String> schedulerAddresses;

    @Option(
            names = "--max-backlog-rows",
            paramLabel = "COUNT",
            description = "Refuse writes at this many un-compacted rows. Default: ${DEFAULT-VALUE}.")
    private long maxBacklogRowCount = BacklogBound.DEFAULT_MAX_ROW_COUNT;

    @Option(
            names = "--max-backlog-bytes",
            paramLabel = "BYTES",
            description =
                    "Refuse writes at this heap size of un-compacted rows. Default: two fifths of the heap limit.")
    private long maxBacklogBytes = Runtime.getRuntime().maxMemory() / 5 * 2;

    @Option(
            names = "--max-backlog-files",
            paramLabel = "COUNT",
            description = "Refuse writes at this many delta files and unmerged runs. Default: ${DEFAULT-VALUE}.")
    private long maxBacklogFileCount = BacklogBound.DEFAULT_MAX_FILE_COUNT;

    @Option(
            names = "--cache-bytes",
            paramLabel = "BYTES",
            description =
                    "The size limit of the block cache, which never takes more than four fifths of the free disk space.")
    private long cacheBytes = Long.MAX_VALUE;

    @Option(
            names = "--download-bytes-per-second",
            paramLabel = "BYTES",
            description = "The rate limit of background cache fills. Default: ${DEFAULT-VALUE}.")
    private long downloadBytesPerSecond = 400_000_000;

    @Option(
            names = "--sweep-interval-seconds",
            paramLabel = "SECONDS",
            description = "How often the bucket is listed for objects of fenced writers. Default: ${DEFAULT-VALUE}.")
    private long sweepIntervalSeconds = ShardHostConfiguration.DEFAULT_SWEEP_INTERVAL.toSeconds();

    @Option(
            names = "--wal-puts-per-second",
            paramLabel = "COUNT",
            description =
                    "The sustained PUT rate of a log stream's slots at low load; their copies add as many. A lower one costs write latency and saves requests. Default: ${DEFAULT-VALUE}.")
    private int walPutsPerSecond = LogConfiguration.DEFAULT.putsPerSecond();

    @Option(
            names = "--postgres-port",
            paramLabel = "PORT",
            description = "Port of the PostgreSQL protocol. Default: no such listener.")
    private Optional<Integer> postgresPort = Optional.empty();

    @Mixin
    private ListenerOptions listener;

    @Mixin
    private SecurityOptions security;

    @Mixin
    private SqlOptions sqlOptions;

    @Mixin
    private StoreOptions storeOptions;

    @Option(
            names = "--shutdown-grace-seconds",
            paramLabel = "SECONDS",
            description = "How long open requests may continue after SIGTERM. Default: ${DEFAULT-VALUE}.")
    private int shutdownGraceSeconds = 55;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ThreadScheduling.requestShortSlices();
        NodeSettings settings = new NodeSettings(
                groupName,
                nodeName,
                listener,
                security.getTlsSettings(),
                security.loadSecrets(),
                storeOptions.getLocation(),
                schedulerAddresses,
                new BacklogBound(maxBacklogRowCount, maxBacklogBytes, maxBacklogFileCount),
                Duration.ofSeconds(sweepIntervalSeconds),
                walPutsPerSecond,
                sqlOptions.getLimits(),
                postgresPort);
        try (ShutdownSignal signal = ShutdownSignal.install();
                StatusServer status = StatusServer.start(listener, settings.tls());
                S3ObjectStore store = S3ObjectStore.createForQueries(
                        settings.storeLocation(), settings.secrets(), settings.tls(), status.getRegistry());
                BlockCache fileCache =
                        new BlockCache(store, dataDirectory.resolve("cache"), cacheBytes, downloadBytesPerSecond);
                ThreadEventLoop eraserLoop = new ThreadEventLoop("cache-eraser", StorageNodeCommand::haltProcess)) {
            CacheEraser cacheEraser = new CacheEraser(fileCache, eraserLoop);
            LongSupplier retentionClock = RetentionClock.startClock(System::currentTimeMillis);
            fileCache.registerMetrics(status.getRegistry());
            store.checkAndMonitor(status, signal);
            IncarnationLoop.Factory factory = IncarnationLoop.createFactory(
                    MemoryManager::createForProcess, status.getRegistry(), (memory, registry) -> {
                        fileCache.registerMemory(memory);
                        StorageNode node = new StorageNode(
                                settings,
                                store,
                                fileCache,
                                cacheEraser,
                                retentionClock,
                                memory,
                                registry,
                                StorageNodeCommand::haltProcess);
                        status.setReadinessCheck(node::isReady);
                        return node;
                    });
            new IncarnationLoop(factory, signal.getRequest(), Duration.ofSeconds(shutdownGraceSeconds))
                    .runUntilShutdown(StorageNode.STARTUP_TIMEOUT);
        }
        return 0;
    }

    private static void haltProcess(Throwable error) {
        LOGGER.error("Stopping after an internal error; another node takes over the shards", error);
        Runtime.getRuntime().halt(1);
    }
}
