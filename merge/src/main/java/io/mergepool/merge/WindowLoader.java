package io.mergepool.merge;

import com.google.common.collect.Iterables;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Divides the key range of sorted inputs into windows, using only the first key of each page. A window has every row
 * in its key range. An input holds memory only while the merge is in or near its own key range, and the
 * loader opens no more inputs at a time than its {@link MergeBudget} allows.
 */
final class WindowLoader {
    /** One decoded column of a window fits in half of a 1 MiB L2 cache. */
    static final int TARGET_ROW_COUNT = 60_000;

    private static final int KEY_STEP_ROW_COUNT = 512;

    private static final long READ_AHEAD_BYTES = 64 << 20;
    private static final long MAX_INPUT_READ_AHEAD_BYTES = 32 << 20;
    private static final int SEGMENTS_PER_INPUT = 3;
    private static final int MIN_UPCOMING_INPUT_COUNT = 8;
    /** At a start inside their key ranges, the metadata of this many inputs is requested ahead. */
    private static final int METADATA_PREFETCH_COUNT = 32;
    /** Upcoming inputs are prefetched up to the merge's budget divided by this. */
    private static final int UPCOMING_BUDGET_DIVISOR = 4;

    static final Comparator<SortedInput> UNPLANNED_KEY_ORDER =
            Comparator.comparing(SortedInput::getUnplannedKey, Arrays::compareUnsigned);

    private final long targetWindowBytes;
    private final MergeBudget budget;
    /** Inputs that the merge has not reached, by first key. */
    private final Deque<SortedInput> upcomingInputs = new ArrayDeque<>();

    private final List<SortedInput> activeInputs = new ArrayList<>();
    /** The active inputs that have unplanned pages. */
    private final PriorityQueue<SortedInput> unplannedInputs = new PriorityQueue<>(UNPLANNED_KEY_ORDER);

    private final ColumnBuffer versionCounts = new ColumnBuffer();
    private final List<SortedInput> slices = new ArrayList<>();

    /** The sum of {@link InputSize#getOpenBytes} of the active inputs. */
    private long openBytes;

    /** Not null once the inputs whose ranges have this key have exceeded the budget. */
    private byte @Nullable [] blockedKey;

    /** Skips the rows below {@code startKey}. Every input must be unread, and have a key that is not below it. */
    WindowLoader(List<SortedInput> inputs, byte[] startKey, long targetWindowBytes, MergeBudget budget) {
        this.targetWindowBytes = targetWindowBytes;
        this.budget = budget;
        inputs.stream().sorted(UNPLANNED_KEY_ORDER).forEach(upcomingInputs::add);
        while (!upcomingInputs.isEmpty() && isBelow(upcomingInputs.getFirst().getNextKey(), startKey)) {
            upcomingInputs.stream()
                    .limit(METADATA_PREFETCH_COUNT)
                    .filter(input -> isBelow(input.getNextKey(), startKey))
                    .forEach(SortedInput::requestMetadata);
            if (!activateNextInput()) {
                blockedKey = startKey;
                return;
            }
        }
        activeInputs.forEach(input -> input.requestSegmentOfKey(startKey, getInputBudgetBytes() / SEGMENTS_PER_INPUT));
        for (SortedInput input : activeInputs) {
            input.skipTo(startKey);
            if (input.hasUnplannedPages()) {
                unplannedInputs.add(input);
            }
        }
        requestAhead();
    }

    /** Makes the first upcoming input active, or returns false if the budget has no room for it. */
    private boolean activateNextInput() {
        SortedInput input = upcomingInputs.getFirst();
        InputSize size = input.getSize();
        budget.checkInput(input.getMetadata().getName(), size);
        if (!budget.canOpenInputs(activeInputs.size() + 1, openBytes + size.getOpenBytes())) {
            return false;
        }
        openBytes += size.getOpenBytes();
        activeInputs.add(upcomingInputs.removeFirst());
        return true;
    }

    /** Rewinds and returns the inputs that have rows from {@link #getNextKey} on. The loader cannot be used afterwards. */
    List<SortedInput> removeRemainingInputs() {
        releaseExhaustedInputs();
        List<SortedInput> inputs = new ArrayList<>(activeInputs);
        inputs.addAll(upcomingInputs);
        inputs.forEach(SortedInput::rewind);
        List.of(activeInputs, upcomingInputs, unplannedInputs, slices).forEach(Collection::clear);
        return inputs;
    }

    /** Returns the least key that no window has had, or null at the end. */
    byte @Nullable [] getNextKey() {
        if (blockedKey != null) {
            return blockedKey;
        }
        byte[] nextKey =
                upcomingInputs.isEmpty() ? null : upcomingInputs.getFirst().getNextKey();
        for (SortedInput input : activeInputs) {
            if (!input.isExhausted() && isBelow(input.getNextKey(), nextKey)) {
                nextKey = input.getNextKey();
            }
        }
        return nextKey;
    }

    /** Returns whether {@code key} is below {@code endKey}, where null is no bound. */
    static boolean isBelow(byte[] key, byte @Nullable [] endKey) {
        return endKey == null || Arrays.compareUnsigned(key, endKey) < 0;
    }

    /**
     * Loads the next window, with keys below {@code maxEndKey}, which must be null or above {@link #getNextKey}. Returns false if
     * the inputs that overlap at the next key exceed the budget; only {@link #removeRemainingInputs} may follow.
     */
    boolean loadWindow(Window window, byte @Nullable [] maxEndKey) {
        if (blockedKey != null) {
            return false;
        }
        releaseExhaustedInputs();
        byte[] endKey = planPages(maxEndKey);
        if (Arrays.equals(endKey, getNextKey())) {
            blockedKey = endKey;
            return false;
        }
        requestAhead();
        slices.clear();
        long rowCount = 0;
        long sizeBytes = 0;
        for (SortedInput input : activeInputs) {
            if (input.hasPlannedRows() && isBelow(input.getNextKey(), endKey)) {
                input.startSlice();
                slices.add(input);
                rowCount += input.getRowCount();
                sizeBytes += input.getSliceBytes();
            }
        }
        window.reset(slices, sizeBytes / rowCount);
        for (SortedInput slice : slices) {
            loadKeys(window, slice, endKey);
        }
        window.loadVersions();
        return true;
    }

    /** Invalidates the last window. */
    void releaseExhaustedInputs() {
        List<SortedInput> exhaustedInputs =
                activeInputs.stream().filter(SortedInput::isExhausted).toList();
        activeInputs.removeIf(SortedInput::isExhausted);
        for (SortedInput input : exhaustedInputs) {
            openBytes -= input.getSize().getOpenBytes();
            input.rewind();
        }
    }

    /** Ends the slice before endKey. Only its last page can reach that far, and is decoded in steps until it does. */
    private static void loadKeys(Window window, SortedInput slice, byte @Nullable [] endKey) {
        int sliceStartRow = window.getRowCount();
        int stepEnd = slice.countRowsBeforeLastPage();
        for (int loadedCount = 0; loadedCount < slice.getRowCount(); loadedCount = stepEnd) {
            stepEnd = Math.min(slice.getRowCount(), stepEnd + KEY_STEP_ROW_COUNT);
            int firstRow = loadedCount;
            int rowCount = stepEnd - loadedCount;
            window.loadKeys((buffer, columnIndex) -> slice.readRowsInto(columnIndex, firstRow, rowCount, buffer));
            if (!isBelow(window.getNormalizedKey(window.getRowCount() - 1), endKey)) {
                int endRow =
                        window.findFirstKeyNotBelow(endKey, row -> row, sliceStartRow + firstRow, window.getRowCount());
                slice.truncateSlice(endRow - sliceStartRow, window.getNormalizedKey(endRow));
                window.truncateKeys(endRow);
                return;
            }
        }
    }

    /** Returns whether the last window came from one input, so that its keys are strictly ascending. */
    boolean isWindowSorted() {
        return slices.size() == 1;
    }

    /** Returns how many rows of the job's inputs the last window stands for. */
    long countInputRows() {
        long inputRowCount = 0;
        for (SortedInput slice : slices) {
            inputRowCount += slice.countInputRows(versionCounts);
        }
        return inputRowCount;
    }

    /** Sets {@code buffer} to how many rows of the job's inputs each row of the last window stands for. */
    void loadVersionCounts(ColumnBuffer buffer) {
        buffer.reset(null);
        slices.forEach(slice -> slice.readVersionCountsInto(buffer));
    }

    /**
     * Plans pages in order of their first keys until they fill a window or the next input exceeds the budget, and returns the
     * window's end key.
     */
    private byte @Nullable [] planPages(byte @Nullable [] maxEndKey) {
        long rowCount = 0;
        long sizeBytes = 0;
        byte[] lastKey = new byte[0];
        while (true) {
            SortedInput input = unplannedInputs.peek();
            boolean isUpcoming = !upcomingInputs.isEmpty()
                    && (input == null || UNPLANNED_KEY_ORDER.compare(upcomingInputs.getFirst(), input) < 0);
            input = isUpcoming ? upcomingInputs.getFirst() : input;
            if (input == null || !isBelow(input.getUnplannedKey(), maxEndKey)) {
                return maxEndKey;
            }
            if ((rowCount >= TARGET_ROW_COUNT || sizeBytes >= targetWindowBytes)
                    && isBelow(lastKey, input.getUnplannedKey())) {
                return input.getUnplannedKey();
            }
            if (!isUpcoming) {
                unplannedInputs.remove();
            } else if (!activateNextInput()) {
                return input.getUnplannedKey();
            }
            lastKey = input.getUnplannedKey();
            rowCount += input.getUnplannedPageRowCount();
            sizeBytes += input.getUnplannedPageBytes();
            input.planPage();
            if (input.hasUnplannedPages()) {
                unplannedInputs.add(input);
            }
        }
    }

    private long getInputBudgetBytes() {
        int remoteCount = countRemoteInputs();
        int inputCount = remoteCount == 0 ? MIN_UPCOMING_INPUT_COUNT : remoteCount;
        return Math.min(MAX_INPUT_READ_AHEAD_BYTES, READ_AHEAD_BYTES / inputCount);
    }

    private void requestAhead() {
        long budgetBytes = getInputBudgetBytes();
        long segmentBytes = budgetBytes / SEGMENTS_PER_INPUT;
        activeInputs.forEach(input -> input.requestAhead(segmentBytes, budgetBytes));
        int upcomingCount = Math.max(MIN_UPCOMING_INPUT_COUNT, countRemoteInputs());
        long firstSegmentBytes = READ_AHEAD_BYTES / upcomingCount / SEGMENTS_PER_INPUT;
        long remainingBytes = budget.maxOpenBytes() / UPCOMING_BUDGET_DIVISOR;
        for (SortedInput input : Iterables.limit(upcomingInputs, upcomingCount)) {
            if (input.requestMetadata() && remainingBytes > 0) {
                remainingBytes -= input.getSize().prefetchBytes();
                if (remainingBytes > 0) {
                    input.requestAhead(firstSegmentBytes, 1);
                }
            }
        }
    }

    /** Temporary runs are local, and take no share of the read-ahead budget. */
    private int countRemoteInputs() {
        return (int) activeInputs.stream().filter(SortedInput::isRemote).count();
    }
}
