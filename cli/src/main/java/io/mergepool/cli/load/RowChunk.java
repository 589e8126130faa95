package io.mergepool.cli.load;

import io.mergepool.client.JavaValues;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.Types;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Consecutive rows as the file spells them. One thread reads them and another converts them to their columns' types. */
final class RowChunk {
    private static final int MAX_ROW_COUNT = 512;
    private static final int MAX_VALUE_COUNT = 32_768;
    private static final int MAX_CHARACTER_COUNT = 1 << 19;

    private final RowSource source;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private final long[] positions = new long[MAX_ROW_COUNT];
    private boolean isLast;
    // The defect that ended the reading. It is reported only if the rows before it convert.
    private @Nullable InvalidInputException readError;
    private int rowIndex;
    private String columnName = "";

    /** Reads the next rows of {@code source}. Their number does not depend on the columns that the file lacks. */
    RowChunk(RowSource source, ColumnMatcher matcher) throws IOException {
        this.source = source;
        long characterCount = 0;
        try {
            while (!isLast
                    && rows.size() < MAX_ROW_COUNT
                    && rows.size() * matcher.getMatchedColumnCount() < MAX_VALUE_COUNT
                    && characterCount < MAX_CHARACTER_COUNT) {
                @Nullable Object[] values = new Object[matcher.getTombstoneIndex() + 1];
                isLast = !source.readRow(values);
                if (!isLast) {
                    positions[rows.size()] = source.getPosition();
                    rows.add(values);
                    characterCount += countCharacters(values, matcher.getColumnCount());
                }
            }
        } catch (InvalidInputException error) {
            isLast = true;
            readError = new InvalidInputException(
                    source.describePosition(source.getPosition()) + ": " + error.getMessage());
        }
    }

    boolean isLast() {
        return isLast;
    }

    /** Fills the empty {@code batch}, or throws InvalidInputException with the position of the first defect. */
    void convertRows(VectorSchemaRoot batch, List<String> keyColumnNames, Conventions conventions) {
        ValueConverter converter =
                conventions.createConverter(source.suggestsDecimalComma(), this::describeValuePosition);
        FieldVector[] vectors = batch.getFieldVectors().toArray(FieldVector[]::new);
        MinorType[] types =
                batch.getFieldVectors().stream().map(FieldVector::getMinorType).toArray(MinorType[]::new);
        String[] names =
                batch.getFieldVectors().stream().map(FieldVector::getName).toArray(String[]::new);
        try {
            for (rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                @Nullable Object[] values = rows.get(rowIndex);
                checkNoTombstone(values[vectors.length], converter);
                for (int index = 0; index < vectors.length; index++) {
                    columnName = names[index];
                    Object rawValue = values[index];
                    Object value = rawValue == null ? null : converter.convertValue(rawValue, types[index]);
                    if (value == null && !vectors[index].getField().isNullable()) {
                        throw new InvalidInputException("the value is missing, but the column cannot hold NULL");
                    }
                    if (rawValue instanceof JsonSource.NumberLiteral
                            && value instanceof BigDecimal number
                            && vectors[index] instanceof DecimalVector decimals
                            && number.scale() > decimals.getScale()
                            && number.stripTrailingZeros().scale() > decimals.getScale()
                            && Double.isFinite(number.doubleValue())) {
                        value = ValueConverter.removeBinaryError(number);
                    }
                    if (rawValue != null
                            && value instanceof BigDecimal number
                            && vectors[index] instanceof DecimalVector decimals
                            && decimals.getScale() == 0) {
                        ValueConverter.checkIntegerExponent(rawValue, number);
                    }
                    if (rawValue instanceof Float number
                            && value != null
                            && vectors[index] instanceof DecimalVector decimals) {
                        value = ValueConverter.convertFloatToDecimal(number, decimals.getScale());
                    }
                    JavaValues.checkSize(vectors[index], value, keyColumnNames);
                    JavaValues.setValue(vectors[index], rowIndex, value);
                }
            }
        } catch (InvalidInputException error) {
            throw new InvalidInputException(describeValuePosition() + ": " + error.getMessage());
        } catch (MergepoolException error) {
            throw new InvalidInputException(source.describePosition(positions[rowIndex]) + ": " + error.getMessage());
        }
        if (readError != null) {
            throw readError;
        }
        batch.setRowCount(rows.size());
    }

    private void checkNoTombstone(@Nullable Object value, ValueConverter converter) {
        columnName = MergepoolClient.DELETED_COLUMN;
        if (value != null && Boolean.TRUE.equals(converter.convertValue(value, MinorType.BIT))) {
            throw new InvalidInputException(
                    "the row is marked as deleted, but load only upserts; remove such rows, or send them in an ingest");
        }
    }

    /** Parses every value only to settle the conventions, and skips the invalid ones. */
    void observeConventions(Schema schema, Conventions conventions) {
        ValueConverter converter =
                conventions.createConverter(source.suggestsDecimalComma(), this::describeValuePosition);
        for (rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            @Nullable Object[] values = rows.get(rowIndex);
            for (int index = 0; index < schema.getFields().size(); index++) {
                Field column = schema.getFields().get(index);
                columnName = column.getName();
                Object value = values[index];
                try {
                    if (value != null) {
                        converter.convertValue(value, Types.getMinorTypeForArrowType(column.getType()));
                    }
                } catch (InvalidInputException _) {
                    // convertRows reports the first defect.
                }
            }
        }
    }

    private String describeValuePosition() {
        return source.describePosition(positions[rowIndex]) + ", column " + columnName;
    }

    private static long countCharacters(@Nullable Object[] values, int columnCount) {
        long characterCount = 0;
        for (int index = 0; index < columnCount; index++) {
            Object value = values[index];
            if (value instanceof String text) {
                characterCount += text.length();
            } else if (value instanceof byte[] bytes) {
                characterCount += bytes.length;
            }
        }
        return characterCount;
    }
}
