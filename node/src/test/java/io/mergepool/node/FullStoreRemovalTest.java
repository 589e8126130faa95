package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@SlowTest
class FullStoreRemovalTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesDataOnFullStore(boolean restartsNode, @TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient writer = group.connect(node, token);
            for (String name : List.of("truncated", "dropped", "kept")) {
                writer.execute("CREATE TABLE %s (k INT PRIMARY KEY)".formatted(name));
                writer.execute("INSERT INTO %s VALUES (1), (2), (3)".formatted(name));
            }
            group.isStoreFull = true;
            assertFails(ErrorCode.UNAVAILABLE, () -> writer.execute("CREATE TABLE refused (k INT PRIMARY KEY)"));
            if (restartsNode) {
                node.close();
                node = group.startNode("b");
            }
            MergepoolClient client = group.connect(node, token).withRetryTimeout(Duration.ofSeconds(30));
            MergepoolClient admin = group.connect(node, group.secrets.adminToken());

            client.execute("TRUNCATE truncated");
            client.execute("DROP TABLE dropped");

            assertThat(client.queryRows("SHOW TABLES")).containsExactly(List.of("kept"), List.of("truncated"));
            assertThat(client.queryRows("SELECT k FROM truncated")).isEmpty();
            assertThat(group.connect(node, new TenantChanges(admin).rotateToken("shop"))
                            .queryRows("SELECT k FROM kept"))
                    .hasSize(3);
            admin.callAdmin(
                    AdminServiceGrpc.getDeleteTenantMethod(),
                    TenantDeletion.newBuilder()
                            .setTenantName("shop")
                            .setPolicyVersion(Long.MAX_VALUE)
                            .build());
            assertThat(admin.callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                            .getTenantsList())
                    .isEmpty();
        }
    }
}
