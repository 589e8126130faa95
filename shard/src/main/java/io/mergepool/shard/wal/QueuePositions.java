package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a term's requests in the queue of {@link StatementPriorities}. A position delays nobody by itself, and outlasts the
 * attempts, evaluations and priorities of its request, so only a bounded number of requests can precede one. Leader loop only.
 */
final class QueuePositions {
    /** @param statementId that of the request's read sets */
    record RequestKey(String tenantName, long statementId) {}

    static final class Position {
        final RequestKey key;
        final long order;

        /** The longest time without progress after the request's last begin record, if a conflict has ended that. */
        Duration bulkStall = Duration.ZERO;

        private Position(RequestKey key, long order) {
            this.key = key;
            this.order = order;
        }
    }

    /** A waiting record, a priority and a begin record also refer to their positions, and so keep them beyond this. */
    private static final int MAX_POSITION_COUNT = 4096;

    private static final long POSITION_BYTES = 192;

    private final LinkedHashMap<RequestKey, Position> positionsByKey = new LinkedHashMap<>();
    private long lastOrder;

    @Nullable
    Position findPosition(RequestKey key) {
        return positionsByKey.isEmpty() ? null : positionsByKey.get(key);
    }

    /** Returns a position behind all others. */
    Position createPosition(RequestKey key) {
        Position position = new Position(key, ++lastOrder);
        retainPosition(position);
        return position;
    }

    /** Makes {@code position} the last to be evicted. */
    void retainPosition(Position position) {
        if (position.key.statementId() != 0 && SafetyRule.REQUEST_KEEPS_ITS_QUEUE_POSITION.isEnforced()) {
            positionsByKey.putLast(position.key, position);
            if (positionsByKey.size() > MAX_POSITION_COUNT) {
                positionsByKey.pollFirstEntry();
            }
        }
    }

    void removePosition(RequestKey key) {
        if (!positionsByKey.isEmpty()) {
            positionsByKey.remove(key);
        }
    }

    long getSizeBytes() {
        return POSITION_BYTES * positionsByKey.size();
    }
}
