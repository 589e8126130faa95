package io.mergepool.storage.visibility;

import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import java.util.IdentityHashMap;
import java.util.OptionalLong;

/** Finds the visible rows of an open snapshot whose sequence is above {@code earlierSequence}. For one thread; may block. */
public final class RewrittenRows {
    private final ShardSnapshot snapshot;
    private final long earlierSequence;
    private final IdentityHashMap<BaseFile, SequenceReader> readersByFile = new IdentityHashMap<>();

    public RewrittenRows(ShardSnapshot snapshot, long earlierSequence) {
        this.snapshot = snapshot;
        this.earlierSequence = earlierSequence;
    }

    /** Returns the sequence of the row with {@code key}, if that is such a row. */
    public OptionalLong findSequence(byte[] key) {
        RowReference row = snapshot.findVisibleRow(key);
        if (row == null
                || (row.segment() instanceof BaseFile file && file.metadata.getMaxSequence() <= earlierSequence)) {
            return OptionalLong.empty();
        }
        // The location of an in-memory row is its sequence.
        long sequence = row.segment() instanceof BaseFile file
                ? readersByFile.computeIfAbsent(file, SequenceReader::new).getSequence(row.rowIndex())
                : row.getLocation();
        return sequence > earlierSequence ? OptionalLong.of(sequence) : OptionalLong.empty();
    }
}
