package io.mergepool.node.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.flight.CallMemory;
import io.mergepool.frontend.flight.CallThreads;
import io.mergepool.frontend.flight.SmallIngestFilter;
import io.mergepool.memory.MemoryManager;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.Tables;
import io.mergepool.postgres.TenantThreads;
import io.mergepool.protocol.JobServiceGrpc;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.QueryServiceGrpc;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.arrow.flight.impl.Flight;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the thread of each gRPC call, on the connection's network thread. While too many request threads are busy, it
 * refuses new calls that could block one for long, of the tenants that hold most of them.
 */
public final class CallExecutors implements ServerCallExecutorSupplier, ServerInterceptor, TenantThreads {
    static final int MAX_BUSY_THREAD_COUNT = 512;

    /** Their calls stay on the network thread. */
    private static final Set<String> NON_BLOCKING_SERVICE_NAMES =
            Set.of(PeerServiceGrpc.SERVICE_NAME, QueryServiceGrpc.SERVICE_NAME, JobServiceGrpc.SERVICE_NAME);

    private static final Duration RETRY_AFTER = Duration.ofMillis(200);
    private static final Context.Key<CallState> STATE_KEY = Context.key("mergepool.node.call");

    private final RequestThreads threads;
    private final NetworkThreads networkThreads;
    private final Supplier<CatalogSnapshot> catalog;
    /** Queries that wait for a shard's new owner use no CPU, and have a limit of their own. */
    private final IntSupplier waitingQueryCount;

    /** Follows one call. gRPC creates it on the connection's network thread. */
    private static final class CallState extends ServerStreamTracer {
        /** Null if the call is refused, or never blocks. */
        @Nullable
        Executor blockingExecutor;

        boolean isRefused;

        /** Set for a call that starts on the network thread: accepts the messages that are handled there. */
        @Nullable
        Predicate<Object> messageFilter;

        /** Set for a DoGet or GetFlightInfo call that starts on the network thread. */
        @Nullable
        CallThreads queryThreads;

        volatile boolean hasSucceeded;

        @Override
        public Context filterContext(Context context) {
            return context.withValue(STATE_KEY, this);
        }

        @Override
        public void streamClosed(Status status) {
            hasSucceeded = status.isOk();
        }
    }

    public CallExecutors(
            RequestThreads threads,
            NetworkThreads networkThreads,
            Supplier<CatalogSnapshot> catalog,
            IntSupplier waitingQueryCount) {
        this.networkThreads = networkThreads;
        this.waitingQueryCount = waitingQueryCount;
        this.catalog = catalog;
        this.threads = threads;
    }

    @Override
    public Executor getTenantExecutor(String tenantName) {
        return threads.getExecutor(tenantName);
    }

    @Override
    public boolean isAtLimit(String tenantName) {
        return threads.getExecutor(tenantName).isAtLimit(MAX_BUSY_THREAD_COUNT);
    }

    public NettyServerBuilder configureBuilder(NettyServerBuilder builder) {
        return builder.directExecutor()
                .callExecutor(this)
                .intercept(this)
                .addStreamTracerFactory(CallMemory.TRACER_FACTORY)
                .addStreamTracerFactory(new ServerStreamTracer.Factory() {
                    @Override
                    public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
                        return new CallState();
                    }
                });
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        CallState state = STATE_KEY.get();
        if (!state.isRefused) {
            ServerCall.Listener<Q> listener = state.queryThreads == null
                    ? next.startCall(call, headers)
                    : Contexts.interceptCall(
                            Context.current().withValue(CallThreads.KEY, state.queryThreads), call, headers, next);
            return state.messageFilter == null
                    ? listener
                    : new NetworkThreadListener<>(
                            listener, state.messageFilter, requireNonNull(state.blockingExecutor));
        }
        String message =
                "The storage node is running %d requests, which is its limit, and this tenant has its share of them. Retry after %d ms"
                        .formatted(MAX_BUSY_THREAD_COUNT, RETRY_AFTER.toMillis());
        return GrpcErrors.refuseCall(call, new MergepoolException(ErrorCode.RETRY_LATER, message, null, RETRY_AFTER));
    }

    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        String serviceName = call.getMethodDescriptor().getServiceName();
        if (NON_BLOCKING_SERVICE_NAMES.contains(serviceName)) {
            return null;
        }
        CallState state = STATE_KEY.get();
        String methodName = call.getMethodDescriptor().getBareMethodName();
        // A write releases its thread before it waits, so queries blocked on an unavailable shard do not stop ingest.
        boolean isWrite = "DoPut".equals(methodName);
        Optional<String> tenantName = findTenantName(headers);
        RequestThreads.TenantExecutor executor = threads.getExecutor(tenantName.orElse(MemoryManager.NO_TENANT));
        if (executor.isAtLimit((isWrite ? 2 : 1) * MAX_BUSY_THREAD_COUNT
                + Math.min(MAX_BUSY_THREAD_COUNT, waitingQueryCount.getAsInt()))) {
            state.isRefused = true;
            return null;
        }
        state.blockingExecutor = task -> {
            if (state.hasSucceeded) {
                // Only gRPC's own cleanup remains, which is not worth waking a thread.
                task.run();
            } else {
                executor.execute(task);
            }
        };
        if (tenantName.isPresent()) {
            Predicate<String> isTableCached =
                    tableName -> Tables.isTableCached(catalog.get(), tenantName.get(), tableName);
            if (isWrite) {
                SmallIngestFilter filter = new SmallIngestFilter(isTableCached);
                state.messageFilter = message -> filter.test((Flight.FlightData) message);
                state.blockingExecutor = executor;
            } else if ("DoGet".equals(methodName) || "GetFlightInfo".equals(methodName)) {
                state.messageFilter = CallThreads::isSmallRequest;
                state.queryThreads =
                        new CallThreads(networkThreads.findCurrentThread().orElseThrow(), executor, isTableCached);
            }
        }
        // Only the handler requests messages, so gRPC reads none before the caller is authenticated.
        return state.messageFilter == null ? state.blockingExecutor : null;
    }

    /** The result is empty unless the caller can be authenticated as a tenant without reading the catalog from the store. */
    private Optional<String> findTenantName(Metadata headers) {
        return catalog.get()
                .findTenantName(BearerTokens.parseTokenOrPassword(headers.get(BearerTokens.AUTHORIZATION_KEY)));
    }
}
