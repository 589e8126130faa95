package io.mergepool.shard.wal;

import io.mergepool.format.key.Keys;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.SequencedCollection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive accesses of one table. The first search of a full block builds a summary, with which later ones skip it, so the writes
 * of a table without statements cost no more than their copy. For one thread.
 */
final class AccessBlock {
    /** @param chainId 0 if the record belongs to no chain */
    record Access(long slot, TableKeys keys, long chainId) {}

    private static final int FULL_ACCESS_COUNT = 64;
    private static final int FULL_HASH_COUNT = 1024;
    /** Each hash sets 4 bits of one word, which gives 0.5% false positives. */
    private static final int HASHES_PER_FILTER_WORD = 4;

    private static final int BITS_PER_HASH = 4;
    private static final int BIT_INDEX_WIDTH = 6;
    private static final int SUMMARY_OVERHEAD_BYTES = 128;

    /**
     * @param shards has the shards of all accesses
     * @param filter a Bloom filter of the key hashes, or null if an access has none
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Summary(TableKeys shards, long @Nullable [] filter) {}

    private final Deque<Access> accesses = new ArrayDeque<>(1);
    private int addedCount;
    private int hashCount;
    private @Nullable Summary summary;

    boolean isFull() {
        return addedCount >= FULL_ACCESS_COUNT || hashCount >= FULL_HASH_COUNT;
    }

    boolean isEmpty() {
        return accesses.isEmpty();
    }

    /** In log order. Do not change it. */
    SequencedCollection<Access> getAccesses() {
        return accesses;
    }

    long getLastSlot() {
        return accesses.getLast().slot;
    }

    /** The block must not be full. */
    void addAccess(Access access) {
        long[] hashes = access.keys.keyHashes();
        accesses.add(access);
        addedCount++;
        hashCount += hashes == null ? 0 : hashes.length;
    }

    /** The summary remains that of a superset. */
    Access removeFirstAccess() {
        return accesses.removeFirst();
    }

    long getSummaryBytes() {
        if (summary == null) {
            return 0;
        }
        return SUMMARY_OVERHEAD_BYTES + (summary.filter == null ? 0 : (long) Long.BYTES * summary.filter.length);
    }

    /** Returns whether an access from {@code firstSlot} on that passes {@code filter} may have one of the keys. */
    boolean hasAccess(KeyMatcher matcher, long firstSlot, Predicate<Access> filter) {
        if (!mayHaveKeys(matcher.keys)) {
            return false;
        }
        for (Access access : accesses.reversed()) {
            if (access.slot < firstSlot) {
                break;
            }
            if (filter.test(access) && matcher.overlapsKeys(access.keys)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false only if no access has one of {@code keys}. It takes no more steps than the block has hashes. */
    boolean mayHaveKeys(TableKeys keys) {
        if (!isFull()) {
            return true;
        }
        if (summary == null) {
            summary = new Summary(mergeShards(), createFilter());
        }
        long[] filter = summary.filter;
        long[] hashes = keys.keyHashes();
        if (!summary.shards.sharesShard(keys)) {
            return false;
        }
        if (filter == null || hashes == null || hashes.length > hashCount) {
            return true;
        }
        for (long keyHash : hashes) {
            long hash = Keys.computeHash(keyHash);
            long bits = computeBits(hash);
            if ((filter[computeWordIndex(filter, hash)] & bits) == bits) {
                return true;
            }
        }
        return false;
    }

    private TableKeys mergeShards() {
        long tableId = accesses.getFirst().keys.tableId();
        BitSet union = new BitSet();
        for (Access access : accesses) {
            BitSet shardIndexes = access.keys.shardIndexes();
            if (shardIndexes == null) {
                return TableKeys.selectTable(tableId);
            }
            union.or(shardIndexes);
        }
        return new TableKeys(tableId, union, null);
    }

    private long @Nullable [] createFilter() {
        long[] filter = new long[hashCount / HASHES_PER_FILTER_WORD + 1];
        for (Access access : accesses) {
            long[] hashes = access.keys.keyHashes();
            if (hashes == null) {
                return null;
            }
            for (long keyHash : hashes) {
                long hash = Keys.computeHash(keyHash);
                filter[computeWordIndex(filter, hash)] |= computeBits(hash);
            }
        }
        return filter;
    }

    private static int computeWordIndex(long[] filter, long hash) {
        return (int) (((hash >>> Integer.SIZE) * filter.length) >>> Integer.SIZE);
    }

    /** Uses the bits of {@code hash} below those of the word's index. */
    private static long computeBits(long hash) {
        long bits = 0;
        for (int index = 1; index <= BITS_PER_HASH; index++) {
            bits |= 1L << (hash >>> (Integer.SIZE - BIT_INDEX_WIDTH * index));
        }
        return bits;
    }
}
