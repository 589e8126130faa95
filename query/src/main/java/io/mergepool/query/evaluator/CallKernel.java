package io.mergepool.query.evaluator;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.ScalarFunctions;
import io.mergepool.query.value.SqlValues;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.LargeValues;
import io.mergepool.query.vector.WideDecimals;
import io.mergepool.storage.scan.ScanBuffers;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a function of all its arguments, one row at a time, with {@link ScalarFunctions}. A subclass has faster loops
 * for common cases, and leaves the others and the errors to this class.
 */
abstract class CallKernel implements VectorExpression {
    private static final int MAX_REMEMBERED_ERROR_COUNT = 8;
    /** The text of one row's arguments that needs no reservation, because a thread decodes one such row at a time. */
    private static final int UNRESERVED_TEXT_BYTES = 4 << 20;

    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(ColumnType.MAX_LONG_PRECISION + 1)
            .toArray();

    final Expression.Call call;
    final ScanBuffers buffers;
    final ColumnAppender bytesResult;
    private final LongConsumer reserveBytes;
    private final VectorExpression[] argumentKernels;
    private final ColumnVector[] argumentVectors;
    private final @Nullable RowErrors rowErrors;
    private long coveredTextBytes = UNRESERVED_TEXT_BYTES;

    CallKernel(Expression.Call call, VectorCompiler compiler) {
        this.call = call;
        this.reserveBytes = compiler.getReservation();
        this.buffers = compiler.createBuffers();
        this.bytesResult = new ColumnAppender(call.type(), compiler.getReservation());
        this.argumentKernels = new VectorExpression[call.arguments().size()];
        for (int index = 0; index < argumentKernels.length; index++) {
            argumentKernels[index] = compiler.compileExpression(call.arguments().get(index));
        }
        this.argumentVectors = new ColumnVector[argumentKernels.length];
        this.rowErrors = compiler.getRowErrors();
    }

    /** Returns null if the rows must be computed one at a time. */
    abstract @Nullable ColumnVector tryComputeVector(ColumnVector[] arguments, int count);

    final ColumnVector[] evaluateArguments(Batch batch, int[] rows, int count) {
        for (int index = 0; index < argumentKernels.length; index++) {
            argumentVectors[index] = argumentKernels[index].evaluateRows(batch, rows, count);
        }
        return argumentVectors;
    }

    @Override
    public final ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        ColumnVector[] arguments = evaluateArguments(batch, rows, count);
        ColumnVector result = rowErrors == null
                ? tryComputeVector(arguments, count)
                : tryComputeRecording(arguments, rows, count, rowErrors);
        return result != null ? result : computeEachRow(arguments, rows, count);
    }

    /** Records the errors that a subclass finds without an exception, and makes an argument of their rows NULL. */
    void excludeFailingRows(ColumnVector[] arguments, int[] rows, int count, RowErrors errors) {}

    private @Nullable ColumnVector tryComputeRecording(
            ColumnVector[] arguments, int[] rows, int count, RowErrors errors) {
        excludeFailingRows(arguments, rows, count, errors);
        try {
            return tryComputeVector(arguments, count);
        } catch (MergepoolException error) {
            RowErrors.requireRowError(error);
            return null;
        }
    }

    private ColumnVector computeEachRow(ColumnVector[] arguments, int[] rows, int count) {
        ColumnType type = call.type();
        long[] results = buffers.getValues(type.isBytes() ? 0 : count);
        boolean[] nulls = buffers.getNulls(count);
        boolean hasNull = false;
        bytesResult.clearRows(false);
        @Nullable Object[] values = new Object[arguments.length];
        Map<List<@Nullable Object>, Integer> errorEntries = new HashMap<>();
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            reserveDecodedText(arguments, rowIndex);
            for (int index = 0; index < values.length; index++) {
                Expression argument = call.arguments().get(index);
                values[index] = argument instanceof Expression.Constant constant
                        ? constant.value()
                        : SqlValues.readValue(argument.type(), arguments[index], rowIndex);
                if (values[index] instanceof String text) {
                    LargeValues.checkActive(text.length(), reserveBytes);
                }
            }
            Object result = rowErrors == null
                    ? ScalarFunctions.evaluateCall(call, values)
                    : evaluateRecording(values, rows[rowIndex], rowErrors, errorEntries);
            if (type.isBytes()) {
                byte[] bytes = result == null ? null : Values.toBytes(type, result);
                bytesResult.appendBytes(bytes, 0, bytes == null ? 0 : bytes.length);
            } else {
                results[rowIndex] = result == null ? 0 : Values.toLong(type, result);
                nulls[rowIndex] = result == null;
                hasNull |= result == null;
            }
        }
        return type.isBytes() ? bytesResult.getVector() : new LongVector(results, hasNull ? nulls : null);
    }

    /** Arguments may share one value's bytes, but each is decoded into its own string. Reserves for the largest row. */
    private void reserveDecodedText(ColumnVector[] arguments, int rowIndex) {
        long textBytes = 0;
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index] instanceof BytesVector strings
                    && !(call.arguments().get(index) instanceof Expression.Constant)
                    && !strings.isNull(rowIndex)) {
                textBytes += strings.getEnd(rowIndex) - strings.getStart(rowIndex);
            }
        }
        if (textBytes > coveredTextBytes) {
            // A row key joins the strings in a growing builder, and copies that twice.
            int copyCount = call.function() == ScalarFunction.ROW_KEY ? 5 : 1;
            reserveBytes.accept((textBytes - coveredTextBytes) * Character.BYTES * copyCount);
            coveredTextBytes = textBytes;
        }
    }

    /**
     * Returns NULL for a row that fails.
     *
     * @param errorEntries the entry in {@code errors} by the arguments that have failed, because an exception is slow
     */
    private @Nullable Object evaluateRecording(
            @Nullable Object[] values, int row, RowErrors errors, Map<List<@Nullable Object>, Integer> errorEntries) {
        Integer entryIndex = errorEntries.get(Arrays.asList(values));
        if (entryIndex == null) {
            try {
                return ScalarFunctions.evaluateCall(call, values);
            } catch (MergepoolException error) {
                entryIndex = errors.addEntry(error);
                if (errorEntries.size() < MAX_REMEMBERED_ERROR_COUNT) {
                    errorEntries.put(Arrays.asList(values.clone()), entryIndex);
                }
            }
        }
        errors.recordError(row, entryIndex);
        return null;
    }

    /** Collects the unscaled DECIMAL that {@code computeRow} gives each row. Returns null if one is out of range. */
    final @Nullable ColumnVector tryComputeDecimals(
            boolean @Nullable [] nulls, int count, IntFunction<Int128> computeRow) {
        Int128 limit = new Int128()
                .loadValue(new LongVector(POWERS_OF_TEN, null), 0)
                .shiftDigits(call.type().precision(), RoundingMode.DOWN);
        // The low words, then the high ones.
        long[] words = buffers.getValues(2 * count);
        long excessBits = 0;
        try {
            for (int index = 0; index < count; index++) {
                if (nulls == null || !nulls[index]) {
                    Int128 result = computeRow.apply(index);
                    if (!result.hasMagnitudeBelow(limit)) {
                        return null;
                    }
                    words[index] = result.getLowWord();
                    words[count + index] = result.getHighWord();
                    excessBits |= words[count + index] ^ (words[index] >> 63);
                }
            }
        } catch (ArithmeticException _) {
            return null;
        }
        LongVector lowWords = new LongVector(words, nulls);
        if (excessBits == 0) {
            return lowWords;
        }
        BytesVector decimals = WideDecimals.widenVector(lowWords, count);
        for (int index = 0; index < count; index++) {
            Bytes.setBigEndianLong(decimals.data(), index * ColumnType.WIDE_DECIMAL_BYTES, words[count + index]);
        }
        return decimals;
    }

    /** Returns the flags of the rows in which either vector is NULL. */
    final boolean @Nullable [] combineNulls(ColumnVector left, ColumnVector right, int count) {
        boolean[] leftNulls = left.nulls();
        boolean[] rightNulls = right.nulls();
        if (leftNulls == null || rightNulls == null) {
            return leftNulls == null ? rightNulls : leftNulls;
        }
        boolean[] nulls = buffers.getNulls(count);
        for (int index = 0; index < count; index++) {
            nulls[index] = leftNulls[index] || rightNulls[index];
        }
        return nulls;
    }

    /** Returns an upper bound on the magnitude of the values, those of NULL rows included. */
    static double computeMagnitudeBound(long[] values, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= values[index] ^ (values[index] >> 63);
        }
        return bits + 1.0;
    }

    /** Returns the greatest unscaled value of an exact type that a long holds. */
    static long getMaxValue(ColumnType type) {
        return switch (type.kind()) {
            case INT -> Integer.MAX_VALUE;
            case DECIMAL -> type.isWideDecimal() ? Long.MAX_VALUE : POWERS_OF_TEN[type.precision()] - 1;
            default -> Long.MAX_VALUE;
        };
    }

    /** Returns whether results of at most {@code magnitude} fit, with a margin for the rounding of that bound. */
    static boolean isWithinRange(double magnitude, long maxValue) {
        return magnitude * 1.000001 < (double) maxValue;
    }

    /** Returns 10 to the power {@code exponent}, or 0 if that is not a long. */
    static long findPowerOfTen(int exponent) {
        return exponent < 0 || exponent > ColumnType.MAX_LONG_PRECISION ? 0 : POWERS_OF_TEN[exponent];
    }
}
