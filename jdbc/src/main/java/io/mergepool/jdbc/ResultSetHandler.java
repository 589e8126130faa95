package io.mergepool.jdbc;

import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/** Reads each value from the Arrow driver in its exact form, and converts it with {@link ResultValues}. */
final class ResultSetHandler extends ProxyHandler<ResultSet> {
    private final StatementHandler statement;
    private final Execution execution;
    private final ResultSet arrowResult;
    private final long maxRows;
    private final int[] columnTypes;
    private long rowCount;
    private boolean isExhausted;
    private boolean wasNull;

    /** @param maxRows 0 for no limit */
    ResultSetHandler(StatementHandler statement, Execution execution, ResultSet arrowResult, long maxRows)
            throws SQLException {
        super(ResultSet.class);
        this.statement = statement;
        this.execution = execution;
        this.arrowResult = arrowResult;
        this.maxRows = maxRows;
        ResultSetMetaData metadata = arrowResult.getMetaData();
        columnTypes = new int[metadata.getColumnCount()];
        for (int index = 0; index < columnTypes.length; index++) {
            columnTypes[index] = metadata.getColumnType(index + 1);
        }
    }

    @Override
    @Nullable
    Object handleCall(Method method, Object[] arguments) throws Exception {
        if (arguments.length > 0 && method.getName().startsWith("get")) {
            Object option = arguments.length > 1 ? arguments[1] : null;
            Class<?> type = option instanceof Class<?> requestedType ? requestedType : method.getReturnType();
            Object value = readValue(
                    arguments[0] instanceof String label ? arrowResult.findColumn(label) : (Integer) arguments[0]);
            wasNull = value == null;
            Object converted = ResultValues.convertValue(value, type, LegacyTimes.getTimeZone(option));
            return option instanceof Integer scale && converted instanceof BigDecimal decimal
                    ? decimal.setScale(scale, RoundingMode.HALF_UP)
                    : converted;
        }
        return switch (method.getName()) {
            case "next" -> advanceRow();
            case "wasNull" -> wasNull;
            case "getMetaData" -> new ResultMetadataHandler(arrowResult.getMetaData()).getProxy();
            // The Arrow driver counts rows from the start of each batch.
            case "getRow" -> isExhausted ? 0 : Math.toIntExact(rowCount);
            case "isFirst" -> !isExhausted && rowCount == 1;
            case "isAfterLast" -> isExhausted && rowCount > 0;
            case "isBeforeFirst", "isLast" -> throw SqlExceptions.createUnsupported("ResultSet." + method.getName());
            case "getStatement" -> statement.getProxy();
            case "close" -> {
                if (!arrowResult.isClosed()) {
                    closeStream();
                    statement.handleResultClosed();
                }
                yield null;
            }
            default -> method.invoke(arrowResult, arguments);
        };
    }

    void closeStream() throws SQLException {
        arrowResult.close();
    }

    private boolean advanceRow() throws SQLException {
        try {
            isExhausted = isExhausted || (maxRows > 0 && rowCount == maxRows) || !execution.runCall(arrowResult::next);
        } catch (SQLException error) {
            statement.abandonIfInterrupted();
            throw error;
        }
        rowCount += isExhausted ? 0 : 1;
        return !isExhausted;
    }

    private @Nullable Object readValue(int columnIndex) throws SQLException {
        if (columnIndex < 1 || columnIndex > columnTypes.length) {
            throw new SQLException(
                    "Expected a columnIndex of 1 to %d: %d".formatted(columnTypes.length, columnIndex), "07009");
        }
        if (rowCount == 0 || isExhausted) {
            throw new SQLException("The result set has no current row", "24000");
        }
        return switch (columnTypes[columnIndex - 1]) {
            case Types.TIMESTAMP -> arrowResult.getObject(columnIndex, LocalDateTime.class);
            case Types.DATE -> {
                // Every other getter of the Arrow driver passes a date through the JVM's time zone.
                String text = arrowResult.getString(columnIndex);
                yield text == null ? null : LocalDate.parse(text);
            }
            default -> arrowResult.getObject(columnIndex);
        };
    }
}
