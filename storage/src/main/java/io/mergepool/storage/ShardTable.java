package io.mergepool.storage;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.VisibilityCheckpoint;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FilePins;
import io.mergepool.storage.file.FilePrefetcher;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.memtable.ClusteredRun;
import io.mergepool.storage.memtable.ClusteringJob;
import io.mergepool.storage.memtable.ClusteringPolicy;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.PageLoader;
import io.mergepool.storage.visibility.ChangeLogEntry;
import io.mergepool.storage.visibility.DeltaRowSearch;
import io.mergepool.storage.visibility.PartitionVisibility;
import io.mergepool.storage.visibility.RowReference;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.SequenceRanges;
import io.mergepool.storage.visibility.SnapshotStart;
import io.mergepool.storage.visibility.VisibilityCheckpoints;
import io.mergepool.storage.visibility.VisibilityRecovery;
import io.mergepool.storage.visibility.VisibilityState;
import io.mergepool.storage.visibility.VisibilityVerifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The readable state of one shard: its base files, its un-compacted rows in memory, and which rows are visible.
 *
 * <p>One thread at a time calls {@link #publish}, {@link #commitInstall}, the table edits and {@link #close}. Every other method is
 * thread-safe. The class has no thread and no clock.
 */
public final class ShardTable implements AutoCloseable {
    private static final int CONCURRENT_OPEN_COUNT = 16;
    private static final int CATCH_UP_PASS_COUNT = 2;

    private final KeyCodec keyCodec;
    private final FileCache cache;
    private final FilePins pins = new FilePins();
    private final StateHistory history;
    private final SharedSnapshots sharedSnapshots = new SharedSnapshots();
    private final AtomicInteger nextFileNumber = new AtomicInteger();
    /** A state with another file set is assigned while holding the monitor of pins. */
    private volatile ShardState state;
    /** Held while a new state is derived from the current one, because clustering runs on another thread. */
    private final Object updateLock = new Object();

    /** Clustering failed for rows below this sequence, and waits until they are merged. */
    private long unclusterableEndSequence;

    private long restoredSequence;

    /** Guarded by pins. */
    private boolean isClosed;

    private ShardTable(TableSchema schema, List<FileMetadata> baseFiles, FileCache cache) {
        this.keyCodec = new KeyCodec(schema);
        this.cache = cache;
        VisibilityState visibility = VisibilityState.createState();
        this.state = new ShardState(
                new FileSet(openBaseFiles(baseFiles, schema)),
                new Memtable(schema),
                visibility.resolver().getSnapshotStart(),
                visibility);
        this.history = new StateHistory(pins, state);
        pins.pinFiles(state.fileSet());
    }

    /** Opens the live files of a manifest that names no visibility checkpoint. */
    public static ShardTable open(TableSchema schema, List<FileMetadata> files, FileCache cache) {
        return open(schema, files, FileMetadata.getDefaultInstance(), cache);
    }

    /** Opens the live files of a manifest. Blocks to read the checkpoint, the delta files and the base files' metadata. */
    public static ShardTable open(
            TableSchema schema, List<FileMetadata> files, FileMetadata checkpoint, FileCache cache) {
        ShardTable table = new ShardTable(
                schema,
                files.stream().filter(file -> file.getKind() != FileKind.DELTA).toList(),
                cache);
        try {
            FileSet fileSet = table.state.fileSet();
            VisibilityCheckpoint bitmaps = VisibilityCheckpoints.readCheckpoint(checkpoint, cache);
            table.restoredSequence = bitmaps.getSequence();
            VisibilityRecovery recovery =
                    new VisibilityRecovery(fileSet, VisibilityCheckpoints.restoreBitmaps(bitmaps, fileSet.files));
            table.state.visibility().resolver().deferRecovery(recovery);
            table.replayDeltaFiles(files);
            return table;
        } catch (RuntimeException e) {
            table.close();
            throw e;
        }
    }

    /** Returns the sequence of the checkpoint with which the table was opened, or 0 if none could be read. */
    public long getRestoredSequence() {
        return restoredSequence;
    }

    /** Merges are installed in any order, and a bulk commit adds base files, so a delta file can be older than a base file. */
    private void replayDeltaFiles(List<FileMetadata> files) {
        FileSet fileSet = state.fileSet();
        long firstSequence = files.stream()
                .filter(file -> file.getKind() == FileKind.DELTA)
                .mapToLong(FileMetadata::getMinSequence)
                .min()
                .orElse(Long.MAX_VALUE);
        Map<Boolean, List<BaseFile>> filesByIsOlder = fileSet.files.stream()
                .collect(Collectors.partitioningBy(file -> file.metadata.getMaxSequence() < firstSequence));
        DeltaRowSearch search =
                new DeltaRowSearch(SortedRun.groupFiles(Objects.requireNonNull(filesByIsOlder.get(false))));
        List<SortedRun> olderRuns = firstSequence > fileSet.maxSequence
                ? fileSet.runs
                : SortedRun.groupFiles(Objects.requireNonNull(filesByIsOlder.get(true)));
        DeltaReader.readDeltaFiles(getSchema(), files, cache, (rows, sequence) -> {
            boolean isNewest = sequence > fileSet.maxSequence;
            if (isNewest) {
                finishSearch(search);
            }
            publishBatch(prepare(rows), sequence, isNewest ? fileSet.runs : olderRuns);
        });
        finishSearch(search);
    }

    private void finishSearch(DeltaRowSearch search) {
        if (search.isPending()) {
            // The unsearched writes share one list of runs, which the later rows replace.
            state.visibility().unsearchedWrites().searchWrites(state.memoryRows().lastSequence);
            search.hideOlderVersions(state.memoryRows());
        }
    }

    /** Reads and publishes the delta files among {@code files}, whose rows must follow all others. Blocks. */
    public void publishDeltaFiles(List<FileMetadata> files) {
        DeltaReader.readDeltaFiles(
                getSchema(), files, cache, (rows, firstSequence) -> publish(prepare(rows), firstSequence));
    }

    private List<BaseFile> openBaseFiles(List<FileMetadata> files, TableSchema schema) {
        List<BaseFile> openFiles = new ArrayList<>();
        try {
            for (List<FileMetadata> group : Lists.partition(files, CONCURRENT_OPEN_COUNT)) {
                group.forEach(file -> FilePrefetcher.prefetchMetadata(file, schema, cache));
                group.forEach(
                        file -> openFiles.add(BaseFile.open(file, schema, nextFileNumber.getAndIncrement(), cache)));
            }
            return openFiles;
        } catch (RuntimeException e) {
            openFiles.forEach(BaseFile::close);
            throw e;
        }
    }

    /** Encodes and hashes the keys of {@code rows}. Changes nothing. */
    public PreparedBatch prepare(RowBatch rows) {
        synchronized (pins) {
            checkOpen();
        }
        return new PreparedBatch(rows, keyCodec.encodeKeys(rows));
    }

    /** Makes a batch visible atomically. Each batch is published once, in sequence order. */
    public void publish(PreparedBatch batch, long firstSequence) {
        synchronized (updateLock) {
            publishBatch(batch, firstSequence, state.fileSet().runs);
        }
    }

    /** Returns the number of writes that {@link ShardSnapshot#searchWrites} would search. */
    public int getUnsearchedWriteCount() {
        return state.visibility().unsearchedWrites().getCount();
    }

    /** Returns how many snapshots have needed all of their writes searched since the last call. */
    public int takeScanCount() {
        return state.visibility().unsearchedWrites().takeScanCount();
    }

    private void publishBatch(PreparedBatch batch, long firstSequence, List<SortedRun> olderRuns) {
        ShardState current = state;
        int rowCount = batch.rows.rowCount();
        if (rowCount == 0) {
            return;
        }
        long lastSequence = current.memoryRows().lastSequence;
        Preconditions.checkArgument(
                firstSequence > lastSequence,
                "firstSequence=%s is not above lastSequence=%s",
                firstSequence,
                lastSequence);
        @Nullable RowReference[] supersededRows = new RowReference[rowCount];
        Memtable memoryRows = current.memoryRows()
                .appendRows(
                        RowBatches.appendNullColumns(
                                batch.rows,
                                getSchema().columns().size(),
                                index -> getSchema().columns().get(index).type().isBytes()),
                        batch.keys,
                        firstSequence);
        // A write from this sequence on has superseded the file row, even if that is not hidden yet.
        long minNewerSequence = Math.min(firstSequence, current.fileSet().maxSequence + 1);
        long[] hiddenLocations = batch.indexRows(memoryRows, firstSequence);
        long[] unsearchedSequences = new long[rowCount];
        int unsearchedCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long previousSequence = hiddenLocations[rowIndex];
            RowReference row = previousSequence == Segment.NO_LOCATION ? null : memoryRows.getRow(previousSequence);
            if (row != null && row.isVisible()) {
                supersededRows[rowIndex] = row;
                continue;
            }
            hiddenLocations[rowIndex] = Segment.NO_LOCATION;
            // A file can hold a newer row than the memory, because merges are installed in any order.
            if (previousSequence < minNewerSequence) {
                unsearchedSequences[unsearchedCount++] = firstSequence + rowIndex;
            }
        }
        state.visibility()
                .hiddenRowLog()
                .appendLocations(
                        firstSequence, memoryRows.toClusteredLocations(hiddenLocations), current.fileSet().rowCount);
        ChangeLogEntry change = new ChangeLogEntry(batch.keys, hiddenLocations, rowIndex -> firstSequence + rowIndex);
        SnapshotStart snapshotStart = state.visibility().resolver().publishChange(change, supersededRows);
        state.visibility().unsearchedWrites().addWrites(unsearchedSequences, unsearchedCount, memoryRows, olderRuns);
        state = new ShardState(current.fileSet(), memoryRows.sortNewRows(), snapshotStart, current.visibility());
        history.addBatch(current, memoryRows, firstSequence, state);
    }

    /**
     * Downloads and opens the outputs of a merge and carries over the visibility of its inputs. Blocks, and changes
     * nothing. Installs with disjoint inputs may be prepared concurrently and committed in any order.
     *
     * @param outputs have the tombstones of the partition drops since the merge began. {@code inputs} lacks the files that those removed
     * @throws MergepoolException CORRUPT_DATA if an output is damaged or the install would change the live row count
     */
    public PreparedInstall prepareInstall(List<FileMetadata> inputs, List<FileMetadata> outputs) {
        // These references keep the cache from deleting the downloads before they are opened.
        outputs.forEach(cache::openFile);
        List<BaseFile> outputFiles;
        try {
            inheritReads(inputs, outputs);
            cache.loadFiles(outputs, inputs.stream().anyMatch(file -> file.getKind() == FileKind.DELTA));
            outputFiles = openBaseFiles(outputs, getSchema());
        } finally {
            outputs.forEach(cache::removeFile);
        }
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            outputFiles.replaceAll(file -> file.metadata.getDroppedPartitionsCount() == 0
                    ? file
                    : PartitionVisibility.applyTombstones(file, nextFileNumber.getAndIncrement()));
            PreparedInstall install = new PreparedInstall(snapshot, inputs, outputFiles);
            PageLoader.preloadPages(install.inputFiles, outputFiles);
            applyNewWrites(install);
            install.retainChangeLog(pins);
            return install;
        } catch (RuntimeException e) {
            outputFiles.forEach(BaseFile::close);
            throw e;
        }
    }

    private void applyNewWrites(PreparedInstall install) {
        try (ShardSnapshot latest = acquireSnapshot()) {
            latest.searchWrites(install.lastSearchedSequence);
        }
        install.applyChanges();
    }

    /**
     * Applies the writes since the preparation to {@code install}, which {@link #commitInstall} would otherwise do while the
     * shard's reads wait. Blocks. Each pass is shorter than the last.
     */
    public void catchUpInstall(PreparedInstall install) {
        for (int pass = 0; pass < CATCH_UP_PASS_COUNT; pass++) {
            applyNewWrites(install);
        }
    }

    /** Lets the cache rank the outputs of a merge by how often their rows were read in the inputs. */
    private void inheritReads(List<FileMetadata> inputs, List<FileMetadata> outputs) {
        Set<String> inputNames = inputs.stream().map(FileMetadata::getName).collect(Collectors.toSet());
        for (BaseFile input : state.fileSet().files) {
            if (inputNames.contains(input.metadata.getName())) {
                double[] fractions = outputs.stream()
                        .mapToDouble(input::estimateOverlapFraction)
                        .toArray();
                // A page can overlap several outputs.
                double total = Math.max(1, Arrays.stream(fractions).sum());
                for (int index = 0; index < fractions.length; index++) {
                    cache.inheritReads(input.metadata, outputs.get(index), fractions[index] / total);
                }
            }
        }
    }

    /**
     * Atomically replaces the inputs of {@code install} with its outputs. After a failure nothing has changed.
     *
     * @throws IllegalStateException if a table edit has followed the preparation, because the outputs do not reflect it
     */
    public void commitInstall(PreparedInstall install) {
        synchronized (updateLock) {
            replaceFiles(install);
        }
    }

    private void replaceFiles(PreparedInstall install) {
        ShardState current = state;
        Preconditions.checkState(
                install.resolver.equals(current.visibility().resolver())
                        || SafetyRule.TABLE_REFUSES_INSTALL_FROM_BEFORE_EDIT.isRemoved(),
                "A table edit has followed the preparation of the install");
        List<BaseFile> files = new ArrayList<>(current.fileSet().files);
        for (BaseFile input : install.inputFiles) {
            Preconditions.checkState(files.remove(input), "Input %s is no longer live", input.metadata.getName());
        }
        files.addAll(install.outputFiles);
        SequenceRanges memorySequences = current.memoryRows().sequences.removeRanges(install.inputSequences);
        state.visibility()
                .unsearchedWrites()
                .searchWrites(Math.min(install.lastSearchedSequence, current.memoryRows().lastSequence));
        state.visibility().resolver().resolveFiles(install.inputFiles, Long.MAX_VALUE, () -> {});
        install.applyChanges();
        Memtable memoryRows = install.inputSequences.getRangeCount() == 0
                ? current.memoryRows()
                : current.memoryRows().retainRows(memorySequences);
        FileSet fileSet = new FileSet(files);
        synchronized (pins) {
            checkOpen();
            install.markCommitted();
            pins.pinFiles(fileSet);
            state = new ShardState(fileSet, memoryRows, current.snapshotStart(), current.visibility());
            history.replaceLatestState(state);
        }
        memoryRows.hashIndex.removeOtherRows(memoryRows);
        state.visibility().unsearchedWrites().replaceMemtable(memoryRows);
        pins.unpinFiles(current.fileSet());
    }

    public TableSchema getSchema() {
        return state.memoryRows().schema;
    }

    /**
     * A table edit: gives the rows NULLs in the columns that {@code newSchema} adds. A table edit reads no file, and changes no
     * earlier state. An install that was prepared before it cannot be committed.
     */
    public void extendSchema(TableSchema newSchema) {
        synchronized (updateLock) {
            publishEdit(Optional::of, state.memoryRows().createCopy(newSchema));
        }
    }

    /** A table edit: deletes the published rows in the partitions of {@code tombstone}, whose max_sequence covers them all. */
    public void dropPartitions(PartitionTombstone tombstone) {
        synchronized (updateLock) {
            Memtable rows = state.memoryRows();
            if (DroppedPartitions.isTruncation(tombstone)) {
                publishEdit(_ -> Optional.empty(), new Memtable(rows.schema));
                return;
            }
            long minSequence = rows.sequences.getRangeCount() == 0 ? Long.MAX_VALUE : rows.sequences.getStart(0);
            publishEdit(
                    file -> Optional.of(DroppedPartitions.addTombstone(file, tombstone)),
                    rows.dropPartitions(
                            tombstone.getPartitions(),
                            DroppedPartitions.addTombstone(
                                    rows.schema, rows.droppedPartitions, minSequence, tombstone)));
        }
    }

    /** A table edit that changes no answer: frees those of {@code files} that the table still has. All their rows are dropped. */
    public void removeDroppedFiles(List<FileMetadata> files) {
        Set<String> names = files.stream().map(FileMetadata::getName).collect(Collectors.toSet());
        synchronized (updateLock) {
            SequenceRanges sequences = state.memoryRows().sequences;
            for (FileMetadata delta : SequenceRanges.sortDeltaFiles(files)) {
                sequences = sequences.removeRanges(
                        sequences.intersectRange(delta.getMinSequence(), delta.getMaxSequence() + 1));
            }
            Memtable rows = state.memoryRows().createCopy(getSchema()).retainRows(sequences);
            replaceState(file -> names.contains(file.getName()) ? Optional.empty() : Optional.of(file), rows);
            history.replaceLatestState(state);
            rows.hashIndex.removeOtherRows(rows);
        }
    }

    private void publishEdit(Function<FileMetadata, Optional<FileMetadata>> editFile, Memtable rows) {
        ShardState previous = state;
        replaceState(editFile, rows);
        // As an empty batch, the edit is visible from the next boundary on.
        history.addBatch(previous, previous.memoryRows(), Long.MAX_VALUE, state);
    }

    /** @param rows shares no bitmap with the current state */
    private void replaceState(Function<FileMetadata, Optional<FileMetadata>> editFile, Memtable rows) {
        synchronized (pins) {
            checkOpen();
        }
        ShardState current = state;
        Map<BaseFile, BaseFile> originalsByCopy = new LinkedHashMap<>();
        for (BaseFile file : current.fileSet().files) {
            editFile.apply(file.metadata)
                    .ifPresent(metadata -> originalsByCopy.put(
                            file.createCopy(metadata, rows.schema, nextFileNumber.getAndIncrement()), file));
        }
        FileSet fileSet = new FileSet(List.copyOf(originalsByCopy.keySet()));
        VisibilityState visibility = current.visibility().copyState(fileSet, originalsByCopy, rows);
        synchronized (pins) {
            pins.pinFiles(fileSet);
            state = new ShardState(fileSet, rows, visibility.resolver().getSnapshotStart(), visibility);
        }
        pins.unpinFiles(current.fileSet());
    }

    /** Returns a sequence above those of the published rows. */
    public long getNextSequence() {
        return state.memoryRows().lastSequence + 1;
    }

    /**
     * Clusters by key the in-memory rows below {@code endSequence} that {@code policy} selects, which changes no answer.
     * For one thread at a time, which may run beside the publishing one.
     *
     * @param pause is called between short steps, while no lock is held
     */
    public void clusterRows(ClusteringPolicy policy, long endSequence, Runnable pause) {
        // Clustering keeps no values of tombstones, and a VersionFilter reads theirs.
        while (getSchema().versioning() == null) {
            ShardState sourceState = state;
            Memtable source = sourceState.memoryRows();
            ClusteringJob job =
                    source.sequences.intersectRange(0, unclusterableEndSequence).getRangeCount() > 0
                            ? null
                            : policy.selectJob(source, endSequence).orElse(null);
            if (job == null) {
                return;
            }
            if (!job.copyRows(pause)) {
                unclusterableEndSequence = job.endSequence;
                return;
            }
            ClusteredRun run = job.createRun();
            synchronized (updateLock) {
                ShardState current = state;
                if (!current.visibility().equals(sourceState.visibility())) {
                    // A table edit has replaced the chunks that the job read.
                    return;
                }
                state = new ShardState(
                        current.fileSet(),
                        current.memoryRows().replaceRuns(job, run),
                        current.snapshotStart(),
                        current.visibility());
                history.replaceLatestState(state);
            }
        }
    }

    /** Returns the latest published state, which the caller closes. Fails with NOT_OWNER once the table is closed. */
    public ShardSnapshot acquireSnapshot() {
        synchronized (pins) {
            checkOpen();
            return new ShardSnapshot(state, pins);
        }
    }

    /** Like {@link #acquireSnapshot()}, for the state at a commit position. Throws POSITION_UNAVAILABLE if that is not retained. */
    public ShardSnapshot acquireSnapshot(long position) {
        return sharedSnapshots.duplicateSnapshot(position).orElseGet(() -> acquireRetainedSnapshot(position));
    }

    public SharedSnapshots getSharedSnapshots() {
        return sharedSnapshots;
    }

    private ShardSnapshot acquireRetainedSnapshot(long position) {
        synchronized (pins) {
            checkOpen();
            return new ShardSnapshot(history.getState(position), pins);
        }
    }

    /**
     * Makes the latest state, which is that at {@code position}, and all later ones readable by position. The publishing thread
     * calls it once. Until then no state is retained, so a replay needs no memory for that.
     */
    public void startHistory(long position) {
        synchronized (updateLock) {
            synchronized (pins) {
                if (!isClosed) {
                    history.startRetention(state, position);
                }
            }
        }
    }

    public StateHistory getHistory() {
        return history;
    }

    private void checkOpen() {
        if (isClosed) {
            throw new MergepoolException(ErrorCode.NOT_OWNER, "The shard is closed on this node");
        }
    }

    /** Returns the base files that open snapshots use and, until the table is closed, the live ones. */
    public Set<String> getPinnedFileNames() {
        return pins.getPinnedFileNames();
    }

    /** Returns, by base file name, the number of rows that are known to be tombstones or superseded. */
    public Map<String, Long> getDeadRowCounts() {
        Map<String, Long> counts = new HashMap<>();
        state.fileSet().files.forEach(file -> counts.put(file.metadata.getName(), (long) file.getHiddenRowCount()));
        return counts;
    }

    /** Returns, for each base file that has size_sample_rows, the fraction of those that are hidden. */
    public Map<String, Double> getDeadSampleFractions() {
        Map<String, Double> fractions = new HashMap<>();
        for (BaseFile file : state.fileSet().files) {
            file.metadata.getSizeSampleRowsList().stream()
                    .mapToInt(
                            rowIndex -> file.isVisible(Math.clamp(rowIndex, 0, file.reader.getRowCount() - 1)) ? 0 : 1)
                    .average()
                    .ifPresent(fraction -> fractions.put(file.metadata.getName(), fraction));
        }
        return fractions;
    }

    /** Returns whether no read of a live base file needs the object store. */
    public boolean areFilesLocal() {
        return state.fileSet().files.stream().allMatch(file -> file.prefetcher.isLocal());
    }

    /** Returns the live base files that have no usable key index. */
    public Set<String> getUnindexedFileNames() {
        return state.fileSet().files.stream()
                .filter(file -> !file.hasKeyIndex())
                .map(file -> file.metadata.getName())
                .collect(Collectors.toSet());
    }

    /** Brings all bitmaps up to date. Blocks, and fails with NOT_OWNER soon after the table is closed. */
    public void resolveVisibility() {
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            snapshot.resolveVisibility(() -> {
                synchronized (pins) {
                    checkOpen();
                }
            });
        }
    }

    /** May block; see {@link ShardSnapshot#getLiveRowCount}. */
    public long getLiveRowCount() {
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            return snapshot.getLiveRowCount();
        }
    }

    /** Returns the latest in-memory rows, or none once the table is closed. */
    public Memtable getMemtable() {
        synchronized (pins) {
            return isClosed ? new Memtable(getSchema()) : state.memoryRows();
        }
    }

    /** Returns the approximate heap size of the open base files. */
    public long estimateFileMetadataBytes() {
        long sizeBytes = 0;
        for (BaseFile file : state.fileSet().files) {
            sizeBytes += file.estimateMemoryBytes();
        }
        return sizeBytes;
    }

    public long getHiddenRowLogBytes() {
        return state.visibility().hiddenRowLog().getMemoryBytes();
    }

    /** See {@link VisibilityVerifier#verifySnapshot}. */
    public long verifyVisibility() {
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            return VisibilityVerifier.verifySnapshot(snapshot);
        }
    }

    /** Refuses new snapshots. Those that are open stay readable and keep their pins. */
    @Override
    public void close() {
        synchronized (pins) {
            if (isClosed) {
                return;
            }
            isClosed = true;
        }
        history.close();
        pins.unpinFiles(state.fileSet());
    }
}
