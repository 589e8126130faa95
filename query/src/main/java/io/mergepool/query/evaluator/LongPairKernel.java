package io.mergepool.query.evaluator;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.NumericFunctions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.storage.column.ValueOrder;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Functions of two values that are held in longs: differences of times, powers, GREATEST and LEAST. */
final class LongPairKernel extends CallKernel {
    private final @Nullable LongBinaryOperator function;

    LongPairKernel(Expression.Call call, VectorCompiler compiler) {
        super(call, compiler);
        boolean isDouble = call.type().kind() == TypeKind.DOUBLE;
        boolean isGreatest = call.function() == ScalarFunction.GREATEST;
        function = switch (call.function()) {
            case GREATEST, LEAST ->
                isDouble
                        ? (left, right) ->
                                (ValueOrder.toSortKey(left, true) < ValueOrder.toSortKey(right, true)) == isGreatest
                                        ? right
                                        : left
                        : isGreatest ? Math::max : Math::min;
            case POWER ->
                (base, exponent) -> Double.doubleToRawLongBits(NumericFunctions.computePower(
                        Double.longBitsToDouble(base), Double.longBitsToDouble(exponent)));
            default ->
                findDifference(call.function(), TimeField.valueOf((String)
                        requireNonNull(((Expression.Constant) call.arguments().getLast()).value())));
        };
    }

    private static @Nullable LongBinaryOperator findDifference(ScalarFunction kind, TimeField unit) {
        if (kind == ScalarFunction.DATE_DIFF) {
            return (start, end) -> Math.subtractExact(unit.getUnitIndex(end), unit.getUnitIndex(start));
        }
        return unit.getMicroCount() == 0 ? null : (start, end) -> Math.subtractExact(end, start) / unit.getMicroCount();
    }

    @Override
    @Nullable
    ColumnVector tryComputeVector(ColumnVector[] arguments, int count) {
        boolean skipsNulls = !call.function().isStrict();
        if (function == null
                || (skipsNulls && arguments.length != 2)
                || !(arguments[0] instanceof LongVector left && arguments[1] instanceof LongVector right)) {
            return null;
        }
        long[] results = buffers.getValues(count);
        boolean[] nulls = left.nulls() == null && right.nulls() == null ? null : buffers.getNulls(count);
        try {
            for (int index = 0; index < count; index++) {
                boolean hasNull = nulls != null && (left.isNull(index) || right.isNull(index));
                results[index] = hasNull
                        ? (left.isNull(index) ? right : left).values()[index]
                        : function.applyAsLong(left.values()[index], right.values()[index]);
                if (nulls != null) {
                    nulls[index] = skipsNulls ? left.isNull(index) && right.isNull(index) : hasNull;
                }
            }
        } catch (ArithmeticException _) {
            return null;
        }
        return new LongVector(results, nulls);
    }
}
