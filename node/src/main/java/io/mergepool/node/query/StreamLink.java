package io.mergepool.node.query;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.QueryMessage;
import io.mergepool.query.exchange.QueryLink;
import io.mergepool.query.execution.QueryEngine;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Either end of one ExchangeMessages stream. When it ends, every query that used it fails with UNAVAILABLE. */
final class StreamLink implements QueryLink, StreamObserver<QueryMessage> {
    private final QueryEngine engine;
    private final Consumer<StreamLink> endListener;
    private @Nullable StreamObserver<QueryMessage> outbound;
    private volatile @Nullable MergepoolException failure;

    StreamLink(QueryEngine engine, Consumer<StreamLink> endListener) {
        this.engine = engine;
        this.endListener = endListener;
    }

    /** Calls {@code startCall} with the receiving side, unless the stream is open already. */
    synchronized void openStream(UnaryOperator<StreamObserver<QueryMessage>> startCall) {
        if (outbound == null) {
            // The stream must outlive the client request that happens to open it.
            Context.ROOT.run(() -> outbound = startCall.apply(this));
        }
    }

    @Override
    public synchronized void sendMessage(QueryMessage message) {
        MergepoolException error = failure;
        if (error != null) {
            throw error;
        }
        requireNonNull(outbound).onNext(message);
    }

    @Override
    public void onNext(QueryMessage message) {
        if (failure == null) {
            engine.receiveMessage(message, this);
        }
    }

    @Override
    public void onError(Throwable cause) {
        endStream(
                new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "The connection to another node of the query failed: " + cause.getMessage(),
                        cause),
                engine::failLink);
    }

    @Override
    public void onCompleted() {
        endStream(new MergepoolException(ErrorCode.UNAVAILABLE, "A node of the query is stopping"), engine::endLink);
    }

    private void endStream(MergepoolException error, BiConsumer<QueryLink, MergepoolException> queryTerminator) {
        StreamObserver<QueryMessage> stream;
        synchronized (this) {
            if (failure != null) {
                return;
            }
            failure = error;
            stream = outbound;
        }
        endListener.accept(this);
        queryTerminator.accept(this, error);
        if (stream != null) {
            stream.onCompleted();
        }
    }
}
