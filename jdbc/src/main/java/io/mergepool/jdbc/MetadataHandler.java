package io.mergepool.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcFlightStreamResultSet;
import org.jspecify.annotations.Nullable;

/** The Arrow driver's DatabaseMetaData, with the answers corrected that do not hold for Mergepool. */
final class MetadataHandler extends ProxyHandler<DatabaseMetaData> {
    private static final int COLUMN_PATTERN_INDEX = 3;

    private final Connection connection;
    private final ArrowConnection arrowConnection;
    private final String url;

    MetadataHandler(Connection connection, ArrowConnection arrowConnection, String url) {
        super(DatabaseMetaData.class);
        this.connection = connection;
        this.arrowConnection = arrowConnection;
        this.url = url;
    }

    @Override
    @Nullable
    Object handleCall(Method method, Object[] arguments) throws Exception {
        return switch (method.getName()) {
            case "getConnection" -> connection;
            case "getURL" -> url;
            case "getTypeInfo" -> {
                Statement statement = connection.createStatement();
                statement.closeOnCompletion();
                yield statement.executeQuery(ServerType.createTypeInfoQuery());
            }
            case "getDriverName" -> "Mergepool JDBC Driver";
            case "getDriverVersion" -> MergepoolDriver.MAJOR_VERSION + "." + MergepoolDriver.MINOR_VERSION;
            case "getDriverMajorVersion" -> MergepoolDriver.MAJOR_VERSION;
            case "getDriverMinorVersion" -> MergepoolDriver.MINOR_VERSION;
            // Names keep their spelling and are compared without regard to case, also in quotes.
            case "storesMixedCaseIdentifiers", "storesMixedCaseQuotedIdentifiers" -> true;
            case "storesUpperCaseIdentifiers",
                    "storesLowerCaseIdentifiers",
                    "supportsMixedCaseIdentifiers",
                    "storesUpperCaseQuotedIdentifiers",
                    "storesLowerCaseQuotedIdentifiers",
                    "supportsMixedCaseQuotedIdentifiers" -> false;
            // The Arrow driver matches the column pattern itself, with regard to case and without the escape.
            case "getColumns" -> {
                String pattern = (String) arguments[COLUMN_PATTERN_INDEX];
                arguments[COLUMN_PATTERN_INDEX] = "%";
                yield callArrowMetadata(method, arguments, pattern == null ? null : compileNamePattern(pattern));
            }
            default -> callArrowMetadata(method, arguments, null);
        };
    }

    private @Nullable Object callArrowMetadata(
            Method method, Object[] arguments, @Nullable Predicate<String> columnFilter) throws SQLException {
        Execution execution = new Execution();
        Object value = arrowConnection.runCall(execution, 0, () -> {
            Object result = method.invoke(arrowConnection.getConnection().getMetaData(), arguments);
            if (result instanceof ArrowFlightJdbcFlightStreamResultSet rows) {
                ArrowInternals.useStreamSchema(rows);
            }
            return result;
        });
        return value instanceof ResultSet rows ? new RowsHandler(rows, execution, columnFilter).getProxy() : value;
    }

    private static Predicate<String> compileNamePattern(String likePattern) {
        String expression = Pattern.compile("\\\\?.", Pattern.DOTALL)
                .matcher(likePattern.toLowerCase(Locale.ROOT))
                .results()
                .map(match -> switch (match.group()) {
                    case "%" -> ".*";
                    case "_" -> ".";
                    default -> Pattern.quote(match.group().replaceFirst("(?s)^\\\\(?=.)", ""));
                })
                .reduce("", String::concat);
        Pattern pattern = Pattern.compile(expression, Pattern.DOTALL);
        return name -> pattern.matcher(name.toLowerCase(Locale.ROOT)).matches();
    }

    private final class RowsHandler extends ProxyHandler<ResultSet> {
        private final ResultSet rows;
        private final Execution execution;
        private final @Nullable Predicate<String> columnFilter;

        RowsHandler(ResultSet rows, Execution execution, @Nullable Predicate<String> columnFilter) {
            super(ResultSet.class);
            this.rows = rows;
            this.execution = execution;
            this.columnFilter = columnFilter;
        }

        @Override
        @Nullable
        Object handleCall(Method method, Object[] arguments) throws Exception {
            return switch (method.getName()) {
                case "next" -> arrowConnection.runCall(execution, 0, this::advanceRow);
                case "getStatement" -> null;
                case "close" -> {
                    arrowConnection.closeResult(execution, rows);
                    yield null;
                }
                case "isClosed" -> arrowConnection.isClosed() || rows.isClosed();
                default -> arrowConnection.readBuffers(() -> method.invoke(rows, arguments));
            };
        }

        private boolean advanceRow() throws SQLException {
            while (rows.next()) {
                if (columnFilter == null || columnFilter.test(rows.getString("COLUMN_NAME"))) {
                    return true;
                }
            }
            return false;
        }
    }
}
