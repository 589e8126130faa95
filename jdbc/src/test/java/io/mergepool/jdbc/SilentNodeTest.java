package io.mergepool.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.jdbc.FakeNode.Call;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Metadata;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Status;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SlowTest
class SilentNodeTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final Connection connection = DriverManager.getConnection(node.getUrl());

    private final PreparedStatement statement = connection.prepareStatement("DELETE FROM t WHERE k = ?");

    SilentNodeTest() throws IOException, SQLException {
        statement.setInt(1, 7);
    }

    @ParameterizedTest
    @CsvSource({"cancel, HY008", "closeStatement, HY008", "closeConnection, 08007", "abort, 08007"})
    void cancelsWriteOnNode(String action, String expectedState) throws Exception {
        FutureTask<Integer> write = new FutureTask<>(statement::executeUpdate);
        Thread.ofPlatform().start(write);
        node.silentCallStarted.await();

        switch (action) {
            case "cancel" -> statement.cancel();
            case "closeStatement" -> statement.close();
            case "closeConnection" -> connection.close();
            default -> connection.abort(Runnable::run);
        }

        assertThatThrownBy(write::get).cause().hasFieldOrPropertyWithValue("SQLState", expectedState);
        node.silentCallCancelled.await();
    }

    @Test
    void reportsQueryTimeoutAndClosesWithoutRequest() throws Exception {
        statement.setQueryTimeout(1);

        assertThatThrownBy(statement::executeUpdate).isInstanceOf(SQLTimeoutException.class);

        node.silentCall = Call.ACTION;
        connection.close();
        assertThat(statement.isClosed()).isTrue();
    }

    @Test
    void runsAndTimesOutQueriesWhileAnotherReadBlocks() throws Exception {
        node.silentCall = Call.READ;
        Statement blockedStatement = connection.createStatement();
        FutureTask<ResultSet> blockedQuery = new FutureTask<>(() -> blockedStatement.executeQuery("SELECT 1"));
        Thread.ofPlatform().start(blockedQuery);
        node.silentCallStarted.await();

        try (Statement query = connection.createStatement()) {
            query.setQueryTimeout(1);
            assertThatThrownBy(() -> query.executeQuery("SELECT 2")).isInstanceOf(SQLTimeoutException.class);

            node.silentCall = Call.WRITE;
            query.setQueryTimeout(0);
            assertThat(query.executeQuery("SELECT 3").next()).isTrue();
        }

        assertThat(blockedQuery).isNotDone();
        blockedStatement.close();
        assertThatThrownBy(blockedQuery::get).cause().hasFieldOrPropertyWithValue("SQLState", "HY008");
    }

    @Test
    void closesConnectionWhenPreparationExceedsNetworkTimeout() throws SQLException {
        node.silentCall = Call.ACTION;
        connection.setNetworkTimeout(Runnable::run, 100);

        assertThatThrownBy(() -> connection.prepareStatement("SELECT 1"))
                .hasMessageContaining("network timeout of 100 ms");
        assertThat(connection.isClosed()).isTrue();
    }

    @Test
    void appliesNetworkTimeoutToMetadata() throws SQLException {
        node.silentCall = Call.METADATA;
        connection.setNetworkTimeout(Runnable::run, 100);

        assertThatThrownBy(connection.getMetaData()::getCatalogs).hasFieldOrPropertyWithValue("SQLState", "08007");
    }

    @Test
    void appliesLoginTimeout() {
        node.silentCall = Call.HANDSHAKE;
        DriverManager.setLoginTimeout(1);
        try {
            assertThatThrownBy(() -> DriverManager.getConnection(node.getUrl()))
                    .isInstanceOf(SQLTimeoutException.class);
        } finally {
            DriverManager.setLoginTimeout(0);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "RESOURCE_EXHAUSTED, RETRY_LATER, The backlog is full, 53000",
        "INTERNAL, INTERNAL, A defect, 08007",
        "UNKNOWN, , channel closed, 08007",
        "RESOURCE_EXHAUSTED, , gRPC message exceeds maximum size 67108864, 42000",
        "INVALID_ARGUMENT, INVALID_ARGUMENT, A bad value, 42000"
    })
    void tellsWhetherFailedWriteMayBeApplied(
            Status.Code status, String errorCode, String message, String expectedState) {
        Metadata trailers = new Metadata();
        if (errorCode != null) {
            trailers.put(Metadata.Key.of("mergepool-error-code", Metadata.ASCII_STRING_MARSHALLER), errorCode);
        }
        node.writeError = status.toStatus().withDescription(message).asRuntimeException(trailers);
        node.silentCall = Call.METADATA;

        assertThatThrownBy(statement::executeUpdate)
                .hasMessageContaining(message)
                .hasFieldOrPropertyWithValue("SQLState", expectedState);
    }
}
