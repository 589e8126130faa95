package io.mergepool.scheduler.session;

import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeUpdate;

/** Accepts the streams of nodes and executors. Its methods, and those of the returned observers, run on the event loop. */
public interface PeerConnector {
    StreamObserver<NodeUpdate> connectNode(StreamObserver<NodeDirective> directives);

    StreamObserver<ExecutorUpdate> connectExecutor(StreamObserver<ExecutorDirective> directives);
}
