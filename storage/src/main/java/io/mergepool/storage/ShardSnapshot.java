package io.mergepool.storage;

import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.key.Keys;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.ConcurrencyLimit;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FilePins;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.memtable.KeyHashIndex;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.MemoryKeyCursor;
import io.mergepool.storage.visibility.ChangeLogEntry;
import io.mergepool.storage.visibility.ChangeLogPosition;
import io.mergepool.storage.visibility.HiddenRowLog;
import io.mergepool.storage.visibility.RowReference;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.SparseBitmap;
import io.mergepool.storage.visibility.UnsearchedWrites;
import io.mergepool.storage.visibility.VisibilityResolver;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of one shard, in which each key has at most one visible row. It pins its base files until it is
 * closed. Thread-safe; {@link #close} is idempotent.
 *
 * <p>No bitmap is copied. A read takes the latest bits and then restores those that the change log shows were cleared
 * since the snapshot was taken. Reading the bits of a base file may wait for its key index.
 */
public final class ShardSnapshot implements AutoCloseable {
    /** Looking up this many file rows in the memtable costs about as much as searching one write in the files. */
    private static final int PROBED_ROWS_PER_WRITE = 2;

    /** A range scan may probe this many rows in any case: a search can wait for the disk, or for another thread's search. */
    private static final int MIN_PROBED_ROW_COUNT = 1024;

    private static final int COMPARED_KEYS_PER_PROBED_ROW = 16;

    /** A longer read belongs to a scan, which would probe more rows than that anyway. */
    private static final int MAX_PROBED_ROWS_PER_READ = 1024;

    /** A snapshot that reads the bits of more file rows counts as a scan. */
    private static final int MIN_SCANNED_ROW_COUNT = 2 * MIN_PROBED_ROW_COUNT;

    private static final ConcurrencyLimit COLD_LOOKUP_LIMIT = new ConcurrencyLimit(16);

    public final TableSchema schema;
    public final FileSet fileSet;
    public final Memtable memoryRows;

    private final HiddenRowLog hiddenRowLog;

    private final long lastSequence;
    final VisibilityResolver resolver;
    private final UnsearchedWrites unsearchedWrites;
    private final AtomicLong probedRowCount = new AtomicLong();
    private final AtomicLong readRowCount = new AtomicLong();
    private final FilePins pins;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final CompletableFuture<MergepoolException> revocation = new CompletableFuture<>();
    /** The locations hidden between the snapshot and changeLogPosition. */
    private final SparseBitmap overlay;

    private ChangeLogPosition changeLogPosition;
    /** A race only counts a scan twice. */
    private boolean isScanRecorded;

    ShardSnapshot(ShardState state, FilePins pins) {
        this.hiddenRowLog = state.visibility().hiddenRowLog();
        this.schema = state.memoryRows().schema;
        this.fileSet = state.fileSet();
        this.memoryRows = state.memoryRows();
        this.lastSequence = Math.max(memoryRows.lastSequence, fileSet.maxSequence);
        this.resolver = state.visibility().resolver();
        this.unsearchedWrites = state.visibility().unsearchedWrites();
        this.changeLogPosition = state.snapshotStart().getPosition();
        this.overlay = new SparseBitmap();
        this.pins = pins;
        pins.acquireFileSet(fileSet);
    }

    private ShardSnapshot(ShardSnapshot original) {
        this.schema = original.schema;
        this.fileSet = original.fileSet;
        this.memoryRows = original.memoryRows;
        this.hiddenRowLog = original.hiddenRowLog;
        this.lastSequence = original.lastSequence;
        this.resolver = original.resolver;
        this.unsearchedWrites = original.unsearchedWrites;
        this.changeLogPosition = original.changeLogPosition;
        this.overlay = new SparseBitmap(original.overlay);
        this.pins = original.pins;
        pins.acquireFileSet(fileSet);
    }

    /** Returns a snapshot of the same rows with its own pins. This snapshot must be open. */
    public synchronized ShardSnapshot duplicate() {
        return new ShardSnapshot(this);
    }

    /** Returns the sequence of the last write that the snapshot reflects, or a lower one if that was a dropped tombstone. */
    public long getLastSequence() {
        return lastSequence;
    }

    /** Counts the bits of all bitmaps. */
    public long getLiveRowCount() {
        resolveVisibility();
        return fileSet.files.stream()
                        .mapToLong(file -> countVisibleRows(file, 0, file.reader.getRowCount()))
                        .sum()
                + memoryRows.getSlices().stream()
                        .mapToLong(slice -> countVisibleRows(slice.chunk(), slice.startRow(), slice.endRow()))
                        .sum();
    }

    private long countVisibleRows(Segment segment, int startRow, int endRow) {
        return Arrays.stream(readVisibleBits(segment, startRow, startRow, endRow))
                .map(Long::bitCount)
                .sum();
    }

    /** Brings all bitmaps up to date with this snapshot, so that no later read of them blocks. */
    public void resolveVisibility() {
        resolveVisibility(() -> {});
    }

    /** @param stepListener runs before each few pages, and may throw to stop */
    void resolveVisibility(Runnable stepListener) {
        if (resolver.isRecovering()) {
            resolver.resolveFiles(fileSet.files, lastSequence, stepListener);
        }
        searchWrites();
        resolver.resolveFiles(fileSet.files, lastSequence, stepListener);
    }

    /**
     * Like {@link #resolveVisibility}, but gives up the damaged pages of files other than {@code requiredFiles}, and may leave the
     * writes after {@code lastSearchedSequence} unsearched.
     */
    void resolveReadablePages(List<FileMetadata> requiredFiles, long lastSearchedSequence) {
        // An install is no reason for smaller searches.
        isScanRecorded = true;
        if (resolver.isRecovering()) {
            resolveReadablePages(requiredFiles);
        }
        searchWrites(lastSearchedSequence);
        resolveReadablePages(requiredFiles);
    }

    private void resolveReadablePages(List<FileMetadata> requiredFiles) {
        Set<String> requiredNames =
                requiredFiles.stream().map(FileMetadata::getName).collect(Collectors.toSet());
        for (BaseFile file : fileSet.files) {
            if (requiredNames.contains(file.metadata.getName())) {
                resolver.resolveFiles(List.of(file), lastSequence, () -> {});
            }
        }
        resolver.resolveReadablePages(fileSet.files, lastSequence);
    }

    /** See {@link VisibilityResolver#isRecovering}. */
    public boolean isRecoveringVisibility() {
        return resolver.isRecovering();
    }

    /** Searches the keys of the snapshot's writes in the local key indexes.  */
    public void searchWrites() {
        searchWrites(lastSequence);
    }

    void searchWrites(long maxSequence) {
        unsearchedWrites.searchWrites(Math.min(lastSequence, maxSequence));
    }

    /** See {@link HiddenRowLog#readLocations}. */
    public boolean readHiddenLocations(
            long startSequence, long endSequence, long startLocation, long endLocation, LongConsumer consumer) {
        recordScan();
        searchWrites();
        return !unsearchedWrites.hasWriteUpTo(endSequence - 1)
                && hiddenRowLog.readLocations(startSequence, endSequence, startLocation, endLocation, consumer);
    }

    /** Returns the change log position at which the snapshot was taken. Valid only before the first read. */
    public ChangeLogPosition getChangeLogPosition() {
        return changeLogPosition;
    }

    /** Returns whether a row that the snapshot contains is visible in it. */
    public boolean isVisible(Segment segment, int rowIndex) {
        if (segment instanceof BaseFile) {
            return readVisibleBits(segment, rowIndex, rowIndex, rowIndex + 1)[0] != 0;
        }
        if (segment.isVisible(rowIndex)) {
            return true;
        }
        synchronized (this) {
            updateOverlay();
            return overlay.hasBit(segment.firstLocation + rowIndex);
        }
    }

    /** Returns a bitmap in which bit {@code row - baseRow} is set for each visible row in [startRow, endRow). */
    public long[] readVisibleBits(Segment segment, int baseRow, int startRow, int endRow) {
        if (!(segment instanceof BaseFile file)) {
            return copyVisibleBits(segment, baseRow, startRow, endRow);
        }
        if (!isScanRecorded && readRowCount.addAndGet(endRow - startRow) > MIN_SCANNED_ROW_COUNT) {
            recordScan();
        }
        if ((unsearchedWrites.hasWriteUpTo(lastSequence) || !file.unresolvedPages.isEmpty())
                && isWorthProbing(file, endRow - startRow)) {
            if (!file.unresolvedPages.isEmpty() && SafetyRule.READ_RESOLVES_PAGE_FIRST.isEnforced()) {
                resolver.recoverRows(file, startRow, endRow);
            }
            return clearSupersededRows(file, baseRow, copyVisibleBits(file, baseRow, startRow, endRow));
        }
        searchWrites();
        return readFileBits(file, baseRow, startRow, endRow);
    }

    private void recordScan() {
        if (!isScanRecorded) {
            isScanRecorded = true;
            unsearchedWrites.recordScan();
        }
    }

    private boolean isWorthProbing(BaseFile file, int rowCount) {
        return rowCount <= MAX_PROBED_ROWS_PER_READ
                && file.hasKeyIndex()
                && probedRowCount.addAndGet(rowCount)
                        <= Math.max(MIN_PROBED_ROW_COUNT, (long) PROBED_ROWS_PER_WRITE * unsearchedWrites.getCount());
    }

    /** Clears the bit of each row that a newer in-memory row supersedes, and returns {@code bits}. */
    private long[] clearSupersededRows(BaseFile file, int baseRow, long[] bits) {
        KeyIndexCursor cursor = new KeyIndexCursor();
        for (int wordIndex = 0; wordIndex < bits.length; wordIndex++) {
            for (long word = bits[wordIndex]; word != 0; word &= word - 1) {
                int rowIndex = baseRow + wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                if (isSuperseded(file, rowIndex, cursor.readKey(file, file.reader.findPageOfRow(rowIndex), rowIndex))) {
                    bits[wordIndex] &= ~Long.lowestOneBit(word);
                }
            }
        }
        return bits;
    }

    private boolean isSuperseded(BaseFile file, int rowIndex, ByteOutput key) {
        long hash = Keys.computeHash(key.getData(), 0, key.getSize());
        long sequence = memoryRows.hashIndex.findSequence(memoryRows, hash, key.getData(), 0, key.getSize());
        if (sequence != KeyHashIndex.UNKNOWN) {
            return sequence > file.metadata.getMaxSequence()
                    && SafetyRule.SHORT_READ_CHECKS_UNSEARCHED_WRITES.isEnforced();
        }
        probedRowCount.addAndGet(unsearchedWrites.getCount() / COMPARED_KEYS_PER_PROBED_ROW);
        // A write that is no longer unsearched may have been searched after the caller read the bit.
        return unsearchedWrites.containsKey(memoryRows, key.getData(), key.getSize())
                || readFileBits(file, rowIndex, rowIndex, rowIndex + 1)[0] == 0;
    }

    private long[] readFileBits(BaseFile file, int baseRow, int startRow, int endRow) {
        if (SafetyRule.READ_RESOLVES_PAGE_FIRST.isEnforced()) {
            resolver.resolveRows(file, startRow, endRow, lastSequence);
        }
        return copyVisibleBits(file, baseRow, startRow, endRow);
    }

    private synchronized long[] copyVisibleBits(Segment segment, int baseRow, int startRow, int endRow) {
        int firstWord = startRow >>> 6;
        long[] words = Arrays.copyOfRange(segment.visibleBits, firstWord, Math.ceilDiv(endRow, Long.SIZE));
        updateOverlay();
        overlay.addBits(segment.firstLocation + (firstWord << 6), words);
        words[0] &= -1L << startRow;
        words[words.length - 1] &= -1L >>> -endRow;
        if (baseRow == firstWord << 6) {
            return words;
        }
        int shift = baseRow & 63;
        int wordOffset = (baseRow >>> 6) - firstWord;
        long[] bits = new long[Math.ceilDiv(endRow - baseRow, Long.SIZE)];
        for (int index = (startRow - baseRow) >>> 6; index < bits.length; index++) {
            int wordIndex = index + wordOffset;
            long lowWord = wordIndex < 0 ? 0 : words[wordIndex];
            long highWord = wordIndex + 1 < words.length ? words[wordIndex + 1] : 0;
            bits[index] = lowWord >>> shift | highWord << 1 << (63 - shift);
        }
        return bits;
    }

    /** Returns the visible row that has {@code key}. */
    @Nullable
    public RowReference findVisibleRow(byte[] key) {
        long hash = Keys.computeHash(key, 0, key.length);
        long sequence = memoryRows.hashIndex.findSequence(memoryRows, hash, key, 0, key.length);
        if (sequence == KeyHashIndex.UNKNOWN) {
            // The key followed by a zero byte is the least byte string above it.
            MemoryKeyCursor cursor = new MemoryKeyCursor(this, new KeyBounds(key, Arrays.copyOf(key, key.length + 1)));
            sequence = cursor.advanceRow() ? cursor.getSequence() : Segment.NO_LOCATION;
        }
        if (sequence != Segment.NO_LOCATION && isMemoryRowVisible(sequence)) {
            return memoryRows.getRow(sequence);
        }
        return findVisibleFileRow(key);
    }

    private @Nullable RowReference findVisibleFileRow(byte[] key) {
        int[] runPages = new int[fileSet.runs.size()];
        boolean areIndexesLocal = true;
        for (int runIndex = 0; runIndex < runPages.length; runIndex++) {
            SortedRun run = fileSet.runs.get(runIndex);
            runPages[runIndex] = run.findPage(key, 0, key.length);
            areIndexesLocal &=
                    runPages[runIndex] < 0 || run.getFile(runPages[runIndex]).isKeyIndexLocal();
        }
        if (areIndexesLocal) {
            return searchPages(key, runPages);
        }
        COLD_LOOKUP_LIMIT.admitQuery();
        try {
            for (int runIndex = 0; runIndex < runPages.length; runIndex++) {
                SortedRun run = fileSet.runs.get(runIndex);
                if (runPages[runIndex] >= 0) {
                    run.getFile(runPages[runIndex]).prefetchKeyPage(run.getPageIndex(runPages[runIndex]));
                }
            }
            return searchPages(key, runPages);
        } finally {
            COLD_LOOKUP_LIMIT.releasePermit();
        }
    }

    private @Nullable RowReference searchPages(byte[] key, int[] runPages) {
        KeyIndexCursor cursor = new KeyIndexCursor();
        long hash = KeyBloomFilter.hashKey(key, 0, key.length);
        for (int runIndex = 0; runIndex < runPages.length; runIndex++) {
            if (runPages[runIndex] < 0) {
                continue;
            }
            BaseFile file = fileSet.runs.get(runIndex).getFile(runPages[runIndex]);
            int pageIndex = fileSet.runs.get(runIndex).getPageIndex(runPages[runIndex]);
            int rowIndex = cursor.mightContain(file, pageIndex, hash)
                    ? cursor.findRow(file, pageIndex, key, 0, key.length)
                    : -1;
            if (rowIndex >= 0 && isVisible(file, rowIndex)) {
                return new RowReference(file, rowIndex);
            }
        }
        return null;
    }

    public boolean isMemoryRowVisible(long sequence) {
        return isVisible(memoryRows.getChunk(sequence), MemoryChunk.getRowIndex(sequence));
    }

    /** Covers every cleared bit that this thread has read so far. */
    private void updateOverlay() {
        VarHandle.loadLoadFence();
        for (ChangeLogEntry change = changeLogPosition.next; change != null; change = change.end.next) {
            for (int index = 0; index < change.hiddenLocations.length; index++) {
                long location = change.hiddenLocations[index];
                // An entry that follows the snapshot may hold earlier writes: deferred ones, or the first slots of a
                // batch.
                if ((location > lastSequence ? BaseFile.isFileLocation(location) : location != Segment.NO_LOCATION)
                        && change.getSequence.applyAsLong(index) > lastSequence) {
                    overlay.setBit(location);
                    if (location < memoryRows.clusteredSequence) {
                        overlay.setBit(memoryRows.getClusteredLocation(location));
                    }
                }
            }
            changeLogPosition = change.end;
        }
    }

    /** Releases the change log entries that the snapshot has not yet read, and returns the heap size of its overlay. */
    synchronized long applyChangeLog() {
        updateOverlay();
        return overlay.getMemoryBytes();
    }

    /** Calls {@code handler}, which must cause {@link #close} without blocking, if the node needs the snapshot's memory. */
    public void setRevocationHandler(Consumer<MergepoolException> handler) {
        var _ = revocation.thenAccept(handler);
    }

    void revokeSnapshot(MergepoolException error) {
        revocation.complete(error);
    }

    boolean isClosed() {
        return isClosed.get();
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            pins.releaseFileSet(fileSet);
        }
    }
}
