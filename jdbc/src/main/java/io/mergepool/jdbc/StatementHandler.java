package io.mergepool.jdbc;

import static io.mergepool.jdbc.SqlExceptions.createUnsupported;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.sql.BatchUpdateException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * A Statement or PreparedStatement. It keeps the parameters, the batch and the result itself, and gives the Arrow
 * driver a complete request for each execution. Only {@code cancel} and {@code close} may be called by another thread.
 */
final class StatementHandler extends ProxyHandler<Statement> {
    private static final String BATCH_REFUSAL = "A batch of parameter rows for ";

    private final ConnectionHandler connection;
    private final ArrowConnection arrowConnection;
    private final @Nullable String preparedSql;
    private final @Nullable String[] parameters;
    private final List<Command> batch = new ArrayList<>();
    private volatile Execution execution = new Execution();
    private volatile @Nullable PreparedStatement arrowStatement;
    private volatile @Nullable ResultSetHandler result;
    private long updateCount = -1;
    private long maxRows;
    private int timeoutSeconds;
    private int fetchSize;
    private boolean closesOnCompletion;
    private volatile boolean isClosed;

    /** @param parameters in the encoding of {@link TaggedValues} */
    private record Command(String sql, List<String> parameters) {}

    StatementHandler(ConnectionHandler connection, @Nullable String preparedSql) throws SQLException {
        super(preparedSql == null ? Statement.class : PreparedStatement.class);
        this.connection = connection;
        this.preparedSql = preparedSql;
        this.arrowConnection = connection.getArrowConnection();
        int parameterCount = preparedSql == null
                ? 0
                : describeStatement().getParameterMetaData().getParameterCount();
        parameters = new String[parameterCount];
    }

    @Override
    @Nullable
    Object handleCall(Method method, Object[] arguments) throws Exception {
        String name = method.getName();
        boolean isOpen = !isClosed && !arrowConnection.isClosed();
        if (name.equals("isClosed")) {
            return !isOpen;
        }
        if (!isOpen) {
            if (name.equals("close")) {
                return null;
            }
            throw new SQLException("The statement is closed", "HY010");
        }
        if (method.getReturnType() == void.class) {
            changeState(method, arguments);
            return null;
        }
        if (name.startsWith("execute")) {
            startExecution();
        }
        return switch (name) {
            case "execute" -> executeCommand(createCommand(arguments), true, true);
            case "executeQuery" -> {
                executeCommand(createCommand(arguments), true, false);
                yield requireNonNull(result).getProxy();
            }
            case "executeUpdate" -> toIntCount(executeUpdate(createCommand(arguments)));
            case "executeLargeUpdate" -> executeUpdate(createCommand(arguments));
            case "executeBatch" ->
                Arrays.stream(executeBatch())
                        .mapToInt(StatementHandler::toIntCount)
                        .toArray();
            case "executeLargeBatch" -> executeBatch();
            case "getResultSet" -> result == null ? null : result.getProxy();
            case "getUpdateCount" -> toIntCount(updateCount);
            case "getLargeUpdateCount" -> updateCount;
            case "getMoreResults" -> {
                discardResult();
                yield false;
            }
            case "getConnection" -> connection.getProxy();
            case "getMaxRows" -> Math.toIntExact(maxRows);
            case "getLargeMaxRows" -> maxRows;
            case "getQueryTimeout" -> timeoutSeconds;
            case "getFetchSize" -> fetchSize;
            case "getFetchDirection" -> ResultSet.FETCH_FORWARD;
            case "getResultSetType" -> ResultSet.TYPE_FORWARD_ONLY;
            case "getResultSetConcurrency" -> ResultSet.CONCUR_READ_ONLY;
            case "getResultSetHoldability" -> ResultSet.HOLD_CURSORS_OVER_COMMIT;
            case "getMaxFieldSize" -> 0;
            case "getWarnings" -> null;
            case "isPoolable" -> preparedSql != null;
            case "isCloseOnCompletion" -> closesOnCompletion;
            case "getMetaData" -> new ResultMetadataHandler(describeStatement().getMetaData()).getProxy();
            case "getParameterMetaData" -> method.invoke(describeStatement());
            case "enquoteLiteral", "enquoteIdentifier", "isSimpleIdentifier" -> invokeDefaultMethod(method, arguments);
            default -> throw createUnsupported("Statement." + name);
        };
    }

    private void changeState(Method method, Object[] arguments) throws Exception {
        switch (method.getName()) {
            case "close" -> closeStatement();
            case "cancel" -> execution.cancelCalls();
            case "addBatch" -> batch.add(createCommand(arguments));
            case "clearBatch" -> batch.clear();
            case "clearParameters" -> Arrays.fill(parameters, null);
            case "closeOnCompletion" -> closesOnCompletion = true;
            case "setMaxRows", "setLargeMaxRows" ->
                maxRows = getCount(method, arguments).longValue();
            case "setQueryTimeout" ->
                timeoutSeconds = getCount(method, arguments).intValue();
            case "setFetchSize" -> fetchSize = getCount(method, arguments).intValue();
            // Hints. The driver passes JDBC escapes to the server unchanged.
            case "setFetchDirection", "setPoolable", "setEscapeProcessing", "clearWarnings" -> {}
            default -> {
                if (method.getDeclaringClass() != PreparedStatement.class) {
                    throw createUnsupported("Statement." + method.getName());
                }
                int index = (Integer) arguments[0];
                if (index < 1 || index > parameters.length) {
                    throw new SQLException(
                            "Expected a parameterIndex of 1 to %d: %d".formatted(parameters.length, index), "07009");
                }
                // A failed conversion must not leave the previous value bound.
                parameters[index - 1] = null;
                parameters[index - 1] = TaggedValues.encodeSetterCall(method.getName(), arguments);
            }
        }
    }

    private static Number getCount(Method method, Object[] arguments) throws SQLException {
        Number count = (Number) arguments[0];
        if (count.longValue() < 0) {
            throw new SQLException("%s needs a value of 0 or more: %s".formatted(method.getName(), count), "HY024");
        }
        return count;
    }

    private static int toIntCount(long count) {
        return count > Integer.MAX_VALUE ? Statement.SUCCESS_NO_INFO : (int) count;
    }

    private Command createCommand(Object[] arguments) throws SQLException {
        if (preparedSql == null) {
            if (arguments.length > 1) {
                ConnectionHandler.checkNoGeneratedKeys(arguments[1]);
            }
            return new Command((String) arguments[0], List.of());
        }
        if (arguments.length > 0) {
            throw new SQLException("A PreparedStatement takes no SQL text", "HY010");
        }
        int unsetIndex = Arrays.asList(parameters).indexOf(null);
        if (unsetIndex >= 0) {
            throw new SQLException("Parameter %d has no value".formatted(unsetIndex + 1), "07001");
        }
        return new Command(preparedSql, List.of(parameters));
    }

    private long executeUpdate(Command command) throws SQLException {
        executeCommand(command, false, true);
        return updateCount;
    }

    /** Returns whether {@code command} is a query. One of a kind that is not allowed fails before it runs. */
    private boolean executeCommand(Command command, boolean allowsQuery, boolean allowsUpdate) throws SQLException {
        return runExecution(() -> {
            PreparedStatement statement = bindCommand(command);
            if (checkKind(statement, allowsQuery, allowsUpdate)) {
                result = new ResultSetHandler(this, execution, statement.executeQuery(), maxRows);
                return true;
            }
            updateCount = sendWrite(statement::executeLargeUpdate);
            return false;
        });
    }

    private long[] executeBatch() throws SQLException {
        List<Command> commands = List.copyOf(batch);
        batch.clear();
        long[] counts = new long[commands.size()];
        int completedCount = 0;
        try {
            if (commands.size() > 1 && parameters.length > 0 && trySendAsOneRequest(commands)) {
                Arrays.fill(counts, Statement.SUCCESS_NO_INFO);
                return counts;
            }
            for (; completedCount < counts.length; completedCount++) {
                counts[completedCount] = executeUpdate(commands.get(completedCount));
            }
            return counts;
        } catch (SQLException error) {
            throw new BatchUpdateException(
                    error.getMessage(), error.getSQLState(), 0, Arrays.copyOf(counts, completedCount), error);
        }
    }

    /** Returns false, having changed nothing, for a statement whose executions may depend on each other. */
    private boolean trySendAsOneRequest(List<Command> commands) throws SQLException {
        try {
            runExecution(() -> sendParameterRows(commands));
            return true;
        } catch (SQLException error) {
            if (!String.valueOf(error.getMessage()).startsWith(BATCH_REFUSAL)) {
                throw error;
            }
            startExecution();
            return false;
        }
    }

    /** Sends {@code commands} as one request, for which the server reports one total count. */
    private long[] sendParameterRows(List<Command> commands) throws SQLException {
        PreparedStatement statement = getArrowStatement(commands.getFirst().sql());
        checkKind(statement, false, true);
        statement.clearBatch();
        for (Command command : commands) {
            bindCommand(command).addBatch();
        }
        return sendWrite(statement::executeLargeBatch);
    }

    private static <T> T sendWrite(Callable<T> call) throws SQLException {
        try {
            return call.call();
        } catch (Exception error) {
            throw SqlExceptions.translateWriteError(error);
        }
    }

    /** The commands of a batch share one execution, so that a cancellation between two of them is not lost. */
    private void startExecution() {
        execution = new Execution();
        discardResult();
    }

    private <T> T runExecution(Callable<T> call) throws SQLException {
        try {
            return runCall(execution, () -> {
                if (isClosed) {
                    throw new SQLException("The statement is closed", "HY010");
                }
                return call.call();
            });
        } catch (SQLException error) {
            discardResult();
            closeArrowStatement();
            throw error;
        }
    }

    ArrowConnection getArrowConnection() {
        return arrowConnection;
    }

    <T> T runCall(Execution callExecution, Callable<T> call) throws SQLException {
        return arrowConnection.runCall(callExecution, timeoutSeconds, call);
    }

    /** Returns the prepared statement for its metadata. After a failed execution, that prepares it again. */
    private PreparedStatement describeStatement() throws SQLException {
        return runCall(new Execution(), () -> getArrowStatement(requireNonNull(preparedSql)));
    }

    private PreparedStatement getArrowStatement(String sql) throws SQLException {
        PreparedStatement statement = arrowStatement;
        if (statement == null) {
            statement = arrowConnection.prepareStatement(sql);
            arrowStatement = statement;
        }
        return statement;
    }

    private PreparedStatement bindCommand(Command command) throws SQLException {
        if (preparedSql == null) {
            closeArrowStatement();
        }
        PreparedStatement statement = getArrowStatement(command.sql());
        for (int index = 0; index < command.parameters().size(); index++) {
            statement.setString(index + 1, command.parameters().get(index));
        }
        return statement;
    }

    /** Returns whether {@code statement} is a query. */
    private boolean checkKind(PreparedStatement statement, boolean allowsQuery, boolean allowsUpdate)
            throws SQLException {
        boolean isQuery = statement.getMetaData().getColumnCount() > 0;
        if (isQuery && !allowsQuery) {
            throw new SQLException("The statement returns rows; use executeQuery", "07003");
        }
        if (!isQuery && !allowsUpdate) {
            throw new SQLException("The statement returns no rows; use executeUpdate", "07005");
        }
        if (!isQuery && connection.getProxy().isReadOnly()) {
            throw new SQLException("The connection is read-only", "25006");
        }
        return isQuery;
    }

    void handleResultClosed() {
        if (closesOnCompletion) {
            closeStatement();
        }
    }

    private void discardResult() {
        updateCount = -1;
        ResultSetHandler previousResult = result;
        result = null;
        if (previousResult != null) {
            previousResult.closeStream();
        }
    }

    private void closeArrowStatement() {
        PreparedStatement previousStatement = arrowStatement;
        arrowStatement = null;
        if (previousStatement != null) {
            arrowConnection.closeStatement(previousStatement);
        }
    }

    private void closeStatement() {
        isClosed = true;
        Execution lastExecution = execution;
        lastExecution.cancelCalls();
        lastExecution.awaitCalls();
        discardResult();
        closeArrowStatement();
    }
}
