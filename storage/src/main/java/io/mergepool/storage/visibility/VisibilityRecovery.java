package io.mergepool.storage.visibility;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.scan.KeyBounds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that were dead when a shard was opened, and that its stored bitmaps do not show as dead: tombstones,
 * rows of dropped partitions, and
 * rows whose key has a higher sequence elsewhere. Thread-safe.
 */
public final class VisibilityRecovery {
    private final FileSet fileSet;
    private final Map<BaseFile, Long> coveredSequences;

    /** @param coveredSequences for each file with a stored bitmap, the last sequence that it reflects */
    public VisibilityRecovery(FileSet fileSet, Map<BaseFile, Long> coveredSequences) {
        this.fileSet = fileSet;
        this.coveredSequences = coveredSequences;
    }

    /** Returns the files for which {@link #findDeadRows} may find a row. */
    List<BaseFile> listStaleFiles() {
        return fileSet.files.stream()
                .filter(file -> hasVisibleTombstones(file)
                        || file.metadata.getDroppedPartitionsCount() > 0
                        || !findNewerFiles(file, file.getKeyBounds(0, file.reader.getPageCount()))
                                .isEmpty())
                .toList();
    }

    @Nullable
    Long findCoveredSequence(BaseFile file) {
        return coveredSequences.get(file);
    }

    private boolean hasVisibleTombstones(BaseFile file) {
        return file.metadata.getTombstoneCount() > 0 && !coveredSequences.containsKey(file);
    }

    /** Returns the files that may supersede a row of {@code file} within {@code bounds} without its bitmap showing it. */
    private List<BaseFile> findNewerFiles(BaseFile file, KeyBounds bounds) {
        long coveredSequence = coveredSequences.getOrDefault(file, file.metadata.getMinSequence());
        long runId = file.metadata.getRunId();
        return fileSet.runs.stream()
                .flatMap(run -> run.findFiles(bounds).stream())
                .filter(other -> other.metadata.getMaxSequence() > coveredSequence
                        && !other.equals(file)
                        && (runId == 0 || other.metadata.getRunId() != runId))
                .toList();
    }

    /** Returns the dead rows of one page, relative to its start. Only those in [startRow, endRow) are complete. Blocks. */
    BitSet findDeadRows(BaseFile file, int pageIndex, int startRow, int endRow) {
        PageJoin join = new PageJoin(file, pageIndex, startRow, endRow);
        KeyBounds bounds = join.readKeyBounds();
        List<BaseFile> newerFiles = findNewerFiles(file, bounds);
        newerFiles.forEach(other -> other.prefetchKeyPage(Math.max(0, other.reader.findPageOfKey(bounds.start()))));
        join.deadRows.or(PartitionVisibility.findDroppedRows(file, pageIndex));
        if (hasVisibleTombstones(file)) {
            long[] flags = file.readLongPage(file.reader.getDeletedColumnIndex(), pageIndex);
            IntStream.range(0, flags.length).filter(index -> flags[index] != 0).forEach(join.deadRows::set);
        }
        for (BaseFile other : newerFiles) {
            join.joinRows(other, other.findLowerBound(bounds.start()), other.findEndRow(bounds.end()));
        }
        return join.deadRows;
    }

    /** Finds the rows in a range of one page that rows of other files supersede. */
    private static final class PageJoin {
        final BitSet deadRows = new BitSet();

        private final BaseFile file;
        private final int pageIndex;
        private final int startRow;
        private final int endRow;
        private final SequenceReader sequences;
        private final KeyIndexCursor keys = new KeyIndexCursor();
        private final KeyIndexCursor otherKeys = new KeyIndexCursor();

        PageJoin(BaseFile file, int pageIndex, int startRow, int endRow) {
            this.file = file;
            this.pageIndex = pageIndex;
            this.startRow = startRow;
            this.endRow = endRow;
            this.sequences = new SequenceReader(file);
        }

        /** Returns a range that has the keys of the rows and no other key of the file. That of a whole page needs no read. */
        KeyBounds readKeyBounds() {
            KeyBounds pageBounds = file.getKeyBounds(pageIndex, pageIndex + 1);
            return new KeyBounds(
                    startRow == file.reader.getPageStartRow(pageIndex) ? pageBounds.start() : readKey(startRow),
                    endRow == file.reader.getPageStartRow(pageIndex + 1) ? pageBounds.end() : readKey(endRow));
        }

        private byte[] readKey(int rowIndex) {
            ByteOutput key = keys.readKey(file, pageIndex, rowIndex);
            return Arrays.copyOf(key.getData(), key.getSize());
        }

        /** Reads the keys of the side with fewer rows and searches them in the other. */
        void joinRows(BaseFile other, int otherStartRow, int otherEndRow) {
            SequenceReader otherSequences = new SequenceReader(other);
            if (otherEndRow - otherStartRow <= endRow - startRow) {
                for (int otherRow = otherStartRow; otherRow < otherEndRow; otherRow++) {
                    ByteOutput key = otherKeys.readKey(other, other.reader.findPageOfRow(otherRow), otherRow);
                    int rowIndex = keys.findRowWithFilter(file, pageIndex, key.getData(), 0, key.getSize());
                    compareRows(rowIndex, other.metadata, otherSequences, otherRow);
                }
                return;
            }
            for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
                ByteOutput key = keys.readKey(file, pageIndex, rowIndex);
                int otherPage = Math.max(0, other.reader.findPageOfKey(key.getData(), 0, key.getSize()));
                int otherRow = otherKeys.findRowWithFilter(other, otherPage, key.getData(), 0, key.getSize());
                compareRows(rowIndex, other.metadata, otherSequences, otherRow);
            }
        }

        private void compareRows(int rowIndex, FileMetadata other, SequenceReader otherSequences, int otherRow) {
            if (rowIndex >= 0
                    && otherRow >= 0
                    && file.isVisible(rowIndex)
                    && (other.getMinSequence() > file.metadata.getMaxSequence()
                            || otherSequences.getSequence(otherRow) > sequences.getSequence(rowIndex))) {
                deadRows.set(rowIndex - file.reader.getPageStartRow(pageIndex));
            }
        }
    }
}
