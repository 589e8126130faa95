package io.mergepool.storage.scan;

import io.mergepool.protocol.ScanRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The filter and the buffers of one thread's part of a scan. */
public final class ScanContext {
    final ScanRequest request;
    final PageFilter filter;

    /** The columns that a scan reads for a row before it goes on to the next window. */
    final List<Integer> windowColumnIndexes;

    /** Hold the selection of the current window. */
    final ScanBuffers buffers;

    final @Nullable ColumnPageCache pageCache;
    private final boolean cachesProjection;
    private final LongConsumer reserveBytes;
    private final Map<Integer, ScanBuffers> decodeBuffersByColumn = new HashMap<>();
    private long reservedPageBytes;

    /**
     * @param cachesProjection whether the page cache takes the projected columns besides the filtered ones. An export must not fill it
     * @param reserveBytes is called before a buffer grows
     */
    public ScanContext(
            ScanRequest request,
            PageFilter filter,
            @Nullable ColumnPageCache pageCache,
            boolean cachesProjection,
            LongConsumer reserveBytes) {
        this.pageCache = pageCache;
        this.request = request;
        this.filter = filter;
        this.cachesProjection = cachesProjection;
        this.reserveBytes = reserveBytes;
        this.buffers = new ScanBuffers(reserveBytes);
        this.windowColumnIndexes = new ArrayList<>(filter.getColumnIndexes());
        // An ordered scan reads its projection later, and only for the rows that it returns.
        if (!request.getIsOrdered() || request.getKeysCount() > 0) {
            windowColumnIndexes.addAll(request.getColumnIndexesList());
        }
    }

    /** Reserves for the largest page or batch that the scan has held. */
    void reservePageBytes(long sizeBytes) {
        long addedBytes = sizeBytes - reservedPageBytes;
        if (addedBytes > 0) {
            reserveBytes.accept(addedBytes);
            reservedPageBytes += addedBytes;
        }
    }

    boolean shouldCacheColumn(int columnIndex) {
        return cachesProjection || filter.getColumnIndexes().contains(columnIndex);
    }

    /** Returns the buffers that receive a whole page of a column while it is decoded. */
    ScanBuffers getDecodeBuffers(int columnIndex) {
        return decodeBuffersByColumn.computeIfAbsent(columnIndex, _ -> new ScanBuffers(reserveBytes));
    }
}
