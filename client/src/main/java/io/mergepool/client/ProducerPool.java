package io.mergepool.client;

import io.mergepool.protocol.RequestId;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/**
 * Supplies request ids to callers that have none. Each producer has one request outstanding, and is reused because
 * every shard stores a record per producer. Thread-safe; holds at most one producer per concurrent request.
 */
final class ProducerPool {
    private final Deque<Producer> idleProducers = new ConcurrentLinkedDeque<>();

    /** Runs {@code request} with an unused id. */
    <T> T runWithRequestId(Function<RequestId, T> request) {
        Producer producer = Objects.requireNonNullElseGet(idleProducers.pollFirst(), Producer::new);
        try {
            return request.apply(producer.createRequestId());
        } finally {
            idleProducers.addFirst(producer);
        }
    }
}
