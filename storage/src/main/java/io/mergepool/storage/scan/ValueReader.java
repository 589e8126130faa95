package io.mergepool.storage.scan;

import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.file.BaseFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads single values of fixed-width columns, in any order, through the {@link ColumnPageCache}. For one thread. */
public final class ValueReader {
    private record FileReader(PageLoader loader, boolean isLocal) {}

    private final ColumnPageCache cache;
    private final ScanBuffers buffers = new ScanBuffers();
    private final Map<BaseFile, FileReader> readers = new HashMap<>();
    private final int[] selection = new int[1];

    public ValueReader(ColumnPageCache cache) {
        this.cache = cache;
    }

    /** Returns a vector of one row, which is valid until the next call. */
    public LongVector readValue(ColumnPage page, int rowIndex) {
        selection[0] = rowIndex;
        return (LongVector) page.gatherRows(selection, 1, buffers);
    }

    /** Announces {@link #readLong}. Does not block. */
    public void prefetchValue(BaseFile file, int columnIndex, int rowIndex) {
        FileReader reader = getReader(file);
        if (!reader.isLocal) {
            int pageIndex = file.reader.findPageOfRow(rowIndex);
            if (reader.loader.findCachedPage(columnIndex, pageIndex) == null) {
                file.prefetcher.prefetchPage(List.of(columnIndex), pageIndex);
            }
        }
    }

    /** Reads a column without NULLs, which may be the sequences or the tombstone flags. May block. */
    public long readLong(BaseFile file, int columnIndex, int rowIndex) {
        int pageIndex = file.reader.findPageOfRow(rowIndex);
        ColumnPage page = getReader(file).loader.getPage(columnIndex, pageIndex, cache);
        return readValue(page, rowIndex - file.reader.getPageStartRow(pageIndex))
                .values()[0];
    }

    private FileReader getReader(BaseFile file) {
        return readers.computeIfAbsent(
                file, _ -> new FileReader(new PageLoader(file, _ -> buffers), file.prefetcher.isLocal()));
    }
}
