package io.mergepool.query.join;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.query.evaluator.ValueTest;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.RowHasher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The keys of a join's build side, as a test for its probe side: one bit for each value of a narrow range, or else a
 * Bloom filter with three bits in one word. Thread-safe.
 */
public final class KeyFilter implements ValueTest {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long MAX_BITMAP_BITS = 1L << 28;
    private static final int MAX_BITMAP_BITS_PER_KEY = 256;
    private static final int ALWAYS_ALLOWED_BITMAP_BITS = 1 << 22;
    private static final int BLOOM_BITS_PER_KEY = 16;

    private final KeyRange range;
    private final long seed;
    private final boolean isBitmap;
    final long[] words;

    /** The inclusive bounds of the keys. Without keys, {@code min} is above {@code max}. */
    public record KeyRange(long min, long max) {
        public static KeyRange measureColumn(List<RowBatch> batches, int columnIndex) {
            long min = Long.MAX_VALUE;
            long max = Long.MIN_VALUE;
            for (RowBatch batch : batches) {
                KeyRange range = measureVector((LongVector) batch.columns().get(columnIndex), batch.rowCount());
                min = Math.min(min, range.min);
                max = Math.max(max, range.max);
            }
            return new KeyRange(min, max);
        }

        private static KeyRange measureVector(LongVector column, int count) {
            long[] values = column.values();
            boolean[] nulls = column.nulls();
            long min = Long.MAX_VALUE;
            long max = Long.MIN_VALUE;
            for (int index = 0; index < count; index++) {
                if (nulls == null || !nulls[index]) {
                    min = Math.min(min, values[index]);
                    max = Math.max(max, values[index]);
                }
            }
            return new KeyRange(min, max);
        }

        /** Returns the number of values within the bounds, or the greatest long if there are more. */
        long countValues() {
            return min > max ? 0 : LongMath.saturatedAdd(LongMath.saturatedSubtract(max, min), 1);
        }
    }

    /** Filters with equal arguments have the same layout, so their words can be combined. */
    public KeyFilter(KeyRange range, long keyCount, long seed, MemoryReservation memory) {
        this.range = range;
        this.seed = seed;
        this.isBitmap = fitsBitmap(range, keyCount);
        long wordCount = isBitmap
                ? range.countValues() / Long.SIZE + 1
                : Long.highestOneBit(Math.clamp(2 * BLOOM_BITS_PER_KEY * keyCount, 128, MAX_BITMAP_BITS)) / Long.SIZE;
        memory.reserveBytes(wordCount * Long.BYTES);
        this.words = new long[(int) wordCount];
    }

    static boolean fitsBitmap(KeyRange range, long keyCount) {
        return range.countValues()
                <= Math.min(MAX_BITMAP_BITS, ALWAYS_ALLOWED_BITMAP_BITS + MAX_BITMAP_BITS_PER_KEY * keyCount);
    }

    public int getWordCount() {
        return words.length;
    }

    /** Adds the rows [start, end) of {@code keys}. */
    void addKeys(LongVector keys, int start, int end) {
        long[] values = keys.values();
        int shift = Long.numberOfLeadingZeros(words.length - 1);
        int pendingIndex = 0;
        long pendingBits = 0;
        for (int index = start; index < end; index++) {
            if (!keys.isNull(index)) {
                long position = isBitmap ? values[index] - range.min : RowHasher.hashLong(values[index], seed);
                int wordIndex = (int) (position >>> (isBitmap ? 6 : shift));
                if (wordIndex != pendingIndex) {
                    addBits(pendingIndex, pendingBits);
                    pendingIndex = wordIndex;
                    pendingBits = 0;
                }
                pendingBits |= isBitmap ? 1L << position : getBloomBits(position);
            }
        }
        addBits(pendingIndex, pendingBits);
    }

    private void addBits(int wordIndex, long bits) {
        if ((bits & ~words[wordIndex]) != 0) {
            var _ = (long) WORDS.getAndBitwiseOr(words, wordIndex, bits);
        }
    }

    private static long getBloomBits(long hash) {
        return (1L << (hash >>> 24)) | (1L << (hash >>> 30)) | (1L << (hash >>> 36));
    }

    /** Returns the index and the bits of each word that is not 0, for {@link #addWords} on other nodes. */
    public Pipeline exportWords() {
        List<ColumnType> types = List.of(ColumnType.BIGINT, ColumnType.BIGINT);
        AtomicInteger nextWord = new AtomicInteger();
        return Pipeline.createSource(types, Integer.MAX_VALUE, words.length, worker -> {
            Batch batch = worker.createBatch(types);
            long[] indexes = worker.createBuffers().getValues(Batch.MAX_ROW_COUNT);
            long[] bits = worker.createBuffers().getValues(Batch.MAX_ROW_COUNT);
            return () -> {
                int start = nextWord.getAndAdd(Batch.MAX_ROW_COUNT);
                int count = 0;
                for (int index = start; index < Math.min(words.length, start + Batch.MAX_ROW_COUNT); index++) {
                    indexes[count] = index;
                    bits[count] = words[index];
                    count += bits[count] == 0 ? 0 : 1;
                }
                return start >= words.length
                        ? null
                        : batch.wrapRows(new RowBatch(
                                count, List.of(new LongVector(indexes, null), new LongVector(bits, null)), null));
            };
        });
    }

    public void addWords(Batch batch) {
        long[] indexes = ((LongVector) batch.getColumn(0)).values();
        long[] bits = ((LongVector) batch.getColumn(1)).values();
        for (int index = 0; index < batch.getRowCount(); index++) {
            addBits((int) indexes[index], bits[index]);
        }
    }

    @Override
    public int selectRows(ColumnVector column, int[] rows, int count, int[] target) {
        // A NULL row may pass, since the join rejects it anyway.
        long[] values = ((LongVector) column).values();
        return isBitmap
                ? selectByBitmap(words, range.min, values, rows, count, target)
                : selectByBloomFilter(values, rows, count, target);
    }

    private static int selectByBitmap(long[] bitmap, long min, long[] values, int[] rows, int count, int[] target) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            long offset = values[index] - min;
            int isInside = (int) (((offset >>> 6) - bitmap.length) >>> 63);
            target[keptCount] = rows[index];
            keptCount += (int) (bitmap[(int) (offset >>> 6) & -isInside] >>> offset) & isInside;
        }
        return keptCount;
    }

    private int selectByBloomFilter(long[] values, int[] rows, int count, int[] target) {
        long[] filter = words;
        int shift = Long.numberOfLeadingZeros(filter.length - 1);
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            long hash = RowHasher.hashLong(values[index], seed);
            long missingBits = getBloomBits(hash) & ~filter[(int) (hash >>> shift)];
            target[keptCount] = rows[index];
            keptCount += (int) (~(missingBits | -missingBits) >>> 63);
        }
        return keptCount;
    }

    @Override
    public ValueTest.Coverage evaluateBounds(ScalarValue min, ScalarValue max) {
        long low = Math.max(min.getLongValue(), range.min);
        long high = Math.min(max.getLongValue(), range.max);
        if (low > high) {
            return Coverage.NONE;
        }
        if (!isBitmap || high - low > (long) Long.SIZE * Batch.MAX_ROW_COUNT) {
            return Coverage.SOME;
        }
        for (int index = (int) ((low - range.min) >>> 6); index <= (high - range.min) >>> 6; index++) {
            if (words[index] != 0) {
                return Coverage.SOME;
            }
        }
        return Coverage.NONE;
    }
}
