package io.mergepool.node.catalog;

import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogVersion;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The object that holds the highest version of a group's catalog that any node has used. It is written after that catalog, so
 * an earlier catalog has been rolled back. Confined to the event loop.
 */
final class CatalogVersionRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogVersionRecord.class);

    private final RetryingStore store;
    private final String key;

    // From the latest response. An outdated pair costs a failed conditional write.
    private long recordedVersion;
    private @Nullable String etag;

    CatalogVersionRecord(RetryingStore store, String groupName) {
        this.store = store;
        this.key = BucketLayout.getCatalogVersionKey(groupName);
    }

    String getKey() {
        return key;
    }

    /**
     * Returns 0 if the record is absent or damaged.
     *
     * @param expectedVersion is recognized by the object's checksum if the store cannot read the body. So is the version before
     *     it, which remains after a crash between the two writes
     */
    CompletableFuture<Long> readVersion(long expectedVersion) {
        return store.getWithFallback(
                        key,
                        attributes -> Stream.of(expectedVersion, expectedVersion - 1)
                                .flatMap(version -> Stream.of(
                                        encodeVersion(version),
                                        StoredMessages.encodeVersion4Message(createContent(version))))
                                .filter(attributes::matchesBody)
                                .findFirst())
                .thenApply(this::acceptObject);
    }

    /** Completes once the record has had at least {@code version}, which must be that of a stored catalog. */
    CompletableFuture<Void> raiseVersion(long version) {
        if (recordedVersion >= version || SafetyRule.CATALOG_VERSION_IS_RECORDED_BEFORE_USE.isRemoved()) {
            return CompletableFuture.completedFuture(null);
        }
        return store.writeConditionally(key, encodeVersion(version), etag)
                .thenApply(result -> acceptObject(result.current()))
                .thenCompose(_ -> raiseVersion(version));
    }

    private byte[] encodeVersion(long version) {
        return StoredMessages.encodeMessage(key, createContent(version));
    }

    private static CatalogVersion createContent(long version) {
        return CatalogVersion.newBuilder().setVersion(version).build();
    }

    private long acceptObject(Optional<StoredObject> object) {
        etag = object.map(StoredObject::etag).orElse(null);
        recordedVersion = object.map(this::decodeVersion).orElse(0L);
        return SafetyRule.ROLLED_BACK_CATALOG_IS_REFUSED.isEnforced() ? recordedVersion : 0;
    }

    private long decodeVersion(StoredObject object) {
        try {
            return StoredMessages.decodeMessage(key, object.body(), CatalogVersion.parser())
                    .getVersion();
        } catch (MergepoolException error) {
            LOGGER.warn("Replacing the damaged version record of the catalog: {}", error.getMessage());
            return 0;
        }
    }
}
