package io.mergepool.storage.visibility;

import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyPage;
import io.mergepool.storage.scan.KeyCursor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys and sequences of a run whose files may not be cached, one page at a time. It prefetches by row group,
 * so its reads should roughly ascend.
 */
final class RunReader {
    final SortedRun run;

    private final long[] sequences = new long[BaseFileWriter.MAX_PAGE_ROW_COUNT];
    private int runPage = -1;
    private @Nullable KeyPage keyPage;
    private boolean hasSequences;
    /** The run's pages before these have been prefetched. */
    private int keyPrefetchEnd;

    private int sequencePrefetchEnd;

    RunReader(SortedRun run) {
        this.run = run;
    }

    void moveToPage(int newRunPage) {
        if (runPage != newRunPage) {
            runPage = newRunPage;
            keyPage = null;
            hasSequences = false;
        }
    }

    /** Returns the file of the current page. */
    BaseFile getFile() {
        return run.getFile(runPage);
    }

    KeyPage getKeyPage() {
        if (keyPage == null) {
            prefetchKeys(runPage);
            keyPage = getFile().getKeyPage(run.getPageIndex(runPage));
        }
        return keyPage;
    }

    void prefetchKeys(int firstRunPage) {
        if (firstRunPage >= keyPrefetchEnd) {
            for (int columnIndex : run.getFile(firstRunPage).schema.keyColumnIndexes()) {
                keyPrefetchEnd = prefetchColumn(columnIndex, firstRunPage);
            }
        }
    }

    /** Requests the rest of a page's row group and the next row group, and returns the first page of the latter. */
    private int prefetchColumn(int columnIndex, int firstRunPage) {
        int pageIndex = run.getPageIndex(firstRunPage);
        int nextRunPage =
                firstRunPage + run.getFile(firstRunPage).prefetcher.prefetchPages(columnIndex, pageIndex) - pageIndex;
        if (nextRunPage < run.getPageCount()) {
            run.getFile(nextRunPage).prefetcher.prefetchPages(columnIndex, run.getPageIndex(nextRunPage));
        }
        return nextRunPage;
    }

    /** Returns the sequence of a row of the current page, given its index in the file. */
    long getSequence(int rowIndex) {
        if (!hasSequences) {
            BaseFile file = getFile();
            int columnIndex = file.reader.getSequenceColumnIndex();
            if (runPage >= sequencePrefetchEnd) {
                sequencePrefetchEnd = prefetchColumn(columnIndex, runPage);
            }
            file.readLongPage(file.reader.createCursor(columnIndex), run.getPageIndex(runPage), sequences);
            hasSequences = true;
        }
        return sequences[rowIndex - getKeyPage().startRow];
    }

    /** Moves to the row with the key of {@code cursor}, which has {@code hash}. Returns its index in its file, or -1. */
    int findRow(KeyCursor cursor, long hash) {
        int foundPage = run.findPage(cursor.keyData, cursor.keyStart, cursor.keyEnd);
        if (foundPage < 0) {
            return -1;
        }
        moveToPage(foundPage);
        KeyPage page = getKeyPage();
        long probe = page.computeProbe(cursor.keyData, cursor.keyStart, cursor.keyEnd, hash);
        int rowInPage = page.findRow(cursor.keyData, cursor.keyStart, cursor.keyEnd, probe);
        return rowInPage < 0 ? -1 : page.startRow + rowInPage;
    }
}
