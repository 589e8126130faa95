package io.mergepool.storage.scan;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One state of a {@link RowBlock}. Rows never change, so another state differs only by the rows that were appended and
 * by those that were hidden in between.
 *
 * @param nextSequence is above the sequences of the writes that the state includes, and of no other write
 */
public record BlockVersion(long nextSequence, int endRow, int visibleRowCount) {
    /**
     * Returns in ascending order the rows below {@link #endRow} that are visible in only one of this state and that of
     * {@code block}, or null if they are unknown.
     */
    public int @Nullable [] listChangedRows(RowBlock block) {
        if (block.endRow() < endRow) {
            return null;
        }
        long firstLocation = block.source().getFirstLocation();
        ImmutableIntArray.Builder hiddenRows = ImmutableIntArray.builder();
        if (block.source()
                .getSnapshot()
                .readHiddenLocations(
                        Math.min(nextSequence, block.getNextSequence()),
                        Math.max(nextSequence, block.getNextSequence()),
                        firstLocation + block.startRow(),
                        firstLocation + endRow,
                        location -> hiddenRows.add((int) (location - firstLocation)))) {
            int[] rows = hiddenRows.build().toArray();
            Arrays.sort(rows);
            return rows;
        }
        // The visible rows of one state are a subset of the other's, so equal counts mean equal rows.
        return block.countVisibleRows(block.startRow(), endRow) == visibleRowCount ? new int[0] : null;
    }
}
