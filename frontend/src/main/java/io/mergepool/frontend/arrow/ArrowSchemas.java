package io.mergepool.frontend.arrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.SchemaMetadataKeys;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.FlightSqlColumnMetadata;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** The Arrow form of our types. */
public final class ArrowSchemas {
    private ArrowSchemas() {}

    public static Schema createSchema(List<Column> columns) {
        return new Schema(columns.stream()
                .map(column -> createField(column, toArrowType(column.type(), TimeUnit.MICROSECOND)))
                .toList());
    }

    /** Returns the visible columns of {@code table}, with the metadata of {@link SchemaMetadataKeys}. */
    public static Schema createTableSchema(TableSchema table) {
        List<Column> visibleColumns =
                table.columns().stream().filter(Column::isVisible).toList();
        int droppedColumnCount = table.columns().size() - visibleColumns.size();
        Map<String, String> metadata = new TreeMap<>();
        if (droppedColumnCount > 0) {
            metadata.put(SchemaMetadataKeys.DROPPED_COLUMN_COUNT, Integer.toString(droppedColumnCount));
        }
        if (table.versioning() != null) {
            metadata.put(
                    SchemaMetadataKeys.VERSION_COLUMN,
                    table.columns().get(table.versioning().getColumnIndex()).name());
        }
        return new Schema(createSchema(visibleColumns).getFields(), metadata);
    }

    /**
     * Declares TIMESTAMP parameters in milliseconds, because the JDBC driver writes milliseconds whatever the unit is.
     * Other clients send their own schema with the values.
     */
    public static Schema createParameterSchema(List<ColumnType> types) {
        List<Field> fields = new ArrayList<>();
        for (ColumnType type : types) {
            Column column = new Column("parameter_" + (fields.size() + 1), type, true);
            fields.add(createField(column, toArrowType(type, TimeUnit.MILLISECOND)));
        }
        return new Schema(fields);
    }

    /** Returns {@code schema} as an encapsulated IPC message, the form in FlightInfo and in prepared statements. */
    public static ByteString encodeSchema(Schema schema) {
        return UnsafeByteOperations.unsafeWrap(schema.serializeAsMessage());
    }

    /** Returns the message that starts a stream. */
    public static Flight.FlightData createSchemaData(Schema schema) {
        return Flight.FlightData.newBuilder()
                .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
                .build();
    }

    private static Field createField(Column column, ArrowType arrowType) {
        Map<String, String> metadata = null;
        if (column.type().kind() == TypeKind.DECIMAL) {
            metadata = new FlightSqlColumnMetadata.Builder()
                    .precision(column.type().precision())
                    .scale(column.type().scale())
                    .build()
                    .getMetadataMap();
        }
        return new Field(column.name(), new FieldType(column.isNullable(), arrowType, null, metadata), null);
    }

    private static ArrowType toArrowType(ColumnType type, TimeUnit timestampUnit) {
        return switch (type.kind()) {
            case BOOLEAN -> ArrowType.Bool.INSTANCE;
            case INT -> new ArrowType.Int(Integer.SIZE, true);
            case BIGINT -> new ArrowType.Int(Long.SIZE, true);
            case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
            case DECIMAL -> new ArrowType.Decimal(type.precision(), type.scale(), 128);
            case VARCHAR -> ArrowType.Utf8.INSTANCE;
            case DATE -> new ArrowType.Date(DateUnit.DAY);
            case TIMESTAMP -> new ArrowType.Timestamp(timestampUnit, null);
            default -> throw new IllegalArgumentException("Unknown type " + type);
        };
    }
}
