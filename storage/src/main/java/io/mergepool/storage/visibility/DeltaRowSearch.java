package io.mergepool.storage.visibility;

import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.KeyCursor;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Searches the delta rows of a shard that is being opened in the base files that may be newer than they are. It reads each page of
 * a key index once and ahead of its use, so its time does not depend on the size of the cache. For one thread.
 */
public final class DeltaRowSearch {
    /** An entry has a run's page index above this many bits, which hold the row's distance from the first sequence. */
    private static final int SEQUENCE_BITS = 40;

    private static final int MAX_READAHEAD_PAGE_COUNT = 32;
    private static final long MAX_READAHEAD_BYTES = 4L << 20;

    /** The key of the last row that was read. */
    private static final class RowKey extends KeyCursor {
        @Override
        public boolean advanceRow() {
            return false;
        }
    }

    private final RowKey key = new RowKey();
    private final KeyIndexCursor cursor = new KeyIndexCursor();
    private List<SortedRun> pendingRuns;

    public DeltaRowSearch(List<SortedRun> runs) {
        this.pendingRuns = runs;
    }

    public boolean isPending() {
        return !pendingRuns.isEmpty();
    }

    /** Hides the older of each of {@code rows} and a file row with its key. Call it before the first snapshot is taken. Blocks. */
    public void hideOlderVersions(Memtable rows) {
        pendingRuns.forEach(run -> searchRun(run, rows));
        pendingRuns = List.of();
    }

    private void searchRun(SortedRun run, Memtable rows) {
        long firstSequence = rows.sequences.getStart(0);
        long[] entries = listEntries(run, rows, firstSequence);
        int[] runPages = Arrays.stream(entries)
                .mapToInt(DeltaRowSearch::getRunPage)
                .distinct()
                .toArray();
        int entryIndex = 0;
        int requestedCount = 0;
        long requestedBytes = 0;
        for (int index = 0; index < runPages.length; index++) {
            while (requestedCount < Math.min(runPages.length, index + MAX_READAHEAD_PAGE_COUNT)
                    && requestedBytes < MAX_READAHEAD_BYTES) {
                int nextPage = runPages[requestedCount++];
                run.getFile(nextPage).prefetchKeyPage(run.getPageIndex(nextPage));
                requestedBytes += getIndexBytes(run, nextPage);
            }
            int runPage = runPages[index];
            SequenceReader sequences = new SequenceReader(run.getFile(runPage));
            for (; entryIndex < entries.length && getRunPage(entries[entryIndex]) == runPage; entryIndex++) {
                long sequence = firstSequence + (entries[entryIndex] & ((1L << SEQUENCE_BITS) - 1));
                hideOlderRow(rows, sequence, run.getFile(runPage), run.getPageIndex(runPage), sequences);
            }
            requestedBytes -= getIndexBytes(run, runPage);
        }
    }

    /** Returns, in ascending order, an entry for each of {@code rows} whose key is within {@code run}. */
    private long[] listEntries(SortedRun run, Memtable rows, long firstSequence) {
        return IntStream.range(0, rows.sequences.getRangeCount())
                .boxed()
                .flatMapToLong(range -> LongStream.range(rows.sequences.getStart(range), rows.sequences.getEnd(range)))
                .map(sequence -> {
                    rows.readKey(sequence, key);
                    long runPage = run.findPage(key.keyData, key.keyStart, key.keyEnd);
                    return runPage << SEQUENCE_BITS | (sequence - firstSequence);
                })
                .filter(entry -> entry >= 0)
                .sorted()
                .toArray();
    }

    private static int getRunPage(long entry) {
        return (int) (entry >>> SEQUENCE_BITS);
    }

    private static long getIndexBytes(SortedRun run, int runPage) {
        BaseFile file = run.getFile(runPage);
        int pageIndex = run.getPageIndex(runPage);
        return file.reader.hasKeyIndex()
                ? file.reader.getKeyIndexPage(pageIndex).length()
                : file.reader.getPageLogicalBytes(pageIndex);
    }

    private void hideOlderRow(Memtable rows, long sequence, BaseFile file, int pageIndex, SequenceReader sequences) {
        rows.readKey(sequence, key);
        int rowIndex = cursor.findRow(file, pageIndex, key.keyData, key.keyStart, key.keyEnd);
        if (rowIndex >= 0) {
            RowReference olderRow =
                    file.metadata.getMinSequence() > sequence || sequences.getSequence(rowIndex) > sequence
                            ? rows.getRow(sequence)
                            : new RowReference(file, rowIndex);
            olderRow.segment().hideRow(olderRow.rowIndex());
        }
    }
}
