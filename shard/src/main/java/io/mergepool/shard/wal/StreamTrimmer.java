package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.store.ObjectStore.ObjectSummary;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Records where the log starts and ends, deletes the slots that no shard needs, and finds the shards that have left the stream. */
final class StreamTrimmer {
    // In leader timeouts.
    private static final double MANIFEST_CHECK_INTERVAL = 10;
    private static final double TRIM_INTERVAL = 10;
    private static final double IDLE_DURATION = 1;

    private static final long TRIM_INTERVAL_BYTES = 32L << 20;
    private static final int MAX_SEGMENT_COUNT = 1024;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final StreamAdmission admission;
    private final LeaderCatalog catalog;
    private final ArchiveStore archives;
    private final SectionArchiver archiver;
    private long lastTrimNanos;
    private long lastTrimStoredBytes;
    private long nextSweepNanos;
    private boolean isDeleting;
    private long recordedEndSlot;

    StreamTrimmer(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            SlotPipeline pipeline,
            StreamAdmission admission,
            LeaderCatalog catalog,
            ArchiveStore archives) {
        this.archives = archives;
        this.archiver = new SectionArchiver(term, shards, pipeline, archives);
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
        this.admission = admission;
        this.catalog = catalog;
        lastTrimNanos = term.loop.getNanoTime();
        nextSweepNanos = lastTrimNanos;
        recordedEndSlot = pipeline.getCommittedEndSlot();
    }

    void handleTick() {
        // Otherwise the loss of both objects of an idle stream's last slot would look like the end of the log.
        if (recordedEndSlot < pipeline.getCommittedEndSlot()
                && term.hasElapsed(pipeline.getLastCommitNanos(), IDLE_DURATION)) {
            term.handleResult(term.editRecord(this::setCommittedEndSlot), _ -> {});
            recordedEndSlot = pipeline.getCommittedEndSlot();
        }
        if (isDeleting
                || (!term.hasElapsed(lastTrimNanos, TRIM_INTERVAL)
                        && pipeline.getStoredBytes() - lastTrimStoredBytes < TRIM_INTERVAL_BYTES)) {
            return;
        }
        lastTrimNanos = term.loop.getNanoTime();
        lastTrimStoredBytes = pipeline.getStoredBytes();
        shards.values().forEach(this::checkSilentShard);
        archiver.startPass();
        archives.deleteUnusedObjects(pipeline);
        pipeline.checkpointIfFlushed();
        catalog.writePartIfDue();
        isDeleting = true;
        term.handleResult(trimSlots().thenCompose(_ -> sweepSlots()), _ -> isDeleting = false);
    }

    StreamRecord.Builder setCommittedEndSlot(StreamRecord.Builder record) {
        recordedEndSlot = pipeline.getCommittedEndSlot();
        return record.setCommittedEndSlot(recordedEndSlot);
    }

    private void checkSilentShard(StreamShard shard) {
        if (shard.isManifestCheckInFlight || !term.hasElapsed(shard.lastFetchNanos, MANIFEST_CHECK_INTERVAL)) {
            return;
        }
        shard.isManifestCheckInFlight = true;
        term.handleResult(admission.readManifest(shard.id), result -> {
            shard.isManifestCheckInFlight = false;
            result.ifPresent(manifest -> {
                boolean hasLaterGeneration = manifest.getLog().getGeneration() > shard.generation;
                if (manifest.getIsDropped() || (hasLaterGeneration && !shard.hasEditsForNextGeneration())) {
                    admission.removeShard(shard);
                } else if (!hasLaterGeneration
                        && PositionCheck.findDivergence(
                                        term.getStream(),
                                        shard,
                                        manifest.getLog().getNextSlot(),
                                        manifest.getLog().getHistoryId())
                                .isEmpty()) {
                    shard.recordManifestPosition(manifest.getLog().getNextSlot());
                }
            });
        });
    }

    private CompletableFuture<Void> trimSlots() {
        StoredStream stream = term.getStream();
        long startSlot = pipeline.getTrimmableEndSlot();
        List<String> keys = LongStream.range(stream.record().getStartSlot(), startSlot)
                .mapToObj(stream::getObjectKeys)
                .flatMap(List::stream)
                .filter(key -> !archives.hasKey(key))
                .toList();
        if (startSlot <= stream.record().getStartSlot()) {
            return CompletableFuture.completedFuture(null);
        }
        // The position of a shard with archives may name the history of a trimmed slot.
        long flushedEndSlot = pipeline.getFlushedEndSlot();
        CompletableFuture<Void> edit = term.editRecord(record -> {
            while (record.getSegmentsCount() > 1
                    && record.getSegments(1).getFirstSlot()
                            <= (record.getSegmentsCount() > MAX_SEGMENT_COUNT ? startSlot : flushedEndSlot)) {
                record.removeSegments(0);
            }
            return setCommittedEndSlot(record).setStartSlot(startSlot);
        });
        return SafetyRule.START_SLOT_IS_STORED_BEFORE_TRIMMING.isEnforced()
                ? edit.thenCompose(_ -> term.store.delete(keys))
                : term.store.delete(keys).thenCompose(_ -> edit);
    }

    /** Deletes what earlier leaders wrote beyond their fences, and what delayed requests created again. */
    private CompletableFuture<Void> sweepSlots() {
        if (term.loop.getNanoTime() - nextSweepNanos < 0) {
            return CompletableFuture.completedFuture(null);
        }
        nextSweepNanos = term.loop.getNanoTime()
                + term.host.configuration.sweepInterval().toNanos();
        StoredStream stream = term.getStream();
        term.handleResult(catalog.sweepParts(), _ -> {});
        term.handleResult(archives.listObjects(), _ -> {});
        return StoredStream.listObjects(term.store, stream.prefix()).thenCompose(objects -> {
            Set<String> unfencedKeys = stream.findUnfencedKeys(objects, term.number);
            return term.store.delete(objects.stream()
                    // Without its fence, a paused leader could acknowledge writes again.
                    .filter(object ->
                            (object.sizeBytes() != StreamRecovery.FENCE.length && !unfencedKeys.contains(object.key()))
                                    || SafetyRule.FENCES_ARE_NEVER_DELETED.isRemoved())
                    .map(ObjectSummary::key)
                    .filter(key -> StoredStream.parseTerm(key) <= term.number && !stream.containsObjectKey(key))
                    .filter(key -> !archives.hasKey(key))
                    .toList());
        });
    }
}
