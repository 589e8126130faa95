package io.mergepool.node;

import com.google.common.annotations.VisibleForTesting;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.CallerLookup;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.RejectedSecretCounter;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.ThreadScheduling;
import io.mergepool.format.parquet.NativeCompression;
import io.mergepool.frontend.FlightSqlService;
import io.mergepool.frontend.flight.RowCountTickets;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.memory.MemoryManager;
import io.mergepool.node.admin.AdminAuthorization;
import io.mergepool.node.admin.AdminGrpcService;
import io.mergepool.node.admin.TableMaintenance;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogLog;
import io.mergepool.node.catalog.CatalogReconciler;
import io.mergepool.node.catalog.RevocationMonitor;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.node.membership.Membership;
import io.mergepool.node.query.GroupQueryCluster;
import io.mergepool.node.query.GroupQueryRunner;
import io.mergepool.node.query.QueryGrpcService;
import io.mergepool.node.routing.BatchRouter;
import io.mergepool.node.routing.FencedOperations;
import io.mergepool.node.routing.GroupWarehouse;
import io.mergepool.node.routing.LocalShardOwner;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.routing.RemoteShardOwner;
import io.mergepool.node.routing.ShardRouter;
import io.mergepool.node.rpc.CallExecutors;
import io.mergepool.node.rpc.ElasticThreadPool;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.JobGrpcService;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.node.rpc.PeerIdentity;
import io.mergepool.node.rpc.RequestThreads;
import io.mergepool.node.rpc.StoreFailureInterceptor;
import io.mergepool.poolclient.PoolJobQueue;
import io.mergepool.postgres.PostgresServer;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.JobServiceGrpc;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.shard.ShardHostEnvironment;
import io.mergepool.shard.StorageShardHost;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.memtable.RowClusterer;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.RetryingStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One incarnation of a storage node: it connects the shards, the catalog, the pool and the listener. */
final class StorageNode implements Incarnation {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageNode.class);
    static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SHUTDOWN_POLL_INTERVAL = Duration.ofMillis(50);
    static final Duration SHUTDOWN_STEP_TIMEOUT = Duration.ofSeconds(15);

    private final ElasticThreadPool requestPool = new ElasticThreadPool(createThreadFactory("request"));
    private final RequestThreads tenantThreads = new RequestThreads(requestPool::createExecutor);
    private final Executor requestThreads = requestPool.createExecutor();
    private final ElasticThreadPool backgroundPool =
            new ElasticThreadPool(ThreadScheduling.createBackgroundFactory(createThreadFactory("background")));
    private final Executor backgroundThreads = backgroundPool.createExecutor();
    private final ExecutorService workerThreads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors(), createThreadFactory("worker"));
    private final NetworkThreads networkThreads = new NetworkThreads();
    private final ThreadEventLoop shardLoop;
    private final ThreadEventLoop leaderLoop;
    private final ThreadEventLoop controlLoop;
    private final List<ManagedChannel> schedulerChannels;
    private final PoolJobQueue jobQueue;
    private final StorageShardHost host;
    private final RowClusterer rowClusterer;
    private final Catalog catalog;
    private final DeploymentIdLoader deploymentIdLoader;
    private final Peers peers;
    private final Membership membership;
    private final CatalogLog catalogLog;
    private final CatalogReconciler catalogReconciler;
    private final FlightSqlService sql;
    private final GroupWarehouse warehouse;
    private final PeerGrpcService peerService;
    private final QueryEngine queryEngine;
    private final QueryGrpcService queryService;

    private final Server server;
    private final PostgresServer postgres;
    private final Optional<InetSocketAddress> postgresAddress;
    private final String address;
    private volatile boolean isStopping;

    /**
     * @param retentionClock the process's result of {@link RetentionClock#startClock}
     * @param fatalErrorHandler receives a broken invariant, after which the node must not continue
     */
    StorageNode(
            NodeSettings settings,
            ObjectStore store,
            FileCache fileCache,
            CacheEraser cacheEraser,
            LongSupplier retentionClock,
            MemoryManager memory,
            MeterRegistry registry,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        InetSocketAddress bindAddress = resolvePort(settings.listener().getServiceAddress(settings.tls()));
        address = settings.listener().getAdvertisedAddress(bindAddress.getPort());
        String clusterSecret = settings.secrets().clusterSecret();
        GrpcChannels channels = new GrpcChannels(settings.tls(), clusterSecret);
        shardLoop = new ThreadEventLoop("shard-loop", fatalErrorHandler);
        leaderLoop = new ThreadEventLoop("log-leader-loop", fatalErrorHandler);
        controlLoop = new ThreadEventLoop("control-loop", fatalErrorHandler);
        schedulerChannels = settings.schedulerAddresses().stream()
                .map(channels::createChannel)
                .toList();
        CompletableFuture<ShardHost> createdHost = new CompletableFuture<>();
        jobQueue = new PoolJobQueue(
                controlLoop,
                new SplittableRandom(new SecureRandom().nextLong()),
                PoolJobQueue.createEndpoints(schedulerChannels),
                address,
                () -> createdHost.join().getStatus());
        ColumnPageCache pageCache = new ColumnPageCache(memory);
        host = new StorageShardHost(
                ShardHostConfiguration.createDefault(
                                settings.groupName(),
                                settings.nodeName(),
                                address,
                                settings.storeLocation(),
                                settings.backlogBound())
                        .withSweepInterval(settings.sweepInterval())
                        .withLog(LogConfiguration.DEFAULT.withPutsPerSecond(settings.walPutsPerSecond())),
                new ShardHostEnvironment(
                        shardLoop,
                        leaderLoop,
                        this::callLeader,
                        new SplittableRandom(new SecureRandom().nextLong()),
                        store,
                        fileCache,
                        pageCache,
                        workerThreads,
                        backgroundThreads,
                        jobQueue,
                        memory,
                        registry));
        createdHost.complete(host);
        rowClusterer = new RowClusterer(host::listTables, memory);

        deploymentIdLoader = new DeploymentIdLoader(
                new RetryingStore(store, controlLoop, new SplittableRandom()),
                settings.storeLocation().getBucket());
        catalog = new Catalog(settings.groupName(), store, controlLoop);
        catalog.setWriterCheck(host::confirmLease);
        // The bucket distinguishes a copy that was taken while the catalog had members, and so keeps its group_id.
        catalog.addChangeListener(snapshot -> jobQueue.setGroupId("%s/%x"
                .formatted(
                        settings.storeLocation().getBucket(),
                        snapshot.getMessage().getGroupId())));
        catalog.addChangeListener(snapshot -> jobQueue.setTenantPolicies(snapshot.getMessage().getTenantsList().stream()
                .map(CatalogTenant::getPolicy)
                .toList()));
        PeerIdentity identity = new PeerIdentity(host.getNodeId(), host::checkLeaseExists);
        peers = new Peers(
                (peerId, peerAddress) -> new RemoteShardOwner(
                        channels.createBuilder(peerAddress).intercept(identity.createClientInterceptor(peerId)),
                        networkThreads,
                        owner -> FencedOperations.stampRequests(owner, peerId, host.getLeaseStamper())),
                catalog,
                host);
        GroupMember self = GroupMember.newBuilder()
                .setNodeName(settings.nodeName())
                .setNodeId(host.getNodeId())
                .setAddress(address)
                .build();

        catalogLog = new CatalogLog(catalog, host);
        catalogReconciler = new CatalogReconciler(catalog, catalogLog, peers, host);
        membership = new Membership(self, catalog, peers, host, jobQueue::getContact);
        Tenants tenants = new Tenants(catalog, peers, catalogLog, catalogReconciler);
        Tables tables = new Tables(catalog, catalogLog, catalogReconciler, peers);
        tables.reserveSchemas(memory, host);
        LocalShardOwner localOwner = new LocalShardOwner(host);
        ShardRouter router = new ShardRouter(catalog, peers, host.getNodeId(), localOwner, requestThreads);
        queryEngine = new GroupQueryCluster(
                        address,
                        host,
                        catalog,
                        peers,
                        networkThreads,
                        cluster -> new QueryEngine(
                                cluster,
                                memory,
                                pageCache,
                                tenantThreads::getExecutor,
                                Runtime.getRuntime().availableProcessors(),
                                registry))
                .getEngine();
        catalog.addChangeListener(snapshot -> snapshot.getMessage().getTenantsList().stream()
                .filter(CatalogTenant::getIsDeleting)
                .forEach(tenant -> queryEngine.cancelQueriesOfDeletedTenant(
                        tenant.getPolicy().getTenantName(), tenant.getTenantId())));
        queryService = new QueryGrpcService(queryEngine);
        LegacyStatements statements =
                new LegacyStatements(store, BucketLayout.getStatementPrefix(settings.groupName()));
        new StatementSweeper(statements, host, controlLoop, backgroundThreads).scheduleSweep();
        new RetentionEnforcer(
                        catalog,
                        peers,
                        host,
                        catalogLog,
                        store.getHealth(),
                        retentionClock,
                        controlLoop,
                        backgroundThreads)
                .schedulePass();
        catalog.addChangeListener(snapshot -> cacheEraser.handleCatalogChange(snapshot.getMessage()));
        warehouse = new GroupWarehouse(
                catalog,
                tenants,
                tables,
                router,
                new BatchRouter(catalog, host, router, settings.sqlLimits().queryTimeout(), requestThreads),
                host);
        sql = new FlightSqlService(
                warehouse,
                new GroupQueryRunner(queryEngine, catalog, tenantName -> {
                    var _ = catalogLog.refreshTenant(tenantName);
                }),
                statements,
                settings.sqlLimits(),
                memory);
        AdminGrpcService admin = new AdminGrpcService(
                tenants,
                tables,
                new TableMaintenance(router, host, store, memory),
                statements,
                peers,
                host,
                settings.listener().isFaultInjectionEnabled());
        peerService = new PeerGrpcService(
                localOwner,
                host.getSenderFence(),
                host,
                catalog,
                catalogLog,
                membership,
                jobQueue,
                retentionClock,
                networkThreads,
                requestThreads);
        // The last interceptor of a service runs first.
        ServerInterceptor secretCheck = BearerTokens.createServerInterceptor(settings.secrets()::acceptsClusterSecret);
        CallerLookup callers = token -> catalog.getSnapshot()
                .findTenantName(token)
                .or(() -> CallerLookup.fromSecrets(settings.secrets()).findCallerName(token));
        CallExecutors callExecutors =
                new CallExecutors(tenantThreads, networkThreads, catalog::getSnapshot, catalog::getWaiterCount);
        postgresAddress =
                settings.postgresPort().map(port -> settings.listener().getBindAddress(port, settings.tls()));
        postgres = new PostgresServer(
                networkThreads.createServerBootstrap(),
                settings.tls(),
                settings.listener().getMaxConnectionCount(),
                new PostgresServer.Environment(sql.getServices(), callExecutors, callers));
        RevocationMonitor.startMonitoring(
                catalog,
                host.getCatalogs(),
                () -> requestThreads.execute(() -> {
                    queryEngine.cancelRevokedQueries();
                    sql.endRevokedStreams();
                    postgres.closeRevokedConnections();
                }));
        server = callExecutors
                .configureBuilder(GrpcServers.configureBuilder(
                        networkThreads.createServerBuilder(bindAddress), settings.listener(), settings.tls(), callers))
                .intercept(new StoreFailureInterceptor(store.getHealth()))
                .intercept(new RejectedSecretCounter(
                        registry, Set.of(JobServiceGrpc.SERVICE_NAME, PeerServiceGrpc.SERVICE_NAME)))
                .intercept(new RowCountTickets())
                .addService(sql)
                .addService(new AdminAuthorization(settings.secrets(), tenants).protectService(admin, memory))
                .addService(
                        GrpcServers.requireToken(new JobGrpcService(host), settings.secrets()::acceptsClusterSecret))
                .addService(ServerInterceptors.intercept(queryService, identity, secretCheck))
                .addService(ServerInterceptors.intercept(peerService, identity, secretCheck))
                .build();
    }

    @Override
    public void start(boolean isDrained) throws IOException {
        CompletableFuture<Void> warmUp =
                CompletableFuture.runAsync(sql::warmUp, backgroundThreads).thenRun(NativeCompression::loadLibrary);
        server.start();
        if (postgresAddress.isPresent()) {
            postgres.startListening(postgresAddress.get());
        }
        rowClusterer.start();
        Futures.awaitResult(host.start(), STARTUP_TIMEOUT, "create the node lease in the object store");
        Futures.awaitResult(warmUp, STARTUP_TIMEOUT, "load the SQL planner");
        catalog.enableLookups(host::isLeaseRenewed);
        membership.joinGroup(isDrained);
        catalogReconciler.startPasses(controlLoop, backgroundThreads);
        jobQueue.setDeploymentId(
                Futures.awaitResult(deploymentIdLoader.loadId(), STARTUP_TIMEOUT, "read the deployment id"));
        // Joining may have replaced the group id.
        jobQueue.start();

        LOGGER.info("Joined the group: node_id={} address={}", host.getNodeId(), address);
    }

    boolean isReady() {
        return !isStopping && membership.isReady() && !host.getTermination().isDone();
    }

    int getPostgresPort() {
        return postgres.getPort();
    }

    String getAddress() {
        return address;
    }

    @Override
    public boolean isDrained() {
        return membership.hasLeftGroup();
    }

    @Override
    public CompletableFuture<Boolean> getTermination() {
        return host.getTermination();
    }

    @Override
    public void stopGracefully(Duration gracePeriod) throws InterruptedException {
        isStopping = true;
        jobQueue.announceStop();
        long deadlineNanos = System.nanoTime() + gracePeriod.toNanos();
        try {
            awaitHandover(Futures.startOperation(membership::leaveGroup), "hand over the shards", deadlineNanos);
            awaitHandover(host.resignStreams(), "hand over the log streams", deadlineNanos);
            server.shutdown();
            if (!awaitOpenCalls(deadlineNanos)) {
                networkThreads.closeSockets(SHUTDOWN_STEP_TIMEOUT);
            }
            Futures.awaitResult(host.stop(), SHUTDOWN_STEP_TIMEOUT, "end the node lease");
        } catch (MergepoolException error) {
            LOGGER.warn("Stopping without a complete handover: {}", error.getMessage());
        }
    }

    /** After a failure or timeout of {@code handover}, the node keeps serving while statements run, until {@code deadlineNanos}. */
    private void awaitHandover(CompletableFuture<Void> handover, String operation, long deadlineNanos)
            throws InterruptedException {
        try {
            Futures.awaitResult(handover, SHUTDOWN_STEP_TIMEOUT, operation);
        } catch (MergepoolException error) {
            while (handover.state() != Future.State.SUCCESS) {
                if (!queryEngine.hasRunningStatements() || System.nanoTime() - deadlineNanos >= 0) {
                    throw error;
                }
                Thread.sleep(SHUTDOWN_POLL_INTERVAL);
            }
        }
    }

    /** Returns whether all calls have ended. A peer may open a stream until it has seen the shutdown, so each poll ends them. */
    private boolean awaitOpenCalls(long deadlineNanos) throws InterruptedException {
        do {
            peerService.endStreams();
            if (!queryEngine.hasRunningQueries()) {
                queryService.endStreams();
            }
            boolean isPostgresDrained = postgres.drainConnections();
            if (server.awaitTermination(SHUTDOWN_POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                if (isPostgresDrained) {
                    return true;
                }
                Thread.sleep(SHUTDOWN_POLL_INTERVAL);
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        return false;
    }

    @Override
    public void close() {
        membership.close();
        rowClusterer.close();
        // Otherwise the store requests of a failed start would count against the health of the next incarnation.
        var _ = host.abandonLease()
                .completeOnTimeout(true, SHUTDOWN_STEP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        peers.close();
        server.shutdown();
        // Clients see a closed socket as UNAVAILABLE, which they retry, and shutdownNow as CANCELLED.
        networkThreads.closeSockets(SHUTDOWN_STEP_TIMEOUT);
        catalog.close();
        jobQueue.close();
        schedulerChannels.forEach(ManagedChannel::shutdownNow);
        sql.close();
        queryEngine.close();
        shardLoop.close();
        leaderLoop.close();
        controlLoop.close();
        requestPool.close();
        backgroundPool.close();
        workerThreads.shutdown();
    }

    private CompletableFuture<LogResponse> callLeader(String nodeId, String leaderAddress, LogRequest request) {
        return Futures.startOperation(
                () -> peers.getConnection(nodeId, leaderAddress).callLeader(request));
    }

    /** The lease names the node's address before the listener starts, so port 0 is replaced with a free port. */
    private static InetSocketAddress resolvePort(InetSocketAddress address) throws IOException {
        if (address.getPort() != 0) {
            return address;
        }
        try (ServerSocket socket = new ServerSocket(0, 1, address.getAddress())) {
            return new InetSocketAddress(address.getAddress(), socket.getLocalPort());
        }
    }

    private static ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    }

    Catalog getCatalog() {
        return catalog;
    }

    CatalogLog getCatalogLog() {
        return catalogLog;
    }

    GroupWarehouse getWarehouse() {
        return warehouse;
    }

    @VisibleForTesting
    SqlServices getSqlServices() {
        return sql.getServices();
    }
}
