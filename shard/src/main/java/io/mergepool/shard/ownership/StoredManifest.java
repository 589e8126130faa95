package io.mergepool.shard.ownership;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardLogState;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A manifest, the ETag under which it is stored, and the shard's version record as it was last read or written. */
public record StoredManifest(Manifest manifest, String etag, StoredManifestVersion version) {
    private record ManifestObject(Manifest manifest, String etag) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(StoredManifest.class);

    /** The shards of a table share one copy of its schema. */
    private static final Interner<SchemaMessage> SCHEMAS = Interners.newWeakInterner();

    /** Does not detect a manifest that has been rolled back. Fails with UNAVAILABLE if it is unreadable. */
    public static CompletableFuture<Optional<Manifest>> readManifest(RetryingStore store, ShardId shard) {
        return readObject(store, shard).thenApply(result -> result.map(ManifestObject::manifest));
    }

    /** Reads the manifest and the version record. See {@link #isRolledBack}. Fails with UNAVAILABLE if either is unreadable. */
    static CompletableFuture<Optional<StoredManifest>> readWithVersion(RetryingStore store, ShardId shard) {
        return readWithVersion(
                () -> readObject(store, shard), expected -> StoredManifestVersion.readVersion(store, shard, expected));
    }

    /**
     * Like {@link #readWithVersion}, but damage is no error. A damaged or unreadable manifest is returned as one of version 0, which
     * counts as rolled back.
     */
    static CompletableFuture<Optional<StoredManifest>> readForDrop(RetryingStore store, ShardId shard) {
        return readWithVersion(
                () -> store.getUnlessUnreadable(BucketLayout.getManifestKey(shard))
                        .thenApply(result -> result.map(
                                object -> new ManifestObject(decodeOrDefault(shard, object), object.etag()))),
                expected -> StoredManifestVersion.readVersionOrDefault(store, shard, expected));
    }

    private static Manifest decodeOrDefault(ShardId shard, StoredObject object) {
        try {
            return decodeManifest(BucketLayout.getManifestKey(shard), object);
        } catch (MergepoolException error) {
            LOGGER.warn("The drop replaces a damaged or unreadable manifest: {}", error.getMessage());
            return Manifest.newBuilder().setShard(shard).build();
        }
    }

    private static CompletableFuture<Optional<StoredManifest>> readWithVersion(
            Supplier<CompletableFuture<Optional<ManifestObject>>> manifestReader,
            Function<Supplier<Optional<Manifest>>, CompletableFuture<StoredManifestVersion>> versionReader) {
        CompletableFuture<Optional<ManifestObject>> firstRead = manifestReader.get();
        CompletableFuture<StoredManifestVersion> version =
                versionReader.apply(() -> firstRead.state() == Future.State.SUCCESS
                        ? firstRead.resultNow().map(ManifestObject::manifest)
                        : Optional.empty());
        // The first read of the manifest may precede a swap that the version record reflects.
        return combineReads(firstRead, version)
                .thenCompose(
                        stored -> stored.filter(StoredManifest::isRolledBack).isPresent()
                                        && SafetyRule.ROLLBACK_IS_CONFIRMED_BY_SECOND_READ.isEnforced()
                                ? combineReads(manifestReader.get(), version)
                                : CompletableFuture.completedFuture(stored));
    }

    private static CompletableFuture<Optional<ManifestObject>> readObject(RetryingStore store, ShardId shard) {
        String key = BucketLayout.getManifestKey(shard);
        return store.getUnlessUnreadable(key).thenApply(result -> {
            store.checkReadable(key, result);
            return result.map(object -> new ManifestObject(decodeManifest(key, object), object.etag()));
        });
    }

    private static CompletableFuture<Optional<StoredManifest>> combineReads(
            CompletableFuture<Optional<ManifestObject>> manifestRead,
            CompletableFuture<StoredManifestVersion> versionRead) {
        return manifestRead.thenCombine(
                versionRead,
                (result, version) ->
                        result.map(object -> new StoredManifest(object.manifest(), object.etag(), version)));
    }

    /** Returns the manifest if it is dropped, or once {@link StoredManifestVersion#raiseVersion} has ended for it. Its writer may have crashed before that. */
    public static CompletableFuture<Optional<Manifest>> readRecordedManifest(RetryingStore store, ShardId shard) {
        return readWithVersion(store, shard)
                .thenCompose(
                        result -> result.filter(stored -> !stored.manifest().getIsDropped()
                                        && SafetyRule.LEADER_RECORDS_MANIFEST_VERSION.isEnforced())
                                .map(stored -> stored.recordVersion(store, false))
                                .orElseGet(() -> CompletableFuture.completedFuture(result)))
                .thenApply(result -> result.map(StoredManifest::manifest))
                // A drop does not replace the unreadable record of a missing manifest.
                .exceptionallyCompose(error -> readManifest(store, shard)
                        .thenCompose(
                                result -> result.filter(Manifest::getIsDropped).isPresent()
                                        ? CompletableFuture.completedFuture(result)
                                        : CompletableFuture.failedFuture(error)));
    }

    private static Manifest decodeManifest(String key, StoredObject object) {
        Manifest manifest = StoredMessages.decodeMessage(key, object.body(), Manifest.parser());
        // The envelope of an earlier format version does not name its key.
        if (!BucketLayout.getManifestKey(manifest.getShard()).equals(key)) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Object %s holds the manifest of shard %s"
                            .formatted(key, BucketLayout.formatShard(manifest.getShard())));
        }
        validateManifest(manifest);
        return manifest.hasSchema()
                ? manifest.toBuilder()
                        .setSchema(SCHEMAS.intern(manifest.getSchema()))
                        .build()
                : manifest;
    }

    /** A drop is final, and may replace a missing or earlier manifest. */
    boolean isRolledBack() {
        return !manifest.getIsDropped() && (manifest.getVersion() == 0 || version.supersedesManifest(manifest));
    }

    /** Does nothing if the shard already has a manifest. Fails with UNAVAILABLE on a full store, and takes nothing of its reserve. */
    public static CompletableFuture<Void> createManifest(RetryingStore store, Manifest manifest) {
        String key = BucketLayout.getManifestKey(manifest.getShard());
        byte[] body = StoredMessages.encodeMessage(
                key, manifest.toBuilder().setVersion(1).setLogChangeCount(0).build());
        return store.createUnlessRefused(key, body, TransferClass.CRITICAL).thenAccept(result -> {
            if (result.isEmpty()) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "The object store is full or denies access, and has refused the manifest of a new shard");
            }
        });
    }

    /**
     * Replaces this manifest with {@code content} under the next version, and then records that version. The result is empty on
     * a conflict, or if another writer has recorded a later version meanwhile.
     */
    CompletableFuture<Optional<StoredManifest>> swapManifest(RetryingStore store, Manifest content) {
        Manifest next = content.toBuilder()
                .setVersion(manifest.getVersion() + 1)
                .setPreviousVersionRecord(version.content())
                .build();
        validateManifest(next);
        return writeManifest(store, next, etag);
    }

    private CompletableFuture<Optional<StoredManifest>> writeManifest(
            RetryingStore store, Manifest next, @Nullable String expectedEtag) {
        String key = BucketLayout.getManifestKey(next.getShard());
        return store.writeConditionally(key, StoredMessages.encodeMessage(key, next), expectedEtag)
                .thenCompose(result -> result.isApplied()
                        ? new StoredManifest(
                                        next, result.current().orElseThrow().etag(), version)
                                .recordVersion(store, changesRows(next))
                        : SafetyRule.MANIFEST_SWAP_IS_CONDITIONAL.isEnforced()
                                ? replaceIfRolledBack(store, next, result.current())
                                : writeManifest(
                                        store,
                                        next,
                                        result.current().orElseThrow().etag()));
    }

    /** If the version record still names this manifest, an earlier, damaged or missing one is a fault of the store, which {@code next} repairs. */
    private CompletableFuture<Optional<StoredManifest>> replaceIfRolledBack(
            RetryingStore store, Manifest next, Optional<StoredObject> current) {
        String key = BucketLayout.getManifestKey(next.getShard());
        if (current.filter(object -> isSuccessor(key, object)).isPresent()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return StoredManifestVersion.readVersionOrDefault(store, next.getShard(), () -> Optional.of(manifest))
                .thenCompose(recorded -> {
                    if (!recorded.matchesManifest(manifest)
                            || SafetyRule.OWNER_REPLACES_ROLLED_BACK_MANIFEST.isRemoved()) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    LOGGER.warn(
                            "Replacing manifest {}, which is missing, damaged or older than version={}",
                            key,
                            manifest.getVersion());
                    return writeManifest(
                            store, next, current.map(StoredObject::etag).orElse(null));
                });
    }

    /** An intact object that cannot be decoded may be a manifest of a later format version. */
    private boolean isSuccessor(String key, StoredObject object) {
        try {
            Manifest other = decodeManifest(key, object);
            return other.getIsDropped() || other.getVersion() > manifest.getVersion();
        } catch (MergepoolException _) {
            return !StoredMessages.isDamaged(key, object.body());
        }
    }

    /** A rollback of such a swap would lose or revive rows. One that only changes the owner is worth no space of a full store. */
    private boolean changesRows(Manifest next) {
        return !next.getIsDropped()
                && (next.getFlushedSequence() > manifest.getFlushedSequence()
                        || next.getFilesCount() < manifest.getFilesCount());
    }

    private CompletableFuture<Optional<StoredManifest>> recordVersion(RetryingStore store, boolean usesReserve) {
        CompletableFuture<StoredManifestVersion> update = version.raiseVersion(store, manifest, usesReserve);
        return (SafetyRule.SWAP_WAITS_FOR_VERSION_RECORD.isEnforced()
                        ? update
                        : CompletableFuture.completedFuture(version))
                .thenApply(recorded -> Optional.of(new StoredManifest(manifest, etag, recorded))
                        .filter(_ -> !recorded.supersedesManifest(manifest)
                                || SafetyRule.CLAIM_REFUSES_ROLLED_BACK_MANIFEST.isRemoved()));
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
                    .clearBulk()
                    .clearLedger()
                    .clearProducers()
                    .clearExpiredProducerHashes();
        }
        return result.build();
    }

    /** {@code manifest} must cover every entry that the shard has in its previous stream, if any. */
    static Manifest joinStream(Manifest manifest, int streamIndex) {
        Manifest.Builder result = manifest.toBuilder();
        return (manifest.hasLog() ? result.clearLogChangeCount() : result)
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
