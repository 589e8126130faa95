package io.mergepool.frontend.statement;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rows to which one evaluation of an UPDATE or DELETE could not be applied, because writes changed them after the check.
 * Every attempt learns the same count, and the keys that the owners still have.
 */
final class SkippedRows {
    /** Allows fewer keys than the count at which a shard stops counting. */
    private static final long MAX_HEAP_BYTES = 8 << 20;

    private static final int KEY_OVERHEAD_BYTES = 100;

    private final Set<ByteString> keys = new HashSet<>();
    private long heapBytes;
    private long rowCount;

    void addRowCount(int addedCount) {
        rowCount += addedCount;
    }

    void clearRowCount() {
        rowCount = 0;
    }

    void addKeys(List<ByteString> addedKeys) {
        for (ByteString key : addedKeys) {
            if (heapBytes < MAX_HEAP_BYTES && keys.add(key)) {
                heapBytes += KEY_OVERHEAD_BYTES + key.size();
            }
        }
    }

    long getRowCount() {
        return rowCount;
    }

    boolean hasAllKeys() {
        return keys.size() == rowCount;
    }

    Set<ByteString> getKeys() {
        return keys;
    }
}
