package io.mergepool.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class LeaderlessStreamTest {
    /** The log stores text that is not ASCII unchanged. */
    private static final String VALUE = "välue-of-the-deleted-tenant";

    @Test
    @Timeout(180)
    void erasesLastTenantOfStreamAfterRestart(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("a");
            MergepoolClient client = group.connect(node, group.createTenant("shop"));
            client.execute("CREATE TABLE t (k VARCHAR PRIMARY KEY)");
            client.execute("INSERT INTO t VALUES (?)", VALUE);
            assertThat(isValueInLog(group)).isTrue();

            TenantPolicy policy = group.getAdmin()
                    .callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                    .getTenants(0);
            group.getAdmin()
                    .callAdmin(
                            AdminServiceGrpc.getDeleteTenantMethod(),
                            TenantDeletion.newBuilder()
                                    .setTenantName("shop")
                                    .setPolicyVersion(policy.getVersion())
                                    .build());
            node.stopGracefully(Duration.ofSeconds(10));
            node.close();
            group.startNode("b");

            while (isValueInLog(group)) {
                Thread.sleep(100);
            }
        }
    }

    private static boolean isValueInLog(TestGroup group) {
        return group.listKeys().stream()
                .filter(key -> key.contains("/slots/"))
                .flatMap(key -> group.store.get(key).join().stream())
                .anyMatch(object -> new String(object.body(), UTF_8).contains(VALUE));
    }
}
