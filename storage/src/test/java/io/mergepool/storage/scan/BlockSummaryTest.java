package io.mergepool.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.visibility.HiddenRowLog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One page whose row {@code r} has the group {@code r % 2} and the amount {@code r}, except for a few rows. */
final class BlockSummaryTest {
    private static final int ROW_COUNT = 1000;
    private static final int ONLY_ROW_OF_GROUP = 100;
    private static final int ONLY_ROW_OF_NULL_GROUP = 101;
    private static final int ROW_WITHOUT_AMOUNT = 102;
    private static final int ONLY_AMOUNT_OF_GROUP = 103;
    private static final int ROW_WITH_LEAST_LONG = 104;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("id", ColumnType.BIGINT, false),
                    new Column("category", ColumnType.BIGINT, true),
                    new Column("amount", ColumnType.BIGINT, true)),
            List.of(0),
            OptionalInt.empty());
    private static final ScanRequest REQUEST = ScanRequest.newBuilder()
            .setIsAggregation(true)
            .addColumnIndexes(1)
            .addAggregates(Aggregate.newBuilder().setFunction(Aggregate.Function.COUNT_ROWS))
            .addAggregates(
                    Aggregate.newBuilder().setFunction(Aggregate.Function.SUM).setColumnIndex(2))
            .addAggregates(
                    Aggregate.newBuilder().setFunction(Aggregate.Function.MAX).setColumnIndex(2))
            .build();

    private final RowBatch rows = createRows();

    /** By sequence, the row that its write hid. */
    private List<Integer> hiddenRows = List.of();

    private boolean isLogComplete = true;
    private boolean canRemoveRows = true;
    private int readRowCount;

    private static RowBatch createRows() {
        RowBatchBuilder builder = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
            long id = rowIndex;
            builder.appendValues(
                    switch (rowIndex) {
                        case ONLY_ROW_OF_GROUP -> Arrays.<Object>asList(id, 7L, null);
                        case ONLY_ROW_OF_NULL_GROUP -> Arrays.<Object>asList(id, null, null);
                        case ROW_WITHOUT_AMOUNT -> Arrays.<Object>asList(id, 8L, null);
                        case ONLY_AMOUNT_OF_GROUP -> Arrays.<Object>asList(id, 8L, id);
                        case ROW_WITH_LEAST_LONG -> Arrays.<Object>asList(id, 0L, Long.MIN_VALUE);
                        default -> Arrays.<Object>asList(id, id % 2, id);
                    },
                    false);
        }
        return builder.build();
    }

    /** Returns the block of the first {@code rowCount} rows after the writes below {@code nextSequence}. */
    private RowBlock createBlock(int nextSequence, int rowCount) {
        IntFunction<ColumnPage> columns =
                columnIndex -> new VectorColumn(rows.columns().get(columnIndex));
        RowSource source = new RowSource() {
            @Override
            public ShardSnapshot getSnapshot() {
                throw new UnsupportedOperationException();
            }

            @Override
            public RowSource withContext(ScanContext context) {
                return this;
            }

            @Override
            public void readBounds(int pageIndex, int columnIndex, LongConsumer consumer) {}

            @Override
            public int findPageOfRow(int rowIndex) {
                return 0;
            }

            @Override
            public int getPageStartRow(int pageIndex) {
                return pageIndex * ROW_COUNT;
            }

            @Override
            public long[] readVisibleBits(int pageIndex, int startRow, int endRow) {
                BitSet visibleRows = new BitSet();
                visibleRows.set(startRow, endRow);
                hiddenRows.subList(0, nextSequence).forEach(visibleRows::clear);
                return visibleRows.toLongArray();
            }

            @Override
            public RowWindow selectRows(int pageIndex, long[] rowBits) {
                readRowCount += RowWindow.countBits(rowBits);
                return RowWindow.selectRows(columns, rowBits, PageFilter.NONE, false, new ScanBuffers());
            }

            @Override
            public RowWindow selectRows(int pageIndex, int[] rowsInPage) {
                readRowCount += rowsInPage.length;
                return new RowWindow(columns, rowsInPage, rowsInPage.length, new ScanBuffers());
            }

            @Override
            public long getFirstLocation() {
                return 0;
            }
        };
        return new RowBlock("block", source, 0, rowCount);
    }

    private static Aggregator createAggregator() {
        return new Aggregator(SCHEMA, REQUEST);
    }

    private static List<List<@Nullable Object>> listGroups(@Nullable BlockSummary summary) {
        Aggregator total = createAggregator();
        Objects.requireNonNull(summary).addTo(total);
        return RowBatches.toObjects(total.readBatches().next(), Scans.getResultTypes(SCHEMA, REQUEST));
    }

    private BlockSummary summarizeBlock(int nextSequence, int rowCount) {
        return BlockSummary.summarizeBlock(createBlock(nextSequence, rowCount), nextSequence, createAggregator());
    }

    private @Nullable BlockSummary applyChanges(@Nullable BlockSummary summary, int nextSequence, int rowCount) {
        HiddenRowLog log = new HiddenRowLog();
        if (isLogComplete) {
            log.appendLocations(0, Longs.toArray(hiddenRows));
        }
        return Objects.requireNonNull(summary)
                .applyChanges(
                        createBlock(nextSequence, rowCount),
                        nextSequence,
                        log,
                        BlockSummaryTest::createAggregator,
                        canRemoveRows);
    }

    @Test
    void readsOnlyTheRowsThatWereHiddenOrAppended() {
        hiddenRows = List.of(500, 600, ROW_WITH_LEAST_LONG);
        BlockSummary summary = summarizeBlock(1, ROW_COUNT - 1);
        readRowCount = 0;

        BlockSummary changed = applyChanges(summary, 3, ROW_COUNT);

        assertThat(readRowCount).isEqualTo(3);
        assertThat(listGroups(changed)).containsExactlyInAnyOrderElementsOf(listGroups(summarizeBlock(3, ROW_COUNT)));
    }

    @Test
    void restoresHiddenRowsForAnOlderSnapshot() {
        hiddenRows = List.of(500, ONLY_ROW_OF_GROUP, ROW_COUNT - 1);
        BlockSummary summary = summarizeBlock(3, ROW_COUNT);

        assertThat(listGroups(applyChanges(summary, 1, ROW_COUNT)))
                .containsExactlyInAnyOrderElementsOf(listGroups(summarizeBlock(1, ROW_COUNT)));
        assertThat(applyChanges(summary, 1, ROW_COUNT - 1)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {ONLY_ROW_OF_GROUP, ONLY_ROW_OF_NULL_GROUP, ONLY_AMOUNT_OF_GROUP, ROW_COUNT - 1})
    void isInvalidOnceAWitnessIsHidden(int hiddenRow) {
        hiddenRows = List.of(hiddenRow);

        assertThat(applyChanges(summarizeBlock(0, ROW_COUNT), 1, ROW_COUNT)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {ONLY_ROW_OF_GROUP, ROW_COUNT - 1})
    void keepsOldWitnessesAndAddsNewOnesWhenItAppliesChanges(int witnessRow) {
        hiddenRows = List.of(500, 2, witnessRow);
        BlockSummary summary = applyChanges(summarizeBlock(0, ROW_COUNT - 1), 1, ROW_COUNT);

        assertThat(applyChanges(summary, 2, ROW_COUNT)).isNotNull();
        assertThat(applyChanges(summary, 3, ROW_COUNT)).isNull();
    }

    @Test
    void onlyAddsRowsIfAnAggregateCannotRemoveThem() {
        hiddenRows = List.of(500, 600);
        canRemoveRows = false;
        BlockSummary summary = summarizeBlock(1, ROW_COUNT);

        assertThat(applyChanges(summary, 0, ROW_COUNT)).isNotNull();
        assertThat(applyChanges(summary, 2, ROW_COUNT)).isNull();
    }

    @Test
    void outlivesTheLogOnlyIfNoRowOfTheBlockWasHidden() {
        hiddenRows = List.of(500, 600, ROW_COUNT + 1, 700);
        BlockSummary summary = applyChanges(summarizeBlock(1, ROW_COUNT - 1), 2, ROW_COUNT);
        isLogComplete = false;

        assertThat(applyChanges(summary, 3, ROW_COUNT)).isSameAs(summary);
        assertThat(applyChanges(summary, 4, ROW_COUNT)).isNull();
    }
}
