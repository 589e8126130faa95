package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which requests a tenant's refused write holds back. The tenant's share is 128 MiB in each pool. */
@Timeout(120)
class ClaimedShareTest {
    private static final int MIB = 1 << 20;
    private static final int BATCH_ROW_COUNT = MIB / Long.BYTES;

    private final MemoryManager memory = new MemoryManager(192 * MIB, 192 * MIB, Runnable::run);
    private final SqlServerFixture server =
            new SqlServerFixture(new InMemoryWarehouse(), SqlLimits.createDefault(), memory);
    private final BigIntVector keys = new BigIntVector("k", server.allocator);
    private List<MemoryReservation> otherWrites = List.of();

    ClaimedShareTest() throws Exception {}

    @BeforeEach
    void createTables() throws Exception {
        server.executeUpdate("CREATE TABLE numbers (k BIGINT PRIMARY KEY)");
        server.executeUpdate("CREATE TABLE notes (k BIGINT PRIMARY KEY, note VARCHAR)");
        insertNote(MIB);
        IntStream.range(0, BATCH_ROW_COUNT).forEach(key -> keys.setSafe(key, key));
        keys.setValueCount(BATCH_ROW_COUNT);
    }

    @AfterEach
    void stopServer() throws Exception {
        otherWrites.forEach(MemoryReservation::close);
        keys.close();
        server.close();
    }

    private void insertNote(int length) throws Exception {
        server.queryRows("INSERT INTO notes VALUES (?, ?)", (long) length, "x".repeat(length));
    }

    /** Other writes then hold 80 MiB, and the claim covers the rest of the share. */
    private void createClaim(MemoryUse use) {
        MemoryReservation earlier = memory.createReservation("acme", use);
        earlier.reserveBytes(60 * MIB);
        assertThat(memory.createReservation("acme", use).tryReserveBytes(80 * MIB))
                .isFalse();
        MemoryReservation largest = memory.createReservation("acme", use);
        largest.setMinYieldingBytes(1);
        largest.reserveBytes(20 * MIB);
        otherWrites = List.of(earlier, largest);
    }

    private FlightClient.ClientStreamListener startIngest() {
        Any command =
                Any.pack(CommandStatementIngest.newBuilder().setTable("numbers").build());
        FlightClient.ClientStreamListener stream = server.flightClient.startPut(
                FlightDescriptor.command(command.toByteArray()),
                VectorSchemaRoot.of(keys),
                new AsyncPutListener(),
                SqlServerFixture.createHeaders("acme"));
        stream.putNext();
        return stream;
    }

    @Test
    void heapClaimRefusesNewWriteButNoShortRowOrQuery() throws Exception {
        createClaim(MemoryUse.INGEST);

        assertThatThrownBy(() -> insertNote(100_000))
                .hasMessageContaining("heap memory")
                .hasMessageContaining("for its largest write");
        insertNote(100);
        assertThat(server.queryRows("SELECT note FROM notes")).hasSize(2);
    }

    @Test
    void directClaimRefusesNewIngestButNoResult() throws Exception {
        createClaim(MemoryUse.NETWORK);

        assertThatThrownBy(startIngest()::getResult)
                .hasMessageContaining("direct memory")
                .hasMessageContaining("for its largest write");
        assertThat(server.queryRows("SELECT note FROM notes")).hasSize(1);
    }

    @Test
    void ingestThatHasRowsReceivesItsOtherBatches() throws Exception {
        FlightClient.ClientStreamListener stream = startIngest();
        // The first batch alone takes less than 6 MiB.
        IntStream.range(0, 5).forEach(_ -> stream.putNext());
        SqlServerFixture.waitUntil(() -> server.getReservedBytes() >= 6L * MIB);
        createClaim(MemoryUse.INGEST);

        IntStream.range(0, 8).forEach(_ -> stream.putNext());
        SqlServerFixture.waitUntil(() -> server.getReservedBytes() >= (80L + 14) * MIB);
        otherWrites.forEach(MemoryReservation::close);
        stream.completed();
        stream.getResult();

        assertThat(server.queryText("SELECT count(*) FROM numbers")).isEqualTo(String.valueOf(BATCH_ROW_COUNT));
    }
}
