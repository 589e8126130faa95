package io.mergepool.shard.ledger;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.ProducerState;
import java.util.List;

/**
 * What a request has changed on one shard so far.
 *
 * @param resumeKey the normalized key at which the next part of a large UPDATE or DELETE starts; empty if none remains
 * @param skippedRowCount the rows that the statement could not change, up to {@link #MAX_SKIPPED_ROW_COUNT}
 * @param skippedKeys the normalized keys of some of those. The ledger does not keep them
 */
public record RequestOutcome(
        long changedRowCount, ByteString resumeKey, int skippedRowCount, List<ByteString> skippedKeys) {
    public static final int MAX_SKIPPED_ROW_COUNT = (1 << 21) - 1;

    private static final int CHANGED_ROW_COUNT_BITS = 42;

    /** The outcome of a complete request that skipped no row. */
    public RequestOutcome(long changedRowCount) {
        this(changedRowCount, ByteString.EMPTY, 0, List.of());
    }

    public static RequestOutcome fromState(ProducerState request) {
        return new RequestOutcome(
                request.getChangedRowCount(), request.getResumeKey(), request.getSkippedRowCount(), List.of());
    }

    static RequestOutcome fromLedgerValue(long value) {
        return new RequestOutcome(
                value & ((1L << CHANGED_ROW_COUNT_BITS) - 1),
                ByteString.EMPTY,
                (int) (value >> CHANGED_ROW_COUNT_BITS),
                List.of());
    }

    public RequestOutcome withSkippedKeys(List<ByteString> keys) {
        return new RequestOutcome(changedRowCount, resumeKey, skippedRowCount, keys);
    }

    long toLedgerValue() {
        return changedRowCount | (long) skippedRowCount << CHANGED_ROW_COUNT_BITS;
    }

    public boolean isComplete() {
        return resumeKey.isEmpty();
    }
}
