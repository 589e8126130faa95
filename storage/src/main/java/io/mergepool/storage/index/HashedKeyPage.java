package io.mergepool.storage.index;

import com.google.common.base.Preconditions;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.scan.KeyCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The normalized keys of a page, with a hash table over them. It holds keys of any type. */
final class HashedKeyPage extends KeyPage {
    private static final int ROW_BITS = 12;
    private static final int ROW_MASK = (1 << ROW_BITS) - 1;

    private final byte[] data;
    /** Null if every key has {@link #keyLength} bytes. */
    private final int @Nullable [] offsets;

    private final int keyLength;
    /** Open addressing. A slot holds a non-zero 4-bit fingerprint above the row index, or 0. */
    private final char[] slots;

    private final int hashShift;

    HashedKeyPage(BytesVector keys, int startRow, int rowCount, int fixedKeyLength) {
        super(startRow, rowCount);
        Preconditions.checkArgument(rowCount <= ROW_MASK + 1, "A page has rowCount=%s", rowCount);
        int dataLength = keys.offsets()[rowCount];
        this.data =
                keys.data().length - dataLength > dataLength / 8 ? Arrays.copyOf(keys.data(), dataLength) : keys.data();
        this.offsets = fixedKeyLength > 0 ? null : keys.offsets();
        this.keyLength = fixedKeyLength;
        this.slots = new char[Integer.highestOneBit(Math.max(1, rowCount - 1)) * 4];
        this.hashShift = Long.numberOfLeadingZeros(slots.length - 1);
        long[] hashes = Keys.computeHashes(keys, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int slotIndex = (int) (hashes[rowIndex] >>> hashShift);
            while (slots[slotIndex] != 0) {
                slotIndex = (slotIndex + 1) & (slots.length - 1);
            }
            slots[slotIndex] = (char) (getFingerprint(hashes[rowIndex]) | rowIndex);
        }
    }

    private static int getFingerprint(long hash) {
        return Math.max(1, (int) (hash >>> 40) & 15) << ROW_BITS;
    }

    /** {@code rowIndex} may be the row count, which gives the end of the last key. */
    private int getKeyStart(int rowIndex) {
        return offsets == null ? rowIndex * keyLength : offsets[rowIndex];
    }

    @Override
    long getMemoryBytes() {
        return data.length + 2L * slots.length + (offsets == null ? 0 : 4L * offsets.length) + OVERHEAD_BYTES;
    }

    @Override
    public long computeProbe(byte[] key, int start, int end, long hash) {
        return hash;
    }

    @Override
    int readSlot(long hash) {
        return slots[(int) (hash >>> hashShift)];
    }

    /** Reads the key to which {@code slot} refers if its fingerprint matches, and otherwise that of row 0. */
    @Override
    int touchKey(int slot, long hash) {
        int matchMask = (((slot & ~ROW_MASK) ^ getFingerprint(hash)) - 1) >> 31;
        int rowIndex = slot & ROW_MASK & matchMask;
        return data[getKeyStart(rowIndex)] + data[getKeyStart(rowIndex + 1) - 1];
    }

    @Override
    public int findRow(byte[] key, int start, int end, long hash) {
        int fingerprint = getFingerprint(hash);
        int slotIndex = (int) (hash >>> hashShift);
        for (int slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
            if ((slot & ~ROW_MASK) == fingerprint && compareKey(slot & ROW_MASK, key, start, end) == 0) {
                return slot & ROW_MASK;
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        return -1;
    }

    @Override
    public int findLowerBound(byte[] key, int start, int end) {
        int low = 0;
        int high = rowCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key, start, end) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public void readKey(int rowIndex, KeyCursor cursor) {
        cursor.setKey(data, getKeyStart(rowIndex), getKeyStart(rowIndex + 1));
    }

    private int compareKey(int rowIndex, byte[] key, int start, int end) {
        return Keys.compare(data, getKeyStart(rowIndex), getKeyStart(rowIndex + 1), key, start, end);
    }
}
