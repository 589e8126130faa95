package io.mergepool.shard.compaction;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.MergeSpecification;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Selects a shard's merges from file metadata. Performs no I/O and keeps no state. */
final class MergePolicy {
    enum Trigger {
        REQUESTED,
        DELTA_SIZE,
        DELTA_COUNT,
        DELTA_AGE,
        DEAD_ROWS,
        HOT_SPOT,
        SIZE_TIER,
        RUN_COUNT,
        IDLE
    }

    record Plan(Trigger trigger, List<FileMetadata> inputs) {}

    /**
     * The policy's inputs.
     *
     * @param busyNames the files that belong to a job
     * @param deadRowCounts the tombstones and superseded rows of a base file, by name
     * @param deltaThreshold whether the given delta files are large enough to be worth a job at the node's backlog
     * @param isNearFileBound whether the node needs fewer runs, whatever that costs
     * @param deltaTargetSequence delta files that start at or below it are requested to be merged
     * @param fullTargetSequence files that start at or below it are requested to be merged fully
     */
    record ShardState(
            List<FileMetadata> files,
            Set<String> busyNames,
            ToLongFunction<String> deadRowCounts,
            Predicate<List<FileMetadata>> deltaThreshold,
            boolean hasOldDelta,
            boolean isIdle,
            boolean isNearFileBound,
            long deltaTargetSequence,
            long fullTargetSequence) {
        List<FileMetadata> selectFreeFiles(List<FileMetadata> candidates) {
            return candidates.stream()
                    .filter(file -> !busyNames.contains(file.getName()))
                    .toList();
        }

        boolean areFree(List<FileMetadata> candidates) {
            return selectFreeFiles(candidates).size() == candidates.size();
        }
    }

    private static final int MAX_JOB_DELTA_COUNT = 256;
    private static final int TRIGGER_DELTA_COUNT = 8;
    /** The runs of one tier have at most this multiple of its smallest run's rows. */
    private static final int TIER_SIZE_RATIO = 3;
    /** A run below this fraction of the target file size joins any tier: a file costs more than rewriting it does. */
    private static final double TINY_RUN_FRACTION = 1.0 / 128;
    /** A hot spot is this fraction of a range's rows, in files whose rows are at least HOT_DEAD_FRACTION dead. */
    private static final double HOT_ROW_FRACTION = 0.15;

    private static final double HOT_DEAD_FRACTION = 2.0 / 3;
    /** An idle range is rewritten if that merges or reclaims at least this fraction of its rows. */
    private static final double IDLE_MIN_GAIN_FRACTION = 0.05;

    private final MergePolicyConfiguration configuration;
    private final boolean isPartitioned;

    MergePolicy(MergePolicyConfiguration configuration, boolean isPartitioned) {
        this.configuration = configuration;
        this.isPartitioned = isPartitioned;
    }

    /** Returns a merge of the free delta files, if they are due. */
    Optional<Plan> selectDeltaMerge(ShardState state) {
        List<FileMetadata> deltas = state.selectFreeFiles(KeyRanges.selectFiles(state.files(), FileKind.DELTA));
        Trigger trigger;
        if (deltas.isEmpty()) {
            return Optional.empty();
        } else if (hasDeltaAtOrBelow(deltas, state.deltaTargetSequence())) {
            trigger = Trigger.REQUESTED;
        } else if (state.deltaThreshold().test(deltas)) {
            trigger = Trigger.DELTA_SIZE;
        } else if (deltas.size() >= TRIGGER_DELTA_COUNT) {
            trigger = Trigger.DELTA_COUNT;
        } else if (state.hasOldDelta()) {
            trigger = Trigger.DELTA_AGE;
        } else {
            return Optional.empty();
        }
        return Optional.of(new Plan(trigger, extendDeltaMerge(state, List.of())));
    }

    /**
     * Returns {@code inputs} and the free delta files that fit in one job. If the shard's base files are no larger than
     * those, they join the job too, which saves writing the deltas twice.
     */
    List<FileMetadata> extendDeltaMerge(ShardState state, List<FileMetadata> inputs) {
        List<FileMetadata> extended = new ArrayList<>(inputs);
        long bytes = KeyRanges.sumBytes(inputs);
        for (FileMetadata delta : state.selectFreeFiles(KeyRanges.selectFiles(state.files(), FileKind.DELTA))) {
            bytes += delta.getSizeBytes();
            if (!extended.isEmpty()
                    && (extended.size() >= MAX_JOB_DELTA_COUNT || bytes > configuration.rangeBytes() / 2)) {
                break;
            }
            extended.add(delta);
        }
        List<FileMetadata> baseFiles = KeyRanges.selectFiles(state.files(), FileKind.BASE);
        if (state.areFree(baseFiles) && KeyRanges.sumRows(baseFiles) <= KeyRanges.sumRows(extended)) {
            extended.addAll(baseFiles);
        }
        return extended;
    }

    /** Returns merges of free base files, at most one per key range. */
    List<Plan> selectRunMerges(ShardState state) {
        return findRanges(state.files()).stream()
                .flatMap(range -> selectRangeMerge(state, range).stream())
                .toList();
    }

    private Optional<Plan> selectRangeMerge(ShardState state, List<FileMetadata> range) {
        List<FileMetadata> requested = selectUnmergedFiles(state.files(), range, state.fullTargetSequence());
        if (!requested.isEmpty()) {
            return Optional.of(new Plan(Trigger.REQUESTED, requested))
                    .filter(plan ->
                            state.areFree(requested) && !hasDeltaAtOrBelow(state.files(), state.fullTargetSequence()));
        }
        if (state.areFree(range)) {
            Optional<Trigger> trigger = findWholeRangeTrigger(state, range);
            if (trigger.isPresent()) {
                return Optional.of(new Plan(trigger.get(), range));
            }
        }
        return selectTier(KeyRanges.groupByRun(state.selectFreeFiles(range)));
    }

    private Optional<Trigger> findWholeRangeTrigger(ShardState state, List<FileMetadata> range) {
        List<List<FileMetadata>> runs = KeyRanges.groupByRun(range);
        long rowCount = KeyRanges.sumRows(range);
        long smallRunRowCount = rowCount - KeyRanges.sumRows(runs.getLast());
        // A merge removes a dead row only if its successor is an input too, and one run holds each key at most once.
        long deadRowCount = Math.min(
                smallRunRowCount,
                range.stream()
                                .map(FileMetadata::getName)
                                .mapToLong(state.deadRowCounts())
                                .sum()
                        - KeyRanges.sumTombstones(range));
        long reclaimableRowCount = deadRowCount + countDroppableTombstones(state.files(), range);
        if (reclaimableRowCount >= configuration.maxDeadRowRatio() * (rowCount - reclaimableRowCount)) {
            return Optional.of(Trigger.DEAD_ROWS);
        }
        if (hasHotSpot(state, range, reclaimableRowCount)) {
            return Optional.of(Trigger.HOT_SPOT);
        }
        if (state.isNearFileBound() && runs.size() > 1) {
            return Optional.of(Trigger.RUN_COUNT);
        }
        boolean isWorthRewriting = smallRunRowCount + reclaimableRowCount >= IDLE_MIN_GAIN_FRACTION * rowCount;
        return state.isIdle() && isWorthRewriting ? Optional.of(Trigger.IDLE) : Optional.empty();
    }

    /**
     * Returns whether updates concentrate in a part of a large range. The range's dead-row ratio then rises slowly,
     * while the rows that queries read most are stored several times and fill the file cache. The shard must also have
     * taken as many writes as uniform updates need to reach that ratio, which limits the write amplification.
     */
    private boolean hasHotSpot(ShardState state, List<FileMetadata> range, long reclaimableRowCount) {
        if (KeyRanges.sumBytes(range) < configuration.rangeBytes() / 2) {
            return false;
        }
        long otherRowCount = KeyRanges.sumRows(range) - reclaimableRowCount;
        long oldestRunSequence = KeyRanges.groupByRun(range).stream()
                .mapToLong(KeyRanges::findMaxSequence)
                .min()
                .orElseThrow();
        long writeCount = KeyRanges.findMaxSequence(state.files()) - oldestRunSequence;
        long hotRowCount = KeyRanges.sumRows(range.stream()
                .filter(file ->
                        state.deadRowCounts().applyAsLong(file.getName()) >= HOT_DEAD_FRACTION * file.getRowCount())
                .toList());
        return writeCount >= configuration.maxDeadRowRatio() * otherRowCount
                && Math.min(hotRowCount, reclaimableRowCount) >= HOT_ROW_FRACTION * otherRowCount;
    }

    private Optional<Plan> selectTier(List<List<FileMetadata>> runs) {
        for (int start = 0; start + configuration.tierRunCount() <= runs.size(); start++) {
            long maxRowCount = TIER_SIZE_RATIO * KeyRanges.sumRows(runs.get(start));
            List<List<FileMetadata>> selectedRuns = runs.stream()
                    .filter(run -> KeyRanges.sumRows(run) <= maxRowCount
                            || KeyRanges.sumBytes(run) <= TINY_RUN_FRACTION * configuration.targetFileBytes())
                    .toList();
            if (selectedRuns.size() - start >= configuration.tierRunCount()) {
                return Optional.of(createPlan(Trigger.SIZE_TIER, selectedRuns));
            }
        }
        return runs.size() > configuration.maxRunCount()
                ? Optional.of(createPlan(Trigger.RUN_COUNT, runs.subList(0, configuration.tierRunCount())))
                : Optional.empty();
    }

    private static Plan createPlan(Trigger trigger, List<List<FileMetadata>> runs) {
        return new Plan(trigger, runs.stream().flatMap(List::stream).toList());
    }

    /** Returns whether the rows up to {@code targetSequence} are merged as far as a compaction request asks. */
    boolean isCompacted(List<FileMetadata> files, long targetSequence, boolean isFull) {
        return !hasDeltaAtOrBelow(files, targetSequence)
                && (!isFull
                        || findRanges(files).stream()
                                .allMatch(range -> selectUnmergedFiles(files, range, targetSequence)
                                        .isEmpty()));
    }

    /** Returns the most runs in any key range beyond the first. They count toward the node's file bound. */
    int countExtraRuns(List<FileMetadata> files) {
        return findRanges(files).stream()
                .mapToInt(range -> KeyRanges.groupByRun(range).size() - 1)
                .max()
                .orElse(0);
    }

    /** Fixes a job's inputs. The decision on tombstones holds only for exactly these {@code inputs}. */
    MergeSpecification createSpecification(Manifest manifest, List<FileMetadata> inputs) {
        long tombstoneLimit = KeyRanges.computeTombstoneLimit(manifest.getFilesList(), inputs);
        long minSequence =
                inputs.stream().mapToLong(FileMetadata::getMinSequence).min().orElseThrow();
        long maxSequence = KeyRanges.findMaxSequence(inputs);
        // Only the oldest run of a range is split by partition: splitting the small ones would multiply requests.
        boolean isOldestRun = minSequence < tombstoneLimit;
        return MergeSpecification.newBuilder()
                .setSchema(manifest.getSchema())
                .addAllInputs(inputs)
                .setDropTombstonesBelowSequence(isOldestRun ? Math.min(tombstoneLimit, maxSequence + 1) : 0)
                .setSplitByPartition(isPartitioned && isOldestRun)
                .setTargetFileBytes(configuration.targetFileBytes())
                .addAllSplitKeys(KeyRanges.computeSplitKeys(manifest.getFilesList(), configuration.rangeBytes()))
                .build();
    }

    /** Leaves out large merged files that overlap nothing: rewriting them would gain nothing. */
    private List<List<FileMetadata>> findRanges(List<FileMetadata> files) {
        return KeyRanges.findRanges(
                files,
                configuration.rangeBytes(),
                component -> KeyRanges.sumBytes(component) >= configuration.targetFileBytes() / 4
                        && KeyRanges.sumTombstones(component) == 0
                        && isSingleSplitRun(component));
    }

    /** Returns the files of {@code range} that start at or below {@code targetSequence}, unless fully merged. */
    private List<FileMetadata> selectUnmergedFiles(
            List<FileMetadata> files, List<FileMetadata> range, long targetSequence) {
        List<FileMetadata> selected = range.stream()
                .filter(file -> file.getMinSequence() <= targetSequence)
                .toList();
        return selected.isEmpty() || (isSingleSplitRun(selected) && countDroppableTombstones(files, selected) == 0)
                ? List.of()
                : selected;
    }

    private boolean isSingleSplitRun(List<FileMetadata> files) {
        return files.stream()
                .allMatch(file -> file.getRunId() == files.getFirst().getRunId()
                        && (!isPartitioned || file.getIsSinglePartition()));
    }

    /** Counts only tombstones that a merge of {@code inputs} is certain to drop, so that triggers cannot loop. */
    private static long countDroppableTombstones(List<FileMetadata> files, List<FileMetadata> inputs) {
        long tombstoneLimit = KeyRanges.computeTombstoneLimit(files, inputs);
        return KeyRanges.sumTombstones(inputs.stream()
                .filter(file -> file.getMaxSequence() < tombstoneLimit)
                .toList());
    }

    private static boolean hasDeltaAtOrBelow(List<FileMetadata> files, long sequence) {
        return files.stream().anyMatch(file -> file.getKind() == FileKind.DELTA && file.getMinSequence() <= sequence);
    }
}
