package io.mergepool.storage.file;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.index.IndexedColumns;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.UnresolvedPages;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open base file with its visibility bitmap. Reads are thread-safe and may block. */
public final class BaseFile extends Segment {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseFile.class);

    /** In-memory rows use their sequence as their location, which is below this value. */
    private static final long FIRST_FILE_LOCATION = 1L << 62;

    private static final int READ_ATTEMPT_COUNT = 3;

    public final FileMetadata metadata;
    public final TableSchema schema;
    public final CachedFile source;
    public final BaseFileReader reader;
    public final UnresolvedPages unresolvedPages;
    public final FilePrefetcher prefetcher;

    final byte[] minKey;
    public final byte[] maxKey;
    public final List<byte[]> pageFirstKeys = new ArrayList<>();

    /** Set once a cache has taken a page of this file. */
    public final AtomicReference<ColumnPageCache.@Nullable FilePages> cachedPages = new AtomicReference<>();

    private final FileCache cache;
    private volatile boolean hasKeyIndex;
    private int hiddenRowCount;

    private BaseFile(
            FileMetadata metadata,
            CachedFile source,
            BaseFileReader reader,
            int fileNumber,
            TableSchema schema,
            FileCache cache) {
        super(FIRST_FILE_LOCATION + ((long) fileNumber << 31), reader.getRowCount());
        this.metadata = metadata;
        this.reader = reader;
        this.prefetcher = new FilePrefetcher(this, cache);
        this.cache = cache;
        this.schema = schema;
        this.source = source;
        this.hasKeyIndex = reader.hasKeyIndex();
        this.maxKey = metadata.getMaxKey().toByteArray();
        this.unresolvedPages = new UnresolvedPages(reader.getPageCount());
        Arrays.fill(visibleBits, -1L);
        BytesVector keys = reader.getPageFirstKeys();
        for (int pageIndex = 0; pageIndex < reader.getPageCount(); pageIndex++) {
            pageFirstKeys.add(Arrays.copyOfRange(keys.data(), keys.getStart(pageIndex), keys.getEnd(pageIndex)));
        }
        this.minKey = pageFirstKeys.getFirst();
    }

    /** Opens a file with every row visible. {@code fileNumber} is unique in the shard table. */
    public static BaseFile open(FileMetadata metadata, TableSchema schema, int fileNumber, FileCache cache) {
        CachedFile source = cache.openFile(metadata);
        try {
            BaseFileReader reader = readWithRetry(metadata, cache, () -> {
                BaseFileReader opened = BaseFileReader.open(source, schema, metadata.getSequenceOffset());
                opened.verifyIdentity(metadata);
                return opened;
            });
            return new BaseFile(metadata, source, reader, fileNumber, schema, cache);
        } catch (RuntimeException e) {
            cache.removeFile(metadata);
            throw e;
        }
    }

    /** Like {@link #open}, for the same object with other partition tombstones or added columns. Reads nothing. */
    public BaseFile createCopy(FileMetadata newMetadata, TableSchema newSchema, int fileNumber) {
        CachedFile newSource = cache.openFile(newMetadata);
        return new BaseFile(
                newMetadata, newSource, reader.createCopy(newSource, newSchema), fileNumber, newSchema, cache);
    }

    /** Replaces the bitmap of a copy that has not been read yet. */
    public void copyVisibleBits(BaseFile original) {
        System.arraycopy(original.visibleBits, 0, visibleBits, 0, visibleBits.length);
        hiddenRowCount = original.hiddenRowCount;
        hasKeyIndex = original.hasKeyIndex;
    }

    public static boolean isFileLocation(long location) {
        return location >= FIRST_FILE_LOCATION;
    }

    public boolean containsLocation(long location) {
        return location >= firstLocation && location < firstLocation + reader.getRowCount();
    }

    /** Runs {@code read}, again on a new copy if the cached one is damaged, and then on the stored object, because the disk may damage every copy. */
    public <T> T readWithRetry(Supplier<T> read) {
        return readWithRetry(metadata, cache, read);
    }

    private static <T> T readWithRetry(FileMetadata metadata, FileCache cache, Supplier<T> read) {
        for (int attemptNumber = 1; ; attemptNumber++) {
            try {
                return attemptNumber < READ_ATTEMPT_COUNT ? read.get() : cache.readFromStore(metadata, read);
            } catch (MergepoolException e) {
                if (e.getCode() != ErrorCode.CORRUPT_DATA) {
                    throw e;
                }
                if (attemptNumber == READ_ATTEMPT_COUNT) {
                    throw new MergepoolException(e.getCode(), "File " + metadata.getName() + ": " + e.getMessage(), e);
                }
                if (attemptNumber == 1) {
                    cache.invalidateFile(metadata);
                }
            }
        }
    }

    @Override
    public boolean hideRow(int rowIndex) {
        boolean wasVisible = super.hideRow(rowIndex);
        hiddenRowCount += wasVisible ? 1 : 0;
        return wasVisible;
    }

    /** Replaces the bitmap of a file that has not been read yet. Bits after the last row must be 0. */
    public void restoreVisibleBits(LongBuffer bits) {
        bits.get(visibleBits);
        hiddenRowCount = reader.getRowCount()
                - Arrays.stream(visibleBits).mapToInt(Long::bitCount).sum();
    }

    /** Counts the tombstones and superseded rows that have been found so far. */
    public int getHiddenRowCount() {
        return hiddenRowCount;
    }

    /** Returns the approximate heap size of the file's footer, page directory and bitmap. */
    public long estimateMemoryBytes() {
        return BaseFileMemory.estimateBytes(
                schema.columns().size(),
                reader.getPageCount(),
                (long) reader.getPageFirstKeys().data().length + minKey.length + maxKey.length,
                reader.getRowCount());
    }

    /** Counts the table's columns, the sequences and the tombstone flags. */
    public int getStoredColumnCount() {
        return reader.getDeletedColumnIndex() + 1;
    }

    public int getPageRowCount(int pageIndex) {
        return reader.getPageStartRow(pageIndex + 1) - reader.getPageStartRow(pageIndex);
    }

    /** Reads one page of a fixed-width column without NULLs, such as the sequences, into {@code values}. */
    public long[] readLongPage(ColumnCursor cursor, int pageIndex, long[] values) {
        return readWithRetry(() -> {
            cursor.seek(reader.getPageStartRow(pageIndex));
            cursor.readLongs(values, null, 0, getPageRowCount(pageIndex));
            return values;
        });
    }

    /** Returns one page of a fixed-width column without NULLs, in a new array. */
    public long[] readLongPage(int columnIndex, int pageIndex) {
        int startRow = reader.getPageStartRow(pageIndex);
        return ((LongVector) readWithRetry(() -> reader.readColumn(columnIndex, startRow, getPageRowCount(pageIndex))))
                .values();
    }

    /** Returns a new vector with the first {@code count} of {@code ascendingRowIndexes}. */
    public ColumnVector readRows(int columnIndex, int[] ascendingRowIndexes, int count) {
        return IndexedColumns.isReadFromIndex(this, columnIndex, count)
                ? IndexedColumns.readRows(this, columnIndex, ascendingRowIndexes, count)
                : readWithRetry(() -> reader.readRows(columnIndex, ascendingRowIndexes, count));
    }

    /** Returns false if the file has an earlier format version, or if its stored key index was found to be damaged. */
    public boolean hasKeyIndex() {
        return hasKeyIndex;
    }

    public void discardKeyIndex(MergepoolException cause) {
        hasKeyIndex = false;
        LOGGER.warn("Searching the key columns until the pool has rewritten the file. {}", cause.getMessage());
    }

    /** Returns whether a search for a key needs neither the object store nor the key columns. */
    public boolean isKeyIndexLocal() {
        return hasKeyIndex && source.isIndexLocal();
    }

    /** Announces a use of a {@link KeyIndexCursor} on one page. Does not block. */
    public void prefetchKeyPage(int pageIndex) {
        if (!hasKeyIndex) {
            prefetcher.prefetchPage(schema.keyColumnIndexes(), pageIndex);
        } else if (!isKeyIndexLocal()) {
            KeyIndexPage page = reader.getKeyIndexPage(pageIndex);
            cache.prefetchRange(metadata, page.offset(), page.length());
        }
    }

    /** Returns a range that has the keys of the pages [firstPage, endPage) and no other key of this file. */
    public KeyBounds getKeyBounds(int firstPage, int endPage) {
        return new KeyBounds(
                pageFirstKeys.get(firstPage),
                endPage < pageFirstKeys.size() ? pageFirstKeys.get(endPage) : Arrays.copyOf(maxKey, maxKey.length + 1));
    }

    /** Returns the first row whose key is at least {@code key}, or the row count. */
    public int findLowerBound(byte[] key) {
        if (Arrays.compareUnsigned(key, minKey) <= 0) {
            return 0;
        }
        if (Arrays.compareUnsigned(key, maxKey) > 0) {
            return reader.getRowCount();
        }
        return new KeyIndexCursor().findLowerBound(this, key);
    }

    /** Returns the first row at or above the exclusive {@code bound}; an empty bound gives the row count. */
    public int findEndRow(byte[] bound) {
        return bound.length == 0 ? reader.getRowCount() : findLowerBound(bound);
    }

    /** Returns the fraction of this file's pages that overlap the key range of {@code other}. */
    public double estimateOverlapFraction(FileMetadata other) {
        byte[] otherMinKey = other.getMinKey().toByteArray();
        if (Arrays.compareUnsigned(otherMinKey, maxKey) > 0) {
            return 0;
        }
        int endPage = reader.findPageOfKey(other.getMaxKey().toByteArray()) + 1;
        return (double) (endPage - Math.max(0, reader.findPageOfKey(otherMinKey))) / reader.getPageCount();
    }

    public boolean overlapsFile(BaseFile other) {
        return Arrays.compareUnsigned(minKey, other.maxKey) <= 0 && Arrays.compareUnsigned(other.minKey, maxKey) <= 0;
    }

    /** Frees the file's cached data. No read may follow. */
    public void close() {
        ColumnPageCache.FilePages pages = cachedPages.get();
        if (pages != null) {
            pages.removePages();
        }
        cache.removeFile(metadata);
    }
}
