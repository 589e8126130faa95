package io.mergepool.bench.run;

import io.mergepool.bench.load.LoadGenerator;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/** Compares the stored bytes with the size of the live rows. Thread-safe. */
final class StorageMonitor {
    private final MergepoolClient client;
    private final LoadGenerator generator;
    private final LongSupplier bucketBytes;
    private final List<Sample> samples = new ArrayList<>();

    record Sample(long liveRowCount, long liveBytes, long manifestBytes, long bucketBytes) {
        double computeManifestRatio() {
            return (double) manifestBytes / liveBytes;
        }

        double computeBucketRatio() {
            return (double) bucketBytes / liveBytes;
        }
    }

    StorageMonitor(MergepoolClient client, LoadGenerator generator, LongSupplier bucketBytes) {
        this.client = client;
        this.generator = generator;
        this.bucketBytes = bucketBytes;
    }

    /** Estimates the size of {@code liveRowCount} rows after a full merge, from the bytes per row of the base files. */
    static long estimateLiveBytes(List<FileMetadata> files, long liveRowCount) {
        List<FileMetadata> baseFiles =
                files.stream().filter(file -> file.getKind() == FileKind.BASE).toList();
        long rowCount = baseFiles.stream()
                .mapToLong(file -> file.getRowCount() - file.getTombstoneCount())
                .sum();
        return rowCount == 0 ? 0 : Math.round((double) sumFileBytes(baseFiles) / rowCount * liveRowCount);
    }

    /** Takes no sample if a manifest is unavailable or no table has a base file. */
    void sampleTables(TimeSeries series, double seconds) {
        long liveRowCount = 0;
        long liveBytes = 0;
        long manifestBytes = 0;
        for (int index = 0; index < generator.listTenants().size(); index++) {
            List<FileMetadata> files;
            try {
                files = client
                        .callAdmin(
                                AdminServiceGrpc.getGetManifestsMethod(),
                                generator.listTables().get(index))
                        .getManifestsList()
                        .stream()
                        .flatMap(manifest -> manifest.getFilesList().stream())
                        .toList();
            } catch (MergepoolException _) {
                return;
            }
            long tableRowCount = generator.countLiveRows(index);
            liveRowCount += tableRowCount;
            liveBytes += estimateLiveBytes(files, tableRowCount);
            manifestBytes += sumFileBytes(files);
        }
        if (liveBytes > 0) {
            Sample sample = new Sample(liveRowCount, liveBytes, manifestBytes, bucketBytes.getAsLong());
            series.putValue(seconds, "storage", sample);
            synchronized (this) {
                samples.add(sample);
            }
        }
    }

    synchronized Optional<RunReport.Storage> summarizeSamples() {
        if (samples.isEmpty()) {
            return Optional.empty();
        }
        Sample last = samples.getLast();
        return Optional.of(new RunReport.Storage(
                last.liveRowCount(),
                last.liveBytes(),
                last.manifestBytes(),
                last.bucketBytes(),
                TimeSeries.roundFigure(last.computeManifestRatio()),
                findPeak(Sample::computeManifestRatio),
                TimeSeries.roundFigure(last.computeBucketRatio()),
                findPeak(Sample::computeBucketRatio)));
    }

    private double findPeak(ToDoubleFunction<Sample> ratio) {
        return TimeSeries.roundFigure(samples.stream().mapToDouble(ratio).max().orElseThrow());
    }

    private static long sumFileBytes(List<FileMetadata> files) {
        return files.stream().mapToLong(FileMetadata::getSizeBytes).sum();
    }
}
