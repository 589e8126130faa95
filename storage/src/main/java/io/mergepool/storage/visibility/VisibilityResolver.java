package io.mergepool.storage.visibility;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.cache.ConcurrencyLimit;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.index.KeyResolver.SkippedSearch;
import io.mergepool.storage.memtable.Memtable;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clears the visibility bits of one shard, and keeps the change log from which snapshots restore them. Thread-safe.
 *
 * <p>Neither opening a shard nor a write waits for a key index that is not on the local disk. They leave the pages
 * concerned <em>unresolved</em>, and whoever reads the bits of such a page resolves it first. No lock is held meanwhile,
 * so two threads may resolve the same page. A short read instead checks only its own rows; see {@link #recoverRows}.
 */
public final class VisibilityResolver {
    /** A reader of many pages requests the key index of this many ahead. */
    private static final int READAHEAD_PAGE_COUNT = 32;

    /** A read of this many rows is probably followed by one of the next page. */
    private static final int MIN_SEQUENTIAL_ROW_COUNT = 1024;

    // A page may have millions of deferred writes. A thread copies the sequences and keys of only this many at a time.
    private static final int MAX_SLICE_WRITE_COUNT = 4096;
    private static final int MAX_SLICE_KEY_BYTES = 256 << 10;

    private static final int PAGES_PER_PERMIT = 64;
    private static final ConcurrencyLimit WHOLE_FILE_LIMIT = new ConcurrencyLimit(0.75);

    /** The pages of one permit. */
    private record PageGroup(BaseFile file, int firstPage) {}

    /** Those that a thread is resolving. Other threads continue with the next ones. */
    private final Set<PageGroup> activeGroups = ConcurrentHashMap.newKeySet();

    /** The end of the change log. */
    private SnapshotStart snapshotStart;

    private int unresolvedPageCount;
    private int unrecoveredPageCount;

    /** Has the rows of all deferred writes: an install resolves every page before it removes rows. */
    private @Nullable Memtable memtable;

    private @Nullable VisibilityRecovery recovery;

    public VisibilityResolver(SnapshotStart snapshotStart) {
        this.snapshotStart = snapshotStart;
    }

    /** Like {@link #hideRows}, for a new batch. Returns the start of the snapshots that end with it. */
    public synchronized SnapshotStart publishChange(ChangeLogEntry change, @Nullable RowReference[] rows) {
        snapshotStart = new SnapshotStart(snapshotStart.position);
        hideRows(change, rows);
        return snapshotStart;
    }

    /** Appends {@code change} to the change log and hides its {@code rows}. */
    synchronized void hideRows(ChangeLogEntry change, @Nullable RowReference[] rows) {
        change.end.byteOffset = snapshotStart.position.byteOffset + change.getMemoryBytes();
        snapshotStart.position.next = change;
        snapshotStart.position = change.end;
        // A reader that sees a cleared bit must also see the entry that restores it.
        VarHandle.storeStoreFence();
        for (RowReference row : rows) {
            if (row != null) {
                row.segment().hideRow(row.rowIndex());
            }
        }
    }

    /** Marks the pages that {@code newRecovery} has to visit. Call it before the first snapshot is taken. */
    public synchronized void deferRecovery(VisibilityRecovery newRecovery) {
        for (BaseFile file : newRecovery.listStaleFiles()) {
            recovery = newRecovery;
            for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                requireRecovery(file, pageIndex);
            }
        }
    }

    private synchronized void requireRecovery(BaseFile file, int pageIndex) {
        UnresolvedPages.Page page = getOrAddPage(file, pageIndex);
        setNeedsRecovery(page, page.failureCause == null);
    }

    private synchronized void setNeedsRecovery(UnresolvedPages.Page page, boolean needsRecovery) {
        unrecoveredPageCount += (needsRecovery ? 1 : 0) - (page.needsRecovery ? 1 : 0);
        page.needsRecovery = needsRecovery;
    }

    /**
     * Returns whether a page has not been compared with the shard's other files yet. A search of writes should wait for that, because it
     * would defer each write to such a page, which costs several times as much.
     */
    public synchronized boolean isRecovering() {
        return unrecoveredPageCount > 0;
    }

    public synchronized SnapshotStart getSnapshotStart() {
        return snapshotStart;
    }

    /** See {@link VisibilityState#copyState}. No other thread has {@code target} yet. */
    synchronized void copyBitmaps(
            VisibilityResolver target, FileSet fileSet, Map<BaseFile, BaseFile> originalsByCopy, Memtable rows) {
        Map<BaseFile, Long> coveredSequences = new HashMap<>();
        for (BaseFile file : fileSet.files) {
            BaseFile original = requireNonNull(originalsByCopy.get(file));
            file.copyVisibleBits(original);
            boolean hasNewTombstone =
                    !file.metadata.getDroppedPartitionsList().equals(original.metadata.getDroppedPartitionsList());
            boolean wasRecovered = true;
            for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                UnresolvedPages.Page page = original.unresolvedPages.findPage(pageIndex);
                if (page != null) {
                    wasRecovered &= !page.needsRecovery;
                    target.copyPage(file, pageIndex, page, rows);
                }
                if (hasNewTombstone) {
                    target.requireRecovery(file, pageIndex);
                }
            }
            Long coveredSequence = wasRecovered
                    ? Long.valueOf(Long.MAX_VALUE)
                    : requireNonNull(recovery).findCoveredSequence(original);
            if (coveredSequence != null) {
                coveredSequences.put(file, coveredSequence);
            }
        }
        if (target.unresolvedPageCount > 0) {
            target.memtable = rows;
            target.recovery = new VisibilityRecovery(fileSet, coveredSequences);
        }
    }

    private void copyPage(BaseFile file, int pageIndex, UnresolvedPages.Page original, Memtable rows) {
        if (original.failureCause != null) {
            getOrAddPage(file, pageIndex);
            abandonPage(file, pageIndex, original.failureCause);
            return;
        }
        if (original.needsRecovery) {
            requireRecovery(file, pageIndex);
        }
        for (int writeIndex = original.appliedWriteCount; writeIndex < original.writeCount; writeIndex++) {
            long sequence = original.getSequence(writeIndex, rows.lastSequence);
            if (rows.sequences.containsSequence(sequence)) {
                getOrAddPage(file, pageIndex).addWrite(sequence);
            }
        }
    }

    /** Records searches in sequence order. {@code sequences} has, by key index, those of their rows in {@code rows}. */
    synchronized void deferSearches(List<SkippedSearch> searches, long[] sequences, Memtable rows) {
        for (SkippedSearch search : searches) {
            UnresolvedPages.Page page = getOrAddPage(search.file(), search.pageIndex());
            if (page.failureCause == null) {
                page.addWrite(sequences[search.keyIndex()]);
            }
        }
        memtable = unresolvedPageCount == 0 ? null : rows;
    }

    private UnresolvedPages.Page getOrAddPage(BaseFile file, int pageIndex) {
        UnresolvedPages.Page page = file.unresolvedPages.findPage(pageIndex);
        if (page != null) {
            return page;
        }
        unresolvedPageCount++;
        return file.unresolvedPages.addPage(pageIndex);
    }

    /**
     * Makes the bitmaps of {@code files}, which the caller pins, reflect the writes up to lastSequence. Blocks.
     *
     * @param stepListener runs before each few pages, and may throw to stop
     */
    public void resolveFiles(List<BaseFile> files, long lastSequence, Runnable stepListener) {
        visitPages(files, lastSequence, stepListener, this::resolvePage);
    }

    /**
     * Like {@link #resolveFiles}, but a page whose resolution meets a damaged or missing file is given up. Its readers
     * then fail until the shard is opened again, and it no longer needs the memtable's rows or the other files.
     */
    public void resolveReadablePages(List<BaseFile> files, long lastSequence) {
        visitPages(files, lastSequence, () -> {}, (file, pageIndex) -> {
            try {
                resolvePage(file, pageIndex);
            } catch (MergepoolException error) {
                if (error.getCode() != ErrorCode.CORRUPT_DATA && error.getCode() != ErrorCode.NOT_FOUND) {
                    throw error;
                }
                abandonPage(file, pageIndex, String.valueOf(error.getMessage()));
            }
        });
    }

    /** Takes a permit for a few pages at a time, so that one shard's large files do not keep the other shards waiting. */
    private void visitPages(
            List<BaseFile> files, long lastSequence, Runnable stepListener, ObjIntConsumer<BaseFile> visitor) {
        // The cache downloads the indexes in the same order.
        List<BaseFile> unresolvedFiles = files.stream()
                .filter(file -> !file.unresolvedPages.isEmpty())
                .sorted(Comparator.comparingLong(file -> file.metadata.getSizeBytes()))
                .toList();
        List<PageGroup> skippedGroups = new ArrayList<>();
        for (BaseFile file : unresolvedFiles) {
            for (int firstPage = 0; firstPage < file.reader.getPageCount(); firstPage += PAGES_PER_PERMIT) {
                PageGroup group = new PageGroup(file, firstPage);
                if (!activeGroups.add(group)) {
                    skippedGroups.add(group);
                    continue;
                }
                try {
                    visitGroup(group, lastSequence, stepListener, visitor);
                } finally {
                    activeGroups.remove(group);
                }
            }
        }
        skippedGroups.forEach(group -> visitGroup(group, lastSequence, stepListener, visitor));
    }

    private void visitGroup(
            PageGroup group, long lastSequence, Runnable stepListener, ObjIntConsumer<BaseFile> visitor) {
        int endPage = Math.min(group.file.reader.getPageCount(), group.firstPage + PAGES_PER_PERMIT);
        if (IntStream.range(group.firstPage, endPage).noneMatch(group.file.unresolvedPages::containsPage)) {
            return;
        }
        WHOLE_FILE_LIMIT.acquirePermit();
        try {
            stepListener.run();
            visitPages(group.file, group.firstPage, endPage, READAHEAD_PAGE_COUNT, lastSequence, visitor);
        } finally {
            WHOLE_FILE_LIMIT.releasePermit();
        }
    }

    /**
     * Hides those of the rows [startRow, endRow) that were dead when the shard was opened. Their pages stay unresolved, so the caller must
     * also compare the rows with the memtable. Blocks.
     */
    public void recoverRows(BaseFile file, int startRow, int endRow) {
        for (int firstRow = startRow, nextRow; firstRow < endRow; firstRow = nextRow) {
            int pageIndex = file.reader.findPageOfRow(firstRow);
            nextRow = Math.min(endRow, file.reader.getPageStartRow(pageIndex + 1));
            UnresolvedPages.Page page = file.unresolvedPages.findPage(pageIndex);
            VisibilityRecovery pageRecovery = page == null ? null : findRecovery(page);
            if (pageRecovery != null) {
                hideRecoveredRows(file, pageIndex, pageRecovery.findDeadRows(file, pageIndex, firstRow, nextRow));
            }
        }
    }

    /** Returns null if {@code page} needs no recovery, and fails if it was given up. */
    private synchronized @Nullable VisibilityRecovery findRecovery(UnresolvedPages.Page page) {
        if (page.failureCause != null) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    page.failureCause + ". After restoring the file, restart or drain the shard's owner");
        }
        return page.needsRecovery ? recovery : null;
    }

    /** Like {@link #resolveFiles}, for the rows [startRow, endRow) of one file. */
    public void resolveRows(BaseFile file, int startRow, int endRow, long lastSequence) {
        if (!file.unresolvedPages.isEmpty()) {
            visitPages(
                    file,
                    file.reader.findPageOfRow(startRow),
                    file.reader.findPageOfRow(endRow - 1) + 1,
                    endRow - startRow < MIN_SEQUENTIAL_ROW_COUNT ? 0 : READAHEAD_PAGE_COUNT,
                    lastSequence,
                    this::resolvePage);
        }
    }

    private void visitPages(
            BaseFile file,
            int firstPage,
            int endPage,
            int readaheadPageCount,
            long lastSequence,
            ObjIntConsumer<BaseFile> visitor) {
        int requestedEndPage = firstPage;
        for (int pageIndex = firstPage; pageIndex < endPage; pageIndex++) {
            if (!needsResolution(file, pageIndex, lastSequence)) {
                continue;
            }
            int readaheadEndPage = Math.min(file.reader.getPageCount(), pageIndex + 1 + readaheadPageCount);
            IntStream.range(Math.max(pageIndex, requestedEndPage), readaheadEndPage)
                    .filter(nextPage -> needsResolution(file, nextPage, lastSequence))
                    .forEach(file::prefetchKeyPage);
            requestedEndPage = readaheadEndPage;
            visitor.accept(file, pageIndex);
        }
    }

    private synchronized boolean needsResolution(BaseFile file, int pageIndex, long lastSequence) {
        UnresolvedPages.Page page = file.unresolvedPages.findPage(pageIndex);
        return page != null
                && (page.failureCause != null
                        || page.needsRecovery
                        || page.getSequence(page.appliedWriteCount, requireNonNull(memtable).lastSequence)
                                <= lastSequence);
    }

    /** Applies the writes that the page has now. Concurrent callers skip the slices that another has finished. */
    private void resolvePage(BaseFile file, int pageIndex) {
        UnresolvedPages.Page page;
        int endWriteIndex;
        synchronized (this) {
            page = file.unresolvedPages.findPage(pageIndex);
            if (page == null) {
                return;
            }
            endWriteIndex = page.writeCount;
        }
        KeyIndexCursor cursor = new KeyIndexCursor();
        int appliedWriteCount;
        do {
            appliedWriteCount = resolveSlice(file, pageIndex, page, endWriteIndex, cursor);
        } while (appliedWriteCount < endWriteIndex);
    }

    /** Recovers {@code page}, applies its next few writes below {@code endWriteIndex}, and returns how many are applied. */
    private int resolveSlice(
            BaseFile file, int pageIndex, UnresolvedPages.Page page, int endWriteIndex, KeyIndexCursor cursor) {
        VisibilityRecovery pageRecovery;
        Memtable rows;
        long[] sequences;
        int startWriteIndex;
        synchronized (this) {
            pageRecovery = findRecovery(page);
            rows = memtable;
            startWriteIndex = page.appliedWriteCount;
            sequences = new long[Math.clamp((long) endWriteIndex - startWriteIndex, 0, MAX_SLICE_WRITE_COUNT)];
            Arrays.setAll(
                    sequences, index -> page.getSequence(startWriteIndex + index, requireNonNull(rows).lastSequence));
        }
        if (pageRecovery != null) {
            int startRow = file.reader.getPageStartRow(pageIndex);
            hideRecoveredRows(
                    file,
                    pageIndex,
                    pageRecovery.findDeadRows(file, pageIndex, startRow, startRow + file.getPageRowCount(pageIndex)));
        }
        int writeCount = startWriteIndex;
        if (sequences.length > 0) {
            long[] slice = requireNonNull(rows).limitKeyBytes(sequences, MAX_SLICE_KEY_BYTES);
            applyWrites(file, pageIndex, slice, rows.copyKeys(slice), cursor);
            writeCount += slice.length;
        }
        finishPage(file, pageIndex, page, writeCount);
        return writeCount;
    }

    /** These rows are dead in every snapshot, so the change log does not have them. */
    private synchronized void hideRecoveredRows(BaseFile file, int pageIndex, BitSet rowsInPage) {
        int startRow = file.reader.getPageStartRow(pageIndex);
        rowsInPage.stream().forEach(rowInPage -> file.hideRow(startRow + rowInPage));
    }

    private void applyWrites(BaseFile file, int pageIndex, long[] sequences, BytesVector keys, KeyIndexCursor cursor) {
        int[] rowIndexes = new int[sequences.length];
        Arrays.setAll(
                rowIndexes,
                index -> cursor.findRowWithFilter(
                        file, pageIndex, keys.data(), keys.getStart(index), keys.getEnd(index)));
        int startRow = file.reader.getPageStartRow(pageIndex);
        BitSet foundRows = new BitSet();
        @Nullable RowReference[] rows = new RowReference[sequences.length];
        long[] locations = new long[sequences.length];
        Arrays.fill(locations, Segment.NO_LOCATION);
        synchronized (this) {
            for (int index = 0; index < sequences.length; index++) {
                int rowIndex = rowIndexes[index];
                // Only the first write of a key supersedes the file's row.
                if (rowIndex >= 0 && file.isVisible(rowIndex) && !foundRows.get(rowIndex - startRow)) {
                    foundRows.set(rowIndex - startRow);
                    rows[index] = new RowReference(file, rowIndex);
                    locations[index] = file.firstLocation + rowIndex;
                }
            }
            if (!foundRows.isEmpty()) {
                hideRows(
                        new ChangeLogEntry(keys, locations, index -> sequences[index]).removeIneffectiveWrites(), rows);
            }
        }
    }

    private synchronized void finishPage(BaseFile file, int pageIndex, UnresolvedPages.Page page, int writeCount) {
        setNeedsRecovery(page, false);
        page.appliedWriteCount = Math.max(page.appliedWriteCount, writeCount);
        if (page.failureCause == null
                && page.appliedWriteCount == page.writeCount
                && file.unresolvedPages.removePage(pageIndex, page)) {
            countFinishedPage();
        }
    }

    private synchronized void abandonPage(BaseFile file, int pageIndex, String cause) {
        UnresolvedPages.Page page = file.unresolvedPages.findPage(pageIndex);
        if (page != null && page.failureCause == null) {
            page.failureCause = cause;
            setNeedsRecovery(page, false);
            countFinishedPage();
        }
    }

    private synchronized void countFinishedPage() {
        if (--unresolvedPageCount == 0) {
            memtable = null;
            recovery = null;
        }
    }
}
