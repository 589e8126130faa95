package io.mergepool.storage.index;

import com.google.common.base.Preconditions;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.scan.KeyCursor;
import java.util.List;

/**
 * The searchable keys of one page of a base file. Immutable except for its usage flag.
 *
 * <p>A search for a whole key has steps that each read about one cache line, so that {@link KeyResolver} can overlap
 * those of many keys: {@link #computeProbe}, {@link #readSlot}, {@link #touchKey}, and then {@link #findRow}.
 */
public abstract sealed class KeyPage permits PackedKeyPage, HashedKeyPage {
    /** The size of the objects and array headers of a page, and of its entry in the cache. */
    static final int OVERHEAD_BYTES = 160;

    /** The index in the file of the first row. */
    public final int startRow;

    public final int rowCount;
    /** Set on use and cleared by the eviction clock. Races only affect the eviction order. */
    public boolean isRecentlyUsed;

    KeyPage(int startRow, int rowCount) {
        Preconditions.checkArgument(rowCount <= BaseFileWriter.MAX_PAGE_ROW_COUNT, "A page has rowCount=%s", rowCount);
        this.startRow = startRow;
        this.rowCount = rowCount;
    }

    /** Takes the key columns of at least one row, in key order. It may modify their values. */
    public static KeyPage create(List<ColumnVector> keyColumns, int startRow, int rowCount, KeyCodec keyCodec) {
        KeyPage page = keyCodec.getFixedLength() > 0 ? PackedKeyPage.tryPack(keyColumns, startRow, rowCount) : null;
        return page != null
                ? page
                : new HashedKeyPage(
                        keyCodec.encodeKeyColumns(keyColumns, rowCount), startRow, rowCount, keyCodec.getFixedLength());
    }

    /** Returns the form in which this page searches for the whole key {@code key[start, end)}, which has {@code hash}. */
    public abstract long computeProbe(byte[] key, int start, int end, long hash);

    /** Returns the first value that {@link #findRow} reads. */
    abstract int readSlot(long probe);

    /** Returns bytes that {@link #findRow} reads next, given the result of {@link #readSlot}. */
    abstract int touchKey(int slot, long probe);

    /** Returns the index in this page of the key {@code key[start, end)}, or -1. */
    public abstract int findRow(byte[] key, int start, int end, long probe);

    /** Returns the first row whose key is at least {@code key[start, end)}, or the row count. */
    public abstract int findLowerBound(byte[] key, int start, int end);

    /** Makes the normalized key of a row the current key of {@code cursor}. */
    public abstract void readKey(int rowIndex, KeyCursor cursor);

    abstract long getMemoryBytes();
}
