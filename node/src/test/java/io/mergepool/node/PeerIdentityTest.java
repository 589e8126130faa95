package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.TlsSettings;
import io.mergepool.node.rpc.PeerIdentity;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ProbeResponse;
import io.mergepool.shard.BucketLayout;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters with the same secrets and group name, and separate buckets. */
@SlowTest
class PeerIdentityTest {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

    private TestGroup original;
    private TestGroup other;
    private StorageNode node;
    private String token;

    @BeforeEach
    void startOriginal(@TempDir Path directory) throws IOException {
        original = new TestGroup(directory.resolve("original"));
        other = new TestGroup(directory.resolve("other"), original.secrets);
        node = original.startNode("a");
        token = original.createTenant("shop");
        MergepoolClient client = connect(original, node);
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO items VALUES (1), (2)");
    }

    @AfterEach
    void closeGroups() throws Exception {
        other.close();
        original.close();
    }

    private MergepoolClient connect(TestGroup group, StorageNode target) {
        return group.connect(target, token).withRetryTimeout(RETRY_TIMEOUT);
    }

    @Test
    void leavesRunningOriginalUnchangedByWritesToCopyOfItsBucket() throws IOException {
        for (String key : original.listKeys()) {
            original.store
                    .get(key)
                    .join()
                    .ifPresent(object ->
                            other.store.put(key, ByteBuffer.wrap(object.body())).join());
        }
        MergepoolClient copy = connect(other, other.startNode("b"));

        copy.execute("DELETE FROM items WHERE id = 1");

        assertThat(connect(original, node).queryRows("SELECT count(*) FROM items"))
                .containsExactly(List.of(2L));
        assertThat(copy.queryRows("SELECT id FROM items")).containsExactly(List.of(2L));
    }

    @Test
    void admitsOnlyCallsForThisIncarnationFromNodesWithLease() {
        String leasePrefix = BucketLayout.getLeasePrefix("default");
        String nodeId = original.store.list(leasePrefix).join().getFirst().key().substring(leasePrefix.length());

        assertThat(sendProbe(nodeId, nodeId).toBuilder().clearPoolContact().build())
                .isEqualTo(ProbeResponse.getDefaultInstance());
        assertThatThrownBy(() -> sendProbe(nodeId, "a-0")).hasMessageContainingAll("UNAVAILABLE", "now belongs to");
        assertThatThrownBy(() -> sendProbe("b-0", nodeId)).hasMessageContainingAll("UNAVAILABLE", "has no lease");
    }

    private ProbeResponse sendProbe(String senderId, String recipientId) {
        ManagedChannel channel = new GrpcChannels(TlsSettings.DISABLED, original.secrets.clusterSecret())
                .createBuilder(node.getAddress())
                .intercept(
                        new PeerIdentity(senderId, _ -> new CompletableFuture<>()).createClientInterceptor(recipientId))
                .build();
        try {
            return PeerServiceGrpc.newBlockingStub(channel).probe(Empty.getDefaultInstance());
        } finally {
            channel.shutdownNow();
        }
    }
}
