package io.mergepool.frontend.flight;

import com.google.protobuf.MessageLite;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StreamResets;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the memory of one call's messages: direct memory as their bytes arrive or wait to be sent, and heap before
 * they are parsed. If the tenant is at its share, the call ends with RETRY_LATER, which makes gRPC discard a partly
 * received message, and its handler sees a cancellation.
 *
 * <p>Only a stream tracer learns of a message before it is complete. Its monitor also guards the call, which the network
 * thread may end while the handler uses it.
 */
public final class CallMemory extends ServerStreamTracer {
    /** Every server that has an interceptor from {@link #createInterceptor} needs this factory. */
    public static final ServerStreamTracer.Factory TRACER_FACTORY = new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
            return new CallMemory();
        }
    };

    /** The objects of an open call, and messages that are too small to be reserved by themselves. */
    private static final long CALL_BYTES = 16 << 10;

    private static final long UNRESERVED_MESSAGE_BYTES = 4 << 10;
    private static final long SMALL_MESSAGE_BYTES = 2 << 20;
    private static final long MEDIUM_MESSAGE_BYTES = 12 << 20;
    private static final long LARGE_MESSAGE_BYTES = 28 << 20;

    /** A smaller message of an upload passes the claim of a larger write. */
    private static final long MIN_YIELDING_MESSAGE_BYTES = 64 << 10;

    /** Protobuf collects a large field in pieces and then joins them. */
    private static final int PARSED_COPY_COUNT = 2;

    private static final Context.Key<CallMemory> KEY = Context.key("mergepool.call.memory");

    private record Reservations(
            ServerCall<?, ?> call, MemoryManager request, MemoryReservation heap, MemoryReservation direct) {}

    /** The wire sizes of the complete messages that have not reached the handler. */
    private final Queue<Long> completeMessageBytes = new ArrayDeque<>(2);

    private final CompletableFuture<MergepoolException> cancellation = new CompletableFuture<>();

    /** Null until the caller is authenticated. */
    private @Nullable Reservations reservations;

    private long partialMessageBytes;
    private long receivedBytes;
    private long parsedBytes;
    private long objectBytes;
    private long unsentBytes;
    private long writeResponseBytes;

    /** Whether the handler may have committed a write that it has not answered. */
    private boolean isWriting;

    private boolean hasCompressedMessage;
    private boolean isClosed;
    private volatile @Nullable MergepoolException refusal;

    /** Completes if the memory manager cancels a reservation of the call that this thread is handling. */
    static CompletableFuture<MergepoolException> getCancellation() {
        return KEY.get().cancellation;
    }

    /** Returns the view from which the handler of this thread's call reserves. */
    public static MemoryManager getHandlerMemory() {
        CallMemory memory = KEY.get();
        synchronized (memory) {
            return Objects.requireNonNull(memory.reservations)
                    .request
                    .withCancellationHandler(memory.cancellation::complete);
        }
    }

    /** Reserves heap until the end of the call that this thread is handling, or ends the call and throws. */
    static void reserveObjects(long sizeBytes) {
        CallMemory memory = KEY.get();
        synchronized (memory) {
            memory.objectBytes += sizeBytes;
            memory.updateReservations();
        }
        checkOpen();
    }

    /**
     * Call this before the handler on this thread may commit. Reserves {@code responseBytes} for its answer, or ends the call and
     * throws. A later refusal of the call is UNAVAILABLE until that answer is sent, because RETRY_LATER means that nothing has changed.
     */
    static void startWrite(long responseBytes) {
        CallMemory memory = KEY.get();
        synchronized (memory) {
            if (responseBytes > 0) {
                memory.writeResponseBytes = responseBytes;
                memory.updateReservations();
            }
            checkOpen();
            memory.isWriting = true;
        }
    }

    /** Throws if the call that this thread is handling has ended, after which nothing is reserved for it. */
    static void checkOpen() {
        CallMemory memory = KEY.get();
        synchronized (memory) {
            if (memory.isClosed) {
                throw Objects.requireNonNullElseGet(
                        memory.refusal, () -> new MergepoolException(ErrorCode.UNAVAILABLE, "The call has ended"));
            }
        }
    }

    /** Ends the call that this thread is handling. Its handler gets no further message. */
    static void refuseCall(MergepoolException error) {
        KEY.get().closeWithError(error);
    }

    /** Returns the interceptor that starts reserving. It must run after {@link CallAuthenticator}. */
    public static ServerInterceptor createInterceptor(MemoryManager memory) {
        return new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                return CallMemory.interceptCall(
                        memory, CallAuthenticator.getCaller().tenantName(), call, headers, next);
            }
        };
    }

    /** Starts reserving for an authenticated call. */
    public static <Q, R> ServerCall.Listener<Q> interceptCall(
            MemoryManager memory,
            String tenantName,
            ServerCall<Q, R> call,
            Metadata headers,
            ServerCallHandler<Q, R> next) {
        MemoryManager request = memory.createRequestView();
        Reservations reservations = new Reservations(
                call,
                request,
                request.createReservation(tenantName, MemoryUse.INGEST),
                request.createReservation(tenantName, MemoryUse.NETWORK));
        if (!call.getMethodDescriptor().getType().clientSendsOneMessage()) {
            // The other calls hold the results of queries.
            reservations.direct.setMinYieldingBytes(MIN_YIELDING_MESSAGE_BYTES);
        }
        return KEY.get().startCall(reservations, call, headers, next);
    }

    private <Q, R> ServerCall.Listener<Q> startCall(
            Reservations newReservations, ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        synchronized (this) {
            reservations = newReservations;
            updateReservations();
        }
        return new ReleasingListener<>(
                refusal == null
                        ? next.startCall(new ReservingCall<>(call, headers, newReservations.direct), headers)
                        : new ServerCall.Listener<>() {},
                newReservations);
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(KEY, this);
    }

    @Override
    public synchronized void inboundWireSize(long sizeBytes) {
        partialMessageBytes += sizeBytes;
        updateReservations();
    }

    @Override
    public synchronized void inboundMessageRead(int messageIndex, long wireBytes, long uncompressedBytes) {
        completeMessageBytes.add(wireBytes);
        receivedBytes += wireBytes;
        partialMessageBytes = 0;
        hasCompressedMessage |= uncompressedBytes < 0;
    }

    /** gRPC calls this once before it parses a plain message, and repeatedly while it parses a compressed one. */
    @Override
    public synchronized void inboundUncompressedSize(long sizeBytes) {
        parsedBytes += sizeBytes;
        updateReservations();
        MergepoolException error = refusal;
        if (error != null && hasCompressedMessage) {
            throw error;
        }
    }

    private void updateReservations() {
        if (reservations == null || isClosed) {
            return;
        }
        try {
            long expectedBytes = estimateMessageBytes(reservations.direct.getLimitBytes() / 2);
            reservations.direct.resizeReservation(Math.max(
                    0,
                    expectedBytes
                            + receivedBytes
                            + Math.max(unsentBytes, writeResponseBytes)
                            - UNRESERVED_MESSAGE_BYTES));
            reservations.heap.resizeReservation(Math.max(CALL_BYTES, PARSED_COPY_COUNT * parsedBytes + objectBytes));
        } catch (MergepoolException error) {
            closeWithError(error);
        }
    }

    private synchronized void closeWithError(MergepoolException error) {
        refusal = error;
        if (reservations != null && !isClosed) {
            isClosed = true;
            GrpcErrors.refuseCall(
                    reservations.call,
                    isWriting
                            ? new MergepoolException(
                                    ErrorCode.UNAVAILABLE,
                                    "The call has ended while its write may be committed: " + error.getMessage(),
                                    error,
                                    error.getRetryAfter())
                            : error);
        }
    }

    /**
     * Returns what to reserve for the incomplete message, whose length gRPC does not tell. If concurrent large messages
     * reserved only what has arrived, they would grow together and most would be refused near their end.
     */
    private long estimateMessageBytes(long maxBytes) {
        long stepBytes = partialMessageBytes <= SMALL_MESSAGE_BYTES
                ? 0
                : partialMessageBytes <= MEDIUM_MESSAGE_BYTES
                        ? MEDIUM_MESSAGE_BYTES
                        : partialMessageBytes <= LARGE_MESSAGE_BYTES ? LARGE_MESSAGE_BYTES : SqlLimits.MAX_WRITE_BYTES;
        return Math.max(partialMessageBytes, Math.min(stepBytes, maxBytes));
    }

    /** Ignores the handler once the call is refused. */
    private final class ReservingCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final Metadata headers;
        private final MemoryReservation direct;
        private boolean isCancellable;

        ReservingCall(ServerCall<Q, R> call, Metadata headers, MemoryReservation direct) {
            super(call);
            this.headers = headers;
            this.direct = direct;
        }

        /** The results of a write are never discarded, because the reset would read as a refusal. */
        private void allowCancellation() {
            if (!isCancellable
                    && !isWriting
                    && direct.getUsedBytes() > 0
                    && getMethodDescriptor().getType().clientSendsOneMessage()) {
                isCancellable = true;
                // The manager's thread must not wait for the monitor of this call.
                direct.setCancellationHandler(error -> Thread.startVirtualThread(() -> {
                    closeWithError(error);
                    StreamResets.resetStream(this, headers);
                }));
            }
        }

        @Override
        public void sendHeaders(Metadata responseHeaders) {
            synchronized (CallMemory.this) {
                if (!isClosed) {
                    super.sendHeaders(responseHeaders);
                }
            }
        }

        @Override
        public void sendMessage(R message) {
            synchronized (CallMemory.this) {
                unsentBytes = (super.isReady() ? 0 : unsentBytes) + ((MessageLite) message).getSerializedSize();
                updateReservations();
                if (!isClosed) {
                    super.sendMessage(message);
                    allowCancellation();
                    isWriting &= getMethodDescriptor().getType().clientSendsOneMessage();
                }
            }
        }

        @Override
        public void close(Status status, Metadata trailers) {
            synchronized (CallMemory.this) {
                if (!isClosed) {
                    isClosed = true;
                    super.close(status, trailers);
                }
            }
        }
    }

    private final class ReleasingListener<Q> extends SimpleForwardingServerCallListener<Q> {
        private final Reservations callReservations;

        ReleasingListener(ServerCall.Listener<Q> listener, Reservations callReservations) {
            super(listener);
            this.callReservations = callReservations;
        }

        @Override
        public void onMessage(Q message) {
            if (refusal == null) {
                super.onMessage(message);
            }
            synchronized (CallMemory.this) {
                receivedBytes -= completeMessageBytes.remove();
                // A call with a single request holds it until the end.
                if (!callReservations.call.getMethodDescriptor().getType().clientSendsOneMessage()) {
                    parsedBytes = completeMessageBytes.isEmpty() ? 0 : completeMessageBytes.element();
                }
                updateReservations();
            }
        }

        @Override
        public void onHalfClose() {
            // The handler of a refused call has missed a message, and must not complete the request.
            if (refusal == null) {
                super.onHalfClose();
            }
        }

        @Override
        public void onCancel() {
            endCall(super::onCancel);
        }

        @Override
        public void onComplete() {
            endCall(refusal == null ? super::onComplete : super::onCancel);
        }

        private void endCall(Runnable notifyHandler) {
            callReservations.heap.close();
            callReservations.direct.close();
            notifyHandler.run();
        }
    }
}
