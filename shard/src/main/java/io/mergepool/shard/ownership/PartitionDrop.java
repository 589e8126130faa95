package io.mergepool.shard.ownership;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.key.PartitionRanges.Overlap;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.ledger.RequestLookup;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.visibility.PartitionVisibility;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes partitions, or all rows, of one shard in the manifest swap that releases it. By then every row is in a file, no
 * statement that read the rows is in flight, and all jobs are fenced, so nothing can bring a row back.
 */
final class PartitionDrop {
    /** @param droppedSequences a delta file within these has only dropped rows */
    private record FileOverlaps(Map<String, Overlap> overlapsByBaseName, SequenceRanges droppedSequences) {
        Overlap getOverlap(FileMetadata file) {
            return file.getKind() == FileKind.DELTA
                            && droppedSequences.containsRange(file.getMinSequence(), file.getMaxSequence() + 1)
                    ? Overlap.ALL
                    : overlapsByBaseName.getOrDefault(file.getName(), Overlap.SOME);
        }
    }

    private final HostContext context;
    private final OwnedShard shard;
    private final PartitionRange range;
    private final RequestLookup lookup;
    private final boolean isTruncation;
    private boolean isInManifest;

    PartitionDrop(HostContext context, OwnedShard shard, PartitionRange range, ProducerState request) {
        this.context = context;
        this.shard = shard;
        this.range = range;
        this.lookup = new RequestLookup(request);
        this.isTruncation = range.equals(PartitionRange.getDefaultInstance());
    }

    /** Completes on the event loop with whether the shard's ledger has the request. */
    CompletableFuture<Boolean> checkApplied() {
        CompletableFuture<Void> read = shard.getLedger().readRuns(lookup);
        return read == null
                ? CompletableFuture.completedFuture(shard.getLedger().findOutcome(lookup) != null)
                : context.continueOnLoop(read).thenCompose(_ -> checkApplied());
    }

    /** Completes when the shard is released. Only the next owner's ledger tells whether the drop is applied. */
    CompletableFuture<Void> dropAndRelease() {
        shard.findFlushRefusal().ifPresent(cause -> {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The shard's rows must be flushed first, but the object store refuses writes: " + cause);
        });
        Manifest current = shard.getManifest();
        return context.continueOnLoop(context.computeInBackground(() -> computeOverlaps(current)))
                .thenCompose(overlaps -> shard.releaseWithEdit(manifest -> removeRows(manifest, overlaps)));
    }

    /** Completes on the event loop with the table of {@code claimed}, or with nothing if that needs a replay. */
    CompletableFuture<Optional<ShardTable>> reopenTable(Manifest claimed) {
        Manifest released = shard.getManifest();
        boolean isReusable = !isTruncation
                && shard.isLoaded()
                && isInManifest
                && released.getOwnerId().isEmpty()
                && claimed.getEpoch() == released.getEpoch() + 1;
        return isReusable
                ? context.continueOnLoop(context.computeInBackground(
                        () -> shard.getTable().reopenAfterDrop(range, claimed.getFilesList(), claimed.getVisibility())))
                : CompletableFuture.completedFuture(Optional.empty());
    }

    private FileOverlaps computeOverlaps(Manifest manifest) {
        if (isTruncation || !shard.isLoaded()) {
            return new FileOverlaps(Map.of(), SequenceRanges.EMPTY);
        }
        try (ShardSnapshot snapshot = shard.acquireSnapshot()) {
            return new FileOverlaps(
                    PartitionVisibility.computeFileOverlaps(snapshot, range),
                    PartitionVisibility.findDroppedDeltas(
                            snapshot, manifest.getFilesList(), manifest.getFlushedSequence(), range));
        }
    }

    private Manifest removeRows(Manifest manifest, FileOverlaps overlaps) {
        isInManifest = true;
        PartitionTombstone tombstone = PartitionTombstone.newBuilder()
                .setPartitions(range)
                .setMaxSequence(manifest.getFlushedSequence())
                .build();
        Manifest.Builder result = manifest.toBuilder().clearFiles();
        for (FileMetadata file : manifest.getFilesList()) {
            Overlap overlap = isTruncation ? Overlap.ALL : overlaps.getOverlap(file);
            boolean isCovered = file.getDroppedPartitionsList().stream()
                    .anyMatch(earlier -> PartitionRanges.containsRange(earlier.getPartitions(), range));
            if (overlap != Overlap.ALL) {
                result.addFiles(
                        overlap == Overlap.NONE || isCovered
                                ? file
                                : file.toBuilder()
                                        .addDroppedPartitions(tombstone)
                                        .build());
            }
        }
        return LedgerStates.setLedger(
                result.build(),
                LedgerStates.addRequests(LedgerStates.fromManifest(manifest), List.of(lookup.getRequest())));
    }
}
