package io.mergepool.shard.compaction;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.MergeSpecification;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Selects a shard's merges from file metadata. Performs no I/O and keeps no state. */
final class MergePolicy {
    enum Trigger {
        REQUESTED,
        DELTA_SIZE,
        DELTA_COUNT,
        DELTA_AGE,
        DEAD_ROWS,
        /** The range is merged before it reaches the dead-row ratio; see {@link RangeStagger}. */
        STAGGER,
        HOT_SPOT,
        SIZE_TIER,
        RUN_COUNT,
        IDLE,
        MISSING_INDEX,
        /** The inputs are the staged rows of a bulk commit, and not live files. */
        BULK_COMMIT,
        DROPPED_PARTITION
    }

    /**
     * @param isDeferrable whether the merge is long and can wait. A node runs few such merges per tenant at a time, because the
     *     ranges of a table come due together, and would take the slots that its delta merges need
     */
    record Plan(Trigger trigger, List<FileMetadata> inputs, boolean isDeferrable) {
        Plan(Trigger trigger, List<FileMetadata> inputs) {
            this(trigger, inputs, false);
        }
    }

    /**
     * The policy's inputs.
     *
     * @param busyNames the files that belong to a job
     * @param deadRowCounts the tombstones and superseded rows of a base file, by name
     * @param deadSampleFractions the fraction of a base file's size_sample_rows that are among those, by name
     * @param deltaMergeRowCount the typical rows of a recent delta merge, or 0 if there was none
     * @param deltaThreshold whether the given delta files are large enough to be worth a job at the node's backlog
     * @param isNearFileBound whether the node needs fewer runs, whatever that costs
     * @param deltaTargetSequence delta files that start at or below it are requested to be merged
     * @param fullTargetSequence files that start at or below it are requested to be merged fully
     */
    record ShardState(
            List<FileMetadata> files,
            Set<String> busyNames,
            ToLongFunction<String> deadRowCounts,
            ToDoubleFunction<String> deadSampleFractions,
            long deltaMergeRowCount,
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

    /** A new run is split at range boundaries only if that leaves this fraction of the target file size for each range. */
    private static final double MIN_SPLIT_FILE_FRACTION = 1.0 / 16;

    /** Tiers grow up to this multiple of their configured run count, so that a row passes through at most two. */
    private static final int MAX_TIER_GROWTH = 2;

    /** At this multiple of the dead-row ratio, a range's merge is not deferred, and a shard's spanning runs are split. */
    private static final double OVERDUE_RATIO_FACTOR = 1.2;

    /** A shard below this multiple of the configured range size has ranges of half that size. */
    private static final int SMALL_SHARD_RANGE_COUNT = 4;

    private final MergePolicyConfiguration configuration;
    private final boolean isPartitioned;
    private final long retainedSequence;

    MergePolicy(MergePolicyConfiguration configuration, boolean isPartitioned) {
        this(configuration, isPartitioned, Long.MAX_VALUE);
    }

    /** @param retainedSequence tombstones from this sequence on are kept */
    MergePolicy(MergePolicyConfiguration configuration, boolean isPartitioned, long retainedSequence) {
        this.retainedSequence = retainedSequence;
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
     * Returns {@code inputs} and the free delta files that fit in one job. If the shard's base files have no more rows than
     * those, they join the job too, which saves writing the deltas twice. Their bytes are limited because the job is hard to preempt.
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
        if (state.areFree(baseFiles)
                && KeyRanges.sumRows(baseFiles) <= KeyRanges.sumRows(extended)
                && KeyRanges.sumBytes(baseFiles) <= configuration.rangeBytes() / 2) {
            extended.addAll(baseFiles);
        }
        return extended;
    }

    /** Returns merges of free base files: at most one of the spanning runs, and then at most one per key range. */
    List<Plan> selectRunMerges(ShardState state) {
        List<List<FileMetadata>> ranges = findRanges(state.files());
        int tierRunCount = computeTierRunCount(state);
        List<Plan> plans = new ArrayList<>();
        selectSpanningMerge(state, tierRunCount).ifPresent(plans::add);
        // The planner may start only some, and the range with the oldest run has waited longest.
        ranges.stream()
                .flatMap(range -> selectRangeMerge(state, range, tierRunCount).stream())
                .sorted(Comparator.comparingLong(plan -> plan.inputs().stream()
                        .mapToLong(FileMetadata::getRunId)
                        .min()
                        .orElseThrow()))
                .forEach(plans::add);
        return plans;
    }

    /** Returns the input of {@link RangeStagger}. A range whose largest run is being merged counts as having no dead rows. */
    List<RangeStagger.RangeSpace> measureLargeRanges(ShardState state) {
        return KeyRanges.findRanges(state.files(), computeRangeBytes(state.files()), _ -> false).stream()
                .filter(this::isLarge)
                .map(range -> new RangeStagger.RangeSpace(
                        KeyRanges.sumBytes(range),
                        state.areFree(KeyRanges.groupByRun(range).getLast()) ? estimateDeadFraction(state, range) : 0))
                .toList();
    }

    /** Returns a merge of the free large range with the highest dead fraction, if that is at least {@code dueFraction}. */
    Optional<Plan> selectStaggeredMerge(ShardState state, double dueFraction) {
        return findRanges(state.files()).stream()
                .filter(range ->
                        isLarge(range) && state.areFree(range) && estimateDeadFraction(state, range) >= dueFraction)
                .max(Comparator.comparingDouble(range -> estimateDeadFraction(state, range)))
                .map(range -> new Plan(Trigger.STAGGER, range, true));
    }

    private boolean isLarge(List<FileMetadata> range) {
        return KeyRanges.sumBytes(range) >= 2 * configuration.targetFileBytes();
    }

    private double estimateDeadFraction(ShardState state, List<FileMetadata> range) {
        return ReclaimableSpace.estimate(state, range, retainedSequence).getDeadFraction();
    }

    /** Returns merges of the free files of each range, and of the spanning runs, that include one of {@code names}. */
    List<Plan> selectRewrites(ShardState state, Trigger trigger, Set<String> names) {

        Predicate<List<FileMetadata>> isUnaffected = files -> Collections.disjoint(KeyRanges.getNames(files), names);
        return Stream.concat(
                        Stream.of(KeyRanges.selectSpanningFiles(state.files())),
                        KeyRanges.findRanges(state.files(), computeRangeBytes(state.files()), isUnaffected).stream())
                .map(state::selectFreeFiles)
                .filter(isUnaffected.negate())
                .map(files -> new Plan(trigger, files))
                .toList();
    }

    /** Returns the run count at which three levels of runs hold the delta merges between two merges of a whole range. */
    private int computeTierRunCount(ShardState state) {
        if (state.deltaMergeRowCount() == 0) {
            return configuration.tierRunCount();
        }
        // Files without a dead row are not being updated, and do not wait for a merge of their range.
        long liveRowCount = 0;
        for (FileMetadata file : KeyRanges.selectFiles(state.files(), FileKind.BASE)) {
            long deadRowCount = state.deadRowCounts().applyAsLong(file.getName());
            liveRowCount += deadRowCount == 0 ? 0 : file.getRowCount() - deadRowCount;
        }
        double deltaMergeCount = Math.min(1, configuration.maxDeadRowRatio())
                * (double) liveRowCount
                / (double) state.deltaMergeRowCount();
        return Math.clamp(
                (long) Math.ceil(Math.cbrt(deltaMergeCount)),
                configuration.tierRunCount(),
                MAX_TIER_GROWTH * configuration.tierRunCount());
    }

    private Optional<Plan> selectSpanningMerge(ShardState state, int tierRunCount) {
        List<FileMetadata> files = state.selectFreeFiles(KeyRanges.selectSpanningFiles(state.files()));
        if (files.isEmpty()) {
            return Optional.empty();
        }
        if (hasFileAtOrBelow(files, state.fullTargetSequence())) {
            return Optional.of(new Plan(Trigger.REQUESTED, files));
        }
        if (state.isIdle()) {
            return Optional.of(new Plan(Trigger.IDLE, files));
        }
        List<FileMetadata> baseFiles = KeyRanges.selectFiles(state.files(), FileKind.BASE);
        if (ReclaimableSpace.estimate(state, baseFiles, retainedSequence)
                .reachesRatio(OVERDUE_RATIO_FACTOR * configuration.maxDeadRowRatio())) {
            return Optional.of(new Plan(Trigger.DEAD_ROWS, files));
        }
        List<List<FileMetadata>> runs = KeyRanges.groupByRun(files);
        return state.isNearFileBound() && runs.size() > 1
                ? Optional.of(new Plan(Trigger.RUN_COUNT, files))
                : selectTier(runs, tierRunCount);
    }

    private Optional<Plan> selectRangeMerge(ShardState state, List<FileMetadata> range, int tierRunCount) {
        List<FileMetadata> requested = selectUnmergedFiles(state.files(), range, state.fullTargetSequence());
        if (!requested.isEmpty()) {
            return Optional.of(new Plan(Trigger.REQUESTED, requested))
                    .filter(plan ->
                            state.areFree(requested) && areAllInRanges(state.files(), state.fullTargetSequence()));
        }
        List<List<FileMetadata>> runs = KeyRanges.groupByRun(state.selectFreeFiles(range));
        if (!state.areFree(range)) {
            return selectTier(runs, tierRunCount);
        }
        ReclaimableSpace space = ReclaimableSpace.estimate(state, range, retainedSequence);
        // Rewriting most of the small runs shortly before the whole range is merged would gain little.
        boolean isWholeMergeNear =
                space.reachesRatio(configuration.maxDeadRowRatio() / 2) && runs.size() <= 2 * tierRunCount;
        boolean isDeferrable =
                isLarge(range) && !space.reachesRatio(OVERDUE_RATIO_FACTOR * configuration.maxDeadRowRatio());
        return findWholeRangeTrigger(state, range, space)
                .map(trigger -> new Plan(trigger, range, isDeferrable && trigger != Trigger.RUN_COUNT))
                .or(() -> selectTier(runs, tierRunCount)
                        .filter(plan ->
                                !isWholeMergeNear || 2 * KeyRanges.sumRows(plan.inputs()) < space.smallRunRowCount()));
    }

    private Optional<Trigger> findWholeRangeTrigger(
            ShardState state, List<FileMetadata> range, ReclaimableSpace space) {
        if (space.reachesRatio(configuration.maxDeadRowRatio())) {
            return Optional.of(Trigger.DEAD_ROWS);
        }
        if (hasHotSpot(state, range, space.rowCount())) {
            return Optional.of(Trigger.HOT_SPOT);
        }
        if (state.isNearFileBound() && space.smallRunRowCount() > 0) {
            return Optional.of(Trigger.RUN_COUNT);
        }
        double gainFraction =
                (double) space.smallRunRowCount() / (double) KeyRanges.sumRows(range) + space.getDeadFraction();
        return state.isIdle() && gainFraction >= IDLE_MIN_GAIN_FRACTION ? Optional.of(Trigger.IDLE) : Optional.empty();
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

    private Optional<Plan> selectTier(List<List<FileMetadata>> runs, int tierRunCount) {
        for (int start = 0; start + tierRunCount <= runs.size(); start++) {
            long maxRowCount = TIER_SIZE_RATIO * KeyRanges.sumRows(runs.get(start));
            List<List<FileMetadata>> selectedRuns = runs.stream()
                    .filter(run -> KeyRanges.sumRows(run) <= maxRowCount
                            || KeyRanges.sumBytes(run) <= TINY_RUN_FRACTION * configuration.targetFileBytes())
                    .toList();
            if (selectedRuns.size() - start >= tierRunCount) {
                return Optional.of(createPlan(Trigger.SIZE_TIER, selectedRuns));
            }
        }
        return runs.size() > configuration.maxRunCount() * tierRunCount / configuration.tierRunCount()
                ? Optional.of(createPlan(Trigger.RUN_COUNT, runs.subList(0, tierRunCount)))
                : Optional.empty();
    }

    private Plan createPlan(Trigger trigger, List<List<FileMetadata>> runs) {
        List<FileMetadata> inputs = runs.stream().flatMap(List::stream).toList();
        return new Plan(
                trigger,
                inputs,
                trigger == Trigger.SIZE_TIER && KeyRanges.sumBytes(inputs) >= configuration.rangeBytes());
    }

    /** Returns whether the rows up to {@code targetSequence} are merged as far as a compaction request asks. */
    boolean isCompacted(List<FileMetadata> files, long targetSequence, boolean isFull) {
        return !hasDeltaAtOrBelow(files, targetSequence)
                && (!isFull
                        || (areAllInRanges(files, targetSequence)
                                && findRanges(files).stream()
                                        .allMatch(range -> selectUnmergedFiles(files, range, targetSequence)
                                                .isEmpty())));
    }

    /** Returns whether no delta file or spanning file starts at or below {@code sequence}. */
    private static boolean areAllInRanges(List<FileMetadata> files, long sequence) {
        return !hasDeltaAtOrBelow(files, sequence) && !hasFileAtOrBelow(KeyRanges.selectSpanningFiles(files), sequence);
    }

    /** Returns the most runs in any key range beyond the first. They count toward the node's file bound. */
    int countExtraRuns(List<FileMetadata> files) {
        return KeyRanges.groupByRun(KeyRanges.selectSpanningFiles(files)).size()
                + findRanges(files).stream()
                        .mapToInt(range -> KeyRanges.groupByRun(range).size() - 1)
                        .max()
                        .orElse(0);
    }

    /** Fixes a job's inputs. The decision on tombstones holds only for exactly these {@code inputs}. */
    MergeSpecification createSpecification(Manifest manifest, Trigger trigger, List<FileMetadata> inputs) {
        long tombstoneLimit = KeyRanges.computeTombstoneLimit(manifest.getFilesList(), inputs);
        long minSequence =
                inputs.stream().mapToLong(FileMetadata::getMinSequence).min().orElseThrow();
        long maxSequence = KeyRanges.findMaxSequence(inputs);
        // Only the oldest run of a range is split by partition: splitting the small ones would multiply requests.
        boolean isOldestRun = minSequence < tombstoneLimit;
        List<ByteString> splitKeys =
                KeyRanges.computeSplitKeys(manifest.getFilesList(), computeRangeBytes(manifest.getFilesList()));
        boolean maySpanRanges = !Set.of(Trigger.REQUESTED, Trigger.IDLE, Trigger.DEAD_ROWS)
                        .contains(trigger)
                && inputs.stream().allMatch(file -> file.getKind() == FileKind.DELTA || file.getSpansRanges())
                && (double) KeyRanges.sumBytes(inputs) / estimateRangeCount(manifest.getFilesList(), inputs, splitKeys)
                        < MIN_SPLIT_FILE_FRACTION * (double) configuration.targetFileBytes();
        return MergeSpecification.newBuilder()
                .setSchema(manifest.getSchema())
                .addAllInputs(inputs)
                .setDropTombstonesBelowSequence(
                        isOldestRun ? Longs.min(tombstoneLimit, maxSequence + 1, retainedSequence) : 0)
                .setSplitByPartition(isPartitioned && isOldestRun)
                .setTargetFileBytes(configuration.targetFileBytes())
                .addAllSplitKeys(splitKeys)
                .setMaySpanRanges(maySpanRanges)
                .setOrdersByVersion(
                        trigger == Trigger.BULK_COMMIT && manifest.getSchema().hasVersioning())
                .setMinPartitionFileBytes(configuration.minPartitionFileBytes())
                .build();
    }

    /** A delta file has no key bounds, and is assumed to reach as many ranges as the run with the newest row. */
    private static int estimateRangeCount(
            List<FileMetadata> files, List<FileMetadata> inputs, List<ByteString> splitKeys) {
        List<FileMetadata> similarFiles = inputs.getFirst().getKind() == FileKind.BASE
                ? inputs
                : KeyRanges.groupByRun(KeyRanges.selectFiles(files, FileKind.BASE)).stream()
                        .max(Comparator.comparingLong(KeyRanges::findMaxSequence))
                        .orElse(inputs);
        return 1 + KeyRanges.countSpannedKeys(similarFiles, splitKeys);
    }

    /** Small ranges let the merges of a shard be staggered finely. A large shard has enough ranges, and would have too many files. */
    private long computeRangeBytes(List<FileMetadata> files) {
        boolean isSmallShard = KeyRanges.sumBytes(files) < SMALL_SHARD_RANGE_COUNT * configuration.rangeBytes();
        return isSmallShard ? configuration.rangeBytes() / 2 : configuration.rangeBytes();
    }

    /** Leaves out large merged files that overlap nothing: rewriting them would gain nothing. */
    private List<List<FileMetadata>> findRanges(List<FileMetadata> files) {
        return KeyRanges.findRanges(
                files,
                computeRangeBytes(files),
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
        return selected.isEmpty()
                        || (isSingleSplitRun(selected)
                                && selected.stream().noneMatch(this::mayHaveTombstoneValues)
                                && ReclaimableSpace.countDroppableTombstones(files, selected, retainedSequence) == 0)
                ? List.of()
                : selected;
    }

    /** Without a version column, a full merge drops the tombstones themselves. */
    private boolean mayHaveTombstoneValues(FileMetadata file) {
        return retainedSequence != Long.MAX_VALUE && file.getTombstoneCount() > 0 && !file.getAreTombstonesCleared();
    }

    private boolean isSingleSplitRun(List<FileMetadata> files) {
        return files.stream()
                .allMatch(file -> file.getRunId() == files.getFirst().getRunId()
                        && file.getDroppedPartitionsCount() == 0
                        && (!isPartitioned || file.getIsSinglePartition()));
    }

    private static boolean hasDeltaAtOrBelow(List<FileMetadata> files, long sequence) {
        return hasFileAtOrBelow(KeyRanges.selectFiles(files, FileKind.DELTA), sequence);
    }

    private static boolean hasFileAtOrBelow(List<FileMetadata> files, long sequence) {
        return files.stream().anyMatch(file -> file.getMinSequence() <= sequence);
    }
}
