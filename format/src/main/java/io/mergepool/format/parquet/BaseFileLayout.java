package io.mergepool.format.parquet;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.protocol.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/**
 * The columns of a base file: the table's, then {@code _seq} and {@code _deleted}. Value columns are nullable, because
 * of tombstones.
 */
public record BaseFileLayout(List<Column> columns, List<Integer> keyColumnIndexes, int sequenceColumnIndex) {
    /** Above the id of any table column, and below those from 2,147,483,448 on, which Iceberg reserves. */
    private static final int SEQUENCE_FIELD_ID = 2_000_000_001;

    public static BaseFileLayout create(TableSchema schema) {
        List<Column> columns = new ArrayList<>();
        for (Column column : schema.columns()) {
            columns.add(new Column(
                    column.name(), column.type(), !schema.keyColumnIndexes().contains(columns.size())));
        }
        columns.add(new Column(TableSchema.SEQUENCE_COLUMN_NAME, ColumnType.BIGINT, false));
        columns.add(new Column(TableSchema.DELETED_COLUMN_NAME, ColumnType.BOOLEAN, false));
        return new BaseFileLayout(
                List.copyOf(columns),
                schema.keyColumnIndexes(),
                schema.columns().size());
    }

    public BaseFileLayout addColumn(Column column) {
        List<Column> extendedColumns = new ArrayList<>(columns);
        extendedColumns.add(column);
        return new BaseFileLayout(List.copyOf(extendedColumns), keyColumnIndexes, sequenceColumnIndex);
    }

    public BaseFileLayout replaceType(int columnIndex, ColumnType type) {
        List<Column> changedColumns = new ArrayList<>(columns);
        Column column = columns.get(columnIndex);
        changedColumns.set(columnIndex, new Column(column.name(), type, column.isNullable()));
        return new BaseFileLayout(List.copyOf(changedColumns), keyColumnIndexes, sequenceColumnIndex);
    }

    public int getDeletedColumnIndex() {
        return sequenceColumnIndex + 1;
    }

    public ColumnType getType(int columnIndex) {
        return columns.get(columnIndex).type();
    }

    public KeyCodec createKeyCodec() {
        return new KeyCodec(columns.stream().map(Column::type).toList(), keyColumnIndexes);
    }

    /** Returns a hash of the column types and the key, which is the same in every process. */
    int computeFingerprint() {
        int fingerprint = keyColumnIndexes.hashCode();
        for (Column column : columns) {
            ColumnType type = column.type();
            fingerprint = 31 * fingerprint + (type.kind().getNumber() << 16 | type.precision() << 8 | type.scale());
        }
        return fingerprint;
    }

    /** Returns how many of the table's columns were added after a file with {@code fingerprint} was written, or -1 if it is of another table. */
    int countAddedColumns(int fingerprint) {
        List<Column> earlierColumns = new ArrayList<>(columns);
        for (int count = sequenceColumnIndex; count > Collections.max(keyColumnIndexes); count--) {
            if (new BaseFileLayout(earlierColumns, keyColumnIndexes, count).computeFingerprint() == fingerprint) {
                return sequenceColumnIndex - count;
            }
            earlierColumns.remove(count - 1);
        }
        return -1;
    }

    static boolean isInt32(ColumnType type) {
        return type.kind() == TypeKind.INT || type.kind() == TypeKind.DATE;
    }

    static Type getPhysicalType(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Type.BOOLEAN;
            case INT, DATE -> Type.INT32;
            case DOUBLE -> Type.DOUBLE;
            case VARCHAR -> Type.BYTE_ARRAY;
            default -> type.isWideDecimal() ? Type.FIXED_LEN_BYTE_ARRAY : Type.INT64;
        };
    }

    /** A table never reuses a column's index, so each column has one id in all files. */
    private int getFieldId(int columnIndex) {
        return columnIndex < sequenceColumnIndex
                ? columnIndex + 1
                : SEQUENCE_FIELD_ID + (columnIndex - sequenceColumnIndex);
    }

    List<SchemaElement> toParquetSchema() {
        List<SchemaElement> elements = new ArrayList<>();
        elements.add(new SchemaElement("schema").setNum_children(columns.size()));
        for (Column column : columns) {
            ColumnType type = column.type();
            SchemaElement element = new SchemaElement(column.name())
                    .setType(getPhysicalType(type))
                    .setRepetition_type(
                            column.isNullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
            element.setField_id(getFieldId(elements.size() - 1));
            switch (type.kind()) {
                case VARCHAR ->
                    element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
                case DATE ->
                    element.setConverted_type(ConvertedType.DATE).setLogicalType(LogicalType.DATE(new DateType()));
                case TIMESTAMP ->
                    element.setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                            .setLogicalType(LogicalType.TIMESTAMP(
                                    new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
                case DECIMAL ->
                    element.setConverted_type(ConvertedType.DECIMAL)
                            .setPrecision(type.precision())
                            .setScale(type.scale())
                            .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
                default -> {}
            }
            if (type.isWideDecimal()) {
                element.setType_length(ColumnType.WIDE_DECIMAL_BYTES);
            }
            elements.add(element);
        }
        return elements;
    }
}
