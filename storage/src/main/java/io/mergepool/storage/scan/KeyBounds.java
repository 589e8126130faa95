package io.mergepool.storage.scan;

import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.Keys;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.column.PackedColumn;
import java.util.List;

/** The normalized keys in [start, end). An empty end has no upper bound. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyBounds(byte[] start, byte[] end) {
    public static final KeyBounds ALL = new KeyBounds(new byte[0], new byte[0]);

    static List<KeyBounds> fromRequest(ScanRequest request) {
        if (request.getKeyRangesCount() == 0) {
            return List.of(ALL);
        }
        return request.getKeyRangesList().stream()
                .map(range -> new KeyBounds(
                        range.getStart().toByteArray(), range.getEnd().toByteArray()))
                .toList();
    }

    /** Returns whether the bounds involve at most the first key column, and only if that is fixed-width. */
    boolean isFirstColumnRange(TableSchema schema) {
        boolean isBytes = schema.columns()
                .get(schema.keyColumnIndexes().getFirst())
                .type()
                .isBytes();
        return Math.max(start.length, end.length) <= (isBytes ? 0 : Long.BYTES);
    }

    /** Clears the bits of the rows outside bounds for which {@link #isFirstColumnRange} holds. */
    void filterFirstColumn(PackedColumn column, long[] rowBits) {
        column.filterRange(decodeBound(start), Long.MAX_VALUE, false, rowBits);
        if (end.length > 0) {
            column.filterRange(decodeBound(end), Long.MAX_VALUE, true, rowBits);
        }
    }

    /** Returns the least value whose keys are at least {@code bound}, which has at most 8 bytes. */
    private static long decodeBound(byte[] bound) {
        return Long.reverseBytes(Bytes.getPaddedLong(bound, 0, bound.length)) ^ Long.MIN_VALUE;
    }

    public boolean containsKey(byte[] data, int keyStart, int keyEnd) {
        return Keys.compare(data, keyStart, keyEnd, start, 0, start.length) >= 0
                && Keys.isBelowBound(data, keyStart, keyEnd, end);
    }
}
