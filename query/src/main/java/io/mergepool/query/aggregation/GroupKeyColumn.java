package io.mergepool.query.aggregation;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.vector.StringEncoder;
import io.mergepool.storage.column.ValueOrder;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One key column of a {@link GroupIndex}. It holds each group's value as a long, which is a code for a byte string and
 * 0 for NULL, and packs values into a bit field: their distance from a base, and a flag for NULL.
 */
final class GroupKeyColumn {
    private final boolean isDouble;
    private final @Nullable StringEncoder encoder;
    private long[] values = new long[0];
    private boolean @Nullable [] nulls;

    /** The normalized rows of the current batch. */
    private long[] inputValues = new long[0];

    private boolean @Nullable [] inputNulls;
    private long min;
    private long max;
    private long base;
    private int valueBitCount;
    private boolean hasNullBit;

    GroupKeyColumn(ColumnType type, LongConsumer reserveBytes) {
        isDouble = type.kind() == TypeKind.DOUBLE;
        encoder = type.isBytes() ? new StringEncoder(reserveBytes) : null;
    }

    void setInput(ColumnVector column, int count, ScanBuffers buffers) {
        inputNulls = column.nulls();
        if (inputNulls != null && nulls == null) {
            nulls = new boolean[values.length];
        }
        if (encoder != null) {
            inputValues = buffers.getValues(count);
            encoder.encodeRows((BytesVector) column, count, inputValues);
            return;
        }
        long[] source = ((LongVector) column).values();
        inputValues = source;
        if (isDouble || inputNulls != null) {
            long[] normalized = buffers.getValues(count);
            for (int index = 0; index < count; index++) {
                normalized[index] =
                        column.isNull(index) ? 0 : isDouble ? ValueOrder.normalizeDouble(source[index]) : source[index];
            }
            inputValues = normalized;
        }
    }

    LongVector getInput() {
        return new LongVector(inputValues, inputNulls);
    }

    /** Returns a copy of the normalized values of the groups [start, start + count). */
    LongVector copyGroups(int start, int count) {
        return new LongVector(
                Arrays.copyOfRange(values, start, start + count),
                nulls == null ? null : Arrays.copyOfRange(nulls, start, start + count));
    }

    ColumnVector decodeGroups(int start, int count) {
        LongVector normalized = copyGroups(start, count);
        if (encoder == null) {
            return normalized;
        }
        int[] codes = new int[count];
        for (int index = 0; index < count; index++) {
            codes[index] = (int) values[start + index];
        }
        return encoder.decodeRows(codes, normalized.nulls());
    }

    void growGroups(int capacity) {
        values = Arrays.copyOf(values, capacity);
        nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
    }

    void storeGroup(int group, int rowIndex) {
        values[group] = inputValues[rowIndex];
        if (nulls != null && inputNulls != null) {
            nulls[group] = inputNulls[rowIndex];
        }
    }

    boolean equalsGroup(int group, int rowIndex) {
        return values[group] == inputValues[rowIndex]
                && (nulls == null || nulls[group] == (inputNulls != null && inputNulls[rowIndex]));
    }

    /** Returns the width of a field for the groups and the input. With {@code addsSlack}, the range can then double. */
    int measureField(int groupCount, int inputCount, boolean addsSlack) {
        min = encoder == null ? Long.MAX_VALUE : 0;
        max = Long.MIN_VALUE;
        extendRange(values, nulls, groupCount);
        extendRange(inputValues, inputNulls, inputCount);
        max = Math.max(min, max);
        hasNullBit = nulls != null;
        valueBitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min) + (addsSlack && encoder == null ? 1 : 0);
        return getFieldBitCount();
    }

    private void extendRange(long[] source, boolean @Nullable [] sourceNulls, int count) {
        long least = min;
        long greatest = max;
        for (int index = 0; index < count; index++) {
            if (sourceNulls == null || !sourceNulls[index]) {
                least = Math.min(least, source[index]);
                greatest = Math.max(greatest, source[index]);
            }
        }
        min = least;
        max = greatest;
    }

    /** Widens the measured field, and centers the measured range in it. Codes only grow, so their base is 0. */
    void placeField(int spareBitCount) {
        valueBitCount += spareBitCount;
        base = encoder != null ? 0 : min - ((1L << valueBitCount) - 1 - (max - min)) / 2;
    }

    int getFieldBitCount() {
        return valueBitCount + (hasNullBit ? 1 : 0);
    }

    /** Appends a field for each row of {@code column} to its tag. Returns false if a value does not fit. */
    boolean packField(LongVector column, int count, long[] tags) {
        long[] source = column.values();
        boolean[] sourceNulls = column.nulls();
        int fieldBitCount = getFieldBitCount();
        long fieldBase = base;
        long usedBits = 0;
        if (sourceNulls == null) {
            for (int index = 0; index < count; index++) {
                long field = source[index] - fieldBase;
                usedBits |= field;
                tags[index] = (tags[index] << fieldBitCount) | field;
            }
        } else {
            for (int index = 0; index < count; index++) {
                long isNull = sourceNulls[index] ? 1 : 0;
                long field = (source[index] - fieldBase) & (isNull - 1);
                usedBits |= field;
                tags[index] = (tags[index] << fieldBitCount) | field | (isNull << valueBitCount);
            }
        }
        return usedBits >>> valueBitCount == 0 && (sourceNulls == null || hasNullBit);
    }
}
