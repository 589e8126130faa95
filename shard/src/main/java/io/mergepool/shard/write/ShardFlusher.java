package io.mergepool.shard.write;

import static com.google.common.base.Preconditions.checkState;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.LedgerState;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.TombstoneRetention;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.shard.wal.TableEdits;
import io.mergepool.storage.ShardSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a shard's committed rows from the WAL into delta files, one file at a time. */
public final class ShardFlusher {
    /** A flush starts at this size, and a delta file ends with the commit that reaches it. */
    public static final long TARGET_DELTA_BYTES = 32L << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFlusher.class);

    private final HostContext context;
    private final OwnedShard shard;
    private final FlushPolicy policy;

    private final Deque<Commit> waitingCommits = new ArrayDeque<>();
    private final List<Commit> flushingCommits = new ArrayList<>();
    private final List<CompletableFuture<Void>> flushRequests = new ArrayList<>();
    private long waitingRowCount;
    private long waitingBytes;
    private int waitingEditCount;
    private int waitingTruncationCount;
    private double waitingFraction;

    /** The size of the batches in waitingCommits and flushingCommits. */
    private long encodedBytes;

    /** The delta files whose blocks the running flush copies into its file. */
    private List<FileMetadata> replacedFiles = List.of();

    private String flushingName = "";
    private long flushStartNanos;
    private boolean isCancelled;

    /** Present while flushes are suspended. It completes once the commits below suspensionSlot are flushed. */
    private @Nullable CompletableFuture<Void> suspension;

    private long suspensionSlot;

    public ShardFlusher(HostContext context, OwnedShard shard, FlushPolicy policy) {
        this.context = context;
        this.shard = shard;
        this.policy = policy;
    }

    public static String createDeltaName(HostContext context, ShardId shard, long epoch) {
        return BucketLayout.getEpochPrefix(shard, epoch) + context.createUniqueName() + ".delta";
    }

    /** Stores {@code encodedBatches}, which follow the flushed_sequence of {@code manifest}. */
    public static CompletableFuture<FileMetadata> uploadDeltaFile(
            HostContext context, String name, Manifest manifest, Supplier<List<byte[]>> encodedBatches) {
        return uploadDeltaFile(context, name, manifest, encodedBatches, () -> true);
    }

    private static CompletableFuture<FileMetadata> uploadDeltaFile(
            HostContext context,
            String name,
            Manifest manifest,
            Supplier<List<byte[]>> encodedBatches,
            BooleanSupplier isNeeded) {
        return context.continueOnLoop(context.computeInBackground(() -> DeltaFile.writeEncoded(
                        name,
                        DeltaFile.combineSmallBlocks(
                                encodedBatches.get(), manifest.getSchema().getColumnsCount()),
                        manifest.getFlushedSequence() + 1)))
                .thenCompose(file -> context.store
                        .putWhileNeeded(name, ByteBuffer.wrap(file.data()), isNeeded)
                        .thenApply(_ -> file.metadata()));
    }

    void addCommit(Commit commit) {
        waitingCommits.add(commit);
        shard.getJobs().getRowTracer().recordArrival(commit.firstSequence(), commit.rowCount());
        waitingRowCount += commit.rowCount();
        waitingBytes += commit.expandedBytes();
        waitingEditCount += countEdits(commit);
        waitingTruncationCount += hasTruncation(commit) ? 1 : 0;
        encodedBytes += sumEncodedBytes(List.of(commit));
        updateWaitingFraction();
        if (isFlushDue()) {
            startFlush();
        }
        if (commit.rowCount() > 0) {
            policy.flushLargestShards();
        }
    }

    private static int countEdits(Commit commit) {
        return commit.edits().getCount() + (commit.bulkEdit().isPresent() ? 1 : 0);
    }

    /** Merges wait for the flush of a table edit, and the sort of a bulk commit for that of its begin record. */
    private boolean isFlushDue() {
        return waitingBytes >= TARGET_DELTA_BYTES || waitingEditCount > 0;
    }

    private static long sumEncodedBytes(List<Commit> commits) {
        long sizeBytes = 0;
        for (Commit commit : commits) {
            for (byte[] batch : commit.encodedBatches()) {
                sizeBytes += batch.length;
            }
        }
        return sizeBytes;
    }

    private void updateWaitingFraction() {
        double fraction = isCancelled || suspension != null
                ? 0
                : shard.getBacklog().computeFraction(waitingRowCount, waitingBytes);
        policy.addWaitingFraction(fraction - waitingFraction);
        waitingFraction = fraction;
    }

    /** Returns the heap size of the unflushed batches and of the file that is being uploaded. */
    public long getMemoryBytes() {
        return encodedBytes + sumEncodedBytes(flushingCommits) + KeyRanges.sumBytes(replacedFiles);
    }

    /** Returns the live files that no attempt may take, because the running flush replaces them. */
    public Set<String> getReplacedFileNames() {
        return KeyRanges.getNames(replacedFiles);
    }

    /** Returns the commits from the manifest's position up to the last one with a partition drop or truncation. */
    List<Commit> listCommitsUpToLastDrop() {
        return Stream.concat(flushingCommits.stream(), waitingCommits.stream()).toList().reversed().stream()
                .dropWhile(commit -> commit.edits().tombstones().isEmpty())
                .toList()
                .reversed();
    }

    /** Returns the fraction of the backlog bound that waits for a flush to start. */
    double getWaitingFraction() {
        return waitingFraction;
    }

    public long getWaitingBytes() {
        return waitingBytes;
    }

    public boolean isFlushing() {
        return !flushingCommits.isEmpty();
    }

    public boolean isUploading(String name) {
        return flushingName.equals(name);
    }

    public Optional<LogPosition> findOldestPosition() {
        return Optional.ofNullable(isFlushing() ? flushingCommits.getFirst() : waitingCommits.peek())
                .map(Commit::position);
    }

    /** Completes when no commit is left unflushed. */
    public CompletableFuture<Void> flushAll() {
        CompletableFuture<Void> request = new CompletableFuture<>();
        flushRequests.add(request);
        continueFlushing();
        return request;
    }

    /**
     * Ends all flushing for a release, which must not wait for a store that is full. The manifest then stays as after a crash,
     * with the unflushed commits in the log.
     */
    public void cancelFlushes() {
        isCancelled = true;
        updateWaitingFraction();
        continueFlushing();
    }

    /**
     * Flushes the commits that wait now. Until {@link #resumeFlushes}, later ones are flushed only for {@link #flushAll} or an edit.
     * Completes when flushed_sequence has stopped.
     */
    public CompletableFuture<Void> suspendFlushes() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        suspension = result;
        updateWaitingFraction();
        suspensionSlot = waitingCommits.isEmpty()
                ? 0
                : waitingCommits.getLast().position().endSlot();
        continueFlushing();
        return result;
    }

    public void resumeFlushes() {
        Optional.ofNullable(suspension).ifPresent(result -> result.complete(null));
        suspension = null;
        updateWaitingFraction();
        continueFlushing();
    }

    private boolean isSuspended() {
        return suspension != null
                && SafetyRule.BULK_PREPARATION_SUSPENDS_FLUSHES.isEnforced()
                && flushRequests.isEmpty()
                && waitingEditCount == 0
                && waitingCommits.getFirst().position().firstSlot() >= suspensionSlot;
    }

    /** Does nothing while a flush is in progress, or flushes are suspended. */
    public void startFlush() {
        if (!isCancelled && !isFlushing() && !waitingCommits.isEmpty() && !isSuspended()) {
            flushWaitingCommits();
        }
    }

    private static boolean hasTruncation(Commit commit) {
        return commit.edits().findTruncatedSequence().isPresent();
    }

    /**
     * A flush with truncations ends at the last one, so that it needs no file and frees space in a full store. Any other ends at a
     * begin record, because a delta file has no gap for the reserved sequences.
     */
    private void flushWaitingCommits() {
        boolean endsAtTruncation = waitingTruncationCount > 0;
        flushStartNanos = context.loop.getNanoTime();
        long flushBytes = 0;
        boolean hasBulkEdit = false;
        while (endsAtTruncation
                ? waitingTruncationCount > 0
                : flushBytes < TARGET_DELTA_BYTES && !hasBulkEdit && !waitingCommits.isEmpty()) {
            Commit commit = waitingCommits.removeFirst();
            hasBulkEdit = commit.bulkEdit().isPresent();
            waitingTruncationCount -= hasTruncation(commit) ? 1 : 0;
            flushingCommits.add(commit);
            waitingRowCount -= commit.rowCount();
            waitingBytes -= commit.expandedBytes();
            waitingEditCount -= countEdits(commit);
            flushBytes += commit.expandedBytes();
        }
        updateWaitingFraction();
        CompletableFuture<LedgerState> ledger = shard.getLedger().prepareCheckpoint(listFlushingRequests());
        List<byte[]> encodedBatches = listUntruncatedBlocks();
        if (encodedBatches.isEmpty()) {
            context.handleResult(ledger, state -> recordFlush(null, state));
            return;
        }
        flushingName =
                createDeltaName(context, shard.getId(), shard.getManifest().getEpoch());
        // A release removes the shard's jobs, although the install of one may still be in flight.
        replacedFiles = shard.isServing() && !shard.getApplier().hasUnflushedEdits()
                ? policy.selectReplacedFiles(shard.getManifest(), shard.getJobs(), flushBytes)
                : List.of();
        if (replacedFiles.isEmpty()) {
            uploadFile(encodedBatches, ledger);
            return;
        }
        List<FileMetadata> files = replacedFiles;
        context.handleResult(
                context.computeInBackground(() -> prependBlocks(files, encodedBatches)),
                blocks -> uploadFile(blocks, ledger),
                error -> {
                    LOGGER.warn(
                            "Cannot concatenate the delta files of {}",
                            StoredManifest.describeShard(shard.getManifest()),
                            error);
                    replacedFiles = List.of();
                    uploadFile(encodedBatches, ledger);
                });
    }

    private long getTruncatedSequence() {
        return TableEdits.collectEdits(flushingCommits).findTruncatedSequence().orElse(0);
    }

    /** No block has rows from both sides of a table edit. */
    private List<byte[]> listUntruncatedBlocks() {
        long truncatedSequence = getTruncatedSequence();
        List<byte[]> blocks = new ArrayList<>();
        for (Commit commit : flushingCommits) {
            long sequence = commit.firstSequence();
            for (byte[] block : commit.encodedBatches()) {
                if (sequence > truncatedSequence) {
                    blocks.add(block);
                } else {
                    sequence += new EncodedBatch(block, 0, block.length).getRowCount();
                }
            }
        }
        return blocks;
    }

    private List<byte[]> prependBlocks(List<FileMetadata> files, List<byte[]> encodedBatches) {
        List<byte[]> blocks = new ArrayList<>();
        context.environment
                .fileCache()
                .readFiles(
                        files,
                        data -> DeltaFile.readBlocks(data, data.length)
                                .forEach(block -> blocks.add(block.copyEncoding())));
        blocks.addAll(encodedBatches);
        return blocks;
    }

    private void uploadFile(List<byte[]> blocks, CompletableFuture<LedgerState> ledger) {
        context.handleResult(
                uploadDeltaFile(
                        context,
                        flushingName,
                        removeReplacedFiles(shard.getManifest()),
                        () -> blocks,
                        () -> !isCancelled && waitingTruncationCount == 0),
                file -> context.handleResult(ledger, state -> {
                    if (waitingTruncationCount > 0 && !isCancelled) {
                        // The file has only truncated rows, and may not have been stored.
                        shard.getCollector().addCandidates(List.of(flushingName));
                        flushingName = "";
                        replacedFiles = List.of();
                        flushWaitingCommits();
                    } else {
                        context.metrics.flushedFiles.increment();
                        recordFlush(file, state);
                    }
                }));
    }

    /** Returns {@code manifest} without replacedFiles, and with the flushed_sequence that the running flush's file follows. */
    private Manifest removeReplacedFiles(Manifest manifest) {
        Set<String> names = getReplacedFileNames();
        List<FileMetadata> otherFiles = manifest.getFilesList().stream()
                .filter(file -> !names.contains(file.getName()))
                .toList();
        checkState(otherFiles.size() + names.size() == manifest.getFilesCount(), "Files %s are not all live", names);
        return manifest.toBuilder()
                .clearFiles()
                .addAllFiles(otherFiles)
                .setFlushedSequence(Math.max(
                        getTruncatedSequence(), manifest.getFlushedSequence() - KeyRanges.sumRows(replacedFiles)))
                .build();
    }

    private List<ProducerState> listFlushingRequests() {
        return flushingCommits.stream()
                .flatMap(commit -> commit.producers().stream())
                .toList();
    }

    /** @param file null if the flushed commits have no row */
    private void recordFlush(@Nullable FileMetadata file, LedgerState ledger) {
        ManifestEdits edits = new ManifestEdits(TableEdits.collectEdits(flushingCommits));
        if (!edits.hasPartitionTombstones()) {
            swapManifest(file, ledger, edits);
            return;
        }
        List<FileMetadata> files = Stream.concat(shard.getManifest().getFilesList().stream(), Stream.ofNullable(file))
                .toList();
        context.handleResult(
                context.computeInBackground(() -> {
                    try (ShardSnapshot snapshot = shard.getTable().acquireSnapshot()) {
                        edits.computeOverlaps(snapshot, files);
                        return edits;
                    }
                }),
                _ -> swapManifest(file, ledger, edits),
                error -> {
                    LOGGER.warn(
                            "Cannot find the dropped files of {}",
                            StoredManifest.describeShard(shard.getManifest()),
                            error);
                    swapManifest(file, ledger, edits);
                });
    }

    private void swapManifest(@Nullable FileMetadata file, LedgerState ledger, ManifestEdits edits) {
        if (isCancelled) {
            return;
        }
        UnaryOperator<Manifest> addFile = manifest -> edits
                .applyEdits(
                        file == null
                                ? removeReplacedFiles(manifest)
                                : StoredManifest.addDeltaFile(removeReplacedFiles(manifest), file))
                .toBuilder()
                .setTombstoneHoldSequence(flushingCommits.getLast().tombstoneHoldSequence())
                .build();
        shard.getManifestWriter()
                .editManifest(
                        manifest -> shard.getLog()
                                .setManifestPosition(
                                        applyBulkEdits(TombstoneRetention.recordFlush(
                                                LedgerStates.setLedger(
                                                        addFile.apply(RowSelections.removeFlushedRows(
                                                                manifest, flushingCommits)),
                                                        ledger),
                                                flushingCommits.getLast().expiredSequence())),
                                        flushingCommits.getLast().position().endSlot()),
                        () -> {
                            shard.getCollector()
                                    .addCandidates(shard.getLedger().commitCheckpoint(ledger, listFlushingRequests()));
                            if (file != null) {
                                shard.getJobs().replaceInputs(getReplacedFileNames(), file);
                            }
                            finishFlush(edits.getRemovedFiles());
                        });
    }

    private Manifest applyBulkEdits(Manifest manifest) {
        Manifest result = manifest;
        for (Commit commit : flushingCommits) {
            result = commit.bulkEdit().orElse(UnaryOperator.identity()).apply(result);
        }
        return result;
    }

    private void finishFlush(List<FileMetadata> droppedFiles) {
        if (flushingCommits.stream().anyMatch(commit -> commit.bulkEdit().isPresent())) {
            // The files of an ended reservation are garbage.
            shard.getCollector().requestSweep();
        }
        TableEdits edits = TableEdits.collectEdits(flushingCommits);
        shard.getJobs().getRowTracer().recordFlush(shard.getManifest().getFlushedSequence(), flushStartNanos);
        if (edits.getCount() > 0) {
            shard.getJobs().getRowTracer().discardFlushedRows();
            shard.getCollector().addCandidates(KeyRanges.getNames(droppedFiles));
            shard.getApplier().handleFlushedEdits(edits, droppedFiles);
        }
        // The manifest's delta files are counted by the shard.
        flushingCommits.forEach(
                commit -> shard.getBacklog().removeUnflushedRows(commit.rowCount(), commit.expandedBytes()));
        encodedBytes -= sumEncodedBytes(flushingCommits);
        shard.getCollector().addCandidates(getReplacedFileNames());
        replacedFiles = List.of();
        flushingCommits.clear();
        flushingName = "";
        continueFlushing();
    }

    private void continueFlushing() {
        if (!flushRequests.isEmpty() || suspension != null || isFlushDue()) {
            startFlush();
        }
        if (isCancelled || !isFlushing()) {
            flushRequests.forEach(request -> request.complete(null));
            flushRequests.clear();
            Optional.ofNullable(suspension).ifPresent(result -> result.complete(null));
        }
    }
}
