package io.mergepool.storage.index;

/**
 * Remembers about when each key of a shard was last written, so that a search can start at the run that has its visible
 * row. Keys that share an entry overwrite each other, and a wrong hint only costs time. One thread writes; any reads.
 */
public final class SequenceHints {
    /** A hint is a sequence rounded down to a multiple of {@code 2^GRANULE_BITS}. */
    public static final int GRANULE_BITS = 10;

    private static final int MAX_ENTRY_COUNT = 1 << 20;

    /** The low bits of a sequence's granule number, or 0 for a key that was not written since the shard was opened. */
    private volatile char[] entries = new char[2];

    private static int getEntryIndex(char[] table, long hash) {
        return (int) (hash >>> Long.numberOfLeadingZeros(table.length - 1));
    }

    /** Records that the keys with {@code hashes} have the sequences from {@code firstSequence} on. */
    public void recordWrites(long[] hashes, long firstSequence, long fileRowCount) {
        char[] table = entries;
        while (table.length < Math.min(MAX_ENTRY_COUNT, fileRowCount)) {
            char[] larger = new char[2 * table.length];
            for (int index = 0; index < larger.length; index++) {
                larger[index] = table[index / 2];
            }
            table = larger;
            entries = larger;
        }
        for (int index = 0; index < hashes.length; index++) {
            table[getEntryIndex(table, hashes[index])] = (char) ((firstSequence + index) >>> GRANULE_BITS);
        }
    }

    /** Returns the probable sequence of a key, which is at most {@code lastSequence}, or 0 if there is no hint. */
    public long getSequence(long hash, long lastSequence) {
        char[] table = entries;
        long entry = table[getEntryIndex(table, hash)];
        long lastGranule = lastSequence >>> GRANULE_BITS;
        // Without a branch, so that the cache misses of successive calls overlap.
        return (lastGranule - (char) (lastGranule - entry)) << GRANULE_BITS & -entry >> 63;
    }
}
