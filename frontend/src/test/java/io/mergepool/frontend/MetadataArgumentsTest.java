package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import io.mergepool.protocol.ProducerReference;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.SessionOptionValueFactory;
import org.apache.arrow.flight.SetSessionOptionsRequest;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The limit on the arguments of metadata calls. */
class MetadataArgumentsTest {
    private static final CallOption HEADERS = SqlServerFixture.createHeaders("acme");
    private static final String LONG_TEXT = "%a".repeat(4096);

    @AutoClose
    private final SqlServerFixture server = new SqlServerFixture();

    MetadataArgumentsTest() throws Exception {}

    static Stream<Message.Builder> listOversizedCommands() {
        return Stream.of(
                FlightSql.CommandGetTables.newBuilder().setTableNameFilterPattern(LONG_TEXT),
                FlightSql.CommandGetTables.newBuilder().setDbSchemaFilterPattern(LONG_TEXT),
                FlightSql.CommandGetTables.newBuilder().setCatalog(LONG_TEXT),
                FlightSql.CommandGetTables.newBuilder().addAllTableTypes(Collections.nCopies(5000, "")),
                FlightSql.CommandGetDbSchemas.newBuilder().setDbSchemaFilterPattern(LONG_TEXT),
                FlightSql.CommandGetPrimaryKeys.newBuilder().setTable(LONG_TEXT),
                FlightSql.CommandGetCrossReference.newBuilder().setFkTable(LONG_TEXT),
                FlightSql.CommandGetSqlInfo.newBuilder().addAllInfo(Collections.nCopies(9000, 1)));
    }

    @ParameterizedTest(name = "[{index}]")
    @MethodSource("listOversizedCommands")
    void refusesOversizedCommand(Message.Builder command) {
        byte[] bytes = Any.pack(command.build()).toByteArray();

        assertRefused(() -> server.flightClient.getInfo(FlightDescriptor.command(bytes), HEADERS));
        assertRefused(() -> server.flightClient.getSchema(FlightDescriptor.command(bytes), HEADERS));
        assertRefused(() -> server.readRows(new Ticket(bytes), "acme"));
    }

    @Test
    void refusesOversizedAction() {
        Action action = new Action(
                "GetLastBatchNumber",
                ProducerReference.newBuilder().setProducerId(LONG_TEXT).build().toByteArray());
        SetSessionOptionsRequest request =
                new SetSessionOptionsRequest(Map.of(LONG_TEXT, SessionOptionValueFactory.makeSessionOptionValue("")));

        assertRefused(() -> server.flightClient.doAction(action, HEADERS).forEachRemaining(_ -> {}));
        assertRefused(() -> server.sqlClient.setSessionOptions(request, HEADERS));
    }

    /** A backtracking matcher would try every choice of 64 of the name's 128 characters. */
    @Test
    void matchesPatternWithManyWildcards() throws Exception {
        server.executeUpdate("CREATE TABLE %s (k INT PRIMARY KEY)".formatted("a".repeat(128)));

        assertThat(countTables("%A".repeat(64) + "%")).isOne();
        assertThat(countTables("%A".repeat(64) + "%b%")).isZero();
        assertThat(countTables("%".repeat(8000))).isOne();
    }

    private int countTables(String pattern) throws Exception {
        Message command = FlightSql.CommandGetTables.newBuilder()
                .setTableNameFilterPattern(pattern)
                .build();
        return server.readRows(new Ticket(Any.pack(command).toByteArray()), "acme")
                .size();
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining("the limit is 8192")
                .isInstanceOfSatisfying(
                        FlightRuntimeException.class,
                        error -> assertThat(error.status().code()).isEqualTo(FlightStatusCode.INVALID_ARGUMENT));
    }
}
