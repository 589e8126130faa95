package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import java.util.List;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.Ticket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RowCountResultTest {
    private static final long CAPACITY_BYTES = 64 << 20;

    @Test
    void neverAnswersTicketOfAppliedUpdateWithRetryLater() throws Exception {
        MemoryManager memory = new MemoryManager(CAPACITY_BYTES, CAPACITY_BYTES, Runnable::run);
        try (SqlServerFixture server =
                        new SqlServerFixture(new InMemoryWarehouse(), SqlLimits.createDefault(), memory);
                MemoryReservation otherIngest = memory.createReservation("acme", MemoryUse.INGEST)) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
            server.executeUpdate("INSERT INTO t VALUES (1, 0), (2, 0)");
            Ticket ticket = server.sqlClient
                    .execute("UPDATE t SET n = n + 1", SqlServerFixture.createHeaders("acme"))
                    .getEndpoints()
                    .getFirst()
                    .getTicket();
            otherIngest.forceReserveBytes(CAPACITY_BYTES);
            assertFails(FlightStatusCode.UNAVAILABLE, () -> server.readRows(ticket, "acme"));
            otherIngest.setBytes(0);
            assertThat(server.readRows(ticket, "acme")).containsExactly(List.of(2L));

            otherIngest.forceReserveBytes(CAPACITY_BYTES);
            assertFails(FlightStatusCode.RESOURCE_EXHAUSTED, () -> server.queryRows("SELECT 1"));
        }
    }

    @Test
    void updateIsRefusedForItsLargeResponseOnlyBeforeItCommits() throws Exception {
        MemoryManager memory = new MemoryManager(CAPACITY_BYTES, CAPACITY_BYTES, Runnable::run);
        InMemoryWarehouse warehouse = new InMemoryWarehouse();
        try (SqlServerFixture server = new SqlServerFixture(warehouse, SqlLimits.createDefault(), memory);
                MemoryReservation otherResults = memory.createReservation("acme", MemoryUse.NETWORK)) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
            server.executeUpdate("INSERT INTO t VALUES (1, 0)");
            warehouse.afterScan = _ -> otherResults.setBytes(CAPACITY_BYTES);

            Ticket ticket = server.sqlClient
                    .execute("UPDATE t SET n = n + 1" + " ".repeat(100_000), SqlServerFixture.createHeaders("acme"))
                    .getEndpoints()
                    .getFirst()
                    .getTicket();

            assertThat(otherResults.getUsedBytes()).isEqualTo(CAPACITY_BYTES);
            otherResults.setBytes(0);
            assertThat(server.readRows(ticket, "acme")).containsExactly(List.of(1L));
        }
    }

    @Test
    void returnsRowCountWithoutQueryEngine() throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
            server.executeUpdate("INSERT INTO t VALUES (1, 0), (2, 0)");
            server.queries.engine.close();

            assertThat(server.queryRows("INSERT INTO t VALUES (1, 1), (2, 1)")).containsExactly(List.of(2L));
            // A closed engine still runs a plan of constants.
            assertThat(server.queries.lastPlan).isNull();
        }
    }

    private static void assertFails(FlightStatusCode expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        FlightRuntimeException.class,
                        error -> assertThat(error.status().code()).isEqualTo(expectedCode));
    }
}
