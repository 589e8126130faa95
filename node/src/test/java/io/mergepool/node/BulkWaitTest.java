package io.mergepool.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What ends the wait of a write above 64 MiB before the query timeout. The group has no pool. */
@Timeout(120)
@SlowTest
final class BulkWaitTest {
    private TestGroup group;
    private StorageNode node;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        node = group.startNode("a");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, payload VARCHAR) WITH (shard_count = 1)");
        client.execute("CREATE TABLE numbers (number BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute(IntStream.range(0, 90)
                .mapToObj("(%d)"::formatted)
                .collect(joining(", ", "INSERT INTO numbers VALUES ", "")));
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    /** Completes with the error of a transaction that inserts 77 MiB. */
    private CompletableFuture<SQLException> startTransaction() {
        String url = "jdbc:postgresql://127.0.0.1:%d/mergepool".formatted(node.getPostgresPort());
        return CompletableFuture.supplyAsync(
                () -> catchThrowableOfType(SQLException.class, () -> {
                    try (Connection connection = DriverManager.getConnection(url, "any", token);
                            Statement statement = connection.createStatement()) {
                        connection.setAutoCommit(false);
                        statement.execute(
                                "INSERT INTO items SELECT 90 * a.number + b.number, '%s' FROM numbers a, numbers b"
                                        .formatted("x".repeat(10_000)));
                        connection.commit();
                    }
                }),
                Thread::startVirtualThread);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }

    private boolean hasReservation() {
        return group.listKeys().stream()
                .filter(key -> key.endsWith("/manifest"))
                .anyMatch(key -> StoredMessages.decodeMessage(
                                key, group.store.get(key).join().orElseThrow().body(), Manifest.parser())
                        .hasBulk());
    }

    private long countStagingCommits() {
        return group.listKeys().stream()
                .filter(key -> key.contains("/staged/"))
                .map(key -> key.substring(0, key.lastIndexOf('-')))
                .distinct()
                .count();
    }

    /** The first one waits for the pool, and the second for the first one's begin record. */
    private List<CompletableFuture<SQLException>> startTwoTransactions() throws InterruptedException {
        CompletableFuture<SQLException> first = startTransaction();
        waitUntil(this::hasReservation);
        CompletableFuture<SQLException> second = startTransaction();
        waitUntil(() -> countStagingCommits() == 2);
        return List.of(first, second);
    }

    private void assertFailures(List<CompletableFuture<SQLException>> errors, String expectedState) throws Exception {
        for (CompletableFuture<SQLException> error : errors) {
            assertThat(error.get().getSQLState()).as(error.get().getMessage()).isEqualTo(expectedState);
        }
        waitUntil(() -> countStagingCommits() == 0 && !hasReservation());
    }

    @Test
    void reportsDropOfTableAsSerializationFailure() throws Exception {
        CompletableFuture<SQLException> error = startTransaction();
        waitUntil(this::hasReservation);

        client.execute("DROP TABLE items");

        assertFailures(List.of(error), "40001");
    }

    @Test
    void endsWithTenant() throws Exception {
        List<CompletableFuture<SQLException>> errors = startTwoTransactions();

        group.getAdmin()
                .callAdmin(
                        AdminServiceGrpc.getDeleteTenantMethod(),
                        TenantDeletion.newBuilder()
                                .setTenantName("shop")
                                .setPolicyVersion(Long.MAX_VALUE)
                                .build());

        assertFailures(errors, "28P01");
    }

    @Test
    void endsWithToken() throws Exception {
        client.execute("CREATE TABLE notes (k INT PRIMARY KEY, body VARCHAR) WITH (shard_count = 1)");
        try (OpenIngest ingest = new OpenIngest(node, token, "notes")) {
            IntStream.range(0, 77).forEach(_ -> ingest.sendRow("x".repeat(1 << 20)));
            CompletableFuture<Void> result =
                    CompletableFuture.runAsync(ingest::finishIngest, Thread::startVirtualThread);
            waitUntil(this::hasReservation);

            new TenantChanges(group.getAdmin()).rotateToken("shop");

            assertThatThrownBy(result::get).hasMessageContaining("was rotated");
        }
        waitUntil(() -> countStagingCommits() == 0 && !hasReservation());
    }

    @Test
    void failsWhileStoreRefusesStagedFiles() throws Exception {
        group.isStoreFull = true;

        assertThat(startTransaction().get().getMessage()).contains("The object store refuses writes");

        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(0L));
    }

    @Test
    void endsWithCancellationOfCommit() throws Exception {
        CompletableFuture<SQLException> error = startTransaction();
        waitUntil(this::hasReservation);
        QuerySelection.Builder selection = QuerySelection.newBuilder();
        QueryStatus commit = group
                .getAdmin()
                .callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), selection.build())
                .getQueriesList()
                .stream()
                .filter(status -> status.getSql().equals("COMMIT"))
                .findAny()
                .orElseThrow();

        group.getAdmin()
                .callAdmin(
                        AdminServiceGrpc.getSelectQueriesMethod(),
                        selection
                                .setQueryId(commit.getQueryId())
                                .setCancels(true)
                                .build());

        assertThat(error.get().getMessage()).contains("query cancel");
        waitUntil(() -> countStagingCommits() == 0 && !hasReservation());
    }
}
