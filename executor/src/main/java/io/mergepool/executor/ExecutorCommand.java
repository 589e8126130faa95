package io.mergepool.executor;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.ManagedChannel;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.Secrets;
import io.mergepool.common.SecurityOptions;
import io.mergepool.common.ShutdownSignal;
import io.mergepool.common.StatusServer;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.poolclient.ExecutorLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The executor role. */
@Command(
        name = "executor",
        description = "Runs an executor, which merges files for any storage node. SIGTERM drains it.")
public final class ExecutorCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExecutorCommand.class);
    private static final int MAX_SLOT_COUNT = 1024;
    private static final long BYTES_PER_SLOT = 512L << 20;
    private static final long BYTES_PER_OVERLAPPED_JOB = 96L << 20;
    private static final int MAX_OVERLAPPED_JOBS_PER_SLOT = 4;

    /** Within the 30 s that Kubernetes allows after SIGTERM by default. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(28);

    @Mixin
    private ListenerOptions listener;

    @Mixin
    private SecurityOptions security;

    @Option(names = "--name", paramLabel = "NAME", description = "Unique in the pool. Default: a random name.")
    private String name = "executor-" + UUID.randomUUID().toString().substring(0, 13);

    @Option(
            names = "--slots",
            paramLabel = "COUNT",
            description =
                    "Cores to keep busy. Each takes 512 MiB of heap for a long merge, and 96 MiB for each of up to four short ones. Default: one for each core and 704 MiB.")
    private int slotCount = Math.clamp(
            Runtime.getRuntime().maxMemory() / (BYTES_PER_SLOT + 2 * BYTES_PER_OVERLAPPED_JOB),
            1,
            Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--scheduler",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Repeat it for the active scheduler and each standby.")
    private List<String> schedulerAddresses;

    @Option(
            names = "--spill-directory",
            paramLabel = "DIRECTORY",
            description = "For the temporary files of merges that exceed a slot's memory. Default: ${DEFAULT-VALUE}.")
    private Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--warmup-millis",
            paramLabel = "MILLIS",
            description = "Time spent merging sample data before taking jobs, so that the first ones run compiled code."
                    + " Default: ${DEFAULT-VALUE}.")
    private long warmupMillis = 1500;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(
                slotCount >= 1 && slotCount <= MAX_SLOT_COUNT,
                "Expected 1 <= --slots <= %s: --slots=%s",
                MAX_SLOT_COUNT,
                slotCount);
        if (Runtime.getRuntime().maxMemory() < slotCount * BYTES_PER_SLOT) {
            LOGGER.warn(
                    "Large merges may run out of memory: maxHeapMiB={}, slotCount={}, and a slot can use 512 MiB",
                    Runtime.getRuntime().maxMemory() >> 20,
                    slotCount);
        }
        int maxOverlappedJobCount = Math.clamp(
                (Runtime.getRuntime().maxMemory() - slotCount * BYTES_PER_SLOT) / BYTES_PER_OVERLAPPED_JOB,
                0,
                MAX_OVERLAPPED_JOBS_PER_SLOT * slotCount);
        Files.createDirectories(spillDirectory);
        Secrets secrets = loadSecrets();
        TlsSettings tls = security.getTlsSettings();
        GrpcChannels channelFactory = new GrpcChannels(tls, secrets.clusterSecret());
        List<ManagedChannel> schedulerChannels = schedulerAddresses.stream()
                .map(address ->
                        channelFactory.createBuilder(address).directExecutor().build())
                .toList();
        AtomicBoolean hasFailed = new AtomicBoolean();
        try (ShutdownSignal shutdown = ShutdownSignal.install();
                StatusServer statusServer = StatusServer.start(listener, tls);
                StoreCache stores = new StoreCache(secrets, tls, statusServer.getRegistry());
                StoreMergeRunner runner = new StoreMergeRunner(stores::getStore, spillDirectory);
                GrpcJobOwners owners = new GrpcJobOwners(channelFactory);
                ThreadEventLoop loop = new ThreadEventLoop("executor", error -> {
                    LOGGER.error("Exiting after an unexpected error", error);
                    hasFailed.set(true);
                    shutdown.requestShutdown();
                })) {

            SampleMerges.warmUp(spillDirectory, Duration.ofMillis(warmupMillis));
            ExecutorMetrics metrics = new ExecutorMetrics(statusServer.getRegistry());
            ExecutorWorker worker = new ExecutorWorker(
                    loop,
                    new SplittableRandom(),
                    ExecutorLink.createEndpoints(schedulerChannels),
                    name,
                    slotCount,
                    maxOverlappedJobCount,
                    address -> metrics.instrumentOwner(owners.getOwner(address)),
                    runner);
            metrics.registerSlots(slotCount, worker);
            // The scheduler's drain has the same timeout as that of SIGTERM.
            var _ = worker.getDrainStart().thenRun(shutdown::requestShutdown);
            worker.start();
            statusServer.setReadinessCheck(() -> !shutdown.isRequested());
            LOGGER.info(
                    "Executor {} started: slotCount={}, maxOverlappedJobCount={}, statusPort={}",
                    name,
                    slotCount,
                    maxOverlappedJobCount,
                    statusServer.getPort());
            shutdown.awaitRequest();
            boolean isDrained = drainWorker(worker);
            closeChannels(schedulerChannels);
            return isDrained && !hasFailed.get() ? 0 : 1;
        }
    }

    private Secrets loadSecrets() {
        Secrets secrets = Secrets.loadForExecutor(security.getSecretsFile());
        if (!secrets.adminToken().isEmpty()) {
            LOGGER.warn(
                    "--secrets-file={} has admin_token, which an executor does not need; see 'mergepool secrets export-executor'",
                    security.getSecretsFile());
        }
        return secrets.omitAdminToken();
    }

    private boolean drainWorker(ExecutorWorker worker) throws InterruptedException {
        worker.drain();
        try {
            worker.getTermination().get(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            LOGGER.info("Executor {} drained", name);
            return true;
        } catch (ExecutionException | TimeoutException _) {
            LOGGER.warn(
                    "Executor {} did not drain in {}: busySlotCount={}",
                    name,
                    DRAIN_TIMEOUT,
                    worker.getBusySlotCount());
            return false;
        }
    }

    /** Lets the last updates reach the scheduler. */
    private static void closeChannels(List<ManagedChannel> channels) throws InterruptedException {
        for (ManagedChannel channel : channels) {
            if (!channel.shutdown().awaitTermination(500, TimeUnit.MILLISECONDS)) {
                channel.shutdownNow();
            }
        }
    }
}
