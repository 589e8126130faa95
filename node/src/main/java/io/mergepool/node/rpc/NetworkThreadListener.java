package io.mergepool.node.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.MessageLite;
import io.grpc.ServerCall;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Handles the events of a call in order: on its network thread, on {@link IngestThreads} from the first message with many rows, and on request
 * threads from the first that could block or take long. The delegate requests the next message after it has handled one, so flow control is unchanged.
 */
final class NetworkThreadListener<Q> extends ServerCall.Listener<Q> {
    /** A smaller message takes less time than two changes of thread. */
    static final int MAX_INLINE_MESSAGE_BYTES = 8 << 10;

    private final ServerCall.Listener<Q> delegate;
    private final Predicate<Object> isNonBlocking;
    private final Executor ingestExecutor;
    private final Executor blockingExecutor;

    /** Completes when the events before the first blocking one are handled. */
    private CompletableFuture<?> lastEvent = CompletableFuture.completedFuture(null);

    private boolean hasManyRows;
    private @Nullable Executor blockingEvents;

    NetworkThreadListener(ServerCall.Listener<Q> delegate, Predicate<Object> isNonBlocking, Executor ingestExecutor, Executor blockingExecutor) {
        this.delegate = delegate;
        this.isNonBlocking = isNonBlocking;
        this.ingestExecutor = ingestExecutor;
        this.blockingExecutor = blockingExecutor;
    }

    private void handleEvent(Runnable event, boolean processesRows) {
        if (blockingEvents != null) {
            blockingEvents.execute(event);
        } else if (processesRows || !lastEvent.isDone()) {
            lastEvent = lastEvent.whenCompleteAsync((_, _) -> event.run(), ingestExecutor);
        } else {
            event.run();
        }
    }

    @Override
    public void onMessage(Q message) {
        if (blockingEvents == null && !isNonBlocking.test(message)) {
            CompletableFuture<?> earlierEvents = lastEvent;
            blockingEvents = MoreExecutors.newSequentialExecutor(task -> {
                var _ = earlierEvents.whenComplete((_, _) -> blockingExecutor.execute(task));
            });
        }
        hasManyRows = ((MessageLite) message).getSerializedSize() > MAX_INLINE_MESSAGE_BYTES;
        handleEvent(() -> delegate.onMessage(message), hasManyRows);
    }

    @Override
    public void onHalfClose() {
        handleEvent(delegate::onHalfClose, hasManyRows);
    }

    @Override
    public void onCancel() {
        handleEvent(delegate::onCancel, false);
    }

    @Override
    public void onComplete() {
        handleEvent(delegate::onComplete, false);
    }

    @Override
    public void onReady() {
        handleEvent(delegate::onReady, false);
    }
}
