package io.mergepool.format.key;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ScalarValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates and compares the {@link PartitionRange}s of one partitioned table. Thread-safe. */
public final class PartitionRanges {
    /** How many of a set of rows are in a range. SOME includes every case that their bounds do not decide. */
    public enum Overlap {
        NONE,
        SOME,
        ALL
    }

    private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    private final KeyCodec valueCodec;

    public PartitionRanges(TableSchema schema) {
        ColumnType type = schema.columns()
                .get(schema.partitionColumnIndex().orElseThrow())
                .type();
        this.valueCodec = new KeyCodec(List.of(type), List.of(0));
    }

    public PartitionRange selectValue(ScalarValue value) {
        ByteString start = encodeValue(value);
        return PartitionRange.newBuilder()
                .setStart(start)
                .setEnd(start.concat(ByteString.copyFrom(new byte[1])))
                .build();
    }

    public PartitionRange selectValuesBelow(ScalarValue value) {
        return PartitionRange.newBuilder().setEnd(encodeValue(value)).build();
    }

    /**
     * Returns how much of a set of rows lies in {@code range}.
     *
     * @param min with {@code max}, inclusive bounds of the rows' values; null if they are unknown
     */
    public Overlap computeOverlap(PartitionRange range, @Nullable ScalarValue min, @Nullable ScalarValue max) {
        if (min == null || max == null) {
            return Overlap.SOME;
        }
        ByteString start = encodeValue(min);
        ByteString last = encodeValue(max);
        if (ORDER.compare(last, range.getStart()) < 0 || !isBelowEnd(start, range)) {
            return Overlap.NONE;
        }
        return containsValue(range, start) && containsValue(range, last) ? Overlap.ALL : Overlap.SOME;
    }

    public static boolean containsRange(PartitionRange outer, PartitionRange inner) {
        return containsValue(outer, inner.getStart())
                && (outer.getEnd().isEmpty()
                        || (!inner.getEnd().isEmpty() && ORDER.compare(inner.getEnd(), outer.getEnd()) <= 0));
    }

    public boolean containsRow(PartitionRange range, ColumnVector partitionColumn, int rowIndex) {
        return containsValue(range, encodeRow(partitionColumn, rowIndex));
    }

    /** Returns those of the first {@code rowCount} rows that are in {@code range}. */
    public BitSet selectRows(PartitionRange range, ColumnVector partitionColumn, int rowCount) {
        BytesVector values = valueCodec.encodeKeyColumns(List.of(partitionColumn), rowCount);
        byte[] start = range.getStart().toByteArray();
        byte[] end = range.getEnd().toByteArray();
        BitSet rows = new BitSet(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (KeyCodec.compareKeys(values, rowIndex, start) >= 0
                    && (end.length == 0 || KeyCodec.compareKeys(values, rowIndex, end) < 0)) {
                rows.set(rowIndex);
            }
        }
        return rows;
    }

    ByteString encodeRow(ColumnVector partitionColumn, int rowIndex) {
        return UnsafeByteOperations.unsafeWrap(valueCodec.encodeKey(List.of(partitionColumn), rowIndex));
    }

    private static boolean containsValue(PartitionRange range, ByteString value) {
        return ORDER.compare(range.getStart(), value) <= 0 && isBelowEnd(value, range);
    }

    private static boolean isBelowEnd(ByteString value, PartitionRange range) {
        return range.getEnd().isEmpty() || ORDER.compare(value, range.getEnd()) < 0;
    }

    ByteString encodeValue(ScalarValue value) {
        return UnsafeByteOperations.unsafeWrap(valueCodec.encodePrefix(List.of(value)));
    }
}
