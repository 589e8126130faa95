package io.mergepool.shard.ledger;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.ProducerState;

/**
 * What a request has changed on one shard so far.
 *
 * @param resumeKey the normalized key at which the next part of a large UPDATE or DELETE starts; empty if none remains
 */
public record RequestOutcome(long changedRowCount, ByteString resumeKey) {
    public static RequestOutcome fromState(ProducerState request) {
        return new RequestOutcome(request.getChangedRowCount(), request.getResumeKey());
    }

    public boolean isComplete() {
        return resumeKey.isEmpty();
    }
}
