package io.mergepool.storage.scan;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.memory.MemoryManager;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.file.BaseFile;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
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

    /** The cached pages of one file. Readers use its arrays, and the eviction policy only clears their elements. */
    public final class FilePages {
        /** By column, then by page. */
        private final AtomicReferenceArray<@Nullable AtomicReferenceArray<@Nullable ColumnPage>> columns;

        private FilePages(int columnCount) {
            columns = new AtomicReferenceArray<>(columnCount);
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
            if (column != null && ThreadLocalRandom.current().nextInt(READS_PER_RECORDED_READ) == 0) {
                var _ = pages.getIfPresent(new PageId(column, pageIndex));
            }
            return column == null ? null : column.get(pageIndex);
        }

        public void removePages() {
            for (int columnIndex = 0; columnIndex < columns.length(); columnIndex++) {
                var column = columns.get(columnIndex);
                for (int pageIndex = 0; column != null && pageIndex < column.length(); pageIndex++) {
                    pages.invalidate(new PageId(column, pageIndex));
                }
            }
        }
    }

    private record PageId(AtomicReferenceArray<@Nullable ColumnPage> column, int pageIndex) {}

    private record CachedPage(ColumnPage page, int memoryBytes) {}

    private final Cache<PageId, CachedPage> pages = Caffeine.newBuilder()
            .maximumWeight(0)
            .<PageId, CachedPage>weigher((_, cached) -> cached.memoryBytes)
            .removalListener((id, cached, _) ->
                    requireNonNull(id).column.compareAndSet(id.pageIndex, requireNonNull(cached).page, null))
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
        FilePages filePages = requireNonNull(file.cachedPages.updateAndGet(
                existing -> existing != null ? existing : new FilePages(file.getStoredColumnCount())));
        var column = requireNonNull(filePages.columns.updateAndGet(
                columnIndex,
                existing -> existing != null ? existing : new AtomicReferenceArray<>(file.reader.getPageCount())));
        // The element comes first, so that even an immediate eviction clears it.
        column.set(pageIndex, page);
        pages.put(new PageId(column, pageIndex), new CachedPage(page, ENTRY_OVERHEAD_BYTES + memoryBytes));
    }
}
