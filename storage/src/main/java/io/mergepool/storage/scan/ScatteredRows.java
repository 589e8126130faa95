package io.mergepool.storage.scan;

import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.Memtable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** A list of in-memory rows from any pages, whose values are read one column at a time. */
public final class ScatteredRows {
    private final List<IntFunction<ColumnPage>> pages = new ArrayList<>();
    private int[] rowsInPage = new int[64];

    public int getRowCount() {
        return pages.size();
    }

    /** Adds a row that some snapshot of {@code memoryRows} sees. */
    public void addRow(Memtable memoryRows, long sequence) {
        MemoryChunk chunk = memoryRows.getChunk(sequence);
        int rowIndex = MemoryChunk.getRowIndex(sequence);
        addRow(chunk.getPage(rowIndex), chunk.getRowInPage(rowIndex));
    }

    void addRow(IntFunction<ColumnPage> page, int rowInPage) {
        if (pages.size() == rowsInPage.length) {
            rowsInPage = Arrays.copyOf(rowsInPage, 4 * rowsInPage.length);
        }
        rowsInPage[pages.size()] = rowInPage;
        pages.add(page);
    }

    /** Returns a new vector with the rows {@code [start, start + count)} of the list. */
    public ColumnVector readColumn(int columnIndex, boolean isBytes, int start, int count) {
        // A short loop lets the processor overlap the cache misses.
        ColumnPage[] columnPages = new ColumnPage[count];
        for (int index = 0; index < count; index++) {
            columnPages[index] = pages.get(start + index).apply(columnIndex);
        }
        ColumnBuilder builder = new ColumnBuilder(isBytes, count);
        for (int index = 0; index < count; index++) {
            columnPages[index].appendValue(rowsInPage[start + index], builder);
        }
        return builder.build();
    }
}
