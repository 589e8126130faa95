package io.mergepool.query.evaluator;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.WideDecimals;
import io.mergepool.storage.column.ValueOrder;
import org.jspecify.annotations.Nullable;

/** Compares two values of one type. A comparison with a constant is a {@link ValueTest} instead. */
final class ComparisonKernel extends CallKernel implements VectorPredicate {
    private final ColumnType type;

    /** Bit 0, 1 or 2 is set if the comparison holds for a left value that is less, equal or greater. */
    private final int acceptedOrders;

    ComparisonKernel(Expression.Call call, VectorCompiler compiler) {
        super(call, compiler);
        type = call.arguments().getFirst().type();
        ScalarFunction function = call.function();
        acceptedOrders = (function.acceptsOrder(-1) ? 1 : 0)
                | (function.acceptsOrder(0) ? 2 : 0)
                | (function.acceptsOrder(1) ? 4 : 0);
    }

    @Override
    public int selectRows(Batch batch, int[] rows, int count, int[] target) {
        long[] results =
                tryComputeVector(evaluateArguments(batch, rows, count), count).values();
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            target[keptCount] = rows[index];
            keptCount += (int) results[index];
        }
        return keptCount;
    }

    /** The value of a NULL row is 0. */
    @Override
    LongVector tryComputeVector(ColumnVector[] arguments, int count) {
        long[] results = buffers.getValues(count);
        boolean[] nulls = combineNulls(arguments[0], arguments[1], count);
        if (arguments[0] instanceof LongVector left && arguments[1] instanceof LongVector right) {
            compareLongs(left.values(), right.values(), results, count);
            for (int index = 0; nulls != null && index < count; index++) {
                results[index] &= nulls[index] ? 0 : 1;
            }
        } else {
            compareStrings(
                    (BytesVector) WideDecimals.toPhysicalForm(arguments[0], type, count),
                    (BytesVector) WideDecimals.toPhysicalForm(arguments[1], type, count),
                    nulls,
                    results,
                    count);
        }
        return new LongVector(results, nulls);
    }

    private void compareLongs(long[] left, long[] right, long[] results, int count) {
        long accepted = acceptedOrders;
        if (type.kind() == TypeKind.DOUBLE) {
            for (int index = 0; index < count; index++) {
                results[index] = matchOrder(
                        accepted, ValueOrder.toSortKey(left[index], true), ValueOrder.toSortKey(right[index], true));
            }
        } else {
            for (int index = 0; index < count; index++) {
                results[index] = matchOrder(accepted, left[index], right[index]);
            }
        }
    }

    private static long matchOrder(long accepted, long left, long right) {
        return (accepted >>> (1 + isLess(right, left) - isLess(left, right))) & 1;
    }

    /** Returns 1 or 0, without a branch. */
    private static long isLess(long left, long right) {
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    }

    private void compareStrings(
            BytesVector left, BytesVector right, boolean @Nullable [] nulls, long[] results, int count) {
        for (int index = 0; index < count; index++) {
            results[index] = 0;
            if (nulls == null || !nulls[index]) {
                int order = Values.compareBytes(
                        type,
                        left.data(),
                        left.getStart(index),
                        left.getEnd(index),
                        right.data(),
                        right.getStart(index),
                        right.getEnd(index));
                results[index] = matchOrder(acceptedOrders, order, 0);
            }
        }
    }
}
