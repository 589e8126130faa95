package io.mergepool.shard.ledger;

import io.mergepool.protocol.ProducerState;

/**
 * A ledger's value for a request.
 *
 * @param skippedRowCount the rows that a statement of a format version before 4 could not change, and else the value's high bits
 */
public record RequestOutcome(long changedRowCount, int skippedRowCount) {
    private static final int CHANGED_ROW_COUNT_BITS = 42;

    public static RequestOutcome fromState(ProducerState request) {
        return new RequestOutcome(request.getChangedRowCount(), request.getSkippedRowCount());
    }

    static RequestOutcome fromLedgerValue(long value) {
        return new RequestOutcome(
                value & ((1L << CHANGED_ROW_COUNT_BITS) - 1), (int) (value >> CHANGED_ROW_COUNT_BITS));
    }

    long toLedgerValue() {
        return changedRowCount | (long) skippedRowCount << CHANGED_ROW_COUNT_BITS;
    }
}
