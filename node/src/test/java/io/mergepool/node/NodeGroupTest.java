package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.protocol.VerificationRequest;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Storage nodes on real sockets and one in-memory bucket, without a pool. Clients do not retry. */
@Timeout(120)
@SlowTest
class NodeGroupTest {
    private static final String CREATE_TABLE =
            "CREATE TABLE items (id BIGINT, amount BIGINT, PRIMARY KEY (id)) WITH (shard_count = 6)";
    private static final TableReference ITEMS = TableReference.newBuilder()
            .setTenantName("shop")
            .setTableName("items")
            .build();

    @TempDir
    private Path directory;

    private TestGroup group;
    private StorageNode firstNode;
    private StorageNode secondNode;
    private MergepoolClient admin;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory);
        firstNode = group.startNode("a");
        secondNode = group.startNode("b");
        admin = group.getAdmin();
        token = group.createTenant("shop");
        client = group.connect(firstNode, token);
        client.execute(CREATE_TABLE);
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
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

        group.startNode("c");
        group.drainNode("a");
        assertThat(listOwners()).doesNotContain("a");
        secondNode.stopGracefully(Duration.ofSeconds(15));
        isRunning.set(false);

        assertThat(updateCount.get()).isPositive();
        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(24L));
        assertThat(listOwners()).containsOnly("c");
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> group.drainNode("c"));
    }

    private static CompletableFuture<Void> startCheckedWriter(MergepoolClient tenant, AtomicBoolean isRunning) {
        tenant.execute("CREATE TABLE wide (id BIGINT, PRIMARY KEY (id)) WITH (shard_count = 9)");
        return CompletableFuture.runAsync(
                () -> {
                    for (long rowCount = 40; isRunning.get(); rowCount += 40) {
                        tenant.execute(LongStream.range(rowCount - 40, rowCount)
                                .mapToObj(id -> "(" + id + ")")
                                .collect(Collectors.joining(", ", "INSERT INTO wide VALUES ", "")));
                        assertThat(tenant.queryRows("SELECT count(*) FROM wide"))
                                .containsExactly(List.of(rowCount));
                    }
                },
                Thread.ofPlatform()::start);
    }

    @Test
    void insertsEveryRowOnceInTwoLogStreamsWhileNinthNodeStartsAndLeaves() throws Exception {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        CompletableFuture<Void> firstWriter = startCheckedWriter(client, isRunning);

        for (String name : List.of("c", "d", "e", "f", "g", "h", "i")) {
            group.startNode(name);
        }
        CompletableFuture<Void> secondWriter =
                startCheckedWriter(group.connect(secondNode, group.createTenant("second")), isRunning);
        while (group.listKeys().stream()
                                .filter(key -> key.contains("/wal/1/slots/"))
                                .count()
                        < 20
                && !secondWriter.isDone()) {
            Thread.sleep(20);
        }
        group.drainNode("i");
        isRunning.set(false);

        firstWriter.get();
        secondWriter.get();
        assertThat(listOwners()).doesNotContain("i");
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
        group.drainNode("b");
        assertThat(listOwners()).doesNotContain("b");
        // The query waits until node a has claimed the released shards.
        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(24L));
        assertThat(listOwners()).containsOnly("a");
    }

    @Test
    void movesShardsOffANodeThatHoldsItsLeaseButIsUnreachable() throws Exception {
        insertRows(24);
        StorageNode isolatedNode = startUnreachableOwner();

        assertThat(client.execute("UPDATE items SET amount = 1")).isEqualTo(24);

        assertThat(client.queryRows("SELECT sum(amount) = 24 FROM items")).containsExactly(List.of(true));
        assertThat(listOwners()).containsOnly("a", "b");
        assertThat(isolatedNode.getTermination()).isNotDone();
    }

    @Test
    void altersTableWhileNodeIsUnreachableAndReportsThatNodeAsNotReady() throws Exception {
        insertRows(24);
        StorageNode isolatedNode = startUnreachableOwner();
        while (listOwners().contains("c")) {
            Thread.sleep(20);
        }

        client.execute("ALTER TABLE items RENAME TO old_items");

        assertThat(client.queryRows("SELECT count(*) FROM old_items")).containsExactly(List.of(24L));
        assertThat(isolatedNode.isReady()).isFalse();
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
        MergepoolClient otherClient = group.connect(secondNode, token);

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
            assertFails(
                    ErrorCode.UNAUTHENTICATED, () -> group.connect(node, token).queryRows("SELECT * FROM items"));
            assertThat(group.connect(node, newToken).queryRows("SELECT * FROM items"))
                    .isEmpty();
        }
    }

    @Test
    void tenantTokenReachesOnlyItsOwnTables() {
        MergepoolClient otherTenant = client.withToken(group.createTenant("other"));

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
        assertFails(ErrorCode.ALREADY_EXISTS, () -> group.createTenant("shop"));
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> group.createTenant("../shop"));
        assertFails(ErrorCode.NOT_FOUND, () -> group.drainNode("missing"));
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
    void verificationHasOneCallPerShard() {
        insertRows(24);
        group.drainNode("b");
        // A query waits until the new owner has opened the shards, which a verification leaves to its client's retries.
        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(24L));
        List<ManifestSummary> manifests = listManifests();
        VerificationRequest.Builder request = VerificationRequest.newBuilder().setTable(ITEMS);

        long shardBytes = 0;
        for (ManifestSummary manifest : manifests) {
            shardBytes += admin.callAdmin(
                            AdminServiceGrpc.getVerifyShardMethod(),
                            request.setShardIndex(manifest.getShardIndex()).build())
                    .getSizeBytes();
        }

        assertThat(admin.verifyTable(ITEMS).getSizeBytes()).isPositive().isEqualTo(shardBytes);
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> admin.callAdmin(
                        AdminServiceGrpc.getVerifyShardMethod(),
                        request.setShardIndex(manifests.size()).build()));
    }

    @Test
    void verificationReportsNoProblemForOutageOfStore() {
        insertRows(24);
        group.drainNode("b");
        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(24L));
        StoreGate reads = group.holdRequests("getRange", ".delta");
        var _ = reads.arrival().thenRun(() -> {
            var _ = group.holdRequests("none", "");
            reads.release().completeExceptionally(new MergepoolException(ErrorCode.UNAVAILABLE, "Connection refused"));
        });

        assertThat(admin.verifyTable(ITEMS).getProblemsList()).isEmpty();
        assertThat(reads.arrival()).isDone();
    }

    @Test
    void verificationNamesAMissingFile() {
        insertRows(24);
        group.drainNode("b");
        assertThat(admin.verifyTable(ITEMS).getProblemsList()).isEmpty();
        String fileName = listManifests().stream()
                .flatMap(manifest -> manifest.getFilesList().stream())
                .findFirst()
                .orElseThrow()
                .getName();

        group.store.delete(List.of(fileName)).join();

        assertThat(admin.verifyTable(ITEMS).getProblemsList())
                .singleElement()
                .asString()
                .contains(fileName, "is missing");
    }

    private void insertRows(int rowCount) {
        for (long id = 0; id < rowCount; id++) {
            client.execute("INSERT INTO items VALUES (?, 0)", id);
        }
    }

    /** Returns node c once it owns a shard. It listens on 127.0.0.1 only. */
    private StorageNode startUnreachableOwner() throws IOException, InterruptedException {
        StorageNode node = group.startNode(
                "c", CommandLine.populateCommand(new ListenerOptions(), "--advertised-host=127.0.0.2"), 1_000_000);
        while (!listOwners().contains("c")) {
            Thread.sleep(20);
        }
        return node;
    }

    private List<ManifestSummary> listManifests() {
        return admin.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), ITEMS).getManifestsList();
    }

    private List<String> listOwners() {
        return listManifests().stream().map(ManifestSummary::getOwnerName).toList();
    }
}
