package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages and unfinished ingests count toward their tenant's share of the node's memory. */
@Timeout(60)
class CallMemoryTest {
    private static final int MIB = 1 << 20;
    private static final int VALUE_BYTES = 1024;

    private final MemoryManager memory = new MemoryManager(120 * MIB, 12 * MIB, Runnable::run);
    private SqlServerFixture server;

    private record Ingest(FlightClient.ClientStreamListener stream, AsyncPutListener responses) {
        void finishIngest() {
            stream.completed();
            stream.getResult();
        }
    }

    @BeforeEach
    void createTable() throws Exception {
        server = new SqlServerFixture(new InMemoryWarehouse(), SqlLimits.createDefault(), memory);
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, s VARCHAR)");
    }

    @AfterEach
    void stopServer() throws Exception {
        server.close();
        assertThat(memory.getReservedBytes(MemoryUse.NETWORK)).isZero();
    }

    private VarCharVector createText(int sizeBytes) {
        VarCharVector text = new VarCharVector("s", server.allocator);
        for (int index = 0; index < sizeBytes / VALUE_BYTES; index++) {
            text.setSafe(index, new byte[VALUE_BYTES]);
        }
        text.setValueCount(sizeBytes / VALUE_BYTES);
        return text;
    }

    private Ingest startIngest(VectorSchemaRoot rows, Dictionary... dictionaries) {
        AsyncPutListener responses = new AsyncPutListener();
        FlightDescriptor descriptor = FlightDescriptor.command(
                Any.pack(CommandStatementIngest.newBuilder().setTable("t").build())
                        .toByteArray());
        return new Ingest(
                server.flightClient.startPut(
                        descriptor,
                        rows,
                        new DictionaryProvider.MapDictionaryProvider(dictionaries),
                        responses,
                        SqlServerFixture.createHeaders("acme")),
                responses);
    }

    /** Sends a batch of one row, and then one of {@code sizeBytes}. */
    private Ingest sendRows(int sizeBytes) {
        IntVector keys = new IntVector("k", server.allocator);
        VarCharVector text = new VarCharVector("s", server.allocator);
        VectorSchemaRoot rows = VectorSchemaRoot.of(keys, text);
        Ingest ingest = startIngest(rows);
        for (int rowCount : List.of(1, sizeBytes / VALUE_BYTES)) {
            keys.allocateNew(rowCount);
            IntStream.range(0, rowCount).forEach(index -> keys.set(index, index));
            createText(rowCount * VALUE_BYTES).makeTransferPair(text).transfer();
            rows.setRowCount(rowCount);
            ingest.stream.putNext();
        }
        return ingest;
    }

    private Ingest sendDictionary(int sizeBytes) {
        DictionaryEncoding encoding = new DictionaryEncoding(1, false, null);
        Field field = new Field("s", new FieldType(true, encoding.getIndexType(), encoding), null);
        return startIngest(
                VectorSchemaRoot.of(field.createVector(server.allocator)),
                new Dictionary(createText(sizeBytes), encoding));
    }

    @Test
    void refusesMessageWhileItArrivesAndWritesNothingOfItsRequest() throws Exception {
        try (MemoryReservation otherMessages = memory.createReservation("acme", MemoryUse.NETWORK)) {
            otherMessages.reserveBytes(6 * MIB);
            assertThatThrownBy(sendRows(4 * MIB)::finishIngest)
                    .hasMessageContainingAll("share of the storage node's direct memory", "Retry after");
        }
        assertThat(server.queryText("SELECT count(*) FROM t")).isEqualTo("0");
        sendRows(4 * MIB).finishIngest();
        assertThat(server.queryText("SELECT count(*) FROM t")).isEqualTo("4096");
    }

    @Test
    void discardsUnreadResultsWhenDirectMemoryIsFull() throws Exception {
        sendRows(4 * MIB).finishIngest();
        Ticket ticket = server.sqlClient
                .execute("SELECT a.s FROM t a, t b", SqlServerFixture.createHeaders("acme"))
                .getEndpoints()
                .getFirst()
                .getTicket();
        FlightStream result = server.flightClient.getStream(ticket, SqlServerFixture.createHeaders("acme"));
        SqlServerFixture.waitUntil(() -> memory.getReservedBytes(MemoryUse.NETWORK) > MIB / 4);
        // The client's buffers fill meanwhile. Before that, the next message would be refused instead.
        Thread.sleep(2000);

        List<MemoryReservation> otherMessages = IntStream.range(0, 96)
                .mapToObj(index -> memory.createReservation("other" + index, MemoryUse.NETWORK))
                .toList();
        otherMessages.forEach(reservation -> reservation.forceReserveBytes(MIB / 8));
        SqlServerFixture.waitUntil(() -> memory.getReservedBytes(MemoryUse.NETWORK) == 12 * MIB
                && memory.getReservedBytes(MemoryUse.STATEMENT) == 0);
        otherMessages.forEach(MemoryReservation::close);

        assertThatThrownBy(() -> {
                    try (result) {
                        while (result.next()) {
                            assertThat(result.getRoot().getRowCount()).isPositive();
                        }
                    }
                })
                .isInstanceOfSatisfying(
                        FlightRuntimeException.class,
                        error -> assertThat(error.status().code())
                                .as(error.getMessage())
                                .isEqualTo(FlightStatusCode.RESOURCE_EXHAUSTED));
        assertThat(server.queryText("SELECT count(*) FROM t")).isEqualTo("4096");
    }

    @Test
    void givesNoRetryLaterForMessageThatIdleNodeCannotHold() {
        try (MemoryReservation processMemory = memory.createReservation(MemoryManager.NO_TENANT, MemoryUse.METADATA)) {
            processMemory.forceReserveBytes(100 * MIB);
            try {
                sendRows(4 * MIB).finishIngest();
            } catch (FlightRuntimeException error) {
                assertThat(error.status().code()).isNotEqualTo(FlightStatusCode.RESOURCE_EXHAUSTED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsUnfinishedIngestsToTenantShareAndEndsThemWhenMemoryIsFull(boolean sendsDictionaries) throws Exception {
        List<Ingest> ingests = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            ingests.add(sendsDictionaries ? sendDictionary(2 * MIB) : sendRows(2 * MIB));
            SqlServerFixture.waitUntil(() -> ingests.getLast().responses.isCancelled()
                    || (memory.getReservedBytes(MemoryUse.NETWORK) == 0
                            && server.getReservedBytes()
                                    >= 2L
                                            * MIB
                                            * ingests.stream()
                                                    .filter(ingest -> !ingest.responses.isCancelled())
                                                    .count()));
        }
        assertThatThrownBy(ingests.getLast().stream::getResult).hasMessageContaining("Tenant acme is at its share");
        assertThat(server.getReservedBytes()).isBetween(60L * MIB, 80L * MIB);

        memory.createReservation("other", MemoryUse.MEMTABLE).setBytes(100 * MIB);
        SqlServerFixture.waitUntil(() -> server.getReservedBytes() < 13 * MIB);
        ingests.forEach(ingest -> ingest.stream.error(new IllegalStateException("The test has ended")));
    }
}
