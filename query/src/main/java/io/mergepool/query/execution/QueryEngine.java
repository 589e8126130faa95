package io.mergepool.query.execution;

import com.google.common.collect.Iterables;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QueryMessage;
import io.mergepool.protocol.QueryNode;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.QueryOptions;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.StartedQuery;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.aggregation.SummaryCache;
import io.mergepool.query.exchange.Mailboxes;
import io.mergepool.query.exchange.QueryLink;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.TaskScheduler;
import io.mergepool.storage.scan.ColumnPageCache;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs plans on the owners of their shards. The node that receives a query is its coordinator: it sends each other owner
 * a fragment, runs one itself and returns the result. Thread-safe.
 */
public final class QueryEngine implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryEngine.class);

    private static final int MAX_BLOCKED_LOOKUP_COUNT = 10_000;

    /** For each tenant. Each holds a thread on every owner, and more would only share the same CPUs. A permit ends with the first batch. */
    private static final int MAX_STARTING_BULK_QUERY_COUNT = 32;

    /** For each tenant. Its further queries run on other threads, so that a burst delays a network thread by a few milliseconds at most. */
    private static final int MAX_NETWORK_THREAD_QUERY_COUNT = 64;

    /** A larger fragment has long keys. */
    private static final int MAX_NETWORK_THREAD_FRAGMENT_BYTES = 4096;

    private static final long DECODED_BYTES_PER_PLAN_BYTE = 16;

    private record Registration(Fragment fragment, @Nullable QueryOptions options, long startNanos) {}

    private final QueryCluster cluster;
    private final MemoryManager memory;
    private final Function<String, Executor> planExecutors;
    /**
     * Runs other nodes' lookups and range scans, and adds threads only for those that block. One read of the log releases
     * many of them at once, and starting a thread for each would delay the thread that applies the log.
     */
    private final ForkJoinPool lookupPool;

    private final TaskScheduler scheduler;
    private final TenantSemaphore bulkQueryPermits = new TenantSemaphore(MAX_STARTING_BULK_QUERY_COUNT);

    private final TenantSemaphore networkThreadPermits = new TenantSemaphore(MAX_NETWORK_THREAD_QUERY_COUNT);

    /** Lookups run outside the scheduler, so only this limits the CPUs that costly ones take. */
    private final TenantSemaphore costlyLookupPermits;

    private final QueryCaches caches;
    private final QueryMetrics metrics;
    private final Map<Long, Registration> registrationsByQueryId = new ConcurrentHashMap<>();
    private final Set<RunningStatement> statements = ConcurrentHashMap.newKeySet();
    private final PeerLinkTracker peerLinks = new PeerLinkTracker();

    /** @param planExecutors by tenant name; gives each fragment from another node a thread that may block */
    public QueryEngine(
            QueryCluster cluster,
            MemoryManager memory,
            ColumnPageCache pageCache,
            Function<String, Executor> planExecutors,
            int threadCount,
            MeterRegistry registry) {
        this.cluster = cluster;
        this.memory = memory;
        this.planExecutors = planExecutors;
        this.lookupPool = TaskScheduler.createPool("lookup", threadCount, MAX_BLOCKED_LOOKUP_COUNT, false);
        this.costlyLookupPermits = new TenantSemaphore(threadCount);
        this.scheduler = new TaskScheduler(threadCount, memory::isHeapNearlyFull);
        this.caches = new QueryCaches(pageCache, new SummaryCache(memory));
        this.metrics = new QueryMetrics(registry, registrationsByQueryId::size);
    }

    /**
     * Blocks until the first batch exists, after which no shard's owner can turn out to be wrong. Cancelling the current
     * gRPC context, or closing the result from any thread, stops the work on all nodes.
     *
     * @throws MergepoolException NOT_OWNER or UNAVAILABLE if the query may be run again
     */
    public BatchIterator executeQuery(PlanNode plan, QueryOptions options) {
        return executeQuery(plan, options, Duration.ZERO);
    }

    /** Like {@link #executeQuery(PlanNode, QueryOptions)} after attempts that used {@code usedTime} of the timeout. */
    public BatchIterator executeQuery(PlanNode plan, QueryOptions options, Duration usedTime) {
        return awaitAttempts(createAttempt(plan, options, usedTime, createTemplate()), plan, options, usedTime);
    }

    /** See {@link io.mergepool.query.QueryRunner#startQuery}. Its result fails as {@link #executeQuery} does. */
    public CompletableFuture<StartedQuery> startQuery(PlanNode plan, QueryOptions options) {
        try {
            QueryAttempt attempt = createAttempt(plan, options, Duration.ZERO, createTemplate());
            StartedQuery query = attempt.withCompletion(() -> awaitAttempts(attempt, plan, options, Duration.ZERO));
            return (attempt.canStartOnNetworkThread()
                            ? claimNetworkThread(attempt.fragment)
                            : Optional.<ScheduledExecutorService>empty())
                    .map(thread -> attempt.startOnNetworkThread(thread).thenApply(_ -> query))
                    .orElseGet(() -> CompletableFuture.completedFuture(query));
        } catch (RuntimeException error) {
            return CompletableFuture.completedFuture(() -> {
                throw error;
            });
        }
    }

    /** Returns the calling thread, if it is a network thread and the tenant has a permit, which ends with {@code fragment}. */
    private Optional<ScheduledExecutorService> claimNetworkThread(Fragment fragment) {
        String tenantName = fragment.message.getTenantName();
        Optional<ScheduledExecutorService> thread =
                cluster.findNetworkThread().filter(_ -> networkThreadPermits.tryAcquirePermit(tenantName));
        if (thread.isPresent()) {
            var _ = fragment.tasks.getOutcome().thenRun(() -> networkThreadPermits.releasePermits(tenantName, 1));
        }
        return thread;
    }

    private static PlanFragment.Builder createTemplate() {
        return PlanFragment.newBuilder().setSplitsRowLimit(true);
    }

    /** Repeats {@code firstAttempt} without an optimization that has failed. */
    private BatchIterator awaitAttempts(
            QueryAttempt firstAttempt, PlanNode plan, QueryOptions options, Duration usedTime) {
        PlanFragment.Builder template = createTemplate();
        for (QueryAttempt attempt = firstAttempt;
                ;
                attempt = createAttempt(plan, options, usedTime, template.clone())) {
            try {
                return attempt.awaitResult();
            } catch (MergepoolException error) {
                if (template.getSplitsRowLimit() && error.getCause() instanceof SortExecutor.ShareExceededException) {
                    template.setSplitsRowLimit(false);
                } else if (error.getReason() == ErrorReason.POSITION_UNAVAILABLE
                        && options.reads() != null
                        && options.reads().hasReads()) {
                    throw new MergepoolException(
                            ErrorCode.RETRY_LATER,
                            ErrorReason.CONFLICT,
                            "The snapshot of the statement is no longer available: " + error.getMessage());
                } else if (!template.getNegotiatesPosition() && error.getReason() == ErrorReason.POSITION_UNAVAILABLE) {
                    template.setNegotiatesPosition(true);
                } else {
                    throw error;
                }
            }
        }
    }

    /** Returns about the number of rows in this node's shards of {@code table}, or 0 if one of them is not open. */
    public long countLocalRows(TableDefinition table) {
        IntFunction<QueryNode> owners = cluster.getOwners(table);
        try {
            return IntStream.range(0, table.shardCount())
                    .filter(shardIndex -> owners.apply(shardIndex).equals(cluster.getLocalNode()))
                    .mapToObj(shardIndex -> ShardId.newBuilder()
                            .setTableId(table.tableId())
                            .setShardIndex(shardIndex)
                            .build())
                    .mapToLong(cluster::countLiveRows)
                    .sum();
        } catch (MergepoolException _) {
            return 0;
        }
    }

    /** Reads metadata only. Fails as {@link #executeQuery} does. */
    public TableStatistics readStatistics(TableDefinition table, QueryOptions options) {
        try (BatchIterator rows = createAttempt(
                        new PlanNode.Scan(
                                table,
                                IntStream.range(0, table.schema().columns().size())
                                        .boxed()
                                        .toList(),
                                Expression.TRUE),
                        options,
                        Duration.ZERO,
                        PlanFragment.newBuilder().setReadsStatistics(true))
                .awaitResult()) {
            return StatisticsRows.readStatistics(rows);
        }
    }

    private QueryAttempt createAttempt(
            PlanNode plan, QueryOptions options, Duration usedTime, PlanFragment.Builder message) {
        long startNanos = System.nanoTime();
        MemoryReservation reservation =
                memory.createReservation(options.tenantName(), MemoryUse.STATEMENT, options.memoryLimitBytes());
        ScanPlans scanPlans = new ScanPlans(reservation);
        PlanCost cost = PlanCost.measurePlan(plan);
        List<TableDefinition> sequenceTables =
                options.reads() == null ? List.of() : options.reads().listSequenceTables();
        List<PlanNode> roots = new ArrayList<>(List.of(plan));
        sequenceTables.forEach(table -> roots.add(createScanOfAllShards(table)));
        options.heldTables().forEach(table -> roots.add(createScanOfAllShards(table)));
        SequencedMap<QueryNode, List<ShardId>> shardsByNode;
        try {
            reservation.reserveBytes(cost.estimateHeapBytes());
            shardsByNode = scanPlans.assignShards(roots, cluster);
            if (!message.getReadsStatistics()) {
                message.setCatalogVersion(cluster.checkNames(scanPlans.getScans()))
                        .setListsTables(Iterables.any(
                                scanPlans.getScans(), scan -> scan.table().listedCatalogVersion() != 0));
            }
        } catch (RuntimeException error) {
            reservation.close();
            metrics.recordQuery(
                    options.tenantName(),
                    System.nanoTime() - startNanos,
                    Optional.of(GrpcErrors.toMergepoolException(error)));
            throw error;
        }
        List<QueryNode> nodes = List.copyOf(shardsByNode.keySet());
        List<List<ShardId>> shards = List.copyOf(shardsByNode.values());
        boolean isBulk = !scanPlans.movesFewRows(plan);
        message.addAllNodes(nodes)
                .addAllShards(shards.getFirst())
                .setTenantName(options.tenantName())
                .setTenantId(options.caller().tenantId())
                .setOnlyCopiesRows(scanPlans.onlyCopiesRows(plan))
                .setMemoryLimitBytes(options.memoryLimitBytes());
        if (nodes.size() > 1 && ScanPlans.hasJoin(plan)) {
            message.putAllOwnersByTableId(scanPlans.listShardOwners(shards));
        }
        if (!sequenceTables.isEmpty()) {
            message.setSequenceCount(shards.stream().mapToInt(List::size).sum());
        }
        message.setListedId(options.queryId())
                .setHoldsSnapshots(!options.heldTables().isEmpty());
        Fragment fragment = registerFragment(
                ThreadLocalRandom.current().nextLong(),
                message.build(),
                shards,
                scanPlans,
                reservation,
                options,
                index -> cluster.getLink(nodes.get(index), isBulk));
        TaskGroup tasks = fragment.tasks;
        boolean readsStatistics = message.getReadsStatistics();
        tasks.setTimeout(
                options.timeout().minus(usedTime),
                () -> createTimeoutError(options.timeout(), usedTime, readsStatistics));
        Context call = Context.current();
        Context.CancellationListener listener =
                _ -> tasks.failGroup(new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the query"));
        call.addListener(listener, Runnable::run);
        var _ = tasks.getOutcome().thenAccept(error -> {
            call.removeListener(listener);
            metrics.recordQuery(options.tenantName(), System.nanoTime() - startNanos, error);
        });
        // Owners check the token only for changes after the attempt's catalog_version, and cancelRevokedQueries finds
        // only registered queries.
        cancelIfRevoked(options.caller(), tasks);
        return new QueryAttempt(
                plan,
                options,
                cluster,
                memory,
                message,
                fragment,
                shards,
                readsStatistics || !(isBulk || cost.isCostly())
                        ? null
                        : isBulk ? bulkQueryPermits : costlyLookupPermits);
    }

    private static PlanNode createScanOfAllShards(TableDefinition table) {
        return new PlanNode.Scan(table, List.of(), Expression.TRUE);
    }

    /** The error is final only if one attempt of the tenant's own query has had the whole timeout. */
    private static MergepoolException createTimeoutError(Duration timeout, Duration usedTime, boolean readsStatistics) {
        if (readsStatistics) {
            return new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The owners of a table did not return its statistics within %d ms".formatted(timeout.toMillis()),
                    new FaultTimeoutException());
        }
        String message = "The query exceeded its timeout of %d ms".formatted(timeout.toMillis());
        return usedTime.isZero()
                ? new MergepoolException(ErrorCode.QUERY_LIMIT_EXCEEDED, message)
                : new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "%s, including %d ms of attempts that failed because a shard was unavailable"
                                .formatted(message, usedTime.toMillis()),
                        new FaultTimeoutException());
    }

    private Fragment registerFragment(
            long queryId,
            PlanFragment message,
            List<List<ShardId>> shards,
            ScanPlans scanPlans,
            MemoryReservation reservation,
            @Nullable QueryOptions options,
            IntFunction<QueryLink> connector) {
        String tenantName = message.getTenantName();

        TaskGroup tasks = new TaskGroup(
                scheduler,
                tenantName,
                cluster.getTenantWeight(tenantName),
                reservation,
                metrics.getCpuRecorder(tenantName));
        Fragment fragment = new Fragment(
                message,
                shards,
                scanPlans,
                cluster,
                caches,
                tasks,
                new Mailboxes(queryId, message.getNodeIndex(), message.getNodesCount(), connector, reservation));
        registrationsByQueryId.put(queryId, new Registration(fragment, options, System.nanoTime()));
        var _ = tasks.getOutcome().thenAccept(error -> {
            registrationsByQueryId.remove(queryId);
            peerLinks.recordFragmentEnd(queryId, error.isPresent());
            fragment.announceEnd(error);
            error.filter(cause -> options == null && cause.getCode() == ErrorCode.INTERNAL)
                    .ifPresent(cause -> LOGGER.error("A query fragment failed", cause));
        });
        reservation.setCancellationHandler(tasks::failGroup);
        return fragment;
    }

    /** Takes a message that arrived on {@code link}. Does not block. */
    public void receiveMessage(QueryMessage message, QueryLink link) {
        Registration registration = registrationsByQueryId.get(message.getQueryId());
        if (message.hasFragment()) {
            startFragment(message.getQueryId(), message.getFragment(), link);
        } else if (registration != null) {
            registration.fragment.receiveMessage(message);
        }
        if (message.hasEnd()) {
            peerLinks.removeQuery(message.getQueryId());
        }
    }

    private void startFragment(long queryId, PlanFragment message, QueryLink coordinatorLink) {
        if (!message.getNodes(message.getNodeIndex()).equals(cluster.getLocalNode())) {
            // The sender meant an earlier process at this address. This one may have a fragment of its own.
            coordinatorLink.sendMessage(Fragment.createFailureMessage(
                    queryId,
                    message.getNodeIndex(),
                    new MergepoolException(ErrorCode.NOT_OWNER, "The shard's owner has restarted")));
            return;
        }
        peerLinks.addFragment(queryId, message.getNodeIndex(), coordinatorLink);
        MemoryReservation reservation =
                memory.createReservation(message.getTenantName(), MemoryUse.STATEMENT, message.getMemoryLimitBytes());
        Fragment fragment = registerFragment(
                queryId,
                message,
                List.of(),
                new ScanPlans(reservation),
                reservation,
                null,
                index -> index == Mailboxes.COORDINATOR
                        ? coordinatorLink
                        : peerLinks.addPeerLink(queryId, cluster.getLink(message.getNodes(index), true)));
        fragment.mailboxes.getLink(Mailboxes.COORDINATOR);
        Executor blockingExecutor =
                message.getOnlyCopiesRows() ? lookupPool : planExecutors.apply(message.getTenantName());
        Optional<? extends Executor> networkThread =
                message.getIsLookup() && message.getSerializedSize() <= MAX_NETWORK_THREAD_FRAGMENT_BYTES
                        ? claimNetworkThread(fragment)
                        : Optional.empty();
        fragment.runAfter(
                fragment.read.startRead(message),
                networkThread.isPresent() ? networkThread.get() : blockingExecutor,
                () -> {
                    memory.awaitHeapHeadroom(DECODED_BYTES_PER_PLAN_BYTE * message.getSerializedSize());
                    PlanNode plan = PlanDecoder.decodePlan(message.getPlan(), cluster::getTable);
                    fragment.tasks
                            .getMemory()
                            .reserveBytes(PlanCost.measurePlan(plan).estimateHeapBytes());
                    if (networkThread.isEmpty() || fragment.tryReadLookupRows(plan)) {
                        fragment.sendResult(plan);
                    } else {
                        fragment.runAfter(
                                CompletableFuture.completedFuture(null),
                                blockingExecutor,
                                () -> fragment.sendResult(plan));
                    }
                });
    }

    /** Fails every query that has used {@code link}, which must refuse further messages already. */
    public void failLink(QueryLink link, MergepoolException error) {
        failQueries(mailboxes -> mailboxes.usesLink(link), error);
        peerLinks.removeCoordinator(link);
        peerLinks.reportFailure(link, error);
    }

    /** Like {@link #failLink} for a node that had no fragment left. Queries that have all its rows continue. */
    public void endLink(QueryLink link, MergepoolException error) {
        failQueries(mailboxes -> mailboxes.usesLink(link) && !mailboxes.hasResponseOver(link), error);
        peerLinks.removeCoordinator(link);
    }

    private void failQueries(Predicate<Mailboxes> isAffected, MergepoolException error) {
        registrationsByQueryId.values().stream()
                .map(Registration::fragment)
                .filter(fragment -> isAffected.test(fragment.mailboxes))
                .forEach(fragment -> fragment.tasks.failGroup(error));
    }

    /** Lists a statement among the running queries until the result is closed. */
    public RunningStatement registerStatement(QueryCaller caller, String sql) {
        return registerStatement(ThreadLocalRandom.current().nextLong(), caller, sql);
    }

    public RunningStatement registerStatement(long statementId, QueryCaller caller, String sql) {
        RunningStatement statement = new RunningStatement(statementId, caller, sql, statements::remove);
        statements.add(statement);
        return statement;
    }

    /** Blocks while the result of {@link #startSelection} is incomplete, which only that of a cancellation is. */
    public QueryList selectQueries(QuerySelection selection) {
        return startSelection(selection).join();
    }

    /**
     * Returns this node's parts of the selected queries and statements, and cancels them if asked. Only a coordinator has the
     * SQL text.
     */
    public CompletableFuture<QueryList> startSelection(QuerySelection selection) {
        QuerySelector selector = new QuerySelector(selection);
        // A statement comes first, because an attempt checks it after registering its fragment.
        statements.forEach(selector::addStatement);
        registrationsByQueryId
                .values()
                .forEach(registration -> selector.addFragment(
                        registration.fragment,
                        registration.options == null ? "" : registration.options.sql(),
                        registration.startNanos));
        return selector.finishSelection();
    }

    /** Fails the queries that this node coordinates for a revoked token. A statement checks its token at each of its steps. */
    public void cancelRevokedQueries() {
        for (Registration registration : registrationsByQueryId.values()) {
            if (registration.options != null) {
                cancelIfRevoked(registration.options.caller(), registration.fragment.tasks);
            }
        }
    }

    private static void cancelIfRevoked(QueryCaller caller, TaskGroup tasks) {
        try {
            caller.checkToken();
        } catch (MergepoolException error) {
            tasks.failGroup(error);
        }
    }

    /** Fails this node's part of the tenant's queries. Their coordinators may not know of the deletion yet. */
    public void cancelQueriesOfDeletedTenant(String tenantName, long tenantId) {
        registrationsByQueryId.values().stream()
                .map(Registration::fragment)
                .filter(fragment -> fragment.message.getTenantName().equals(tenantName)
                        && fragment.message.getTenantId() == tenantId)
                .forEach(fragment -> fragment.tasks.failGroup(new MergepoolException(
                        ErrorCode.UNAUTHENTICATED, "Tenant %s was deleted during the query".formatted(tenantName))));
    }

    /** Returns whether this node coordinates a query, runs a fragment of one, or has links that another node's fragment needs. */
    public boolean hasRunningQueries() {
        return !registrationsByQueryId.isEmpty() || peerLinks.hasQueries();
    }

    /** Like {@link #hasRunningQueries}, but also counts a statement that is sending its result or committing. */
    public boolean hasRunningStatements() {
        return hasRunningQueries() || !statements.isEmpty();
    }

    @Override
    public void close() {
        registrationsByQueryId
                .values()
                .forEach(registration -> registration.fragment.tasks.failGroup(
                        new MergepoolException(ErrorCode.UNAVAILABLE, "The storage node is stopping")));
        lookupPool.shutdown();
        scheduler.close();
    }

    /** The cause of an UNAVAILABLE for a timeout that a fault has used up. A client may send the query again; this node must not. */
    public static final class FaultTimeoutException extends Exception {
        private static final long serialVersionUID = 1;
    }
}
