package io.mergepool.storage.visibility;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;

/**
 * For each of a shard's latest sequences, the location of the row that its write hid, or of the row's copy in
 * {@link ClusteredRows} if it had one then. Unlike the change log, it can be read from a sequence that no snapshot
 * holds, and its size is bounded. One thread writes; any thread reads the entries that were written before a state that
 * it has seen.
 */
public final class HiddenRowLog {
    private static final int PAGE_BITS = 11;
    private static final int PAGE_LENGTH = 1 << PAGE_BITS;
    private static final int PAGE_COUNT = 64;

    /** The entries of a small shard. Applying more changes to its summaries would cost as much as reading it again. */
    public static final int MIN_CAPACITY = 16 * PAGE_LENGTH;

    private static final int STORED_ROWS_PER_ENTRY = 128;

    @SuppressWarnings("ArrayRecordComponent")
    private record Page(long number, long[] locations) {}

    private final AtomicReferenceArray<Page> pages = new AtomicReferenceArray<>(PAGE_COUNT);

    /** The entries below this sequence may lack rows that were hidden later. */
    private volatile long firstCompleteSequence;

    /** Records that a write below {@code endSequence} may supersede a row that has not been found yet. */
    public void markIncomplete(long endSequence) {
        firstCompleteSequence = endSequence;
    }

    public long getMemoryBytes() {
        long sizeBytes = 0;
        for (int pageIndex = 0; pageIndex < PAGE_COUNT; pageIndex++) {
            sizeBytes += pages.get(pageIndex) == null ? 0 : PAGE_LENGTH * Long.BYTES;
        }
        return sizeBytes;
    }

    /** Records the entries of consecutive sequences, each a location or {@link Segment#NO_LOCATION}.
     *
     * @param storedRowCount the rows in the shard's base files, which determine how many entries are kept
     */
    public void appendLocations(long firstSequence, long[] locations, long storedRowCount) {
        long keptPageCount = Math.max(MIN_CAPACITY, storedRowCount / STORED_ROWS_PER_ENTRY) / PAGE_LENGTH;
        for (int index = 0; index < locations.length; ) {
            long pageNumber = (firstSequence + index) >>> PAGE_BITS;
            Page page = pages.getPlain((int) (pageNumber % PAGE_COUNT));
            if (page == null || page.number != pageNumber) {
                page = new Page(pageNumber, new long[PAGE_LENGTH]);
                Arrays.fill(page.locations, Segment.NO_LOCATION);
                pages.set((int) (pageNumber % PAGE_COUNT), page);
                removePagesUpTo(pageNumber - keptPageCount);
            }
            int offset = (int) (firstSequence + index) & (PAGE_LENGTH - 1);
            int count = Math.min(locations.length - index, PAGE_LENGTH - offset);
            System.arraycopy(locations, index, page.locations, offset, count);
            index += count;
        }
    }

    private void removePagesUpTo(long lastPageNumber) {
        for (int pageIndex = 0; pageIndex < PAGE_COUNT; pageIndex++) {
            Page page = pages.getPlain(pageIndex);
            if (page != null && page.number <= lastPageNumber) {
                pages.set(pageIndex, null);
            }
        }
    }

    /** Sets the entry of a write whose superseded row was found after it was appended, if the log still has it. */
    public void replaceLocation(long sequence, long location) {
        Page page = pages.get((int) ((sequence >>> PAGE_BITS) % PAGE_COUNT));
        if (page != null && page.number == sequence >>> PAGE_BITS) {
            page.locations[(int) sequence & (PAGE_LENGTH - 1)] = location;
        }
    }

    /**
     * Passes on the locations in [startLocation, endLocation) that the sequences in [startSequence, endSequence) hid.
     * Returns false, possibly after some of them, if the log lacks any of those sequences.
     */
    public boolean readLocations(
            long startSequence, long endSequence, long startLocation, long endLocation, LongConsumer consumer) {
        if (startSequence < Math.min(endSequence, firstCompleteSequence)) {
            return false;
        }
        long biasedWidth = endLocation - startLocation + Long.MIN_VALUE;
        for (long sequence = startSequence; sequence < endSequence; ) {
            Page page = pages.get((int) ((sequence >>> PAGE_BITS) % PAGE_COUNT));
            if (page == null || page.number != sequence >>> PAGE_BITS) {
                return false;
            }
            long[] locations = page.locations;
            int startOffset = (int) sequence & (PAGE_LENGTH - 1);
            int endOffset = (int) Math.min(PAGE_LENGTH, startOffset + endSequence - sequence);
            for (int offset = startOffset; offset < endOffset; offset++) {
                // One unsigned comparison, because the branches of two would be unpredictable.
                if (locations[offset] - startLocation + Long.MIN_VALUE < biasedWidth) {
                    consumer.accept(locations[offset]);
                }
            }
            sequence += endOffset - startOffset;
        }
        return true;
    }
}
