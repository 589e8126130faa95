package io.mergepool.client;

import com.google.protobuf.MessageLite;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.jspecify.annotations.Nullable;

/** One gRPC call whose responses are read with flow control, by one thread at a time. */
final class BlockingCall<Q, R> implements AutoCloseable {
    private static final int PREFETCH_COUNT = 4;

    /** The server's readiness for a request, a response, the error that ended the call, or none of these for its successful end. */
    private record Event<R>(
            boolean isReadiness,
            @Nullable R response,
            @Nullable MergepoolException error) {
        Event(@Nullable R response, @Nullable MergepoolException error) {
            this(false, response, error);
        }
    }

    private final NodeChannel channel;
    private final NodeConnection connection;
    private final ClientCall<Q, R> call;
    private final Duration responseTimeout;
    // Flow control bounds the responses at PREFETCH_COUNT.
    private final BlockingDeque<Event<R>> events = new LinkedBlockingDeque<>();
    private volatile boolean isWaitingToSend;
    private @Nullable Event<R> finalEvent;
    private int unreplacedResponseCount;
    /** True for an ingest that is sent whole. A query may have returned rows, and a streamed ingest may be large. */
    private boolean isCheapToRepeat;

    private BlockingCall(NodeChannel channel, ClientCall<Q, R> call, Duration responseTimeout) {
        this.channel = channel;
        this.connection = channel.connection;
        this.call = call;
        this.responseTimeout = responseTimeout;
    }

    /** Starts a call and sends all of its requests. */
    static <Q, R> BlockingCall<Q, R> start(
            NodeChannel channel,
            MethodDescriptor<Q, R> method,
            Metadata headers,
            List<Q> requests,
            Duration responseTimeout) {
        long requestBytes = requests.stream()
                .mapToLong(request -> ((MessageLite) request).getSerializedSize())
                .sum();
        BlockingCall<Q, R> blockingCall = open(channel, method, headers, requestBytes, responseTimeout);
        requests.forEach(blockingCall::sendRequest);
        blockingCall.endRequests();
        return blockingCall;
    }

    /** Starts a call for {@link #exchangeMessage} or {@link #streamRequests}. */
    static <Q, R> BlockingCall<Q, R> open(
            NodeChannel channel, MethodDescriptor<Q, R> method, Metadata headers, Duration responseTimeout) {
        return open(channel, method, headers, 0, responseTimeout);
    }

    private static <Q, R> BlockingCall<Q, R> open(
            NodeChannel channel,
            MethodDescriptor<Q, R> method,
            Metadata headers,
            long requestBytes,
            Duration responseTimeout) {
        ClientCall<Q, R> call = channel.createCall(method);
        BlockingCall<Q, R> blockingCall = new BlockingCall<>(channel, call, responseTimeout);
        channel.connection.getActivity().recordRequestStart(requestBytes);
        call.start(blockingCall.new QueueingListener(requestBytes), headers);
        call.request(PREFETCH_COUNT);
        blockingCall.isCheapToRepeat = method.getFullMethodName()
                .equals(FlightServiceGrpc.getDoPutMethod().getFullMethodName());
        return blockingCall;
    }

    void sendRequest(Q request) {
        call.sendMessage(request);
    }

    void endRequests() {
        call.halfClose();
    }

    /** Sends {@code request} and returns the result of {@link #readResponse}. */
    @Nullable
    R exchangeMessage(Q request) {
        long requestBytes = ((MessageLite) request).getSerializedSize();
        long startNanos = System.nanoTime();
        connection.getActivity().recordRequestStart(requestBytes);
        R response = null;
        try {
            sendRequest(request);
            response = readResponse();
            return response;
        } finally {
            connection.getActivity().recordRequestEnd(requestBytes, System.nanoTime() - startNanos, response != null);
        }
    }

    /**
     * Takes each of {@code requests} when the server is ready for it, and returns the last response of the call. After an exception of
     * {@code requests} the call is still open, and {@link #close} cancels it.
     */
    @Nullable
    R streamRequests(Iterator<Q> requests) {
        isCheapToRepeat = false;
        long startNanos = System.nanoTime();
        long requestBytes = 0;
        boolean isSuccessful = false;
        try {
            while (requests.hasNext() && awaitReadiness()) {
                Q request = requests.next();
                int sizeBytes = ((MessageLite) request).getSerializedSize();
                connection.getActivity().recordRequestStart(sizeBytes);
                requestBytes += sizeBytes;
                sendRequest(request);
            }
            // The end of an incomplete stream would commit a part of it.
            if (!requests.hasNext()) {
                endRequests();
            }
            R response = readLastResponse();
            isSuccessful = true;
            return response;
        } finally {
            connection.getActivity().recordRequestEnd(requestBytes, System.nanoTime() - startNanos, isSuccessful);
        }
    }

    /** Returns false if the call has a response or has ended. */
    private boolean awaitReadiness() {
        isWaitingToSend = true;
        try {
            while (!call.isReady()) {
                Event<R> event = awaitEvent();
                if (!event.isReadiness()) {
                    events.addFirst(event);
                    return false;
                }
            }
            return true;
        } finally {
            isWaitingToSend = false;
        }
    }

    /** Returns whether a response or the end of the call has arrived and has not been read. */
    boolean hasUnreadEvent() {
        return !events.isEmpty();
    }

    /** Returns the next response, or null once the call has ended successfully. */
    @Nullable
    R readResponse() {
        Event<R> event = finalEvent == null ? awaitEvent() : finalEvent;
        while (event.isReadiness()) {
            event = awaitEvent();
        }
        if (event.response() == null) {
            finalEvent = event;
            if (event.error() != null) {
                throw event.error();
            }
        } else if (++unreplacedResponseCount == PREFETCH_COUNT - 1) {
            call.request(unreplacedResponseCount);
            unreplacedResponseCount = 0;
        }
        return event.response();
    }

    /** Waits for the end of the call and returns its last response, or null if it had none. */
    @Nullable
    R readLastResponse() {
        R lastResponse = null;
        for (R response = readResponse(); response != null; response = readResponse()) {
            lastResponse = response;
        }
        return lastResponse;
    }

    private Event<R> awaitEvent() {
        long startNanos = System.nanoTime();
        long initialFailedProbeCount = connection.getFailedProbeCount();
        try {
            while (true) {
                Event<R> event = events.poll(NodeConnection.CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
                if (event != null) {
                    return event;
                }
                if (connection.getFailedProbeCount() != initialFailedProbeCount) {
                    return abortCall("does not respond");
                }
                if (isCheapToRepeat && connection.shouldBeAvoided()) {
                    return abortCall("does not respond, while another server does");
                }
                if (System.nanoTime() - startNanos > responseTimeout.toNanos()) {
                    return abortCall("sent no response within responseTimeout=" + responseTimeout);
                }
                connection.requestProbe(channel);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return abortCall("was still working when the calling thread was interrupted");
        }
    }

    private Event<R> abortCall(String problem) {
        call.cancel(problem, null);
        return new Event<>(
                null,
                new MergepoolException(ErrorCode.UNAVAILABLE, "Server " + connection.getAddress() + " " + problem));
    }

    @Override
    public void close() {
        if (finalEvent == null) {
            finalEvent = abortCall("was still sending when the result was closed");
        }
    }

    private final class QueueingListener extends ClientCall.Listener<R> {
        private final long startNanos = System.nanoTime();
        private final long requestBytes;

        QueueingListener(long requestBytes) {
            this.requestBytes = requestBytes;
        }

        @Override
        public void onReady() {
            if (isWaitingToSend) {
                events.add(new Event<>(true, null, null));
            }
        }

        @Override
        public void onHeaders(Metadata headers) {
            connection.recordResponseHeaders(headers);
        }

        @Override
        public void onMessage(R response) {
            events.add(new Event<>(response, null));
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            connection.getActivity().recordRequestEnd(requestBytes, System.nanoTime() - startNanos, status.isOk());
            connection.recordCallEnd(status, trailers);
            events.add(new Event<>(null, status.isOk() ? null : GrpcErrors.toMergepoolException(status, trailers)));
        }
    }
}
