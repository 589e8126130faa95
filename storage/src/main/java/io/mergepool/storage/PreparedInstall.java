package io.mergepool.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FilePins;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyResolver;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.RowWindow;
import io.mergepool.storage.visibility.ChangeLogEntry;
import io.mergepool.storage.visibility.ChangeLogPosition;
import io.mergepool.storage.visibility.RowReference;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.SequenceRanges;
import io.mergepool.storage.visibility.VisibilityResolver;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A merge result that is open for reading, with the visibility of its inputs carried over. Closing it before
 * {@link ShardTable#commitInstall} abandons it; afterwards, closing has no effect.
 *
 * <p>A sequence identifies a row in every file, so the bulk of the carry-over reads no key: an output row is hidden if
 * its sequence is that of a hidden input row. Rows hidden after that come from the change log, with their keys.
 */
public final class PreparedInstall implements AutoCloseable {
    /** Change log entries are searched together until their keys have this size. */
    private static final int SEARCH_KEY_BYTES = 256 << 10;

    final List<BaseFile> inputFiles;
    final SequenceRanges inputSequences;
    final List<BaseFile> outputFiles;
    final List<SortedRun> outputRuns;
    /**
     * The writes up to this sequence must be searched before the commit. A later write cannot supersede a row of a delta input by
     * a search, because its publication has found that row in memory. So it waits for a larger search, unless a base file is replaced.
     */
    final long lastSearchedSequence;
    /** That of the bitmaps which were carried over. A table edit replaces it. */
    final VisibilityResolver resolver;

    private final AtomicBoolean isFinished = new AtomicBoolean();
    private final long snapshotSequence;
    private ChangeLogPosition changeLogPosition;
    private Runnable releaseChangeLog = () -> {};

    /** Carries over the visibility of {@code snapshot}, from which nothing may have been read. */
    PreparedInstall(ShardSnapshot snapshot, List<FileMetadata> inputs, List<BaseFile> outputFiles) {
        this.changeLogPosition = snapshot.getChangeLogPosition();
        this.resolver = snapshot.resolver;
        this.snapshotSequence = snapshot.getLastSequence();
        this.lastSearchedSequence = inputs.stream()
                .mapToLong(file -> file.getKind() == FileKind.DELTA ? file.getMaxSequence() : Long.MAX_VALUE)
                .max()
                .orElse(Long.MAX_VALUE);
        // Deferred writes read their keys from the memtable, from which this install may remove them.
        snapshot.resolveReadablePages(inputs, lastSearchedSequence);
        Set<String> baseInputNames = inputs.stream()
                .filter(file -> file.getKind() != FileKind.DELTA)
                .map(FileMetadata::getName)
                .collect(Collectors.toSet());
        this.inputFiles = snapshot.fileSet.files.stream()
                .filter(file -> baseInputNames.contains(file.metadata.getName()))
                .toList();
        Preconditions.checkArgument(
                inputFiles.size() == baseInputNames.size(), "Not all inputs are live: %s", baseInputNames);
        this.inputSequences = SequenceRanges.fromDeltaFiles(inputs);
        snapshot.memoryRows.sequences.removeRanges(inputSequences);
        this.outputFiles = outputFiles;
        this.outputRuns = SortedRun.groupFiles(outputFiles);

        long hiddenRowCount = carryOverHiddenRows(snapshot);
        long inputRowCount = inputSequences.countSequences()
                + inputFiles.stream()
                        .mapToLong(file -> file.reader.getRowCount())
                        .sum();
        long expectedLiveRowCount = inputRowCount - hiddenRowCount;
        long liveRowCount = 0;
        for (BaseFile file : outputFiles) {
            liveRowCount += file.reader.getRowCount() - file.getHiddenRowCount();
        }
        if (liveRowCount != expectedLiveRowCount) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "The merge outputs have %d live rows, but the inputs have %d"
                            .formatted(liveRowCount, expectedLiveRowCount));
        }
    }

    /** Returns the number of hidden input rows. */
    private long carryOverHiddenRows(ShardSnapshot snapshot) {
        HiddenSequences hiddenSequences = new HiddenSequences(outputFiles, HiddenSequences.MAX_BATCH_COUNT);
        int[] selection = new int[BaseFileWriter.MAX_PAGE_ROW_COUNT];
        for (Memtable.ChunkSlice slice : snapshot.memoryRows.getSlices(inputSequences)) {
            int hiddenCount = selectHiddenRows(snapshot, slice.chunk(), slice.startRow(), slice.endRow(), selection);
            for (int index = 0; index < hiddenCount; index++) {
                hiddenSequences.addSequence(slice.chunk().firstLocation + slice.startRow() + selection[index]);
            }
            hiddenSequences.finishRows(KeyBounds.ALL);
        }
        long[] sequences = new long[BaseFileWriter.MAX_PAGE_ROW_COUNT];
        for (BaseFile file : inputFiles) {
            if (file.getHiddenRowCount() > 0) {
                file.prefetcher.prefetchColumn(file.reader.getSequenceColumnIndex());
            }
            ColumnCursor cursor = file.reader.createCursor(file.reader.getSequenceColumnIndex());
            for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                int startRow = file.reader.getPageStartRow(pageIndex);
                int endRow = file.reader.getPageStartRow(pageIndex + 1);
                int hiddenCount = selectHiddenRows(snapshot, file, startRow, endRow, selection);
                if (hiddenCount > 0) {
                    file.readLongPage(cursor, pageIndex, sequences);
                }
                for (int index = 0; index < hiddenCount; index++) {
                    hiddenSequences.addSequence(sequences[selection[index]]);
                }
                hiddenSequences.finishRows(file.getKeyBounds(pageIndex, pageIndex + 1));
            }
        }
        return hiddenSequences.finishAll();
    }

    /** Writes {@code rowIndex - startRow} for each hidden row in [startRow, endRow), and returns their count. */
    private static int selectHiddenRows(
            ShardSnapshot snapshot, Segment segment, int startRow, int endRow, int[] selection) {
        long[] bits = snapshot.readVisibleBits(segment, startRow, startRow, endRow);
        for (int wordIndex = 0; wordIndex < bits.length; wordIndex++) {
            bits[wordIndex] = ~bits[wordIndex];
        }
        bits[bits.length - 1] &= -1L >>> (startRow - endRow);
        return RowWindow.listSetBits(bits, selection);
    }

    /** Hides the output rows whose input rows were hidden since the last call. After a failure it can be repeated. Does nothing once the install is finished. */
    synchronized void applyChanges() {
        while (changeLogPosition.next != null) {
            ColumnBuilder keys = new ColumnBuilder(true, 0);
            ChangeLogPosition endPosition = collectKeys(keys);
            int keyCount = keys.getRowCount();
            @Nullable
            RowReference[] rows = KeyResolver.findVisibleRows(outputRuns, (BytesVector) keys.build(), keyCount);
            for (RowReference row : rows) {
                if (row == null) {
                    throw new MergepoolException(
                            ErrorCode.CORRUPT_DATA, "The merge outputs lack the key of a live input row");
                }
            }
            for (RowReference row : rows) {
                requireNonNull(row).segment().hideRow(row.rowIndex());
            }
            changeLogPosition = endPosition;
        }
    }

    /** Appends the keys of the input rows that the next entries hid, and returns the position after those entries. */
    private ChangeLogPosition collectKeys(ColumnBuilder keys) {
        ChangeLogPosition position = changeLogPosition;
        long keyBytes = 0;
        for (ChangeLogEntry change = position.next;
                change != null && keyBytes < SEARCH_KEY_BYTES;
                change = position.next) {
            long[] locations = change.hiddenLocations;
            for (int index = 0; index < locations.length; index++) {
                if (isInputLocation(locations[index]) && change.getSequence.applyAsLong(index) > snapshotSequence) {
                    keys.appendBytes(change.keys.data(), change.keys.getStart(index), change.keys.getEnd(index));
                    keyBytes += change.keys.getEnd(index) - change.keys.getStart(index);
                }
            }
            position = change.end;
        }
        return position;
    }

    private boolean isInputLocation(long location) {
        if (!BaseFile.isFileLocation(location)) {
            return inputSequences.containsSequence(location);
        }
        for (BaseFile file : inputFiles) {
            if (file.containsLocation(location)) {
                return true;
            }
        }
        return false;
    }

    /** Keeps the change log linked until the install is finished. Call it while the install's snapshot is open. */
    void retainChangeLog(FilePins pins) {
        pins.acquireChangeLog();
        releaseChangeLog = pins::releaseChangeLog;
    }

    /** Returns the outputs as the manifest must list them. */
    public List<FileMetadata> listOutputs() {
        return outputFiles.stream().map(file -> file.metadata).toList();
    }

    /** Returns whether the install is committed or abandoned. */
    public boolean isFinished() {
        return isFinished.get();
    }

    /** Passes the ownership of the output files to the caller. */
    void markCommitted() {
        Preconditions.checkState(finishInstall(), "The install is already committed or abandoned");
    }

    /** Returns false if the install was finished before. */
    private synchronized boolean finishInstall() {
        // A caller that keeps this object must not keep every later change log entry alive.
        changeLogPosition = new ChangeLogPosition();
        if (isFinished.getAndSet(true)) {
            return false;
        }
        releaseChangeLog.run();
        return true;
    }

    @Override
    public void close() {
        if (finishInstall()) {
            outputFiles.forEach(BaseFile::close);
        }
    }
}
