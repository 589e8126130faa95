package io.mergepool.storage.scan;

import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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

    /** Returns filters on the first key column that select the same rows, if the bounds involve no other column. */
    Optional<List<ColumnFilter>> findEquivalentFilters(TableSchema schema) {
        int columnIndex = schema.keyColumnIndexes().getFirst();
        boolean isBytes = schema.columns().get(columnIndex).type().isBytes();
        if (Math.max(start.length, end.length) > (isBytes ? 0 : Long.BYTES)) {
            return Optional.empty();
        }
        List<ColumnFilter> filters = new ArrayList<>();
        if (start.length > 0) {
            filters.add(createFilter(columnIndex, ColumnFilter.Operator.GREATER_OR_EQUAL, start));
        }
        if (end.length > 0) {
            filters.add(createFilter(columnIndex, ColumnFilter.Operator.LESS, end));
        }
        return Optional.of(filters);
    }

    /** Compares with the least value whose keys are at least {@code bound}, which has at most 8 bytes. */
    private static ColumnFilter createFilter(int columnIndex, ColumnFilter.Operator operator, byte[] bound) {
        long value = Long.reverseBytes(Bytes.getPaddedLong(bound, 0, bound.length)) ^ Long.MIN_VALUE;
        return ColumnFilter.newBuilder()
                .setColumnIndex(columnIndex)
                .setOperator(operator)
                .addValues(Values.createScalar(value))
                .build();
    }

    public boolean containsKey(byte[] data, int keyStart, int keyEnd) {
        return Keys.compare(data, keyStart, keyEnd, start, 0, start.length) >= 0
                && Keys.isBelowBound(data, keyStart, keyEnd, end);
    }
}
