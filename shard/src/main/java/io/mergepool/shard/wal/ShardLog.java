package io.mergepool.shard.wal;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.OwnerAppend;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.write.ShardHeadroom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An owner's view of its shard in the group log: it appends entries in order, and receives all entries in log order. */
@SuppressWarnings("UndefinedEquals") // CompletableFuture compares by identity.
public final class ShardLog {
    /** The shard's state machine. */
    public interface Subscriber {
        /** Receives the committed batches of each slot once. {@link #isOwnEntry} tells which were appended here. */
        void handleBatches(LogPosition position, List<LogEntry> batches);

        /** Follows the {@link #handleBatches} calls of one fetch, whose slots cost less if they are applied together. */
        void applyBatches();

        /** Completes, on any thread, when every received batch of the slots below {@code endSlot} is visible. */
        CompletableFuture<Void> getPublication(long endSlot);

        /** Returns the first slot with a received batch that the manifest does not cover, or Long.MAX_VALUE. */
        long findOldestUnflushedSlot();

        /** Returns the value of {@code FetchPosition.has_interrupted_merges}. */
        boolean hasInterruptedMerges();

        /** Returns nothing while the shard is not served. */
        Optional<ShardHeadroom> findHeadroom();

        /** Returns false if the shard must stay closed. */
        boolean acceptsDirectAppends();
    }

    private record PendingEntry(LogEntry.Builder entry, CompletableFuture<Void> receipt) {}

    private final HostContext context;
    private final GroupLog groupLog;
    private final ShardId id;
    private final Subscriber subscriber;
    private final Consumer<Throwable> damageHandler;
    /** Appended and not yet received, in order. */
    private final Deque<PendingEntry> pendingEntries = new ArrayDeque<>();

    /** With whether each is for a query, and not for a status. */
    private final Map<CompletableFuture<Long>, Boolean> waitingReads = new LinkedHashMap<>();

    /** By the position that they wait for, which is above {@code nextSlot}. */
    private final NavigableMap<Long, CompletableFuture<Void>> positionWaits = new TreeMap<>();

    private StreamFollower follower;
    private long generation;
    private long attachment;
    private long nextSlot;
    private LogContinuity continuity;
    private boolean isDiscontinuous;
    private LogVolume receivedVolume = LogVolume.getDefaultInstance();
    private long lastAppendNumber;

    private long storedAppendNumber;
    private int inFlightAppendCount;
    /** Set from a failed append until one has succeeded with no other in flight. */
    private boolean isResending;

    /** Completes when the leader has stored an entry, which may be long before the replay reaches it. */
    final CompletableFuture<Void> firstAppend = new CompletableFuture<>();

    private boolean isDetached;
    private Runnable unattachedFetchHandler = () -> {};

    // The rows without a grant that have arrived since the last report of the room.
    private long creditedRowCount;
    private long creditedBytes;

    final String tenantName;

    ShardLog(
            HostContext context,
            GroupLog groupLog,
            Manifest manifest,
            Subscriber subscriber,
            Consumer<Throwable> damageHandler) {
        this.damageHandler = damageHandler;
        this.context = context;
        this.groupLog = groupLog;
        this.id = manifest.getShard();
        this.tenantName = manifest.getTenantName();
        this.subscriber = subscriber;
        this.continuity = new LogContinuity(manifest);
        this.follower = groupLog.getFollower(manifest.getLog().getStreamIndex());
    }

    /** Rises with every claim and every change of stream. */
    static long getAttachment(Manifest manifest) {
        return manifest.getEpoch() + manifest.getLog().getGeneration();
    }

    static boolean isControlEntry(LogEntry entry) {
        return entry.getKind() == LogEntry.Kind.OPEN || entry.getKind() == LogEntry.Kind.CLOSE;
    }

    /** Returns whether {@code entry} changes the shard's schema or deletes its partitions. */
    public static boolean isTableEdit(LogEntry entry) {
        return entry.getKind() == LogEntry.Kind.EXTEND_SCHEMA || entry.getKind() == LogEntry.Kind.DROP_PARTITIONS;
    }

    /** Returns whether {@code entry} begins or ends a hold of {@link TombstoneHolds}. */
    public static boolean isTombstoneHold(LogEntry entry) {
        return entry.getKind() == LogEntry.Kind.RETAIN_TOMBSTONES
                || entry.getKind() == LogEntry.Kind.RELEASE_TOMBSTONES;
    }

    ShardId getId() {
        return id;
    }

    long getNextSlot() {
        return nextSlot;
    }

    /** Returns the part of {@code overcommit}, from the answer to the last report, that has not arrived with that answer. */
    Optional<ShardHeadroom.Grant> findUnreceivedRows(LogVolume overcommit) {
        return findHeadroom()
                .filter(_ -> overcommit.getRowCount() > creditedRowCount)
                .map(headroom -> headroom.createGrant(LogVolume.newBuilder()
                        .setRowCount(overcommit.getRowCount() - creditedRowCount)
                        .setExpandedBytes(Math.max(0, overcommit.getExpandedBytes() - creditedBytes))
                        .build()));
    }

    Optional<ShardHeadroom> findHeadroom() {
        return subscriber.findHeadroom();
    }

    boolean hasAttachment(long expectedAttachment) {
        return !isDetached && attachment == expectedAttachment;
    }

    public boolean isOwnEntry(LogEntry entry) {
        return entry.getAttachment() == attachment;
    }

    /**
     * Follows the stream that the durable {@code manifest} names. Completes once earlier owners can append nothing more,
     * and the subscriber has all batches before that point.
     */
    public CompletableFuture<Void> attachShard(Manifest manifest) {
        follower.removeShard(this);
        follower = groupLog.getFollower(manifest.getLog().getStreamIndex());
        follower.addShard(this);
        generation = manifest.getLog().getGeneration();
        attachment = getAttachment(manifest);
        nextSlot = SafetyRule.REPLAY_STARTS_AT_FLUSHED_POSITION.isEnforced()
                ? manifest.getLog().getNextSlot()
                : 0;
        continuity = new LogContinuity(manifest);
        receivedVolume = LogVolume.getDefaultInstance();
        lastAppendNumber = 0;
        inFlightAppendCount = 0;
        isResending = false;
        storedAppendNumber = 0;
        return appendControl(subscriber.acceptsDirectAppends() ? LogEntry.Kind.OPEN : LogEntry.Kind.CLOSE);
    }

    /** Stops following. Entries that were not received may still be logged, and then reach the next owner. */
    public void detachShard(MergepoolException error) {
        isDetached = true;
        follower.removeShard(this);
        Streams.concat(
                        pendingEntries.stream().map(PendingEntry::receipt),
                        waitingReads.keySet().stream(),
                        positionWaits.values().stream())
                .toList()
                .forEach(future -> future.completeExceptionally(error));
    }

    /** Tells the leader what a release has flushed. If the call is lost, the leader reads those slots for the next owner. */
    public void reportFinalPosition() {
        if (attachment != 0) {
            var _ = follower.connection.callLeader(
                    LogRequest.newBuilder().setFetch(LogFetch.newBuilder().addPositions(createPosition(false))));
        }
    }

    /** Makes the leader repeat its demands of this shard at once. */
    public void requestFetch() {
        follower.requestFetch(this);
    }

    public void appendBatch(LogEntry.Builder entry) {
        addEntry(new PendingEntry(entry, new CompletableFuture<>()));
    }

    /** Stops the commit records of this attachment. Completes, on any thread, when all are visible. */
    public CompletableFuture<Void> closeShard() {
        return appendControl(LogEntry.Kind.CLOSE).thenCompose(_ -> subscriber.getPublication(nextSlot));
    }

    /** Returns the cause while the store refuses the writes of this node or of the stream's leader. */
    public Optional<String> findStoreRefusal() {
        return context.store.findRefusal().or(follower::findStoreRefusal);
    }

    private CompletableFuture<Void> appendControl(LogEntry.Kind kind) {
        PendingEntry pending = new PendingEntry(LogEntry.newBuilder().setKind(kind), new CompletableFuture<>());
        addEntry(pending);
        return pending.receipt();
    }

    private void addEntry(PendingEntry pending) {
        if (isDetached) {
            pending.receipt().completeExceptionally(context.createNotOwnerError(id));
        } else {
            if (lastAppendNumber == 0) {
                pending.entry()
                        .setGeneration(generation)
                        .setFlushedSlot(nextSlot)
                        .setFlushedChangeCount(continuity.getFlushedChangeCount());
            }
            pending.entry().setAttachment(attachment).setAppendNumber(++lastAppendNumber);
            pendingEntries.add(pending);
            if (!isResending) {
                sendAppend(List.of(pending.entry().build()));
            }
        }
    }

    /** After a failure, one append at a time repeats the unstored entries until the leader accepts it. */
    void resendEntries() {
        if (isResending && inFlightAppendCount == 0) {
            isResending = sendUnstoredEntries();
        }
    }

    /** Returns false if there are none. */
    private boolean sendUnstoredEntries() {
        List<LogEntry> entries = pendingEntries.stream()
                .filter(pending -> pending.entry().getAppendNumber() > storedAppendNumber)
                .map(pending -> pending.entry().build())
                .toList();
        if (!entries.isEmpty()) {
            sendAppend(entries);
        }
        return !entries.isEmpty();
    }

    private void sendAppend(List<LogEntry> entries) {
        LogEntry lastEntry = entries.getLast();
        inFlightAppendCount++;
        context.handleResult(
                follower.connection.callLeader(LogRequest.newBuilder()
                        .setOwnerAppend(OwnerAppend.newBuilder()
                                .setShard(id)
                                .addAllEntries(entries)
                                .setNextSlot(nextSlot)
                                .setHistoryId(continuity.getHistoryId()))),
                _ -> {
                    if (hasAttachment(lastEntry.getAttachment())) {
                        handleStoredAppend(lastEntry.getAppendNumber());
                    }
                },
                error -> {
                    if (hasAttachment(lastEntry.getAttachment())) {
                        inFlightAppendCount--;
                        isResending = true;
                        handleError(error);
                    }
                });
    }

    private void handleStoredAppend(long appendNumber) {
        inFlightAppendCount--;
        storedAppendNumber = Math.max(storedAppendNumber, appendNumber);
        if (isResending && inFlightAppendCount == 0) {
            isResending = false;
            sendUnstoredEntries();
        }
        follower.requestFetch(this);
        firstAppend.complete(null);
    }

    /** Any error but CORRUPT_DATA is transient, and the call is repeated. */
    void handleError(Throwable error) {
        if (!isDetached && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
            damageHandler.accept(error);
        }
    }

    /** Completes, on any thread, when every write that was acknowledged before this call is visible in {@code shards}. */
    public static CompletableFuture<Void> awaitAcknowledgedWrites(List<ShardLog> shards) {
        return awaitFetch(shards, true);
    }

    /** @param isForQuery if false, an idle leader renews its lease only for this fetch */
    public static CompletableFuture<Void> awaitFetch(List<ShardLog> shards, boolean isForQuery) {
        return HostContext.combineFutures(Streams.zip(
                        shards.stream(),
                        startReads(shards, isForQuery).stream(),
                        (shard, read) -> read.thenCompose(position -> awaitPosition(List.of(shard), position)))
                .toList());
    }

    /** Completes on the event loop with a position of the stream of {@code shards} that includes every write acknowledged before this call. */
    public static CompletableFuture<Long> fetchCommitPosition(List<ShardLog> shards) {
        List<CompletableFuture<Long>> reads = startReads(shards, true);
        return HostContext.combineFutures(reads).thenCompose(_ -> reads.getFirst());
    }

    private static List<CompletableFuture<Long>> startReads(List<ShardLog> shards, boolean isForQuery) {
        List<CompletableFuture<Long>> reads = new ArrayList<>(shards.size());
        for (ShardLog shard : shards) {
            reads.add(new CompletableFuture<>());
            shard.waitingReads.put(reads.getLast(), isForQuery);
            shard.follower.addWaitingShard(shard);
        }
        shards.forEach(shard -> shard.follower.startFetch());
        return reads;
    }

    /** Completes, on any thread, when {@code shards} have published the slots below the commit position {@code position}. */
    public static CompletableFuture<Void> awaitPosition(List<ShardLog> shards, long position) {
        List<CompletableFuture<Void>> publications = new ArrayList<>(shards.size());
        for (ShardLog shard : shards) {
            publications.add(shard.addPositionWait(position));
        }
        shards.forEach(shard -> shard.follower.startFetch());
        return HostContext.combineFutures(publications);
    }

    private CompletableFuture<Void> addPositionWait(long position) {
        if (isDetached) {
            return CompletableFuture.failedFuture(context.createNotOwnerError(id));
        }
        if (position <= nextSlot || SafetyRule.READ_WAITS_FOR_POSITION.isRemoved()) {
            return awaitPublication(position);
        }
        follower.addLaggingShard(this);
        return positionWaits.computeIfAbsent(position, _ -> new CompletableFuture<>());
    }

    private CompletableFuture<Void> awaitPublication(long position) {
        return SafetyRule.READ_WAITS_FOR_PUBLICATION.isEnforced()
                ? subscriber.getPublication(position)
                : CompletableFuture.completedFuture(null);
    }

    boolean hasPositionWait() {
        return !positionWaits.isEmpty();
    }

    /** Call it after {@link #handleSections}. */
    void finishPositionWaits() {
        while (hasPositionWait() && positionWaits.firstKey() <= nextSlot) {
            Map.Entry<Long, CompletableFuture<Void>> wait = positionWaits.pollFirstEntry();
            HostContext.forwardOutcome(awaitPublication(wait.getKey()), wait.getValue());
        }
    }

    List<CompletableFuture<Long>> listWaitingReads() {
        return waitingReads.isEmpty() ? List.of() : List.copyOf(waitingReads.keySet());
    }

    boolean hasWaitingQuery() {
        return waitingReads.containsValue(true);
    }

    /** @param reads began before the fetch that has returned {@code commitPosition} */
    void confirmReads(List<CompletableFuture<Long>> reads, long commitPosition) {
        for (CompletableFuture<Long> read : reads) {
            waitingReads.remove(read);
            read.complete(commitPosition);
        }
    }

    FetchPosition createPosition(boolean includesCredit) {
        FetchPosition.Builder position = FetchPosition.newBuilder()
                .setShard(id)
                .setAttachment(attachment)
                .setNextSlot(nextSlot)
                .setHasInterruptedMerges(subscriber.hasInterruptedMerges())
                .setNeededSlot(
                        SafetyRule.ONLY_FLUSHED_SLOTS_ARE_TRIMMED.isEnforced()
                                ? Math.min(nextSlot, subscriber.findOldestUnflushedSlot())
                                : nextSlot);
        continuity.addToPosition(position);
        if (includesCredit) {
            findHeadroom()
                    .ifPresent(
                            headroom -> headroom.addRoom(follower.credit, position.setReceivedVolume(receivedVolume)));
            creditedRowCount = 0;
            creditedBytes = 0;
        }
        return position.build();
    }

    /** {@code handler} runs whenever the leader answers that it has another attachment of the shard than this one. */
    public void setUnattachedFetchHandler(Runnable handler) {
        unattachedFetchHandler = handler;
    }

    void handleUnattachedFetch() {
        unattachedFetchHandler.run();
    }

    /** Fails the shard, whose position would skip entries of the log. */
    void handleDiscontinuity(String message) {
        isDiscontinuous = true;
        handleError(new MergepoolException(ErrorCode.CORRUPT_DATA, message));
    }

    /** Returns whether a flush would store a position from which the next owner cannot continue either. */
    public boolean isDiscontinuous() {
        return isDiscontinuous;
    }

    /** Returns {@code manifest} with the position {@code flushedSlot}, below which it covers all entries. */
    public Manifest setManifestPosition(Manifest manifest, long flushedSlot) {
        return continuity.setPosition(manifest, flushedSlot);
    }

    /**
     * Returns false, and fails the shard, if {@code sections} do not continue the earlier ones.
     *
     * @param sections all of the shard's from the fetched position up to {@code endSlot}
     */
    boolean handleSections(List<LogSection> sections, long endSlot, long historyId) {
        for (int index = 0; index < sections.size() && !isDiscontinuous; index++) {
            continuity.addSection(sections.get(index)).ifPresent(this::handleDiscontinuity);
        }
        if (isDiscontinuous) {
            return false;
        }
        if (endSlot >= nextSlot) {
            nextSlot = endSlot;
            continuity.setHistoryId(historyId);
        }
        if (sections.isEmpty()) {
            return true;
        }
        List<PendingEntry> receivedEntries = new ArrayList<>();
        for (int index = 0; index < sections.size(); index++) {
            LogSection section = sections.get(index);
            if (section.hasVolume()) {
                receivedVolume = section.getVolume();
            }
            List<LogEntry> batches = new ArrayList<>();
            for (LogEntry entry : section.getEntriesList()) {
                if (isOwnEntry(entry)) {
                    PendingEntry pending = pendingEntries.removeFirst();
                    checkState(
                            pending.entry().getAppendNumber() == entry.getAppendNumber(),
                            "The log has append_number=%s in place of %s",
                            entry.getAppendNumber(),
                            pending.entry().getAppendNumber());
                    receivedEntries.add(pending);
                }
                if (!isControlEntry(entry)) {
                    batches.add(entry);
                }
                if (!entry.getHasGrant()) {
                    creditedRowCount += entry.getRowCount();
                    creditedBytes += entry.getExpandedBytes();
                }
            }
            if (!batches.isEmpty()) {
                long nextSectionSlot =
                        index + 1 < sections.size() ? sections.get(index + 1).getSlot() : endSlot;
                subscriber.handleBatches(createLogPosition(section.getSlot(), nextSectionSlot), batches);
            }
        }
        subscriber.applyBatches();
        receivedEntries.forEach(pending -> pending.receipt().complete(null));
        return true;
    }

    /** Returns the empty range that follows all received slots. */
    public LogPosition getEndPosition() {
        return createLogPosition(nextSlot, nextSlot);
    }

    private LogPosition createLogPosition(long firstSlot, long endSlot) {
        return new LogPosition(firstSlot, endSlot, follower.getByteOffset(), context.loop.getNanoTime());
    }

    /** Returns the age of a delivery as a fraction of the nearest retention limit. Above 1, it must be flushed. */
    public double computeRetentionFraction(LogPosition position, int unflushedShardCount) {
        return follower.computeRetentionFraction(position, unflushedShardCount);
    }
}
