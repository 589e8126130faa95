package io.mergepool.storage.visibility;

import com.google.common.math.IntMath;
import org.jspecify.annotations.Nullable;

/** An immutable set of sequences: a bitmap if they are dense, and otherwise a hash table behind a bitmap filter. */
public final class SequenceSet {
    private static final long MAX_BITS_PER_SEQUENCE = 128;
    private static final long MAX_BIT_COUNT = 1L << 29;

    private final long minSequence;
    private final long maxSequence;
    private final long[] words;
    /** Null if no two sequences from minSequence to maxSequence share a bit. */
    private final @Nullable LongIndex exactSequences;

    /** Creates the set of {@code sequences[0, count)}. */
    public SequenceSet(long[] sequences, int count) {
        long min = count == 0 ? 1 : sequences[0];
        long max = count == 0 ? 0 : sequences[0];
        for (int index = 0; index < count; index++) {
            min = Math.min(min, sequences[index]);
            max = Math.max(max, sequences[index]);
        }
        minSequence = min;
        maxSequence = max;
        long spanBitCount = maxSequence - minSequence + 1;
        long bitCount = Math.min(spanBitCount, Math.min(MAX_BIT_COUNT, MAX_BITS_PER_SEQUENCE * count));
        words = new long[IntMath.ceilingPowerOfTwo((int) (bitCount / Long.SIZE) + 1)];
        exactSequences = spanBitCount <= (long) Long.SIZE * words.length ? null : new LongIndex(count);
        for (int index = 0; index < count; index++) {
            long sequence = sequences[index];
            words[getWordIndex(sequence)] |= 1L << (sequence - minSequence);
            if (exactSequences != null) {
                exactSequences.addValue(sequence);
            }
        }
    }

    private int getWordIndex(long sequence) {
        return (int) ((sequence - minSequence) >>> 6) & (words.length - 1);
    }

    /** Writes the indexes of those of the first {@code count} sequences that are in the set, and returns their count. */
    public int selectMembers(long[] sequences, int count, int[] selection) {
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            long sequence = sequences[index];
            long isInRange = ~((sequence - minSequence) | (maxSequence - sequence)) >>> 63;
            selection[selectedCount] = index;
            selectedCount += (int) (words[getWordIndex(sequence)] >>> (sequence - minSequence) & isInRange);
        }
        if (exactSequences == null) {
            return selectedCount;
        }
        int memberCount = 0;
        for (int index = 0; index < selectedCount; index++) {
            selection[memberCount] = selection[index];
            memberCount += exactSequences.findIndex(sequences[selection[index]]) >= 0 ? 1 : 0;
        }
        return memberCount;
    }
}
