package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.ManagedChannel;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.TlsSettings;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.SqlRow;
import io.mergepool.protocol.SqlRows;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.SqlLimits;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.stream.IntStream;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementQuery;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests whose heap is a multiple of their size. */
@Timeout(120)
class RequestSizeTest {
    @Test
    void discardsUnknownFields() throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            ManagedChannel channel =
                    new GrpcChannels(TlsSettings.DISABLED, "acme-token").createChannel("127.0.0.1:" + server.getPort());
            Flight.FlightDescriptor.Builder descriptor = Flight.FlightDescriptor.newBuilder()
                    .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                    .setCmd(Any.pack(CommandStatementQuery.newBuilder()
                                    .setQuery("SELECT 1")
                                    .build())
                            .toByteString());
            Flight.FlightDescriptor expected = descriptor.build();
            UnknownFieldSet.Field.Builder groups = UnknownFieldSet.Field.newBuilder();
            Collections.nCopies(1000, UnknownFieldSet.getDefaultInstance()).forEach(groups::addGroup);
            descriptor.setUnknownFields(
                    UnknownFieldSet.newBuilder().addField(15, groups.build()).build());
            try {
                // The response repeats the descriptor as the server has parsed it.
                assertThat(FlightServiceGrpc.newBlockingStub(channel)
                                .withCompression("gzip")
                                .getFlightInfo(descriptor.build())
                                .getFlightDescriptor())
                        .isEqualTo(expected);
            } finally {
                channel.shutdownNow();
            }
        }
    }

    @Test
    void reservesAndLimitsFieldsOfTicket() throws Exception {
        MemoryManager memory = new MemoryManager(60 << 20, 60 << 20, Runnable::run);
        try (SqlServerFixture server =
                new SqlServerFixture(new InMemoryWarehouse(), SqlLimits.createDefault(), memory)) {
            assertThatThrownBy(() -> server.readRows(createTicket(1_000_000), "acme"))
                    .hasMessageContaining("exceeded its memory limit");
            assertThatThrownBy(() -> server.readRows(createTicket(4_000_000), "acme"))
                    .hasMessageContaining("the limit is 4000000");
            assertThat(server.readRows(createTicket(200), "acme")).hasSize(200);
        }
    }

    private static Ticket createTicket(int rowCount) {
        return new Ticket(Any.pack(StatementHandle.newBuilder()
                        .setSql("SELECT 1")
                        .setParameterRows(SqlRows.newBuilder()
                                .addAllRows(Collections.nCopies(rowCount, SqlRow.getDefaultInstance())))
                        .build())
                .toByteArray());
    }

    @Test
    void limitsParameterValuesOfBoundQuery() throws Exception {
        try (SqlServerFixture server = new SqlServerFixture();
                VectorSchemaRoot rows = VectorSchemaRoot.of(new BitVector("p", server.allocator))) {
            rows.setRowCount(1_000_001);
            Any command = Any.pack(CommandPreparedStatementQuery.newBuilder()
                    .setPreparedStatementHandle(StatementHandle.newBuilder()
                            .setSql("SELECT CAST(? AS BOOLEAN)")
                            .build()
                            .toByteString())
                    .build());
            FlightClient.ClientStreamListener stream = startPut(server, command, rows);
            // The refusal must not wait for the end of the stream.
            stream.putNext();

            assertThatThrownBy(stream::getResult)
                    .hasMessageContaining("1000001 parameter values; the limit is 1000000");
        }
    }

    @Test
    void reservesNamesAndTimeZonesOfSchema() {
        Field field = Field.nullable("c".repeat(200), new ArrowType.Timestamp(TimeUnit.MICROSECOND, "z".repeat(1000)));
        Schema schema = new Schema(Collections.nCopies(1000, field));
        MemoryManager memory = new MemoryManager(60 << 20, 60 << 20, Runnable::run);
        try (MemoryReservation reservation = memory.createReservation("acme", MemoryUse.INGEST)) {
            new ArrowStreamDecoder(reservation)
                    .decodeMessage(Flight.FlightData.newBuilder()
                            .setDataHeader(
                                    ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
                            .build());

            assertThat(memory.getReservedBytes(MemoryUse.INGEST)).isGreaterThanOrEqualTo(1000 * 1200);
        }
        assertThat(memory.getReservedBytes(MemoryUse.INGEST)).isZero();
    }

    @Test
    void reservesAndThenReleasesSourceOfConvertedColumns() throws Exception {
        try (SqlServerFixture server = new SqlServerFixture();
                VarCharVector keys = new VarCharVector("k", server.allocator)) {
            server.executeUpdate("CREATE TABLE t (k BIGINT PRIMARY KEY)");
            keys.setSafe(0, ("1" + " ".repeat(999_999)).getBytes(StandardCharsets.UTF_8));
            VectorSchemaRoot rows = VectorSchemaRoot.of(keys);
            rows.setRowCount(1);
            FlightClient.ClientStreamListener stream = startPut(
                    server,
                    Any.pack(CommandStatementIngest.newBuilder().setTable("t").build()),
                    rows);

            IntStream.range(0, 15).forEach(_ -> stream.putNext());
            SqlServerFixture.waitUntil(() -> server.getReservedBytes() >= 15_000_000);
            IntStream.range(0, 5).forEach(_ -> stream.putNext());
            SqlServerFixture.waitUntil(() -> server.getReservedBytes() < 1_000_000);
            stream.completed();
            stream.getResult();

            assertThat(server.queryText("SELECT k FROM t")).isEqualTo("1");
        }
    }

    private static FlightClient.ClientStreamListener startPut(
            SqlServerFixture server, Any command, VectorSchemaRoot rows) {
        return server.flightClient.startPut(
                FlightDescriptor.command(command.toByteArray()),
                rows,
                new AsyncPutListener(),
                SqlServerFixture.createHeaders("acme"));
    }
}
