package io.mergepool.storage.visibility;

/** One row of a segment. */
public record RowReference(Segment segment, int rowIndex) {
    public long getLocation() {
        return segment.firstLocation + rowIndex;
    }

    /** Returns the latest visibility, not that of a snapshot. */
    public boolean isVisible() {
        return segment.isVisible(rowIndex);
    }
}
