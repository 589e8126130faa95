package io.mergepool.merge;

import com.google.protobuf.ByteString;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.PageScratch;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;

/**
 * Merges the smallest of a job's sorted inputs into temporary runs, until those that overlap fit in the {@link MergeBudget}. A pass
 * keeps the newest row of each key, tombstones included, so it changes neither the job's result nor its counters.
 */
final class IntermediateMerger {
    private static final long MAX_FILE_BYTES = 16 << 20;

    /** Pages times columns. The next pass holds the page index of one file of each run. */
    private static final int MAX_FILE_COLUMN_PAGE_COUNT = 1 << 16;

    private static final int MEASURED_PREFETCH_COUNT = 16;
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    /** Inputs with disjoint, ascending key ranges, so that a merge is in the range of one at a time. */
    private static final class SortedRun {
        final List<SortedInput> inputs = new ArrayList<>();
        long openBytes;
        long logicalBytes;

        ByteString getMaxKey() {
            return inputs.getLast().getMetadata().getMaxKey();
        }
    }

    private final Window window;
    private final KeySorter sorter;
    private final BaseFileLayout runLayout;
    private final BaseFileWriter writer;
    private final TemporaryRuns temporaryRuns;
    private final MergeEnvironment environment;
    private final long targetFileBytes;

    /** Overwrites {@code window} and {@code sorter}. */
    IntermediateMerger(
            Window window,
            KeySorter sorter,
            BaseFileLayout layout,
            PageScratch scratch,
            TemporaryRuns temporaryRuns,
            MergeEnvironment environment,
            long targetFileBytes) {
        this.window = window;
        this.sorter = sorter;
        this.runLayout = TemporaryRuns.createRunLayout(layout);
        // Compressed, because the decoded size of base files can be a thousand times their stored size.
        this.writer = new BaseFileWriter(runLayout, scratch, false);
        this.temporaryRuns = temporaryRuns;
        this.environment = environment;
        this.targetFileBytes = Math.min(MAX_FILE_BYTES, targetFileBytes);
    }

    /**
     * Returns inputs that have the rows of {@code inputs} from {@code startKey} on and fit in the budget, or nothing if the
     * environment asks to stop. Every input must be unread, and have a key that is not below startKey.
     */
    Optional<List<SortedInput>> reduceInputs(List<SortedInput> inputs, byte[] startKey) {
        MergeBudget budget = environment.getBudget();
        PriorityQueue<SortedRun> runs = new PriorityQueue<>(Comparator.comparingLong(run -> run.logicalBytes));
        runs.addAll(groupIntoRuns(inputs));
        while (!budget.canOpenInputs(runs.size(), sumOpenBytes(runs))) {
            Optional<List<SortedInput>> outputs = mergeInputs(removePassInputs(runs, budget), startKey);
            if (outputs.isEmpty()) {
                return outputs;
            }
            runs.addAll(groupIntoRuns(outputs.get()));
        }
        return Optional.of(runs.stream().flatMap(run -> run.inputs.stream()).toList());
    }

    private static long sumOpenBytes(PriorityQueue<SortedRun> runs) {
        return runs.stream().mapToLong(run -> run.openBytes).sum();
    }

    /** Measures each input, and returns as many runs as the most inputs that hold one key in their ranges. */
    private List<SortedRun> groupIntoRuns(List<SortedInput> inputs) {
        List<SortedInput> orderedInputs = new ArrayList<>(inputs);
        orderedInputs.sort(WindowLoader.UNPLANNED_KEY_ORDER);
        PriorityQueue<SortedRun> runs = new PriorityQueue<>(Comparator.comparing(SortedRun::getMaxKey, KEY_ORDER));
        for (int index = 0; index < orderedInputs.size(); index++) {
            orderedInputs
                    .subList(index, Math.min(orderedInputs.size(), index + MEASURED_PREFETCH_COUNT))
                    .forEach(SortedInput::requestMetadata);
            SortedInput input = orderedInputs.get(index);
            InputSize size = input.getSize();
            input.rewind();
            environment.getBudget().checkInput(input.getMetadata().getName(), size);
            boolean continuesRun = !runs.isEmpty()
                    && KEY_ORDER.compare(
                                    runs.element().getMaxKey(),
                                    input.getMetadata().getMinKey())
                            < 0;
            SortedRun run = continuesRun ? runs.remove() : new SortedRun();
            run.inputs.add(input);
            run.openBytes = Math.max(run.openBytes, size.getOpenBytes());
            run.logicalBytes += size.logicalBytes();
            runs.add(run);
        }
        return List.copyOf(runs);
    }

    /** Removes the smallest runs that fit in the budget together, but no more than lets the others fit beside their output. */
    private static List<SortedInput> removePassInputs(PriorityQueue<SortedRun> runs, MergeBudget budget) {
        long excessBytes = sumOpenBytes(runs) - budget.maxOpenBytes();
        List<SortedInput> inputs = new ArrayList<>();
        long openBytes = 0;
        long maxRunBytes = 0;
        for (int runCount = 1;
                !runs.isEmpty() && budget.canOpenInputs(runCount, openBytes + runs.element().openBytes);
                runCount++) {
            SortedRun run = runs.remove();
            inputs.addAll(run.inputs);
            openBytes += run.openBytes;
            maxRunBytes = Math.max(maxRunBytes, run.openBytes);
            if (openBytes - maxRunBytes >= excessBytes) {
                break;
            }
        }
        return inputs;
    }

    private Optional<List<SortedInput>> mergeInputs(List<SortedInput> inputs, byte[] startKey) {
        WindowLoader loader = new WindowLoader(inputs, startKey, targetFileBytes, environment.getBudget());
        List<SortedInput> outputs = new ArrayList<>();
        ColumnBuffer versionCounts = new ColumnBuffer();
        while (loader.getNextKey() != null) {
            if (!loader.loadWindow(window, null)) {
                throw new IllegalStateException("The %d inputs of a pass exceed its budget".formatted(inputs.size()));
            }
            loader.loadVersionCounts(versionCounts);
            int keyCount = sorter.selectAndCountNewestRows(window, versionCounts.getValues());
            TemporaryRuns.writeRows(
                    writer,
                    window,
                    sorter.getSelection(),
                    keyCount,
                    BaseFileWriter.computePageBytes(runLayout.columns().size()),
                    versionCounts);
            boolean shouldStop = !environment.reportIntermediateProgress(window.getRowCount());
            if (shouldStop
                    || loader.getNextKey() == null
                    || writer.getSizeBytes() >= targetFileBytes
                    || writer.countColumnPages() >= MAX_FILE_COLUMN_PAGE_COUNT) {
                EncodedFile file = writer.finishFile(TemporaryRuns.RUN_NAME);
                outputs.add(new SortedInput(file.metadata(), runLayout, Map.of(), temporaryRuns.storeRun(file)));
            }
            if (shouldStop) {
                return Optional.empty();
            }
        }
        loader.releaseExhaustedInputs();
        inputs.forEach(input -> temporaryRuns.deleteRun(input.getSource()));
        return Optional.of(outputs);
    }
}
