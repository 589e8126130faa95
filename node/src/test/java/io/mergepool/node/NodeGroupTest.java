package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.NodeReference;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.query.SqlLimits;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.storage.cache.BlockCache;
import io.mergepool.store.InMemoryObjectStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Storage nodes on real sockets and one in-memory bucket, without a pool. Clients do not retry. */
@Timeout(120)
class NodeGroupTest {
    private static final String CREATE_TABLE =
            "CREATE TABLE items (id BIGINT, amount BIGINT, PRIMARY KEY (id)) WITH (shard_count = 6)";
    private static final TableReference ITEMS = TableReference.newBuilder()
            .setTenantName("shop")
            .setTableName("items")
            .build();

    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final Secrets secrets = Secrets.generate();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    private StorageNode firstNode;
    private StorageNode secondNode;
    private MergepoolClient admin;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup() throws IOException {
        firstNode = startNode("a");
        secondNode = startNode("b");
        admin = connect(firstNode, secrets.adminToken());
        token = createTenant("shop");
        client = connect(firstNode, token);
        client.execute(CREATE_TABLE);
    }

    @AfterEach
    void stopGroup() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void addsDrainsAndStopsNodesWithoutAFailedRequest() throws Exception {
        insertRows(24);
        AtomicBoolean isRunning = new AtomicBoolean(true);
        CompletableFuture<Long> updateCount = CompletableFuture.supplyAsync(() -> {
            long count = 0;
            do {
                assertThat(client.execute("UPDATE items SET amount = amount + 1"))
                        .isEqualTo(24);
                count++;
                assertThat(client.queryRows("SELECT min(amount), max(amount), count(*) FROM items"))
                        .containsExactly(List.of(count, count, 24L));
            } while (isRunning.get());
            return count;
        });

        startNode("c");
        drainNode("a");
        assertThat(listOwners()).doesNotContain("a");
        secondNode.stopGracefully();
        isRunning.set(false);

        assertThat(updateCount.get()).isPositive();
        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(24L));
        assertThat(listOwners()).containsOnly("c");
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> drainNode("c"));
    }

    @Test
    void readsOneSnapshotPerShardForAllReferencesToATable() throws Exception {
        insertRows(24);
        AtomicBoolean isRunning = new AtomicBoolean(true);
        CompletableFuture<Void> updates = CompletableFuture.runAsync(() -> {
            while (isRunning.get()) {
                client.execute("UPDATE items SET amount = amount + 1");
            }
        });

        try {
            for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
                assertThat(
                                client.queryRows(
                                        "SELECT count(*) FROM items a WHERE amount = (SELECT amount FROM items b WHERE b.id = a.id)"))
                        .containsExactly(List.of(24L));
            }
        } finally {
            isRunning.set(false);
        }

        updates.get();
        // A drain ends only when the node's shards have no pins.
        drainNode("b");
        assertThat(listOwners()).containsOnly("a");
    }

    @Test
    void movesShardsOffANodeThatHoldsItsLeaseButIsUnreachable() throws IOException {
        insertRows(24);
        // The node listens on 127.0.0.1 only.
        StorageNode isolatedNode =
                startNode("c", CommandLine.populateCommand(new ListenerOptions(), "--advertised-host=127.0.0.2"));

        assertThat(client.execute("UPDATE items SET amount = 1")).isEqualTo(24);

        assertThat(client.queryRows("SELECT sum(amount) = 24 FROM items")).containsExactly(List.of(true));
        assertThat(listOwners()).containsOnly("a", "b");
        assertThat(isolatedNode.getTermination()).isNotDone();
    }

    @Test
    void takesOverTheUnflushedRowsOfACrashedNode() {
        insertRows(24);
        client.execute("DELETE FROM items WHERE id >= 20");
        assertThat(listOwners()).contains("a", "b");

        secondNode.close();

        assertThat(client.queryRows("SELECT count(*), max(id) FROM items")).containsExactly(List.of(20L, 19L));
        assertThat(listOwners()).containsOnly("a");
    }

    @Test
    void returnsALimitedScanThatIsTooLargeForOneResponse() {
        client.execute("CREATE TABLE pages (id BIGINT, body VARCHAR, PRIMARY KEY (id)) WITH (shard_count = 2)");
        List<List<Object>> expectedRows = new ArrayList<>();
        for (long id = 0; id < 16; id++) {
            expectedRows.add(List.of(id, Long.toString(id).repeat(400_000)));
            client.execute(
                    "INSERT INTO pages VALUES (?, ?)", expectedRows.getLast().toArray());
        }

        assertThat(client.queryRows("SELECT * FROM pages ORDER BY id LIMIT 20").equals(expectedRows))
                .isTrue();
    }

    @Test
    void recreatedTableIsEmptyOnEveryNode() {
        insertRows(12);
        MergepoolClient otherClient = connect(secondNode, token);

        otherClient.execute("DROP TABLE items");
        assertThatThrownBy(() -> client.queryRows("SELECT * FROM items")).hasMessageContaining("items");
        otherClient.execute("CREATE TABLE items (name VARCHAR, PRIMARY KEY (name))");
        client.execute("INSERT INTO items VALUES ('new')");

        assertThat(otherClient.queryRows("SELECT * FROM items")).containsExactly(List.of("new"));
        assertFails(ErrorCode.ALREADY_EXISTS, () -> client.execute(CREATE_TABLE));
    }

    @Test
    void rotatedTokenIsRefusedByEveryNode() {
        String newToken = admin.callAdmin(
                        AdminServiceGrpc.getRotateTokenMethod(),
                        TenantReference.newBuilder().setTenantName("shop").build())
                .getToken();

        for (StorageNode node : List.of(firstNode, secondNode)) {
            assertFails(ErrorCode.UNAUTHENTICATED, () -> connect(node, token).queryRows("SELECT * FROM items"));
            assertThat(connect(node, newToken).queryRows("SELECT * FROM items")).isEmpty();
        }
    }

    @Test
    void tenantTokenReachesOnlyItsOwnTables() {
        MergepoolClient otherTenant = client.withToken(createTenant("other"));

        assertThat(client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), ITEMS)
                        .getManifestsCount())
                .isEqualTo(6);
        assertFails(
                ErrorCode.PERMISSION_DENIED,
                () -> otherTenant.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), ITEMS));
        assertFails(
                ErrorCode.UNAUTHENTICATED,
                () -> client.callAdmin(AdminServiceGrpc.getGetGroupStatusMethod(), Empty.getDefaultInstance()));
    }

    @Test
    void refusesInvalidAdminRequests() {
        assertFails(ErrorCode.ALREADY_EXISTS, () -> createTenant("shop"));
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> createTenant("../shop"));
        assertFails(ErrorCode.NOT_FOUND, () -> drainNode("missing"));
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> admin.callAdmin(
                        AdminServiceGrpc.getUpdateTenantMethod(),
                        TenantUpdate.newBuilder()
                                .setTenantName("shop")
                                .setWeight(Double.NaN)
                                .build()));
        assertFails(
                ErrorCode.PERMISSION_DENIED,
                () -> admin.callAdmin(AdminServiceGrpc.getDelayJobsMethod(), JobDelay.getDefaultInstance()));
    }

    @Test
    void verificationNamesAMissingFile() {
        insertRows(24);
        drainNode("b");
        assertThat(admin.callAdmin(AdminServiceGrpc.getVerifyTableMethod(), ITEMS)
                        .getProblemsList())
                .isEmpty();
        String fileName = listManifests().stream()
                .flatMap(manifest -> manifest.getFilesList().stream())
                .findFirst()
                .orElseThrow()
                .getName();

        store.delete(List.of(fileName)).join();

        assertThat(admin.callAdmin(AdminServiceGrpc.getVerifyTableMethod(), ITEMS)
                        .getProblemsList())
                .singleElement()
                .asString()
                .contains(fileName, "is missing");
    }

    private StorageNode startNode(String name) throws IOException {
        return startNode(name, new ListenerOptions());
    }

    private StorageNode startNode(String name, ListenerOptions listener) throws IOException {
        NodeSettings settings = new NodeSettings(
                "default",
                name,
                listener,
                TlsSettings.DISABLED,
                secrets,
                StoreLocation.getDefaultInstance(),
                List.of(),
                new BacklogBound(1_000_000, 1 << 28, 10_000),
                Duration.ofHours(1),
                Duration.ZERO,
                SqlLimits.createDefault());
        BlockCache fileCache = new BlockCache(store, directory.resolve(name), 1 << 28, 1 << 30);
        resources.add(fileCache);
        StorageNode node = new StorageNode(
                settings,
                store,
                fileCache,
                MemoryManager.createUnlimited(),
                new SimpleMeterRegistry(),
                fatalErrors::add);
        resources.add(node);
        node.start();
        return node;
    }

    private MergepoolClient connect(StorageNode node, String bearerToken) {
        MergepoolClient connection =
                MergepoolClient.connect(List.of(node.getAddress()), bearerToken, TlsSettings.DISABLED);
        resources.add(connection);
        return connection.withRetryTimeout(Duration.ZERO);
    }

    private String createTenant(String name) {
        return admin.callAdmin(
                        AdminServiceGrpc.getCreateTenantMethod(),
                        TenantUpdate.newBuilder().setTenantName(name).build())
                .getToken();
    }

    private void drainNode(String name) {
        admin.callAdmin(
                AdminServiceGrpc.getDrainNodeMethod(),
                NodeReference.newBuilder().setNodeName(name).build());
    }

    private void insertRows(int rowCount) {
        for (long id = 0; id < rowCount; id++) {
            client.execute("INSERT INTO items VALUES (?, 0)", id);
        }
    }

    private List<ManifestSummary> listManifests() {
        return admin.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), ITEMS).getManifestsList();
    }

    private List<String> listOwners() {
        return listManifests().stream().map(ManifestSummary::getOwnerName).toList();
    }

    private static void assertFails(ErrorCode expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }
}
