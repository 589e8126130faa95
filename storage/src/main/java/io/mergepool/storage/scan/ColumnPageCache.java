package io.mergepool.storage.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.memory.MemoryManager;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.file.BaseFile;
import org.jspecify.annotations.Nullable;

/**
 * The decoded pages of the columns that queries evaluate, for all files of a node. Files are immutable and visibility is
 * applied afterwards, so no write invalidates a page. Thread-safe.
 */
public final class ColumnPageCache {
    private static final double MAX_CAPACITY_FRACTION = 0.4;
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    private record PageId(Object fileIdentity, int columnIndex, int pageIndex) {
        // The generated methods go through method handles, which the compiler does not inline at this depth.
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof PageId id
                    && fileIdentity.equals(id.fileIdentity)
                    && columnIndex == id.columnIndex
                    && pageIndex == id.pageIndex;
        }

        @Override
        public int hashCode() {
            return fileIdentity.hashCode() + (columnIndex << 16) + pageIndex;
        }
    }

    private record CachedPage(ColumnPage page, int memoryBytes) {}

    private final Cache<PageId, CachedPage> pages = Caffeine.newBuilder()
            .maximumWeight(0)
            .<PageId, CachedPage>weigher((_, cached) -> cached.memoryBytes)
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

    @Nullable
    ColumnPage findPage(BaseFile file, int columnIndex, int pageIndex) {
        CachedPage cached = pages.getIfPresent(new PageId(file.cacheIdentity, columnIndex, pageIndex));
        return cached == null ? null : cached.page;
    }

    /** Does not count as a use of the page. */
    public boolean containsPage(BaseFile file, int columnIndex, int pageIndex) {
        return pages.asMap().containsKey(new PageId(file.cacheIdentity, columnIndex, pageIndex));
    }

    void addPage(BaseFile file, int columnIndex, int pageIndex, ColumnPage page, int memoryBytes) {
        file.pageCache = this;
        pages.put(
                new PageId(file.cacheIdentity, columnIndex, pageIndex),
                new CachedPage(page, ENTRY_OVERHEAD_BYTES + memoryBytes));
    }

    public void removePages(BaseFile file) {
        for (int columnIndex = 0; columnIndex < file.schema.columns().size(); columnIndex++) {
            for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                pages.invalidate(new PageId(file.cacheIdentity, columnIndex, pageIndex));
            }
        }
    }
}
