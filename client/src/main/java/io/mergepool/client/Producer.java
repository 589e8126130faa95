package io.mergepool.client;

import io.mergepool.protocol.RequestId;
import java.util.UUID;

/** Issues request ids with rising batch numbers. Not thread-safe. */
final class Producer {
    private final String producerId = UUID.randomUUID().toString();
    private long batchNumber;

    RequestId createRequestId() {
        return RequestId.newBuilder()
                .setProducerId(producerId)
                .setBatchNumber(++batchNumber)
                .build();
    }
}
