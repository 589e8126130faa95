package io.mergepool.shard.wal;

import com.google.common.math.IntMath;
import io.mergepool.format.key.Keys;
import org.jspecify.annotations.Nullable;

/** Compares one {@link TableKeys} with others, through a hash table that it builds on first use. For one thread. */
final class KeyMatcher {
    final TableKeys keys;

    /** Open addressing. An element is 0, or a key hash with its lowest bit set. */
    private long @Nullable [] hashTable;

    KeyMatcher(TableKeys keys) {
        this.keys = keys;
    }

    /** Returns false only if {@code other} has no key in common with {@link #keys}. */
    boolean overlapsKeys(TableKeys other) {
        if (!keys.sharesShard(other)) {
            return false;
        }
        long[] ownHashes = keys.keyHashes();
        long[] otherHashes = other.keyHashes();
        if (ownHashes == null || otherHashes == null) {
            return true;
        }
        if (hashTable == null) {
            hashTable = new long[computeCapacity(ownHashes)];
            for (long hash : ownHashes) {
                hashTable[findIndex(hashTable, hash)] = hash | 1;
            }
        }
        for (long hash : otherHashes) {
            if (hashTable[findIndex(hashTable, hash)] != 0) {
                return true;
            }
        }
        return false;
    }

    /** Includes the hash table, also before it is built. */
    long computeSizeBytes() {
        long[] hashes = keys.keyHashes();
        return keys.computeSizeBytes() + (hashes == null ? 0 : (long) Long.BYTES * computeCapacity(hashes));
    }

    private static int computeCapacity(long[] hashes) {
        return IntMath.ceilingPowerOfTwo(2 * hashes.length + 16);
    }

    /** Returns the index of {@code hash}, or of the empty element that it would take. */
    private static int findIndex(long[] table, long hash) {
        int mask = table.length - 1;
        int index = (int) (Keys.computeHash(hash | 1) >>> Integer.SIZE) & mask;
        while (table[index] != 0 && table[index] != (hash | 1)) {
            index = (index + 1) & mask;
        }
        return index;
    }
}
