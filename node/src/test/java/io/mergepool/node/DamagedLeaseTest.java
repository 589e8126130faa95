package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.shard.BucketLayout;
import io.mergepool.testsupport.SlowTest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The lease of a stopped process has a flipped bit. */
@Timeout(120)
@SlowTest
class DamagedLeaseTest {
    @TempDir
    private Path directory;

    private TestGroup group;
    private String token;
    private String leaseKey;

    @BeforeEach
    void damageLease() throws Exception {
        group = new TestGroup(directory);
        StorageNode node = group.startNode("first");
        token = group.createTenant("shop");
        MergepoolClient client = group.connect(node, token);
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO items VALUES (1)");
        node.stopGracefully(Duration.ZERO);
        node.close();
        leaseKey = group.store
                .list(BucketLayout.getLeasePrefix("default"))
                .join()
                .getFirst()
                .key();
        byte[] body = group.store.get(leaseKey).join().orElseThrow().body().clone();
        body[body.length / 2] ^= 1;
        group.store.put(leaseKey, ByteBuffer.wrap(body)).join();
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    @Test
    void startsWithoutAnOperator() throws Exception {
        assertThat(group.connect(group.startNode("second"), token).queryRows("SELECT id FROM items"))
                .containsExactly(List.of(1L));
    }
}
