package io.mergepool.common;

import io.mergepool.protocol.RequestId;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/**
 * Supplies request ids for writes that have none, so that they can be repeated safely. Each producer has one request outstanding,
 * and is reused because the deduplication index stores an entry for each producer. Thread-safe.
 */
public final class ProducerPool {
    private final Deque<RequestId> unusedIds = new ConcurrentLinkedDeque<>();

    /** Runs {@code request} with an unused id. */
    public <T> T runWithRequestId(Function<RequestId, T> request) {
        RequestId requestId = acquireRequestId();
        try {
            return request.apply(requestId);
        } finally {
            releaseRequestId(requestId);
        }
    }

    public RequestId acquireRequestId() {
        RequestId requestId = unusedIds.pollFirst();
        return requestId != null
                ? requestId
                : RequestId.newBuilder()
                        .setProducerId(UUID.randomUUID().toString())
                        .setBatchNumber(1)
                        .build();
    }

    public void releaseRequestId(RequestId requestId) {
        unusedIds.addFirst(requestId.toBuilder()
                .setBatchNumber(requestId.getBatchNumber() + 1)
                .build());
    }
}
