package io.mergepool.storage.index;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.index.KeyIndexDecoder;
import io.mergepool.format.index.KeyIndexEncoder;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.index.KeyIndexSearcher;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.file.BaseFile;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the key indexes of base files. If a file has none, or a damaged one, it builds the index of the page that it
 * needs from the key columns. Rows are numbered within their file. For one thread; every method may block.
 */
public final class KeyIndexCursor {
    private final KeyIndexDecoder decoder = new KeyIndexDecoder();
    private final ByteOutput key = new ByteOutput(0);
    private final ByteOutput filter = new ByteOutput(0);

    private @Nullable BaseFile openFile;
    private int openPageIndex;
    private boolean isOpenPageStored;

    /** Returns false only if the page has no key whose {@link KeyBloomFilter#hashKey} is {@code hash}. */
    public boolean mightContain(BaseFile file, int pageIndex, long hash) {
        LongSupplier test = () -> !file.hasKeyIndex()
                        || KeyBloomFilter.mightContain(
                                file.source, file.reader.getKeyIndexPage(pageIndex), hash, filter)
                ? 1
                : 0;
        return readIndex(file, test) != 0;
    }

    /** Runs {@link KeyIndexSearcher#findRows}, or returns false if the file has no usable key index. */
    boolean tryFindRows(BaseFile file, KeyIndexSearcher searcher, int start, int end) {
        LongSupplier search = () -> {
            if (!file.hasKeyIndex()) {
                return 0;
            }
            searcher.findRows(file.source, file.reader::getKeyIndexPage, start, end);
            return 1;
        };
        return readIndex(file, search) != 0;
    }

    /** Overlaps the disk reads of {@link #findLowerBound} in several files: first their headers and nodes, and then their leaves. */
    public static void prefetchLowerBounds(List<BaseFile> files, byte[] bound) {
        List<BaseFile> diskFiles = files.stream()
                .filter(file -> file.source.mayReadIndexFromDisk() && file.hasKeyIndex())
                .toList();
        for (BaseFile file : diskFiles) {
            KeyIndexPage page = file.reader.getKeyIndexPage(Math.max(0, file.reader.findPageOfKey(bound)));
            file.source.startDiskRead(page.getHeaderOffset(), page.getMaxDirectoryLength());
        }
        for (BaseFile file : diskFiles) {
            new KeyIndexCursor().prefetchLeaf(file, Math.max(0, file.reader.findPageOfKey(bound)), bound);
        }
    }

    private void prefetchLeaf(BaseFile file, int pageIndex, byte[] bound) {
        readIndex(file, () -> {
            long position = openPage(file, pageIndex).locateLeaf(bound);
            if (isOpenPageStored) {
                file.source.startDiskRead(position, 1);
            }
            return position;
        });
    }

    /** Returns the row of a page that has the whole key {@code data[start, end)}, visible or not, or -1. */
    public int findRow(BaseFile file, int pageIndex, byte[] data, int start, int end) {
        int rowInPage = findRowInPage(file, pageIndex, data, start, end);
        return rowInPage < 0 ? -1 : file.reader.getPageStartRow(pageIndex) + rowInPage;
    }

    /** Like {@link #findRow}, but numbers the rows within the page. */
    int findRowInPage(BaseFile file, int pageIndex, byte[] data, int start, int end) {
        return (int) readIndex(file, () -> openPage(file, pageIndex).findRow(data, start, end));
    }

    /** Like {@link #findRow}, but tests the page's filter first, which is faster if most keys are absent. */
    public int findRowWithFilter(BaseFile file, int pageIndex, byte[] data, int start, int end) {
        boolean hasFilter =
                file.hasKeyIndex() && file.reader.getKeyIndexPage(pageIndex).filterBlockCount() > 0;
        return !hasFilter || mightContain(file, pageIndex, KeyBloomFilter.hashKey(data, start, end))
                ? findRow(file, pageIndex, data, start, end)
                : -1;
    }

    /** Returns the first row whose key is at least {@code bound}, or the row count. */
    public int findLowerBound(BaseFile file, byte[] bound) {
        int pageIndex = Math.max(0, file.reader.findPageOfKey(bound));
        return file.reader.getPageStartRow(pageIndex)
                + (int) readIndex(file, () -> openPage(file, pageIndex).findLowerBound(bound, key));
    }

    /** Returns the normalized key of a row of a page, in a buffer that the next call may overwrite. */
    public ByteOutput readKey(BaseFile file, int pageIndex, int rowIndex) {
        readIndex(file, () -> {
            openPage(file, pageIndex).readKey(rowIndex - file.reader.getPageStartRow(pageIndex), key);
            return key.getSize();
        });
        return key;
    }

    private long readIndex(BaseFile file, LongSupplier read) {
        boolean hadKeyIndex = file.hasKeyIndex();
        try {
            return read.getAsLong();
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.CORRUPT_DATA || !hadKeyIndex) {
                throw error;
            }
        }
        return readDamagedIndex(file, read);
    }

    /** Tries the stored object, and then the key columns. */
    private long readDamagedIndex(BaseFile file, LongSupplier read) {
        try {
            return file.readWithRetry(read::getAsLong);
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                throw error;
            }
            file.discardKeyIndex(error);
        }
        openFile = null;
        return read.getAsLong();
    }

    private KeyIndexDecoder openPage(BaseFile file, int pageIndex) {
        if (!file.equals(openFile) || pageIndex != openPageIndex || isOpenPageStored != file.hasKeyIndex()) {
            openFile = null;
            // Another cursor may discard the stored index while this one has a page of it open.
            isOpenPageStored = file.hasKeyIndex();
            if (isOpenPageStored) {
                decoder.openPage(file.source, file.reader.getKeyIndexPage(pageIndex));
            } else {
                rebuildPage(file, pageIndex);
            }
            openFile = file;
            openPageIndex = pageIndex;
        }
        return decoder;
    }

    private void rebuildPage(BaseFile file, int pageIndex) {
        int rowCount = file.getPageRowCount(pageIndex);
        BytesVector keys =
                file.readWithRetry(() -> file.reader.readKeys(file.reader.getPageStartRow(pageIndex), rowCount));
        KeyIndexEncoder encoder = new KeyIndexEncoder(rowCount, /* hasFilters= */ false);
        KeyIndexPage page = encoder.encodePage(keys.data(), keys.offsets(), rowCount, 0);
        decoder.openPage(RandomAccessSource.wrap(encoder.getPageBytes().getData()), page);
    }
}
