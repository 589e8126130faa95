package io.mergepool.query.evaluator;

import io.mergepool.common.ErrorReason;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.NumericFunctions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.ErrorValues;
import io.mergepool.query.vector.WideDecimals;
import io.mergepool.storage.scan.ScanBuffers;
import java.math.RoundingMode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The five arithmetic operators on integers and decimals: in longs where the values allow it, and else in 128 bits. */
final class ExactArithmeticKernel extends CallKernel {
    private final ScalarFunction function;
    private final boolean checksDigits;
    private final long maxValue;
    private final ScanBuffers leftBuffers;
    private final ScanBuffers rightBuffers;

    /** These bring the operands to the scales that give the result's. 0 if that takes rounding or more than a long. */
    private final long leftFactor;

    private final long rightFactor;

    ExactArithmeticKernel(Expression.Call call, VectorCompiler compiler) {
        super(call, compiler);
        function = switch (call.function()) {
            case CHECKED_ADD -> ScalarFunction.ADD;
            case CHECKED_DIVIDE, STICKY_DIVIDE -> ScalarFunction.DIVIDE;
            case CHECKED_MULTIPLY, STICKY_MULTIPLY -> ScalarFunction.MULTIPLY;
            default -> call.function();
        };
        checksDigits = function != call.function();
        maxValue = getMaxValue(call.type());
        leftBuffers = compiler.createBuffers();
        rightBuffers = compiler.createBuffers();
        int rightScale = call.arguments().getLast().type().scale();
        int missingScale =
                call.type().scale() - call.arguments().getFirst().type().scale();
        leftFactor = findPowerOfTen(
                switch (function) {
                    case MULTIPLY -> missingScale - rightScale;
                    case DIVIDE -> missingScale + rightScale;
                    default -> missingScale;
                });
        rightFactor = function == ScalarFunction.MULTIPLY || function == ScalarFunction.DIVIDE
                ? 1
                : findPowerOfTen(call.type().scale() - rightScale);
    }

    @Override
    @Nullable
    ColumnVector tryComputeVector(ColumnVector[] arguments, int count) {
        LongVector left = WideDecimals.narrowVector(arguments[0], count, leftBuffers);
        LongVector right = WideDecimals.narrowVector(arguments[1], count, rightBuffers);
        boolean[] nulls = combineNulls(arguments[0], arguments[1], count);
        boolean usesInt128 = call.type().kind() == TypeKind.DECIMAL && function != ScalarFunction.REMAINDER;
        if (left != null && right != null && leftFactor != 0 && rightFactor != 0) {
            long[] results = buffers.getValues(count);
            if (tryComputeUnchecked(left.values(), right.values(), results, count)
                    || (!usesInt128 && tryComputeChecked(left.values(), right.values(), nulls, results, count))) {
                return new LongVector(results, nulls);
            }
        }
        return usesInt128
                ? tryComputeWide(arguments[0], Objects.requireNonNullElse(right, arguments[1]), nulls, count)
                : null;
    }

    /** A CASE around a subquery often excludes many rows with a zero divisor, so these cost no exception. */
    @Override
    void excludeFailingRows(ColumnVector[] arguments, int[] rows, int count, RowErrors errors) {
        LongVector divisors = function == ScalarFunction.DIVIDE || function == ScalarFunction.REMAINDER
                ? WideDecimals.narrowVector(arguments[1], count, rightBuffers)
                : null;
        if (divisors == null) {
            return;
        }
        int entryIndex = errors.addEntry(ErrorValues.encodeError(ErrorReason.DIVISION_BY_ZERO, "Division by zero"));
        boolean[] nulls = rightBuffers.getNulls(count);
        for (int index = 0; index < count; index++) {
            boolean isNull = divisors.isNull(index) || arguments[0].isNull(index);
            nulls[index] = isNull || divisors.values()[index] == 0;
            if (nulls[index] && !isNull) {
                errors.recordError(rows[index], entryIndex);
            }
        }
        arguments[1] = new LongVector(divisors.values(), nulls);
    }

    private @Nullable ColumnVector tryComputeWide(
            ColumnVector left, ColumnVector right, boolean @Nullable [] nulls, int count) {
        int missingScale =
                call.type().scale() - call.arguments().getFirst().type().scale();
        int rightScale = call.arguments().getLast().type().scale();
        RoundingMode mode = RoundingMode.HALF_UP;
        Int128 result = new Int128();
        Int128 minResult = new Int128()
                .loadValue(
                        new LongVector(new long[] {findPowerOfTen(NumericFunctions.MIN_SIGNIFICANT_DIGITS - 1)}, null),
                        0);
        if (function == ScalarFunction.MULTIPLY && right instanceof LongVector factors) {
            return tryComputeDecimals(nulls, count, index -> {
                result.loadValue(left, index).multiplyBy(factors.values()[index]);
                boolean needsCheck = checksDigits && missingScale < rightScale && !isZero(result);
                result.shiftDigits(missingScale - rightScale, mode);
                return needsCheck ? requireMagnitude(result, minResult) : result;
            });
        }
        if (function == ScalarFunction.DIVIDE
                && right instanceof LongVector divisors
                && missingScale + rightScale >= 0) {
            return tryComputeDecimals(nulls, count, index -> {
                boolean needsCheck = !isZero(result.loadValue(left, index)) && checksDigits;
                result.shiftDigits(missingScale + rightScale, mode).divideBy(divisors.values()[index], mode);
                return needsCheck ? requireMagnitude(result, minResult) : result;
            });
        }
        if (call.function() == ScalarFunction.CHECKED_ADD) {
            Int128 addend = new Int128();
            return tryComputeDecimals(nulls, count, index -> {
                boolean needsCheck = !isZero(result.loadValue(left, index));
                needsCheck |= !isZero(addend.loadValue(right, index));
                result.shiftDigits(missingScale, mode)
                        .addValue(addend.shiftDigits(call.type().scale() - rightScale, mode));
                return needsCheck ? requireMagnitude(result, minResult) : result;
            });
        }
        if ((function == ScalarFunction.ADD || function == ScalarFunction.SUBTRACT)
                && leftFactor != 0
                && rightFactor != 0) {
            Int128 addend = new Int128();
            long addendFactor = function == ScalarFunction.ADD ? rightFactor : -rightFactor;
            return tryComputeDecimals(
                    nulls,
                    count,
                    index -> result.loadValue(left, index)
                            .multiplyBy(leftFactor)
                            .addValue(addend.loadValue(right, index).multiplyBy(addendFactor)));
        }
        return null;
    }

    private static boolean isZero(Int128 value) {
        return value.getLowWord() == 0 && value.getHighWord() == 0;
    }

    private static Int128 requireMagnitude(Int128 result, Int128 minResult) {
        if (result.hasMagnitudeBelow(minResult)) {
            throw new ArithmeticException("The result must be checked for lost digits");
        }
        return result;
    }

    /** Succeeds if the magnitudes of the operands exclude an overflow. */
    private boolean tryComputeUnchecked(long[] left, long[] right, long[] results, int count) {
        if (function == ScalarFunction.DIVIDE || function == ScalarFunction.REMAINDER) {
            return false;
        }
        double leftBound =
                computeMagnitudeBound(left, call.arguments().getFirst() instanceof Expression.Constant ? 1 : count)
                        * (double) leftFactor;
        double rightBound =
                computeMagnitudeBound(right, call.arguments().getLast() instanceof Expression.Constant ? 1 : count)
                        * (double) rightFactor;
        if (!isWithinRange(
                function == ScalarFunction.MULTIPLY ? leftBound * rightBound : leftBound + rightBound, maxValue)) {
            return false;
        }
        if (function == ScalarFunction.MULTIPLY) {
            multiplyValues(left, right, leftFactor, results, count);
        } else {
            addValues(
                    left,
                    leftFactor,
                    right,
                    function == ScalarFunction.ADD ? rightFactor : -rightFactor,
                    results,
                    count);
        }
        return true;
    }

    private static void addValues(
            long[] left, long leftFactor, long[] right, long rightFactor, long[] results, int count) {
        for (int index = 0; index < count; index++) {
            results[index] = left[index] * leftFactor + right[index] * rightFactor;
        }
    }

    private static void multiplyValues(long[] left, long[] right, long factor, long[] results, int count) {
        for (int index = 0; index < count; index++) {
            results[index] = left[index] * right[index] * factor;
        }
    }

    private boolean tryComputeChecked(
            long[] left, long[] right, boolean @Nullable [] nulls, long[] results, int count) {
        try {
            for (int index = 0; index < count; index++) {
                long result = nulls != null && nulls[index]
                        ? 0
                        : computeExactly(
                                Math.multiplyExact(left[index], leftFactor),
                                Math.multiplyExact(right[index], rightFactor));
                if (result > maxValue || result < -maxValue) {
                    return false;
                }
                results[index] = result;
            }
            return true;
        } catch (ArithmeticException _) {
            return false;
        }
    }

    private long computeExactly(long left, long right) {
        return switch (function) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE -> Math.divideExact(left, right);
            default -> left % right;
        };
    }
}
