package io.mergepool.node.rpc;

import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.ShardResults;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * The owner's end of one ExecuteOperations stream. Thread-safe. It serializes responses on the connection's network thread, which has
 * to wake up for them anyway, so that the log leader's loop does not copy the rows of each fetch.
 */
public final class ResponseStream {
    private final StreamObserver<ShardResults> responses;
    private final Executor networkThread;
    /** Network thread only. */
    private boolean hasEnded;

    public ResponseStream(StreamObserver<ShardResults> responses, Executor networkThread) {
        this.responses = responses;
        this.networkThread = networkThread;
    }

    public void sendResponse(ShardResults response) {
        runIfOpen(() -> responses.onNext(response));
    }

    public void endStream() {
        runIfOpen(() -> {
            hasEnded = true;
            responses.onCompleted();
        });
    }

    private void runIfOpen(Runnable step) {
        try {
            networkThread.execute(() -> {
                if (!hasEnded) {
                    step.run();
                }
            });
        } catch (RejectedExecutionException _) {
            // The thread has closed the connection.
        }
    }
}
