package io.mergepool.storage.scan;

import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.column.ValueOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One vectorized {@link ColumnFilter}. For one thread at a time. */
final class ColumnPredicate {
    /** What statistics prove about the rows of a page. */
    enum Coverage {
        NONE,
        SOME,
        ALL
    }

    private static final byte ENTRY_MATCHES = 3;
    private static final byte ENTRY_DIFFERS = 2;

    /** A page with a wider range of dictionary codes evaluates only the entries of its selected rows. */
    private static final int MAX_ENUMERATED_CODE_COUNT = 256;

    /** The values in [low, high], which is empty if {@code low > high}; or, if isNegated, all others. */
    private record ValueRange(long low, long high, boolean isNegated) {}

    final int columnIndex;

    private final ColumnFilter.Operator operator;
    private final ColumnType type;
    private final boolean isDouble;
    private final Comparator<byte[]> bytesOrder;
    /** The operands in ascending order: sort keys for a fixed-width column, and otherwise byte strings. */
    private final long[] longOperands;

    private final byte[][] bytesOperands;
    /** The matching values of an integer column, if they form one range. */
    private final @Nullable ValueRange valueRange;

    /** The results for the entries of the dictionary with memoizedOffsets; 0 is not yet evaluated. */
    private byte[] entryResults = new byte[0];

    private int @Nullable [] memoizedOffsets;

    ColumnPredicate(ColumnFilter filter, TableSchema schema) {
        columnIndex = filter.getColumnIndex();
        operator = filter.getOperator();
        type = schema.columns().get(columnIndex).type();
        isDouble = type.kind() == TypeKind.DOUBLE;
        bytesOrder = (left, right) -> Values.compareBytes(type, left, 0, left.length, right, 0, right.length);
        List<ScalarValue> values = filter.getValuesList();
        longOperands = type.isBytes()
                ? new long[0]
                : values.stream()
                        .mapToLong(value -> ValueOrder.toSortKey(value.getLongValue(), isDouble))
                        .sorted()
                        .toArray();
        bytesOperands = type.isBytes()
                ? values.stream()
                        .map(value -> value.getBytesValue().toByteArray())
                        .sorted(bytesOrder)
                        .toArray(byte[][]::new)
                : new byte[0][];
        valueRange = isDouble || longOperands.length != 1 ? null : createValueRange(operator, longOperands[0]);
    }

    private static ValueRange createValueRange(ColumnFilter.Operator operator, long operand) {
        return switch (operator) {
            case IN -> new ValueRange(operand, operand, false);
            case NOT_IN -> new ValueRange(operand, operand, true);
            case LESS -> new ValueRange(operand, Long.MAX_VALUE, true);
            case LESS_OR_EQUAL -> new ValueRange(Long.MIN_VALUE, operand, false);
            case GREATER -> new ValueRange(Long.MIN_VALUE, operand, true);
            default -> new ValueRange(operand, Long.MAX_VALUE, false);
        };
    }

    private boolean isNullTest() {
        return operator == ColumnFilter.Operator.IS_NULL || operator == ColumnFilter.Operator.IS_NOT_NULL;
    }

    /**
     * Clears the bits of the rows that do not match, if the matching values or codes form one range. Otherwise returns
     * false and changes nothing.
     */
    boolean tryFilterBits(PackedColumn column, long[] rowBits) {
        if (!isNullTest()) {
            ValueRange range = column.dictionary == null ? valueRange : findCodeRange(column, column.dictionary);
            if (range == null) {
                return false;
            }
            column.filterRange(range.low, range.high, range.isNegated, rowBits);
        }
        column.filterNulls(operator == ColumnFilter.Operator.IS_NULL, rowBits);
        return true;
    }

    private @Nullable ValueRange findCodeRange(PackedColumn column, BytesVector dictionary) {
        // The dictionary of a page with only NULL rows may lack code 0.
        if (column.max - column.min >= MAX_ENUMERATED_CODE_COUNT || column.max + 1 >= dictionary.offsets().length) {
            return null;
        }
        prepareEntryResults(dictionary.offsets());
        // The range is the second run of equal results, and everything outside it equals the first entry's result.
        int outerResult = matchEntry(dictionary, (int) column.min);
        int low = Integer.MAX_VALUE;
        int high = -1;
        for (int code = (int) column.min + 1; code <= column.max; code++) {
            if (matchEntry(dictionary, code) != outerResult) {
                if (high >= 0 && high != code - 1) {
                    return null;
                }
                low = Math.min(low, code);
                high = code;
            }
        }
        return new ValueRange(low, high, outerResult == 1);
    }

    @SuppressWarnings("ReferenceEquality") // The offsets array identifies a dictionary.
    private void prepareEntryResults(int[] offsets) {
        if (offsets != memoizedOffsets) {
            memoizedOffsets = offsets;
            entryResults = new byte[offsets.length];
        }
    }

    /** Returns 1 if entry {@code code} of the prepared dictionary matches, and otherwise 0. */
    private int matchEntry(BytesVector dictionary, int code) {
        if (entryResults[code] == 0) {
            int[] offsets = dictionary.offsets();
            entryResults[code] =
                    matchesBytes(dictionary.data(), offsets[code], offsets[code + 1]) ? ENTRY_MATCHES : ENTRY_DIFFERS;
        }
        return entryResults[code] & 1;
    }

    /** Keeps those of the first {@code count} rows of {@code selection} that match, and returns their number. */
    int filterRows(ColumnPage page, int[] selection, int count, ScanBuffers buffers) {
        ColumnVector column = page.gatherRows(selection, count, buffers);
        boolean[] nulls = column.nulls();
        boolean keepsNulls = operator == ColumnFilter.Operator.IS_NULL;
        int keptCount = keepsNulls ? 0 : count;
        if (nulls != null) {
            keptCount = 0;
            for (int index = 0; index < count; index++) {
                selection[keptCount] = selection[index];
                keptCount += nulls[index] == keepsNulls ? 1 : 0;
            }
        }
        if (isNullTest() || keptCount == 0) {
            return keptCount;
        }
        return switch (keptCount == count ? column : page.gatherRows(selection, keptCount, buffers)) {
            case LongVector longs ->
                valueRange == null
                        ? filterLongs(longs.values(), selection, keptCount)
                        : filterRange(longs.values(), valueRange, selection, keptCount);
            case BytesVector bytes -> filterBytes(bytes, selection, keptCount);
        };
    }

    private int filterLongs(long[] values, int[] selection, int count) {
        boolean isMembershipTest = operator == ColumnFilter.Operator.IN || operator == ColumnFilter.Operator.NOT_IN;
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            long value = ValueOrder.toSortKey(values[index], isDouble);
            selection[keptCount] = selection[index];
            keptCount += matchesOrder(
                            isMembershipTest
                                    ? (Arrays.binarySearch(longOperands, value) >= 0 ? 0 : 1)
                                    : Long.compare(value, longOperands[0]))
                    ? 1
                    : 0;
        }
        return keptCount;
    }

    private static int filterRange(long[] values, ValueRange range, int[] selection, int count) {
        long biasedWidth = range.high - range.low + Long.MIN_VALUE;
        long bias = Long.MIN_VALUE - range.low;
        int negation = range.isNegated ? 1 : 0;
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            selection[keptCount] = selection[index];
            keptCount += (values[index] + bias <= biasedWidth ? 1 : 0) ^ negation;
        }
        return keptCount;
    }

    @SuppressWarnings("ReferenceEquality") // The offsets array identifies a dictionary.
    private int filterBytes(BytesVector column, int[] selection, int count) {
        int[] offsets = column.offsets();
        int[] codes = column.codes();
        int keptCount = 0;
        if (codes == null || (offsets != memoizedOffsets && count * 16 < offsets.length)) {
            for (int index = 0; index < count; index++) {
                selection[keptCount] = selection[index];
                keptCount += matchesBytes(column.data(), column.getStart(index), column.getEnd(index)) ? 1 : 0;
            }
            return keptCount;
        }
        prepareEntryResults(offsets);
        for (int index = 0; index < count; index++) {
            selection[keptCount] = selection[index];
            keptCount += matchEntry(column, codes[index]);
        }
        return keptCount;
    }

    private boolean matchesBytes(byte[] data, int start, int end) {
        if (bytesOperands.length != 1) {
            return matchesOrder(
                    Arrays.binarySearch(bytesOperands, Arrays.copyOfRange(data, start, end), bytesOrder) >= 0 ? 0 : 1);
        }
        return matchesOrder(Values.compareBytes(type, data, start, end, bytesOperands[0], 0, bytesOperands[0].length));
    }

    /** {@code order} compares a value with the operand; for a list of operands it is 0 if any is equal. */
    private boolean matchesOrder(int order) {
        return switch (operator) {
            case IN -> order == 0;
            case NOT_IN -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            default -> order >= 0;
        };
    }

    Coverage evaluateStatistics(ColumnStatistics statistics, int rowCount) {
        boolean hasNoNull = statistics.nullCount() == 0;
        boolean hasOnlyNulls = statistics.nullCount() == rowCount;
        if (operator == ColumnFilter.Operator.IS_NULL) {
            return hasNoNull ? Coverage.NONE : hasOnlyNulls ? Coverage.ALL : Coverage.SOME;
        }
        if (hasOnlyNulls) {
            return Coverage.NONE;
        }
        Coverage coverage = evaluateBounds(statistics.min(), statistics.max());
        return coverage == Coverage.ALL && !hasNoNull ? Coverage.SOME : coverage;
    }

    /** Returns the coverage of the values that are not NULL. */
    private Coverage evaluateBounds(@Nullable ScalarValue min, @Nullable ScalarValue max) {
        if (operator == ColumnFilter.Operator.IS_NOT_NULL) {
            return Coverage.ALL;
        }
        int operandCount = longOperands.length + bytesOperands.length;
        if (min == null || max == null || operandCount == 0) {
            return Coverage.SOME;
        }
        int minOrder = compareWithOperand(min, operandCount - 1);
        int maxOrder = compareWithOperand(max, 0);
        boolean isUniform = minOrder > 0 || maxOrder < 0 || (operandCount == 1 && minOrder == maxOrder);
        if (operator != ColumnFilter.Operator.IN && operator != ColumnFilter.Operator.NOT_IN) {
            isUniform = matchesOrder(minOrder) == matchesOrder(maxOrder);
        }
        return !isUniform ? Coverage.SOME : matchesOrder(minOrder) ? Coverage.ALL : Coverage.NONE;
    }

    private int compareWithOperand(ScalarValue value, int operandIndex) {
        return type.isBytes()
                ? Integer.signum(bytesOrder.compare(value.getBytesValue().toByteArray(), bytesOperands[operandIndex]))
                : Long.compare(ValueOrder.toSortKey(value.getLongValue(), isDouble), longOperands[operandIndex]);
    }
}
