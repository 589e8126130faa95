package io.mergepool.postgres.session;

import io.grpc.Context;
import io.mergepool.common.ClientProbe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stops the statement that a connection is running. Thread-safe. */
public final class Cancellation {
    private final Context connectionContext;

    /** The query engine stops a query when the context that started it is cancelled. Each message has its own, so other portals survive. */
    private Context.CancellableContext messageContext;

    /** That of the message which has started the running query. */
    private Context.CancellableContext queryContext;

    private volatile @Nullable RuntimeException cause;
    private boolean isActive;
    private boolean isPermanent;

    public Cancellation(ClientProbe probe) {
        connectionContext = Context.ROOT.withValue(ClientProbe.CONTEXT_KEY, probe);
        messageContext = connectionContext.withCancellation();
        queryContext = messageContext;
    }

    /** Does nothing while the connection waits for its next request. */
    public void cancelRequest(RuntimeException error) {
        List<Context.CancellableContext> contexts;
        synchronized (this) {
            if (!isActive || cause != null) {
                return;
            }
            cause = error;
            contexts = List.of(messageContext, queryContext);
        }
        contexts.forEach(context -> context.cancel(null));
    }

    /** Cancels the current request and all later ones. */
    public void cancelConnection(RuntimeException error) {
        synchronized (this) {
            isActive = true;
            isPermanent = true;
        }
        cancelRequest(error);
    }

    /** Starts a request, or continues it. */
    synchronized Context startMessage() {
        isActive = true;
        if (cause == null) {
            messageContext = connectionContext.withCancellation();
            queryContext = messageContext;
        }
        return messageContext;
    }

    synchronized Context.CancellableContext getMessageContext() {
        return messageContext;
    }

    /** Lets a cancellation during this message stop the query that an earlier one has started in {@code context}. */
    synchronized void resumeQuery(Context.CancellableContext context) {
        checkNotCancelled();
        queryContext = context;
    }

    synchronized void finishRequest() {
        if (isPermanent) {
            return;
        }
        isActive = false;
        cause = null;
    }

    @Nullable
    RuntimeException getCause() {
        return cause;
    }

    void checkNotCancelled() {
        RuntimeException error = cause;
        if (error != null) {
            throw error;
        }
    }
}
