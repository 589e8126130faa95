package io.mergepool.shard.write;

import io.mergepool.format.batch.DeltaFile;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.ShardJobs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Decides which shards are flushed to relieve the backlog bound, and which small delta files a flush replaces. */
public final class FlushPolicy {
    /** The largest shards are flushed from this fraction of the bound on, so deltas are as large as is safe. */
    private static final double FLUSH_BACKLOG_FRACTION = 0.45;

    /** While the pool is behind, this fraction of the bound may wait for a flush, so deltas do not become tiny. */
    private static final double MAX_WAITING_FRACTION = 0.2;

    private static final double MIN_WAITING_FRACTION = 0.002;

    /** A shard has this many delta files outside jobs only while the pool starts none of its jobs. */
    private static final int CONCATENATION_FILE_COUNT = 8;

    /** From this fraction of the file bound on, a flush replaces every file that it can. */
    private static final double EAGER_CONCATENATION_FRACTION = 0.5;

    private final Backlog backlog;
    private final Supplier<List<ShardFlusher>> listFlushers;
    private double waitingFraction;

    public FlushPolicy(Backlog backlog, Supplier<List<ShardFlusher>> listFlushers) {
        this.backlog = backlog;
        this.listFlushers = listFlushers;
    }

    void addWaitingFraction(double change) {
        waitingFraction += change;
    }

    /** Near the bound, less may wait: a tenant with a small share must have its rows merged before it reaches that. */
    public void flushLargestShards() {
        double limit = Math.clamp(backlog.getFreeFraction() / 2, MIN_WAITING_FRACTION, MAX_WAITING_FRACTION);
        if (waitingFraction < limit || backlog.getFraction() < FLUSH_BACKLOG_FRACTION) {
            return;
        }
        List<ShardFlusher> flushers = new ArrayList<>(listFlushers.get());
        flushers.sort(Comparator.comparingDouble(flusher -> -flusher.getWaitingFraction()));
        double remainingFraction = waitingFraction;
        for (int index = 0; index < flushers.size() && remainingFraction >= limit; index++) {
            remainingFraction -= flushers.get(index).getWaitingFraction();
            flushers.get(index).startFlush();
        }
    }

    /**
     * Returns the newest delta files, in sequence order, whose blocks the next flush copies into its own file. That
     * keeps a shard at a few files through a pool outage. A file is copied when the rows after it have reached half its
     * size, so each row is copied a logarithmic number of times. Near the file bound, the inputs of a job that
     * has not started are copied too.
     */
    List<FileMetadata> selectReplacedFiles(Manifest manifest, ShardJobs jobs, long flushBytes) {
        // All shards may flush at once, and after a refusal there is no further flush that could reduce the count.
        boolean isEager = backlog.getFileFraction() >= EAGER_CONCATENATION_FRACTION
                || backlog.reachesFileShare(listFlushers.get().size());
        Set<String> busyNames = isEager ? jobs.getFixedFileNames() : jobs.getJobFileNames();
        List<FileMetadata> newestFirst = KeyRanges.selectFiles(manifest.getFilesList(), FileKind.DELTA).stream()
                .filter(file -> !busyNames.contains(file.getName()))
                .sorted(Comparator.comparingLong(file -> -file.getMaxSequence()))
                .toList();
        if (!isEager && newestFirst.size() < CONCATENATION_FILE_COUNT) {
            return List.of();
        }
        List<FileMetadata> replacedFiles = new ArrayList<>();
        long totalBytes = flushBytes;
        long lastSequence = manifest.getFlushedSequence();
        for (FileMetadata file : newestFirst) {
            long fileBytes = DeltaFile.getExpandedBytes(file);
            if (file.getMaxSequence() != lastSequence
                    || file.getDroppedPartitionsCount() > 0
                    || totalBytes + fileBytes > ShardFlusher.TARGET_DELTA_BYTES
                    || (!isEager && fileBytes > 2 * totalBytes)) {
                break;
            }
            replacedFiles.addFirst(file);
            totalBytes += fileBytes;
            lastSequence = file.getMinSequence() - 1;
        }
        return replacedFiles;
    }
}
