package io.mergepool.storage.scan;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.TypeKind;
import io.mergepool.storage.column.ValueOrder;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate function for every group. */
abstract class Accumulator {
    /**
     * Row i has value i of column, which is not NULL, and belongs to group {@code groups[i]}.
     *
     * @param rows with firstRow, gives the row number {@code firstRow + rows[i]} by which a witness is recorded
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Input(ColumnVector column, int[] groups, int count, int[] rows, int firstRow) {
        long[] getLongs() {
            return ((LongVector) column).values();
        }
    }

    /** By group: the main value, whose meaning depends on the function. */
    long[] values = new long[0];

    /** By group: 0 if every input was NULL, and otherwise 1 + the row number of the {@link BlockSummary witness}. */
    int[] witnesses = new int[0];

    static Accumulator create(Aggregate.Function function, ColumnType inputType) {
        return switch (function) {
            case COUNT_ROWS, COUNT -> new Count();
            case SUM -> inputType.kind() == TypeKind.DOUBLE ? new DoubleSum() : new ExactSum();
            case MIN, MAX ->
                inputType.isBytes()
                        ? new BytesExtreme(inputType, function == Aggregate.Function.MAX)
                        : new LongExtreme(inputType, function == Aggregate.Function.MAX);
            default -> throw new IllegalArgumentException("Unknown aggregate function " + function);
        };
    }

    void resizeGroups(int capacity) {
        values = Arrays.copyOf(values, capacity);
        witnesses = Arrays.copyOf(witnesses, capacity);
    }

    long getMemoryBytes() {
        return 12L * values.length;
    }

    abstract void addRows(Input input);

    /** Like {@link #addRows} for at least one row, where every group is 0. */
    void addUngroupedRows(Input input) {
        addRows(input);
    }

    /** Adds results of {@link #appendResult}. */
    void addPartialResults(Input input) {
        addRows(input);
    }

    /** Returns whether the function is MIN or MAX, whose result changes only when its witness is removed. */
    final boolean isExtreme() {
        return this instanceof LongExtreme || this instanceof BytesExtreme;
    }

    /** Removes rows that were added, none of which is a witness. Only for counts and for sums of longs. */
    void removeRows(Input input) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot remove rows");
    }

    final boolean hasValue(int group) {
        return witnesses[group] != 0;
    }

    final void setWitness(Input input, int index) {
        witnesses[input.groups[index]] = 1 + input.firstRow + input.rows[index];
    }

    final void setFirstWitness(Input input, int index) {
        if (!hasValue(input.groups[index])) {
            setWitness(input, index);
        }
    }

    void appendResult(int group, ColumnBuilder target) {
        if (hasValue(group)) {
            target.appendLong(values[group]);
        } else {
            target.appendNull();
        }
    }

    private static final class Count extends Accumulator {
        @Override
        void addRows(Input input) {
            addToEachGroup(input.groups, input.count, 1);
        }

        @Override
        void removeRows(Input input) {
            addToEachGroup(input.groups, input.count, -1);
        }

        private void addToEachGroup(int[] groups, int count, long increment) {
            long[] counts = values;
            for (int index = 0; index < count; index++) {
                counts[groups[index]] += increment;
            }
        }

        @Override
        void addUngroupedRows(Input input) {
            values[0] += input.count;
        }

        @Override
        void addPartialResults(Input input) {
            for (int index = 0; index < input.count; index++) {
                values[input.groups[index]] += input.getLongs()[index];
            }
        }

        @Override
        void appendResult(int group, ColumnBuilder target) {
            target.appendLong(values[group]);
        }
    }

    private static final class DoubleSum extends Accumulator {
        @Override
        void addRows(Input input) {
            long[] inputs = input.getLongs();
            for (int index = 0; index < input.count; index++) {
                int group = input.groups[index];
                values[group] = Double.doubleToRawLongBits(
                        Double.longBitsToDouble(values[group]) + Double.longBitsToDouble(inputs[index]));
                setFirstWitness(input, index);
            }
        }

        @Override
        void addUngroupedRows(Input input) {
            long[] inputs = input.getLongs();
            double sum = Double.longBitsToDouble(values[0]);
            for (int index = 0; index < input.count; index++) {
                sum += Double.longBitsToDouble(inputs[index]);
            }
            values[0] = Double.doubleToRawLongBits(sum);
            setFirstWitness(input, 0);
        }
    }

    /** Adds longs in 64 bits, and moves a group's sum to an unbounded integer whenever that would overflow. */
    private static final class ExactSum extends Accumulator {
        private static final BigInteger EXCLUSIVE_LIMIT = BigInteger.TEN.pow(ColumnType.MAX_PRECISION);

        private @Nullable BigInteger[] wideSums = new BigInteger[0];
        private long wideSumCount;

        /** An upper bound on the magnitude of every element of values. */
        private double maxMagnitude;

        @Override
        void resizeGroups(int capacity) {
            super.resizeGroups(capacity);
            wideSums = Arrays.copyOf(wideSums, capacity);
        }

        @Override
        long getMemoryBytes() {
            return super.getMemoryBytes() + 4L * wideSums.length + 72 * wideSumCount;
        }

        @Override
        void addRows(Input input) {
            if (!(input.column instanceof BytesVector decimals)) {
                addLongs(input, input.getLongs(), input.groups, input.count);
                return;
            }
            for (int index = 0; index < input.count; index++) {
                int start = decimals.getStart(index);
                long lowWord = Bytes.getBigEndianLong(decimals.data(), start + Long.BYTES);
                if (Bytes.getBigEndianLong(decimals.data(), start) == lowWord >> 63) {
                    addLong(input.groups[index], lowWord);
                } else {
                    addWideValue(
                            input.groups[index], new BigInteger(decimals.data(), start, ColumnType.WIDE_DECIMAL_BYTES));
                }
                setFirstWitness(input, index);
            }
        }

        private void addLongs(Input input, long[] inputs, int[] groups, int count) {
            long magnitudeBits = 0;
            for (int index = 0; index < count; index++) {
                magnitudeBits |= inputs[index] ^ (inputs[index] >> 63);
            }
            maxMagnitude += (magnitudeBits + 1.0) * count;
            if (maxMagnitude >= 0x1p62) {
                for (int index = 0; index < count; index++) {
                    addLong(groups[index], inputs[index]);
                    setFirstWitness(input, index);
                }
                return;
            }
            long[] sums = values;
            int[] groupWitnesses = witnesses;
            for (int index = 0; index < count; index++) {
                int group = groups[index];
                sums[group] += inputs[index];
                if (groupWitnesses[group] == 0) {
                    groupWitnesses[group] = 1 + input.firstRow + input.rows[index];
                }
            }
        }

        @Override
        void removeRows(Input input) {
            for (int index = 0; index < input.count; index++) {
                // In two steps, because Long.MIN_VALUE has no negation.
                addLong(input.groups[index], ~input.getLongs()[index]);
                addLong(input.groups[index], 1);
            }
        }

        @Override
        void addUngroupedRows(Input input) {
            if (input.column instanceof BytesVector) {
                addRows(input);
                return;
            }
            setFirstWitness(input, 0);
            long[] inputs = input.getLongs();
            int count = input.count;
            // Neither sum of 32-bit halves can overflow, so the loop needs no check.
            long highSum = 0;
            long lowSum = 0;
            for (int index = 0; index < count; index++) {
                long value = inputs[index];
                highSum += value >> Integer.SIZE;
                lowSum += value & 0xFFFF_FFFFL;
            }
            addLong(0, lowSum);
            if (highSum == (int) highSum) {
                addLong(0, highSum << Integer.SIZE);
            } else {
                addWideValue(0, BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE));
            }
        }

        private void addLong(int group, long value) {
            long previousSum = values[group];
            long sum = previousSum + value;
            if (((previousSum ^ sum) & (value ^ sum)) < 0) {
                addWideValue(group, BigInteger.valueOf(previousSum));
                sum = value;
            }
            values[group] = sum;
            maxMagnitude = Math.max(maxMagnitude, Math.abs((double) sum));
        }

        private void addWideValue(int group, BigInteger value) {
            BigInteger previousSum = wideSums[group];
            wideSumCount += previousSum == null ? 1 : 0;
            wideSums[group] = previousSum == null ? value : previousSum.add(value);
        }

        @Override
        void appendResult(int group, ColumnBuilder target) {
            if (!hasValue(group)) {
                target.appendNull();
                return;
            }
            BigInteger wideSum = wideSums[group];
            if (wideSum == null) {
                byte[] decimal = new byte[ColumnType.WIDE_DECIMAL_BYTES];
                Bytes.setBigEndianLong(decimal, 0, values[group] >> 63);
                Bytes.setBigEndianLong(decimal, Long.BYTES, values[group]);
                target.appendBytes(decimal, 0, decimal.length);
                return;
            }
            BigInteger sum = wideSum.add(BigInteger.valueOf(values[group]));
            if (sum.abs().compareTo(EXCLUSIVE_LIMIT) >= 0) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "SUM overflows %d digits: the unscaled value is %s".formatted(ColumnType.MAX_PRECISION, sum));
            }
            target.appendBytes(Values.encodeWideDecimal(sum), 0, ColumnType.WIDE_DECIMAL_BYTES);
        }
    }

    private static final class LongExtreme extends Accumulator {
        private final boolean isDouble;
        /** Inverting the bits reverses the order, so that MIN and MAX share one loop. */
        private final long orderMask;

        LongExtreme(ColumnType type, boolean isMax) {
            this.isDouble = type.kind() == TypeKind.DOUBLE;
            this.orderMask = isMax ? -1 : 0;
        }

        @Override
        void addRows(Input input) {
            long[] inputs = input.getLongs();
            if (!isDouble) {
                addIntegers(input, inputs, input.groups, input.count);
                return;
            }
            for (int index = 0; index < input.count; index++) {
                int group = input.groups[index];
                if (!hasValue(group)
                        || (ValueOrder.toSortKey(inputs[index], true) ^ orderMask)
                                < (ValueOrder.toSortKey(values[group], true) ^ orderMask)) {
                    values[group] = inputs[index];
                    setWitness(input, index);
                }
            }
        }

        private void addIntegers(Input input, long[] inputs, int[] groups, int count) {
            long[] extremes = values;
            int[] groupWitnesses = witnesses;
            long mask = orderMask;
            for (int index = 0; index < count; index++) {
                int group = groups[index];
                if ((inputs[index] ^ mask) < (extremes[group] ^ mask) || groupWitnesses[group] == 0) {
                    extremes[group] = inputs[index];
                    groupWitnesses[group] = 1 + input.firstRow + input.rows[index];
                }
            }
        }
    }

    private static final class BytesExtreme extends Accumulator {
        private final ColumnType type;
        private final int replacingSign;
        private byte[][] extremes = new byte[0][];
        private long dataBytes;

        BytesExtreme(ColumnType type, boolean isMax) {
            this.type = type;
            this.replacingSign = isMax ? 1 : -1;
        }

        @Override
        void resizeGroups(int capacity) {
            witnesses = Arrays.copyOf(witnesses, capacity);
            extremes = Arrays.copyOf(extremes, capacity);
        }

        @Override
        long getMemoryBytes() {
            return 24L * extremes.length + dataBytes;
        }

        @Override
        void addRows(Input input) {
            BytesVector strings = (BytesVector) input.column;
            for (int index = 0; index < input.count; index++) {
                int group = input.groups[index];
                int start = strings.getStart(index);
                int end = strings.getEnd(index);
                if (!hasValue(group)
                        || Integer.signum(Values.compareBytes(
                                        type, strings.data(), start, end, extremes[group], 0, extremes[group].length))
                                == replacingSign) {
                    dataBytes += end - start - (hasValue(group) ? extremes[group].length : 0);
                    extremes[group] = Arrays.copyOfRange(strings.data(), start, end);
                    setWitness(input, index);
                }
            }
        }

        @Override
        void appendResult(int group, ColumnBuilder target) {
            if (hasValue(group)) {
                target.appendBytes(extremes[group], 0, extremes[group].length);
            } else {
                target.appendNull();
            }
        }
    }
}
