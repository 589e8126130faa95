package io.mergepool.shard.ownership;

import com.google.protobuf.ByteString;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ManifestVersion;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.RetryingStore.WriteResult;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's version record and its ETag, which is null if the record is absent. It is written after the manifest that it
 * names, so an earlier manifest has been rolled back.
 */
record StoredManifestVersion(
        String key, ManifestVersion content, @Nullable String etag) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredManifestVersion.class);

    /** Keeps new records out of a full blob service's reserve, which fences, log slots and drop markers need. */
    private static final ByteString PADDING = ByteString.copyFrom(new byte[TransferClass.MAX_CONTROL_BYTES]);

    /**
     * Fails with UNAVAILABLE if the record is unreadable, because it may prove a rollback.
     *
     * @param expectedManifest if the store cannot read the body, the record of this manifest and the one before it are recognized by
     *     their size and checksum. Runs on any thread
     */
    static CompletableFuture<StoredManifestVersion> readVersion(
            RetryingStore store, ShardId shard, Supplier<Optional<Manifest>> expectedManifest) {
        String key = BucketLayout.getManifestVersionKey(shard);
        return readObject(store, key, expectedManifest).thenApply(object -> {
            store.checkReadable(key, object);
            return decodeVersion(key, object);
        });
    }

    /** Like {@link #readVersion}, but an unreadable record counts as damaged, and so names no manifest. */
    static CompletableFuture<StoredManifestVersion> readVersionOrDefault(
            RetryingStore store, ShardId shard, Supplier<Optional<Manifest>> expectedManifest) {
        String key = BucketLayout.getManifestVersionKey(shard);
        return readObject(store, key, expectedManifest).thenApply(object -> decodeVersion(key, object));
    }

    private static CompletableFuture<Optional<StoredObject>> readObject(
            RetryingStore store, String key, Supplier<Optional<Manifest>> expectedManifest) {
        return store.getUnlessUnreadable(
                key,
                attributes -> expectedManifest.get().stream()
                        .flatMap(manifest -> Stream.of(createContent(manifest), manifest.getPreviousVersionRecord()))
                        .flatMap(content -> Stream.of(content, addPadding(content)))
                        .flatMap(content -> Stream.of(
                                StoredMessages.encodeMessage(key, content),
                                StoredMessages.encodeVersion4Message(content)))
                        .filter(body -> attributes.matchesBody(body)
                                || SafetyRule.UNREADABLE_VERSION_RECORD_MATCHES_CHECKSUM.isRemoved())
                        .findFirst());
    }

    private static ManifestVersion addPadding(ManifestVersion content) {
        return content.toBuilder().setPadding(PADDING).build();
    }

    private static StoredManifestVersion decodeVersion(String key, Optional<StoredObject> object) {
        ManifestVersion content = ManifestVersion.getDefaultInstance();
        try {
            if (object.isPresent()) {
                content = StoredMessages.decodeMessage(key, object.get().body(), ManifestVersion.parser()).toBuilder()
                        .clearPadding()
                        .build();
            }
        } catch (MergepoolException error) {
            LOGGER.warn("The next manifest swap replaces a damaged version record: {}", error.getMessage());
        }
        return new StoredManifestVersion(
                key, content, object.map(StoredObject::etag).orElse(null));
    }

    private static ManifestVersion createContent(Manifest manifest) {
        return ManifestVersion.newBuilder()
                .setVersion(manifest.getVersion())
                .setEpoch(manifest.getEpoch())
                .setOwnerId(manifest.getOwnerId())
                .build();
    }

    boolean matchesManifest(Manifest manifest) {
        return content.equals(createContent(manifest));
    }

    /** Returns whether this record names a later manifest, or another one of the same version. */
    boolean supersedesManifest(Manifest manifest) {
        return content.getVersion() >= manifest.getVersion() && !matchesManifest(manifest);
    }

    /**
     * Returns the record once it has at least the version of {@code manifest}, which must be durable. An absent record stays
     * absent if the store refuses to create it.
     *
     * @param usesReserve whether a new record may take space of a full blob service's reserve
     */
    CompletableFuture<StoredManifestVersion> raiseVersion(RetryingStore store, Manifest manifest, boolean usesReserve) {
        if (content.getVersion() >= manifest.getVersion()) {
            return CompletableFuture.completedFuture(this);
        }
        return writeContent(store, createContent(manifest), usesReserve)
                .thenCompose(outcome -> outcome.map(result ->
                                decodeVersion(key, result.current()).raiseVersion(store, manifest, usesReserve))
                        .orElseGet(() -> CompletableFuture.completedFuture(this)));
    }

    private CompletableFuture<Optional<WriteResult>> writeContent(
            RetryingStore store, ManifestVersion next, boolean usesReserve) {
        return etag == null
                ? store.createUnlessRefused(
                        key,
                        StoredMessages.encodeMessage(
                                key,
                                usesReserve && SafetyRule.FLUSH_CREATES_VERSION_RECORD_IN_FULL_STORE.isEnforced()
                                        ? next
                                        : addPadding(next)),
                        TransferClass.CONTROL)
                : store.writeConditionally(key, StoredMessages.encodeMessage(key, next), etag)
                        .thenApply(Optional::of);
    }
}
