package io.mergepool.node.routing;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.RequestId;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Supplies request ids for writes that arrive without one, so that the router can repeat them safely. Each producer has
 * one batch outstanding, and producers are reused because each one takes space in the manifests. Thread-safe.
 */
final class ProducerPool {
    private record IdleProducer(RequestId nextRequestId, long releaseNanos) {}

    /** Shards expire their least recently used producers, so a producer that has been idle this long is not reused. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Deque<IdleProducer> idleProducers = new ConcurrentLinkedDeque<>();

    /** Runs {@code operation} with {@code clientRequestId} or, if that is null, with an id from the pool. */
    <T> CompletableFuture<T> runOperation(
            @Nullable RequestId clientRequestId, Function<RequestId, CompletableFuture<T>> operation) {
        if (clientRequestId != null) {
            return operation.apply(clientRequestId);
        }
        IdleProducer pooled = idleProducers.pollFirst();
        if (pooled != null && System.nanoTime() - pooled.releaseNanos() > MAX_IDLE_NANOS) {
            idleProducers.clear();
            pooled = null;
        }
        RequestId requestId = pooled != null
                ? pooled.nextRequestId()
                : RequestId.newBuilder()
                        .setProducerId("node-" + UUID.randomUUID())
                        .setBatchNumber(1)
                        .build();
        return operation.apply(requestId).whenComplete((_, error) -> {
            if (error == null || MergepoolException.hasCode(error, ErrorCode.RETRY_LATER)) {
                idleProducers.addFirst(new IdleProducer(
                        requestId.toBuilder()
                                .setBatchNumber(requestId.getBatchNumber() + 1)
                                .build(),
                        System.nanoTime()));
            }
        });
    }
}
