package io.mergepool.storage.scan;

import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.memtable.ClusteredRows;
import io.mergepool.storage.memtable.ClusteredRun;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads one clustered run of a snapshot for one scan. */
final class ClusteredScanner implements RowSource {
    private final ShardSnapshot snapshot;
    private final ClusteredRun run;
    private final ScanContext context;
    private final ScanBuffers buffers;

    /** An install removes rows without an entry in the {@link HiddenRowLog}, so it changes the identity. */
    private record RunId(Object rowsIdentity, long sequenceCount) {}

    ClusteredScanner(ShardSnapshot snapshot, ClusteredRun run, ScanContext context, ScanBuffers buffers) {
        this.snapshot = snapshot;
        this.run = run;
        this.context = context;
        this.buffers = buffers;
    }

    /** Returns the rows within {@code bounds}. */
    List<RowBlock> listBlocks(KeyBounds bounds) {
        return RowBlock.splitRows(
                new RunId(run.rows().cacheIdentity, run.sequenceCount()),
                this,
                run.rows().rowCount,
                run.rows().findLowerBound(bounds.start()),
                run.rows().findEndRow(bounds.end()));
    }

    /** Selects among rows [startRow, endRow) of one page. The selection ascends and is relative to that page. */
    RowWindow readWindow(int startRow, int endRow) {
        int pageIndex = findPageOfRow(startRow);
        long[] rowBits = readVisibleBits(pageIndex, startRow, endRow);
        return selectRows(pageIndex, rowBits, true);
    }

    private RowWindow selectRows(int pageIndex, long[] rowBits, boolean isOrdered) {
        return context.filter.startPage(null, 0)
                ? RowWindow.selectRows(run.rows().getPage(pageIndex), rowBits, context.filter, isOrdered, buffers)
                : RowWindow.createEmpty(buffers);
    }

    @Override
    public void readBounds(int pageIndex, int columnIndex, LongConsumer consumer) {
        run.rows().getPage(pageIndex).apply(columnIndex).readBounds(consumer);
    }

    @Override
    public ShardSnapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public RowSource withContext(ScanContext otherContext) {
        return new ClusteredScanner(snapshot, run, otherContext, otherContext.buffers);
    }

    @Override
    public int findPageOfRow(int rowIndex) {
        return rowIndex / ClusteredRows.PAGE_ROW_COUNT;
    }

    @Override
    public int getPageStartRow(int pageIndex) {
        return pageIndex * ClusteredRows.PAGE_ROW_COUNT;
    }

    @Override
    public long[] readVisibleBits(int pageIndex, int startRow, int endRow) {
        int pageStartRow = getPageStartRow(pageIndex);
        long[] bits = snapshot.readVisibleBits(run.rows(), pageStartRow, startRow, endRow);
        long[] retainedBits = run.retainedBits();
        for (int wordIndex = 0; retainedBits != null && wordIndex < bits.length; wordIndex++) {
            bits[wordIndex] &= retainedBits[pageStartRow / Long.SIZE + wordIndex];
        }
        return bits;
    }

    @Override
    public RowWindow selectRows(int pageIndex, long[] rowBits) {
        return selectRows(pageIndex, rowBits, false);
    }

    @Override
    public RowWindow selectRows(int pageIndex, int[] rowsInPage) {
        return new RowWindow(run.rows().getPage(pageIndex), rowsInPage, rowsInPage.length, buffers)
                .applyFilter(context.filter);
    }

    @Override
    public long getFirstLocation() {
        return run.rows().firstLocation;
    }
}
