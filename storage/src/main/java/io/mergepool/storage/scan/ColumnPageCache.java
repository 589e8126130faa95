package io.mergepool.storage.scan;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.memory.MemoryManager;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.file.BaseFile;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The decoded pages of the columns that queries evaluate, for all files of a node. Files are immutable and visibility is
 * applied afterwards, so no write invalidates a page. Thread-safe.
 */
public final class ColumnPageCache {
    private static final double MAX_CAPACITY_FRACTION = 0.4;
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    /** One in this many reads is reported to the eviction policy, which costs several cache misses. */
    private static final int READS_PER_RECORDED_READ = 16;

    /** A page with a smaller share of hidden rows is scanned as it is. */
    private static final int ROWS_PER_IGNORED_HIDDEN_ROW = 64;

    /** The cached pages of one file. Readers use its arrays, and the eviction policy only clears their elements. */
    public final class FilePages {
        /** By column, then by page. */
        private final AtomicReferenceArray<@Nullable AtomicReferenceArray<@Nullable ColumnPage>> columns;

        private final AtomicReferenceArray<@Nullable DensePage> densePages;
        /** By page: the hidden rows that scans have passed since it got its dense page. Updates may be lost. */
        private final int[] skippedRowCounts;

        private FilePages(int columnCount, int pageCount) {
            columns = new AtomicReferenceArray<>(columnCount);
            densePages = new AtomicReferenceArray<>(pageCount);
            skippedRowCounts = new int[pageCount];
        }

        ColumnPageCache getCache() {
            return ColumnPageCache.this;
        }

        /** Does not count as a use of the page. */
        public boolean containsPage(int columnIndex, int pageIndex) {
            var column = columns.get(columnIndex);
            return column != null && column.get(pageIndex) != null;
        }

        @Nullable
        ColumnPage findPage(int columnIndex, int pageIndex) {
            var column = columns.get(columnIndex);
            return column == null ? null : findElement(column, pageIndex);
        }

        /**
         * Counts a scan of {@code visibleRowCount} of a page's {@code rowCount} rows, and returns the page's dense form if it has
         * one. That is replaced once scans have spent about as much on hidden rows as a copy without them takes.
         *
         * @param readVisibleBits covers the whole page
         */
        @Nullable
        DensePage recordScan(int pageIndex, int rowCount, int visibleRowCount, Supplier<long[]> readVisibleBits) {
            DensePage page = densePages.get(pageIndex);
            int scannedRowCount = page == null ? rowCount : page.rowCount;
            int skippedCount = scannedRowCount - visibleRowCount;
            if (skippedCount <= scannedRowCount / ROWS_PER_IGNORED_HIDDEN_ROW) {
                return page;
            }
            skippedRowCounts[pageIndex] += skippedCount;
            if (skippedRowCounts[pageIndex] < scannedRowCount / 2) {
                return page;
            }
            skippedRowCounts[pageIndex] = 0;
            // The edge of a key range also skips rows that are visible.
            DensePage replacement = new DensePage(readVisibleBits.get(), columns.length());
            if (scannedRowCount - replacement.rowCount <= scannedRowCount / ROWS_PER_IGNORED_HIDDEN_ROW
                    || !densePages.compareAndSet(pageIndex, page, replacement)) {
                return page;
            }
            removeElements(page == null ? null : page.columns);
            return replacement;
        }

        public void removePages() {
            for (int columnIndex = 0; columnIndex < columns.length(); columnIndex++) {
                removeElements(columns.get(columnIndex));
            }
            for (int pageIndex = 0; pageIndex < densePages.length(); pageIndex++) {
                DensePage page = densePages.get(pageIndex);
                removeElements(page == null ? null : page.columns);
            }
        }
    }

    private record PageId(AtomicReferenceArray<@Nullable ColumnPage> array, int index) {}

    private record CachedPage(ColumnPage page, int memoryBytes) {}

    private final Cache<PageId, CachedPage> pages = Caffeine.newBuilder()
            .maximumWeight(0)
            .<PageId, CachedPage>weigher((_, cached) -> cached.memoryBytes)
            .removalListener((id, cached, _) ->
                    requireNonNull(id).array.compareAndSet(id.index, requireNonNull(cached).page, null))
            .executor(Runnable::run)
            .build();

    /** The cache shrinks when reservations of {@code memory} need its space. */
    public ColumnPageCache(MemoryManager memory) {
        var eviction = pages.policy().eviction().orElseThrow();
        memory.registerCache(
                "column_pages",
                MAX_CAPACITY_FRACTION,
                () -> eviction.weightedSize().orElse(0),
                eviction::setMaximum);
    }

    void addPage(BaseFile file, int columnIndex, int pageIndex, ColumnPage page, int memoryBytes) {
        FilePages filePages = requireNonNull(file.cachedPages.updateAndGet(existing -> existing != null
                ? existing
                : new FilePages(file.schema.columns().size(), file.reader.getPageCount())));
        var column = requireNonNull(filePages.columns.updateAndGet(
                columnIndex,
                existing -> existing != null ? existing : new AtomicReferenceArray<>(file.reader.getPageCount())));
        addElement(column, pageIndex, page, memoryBytes);
    }

    /** Stores {@code page} in {@code array} until it is evicted. */
    void addElement(AtomicReferenceArray<@Nullable ColumnPage> array, int index, ColumnPage page, int memoryBytes) {
        // The element comes first, so that even an immediate eviction clears it.
        array.set(index, page);
        pages.put(new PageId(array, index), new CachedPage(page, ENTRY_OVERHEAD_BYTES + memoryBytes));
    }

    @Nullable
    ColumnPage findElement(AtomicReferenceArray<@Nullable ColumnPage> array, int index) {
        if (ThreadLocalRandom.current().nextInt(READS_PER_RECORDED_READ) == 0) {
            var _ = pages.getIfPresent(new PageId(array, index));
        }
        return array.get(index);
    }

    private void removeElements(@Nullable AtomicReferenceArray<@Nullable ColumnPage> array) {
        for (int index = 0; array != null && index < array.length(); index++) {
            if (array.get(index) != null) {
                pages.invalidate(new PageId(array, index));
            }
        }
    }
}
