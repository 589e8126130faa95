package io.mergepool.query.vector;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.plan.SortKey;
import io.mergepool.storage.column.ValueOrder;
import java.util.List;
import java.util.function.IntFunction;

/** Compares rows of vectors, in their physical form, by sort keys. Immutable. */
public record RowComparator(List<ColumnType> types, List<SortKey> keys) {
    /** Returns the order of two values, with NULL last. */
    public static int compareValues(ColumnType type, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        if (left.isNull(leftRow) || right.isNull(rightRow)) {
            return Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
        }
        if (left instanceof LongVector longs) {
            boolean isDouble = type.kind() == TypeKind.DOUBLE;
            return Long.compare(
                    ValueOrder.toSortKey(longs.values()[leftRow], isDouble),
                    ValueOrder.toSortKey(((LongVector) right).values()[rightRow], isDouble));
        }
        BytesVector first = (BytesVector) left;
        BytesVector second = (BytesVector) right;
        return Values.compareBytes(
                type,
                first.data(),
                first.getStart(leftRow),
                first.getEnd(leftRow),
                second.data(),
                second.getStart(rightRow),
                second.getEnd(rightRow));
    }

    /** {@code left} and {@code right} give a column by its index. */
    public int compareRows(IntFunction<ColumnVector> left, int leftRow, IntFunction<ColumnVector> right, int rightRow) {
        for (int index = 0; index < keys.size(); index++) {
            SortKey key = keys.get(index);
            ColumnVector leftColumn = left.apply(key.columnIndex());
            ColumnVector rightColumn = right.apply(key.columnIndex());
            int order = compareValues(types.get(key.columnIndex()), leftColumn, leftRow, rightColumn, rightRow);
            if (order != 0) {
                boolean isReversed = (leftColumn.isNull(leftRow) || rightColumn.isNull(rightRow))
                        ? key.isNullFirst()
                        : key.isDescending();
                return isReversed ? -order : order;
            }
        }
        return 0;
    }
}
