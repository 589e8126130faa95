package io.mergepool.storage.scan;

import com.google.common.collect.Lists;
import io.mergepool.format.key.Keys;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.memtable.MemoryRun;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Reads the visible in-memory rows of a snapshot within key bounds, in key order. */
public final class MemoryKeyCursor extends KeyCursor {
    private final ShardSnapshot snapshot;
    private final KeyBounds bounds;
    private final CursorHeap<RunCursor> heap;
    private long sequence;

    public MemoryKeyCursor(ShardSnapshot snapshot, KeyBounds bounds) {
        this(snapshot, snapshot.memoryRows.listAllRuns(), bounds);
    }

    /** Reads only the rows of {@code runs} and the unsorted ones. */
    MemoryKeyCursor(ShardSnapshot snapshot, List<MemoryRun> runs, KeyBounds bounds) {
        this.snapshot = snapshot;
        this.bounds = bounds;
        this.heap = new CursorHeap<>(Lists.transform(addUnsortedRows(runs, snapshot, bounds), RunCursor::new));
    }

    /** Returns in ascending order the unclustered sequences that a cursor would return, without merging runs. */
    static long[] listSequences(ShardSnapshot snapshot, KeyBounds bounds) {
        Memtable rows = snapshot.memoryRows;
        LongStream.Builder sequences = LongStream.builder();
        for (MemoryRun run : addUnsortedRows(rows.runs, snapshot, bounds)) {
            int endIndex = run.findEndIndex(rows, bounds.end());
            for (int index = run.findLowerBound(rows, bounds.start()); index < endIndex; index++) {
                sequences.add(run.getSequence(index));
            }
        }
        return sequences.build().sorted().filter(snapshot::isMemoryRowVisible).toArray();
    }

    /** Returns {@code sortedRuns} and a run of the unsorted rows within {@code bounds}. */
    private static List<MemoryRun> addUnsortedRows(
            List<MemoryRun> sortedRuns, ShardSnapshot snapshot, KeyBounds bounds) {
        Memtable rows = snapshot.memoryRows;
        List<MemoryRun> runs = new ArrayList<>(sortedRuns);
        if (rows.unsortedSequence <= rows.lastSequence) {
            runs.add(MemoryRun.sortRows(rows, rows.unsortedSequence, rows.lastSequence + 1, (chunk, wordIndex) -> {
                // Rows after the snapshot are being appended, so their keys must not be read.
                int startRow = wordIndex * Long.SIZE;
                int endRow = (int) Math.min(startRow + Long.SIZE, rows.lastSequence + 1 - chunk.firstLocation);
                long bits = snapshot.readVisibleBits(chunk, startRow, startRow, endRow)[0];
                return chunk.selectKeys(
                        wordIndex, bits & selectUnmergedRows(rows, chunk.firstLocation + startRow), bounds);
            }));
        }
        return runs;
    }

    /** Returns a bit for each of 64 sequences that {@code rows} holds. A merged row keeps its visible bit, but not its key. */
    private static long selectUnmergedRows(Memtable rows, long firstSequence) {
        SequenceRanges ranges = rows.sequences.intersectRange(firstSequence, firstSequence + Long.SIZE);
        long bits = 0;
        for (int index = 0; index < ranges.getRangeCount(); index++) {
            bits |= (-1L << ranges.getStart(index)) & (-1L >>> -ranges.getEnd(index));
        }
        return bits;
    }

    private final class RunCursor extends KeyCursor {
        private final MemoryRun run;
        private int nextIndex;
        long rowSequence;

        RunCursor(MemoryRun run) {
            this.run = run;
            this.nextIndex = run.findLowerBound(snapshot.memoryRows, bounds.start());
        }

        @Override
        public boolean advanceRow() {
            while (nextIndex < run.getRowCount()) {
                rowSequence = run.getSequence(nextIndex++);
                if (snapshot.isMemoryRowVisible(rowSequence)) {
                    return readKeyAndCheckBound();
                }
                // Without this check, a lookup of one key would visit every hidden row that follows it.
                if (bounds.end().length > 0 && !readKeyAndCheckBound()) {
                    return false;
                }
            }
            return false;
        }

        private boolean readKeyAndCheckBound() {
            snapshot.memoryRows.readKey(rowSequence, this);
            return Keys.isBelowBound(keyData, keyStart, keyEnd, bounds.end());
        }
    }

    public long getSequence() {
        return sequence;
    }

    @Override
    public boolean advanceRow() {
        RunCursor cursor = heap.advanceRow();
        if (cursor == null) {
            return false;
        }
        sequence = cursor.rowSequence;
        setKey(cursor.keyData, cursor.keyStart, cursor.keyEnd);
        return true;
    }
}
