package io.mergepool.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction fails only for a common key, or if its statements would now read other rows. */
@Timeout(120)
@SlowTest
final class TransactionConflictTest {
    /** The square of this exceeds the number of rows whose key hashes a record has. */
    private static final int NUMBER_COUNT = 730;

    private TestGroup group;
    private MergepoolClient client;
    private Connection connection;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        StorageNode node = group.startNode("a");
        String token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, day BIGINT, amount BIGINT) WITH (shard_count = 2)");
        client.execute("INSERT INTO items VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30)");
        connection = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/mergepool".formatted(node.getPostgresPort()), "any", token);
        connection.setAutoCommit(false);
    }

    @AfterEach
    void stopGroup() throws Exception {
        connection.close();
        group.close();
    }

    private void executeInTransaction(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private void assertSerializationFailure() {
        assertThat(catchThrowableOfType(SQLException.class, connection::commit).getSQLState())
                .isEqualTo("40001");
    }

    private List<Object> readAmounts() {
        return client.queryRows("SELECT amount FROM items WHERE id < 10 ORDER BY id").stream()
                .map(List::getFirst)
                .toList();
    }

    @Test
    void commitsBesideStatementThatChangesNoneOfItsInputs() throws SQLException {
        client.execute("CREATE TABLE runs (id BIGINT PRIMARY KEY, started TIMESTAMP, total BIGINT)");
        try (PreparedStatement update =
                connection.prepareStatement("UPDATE items SET amount = amount + ? WHERE day = 1")) {
            update.setLong(1, 1);
            update.execute();
        }
        executeInTransaction("INSERT INTO runs SELECT 1, now(), count(*) FROM runs");
        client.execute("UPDATE items SET amount = 31 WHERE id = 3");

        connection.commit();

        assertThat(readAmounts()).containsExactly(11L, 21L, 31L);
        assertThat(client.queryRows("SELECT id, total FROM runs")).containsExactly(List.of(1L, 0L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE items SET day = 1 WHERE id = 3",
                "UPDATE items SET amount = amount WHERE id = 1",
                "INSERT INTO items VALUES (1, 1, 10)"
            })
    void failsAfterChangeOfItsInputsOrKeys(String concurrentSql) throws SQLException {
        executeInTransaction("UPDATE items SET amount = amount + 1 WHERE day = 1");
        client.execute(concurrentSql);

        assertSerializationFailure();

        assertThat(readAmounts()).containsExactly(10L, 20L, 30L);
    }

    @Test
    void failsIfStatementWithoutRowsWouldNowChangeOne() throws SQLException {
        executeInTransaction("DELETE FROM items WHERE day = 3");
        executeInTransaction("INSERT INTO items VALUES (4, 3, 40)");
        client.execute("UPDATE items SET day = 3 WHERE id = 3");

        assertSerializationFailure();
    }

    @Test
    void repeatsNoStatementThatWasRolledBack() throws SQLException {
        client.execute("CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT)");
        executeInTransaction("INSERT INTO totals SELECT 1, sum(amount) FROM items WHERE day = 1");
        Savepoint savepoint = connection.setSavepoint();
        executeInTransaction("INSERT INTO totals SELECT 2, sum(amount) FROM items");
        connection.rollback(savepoint);
        client.execute("UPDATE items SET amount = 31 WHERE id = 3");

        connection.commit();

        assertThat(client.queryRows("SELECT * FROM totals")).containsExactly(List.of(1L, 30L));
    }

    /** The order of the subquery decides that of the ties. */
    @ParameterizedTest
    @ValueSource(strings = {"amount > 0", "amount > 0 LIMIT 5", "amount / 100 DESC, id / 100"})
    void commitsAlthoughTiesOfItsOrderByHaveAnotherOrder(String order) throws SQLException {
        client.execute("CREATE TABLE copies (id BIGINT PRIMARY KEY, amount BIGINT)");
        executeInTransaction(
                "INSERT INTO copies SELECT id, amount FROM (SELECT * FROM items ORDER BY day, id LIMIT 5) i ORDER BY "
                        + order);
        client.execute("UPDATE items SET day = 0 WHERE id = 3");

        assertThatCode(connection::commit).doesNotThrowAnyException();

        assertThat(client.queryRows("SELECT * FROM copies ORDER BY id"))
                .containsExactly(List.of(1L, 10L), List.of(2L, 20L), List.of(3L, 30L));
    }

    @Test
    @ExpectedFailure("A LIMIT may select other ties in each evaluation")
    void commitsAlthoughItsLimitWouldNowSelectAnotherTie() throws SQLException {
        client.execute("CREATE TABLE copies (id BIGINT PRIMARY KEY, amount BIGINT)");
        executeInTransaction(
                "INSERT INTO copies SELECT id, amount FROM (SELECT * FROM items ORDER BY day, id LIMIT 5) i ORDER BY amount > 0 LIMIT 1");
        client.execute("UPDATE items SET day = 0 WHERE id = 3");

        assertThatCode(connection::commit).doesNotThrowAnyException();
    }

    /** Each statement writes several rows with one key. The same rows would now have another order, and so another one would apply. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1, amount FROM items ORDER BY day",
                "SELECT 1, amount FROM items ORDER BY -day DESC, id LIMIT 3",
                "SELECT 1, amount FROM items ORDER BY CAST(day AS VARCHAR) LIMIT 1 OFFSET 2",
                "SELECT 1, amount FROM (SELECT * FROM items ORDER BY day LIMIT 3) i WHERE amount > 10",
                "VALUES (1, (SELECT max(amount) FROM items WHERE day = 1 AND id > 1)), (1, (SELECT max(amount) FROM items WHERE day = 2))"
            })
    void failsIfAnotherRowOfItsKeyWouldNowBeLast(String query) throws SQLException {
        client.execute("CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT)");
        executeInTransaction("INSERT INTO totals " + query);
        client.execute("UPDATE items SET day = 3 - day WHERE id > 1");

        assertSerializationFailure();

        assertThat(client.queryRows("SELECT * FROM totals")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "-id, 10",
        "CAST(id AS VARCHAR), 30",
        "amount DESC LIMIT 2, 20",
        "'day * 0.5, -amount LIMIT 1 OFFSET 1', 10"
    })
    void storesLastRowOfItsOrderBy(String order, long expectedTotal) throws SQLException {
        client.execute("CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT)");
        executeInTransaction("INSERT INTO totals SELECT 1, amount FROM items ORDER BY " + order);
        client.execute("UPDATE items SET day = 3 WHERE id = 3");

        connection.commit();

        assertThat(client.queryRows("SELECT * FROM totals")).containsExactly(List.of(1L, expectedTotal));
    }

    private void insertRowsWithoutKeyHashes() throws SQLException {
        client.execute("CREATE TABLE numbers (number BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute(IntStream.range(0, NUMBER_COUNT)
                .mapToObj("(%d)"::formatted)
                .collect(joining(", ", "INSERT INTO numbers VALUES ", "")));
        executeInTransaction("UPDATE items SET amount = amount + 1 WHERE id = 1");
        executeInTransaction("INSERT INTO items SELECT 10 + %d * a.number + b.number, 5, 0 FROM numbers a, numbers b"
                .formatted(NUMBER_COUNT));
    }

    @Test
    void commitsRowsWithoutKeyHashesBesideFeedOfOtherKeys() throws Exception {
        insertRowsWithoutKeyHashes();
        executeInTransaction("INSERT INTO numbers VALUES (-1)");
        AtomicBoolean isStopping = new AtomicBoolean();
        Runnable write = () -> client.execute("INSERT INTO items VALUES (3, 2, 31)");
        write.run();
        CompletableFuture<Void> feed = CompletableFuture.runAsync(
                () -> {
                    while (!isStopping.get()) {
                        write.run();
                    }
                },
                Thread::startVirtualThread);

        try {
            connection.commit();
        } finally {
            isStopping.set(true);
        }

        feed.get();
        assertThat(readAmounts()).containsExactly(11L, 20L, 31L);
        assertThat(client.queryRows("SELECT count(*) FROM items WHERE day = 5"))
                .containsExactly(List.of((long) NUMBER_COUNT * NUMBER_COUNT));
        assertThat(client.queryRows("SELECT min(number) FROM numbers")).containsExactly(List.of(-1L));
    }

    @Test
    @ExpectedFailure("Without key hashes, any change of a statement's result is a conflict")
    void commitsRowsWithoutKeyHashesAlthoughFeedHasAddedMatchingRow() throws SQLException {
        executeInTransaction("DELETE FROM items WHERE day = 2");
        insertRowsWithoutKeyHashes();
        client.execute("INSERT INTO items VALUES (4, 2, 40)");

        assertThatCode(connection::commit).doesNotThrowAnyException();

        assertThat(readAmounts()).containsExactly(11L, 20L, 40L);
    }

    @Test
    void failsAfterStatementHasChangedSourceInOtherTable() throws SQLException {
        client.execute("CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT)");
        executeInTransaction("INSERT INTO totals SELECT 1, sum(amount) FROM items");
        client.execute("UPDATE items SET amount = 31 WHERE id = 3");

        assertSerializationFailure();
    }

    /** The feed changes a row that the transaction has copied, or makes it match the copy's condition. */
    @ParameterizedTest
    @ValueSource(strings = {"TRUE", "amount <> 30"})
    void failsIfFeedHasRewrittenRowThatItArchivesAndDeletes(String condition) throws SQLException {
        client.execute("CREATE TABLE archive (id BIGINT PRIMARY KEY, amount BIGINT)");
        executeInTransaction("INSERT INTO archive SELECT id, amount FROM items WHERE " + condition);
        executeInTransaction("DELETE FROM items WHERE id IN (SELECT id FROM items WHERE day = 2)");
        insertRowsWithoutKeyHashes();
        client.execute("INSERT INTO items VALUES (3, 2, 31)");

        assertSerializationFailure();

        assertThat(readAmounts()).containsExactly(10L, 20L, 31L);
    }

    @Test
    void failsIfFeedHasRewrittenSourceAndTargetOfItsBackfill() throws SQLException {
        client.execute("CREATE TABLE source (id BIGINT PRIMARY KEY, amount BIGINT)");
        client.execute("INSERT INTO source VALUES (5, 50)");
        insertRowsWithoutKeyHashes();
        executeInTransaction("INSERT INTO items SELECT id, 2, amount FROM source");
        client.execute("INSERT INTO source VALUES (5, 51)");
        client.execute("INSERT INTO items VALUES (5, 2, 51)");

        assertSerializationFailure();

        assertThat(readAmounts()).containsExactly(10L, 20L, 30L, 51L);
    }

    @Test
    void failsWithoutKeyHashesAfterFeedHasChangedItsInput() throws SQLException {
        insertRowsWithoutKeyHashes();
        client.execute("INSERT INTO items VALUES (1, 1, 100)");

        assertSerializationFailure();

        assertThat(readAmounts()).containsExactly(100L, 20L, 30L);
    }
}
