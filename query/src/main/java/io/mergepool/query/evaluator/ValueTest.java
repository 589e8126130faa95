package io.mergepool.query.evaluator;

import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.storage.column.PackedColumn;

/**
 * A condition on one value that cannot fail. On a table's column, it also prunes pages and filters packed values
 * without decoding them. Only a {@link NullTest} can match NULL. For one thread at a time.
 */
public interface ValueTest {
    /** What statistics prove about the rows of a page. */
    enum Coverage {
        NONE,
        SOME,
        ALL
    }

    /** Stores {@code rows[i]} in target, which may be that array, where row i of values matches. Returns their number. */
    int selectRows(ColumnVector values, int[] rows, int count, int[] target);

    /** Clears the bits of exactly the rows that do not match, or returns false and changes nothing. */
    default boolean tryFilterBits(PackedColumn column, long[] rowBits) {
        return false;
    }

    /** Returns the coverage of values within inclusive bounds. */
    default Coverage evaluateBounds(ScalarValue min, ScalarValue max) {
        return Coverage.SOME;
    }

    default Coverage evaluateStatistics(ColumnStatistics statistics, int rowCount) {
        if (statistics.nullCount() == rowCount) {
            return Coverage.NONE;
        }
        ScalarValue min = statistics.min();
        ScalarValue max = statistics.max();
        Coverage coverage = min == null || max == null ? Coverage.SOME : evaluateBounds(min, max);
        return coverage == Coverage.ALL && statistics.nullCount() != 0 ? Coverage.SOME : coverage;
    }
}
