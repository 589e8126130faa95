package io.mergepool.storage.scan;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.storage.column.ValueOrder;
import org.jspecify.annotations.Nullable;

/** Assigns dense codes to the values of one group column. NULL has code 0. */
final class GroupColumn {
    private static final int NEAR_VALUE_COUNT = 2048;

    private final boolean isBytes;
    private final boolean isDouble;
    private final LongIndex longs = new LongIndex(0);
    private final BytesDictionary strings = new BytesDictionary();
    /** The codes for the entries of the dictionary with memoizedOffsets; 0 is not yet assigned. */
    private int[] entryCodes = new int[0];

    private int @Nullable [] memoizedOffsets;

    /** The codes for the values from firstNearValue on, which saves hashing them; 0 is not yet assigned. */
    private int[] nearValueCodes = new int[0];

    private long firstNearValue;

    GroupColumn(ColumnType type) {

        this.isBytes = type.isBytes();
        this.isDouble = type.kind() == TypeKind.DOUBLE;
    }

    int getCodeCount() {
        return 1 + longs.getSize() + strings.getEntryCount();
    }

    long getMemoryBytes() {
        return 24L * longs.getSize() + strings.getDataLength() + 48L * strings.getEntryCount();
    }

    /** Writes the code of row i to {@code codes[i]}. */
    @SuppressWarnings("ReferenceEquality") // The offsets array identifies a dictionary.
    void encodeRows(ColumnVector column, int count, int[] codes) {
        boolean[] nulls = column.nulls();
        if (column instanceof LongVector vector) {
            encodeLongs(vector.values(), nulls, count, codes);
            return;
        }
        BytesVector vector = (BytesVector) column;
        int[] offsets = vector.offsets();
        int[] entries = vector.codes();
        if (entries == null) {
            for (int index = 0; index < count; index++) {

                codes[index] = nulls != null && nulls[index]
                        ? 0
                        : 1 + strings.addValue(vector.data(), offsets[index], offsets[index + 1]);
            }
            return;
        }
        if (offsets != memoizedOffsets) {
            memoizedOffsets = offsets;
            entryCodes = new int[offsets.length];
        }
        int[] translation = entryCodes;
        for (int index = 0; index < count; index++) {

            int code = 0;
            if (nulls == null || !nulls[index]) {
                int entry = entries[index];
                code = translation[entry];
                if (code == 0) {
                    code = 1 + strings.addValue(vector.data(), offsets[entry], offsets[entry + 1]);
                    translation[entry] = code;
                }
            }
            codes[index] = code;
        }
    }

    private void encodeLongs(long[] values, boolean @Nullable [] nulls, int count, int[] codes) {
        if (nearValueCodes.length == 0 && count > NEAR_VALUE_COUNT / 8) {
            nearValueCodes = new int[NEAR_VALUE_COUNT];
            firstNearValue = values[0] - NEAR_VALUE_COUNT / 2;
        }
        int[] nearCodes = nearValueCodes;
        for (int index = 0; index < count; index++) {
            int code = 0;
            if (nulls == null || !nulls[index]) {
                long offset = values[index] - firstNearValue;
                boolean isNear = offset >= 0 && offset < nearCodes.length;
                code = isNear ? nearCodes[(int) offset] : 0;
                if (code == 0) {
                    code = 1 + longs.addValue(isDouble ? ValueOrder.normalizeDouble(values[index]) : values[index]);
                    if (isNear) {
                        nearCodes[(int) offset] = code;
                    }
                }
            }
            codes[index] = code;
        }
    }

    void appendValue(int code, ColumnBuilder target) {
        if (code == 0) {
            target.appendNull();
        } else if (isBytes) {
            target.appendBytes(strings.getData(), strings.getOffsets()[code - 1], strings.getOffsets()[code]);
        } else {
            target.appendLong(longs.getValue(code - 1));
        }
    }
}
