package io.mergepool.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.PageScratch;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a merge job, on the calling thread and in bounded memory.
 *
 * <p>Deltas are first sorted into temporary runs. Runs and base files are then merged in windows of about 60,000 rows:
 * the keys are sorted into a selection of the newest rows, and each column in turn is decoded, gathered and encoded.
 * Files end, and checkpoints are cut, between windows. A small job of deltas alone is one window, and needs no runs.
 * Where more inputs overlap than the {@link MergeBudget} allows, an {@link IntermediateMerger} first reduces their number.
 */
public final class Merger {
    /** Applies if the specification has no target_file_bytes. */
    public static final long DEFAULT_TARGET_FILE_BYTES = 32 << 20;

    /** This many base files are requested along with the deltas, so that a small job waits for one round trip. */
    private static final int EARLY_REQUEST_COUNT = 32;

    private static final long MAX_WINDOW_BYTES = 16 << 20;
    private static final long MAX_RUN_MEMORY_BYTES = 96 << 20;
    /** Bounds the files that are written without a report of progress or an upload. */
    private static final int MAX_WHOLE_JOB_RANGE_COUNT = 64;

    /** @param nextKey the least key of the inputs after the range, or null if there is none */
    @SuppressWarnings("ArrayRecordComponent")
    private record MergedRange(long inputRowCount, int keyCount, int outputCount, byte @Nullable [] nextKey) {}

    private final MergeSpecification specification;
    private final String outputPrefix;
    private final Path spillDirectory;
    private final MergeEnvironment environment;
    private final TableSchema schema;
    private final BaseFileLayout layout;
    private final KeyCodec keyCodec;
    private final @Nullable DroppedPartitions droppedPartitions;
    private final ColumnDictionaries dictionaries;
    private final NavigableSet<byte[]> splitKeys = new TreeSet<>(Arrays::compareUnsigned);
    private final long targetFileBytes;
    private final long minPartitionFileBytes;
    private final long totalRowCount;
    private final long totalBytes;
    /** The partition column's index in the key, or -1 if files are not split by partition. */
    private final int partitionKeyIndex;
    /** Its counters include the rows of files that are still open. */
    private final Checkpoint.Builder checkpoint;

    private int nextFileIndex;
    private long progressCounter;

    /**
     * @param checkpoint where to resume; the default instance starts at the beginning
     * @param outputPrefix starts the name of each output file
     * @param spillDirectory used only if the temporary runs exceed 96 MiB
     */
    public Merger(
            MergeSpecification specification,
            Checkpoint checkpoint,
            String outputPrefix,
            Path spillDirectory,
            MergeEnvironment environment) {
        this.specification = specification;
        this.checkpoint = checkpoint.toBuilder();
        this.outputPrefix = outputPrefix;
        this.spillDirectory = spillDirectory;
        this.environment = environment;
        this.schema = TableSchema.fromMessage(specification.getSchema());
        this.layout = BaseFileLayout.create(schema);
        this.dictionaries = new ColumnDictionaries(layout.columns().size());
        this.keyCodec = new KeyCodec(schema);
        this.droppedPartitions = DroppedPartitions.fromFiles(schema, specification.getInputsList());
        this.targetFileBytes =
                specification.getTargetFileBytes() > 0 ? specification.getTargetFileBytes() : DEFAULT_TARGET_FILE_BYTES;
        this.totalRowCount = specification.getInputsList().stream()
                .mapToLong(FileMetadata::getRowCount)
                .sum();
        this.totalBytes = specification.getInputsList().stream()
                .mapToLong(FileMetadata::getSizeBytes)
                .sum();
        this.minPartitionFileBytes = specification.getMinPartitionFileBytes();
        this.partitionKeyIndex = specification.getSplitByPartition()
                ? schema.keyColumnIndexes()
                        .indexOf(schema.partitionColumnIndex().orElse(-1))
                : -1;
        this.nextFileIndex = checkpoint.getOutputsCount();
        specification.getSplitKeysList().forEach(key -> splitKeys.add(key.toByteArray()));
    }

    /**
     * Merges until the input ends or the environment asks to stop, and returns the last checkpoint. Call it once.
     *
     * @throws MergepoolException CORRUPT_DATA if an input is damaged or differs from its metadata
     * @throws MergeBudget.ExceededException if one input is too large for the environment's budget
     */
    public Checkpoint run() {
        if (checkpoint.getIsComplete()) {
            return checkpoint.build();
        }
        // A search reaches the oldest run last and mostly finds its key there, unless the run's files interleave.
        boolean hasKeyFilters = specification.getDropTombstonesBelowSequence() == 0 || partitionKeyIndex > 0;
        OptionalInt saltSeed = specification.getWritesVersion2Files() || specification.getWritesVersion3Files()
                ? OptionalInt.empty()
                : OptionalInt.of(outputPrefix.hashCode());
        try (PageScratch scratch = new PageScratch(
                        environment.getBufferPool(), hasKeyFilters, specification.getWritesVersion2Files(), saltSeed);
                TemporaryRuns runs =
                        new TemporaryRuns(spillDirectory, getMaxRunMemoryBytes(), environment.getBufferPool())) {
            OutputFiles outputs = new OutputFiles(
                    schema,
                    scratch,
                    targetFileBytes,
                    partitionKeyIndex,
                    totalBytes / Math.max(1, 2 * minPartitionFileBytes),
                    () -> outputPrefix + String.format(Locale.ROOT, "%06d.parquet", nextFileIndex++));
            List<SortedInput> inputs = openBaseFiles();
            if (sortDeltas(scratch, runs, inputs, outputs)) {
                mergeInputs(inputs, outputs, scratch, runs);
            }
            return checkpoint.build();
        }
    }

    private KeySorter createKeySorter() {
        return new KeySorter(
                layout,
                specification.getOrdersByVersion()
                        ? OptionalInt.of(
                                specification.getSchema().getVersioning().getColumnIndex())
                        : OptionalInt.empty());
    }

    /** Large output files leave less memory for runs. */
    private long getMaxRunMemoryBytes() {
        return MAX_RUN_MEMORY_BYTES - Math.clamp(targetFileBytes - DEFAULT_TARGET_FILE_BYTES, 0, 64 << 20);
    }

    private Stream<FileMetadata> selectInputs(boolean isDelta) {
        return specification.getInputsList().stream().filter(input -> (input.getKind() == FileKind.DELTA) == isDelta);
    }

    private List<SortedInput> openBaseFiles() {
        List<SortedInput> inputs = selectInputs(/* isDelta */ false)
                .filter(this::hasUnmergedKeys)
                .map(input -> new SortedInput(input, layout, Map.of(), new RemoteFile(input, environment)))
                .sorted(WindowLoader.UNPLANNED_KEY_ORDER)
                .collect(Collectors.toCollection(ArrayList::new));
        inputs.stream().limit(EARLY_REQUEST_COUNT).forEach(SortedInput::requestMetadata);
        return inputs;
    }

    /** Adds the runs to {@code inputs}. Returns false if that completed the job, or if asked to stop meanwhile. */
    private boolean sortDeltas(PageScratch scratch, TemporaryRuns runs, List<SortedInput> inputs, OutputFiles outputs) {
        List<FileMetadata> deltas = selectInputs(/* isDelta */ true)
                .sorted(Comparator.comparingLong(FileMetadata::getMinSequence))
                .toList();
        DeltaReader reader = new DeltaReader(deltas, schema.getColumnTypes(), environment);
        DeltaSorter sorter = new DeltaSorter(reader, createKeySorter(), layout, dictionaries, scratch, targetFileBytes);
        for (Window rows = sorter.loadRun(); rows != null; rows = sorter.loadRun()) {
            if (!reportProgress(rows.getRowCount())) {
                return false;
            }
            if (isWholeJob(rows) && writeWholeJob(rows, outputs)) {
                reader.releaseBlocks();
                return false;
            }
            DeltaSorter.Run run = sorter.sortRun();
            if (hasUnmergedKeys(run.file().metadata())) {
                inputs.add(new SortedInput(
                        run.file().metadata(), run.layout(), run.codeDictionaries(), runs.storeRun(run.file())));
            }
        }
        return true;
    }

    private boolean isWholeJob(Window window) {
        return window.getRowCount() == totalRowCount
                && checkpoint.getNextKey().isEmpty()
                && totalRowCount * window.getAverageRowBytes() <= targetFileBytes;
    }

    /**
     * Writes the files of all key ranges at once, so that each column is decoded once, and then publishes each range.
     * Returns false, and changes nothing, if there are too many ranges.
     */
    private boolean writeWholeJob(Window window, OutputFiles outputs) {
        KeySorter sorter = createKeySorter();
        int keyCount = sorter.selectNewestRows(window, false);
        int[] selection = sorter.getSelection();
        long[] versionCounts = new long[window.getRowCount()];
        sorter.countVersions(window.getRowCount(), versionCounts);
        long minRowCount = minPartitionFileBytes * totalRowCount / totalBytes;
        List<MergedRange> ranges = new ArrayList<>();
        for (int start = 0, end, outputStart = 0; start < keyCount; start = end) {
            if (ranges.size() == MAX_WHOLE_JOB_RANGE_COUNT) {
                return false;
            }
            byte[] fileEndKey = findPartitionEndKey(
                    window.getNormalizedKey(selection[(int) Math.min(start + minRowCount, keyCount - 1)]),
                    findSplitKey(window.getNormalizedKey(selection[start])));
            end = window.findFirstKeyNotBelow(fileEndKey, index -> selection[index], start, keyCount);
            long inputRowCount = sumSelectedValues(versionCounts, selection, start, end);
            int outputCount = dropTombstones(window, selection, start, end, outputStart);
            outputStart += outputCount;
            byte[] nextKey = end < keyCount ? window.getNormalizedKey(selection[end]) : null;
            ranges.add(new MergedRange(inputRowCount, end - start, outputCount, nextKey));
        }
        outputs.writeRows(window, selection, Lists.transform(ranges, MergedRange::outputCount));
        Deque<EncodedFile> unpublishedFiles = new ArrayDeque<>(outputs.finishFiles());
        for (MergedRange range : ranges) {
            List<EncodedFile> files = new ArrayList<>();
            while (!unpublishedFiles.isEmpty()
                    && WindowLoader.isBelow(
                            unpublishedFiles.getFirst().metadata().getMinKey().toByteArray(), range.nextKey)) {
                files.add(unpublishedFiles.removeFirst());
            }
            addToCounters(range);
            publishCheckpoint(files, range.nextKey);
        }
        return true;
    }

    private static long sumSelectedValues(long[] values, int[] selection, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += values[selection[index]];
        }
        return sum;
    }

    private boolean hasUnmergedKeys(FileMetadata file) {
        return ByteString.unsignedLexicographicalComparator().compare(file.getMaxKey(), checkpoint.getNextKey()) >= 0;
    }

    private void mergeInputs(List<SortedInput> inputs, OutputFiles outputs, PageScratch scratch, TemporaryRuns runs) {
        Window window = new Window(layout, dictionaries);
        KeySorter sorter = createKeySorter();
        WindowLoader loader = createLoader(inputs);
        while (!mergeWindows(loader, window, sorter, outputs)) {
            byte[] nextKey = requireNonNull(loader.getNextKey());
            // No output is open during the passes, and an interrupt of them loses none.
            publishCheckpoint(outputs.finishFiles(), nextKey);
            Optional<List<SortedInput>> reducedInputs = new IntermediateMerger(
                            window, sorter, layout, scratch, runs, environment, targetFileBytes)
                    .reduceInputs(loader.removeRemainingInputs(), nextKey);
            if (reducedInputs.isEmpty()) {
                return;
            }
            loader = createLoader(reducedInputs.get());
        }
    }

    private WindowLoader createLoader(List<SortedInput> inputs) {
        return new WindowLoader(
                inputs,
                checkpoint.getNextKey().toByteArray(),
                Math.min(MAX_WINDOW_BYTES, targetFileBytes),
                environment.getBudget());
    }

    /** Returns false if the inputs that overlap at the loader's next key exceed the budget, and true at the end or a stop. */
    private boolean mergeWindows(WindowLoader loader, Window window, KeySorter sorter, OutputFiles outputs) {
        byte[] nextKey = loader.getNextKey();
        // The remainder of a partition that has filled a file is not mixed with the next partition.
        boolean isInLargePartition = false;
        while (nextKey != null) {
            byte[] fileEndKey = isInLargePartition || outputs.getOpenBytes() >= minPartitionFileBytes
                    ? findPartitionEndKey(nextKey, findSplitKey(nextKey))
                    : findSplitKey(nextKey);
            if (!loader.loadWindow(window, fileEndKey)) {
                return false;
            }
            int keyCount = sorter.selectNewestRows(window, loader.isWindowSorted());
            int outputCount = dropTombstones(window, sorter.getSelection(), 0, keyCount, 0);
            outputs.writeRows(window, sorter.getSelection(), List.of(outputCount));
            nextKey = loader.getNextKey();
            MergedRange range = new MergedRange(loader.countInputRows(), keyCount, outputCount, nextKey);
            addToCounters(range);
            boolean shouldStop = !reportProgress(range.inputRowCount);
            if (nextKey != null && (shouldStop || outputs.isFull() || !WindowLoader.isBelow(nextKey, fileEndKey))) {
                isInLargePartition = WindowLoader.isBelow(nextKey, fileEndKey);
                publishCheckpoint(outputs.finishFiles(), nextKey);
                if (shouldStop) {
                    return true;
                }
            }
        }
        loader.releaseExhaustedInputs();
        publishCheckpoint(outputs.finishFiles(), null);
        return true;
    }

    private void addToCounters(MergedRange range) {
        checkpoint
                .setInputRowCount(checkpoint.getInputRowCount() + range.inputRowCount)
                .setSupersededRowCount(checkpoint.getSupersededRowCount() + range.inputRowCount - range.keyCount)
                .setDroppedTombstoneCount(checkpoint.getDroppedTombstoneCount() + range.keyCount - range.outputCount);
    }

    /** Returns the least key above {@code key} that must start a new file, or null if there is none. */
    private byte @Nullable [] findSplitKey(byte[] key) {
        return specification.getMaySpanRanges() ? null : splitKeys.higher(key);
    }

    private boolean spansSplitKey(FileMetadata file) {
        return !WindowLoader.isBelow(
                file.getMaxKey().toByteArray(),
                splitKeys.higher(file.getMinKey().toByteArray()));
    }

    /** Returns the end of the partition of {@code key} if partitions are key ranges, but at most {@code splitKey}. */
    private byte @Nullable [] findPartitionEndKey(byte[] key, byte @Nullable [] splitKey) {
        if (partitionKeyIndex != 0) {
            return splitKey;
        }
        byte[] partitionEnd = KeyCodec.getPrefixSuccessor(
                keyCodec.encodePrefix(keyCodec.decodeKey(key).subList(0, 1)));
        return partitionEnd.length > 0 && WindowLoader.isBelow(partitionEnd, splitKey) ? partitionEnd : splitKey;
    }

    /**
     * Moves the rows of {@code selection[start, end)} that are not droppable tombstones or in dropped partitions to {@code targetStart}, at most
     * start, and returns their number.
     */
    private int dropTombstones(Window window, int[] selection, int start, int end, int targetStart) {
        long belowSequence = Math.max(0, specification.getDropTombstonesBelowSequence());
        long[] sequences = window.getSequences();
        long[] deletedFlags = window.getDeletedFlags();
        int targetEnd = targetStart;
        for (int index = start; index < end; index++) {
            int rowIndex = selection[index];
            selection[targetEnd] = rowIndex;
            targetEnd += 1 - (int) (deletedFlags[rowIndex] & ((sequences[rowIndex] - belowSequence) >>> 63));
        }
        return droppedPartitions == null
                ? targetEnd - targetStart
                : window.removeDroppedRows(droppedPartitions, selection, targetStart, targetEnd);
    }

    private boolean reportProgress(long rowCount) {
        progressCounter += rowCount;
        return environment.reportProgress(
                progressCounter, (double) checkpoint.getInputRowCount() / Math.max(1, totalRowCount));
    }

    /** @param nextKey null at the end of the job */
    private void publishCheckpoint(List<EncodedFile> finishedFiles, byte @Nullable [] nextKey) {
        if (nextKey != null) {
            checkpoint.setNextKey(ByteString.copyFrom(nextKey));
        } else if (checkpoint.getInputRowCount() == totalRowCount) {
            checkpoint.setIsComplete(true);
        } else {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "The merge consumed %d rows, but the inputs' metadata lists %d"
                            .formatted(checkpoint.getInputRowCount(), totalRowCount));
        }
        List<EncodedFile> files = new ArrayList<>();
        for (EncodedFile file : finishedFiles) {
            FileMetadata metadata = file.metadata().toBuilder()
                    .setIsSinglePartition(specification.getSplitByPartition())
                    .setSpansRanges(spansSplitKey(file.metadata()))
                    .build();
            files.add(new EncodedFile(file.data(), metadata));
            checkpoint.addOutputs(metadata);
        }
        environment.writeOutputs(files, checkpoint.build());
    }
}
