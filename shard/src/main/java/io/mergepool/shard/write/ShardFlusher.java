package io.mergepool.shard.write;

import io.mergepool.format.batch.DeltaFile;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.WriteAheadLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Moves a shard's committed rows from the WAL into delta files, one file at a time. */
public final class ShardFlusher {
    /** A flush starts at this size, and a delta file ends with the commit that reaches it. */
    public static final long TARGET_DELTA_BYTES = 32L << 20;

    private final HostContext context;
    private final OwnedShard shard;

    private final Deque<Commit> waitingCommits = new ArrayDeque<>();
    private final List<Commit> flushingCommits = new ArrayList<>();
    private final List<CompletableFuture<Void>> flushRequests = new ArrayList<>();
    private long waitingRowCount;
    private long waitingBytes;
    private String flushingName = "";

    public ShardFlusher(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
    }

    public static String createDeltaName(HostContext context, ShardId shard, long epoch) {
        return BucketLayout.getEpochPrefix(shard, epoch) + context.createUniqueName() + ".delta";
    }

    /** Stores {@code encodedBatches}, which follow the flushed_sequence of {@code manifest}. */
    public static CompletableFuture<FileMetadata> uploadDeltaFile(
            HostContext context, String name, Manifest manifest, Supplier<List<byte[]>> encodedBatches) {
        return context.continueOnLoop(context.computeInBackground(
                        () -> DeltaFile.writeEncoded(name, encodedBatches.get(), manifest.getFlushedSequence() + 1)))
                .thenCompose(file ->
                        context.store.put(name, ByteBuffer.wrap(file.data())).thenApply(_ -> file.metadata()));
    }

    void addCommit(Commit commit) {
        waitingCommits.add(commit);
        waitingRowCount += commit.rowCount();
        waitingBytes += commit.encodedBytes();
        if (waitingBytes >= TARGET_DELTA_BYTES) {
            startFlush();
        }
        shard.handleCommit(commit);
    }

    /** Returns the fraction of the backlog bound that waits for a flush to start. */
    public double getWaitingFraction() {
        return shard.computeBacklogFraction(waitingRowCount, waitingBytes);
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

    public Optional<WriteAheadLog.Position> findOldestPosition() {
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

    /** Does nothing while a flush is in progress. */
    public void startFlush() {
        if (isFlushing() || waitingCommits.isEmpty()) {
            return;
        }
        for (long bytes = 0; bytes < TARGET_DELTA_BYTES && !waitingCommits.isEmpty(); ) {
            Commit commit = waitingCommits.removeFirst();
            flushingCommits.add(commit);
            waitingRowCount -= commit.rowCount();
            waitingBytes -= commit.encodedBytes();
            bytes += commit.encodedBytes();
        }
        List<byte[]> encodedBatches = flushingCommits.stream()
                .flatMap(commit -> commit.encodedBatches().stream())
                .toList();
        if (encodedBatches.isEmpty()) {
            recordFlush(UnaryOperator.identity());
            return;
        }
        flushingName =
                createDeltaName(context, shard.getId(), shard.getManifest().getEpoch());
        context.handleResult(
                uploadDeltaFile(context, flushingName, shard.getManifest(), () -> encodedBatches), file -> {
                    context.metrics.flushedFiles.increment();
                    recordFlush(manifest -> StoredManifest.addDeltaFile(manifest, file));
                });
    }

    private void recordFlush(UnaryOperator<Manifest> addFile) {
        List<ProducerState> producers = flushingCommits.stream()
                .flatMap(commit -> commit.producers().stream())
                .toList();
        shard.getManifestWriter()
                .editManifest(
                        manifest -> ProducerTable.addBatches(addFile.apply(manifest), producers), this::finishFlush);
    }

    private void finishFlush() {
        // The manifest's delta files are counted by the shard.
        flushingCommits.forEach(commit -> shard.addBacklog(-commit.rowCount(), -commit.encodedBytes(), 0));
        flushingCommits.clear();
        flushingName = "";
        continueFlushing();
    }

    private void continueFlushing() {
        if (!flushRequests.isEmpty() || waitingBytes >= TARGET_DELTA_BYTES) {
            startFlush();
        }
        if (!isFlushing()) {
            flushRequests.forEach(request -> request.complete(null));
            flushRequests.clear();
        }
    }
}
