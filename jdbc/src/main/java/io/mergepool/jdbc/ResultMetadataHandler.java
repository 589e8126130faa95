package io.mergepool.jdbc;

import java.lang.reflect.Method;
import java.sql.ResultSetMetaData;
import org.jspecify.annotations.Nullable;

/** Adds what the Arrow driver omits. That one also reports every column as NOT NULL and unsigned. */
final class ResultMetadataHandler extends ProxyHandler<ResultSetMetaData> {
    /** A sign, a point and an exponent. */
    private static final int MAX_PUNCTUATION_LENGTH = 7;

    private final ResultSetMetaData arrowMetadata;

    ResultMetadataHandler(ResultSetMetaData arrowMetadata) {
        super(ResultSetMetaData.class);
        this.arrowMetadata = arrowMetadata;
    }

    @Override
    @Nullable
    Object handleCall(Method method, Object[] arguments) throws Exception {
        if (arguments.length == 0) {
            return method.invoke(arrowMetadata);
        }
        int columnIndex = (Integer) arguments[0];
        ServerType type = ServerType.fromCode(arrowMetadata.getColumnType(columnIndex));
        int precision = type == ServerType.DECIMAL ? arrowMetadata.getPrecision(columnIndex) : type.maxPrecision;
        return switch (method.getName()) {
            case "getColumnClassName" -> type.javaType.getName();
            case "isNullable" -> ResultSetMetaData.columnNullableUnknown;
            case "isSigned" -> type.isNumeric();
            case "isCaseSensitive" -> type == ServerType.VARCHAR;
            case "getPrecision" -> precision;
            case "getScale" ->
                type == ServerType.TIMESTAMP ? ServerType.TIMESTAMP_SCALE : arrowMetadata.getScale(columnIndex);
            case "getColumnDisplaySize" ->
                type == ServerType.BOOLEAN
                        ? "false".length()
                        : precision + (type.isNumeric() ? MAX_PUNCTUATION_LENGTH : 0);
            default -> method.invoke(arrowMetadata, arguments);
        };
    }
}
