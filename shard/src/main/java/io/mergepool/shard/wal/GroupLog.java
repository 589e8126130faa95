package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.ownership.LeaseStamper;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.ownership.SenderFence;
import io.mergepool.shard.write.NodeCredit;
import io.mergepool.shard.write.ShardHeadroom;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A node's part in its group's log streams, as a writer, a follower and a leader; see docs/internals/commit-log.md. */
public final class GroupLog implements TenantCatalogs {
    public static final int MAX_STREAM_COUNT = 16;
    public static final int NODES_PER_STREAM = 8;

    private static final int FIRST_VERSION_WITH_CATALOGS = 4;

    private static final int TICK_DELAY_SAMPLE_COUNT = 20;

    private static final ShardLog.Subscriber DISCARDING_SUBSCRIBER = new ShardLog.Subscriber() {
        @Override
        public void handleBatches(LogPosition position, List<LogEntry> batches) {}

        @Override
        public void applyBatches() {}

        @Override
        public CompletableFuture<Void> getPublication(long endSlot) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public long findOldestUnflushedSlot() {
            return 0;
        }

        @Override
        public boolean hasInterruptedMerges() {
            return false;
        }

        @Override
        public Optional<ShardHeadroom> findHeadroom() {
            return Optional.empty();
        }

        @Override
        public boolean acceptsDirectAppends() {
            return false;
        }
    };

    private final HostContext context;
    private final NodeCredit credit;
    private final StreamLeaders leaders;
    private final OwnerUploadMonitor uploadMonitor;
    private final PriorityRenewals priorityRenewals;
    private final Map<Integer, StreamFollower> followersByStream = new ConcurrentSkipListMap<>();
    private final List<IntConsumer> catalogListeners = new CopyOnWriteArrayList<>();
    private volatile boolean isIsolated;
    private long tickDelayMicros;

    public GroupLog(
            HostContext context,
            Supplier<List<NodeMember>> members,
            SenderFence senderFence,
            LeaseStamper leaseStamper,
            NodeCredit credit) {
        this.context = context;
        this.credit = credit;
        this.leaders = new StreamLeaders(
                context,
                members,
                senderFence,
                leaseStamper,
                new LogPeers(context, this::handleRequest),
                this::fetchDemands);
        this.priorityRenewals = new PriorityRenewals(context);
        this.uploadMonitor = new OwnerUploadMonitor(context, leaders.uploadProbes);
        var _ = context.termination.thenRun(
                () -> followersByStream.values().forEach(follower -> follower.connection.failCalls()));
    }

    /** Returns the value of {@code NodeStatus.has_slow_uploads}. */
    public boolean hasSlowUploads() {
        return uploadMonitor.hasSlowUploads();
    }

    public boolean isIsolated() {
        return isIsolated;
    }

    /** For one thread at a time. */
    public void setIsolated(boolean newIsIsolated) {
        if (isIsolated != newIsIsolated) {
            isIsolated = newIsIsolated;
            leaders.setIsolated(newIsIsolated);
        }
    }

    /** Thread-safe. */
    public void setIsolatedMembers(Set<String> nodeIds) {
        leaders.setIsolatedMembers(nodeIds);
    }

    /** Thread-safe. */
    StreamFollower getFollower(int streamIndex) {
        return followersByStream.computeIfAbsent(
                streamIndex,
                _ -> new StreamFollower(
                        context,
                        leaders,
                        streamIndex,
                        credit.createStreamCredit(),
                        () -> catalogListeners.forEach(listener -> listener.accept(streamIndex))));
    }

    /** @param damageHandler receives CORRUPT_DATA if an object of the log that the shard needs is missing or damaged */
    public ShardLog createShardLog(
            Manifest claimed, ShardLog.Subscriber subscriber, Consumer<Throwable> damageHandler) {
        return new ShardLog(context, this, claimed, subscriber, damageHandler);
    }

    /**
     * Completes once the log accepts no more writes to a shard that this node has claimed in order to drop it. A damaged or unreadable log
     * does not prevent the drop. Fails with NOT_OWNER once this node is isolated.
     */
    public CompletableFuture<Void> closeForDrop(Manifest claimed) {
        CompletableFuture<Void> closing = new CompletableFuture<>();
        ShardLog log = createShardLog(claimed, DISCARDING_SUBSCRIBER, _ -> closing.complete(null));
        HostContext.forwardOutcome(log.attachShard(claimed), closing);
        HostContext.forwardOutcome(log.firstAppend, closing);
        failWhenIsolated(closing, claimed.getShard());
        return closing.whenComplete((_, _) -> log.detachShard(context.createNotOwnerError(claimed.getShard())));
    }

    private void failWhenIsolated(CompletableFuture<Void> closing, ShardId shard) {
        context.scheduleTask(context.configuration.tickInterval(), () -> {
            if (isIsolated) {
                closing.completeExceptionally(context.createNotOwnerError(shard));
            } else if (!closing.isDone()) {
                failWhenIsolated(closing, shard);
            }
        });
    }

    /** See {@link io.mergepool.shard.ShardHost#commitRecord}. Thread-safe. */
    public CompletableFuture<CommitOutcome> commitRecord(
            int streamIndex, CommitRequest request, CommitSender.RetryCheck retryCheck) {
        CatalogReplica catalog = getFollower(streamIndex).catalog;
        LeaderConnection connection = getFollower(streamIndex).connection;
        CompletableFuture<LogResponse> response = new CommitSender(
                        context,
                        connection,
                        LogRequest.newBuilder().setCommit(request).build(),
                        retryCheck,
                        () -> catalog.confirmRepeat(request))
                .sendRequest();
        if (request.getReadSet().getStatementId() != 0) {
            response = response.whenComplete((_, error) -> priorityRenewals.handleResult(request, error, connection));
        }
        return response.exceptionallyCompose(error -> catalog.updateAfterRefusal(request, error))
                .thenCompose(catalog::awaitVersion)
                .thenApply(LogResponse::getOutcome);
    }

    @Override
    public StreamCatalog getCatalog(int streamIndex) {
        return getFollower(streamIndex).catalog.getCatalog();
    }

    @Override
    public CompletableFuture<StreamCatalog> readCatalog(int streamIndex) {
        return getFollower(streamIndex).catalog.readCatalog();
    }

    @Override
    public CompletableFuture<Boolean> mayHaveCatalog(int streamIndex) {
        String prefix = BucketLayout.getStreamPrefix(context.configuration.groupName(), streamIndex);
        String key = StoredStream.getRecordKey(prefix);
        return CompletableFuture.completedFuture(key)
                .thenComposeAsync(context.store::get, context.loop)
                .thenCompose(record -> record.isEmpty()
                        ? StoredStream.listObjects(context.store, prefix).thenApply(slots -> !slots.isEmpty())
                        : CompletableFuture.completedFuture(
                                StoredMessages.isDamaged(key, record.get().body())
                                        || record.get().body()[0] >= FIRST_VERSION_WITH_CATALOGS));
    }

    @Override
    public void addChangeListener(IntConsumer listener) {
        catalogListeners.add(listener);
    }

    /** See {@link io.mergepool.shard.ShardHost#queryIndex}. Thread-safe. */
    public CompletableFuture<Long> queryIndex(int streamIndex, IndexQuery query) {
        return new CommitSender(
                        context,
                        getFollower(streamIndex).connection,
                        LogRequest.newBuilder().setIndexQuery(query).build(),
                        _ -> {})
                .sendRequest()
                .thenApply(LogResponse::getIndexValue);
    }

    /** Thread-safe. */
    public CompletableFuture<Long> readCommitPosition(int streamIndex) {
        return getFollower(streamIndex).positionReader.readPosition();
    }

    /** Thread-safe. */
    public CompletableFuture<LogResponse> handleRequest(LogRequest request) {
        if (request.hasDemandNotification()) {
            fetchDemands(request.getStreamIndex());
            return CompletableFuture.completedFuture(LogResponse.getDefaultInstance());
        }
        if (request.hasUploadProbeBytes()) {
            return leaders.uploadProbes.handleRequest(request);
        }
        if (request.hasLeaderHandover()) {
            return CompletableFuture.completedFuture(request).thenComposeAsync(leaders::acceptHandover, context.loop);
        }
        if (request.hasWitnessedTerm() || request.hasWitnessQuery()) {
            return CompletableFuture.completedFuture(leaders.witness.handleRequest(request));
        }
        if (request.hasForwardedSections()) {
            return CompletableFuture.supplyAsync(
                    () -> {
                        getFollower(request.getStreamIndex()).addForwardedSections(request.getForwardedSections());
                        return LogResponse.getDefaultInstance();
                    },
                    context.loop::executeUnordered);
        }
        if (request.hasPositionQuery()) {
            return CompletableFuture.supplyAsync(
                    () -> LogResponse.newBuilder()
                            .setPositionReport(
                                    getFollower(request.getStreamIndex()).createPositionReport())
                            .build(),
                    context.loop);
        }
        return leaders.handleRequest(request);
    }

    private void fetchDemands(int streamIndex) {
        context.executeOnLoop(() -> getFollower(streamIndex).fetchDemands());
    }

    /** Fails with CORRUPT_DATA if a stream has slots that are newer than its record, as after a restore over a later state. */
    public CompletableFuture<Void> checkStreams() {
        return HostContext.combineFutures(IntStream.range(0, MAX_STREAM_COUNT)
                .mapToObj(streamIndex -> BucketLayout.getStreamPrefix(context.configuration.groupName(), streamIndex))
                .map(this::checkStream)
                .toList());
    }

    /** A missing or damaged record fails only the shards of its stream. */
    private CompletableFuture<?> checkStream(String prefix) {
        return StoredStream.readRecord(context.store, prefix)
                .handle((stream, error) -> error == null && stream.hasRecord())
                .thenCompose(hasRecord -> hasRecord && SafetyRule.NODE_CHECKS_STREAM_RECORDS_AT_START.isEnforced()
                        ? StoredStream.readCheckedStream(context.store, prefix)
                        : CompletableFuture.completedFuture(null));
    }

    /** Makes sure that every stream has a leader. One whose last shard has left would otherwise never be trimmed. */
    public void checkLeaders() {
        for (int streamIndex = 0; streamIndex < MAX_STREAM_COUNT; streamIndex++) {
            checkLeader(streamIndex);
        }
    }

    private void checkLeader(int streamIndex) {
        context.handleResult(
                StoredStream.readRecord(
                                context.store,
                                BucketLayout.getStreamPrefix(context.configuration.groupName(), streamIndex))
                        .handle((stream, error) -> error == null && stream.hasRecord()),
                hasRecord -> {
                    if (hasRecord) {
                        getFollower(streamIndex).connection.checkLeader();
                    }
                });
    }

    /** Returns an upper bound on the rows that leaders have acknowledged for this node's shards, and that it has yet to fetch. */
    public long computeMaxUnfetchedRowCount() {
        return followersByStream.values().stream()
                .mapToLong(StreamFollower::computeMaxUnfetchedRowCount)
                .sum();
    }

    /** Replaces the rooms that the leaders hold, without waiting for the next periodic fetch. */
    public void reportRooms() {
        followersByStream.values().forEach(StreamFollower::reportRooms);
    }

    /** Returns whether a stream with a shard of this node has answered no fetch for {@code duration}. */
    public boolean hasSilentLeader(Duration duration) {
        return followersByStream.values().stream().anyMatch(follower -> follower.isLeaderSilent(duration));
    }

    public CompletableFuture<Void> resignStreams() {
        return context.continueOnLoop(leaders.resignStreams());
    }

    public void tickPeriodically() {
        followersByStream.values().forEach(follower -> follower.handleTick(tickDelayMicros));
        uploadMonitor.handleTick();
        Duration interval = context.configuration.log().getTickInterval();
        long dueNanos = context.loop.getNanoTime() + interval.toNanos();
        context.scheduleTask(interval, () -> {
            long delayMicros = Math.clamp(context.loop.getNanoTime() - dueNanos, 0, interval.toNanos()) / 1000;
            tickDelayMicros += (delayMicros - tickDelayMicros) / TICK_DELAY_SAMPLE_COUNT;
            tickPeriodically();
        });
    }
}
