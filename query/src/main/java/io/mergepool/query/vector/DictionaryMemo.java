package io.mergepool.query.vector;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Remembers one int for each entry of the dictionary that consecutive vectors share. For one thread at a time. */
@SuppressWarnings("ReferenceEquality") // The offsets array identifies a dictionary.
public final class DictionaryMemo {
    private static final int MAX_ENTRY_COUNT = 1 << 18;

    private final ScanBuffers buffers;
    private int @Nullable [] lastOffsets;
    private boolean isCleared;
    private int clearCount;

    public DictionaryMemo(LongConsumer reserveBytes) {
        this.buffers = new ScanBuffers(reserveBytes);
    }

    /** Returns the results by code, 0 where none is stored, or null if entries are unlikely to repeat. */
    public int @Nullable [] findResults(BytesVector vector, int rowCount) {
        int[] offsets = vector.offsets();
        if (vector.codes() == null || offsets.length > MAX_ENTRY_COUNT) {
            return null;
        }
        if (offsets != lastOffsets && offsets.length > rowCount / 2) {
            lastOffsets = offsets;
            isCleared = false;
            return null;
        }
        return getResults(offsets);
    }

    /** Returns the results by code for the dictionary that has {@code offsets}, 0 where none is stored. */
    public int[] getResults(int[] offsets) {
        int[] results = buffers.getCodes(offsets.length);
        if (offsets != lastOffsets || !isCleared) {
            Arrays.fill(results, 0, offsets.length, 0);
            lastOffsets = offsets;
            isCleared = true;
            clearCount++;
        }
        return results;
    }

    /** Returns how often all results have been discarded. */
    public int getClearCount() {
        return clearCount;
    }
}
