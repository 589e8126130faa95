package io.mergepool.jdbc;

import static io.mergepool.jdbc.SqlExceptions.createUnsupported;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.Statement;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connection that is always in auto-commit mode, and refuses every call that assumes otherwise. */
final class ConnectionHandler extends ProxyHandler<Connection> {
    private static final String TRANSACTIONS = "transactions: every statement commits when it returns";

    private static final Set<String> METHODS_ALLOWED_AFTER_CLOSE =
            Set.of("abort", "close", "isClosed", "isValid", "setClientInfo");

    private final Connection arrowConnection;
    private final String url;
    private volatile boolean isReadOnly;

    /** @param url the driver's URL without its properties, which can hold a token */
    ConnectionHandler(Connection arrowConnection, String url) {
        super(Connection.class);
        this.arrowConnection = arrowConnection;
        this.url = url;
    }

    PreparedStatement prepareArrowStatement(String sql) throws SQLException {
        return arrowConnection.prepareStatement(sql);
    }

    @Override
    @Nullable
    Object handleCall(Method method, Object[] arguments) throws Exception {
        if (arrowConnection.isClosed() && !METHODS_ALLOWED_AFTER_CLOSE.contains(method.getName())) {
            throw new SQLNonTransientConnectionException("The connection is closed", "08003");
        }
        return switch (method.getName()) {
            case "createStatement" -> {
                checkResultSetOptions(arguments, 0);
                yield new StatementHandler(this, null).getProxy();
            }
            case "prepareStatement" -> {
                if (arguments.length == 2) {
                    checkNoGeneratedKeys(arguments[1]);
                } else {
                    checkResultSetOptions(arguments, 1);
                }
                yield new StatementHandler(this, (String) arguments[0]).getProxy();
            }
            case "prepareCall" -> throw createUnsupported("stored procedures");
            // The Arrow driver stores the timeout without applying it.
            case "setNetworkTimeout" -> requireValue(arguments[1], 0, "network timeouts; use setQueryTimeout");
            case "commit", "rollback", "setSavepoint", "releaseSavepoint" -> throw createUnsupported(TRANSACTIONS);
            case "setAutoCommit" -> requireValue(arguments[0], true, TRANSACTIONS);
            case "setTransactionIsolation" -> requireValue(arguments[0], Connection.TRANSACTION_NONE, TRANSACTIONS);
            case "setCatalog" -> requireValue(arguments[0], "mergepool", "a catalog other than mergepool");
            case "setSchema" -> requireValue(arguments[0], "public", "a schema other than public");
            case "getAutoCommit" -> true;
            case "getCatalog" -> "mergepool";
            case "getSchema" -> "public";
            case "isReadOnly" -> isReadOnly;
            case "setReadOnly" -> {
                isReadOnly = (Boolean) arguments[0];
                yield null;
            }
            case "isValid" -> isValid((Integer) arguments[0]);
            case "getMetaData" -> new MetadataHandler(arrowConnection.getMetaData()).getProxy();
            default -> method.invoke(arrowConnection, arguments);
        };
    }

    static void checkNoGeneratedKeys(Object option) throws SQLException {
        requireValue(option, Statement.NO_GENERATED_KEYS, "generated keys");
    }

    private static void checkResultSetOptions(Object[] arguments, int typeIndex) throws SQLException {
        if (arguments.length > typeIndex) {
            requireValue(arguments[typeIndex], ResultSet.TYPE_FORWARD_ONLY, "scrollable result sets");
            requireValue(arguments[typeIndex + 1], ResultSet.CONCUR_READ_ONLY, "updatable result sets");
        }
    }

    private static Object requireValue(Object actual, Object expected, String feature) throws SQLException {
        if (!expected.equals(actual)) {
            throw createUnsupported(feature);
        }
        return actual;
    }

    private boolean isValid(int timeoutSeconds) throws SQLException {
        if (timeoutSeconds < 0) {
            throw new SQLException("isValid needs a timeout of 0 or more: " + timeoutSeconds, "HY024");
        }
        try (Statement statement = getProxy().createStatement()) {
            statement.setQueryTimeout(timeoutSeconds);
            return statement.executeQuery("SELECT 1").next();
        } catch (SQLException error) {
            return false;
        }
    }

    private final class MetadataHandler extends ProxyHandler<DatabaseMetaData> {
        private final DatabaseMetaData arrowMetadata;

        MetadataHandler(DatabaseMetaData arrowMetadata) {
            super(DatabaseMetaData.class);
            this.arrowMetadata = arrowMetadata;
        }

        @Override
        @Nullable
        Object handleCall(Method method, Object[] arguments) throws Exception {
            return switch (method.getName()) {
                case "getConnection" -> ConnectionHandler.this.getProxy();
                case "getURL" -> url;
                case "getTypeInfo" -> {
                    Statement statement = ConnectionHandler.this.getProxy().createStatement();
                    statement.closeOnCompletion();
                    yield statement.executeQuery(ServerType.createTypeInfoQuery());
                }
                case "getDriverName" -> "Mergepool JDBC Driver";
                case "getDriverVersion" -> MergepoolDriver.MAJOR_VERSION + "." + MergepoolDriver.MINOR_VERSION;
                case "getDriverMajorVersion" -> MergepoolDriver.MAJOR_VERSION;
                case "getDriverMinorVersion" -> MergepoolDriver.MINOR_VERSION;
                default -> method.invoke(arrowMetadata, arguments);
            };
        }
    }
}
