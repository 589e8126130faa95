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
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Reads each value from the Arrow driver in its exact form, and converts it with {@link ResultValues}. */
final class ResultSetHandler extends ProxyHandler<ResultSet> {
    private final StatementHandler statement;
    private final ArrowConnection arrowConnection;
    private final Execution execution;
    private final ResultSet arrowResult;
    private final long maxRows;
    private final int[] columnTypes;
    private long rowCount;
    private boolean isExhausted;
    private boolean wasNull;

    /** @param maxRows 0 for no limit */
    ResultSetHandler(StatementHandler statement, Execution execution, ResultSet arrowResult, long maxRows)
            throws SQLException, ReflectiveOperationException {
        super(ResultSet.class);
        this.statement = statement;
        this.execution = execution;
        this.arrowResult = arrowResult;
        this.maxRows = maxRows;
        this.arrowConnection = statement.getArrowConnection();
        ArrowInternals.useStreamSchema(arrowResult);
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
            Object value = arrowConnection.<@Nullable Object>readBuffers(() -> readValue(
                    arguments[0] instanceof String label ? arrowResult.findColumn(label) : (Integer) arguments[0]));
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
            case "isClosed" -> arrowConnection.isClosed() || arrowResult.isClosed();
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

    void closeStream() {
        arrowConnection.closeResult(execution, arrowResult);
    }

    private boolean advanceRow() throws Exception {
        if (isExhausted || (maxRows > 0 && rowCount == maxRows)) {
            isExhausted = true;
            return false;
        }
        execution.checkFailure();
        // Only the step beyond a batch waits for the node, and needs timers.
        isExhausted = !arrowConnection.readBuffers(this::advanceWithinBatch)
                && !statement.runCall(execution, arrowResult::next);
        rowCount += isExhausted ? 0 : 1;
        return !isExhausted;
    }

    private boolean advanceWithinBatch() throws SQLException, ReflectiveOperationException {
        VectorSchemaRoot batch = ArrowInternals.getBatch(arrowResult);
        return batch != null && arrowResult.getRow() < batch.getRowCount() && arrowResult.next();
    }

    private @Nullable Object readValue(int columnIndex) throws SQLException, ReflectiveOperationException {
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
                // The Arrow driver's getters pass a date through the JVM's time zone, or keep four digits of its year.
                int rowIndex = arrowResult.getRow() - 1;
                Object dayCount = ArrowInternals.getBatch(arrowResult)
                        .getVector(columnIndex - 1)
                        .getObject(rowIndex);
                yield dayCount == null ? null : LocalDate.ofEpochDay((Integer) dayCount);
            }
            default -> arrowResult.getObject(columnIndex);
        };
    }
}
