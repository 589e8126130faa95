package io.mergepool.query.scan;

import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.query.evaluator.RangeTest;
import io.mergepool.query.evaluator.ValueTest;
import io.mergepool.query.evaluator.ValueTests;
import io.mergepool.query.evaluator.VectorCompiler;
import io.mergepool.query.evaluator.VectorPredicate;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.scan.PageFilter;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a scan's condition on each page, cheapest step first: statistics, tests of packed values, tests of gathered
 * values, and then the other conjuncts in their written order. A test cannot fail, so it may run early.
 */
final class ScanFilter implements PageFilter {
    /** A runtime filter that passes more than this fraction of a page is skipped on the following pages. */
    private static final double MAX_USEFUL_PASS_FRACTION = 0.85;

    private static final int MIN_SAMPLE_ROW_COUNT = 64;
    private static final int MAX_SKIPPED_PAGE_COUNT = 32;

    private static final class ColumnTest {
        final int columnIndex;
        final boolean isOptional;
        ValueTest test;

        /** A moving average, by which the tests are ordered. */
        double passFraction = 0.5;

        int skipInterval;
        int remainingSkipCount;

        ColumnTest(int columnIndex, ValueTest test, boolean isOptional) {
            this.columnIndex = columnIndex;
            this.test = test;
            this.isOptional = isOptional;
        }

        void recordResult(int count, int keptCount) {
            passFraction += ((double) keptCount / count - passFraction) * count / (count + Batch.MAX_ROW_COUNT / 4.0);
            if (isOptional && count >= MIN_SAMPLE_ROW_COUNT) {
                remainingSkipCount = keptCount > MAX_USEFUL_PASS_FRACTION * count ? skipInterval : 0;
                skipInterval = Math.min(MAX_SKIPPED_PAGE_COUNT, 2 * remainingSkipCount + 1);
            }
        }
    }

    private final List<ColumnType> types;
    private final List<ColumnTest> tests = new ArrayList<>();
    private final List<ColumnTest> undecidedTests = new ArrayList<>();
    private final Comparator<ColumnTest> testOrder = Comparator.comparingDouble(this::estimateCostPerRemovedRow);
    private final List<Integer> columnIndexes;
    private final @Nullable VectorPredicate residual;
    private final int[] residualColumnIndexes;
    private final Batch batch;
    private final ScanBuffers buffers;

    ScanFilter(
            TableSchema schema,
            List<Expression> conjuncts,
            List<RuntimeFilter> runtimeFilters,
            LongConsumer reserveBytes) {
        types = schema.getColumnTypes();
        List<Expression> otherConjuncts = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (ValueTests.findTest(conjunct, reserveBytes)
                    instanceof ValueTests.TestedValue(Expression.ColumnReference column, ValueTest test)) {
                addTest(column.index(), test);
            } else {
                otherConjuncts.add(conjunct);
            }
        }
        for (RuntimeFilter filter : runtimeFilters) {
            if (!filter.keepsNulls()
                    || !schema.columns().get(filter.columnIndex()).isNullable()) {
                tests.add(new ColumnTest(
                        filter.columnIndex(), filter.testFactory().apply(reserveBytes), true));
            }
        }
        Expression condition = Expressions.combineConjuncts(otherConjuncts);
        residual = otherConjuncts.isEmpty() ? null : new VectorCompiler(reserveBytes).compilePredicate(condition);
        BitSet columns = Expressions.collectColumns(condition);
        residualColumnIndexes = columns.stream().toArray();
        tests.forEach(test -> columns.set(test.columnIndex));
        columnIndexes = columns.stream().boxed().toList();
        batch = new Batch(types, reserveBytes);
        buffers = new ScanBuffers(reserveBytes);
    }

    private void addTest(int columnIndex, ValueTest test) {
        for (ColumnTest existing : tests) {
            if (existing.columnIndex == columnIndex
                    && existing.test instanceof RangeTest first
                    && test instanceof RangeTest second
                    && !first.isNegated()
                    && !second.isNegated()) {
                existing.test = first.intersectWith(second);
                return;
            }
        }
        tests.add(new ColumnTest(columnIndex, test, false));
    }

    private double estimateCostPerRemovedRow(ColumnTest test) {
        return (types.get(test.columnIndex).isBytes() ? 4 : 1) / (1.01 - test.passFraction);
    }

    @Override
    public List<Integer> getColumnIndexes() {
        return columnIndexes;
    }

    @Override
    public boolean startPage(@Nullable IntFunction<ColumnStatistics> statistics, int rowCount) {
        undecidedTests.clear();
        for (ColumnTest test : tests) {
            ValueTest.Coverage coverage = statistics == null
                    ? ValueTest.Coverage.SOME
                    : test.test.evaluateStatistics(statistics.apply(test.columnIndex), rowCount);
            if (coverage == ValueTest.Coverage.NONE) {
                return false;
            }
            if (test.remainingSkipCount > 0) {
                test.remainingSkipCount--;
            } else if (coverage == ValueTest.Coverage.SOME) {
                undecidedTests.add(test);
            }
        }
        return true;
    }

    @Override
    public void filterBits(IntFunction<ColumnPage> columns, long[] rowBits) {
        for (Iterator<ColumnTest> remaining = undecidedTests.iterator(); remaining.hasNext() && hasRow(rowBits); ) {
            ColumnTest test = remaining.next();
            PackedColumn packed = columns.apply(test.columnIndex).findPackedColumn();
            if (packed != null && test.test.tryFilterBits(packed, rowBits)) {
                remaining.remove();
            }
        }
    }

    private static boolean hasRow(long[] rowBits) {
        for (long word : rowBits) {
            if (word != 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public int filterRows(IntFunction<ColumnPage> columns, int[] selection, int count) {
        int keptCount = count;
        undecidedTests.sort(testOrder);
        for (int index = 0; index < undecidedTests.size() && keptCount > 0; index++) {
            ColumnTest test = undecidedTests.get(index);
            int testedCount = keptCount;
            keptCount = test.test.selectRows(
                    columns.apply(test.columnIndex).gatherRows(selection, testedCount, buffers),
                    selection,
                    testedCount,
                    selection);
            test.recordResult(testedCount, keptCount);
        }
        if (residual == null || keptCount == 0) {
            return keptCount;
        }
        batch.setRowCount(keptCount);
        for (int columnIndex : residualColumnIndexes) {
            batch.setPage(columnIndex, columns.apply(columnIndex), selection);
        }
        int[] rows = buffers.getSelection(keptCount);
        keptCount = residual.selectRows(batch, Batch.ALL_ROWS, keptCount, rows);
        Selections.composeRows(selection, rows, keptCount, selection);
        return keptCount;
    }
}
