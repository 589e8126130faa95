package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SlowTest
class MissingCatalogTest {
    private static final String VERSION_KEY = BucketLayout.getCatalogVersionKey("default");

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

    /** Runs two nodes in turn, and restores the objects that match {@code keyFilter} as the first left them. */
    private static void rollBackObjects(TestGroup group, Predicate<String> keyFilter) throws Exception {
        group.startNode("first").close();
        Map<String, byte[]> earlierBodies = Maps.toMap(
                group.listKeys().stream().filter(keyFilter).toList(),
                key -> group.store.get(key).join().orElseThrow().body());
        group.startNode("second").close();
        earlierBodies.forEach(
                (key, body) -> group.store.put(key, ByteBuffer.wrap(body)).join());
    }

    @Test
    void refusesToStartWithRolledBackCatalog() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            rollBackObjects(group, key -> key.contains("/catalog/"));

            TestGroup.assertFails(ErrorCode.CORRUPT_DATA, () -> group.startNode("third"));
        }
    }

    @Test
    @ExpectedFailure("A starting node compares the catalog only with its version record")
    void refusesToStartWithCatalogThatIsRolledBackWithItsVersionRecord() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            rollBackObjects(group, key -> key.contains("/catalog/") || key.equals(VERSION_KEY));

            TestGroup.assertFails(ErrorCode.CORRUPT_DATA, () -> group.startNode("third"));
        }
    }

    @Test
    void namesCatalogThatIsRolledBackWithItsVersionRecordToLaterTenant() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("first");
            Map<String, byte[]> earlierBodies = Maps.toMap(
                    group.listKeys().stream()
                            .filter(key -> key.contains("/catalog/") || key.equals(VERSION_KEY))
                            .toList(),
                    key -> group.store.get(key).join().orElseThrow().body());
            String token = group.createTenant("shop");
            node.close();
            earlierBodies.forEach(
                    (key, body) -> group.store.put(key, ByteBuffer.wrap(body)).join());
            StorageNode laterNode = group.startNode("second");

            assertThatThrownBy(() -> group.connect(laterNode, token).queryRows("SHOW TABLES"))
                    .hasMessageContainingAll("/catalog/default", "rolled back")
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
            TestGroup.assertFails(
                    ErrorCode.UNAUTHENTICATED,
                    () -> group.connect(laterNode, token + "x").queryRows("SHOW TABLES"));
        }
    }

    /** The procedure of "An earlier catalog" in docs/recovery.md. */
    @Test
    void startsWithEarlierCatalogOnceVersionRecordIsDeleted() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("first");
            String token = group.createTenant("shop");
            var client = group.connect(node, token);
            client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
            String catalogKey = group.listKeys().stream()
                    .filter(key -> key.contains("/catalog/"))
                    .findFirst()
                    .orElseThrow();
            byte[] earlierCatalog =
                    group.store.get(catalogKey).join().orElseThrow().body();
            client.execute("CREATE TABLE later (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
            client.execute("INSERT INTO items VALUES (1)");
            node.stopGracefully(Duration.ZERO);
            node.close();
            group.store.put(catalogKey, ByteBuffer.wrap(earlierCatalog)).join();
            List<String> keys = group.listKeys();
            StorageNode refusedNode = group.createNode("second", new ListenerOptions(), 1_000_000);
            assertThatThrownBy(() -> refusedNode.start(false)).hasMessageContainingAll(catalogKey, VERSION_KEY);
            refusedNode.close();
            assertThat(group.listKeys()).containsAll(keys);
            assertThat(group.store.get(catalogKey).join().orElseThrow().body()).isEqualTo(earlierCatalog);

            group.deleteKeys(VERSION_KEY::equals);

            assertThat(group.connect(group.startNode("third"), token)
                            .withRetryTimeout(Duration.ofMinutes(1))
                            .queryRows("SELECT id FROM items"))
                    .containsExactly(List.of(1L));
        }
    }

    @Test
    void startsIfGroupHasLeaseButNoLog() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            group.startNode("a").close();
            group.deleteKeys(key -> key.contains("/catalog/")
                    || key.equals(VERSION_KEY)
                    || key.equals(BucketLayout.getDeploymentIdKey()));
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
