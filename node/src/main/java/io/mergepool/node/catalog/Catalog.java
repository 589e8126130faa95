package io.mergepool.node.catalog;

import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.node.membership.Placement;
import io.mergepool.node.membership.ReserveClaims;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.wal.GroupLog;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's copy of its group's catalog object, and compare-and-swap updates of that object. Thread-safe. */
@SuppressWarnings("UndefinedEquals") // CompletableFuture compares by identity.
public final class Catalog implements AutoCloseable {
    private static final int RETAINED_UPDATE_COUNT = 128;

    private record Update(
            BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change, CompletableFuture<CatalogSnapshot> result) {}

    /** @param etag null if the object is absent */
    private record StoredCatalog(
            GroupCatalog message, @Nullable String etag) {}

    private final String groupName;
    private final String key;
    private final EventLoop loop;
    private final RetryingStore store;
    private final List<Consumer<CatalogSnapshot>> changeListeners = new CopyOnWriteArrayList<>();
    private volatile BooleanSupplier isLeaseValid = () -> false;
    private volatile Supplier<CompletableFuture<Void>> writerCheck = () -> CompletableFuture.completedFuture(null);
    private volatile CatalogSnapshot snapshot = CatalogSnapshot.EMPTY;
    private final Set<CompletableFuture<Boolean>> changeWaiters = ConcurrentHashMap.newKeySet();

    // Confined to the event loop.
    private final CatalogVersionRecord versionRecord;
    private boolean isReading;
    private @Nullable CompletableFuture<CatalogSnapshot> nextRead;
    private final UpdateQueue<Update> waitingUpdates = new UpdateQueue<>();
    private boolean isUpdating;

    public Catalog(String groupName, ObjectStore store, EventLoop loop) {
        String prefix =
                Hashing.crc32c().hashString(groupName, StandardCharsets.UTF_8).toString();
        this.groupName = groupName;
        this.key = "%s/catalog/%s".formatted(prefix.substring(0, 4), groupName);
        this.loop = loop;
        this.store = new RetryingStore(store, loop, RandomGenerator.getDefault());
        this.versionRecord = new CatalogVersionRecord(this.store, groupName);
    }

    String getGroupName() {
        return groupName;
    }

    String getKey() {
        return key;
    }

    /** Returns the latest version that this node has seen. */
    public CatalogSnapshot getSnapshot() {
        return snapshot;
    }

    /** Publishes a newer replica of a stream's tenant catalogs in the snapshot. */
    synchronized void setStreamCatalog(int streamIndex, StreamCatalog stream) {
        snapshot = snapshot.replaceStreamCatalog(streamIndex, stream);
    }

    /** Returns the cause while the store is full or denies this node access. */
    public Optional<String> findStoreRefusal() {
        return store.findRefusal();
    }

    /** {@code listener} runs on the event loop for each newer version. */
    public void addChangeListener(Consumer<CatalogSnapshot> listener) {
        changeListeners.add(listener);
    }

    /** Completes with true when this node sees a newer version, or with false after {@code timeout}. */
    public CompletableFuture<Boolean> awaitChange(Duration timeout) {
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        changeWaiters.add(waiter);
        return waiter.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> changeWaiters.remove(waiter));
    }

    /** Ends the waits as a newer version would. A shard can become available without one. */
    public void wakeWaiters() {
        changeWaiters.forEach(waiter -> waiter.complete(true));
    }

    public int getWaiterCount() {
        return changeWaiters.size();
    }

    /** Returns a version that includes every update completed before this call. Concurrent calls share one read. */
    public CompletableFuture<CatalogSnapshot> refreshSnapshot() {
        return runOnLoop(_ -> {
            CompletableFuture<CatalogSnapshot> read = nextRead == null ? new CompletableFuture<>() : nextRead;
            nextRead = read;
            startNextRead();
            return read;
        });
    }

    public CatalogSnapshot readSnapshot() {
        return Futures.awaitResult(refreshSnapshot(), "read the catalog");
    }

    /**
     * Makes each attempt of an update await {@code check} between reading the catalog and swapping it. The swap fails if the
     * catalog has changed since before the check, so a writer that is fenced after it overwrites no later change.
     */
    public void setWriterCheck(Supplier<CompletableFuture<Void>> check) {
        writerCheck = check;
    }

    /** Call once the node's lease exists.  */
    public void enableLookups(BooleanSupplier leaseCheck) {
        var _ = readSnapshot();
        isLeaseValid = leaseCheck;
    }

    /** Throws UNAVAILABLE if the store refuses to renew the lease. Waiting is useless then, because that takes an operator. */
    public void checkStoreAccess() {
        if (findStoreRefusal().isPresent()) {
            checkLease();
        }
    }

    /** Throws UNAVAILABLE without a valid lease, because this node may then have missed the revocation of a token. */
    public void checkLease() {
        if (!isLeaseValid.getAsBoolean()) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The storage node has no valid lease: "
                            + findStoreRefusal().orElse("it is starting, or cannot reach the object store"));
        }
    }

    /** Refreshes the local copy if the stored object's ETag differs, without downloading it otherwise. */
    public CompletableFuture<CatalogSnapshot> pollSnapshot() {
        return runOnLoop(_ -> store.getAttributes(key)
                .thenCompose(attributes ->
                        Objects.equals(attributes.map(stored -> stored.etag()).orElse(null), snapshot.getEtag())
                                ? CompletableFuture.completedFuture(snapshot)
                                : refreshSnapshot()));
    }

    /**
     * Applies {@code change} exactly once to the current catalog, assigns the shards without an owner and stores the result. Once the future
     * is cancelled, no further attempt starts, and the one in flight cannot overwrite a later update.
     *
     * @param change runs on the event loop, once per attempt; an exception from it fails the update
     */
    public CompletableFuture<CatalogSnapshot> updateCatalog(BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change) {
        return updateCatalog(null, change);
    }

    /** @param tenantName the tenant whose statement the update is, which then waits for the updates without one */
    CompletableFuture<CatalogSnapshot> updateCatalog(
            @Nullable String tenantName, BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change) {
        Update update = new Update(change, new CompletableFuture<>());
        loop.execute(() -> {
            waitingUpdates.addUpdate(tenantName, update);
            startNextUpdate();
        });
        return update.result;
    }

    /** Blocks for {@link #updateCatalog}, and cancels it at the timeout. */
    public CatalogSnapshot applyUpdate(
            @Nullable String tenantName, BiConsumer<CatalogSnapshot, GroupCatalog.Builder> change) {
        CompletableFuture<CatalogSnapshot> update = updateCatalog(tenantName, change);
        try {
            return Futures.awaitResult(update, "update the catalog");
        } finally {
            update.cancel(false);
        }
    }

    private void startNextUpdate() {
        while (!isUpdating) {
            Update update = waitingUpdates.pollUpdate();
            if (update == null) {
                return;
            }
            if (!update.result.isDone()) {
                isUpdating = true;
                var _ = refreshSnapshot()
                        .thenCompose(_ -> attemptUpdate(update))
                        .whenCompleteAsync(
                                (updated, error) -> {
                                    isUpdating = false;
                                    if (error == null) {
                                        update.result.complete(updated);
                                    } else {
                                        update.result.completeExceptionally(error);
                                    }
                                    startNextUpdate();
                                },
                                loop);
            }
        }
    }

    private CompletableFuture<CatalogSnapshot> attemptUpdate(Update update) {
        CatalogSnapshot base = snapshot;
        CompletableFuture<Void> check = SafetyRule.CATALOG_SWAP_FOLLOWS_LEASE_CHECK.isEnforced()
                ? writerCheck.get()
                : CompletableFuture.completedFuture(null);
        return check.thenComposeAsync(_ -> swapCatalog(update, base), loop);
    }

    private CompletableFuture<CatalogSnapshot> swapCatalog(Update update, CatalogSnapshot base) {
        if (update.result.isCancelled()) {
            return update.result;
        }
        GroupCatalog.Builder builder = base.getMessage().toBuilder();
        update.change.accept(base, builder);
        Placement.assignOwnerlessShards(builder);
        ReserveClaims.clearObsoleteClaims(builder);
        if (builder.build().equals(base.getMessage())) {
            return CompletableFuture.completedFuture(base);
        }
        long updateId = ThreadLocalRandom.current().nextLong();
        List<Long> updateIds = base.getMessage().getUpdateIdsList();
        GroupCatalog updated = builder.setVersion(base.getMessage().getVersion() + 1)
                .clearUpdateIds()
                .addAllUpdateIds(
                        updateIds.subList(Math.max(0, updateIds.size() + 1 - RETAINED_UPDATE_COUNT), updateIds.size()))
                .addUpdateIds(updateId)
                .build();
        return store.writeConditionally(key, StoredMessages.encodeMessage(key, updated), base.getEtag())
                .thenCompose(result -> {
                    StoredCatalog stored = decodeCatalog(result.current());
                    return result.isApplied()
                            ? acceptCatalog(stored, base)
                            : checkRecordedVersion(stored)
                                    .thenCompose(checked -> acceptCatalog(checked, base))
                                    .thenCompose(current -> resolveConflict(update, updated, current));
                });
    }

    private CompletableFuture<CatalogSnapshot> resolveConflict(
            Update update, GroupCatalog written, CatalogSnapshot current) {
        if (current.getMessage()
                .getUpdateIdsList()
                .contains(written.getUpdateIdsList().getLast())) {
            return CompletableFuture.completedFuture(current);
        }
        if (current.getMessage().getVersion() - written.getVersion() >= RETAINED_UPDATE_COUNT) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The outcome of the catalog update to version %d is unknown".formatted(written.getVersion()));
        }
        return attemptUpdate(update);
    }

    private void startNextRead() {
        CompletableFuture<CatalogSnapshot> read = nextRead;
        if (isReading || read == null) {
            return;
        }
        isReading = true;
        nextRead = null;
        CatalogSnapshot known = snapshot;
        var _ = readObject()
                .thenCompose(object -> checkRecordedVersion(decodeCatalog(object)))
                .thenCompose(stored -> acceptCatalog(stored, known))
                .whenComplete((current, error) -> {
                    isReading = false;
                    if (error == null) {
                        read.complete(current);
                    } else {
                        read.completeExceptionally(error);
                    }
                    startNextRead();
                });
    }

    /** Returns empty for a new group. Fails with CORRUPT_DATA if the object is absent although the group has a log. */
    private CompletableFuture<Optional<StoredObject>> readObject() {
        return store.get(key)
                .thenCompose(object -> object.isPresent()
                        ? CompletableFuture.completedFuture(object)
                        : hasLogObjects()
                                .thenCompose(hasLog ->
                                        hasLog ? readRequiredObject() : CompletableFuture.completedFuture(object)));
    }

    /** A stream is created only for a shard of a stored catalog. A lease, in contrast, precedes the first catalog. */
    private CompletableFuture<Boolean> hasLogObjects() {
        return Futures.collectResults(IntStream.range(0, GroupLog.MAX_STREAM_COUNT)
                        .mapToObj(streamIndex -> store.list(BucketLayout.getStreamPrefix(groupName, streamIndex)))
                        .toList())
                .thenApply(listings -> listings.stream().anyMatch(objects -> !objects.isEmpty()));
    }

    /** Reads after the listing, because another node may have created the catalog and the log since the first read. */
    private CompletableFuture<Optional<StoredObject>> readRequiredObject() {
        return store.get(key).thenApply(object -> {
            if (object.isEmpty()) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "Catalog %s is missing, although group %s has a log. Restore that object"
                                .formatted(key, groupName));
            }
            return object;
        });
    }

    private StoredCatalog decodeCatalog(Optional<StoredObject> object) {
        return object.map(stored -> new StoredCatalog(
                        stored.etag().equals(snapshot.getEtag())
                                ? snapshot.getMessage()
                                : StoredMessages.decodeMessage(key, stored.body(), GroupCatalog.parser()),
                        stored.etag()))
                .orElseGet(() -> new StoredCatalog(GroupCatalog.getDefaultInstance(), null));
    }

    /** Returns {@code stored} or a later catalog. Fails with CORRUPT_DATA if the object is older than its version record. */
    private CompletableFuture<StoredCatalog> checkRecordedVersion(StoredCatalog stored) {
        if (stored.etag != null && stored.etag.equals(snapshot.getEtag())) {
            return CompletableFuture.completedFuture(stored);
        }
        return versionRecord.readVersion(stored.message.getVersion()).thenCompose(recordedVersion -> {
            if (recordedVersion <= stored.message.getVersion()) {
                return CompletableFuture.completedFuture(stored);
            }
            // The record may reflect an update that followed the first read.
            return store.get(key).thenApply(object -> {
                StoredCatalog current = decodeCatalog(object);
                if (current.message.getVersion() < recordedVersion) {
                    throw new MergepoolException(
                            ErrorCode.CORRUPT_DATA,
                            "Catalog %s is missing or was rolled back. Restore version %d or later of that object, as %s requires: stored_version=%d"
                                    .formatted(
                                            key,
                                            recordedVersion,
                                            versionRecord.getKey(),
                                            current.message.getVersion()));
                }
                return current;
            });
        });
    }

    /**
     * Makes a newer catalog visible once its version is recorded, which its writer may have failed to do. Fails with
     * CORRUPT_DATA if the stored catalog was removed or rolled back.
     *
     * @param known the snapshot from before the request that returned {@code stored}
     */
    private CompletableFuture<CatalogSnapshot> acceptCatalog(StoredCatalog stored, CatalogSnapshot known) {
        if (Objects.equals(stored.etag, snapshot.getEtag())) {
            return CompletableFuture.completedFuture(snapshot);
        }
        GroupCatalog message = stored.message;
        if (message.getVersion() <= known.getMessage().getVersion() && !message.equals(known.getMessage())) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Catalog %s is missing or was rolled back. Restore version %d or later of that object: stored_version=%d"
                            .formatted(key, known.getMessage().getVersion(), message.getVersion()));
        }
        return versionRecord.raiseVersion(message.getVersion()).thenApply(_ -> updateSnapshot(stored));
    }

    private CatalogSnapshot updateSnapshot(StoredCatalog stored) {
        boolean isNewer = stored.message.getVersion() > snapshot.getMessage().getVersion();
        // A restored object has the same content, but the store may have given it another ETag.
        if (stored.etag != null
                && !stored.etag.equals(snapshot.getEtag())
                && (isNewer || stored.message.equals(snapshot.getMessage()))) {
            synchronized (this) {
                snapshot = snapshot.replaceGroupCatalog(stored.message, stored.etag);
            }
        }
        if (isNewer) {
            changeListeners.forEach(listener -> listener.accept(snapshot));
            wakeWaiters();
        }
        return snapshot;
    }

    private <T> CompletableFuture<T> runOnLoop(Function<@Nullable Void, CompletableFuture<T>> operation) {
        return CompletableFuture.<Void>completedFuture(null).thenComposeAsync(operation, loop);
    }

    @Override
    public void close() {
        store.close();
    }
}
