package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Secrets;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a token has started ends with that token, without an action of its client. */
@Timeout(60)
@SlowTest
class RevocationTest {
    private static final String ENDLESS_QUERY = "SELECT sum((a.k + b.k + c.k + d.k) % 7) FROM t a, t b, t c, t d";

    private final MemoryManager memory = MemoryManager.createUnlimited();

    @AutoClose
    private TestGroup group;

    private StorageNode owner;

    /** Has no shard. */
    private StorageNode node;

    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        owner = group.startNode("a");
        group.memoryFactory = () -> memory;
        node = group.startNode("b");
        group.drainNode("b");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, body VARCHAR)");
        client.execute(IntStream.range(0, 2000)
                .mapToObj(key -> "(" + key + ")")
                .collect(Collectors.joining(",", "INSERT INTO t (k) VALUES ", "")));
    }

    private void rotateToken() {
        new TenantChanges(group.getAdmin()).rotateToken("shop");
    }

    private static QueryList listQueries(MergepoolClient caller) {
        return caller.callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), QuerySelection.getDefaultInstance());
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    /** An owner that has taken its snapshots checks the token no more. */
    private void rotateTokenDuringQuery() {
        try {
            waitUntil(() -> listQueries(group.getAdmin()).getQueriesList().stream()
                    .anyMatch(query -> query.getCpuMillis() > 500));
        } catch (InterruptedException error) {
            throw new AssertionError(error);
        }
        rotateToken();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "INSERT INTO t (k) "})
    void endsStatementThatHasNoRowYet(String prefix) {
        CompletableFuture<Void> rotation =
                CompletableFuture.runAsync(this::rotateTokenDuringQuery, Thread::startVirtualThread);

        assertFails(ErrorCode.UNAUTHENTICATED, () -> client.queryRows(prefix + ENDLESS_QUERY));
        rotation.join();
    }

    @Test
    void endsPostgresQueryAndIdleConnection() throws Exception {
        String url = "jdbc:postgresql://127.0.0.1:" + node.getPostgresPort() + "/mergepool";
        try (Connection busy = DriverManager.getConnection(url, "any", token);
                Connection _ = DriverManager.getConnection(url, "any", token)) {
            CompletableFuture<Void> rotation =
                    CompletableFuture.runAsync(this::rotateTokenDuringQuery, Thread::startVirtualThread);

            assertThatThrownBy(() -> busy.createStatement().execute(ENDLESS_QUERY))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("28P01"));
            rotation.join();
            waitUntil(() -> memory.getReservedBytes(MemoryUse.INGEST) == 0);
        }
    }

    @Test
    void endsIngestThatWaitsForItsClient() throws Exception {
        try (OpenIngest ingest = new OpenIngest(node, token, "t")) {
            assertThat(memory.getReservedBytes(MemoryUse.INGEST)).isPositive();

            rotateToken();

            waitUntil(() -> memory.getReservedBytes(MemoryUse.INGEST) == 0);
            assertThatThrownBy(ingest::finishIngest).hasMessageContaining("during the call");
        }
    }

    /** The owner refuses the first attempt, after which the coordinator has the catalog version that the owner accepts. */
    @Test
    void secondAttemptReadsNoLaterRow() {
        group.connect(owner, token)
                .execute("CREATE TABLE notes (k INT PRIMARY KEY, body VARCHAR) WITH (shard_count = 1)");
        var _ = node.getCatalogLog().readTenant("shop");
        owner.getCatalogLog()
                .commitEdit(
                        owner.getCatalog().getSnapshot().findTenant("shop").orElseThrow(),
                        CatalogEdit.newBuilder()
                                .setSetToken(
                                        CatalogEdit.SetToken.newBuilder().setTokenHash(Secrets.hashToken("rotated"))));
        group.connect(owner, "rotated").execute("INSERT INTO notes VALUES (1, 'secret')");

        assertFails(ErrorCode.UNAUTHENTICATED, () -> client.queryRows("SELECT CAST(max(body) AS INT) FROM notes"));
    }

    @Test
    void successorListsNoStatementOfDeletedTenant() {
        CompletableFuture<QueryList> successorList = new CompletableFuture<>();
        group.runBeforeNextStatementRecord(() -> {
            MergepoolClient admin = group.getAdmin();
            long policyVersion = admin.callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                    .getTenants(0)
                    .getVersion();
            admin.callAdmin(
                    AdminServiceGrpc.getDeleteTenantMethod(),
                    TenantDeletion.newBuilder()
                            .setTenantName("shop")
                            .setPolicyVersion(policyVersion)
                            .build());
            successorList.complete(listQueries(group.connect(node, group.createTenant("shop"))));
        });

        assertFails(
                ErrorCode.UNAUTHENTICATED, () -> client.executeWithId("p", 1, "INSERT INTO t VALUES (1, 'secret')"));

        assertThat(successorList.join().getQueriesList()).isEmpty();
    }
}
