package io.mergepool.node.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.ServerCall;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Handles a call on its network thread up to the first message that could block or take long, and on request
 * threads from then on. The delegate requests the next message after it has handled one, so flow control is unchanged.
 */
final class NetworkThreadListener<Q> extends ServerCall.Listener<Q> {
    private final ServerCall.Listener<Q> delegate;
    private final Predicate<Object> isNonBlocking;
    private final Executor blockingExecutor;
    private Executor executor = MoreExecutors.directExecutor();

    NetworkThreadListener(ServerCall.Listener<Q> delegate, Predicate<Object> isNonBlocking, Executor blockingExecutor) {
        this.delegate = delegate;
        this.isNonBlocking = isNonBlocking;
        this.blockingExecutor = blockingExecutor;
    }

    @Override
    public void onMessage(Q message) {
        if (executor.equals(MoreExecutors.directExecutor()) && !isNonBlocking.test(message)) {
            executor = MoreExecutors.newSequentialExecutor(blockingExecutor);
        }
        executor.execute(() -> delegate.onMessage(message));
    }

    @Override
    public void onHalfClose() {
        executor.execute(delegate::onHalfClose);
    }

    @Override
    public void onCancel() {
        executor.execute(delegate::onCancel);
    }

    @Override
    public void onComplete() {
        executor.execute(delegate::onComplete);
    }

    @Override
    public void onReady() {
        executor.execute(delegate::onReady);
    }
}
