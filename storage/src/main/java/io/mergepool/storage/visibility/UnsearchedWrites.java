package io.mergepool.storage.visibility;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.cache.NonBlockingReads;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyResolver;
import io.mergepool.storage.memtable.MemoryRun;
import io.mergepool.storage.memtable.Memtable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The published writes of a shard that may supersede a base file row, and whose keys have not been searched yet. They are
 * searched thousands at a time and in key order, so that they share index pages. Thread-safe.
 *
 * <p>They are newer than every row of the files that they are searched in. An install first searches those among its inputs,
 * and all of them if it removes a base file.
 */
public final class UnsearchedWrites {
    // One search covers at most this range of sequences and these bytes of keys, which bounds its memory.
    private static final int MAX_SEARCH_SEQUENCE_COUNT = 1 << 17;
    private static final int MAX_SEARCH_KEY_BYTES = 8 << 20;

    private static final long[] NO_SEQUENCES = new long[0];

    private final VisibilityResolver resolver;
    private final HiddenRowLog hiddenRowLog;

    /** Held during a search. The monitor of this object guards the fields below, and is held briefly. */
    private final Object searchLock = new Object();

    /** The writes are the {@code count} elements from startIndex on. A reader may use those without the monitor. */
    private long[] sequences = NO_SEQUENCES;

    private int startIndex;
    private int count;
    private @Nullable Memtable memtable;
    private List<SortedRun> runs = List.of();
    private volatile long minSequence = Long.MAX_VALUE;
    private int scanCount;

    public UnsearchedWrites(VisibilityResolver resolver, HiddenRowLog hiddenRowLog) {
        this.resolver = resolver;
        this.hiddenRowLog = hiddenRowLog;
    }

    /** Adds the rows of {@code rows} that have the ascending {@code newSequences[0, newCount)}. */
    public synchronized void addWrites(long[] newSequences, int newCount, Memtable rows, List<SortedRun> olderRuns) {
        if (newCount == 0 || olderRuns.isEmpty()) {
            return;
        }
        if (startIndex + count + newCount > sequences.length) {
            resizeArray(2 * count + newCount);
        }
        System.arraycopy(newSequences, 0, sequences, startIndex + count, newCount);
        count += newCount;
        memtable = rows;
        runs = olderRuns;
        minSequence = sequences[startIndex];
    }

    /** Releases the rows that an install has removed. {@code rows} has all unsearched writes. */
    public synchronized void replaceMemtable(Memtable rows) {
        memtable = count == 0 ? null : rows;
    }

    private void resizeArray(int length) {
        sequences = Arrays.copyOfRange(sequences, startIndex, startIndex + length);
        startIndex = 0;
    }

    public synchronized int getCount() {
        return count;
    }

    public synchronized void recordScan() {
        scanCount++;
    }

    /** Returns the number of scans since the last call. */
    public synchronized int takeScanCount() {
        int result = scanCount;
        scanCount = 0;
        return result;
    }

    /** Runs {@code task} while no search runs, and returns those of {@code ranges} that are unsearched at that time. */
    long[] listSequences(SequenceRanges ranges, Runnable task) {
        synchronized (searchLock) {
            task.run();
            synchronized (this) {
                return Arrays.stream(sequences, startIndex, startIndex + count)
                        .filter(ranges::containsSequence)
                        .toArray();
            }
        }
    }

    public boolean hasWriteUpTo(long lastSequence) {
        return minSequence <= lastSequence;
    }

    /** Returns whether an unsearched one of {@code rows} has the key {@code key[0, length)}. It compares every key. */
    public boolean containsKey(Memtable rows, byte[] key, int length) {
        LongStream candidates;
        synchronized (this) {
            candidates = Arrays.stream(sequences, startIndex, startIndex + count);
        }
        return candidates.anyMatch(
                sequence -> sequence <= rows.lastSequence && rows.compareKey(sequence, key, 0, length) == 0);
    }

    /** Hides the rows that the writes up to lastSequence supersede, or leaves their pages unresolved. */
    public void searchWrites(long lastSequence) {
        while (hasWriteUpTo(lastSequence)) {
            NonBlockingReads.checkMayBlock();
            synchronized (searchLock) {
                if (hasWriteUpTo(lastSequence)) {
                    searchOldestWrites();
                }
            }
        }
    }

    private void searchOldestWrites() {
        long[] oldestSequences;
        Memtable rows;
        List<SortedRun> searchedRuns;
        synchronized (this) {
            int index = Arrays.binarySearch(
                    sequences, startIndex, startIndex + count, minSequence + MAX_SEARCH_SEQUENCE_COUNT);
            oldestSequences = Arrays.copyOfRange(sequences, startIndex, index < 0 ? -index - 1 : index);
            rows = requireNonNull(memtable);
            searchedRuns = runs;
        }
        long[] selectedSequences = rows.limitKeyBytes(oldestSequences, MAX_SEARCH_KEY_BYTES);
        sortByKey(selectedSequences, rows);
        BytesVector keys = rows.copyKeys(selectedSequences);
        KeyResolver.Result result = KeyResolver.findLocalRows(searchedRuns, keys, selectedSequences.length);
        long[] locations = new long[selectedSequences.length];
        for (int index = 0; index < locations.length; index++) {
            RowReference row = result.rows()[index];
            locations[index] = row == null ? Segment.NO_LOCATION : row.getLocation();
            hiddenRowLog.replaceLocation(selectedSequences[index], locations[index]);
        }
        resolver.hideRows(
                new ChangeLogEntry(keys, locations, index -> selectedSequences[index]).removeIneffectiveWrites(),
                result.rows());
        List<KeyResolver.SkippedSearch> skippedSearches = result.skippedSearches();
        if (!skippedSearches.isEmpty()) {
            skippedSearches.sort(Comparator.comparingLong(search -> selectedSequences[search.keyIndex()]));
            hiddenRowLog.markIncomplete(
                    selectedSequences[skippedSearches.getLast().keyIndex()] + 1);
            resolver.deferSearches(skippedSearches, selectedSequences, rows);
        }
        removeOldestWrites(selectedSequences.length);
    }

    private static void sortByKey(long[] ascendingSequences, Memtable rows) {
        long startSequence = ascendingSequences[0];
        long endSequence = ascendingSequences[ascendingSequences.length - 1] + 1;
        long firstWord = startSequence / Long.SIZE;
        long[] bits = new long[(int) (endSequence / Long.SIZE - firstWord) + 1];
        for (long sequence : ascendingSequences) {
            bits[(int) (sequence / Long.SIZE - firstWord)] |= 1L << sequence;
        }
        MemoryRun run = MemoryRun.sortRows(
                rows,
                startSequence,
                endSequence,
                (chunk, wordIndex) -> bits[(int) (chunk.firstLocation / Long.SIZE + wordIndex - firstWord)]);
        Arrays.setAll(ascendingSequences, run::getSequence);
    }

    private synchronized void removeOldestWrites(int removedCount) {
        startIndex += removedCount;
        count -= removedCount;
        // A copy after each search would allocate gigabytes for a batch of millions of rows.
        if (count <= startIndex) {
            resizeArray(count);
        }
        if (count == 0) {
            memtable = null;
            runs = List.of();
        }
        minSequence = count == 0 ? Long.MAX_VALUE : sequences[startIndex];
    }
}
