package io.mergepool.storage.visibility;

import io.mergepool.storage.file.BaseFile;

/** Reads the sequences of a base file's rows, one page at a time. For one thread. */
final class SequenceReader {
    private final BaseFile file;
    private long[] sequences = new long[0];
    private int startRow;

    SequenceReader(BaseFile file) {
        this.file = file;
    }

    long getSequence(int rowIndex) {
        if (rowIndex < startRow || rowIndex >= startRow + sequences.length) {
            int pageIndex = file.reader.findPageOfRow(rowIndex);
            sequences = file.readLongPage(file.reader.getSequenceColumnIndex(), pageIndex);
            startRow = file.reader.getPageStartRow(pageIndex);
        }
        return sequences[rowIndex - startRow];
    }
}
