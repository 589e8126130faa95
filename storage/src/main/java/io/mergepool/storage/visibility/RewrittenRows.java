package io.mergepool.storage.visibility;

import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import java.util.IdentityHashMap;

/** Finds the visible rows of an open snapshot whose sequence is above {@code earlierSequence}. For one thread; may block. */
public final class RewrittenRows {
    private final ShardSnapshot snapshot;
    private final long earlierSequence;
    private final IdentityHashMap<BaseFile, SequenceReader> readersByFile = new IdentityHashMap<>();

    public RewrittenRows(ShardSnapshot snapshot, long earlierSequence) {
        this.snapshot = snapshot;
        this.earlierSequence = earlierSequence;
    }

    public boolean containsKey(byte[] key) {
        RowReference row = snapshot.findVisibleRow(key);
        if (row != null && row.segment() instanceof BaseFile file) {
            return file.metadata.getMaxSequence() > earlierSequence
                    && readersByFile.computeIfAbsent(file, SequenceReader::new).getSequence(row.rowIndex())
                            > earlierSequence;
        }
        // The location of an in-memory row is its sequence.
        return row != null && row.getLocation() > earlierSequence;
    }
}
