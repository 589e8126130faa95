package io.mergepool.scheduler.session;

import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Passes one session's updates to its handler until the session closes. */
public final class SessionObserver<U> implements StreamObserver<U> {
    private final PeerSession<?> session;
    private final LongSupplier tickCounter;
    private final Consumer<U> updateHandler;
    private final Consumer<String> closeHandler;

    public SessionObserver(
            PeerSession<?> session,
            LongSupplier tickCounter,
            Consumer<U> updateHandler,
            Consumer<String> closeHandler) {
        this.session = session;
        this.tickCounter = tickCounter;
        this.updateHandler = updateHandler;
        this.closeHandler = closeHandler;
        session.lastMessageTick = tickCounter.getAsLong();
    }

    @Override
    public void onNext(U update) {
        if (!session.isClosed) {
            session.lastMessageTick = tickCounter.getAsLong();
            updateHandler.accept(update);
        }
    }

    @Override
    public void onError(Throwable error) {
        closeHandler.accept("The connection closed");
    }

    @Override
    public void onCompleted() {
        session.isPeerAlive = true;
        closeHandler.accept("The peer ended the stream");
    }
}
