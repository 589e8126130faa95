package io.mergepool.frontend.flight;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Sends the last few small messages of a call, and its end, from the call's network thread. From any other thread, the
 * headers, each message and the trailers would each wake that thread, and could each take a system call and a packet.
 */
public final class FinalResponses<T> {
    /** The server sets it for each call. It may run a task on the calling thread. */
    public static final Context.Key<Executor> NETWORK_THREAD_KEY =
            Context.keyWithDefault("mergepool.call.network-thread", Runnable::run);

    private final Executor networkThread = NETWORK_THREAD_KEY.get();
    private final StreamObserver<T> responses;

    /** Must be called in the call's context. {@code responses} needs a cancel handler, or it throws once cancelled. */
    FinalResponses(StreamObserver<T> responses) {
        this.responses = responses;
    }

    /** The caller must not use the observer afterwards. */
    void completeCall(List<T> messages) {
        try {
            networkThread.execute(() -> {
                messages.forEach(responses::onNext);
                responses.onCompleted();
            });
        } catch (RejectedExecutionException _) {
            // The server has closed the connection.
        }
    }
}
