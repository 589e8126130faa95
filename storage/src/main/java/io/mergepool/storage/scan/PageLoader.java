package io.mergepool.storage.scan;

import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.file.BaseFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads whole column pages of one base file through the {@link ColumnPageCache}. For one thread at a time. */
public final class PageLoader {
    private final BaseFile file;
    private final IntFunction<ScanBuffers> decodeBuffers;
    private final @Nullable ColumnCursor[] cursors;
    private final int[] prefetchedEndPages;

    /** @param decodeBuffers by column: receive a page while it is decoded */
    PageLoader(BaseFile file, IntFunction<ScanBuffers> decodeBuffers) {
        this.file = file;
        this.decodeBuffers = decodeBuffers;
        this.cursors = new ColumnCursor[file.getStoredColumnCount()];
        this.prefetchedEndPages = new int[cursors.length];
    }

    /**
     * Caches the pages of a merge's outputs that start in a cached page of an input, so that the first scans after the
     * install are no slower than the last ones before it.
     */
    public static void preloadPages(List<BaseFile> inputFiles, List<BaseFile> outputFiles) {
        ScanBuffers decodeBuffers = new ScanBuffers();
        for (BaseFile output : outputFiles) {
            PageLoader loader = new PageLoader(output, _ -> decodeBuffers);
            for (BaseFile input : inputFiles) {
                ColumnPageCache.FilePages inputPages = input.cachedPages.get();
                if (inputPages != null && input.overlapsFile(output)) {
                    loader.preloadPages(input, inputPages);
                }
            }
        }
    }

    private void preloadPages(BaseFile input, ColumnPageCache.FilePages inputPages) {
        for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
            byte[] firstKey = file.pageFirstKeys.get(pageIndex);
            if (Arrays.compareUnsigned(firstKey, input.maxKey) > 0) {
                return;
            }
            int inputPageIndex = input.reader.findPageOfKey(firstKey);
            for (int columnIndex = 0; columnIndex < cursors.length && inputPageIndex >= 0; columnIndex++) {
                if (inputPages.containsPage(columnIndex, inputPageIndex)) {
                    getPage(columnIndex, pageIndex, inputPages.getCache());
                }
            }
        }
    }

    @Nullable
    ColumnPage findCachedPage(int columnIndex, int pageIndex) {
        ColumnPageCache.FilePages pages = file.cachedPages.get();
        return pages != null ? pages.findPage(columnIndex, pageIndex) : null;
    }

    /** Returns a page. Without a {@code cache} to add it to, it may be valid only until the next use of the decode buffers. */
    ColumnPage getPage(int columnIndex, int pageIndex, @Nullable ColumnPageCache cache) {
        ColumnPage cachedPage = findCachedPage(columnIndex, pageIndex);
        if (cachedPage != null) {
            return cachedPage;
        }
        if (pageIndex >= prefetchedEndPages[columnIndex]) {
            prefetchedEndPages[columnIndex] = file.prefetcher.prefetchPages(columnIndex, pageIndex);
        }
        ColumnPage page = file.readWithRetry(() -> decodePage(columnIndex, pageIndex, cache != null));
        if (cache != null) {
            cache.addPage(file, columnIndex, pageIndex, page, estimateMemoryBytes(page, pageIndex));
        }
        return page;
    }

    /** Includes the page's share of its row group's dictionary. */
    private int estimateMemoryBytes(ColumnPage page, int pageIndex) {
        if (!(page instanceof PackedColumn packed)) {
            return countBytes((BytesVector) ((VectorColumn) page).vector());
        }
        int groupIndex = file.reader.findRowGroupOfPage(pageIndex);
        int groupPageCount =
                file.reader.getRowGroupFirstPage(groupIndex + 1) - file.reader.getRowGroupFirstPage(groupIndex);
        return packed.getMemoryBytes()
                + (packed.dictionary == null ? 0 : countBytes(packed.dictionary) / groupPageCount);
    }

    private static int countBytes(BytesVector strings) {
        return strings.data().length + (Integer.BYTES + 1) * strings.offsets().length;
    }

    private ColumnPage decodePage(int columnIndex, int pageIndex, boolean shouldPack) {
        int rowCount = file.getPageRowCount(pageIndex);
        ColumnCursor cursor = getCursor(columnIndex);
        cursor.seek(file.reader.getPageStartRow(pageIndex));
        boolean isBytes = columnIndex < file.schema.columns().size()
                && file.schema.columns().get(columnIndex).type().isBytes();
        if (isBytes && !cursor.isAtDictionaryPage()) {
            return new VectorColumn(cursor.readVector(rowCount));
        }
        long[] values = decodeBuffers.apply(columnIndex).getValues(rowCount);
        boolean[] nullFlags = decodeBuffers.apply(columnIndex).getNulls(rowCount);
        boolean[] nulls = cursor.readLongs(values, nullFlags, 0, rowCount) ? nullFlags : null;
        return shouldPack || isBytes
                ? new PackedColumn(values, nulls, rowCount, isBytes ? (BytesVector) cursor.getDictionary() : null)
                : new VectorColumn(new LongVector(values, nulls));
    }

    private ColumnCursor getCursor(int columnIndex) {
        ColumnCursor cursor = cursors[columnIndex];
        if (cursor == null) {
            cursor = file.reader.createCursor(columnIndex);
            cursors[columnIndex] = cursor;
        }
        return cursor;
    }
}
