package io.mergepool.bench.load;

import com.google.common.collect.Lists;
import io.mergepool.bench.check.CheckResult;
import io.mergepool.bench.check.HistoryChecker;
import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.QuerySpecification;
import io.mergepool.bench.workload.RequestClass;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.bench.workload.Workload;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.TableReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Offers a workload's open-loop load through the public protocol and checks the answers. Call {@link #createTables},
 * {@link #preloadTables}, {@link #startLoad}, {@link #awaitRequests} and {@link #checkAnswers} in this order, from one
 * thread.
 */
public final class LoadGenerator implements AutoCloseable {
    static final Duration UNLIMITED_RETRY_TIMEOUT = Duration.ofDays(365);
    /** For a request of the preload or the final comparison. */
    static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    private static final int MAX_PRELOAD_BATCH_ROWS = 20_000;
    private static final int MAX_PRELOAD_BATCH_BYTES = 4 << 20;
    private static final int PRELOAD_PARALLELISM = 32;
    private static final int MAX_SCAN_PARALLELISM = 24;
    /** Further writers run on virtual threads. */
    private static final int MAX_WRITER_THREAD_COUNT = 1024;

    private static final int FINAL_SCAN_ROWS = 250_000;

    private final Workload workload;
    private final LoadOptions options;
    private final MergepoolClient adminClient;
    private final List<Tenant> tenants;
    private final List<TenantLoad> loads = Collections.synchronizedList(new ArrayList<>());
    private final CheckResult checkResult = new CheckResult();
    private @Nullable LoadContext context;

    /** @param adminClient has the admin token; the caller closes it */
    public LoadGenerator(Workload workload, LoadOptions options, MergepoolClient adminClient) {
        this.workload = workload;
        this.options = options;
        this.adminClient = adminClient;
        this.tenants = Tenant.listTenants(workload, options.tenantNamePrefix());
    }

    public List<Tenant> listTenants() {
        return tenants;
    }

    public List<TableReference> listTables() {
        return tenants.stream()
                .map(tenant -> TableReference.newBuilder()
                        .setTenantName(tenant.name())
                        .setTableName(tenant.getTable().name())
                        .build())
                .toList();
    }

    /** Returns the rows that the operations generated so far leave in the table of the tenant at {@code tenantIndex}. */
    public long countLiveRows(int tenantIndex) {
        return loads.get(tenantIndex).writerKeys().stream()
                .mapToLong(WriterKeys::getLiveKeyCount)
                .sum();
    }

    /** Creates the tenants and their tables in the workload's order, so that placement is reproducible. */
    public void createTables() {
        tenants.forEach(tenant -> loads.add(TenantLoad.createTenant(tenant, adminClient)));
    }

    /** Advances all tables at the same relative pace, so that every shard has work for its owner and the pool. */
    public void preloadTables() throws InterruptedException {
        NavigableMap<Double, List<TaskGroup.Task>> tasksByProgress = new TreeMap<>();
        for (TenantLoad load : loads) {
            long maxRowBytes = (long) load.getTenant().getTable().columns().size()
                    * Math.max(16, load.getTenant().getTable().getMaxValueBytes() / 4);
            long batchSize = Math.min(
                    MAX_PRELOAD_BATCH_BYTES / maxRowBytes,
                    workload.limits().maxBacklogRowsPerNode() / (2 * PRELOAD_PARALLELISM));
            List<TaskGroup.Task> tasks = load.createPreloadTasks(Math.clamp(batchSize, 1, MAX_PRELOAD_BATCH_ROWS));
            for (int index = 0; index < tasks.size(); index++) {
                tasksByProgress
                        .computeIfAbsent((double) index / tasks.size(), _ -> new ArrayList<>())
                        .add(tasks.get(index));
            }
        }
        TaskGroup.runAll(tasksByProgress.values().stream().flatMap(List::stream).toList(), PRELOAD_PARALLELISM);
    }

    /** Starts the workload's phases at time 0 of {@code clock}. */
    public void startLoad(RunClock clock, LoadListener listener) {
        startLoad(workload.phases(), clock, listener);
    }

    /** Starts other phases. May be repeated with the same {@code clock} once the earlier requests have finished. */
    public void startLoad(List<Phase> phases, RunClock clock, LoadListener listener) {
        LoadContext newContext =
                new LoadContext(workload.withPhases(phases), options, clock, listener, new TaskGroup(), checkResult);
        context = newContext;
        int writerCount = 0;
        for (TenantLoad load : loads) {
            for (int writerIndex = 0; writerIndex < load.writerKeys().size(); writerIndex++) {
                WriteStream stream = new WriteStream(newContext, load, writerIndex);
                if (++writerCount <= MAX_WRITER_THREAD_COUNT) {
                    newContext.tasks().startPlatformThread("writer", stream);
                } else {
                    newContext.tasks().startVirtualThread(stream);
                }
            }
            for (QuerySpecification query : load.getTenant().getTable().queries()) {
                newContext
                        .tasks()
                        .startVirtualThread(new QueryStream(
                                newContext,
                                load,
                                query,
                                query.kind().isAggregation() ? options.aggregateCheckInterval() : 1));
            }
        }
    }

    /** Returns whether every request of the phases finished within {@code timeout}. Throws a permanent error. */
    public boolean awaitRequests(Duration timeout) throws InterruptedException {
        return Objects.requireNonNull(context).tasks().awaitAll(timeout);
    }

    /** Returns the totals so far: complete once {@link #checkAnswers} has returned. */
    public CheckResult getCheckResult() {
        return checkResult;
    }

    /**
     * Cancels the open requests and checks every logged answer.
     *
     * @param comparesFinalState also read every table, run one instance of every query, and check those answers
     */
    public CheckResult checkAnswers(boolean comparesFinalState) throws InterruptedException {
        close();
        LoadContext finalContext = createFinalContext();
        List<TaskGroup.Task> logTasks = Collections.synchronizedList(new ArrayList<>());
        List<TaskGroup.Task> tableTasks = Collections.synchronizedList(new ArrayList<>());
        List<TaskGroup.Task> preparationTasks = loads.stream()
                .sorted(Comparator.comparingLong(load -> -load.history().countOperations()))
                .<TaskGroup.Task>map(load -> () -> {
                    if (comparesFinalState) {
                        for (QuerySpecification query :
                                load.getTenant().getTable().queries()) {
                            QueryStream stream = new QueryStream(finalContext, load, query);
                            load.history().addAnswer(stream.runQuery(stream.sampleRow()));
                        }
                    }
                    HistoryChecker checker = new HistoryChecker(load.history(), checkResult);
                    logTasks.addAll(Lists.transform(checker.createLogTasks(), task -> task::run));
                    if (comparesFinalState) {
                        tableTasks.addAll(checker
                                .createTableTasks(
                                        FINAL_SCAN_ROWS,
                                        (query, start) -> new QueryStream(finalContext, load, query).runQuery(start))
                                .stream()
                                .<TaskGroup.Task>map(task -> task::call)
                                .toList());
                    }
                })
                .toList();
        int processorCount = Runtime.getRuntime().availableProcessors();
        TaskGroup.runAll(preparationTasks, processorCount);
        TaskGroup.runAll(
                List.<TaskGroup.Task>of(
                        () -> TaskGroup.runAll(logTasks, processorCount),
                        () -> TaskGroup.runAll(tableTasks, Math.min(processorCount, MAX_SCAN_PARALLELISM))),
                2);
        return checkResult;
    }

    /** Returns a context in which slow scans read at full speed and errors end the step after its timeout. */
    private LoadContext createFinalContext() {
        LoadContext lastContext = Objects.requireNonNull(context);
        long startNanos = System.nanoTime();
        LoadListener listener = new LoadListener() {
            @Override
            public void handleResponse(Response response) {}

            @Override
            public void handleError(Tenant tenant, RequestClass requestClass, MergepoolException error) {
                if (System.nanoTime() - startNanos > STEP_TIMEOUT.toNanos()) {
                    throw new IllegalStateException(
                            "The final comparison cannot read tenant %s: %s".formatted(tenant.name(), error), error);
                }
            }
        };
        return new LoadContext(
                workload.withPhases(List.of()),
                options,
                lastContext.clock(),
                listener,
                lastContext.tasks(),
                checkResult);
    }

    /** Cancels the open requests. A cancelled write stays in the log as in flight. */
    @Override
    public void close() {
        if (context != null) {
            context.tasks().close();
        }
    }
}
