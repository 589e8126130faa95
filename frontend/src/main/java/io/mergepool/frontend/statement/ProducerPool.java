package io.mergepool.frontend.statement;

import io.mergepool.protocol.RequestId;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Supplies request ids for writes that arrive without one, so that the node can repeat them safely. Producers are reused,
 * because a rising batch number is the cheapest for a shard to check. Thread-safe.
 */
public final class ProducerPool {
    private final Deque<RequestId> unusedIds = new ConcurrentLinkedDeque<>();

    public RequestId acquireRequestId() {
        RequestId requestId = unusedIds.pollFirst();
        return requestId != null
                ? requestId
                : RequestId.newBuilder()
                        .setProducerId("node-" + UUID.randomUUID())
                        .setBatchNumber(1)
                        .build();
    }

    public void releaseRequestId(RequestId requestId) {
        unusedIds.addFirst(requestId.toBuilder()
                .setBatchNumber(requestId.getBatchNumber() + 1)
                .build());
    }
}
