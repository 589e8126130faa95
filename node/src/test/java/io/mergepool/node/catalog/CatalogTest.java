package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectChecksums;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogTest {
    private static final String VERSION_KEY = BucketLayout.getCatalogVersionKey("g");

    private final ObjectStore store = new InMemoryObjectStore();

    @AutoClose
    private final ThreadEventLoop firstLoop = new ThreadEventLoop("first", Throwable::printStackTrace);

    @AutoClose
    private final ThreadEventLoop secondLoop = new ThreadEventLoop("second", Throwable::printStackTrace);

    @Test
    void appliesConcurrentUpdatesOnceEach() {
        List<Catalog> catalogs = List.of(new Catalog("g", store, firstLoop), new Catalog("g", store, secondLoop));
        List<String> expectedNames =
                IntStream.range(0, 100).mapToObj(index -> "tenant-" + index).toList();

        Futures.collectResults(IntStream.range(0, 100)
                        .mapToObj(index -> addTenant(catalogs.get(index % 2), expectedNames.get(index)))
                        .toList())
                .join();

        assertThat(listTenantNames(catalogs.getFirst().readSnapshot()))
                .containsExactlyInAnyOrderElementsOf(expectedNames);
    }

    @Test
    void recognizesAnUpdateThatWasReplacedAfterItsResponseWasLost() {
        Catalog other = new Catalog("g", store, secondLoop);
        AtomicBoolean isFirstWrite = new AtomicBoolean(true);
        ObjectStore lossyStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object response = method.invoke(store, arguments);
                    if (!method.getName().equals("putIfAbsent") || !isFirstWrite.getAndSet(false)) {
                        return response;
                    }
                    return addTenant(other, "second").thenRun(() -> {
                        throw new MergepoolException(ErrorCode.UNAVAILABLE, "Lost response");
                    });
                });

        CatalogSnapshot result =
                addTenant(new Catalog("g", lossyStore, firstLoop), "first").join();

        assertThat(listTenantNames(result)).containsExactly("first", "second");
    }

    @Test
    void pollFindsAnotherNodesUpdateInItsOwnGroupOnly() {
        Catalog reader = new Catalog("g", store, firstLoop);
        addTenant(new Catalog("g", store, secondLoop), "same-group").join();
        addTenant(new Catalog("h", store, secondLoop), "other-group").join();

        assertThat(listTenantNames(reader.pollSnapshot().join())).containsExactly("same-group");
    }

    @Test
    void pollFindsUpdateWithTheSameObjectChecksum() {
        Catalog reader = new Catalog("g", store, firstLoop);
        addTenant(reader, "first").join();
        String key = findCatalogKey();
        // An object that ends with its own CRC32C has only 65,536 possible checksums.
        Map<Integer, byte[]> bodiesByChecksum = new HashMap<>();
        for (int version = 1 << 20; ; version++) {
            byte[] body = StoredMessages.encodeMessage(
                    key,
                    GroupCatalog.newBuilder()
                            .setVersion(version)
                            .addUpdateIds(new SplittableRandom(version).nextLong())
                            .build());
            byte[] earlierBody = bodiesByChecksum.put(ObjectChecksums.compute(ByteBuffer.wrap(body)), body);
            if (earlierBody != null) {
                store.putIfMatch(
                                key,
                                ByteBuffer.wrap(earlierBody),
                                reader.getSnapshot().getEtag())
                        .join();
                store.putIfMatch(
                                key,
                                ByteBuffer.wrap(body),
                                reader.readSnapshot().getEtag())
                        .join();

                assertThat(reader.pollSnapshot().join().getMessage().getVersion())
                        .isEqualTo(version);
                return;
            }
        }
    }

    @Test
    void refusesRolledBackCatalogAndResumesOnceItIsRestored() {
        Catalog catalog = new Catalog("g", store, firstLoop);
        addTenant(catalog, "first").join();
        String key = findCatalogKey();
        byte[] earlierBody = store.get(key).join().orElseThrow().body();
        addTenant(catalog, "second").join();
        byte[] currentBody = store.get(key).join().orElseThrow().body();

        store.put(key, ByteBuffer.wrap(earlierBody)).join();
        assertReportsCorruption(addTenant(catalog, "refused"), key);
        store.delete(List.of(key)).join();
        assertReportsCorruption(catalog.pollSnapshot(), key);
        store.put(key, ByteBuffer.wrap(currentBody)).join();

        assertThat(store.get(key).join().orElseThrow().etag())
                .isNotEqualTo(catalog.getSnapshot().getEtag());
        assertThat(listTenantNames(Futures.awaitResult(addTenant(catalog, "third"), "add a tenant")))
                .containsExactly("first", "second", "third");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newReaderRefusesRolledBackOrMissingCatalog(boolean isMissing) {
        Catalog writer = new Catalog("g", store, firstLoop);
        addTenant(writer, "first").join();
        String key = findCatalogKey();
        byte[] earlierBody = readBody(key);
        addTenant(writer, "second").join();
        byte[] currentBody = readBody(key);
        store.put(key, ByteBuffer.wrap(earlierBody)).join();
        store.delete(isMissing ? List.of(key) : List.of()).join();
        Catalog reader = new Catalog("g", store, secondLoop);

        assertReportsCorruption(reader.refreshSnapshot(), key);
        assertReportsCorruption(addTenant(reader, "refused"), key);
        assertThat(listTenantNames(reader.getSnapshot())).isEmpty();

        store.put(key, ByteBuffer.wrap(currentBody)).join();
        assertThat(listTenantNames(reader.readSnapshot())).containsExactly("first", "second");
    }

    @DetectsRemoval({SafetyRule.CATALOG_VERSION_IS_RECORDED_BEFORE_USE, SafetyRule.ROLLED_BACK_CATALOG_IS_REFUSED})
    void readerRecordsVersionWhoseWriterStoppedBeforeRecordingIt() {
        addTenant(new Catalog("g", store, firstLoop), "first").join();
        String key = findCatalogKey();
        byte[] earlierBody = readBody(key);
        CompletableFuture<Void> recordWrite = new CompletableFuture<>();
        Catalog writer = new Catalog(
                "g",
                interceptVersionRecord("putIfMatch", () -> {
                    recordWrite.complete(null);
                    return new CompletableFuture<>();
                }),
                firstLoop);
        CompletableFuture<CatalogSnapshot> update = addTenant(writer, "second");
        CompletableFuture.anyOf(recordWrite, update).join();
        assertThat(update).isNotDone();
        assertThat(listTenantNames(writer.getSnapshot())).containsExactly("first");

        assertThat(listTenantNames(new Catalog("g", store, secondLoop).readSnapshot()))
                .containsExactly("first", "second");

        store.put(key, ByteBuffer.wrap(earlierBody)).join();
        assertReportsCorruption(new Catalog("g", store, secondLoop).refreshSnapshot(), key);
    }

    @Test
    void acceptsUpdateBetweenReadsOfCatalogAndVersionRecord() {
        Catalog writer = new Catalog("g", store, firstLoop);
        addTenant(writer, "first").join();
        Supplier<CompletableFuture<CatalogSnapshot>> update = Suppliers.memoize(() -> addTenant(writer, "second"));
        Catalog reader = new Catalog(
                "g",
                interceptVersionRecord("get", () -> update.get().thenCompose(_ -> store.get(VERSION_KEY))),
                secondLoop);

        assertThat(listTenantNames(reader.readSnapshot())).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesDamagedOrMissingVersionRecord(boolean isMissing) {
        addTenant(new Catalog("g", store, firstLoop), "first").join();
        byte[] recordBody = readBody(VERSION_KEY);
        store.put(VERSION_KEY, ByteBuffer.wrap(new byte[50])).join();
        store.delete(isMissing ? List.of(VERSION_KEY) : List.of()).join();

        assertThat(listTenantNames(new Catalog("g", store, secondLoop).readSnapshot()))
                .containsExactly("first");
        assertThat(readBody(VERSION_KEY)).isEqualTo(recordBody);
    }

    @Test
    void updatesCatalogWhoseVersionRecordReadsKeepFailing() {
        addTenant(new Catalog("g", store, firstLoop), "first").join();
        assertUpdateWithUnreadableVersionRecord();
    }

    @Test
    void updatesCatalogThatIsAheadOfItsUnreadableVersionRecord() {
        Catalog writer = new Catalog("g", store, firstLoop);
        addTenant(writer, "first").join();
        byte[] earlierRecord = store.get(VERSION_KEY).join().orElseThrow().body();
        writer.updateCatalog((_, builder) -> builder.setMaxDeletedPolicyVersion(1))
                .join();
        store.put(VERSION_KEY, ByteBuffer.wrap(earlierRecord)).join();

        assertUpdateWithUnreadableVersionRecord();
    }

    private void assertUpdateWithUnreadableVersionRecord() {
        try (Catalog catalog = new Catalog(
                "g",
                interceptVersionRecord(
                        "get",
                        () -> CompletableFuture.failedFuture(
                                new MergepoolException(ErrorCode.UNAVAILABLE, "No intact replica"))),
                secondLoop)) {
            assertThat(listTenantNames(Futures.awaitResult(addTenant(catalog, "second"), "add a tenant")))
                    .containsExactly("first", "second");
        }
    }

    private ObjectStore interceptVersionRecord(String methodName, Supplier<CompletableFuture<?>> response) {
        return Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) -> method.getName().equals(methodName) && arguments[0].equals(VERSION_KEY)
                        ? response.get()
                        : method.invoke(store, arguments));
    }

    private String findCatalogKey() {
        return store.list("").join().stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.endsWith("/catalog/g"))
                .findFirst()
                .orElseThrow();
    }

    private byte[] readBody(String key) {
        return store.get(key).join().orElseThrow().body();
    }

    private static void assertReportsCorruption(CompletableFuture<CatalogSnapshot> result, String key) {
        assertThatThrownBy(() -> Futures.awaitResult(result, "use the catalog"))
                .hasMessageContaining(key)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
    }

    private static CompletableFuture<CatalogSnapshot> addTenant(Catalog catalog, String name) {
        return catalog.updateCatalog((_, builder) -> builder.addTenants(
                CatalogTenant.newBuilder().setPolicy(TenantPolicy.newBuilder().setTenantName(name))));
    }

    private static List<String> listTenantNames(CatalogSnapshot snapshot) {
        return snapshot.getMessage().getTenantsList().stream()
                .map(tenant -> tenant.getPolicy().getTenantName())
                .toList();
    }

    @Test
    void appliesControlUpdatesFirstThenTenantsInTurnsAndSkipsCancelledOnes() {
        Catalog catalog = new Catalog("g", store, firstLoop);
        CompletableFuture<Void> release = new CompletableFuture<>();
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        List<String> order = new CopyOnWriteArrayList<>();
        List<CompletableFuture<CatalogSnapshot>> updates = new ArrayList<>();
        // The loop is blocked until all updates are submitted.
        firstLoop.execute(() -> {
            arrival.complete(null);
            release.join();
        });
        arrival.join();
        for (String name : List.of("a0", "a1", "a2", "a3", "b1")) {
            updates.add(catalog.updateCatalog(name.substring(0, 1), (_, _) -> order.add(name)));
        }
        updates.add(catalog.updateCatalog((_, _) -> order.add("takeover")));
        updates.remove(2).cancel(false);
        release.complete(null);
        Futures.collectResults(updates).join();

        assertThat(order).containsExactly("a0", "takeover", "a1", "b1", "a3");
    }
}
