package io.mergepool.storage.memtable;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Some in-memory rows of one range of sequences, in key order. Their keys stay in the chunks. Immutable.
 *
 * <p>The sort is over 64-bit entries that hold the row's offset and, above it, the leading bits in which the keys
 * differ. Shared prefixes and the unused bits of key columns and characters are left out, so composite and string keys
 * rarely tie.
 */
public final class MemoryRun {
    private static final int OFFSET_BITS = 17;

    /** The longest range of sequences that is sorted at once. It limits the time for which one sort delays a shard's writes. */
    static final int MAX_SEQUENCE_COUNT = 1 << OFFSET_BITS;

    public static final int BYTES_PER_ROW = Integer.BYTES;

    private static final int OFFSET_MASK = MAX_SEQUENCE_COUNT - 1;

    /** Shorter remainders of keys are read a word at a time, even if they are equal. */
    private static final int MIN_SKIPPED_KEY_BYTES = 32;

    /** Selects the rows of a run. */
    public interface RowSelector {
        /** Returns one bit for each row of {@code chunk} from {@code 64 * wordIndex} on. */
        long selectRows(MemoryChunk chunk, int wordIndex);
    }

    /** The entries [start, end), whose keys are equal before {@code keyOffset}. */
    private record SortRange(int start, int end, int keyOffset) {}

    final long startSequence;
    final long endSequence;
    /** The sequence of each row, less startSequence. */
    private final int[] offsets;

    MemoryRun(long startSequence, long endSequence, int[] offsets) {
        this.startSequence = startSequence;
        this.endSequence = endSequence;
        this.offsets = offsets;
    }

    /** Sorts the selected {@code rows} in [startSequence, endSequence), a range of at most MAX_SEQUENCE_COUNT. */
    public static MemoryRun sortRows(Memtable rows, long startSequence, long endSequence, RowSelector selector) {
        long[] entries = new long[(int) (endSequence - startSequence)];
        int count = 0;
        for (Memtable.ChunkSlice slice : rows.getSlices(startSequence, endSequence)) {
            for (int firstRow = slice.startRow() & -Long.SIZE; firstRow < slice.endRow(); firstRow += Long.SIZE) {
                long bits = selector.selectRows(slice.chunk(), firstRow / Long.SIZE)
                        & (firstRow < slice.startRow() ? -1L << slice.startRow() : -1L)
                        & (slice.endRow() - firstRow < Long.SIZE ? ~(-1L << slice.endRow()) : -1L);
                long firstOffset = slice.chunk().firstLocation + firstRow - startSequence;
                for (; bits != 0; bits &= bits - 1) {
                    entries[count++] = firstOffset + Long.numberOfTrailingZeros(bits);
                }
            }
        }
        Deque<SortRange> ranges = new ArrayDeque<>(count > 1 ? List.of(new SortRange(0, count, 0)) : List.of());
        while (!ranges.isEmpty()) {
            sortRange(rows, startSequence, entries, ranges);
        }
        int[] offsets = new int[count];
        for (int index = 0; index < count; index++) {
            offsets[index] = (int) entries[index] & OFFSET_MASK;
        }
        return new MemoryRun(startSequence, endSequence, offsets);
    }

    /** Sorts the last of {@code ranges} by as many key bits as an entry holds, and replaces it with those that tie. */
    private static void sortRange(Memtable rows, long startSequence, long[] entries, Deque<SortRange> ranges) {
        SortRange range = ranges.removeLast();
        long[] words = new long[range.end - range.start];
        int freeBitCount = Long.SIZE - 1 - OFFSET_BITS;
        int keyOffset = range.keyOffset;
        boolean hasMoreBits = true;
        while (hasMoreBits && freeBitCount > 0) {
            int maxKeyLength = readKeyWords(rows, startSequence, entries, range.start, keyOffset, words);
            long varyingBits = 0;
            for (long word : words) {
                varyingBits |= word ^ words[0];
            }
            int droppedBitCount = Math.max(0, Long.bitCount(varyingBits) - freeBitCount);
            freeBitCount -= Long.bitCount(varyingBits) - droppedBitCount;
            for (int index = 0; index < words.length && varyingBits != 0; index++) {
                entries[range.start + index] |=
                        Long.compress(words[index], varyingBits) >>> droppedBitCount << (freeBitCount + OFFSET_BITS);
            }
            keyOffset += droppedBitCount == 0 ? Long.BYTES : 0;
            if (varyingBits == 0 && maxKeyLength - keyOffset > MIN_SKIPPED_KEY_BYTES) {
                keyOffset = findCommonPrefixEnd(rows, startSequence, entries, range, keyOffset);
            }
            hasMoreBits = keyOffset < maxKeyLength;
        }
        RadixSort.sortValues(entries, range.start, range.end, freeBitCount + OFFSET_BITS, words);
        for (int start = range.start, end; start < range.end && hasMoreBits; start = end) {
            long keyBits = entries[start] >>> OFFSET_BITS;
            for (end = start; end < range.end && entries[end] >>> OFFSET_BITS == keyBits; end++) {
                entries[end] &= OFFSET_MASK;
            }
            if (end - start > 1) {
                ranges.add(new SortRange(start, end, keyOffset));
            }
        }
    }

    /** Returns an offset from {@code keyOffset} on before which all keys of {@code range} are equal, in one pass over them. */
    private static int findCommonPrefixEnd(
            Memtable rows, long startSequence, long[] entries, SortRange range, int keyOffset) {
        byte[] prefix = null;
        int prefixLength = Integer.MAX_VALUE;
        for (int index = range.start; index < range.end && prefixLength > 0; index++) {
            long sequence = startSequence + (entries[index] & OFFSET_MASK);
            MemoryChunk chunk = rows.getChunk(sequence);
            int rowIndex = MemoryChunk.getRowIndex(sequence);
            int end = chunk.getKeyStart(rowIndex + 1);
            int start = Math.min(end, chunk.getKeyStart(rowIndex) + keyOffset);
            prefixLength = Math.min(prefixLength, end - start);
            if (prefix == null) {
                prefix = Arrays.copyOfRange(chunk.keyData, start, end);
            }
            int mismatch = Arrays.mismatch(prefix, 0, prefixLength, chunk.keyData, start, start + prefixLength);
            prefixLength = mismatch < 0 ? prefixLength : mismatch;
        }
        return keyOffset + prefixLength;
    }

    /**
     * Fills {@code words} with the 8 key bytes at {@code keyOffset} of the entries from {@code start} on, and returns
     * the length of the longest key. Padding with zeros keeps the order, because no key is a prefix of another.
     */
    private static int readKeyWords(
            Memtable rows, long startSequence, long[] entries, int start, int keyOffset, long[] words) {
        int maxKeyLength = 0;
        for (int index = 0; index < words.length; ) {
            MemoryChunk chunk = rows.getChunk(startSequence + (entries[start + index] & OFFSET_MASK));
            byte[] keyData = chunk.keyData;
            int chunkOffset = (int) (chunk.firstLocation - startSequence);
            // The offsets of an unsorted range ascend.
            for (; index < words.length; index++) {
                int rowIndex = ((int) entries[start + index] & OFFSET_MASK) - chunkOffset;
                if (rowIndex >= MemoryChunk.ROW_CAPACITY) {
                    break;
                }
                int keyStart = chunk.getKeyStart(rowIndex);
                int keyLength = chunk.getKeyStart(rowIndex + 1) - keyStart;
                maxKeyLength = Math.max(maxKeyLength, keyLength);
                words[index] = keyLength <= keyOffset
                        ? 0
                        : Long.reverseBytes(Bytes.getPaddedLong(keyData, keyStart + keyOffset, keyLength - keyOffset));
            }
        }
        return maxKeyLength;
    }

    public int getRowCount() {
        return offsets.length;
    }

    public long getSequence(int index) {
        return startSequence + offsets[index];
    }

    /** Returns the index of the first row whose key is at least {@code key}, or the row count. */
    public int findLowerBound(Memtable rows, byte[] key) {
        int low = 0;
        int high = key.length == 0 ? 0 : offsets.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rows.compareKey(getSequence(middle), key, 0, key.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the index of the first row at or above the exclusive {@code bound}; an empty bound gives the row count. */
    public int findEndIndex(Memtable rows, byte[] bound) {
        return bound.length == 0 ? offsets.length : findLowerBound(rows, bound);
    }

    /** Returns the run without the rows that are not among {@code sequences}. */
    MemoryRun retainRows(SequenceRanges sequences) {
        long remainingCount =
                sequences.intersectRange(startSequence, endSequence).countSequences();
        if (remainingCount == endSequence - startSequence) {
            return this;
        }
        int[] retainedOffsets = new int[remainingCount == 0 ? 0 : offsets.length];
        int count = 0;
        for (int index = 0; index < retainedOffsets.length; index++) {
            retainedOffsets[count] = offsets[index];
            count += sequences.containsSequence(getSequence(index)) ? 1 : 0;
        }
        return new MemoryRun(startSequence, endSequence, Arrays.copyOf(retainedOffsets, count));
    }
}
