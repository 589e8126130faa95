package io.mergepool.storage.visibility;

import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.memtable.Memtable;
import java.util.Map;

/** Maintains one set of a shard's bitmaps. A table edit copies the bitmaps, so earlier snapshots keep the earlier instance. */
public record VisibilityState(
        VisibilityResolver resolver, UnsearchedWrites unsearchedWrites, HiddenRowLog hiddenRowLog) {
    public static VisibilityState createState() {
        return createState(new ChangeLogPosition());
    }

    private static VisibilityState createState(ChangeLogPosition position) {
        VisibilityResolver resolver = new VisibilityResolver(new SnapshotStart(position));
        HiddenRowLog hiddenRowLog = new HiddenRowLog();
        return new VisibilityState(resolver, new UnsearchedWrites(resolver, hiddenRowLog), hiddenRowLog);
    }

    /**
     * Gives the files of {@code fileSet} the bitmaps and the unresolved pages of their originals, and returns their state. Writes
     * that {@code rows} lacks are left out. No write may be published meanwhile.
     */
    public VisibilityState copyState(FileSet fileSet, Map<BaseFile, BaseFile> originalsByCopy, Memtable rows) {
        ChangeLogPosition position = new ChangeLogPosition();
        position.byteOffset = resolver.getSnapshotStart().position.byteOffset;
        VisibilityState copy = createState(position);
        copy.hiddenRowLog.markIncomplete(Math.max(rows.lastSequence, fileSet.maxSequence) + 1);
        long[] sequences = unsearchedWrites.listSequences(
                rows.sequences, () -> resolver.copyBitmaps(copy.resolver, fileSet, originalsByCopy, rows));
        copy.unsearchedWrites.addWrites(sequences, sequences.length, rows, fileSet.runs);
        return copy;
    }
}
