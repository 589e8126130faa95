package io.mergepool.shard.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The sizes in which ledgers store requests.
 *
 * @param retention the minimum time for which a repeated request is recognized
 * @param maxInlineRequestCount requests in a LedgerState, beyond which they move to a run
 * @param maxInlineProducerCount producers in a LedgerState, beyond which the less recently used half moves to a run
 * @param blockEntryCount entries in one block of a run
 */
public record RequestConfiguration(
        Duration retention, int maxInlineRequestCount, int maxInlineProducerCount, int blockEntryCount) {
    /** The retention is an hour above the documented one, for clocks that run up to 4% fast. */
    public static final RequestConfiguration DEFAULT = new RequestConfiguration(Duration.ofHours(25), 2048, 1024, 4096);

    public RequestConfiguration {
        checkArgument(
                retention.isPositive()
                        && maxInlineRequestCount > 0
                        && maxInlineProducerCount > 0
                        && blockEntryCount > 0,
                "Expected positive values: retention=%s, maxInlineRequestCount=%s, maxInlineProducerCount=%s, blockEntryCount=%s",
                retention,
                maxInlineRequestCount,
                maxInlineProducerCount,
                blockEntryCount);
    }

    RequestConfiguration withMaxInlineRequestCount(int requestCount) {
        return new RequestConfiguration(retention, requestCount, maxInlineProducerCount, blockEntryCount);
    }
}
