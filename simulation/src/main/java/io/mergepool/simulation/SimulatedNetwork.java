package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls and streams between processes, with latency, loss, duplication, long delays and one-way partitions. */
final class SimulatedNetwork {
    /** The name under which partitions refer to the object store. */
    static final String STORE_NAME = "store";

    private record Link(String from, String to) {}

    static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final long MAX_DELAY_MILLIS = 12_000;

    private final Simulator simulator;
    private final Set<Link> blockedLinks = new HashSet<>();
    private double faultProbability;
    private Duration addedLatency = Duration.ZERO;

    SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    /** Delays each message of a call by {@code latency}. */
    void setLatency(Duration latency) {
        addedLatency = latency;
    }

    void blockLink(String from, String to) {
        blockedLinks.add(new Link(from, to));
    }

    void unblockLink(String from, String to) {
        blockedLinks.remove(new Link(from, to));
    }

    void unblockAllLinks() {
        blockedLinks.clear();
    }

    boolean isBlocked(String from, String to) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(from, to));
    }

    private void sendMessage(SimulatedProcess from, SimulatedProcess to, Runnable delivery) {
        if (isBlocked(from.getName(), to.getName()) || simulator.drawBoolean(faultProbability)) {
            simulator.recordEvent("message lost", from.getName());
        } else if (simulator.drawBoolean(faultProbability)) {
            simulator.recordEvent("message delayed", from.getName());
            to.schedule(simulator.drawMillis(0, MAX_DELAY_MILLIS), delivery);
        } else {
            to.schedule(simulator.drawMillis(0, 3).plus(addedLatency), delivery);
            if (simulator.drawBoolean(faultProbability / 2)) {
                simulator.recordEvent("message duplicated", from.getName());
                to.schedule(simulator.drawMillis(0, 500), delivery);
            }
        }
    }

    /** Runs {@code handler} on {@code server}. It may still run after the call has timed out with UNAVAILABLE. */
    <T> CompletableFuture<T> callServer(
            SimulatedProcess client, SimulatedProcess server, Supplier<CompletableFuture<T>> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        client.schedule(CALL_TIMEOUT, () -> {
            if (!result.isDone()) {
                result.completeExceptionally(new MergepoolException(ErrorCode.UNAVAILABLE, "The call timed out"));
            }
        });
        sendMessage(client, server, () -> {
            var _ = handler.get()
                    .whenComplete((value, error) -> sendMessage(server, client, () -> {
                        if (error == null) {
                            result.complete(value);
                        } else {
                            result.completeExceptionally(
                                    error instanceof CompletionException ? error.getCause() : error);
                        }
                    }));
        });
        return result;
    }

    /** Like {@link #callServer}, but drops a duplicate of the request, as a real connection does. */
    <T> CompletableFuture<T> callServerOnce(
            SimulatedProcess client, SimulatedProcess server, Supplier<CompletableFuture<T>> handler) {
        return callServer(client, server, Suppliers.memoize(handler::get));
    }

    /** Opens an ordered stream in each direction. A partition or the exit of either end breaks both. */
    <U, D> StreamObserver<U> openStream(
            SimulatedProcess client,
            SimulatedProcess server,
            StreamObserver<D> responses,
            Function<StreamObserver<D>, StreamObserver<U>> acceptor) {
        Direction<D> downstream = new Direction<>(server, client);
        Direction<U> upstream = new Direction<>(client, server);
        downstream.receiver = responses;
        Runnable breakStream = () -> {
            downstream.onError(new IOException("Connection reset"));
            upstream.onError(new IOException("Connection reset"));
        };
        downstream.breakHandler = breakStream;
        upstream.breakHandler = breakStream;
        upstream.deliverEvent(() -> upstream.receiver = acceptor.apply(downstream));
        var _ = CompletableFuture.anyOf(client.getExit(), server.getExit()).thenRun(breakStream);
        return upstream;
    }

    private final class Direction<T> implements StreamObserver<T> {
        private static final Duration LATENCY = Duration.ofMillis(1);

        private final SimulatedProcess from;
        private final SimulatedProcess to;

        @Nullable
        StreamObserver<T> receiver;

        Runnable breakHandler = () -> {};
        private boolean isClosed;

        Direction(SimulatedProcess from, SimulatedProcess to) {
            this.from = from;
            this.to = to;
        }

        void deliverEvent(Runnable event) {
            to.schedule(LATENCY, event);
        }

        @Override
        public void onNext(T message) {
            if (isBlocked(from.getName(), to.getName())) {
                breakHandler.run();
            } else if (!isClosed) {
                deliverEvent(() -> requireNonNull(receiver).onNext(message));
            }
        }

        @Override
        public void onError(Throwable error) {
            closeDirection(() -> requireNonNull(receiver).onError(error));
        }

        @Override
        public void onCompleted() {
            closeDirection(() -> requireNonNull(receiver).onCompleted());
        }

        private void closeDirection(Runnable event) {
            if (!isClosed) {
                isClosed = true;
                deliverEvent(event);
            }
        }
    }
}
