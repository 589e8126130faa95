package io.mergepool.frontend.arrow;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.Batches;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Reads the messages of one Arrow IPC stream into batches, without Arrow vectors. It trusts nothing in them: a decoded
 * batch holds only valid values of its types.
 */
public final class ArrowStreamDecoder {
    private static final int MAX_FIELD_COUNT = 65_535;

    /** The heap size of a field without its characters. */
    private static final int FIELD_BYTES = 192;

    /** Reaching this size of a schema's fields triggers a reservation, so a small schema needs none. */
    private static final int MAX_UNRESERVED_SCHEMA_BYTES = 8 << 10;

    private final List<String> names = new ArrayList<>();
    private final List<ColumnType> types = new ArrayList<>();
    private final List<StreamField> fields = new ArrayList<>();
    private final Map<Long, DecodedDictionary> dictionaries = new HashMap<>();
    private final Map<Long, ArrowType> valueTypesByDictionaryId = new HashMap<>();
    private final MemoryReservation schemaMemory;
    private final MemoryReservation dictionaryMemory;
    private final MemoryReservation batchMemory;
    private boolean hasSchema;
    private long decodedRowCount;
    private long dictionaryBytes;
    private long dictionaryHeapBytes;

    /** A record batch. Each column has our type that holds every value of its Arrow type. */
    public record DecodedBatch(List<String> names, List<ColumnType> types, List<ArrowType> arrowTypes, RowBatch rows) {
        public DecodedBatch replaceRows(RowBatch newRows) {
            return new DecodedBatch(names, types, arrowTypes, newRows);
        }

        /**
         * Returns a row whose values act as literals: a uint64 is an integer, and a DECIMAL only where BIGINT ends. A float32
         * is a Float.
         */
        public @Nullable Object[] readParameters(int rowIndex) {
            @Nullable Object[] row = Batches.readRow(rows, types, rowIndex);
            for (int index = 0; index < row.length; index++) {
                if (arrowTypes.get(index) instanceof ArrowType.Int
                        && row[index] instanceof BigDecimal number
                        && number.unscaledValue().bitLength() < Long.SIZE) {
                    row[index] = number.longValue();
                } else if (arrowTypes.get(index) instanceof ArrowType.FloatingPoint type
                        && type.getPrecision() == FloatingPointPrecision.SINGLE
                        && row[index] instanceof Double number) {
                    row[index] = number.floatValue();
                } else if (isDecimalText(index) && row[index] instanceof String text) {
                    row[index] = parseDecimalParameter(text, index);
                }
            }
            return row;
        }

        private static BigDecimal parseDecimalParameter(String text, int columnIndex) {
            BigDecimal value = new BigDecimal(text);
            if (countDigits(value) > ColumnType.MAX_PRECISION) {
                value = value.stripTrailingZeros();
            }
            value = value.setScale(Math.max(0, value.scale()));
            if (countDigits(value) > ColumnType.MAX_PRECISION) {
                throw createInvalidArgument("Parameter %d has %d digits; the limit is %d"
                        .formatted(columnIndex + 1, countDigits(value), ColumnType.MAX_PRECISION));
            }
            return value;
        }

        private static int countDigits(BigDecimal value) {
            return Math.max(value.precision(), value.scale());
        }

        /** Returns whether a VARCHAR column holds the numbers of an Arrow decimal type that exceeds DECIMAL. */
        public boolean isDecimalText(int columnIndex) {
            return ArrowColumnReader.isDecimalText(arrowTypes.get(columnIndex));
        }

        /** Returns the indexes of the columns whose Arrow type is uint64. */
        public BitSet findUint64Columns() {
            BitSet indexes = new BitSet();
            for (int index = 0; index < arrowTypes.size(); index++) {
                if (arrowTypes.get(index) instanceof ArrowType.Int type
                        && type.getBitWidth() == Long.SIZE
                        && !type.getIsSigned()) {
                    indexes.set(index);
                }
            }
            return indexes;
        }
    }

    /** @param indexType the type of the column's values if they are indexes into a dictionary, otherwise null */
    private record StreamField(
            ArrowType valueType, @Nullable ArrowType indexType, long dictionaryId) {}

    /** Creates a decoder that reserves no memory, for a stream that this process wrote. */
    public ArrowStreamDecoder() {
        this(MemoryManager.createUnlimited().createReservation(MemoryManager.NO_TENANT, MemoryUse.INGEST));
    }

    /** @param memory holds the stream's schema, its dictionaries and the batch that is being decoded */
    public ArrowStreamDecoder(MemoryReservation memory) {
        this.schemaMemory = memory.createChild();
        this.dictionaryMemory = memory.createChild();
        this.batchMemory = memory.createChild();
    }

    /** Releases the memory of the last decoded batch, which the caller has dropped or reserved itself. */
    public void releaseBatch() {
        batchMemory.setBytes(0);
    }

    /** Makes error messages count rows from the start of the next batch. */
    public void resetRowNumbers() {
        decodedRowCount = 0;
    }

    /** Refuses a batch that would be too large once decoded: a column of NULLs takes no space in a message. */
    public static void checkValueCount(long rowCount, int columnCount) {
        if (rowCount < 0 || rowCount > SqlLimits.MAX_WRITE_BYTES / Long.BYTES / Math.max(1, columnCount)) {
            throw createInvalidArgument(
                    "An Arrow batch has %d rows of %d columns; the limit is %d values. Split it into smaller ones"
                            .formatted(rowCount, columnCount, SqlLimits.MAX_WRITE_BYTES / Long.BYTES));
        }
    }

    /** Returns null unless {@code data} is a record batch. */
    public @Nullable DecodedBatch decodeMessage(Flight.FlightData data) {
        if (data.getDataHeader().isEmpty()) {
            return null;
        }
        try {
            Message message = Message.getRootAsMessage(
                    ByteBuffer.wrap(data.getDataHeader().toByteArray()));
            if (hasSchema == (message.headerType() == MessageHeader.Schema)) {
                throw createInvalidArgument("An Arrow stream must have exactly one schema, as its first message");
            }
            ByteBuffer body = data.getDataBody().asReadOnlyByteBuffer();
            switch (message.headerType()) {
                case MessageHeader.Schema ->
                    decodeSchema(
                            (org.apache.arrow.flatbuf.Schema) message.header(new org.apache.arrow.flatbuf.Schema()));
                case MessageHeader.DictionaryBatch ->
                    decodeDictionary((DictionaryBatch) message.header(new DictionaryBatch()), body);
                case MessageHeader.RecordBatch -> {
                    return decodeBatch((RecordBatch) message.header(new RecordBatch()), body);
                }
                default -> throw createUnsupported("The Arrow message type " + message.headerType());
            }
            return null;
        } catch (MergepoolException error) {
            throw error;
        } catch (RuntimeException error) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "An Arrow message is malformed: " + error, error);
        }
    }

    private void decodeSchema(org.apache.arrow.flatbuf.Schema schema) {
        if (schema.endianness() != Endianness.Little) {
            throw createUnsupported("Big-endian Arrow data");
        }
        if (schema.fieldsLength() > MAX_FIELD_COUNT) {
            throw createInvalidArgument("The Arrow schema has %d columns; the limit is %d"
                    .formatted(schema.fieldsLength(), MAX_FIELD_COUNT));
        }
        hasSchema = true;
        long unreservedBytes = 0;
        for (int index = 0; index < schema.fieldsLength(); index++) {
            org.apache.arrow.flatbuf.Field field = schema.fields(index);
            ByteBuffer nameBytes = field.nameAsByteBuffer();
            if (nameBytes != null && nameBytes.remaining() > 4 * SqlLimits.MAX_NAME_LENGTH) {
                throw createInvalidArgument("The name of Arrow column %d is longer than the limit of %d characters"
                        .formatted(index + 1, SqlLimits.MAX_NAME_LENGTH));
            }
            String name = Objects.requireNonNullElse(field.name(), "");
            ArrowType valueType = getValueType(field);
            ColumnType type = ArrowColumnReader.findColumnType(valueType);
            if (type == null) {
                throw createUnsupported("The Arrow type %s of column %s".formatted(valueType, name));
            }
            unreservedBytes += estimateFieldBytes(name, valueType);
            if (unreservedBytes >= MAX_UNRESERVED_SCHEMA_BYTES) {
                schemaMemory.reserveBytes(unreservedBytes);
                unreservedBytes = 0;
            }
            org.apache.arrow.flatbuf.DictionaryEncoding encoding = field.dictionary();
            if (encoding != null) {
                ArrowType dictionaryType = valueTypesByDictionaryId.computeIfAbsent(encoding.id(), _ -> valueType);
                if (!dictionaryType.equals(valueType)) {
                    throw createInvalidArgument("Arrow column %s has the value type %s, but its dictionary %d has %s"
                            .formatted(name, valueType, encoding.id(), dictionaryType));
                }
            }
            names.add(name);
            types.add(type);
            fields.add(
                    encoding == null
                            ? new StreamField(valueType, null, 0)
                            : new StreamField(valueType, getIndexType(encoding), encoding.id()));
        }
    }

    private static long estimateFieldBytes(String name, ArrowType type) {
        String timeZone = type instanceof ArrowType.Timestamp timestamp ? timestamp.getTimezone() : null;
        return FIELD_BYTES + (long) Character.BYTES * (name.length() + (timeZone == null ? 0 : timeZone.length()));
    }

    private static ArrowType getValueType(org.apache.arrow.flatbuf.Field field) {
        // Arrow's Java library refuses decimals of 32 and 64 bits.
        if (field.typeType() == org.apache.arrow.flatbuf.Type.Decimal) {
            Decimal decimal = (Decimal) field.type(new Decimal());
            return new ArrowType.Decimal(decimal.precision(), decimal.scale(), decimal.bitWidth());
        }
        return ArrowType.getTypeForField(field);
    }

    private static ArrowType getIndexType(org.apache.arrow.flatbuf.DictionaryEncoding encoding) {
        org.apache.arrow.flatbuf.Int type = encoding.indexType();
        // An unsigned 64-bit index that differs from its signed reading is out of range either way.
        return type == null
                ? new ArrowType.Int(Integer.SIZE, true)
                : new ArrowType.Int(type.bitWidth(), type.isSigned() || type.bitWidth() == Long.SIZE);
    }

    private void decodeDictionary(DictionaryBatch dictionary, ByteBuffer body) {
        ArrowType valueType = valueTypesByDictionaryId.get(dictionary.id());
        if (valueType == null) {
            throw createInvalidArgument("No Arrow column uses the dictionary " + dictionary.id());
        }
        checkValueCount(dictionary.data().length(), 1);
        int entryCount = (int) dictionary.data().length();
        ArrowColumnReader reader = new ArrowColumnReader(dictionary.data(), body, batchMemory);
        ColumnVector column = reader.readColumn(valueType, rowIndex -> "Dictionary entry " + (rowIndex + 1));
        DecodedDictionary decoded = dictionaries.get(dictionary.id());
        long previousBytes = decoded == null ? 0 : decoded.getSizeBytes();
        long previousHeapBytes = decoded == null ? 0 : decoded.getHeapBytes();
        if (dictionary.isDelta() && decoded != null) {
            decoded.appendEntries(column, entryCount, batchMemory);
        } else {
            decoded = new DecodedDictionary(column, entryCount);
            dictionaries.put(dictionary.id(), decoded);
        }
        dictionaryBytes += decoded.getSizeBytes() - previousBytes;
        dictionaryHeapBytes += decoded.getHeapBytes() - previousHeapBytes;
        releaseBatch();
        dictionaryMemory.setBytes(dictionaryHeapBytes);
        if (dictionaryBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument(
                    "The Arrow dictionaries exceed the limit of " + SqlLimits.MAX_WRITE_BYTES + " bytes");
        }
    }

    private DecodedBatch decodeBatch(RecordBatch batch, ByteBuffer body) {
        if (batch.nodesLength() != fields.size()) {
            throw createInvalidArgument("An Arrow message is malformed: a batch has %d columns, but its schema has %d"
                    .formatted(batch.nodesLength(), fields.size()));
        }
        checkValueCount(batch.length(), fields.size());
        int rowCount = (int) batch.length();
        ArrowColumnReader reader = new ArrowColumnReader(batch, body, batchMemory);
        List<ColumnVector> columns = new ArrayList<>(fields.size());
        for (StreamField field : fields) {
            int columnIndex = columns.size();
            IntFunction<String> describeValue =
                    rowIndex -> "Row %d, column %s".formatted(decodedRowCount + rowIndex + 1, names.get(columnIndex));
            ArrowType indexType = field.indexType();
            columns.add(
                    indexType == null
                            ? reader.readColumn(field.valueType(), describeValue)
                            : lookUpEntries(
                                    columnIndex,
                                    (LongVector) reader.readColumn(indexType, describeValue),
                                    rowCount,
                                    describeValue));
        }
        decodedRowCount += rowCount;
        return new DecodedBatch(
                names, types, Lists.transform(fields, StreamField::valueType), new RowBatch(rowCount, columns, null));
    }

    private ColumnVector lookUpEntries(
            int columnIndex, LongVector indexes, int rowCount, IntFunction<String> describeValue) {
        DecodedDictionary dictionary = dictionaries.get(fields.get(columnIndex).dictionaryId());
        int entryCount = dictionary == null ? 0 : dictionary.getEntryCount();
        int[] entryIndexes = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long entryIndex = indexes.isNull(rowIndex) ? 0 : indexes.values()[rowIndex];
            if (!indexes.isNull(rowIndex) && (entryIndex < 0 || entryIndex >= entryCount)) {
                throw createInvalidArgument("%s: index %d is outside the dictionary of %d entries"
                        .formatted(describeValue.apply(rowIndex), entryIndex, entryCount));
            }
            entryIndexes[rowIndex] = (int) entryIndex;
        }
        if (dictionary == null || entryCount == 0) {
            return Batches.computeColumn(types.get(columnIndex), rowCount, rowIndex -> null);
        }
        ColumnVector entries = dictionary.getEntries();
        boolean[] nulls = null;
        if (indexes.nulls() != null || entries.nulls() != null) {
            nulls = new boolean[rowCount];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                nulls[rowIndex] = indexes.isNull(rowIndex) || entries.isNull(entryIndexes[rowIndex]);
            }
        }
        return switch (entries) {
            case LongVector longs ->
                new LongVector(
                        Arrays.stream(entryIndexes)
                                .mapToLong(index -> longs.values()[index])
                                .toArray(),
                        nulls);
            case BytesVector _ -> dictionary.selectText(entryIndexes, nulls, batchMemory);
        };
    }
}
