package io.mergepool.storage.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.file.BaseFile;
import org.jspecify.annotations.Nullable;

/**
 * The packed pages of the columns that scans filter or aggregate. Files are immutable and visibility is applied afterwards, so no write invalidates a page.
 * One cache of an eighth of the maximum heap serves all files of the process. Thread-safe.
 */
public final class ColumnPageCache {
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

    private static final Cache<PageId, PackedColumn> PAGES = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .<PageId, PackedColumn>weigher((_, page) -> ENTRY_OVERHEAD_BYTES + page.getMemoryBytes())
            .executor(Runnable::run)
            .build();

    private ColumnPageCache() {}

    static @Nullable PackedColumn findPage(BaseFile file, int columnIndex, int pageIndex) {
        return PAGES.getIfPresent(new PageId(file.cacheIdentity, columnIndex, pageIndex));
    }

    /** Does not count as a use of the page. */
    public static boolean containsPage(BaseFile file, int columnIndex, int pageIndex) {
        return PAGES.asMap().containsKey(new PageId(file.cacheIdentity, columnIndex, pageIndex));
    }

    static void addPage(BaseFile file, int columnIndex, int pageIndex, PackedColumn page) {
        PAGES.put(new PageId(file.cacheIdentity, columnIndex, pageIndex), page);
    }

    public static void removePages(BaseFile file) {
        for (int columnIndex = 0; columnIndex < file.schema.columns().size(); columnIndex++) {
            for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                PAGES.invalidate(new PageId(file.cacheIdentity, columnIndex, pageIndex));
            }
        }
    }
}
