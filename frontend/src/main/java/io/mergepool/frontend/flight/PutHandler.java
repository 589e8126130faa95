package io.mergepool.frontend.flight;

import com.google.protobuf.MessageLite;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import java.util.concurrent.CompletableFuture;

/** Consumes the Arrow batches of one DoPut. */
interface PutHandler extends AutoCloseable {
    /** Returns whether the response depends on the batches, so that it must wait for the end of the client's stream. */
    default boolean readsBatches() {
        return true;
    }

    void addBatch(ArrowStreamDecoder.DecodedBatch batch);

    /** Returns the metadata of the response. */
    CompletableFuture<? extends MessageLite> finishRequest();

    @Override
    default void close() {}
}
