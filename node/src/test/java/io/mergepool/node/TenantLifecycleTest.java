package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Secrets;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantList;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call acts only for the tenant and token with which it began. */
@Timeout(120)
@SlowTest
class TenantLifecycleTest {
    private static final String CREATE_SQL = "CREATE TABLE t (k INT PRIMARY KEY, body VARCHAR)";
    private static final String LARGE_RESULT_SQL = "SELECT a.body, b.k FROM t a CROSS JOIN t b";

    @AutoClose
    private TestGroup group;

    private StorageNode adminNode;
    private StorageNode node;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        adminNode = group.startNode("a");
        node = group.startNode("b");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.executeWithId("p", 1, CREATE_SQL);
    }

    @Test
    void openIngestOfDeletedTenantDoesNotReachSuccessor() throws Exception {
        try (OpenIngest ingest = new OpenIngest(node, token, "t")) {
            deleteTenant();
            MergepoolClient successor = createSuccessor();

            assertThatThrownBy(ingest::finishIngest).hasMessageContaining("during the call");
            assertThat(successor.queryRows("SELECT * FROM t")).isEmpty();
        }
    }

    @Test
    void openIngestAndEvaluatedStatementEndWithTheirToken() throws Exception {
        TenantChanges changes = new TenantChanges(group.getAdmin());
        try (OpenIngest ingest = new OpenIngest(node, token, "t")) {
            CompletableFuture<MergepoolClient> laterClient = new CompletableFuture<>();
            group.runBeforeNextStatementRecord(() -> {
                laterClient.complete(group.connect(node, changes.rotateToken("shop")));
                laterClient.join().queryRows("SELECT 1");
            });

            assertFails(ErrorCode.UNAUTHENTICATED, () -> client.executeWithId("p", 2, "DROP TABLE t"));
            assertThatThrownBy(ingest::finishIngest).hasMessageContaining("during the call");
            assertThat(laterClient.join().queryRows("SELECT * FROM t")).isEmpty();
        }
    }

    @Test
    void unreadResultOfDeletedTenantEndsAndIsNotListedForSuccessor() throws InterruptedException {
        insertLargeRows();
        try (QueryResult result = client.query(LARGE_RESULT_SQL)) {
            assertThat(result.loadNextBatch()).isTrue();
            deleteTenant();

            awaitEndOfQueries(createSuccessor());
            assertFails(ErrorCode.UNAUTHENTICATED, () -> {
                while (result.loadNextBatch()) {}
            });
        }
    }

    @Test
    void queryReportsInvalidTokenIfAnotherNodeSeesDeletionFirst() throws InterruptedException {
        insertLargeRows();
        try (QueryResult result = client.query(LARGE_RESULT_SQL)) {
            assertThat(result.loadNextBatch()).isTrue();
            StoreGate coordinatorReads = group.holdRequests("b"::equals, "get", "/catalog");
            CompletableFuture<Void> deletion =
                    CompletableFuture.runAsync(this::deleteTenant, Thread::startVirtualThread);
            try {
                awaitEndOfQueries(group.getAdmin());

                assertFails(ErrorCode.UNAUTHENTICATED, () -> {
                    while (result.loadNextBatch()) {}
                });
            } finally {
                coordinatorReads.release().complete(null);
            }
            deletion.join();
        }
    }

    private void insertLargeRows() {
        client.execute("INSERT INTO t VALUES "
                + IntStream.range(0, 200)
                        .mapToObj(key -> "(" + key + ", '" + "x".repeat(5000) + "')")
                        .collect(Collectors.joining(", ")));
    }

    /** A cancelled query leaves the list when its tasks have ended. */
    private static void awaitEndOfQueries(MergepoolClient caller) throws InterruptedException {
        while (caller.callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), QuerySelection.getDefaultInstance())
                        .getQueriesCount()
                > 0) {
            Thread.sleep(10);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE t",
                "DROP TABLE t",
                "CREATE TABLE u (k INT PRIMARY KEY)",
                "INSERT INTO t (k) VALUES (2)"
            })
    void runningStatementOfDeletedTenantDoesNotReachSuccessor(String sql) {
        CompletableFuture<MergepoolClient> successor = new CompletableFuture<>();
        group.runBeforeNextStatementRecord(() -> {
            deleteTenant();
            successor.complete(createSuccessor());
            successor.join().execute("INSERT INTO t (k) VALUES (1)");
        });

        assertFails(ErrorCode.UNAUTHENTICATED, () -> client.executeWithId("p", 2, sql));

        assertThat(successor.join().queryRows("SHOW TABLES")).containsExactly(List.of("t"));
        assertThat(successor.join().queryRows("SELECT k FROM t")).containsExactly(List.of(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejoinedNodeErasesCacheAfterDeletion(boolean isNameReused) throws Exception {
        node.close();
        deleteTenant();
        if (isNameReused) {
            group.createTenant("shop");
        }
        assertThat(group.erasedCacheNodeNames).doesNotContain("b");

        group.rejoinNode("b", node);

        while (!group.erasedCacheNodeNames.contains("b")) {
            Thread.sleep(10);
        }
    }

    @Test
    void interruptedDeletionKeepsNameUntilItIsRepeated() {
        group.holdRequests("list", "/tenant-shop/")
                .release()
                .completeExceptionally(new IOException("Injected failure"));
        assertFails(ErrorCode.UNAVAILABLE, this::deleteTenant);
        group.holdRequests("list", "/tenant-shop/").release().complete(null);

        assertFails(ErrorCode.UNAUTHENTICATED, () -> client.queryRows("SELECT 1"));
        assertFails(ErrorCode.ALREADY_EXISTS, () -> group.createTenant("shop"));
        deleteTenant();

        assertThat(group.listKeys()).noneMatch(key -> key.contains("tenant-shop"));
        assertThat(createSuccessor().queryRows("SELECT * FROM t")).isEmpty();
    }

    @Test
    void delayedAttemptsReplaceNeitherTokenNorPolicy() {
        long catalogVersion = listTenants().getCatalogVersion();
        String newToken = new TenantChanges(group.getAdmin()).rotateToken("shop");
        TenantReference.Builder rotation =
                TenantReference.newBuilder().setTenantName("shop").setCatalogVersion(catalogVersion);

        assertFails(
                ErrorCode.FENCED,
                () -> group.getAdmin()
                        .callAdmin(
                                AdminServiceGrpc.getRotateTokenMethod(),
                                rotation.setTokenHash(Secrets.hashToken("delayed"))
                                        .build()));
        assertFails(
                ErrorCode.FENCED,
                () -> group.getAdmin()
                        .callAdmin(
                                AdminServiceGrpc.getUpdateTenantMethod(),
                                TenantUpdate.newBuilder()
                                        .setTenantName("shop")
                                        .setWeight(5)
                                        .setCatalogVersion(catalogVersion)
                                        .build()));
        group.getAdmin()
                .callAdmin(
                        AdminServiceGrpc.getRotateTokenMethod(),
                        rotation.setTokenHash(Secrets.hashToken(newToken)).build());

        assertThat(group.connect(node, newToken).queryRows("SELECT * FROM t")).isEmpty();
    }

    @Test
    void creationSucceedsWhenRepeatedWithItsToken() {
        TenantUpdate.Builder creation =
                TenantUpdate.newBuilder().setTenantName("other").setTokenHash(Secrets.hashToken("first"));
        group.getAdmin().callAdmin(AdminServiceGrpc.getCreateTenantMethod(), creation.build());
        group.getAdmin().callAdmin(AdminServiceGrpc.getCreateTenantMethod(), creation.build());

        assertThat(group.connect(node, "first").queryRows("SHOW TABLES")).isEmpty();
        assertFails(ErrorCode.ALREADY_EXISTS, () -> new TenantChanges(group.getAdmin()).createTenant(creation.build()));
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> group.getAdmin()
                        .callAdmin(
                                AdminServiceGrpc.getCreateTenantMethod(),
                                creation.setTenantName("third").build()));
    }

    private TenantList listTenants() {
        return group.getAdmin().callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance());
    }

    private void deleteTenant() {
        group.getAdmin()
                .callAdmin(
                        AdminServiceGrpc.getDeleteTenantMethod(),
                        TenantDeletion.newBuilder()
                                .setTenantName("shop")
                                .setPolicyVersion(listTenants().getTenants(0).getVersion())
                                .build());
    }

    private MergepoolClient createSuccessor() {
        MergepoolClient successor = group.connect(node, group.createTenant("shop"));
        successor.executeWithId("p", 1, CREATE_SQL);
        return successor;
    }
}
