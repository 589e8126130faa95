package io.mergepool.storage.scan;

import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges cursors by key. */
public final class CursorHeap<T extends KeyCursor> {
    private final PriorityQueue<T> waitingCursors = new PriorityQueue<>();
    private @Nullable T current;

    /** Takes cursors that are before their first row. */
    public CursorHeap(List<? extends T> cursors) {
        for (T cursor : cursors) {
            if (cursor.advanceRow()) {
                waitingCursors.add(cursor);
            }
        }
    }

    /** Returns the cursor that is at the next row in key order, or null at the end. */
    @Nullable
    public T advanceRow() {
        if (current != null && current.advanceRow()) {
            T runnerUp = waitingCursors.peek();
            if (runnerUp == null || current.compareTo(runnerUp) <= 0) {
                return current;
            }
            waitingCursors.add(current);
        }
        current = waitingCursors.poll();
        return current;
    }
}
