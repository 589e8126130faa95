package io.mergepool.scheduler.session;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;

/** The scheduler's end of one node's or executor's stream. Directives accumulate until {@link #flushDirective}. */
public abstract class PeerSession<D> {
    private final StreamObserver<D> directives;

    /** Timeouts count ticks, which unlike elapsed time do not advance while the scheduler is paused. */
    public long lastMessageTick;

    boolean isClosed;

    /** The peer ended the stream itself, so it will reconnect unless it has drained. */
    public boolean isPeerAlive;

    PeerSession(StreamObserver<D> directives) {
        this.directives = directives;
    }

    /** Returns the accumulated directive and starts an empty one. */
    abstract D takeDirective();

    public final void flushDirective() {
        D directive = takeDirective();
        if (!isClosed) {
            directives.onNext(directive);
        }
    }

    public final void closeStream(String cause) {
        isClosed = true;
        directives.onError(createClosureError(cause));
    }

    public static Throwable createClosureError(String cause) {
        return GrpcErrors.toStatusException(new MergepoolException(ErrorCode.UNAVAILABLE, cause));
    }
}
