package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MissingCatalogTest {
    @TempDir
    private Path directory;

    @Test
    void refusesToStartIfGroupHasLogButNoCatalog() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            writeRowAndStopNode(group);
            String catalogKey = group.listKeys().stream()
                    .filter(key -> key.contains("/catalog/"))
                    .findFirst()
                    .orElseThrow();
            group.deleteKeys(catalogKey::equals);

            assertThatThrownBy(() -> group.startNode("b"))
                    .hasMessageContaining(catalogKey)
                    .isInstanceOfSatisfying(
                            MergepoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
            assertThat(group.listKeys()).doesNotContain(catalogKey);
        }
    }

    @Test
    @ExpectedFailure("A starting node does not compare the catalog with the versions that the leases confirm")
    void refusesToStartWithRolledBackCatalog() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            group.startNode("first").close();
            String catalogKey = group.listKeys().stream()
                    .filter(key -> key.contains("/catalog/"))
                    .findFirst()
                    .orElseThrow();
            byte[] earlierCatalog =
                    group.store.get(catalogKey).join().orElseThrow().body();
            group.startNode("second").close();
            group.store.put(catalogKey, ByteBuffer.wrap(earlierCatalog)).join();

            TestGroup.assertFails(ErrorCode.CORRUPT_DATA, () -> group.startNode("third"));
        }
    }

    @Test
    void startsIfGroupHasLeaseButNoLog() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            group.startNode("a").close();
            group.deleteKeys(key -> key.contains("/catalog/"));
            assertThat(group.listKeys()).isNotEmpty().allMatch(key -> key.contains("/leases/"));

            group.startNode("b");

            assertThat(group.listKeys()).anyMatch(key -> key.contains("/catalog/"));
        }
    }

    @Test
    void readsCatalogThatWasCreatedBetweenFirstReadAndLogListing() throws Exception {
        try (TestGroup group = new TestGroup(directory);
                ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace)) {
            writeRowAndStopNode(group);
            AtomicBoolean isFirstRead = new AtomicBoolean(true);
            ObjectStore store = Reflection.newProxy(
                    ObjectStore.class,
                    (_, method, arguments) -> method.getName().equals("get") && isFirstRead.getAndSet(false)
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : method.invoke(group.store, arguments));

            try (Catalog catalog = new Catalog("default", store, loop)) {
                assertThat(catalog.readSnapshot().getMessage().getTenantsCount())
                        .isEqualTo(1);
            }
        }
    }

    private static void writeRowAndStopNode(TestGroup group) throws Exception {
        StorageNode node = group.startNode("a");
        var client = group.connect(node, group.createTenant("shop"));
        client.execute("CREATE TABLE items (id BIGINT, PRIMARY KEY (id)) WITH (shard_count = 1)");
        client.execute("INSERT INTO items VALUES (1)");
        node.close();
    }
}
