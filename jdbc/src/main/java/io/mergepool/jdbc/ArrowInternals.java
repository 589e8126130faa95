package io.mergepool.jdbc;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.Executors;
import org.apache.arrow.driver.jdbc.ArrowFlightConnection;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcFlightStreamResultSet;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcVectorSchemaRootResultSet;
import org.apache.arrow.driver.jdbc.ArrowFlightMetaImpl;
import org.apache.arrow.driver.jdbc.ArrowFlightPreparedStatement;
import org.apache.arrow.driver.jdbc.client.ArrowFlightSqlClientHandler;
import org.apache.arrow.driver.jdbc.client.CloseableEndpointStreamPair;
import org.apache.arrow.driver.jdbc.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.driver.jdbc.shaded.org.apache.calcite.avatica.Meta;
import org.apache.arrow.driver.jdbc.utils.FlightEndpointDataQueue;
import org.apache.arrow.driver.jdbc.utils.VectorSchemaRootTransformer;

/** The non-public members of the Arrow driver that this one uses. Another version of it may lack them. */
final class ArrowInternals {
    private static final Field BATCH_FIELD;
    private static final Field ANNOUNCED_SCHEMA_FIELD;
    private static final Field STREAM_QUEUE_FIELD;
    private static final Field OPEN_STREAMS_FIELD;
    private static final Field TRANSFORMER_FIELD;
    private static final Field EXECUTOR_FIELD;
    private static final Method LOAD_BATCH_METHOD;
    private static final Method GET_FLIGHT_STATEMENT_METHOD;

    static {
        try {
            BATCH_FIELD = ArrowFlightJdbcVectorSchemaRootResultSet.class.getDeclaredField("vectorSchemaRoot");
            ANNOUNCED_SCHEMA_FIELD = ArrowFlightJdbcFlightStreamResultSet.class.getDeclaredField("schema");
            STREAM_QUEUE_FIELD = ArrowFlightJdbcFlightStreamResultSet.class.getDeclaredField("flightEndpointDataQueue");
            OPEN_STREAMS_FIELD = FlightEndpointDataQueue.class.getDeclaredField("endpointsToClose");
            TRANSFORMER_FIELD = ArrowFlightJdbcFlightStreamResultSet.class.getDeclaredField("transformer");
            EXECUTOR_FIELD = ArrowFlightConnection.class.getDeclaredField("executorService");
            LOAD_BATCH_METHOD = ArrowFlightJdbcVectorSchemaRootResultSet.class.getDeclaredMethod(
                    "populateData", VectorSchemaRoot.class);
            GET_FLIGHT_STATEMENT_METHOD =
                    ArrowFlightMetaImpl.class.getDeclaredMethod("getPreparedStatement", Meta.StatementHandle.class);
            AccessibleObject.setAccessible(
                    new AccessibleObject[] {
                        BATCH_FIELD,
                        ANNOUNCED_SCHEMA_FIELD,
                        STREAM_QUEUE_FIELD,
                        OPEN_STREAMS_FIELD,
                        TRANSFORMER_FIELD,
                        EXECUTOR_FIELD,
                        LOAD_BATCH_METHOD,
                        GET_FLIGHT_STATEMENT_METHOD
                    },
                    true);
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("Expected the version of flight-sql-jdbc-driver that is in lib/jdbc", error);
        }
    }

    private ArrowInternals() {}

    /**
     * Gives each concurrent stream read of the unused {@code connection} a thread. In the Arrow driver's fixed pool, a
     * queued read cannot observe its cancellation. Closing {@code connection} shuts the pool down.
     */
    static void useCachedThreadPool(Connection connection) throws ReflectiveOperationException {
        EXECUTOR_FIELD.set(
                connection, Executors.newCachedThreadPool(new DefaultThreadFactory("mergepool-jdbc-reader")));
    }

    /** Returns the batch that holds the current row of {@code result}. */
    static VectorSchemaRoot getBatch(ResultSet result) throws ReflectiveOperationException {
        return (VectorSchemaRoot) BATCH_FIELD.get(result);
    }

    /**
     * Gives the unread {@code result} the columns of its stream. The Arrow driver uses those that the node announced in
     * an earlier request, which an ALTER TABLE may have outdated.
     */
    static void useStreamSchema(ResultSet result) throws ReflectiveOperationException {
        VectorSchemaRoot batch = getBatch(result);
        if (batch == null && STREAM_QUEUE_FIELD.get(result) instanceof FlightEndpointDataQueue queue) {
            // The Arrow driver skips a stream without rows, but keeps it open. A node sends one stream for a result.
            for (Object stream : (Set<?>) OPEN_STREAMS_FIELD.get(queue)) {
                batch = ((CloseableEndpointStreamPair) stream).getStream().getRoot();
            }
            // A DatabaseMetaData result converts the columns of Flight SQL to those of JDBC.
            if (batch != null && TRANSFORMER_FIELD.get(result) instanceof VectorSchemaRootTransformer transformer) {
                try {
                    batch = transformer.transform(batch, null);
                } catch (Exception error) {
                    throw new InvocationTargetException(error);
                }
            }
        }
        if (batch != null) {
            ANNOUNCED_SCHEMA_FIELD.set(result, null);
            LOAD_BATCH_METHOD.invoke(result, batch);
        }
    }

    /** Frees the bound parameters, which the Arrow driver leaks if its request to close {@code statement} fails. */
    static void releaseParameters(PreparedStatement statement) throws ReflectiveOperationException, SQLException {
        ArrowFlightPreparedStatement arrowStatement = (ArrowFlightPreparedStatement) statement;
        if (GET_FLIGHT_STATEMENT_METHOD.invoke(arrowStatement.getConnection().getMeta(), arrowStatement.handle)
                instanceof ArrowFlightSqlClientHandler.PreparedStatement flightStatement) {
            flightStatement.setParameters(null);
        }
    }
}
