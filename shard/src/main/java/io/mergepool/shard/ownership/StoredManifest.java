package io.mergepool.shard.ownership;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardLogState;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A manifest and the ETag under which it is stored. */
public record StoredManifest(Manifest manifest, String etag) {
    /** The shards of a table share one copy of its schema. */
    private static final Interner<SchemaMessage> SCHEMAS = Interners.newWeakInterner();

    public static CompletableFuture<Optional<StoredManifest>> readManifest(RetryingStore store, ShardId shard) {
        String key = BucketLayout.getManifestKey(shard);
        return store.get(key)
                .thenApply(result -> result.map(object -> {
                    Manifest manifest = StoredMessages.decodeMessage(key, object.body(), Manifest.parser());
                    validateManifest(manifest);
                    return new StoredManifest(
                            manifest.hasSchema()
                                    ? manifest.toBuilder()
                                            .setSchema(SCHEMAS.intern(manifest.getSchema()))
                                            .build()
                                    : manifest,
                            object.etag());
                }));
    }

    /** Does nothing if the shard already has a manifest. */
    public static CompletableFuture<Void> createManifest(RetryingStore store, Manifest manifest) {
        byte[] body =
                StoredMessages.encodeMessage(manifest.toBuilder().setVersion(1).build());
        return store.writeConditionally(BucketLayout.getManifestKey(manifest.getShard()), body, null)
                .thenAccept(_ -> {});
    }

    /** Replaces this manifest with {@code content} under the next version. The result is empty on a conflict. */
    CompletableFuture<Optional<StoredManifest>> swapManifest(RetryingStore store, Manifest content) {
        Manifest next =
                content.toBuilder().setVersion(manifest.getVersion() + 1).build();
        validateManifest(next);
        return store.writeConditionally(
                        BucketLayout.getManifestKey(next.getShard()), StoredMessages.encodeMessage(next), etag)
                .thenApply(result -> result.current()
                        .filter(_ -> result.isApplied())
                        .map(object -> new StoredManifest(next, object.etag())));
    }

    /** Returns {@code manifest} with a delta file that continues its sequences. */
    public static Manifest addDeltaFile(Manifest manifest, FileMetadata file) {
        checkState(
                file.getMinSequence() == manifest.getFlushedSequence() + 1,
                "Delta file %s starts at sequence %s, but flushed_sequence is %s",
                file.getName(),
                file.getMinSequence(),
                manifest.getFlushedSequence());
        return manifest.toBuilder()
                .addFiles(file)
                .setFlushedSequence(file.getMaxSequence())
                .build();
    }

    static Manifest removeOwner(Manifest manifest, boolean isDropped) {
        Manifest.Builder result = manifest.toBuilder().clearOwnerId().clearOwnerName();
        if (isDropped) {
            result.setIsDropped(true)
                    .clearSchema()
                    .clearFiles()
                    .clearVisibility()
                    .clearLedger()
                    .clearProducers()
                    .clearExpiredProducerHashes();
        }
        return result.build();
    }

    public static Manifest setNextSlot(Manifest manifest, long nextSlot) {
        return manifest.toBuilder()
                .setLog(manifest.getLog().toBuilder().setNextSlot(nextSlot))
                .build();
    }

    /** {@code manifest} must cover every entry that the shard has in its previous stream, if any. */
    static Manifest joinStream(Manifest manifest, int streamIndex) {
        return manifest.toBuilder()
                .setLog(ShardLogState.newBuilder()
                        .setStreamIndex(streamIndex)
                        .setGeneration(manifest.getLog().getGeneration() + 1))
                .build();
    }

    /** Returns the text that identifies a shard in logs and error messages. */
    public static String describeShard(Manifest manifest) {
        return "tenant=%s table=%s shard=%s epoch=%d"
                .formatted(
                        manifest.getTenantName(),
                        manifest.getTableName(),
                        BucketLayout.formatShard(manifest.getShard()),
                        manifest.getEpoch());
    }

    private static void validateManifest(Manifest manifest) {
        Set<String> names = new HashSet<>();
        for (FileMetadata file : Iterables.concat(manifest.getFilesList(), List.of(manifest.getVisibility()))) {
            if (!names.add(file.getName()) || file.getMaxSequence() > manifest.getFlushedSequence()) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "File %s is repeated or exceeds flushed_sequence=%d in the manifest of %s"
                                .formatted(file.getName(), manifest.getFlushedSequence(), describeShard(manifest)));
            }
        }
    }
}
