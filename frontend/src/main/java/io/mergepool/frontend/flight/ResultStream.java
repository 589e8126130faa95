package io.mergepool.frontend.flight;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.arrow.flight.impl.Flight;
import org.jspecify.annotations.Nullable;

/** Passes the events of one DoGet call to its {@link QueryResult}, which may be opened after the gRPC handler has returned. Thread-safe. */
final class ResultStream {
    final ServerCallStreamObserver<Flight.FlightData> responses;
    final CallThreads threads;
    private final Executor eventExecutor;
    private volatile @Nullable QueryResult result;

    /** Must be called from the gRPC handler. */
    ResultStream(ServerCallStreamObserver<Flight.FlightData> responses, CallThreads threads) {
        this.responses = responses;
        this.threads = threads;
        this.eventExecutor = MoreExecutors.newSequentialExecutor(threads.blockingExecutor());
        responses.setOnCancelHandler(() -> dispatchEvent(QueryResult::closeResult));
        responses.setOnReadyHandler(() -> dispatchEvent(QueryResult::sendMessages));
    }

    private void dispatchEvent(Consumer<QueryResult> handler) {
        QueryResult current = result;
        if (current != null && !current.isClosed()) {
            eventExecutor.execute(() -> handler.accept(current));
        }
    }

    /** Call it on a thread that may block. A short result leaves in one task of the network thread, and so in one packet. */
    void sendFromBlockingThread(QueryResult openedResult) {
        if (openedResult.isShort()) {
            threads.networkThread().execute(() -> startStreaming(openedResult));
        } else {
            startStreaming(openedResult);
        }
    }

    void sendFromNetworkThread(QueryResult openedResult) {
        if (openedResult.isShort()) {
            startStreaming(openedResult);
        } else {
            threads.blockingExecutor().execute(() -> startStreaming(openedResult));
        }
    }

    private void startStreaming(QueryResult openedResult) {
        result = openedResult;
        if (responses.isCancelled()) {
            openedResult.closeResult();
        } else {
            openedResult.startStreaming();
        }
    }
}
