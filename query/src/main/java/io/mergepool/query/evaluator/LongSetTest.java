package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.ValueOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** IN or NOT IN a list of values that are held in a long. */
final class LongSetTest implements ValueTest {
    private static final int MAX_BITMAP_BITS = 1 << 16;

    private final long[] sortedKeys;
    private final boolean isNegated;
    private final boolean isDouble;

    /** One bit for each key from the least on, and a clear one after the greatest; null if they are far apart. */
    private final long @Nullable [] bitmap;

    /** @param sortedKeys ascending {@link ValueOrder sort keys} */
    LongSetTest(long[] sortedKeys, boolean isNegated, boolean isDouble) {
        this.sortedKeys = sortedKeys;
        this.isNegated = isNegated;
        this.isDouble = isDouble;
        long width = sortedKeys[sortedKeys.length - 1] - sortedKeys[0];
        long[] words = width >= 0 && width < MAX_BITMAP_BITS ? new long[(int) (width + 1) / Long.SIZE + 1] : null;
        for (int index = 0; words != null && index < sortedKeys.length; index++) {
            long offset = sortedKeys[index] - sortedKeys[0];
            words[(int) (offset >>> 6)] |= 1L << offset;
        }
        this.bitmap = words;
    }

    @Override
    public int selectRows(ColumnVector column, int[] rows, int count, int[] target) {
        long[] values = ((LongVector) column).values();
        boolean[] nulls = column.nulls();
        int negation = isNegated ? 1 : 0;
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            target[keptCount] = rows[index];
            keptCount += (matchKey(ValueOrder.toSortKey(values[index], isDouble)) ^ negation)
                    & (nulls != null && nulls[index] ? 0 : 1);
        }
        return keptCount;
    }

    private int matchKey(long key) {
        if (bitmap == null) {
            return ~Arrays.binarySearch(sortedKeys, key) >>> 31;
        }
        long offset = key - sortedKeys[0];
        int isInside = Selections.isBelow(offset, (long) bitmap.length << 6);
        return (int) (bitmap[(int) (offset >>> 6) & -isInside] >>> offset) & isInside;
    }

    @Override
    public ValueTest.Coverage evaluateBounds(ScalarValue min, ScalarValue max) {
        int position = Arrays.binarySearch(sortedKeys, ValueOrder.toSortKey(min.getLongValue(), isDouble));
        boolean hasKey = position >= 0
                || (~position < sortedKeys.length
                        && sortedKeys[~position] <= ValueOrder.toSortKey(max.getLongValue(), isDouble));
        return hasKey ? Coverage.SOME : isNegated ? Coverage.ALL : Coverage.NONE;
    }
}
