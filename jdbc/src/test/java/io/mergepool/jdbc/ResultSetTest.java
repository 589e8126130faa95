package io.mergepool.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResultSetTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final Connection connection = DriverManager.getConnection(node.getUrl());

    private final Statement statement = connection.createStatement();
    private final ResultSet result = statement.executeQuery("SELECT * FROM payments");

    ResultSetTest() throws IOException, SQLException {
        assertThat(result.next()).isTrue();
    }

    @Test
    void takesColumnsFromStreamWhenAnnouncedOnesAreOutdated() throws SQLException {
        assertThat(result.getString("payer")).isEqualTo("payer");
        assertThat(result.getMetaData().getColumnCount()).isEqualTo(2);
    }

    @Test
    void takesColumnsFromStreamWithoutRows() throws SQLException {
        node.isResultEmpty = true;

        try (ResultSet emptyResult = statement.executeQuery("SELECT * FROM payments")) {
            assertThat(emptyResult.getMetaData().getColumnCount()).isEqualTo(2);
            assertThat(emptyResult.findColumn("payer")).isEqualTo(1);
            assertThat(emptyResult.next()).isFalse();
        }
    }

    @Test
    void appliesQueryTimeoutToNextBatchAndKeepsReportingIt() throws SQLException {
        statement.setQueryTimeout(1);

        assertThatThrownBy(result::next).isInstanceOf(SQLTimeoutException.class);
        assertThatThrownBy(result::next).isInstanceOf(SQLTimeoutException.class);
        statement.close();
        assertThat(result.isClosed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"result", "statement", "connection"})
    void failsWaitingReadInsteadOfEndingResultOnClose(String closedObject) throws Exception {
        FutureTask<Boolean> read = new FutureTask<>(result::next);
        awaitState(Thread.ofPlatform().start(read), Thread.State.WAITING);

        switch (closedObject) {
            case "result" -> result.close();
            case "statement" -> statement.close();
            default -> connection.close();
        }

        assertThatThrownBy(read::get).hasCauseInstanceOf(SQLException.class);
        assertThatThrownBy(() -> result.getString(1)).isInstanceOf(SQLException.class);
    }

    @Test
    void freesBuffersOnlyAfterRunningGetter() throws Exception {
        ArrowConnection arrowConnection =
                ((ConnectionHandler) Proxy.getInvocationHandler(connection)).getArrowConnection();
        FutureTask<Boolean> close = new FutureTask<>(() -> {
            statement.close();
            return result.isClosed();
        });

        arrowConnection.readBuffers(() -> {
            awaitState(Thread.ofPlatform().start(close), Thread.State.BLOCKED);
            return assertThat(result.getString("payee")).isEqualTo("payee");
        });

        assertThat(close.get()).isTrue();
    }

    private static void awaitState(Thread thread, Thread.State state) throws InterruptedException {
        while (thread.isAlive() && thread.getState() != state) {
            Thread.sleep(1);
        }
    }
}
