package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.WalObject;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore.WriteResult;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Fences and reads the WALs of revoked nodes of format version 1. One read serves all the shards that are taken over from a node. */
public final class Version1LogRecovery {
    public static final byte[] FENCE = StoredMessages.encodeVersion4Message(WalObject.getDefaultInstance());

    private static final int READ_AHEAD_SLOT_COUNT = 32;
    private static final int MAX_IN_FLIGHT_SLOT_COUNT = 16;
    private static final Duration CACHE_DURATION = Duration.ofSeconds(10);

    private final HostContext context;
    private final Map<String, CompletableFuture<List<WalSection>>> logsByNodeId = new HashMap<>();

    public Version1LogRecovery(HostContext context) {
        this.context = context;
    }

    /** Returns the sections from log_start_slot to the first fence, in order, creating that fence if there is none. */
    public CompletableFuture<List<WalSection>> recoverLog(LeaseRecord revokedLease) {
        String nodeId = revokedLease.getHolderId();
        if (revokedLease.getNode().getLogStartSlot() < 0) {
            return CompletableFuture.failedFuture(new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Lease %s%s was damaged, so the start of its node's log is unknown"
                            .formatted(BucketLayout.getLeasePrefix(context.configuration.groupName()), nodeId)));
        }
        CompletableFuture<List<WalSection>> log = logsByNodeId.get(nodeId);
        if (log == null) {
            Reader reader = new Reader(revokedLease);
            log = reader.result;
            logsByNodeId.put(nodeId, log);
            context.handleResult(
                    log,
                    _ -> context.scheduleTask(CACHE_DURATION, () -> logsByNodeId.remove(nodeId)),
                    error -> logsByNodeId.remove(nodeId));
            reader.readNextSlot();
        }
        return log;
    }

    private final class Reader {
        final CompletableFuture<List<WalSection>> result = new CompletableFuture<>();

        final long startSlot;
        private final List<WalSection> sections = new ArrayList<>();
        private final Deque<CompletableFuture<Optional<StoredObject>>> reads = new ArrayDeque<>();
        private final String prefix;
        private long slot;

        Reader(LeaseRecord lease) {
            prefix = BucketLayout.getLogPrefix(lease.getHolderId());
            startSlot = lease.getNode().getLogStartSlot();
            slot = startSlot;
        }

        void readNextSlot() {
            // The window grows with the log, so that a short log costs few requests.
            while (reads.size() < Math.min(READ_AHEAD_SLOT_COUNT, 2 + 2 * (slot - startSlot))) {
                reads.add(context.store.get(BucketLayout.getSlotKey(prefix, slot + reads.size())));
            }
            String key = BucketLayout.getSlotKey(prefix, slot);
            CompletableFuture<WalObject> content = reads.removeFirst()
                    .thenCompose(
                            object -> object.isPresent() ? CompletableFuture.completedFuture(object) : createFence(key))
                    .thenApply(object -> StoredMessages.decodeMessage(
                            key, object.orElseThrow().body(), WalObject.parser()));
            context.handleResult(content, this::handleSlot, result::completeExceptionally);
        }

        /** Returns the fence, or the owner's object if that arrived first. Fails with CORRUPT_DATA if that object is lost. */
        private CompletableFuture<Optional<StoredObject>> createFence(String key) {
            return context.store
                    .list(prefix)
                    .thenCompose(objects -> hasCommittedSlot(objects)
                            ? context.store
                                    .get(key)
                                    .thenApply(object -> Optional.of(object.orElseThrow(() -> new MergepoolException(
                                            ErrorCode.CORRUPT_DATA, "Log slot " + key + " is missing"))))
                            : context.store.writeConditionally(key, FENCE, null).thenApply(WriteResult::current));
        }

        /** Returns whether one of {@code objects} can only have been sent after the current slot was stored. */
        private boolean hasCommittedSlot(List<ObjectSummary> objects) {
            return objects.stream()
                    .anyMatch(object -> object.sizeBytes() > FENCE.length
                            && BucketLayout.parseSlot(object.key()) >= slot + MAX_IN_FLIGHT_SLOT_COUNT);
        }

        private void handleSlot(WalObject object) {
            if (object.getSectionsCount() == 0) {
                result.complete(sections);
            } else {
                sections.addAll(object.getSectionsList());
                slot++;
                readNextSlot();
            }
        }
    }
}
