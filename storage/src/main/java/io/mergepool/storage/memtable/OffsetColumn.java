package io.mergepool.storage.memtable;

import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.scan.ScanBuffers;

/** A column of a chunk that lacks the rows before {@code firstRow}, which is row 0 of {@code page}. */
record OffsetColumn(ColumnPage page, int firstRow) implements ColumnPage {
    @Override
    public ColumnVector gatherRows(int[] rowIndexes, int count, ScanBuffers buffers) {
        int[] pageRows = new int[count];
        for (int index = 0; index < count; index++) {
            pageRows[index] = rowIndexes[index] - firstRow;
        }
        return page.gatherRows(pageRows, count, buffers);
    }

    @Override
    public void appendValue(int rowIndex, ColumnBuilder target) {
        page.appendValue(rowIndex - firstRow, target);
    }
}
