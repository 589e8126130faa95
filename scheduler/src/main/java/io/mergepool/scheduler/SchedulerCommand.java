package io.mergepool.scheduler;

import io.mergepool.common.CallerLookup;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.RejectedSecretCounter;
import io.mergepool.common.Secrets;
import io.mergepool.common.SecurityOptions;
import io.mergepool.common.ShutdownSignal;
import io.mergepool.common.StatusServer;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.scheduler.autoscale.CpuWaitMonitor;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.scheduler.autoscale.KubernetesProvider;
import io.mergepool.scheduler.autoscale.LocalProcessProvider;
import io.mergepool.scheduler.records.PoolRecords;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.store.StoreOptions;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The scheduler role. */
@Command(name = "scheduler", description = "Runs a scheduler, which shares the executors' slots among tenants.")
public final class SchedulerCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchedulerCommand.class);
    private static final Duration SHUTDOWN_STEP_TIMEOUT = Duration.ofSeconds(2);

    /** Every peer connects at once after a restart. */
    private static final int ACCEPT_BACKLOG = 4096;

    @Mixin
    private ListenerOptions listener;

    @Mixin
    private SecurityOptions security;

    @Mixin
    private StoreOptions storeOptions;

    @Option(names = "--name", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
    private String name = "scheduler";

    @Option(names = "--min-executors", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    private int minExecutorCount = 1;

    @Option(names = "--max-executors", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    private int maxExecutorCount = 1000;

    @Option(
            names = "--slots-per-executor",
            paramLabel = "COUNT",
            description = "Converts needed slots into the desired executor count. Default: ${DEFAULT-VALUE}.")
    private int slotsPerExecutor = 8;

    @Option(
            names = "--scale-down-delay-seconds",
            paramLabel = "SECONDS",
            description = "The pool shrinks to the largest size needed in this period. Default: ${DEFAULT-VALUE}.")
    private long scaleDownDelaySeconds = SchedulerConfig.DEFAULT_SCALE_DOWN_DELAY.toSeconds();

    @Option(
            names = "--preemption-delay-seconds",
            paramLabel = "SECONDS",
            description = "The longest that a tenant waits below its share before jobs are preempted for it."
                    + " Default: ${DEFAULT-VALUE}.")
    private long preemptionDelaySeconds = SchedulerConfig.DEFAULT_PREEMPTION_DELAY.toSeconds();

    @Option(
            names = "--max-queued-jobs",
            paramLabel = "COUNT",
            description = "Per tenant, unless the tenant has its own limit. Default: ${DEFAULT-VALUE}.")
    private int defaultMaxQueuedJobCount = SchedulerConfig.DEFAULT_MAX_QUEUED_JOB_COUNT;

    @Option(
            names = "--executor-command-file",
            paramLabel = "FILE",
            description = "Run executors on this machine with the command in FILE: one argument a line, with {name}"
                    + " for the executor's name. Default: an outside controller follows the desired-count metric.")
    private @Nullable Path executorCommandFile;

    @Option(
            names = "--executor-directory",
            paramLabel = "DIRECTORY",
            description = "For the process ids and logs of those executors.")
    private @Nullable Path executorDirectory;

    @Option(
            names = "--executor-pod-template",
            paramLabel = "NAME",
            description = "Run executors as Kubernetes Pods of this PodTemplate, in the scheduler's namespace.")
    private @Nullable String podTemplateName;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SchedulerConfig config = new SchedulerConfig(
                Duration.ofSeconds(preemptionDelaySeconds),
                defaultMaxQueuedJobCount,
                minExecutorCount,
                maxExecutorCount,
                slotsPerExecutor,
                Duration.ofSeconds(scaleDownDelaySeconds));
        Secrets secrets = security.loadSecrets();
        TlsSettings tls = security.getTlsSettings();
        AtomicBoolean hasFailed = new AtomicBoolean();
        try (ShutdownSignal shutdown = ShutdownSignal.install();
                ExecutorProvider provider = createProvider();
                StatusServer statusServer = StatusServer.start(listener, tls);
                S3ObjectStore store =
                        new S3ObjectStore(storeOptions.getLocation(), secrets, tls, statusServer.getRegistry());
                ThreadEventLoop leaseLoop = createLoop("leadership", hasFailed, shutdown);
                ThreadEventLoop loop = createLoop("scheduler", hasFailed, shutdown);
                PoolRecords records = new PoolRecords(store, loop, maxExecutorCount);
                SchedulerServer server = SchedulerServer.start(
                        name,
                        loop,
                        config,
                        provider,
                        GrpcServers.createBuilder(listener, tls, CallerLookup.fromSecrets(secrets))
                                .withOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                                .addService(GrpcServers.requireToken(records, secrets::acceptsAdminToken))
                                .intercept(new RejectedSecretCounter(
                                        statusServer.getRegistry(), Set.of(PoolServiceGrpc.SERVICE_NAME))),
                        tls,
                        secrets)) {
            store.checkAndMonitor(statusServer, shutdown);
            String address = listener.getAdvertisedAddress(server.getPort());
            LeaderElection election = new LeaderElection(
                    new RetryingStore(store, leaseLoop, new SplittableRandom()),
                    leaseLoop,
                    address,
                    server::getAssignmentCount,
                    server::setActive,
                    server::setLeaderAddress);
            server.setLeaderExitListener(
                    leaderAddress -> leaseLoop.execute(() -> election.handleLeaderExit(leaderAddress)));
            server.publishStatus(
                    statusServer,
                    "%s://%s/dashboard"
                            .formatted(
                                    tls.isEnabled() ? "https" : "http",
                                    listener.getAdvertisedAddress(statusServer.getPort())),
                    secrets);
            server.setStoreFailureSupplier(store.getHealth()::findAnyFailure);
            server.setTermListener(records::setTerm);
            records.start();
            leaseLoop.execute(election::start);
            statusServer.setReadinessCheck(() -> !shutdown.isRequested());
            LOGGER.info("Scheduler {} listens on {}, statusPort={}", name, address, statusServer.getPort());
            shutdown.awaitRequest();
            awaitShutdownStep(
                    CompletableFuture.completedFuture(election).thenComposeAsync(LeaderElection::resign, leaseLoop),
                    "Cannot release the leadership lease, so it will expire");
            awaitShutdownStep(records.flushUsage(), "Cannot store the latest usage");
        }
        return hasFailed.get() ? 1 : 0;
    }

    private ExecutorProvider createProvider() throws IOException {
        if (executorCommandFile == null && executorDirectory == null) {
            return podTemplateName == null ? ExecutorProvider.EXTERNAL : new KubernetesProvider(podTemplateName);
        }
        if (executorCommandFile == null || executorDirectory == null || podTemplateName != null) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Set both --executor-command-file and --executor-directory, or --executor-pod-template, or none");
        }
        return new LocalProcessProvider(
                Files.readAllLines(executorCommandFile),
                executorDirectory,
                System::nanoTime,
                new CpuWaitMonitor(Path.of("/proc"))::takeWaitNanos);
    }

    /** After an unexpected error the state is suspect. The process exits, and the standby rebuilds it from the peers. */
    private static ThreadEventLoop createLoop(String threadName, AtomicBoolean hasFailed, ShutdownSignal shutdown) {
        return new ThreadEventLoop(threadName, error -> {
            LOGGER.error("Exiting after an unexpected error", error);
            hasFailed.set(true);
            shutdown.requestShutdown();
        });
    }

    private static void awaitShutdownStep(CompletableFuture<Void> step, String failureMessage)
            throws InterruptedException {
        try {
            step.get(SHUTDOWN_STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException error) {
            LOGGER.warn("{}: cause={}", failureMessage, error.toString());
        }
    }
}
