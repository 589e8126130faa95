package io.mergepool.format.vector;

import org.jspecify.annotations.Nullable;

/**
 * Byte strings. Entry {@code i} is {@code data[offsets[i], offsets[i + 1])}.
 *
 * @param codes if present, the entries are a dictionary and row {@code r} holds entry {@code codes[r]}; otherwise it
 *     holds entry {@code r}
 */
@SuppressWarnings("ArrayRecordComponent")
public record BytesVector(byte[] data, int[] offsets, int @Nullable [] codes, boolean @Nullable [] nulls)
        implements ColumnVector {
    public int getStart(int rowIndex) {
        return offsets[codes == null ? rowIndex : codes[rowIndex]];
    }

    public int getEnd(int rowIndex) {
        return offsets[(codes == null ? rowIndex : codes[rowIndex]) + 1];
    }
}
