package io.mergepool.format.parquet;

import dev.hardwood.internal.conversion.LogicalTypeConverter;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.SchemaNode;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reads one flat column of a Parquet file in row order. Hardwood's row reader has no setting for its batch size, and
 * holds the text of up to 524,288 rows in one array.
 */
final class ForeignColumnReader implements AutoCloseable {
    private final SchemaNode.PrimitiveNode field;
    private final ColumnReader reader;
    private long batchStartIndex;
    private long batchEndIndex;

    ForeignColumnReader(ColumnReader reader, SchemaNode.PrimitiveNode field) {
        this.reader = reader;
        this.field = field;
    }

    /** @param rowIndex at least that of the previous call */
    @Nullable
    Object readValue(long rowIndex) {
        while (rowIndex >= batchEndIndex) {
            if (!reader.nextBatch()) {
                throw new IllegalStateException(
                        "column %s ends after %d values".formatted(field.name(), batchEndIndex));
            }
            batchStartIndex = batchEndIndex;
            batchEndIndex += reader.getRecordCount();
        }
        int index = (int) (rowIndex - batchStartIndex);
        if (reader.getLeafValidity().isNull(index)) {
            return null;
        }
        return convertValue(
                switch (field.type()) {
                    case BOOLEAN -> reader.getBooleans()[index];
                    case INT32 -> reader.getInts()[index];
                    case INT64 -> reader.getLongs()[index];
                    case FLOAT -> reader.getFloats()[index];
                    case DOUBLE -> reader.getDoubles()[index];
                    case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> reader.getBinaries()[index];
                    case INT96 -> LogicalTypeConverter.int96ToInstant(reader.getBinaries()[index]);
                });
    }

    private Object convertValue(Object value) {
        return switch (field.logicalType()) {
            case null -> value;
            case LogicalType.StringType _, LogicalType.JsonType _ -> decodeText((byte[]) value);
            case LogicalType.IntType type
            when !type.isSigned() ->
                value instanceof Integer number
                        ? (Object) Integer.toUnsignedLong(number)
                        : new BigDecimal(Long.toUnsignedString((Long) value));
            case LogicalType.TimestampType _
            when value instanceof Long count && (count == Long.MAX_VALUE || count <= -Long.MAX_VALUE) ->
                throw createInfinityError();
            case LogicalType.DateType _
            when value instanceof Integer day && (day == Integer.MAX_VALUE || day <= -Integer.MAX_VALUE) ->
                throw createInfinityError();
            default -> LogicalTypeConverter.convert(value, field.type(), field.logicalType());
        };
    }

    /** DuckDB writes an infinite date or timestamp as the largest value of its physical type, or the negation of that. */
    private IllegalStateException createInfinityError() {
        return new IllegalStateException(
                "the value in column %s is an infinite date or timestamp".formatted(field.name()));
    }

    /** Hardwood's own conversion replaces invalid bytes. */
    private String decodeText(byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException _) {
            throw new IllegalStateException("the value in column %s is not UTF-8 text".formatted(field.name()));
        }
    }

    /** Throws if the column has more than {@code rowCount} values. */
    void checkEnd(long rowCount) {
        if (batchEndIndex > rowCount || (batchEndIndex == rowCount && reader.nextBatch())) {
            throw new IllegalStateException(
                    "column %s has more values than the file's %d rows".formatted(field.name(), rowCount));
        }
    }

    @Override
    public void close() {
        reader.close();
    }
}
