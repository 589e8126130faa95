package io.mergepool.query.sort;

import io.mergepool.format.ColumnType;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.evaluator.ValueTest;
import io.mergepool.query.evaluator.ValueTests;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.scan.RuntimeFilter;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.OrderStatistics;
import io.mergepool.query.vector.RowComparator;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.column.ValueOrder;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first rows of an order in bounded memory. Each worker keeps its best rows. The first key of the last of
 * them is a bound that all workers share, and that the scan below uses to skip rows and pages.
 */
public final class TopN {
    /** With a higher limit, cutting a worker's rows would occupy a thread for too long. */
    public static final int MAX_ROW_LIMIT = 1 << 17;

    private static final int MIN_SURPLUS_ROW_COUNT = 128;

    private final List<ColumnType> types;
    private final List<SortKey> keys;
    private final SortKey firstKey;
    private final int rowLimit;
    private final RowComparator comparator;

    /** At least rowLimit rows have a first key that is not after this value. */
    private volatile @Nullable ScalarValue bound;

    /** @param rowLimit from 1 to {@link #MAX_ROW_LIMIT} */
    public TopN(List<ColumnType> types, List<SortKey> keys, int rowLimit) {
        this.types = types;
        this.keys = keys;
        this.firstKey = keys.getFirst();
        this.rowLimit = rowLimit;
        this.comparator = new RowComparator(types, keys);
    }

    public RuntimeFilter createRuntimeFilter() {
        return new RuntimeFilter(
                firstKey.columnIndex(), BoundTest::new, firstKey.isNullFirst(), firstKey.isDescending(), List.of());
    }

    /** Returns in no order a few rows of {@code input} that include its first ones. */
    public Pipeline selectCandidates(Pipeline input) {
        return input.addOperator(types, CandidateOperator::new);
    }

    private synchronized void tightenBound(ColumnVector column, int rowIndex) {
        ColumnType type = types.get(firstKey.columnIndex());
        ScalarValue previous = bound;
        if (previous != null) {
            ColumnBuilder previousColumn = new ColumnBuilder(type.isBytes(), 1);
            previousColumn.appendScalar(previous);
            int order = RowComparator.compareValues(type, column, rowIndex, previousColumn.build(), 0);
            if (firstKey.isDescending() ? order <= 0 : order >= 0) {
                return;
            }
        }
        bound = Values.getScalar(column, rowIndex);
    }

    /** Passes every row until there is a bound. */
    private final class BoundTest implements ValueTest {
        private final LongConsumer reserveBytes;
        private @Nullable ScalarValue testedBound;
        private @Nullable ValueTest test;
        private long reservedBytes;

        BoundTest(LongConsumer reserveBytes) {
            this.reserveBytes = reserveBytes;
        }

        private @Nullable ValueTest findTest() {
            ScalarValue current = bound;
            if (current != null && !current.equals(testedBound)) {
                testedBound = current;
                test = ValueTests.createComparison(
                        firstKey.isDescending() ? ScalarFunction.GREATER_OR_EQUAL : ScalarFunction.LESS_OR_EQUAL,
                        types.get(firstKey.columnIndex()),
                        current,
                        this::reserveForTest);
            }
            return test;
        }

        /** Each test replaces the previous one. */
        private void reserveForTest(long sizeBytes) {
            reserveBytes.accept(Math.max(0, sizeBytes - reservedBytes));
            reservedBytes = Math.max(reservedBytes, sizeBytes);
        }

        @Override
        public int selectRows(ColumnVector values, int[] rows, int count, int[] target) {
            ValueTest current = findTest();
            return current != null && (values.nulls() == null || !firstKey.isNullFirst())
                    ? current.selectRows(values, rows, count, target)
                    : Selections.selectByFlags(null, false, rows, count, target);
        }

        @Override
        public boolean tryFilterBits(PackedColumn column, long[] rowBits) {
            ValueTest current = findTest();
            return current == null || current.tryFilterBits(column, rowBits);
        }

        @Override
        public ValueTest.Coverage evaluateStatistics(ColumnStatistics statistics, int rowCount) {
            ValueTest current = findTest();
            return current != null ? current.evaluateStatistics(statistics, rowCount) : Coverage.ALL;
        }
    }

    /** Reads all of one worker's input before it returns that worker's best rows. */
    private final class CandidateOperator implements Operator {
        private final Operator input;
        private final Worker worker;
        private final BoundTest boundTest;
        private final ScanBuffers buffers;
        private final Batch withinBound;
        private final Batch output;
        private List<ColumnAppender> columns;
        private List<ColumnAppender> spareColumns;
        private int rowCount;
        private int reservedSortRowCount;

        /** Whether the first rowLimit rows are sorted, so that a row must precede the last of them to matter. */
        private boolean hasLastRow;

        private boolean isInputFinished;
        private int nextOutputRow;

        CandidateOperator(Operator input, Worker worker) {
            this.input = input;
            this.worker = worker;
            boundTest = new BoundTest(worker.getReservation());
            buffers = worker.createBuffers();
            withinBound = worker.createBatch(types);
            output = worker.createBatch(types);
            columns = createColumns(worker);
            spareColumns = createColumns(worker);
        }

        private List<ColumnAppender> createColumns(Worker owner) {
            return types.stream()
                    .map(type -> new ColumnAppender(type, owner.getReservation()))
                    .toList();
        }

        private RowStore getRows() {
            return new RowStore(
                    types, columns.stream().map(ColumnAppender::getVector).toList(), rowCount);
        }

        @Override
        public @Nullable Batch readBatch() {
            if (!isInputFinished) {
                Batch batch = input.readBatch();
                isInputFinished = batch == null;
                if (batch != null && batch.getRowCount() > 0) {
                    addBatch(batch);
                }
                return Batch.EMPTY;
            }
            int count = Math.min(Batch.MAX_ROW_COUNT, rowCount - nextOutputRow);
            output.setRowCount(count);
            getRows()
                    .selectRows(
                            IntStream.range(nextOutputRow, nextOutputRow + count)
                                    .toArray(),
                            output,
                            0);
            nextOutputRow += count;
            return count == 0 ? null : output;
        }

        private void addBatch(Batch batch) {
            int[] rows = buffers.getSelection(batch.getRowCount());
            ColumnVector firstColumn = batch.getCompactColumn(firstKey.columnIndex());
            int count = boundTest.selectRows(firstColumn, Batch.ALL_ROWS, batch.getRowCount(), rows);
            if (count > 2L * rowLimit
                    && firstColumn.nulls() == null
                    && !types.get(firstKey.columnIndex()).isBytes()) {
                tightenBoundFromBatch(((LongVector) firstColumn).values(), rows, count);
                count = boundTest.selectRows(firstColumn, Batch.ALL_ROWS, batch.getRowCount(), rows);
            }
            Batch candidates = withinBound.selectRows(batch, rows, count);
            if (hasLastRow && count > 0) {
                candidates = selectBeforeLastRow(candidates);
            }
            for (int index = 0; index < types.size() && candidates.getRowCount() > 0; index++) {
                columns.get(index).appendRows(candidates.getColumn(index), Batch.ALL_ROWS, 0, candidates.getRowCount());
            }
            rowCount += candidates.getRowCount();
            if (rowCount >= rowLimit + Math.max(rowLimit, MIN_SURPLUS_ROW_COUNT)) {
                cutRows();
            }
        }

        private void tightenBoundFromBatch(long[] values, int[] rows, int count) {
            boolean isDouble = types.get(firstKey.columnIndex()).kind() == TypeKind.DOUBLE;
            long[] sortKeys = buffers.getValues(count);
            for (int index = 0; index < count; index++) {
                sortKeys[index] = ValueOrder.toSortKey(values[rows[index]], isDouble);
            }
            long sortKey = OrderStatistics.selectValue(
                    sortKeys, count, firstKey.isDescending() ? count - rowLimit : rowLimit - 1);
            tightenBound(new LongVector(new long[] {ValueOrder.fromSortKey(sortKey, isDouble)}, null), 0);
        }

        private Batch selectBeforeLastRow(Batch batch) {
            IntFunction<ColumnVector> keptColumns = getRows().columns()::get;
            IntFunction<ColumnVector> batchColumns = batch::getColumn;
            int[] rows = buffers.getCodes(batch.getRowCount());
            int count = 0;
            for (int row = 0; row < batch.getRowCount(); row++) {
                if (comparator.compareRows(batchColumns, row, keptColumns, rowLimit - 1) < 0) {
                    rows[count++] = row;
                }
            }
            return output.selectRows(batch, rows, count);
        }

        private void cutRows() {
            worker.getReservation()
                    .accept((long) RowSorter.BYTES_PER_ROW * Math.max(0, rowCount - reservedSortRowCount));
            reservedSortRowCount = Math.max(reservedSortRowCount, rowCount);
            RowStore rows = getRows();
            int[] order = RowSorter.sortFewRows(rows, keys);
            List<ColumnAppender> sortedColumns = spareColumns;
            for (int index = 0; index < types.size(); index++) {
                sortedColumns.get(index).clearRows(true);
                sortedColumns.get(index).appendRows(rows.columns().get(index), order, 0, rowLimit);
            }
            spareColumns = columns;
            columns = sortedColumns;
            rowCount = rowLimit;
            hasLastRow = true;
            ColumnVector firstColumn = columns.get(firstKey.columnIndex()).getVector();
            if (!firstColumn.isNull(rowLimit - 1)) {
                tightenBound(firstColumn, rowLimit - 1);
            }
        }
    }
}
