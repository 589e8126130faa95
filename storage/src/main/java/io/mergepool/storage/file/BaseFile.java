package io.mergepool.storage.file;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.index.KeyPage;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.storage.visibility.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An open base file with its visibility bitmap and its lazily decoded keys. Reads are thread-safe and may block. */
public final class BaseFile extends Segment {
    /** In-memory rows use their sequence as their location, which is below this value. */
    private static final long FIRST_FILE_LOCATION = 1L << 62;

    public final FileMetadata metadata;
    public final TableSchema schema;
    public final BaseFileReader reader;
    public final FilePrefetcher prefetcher;

    final byte[] minKey;
    public final byte[] maxKey;
    public final List<byte[]> pageFirstKeys = new ArrayList<>();

    private final FileCache cache;
    private final KeyCodec keyCodec;
    private final AtomicReferenceArray<KeyPage> keyPages;
    private int hiddenRowCount;

    private BaseFile(
            FileMetadata metadata, BaseFileReader reader, int fileNumber, TableSchema schema, FileCache cache) {
        super(FIRST_FILE_LOCATION + ((long) fileNumber << 31), reader.getRowCount());
        this.metadata = metadata;
        this.reader = reader;
        this.prefetcher = new FilePrefetcher(metadata, reader, cache);
        this.cache = cache;
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.minKey = metadata.getMinKey().toByteArray();
        this.maxKey = metadata.getMaxKey().toByteArray();
        this.keyPages = new AtomicReferenceArray<>(reader.getPageCount());
        Arrays.fill(visibleBits, -1L);
        BytesVector keys = reader.getPageFirstKeys();
        for (int pageIndex = 0; pageIndex < reader.getPageCount(); pageIndex++) {
            pageFirstKeys.add(Arrays.copyOfRange(keys.data(), keys.getStart(pageIndex), keys.getEnd(pageIndex)));
        }
    }

    /** Opens a file with every row visible. {@code fileNumber} is unique in the shard table. */
    public static BaseFile open(FileMetadata metadata, TableSchema schema, int fileNumber, FileCache cache) {
        RandomAccessSource source = cache.openFile(metadata);
        try {
            BaseFileReader reader = readWithRetry(metadata, cache, () -> BaseFileReader.open(source, schema));
            if (reader.getRowCount() != metadata.getRowCount()) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "File %s has %d rows, expected %d"
                                .formatted(metadata.getName(), reader.getRowCount(), metadata.getRowCount()));
            }
            return new BaseFile(metadata, reader, fileNumber, schema, cache);
        } catch (RuntimeException e) {
            cache.removeFile(metadata);
            throw e;
        }
    }

    public static boolean isFileLocation(long location) {
        return location >= FIRST_FILE_LOCATION;
    }

    public boolean containsLocation(long location) {
        return location >= firstLocation && location < firstLocation + reader.getRowCount();
    }

    /** Runs {@code read}, and once more on the stored object if the cached copy is damaged. */
    public <T> T readWithRetry(Supplier<T> read) {
        return readWithRetry(metadata, cache, read);
    }

    private static <T> T readWithRetry(FileMetadata metadata, FileCache cache, Supplier<T> read) {
        for (int attemptNumber = 1; ; attemptNumber++) {
            try {
                return read.get();
            } catch (MergepoolException e) {
                if (e.getCode() != ErrorCode.CORRUPT_DATA) {
                    throw e;
                }
                if (attemptNumber == 2) {
                    throw new MergepoolException(e.getCode(), "File " + metadata.getName() + ": " + e.getMessage(), e);
                }
                cache.invalidateFile(metadata);
            }
        }
    }

    @Override
    public boolean hideRow(int rowIndex) {
        boolean wasVisible = super.hideRow(rowIndex);
        hiddenRowCount += wasVisible ? 1 : 0;
        return wasVisible;
    }

    /** Counts tombstones and superseded rows. Exact on the publishing thread. */
    public int getHiddenRowCount() {
        return hiddenRowCount;
    }

    /** Returns the approximate heap size of the file's footer, page directory and bitmap. */
    public long estimateMemoryBytes() {
        long pageCount = reader.getPageCount();
        return 2048
                + schema.columns().size() * (192 + 64 * pageCount)
                + (pageCount + 2) * 3 * (maxKey.length + 16)
                + reader.getRowCount() / Byte.SIZE;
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

    @Nullable
    KeyPage getCachedKeyPage(int pageIndex) {
        KeyPage page = keyPages.get(pageIndex);
        if (page != null && !page.isRecentlyUsed) {
            page.isRecentlyUsed = true;
        }
        return page;
    }

    public KeyPage getKeyPage(int pageIndex) {
        KeyPage page = getCachedKeyPage(pageIndex);
        return page == null ? loadKeyPage(pageIndex) : page;
    }

    /** Like {@link #getKeyPage}, but returns null if the Bloom filter saves decoding the page. */
    @Nullable
    KeyPage getKeyPageForKey(int pageIndex, byte[] key, int start, int end) {
        return keyPages.get(pageIndex) == null && isKeyFilteredOut(key, start, end) ? null : getKeyPage(pageIndex);
    }

    private boolean isKeyFilteredOut(byte[] key, int start, int end) {
        return usesBloomFilter() && !readWithRetry(() -> reader.mightContainKey(key, start, end));
    }

    private boolean usesBloomFilter() {
        return !cache.getKeyPageCache().hasFreeCapacity();
    }

    /** Returns whether a search of a page's keys would wait for the object store. */
    boolean isKeyPageRemote(int pageIndex) {
        return keyPages.get(pageIndex) == null && !prefetcher.isLocal();
    }

    /** Announces {@link #prefetchKeyPageForKey}. Does not block. */
    public void prefetchKeyFilter(int pageIndex) {
        if (usesBloomFilter()) {
            prefetcher.prefetchBloomFilter(pageIndex);
        }
    }

    /** Announces {@link #getKeyPageForKey}. Blocks only to read the Bloom filter. */
    public void prefetchKeyPageForKey(int pageIndex, byte[] key, int start, int end) {
        if (!isKeyFilteredOut(key, start, end)) {
            prefetchKeyPage(pageIndex);
        }
    }

    /** Announces {@link #getKeyPage}. Does not block. */
    public void prefetchKeyPage(int pageIndex) {
        if (keyPages.get(pageIndex) == null) {
            prefetcher.prefetchPage(schema.keyColumnIndexes(), pageIndex);
        }
    }

    private KeyPage loadKeyPage(int pageIndex) {
        prefetchKeyPage(pageIndex);
        int rowCount = getPageRowCount(pageIndex);
        int startRow = reader.getPageStartRow(pageIndex);
        List<ColumnVector> keyColumns = readWithRetry(() -> schema.keyColumnIndexes().stream()
                .map(columnIndex -> reader.readColumn(columnIndex, startRow, rowCount))
                .toList());
        KeyPage page = KeyPage.create(keyColumns, startRow, rowCount, keyCodec);
        cache.getKeyPageCache().addPage(keyPages, pageIndex, page);
        return page;
    }

    /** Decodes key pages for as long as that evicts none. */
    public void preloadKeyPages() {
        if (cache.getKeyPageCache().hasFreeCapacity()) {
            schema.keyColumnIndexes().forEach(prefetcher::prefetchColumn);
        }
        for (int pageIndex = 0;
                pageIndex < keyPages.length() && cache.getKeyPageCache().hasFreeCapacity();
                pageIndex++) {
            if (keyPages.get(pageIndex) == null) {
                loadKeyPage(pageIndex);
            }
        }
    }

    /** Returns the first row whose key is at least {@code key}, or the row count. */
    public int findLowerBound(byte[] key) {
        if (Arrays.compareUnsigned(key, minKey) <= 0) {
            return 0;
        }
        if (Arrays.compareUnsigned(key, maxKey) > 0) {
            return reader.getRowCount();
        }
        int pageIndex = reader.findPageOfKey(key);
        return reader.getPageStartRow(pageIndex) + getKeyPage(pageIndex).findLowerBound(key, 0, key.length);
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
        for (int pageIndex = 0; pageIndex < keyPages.length(); pageIndex++) {
            cache.getKeyPageCache().removePage(keyPages, pageIndex);
        }
        ColumnPageCache.removePages(this);
        cache.removeFile(metadata);
    }
}
