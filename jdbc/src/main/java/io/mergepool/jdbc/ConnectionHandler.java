package io.mergepool.jdbc;

import static io.mergepool.jdbc.SqlExceptions.createUnsupported;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A connection that is always in auto-commit mode, and refuses every call that assumes otherwise. */
final class ConnectionHandler extends ProxyHandler<Connection> {
    private static final String TRANSACTIONS = "transactions: every statement commits when it returns";

    private static final Set<String> METHODS_ALLOWED_AFTER_CLOSE =
            Set.of("abort", "close", "isClosed", "isValid", "setClientInfo");

    private final ArrowConnection arrowConnection;
    private final String url;
    private volatile boolean isReadOnly;

    /** @param url the driver's URL without its properties, which can hold a token */
    ConnectionHandler(ArrowConnection arrowConnection, String url) {
        super(Connection.class);
        this.arrowConnection = arrowConnection;
        this.url = url;
    }

    ArrowConnection getArrowConnection() {
        return arrowConnection;
    }

    @Override
    @Nullable
    Object handleCall(Method method, Object[] arguments) throws Exception {
        if (!METHODS_ALLOWED_AFTER_CLOSE.contains(method.getName())) {
            arrowConnection.checkOpen();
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
            case "getNetworkTimeout" -> arrowConnection.getNetworkTimeoutMillis();
            case "setNetworkTimeout" -> {
                arrowConnection.setNetworkTimeoutMillis(requireTimeout(method, (Integer) arguments[1]));
                yield null;
            }
            case "isClosed" -> arrowConnection.isClosed();
            case "close" -> {
                arrowConnection.close();
                yield null;
            }
            case "abort" -> {
                if (!(arguments[0] instanceof Executor executor)) {
                    throw new SQLException("abort needs an executor", "HY009");
                }
                arrowConnection.abortCalls("The connection was aborted during the call");
                executor.execute(arrowConnection::close);
                yield null;
            }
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
            case "isValid" -> isValid(requireTimeout(method, (Integer) arguments[0]));
            case "getMetaData" -> new MetadataHandler(getProxy(), arrowConnection, url).getProxy();
            default -> method.invoke(arrowConnection.getConnection(), arguments);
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

    private static int requireTimeout(Method method, int timeout) throws SQLException {
        if (timeout < 0) {
            throw new SQLException(method.getName() + " needs a timeout of 0 or more: " + timeout, "HY024");
        }
        return timeout;
    }

    private boolean isValid(int timeoutSeconds) {
        try (Statement statement = getProxy().createStatement()) {
            statement.setQueryTimeout(timeoutSeconds);
            return statement.executeQuery("SELECT 1").next();
        } catch (SQLException error) {
            return false;
        }
    }
}
