package io.mergepool.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.mergepool.common.ListenerOptions;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.testsupport.SlowTest;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import picocli.CommandLine;

/** The PostgreSQL listener of a node in a group of two, through pgjdbc and a raw socket. */
@SlowTest
final class PostgresProtocolTest {
    private static final int CANCEL_REQUEST_CODE = 80_877_102;

    private final MemoryManager memory = MemoryManager.createUnlimited();
    private TestGroup group;
    private int port;
    private String token;
    private Connection client;
    private Connection observer;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        group.memoryFactory = () -> memory;
        ListenerOptions listener = CommandLine.populateCommand(new ListenerOptions(), "--max-connections=30");
        port = group.startNode("a", listener, 1_000_000).getPostgresPort();
        group.memoryFactory = MemoryManager::createUnlimited;
        int otherPort = group.startNode("b").getPostgresPort();
        token = group.createTenant("acme");
        client = openConnection(port, token);
        observer = openConnection(otherPort, token);
        runSql(client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v INT); CREATE TABLE u (k INT PRIMARY KEY, s TEXT)");
    }

    @AfterEach
    void stopGroup() throws Exception {
        client.close();
        observer.close();
        group.close();
    }

    private static Connection openConnection(int port, String password) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/mergepool?socketTimeout=60", "any", password);
    }

    private static String runSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(2);
            if (!statement.execute(sql)) {
                return Integer.toString(statement.getUpdateCount());
            }
            return formatRows(statement.getResultSet());
        }
    }

    private static String formatRows(ResultSet rows) throws SQLException {
        StringJoiner text = new StringJoiner(";");
        while (rows.next()) {
            StringJoiner row = new StringJoiner("|");
            for (int number = 1; number <= rows.getMetaData().getColumnCount(); number++) {
                row.add(rows.getString(number));
            }
            text.add(row.toString());
        }
        return text.toString();
    }

    private static void assertState(String expected, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(expected));
    }

    @Test
    void preservesValuesInTextAndBinaryFormat() throws Exception {
        runSql(
                client,
                "CREATE TABLE a (k INT PRIMARY KEY, b BOOLEAN, l BIGINT, f DOUBLE, n DECIMAL(30, 5), s TEXT, d DATE, m TIMESTAMP)");
        try (PreparedStatement insert = client.prepareStatement("INSERT INTO a VALUES (?, ?, ?, ?, ?, ?, ?, ?)");
                PreparedStatement query = client.prepareStatement("SELECT * FROM a WHERE k = ?")) {
            // The driver changes to the binary format after five executions.
            for (int key = 0; key < 12; key++) {
                List<Object> values = List.of(
                        key,
                        key % 2 == 0,
                        Long.MIN_VALUE + key,
                        key / 3.0,
                        BigDecimal.valueOf(key - 8).pow(key).movePointLeft(5).setScale(5),
                        "é'\\" + key,
                        java.sql.Date.valueOf("1999-12-31"),
                        Timestamp.from(Instant.parse("1969-01-02T03:04:05.000006Z")));
                for (int index = 0; index < values.size(); index++) {
                    insert.setObject(index + 1, values.get(index));
                }
                assertThat(insert.executeUpdate()).isEqualTo(1);
                query.setInt(1, key);
                try (ResultSet rows = query.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    for (int index = 0; index < values.size(); index++) {
                        assertThat(rows.getObject(index + 1)).isEqualTo(values.get(index));
                    }
                }
            }
            runSql(client, "ALTER TABLE a ADD COLUMN x INT");
            assertThat(query.executeQuery().getMetaData().getColumnCount()).isEqualTo(9);
        }
    }

    @Test
    void showsNoTableOfAnotherTenant() throws Exception {
        String query =
                "SELECT relname FROM pg_class WHERE relkind = ? UNION SELECT table_name FROM information_schema.columns ORDER BY 1";
        try (Connection other = openConnection(port, group.createTenant("other"))) {
            runSql(other, "CREATE TABLE secret (k INT PRIMARY KEY)");
            for (Map.Entry<Connection, String> entry :
                    Map.of(client, "t;u", other, "secret").entrySet()) {
                try (PreparedStatement statement = entry.getKey().prepareStatement(query)) {
                    statement.setString(1, "r");
                    assertThat(formatRows(statement.executeQuery())).isEqualTo(entry.getValue());
                }
            }
        }
    }

    @Test
    void reportsSqlStates() {
        Map.of(
                        "SELEC 1",
                        "42601",
                        "SELECT x FROM t",
                        "42703",
                        "SELECT * FROM x",
                        "42P01",
                        "SELECT 1 % 0",
                        "22012",
                        "INSERT INTO t VALUES (NULL, 1)",
                        "23502",
                        "CREATE TABLE t (k INT PRIMARY KEY)",
                        "42P07",
                        "SET TIME ZONE 'Asia/Tokyo'",
                        "0A000",
                        "SHOW x",
                        "42704")
                .forEach((sql, state) -> assertState(state, () -> runSql(client, sql)));
        assertState("28P01", () -> openConnection(port, "wrong"));
        assertState("28P01", () -> openConnection(port, group.secrets.adminToken()));
    }

    @Test
    void commitsOrRollsBackAllTables() throws Exception {
        runSql(client, "INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)");
        client.setAutoCommit(false);
        String changes =
                "UPDATE t SET v = v - 1 WHERE k = 1; UPDATE t SET v = v + 1 WHERE k = 2; DELETE FROM t WHERE k = 3; INSERT INTO u VALUES (7, ';')";
        String query = "SELECT v FROM t UNION ALL SELECT k FROM u ORDER BY 1";
        runSql(client, changes);
        assertThat(runSql(observer, query)).isEqualTo("10;20;30");
        client.rollback();
        assertThat(runSql(client, query)).isEqualTo("10;20;30");
        runSql(client, changes);
        client.commit();
        assertThat(runSql(observer, query)).isEqualTo("7;9;21");
    }

    @Test
    void refusesWhatTransactionsCannotDo() throws Exception {
        client.setAutoCommit(false);
        for (Map.Entry<String, String> entry : Map.of(
                        "SELECT * FROM t",
                        "0A000",
                        "DELETE FROM t WHERE k = 1",
                        "0A000",
                        "UPDATE t SET v = 2 WHERE v = 5",
                        "0A000",
                        "ROLLBACK TO other",
                        "3B001",
                        "DROP TABLE u",
                        "25001")
                .entrySet()) {
            runSql(client, "SAVEPOINT s; INSERT INTO t VALUES (1, 1)");
            assertState(entry.getValue(), () -> runSql(client, entry.getKey()));
            assertState("25P02", () -> runSql(client, "SELECT 1"));
            client.rollback();
        }
        assertThat(runSql(observer, "SELECT count(*) FROM t")).isEqualTo("0");
        client.setReadOnly(true);
        assertState("25006", () -> runSql(client, "DELETE FROM t"));
    }

    @Test
    void forgetsWritesAndReadsAfterSavepoint() throws Exception {
        runSql(client, "INSERT INTO t VALUES (1, 0), (2, 0)");
        client.setAutoCommit(false);
        runSql(client, "INSERT INTO t VALUES (3, 3); SAVEPOINT s");
        runSql(client, "UPDATE t SET v = v + 1 WHERE k = 1; DELETE FROM t WHERE k = 2; INSERT INTO u VALUES (1, 'a')");
        runSql(
                client,
                IntStream.range(3, 5000)
                        .mapToObj(key -> "(" + key + ", 0)")
                        .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
        assertState("0A000", () -> runSql(client, "SELECT v FROM t WHERE k = 0"));

        runSql(client, "ROLLBACK TO s");
        runSql(observer, "UPDATE t SET v = 7 WHERE k = 1; ");
        runSql(observer, "DROP TABLE u");

        assertThat(runSql(client, "SELECT v FROM t WHERE k = 1")).isEqualTo("7");
        assertState("0A000", () -> runSql(client, "SELECT v FROM t WHERE k = 3"));
        runSql(client, "ROLLBACK TO s");
        client.commit();
        assertThat(runSql(observer, "SELECT count(*) || ':' || sum(v) FROM t")).isEqualTo("3:10");
    }

    @Test
    void appliesDefaultReadOnlyModeOnlyToLaterTransactions() throws Exception {
        runSql(client, "BEGIN; SET default_transaction_read_only = on; INSERT INTO t VALUES (1, 1); COMMIT");
        assertState("25006", () -> runSql(client, "BEGIN; SET default_transaction_read_only = off; DELETE FROM t"));
        runSql(client, "ROLLBACK");
        runSql(client, "RESET ALL");

        runSql(client, "INSERT INTO t VALUES (2, 2)");
        assertThat(runSql(observer, "SELECT count(*) FROM t")).isEqualTo("2");
    }

    @Test
    void startsFailedTransactionIfItsModeIsRefused() throws Exception {
        runSql(client, "INSERT INTO t VALUES (1, 1)");

        assertState("0A000", () -> runSql(client, "BEGIN ISOLATION LEVEL SERIALIZABLE"));
        assertState("25P02", () -> runSql(client, "DELETE FROM t"));
        runSql(client, "ROLLBACK");

        assertThat(runSql(observer, "SELECT count(*) FROM t")).isEqualTo("1");
    }

    @Test
    void refusesLostUpdate() throws Exception {
        runSql(client, "INSERT INTO t VALUES (1, 0)");
        client.setAutoCommit(false);
        runSql(client, "UPDATE t SET v = v + 1 WHERE k = 1");
        runSql(observer, "UPDATE t SET v = v + 10 WHERE k = 1");
        assertState("40001", client::commit);
        assertThat(runSql(client, "SELECT v FROM t")).isEqualTo("10");
    }

    @Test
    void reportsConcurrentAlterationAsRetriable() throws Exception {
        runSql(client, "INSERT INTO t VALUES (1, 0)");
        client.setAutoCommit(false);
        runSql(client, "UPDATE t SET v = v + 1 WHERE k = 1");
        runSql(observer, "ALTER TABLE t ADD COLUMN extra INT");
        assertState("40001", client::commit);
        assertThat(runSql(client, "SELECT v FROM t")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE t DROP COLUMN v; ALTER TABLE t ADD COLUMN v INT",
                "ALTER TABLE t RENAME COLUMN v TO w"
            })
    void checksNamesOfEveryStatementOfTransaction(String alterations) throws Exception {
        client.setAutoCommit(false);
        runSql(client, "INSERT INTO t (k) VALUES (1)");
        runSql(client, "INSERT INTO t (k, v) VALUES (2, 5)");
        for (String sql : Splitter.on("; ").split(alterations)) {
            runSql(observer, sql);
        }
        assertState("40001", client::commit);
        assertThat(runSql(client, "SELECT count(*) FROM t")).isEqualTo("0");
    }

    @Test
    void refusesTransactionThatUsesOneNameForTwoColumns() throws Exception {
        runSql(observer, "ALTER TABLE t ADD COLUMN w INT");
        client.setAutoCommit(false);
        runSql(client, "INSERT INTO t (k, v) VALUES (1, 5)");
        runSql(observer, "ALTER TABLE t RENAME COLUMN v TO x");
        runSql(observer, "ALTER TABLE t RENAME COLUMN w TO v");
        assertState("40001", () -> {
            runSql(client, "INSERT INTO t (k, v) VALUES (2, 6)");
            client.commit();
        });
        assertThat(runSql(observer, "SELECT count(*) FROM t")).isEqualTo("0");
    }

    @Test
    void commitsBatchAtomically() throws Exception {
        try (Statement batch = client.createStatement()) {
            batch.addBatch("INSERT INTO t VALUES (1, 1)");
            batch.addBatch("INSERT INTO t VALUES (NULL, 1)");
            assertState("23502", batch::executeBatch);
            batch.addBatch("INSERT INTO t VALUES (2, 1)");
            batch.addBatch("INSERT INTO t (k) VALUES (3)");
            assertThat(batch.executeBatch()).containsExactly(1, 1);
        }
        assertThat(runSql(observer, "SELECT * FROM t ORDER BY k")).isEqualTo("2|1;3|null");
    }

    @Test
    void copiesDataThatIsSplitAnywhere() throws Exception {
        CopyManager copies = client.unwrap(PGConnection.class).getCopyAPI();
        String csv = "k,s\n1,\"a,\"\"é\n\"\n2,\n3,\"\"\n4,\\N\n";
        String text = "1\ta,\"é\\n\n2\t\\N\n3\t\n4\t\\\\N\n";
        for (int chunkBytes : List.of(1, 3, 100)) {
            StringWriter output = new StringWriter();
            assertThat(copies.copyIn(
                            "COPY u FROM STDIN CSV HEADER", new ByteArrayInputStream(csv.getBytes(UTF_8)), chunkBytes))
                    .isEqualTo(4);
            copies.copyOut("COPY (SELECT * FROM u ORDER BY k) TO STDOUT", output);
            runSql(client, "DELETE FROM u");
            copies.copyIn(
                    "COPY u (k, s) FROM STDIN",
                    new ByteArrayInputStream(text.replace("\n", "\r\n").getBytes(UTF_8)),
                    chunkBytes);
            copies.copyOut("COPY (SELECT * FROM u ORDER BY k) TO STDOUT (FORMAT csv, HEADER)", output);
            assertThat(output.toString()).isEqualTo(text + csv);
        }
        assertState(
                "22P04", () -> copies.copyIn("COPY t FROM STDIN", new StringReader("1\t1\n".repeat(100_000) + "2\n")));
        assertThat(runSql(client, "SELECT count(*) FROM t")).isEqualTo("0");
    }

    @Test
    void refusesCopyDataThatItWouldChange() throws Exception {
        CopyManager copies = client.unwrap(PGConnection.class).getCopyAPI();
        for (String data : List.of("1\ta\n2\tb\r3\tc\n", "1\ta\r2\tb\n", "1\ta\r2\tb\r\n", "1\ta\r\n2\tb\r3\tc")) {
            for (int chunkLength : List.of(1, 100)) {
                assertState(
                        "22P04", () -> copies.copyIn("COPY u (k, s) FROM STDIN", new StringReader(data), chunkLength));
            }
        }
        assertState("22P02", () -> copies.copyIn("COPY u (k, s) FROM STDIN", new StringReader("1.5\ta\n")));
        assertThat(runSql(client, "SELECT count(*) FROM u")).isEqualTo("0");

        copies.copyIn("COPY u (k, s) FROM STDIN", new StringReader("1.0\ta\r2\tb\r"));
        copies.copyIn("COPY u (k, s) FROM STDIN", new StringReader("3\tc\r\n4\td\n"));
        assertThat(runSql(client, "SELECT k, s FROM u ORDER BY k")).isEqualTo("1|a;2|b;3|c;4|d");
    }

    @Test
    void copyEndsAtStatementTimeout() throws Exception {
        runSql(client, "SET statement_timeout = 200");
        assertState("57014", () -> {
            CopyIn copy = client.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
            byte[] row = "1\t1\n".getBytes(UTF_8);
            copy.writeToCopy(row, 0, row.length);
            copy.flushCopy();
            Thread.sleep(3000);
            copy.endCopy();
        });
        assertThat(runSql(observer, "SELECT count(*) FROM t")).isEqualTo("0");
    }

    @Test
    void flushAfterSyncStartsNoRequestThatCanBeCancelled() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
                Socket cancelSocket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(60_000);
            cancelSocket.setSoTimeout(60_000);
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            output.writeBytes("\0\0\0\11\0\3\0\0\0");
            byte[] cancellationKey =
                    sendRequest(output, input, "p" + token + "\0").get('K');
            sendRequest(output, input, "S", "H");

            DataOutputStream cancelOutput = new DataOutputStream(cancelSocket.getOutputStream());
            cancelOutput.writeInt(16);
            cancelOutput.writeInt(CANCEL_REQUEST_CODE);
            cancelOutput.write(cancellationKey);
            assertThat(cancelSocket.getInputStream().readAllBytes()).isEmpty();

            assertThat(sendRequest(output, input, "QSELECT 1\0"))
                    .containsKey('D')
                    .doesNotContainKey('E');
        }
    }

    /** Returns the last body of each message type up to ReadyForQuery. */
    private static Map<Character, byte[]> sendRequest(
            DataOutputStream output, DataInputStream input, String... messages) throws IOException {
        for (String message : messages) {
            writeMessage(output, message.getBytes(UTF_8));
        }
        output.flush();
        Map<Character, byte[]> bodiesByType = new HashMap<>();
        while (!bodiesByType.containsKey('Z')) {
            bodiesByType.put((char) input.readByte(), input.readNBytes(input.readInt() - 4));
        }
        return bodiesByType;
    }

    /** Fills t, and returns a query of it that takes hours. */
    private String prepareLongQuery() throws SQLException {
        runSql(
                client,
                IntStream.range(0, 2000)
                        .mapToObj(key -> "(" + key + ", 1)")
                        .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
        return "SELECT sum((a.k + b.k + c.k + d.k) % 7) FROM t a, t b, t c, t d";
    }

    @Test
    void reportsTimeoutOfUpdateBeforeItsCommit() throws Exception {
        String query = prepareLongQuery();
        runSql(client, "SET statement_timeout = '1s'");

        assertState("57014", () -> runSql(client, "UPDATE t SET v = 0 WHERE k < (" + query + ")"));
    }

    @Test
    void timeoutLeavesOtherPortalOpen() throws Exception {
        String query = prepareLongQuery();
        client.setAutoCommit(false);
        try (Statement statement = client.createStatement()) {
            statement.setFetchSize(1000);
            ResultSet rows = statement.executeQuery("SELECT a.k FROM t a, t b LIMIT 200000");
            Savepoint savepoint = client.setSavepoint();
            runSql(client, "SET LOCAL statement_timeout = '200ms'");
            assertState("57014", () -> runSql(client, query));
            client.rollback(savepoint);

            int rowCount = 0;
            while (rows.next()) {
                rowCount++;
            }
            assertThat(rowCount).isEqualTo(200_000);
        }
    }

    @Test
    void automaticSavepointsDoNotLimitTransaction() throws Exception {
        try (Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/mergepool?autosave=always", "any", token)) {
            connection.setAutoCommit(false);
            for (int key = 0; key < 2100; key++) {
                runSql(connection, "INSERT INTO t VALUES (%d, 1)".formatted(key));
            }
            Savepoint savepoint = connection.setSavepoint();
            runSql(connection, "INSERT INTO t VALUES (-1, 1)");
            connection.rollback(savepoint);
            assertState("22012", () -> runSql(connection, "INSERT INTO t VALUES (-2, 1 / 0)"));
            connection.commit();
        }
        assertThat(runSql(client, "SELECT count(*), min(k) FROM t")).isEqualTo("2100|0");
    }

    @Test
    void refusesRollbackToReplacedSavepoint() throws Exception {
        runSql(client, "BEGIN;" + "SAVEPOINT s;".repeat(1000) + "INSERT INTO t VALUES (1, 1); SAVEPOINT s; RELEASE s");

        assertState("54000", () -> runSql(client, "ROLLBACK TO s"));
    }

    @Test
    void cancelsQuery() throws Exception {
        String query = prepareLongQuery();
        try (Statement statement = client.createStatement()) {
            statement.setQueryTimeout(2);
            assertState("57014", () -> statement.execute(query));
        }
        runSql(client, "BEGIN; SET LOCAL statement_timeout = '1s'");
        assertState("57014", () -> runSql(client, query));
        runSql(client, "ROLLBACK");
        assertThat(runSql(client, "SHOW statement_timeout")).isEqualTo("0");
        assertThat(runSql(client, "SELECT count(*) FROM t")).isEqualTo("2000");
    }

    @Test
    void admitsAnotherTenantAtConnectionLimit() throws Exception {
        List<Connection> connections = new ArrayList<>();
        while (connections.size() < 29) {
            connections.add(openConnection(port, token));
        }
        assertState("53300", () -> openConnection(port, token));
        try (Connection other = openConnection(port, group.createTenant("other"))) {
            assertState("42P01", () -> runSql(other, "SELECT * FROM t"));
        }
        for (Connection connection : connections) {
            connection.close();
        }
    }

    @Test
    void survivesMutatedMessages() throws Exception {
        List<String> messages = List.of(
                "QBEGIN; SET application_name = 'x'; SAVEPOINT s\0",
                "Ps\0SELECT k, $2 FROM t WHERE k = $1\0\0\2\0\0\0\27\0\0\6\244",
                "Bp\0s\0\0\1\0\1\0\2\0\0\0\4\0\0\0\1\0\0\0\12\0\1\0\0\0\0\0\0\0\7\0\1\0\1",
                "DSs\0",
                "DPp\0",
                "Ep\0\0\0\0\1",
                "CSs\0",
                "H",
                "S",
                "QCOPY u (k, s) FROM STDIN (DELIMITER E'\\t')\0",
                "d1\ta\\x41\\101\n2\t\\N\n",
                "c",
                "QROLLBACK\0");
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 1000; iteration++) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.setSoTimeout(60_000);
                DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
                DataInputStream input = new DataInputStream(socket.getInputStream());
                output.writeBytes("\0\0\0\11\0\3\0\0\0");
                sendRequest(output, input, "p" + token + "\0");
                for (int index = 0; index < messages.size(); index++) {
                    byte[] bytes = messages.get(index).getBytes(StandardCharsets.ISO_8859_1);
                    if (iteration > 0 && index == iteration % messages.size()) {
                        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
                        bytes = random.nextInt(4) == 0 ? Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)) : bytes;
                    }
                    writeMessage(output, bytes);
                }
                writeMessage(output, new byte[] {'X'});
                output.flush();
                String response = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
                assertThat(response).as("iteration %d", iteration).doesNotContain("CXX000");
                if (iteration == 0) {
                    assertThat(response).contains("COPY 2").doesNotContain("ERROR");
                }
            }
        }
        client.close();
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (memory.getReservedBytes(MemoryUse.INGEST) > 0 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(10);
        }
        assertThat(memory.getReservedBytes(MemoryUse.INGEST)).isZero();
    }

    private static void writeMessage(DataOutputStream output, byte[] typeAndBody) throws IOException {
        output.writeByte(typeAndBody[0]);
        output.writeInt(typeAndBody.length + 3);
        output.write(typeAndBody, 1, typeAndBody.length - 1);
    }
}
