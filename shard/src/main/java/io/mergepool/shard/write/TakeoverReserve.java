package io.mergepool.shard.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.mergepool.protocol.ShardId;
import java.util.Map;

/**
 * The parts of the row and byte bounds that writes may fill, so that the loss of one member takes no node past its bound. See
 * docs/backpressure.md.
 *
 * @param admissionPercent for all shards of the node
 * @param exposurePercent for the shards that any one successor would inherit
 * @param successorNames the member that would inherit each shard. Any member may inherit a shard without an entry
 */
public record TakeoverReserve(int admissionPercent, int exposurePercent, Map<ShardId, String> successorNames) {
    /** For the only member of a group. */
    public static final TakeoverReserve NONE = new TakeoverReserve(100, 100, Map.of());

    /** Holds for any placement, even if all of a member's backlog is in one shard. */
    public static final TakeoverReserve HALF = new TakeoverReserve(50, 50, Map.of());

    public TakeoverReserve {
        checkArgument(
                exposurePercent > 0 && exposurePercent <= admissionPercent && admissionPercent <= 100,
                "Expected 0 < exposurePercent <= admissionPercent <= 100: exposurePercent=%s, admissionPercent=%s",
                exposurePercent,
                admissionPercent);
    }
}
