package io.mergepool.shard.compaction;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Follows every thousandth row of a shard from its arrival to its install, for {@link InstallLatency}. */
public final class RowTracer {
    static final int SAMPLING_INTERVAL = 1000;

    /** The times at which a job's last attempt and its install ended each step, and the attempt's waits for the store. */
    static final class JobTimes {
        long grantNanos;
        long downloadWaitNanos;
        long uploadWaitNanos;
        long reportNanos;
        long checkEndNanos;
        long prepareEndNanos;
        long swapEndNanos;
    }

    private record Flush(long startNanos, long endNanos) {}

    private record FlushedRow(long arrivalNanos, Flush flush) {}

    private final InstallLatency latency;
    private final LongSupplier getNanoTime;
    private final NavigableMap<Long, Long> arrivalNanosBySequence = new TreeMap<>();
    private final NavigableMap<Long, FlushedRow> flushedRowsBySequence = new TreeMap<>();

    RowTracer(InstallLatency latency, LongSupplier getNanoTime) {
        this.latency = latency;
        this.getNanoTime = getNanoTime;
    }

    public void recordArrival(long firstSequence, long rowCount) {
        for (long sequence = Math.ceilDiv(firstSequence, SAMPLING_INTERVAL) * SAMPLING_INTERVAL;
                sequence < firstSequence + rowCount;
                sequence += SAMPLING_INTERVAL) {
            arrivalNanosBySequence.put(sequence, getNanoTime.getAsLong());
        }
    }

    /** Records the end of a flush that began at {@code startNanos}. */
    public void recordFlush(long flushedSequence, long startNanos) {
        Flush flush = new Flush(startNanos, getNanoTime.getAsLong());
        Map<Long, Long> arrivals = arrivalNanosBySequence.headMap(flushedSequence, true);
        arrivals.forEach((sequence, nanos) -> flushedRowsBySequence.put(sequence, new FlushedRow(nanos, flush)));
        arrivals.clear();
    }

    /** Forgets the flushed rows, because a table edit may have removed their files. */
    public void discardFlushedRows() {
        flushedRowsBySequence.clear();
    }

    /** Records the end of the install of {@code job}. */
    void recordInstall(MergeJob job) {
        for (FileMetadata delta : KeyRanges.selectFiles(job.inputs, FileKind.DELTA)) {
            Map<Long, FlushedRow> rows =
                    flushedRowsBySequence.subMap(delta.getMinSequence(), true, delta.getMaxSequence(), true);
            rows.values().forEach(row -> recordRow(row, job.creationNanos, job.times));
            rows.clear();
        }
    }

    private void recordRow(FlushedRow row, long jobCreationNanos, JobTimes times) {
        // A queued job takes the files that are flushed before its first attempt.
        long thresholdNanos = Math.max(0, jobCreationNanos - row.flush.endNanos);
        latency.recordRow(
                row.flush.startNanos - row.arrivalNanos,
                row.flush.endNanos - row.flush.startNanos,
                thresholdNanos,
                times.grantNanos - row.flush.endNanos - thresholdNanos,
                times.downloadWaitNanos,
                Math.max(0, times.reportNanos - times.grantNanos - times.downloadWaitNanos - times.uploadWaitNanos),
                times.uploadWaitNanos,
                times.checkEndNanos - times.reportNanos,
                times.prepareEndNanos - times.checkEndNanos,
                times.swapEndNanos - times.prepareEndNanos,
                getNanoTime.getAsLong() - times.swapEndNanos);
    }
}
