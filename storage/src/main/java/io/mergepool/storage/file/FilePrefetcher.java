package io.mergepool.storage.file;

import com.google.common.primitives.Ints;
import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFileReader.ByteRange;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.index.IndexedColumns;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Announces the reads of one base file to the cache. For a file without a local copy, the requests of several columns and
 * files then overlap, and a query waits for one round trip to the object store instead of one for each page.
 * Thread-safe; no method blocks.
 */
public final class FilePrefetcher {
    private static final int MIN_METADATA_BYTES = 16 << 10;

    /** The checksum, statistics and offset of one page of a column, with a margin. */
    private static final int METADATA_BYTES_PER_COLUMN_PAGE = 64;

    private static final int TYPICAL_MAX_PAGE_BYTES = 512 << 10;
    private static final int MAX_READAHEAD_BYTES = 4 << 20;
    /** Transferring a gap of this size between two ranges costs less than a second request. */
    private static final int MAX_GAP_BYTES = FileCache.REQUEST_COST_BYTES;

    private final BaseFile file;
    private final FileMetadata metadata;
    private final BaseFileReader reader;
    private final FileCache cache;

    FilePrefetcher(BaseFile file, FileCache cache) {
        this.file = file;
        this.metadata = file.metadata;
        this.reader = file.reader;
        this.cache = cache;
    }

    /** Announces {@link BaseFile#open}, which reads the metadata at the end of the file. A low estimate of its size costs a round trip. */
    public static void prefetchMetadata(FileMetadata metadata, TableSchema schema, FileCache cache) {
        long pageCount = 1
                + Math.max(
                        metadata.getRowCount() / BaseFileWriter.MAX_PAGE_ROW_COUNT,
                        metadata.getSizeBytes() / TYPICAL_MAX_PAGE_BYTES);
        // Every file also has the sequence and tombstone columns, and stores three keys for each page.
        long bytesPerPage = METADATA_BYTES_PER_COLUMN_PAGE * (schema.columns().size() + 2L)
                + 3L * metadata.getMaxKey().size();
        int length =
                Ints.saturatedCast(Math.min(metadata.getSizeBytes(), MIN_METADATA_BYTES + pageCount * bytesPerPage));
        cache.prefetchRange(metadata, metadata.getSizeBytes() - length, length);
    }

    public boolean isLocal() {
        return cache.isLocal(metadata);
    }

    public boolean isResident() {
        return cache.isResident(metadata);
    }

    /** See {@link FileCache#startRead}. */
    public <T> Supplier<T> startRead(Supplier<T> read) {
        return cache.startRead(metadata, read);
    }

    /** Announces a sequential read of one column within the row group of {@code firstPage}, and returns the end page. */
    public int prefetchPages(int columnIndex, int firstPage) {
        int endPage = reader.getRowGroupFirstPage(reader.findRowGroupOfPage(firstPage) + 1);
        while (endPage > firstPage + 1
                && reader.getPagesRange(columnIndex, firstPage, endPage).length() > MAX_READAHEAD_BYTES) {
            endPage = (firstPage + endPage) / 2;
        }
        prefetchPageRange(List.of(columnIndex), firstPage, endPage);
        return endPage;
    }

    /** Announces a read of a whole narrow column, such as the sequences. */
    public void prefetchColumn(int columnIndex) {
        if (!isLocal()) {
            for (int pageIndex = 0; pageIndex < reader.getPageCount(); ) {
                pageIndex = prefetchPages(columnIndex, pageIndex);
            }
        }
    }

    /** Announces {@link BaseFile#readRows} for a few rows of one page, in each of {@code columnIndexes}. */
    public void prefetchPage(List<Integer> columnIndexes, int pageIndex) {
        if (!isLocal()) {
            prefetchPage(columnIndexes, pageIndex, 1);
        }
    }

    private void prefetchPage(List<Integer> columnIndexes, int pageIndex, int rowCount) {
        prefetchPageRange(
                columnIndexes.stream()
                        .filter(columnIndex -> !IndexedColumns.isReadFromIndex(file, columnIndex, rowCount))
                        .toList(),
                pageIndex,
                pageIndex + 1);
    }

    /** Announces a read of the first {@code count} of {@code ascendingRowIndexes}. */
    public void prefetchRows(List<Integer> columnIndexes, int[] ascendingRowIndexes, int count) {
        if (!isLocal()) {
            for (int index = 0, pageEndRow = 0; index < count; index++) {
                if (ascendingRowIndexes[index] >= pageEndRow) {
                    int pageIndex = reader.findPageOfRow(ascendingRowIndexes[index]);
                    prefetchPage(columnIndexes, pageIndex, count);
                    pageEndRow = reader.getPageStartRow(pageIndex + 1);
                }
            }
        }
    }

    private void prefetchPageRange(List<Integer> columnIndexes, int firstPage, int endPage) {
        int groupIndex = reader.findRowGroupOfPage(firstPage);
        List<ByteRange> ranges = new ArrayList<>();
        for (int columnIndex : columnIndexes) {
            ranges.add(reader.getPagesRange(columnIndex, firstPage, endPage));
            ByteRange dictionary = reader.getDictionaryRange(columnIndex, groupIndex);
            if (dictionary.length() > 0 && !reader.hasCachedDictionary(columnIndex, groupIndex)) {
                ranges.add(dictionary);
            }
        }
        ranges.sort(Comparator.comparingLong(ByteRange::offset));
        for (int index = 0; index < ranges.size(); ) {
            long start = ranges.get(index).offset();
            long end = start;
            for (; index < ranges.size() && ranges.get(index).offset() <= end + MAX_GAP_BYTES; index++) {
                end = ranges.get(index).offset() + ranges.get(index).length();
            }
            prefetchRange(new ByteRange(start, (int) (end - start)));
        }
    }

    private void prefetchRange(ByteRange range) {
        cache.prefetchRange(metadata, range.offset(), range.length());
    }
}
