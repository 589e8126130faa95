package io.mergepool.storage.memtable;

import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.KeyCursor;
import io.mergepool.storage.visibility.RowReference;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's un-compacted rows after one publication or install. Immutable, except that the visibility bitmaps of the
 * chunks and the hash index always show the latest state. Only the latest version may be appended to, by one thread.
 *
 * <p>Key order comes from a few sorted runs, which hold at least the visible rows below {@link #unsortedSequence}. A
 * reader sorts the remaining rows itself. Below {@link #clusteredSequence}, the values are in key order too.
 */
public final class Memtable {
    /** A smaller value shortens range scans and sorts each row more often. */
    private static final int MAX_UNSORTED_ROW_COUNT = 512;

    /** A larger value sorts each row less often, and leaves more runs for a range scan to search. */
    private static final int MERGED_RUN_COUNT = 4;

    /** The rows {@code [startRow, endRow)} of a chunk. */
    public record ChunkSlice(MemoryChunk chunk, int startRow, int endRow) {}

    /** The published rows that no installed merge covers. */
    public final SequenceRanges sequences;
    /** The highest published sequence. The chunks may hold later rows. */
    public final long lastSequence;
    /** The number of installs that removed rows. */
    final long removalCount;

    public final KeyHashIndex hashIndex;
    /** The runs of the rows below clusteredSequence, in sequence order. */
    public final List<ClusteredRun> clusteredRuns;

    /** The chunks below this multiple of their capacity are clustered. */
    public final long clusteredSequence;

    /** The runs of the other rows, in sequence order. */
    public final List<MemoryRun> runs;

    public final long unsortedSequence;

    /** Covers the rows that {@link #dropPartitions} has hidden. They count as tombstones without a version. */
    public final @Nullable DroppedPartitions droppedPartitions;

    public final TableSchema schema;
    /** Element {@code i} is null or has the number {@code firstChunkNumber + i}. Later versions add elements. */
    private final @Nullable MemoryChunk[] chunks;

    private final long firstChunkNumber;

    /** Creates a version without rows. */
    public Memtable(TableSchema schema) {
        this.schema = schema;
        this.droppedPartitions = null;
        this.sequences = SequenceRanges.EMPTY;
        this.lastSequence = Segment.NO_LOCATION;
        this.removalCount = 0;
        this.hashIndex = new KeyHashIndex();
        this.clusteredRuns = List.of();
        this.clusteredSequence = 0;
        this.runs = List.of();
        this.unsortedSequence = 0;
        this.chunks = new MemoryChunk[0];
        this.firstChunkNumber = 0;
    }

    private Memtable(Memtable later, long lastSequence) {
        this.sequences = later.sequences.intersectRange(0, lastSequence + 1);
        this.lastSequence = lastSequence;
        this.schema = later.schema;
        this.droppedPartitions = later.droppedPartitions;
        this.removalCount = later.removalCount;
        this.hashIndex = later.hashIndex;
        this.clusteredRuns = later.clusteredRuns;
        this.clusteredSequence = later.clusteredSequence;
        this.runs = later.runs;
        this.unsortedSequence = later.unsortedSequence;
        this.chunks = later.chunks;
        this.firstChunkNumber = later.firstChunkNumber;
    }

    private Memtable(
            Memtable previous,
            SequenceRanges sequences,
            long removalCount,
            @Nullable MemoryChunk[] chunks,
            List<MemoryRun> runs,
            long unsortedSequence) {
        this(
                previous,
                sequences,
                removalCount,
                chunks,
                previous.clusteredRuns,
                runs,
                unsortedSequence,
                previous.droppedPartitions,
                previous.schema);
    }

    private Memtable(
            Memtable previous,
            SequenceRanges sequences,
            long removalCount,
            @Nullable MemoryChunk[] chunks,
            List<ClusteredRun> clusteredRuns,
            List<MemoryRun> runs,
            long unsortedSequence,
            @Nullable DroppedPartitions droppedPartitions,
            TableSchema schema) {
        this.droppedPartitions = droppedPartitions;
        boolean isEmpty = sequences.getRangeCount() == 0;
        this.schema = schema;
        this.sequences = sequences;
        this.lastSequence =
                Math.max(previous.lastSequence, isEmpty ? -1 : sequences.getEnd(sequences.getRangeCount() - 1) - 1);
        this.removalCount = removalCount;
        this.hashIndex = previous.hashIndex;
        this.clusteredRuns = clusteredRuns;
        this.clusteredSequence =
                clusteredRuns.isEmpty() ? 0 : clusteredRuns.getLast().index().endSequence;
        this.runs = runs;
        this.unsortedSequence = unsortedSequence;
        this.chunks = chunks;
        this.firstChunkNumber = isEmpty ? 0 : sequences.getStart(0) >>> MemoryChunk.ROW_BITS;
    }

    private int getChunkIndex(long sequence) {
        return Math.toIntExact((sequence >>> MemoryChunk.ROW_BITS) - firstChunkNumber);
    }

    public MemoryChunk getChunk(long sequence) {
        return Objects.requireNonNull(chunks[getChunkIndex(sequence)]);
    }

    public RowReference getRow(long sequence) {
        return new RowReference(getChunk(sequence), MemoryChunk.getRowIndex(sequence));
    }

    /** Returns the location of the copy of a row below clusteredSequence, which was visible when it was clustered. */
    public long getClusteredLocation(long sequence) {
        return getChunk(sequence).getClusteredLocation(MemoryChunk.getRowIndex(sequence));
    }

    /** Returns {@code locations}, or a copy in which those of clustered rows are replaced with their clustered ones. */
    public long[] toClusteredLocations(long[] locations) {
        return clusteredSequence == 0
                ? locations
                : Arrays.stream(locations)
                        .map(location -> location >= 0 && location < clusteredSequence
                                ? getClusteredLocation(location)
                                : location)
                        .toArray();
    }

    /** Makes the key of a row the current key of {@code cursor}. */
    public void readKey(long sequence, KeyCursor cursor) {
        MemoryChunk chunk = getChunk(sequence);
        int rowIndex = MemoryChunk.getRowIndex(sequence);
        cursor.setKey(chunk.keyData, chunk.getKeyStart(rowIndex), chunk.getKeyStart(rowIndex + 1));
    }

    /** Returns the keys of {@code rowSequences}, in their order. */
    public BytesVector copyKeys(long[] rowSequences) {
        int[] offsets = new int[rowSequences.length + 1];
        for (int index = 0; index < rowSequences.length; index++) {
            offsets[index + 1] = Math.addExact(offsets[index], getKeyLength(rowSequences[index]));
        }
        byte[] data = new byte[Math.addExact(offsets[rowSequences.length], ByteOutput.PADDING_BYTES)];
        for (int start = 0; start < rowSequences.length; start += Prefetcher.BATCH_SIZE) {
            int end = Math.min(rowSequences.length, start + Prefetcher.BATCH_SIZE);
            prefetchRows(rowSequences, start, end);
            for (int index = start; index < end; index++) {
                MemoryChunk chunk = getChunk(rowSequences[index]);
                int keyStart = chunk.getKeyStart(MemoryChunk.getRowIndex(rowSequences[index]));
                System.arraycopy(chunk.keyData, keyStart, data, offsets[index], offsets[index + 1] - offsets[index]);
            }
        }
        return new BytesVector(data, offsets, null, null);
    }

    /** Returns the shortest prefix of {@code rowSequences} whose keys have at least {@code targetBytes}, or all of them. */
    public long[] limitKeyBytes(long[] rowSequences, int targetBytes) {
        int count = 0;
        for (long sizeBytes = 0; count < rowSequences.length && sizeBytes < targetBytes; count++) {
            sizeBytes += getKeyLength(rowSequences[count]);
        }
        return count == rowSequences.length ? rowSequences : Arrays.copyOf(rowSequences, count);
    }

    private int getKeyLength(long sequence) {
        MemoryChunk chunk = getChunk(sequence);
        int rowIndex = MemoryChunk.getRowIndex(sequence);
        return chunk.getKeyStart(rowIndex + 1) - chunk.getKeyStart(rowIndex);
    }

    /** Compares the key of a row with {@code key[start, end)}. */
    public int compareKey(long sequence, byte[] key, int start, int end) {
        MemoryChunk chunk = getChunk(sequence);
        int rowIndex = MemoryChunk.getRowIndex(sequence);
        return Keys.compare(
                chunk.keyData, chunk.getKeyStart(rowIndex), chunk.getKeyStart(rowIndex + 1), key, start, end);
    }

    /** Reads the keys and the visibility of {@code rowSequences[start, end)}, so that the cache misses overlap. */
    void prefetchRows(long[] rowSequences, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            MemoryChunk chunk = getChunk(rowSequences[index]);
            int rowIndex = MemoryChunk.getRowIndex(rowSequences[index]);
            byte[] keyData = chunk.keyData;
            sum += keyData[chunk.getKeyStart(rowIndex)]
                    + keyData[chunk.getKeyStart(rowIndex + 1) - 1]
                    + chunk.visibleBits[rowIndex >>> 6];
        }
        Keys.keepLoads(sum);
    }

    boolean hasRowWithKey(long sequence, byte[] key, int start, int end) {
        return sequences.containsSequence(sequence) && compareKey(sequence, key, start, end) == 0;
    }

    /** Returns the version that also has {@code rows}. They are visible, except for tombstones, and not yet indexed. */
    public Memtable appendRows(RowBatch rows, BytesVector keys, long firstSequence) {
        long endSequence = firstSequence + rows.rowCount();
        SequenceRanges newSequences = sequences.appendRange(firstSequence, endSequence);
        int chunkCount = Math.toIntExact(
                ((endSequence - 1) >>> MemoryChunk.ROW_BITS) - (newSequences.getStart(0) >>> MemoryChunk.ROW_BITS) + 1);
        Memtable appended = new Memtable(
                this,
                newSequences,
                removalCount,
                chunkCount <= chunks.length ? chunks : Arrays.copyOf(chunks, chunkCount + chunkCount / 2 + 16),
                runs,
                sequences.intersectRange(unsortedSequence, firstSequence).getRangeCount() == 0
                        ? firstSequence
                        : unsortedSequence);
        MemoryChunk chunk =
                sequences.getRangeCount() == 0 ? null : getChunk(sequences.getEnd(sequences.getRangeCount() - 1) - 1);
        for (long sequence = firstSequence; sequence < endSequence; ) {
            int firstRow = MemoryChunk.getRowIndex(sequence);
            if (chunk == null || chunk.firstLocation != sequence - firstRow) {
                MemoryChunk previous = chunk;
                chunk = new MemoryChunk(sequence, schema, previous);
                if (previous != null) {
                    previous.sealColumns();
                }
                appended.chunks[appended.getChunkIndex(sequence)] = chunk;
            }
            int count = (int) Math.min(endSequence - sequence, MemoryChunk.ROW_CAPACITY - firstRow);
            chunk.appendRows(rows, keys, (int) (sequence - firstSequence), firstRow, count);
            sequence += count;
        }
        return appended;
    }

    /** Returns the version that ends with the row {@code newLastSequence}, which must be unsorted. */
    public Memtable removeRowsAfter(long newLastSequence) {
        return new Memtable(this, newLastSequence);
    }

    /**
     * Returns a version with few unsorted rows. Whenever {@link #MERGED_RUN_COUNT} runs of similar size end the list,
     * they are sorted again as one, up to {@link MemoryRun#MAX_SEQUENCE_COUNT}.
     */
    public Memtable sortNewRows() {
        if (lastSequence + 1 - unsortedSequence < MAX_UNSORTED_ROW_COUNT) {
            return this;
        }
        List<MemoryRun> newRuns = new ArrayList<>(runs);
        for (long end = unsortedSequence; end <= lastSequence; ) {
            long start = sequences.intersectRange(end, lastSequence + 1).getStart(0);
            end = Math.min(lastSequence + 1, start + MemoryRun.MAX_SEQUENCE_COUNT);
            long rowCount = end - start;
            while (endsWithSimilarRuns(newRuns, rowCount, end)) {
                for (int count = 1; count < MERGED_RUN_COUNT; count++) {
                    rowCount += newRuns.getLast().getRowCount();
                    start = Math.max(clusteredSequence, newRuns.removeLast().startSequence);
                }
            }
            newRuns.add(MemoryRun.sortRows(this, start, end, (chunk, wordIndex) -> chunk.visibleBits[wordIndex]));
        }
        return new Memtable(this, sequences, removalCount, chunks, newRuns, lastSequence + 1);
    }

    /** Returns whether a new run of {@code rowCount} rows below {@code endSequence} should include the last runs. */
    private static boolean endsWithSimilarRuns(List<MemoryRun> runs, long rowCount, long endSequence) {
        int firstIndex = runs.size() - (MERGED_RUN_COUNT - 1);
        return firstIndex >= 0
                && endSequence - runs.get(firstIndex).startSequence <= MemoryRun.MAX_SEQUENCE_COUNT
                && runs.get(firstIndex).getRowCount() < 2 * rowCount;
    }

    /** Returns new runs of all the rows that {@code selector} selects. */
    public List<MemoryRun> sortRows(MemoryRun.RowSelector selector) {
        List<MemoryRun> newRuns = new ArrayList<>();
        for (int rangeIndex = 0; rangeIndex < sequences.getRangeCount(); rangeIndex++) {
            long end = sequences.getEnd(rangeIndex);
            for (long start = sequences.getStart(rangeIndex); start < end; start += MemoryRun.MAX_SEQUENCE_COUNT) {
                newRuns.add(
                        MemoryRun.sortRows(this, start, Math.min(end, start + MemoryRun.MAX_SEQUENCE_COUNT), selector));
            }
        }
        return newRuns;
    }

    /** Returns the version that has only {@code remainingSequences}. It reads the rows of partly removed runs only. */
    public Memtable retainRows(SequenceRanges remainingSequences) {
        int rangeCount = remainingSequences.getRangeCount();
        int chunkCount = rangeCount == 0
                ? 0
                : getChunkIndex(remainingSequences.getEnd(rangeCount - 1) - 1)
                        - getChunkIndex(remainingSequences.getStart(0))
                        + 1;
        Memtable retained = new Memtable(
                this,
                remainingSequences,
                removalCount + 1,
                new MemoryChunk[chunkCount],
                retainClusteredRuns(clusteredRuns, remainingSequences),
                retainRuns(remainingSequences),
                unsortedSequence,
                droppedPartitions,
                schema);
        listChunks(remainingSequences)
                .forEach(chunk -> retained.chunks[retained.getChunkIndex(chunk.firstLocation)] = chunk.retainRows(
                        schema,
                        remainingSequences.intersectRange(
                                chunk.firstLocation, chunk.firstLocation + MemoryChunk.ROW_CAPACITY)));
        return retained;
    }

    private static List<ClusteredRun> retainClusteredRuns(List<ClusteredRun> runs, SequenceRanges sequences) {
        return runs.stream()
                .map(run -> run.retainRows(sequences))
                .filter(run -> run.sequenceCount() > 0)
                .toList();
    }

    /**
     * Returns the version in which {@code run}, the result of {@code job} on this or an earlier version, replaces the
     * runs and chunks of its range. This must be the latest version, and no write may be published meanwhile.
     */
    public Memtable replaceRuns(ClusteringJob job, ClusteredRun run) {
        @Nullable MemoryChunk[] newChunks = chunks.clone();
        listChunks(sequences.intersectRange(job.startSequence, job.endSequence))
                .forEach(chunk -> newChunks[getChunkIndex(chunk.firstLocation)] = job.replaceChunk(chunk, run.rows()));
        List<ClusteredRun> newClusteredRuns = new ArrayList<>(clusteredRuns);
        newClusteredRuns.removeIf(other ->
                other.index().startSequence >= job.startSequence && other.index().endSequence <= job.endSequence);
        newClusteredRuns.add(run);
        newClusteredRuns.sort(Comparator.comparingLong(other -> other.index().startSequence));
        return new Memtable(
                this,
                sequences,
                removalCount,
                newChunks,
                retainClusteredRuns(newClusteredRuns, sequences),
                retainRuns(sequences.intersectRange(job.endSequence, Long.MAX_VALUE)),
                unsortedSequence,
                droppedPartitions,
                schema);
    }

    /**
     * Returns a version in which the rows of {@code range} are hidden. It shares the values but not
     * the bitmaps, so the snapshots of this version keep their rows. This must be the latest version, and stay so.
     *
     * @param dropped the partition tombstones of the rows' delta files
     */
    public Memtable dropPartitions(PartitionRange range, @Nullable DroppedPartitions dropped) {
        Memtable copy = createCopy(schema, dropped);
        new PartitionDeleter(copy, range).deleteRows();
        return copy;
    }

    /** Like {@link #dropPartitions}, but hides no row. The columns that {@code newSchema} adds are NULL. */
    public Memtable createCopy(TableSchema newSchema) {
        return createCopy(newSchema, droppedPartitions);
    }

    private Memtable createCopy(TableSchema newSchema, @Nullable DroppedPartitions dropped) {
        List<ColumnType> types = newSchema.getColumnTypes();
        Map<ClusteredRows, ClusteredRows> copies = new IdentityHashMap<>();
        List<ClusteredRun> copiedRuns = new ArrayList<>();
        for (ClusteredRun run : clusteredRuns) {
            ClusteredRows rows = new ClusteredRows(run.rows(), newSchema);
            copies.put(run.rows(), rows);
            copiedRuns.add(new ClusteredRun(run.index(), rows, run.sequenceCount(), run.retainedBits()));
        }
        @Nullable MemoryChunk[] copiedChunks = new MemoryChunk[chunks.length];
        listChunks()
                .forEach(chunk -> copiedChunks[getChunkIndex(chunk.firstLocation)] =
                        new MemoryChunk(chunk, types, rows -> Objects.requireNonNull(copies.get(rows))));
        return new Memtable(
                this, sequences, removalCount, copiedChunks, copiedRuns, runs, unsortedSequence, dropped, newSchema);
    }

    private List<MemoryRun> retainRuns(SequenceRanges remainingSequences) {
        return runs.stream()
                .map(run -> run.retainRows(remainingSequences))
                .filter(run -> run.getRowCount() > 0)
                .toList();
    }

    /** Returns the clustered and the other runs, in a new list. */
    public List<MemoryRun> listAllRuns() {
        List<MemoryRun> allRuns = new ArrayList<>(runs);
        clusteredRuns.forEach(run -> allRuns.add(run.index()));
        return allRuns;
    }

    List<ChunkSlice> getSlices(long startSequence, long endSequence) {
        return getSlices(sequences.intersectRange(startSequence, endSequence));
    }

    public SequenceRanges getUnclusteredSequences() {
        return sequences.intersectRange(clusteredSequence, Long.MAX_VALUE);
    }

    public List<ChunkSlice> getSlices() {
        return getSlices(sequences);
    }

    /** Returns the rows of {@code subset}, in sequence order. */
    public List<ChunkSlice> getSlices(SequenceRanges subset) {
        List<ChunkSlice> slices = new ArrayList<>();
        for (int rangeIndex = 0; rangeIndex < subset.getRangeCount(); rangeIndex++) {
            long end = subset.getEnd(rangeIndex);
            for (long start = subset.getStart(rangeIndex); start < end; ) {
                int startRow = MemoryChunk.getRowIndex(start);
                int count = (int) Math.min(end - start, MemoryChunk.ROW_CAPACITY - startRow);
                slices.add(new ChunkSlice(getChunk(start), startRow, startRow + count));
                start += count;
            }
        }
        return slices;
    }

    public Stream<MemoryChunk> listChunks() {
        return listChunks(sequences);
    }

    Stream<MemoryChunk> listChunks(SequenceRanges subset) {
        return getSlices(subset).stream().map(ChunkSlice::chunk).distinct();
    }

    /** Thread-safe, and approximate while rows are appended. */
    public MemtableSize measureSize() {
        long[] usedBytes = {hashIndex.getMemoryBytes()};
        visitParts((_, sizeBytes) -> usedBytes[0] += sizeBytes);
        return new MemtableSize(
                usedBytes[0],
                sequences.containsSequence(lastSequence)
                        ? getChunk(lastSequence).getGrowthBytes()
                        : 0);
    }

    /** Passes each chunk and run that this version keeps alive to {@code visitor}, with its heap size. */
    public void visitParts(ObjLongConsumer<Object> visitor) {
        for (MemoryChunk chunk : chunks) {
            if (chunk != null) {
                visitor.accept(chunk, chunk.getMemoryBytes());
            }
        }
        clusteredRuns.forEach(run -> visitor.accept(run.rows(), run.rows().memoryBytes));
        listAllRuns().forEach(run -> visitor.accept(run, (long) run.getRowCount() * MemoryRun.BYTES_PER_ROW));
    }

    /** Returns the heap size of the chunks and runs that {@code earlierVersions} keep alive and this version does not. */
    public long measureRemovedBytes(List<Memtable> earlierVersions) {
        IdentityHashMap<Object, Long> bytesByPart = new IdentityHashMap<>();
        Memtable visited = this;
        for (Memtable version : earlierVersions.reversed()) {
            if (!visited.extendsVersion(version) || version.lastSequence > visited.lastSequence) {
                version.visitParts(bytesByPart::put);
                visited = version;
            }
        }
        if (!bytesByPart.isEmpty()) {
            visitParts((part, _) -> bytesByPart.remove(part));
        }
        return bytesByPart.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns whether rows were only appended since {@code earlier}, which then holds no chunk of its own. */
    @SuppressWarnings("ReferenceEquality")
    private boolean extendsVersion(Memtable earlier) {
        return hashIndex == earlier.hashIndex
                && removalCount == earlier.removalCount
                && clusteredRuns == earlier.clusteredRuns;
    }

    /** Returns the approximate fraction of the unclustered rows whose keys are within {@code bounds}. */
    public double estimateFraction(KeyBounds bounds) {
        long matchingCount = 0;
        long sortedCount = 0;
        for (MemoryRun run : runs) {
            matchingCount += run.findEndIndex(this, bounds.end()) - run.findLowerBound(this, bounds.start());
            sortedCount += run.getRowCount();
        }
        return sortedCount == 0 ? 1 : (double) matchingCount / sortedCount;
    }
}
