package io.mergepool.shard.compaction;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.protocol.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs the production merge policy over real key sets, with instant merges and a fixed row size. Its main method prints
 * the comparison in journal/merge-policy.md.
 */
final class MergePolicyModel {
    /** The first two are the hot shards of workloads/flash-sale.json at a rate multiplier of 8. */
    enum Workload {
        RECENT_UPDATES(100_000, 50_000, 170, 0.25, 0.15),
        ZIPF_UPDATES(100_000, 50_000, 130, 0.06, 0.04),
        UNIFORM_UPDATES(1_000_000, 20_000, 300, 0, 0),
        APPEND_ONLY(0, 20_000, 300, 1, 0),
        /** Ranges are scaled down so that the shard spans about twenty. */
        LARGE_SHARD(2_000_000, 20_000, 300, 0.05, 0.05),
        /** A shard of workloads/endurance.json for three hours, scaled down in the same way. */
        LARGE_SHARD_RECENT_UPDATES(562_500, 2_500, 270, 0, 0),
        /** Updates every row in key order, twice, scaled down in the same way. */
        LARGE_SHARD_SWEEP(562_500, 2_500, 450, 0, 0),
        /** A shard of 560 MB with deltas of 120,000 rows, scaled down in the same way. */
        LARGE_SHARD_SALE(234_000, 3_750, 200, 0.15, 0.15),
        /** Inserts of random keys up to 6 GB with deltas of 400,000 rows, scaled down by FULL_SHARD_SCALE. */
        FULL_SHARD_LOAD(0, 1_560, 200, 1, 0),
        /** A shard of 6 GB with deltas of 50,000 rows, scaled down by FULL_SHARD_SCALE. */
        FULL_SHARD(312_500, 195, 3000, 0.05, 0.05),
        /** The same with deltas of 400,000 rows. */
        FULL_SHARD_SALE(312_500, 1_560, 500, 0.05, 0.05);

        final int initialRowCount;
        final int deltaRowCount;
        final int deltaCount;
        final double insertFraction;
        final double deleteFraction;

        Workload(int initialRowCount, int deltaRowCount, int deltaCount, double insertFraction, double deleteFraction) {
            this.initialRowCount = initialRowCount;
            this.deltaRowCount = deltaRowCount;
            this.deltaCount = deltaCount;
            this.insertFraction = insertFraction;
            this.deleteFraction = deleteFraction;
        }
    }

    record Result(
            double writeAmplification,
            double peakSpaceAmplification,
            double meanRunCount,
            double filesPerDelta,
            long maxJobBytes) {}

    private static final int ROW_BYTES = 75;
    private static final int LARGE_SHARD_SCALE = 32;
    private static final int FULL_SHARD_SCALE = 256;

    private final Workload workload;
    private final MergePolicyConfiguration configuration;
    private final MergePolicy policy;
    private final RangeStagger stagger = new RangeStagger();
    private final RandomGenerator random = new SplittableRandom(1);
    private final List<FileMetadata> files = new ArrayList<>();
    /** A row is key (31 bits), sequence (31 bits) and a tombstone flag, so rows sort by key and then sequence. */
    private final Map<String, long[]> rowsByName = new HashMap<>();

    private final Map<String, long[]> deadRowCounters = new HashMap<>();

    /** By key: the dead-row counter of the file that holds its live row. */
    private final long[][] countersByKey;

    private final long[] latestRows;
    private final int[] liveKeys;
    private int liveRowCount;
    private int nextKey;
    private long lastSequence;
    private long lastRunId;
    private long writtenRowCount;
    private long writtenFileCount;
    private long maxJobBytes;

    MergePolicyModel(Workload workload, MergePolicyConfiguration base) {
        int scale = workload.name().startsWith(Workload.LARGE_SHARD.name())
                ? LARGE_SHARD_SCALE
                : workload.name().startsWith(Workload.FULL_SHARD.name()) ? FULL_SHARD_SCALE : 1;
        this.workload = workload;
        configuration = new MergePolicyConfiguration(
                base.tierRunCount(),
                base.maxRunCount(),
                base.maxDeadRowRatio(),
                base.rangeBytes() / scale,
                base.targetFileBytes() / scale,
                base.maxDeltaAge(),
                base.idleDuration());
        policy = new MergePolicy(configuration, false);
        latestRows = new long[workload.initialRowCount + workload.deltaRowCount * workload.deltaCount];
        liveKeys = new int[latestRows.length];
        countersByKey = new long[latestRows.length][];
    }

    long getRangeBytes() {
        return configuration.rangeBytes();
    }

    Result runWorkload() {
        if (workload.initialRowCount > 0) {
            addFile(
                    FileKind.DELTA,
                    LongStream.generate(this::insertRow)
                            .limit(workload.initialRowCount)
                            .toArray());
            runMerges(0);
        }
        writtenRowCount = 0;
        writtenFileCount = 0;
        maxJobBytes = 0;
        double peakSpaceAmplification = 0;
        long runCountSum = 0;
        for (int index = 0; index < workload.deltaCount; index++) {
            addFile(
                    FileKind.DELTA,
                    LongStream.generate(this::drawRow)
                            .limit(workload.deltaRowCount)
                            .toArray());
            runMerges(0);
            peakSpaceAmplification = Math.max(peakSpaceAmplification, (double) KeyRanges.sumRows(files) / liveRowCount);
            runCountSum += 1 + policy.countExtraRuns(files);
        }
        return new Result(
                (double) writtenRowCount / workload.deltaRowCount / workload.deltaCount,
                peakSpaceAmplification,
                (double) runCountSum / workload.deltaCount,
                (double) writtenFileCount / workload.deltaCount,
                maxJobBytes);
    }

    /** Returns the stored rows beyond the live ones after a requested full compaction. */
    long compactFully() {
        runMerges(lastSequence);
        checkState(policy.isCompacted(files, lastSequence, true), "The policy stopped before the request was complete");
        return KeyRanges.sumRows(files) - liveRowCount;
    }

    private long createRow(int key, boolean isTombstone) {
        if (countersByKey[key] != null) {
            countersByKey[key][0]++;
            countersByKey[key] = null;
        }
        latestRows[key] = (long) key << 32 | ++lastSequence << 1 | (isTombstone ? 1 : 0);
        return latestRows[key];
    }

    private long insertRow() {
        // The multiplier is a prime, so the keys are a permutation.
        int key = workload == Workload.FULL_SHARD_LOAD ? (int) (nextKey * 2_654_435_761L % latestRows.length) : nextKey;
        nextKey++;
        liveKeys[liveRowCount++] = key;
        return createRow(key, false);
    }

    private long drawRow() {
        double choice = random.nextDouble();
        if (choice < workload.insertFraction) {
            return insertRow();
        }
        boolean isDelete = choice < workload.insertFraction + workload.deleteFraction;
        double fraction = random.nextDouble();
        int index = Math.clamp(
                (long)
                        switch (workload) {
                            case RECENT_UPDATES -> liveRowCount - 1 + Math.log(1 - fraction) * 0.1 * liveRowCount;
                            case LARGE_SHARD_RECENT_UPDATES ->
                                liveRowCount - 1 + Math.log(1 - fraction) * 0.03 * liveRowCount;
                            case LARGE_SHARD_SWEEP -> lastSequence % liveRowCount;
                            case ZIPF_UPDATES ->
                                isDelete
                                        ? fraction * liveRowCount
                                        : Math.pow(1 + fraction * (Math.pow(liveRowCount + 1, 0.2) - 1), 5) - 1;
                            default -> fraction * liveRowCount;
                        },
                0,
                liveRowCount - 1);
        int key = liveKeys[index];
        if (isDelete) {
            liveKeys[index] = liveKeys[--liveRowCount];
        }
        return createRow(key, isDelete);
    }

    private static int getKey(long row) {
        return (int) (row >>> 32);
    }

    private static long getSequence(long row) {
        return (row & 0xFFFFFFFFL) >>> 1;
    }

    private void addFile(FileKind kind, long[] rows) {
        String name = kind + "-" + lastRunId + "-" + rows[0];
        rowsByName.put(name, rows);
        FileMetadata.Builder file = FileMetadata.newBuilder()
                .setName(name)
                .setKind(kind)
                .setRowCount(rows.length)
                .setSizeBytes((long) rows.length * ROW_BYTES)
                .setTombstoneCount(Arrays.stream(rows).map(row -> row & 1).sum())
                .setMinSequence(Arrays.stream(rows)
                        .map(MergePolicyModel::getSequence)
                        .min()
                        .orElseThrow())
                .setMaxSequence(Arrays.stream(rows)
                        .map(MergePolicyModel::getSequence)
                        .max()
                        .orElseThrow());
        if (kind == FileKind.BASE) {
            writtenFileCount++;
            long[] counter = deadRowCounters.computeIfAbsent(name, _ -> new long[1]);
            for (long row : rows) {
                if ((row & 1) == 1 || latestRows[getKey(row)] != row) {
                    counter[0]++;
                } else {
                    countersByKey[getKey(row)] = counter;
                }
            }
            file.setRunId(lastRunId)
                    .setMinKey(ByteString.copyFrom(Ints.toByteArray(getKey(rows[0]))))
                    .setMaxKey(ByteString.copyFrom(Ints.toByteArray(getKey(rows[rows.length - 1]))));
        }
        files.add(file.build());
    }

    private void runMerges(long fullTargetSequence) {
        while (true) {
            MergePolicy.ShardState state = new MergePolicy.ShardState(
                    files,
                    Set.of(),
                    name -> deadRowCounters.get(name)[0],
                    _ -> 0,
                    workload.deltaRowCount,
                    _ -> true,
                    false,
                    false,
                    false,
                    0,
                    fullTargetSequence);
            stagger.setRanges("tenant", ShardId.getDefaultInstance(), policy.measureLargeRanges(state));
            double dueFraction = fullTargetSequence == 0
                    ? stagger.computeDueFraction("tenant", configuration.maxDeadRowRatio())
                    : Double.POSITIVE_INFINITY;
            List<MergePolicy.Plan> plans = policy.selectDeltaMerge(state)
                    .or(() -> policy.selectStaggeredMerge(state, dueFraction))
                    .map(List::of)
                    .orElseGet(() -> policy.selectRunMerges(state));
            if (plans.isEmpty()) {
                return;
            }
            plans.forEach(plan -> mergeFiles(plan.trigger(), plan.inputs()));
        }
    }

    private void mergeFiles(MergePolicy.Trigger trigger, List<FileMetadata> inputs) {
        MergeSpecification specification = policy.createSpecification(
                Manifest.newBuilder().addAllFiles(files).build(), trigger, inputs);
        long[] rows = inputs.stream()
                .flatMapToLong(input -> Arrays.stream(rowsByName.remove(input.getName())))
                .sorted()
                .toArray();
        files.removeAll(inputs);
        maxJobBytes = Math.max(maxJobBytes, KeyRanges.sumBytes(inputs));
        lastRunId++;
        Deque<Integer> splitKeys = specification.getSplitKeysList().stream()
                .map(key -> Ints.fromByteArray(key.toByteArray()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        int outputCount = 0;
        int fileStart = 0;
        for (int index = 0; index < rows.length; index++) {
            long row = rows[index];
            if ((index + 1 < rows.length && getKey(rows[index + 1]) == getKey(row))
                    || ((row & 1) == 1 && getSequence(row) < specification.getDropTombstonesBelowSequence())) {
                continue;
            }
            boolean isFileEnd = (long) (outputCount - fileStart) * ROW_BYTES >= specification.getTargetFileBytes();
            while (!splitKeys.isEmpty() && splitKeys.getFirst() <= getKey(row)) {
                splitKeys.removeFirst();
                isFileEnd |= !specification.getMaySpanRanges();
            }
            if (isFileEnd && outputCount > fileStart) {
                addFile(FileKind.BASE, Arrays.copyOfRange(rows, fileStart, outputCount));
                fileStart = outputCount;
            }
            rows[outputCount++] = row;
        }
        if (outputCount > fileStart) {
            addFile(FileKind.BASE, Arrays.copyOfRange(rows, fileStart, outputCount));
        }
        writtenRowCount += outputCount;
        Comparator<ByteString> keyOrder = ByteString.unsignedLexicographicalComparator();
        files.replaceAll(file -> file.getRunId() != lastRunId
                ? file
                : file.toBuilder()
                        .setSpansRanges(specification.getSplitKeysList().stream()
                                .anyMatch(key -> keyOrder.compare(file.getMinKey(), key) < 0
                                        && keyOrder.compare(key, file.getMaxKey()) <= 0))
                        .build());
    }

    public static void main(String[] arguments) {
        MergePolicyConfiguration base = MergePolicyConfiguration.DEFAULT;
        double[][] variants = {
            {6, 12, 0.6},
            {2, 2, 1e-9},
            {6, 12, 1e9},
            {1000, 1000, 0.6},
            {4, 8, 0.6},
            {8, 16, 0.6},
            {6, 12, 0.3},
            {6, 12, 0.9}
        };
        System.out.println("tierRunCount, maxRunCount, maxDeadRowRatio | " + Arrays.toString(Workload.values()));
        for (double[] variant : variants) {
            MergePolicyConfiguration configuration = new MergePolicyConfiguration(
                    (int) variant[0],
                    (int) variant[1],
                    variant[2],
                    base.rangeBytes(),
                    base.targetFileBytes(),
                    base.maxDeltaAge(),
                    base.idleDuration());
            System.out.println(Stream.of(Workload.values())
                    .parallel()
                    .map(workload -> new MergePolicyModel(workload, configuration).runWorkload())
                    .map(result -> "%.2f / %.2f / %.1f / %.1f"
                            .formatted(
                                    result.writeAmplification(),
                                    result.peakSpaceAmplification(),
                                    result.meanRunCount(),
                                    result.filesPerDelta()))
                    .collect(Collectors.joining(" | ", Arrays.toString(variant) + " | ", " |")));
        }
    }
}
