package io.mergepool.storage;

import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.visibility.SequenceSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hides the rows with given sequences in the outputs of a merge. The sequences are applied in batches of bounded size,
 * each to the output pages within the key bounds of its rows.
 */
final class HiddenSequences {
    static final int MAX_BATCH_COUNT = 1 << 20;

    private final List<BaseFile> outputFiles;
    private final int maxBatchCount;
    private long[] batch = new long[BaseFileWriter.MAX_PAGE_ROW_COUNT];
    private @Nullable KeyBounds batchBounds;
    private int batchCount;
    private long appliedCount;

    HiddenSequences(List<BaseFile> outputFiles, int maxBatchCount) {
        this.outputFiles = outputFiles;
        this.maxBatchCount = maxBatchCount;
    }

    void addSequence(long sequence) {
        if (batchCount == batch.length) {
            batch = Arrays.copyOf(batch, batchCount + batchCount / 2);
        }
        batch[batchCount++] = sequence;
    }

    /** States the {@code bounds} of the keys of the rows that were added since the last call. */
    void finishRows(KeyBounds bounds) {
        if (batchCount > 0) {
            batchBounds = batchBounds == null ? bounds : uniteBounds(batchBounds, bounds);
        }
        if (batchCount >= maxBatchCount) {
            applyBatch();
        }
    }

    /** Applies the last batch, and returns the number of all sequences. */
    long finishAll() {
        applyBatch();
        return appliedCount;
    }

    private static KeyBounds uniteBounds(KeyBounds left, KeyBounds right) {
        boolean hasLeftEnd = left.end().length == 0
                || (right.end().length > 0 && Arrays.compareUnsigned(left.end(), right.end()) > 0);
        return new KeyBounds(
                Arrays.compareUnsigned(left.start(), right.start()) < 0 ? left.start() : right.start(),
                hasLeftEnd ? left.end() : right.end());
    }

    private void applyBatch() {
        KeyBounds bounds = batchBounds;
        if (bounds == null) {
            return;
        }
        SequenceSet sequences = new SequenceSet(batch, batchCount);
        for (BaseFile file : outputFiles) {
            hideRows(
                    file,
                    Math.max(0, file.reader.findPageOfKey(bounds.start())),
                    bounds.end().length == 0 ? file.reader.getPageCount() : file.reader.findPageOfKey(bounds.end()) + 1,
                    sequences);
        }
        appliedCount += batchCount;
        batchBounds = null;
        batchCount = 0;
    }

    private static void hideRows(BaseFile file, int firstPage, int endPage, SequenceSet hiddenSequences) {
        file.prefetcher.prefetchColumn(file.reader.getSequenceColumnIndex());
        long[] sequences = new long[BaseFileWriter.MAX_PAGE_ROW_COUNT];
        int[] selection = new int[BaseFileWriter.MAX_PAGE_ROW_COUNT];
        ColumnCursor cursor = file.reader.createCursor(file.reader.getSequenceColumnIndex());
        for (int pageIndex = firstPage; pageIndex < endPage; pageIndex++) {
            file.readLongPage(cursor, pageIndex, sequences);
            int startRow = file.reader.getPageStartRow(pageIndex);
            int hiddenCount = hiddenSequences.selectMembers(sequences, file.getPageRowCount(pageIndex), selection);
            for (int index = 0; index < hiddenCount; index++) {
                file.hideRow(startRow + selection[index]);
            }
        }
    }
}
