package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.mergepool.common.CallerLookup;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.TlsSettings;
import io.mergepool.frontend.flight.CallMemory;
import io.mergepool.frontend.flight.RowCountTickets;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlValues;
import io.mergepool.store.InMemoryObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The SQL service on a loopback port over an {@link InMemoryWarehouse}, with stock clients for the tenant "acme". */
final class SqlServerFixture implements AutoCloseable {
    final InMemoryWarehouse warehouse;
    final InMemoryQueryRunner queries;
    final FlightSqlService service;
    final MemoryManager memory;
    final Connection connection;
    final BufferAllocator allocator = new RootAllocator();
    final FlightClient flightClient;
    final FlightSqlClient sqlClient;
    private final Server server;

    SqlServerFixture() throws IOException, SQLException {
        this(new InMemoryWarehouse(), SqlLimits.createDefault());
    }

    SqlServerFixture(InMemoryWarehouse warehouse, SqlLimits limits) throws IOException, SQLException {
        this(warehouse, limits, MemoryManager.createUnlimited());
    }

    SqlServerFixture(InMemoryWarehouse warehouse, SqlLimits limits, MemoryManager memory)
            throws IOException, SQLException {
        this.memory = memory;
        this.warehouse = warehouse;
        queries = new InMemoryQueryRunner(warehouse::readRows, memory);
        service = new FlightSqlService(
                warehouse, queries, new LegacyStatements(new InMemoryObjectStore(), "statements/"), limits, memory);
        server = GrpcServers.configureBuilder(
                        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
                        new ListenerOptions(),
                        TlsSettings.DISABLED,
                        CallerLookup.TRUSTED)
                .maxInboundMessageSize(SqlLimits.MAX_WRITE_BYTES)
                .intercept(new RowCountTickets())
                .addService(service)
                .addStreamTracerFactory(CallMemory.TRACER_FACTORY)
                .build()
                .start();
        connection = openConnection("token=acme-token");
        flightClient = FlightClient.builder(allocator, Location.forGrpcInsecure("127.0.0.1", server.getPort()))
                .build();
        sqlClient = new FlightSqlClient(flightClient);
    }

    long getReservedBytes() {
        return memory.getReservedBytes(MemoryUse.INGEST) + memory.getReservedBytes(MemoryUse.STATEMENT);
    }

    int getPort() {
        return server.getPort();
    }

    Connection openConnection(String credentials) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:arrow-flight-sql://127.0.0.1:" + getPort() + "?useEncryption=false&" + credentials);
    }

    /** Returns the headers of a call by {@code tenantName}, with further names and values. */
    static CallOption createHeaders(String tenantName, String... namesAndValues) {
        FlightCallHeaders headers = new FlightCallHeaders();
        headers.insert("authorization", "Bearer " + tenantName + "-token");
        for (int index = 0; index < namesAndValues.length; index += 2) {
            headers.insert(namesAndValues[index], namesAndValues[index + 1]);
        }
        return new HeaderCallOption(headers);
    }

    static Ticket createTicket(String sql, Object... parameters) {
        StatementHandle handle = StatementHandle.newBuilder()
                .setSql(sql)
                .addAllParameters(SqlValues.toMessage(parameters).getValuesList())
                .build();
        return new Ticket(Any.pack(handle).toByteArray());
    }

    /** Runs any statement with one DoGet and returns its rows. */
    List<List<Object>> queryRows(String sql, Object... parameters) throws Exception {
        return readRows(createTicket(sql, parameters), "acme");
    }

    /** Returns the rows as text: values joined by "|" and rows by ";". */
    String queryText(String sql, Object... parameters) throws Exception {
        return queryRows(sql, parameters).stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("|")))
                .collect(Collectors.joining(";"));
    }

    List<List<Object>> readRows(Ticket ticket, String tenantName) throws Exception {
        List<List<Object>> rows = new ArrayList<>();
        try (FlightStream stream = flightClient.getStream(ticket, createHeaders(tenantName))) {
            while (stream.next()) {
                VectorSchemaRoot root = stream.getRoot();
                org.apache.arrow.vector.util.ValueVectorUtility.validateFull(root);
                for (int rowIndex = 0; rowIndex < root.getRowCount(); rowIndex++) {
                    List<Object> row = new ArrayList<>();
                    for (FieldVector vector : root.getFieldVectors()) {
                        Object value = vector.getObject(rowIndex);
                        row.add(
                                value == null
                                        ? null
                                        : vector instanceof VarCharVector
                                                ? value.toString()
                                                : vector instanceof DateDayVector
                                                        ? LocalDate.ofEpochDay((Integer) value)
                                                        : value);
                    }
                    rows.add(row);
                }
            }
        }
        return rows;
    }

    int executeUpdate(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    /** Waits until every query has ended and all memory is released. */
    void waitUntilReleased() throws InterruptedException {
        waitUntil(() -> queries.countRunningQueries() == 0);
        waitUntil(() -> getReservedBytes() == 0);
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("nanoseconds past the deadline")
                    .isNegative();
            Thread.sleep(5);
        }
    }

    @Override
    public void close() throws SQLException, InterruptedException {
        try (service) {
            connection.close();
            flightClient.close();
            waitUntilReleased();
        } finally {
            server.shutdownNow();
            queries.engine.close();
        }
    }
}
