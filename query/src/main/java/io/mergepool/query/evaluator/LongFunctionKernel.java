package io.mergepool.query.evaluator;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.ScalarFunctions;
import io.mergepool.query.value.Casts;
import io.mergepool.query.vector.WideDecimals;
import io.mergepool.storage.scan.ScanBuffers;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A function of one value that is held in a long, and of constants: casts, rounding and the functions of time. */
final class LongFunctionKernel extends CallKernel {
    private static final double MAX_EXACT_DOUBLE = 0x1p53;
    private static final double MAX_NARROW_DECIMAL = 1e18;
    private static final int DATE_CACHE_SIZE = 4096;

    private final ColumnType sourceType;
    private final @Nullable LongUnaryOperator function;
    private final ScanBuffers inputBuffers;

    /** For a DATE argument: pairs of an argument and its result, at the argument's low bits. */
    private long @Nullable [] dateCache;

    LongFunctionKernel(Expression.Call call, VectorCompiler compiler) {
        super(call, compiler);
        sourceType = call.arguments().getFirst().type();
        inputBuffers = compiler.createBuffers();
        boolean isDouble = sourceType.kind() == TypeKind.DOUBLE;
        LongUnaryOperator negate =
                sourceType.kind() == TypeKind.INT ? value -> Math.negateExact((int) value) : Math::negateExact;
        function = switch (call.function()) {
            case NOT -> value -> value ^ 1;
            case NEGATE -> isDouble ? bits -> bits ^ Long.MIN_VALUE : negate;
            case ABS -> isDouble ? bits -> bits & Long.MAX_VALUE : value -> Math.max(value, negate.applyAsLong(value));
            default -> findNarrowFunction(call);
        };
    }

    /** Treats wide decimals as ones of 18 digits. A result beyond those fails, and is then computed row by row. */
    private static @Nullable LongUnaryOperator findNarrowFunction(Expression.Call call) {
        ColumnType sourceType = call.arguments().getFirst().type();
        if (Math.max(sourceType.scale(), call.type().scale()) > ColumnType.MAX_LONG_PRECISION) {
            return null;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(0, new Expression.ColumnReference(0, narrowType(sourceType)));
        return ScalarFunctions.findLongFunction(
                new Expression.Call(call.function(), arguments, narrowType(call.type())));
    }

    private static ColumnType narrowType(ColumnType type) {
        return type.isWideDecimal() ? ColumnType.createDecimal(ColumnType.MAX_LONG_PRECISION, type.scale()) : type;
    }

    @Override
    @Nullable
    ColumnVector tryComputeVector(ColumnVector[] arguments, int count) {
        LongVector input = WideDecimals.narrowVector(arguments[0], count, inputBuffers);
        boolean isExact = Casts.isExactNumeric(sourceType);
        LongVector result = input != null && call.function() == ScalarFunction.CAST && isExact
                ? tryCastNumbers(input, count)
                : null;
        if (result != null) {
            return result;
        }
        if (isExact
                && call.type().kind() == TypeKind.DECIMAL
                && (sourceType.isWideDecimal() || call.type().isWideDecimal())
                && isRescaling()) {
            Int128 value = new Int128();
            RoundingMode mode = ScalarFunctions.getRoundingMode(call.function());
            int addedScale = call.type().scale() - sourceType.scale();
            return tryComputeDecimals(
                    arguments[0].nulls(),
                    count,
                    index -> value.loadValue(arguments[0], index).shiftDigits(addedScale, mode));
        }
        if (input == null
                || function == null
                || (sourceType.isWideDecimal() && computeMagnitudeBound(input.values(), count) >= MAX_NARROW_DECIMAL)) {
            return null;
        }
        try {
            long[] results = buffers.getValues(count);
            if (sourceType.kind() == TypeKind.DATE && count > DATE_CACHE_SIZE / 16) {
                applyThroughCache(function, input, results, count);
            } else {
                for (int index = 0; index < count; index++) {
                    results[index] = input.isNull(index) ? 0 : function.applyAsLong(input.values()[index]);
                }
            }
            return new LongVector(results, input.nulls());
        } catch (MergepoolException | ArithmeticException _) {
            return null;
        }
    }

    /** Returns whether the call only brings its argument to the scale of its result. */
    private boolean isRescaling() {
        return switch (call.function()) {
            case CAST -> true;
            case ROUND, TRUNCATE, FLOOR, CEIL ->
                call.arguments().getLast() instanceof Expression.Constant digitCount
                        && Objects.equals(digitCount.value(), (long) call.type().scale());
            default -> false;
        };
    }

    private void applyThroughCache(LongUnaryOperator dateFunction, LongVector input, long[] results, int count) {
        if (dateCache == null) {
            dateCache = inputBuffers.getValues(2 * DATE_CACHE_SIZE);
            Arrays.fill(dateCache, Long.MIN_VALUE);
        }
        long[] cache = dateCache;
        long[] dates = input.values();
        boolean[] nulls = input.nulls();
        for (int index = 0; index < count; index++) {
            int slot = 2 * ((int) dates[index] & (DATE_CACHE_SIZE - 1));
            if (cache[slot] != dates[index] && (nulls == null || !nulls[index])) {
                cache[slot + 1] = dateFunction.applyAsLong(dates[index]);
                cache[slot] = dates[index];
            }
            results[index] = cache[slot + 1];
        }
    }

    /** Handles the casts that are one multiplication or division. */
    private @Nullable LongVector tryCastNumbers(LongVector input, int count) {
        ColumnType type = call.type();
        long[] values = input.values();
        double bound = computeMagnitudeBound(values, count);
        if (type.kind() == TypeKind.DOUBLE) {
            double divisor = (double) findPowerOfTen(sourceType.scale());
            if (divisor == 0 || bound > MAX_EXACT_DOUBLE) {
                return null;
            }
            long[] results = buffers.getValues(count);
            for (int index = 0; index < count; index++) {
                results[index] = Double.doubleToRawLongBits((double) values[index] / divisor);
            }
            return new LongVector(results, input.nulls());
        }
        long factor = findPowerOfTen(type.scale() - sourceType.scale());
        if (!Casts.isExactNumeric(type) || factor == 0 || !isWithinRange(bound * (double) factor, getMaxValue(type))) {
            return null;
        }
        if (factor == 1) {
            return input;
        }
        long[] results = buffers.getValues(count);
        for (int index = 0; index < count; index++) {
            results[index] = values[index] * factor;
        }
        return new LongVector(results, input.nulls());
    }
}
