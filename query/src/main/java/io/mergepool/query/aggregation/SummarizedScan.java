package io.mergepool.query.aggregation;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.scan.TableScan;
import io.mergepool.query.scan.WindowReader;
import io.mergepool.query.task.Task;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.BlockVersion;
import io.mergepool.storage.scan.RowBlock;
import io.mergepool.storage.scan.ScanSplit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates a table one block at a time, and keeps each block's partial result as its <em>summary</em>. Repeating the
 * aggregation then costs for the rows that were appended or hidden since, instead of for all rows.
 */
public final class SummarizedScan {
    /** A smaller block is cheaper to read than to summarize. */
    private static final int MIN_SUMMARIZED_ROW_COUNT = 256;

    /** With more groups, adding a summary costs about as much as reading its rows. */
    private static final int MAX_SUMMARIZED_GROUP_COUNT = 1024;

    /** With more hidden rows than one in this many, computing a new summary is cheaper than correcting one. */
    private static final int MIN_ROWS_PER_HIDDEN_ROW = 8;

    /** A smaller table is read in tens of milliseconds, so equal aggregations of it may run concurrently. */
    private static final int MIN_QUEUED_ROW_COUNT = 1 << 24;

    private static final AggregateCall ROW_COUNT = new AggregateCall(
            AggregateCall.Kind.COUNT, AggregateCall.NO_COLUMN, false, AggregateCall.NO_COLUMN, 0, ColumnType.BIGINT);

    private final HashAggregation total;
    private final AggregationInput totalInput;
    private final SummaryCache cache;
    private final HashCode signature;

    /** The aggregation with a count of rows at its end, which shows when a group has lost its last row. */
    private final AggregationSpec blockSpec;

    private final AggregationInput blockInput;
    private final AggregationInput blockStateInput;
    private volatile boolean hasManyGroups;
    private volatile Runnable releaseTurn = () -> {};

    public SummarizedScan(HashAggregation total, AggregationInput input, SummaryCache cache, HashCode signature) {
        this.total = total;
        this.totalInput = input;
        this.cache = cache;
        this.signature = signature;
        List<AggregateCall> calls = new ArrayList<>(total.spec.calls());
        List<AggregationInput.Source> sources = new ArrayList<>(input.sources());
        if (!calls.contains(ROW_COUNT)) {
            sources.add(new AggregationInput.Source(calls.size(), AggregateCall.NO_COLUMN, AggregateCall.NO_COLUMN));
            calls.add(ROW_COUNT);
        }
        blockSpec = new AggregationSpec(total.spec.keyTypes(), calls, total.spec.inputTypes());
        blockInput = new AggregationInput(input.columnIndexes(), input.types(), sources, false);
        blockStateInput = blockSpec.createStateInput();
    }

    /**
     * Adds the rows of {@code scan} to the total, and blocks until that is done.
     *
     * @param addOperators adds the filters and projections between the scan and the aggregation
     */
    public void aggregateRows(TableScan scan, BiFunction<Operator, Worker, Operator> addOperators, TaskGroup tasks) {
        List<ScanSplit> splits = new ArrayList<>(scan.listSplits());
        long rowCount = splits.stream().mapToLong(ScanSplit::getRowCount).sum();
        if (rowCount >= MIN_QUEUED_ROW_COUNT) {
            releaseTurn = cache.queue.acquireTurn(signature, tasks::awaitFuture);
        }
        try {
            aggregateSplits(splits, rowCount, scan, addOperators, tasks);
        } finally {
            releaseTurn.run();
        }
    }

    private void aggregateSplits(
            List<ScanSplit> splits,
            long rowCount,
            TableScan scan,
            BiFunction<Operator, Worker, Operator> addOperators,
            TaskGroup tasks) {
        // With the largest first, the workers finish together.
        splits.sort(Comparator.comparingInt(ScanSplit::getRowCount).reversed());
        Queue<ScanSplit> remainingSplits = new ConcurrentLinkedQueue<>(splits);
        long unsummarizedRowCount = splits.stream()
                .filter(split -> !(split instanceof RowBlock block) || cache.findSummary(createId(block)) == null)
                .mapToLong(ScanSplit::getRowCount)
                .sum();
        Function<Worker, Task> factory = worker -> {
            WindowReader reader = scan.createReader(worker);
            return new BlockTask(remainingSplits, reader, addOperators.apply(reader, worker), worker);
        };
        int workerCount = tasks.computeWorkerCount(unsummarizedRowCount + rowCount / 1024);
        if (workerCount == 1) {
            tasks.runShortTask(factory);
        } else {
            tasks.runTasks(workerCount, rowCount, factory);
        }
    }

    private SummaryCache.SummaryId createId(RowBlock block) {
        return new SummaryCache.SummaryId(block.id(), signature);
    }

    /** What happens to the rows that a task is reading. */
    private enum Phase {
        /** They go to the total. */
        DIRECT,
        /** They are visible in only one of the stored summary and the snapshot. */
        CHANGED_ROWS,
        /** No summary has them. */
        NEW_ROWS,
        /** The operators still hold them from an abandoned read. The block is then summarized from its first row. */
        DISCARD_BEFORE_NEW_ROWS,
        /** Likewise, but the block then goes to the total. */
        DISCARD_BEFORE_DIRECT,
        FINISHED
    }

    private final class BlockTask implements Task {
        private final Queue<ScanSplit> splits;
        private final WindowReader reader;
        private final Operator rows;
        private final AggregationSink sink;
        private final Batch arguments;
        private final Batch blockStates;
        private final Batch totalStates;
        private Phase phase = Phase.DIRECT;
        private @Nullable RowBlock block;
        private SummaryCache.@Nullable Summary stored;
        private int visibleRowCount;

        /** The block's groups. It is created only when a matching row differs from the stored summary. */
        private @Nullable GroupTable table;

        BlockTask(Queue<ScanSplit> splits, WindowReader reader, Operator rows, Worker worker) {
            this.splits = splits;
            this.reader = reader;
            this.rows = rows;
            this.sink = new AggregationSink(total, totalInput, worker, true);
            this.arguments = worker.createBatch(blockInput.types());
            this.blockStates = worker.createBatch(blockStateInput.types());
            this.totalStates = worker.createBatch(total.getStateInput().types());
        }

        @Override
        public boolean runStep() {
            if (sink.runPendingStep()) {
                return true;
            }
            if (phase == Phase.FINISHED) {
                return false;
            }
            Batch batch = rows.readBatch();
            if (batch == null) {
                switch (phase) {
                    case CHANGED_ROWS ->
                        startNewRows(requireNonNull(stored).version().endRow());
                    case NEW_ROWS -> finishBlock(requireNonNull(block));
                    case DISCARD_BEFORE_NEW_ROWS -> startWithoutSummary();
                    case DISCARD_BEFORE_DIRECT -> {
                        phase = Phase.DIRECT;
                        reader.startSplit(requireNonNull(block));
                    }
                    default -> startNextSplit();
                }
            } else if (batch.getRowCount() > 0) {
                addBatch(batch);
            }
            return true;
        }

        private void startNextSplit() {
            ScanSplit split = splits.poll();
            if (split == null) {
                phase = Phase.FINISHED;
                sink.finishInput();
            } else if (split instanceof RowBlock nextBlock
                    && !hasManyGroups
                    && split.getRowCount() >= MIN_SUMMARIZED_ROW_COUNT) {
                startBlock(nextBlock);
            } else {
                reader.startSplit(split);
            }
        }

        private void startBlock(RowBlock nextBlock) {
            block = nextBlock;
            SummaryCache.Summary summary = cache.findSummary(createId(nextBlock));
            stored = summary;
            int[] changedRows = summary == null ? null : summary.version().listChangedRows(nextBlock);
            if (summary != null
                    && changedRows != null
                    && changedRows.length <= nextBlock.getRowCount() / MIN_ROWS_PER_HIDDEN_ROW) {
                phase = Phase.CHANGED_ROWS;
                visibleRowCount = summary.version().visibleRowCount()
                        + (isSnapshotOlder() ? changedRows.length : -changedRows.length);
                reader.startRows(nextBlock, changedRows);
            } else {
                startWithoutSummary();
            }
        }

        private boolean isSnapshotOlder() {
            return requireNonNull(block).getNextSequence()
                    < requireNonNull(stored).version().nextSequence();
        }

        private void startWithoutSummary() {
            stored = null;
            visibleRowCount = 0;
            startNewRows(requireNonNull(block).startRow());
        }

        private void startNewRows(int firstRow) {
            RowBlock current = requireNonNull(block);
            phase = Phase.NEW_ROWS;
            visibleRowCount += current.countVisibleRows(firstRow, current.endRow());
            reader.startSplit(current.sliceRows(firstRow, current.endRow()));
        }

        private void addBatch(Batch batch) {
            if (phase == Phase.DIRECT) {
                sink.addBatch(batch);
                return;
            }
            if (phase == Phase.DISCARD_BEFORE_NEW_ROWS || phase == Phase.DISCARD_BEFORE_DIRECT) {
                return;
            }
            GroupTable groups = getTable();
            arguments.selectColumns(batch, blockInput.columnIndexes());
            if (phase == Phase.NEW_ROWS || isSnapshotOlder()) {
                groups.addRows(arguments, blockInput, sink.getBuffers());
            } else if (!groups.removeRows(arguments, blockInput, sink.getBuffers())) {
                abandonRead(Phase.DISCARD_BEFORE_NEW_ROWS);
                return;
            }
            if (groups.getGroupCount() > MAX_SUMMARIZED_GROUP_COUNT) {
                hasManyGroups = true;
                releaseTurn.run();
                abandonRead(Phase.DISCARD_BEFORE_DIRECT);
            }
        }

        /** An operator may hold a part of the reader's last batch, so a new read starts only after {@link #rows} has ended. */
        private void abandonRead(Phase discardPhase) {
            releaseTable();
            reader.endSplit();
            phase = discardPhase;
        }

        private GroupTable getTable() {
            if (table == null) {
                table = new GroupTable(blockSpec, total.memory);
                if (stored != null && stored.states().rowCount() > 0) {
                    table.addRows(blockStates.wrapRows(stored.states()), blockStateInput, sink.getBuffers());
                }
            }
            return table;
        }

        private void finishBlock(RowBlock current) {
            BlockVersion version = new BlockVersion(current.getNextSequence(), current.endRow(), visibleRowCount);
            RowBatch states = table != null
                    ? removeEmptyGroups(table.readGroups(0, true))
                    : stored != null ? stored.states() : new RowBatch(0, List.of(), null);
            if (stored == null || !version.equals(stored.version())) {
                cache.addSummary(createId(current), SummaryCache.Summary.create(version, states));
            }
            releaseTable();
            if (states.rowCount() > 0) {
                sink.addRows(totalStates.wrapRows(states), total.getStateInput());
            }
            phase = Phase.DIRECT;
        }

        private RowBatch removeEmptyGroups(RowBatch states) {
            int position = blockStateInput
                    .sources()
                    .get(blockSpec.calls().indexOf(ROW_COUNT))
                    .argumentPosition();
            long[] rowCounts = ((LongVector) states.columns().get(position)).values();
            int[] groups = IntStream.range(0, states.rowCount())
                    .filter(group -> rowCounts[group] > 0)
                    .toArray();
            return groups.length == states.rowCount() ? states : RowBatches.selectRows(states, groups, groups.length);
        }

        private void releaseTable() {
            if (table != null) {
                table.releaseMemory();
                table = null;
            }
        }
    }
}
