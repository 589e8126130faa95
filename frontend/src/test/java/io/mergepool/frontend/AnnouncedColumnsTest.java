package io.mergepool.frontend;

import static io.mergepool.frontend.SqlServerFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.Ticket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnnouncedColumnsTest {
    @Test
    void refusesTicketWhoseColumnsHaveChangedUnlessClientReadsSchemaOfStream() throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, payer VARCHAR, payee VARCHAR)");
            Ticket ticket = requestTicket(server, createHeaders("acme"));
            Ticket uncheckedTicket = requestTicket(server, createHeaders("acme", "mergepool-schema-source", "stream"));
            assertThat(server.readRows(ticket, "acme")).isEmpty();

            server.executeUpdate("DROP TABLE t");
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, payee VARCHAR, payer VARCHAR)");
            server.executeUpdate("INSERT INTO t VALUES (1, 'payee', 'payer')");

            assertThatThrownBy(() -> server.readRows(ticket, "acme")).hasMessageContaining("run the query again");
            assertThat(server.readRows(uncheckedTicket, "acme")).containsExactly(List.of(1, "payee", "payer"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"VARCHAR", "DECIMAL(12, 4)"})
    void refusesTicketWhoseColumnHasAnotherType(String newType) throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, amount DECIMAL(12, 2))");
            Ticket ticket = requestTicket(server, createHeaders("acme"));

            server.executeUpdate("DROP TABLE t");
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, amount %s)".formatted(newType));

            assertThatThrownBy(() -> server.readRows(ticket, "acme")).hasMessageContaining("run the query again");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"extract(epoch FROM now())::numeric", "CAST(extract(epoch FROM now()) / 7 AS DECIMAL)"})
    void acceptsTicketWhoseResultDependsOnTheTime(String expression) throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            for (int index = 0; index < 100; index++) {
                Ticket ticket = server.sqlClient
                        .execute("SELECT " + expression, createHeaders("acme"))
                        .getEndpoints()
                        .getFirst()
                        .getTicket();

                assertThat(server.readRows(ticket, "acme")).hasSize(1);
            }
        }
    }

    private static Ticket requestTicket(SqlServerFixture server, CallOption headers) {
        return server.sqlClient
                .execute("SELECT * FROM t", headers)
                .getEndpoints()
                .getFirst()
                .getTicket();
    }
}
