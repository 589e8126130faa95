package io.mergepool.node.rpc;

import io.grpc.Context;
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
import io.mergepool.frontend.flight.SmallIngestFilter;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.protocol.JobServiceGrpc;
import io.mergepool.protocol.PeerServiceGrpc;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the thread of each gRPC call, on the connection's network thread. While too many request threads are busy, it
 * refuses new calls that could block one for long.
 */
public final class CallExecutors implements ServerCallExecutorSupplier, ServerInterceptor {
    static final int MAX_BUSY_THREAD_COUNT = 512;

    private static final Duration RETRY_AFTER = Duration.ofMillis(200);
    private static final Context.Key<CallState> STATE_KEY = Context.key("mergepool.node.call");

    /** A query is one message, and a small DoPut is a schema and one batch. */
    private static final int INITIAL_MESSAGE_COUNT = 2;

    private final Executor blockingExecutor;
    private final Supplier<CatalogSnapshot> catalog;
    /** Queries that wait for a shard's new owner use no CPU, and have a limit of their own. */
    private final IntSupplier waitingQueryCount;

    private final AtomicInteger busyThreadCount = new AtomicInteger();

    /** Follows one call. gRPC creates it on the connection's network thread. */
    private static final class CallState extends ServerStreamTracer {
        boolean isRefused;

        /** Set for a DoPut call that starts on the network thread. */
        @Nullable
        SmallIngestFilter ingestFilter;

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

    public CallExecutors(Executor blockingExecutor, Supplier<CatalogSnapshot> catalog, IntSupplier waitingQueryCount) {
        this.waitingQueryCount = waitingQueryCount;
        this.catalog = catalog;
        this.blockingExecutor = blockingExecutor;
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
            ServerCall.Listener<Q> listener = next.startCall(call, headers);
            return state.ingestFilter == null
                    ? listener
                    : new IngestListener<>(listener, state.ingestFilter, this::startTask);
        }
        String message = "The storage node is running %d requests, which is its limit. Retry after %d ms"
                .formatted(MAX_BUSY_THREAD_COUNT, RETRY_AFTER.toMillis());
        return GrpcErrors.refuseCall(call, new MergepoolException(ErrorCode.RETRY_LATER, message, null, RETRY_AFTER));
    }

    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        String serviceName = call.getMethodDescriptor().getServiceName();
        if (PeerServiceGrpc.SERVICE_NAME.equals(serviceName) || JobServiceGrpc.SERVICE_NAME.equals(serviceName)) {
            // These calls never block, so they stay on the network thread.
            return null;
        }
        CallState state = STATE_KEY.get();
        // A write releases its thread before it waits, so queries blocked on an unavailable shard do not stop ingest.
        boolean isWrite = "DoPut".equals(call.getMethodDescriptor().getBareMethodName());
        if (busyThreadCount.get() - Math.min(MAX_BUSY_THREAD_COUNT, waitingQueryCount.getAsInt())
                >= (isWrite ? 2 : 1) * MAX_BUSY_THREAD_COUNT) {
            state.isRefused = true;
            return null;
        }
        state.ingestFilter = isWrite ? createIngestFilter(headers) : null;
        if (state.ingestFilter != null) {
            return null;
        }
        // Requesting the messages here, and starting the handler only after the network thread has read them, passes
        // a small call to its thread once instead of once per message.
        call.request(INITIAL_MESSAGE_COUNT);
        EventExecutor networkThread = ThreadExecutorMap.currentExecutor();
        return task -> {
            if (state.hasSucceeded) {
                // Only gRPC's own cleanup remains, which is not worth waking a thread.
                task.run();
            } else if (networkThread == null) {
                startTask(task);
            } else {
                networkThread.execute(() -> startTask(task));
            }
        };
    }

    /** Returns null unless the caller can be authenticated without reading the catalog from the store. */
    private @Nullable SmallIngestFilter createIngestFilter(Metadata headers) {
        String token = BearerTokens.parseToken(headers.get(BearerTokens.AUTHORIZATION_KEY));
        return token == null
                ? null
                : catalog.get()
                        .findTenantName(Tenants.hashToken(token))
                        .map(tenantName -> new SmallIngestFilter(
                                tableName -> Tables.findActiveTable(catalog.get(), tenantName, tableName)
                                        .isPresent()))
                        .orElse(null);
    }

    private void startTask(Runnable task) {
        busyThreadCount.incrementAndGet();
        blockingExecutor.execute(() -> {
            try {
                task.run();
            } finally {
                busyThreadCount.decrementAndGet();
            }
        });
    }
}
