package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.frontend.statement.StatementStore;
import io.mergepool.node.LateRecordEraser.TenantIdentity;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateRecordEraserTest {
    private static final GroupCatalog EMPTY_CATALOG = GroupCatalog.getDefaultInstance();

    /** The index is the tenant_id. */
    private static final List<String> KEYS = List.of(
            "statements/00/tenant-shop/record",
            "statements/01/tenant-shop/0000000000000001/parts/part",
            "statements/02/tenant-shop/0000000000000002/record");

    private final InMemoryObjectStore bucket = new InMemoryObjectStore();

    @BeforeEach
    void storeObjects() {
        KEYS.forEach(key -> bucket.put(key, ByteBuffer.allocate(1)).join());
    }

    @Test
    void deletesObjectsOfDeletedTenantButNotOfSuccessor() {
        createEraser(1, () -> createCatalog(2)).deleteLateObjects();

        assertThat(listKeys()).containsExactly(KEYS.get(0), KEYS.get(2));
    }

    @Test
    void deletesObjectsOfTenantIdZeroIfNameIsFree() {
        createEraser(0, () -> EMPTY_CATALOG).deleteLateObjects();

        assertThat(listKeys()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "0, 2"})
    void keepsPrefixThatContainsObjectsOfExistingTenant(long earlierTenantId, long currentTenantId) {
        createEraser(earlierTenantId, () -> createCatalog(currentTenantId)).deleteLateObjects();

        assertThat(listKeys()).isEqualTo(KEYS);
    }

    @Test
    void keepsObjectsOfSuccessorCreatedDuringPass() {
        AtomicReference<GroupCatalog> catalog = new AtomicReference<>(EMPTY_CATALOG);
        createEraser(0, () -> catalog.getAndSet(createCatalog(2))).deleteLateObjects();

        assertThat(listKeys()).isEqualTo(KEYS);
    }

    @Test
    void deletedTenantStaysPendingOnlyIfLeaseWasInvalid() {
        LateRecordEraser eraser = createEraser(1, () -> EMPTY_CATALOG);
        eraser.handleCatalogChange(createCatalog(2), true);
        eraser.handleCatalogChange(createCatalog(3), true);
        eraser.handleCatalogChange(EMPTY_CATALOG, false);

        assertThat(eraser.listPendingTenants())
                .extracting(TenantIdentity::tenantId)
                .containsExactlyInAnyOrder(1L, 3L);
    }

    private LateRecordEraser createEraser(long earlierTenantId, Supplier<GroupCatalog> catalogReader) {
        return new LateRecordEraser(
                catalogReader,
                new StatementStore(bucket, "statements/"),
                Set.of(new TenantIdentity("shop", earlierTenantId)));
    }

    private static GroupCatalog createCatalog(long tenantId) {
        return GroupCatalog.newBuilder()
                .addTenants(CatalogTenant.newBuilder()
                        .setTenantId(tenantId)
                        .setPolicy(TenantPolicy.newBuilder().setTenantName("shop")))
                .build();
    }

    private List<String> listKeys() {
        return bucket.list("").join().stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }
}
