package io.mergepool.shard.ownership;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.bulk.BulkApplier;
import io.mergepool.shard.bulk.BulkPreparer;
import io.mergepool.shard.bulk.BulkSorter;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.ShardJobs;
import io.mergepool.shard.compaction.VisibilityCheckpointer;
import io.mergepool.shard.gc.ShardCollector;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.ledger.RequestLedger;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.write.EarlyDropApplier;
import io.mergepool.shard.write.KeySearchSchedule;
import io.mergepool.shard.write.LedgerCheckpointSchedule;
import io.mergepool.shard.write.LogApplier;
import io.mergepool.shard.write.ShardBacklog;
import io.mergepool.shard.write.ShardFlusher;
import io.mergepool.shard.write.ShardWriter;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.StateRetention;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.memtable.MemtableSize;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of a shard on this node, from its opening to its release. It connects the shard's state machines. */
public final class OwnedShard {

    private static final Logger LOGGER = LoggerFactory.getLogger(OwnedShard.class);

    /** How long a release waits for its flush while the store refuses writes. The rows then stay in the log. */
    private static final Duration REFUSED_FLUSH_TIMEOUT = Duration.ofSeconds(1);
    /** The same for any other cause of delay. */
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);
    /** How long a shard answers queries after its handover has begun. If no successor has come by then, placement opens it again. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    private final HostContext context;
    private final ShardSet shardSet;
    private final ShardBacklog backlog;
    private final ShardId id;
    private final String tenantName;
    private final ShardTable table;
    private final StateRetention retention;
    private final Executor serialExecutor;
    private final ManifestWriter manifestWriter;
    private final RequestLedger ledger;
    private final ShardWriter writer;
    private final LogApplier applier;
    private final BulkApplier bulkApplier;
    private final BulkSorter bulkSorter;
    private final BulkPreparer bulkPreparer;
    private final ShardLog log;
    private final ShardFlusher flusher;
    private final EarlyDropApplier earlyDrops;
    private final ShardJobs jobs;
    private final ShardCollector collector;
    private final VisibilityCheckpointer checkpointer;
    private final KeySearchSchedule keySearches;
    private final LedgerCheckpointSchedule ledgerCheckpoints;
    /** Completes when the manifest names this node no more. */
    private final CompletableFuture<Void> ownershipEnd = new CompletableFuture<>();

    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private @Nullable Memtable measuredMemtable;
    private MemtableSize memtableSize = MemtableSize.ZERO;
    private volatile boolean hasReplayedLog;
    private volatile boolean hasStoppedServing;
    private volatile boolean isHandingOver;
    private volatile int streamIndex;
    private boolean isReleasing;
    private long releaseStartNanos;

    OwnedShard(HostContext context, ShardSet shardSet, StoredManifest claimed, ShardTable table, ShardBacklog backlog) {
        this.context = context;
        this.shardSet = shardSet;
        this.backlog = backlog;
        this.id = claimed.manifest().getShard();
        this.tenantName = claimed.manifest().getTenantName();
        this.table = table;
        this.serialExecutor =
                MoreExecutors.newSequentialExecutor(task -> selectExecutor().execute(task));
        this.retention = new StateRetention(
                table.getHistory(), context.environment.memory(), tenantName, context.loop::getNanoTime);
        this.manifestWriter = new ManifestWriter(context, claimed, this::handleManifestChange);
        this.ledger = new RequestLedger(
                context,
                BucketLayout.getEpochPrefix(id, claimed.manifest().getEpoch()),
                LedgerStates.fromManifest(claimed.manifest()));
        this.writer = new ShardWriter(context, this);
        this.applier = new LogApplier(context, this);
        this.bulkApplier = new BulkApplier(context, this, applier);
        this.bulkSorter = new BulkSorter(context, this, shardSet.log);
        this.bulkPreparer = new BulkPreparer(context, this);
        this.log = shardSet.log.createShardLog(claimed.manifest(), bulkApplier, this::handleDamage);
        this.ledgerCheckpoints = new LedgerCheckpointSchedule(context, this);
        this.flusher = new ShardFlusher(context, this, shardSet.flushPolicy);
        this.earlyDrops = new EarlyDropApplier(context, this);
        this.jobs = new ShardJobs(context, this, shardSet.jobDirectory, shardSet.backlog);
        this.keySearches = new KeySearchSchedule(context, this);
        this.checkpointer = new VisibilityCheckpointer(context, this);
        this.collector = shardSet.collectors.acquireCollector(claimed.manifest());
    }

    /** The version filter reads base files, and a worker must not wait for the object store. */
    private Executor selectExecutor() {
        return table.getSchema().versioning() == null || table.areFilesLocal()
                ? context.environment.workers()
                : context.environment.background();
    }

    public ShardId getId() {
        return id;
    }

    public String getTenantName() {
        return tenantName;
    }

    public TableSchema getSchema() {
        return applier.getSchema();
    }

    public ShardTable getTable() {
        return table;
    }

    public StateRetention getRetention() {
        return retention;
    }

    public Manifest getManifest() {
        return manifestWriter.getManifest();
    }

    public ManifestWriter getManifestWriter() {
        return manifestWriter;
    }

    public RequestLedger getLedger() {
        return ledger;
    }

    public boolean isLeaseValid() {
        return shardSet.lease.getLease().isValid();
    }

    public ShardWriter getWriter() {
        return writer;
    }

    public LogApplier getApplier() {
        return applier;
    }

    public BulkSorter getBulkSorter() {
        return bulkSorter;
    }

    public BulkPreparer getBulkPreparer() {
        return bulkPreparer;
    }

    public ShardLog getLog() {
        return log;
    }

    /** Thread-safe. */
    public int getStreamIndex() {
        return streamIndex;
    }

    public LedgerCheckpointSchedule getLedgerCheckpoints() {
        return ledgerCheckpoints;
    }

    public KeySearchSchedule getKeySearches() {
        return keySearches;
    }

    public ShardFlusher getFlusher() {
        return flusher;
    }

    public ShardJobs getJobs() {
        return jobs;
    }

    public VisibilityCheckpointer getCheckpointer() {
        return checkpointer;
    }

    public ShardCollector getCollector() {
        return collector;
    }

    /** Returns the files that snapshots on this node read, those of earlier epochs included. */
    public Set<String> getSnapshotFileNames() {
        return Sets.union(
                table.getPinnedFileNames(),
                SafetyRule.REOPENED_SHARD_KEEPS_SNAPSHOT_PINS.isEnforced()
                        ? shardSet.getDrainingFileNames(id)
                        : Set.of());
    }

    public int getHostShardCount() {
        return shardSet.getShardCount();
    }

    /** Returns the shards of this shard's tenant on this node. */
    public List<OwnedShard> listTenantShards() {
        return shardSet.listTenantShards(tenantName);
    }

    public ShardBacklog getBacklog() {
        return backlog;
    }

    /** Returns false if the table is empty because the delta files did not fit in memory. Thread-safe. */
    public boolean isLoaded() {
        return backlog.isLoaded();
    }

    /** Thread-safe. It is true for one period, from the end of the replay. */
    public boolean isServing() {
        return isReadable() && !isHandingOver;
    }

    /** Thread-safe. Between {@link #handOverShard} and the release, the shard is not served, but can be read at a commit position. */
    boolean isReadable() {
        return (hasReplayedLog || SafetyRule.OWNER_SERVES_AFTER_REPLAY.isRemoved()) && !hasStoppedServing;
    }

    /** Runs the tasks that change the table one at a time, in order. A task that throws ends the process. */
    public void executeSerially(Runnable task) {
        serialExecutor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error error) {
                context.loop.execute(() -> {
                    throw new IllegalStateException(
                            "A task of shard " + BucketLayout.formatShard(id) + " failed", error);
                });
            }
        });
    }

    /** Thread-safe. The latest state may end within a slot. */
    public ShardSnapshot acquireSnapshot() {
        return acquireTrackedSnapshot(table::acquireSnapshot);
    }

    /** Thread-safe. The slots below {@code position} must be published. */
    ShardSnapshot acquireSnapshot(long position) {
        return acquireTrackedSnapshot(() -> table.acquireSnapshot(position));
    }

    /** Checks after taking the snapshot, so that a release cannot overlook its pins. */
    private ShardSnapshot acquireTrackedSnapshot(Supplier<ShardSnapshot> acquireSnapshot) {
        backlog.checkLoaded();
        ShardSnapshot snapshot;
        try {
            snapshot = acquireSnapshot.get();
        } catch (RuntimeException error) {
            throw isReadable() ? error : context.createNotOwnerError(id);
        }
        if (!isReadable()) {
            snapshot.close();
            throw context.createNotOwnerError(id);
        }
        shardSet.snapshotTracker.trackSnapshot(tenantName, table, snapshot);
        return snapshot;
    }

    /** Thread-safe. The table may now lack committed rows, so the shard is released and placement opens it again. */
    public void handleTableError(Throwable error) {
        hasStoppedServing = true;
        context.executeOnLoop(() -> {
            LOGGER.error(
                    "Releasing {} after an error in its table", StoredManifest.describeShard(getManifest()), error);
            var _ = releaseShard();
        });
    }

    /** Releases the shard. Its requests fail with CORRUPT_DATA until a later claim has replayed its log. */
    public void handleDamage(Throwable error) {
        LOGGER.error("Releasing {}: {}", StoredManifest.describeShard(getManifest()), error.getMessage());
        shardSet.unreadableShards.recordFailure(id, StoredManifest.describeShard(getManifest()), error);
        if (getLog().isDiscontinuous()) {
            flusher.cancelFlushes();
        }
        var _ = releaseShard();
    }

    /** Releases the shard because of a missing or damaged file. Its requests then fail with {@code error}. */
    public void releaseUnreadableShard(Throwable error) {
        // Only a completed release proves that no other owner has deleted the file.
        context.handleResult(
                releaseShard(),
                _ -> shardSet.unreadableShards.recordFailure(id, StoredManifest.describeShard(getManifest()), error));
    }

    void handleTick() {
        retention.handleTick();
        jobs.handleTick();
        bulkSorter.handleTick();
        bulkPreparer.handleTick();
        earlyDrops.handleTick();
        keySearches.handleTick();
        ledgerCheckpoints.handleTick();
        checkpointer.handleTick();
        if (isServing() && backlog.isWriteWaitingForFlush()) {
            flusher.startFlush();
        }

        if ((isServing() && backlog.isReadyToLoad())
                || (!isServing() && shardSet.log.isIsolated())
                || (isHandingOver && context.hasElapsed(releaseStartNanos, HANDOVER_TIMEOUT))) {
            // Placement opens the shard again.
            var _ = releaseShard();
        }
        if (isReleasing && isFlushOverdue()) {
            flusher.cancelFlushes();
        }
        Memtable memtable = table.getMemtable();
        if (!memtable.equals(measuredMemtable)) {
            measuredMemtable = memtable;
            memtableSize = memtable.measureSize();
        }
        backlog.setMeasuredSize(
                memtableSize,
                flusher.getMemoryBytes(),
                table.estimateFileMetadataBytes(),
                table.getHiddenRowLogBytes() + ledger.estimateMemoryBytes());
    }

    /** A shard that is released during its replay may not fit in memory until it is flushed, which no timeout may prevent on every node. */
    private boolean isFlushOverdue() {
        return (context.hasElapsed(releaseStartNanos, REFUSED_FLUSH_TIMEOUT)
                        && findFlushRefusal().isPresent())
                || ((shardSet.log.hasSlowUploads()
                                || (hasReplayedLog && context.hasElapsed(releaseStartNanos, FLUSH_TIMEOUT)))
                        && SafetyRule.RELEASE_CANCELS_OVERDUE_FLUSH.isEnforced());
    }

    void handleManifestChange() {
        applier.handleManifestChange();
        backlog.setSchema(getSchema());
        backlog.setFiles(
                getManifest().getFilesList(),
                jobs.getPlanner().countExtraRuns(getManifest().getFilesList()));
        jobs.getPlanner().planDueMerges();
    }

    /** Replays the log from the manifest's position, and completes when the shard is served from its home stream. */
    CompletableFuture<Void> startServing(int homeStreamIndex) {
        streamIndex = homeStreamIndex;
        return replayLog()
                .thenCompose(_ -> getManifest().getLog().getStreamIndex() == homeStreamIndex
                        ? CompletableFuture.completedFuture(null)
                        : joinHomeStream().thenCompose(_ -> replayLog()))
                .thenCompose(_ -> context.continueOnLoop(bulkApplier.callWhenIdle(applier::startHistory)))
                .thenRun(() -> {
                    checkNotStopped();
                    hasReplayedLog = true;
                    jobs.resumeJobs(collector.takeInterruptedJobs());
                    handleManifestChange();
                });
    }

    private CompletableFuture<Void> replayLog() {
        checkNotStopped();
        return context.continueOnLoop(log.attachShard(getManifest()).thenCompose(_ -> applier.getPublication()))
                .thenRun(this::checkNotStopped);
    }

    private void checkNotStopped() {
        if (hasStoppedServing) {
            throw context.createNotOwnerError(id);
        }
    }

    /** Flushes all that the shard has in its former stream, and then names the home stream in the manifest. */
    private CompletableFuture<Void> joinHomeStream() {
        CompletableFuture<Void> swap = new CompletableFuture<>();
        Runnable joinStream = () -> {
            if (isReleasing) {
                swap.completeExceptionally(context.createNotOwnerError(id));
            } else {
                manifestWriter.editManifest(
                        manifest -> StoredManifest.joinStream(manifest, streamIndex), () -> swap.complete(null));
            }
        };
        context.handleResult(
                log.closeShard(),
                SafetyRule.SHARD_IS_FLUSHED_BEFORE_STREAM_CHANGE.isEnforced()
                        ? _ -> flushReceivedRows(joinStream)
                        : _ -> joinStream.run(),
                swap::completeExceptionally);
        return swap;
    }

    private void flushReceivedRows(Runnable continuation) {
        applier.runAfterDeliveries(() -> context.handleResult(flusher.flushAll(), _ -> continuation.run()));
    }

    private void detachFromLog() {
        MergepoolException error = context.createNotOwnerError(id);
        log.detachShard(error);
        bulkApplier.stopApplying(error);
        bulkPreparer.handleRelease();
        applier.discardUncheckedDeliveries(error);
    }

    /** See {@link TableOpener#prefetchTable(Manifest, CompletableFuture)}. */
    public CompletableFuture<Void> prefetchTable(Manifest manifest, CompletableFuture<Void> end) {
        return shardSet.tableOpener.prefetchTable(manifest, end);
    }

    /** See {@link ShardSet#reopenShard}. */
    public CompletableFuture<Void> reopenShard(boolean isAdmitted) {
        return shardSet.reopenShard(this, isAdmitted);
    }

    /**
     * The first part of a graceful move: it clears the manifest's owner, but follows the log and answers queries until the release. Does
     * nothing to a shard that is not served, is unloaded or has a bulk commit.
     */
    CompletableFuture<Void> handOverShard() {
        if (isServing() && isLoaded() && !getManifest().hasBulk()) {
            isHandingOver = true;
            stopJobs();
            log.setUnattachedFetchHandler(() -> {
                var _ = releaseShard();
            });
            CompletableFuture<Void> listing = SafetyRule.HANDED_OVER_SHARD_IS_LISTED_AS_DRAINING.isEnforced()
                    ? shardSet.listAsDraining(id, table)
                    : CompletableFuture.completedFuture(null);
            context.handleResult(
                    checkpointer.uploadFinalCheckpoint(),
                    edit -> applier.runAfterDeliveries(() -> {
                        applier.leaveCommitsInLog();
                        context.handleResult(
                                HostContext.combineFutures(List.of(listing, flusher.flushAll())),
                                _ -> manifestWriter.runAfterEdits(() -> clearOwner(edit)));
                    }));
        }
        return isHandingOver ? ownershipEnd.copy() : CompletableFuture.completedFuture(null);
    }

    private void stopJobs() {
        releaseStartNanos = context.loop.getNanoTime();
        jobs.removeAllJobs();
    }

    /** The graceful move, or its rest after a handover. Direct appends continue, and reach the next owner. */
    public CompletableFuture<Void> releaseShard() {
        if (!isReleasing) {
            isReleasing = true;
            hasStoppedServing = true;
            stopJobs();
            detachFromLog();
            applier.runAfterDeliveries(() -> writer.failWrites(new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Shard " + BucketLayout.formatShard(id) + " moved during the write")));
            if (isHandingOver) {
                context.handleResult(ownershipEnd, _ -> applier.runAfterDeliveries(this::closeTable));
            } else {
                flushReceivedRows(() -> manifestWriter.runAfterEdits(this::closeTable));
            }
        }
        return release;
    }

    /** Starts a release that flushes nothing. */
    void prepareDrop() {
        var _ = releaseShard();
        flusher.cancelFlushes();
        context.environment
                .fileCache()
                .discardFiles(KeyRanges.getNames(getManifest().getFilesList()));
    }

    /** Returns the cause if the store refuses writes while this shard waits for a flush. */
    Optional<String> findFlushRefusal() {
        return flusher.isFlushing() ? context.store.findRefusal() : Optional.empty();
    }

    private void closeTable() {
        if (SafetyRule.RELEASE_REPORTS_FINAL_POSITION.isEnforced()) {
            log.reportFinalPosition();
        }
        context.handleResult(
                context.continueOnLoop(CompletableFuture.runAsync(table::close, serialExecutor))
                        .thenCompose(_ -> shardSet.listAsDraining(id, table)),
                _ -> {
                    if (!isHandingOver) {
                        clearOwner(UnaryOperator.identity());
                    }
                    var _ = ownershipEnd.thenRun(this::finishRelease);
                });
    }

    private void clearOwner(UnaryOperator<Manifest> lastEdit) {
        manifestWriter.editManifest(
                manifest -> StoredManifest.removeOwner(lastEdit.apply(manifest), false),
                () -> ownershipEnd.complete(null));
    }

    private void finishRelease() {
        LOGGER.info("Released {}", StoredManifest.describeShard(getManifest()));
        shardSet.collectors.releaseCollector(this);
        shardSet.removeShard(id);
        retention.releaseMemory();
        release.complete(null);
    }

    /** Ends the term without any write, because the node has been fenced. */
    void abandonShard(MergepoolException error) {
        hasStoppedServing = true;
        jobs.removeAllJobs();
        backlog.close();
        retention.releaseMemory();
        detachFromLog();
        writer.failWrites(error);
        executeSerially(table::close);
    }
}
