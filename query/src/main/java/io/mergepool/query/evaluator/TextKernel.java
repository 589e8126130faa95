package io.mergepool.query.evaluator;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.expression.Expression;
import org.jspecify.annotations.Nullable;

/** Functions of text. It concatenates any strings, and cuts, measures and converts those that are ASCII, in place. */
final class TextKernel extends CallKernel {
    TextKernel(Expression.Call call, VectorCompiler compiler) {
        super(call, compiler);
    }

    @Override
    @Nullable
    ColumnVector tryComputeVector(ColumnVector[] arguments, int count) {
        BytesVector text = (BytesVector) arguments[0];
        return switch (call.function()) {
            case CONCAT -> concatenateStrings(text, (BytesVector) arguments[1], count);
            case LENGTH -> isAscii(text, count) ? measureStrings(text, count) : null;
            case UPPER -> shiftLetters(text, 'a', 'A', count);
            case LOWER -> shiftLetters(text, 'A', 'a', count);
            case LEFT -> cutStrings(text, 0, findConstant(1), count);
            case SUBSTRING ->
                cutStrings(
                        text, findConstant(1) - 1, arguments.length == 2 ? Integer.MAX_VALUE : findConstant(2), count);
            default -> null;
        };
    }

    /** Returns an argument that is a constant from 0 to the greatest int, and otherwise -1. */
    private int findConstant(int argumentIndex) {
        return call.arguments().get(argumentIndex) instanceof Expression.Constant constant
                        && constant.value() instanceof Long value
                        && value >= 0
                        && value <= Integer.MAX_VALUE
                ? value.intValue()
                : -1;
    }

    private static int getLength(BytesVector text, int rowIndex) {
        return text.isNull(rowIndex) ? 0 : text.getEnd(rowIndex) - text.getStart(rowIndex);
    }

    private static boolean isAscii(BytesVector text, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            int length = getLength(text, index);
            for (int offset = 0; offset < length; offset += Long.BYTES) {
                bits |= Bytes.getPaddedLong(
                        text.data(), text.getStart(index) + offset, Math.min(Long.BYTES, length - offset));
            }
        }
        return (bits & 0x8080_8080_8080_8080L) == 0;
    }

    private LongVector measureStrings(BytesVector text, int count) {
        long[] lengths = buffers.getValues(count);
        for (int index = 0; index < count; index++) {
            lengths[index] = getLength(text, index);
        }
        return new LongVector(lengths, text.nulls());
    }

    private @Nullable BytesVector cutStrings(BytesVector text, int offset, int maxLength, int count) {
        if (offset < 0 || maxLength < 0 || !isAscii(text, count)) {
            return null;
        }
        bytesResult.clearRows(false);
        for (int index = 0; index < count; index++) {
            if (text.isNull(index)) {
                bytesResult.appendBytes(null, 0, 0);
            } else {
                int start = text.getStart(index) + Math.min(offset, getLength(text, index));
                bytesResult.appendBytes(text.data(), start, start + Math.min(maxLength, text.getEnd(index) - start));
            }
        }
        return (BytesVector) bytesResult.getVector();
    }

    private @Nullable BytesVector shiftLetters(
            BytesVector text, char firstSourceLetter, char firstTargetLetter, int count) {
        BytesVector copy = cutStrings(text, 0, Integer.MAX_VALUE, count);
        if (copy != null) {
            byte[] data = copy.data();
            for (int position = 0; position < copy.offsets()[count]; position++) {
                int letterIndex = data[position] - firstSourceLetter;
                data[position] = letterIndex >= 0 && letterIndex < 26
                        ? (byte) (firstTargetLetter + letterIndex)
                        : data[position];
            }
        }
        return copy;
    }

    private @Nullable BytesVector concatenateStrings(BytesVector left, BytesVector right, int count) {
        boolean[] nulls = combineNulls(left, right, count);
        bytesResult.clearRows(false);
        int[] offsets = new int[count + 1];
        for (int index = 0; index < count; index++) {
            int length = 0;
            if (nulls == null || !nulls[index]) {
                length = getLength(left, index) + getLength(right, index);
                if (length > SqlLimits.MAX_VALUE_BYTES) {
                    return null;
                }
                bytesResult.appendBytes(left.data(), left.getStart(index), left.getEnd(index));
                bytesResult.appendBytes(right.data(), right.getStart(index), right.getEnd(index));
            }
            offsets[index + 1] = offsets[index] + length;
        }
        return new BytesVector(((BytesVector) bytesResult.getVector()).data(), offsets, null, nulls);
    }
}
