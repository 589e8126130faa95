package io.mergepool.shard.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.protocol.AppliedRows;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.wal.Commit;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Records which of a shard's logged rows get a sequence. That depends on the stored rows, so once an {@link EarlyDropApplier} has
 * removed some, a replay takes the selection from the manifest instead. For the shard's serial executor.
 */
final class RowSelections {
    private final long storedRowCount;
    private final BitSet storedLeftOutRows;

    /** The logged rows since the manifest's position, before and within the current commit. */
    private long previousRowCount;

    private int commitRowCount;
    private BitSet commitLeftOutRows = new BitSet(0);

    /** @param manifest the one from which the shard is replayed */
    RowSelections(Manifest manifest) {
        this.storedRowCount = manifest.getAppliedRows().getLoggedRowCount();
        this.storedLeftOutRows = decodeBitmap(manifest.getAppliedRows());
    }

    /** Returns whether the manifest has the selection of the next rows. It ends with a table edit's slot, which no commit spans. */
    boolean hasStoredSelection() {
        return previousRowCount + commitRowCount < storedRowCount;
    }

    /** Returns the ascending indexes of those of the next {@code rowCount} rows that an earlier owner has accepted. */
    int[] getStoredSelection(int rowCount) {
        int startIndex = Math.toIntExact(previousRowCount + commitRowCount);
        checkState(
                startIndex + rowCount <= storedRowCount,
                "A group of row_count=%s at row_index=%s exceeds logged_row_count=%s",
                rowCount,
                startIndex,
                storedRowCount);
        return IntStream.range(0, rowCount)
                .filter(index -> !storedLeftOutRows.get(startIndex + index))
                .toArray();
    }

    void addAcceptedRows(int rowCount) {
        commitRowCount += rowCount;
    }

    /** @param selection the indexes of those of the next {@code rowCount} rows that are accepted */
    void addSelection(int rowCount, int[] selection) {
        if (selection.length < rowCount) {
            commitLeftOutRows.set(commitRowCount, commitRowCount + rowCount);
            for (int index : selection) {
                commitLeftOutRows.clear(commitRowCount + index);
            }
        }
        commitRowCount += rowCount;
    }

    /** Returns the rows that were added since the last call. */
    AppliedRows finishCommit() {
        AppliedRows rows = createMessage(commitRowCount, commitLeftOutRows);
        previousRowCount += commitRowCount;
        commitRowCount = 0;
        if (!commitLeftOutRows.isEmpty()) {
            commitLeftOutRows = new BitSet(0);
        }
        return rows;
    }

    static long countLoggedRows(List<Commit> commits) {
        return commits.stream()
                .mapToLong(commit -> commit.appliedRows().getLoggedRowCount())
                .sum();
    }

    static AppliedRows concatenateRows(List<Commit> commits) {
        BitSet leftOutRows = new BitSet();
        long rowCount = 0;
        for (AppliedRows rows : Lists.transform(commits, Commit::appliedRows)) {
            int startIndex = Math.toIntExact(rowCount);
            decodeBitmap(rows).stream().forEach(index -> leftOutRows.set(startIndex + index));
            rowCount += rows.getLoggedRowCount();
        }
        return createMessage(rowCount, leftOutRows);
    }

    /** Returns {@code manifest} for the position after {@code flushedCommits}. */
    static Manifest removeFlushedRows(Manifest manifest, List<Commit> flushedCommits) {
        if (!manifest.hasAppliedRows()) {
            return manifest;
        }
        int rowCount = Math.toIntExact(manifest.getAppliedRows().getLoggedRowCount());
        long flushedCount = countLoggedRows(flushedCommits);
        if (flushedCount >= rowCount) {
            return manifest.toBuilder().clearAppliedRows().build();
        }
        BitSet remainingRows = decodeBitmap(manifest.getAppliedRows()).get((int) flushedCount, rowCount);
        return manifest.toBuilder()
                .setAppliedRows(createMessage(rowCount - flushedCount, remainingRows))
                .build();
    }

    private static BitSet decodeBitmap(AppliedRows rows) {
        return BitSet.valueOf(rows.getLeftOutRows().toByteArray());
    }

    private static AppliedRows createMessage(long rowCount, BitSet leftOutRows) {
        return AppliedRows.newBuilder()
                .setLoggedRowCount(rowCount)
                .setLeftOutRows(ByteString.copyFrom(leftOutRows.toByteArray()))
                .build();
    }
}
