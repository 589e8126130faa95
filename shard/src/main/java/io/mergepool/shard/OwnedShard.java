package io.mergepool.shard;

import com.google.common.util.concurrent.MoreExecutors;
import io.mergepool.common.MergepoolException;
import io.mergepool.engine.ShardSnapshot;
import io.mergepool.engine.ShardTable;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One tenure of a shard on this node, from its opening to its release. It connects the shard's state machines. */
final class OwnedShard {
    private record ManifestBacklog(long rowCount, long bytes, long fileCount) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(OwnedShard.class);

    private final HostContext context;
    private final ShardSet shardSet;
    private final Backlog backlog;
    private final ShardId id;
    private final String tenantName;
    private final TableSchema schema;
    private final ShardTable table;
    private final Executor serialExecutor;
    private final ManifestWriter manifestWriter;
    private final ShardWriter writer;
    private final ConditionalWrites conditionalWrites;
    private final ShardFlusher flusher;
    private final ShardJobs jobs;
    private final ShardCollector collector;
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private ManifestBacklog manifestBacklog = new ManifestBacklog(0, 0, 0);
    private volatile boolean isServing = true;
    private boolean isReleasing;

    OwnedShard(HostContext context, ShardSet shardSet, StoredManifest claimed, ShardTable table) {
        this.context = context;
        this.shardSet = shardSet;
        this.backlog = shardSet.backlog;
        this.id = claimed.manifest().getShard();
        this.tenantName = claimed.manifest().getTenantName();
        this.schema = TableSchema.fromMessage(claimed.manifest().getSchema());
        this.table = table;
        this.serialExecutor = MoreExecutors.newSequentialExecutor(context.environment.workers());
        this.manifestWriter = new ManifestWriter(context, claimed, this::handleManifestChange);
        this.writer = new ShardWriter(context, this, shardSet.log, backlog);
        this.conditionalWrites = new ConditionalWrites(context, this, writer);
        this.flusher = new ShardFlusher(context, this);
        this.jobs = new ShardJobs(context, this, shardSet.jobDirectory, backlog);
        this.collector = new ShardCollector(context, this, shardSet.membership);
        backlog.recordInheritedRows(
                KeyRanges.sumRows(KeyRanges.selectFiles(claimed.manifest().getFilesList(), FileKind.DELTA)));
    }

    ShardId getId() {
        return id;
    }

    String getTenantName() {
        return tenantName;
    }

    TableSchema getSchema() {
        return schema;
    }

    ShardTable getTable() {
        return table;
    }

    Manifest getManifest() {
        return manifestWriter.getManifest();
    }

    ManifestWriter getManifestWriter() {
        return manifestWriter;
    }

    ShardWriter getWriter() {
        return writer;
    }

    ConditionalWrites getConditionalWrites() {
        return conditionalWrites;
    }

    ShardFlusher getFlusher() {
        return flusher;
    }

    ShardJobs getJobs() {
        return jobs;
    }

    ShardCollector getCollector() {
        return collector;
    }

    int getHostShardCount() {
        return shardSet.getShardCount();
    }

    /** Returns the heap size of rows in the backlog, which is what the byte bound counts. */
    private long estimateHeapBytes(long rowCount, long encodedBytes) {
        return ShardTable.estimateMemoryBytes(schema, rowCount, encodedBytes);
    }

    void addBacklog(long rowCount, long encodedBytes, long fileCount) {
        backlog.addUsage(tenantName, rowCount, estimateHeapBytes(rowCount, encodedBytes), fileCount);
    }

    /** Returns the fraction of the node's row or byte bound, whichever is higher, that the given rows make up. */
    double computeBacklogFraction(long rowCount, long encodedBytes) {
        return backlog.computeFraction(rowCount, estimateHeapBytes(rowCount, encodedBytes));
    }

    /** Thread-safe. Once false, it stays false. */
    boolean isServing() {
        return isServing;
    }

    /** Runs the tasks that change the table one at a time, in order. A task that throws ends the process. */
    void executeSerially(Runnable task) {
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

    /** Thread-safe. Checks after taking the snapshot, so that a release cannot overlook its pins. */
    ShardSnapshot acquireSnapshot() {
        ShardSnapshot snapshot;
        try {
            snapshot = table.acquireSnapshot();
        } catch (RuntimeException error) {
            throw isServing ? error : context.createNotOwnerError(id);
        }
        if (!isServing) {
            snapshot.close();
            throw context.createNotOwnerError(id);
        }
        return snapshot;
    }

    /** Thread-safe. The table may now lack committed rows, so the shard is released and placement opens it again. */
    void handleTableError(Throwable error) {
        isServing = false;
        context.executeOnLoop(() -> {
            LOGGER.error(
                    "Releasing {} after an error in its table", StoredManifest.describeShard(getManifest()), error);
            var _ = releaseShard(false);
        });
    }

    void handleCommit(Commit commit) {
        if (commit.rowCount() > 0) {
            shardSet.flushLargestShard();
        }
    }

    void handleManifestChange() {
        List<FileMetadata> deltas = KeyRanges.selectFiles(getManifest().getFilesList(), FileKind.DELTA);
        setManifestBacklog(
                release.isDone()
                        ? new ManifestBacklog(0, 0, 0)
                        : new ManifestBacklog(
                                KeyRanges.sumRows(deltas),
                                KeyRanges.sumBytes(deltas),
                                deltas.size() + jobs.getPlanner().countExtraRuns()));
        jobs.getPlanner().planDueMerges();
    }

    private void setManifestBacklog(ManifestBacklog next) {
        addBacklog(
                next.rowCount() - manifestBacklog.rowCount(),
                next.bytes() - manifestBacklog.bytes(),
                next.fileCount() - manifestBacklog.fileCount());
        manifestBacklog = next;
    }

    /** Returns Long.MAX_VALUE if the shard needs no WAL slot. */
    long getOldestUnflushedSlot() {
        return flusher.findOldestPosition().map(WriteAheadLog.Position::slot).orElseGet(writer::getOldestSlot);
    }

    /** The graceful move. If a release is already in progress, it continues and {@code isDropped} is ignored. */
    CompletableFuture<Void> releaseShard(boolean isDropped) {
        if (!isReleasing) {
            isReleasing = true;
            isServing = false;
            jobs.removeAllJobs();
            writer.runAfterWrites(() -> context.handleResult(
                    flusher.flushAll(), _ -> manifestWriter.runAfterEdits(() -> closeTable(isDropped))));
        }
        return release;
    }

    private void closeTable(boolean isDropped) {
        context.handleResult(
                context.continueOnLoop(CompletableFuture.runAsync(table::close, serialExecutor))
                        .thenCompose(_ -> shardSet.listAsDraining(id, table)),
                _ -> manifestWriter.editManifest(manifest -> StoredManifest.removeOwner(manifest, isDropped), () -> {
                    LOGGER.info(
                            "{} {}", isDropped ? "Dropped" : "Released", StoredManifest.describeShard(getManifest()));
                    shardSet.removeShard(id);
                    release.complete(null);
                }));
    }

    /** Ends the tenure without any write, because the node has been fenced. */
    void abandonShard(MergepoolException error) {
        isServing = false;
        jobs.removeAllJobs();
        writer.failWrites(error);
        conditionalWrites.failRequests(error);
        executeSerially(table::close);
    }
}
