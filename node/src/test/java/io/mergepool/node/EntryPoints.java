package io.mergepool.node;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.mergepool.client.MergepoolClient;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.VerificationRequest;
import io.mergepool.query.value.SqlValues;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest.TableDefinitionOptions;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.postgresql.PGConnection;

/** Every kind of request whose outcome depends on a tenant's catalog, for the table {@code t (k, v, legacy)}. */
final class EntryPoints {
    /** Connections to one node. {@code admin} has the admin token, and the others that of tenant "shop". */
    record Clients(
            MergepoolClient client,
            MergepoolClient admin,
            FlightClient flight,
            CallOption credentials,
            Connection postgres,
            String producerId) {
        FlightSqlClient createSqlClient() {
            return new FlightSqlClient(flight);
        }
    }

    interface Request {
        Object sendRequest(Clients clients) throws Exception;
    }

    /**
     * @param operationName the RPC, action or command in the protocol's definition
     * @param isSentTwice whether the request is also sent before the edit, so that it has a cached plan or is a repeat
     */
    record EntryPoint(String operationName, String variant, boolean isSentTwice, Request request) {
        @Override
        public String toString() {
            return operationName + (isSentTwice ? " again: " : ": ") + variant;
        }
    }

    static final String ADMIN_TOKEN_VARIANT = "admin token";

    /** These only select one of the commands and actions that are listed by name. */
    static final Set<String> DISPATCHING_OPERATIONS = Set.of("DoPut", "DoAction");

    /** These are refused, need the admin token and name no table, or have the same answer for every tenant. */
    static final Set<String> INDEPENDENT_OPERATIONS = Set.of("""
        Handshake ListFlights PollFlightInfo DoExchange ListActions
        ClosePreparedStatement GetSessionOptions SetSessionOptions CloseSession
        CommandGetSqlInfo CommandGetXdbcTypeInfo CommandGetCatalogs CommandGetDbSchemas CommandGetTableTypes
        CommandGetExportedKeys CommandGetImportedKeys CommandGetCrossReference CommandStatementSubstraitPlan
        CreateTenant UpdateTenant RotateToken ListTenants DeleteTenant GetNodeStatus GetGroupStatus
        CancelJob RetryJob DrainNode SubmitSyntheticJobs DelayJobs
        Empty Begin Rollback CreateSavepoint ReleaseSavepoint RollbackToSavepoint
        SetSettings ResetSetting ShowSetting Deallocate DiscardAll""".split("\\s+"));

    private static final String LOOKUP_SQL = "SELECT * FROM t WHERE k = ?";
    private static final Map<String, String> STREAM_OPTIONS = Map.of("commit_each_batch", "true");
    private static final TableReference TABLE =
            TableReference.newBuilder().setTenantName("shop").setTableName("t").build();

    private static final List<String> QUERIES = List.of(
            "SELECT * FROM t",
            "SELECT added FROM t",
            "SELECT * FROM t LIMIT 0",
            "SELECT count(*) FROM t WHERE k = 1 AND k = 2",
            "SELECT 1 / (v - 10) FROM t",
            "DESCRIBE t",
            "SELECT table_name, column_name FROM information_schema.columns ORDER BY 1, 2");

    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO t (k, v) VALUES (7, 7)",
            "INSERT INTO t VALUES (7, 7, 7)",
            "UPDATE t SET legacy = 7 WHERE FALSE",
            "DELETE FROM t WHERE k = 2");

    private EntryPoints() {}

    static List<EntryPoint> listEntryPoints() {
        return Stream.of(listFlightReads(), listFlightWrites(), listPostgresRequests(), listAdminCalls())
                .flatMap(List::stream)
                .toList();
    }

    private static List<EntryPoint> listFlightReads() {
        List<EntryPoint> entryPoints = new ArrayList<>();
        for (String sql : QUERIES) {
            entryPoints.add(new EntryPoint("DoGet", sql, false, clients -> clients.client.queryRows(sql)));
        }
        String sql = QUERIES.getFirst();
        entryPoints.addAll(List.of(
                new EntryPoint("DoGet", LOOKUP_SQL, true, clients -> clients.client.queryRows(LOOKUP_SQL, 1)),
                new EntryPoint(
                        "GetSchema",
                        sql,
                        false,
                        clients -> clients.createSqlClient()
                                .getExecuteSchema(sql, clients.credentials)
                                .getSchema()),
                new EntryPoint(
                        "CommandStatementQuery",
                        sql,
                        false,
                        clients -> readResult(clients, clients.createSqlClient().execute(sql, clients.credentials))),
                new EntryPoint("GetFlightInfo", LOOKUP_SQL, true, EntryPoints::describeLookup),
                new EntryPoint(
                        "CommandPreparedStatementQuery",
                        LOOKUP_SQL,
                        true,
                        clients -> readResult(clients, startLookup(clients))),
                new EntryPoint(
                        "CreatePreparedStatement",
                        sql,
                        false,
                        clients -> clients.createSqlClient()
                                .prepare(sql, clients.credentials)
                                .getResultSetSchema()),
                new EntryPoint("CommandGetTables", "t", false, clients -> clients.client.getTableSchema("t")),
                new EntryPoint("CommandGetPrimaryKeys", "t", false, clients -> clients.client.listKeyColumnNames("t")),
                new EntryPoint(
                        "GetLastBatchNumber", "t", false, clients -> clients.client.findLastBatchNumber("feed", "t")),
                new EntryPoint(
                        "GetLastBatchNumber",
                        "all tables",
                        false,
                        clients -> clients.client.findLastBatchNumber("feed")),
                new EntryPoint(
                        "FindCommittedStatement",
                        "DELETE",
                        false,
                        clients -> clients.client.isStatementCommitted("feed", 1, "DELETE FROM t"))));
        return entryPoints;
    }

    private static List<EntryPoint> listFlightWrites() {
        List<EntryPoint> entryPoints = new ArrayList<>();
        for (String sql : Stream.concat(
                        STATEMENTS.stream(), Stream.of("TRUNCATE t", "ALTER TABLE t ADD COLUMN added INT"))
                .toList()) {
            entryPoints.add(new EntryPoint(
                    "CommandStatementUpdate",
                    sql,
                    false,
                    clients -> clients.createSqlClient().executeUpdate(sql, clients.credentials)));
        }
        String sql = "UPDATE t SET legacy = legacy + ?";
        entryPoints.add(new EntryPoint(
                "CommandPreparedStatementUpdate",
                sql,
                true,
                clients -> clients.client.executeWithId(clients.producerId, 1, sql, 1)));
        for (List<String> columnNames : List.of(List.of("k", "v"), List.of("k", "v", "legacy", "added"))) {
            entryPoints.add(createIngest(
                    "call " + columnNames,
                    false,
                    clients -> sendIngest(clients, createCommand(Map.of()), columnNames, 1, "")));
            entryPoints.add(createIngest(
                    "stream " + columnNames,
                    false,
                    clients -> sendIngest(clients, createCommand(STREAM_OPTIONS), columnNames, 1, "")));
        }
        List<String> columnNames = List.of("k", "v", "legacy");
        Map<String, String> idOptions = Map.of("producer_id", "nightly", "batch_number", "1");
        entryPoints.addAll(List.of(
                createIngest(
                        "call", true, clients -> sendIngest(clients, createCommand(idOptions), columnNames, 1, "")),
                createIngest(
                        "stream",
                        true,
                        clients -> sendIngest(clients, createCommand(STREAM_OPTIONS), columnNames, 1, "1,,nightly")),
                createIngest(
                        "search",
                        false,
                        clients -> sendIngest(
                                clients,
                                createCommand(idOptions).putOptions("find_repeat", "true"),
                                columnNames,
                                1,
                                "")),
                createIngest(
                        "no rows", false, clients -> sendIngest(clients, createCommand(Map.of()), columnNames, 0, "")),
                createIngest(
                        "create mode",
                        false,
                        clients -> sendIngest(
                                clients,
                                createCommand(Map.of())
                                        .setTableDefinitionOptions(TableDefinitionOptions.newBuilder()
                                                .setIfExists(
                                                        TableDefinitionOptions.TableExistsOption
                                                                .TABLE_EXISTS_OPTION_FAIL)),
                                columnNames,
                                1,
                                ""))));
        return entryPoints;
    }

    private static List<EntryPoint> listPostgresRequests() {
        List<EntryPoint> entryPoints = new ArrayList<>();
        for (String sql : List.of(QUERIES.getFirst(), STATEMENTS.getFirst())) {
            entryPoints.add(new EntryPoint("Engine", sql, false, clients -> runSql(clients.postgres, sql)));
        }
        for (String sql : STATEMENTS) {
            entryPoints.add(new EntryPoint("Commit", sql, false, clients -> runTransaction(clients.postgres, sql)));
        }
        entryPoints.addAll(List.of(
                new EntryPoint("Engine", "Describe", false, EntryPoints::describePostgresLookup),
                new EntryPoint(
                        "CopyIn",
                        "t",
                        false,
                        clients -> clients.postgres
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY t FROM STDIN CSV", new StringReader("7,7,7,7\n"))),
                new EntryPoint("CopyOut", "t", false, clients -> {
                    StringWriter output = new StringWriter();
                    clients.postgres.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY t TO STDOUT", output);
                    return output;
                })));
        return entryPoints;
    }

    private static List<EntryPoint> listAdminCalls() {
        return List.of(
                new EntryPoint("GetManifests", "tenant token", false, clients -> countManifests(clients.client)),
                new EntryPoint("GetManifests", ADMIN_TOKEN_VARIANT, false, clients -> countManifests(clients.admin)),
                new EntryPoint(
                        "Compact",
                        ADMIN_TOKEN_VARIANT,
                        false,
                        clients -> clients.admin.requestCompaction(TABLE, false).getTargetSequencesCount()),
                new EntryPoint(
                        "VerifyShard",
                        ADMIN_TOKEN_VARIANT,
                        false,
                        clients -> clients.admin
                                .callAdmin(
                                        AdminServiceGrpc.getVerifyShardMethod(),
                                        VerificationRequest.newBuilder()
                                                .setTable(TABLE)
                                                .setShardIndex(1)
                                                .build())
                                .getProblemsList()),
                new EntryPoint(
                        "SelectQueries",
                        "tenant token",
                        false,
                        clients -> clients.client.callAdmin(
                                AdminServiceGrpc.getSelectQueriesMethod(),
                                QuerySelection.newBuilder().setQueryId(1).build())));
    }

    private static int countManifests(MergepoolClient caller) {
        return caller.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), TABLE).getManifestsCount();
    }

    /** Uses a handle as an earlier CreatePreparedStatement has returned it, because that action would update the replica. */
    private static FlightInfo startLookup(Clients clients) {
        ByteString handle = StatementHandle.newBuilder()
                .setSql(LOOKUP_SQL)
                .addParameters(SqlValues.toMessage(new Object[] {1L}).getValues(0))
                .build()
                .toByteString();
        return clients.flight.getInfo(
                FlightDescriptor.command(Any.pack(CommandPreparedStatementQuery.newBuilder()
                                .setPreparedStatementHandle(handle)
                                .build())
                        .toByteArray()),
                clients.credentials);
    }

    /** A DoGet creates the template with which the next GetFlightInfo is answered. */
    private static Object describeLookup(Clients clients) {
        Object schema = startLookup(clients).getSchemaOptional();
        clients.client.queryRows(LOOKUP_SQL, 1L);
        return schema;
    }

    private static String readResult(Clients clients, FlightInfo info) throws Exception {
        StringBuilder text = new StringBuilder(info.getSchemaOptional().toString());
        try (FlightStream stream =
                clients.flight.getStream(info.getEndpoints().getFirst().getTicket(), clients.credentials)) {
            while (stream.next()) {
                text.append(stream.getRoot().contentToTSVString());
            }
        }
        return text.toString();
    }

    private static EntryPoint createIngest(String variant, boolean isSentTwice, Request request) {
        return new EntryPoint("CommandStatementIngest", variant, isSentTwice, request);
    }

    private static CommandStatementIngest.Builder createCommand(Map<String, String> options) {
        return CommandStatementIngest.newBuilder().setTable("t").putAllOptions(options);
    }

    /** Sends one batch of {@code rowCount} rows in which every value is 7. */
    private static String sendIngest(
            Clients clients,
            CommandStatementIngest.Builder command,
            List<String> columnNames,
            int rowCount,
            String appMetadata) {
        List<FieldVector> vectors = new ArrayList<>();
        for (String name : columnNames) {
            IntVector vector = new IntVector(name, clients.client.getAllocator());
            vector.setSafe(0, 7);
            vectors.add(vector);
        }
        try (VectorSchemaRoot rows = new VectorSchemaRoot(vectors)) {
            rows.setRowCount(rowCount);
            FlightClient.ClientStreamListener stream = clients.flight.startPut(
                    FlightDescriptor.command(Any.pack(command.build()).toByteArray()),
                    rows,
                    new AsyncPutListener(),
                    clients.credentials);
            ArrowBuf metadata = clients.client.getAllocator().buffer(appMetadata.length());
            if (!appMetadata.isEmpty()) {
                metadata.writeBytes(appMetadata.getBytes(StandardCharsets.UTF_8));
            }
            stream.putNext(metadata);
            stream.completed();
            stream.getResult();
            return "stored";
        }
    }

    private static Object describePostgresLookup(Clients clients) throws SQLException {
        try (PreparedStatement statement = clients.postgres.prepareStatement(LOOKUP_SQL)) {
            ResultSetMetaData fields = statement.getMetaData();
            List<String> names = new ArrayList<>();
            for (int number = 1; number <= fields.getColumnCount(); number++) {
                names.add(fields.getColumnLabel(number));
            }
            return names;
        }
    }

    private static Object runTransaction(Connection connection, String sql) throws SQLException {
        runSql(connection, "BEGIN");
        Object rowCount;
        try {
            rowCount = runSql(connection, sql);
        } catch (SQLException error) {
            if (!connection.isClosed() && !error.getSQLState().equals("28P01")) {
                runSql(connection, "ROLLBACK");
            }
            throw error;
        }
        runSql(connection, "COMMIT");
        return rowCount;
    }

    private static Object runSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return statement.getUpdateCount();
            }
            ResultSet rows = statement.getResultSet();
            List<String> values = new ArrayList<>();
            while (rows.next()) {
                for (int number = 1; number <= rows.getMetaData().getColumnCount(); number++) {
                    values.add(rows.getString(number));
                }
            }
            return values;
        }
    }
}
