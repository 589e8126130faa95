package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.node.routing.RemoteShardOwner;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.node.rpc.PeerIdentity;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.ShardCompaction;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantList;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A request stalls on one node while the group continues. Held store requests stand for the pause. */
@Timeout(120)
@SlowTest
class PausedNodeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private TestGroup group;
    private StorageNode healthyNode;
    private StorageNode pausedNode;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        healthyNode = group.startNode("healthy");
        pausedNode = group.startNode("paused");
        group.drainNode("paused");
        token = group.createTenant("shop");
        client = group.connect(healthyNode, token).withRetryTimeout(TIMEOUT);
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    /** Returns the id of the paused node, which does not learn of the revocation. */
    private String revokePausedNode() throws InterruptedException {
        group.holdRequests("paused"::equals, "putIfMatch", "/leases/");
        String key = group.listKeys().stream()
                .filter(each -> each.contains("/leases/paused"))
                .findAny()
                .orElseThrow();
        while (true) {
            LeaseRecord lease = StoredMessages.decodeMessage(
                    key, group.store.get(key).join().orElseThrow().body(), LeaseRecord.parser());
            if (lease.getIsRevoked()) {
                return lease.getHolderId();
            }
            Thread.sleep(50);
        }
    }

    private TenantList listTenants() {
        return group.getAdmin().callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance());
    }

    private void createTenant(StorageNode node, TenantUpdate update) {
        group.connect(node, group.secrets.adminToken()).callAdmin(AdminServiceGrpc.getCreateTenantMethod(), update);
    }

    @DetectsRemoval(SafetyRule.CATALOG_SWAP_FOLLOWS_LEASE_CHECK)
    void revokedNodeDoesNotChangeCatalog() throws Exception {
        revokePausedNode();

        assertFails(
                ErrorCode.UNAVAILABLE,
                () -> createTenant(
                        pausedNode,
                        TenantUpdate.newBuilder().setTenantName("trial").build()));

        assertThat(listTenants().getTenantsList())
                .map(TenantPolicy::getTenantName)
                .containsExactly("shop");
    }

    @DetectsRemoval(SafetyRule.TENANT_CREATION_CHECKS_REMOVALS)
    void delayedCreationDoesNotRestoreDeletedTenant() {
        TenantUpdate creation = TenantUpdate.newBuilder()
                .setTenantName("trial")
                .setTokenHash(Secrets.hashToken(Secrets.generateToken()))
                .setCatalogVersion(listTenants().getCatalogVersion())
                .build();
        createTenant(healthyNode, creation);
        group.getAdmin()
                .callAdmin(
                        AdminServiceGrpc.getDeleteTenantMethod(),
                        TenantDeletion.newBuilder()
                                .setTenantName("trial")
                                .setPolicyVersion(listTenants().getTenants(1).getVersion())
                                .build());

        assertFails(ErrorCode.FENCED, () -> createTenant(pausedNode, creation));

        assertThat(listTenants().getTenantsCount()).isOne();
        new TenantChanges(group.getAdmin()).createTenant(creation);
        assertThat(listTenants().getTenantsCount()).isEqualTo(2);
    }

    @Test
    void delayedCreationDoesNotRestoreDroppedTable() {
        String sql = "CREATE TABLE t (k INT PRIMARY KEY)";
        StoreGate gate = group.holdRequests("paused"::equals, "putIfAbsent", "/manifest");
        MergepoolClient pausedClient = group.connect(pausedNode, token);
        CompletableFuture<Long> firstAttempt = CompletableFuture.supplyAsync(
                () -> pausedClient.executeWithId("p", 1, sql), Thread::startVirtualThread);
        gate.arrival().join();
        client.executeWithId("p", 1, sql);
        client.execute("DROP TABLE t");

        gate.release().complete(null);

        assertThat(firstAttempt.join()).isZero();
        assertThat(client.queryRows("SHOW TABLES")).isEmpty();
    }

    @DetectsRemoval(SafetyRule.RECEIVER_REFUSES_REVOKED_SENDER)
    void peerRefusesCompactionAndDrainFromRevokedNode() throws Exception {
        client.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO t VALUES (1)");
        long tableId = client.callAdmin(
                        AdminServiceGrpc.getGetManifestsMethod(),
                        TableReference.newBuilder().setTableName("t").build())
                .getTableId();
        String healthyId = group.getAdmin()
                .callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance())
                .getNodeId();
        SenderLease sender =
                SenderLease.newBuilder().setNodeId(revokePausedNode()).build();
        ShardOperations compaction = ShardOperations.newBuilder()
                .setSenderLease(sender)
                .setTableId(tableId)
                .addOperations(ShardOperation.newBuilder().setCompaction(ShardCompaction.getDefaultInstance()))
                .build();
        NetworkThreads threads = new NetworkThreads();
        RemoteShardOwner peer = new RemoteShardOwner(
                new GrpcChannels(TlsSettings.DISABLED, group.secrets.clusterSecret())
                        .createBuilder(healthyNode.getAddress())
                        .intercept(new PeerIdentity(sender.getNodeId(), _ -> null).createClientInterceptor(healthyId)),
                threads,
                UnaryOperator.identity());
        try {
            assertThat(peer.executeOperations(compaction).join().getResults(0).getErrorCode())
                    .isEqualTo("UNAVAILABLE");
            assertFails(
                    ErrorCode.UNAVAILABLE,
                    () -> Futures.awaitResult(
                            Futures.<Empty>startCall(
                                    observer -> peer.createStub(TIMEOUT).drain(sender, observer)),
                            "drain"));
        } finally {
            peer.close();
            threads.closeSockets(TIMEOUT);
        }
        assertThat(client.queryRows("SELECT k FROM t")).containsExactly(List.of(1));
    }
}
