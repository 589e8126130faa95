package io.mergepool.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.testsupport.SlowTest;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The memory that a client of the PostgreSQL port can make a node hold. */
@SlowTest
@Timeout(60)
final class PostgresMemoryTest {
    private static final int MIB = 1 << 20;
    private static final long CAPACITY_BYTES = 256L * MIB;
    private static final String SYNC = "S";

    /** A connection that sends messages as they are given: a type, and a body in which each character is one byte. */
    private final class RawClient implements AutoCloseable {
        private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        private final DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        private final DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));

        RawClient() throws IOException {
            socket.setSoTimeout(60_000);
            output.writeBytes("\0\0\0\11\0\3\0\0\0");
            sendMessages("p" + token + "\0");
            readResponses('Z');
        }

        void sendMessages(String... messages) throws IOException {
            for (String message : messages) {
                output.writeByte(message.charAt(0));
                output.writeInt(message.length() + 3);
                output.writeBytes(message.substring(1));
            }
            output.flush();
        }

        /** Returns the types of the messages up to {@code lastType}, with the SQLSTATE in place of an error. */
        String readResponses(char lastType) throws IOException {
            StringBuilder types = new StringBuilder();
            for (int type = 0; type != lastType; ) {
                type = input.readByte();
                int length = input.readInt() - Integer.BYTES;
                if (type == 'E') {
                    String fields = new String(input.readNBytes(length), UTF_8);
                    types.append(fields, fields.indexOf("\0C") + 2, fields.indexOf("\0M"));
                } else {
                    input.skipNBytes(length);
                    types.append((char) type);
                }
            }
            return types.toString();
        }

        String runQuery(String sql) throws IOException {
            sendMessages("Q" + sql + "\0");
            return readResponses('Z');
        }

        void startCopy(String sql, int mebibytes) throws IOException {
            sendMessages("Q" + sql + "\0");
            readResponses('G');
            for (int index = 0; index < mebibytes; index++) {
                sendMessages("d" + index + "\t" + "x".repeat(MIB) + "\n");
            }
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }

    private final MemoryManager memory = new MemoryManager(CAPACITY_BYTES, 1L << 30, Thread::startVirtualThread);
    private TestGroup group;
    private int port;
    private String token;
    private RawClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        group.memoryFactory = () -> memory;
        port = group.startNode("a").getPostgresPort();
        token = group.createTenant("acme");
        client = new RawClient();
        assertThat(client.runQuery("CREATE TABLE t (k INT PRIMARY KEY, s TEXT) WITH (shard_count = 1)"))
                .isEqualTo("CZ");
    }

    @AfterEach
    void stopGroup() throws Exception {
        client.close();
        group.close();
    }

    private Connection openConnection() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/mergepool", "any", token);
    }

    private long getRequestBytes() {
        return memory.getReservedBytes(MemoryUse.INGEST) + memory.getReservedBytes(MemoryUse.STATEMENT);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    /** Fills the node once the tenant's requests hold {@code mebibytes}, and waits for the release of most of that. */
    private void cancelMemory(int mebibytes) throws InterruptedException {
        waitUntil(() -> getRequestBytes() >= (long) mebibytes * MIB);
        try (MemoryReservation memtable = memory.createReservation("other", MemoryUse.MEMTABLE)) {
            memtable.forceReserveBytes(CAPACITY_BYTES);
            waitUntil(() -> getRequestBytes() < 4 * MIB);
        }
    }

    private void assertTableIsEmpty() throws IOException {
        assertThat(client.runQuery("SELECT * FROM t")).isEqualTo("TCZ");
    }

    private void createWideTable(int columnCount) throws IOException {
        assertThat(client.runQuery(IntStream.range(0, columnCount)
                        .mapToObj(index -> "c" + index + " TEXT")
                        .collect(joining(", ", "CREATE TABLE wide (k INT PRIMARY KEY, ", ") WITH (shard_count = 1)"))))
                .isEqualTo("CZ");
    }

    private void insertLargeValue(String value) throws SQLException {
        try (Connection connection = openConnection();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (1, ?)")) {
            insert.setString(1, value);
            insert.executeUpdate();
        }
    }

    private static String selectCopies(int columnCount) {
        return "SELECT " + String.join(", ", Collections.nCopies(columnCount, "s")) + " FROM t";
    }

    /** The line never ends, so only a check of each field can refuse it. */
    @ParameterizedTest
    @CsvSource({"66, 0, 0, 54000", "1, 1, 0, 42000", "40, 0, 220, 53000"})
    void refusesCopyLineBeforeItsEnd(int fieldCount, int extraBytes, int otherMebibytes, String expectedState)
            throws Exception {
        createWideTable(100);
        memory.createReservation("other", MemoryUse.MEMTABLE).forceReserveBytes((long) otherMebibytes * MIB);
        client.startCopy("COPY wide FROM STDIN", 0);
        client.sendMessages("d1\t");
        for (int index = 0; index < fieldCount; index++) {
            client.sendMessages("d" + "x".repeat(MIB + extraBytes) + "\t");
        }

        assertThat(client.readResponses('Z')).isEqualTo(expectedState + "Z");
    }

    @Test
    void copiesRowOfNearly64Mebibytes() throws Exception {
        createWideTable(63);
        client.startCopy("BEGIN; COPY wide FROM STDIN", 0);
        client.sendMessages("d1");
        for (int index = 0; index < 63; index++) {
            client.sendMessages("d\t" + "x".repeat(MIB));
        }
        client.sendMessages("c");

        assertThat(client.readResponses('Z')).isEqualTo("CZ");
    }

    @ParameterizedTest
    @CsvSource({"%s, TDCZ", "COPY (%s) TO STDOUT, HdcCZ", "COPY (%s) TO STDOUT CSV, HdcCZ"})
    void sendsWideRowWithOneCopy(String template, String expectedTypes) throws Exception {
        int columnCount = 60;
        insertLargeValue("€" + "x".repeat(MIB - 3));
        assertThat(client.runQuery(template.formatted(selectCopies(1)))).isEqualTo(expectedTypes);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getTotalThreadAllocatedBytes() - threads.getCurrentThreadAllocatedBytes();

        assertThat(client.runQuery(template.formatted(selectCopies(columnCount))))
                .isEqualTo(expectedTypes);

        assertThat(threads.getTotalThreadAllocatedBytes() - threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan(3L * columnCount * MIB);
    }

    @Test
    void preservesValuesOfRowsThatSpanChunks() throws Exception {
        String value = "€\"\t\\,\n".repeat(30_000);
        insertLargeValue(value);
        String query = "SELECT k, s, NULL, 1.5, s FROM t";
        try (Connection connection = openConnection();
                PreparedStatement statement = connection.prepareStatement(query)) {
            // The driver changes to the binary format after five executions.
            for (int index = 0; index < 7; index++) {
                try (ResultSet rows = statement.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(new String[] {
                                rows.getString(1),
                                rows.getString(2),
                                rows.getString(3),
                                rows.getString(4),
                                rows.getString(5)
                            })
                            .containsExactly("1", value, null, "1.5", value);
                }
            }
            StringWriter output = new StringWriter();
            connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT", output);
            connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT CSV", output);
            String text = "€\"\\t\\\\,\\n".repeat(30_000);
            String csv = '"' + value.replace("\"", "\"\"") + '"';
            assertThat(output.toString())
                    .isEqualTo("1\t%s\t\\N\t1.5\t%s\n1,%s,,1.5,%s\n".formatted(text, text, csv, csv));
        }
    }

    @Test
    void refusesLineOfLongNullStrings() throws Exception {
        String query = "SELECT " + String.join(", ", Collections.nCopies(2000, "NULL"));

        assertThat(client.runQuery("COPY (%s) TO STDOUT (NULL '%s')".formatted(query, "x".repeat(MIB))))
                .isEqualTo("H54000Z");
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, 53000Z", "SELECT 1, 53000Z", "ROLLBACK TO s, 53000Z", "ROLLBACK, CZ"})
    void releasesRowsOfIdleTransaction(String sql, String expectedTypes) throws Exception {
        client.startCopy("BEGIN; INSERT INTO t VALUES (100, ''); SAVEPOINT s; COPY t FROM STDIN", 16);
        client.sendMessages("c");
        assertThat(client.readResponses('Z')).isEqualTo("CZ");

        cancelMemory(16);

        assertThat(client.runQuery(sql)).isEqualTo(expectedTypes);
        assertThat(client.runQuery("ROLLBACK")).isEqualTo("CZ");
        assertTableIsEmpty();
    }

    @Test
    void releasesRowsOfStalledCopy() throws Exception {
        client.startCopy("COPY t FROM STDIN", 16);

        cancelMemory(16);

        client.sendMessages("d100\ta\n", "c");
        assertThat(client.readResponses('Z')).isEqualTo("53000Z");
        assertTableIsEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsBatchThatHasLostItsRows(boolean isExplicit) throws Exception {
        if (isExplicit) {
            client.runQuery("BEGIN");
        }
        for (int key = 0; key < 512; key++) {
            client.sendMessages(
                    "P\0INSERT INTO t VALUES (%d, '%s')\0\0\0".formatted(key, "x".repeat(16 << 10)),
                    "B\0\0\0\0\0\0\0\0",
                    "E\0\0\0\0\0");
        }

        client.sendMessages("H");
        for (int index = 0; index < 512; index++) {
            client.readResponses('C');
        }

        cancelMemory(8);

        client.sendMessages(SYNC);
        assertThat(client.readResponses('Z')).isEqualTo(isExplicit ? "Z" : "53000Z");
        assertThat(client.runQuery("COMMIT")).isEqualTo(isExplicit ? "53000Z" : "CZ");
        assertTableIsEmpty();
    }

    @Test
    void releasesRowsOfFailedTransactionAtOnce() throws Exception {
        client.startCopy("BEGIN; COPY t FROM STDIN", 16);
        client.sendMessages("dwrong\ta\n");

        assertThat(client.readResponses('Z')).isEqualTo("22P02Z");
        assertThat(getRequestBytes()).isLessThan(4 * MIB);
    }

    @Test
    void releasesBatchOfSuspendedPortal() throws Exception {
        insertLargeValue("x".repeat(MIB));
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery(selectCopies(16));
            assertThat(rows.next()).isTrue();

            cancelMemory(16);

            assertThatThrownBy(rows::next).hasFieldOrPropertyWithValue("SQLState", "53000");
        }
    }

    @Test
    void endsConnectionThatDoesNotReadItsRow() throws Exception {
        insertLargeValue("x".repeat(MIB));
        client.sendMessages("Q" + selectCopies(60) + "\0");
        client.readResponses('T');

        cancelMemory(60);

        assertThatThrownBy(() -> client.readResponses('Z')).isInstanceOf(IOException.class);
    }

    @Test
    void endsOnlyConnectionWithLargePreparedStatements() throws Exception {
        createWideTable(1000);
        try (RawClient holder = new RawClient()) {
            for (int index = 0; index < 100; index++) {
                holder.sendMessages("Ps" + index + "\0SELECT * FROM wide\0\0\0", "DSs" + index + "\0", SYNC);
                assertThat(holder.readResponses('Z')).isEqualTo("1tTZ");
            }
            assertThat(getRequestBytes()).isGreaterThan(8 * MIB);

            cancelMemory(8);

            assertThat(holder.readResponses('E')).isEqualTo("53000");
        }
        assertTableIsEmpty();
    }

    @Test
    void endsConnectionThatStallsInsideMessage() throws Exception {
        client.output.writeByte('Q');
        client.output.writeInt(16 * MIB);
        client.output.flush();

        cancelMemory(16);

        assertThat(client.readResponses('E')).isEqualTo("53000");
    }

    @Test
    void reservesCommandsThatFollowCopy() throws Exception {
        String names = "k, ".repeat(5000);
        client.startCopy("COPY t FROM STDIN;" + ("COPY t (" + names + "s) FROM STDIN;").repeat(50), 0);

        assertThat(getRequestBytes()).isGreaterThan(12 * MIB);
    }
}
