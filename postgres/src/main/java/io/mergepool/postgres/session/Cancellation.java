package io.mergepool.postgres.session;

import io.grpc.Context;
import io.mergepool.common.ClientProbe;
import org.jspecify.annotations.Nullable;

/** Stops the statement that a connection is running. Thread-safe. */
public final class Cancellation {
    private final Context connectionContext;

    /** The query engine stops a query when the context that started it is cancelled. */
    private Context.CancellableContext context;

    private volatile @Nullable RuntimeException cause;
    private boolean isActive;
    private boolean isPermanent;

    public Cancellation(ClientProbe probe) {
        connectionContext = Context.ROOT.withValue(ClientProbe.CONTEXT_KEY, probe);
        context = connectionContext.withCancellation();
    }

    /** Does nothing while the connection waits for its next request. */
    public void cancelRequest(RuntimeException error) {
        Context.CancellableContext cancelledContext;
        synchronized (this) {
            if (!isActive || cause != null) {
                return;
            }
            cause = error;
            cancelledContext = context;
        }
        cancelledContext.cancel(null);
    }

    /** Cancels the current request and all later ones. */
    public void cancelConnection(RuntimeException error) {
        synchronized (this) {
            isActive = true;
            isPermanent = true;
        }
        cancelRequest(error);
    }

    synchronized Context startRequest() {
        isActive = true;
        return context;
    }

    synchronized void finishRequest(boolean hasOpenPortals) {
        if (isPermanent) {
            return;
        }
        if (cause != null || !hasOpenPortals) {
            context = connectionContext.withCancellation();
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
