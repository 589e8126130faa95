package io.mergepool.query.evaluator;

import io.mergepool.query.vector.Batch;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Evaluates a condition that computes text on as many rows at a time as {@link TextVolume} allows. */
record SlicedPredicate(VectorPredicate predicate, TextVolume volume, LongConsumer reserveBytes)
        implements VectorPredicate {
    @Override
    public int selectRows(Batch batch, int[] rows, int count, int[] target) {
        int sliceRowCount = volume.computeSliceRowCount(batch);
        if (count <= sliceRowCount) {
            return predicate.selectRows(batch, rows, count, target);
        }
        int keptCount = 0;
        for (int start = 0; start < count; start += sliceRowCount) {
            // This throws if the query has ended meanwhile.
            reserveBytes.accept(0);
            int[] slice = Arrays.copyOfRange(rows, start, Math.min(count, start + sliceRowCount));
            int matchCount = predicate.selectRows(batch, slice, slice.length, slice);
            System.arraycopy(slice, 0, target, keptCount, matchCount);
            keptCount += matchCount;
        }
        return keptCount;
    }
}
