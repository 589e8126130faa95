package io.mergepool.query;

import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LedgerOutcome;
import java.util.Map;
import java.util.Optional;

/**
 * What the shards of a table have applied of one request before format version 4. Both maps are by shard index.
 *
 * @param outcomes of the shards that have the request
 * @param hasReachedBatchNumber whether the producer has used this or a higher number, with any content
 * @param errors of the shards that cannot tell. They concern only a request that writes to them
 */
public record LedgerOutcomes(
        Map<Integer, LedgerOutcome> outcomes, boolean hasReachedBatchNumber, Map<Integer, MergepoolException> errors) {
    public static final LedgerOutcomes NONE = new LedgerOutcomes(Map.of(), false, Map.of());

    /** Returns whether the request is new to every shard. */
    public boolean isEmpty() {
        return outcomes.isEmpty() && errors.isEmpty();
    }

    /** Throws the error of a shard that cannot tell. */
    public Optional<LedgerOutcome> findOutcome(int shardIndex) {
        MergepoolException error = errors.get(shardIndex);
        if (error != null) {
            throw error;
        }
        return Optional.ofNullable(outcomes.get(shardIndex));
    }
}
