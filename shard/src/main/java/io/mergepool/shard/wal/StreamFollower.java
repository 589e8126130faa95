package io.mergepool.shard.wal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.ForwardedSections;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.PositionOvercommit;
import io.mergepool.protocol.PositionReport;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.write.NodeCredit;
import io.mergepool.shard.write.ShardHeadroom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Fetches one stream's sections for the shards of this node, one request at a time. It fetches for all shards
 * periodically, which lets them apply large batches, and at once for a shard on which a read or a write waits.
 */
final class StreamFollower {
    private record ShardFetch(ShardLog shard, FetchPosition position, List<CompletableFuture<Long>> reads) {}

    private static final int BUSY_FETCHES_PER_TICK = 4;

    final LeaderConnection connection;
    final CommitPositionReader positionReader;
    final CatalogReplica catalog;
    final NodeCredit.StreamCredit credit;

    private final HostContext context;
    private final LogConfiguration configuration;
    private final ReadConfirmer readConfirmer;
    private final SequencedSet<ShardLog> shards = new LinkedHashSet<>();
    private final Set<ShardLog> waitingShards = new LinkedHashSet<>();
    /** Those that were behind the position of a read. The fetch in flight may yet bring them there. */
    private final Set<ShardLog> laggingShards = new LinkedHashSet<>();

    private final FetchOrder fetchOrder = new FetchOrder();
    private final Map<ShardId, ShardLog> shardsById = new HashMap<>();
    private final ForwardedSectionCache forwardedSections;
    private final DemandResponder demands;
    /** Whether the next fetch starts even without a shard to fetch for. */
    private boolean isDemandFetchDue;

    private boolean isFullFetchDue;
    private boolean hasDeferredFullFetch;
    private boolean isFullFetchScheduled;
    private boolean isFetching;
    private long lastResponseNanos;
    private long committedEndSlot;
    private long leaderStoredBytes;
    private long byteOffset;
    private long tickDelayMicros;
    private String storeRefusal = "";

    StreamFollower(
            HostContext context,
            StreamLeaders leaders,
            int streamIndex,
            NodeCredit.StreamCredit credit,
            Runnable catalogListener) {
        this.context = context;
        this.credit = credit;
        this.demands = new DemandResponder(shardsById::get, credit, this::reportRooms);
        this.configuration = context.configuration.log();
        this.connection = new LeaderConnection(context, leaders, streamIndex, this::handleDamage);
        this.forwardedSections = new ForwardedSectionCache(context);
        this.catalog = new CatalogReplica(context, connection, catalogListener);
        this.positionReader = new CommitPositionReader(context, connection, catalog);
        this.readConfirmer = new ReadConfirmer(context, connection, catalog);
    }

    private void handleDamage(Throwable error) {
        List.copyOf(shards).forEach(shard -> shard.handleError(error));
        catalog.failReads(error);
    }

    void addShard(ShardLog shard) {
        if (shards.isEmpty()) {
            storeRefusal = "";
            lastResponseNanos = context.loop.getNanoTime();
            credit.setActive(true);
            connection.findLeader(true);
        }
        shards.add(shard);
        shardsById.put(shard.getId(), shard);
    }

    void removeShard(ShardLog shard) {
        shardsById.remove(shard.getId(), shard);
        demands.removeShard(shard);
        forwardedSections.removeShard(shard.getId());
        shards.remove(shard);
        waitingShards.remove(shard);
        laggingShards.remove(shard);
        credit.setActive(!shards.isEmpty());
    }

    Collection<ShardLog> getShards() {
        return shards;
    }

    PositionReport createPositionReport() {
        return PositionReport.newBuilder()
                .addAllPositions(shards.stream()
                        .map(shard -> shard.createPosition(false))
                        .toList())
                .setCatalogVersion(catalog.getCatalog().getVersion())
                .build();
    }

    /** Returns how many rows the leader may acknowledge before the next fetch. */
    long computeMaxUnfetchedRowCount() {
        return credit.getOutstandingRowCount() + demands.sumReservedRows();
    }

    boolean isLeaderSilent(Duration duration) {
        return !shards.isEmpty() && context.hasElapsed(lastResponseNanos, duration);
    }

    long getByteOffset() {
        return byteOffset;
    }

    /** Returns the {@code store_refusal} of the last fetch response. */
    Optional<String> findStoreRefusal() {
        return storeRefusal.isEmpty() ? Optional.empty() : Optional.of(storeRefusal);
    }

    /** @param unflushedShardCount the node's shards with unflushed rows */
    double computeRetentionFraction(LogPosition position, int unflushedShardCount) {
        return Doubles.max(
                (double) (committedEndSlot - position.firstSlot()) / configuration.maxRetainedSlotCount(),
                (double) (byteOffset - position.byteOffset()) / configuration.maxRetainedBytes(),
                (double) (context.loop.getNanoTime() - position.arrivalNanos())
                        / configuration.computeRetainedAge(unflushedShardCount).toNanos());
    }

    /** @param newTickDelayMicros the value of {@code LogFetch.tick_delay_micros} */
    void handleTick(long newTickDelayMicros) {
        tickDelayMicros = newTickDelayMicros;
        connection.handleTick(!shards.isEmpty());
        positionReader.handleTick();
        catalog.handleTick();
        forwardedSections.handleTick();
        shards.forEach(ShardLog::resendEntries);
        isFullFetchDue |= !isFullFetchScheduled;
        startFetch();
    }

    void addWaitingShard(ShardLog shard) {
        if (shards.contains(shard)) {
            waitingShards.add(shard);
        }
    }

    void requestFetch(ShardLog shard) {
        addWaitingShard(shard);
        startFetch();
    }

    void addLaggingShard(ShardLog shard) {
        laggingShards.add(shard);
    }

    void addForwardedSections(ForwardedSections forwarded) {
        for (ByteString bytes : forwarded.getSectionsList()) {
            LogSection section = EncodedSection.parseSection(bytes);
            ShardLog shard = shardsById.get(section.getShard());
            if (shard != null && forwardedSections.addSection(forwarded.getHistoryId(), section)) {
                addWaitingShard(shard);
            }
        }
        if (!waitingShards.isEmpty()) {
            startFetch();
        }
    }

    /** Handles a DemandNotification. */
    void fetchDemands() {
        isDemandFetchDue = true;
        startFetch();
    }

    /** Makes the next fetch a full one, which reports the rooms. */
    void reportRooms() {
        isFullFetchDue = true;
        hasDeferredFullFetch = true;
        startFetch();
    }

    void startFetch() {
        if (isFetching) {
            return;
        }
        laggingShards.removeIf(shard -> !shard.hasPositionWait());
        boolean hasPositionWait = !laggingShards.isEmpty();
        waitingShards.addAll(laggingShards);
        laggingShards.clear();
        // Waiting shards go first, but only once, so that constant reads do not starve the others.
        boolean isFull = isFullFetchDue && (waitingShards.isEmpty() || hasDeferredFullFetch);
        Collection<ShardLog> selectedShards = fetchOrder.sortShards(isFull ? shards : waitingShards);
        if (selectedShards.isEmpty() && !isDemandFetchDue && !demands.hasAnswers()) {
            return;
        }
        isFetching = true;
        isDemandFetchDue = false;
        LogFetch.Builder fetch = LogFetch.newBuilder()
                .setOwnerId(context.nodeId)
                .setOwnerAddress(context.configuration.address())
                .setTickDelayMicros(tickDelayMicros);
        demands.moveAnswers(fetch);
        if (isFull) {
            credit.beginReport();
        }
        List<ShardFetch> shardFetches = new ArrayList<>(selectedShards.size());
        for (ShardLog shard : selectedShards) {
            FetchPosition position = forwardedSections.addMissingSlots(shard.createPosition(isFull));
            List<CompletableFuture<Long>> reads = shard.listWaitingReads();
            fetch.addPositions(position).setIsForRead(fetch.getIsForRead() || shard.hasWaitingQuery());
            fetch.setIsForStatus(fetch.getIsForStatus() || !reads.isEmpty());
            shardFetches.add(new ShardFetch(shard, position, reads));
        }
        if (isFull && !shards.isEmpty()) {
            // A response is filled in the order of the positions, so each shard is first in turn.
            shards.add(shards.removeFirst());
        }
        isFullFetchDue &= !isFull;
        hasDeferredFullFetch = isFullFetchDue;
        waitingShards.clear();
        // A query may read any position that a shard has reached, and checks its plan against the replica.
        CompletableFuture<LogResponse> call =
                connection.callLeader(LogRequest.newBuilder().setFetch(fetch)).thenCompose(catalog::awaitVersion);
        if (call.isDone()) {
            finishFetch(shardFetches, isFull, call);
        } else {
            Executor executor = hasPositionWait || fetch.getIsForRead() ? context.loop::executeUnordered : context.loop;
            var _ = call.whenComplete((_, _) -> executor.execute(() -> finishFetch(shardFetches, isFull, call)));
        }
    }

    private void finishFetch(List<ShardFetch> shardFetches, boolean isFull, CompletableFuture<LogResponse> call) {
        if (context.termination.isDone()) {
            return;
        }
        if (call.isCompletedExceptionally()) {
            shardFetches.stream()
                    .filter(fetch ->
                            fetch.shard().hasAttachment(fetch.position().getAttachment()))
                    .forEach(fetch -> fetch.shard().handleError(call.exceptionNow()));
            isFetching = false;
            scheduleFullFetch();
            return;
        }
        ForwardedSectionCache.Delivery delivery = forwardedSections.completeResponse(
                Lists.transform(shardFetches, ShardFetch::position), call.resultNow());
        LogResponse response = delivery.response();
        handleResponse(shardFetches, response, delivery.sections());
        readConfirmer.startCall();
        // While the leader cannot deliver a shard's slots, immediate fetches for its demands would never end.
        boolean isComplete =
                response.getEndSlotsList().stream().allMatch(endSlot -> endSlot >= response.getCommittedEndSlot());
        Consumer<ShardLog> fetchRequester = isComplete ? this::addWaitingShard : _ -> scheduleFullFetch();
        if (isFull) {
            demands.handleReportResponse(response, listUnreceivedRows(shardFetches, response), fetchRequester);
        } else {
            demands.handleResponse(response, fetchRequester);
        }
        if (demands.hasPendingGrant()) {
            scheduleFullFetch();
        }
        lastResponseNanos = context.loop.getNanoTime();
        isFetching = false;
        startFetch();
    }

    private static List<ShardHeadroom.Grant> listUnreceivedRows(List<ShardFetch> shardFetches, LogResponse response) {
        List<ShardHeadroom.Grant> rows = new ArrayList<>();
        for (PositionOvercommit overcommit : response.getOvercommitsList()) {
            ShardFetch fetch = shardFetches.get(overcommit.getPositionIndex());
            if (fetch.shard().hasAttachment(fetch.position().getAttachment())) {
                fetch.shard().findUnreceivedRows(overcommit.getVolume()).ifPresent(rows::add);
            }
        }
        return rows;
    }

    private void handleResponse(
            List<ShardFetch> shardFetches, LogResponse response, ListMultimap<ShardId, LogSection> sections) {
        if (response.getCommittedEndSlot() > committedEndSlot) {
            committedEndSlot = response.getCommittedEndSlot();
            scheduleFullFetch();
        }
        byteOffset += Math.max(0, response.getStoredBytes() - leaderStoredBytes);
        leaderStoredBytes = response.getStoredBytes();
        storeRefusal = response.getStoreRefusal();

        fetchOrder.recordResponse(Lists.transform(shardFetches, ShardFetch::shard), response, sections);
        for (int index = 0; index < shardFetches.size(); index++) {
            ShardFetch fetch = shardFetches.get(index);
            ShardLog shard = fetch.shard();
            long endSlot = response.getEndSlots(index);
            if (!shard.hasAttachment(fetch.position().getAttachment())) {
                continue;
            }
            if (endSlot == SectionDelivery.NOT_ATTACHED) {
                if (response.containsSlotErrors(index)) {
                    shard.handleDiscontinuity(response.getSlotErrorsOrThrow(index));
                } else {
                    shard.handleUnattachedFetch();
                }
                continue;
            }
            if (!shard.handleSections(sections.get(shard.getId()), endSlot, response.getHistoryId())) {
                continue;
            }
            shard.finishPositionWaits();
            if (response.getIsUnconfirmed() && SafetyRule.UNCONFIRMED_FETCH_CONFIRMS_NO_READ.isEnforced()) {
                readConfirmer.addShard(shard, fetch.position().getAttachment());
            } else {
                shard.confirmReads(
                        SafetyRule.READ_WAITS_FOR_LATER_FETCH.isEnforced() ? fetch.reads() : shard.listWaitingReads(),
                        response.getCommittedEndSlot());
            }
            boolean isBehind = endSlot < response.getCommittedEndSlot();
            if (response.containsSlotErrors(index)) {
                shard.handleError(new MergepoolException(ErrorCode.CORRUPT_DATA, response.getSlotErrorsOrThrow(index)));
            } else if (isBehind && sections.isEmpty()) {
                // The leader is reading the store, or a forwarded section is late.
                scheduleFullFetch();
            } else if (isBehind) {
                requestFetch(shard);
            }
        }
    }

    private void scheduleFullFetch() {
        if (!isFullFetchScheduled) {
            isFullFetchScheduled = true;
            context.scheduleTask(configuration.getTickInterval().dividedBy(BUSY_FETCHES_PER_TICK), () -> {
                isFullFetchScheduled = false;
                isFullFetchDue = true;
                startFetch();
            });
        }
    }
}
