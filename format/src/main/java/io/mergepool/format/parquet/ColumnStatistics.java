package io.mergepool.format.parquet;

import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the values of a page or a row group, tombstones included. The bounds of a VARCHAR need not occur in it.
 *
 * @param nullCount {@link #UNKNOWN_NULL_COUNT} for the pages of a row group in which a page of this column has no bounds
 * @param min with max, null if every value is NULL or the bounds are unknown, as for DOUBLE values with a NaN and for separately compressed strings
 */
public record ColumnStatistics(
        long nullCount, @Nullable ScalarValue min, @Nullable ScalarValue max) {
    public static final long UNKNOWN_NULL_COUNT = -1;

    private static final int MAX_BOUND_BYTES = 64;
    private static final ByteString MAX_CODE_POINT =
            ByteString.copyFromUtf8(Character.toString(Character.MAX_CODE_POINT));

    /** Returns statistics whose VARCHAR bounds are widened to at most 64 bytes of valid UTF-8 where possible. */
    static ColumnStatistics createTruncated(long nullCount, ScalarValue min, ScalarValue max) {
        return new ColumnStatistics(
                nullCount,
                min.toBuilder().setBytesValue(truncateMin(min.getBytesValue())).build(),
                max.toBuilder().setBytesValue(truncateMax(max.getBytesValue())).build());
    }

    private static ByteString truncateMin(ByteString value) {
        if (value.size() <= MAX_BOUND_BYTES) {
            return value;
        }
        int length = MAX_BOUND_BYTES;
        while (length > 0 && (value.byteAt(length) & 0xC0) == 0x80) {
            length--;
        }
        return ByteString.copyFrom(value.substring(0, length).toByteArray());
    }

    private static ByteString truncateMax(ByteString value) {
        if (value.size() <= MAX_BOUND_BYTES) {
            return value;
        }
        // Replace the last character that starts early enough with the greatest one.
        for (int index = MAX_BOUND_BYTES - MAX_CODE_POINT.size(); index >= 0; index--) {
            int leadByte = value.byteAt(index) & 0xFF;
            if ((leadByte & 0xC0) != 0x80 && leadByte < (MAX_CODE_POINT.byteAt(0) & 0xFF)) {
                return ByteString.copyFrom(
                        value.substring(0, index).concat(MAX_CODE_POINT).toByteArray());
            }
        }
        return value;
    }

    /** Combines the statistics of pages that each have bounds or only NULLs. */
    static ColumnStatistics combine(ColumnType type, List<ColumnStatistics> pages) {
        long nullCount = 0;
        ScalarValue min = null;
        ScalarValue max = null;
        for (ColumnStatistics page : pages) {
            nullCount += page.nullCount;
            if (page.min != null && page.max != null) {
                min = min == null || compareBounds(type, page.min, min) < 0 ? page.min : min;
                max = max == null || compareBounds(type, page.max, max) > 0 ? page.max : max;
            }
        }
        return new ColumnStatistics(nullCount, min, max);
    }

    private static int compareBounds(ColumnType type, ScalarValue left, ScalarValue right) {
        if (type.isBytes()) {
            byte[] leftBytes = left.getBytesValue().toByteArray();
            byte[] rightBytes = right.getBytesValue().toByteArray();
            return Values.compareBytes(type, leftBytes, 0, leftBytes.length, rightBytes, 0, rightBytes.length);
        }
        return type.kind() == TypeKind.DOUBLE
                ? Double.compare(
                        Double.longBitsToDouble(left.getLongValue()), Double.longBitsToDouble(right.getLongValue()))
                : Long.compare(left.getLongValue(), right.getLongValue());
    }

    /** Returns the plain encoding of {@code bound}, which is empty for null. */
    static ByteBuffer encodeBound(ColumnType type, @Nullable ScalarValue bound) {
        if (bound == null) {
            return ByteBuffer.allocate(0);
        }
        if (type.isBytes()) {
            return ByteBuffer.wrap(bound.getBytesValue().toByteArray());
        }
        byte[] bytes = new byte[Long.BYTES];
        Bytes.setLong(bytes, 0, bound.getLongValue());
        int length = type.kind() == TypeKind.BOOLEAN ? 1 : BaseFileLayout.isInt32(type) ? Integer.BYTES : Long.BYTES;
        return ByteBuffer.wrap(Arrays.copyOf(bytes, length));
    }

    static ScalarValue decodeBound(ColumnType type, ByteBuffer encoded) {
        byte[] bytes = new byte[encoded.remaining()];
        encoded.duplicate().get(bytes);
        if (type.isBytes()) {
            return Values.createScalar(bytes, 0, bytes.length);
        }
        long value = Bytes.getPaddedLong(bytes, 0, bytes.length);
        return Values.createScalar(BaseFileLayout.isInt32(type) ? (int) value : value);
    }
}
