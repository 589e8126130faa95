package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.expression.Expression;

/** The five arithmetic operators on DOUBLE, which never fail. */
final class DoubleArithmeticKernel extends CallKernel {
    DoubleArithmeticKernel(Expression.Call call, VectorCompiler compiler) {
        super(call, compiler);
    }

    @Override
    ColumnVector tryComputeVector(ColumnVector[] arguments, int count) {
        long[] left = ((LongVector) arguments[0]).values();
        long[] right = ((LongVector) arguments[1]).values();
        long[] results = buffers.getValues(count);
        switch (call.function()) {
            case ADD -> {
                for (int index = 0; index < count; index++) {
                    results[index] = toBits(fromBits(left[index]) + fromBits(right[index]));
                }
            }
            case SUBTRACT -> {
                for (int index = 0; index < count; index++) {
                    results[index] = toBits(fromBits(left[index]) - fromBits(right[index]));
                }
            }
            case MULTIPLY -> {
                for (int index = 0; index < count; index++) {
                    results[index] = toBits(fromBits(left[index]) * fromBits(right[index]));
                }
            }
            case DIVIDE -> {
                for (int index = 0; index < count; index++) {
                    results[index] = toBits(fromBits(left[index]) / fromBits(right[index]));
                }
            }
            default -> {
                for (int index = 0; index < count; index++) {
                    results[index] = toBits(fromBits(left[index]) % fromBits(right[index]));
                }
            }
        }
        return new LongVector(results, combineNulls(arguments[0], arguments[1], count));
    }

    private static double fromBits(long bits) {
        return Double.longBitsToDouble(bits);
    }

    private static long toBits(double value) {
        return Double.doubleToRawLongBits(value);
    }
}
