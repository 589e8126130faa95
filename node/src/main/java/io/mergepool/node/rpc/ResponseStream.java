package io.mergepool.node.rpc;

import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.ShardResults;

/** The owner's end of one ExecuteOperations stream. Thread-safe. */
public final class ResponseStream {
    private final StreamObserver<ShardResults> responses;
    private boolean hasEnded;

    public ResponseStream(StreamObserver<ShardResults> responses) {
        this.responses = responses;
    }

    public synchronized void sendResponse(ShardResults response) {
        if (!hasEnded) {
            responses.onNext(response);
        }
    }

    public synchronized void endStream() {
        if (!hasEnded) {
            hasEnded = true;
            responses.onCompleted();
        }
    }
}
