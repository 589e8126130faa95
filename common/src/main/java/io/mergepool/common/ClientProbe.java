package io.mergepool.common;

import io.grpc.Context;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes a server read the cancellations that the client of one connection has sent. Thread-safe. */
public interface ClientProbe {
    /** The probe of a tenant's current request. */
    Context.Key<ClientProbe> CONTEXT_KEY = Context.key("client-probe");

    /**
     * Returns a {@link System#nanoTime} at most {@code maxAge} before the call. If the server can learn of a cancellation before
     * that time, the request's context is cancelled by then. Fails with UNAVAILABLE if the connection is lost.
     */
    CompletableFuture<Long> probeClient(Duration maxAge);
}
