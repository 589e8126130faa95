package io.mergepool.blobserver.s3;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** One request in progress. The connection's event loop calls every method. */
interface S3Operation {
    /** Receives part of the body, which is not verified yet. Must copy what it keeps. */
    default void acceptData(ByteBuf data) {}

    /** Runs the operation after the whole body is verified. Completes once the response has been sent. */
    CompletableFuture<Void> execute(int bodyChecksum);

    /** Frees resources. Called once, whether or not {@link #execute} was called, and after it has completed. */
    default void close() {}

    /** Returns whether this is a large transfer, for which no latency-critical request may wait. */
    default boolean isBulk() {
        return false;
    }
}
