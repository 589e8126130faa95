package io.mergepool.storage;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.FilePins;
import io.mergepool.storage.file.FilePrefetcher;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.index.SequenceHints;
import io.mergepool.storage.memtable.ClusteredRun;
import io.mergepool.storage.memtable.ClusteringJob;
import io.mergepool.storage.memtable.ClusteringPolicy;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.PageLoader;
import io.mergepool.storage.visibility.ChangeLogEntry;
import io.mergepool.storage.visibility.HiddenRowLog;
import io.mergepool.storage.visibility.RowReference;
import io.mergepool.storage.visibility.Segment;
import io.mergepool.storage.visibility.SequenceRanges;
import io.mergepool.storage.visibility.VisibilityRecovery;
import io.mergepool.storage.visibility.VisibilityVerifier;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The readable state of one shard: its base files, its un-compacted rows in memory, and which rows are visible.
 *
 * <p>One thread at a time calls {@link #publish}, {@link #commitInstall} and {@link #close}. Every other method is
 * thread-safe. The class has no thread and no clock.
 */
public final class ShardTable implements AutoCloseable {
    private static final int CONCURRENT_OPEN_COUNT = 16;

    private final TableSchema schema;
    private final KeyCodec keyCodec;
    private final FileCache cache;
    private final FilePins pins = new FilePins();
    private final SequenceHints hints = new SequenceHints();
    private final HiddenRowLog hiddenRowLog = new HiddenRowLog();
    private final AtomicInteger nextFileNumber = new AtomicInteger();
    /** A state with another file set is assigned while holding the monitor of pins. */
    private volatile ShardState state;
    /** Held while a new state is derived from the current one, because clustering runs on another thread. */
    private final Object updateLock = new Object();

    /** Clustering failed for rows below this sequence, and waits until they are merged. */
    private long unclusterableEndSequence;

    /** Guarded by pins. */
    private boolean isClosed;

    private ShardTable(TableSchema schema, FileCache cache) {
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.cache = cache;
        this.state = new ShardState(
                new FileSet(List.of(), 0, List.of()), new Memtable(schema), ChangeLogEntry.createEmpty(), 0);
    }

    /** Opens the live files of a manifest. Blocks to read the delta files and the keys of overlapping base files. */
    public static ShardTable open(TableSchema schema, List<FileMetadata> files, FileCache cache) {
        ShardTable table = new ShardTable(schema, cache);
        List<FileMetadata> baseFiles =
                files.stream().filter(file -> file.getKind() != FileKind.DELTA).toList();
        baseFiles.stream().limit(CONCURRENT_OPEN_COUNT).forEach(file -> FilePrefetcher.prefetchMetadata(file, cache));
        table.publishDeltaFiles(files);
        table.addBaseFiles(baseFiles);
        return table;
    }

    /** Reads and publishes the delta files among {@code files}, whose rows must follow all others. Blocks. */
    public void publishDeltaFiles(List<FileMetadata> files) {
        cache.readFiles(SequenceRanges.sortDeltaFiles(files), this::publishDeltaFile);
    }

    private void publishDeltaFile(byte[] data) {
        List<EncodedBatch> fileBlocks = DeltaFile.readBlocks(data, data.length);
        long sequence = DeltaFile.getFirstSequence(data);
        // A block is often one small write, and larger batches cost less per row.
        for (List<EncodedBatch> blocks : BatchCodec.groupBySize(fileBlocks, EncodedBatch::estimateLogicalBytes)) {
            RowBatch rows = EncodedBatch.decodeAll(blocks);
            publish(prepare(rows), sequence);
            sequence += rows.rowCount();
        }
    }

    private void addBaseFiles(List<FileMetadata> files) {
        ShardState current = state;
        FileSet fileSet = new FileSet(openBaseFiles(files), 0, List.of());
        pins.acquireFileSet(fileSet);
        try {
            VisibilityRecovery.hideSupersededRows(fileSet, current.memoryRows());
        } catch (RuntimeException e) {
            pins.releaseFileSet(fileSet);
            throw e;
        }
        long liveRowCount = fileSet.files.stream()
                        .mapToLong(file -> file.reader.getRowCount() - file.getHiddenRowCount())
                        .sum()
                + current.memoryRows()
                        .listChunks()
                        .flatMapToLong(chunk -> Arrays.stream(chunk.visibleBits))
                        .map(Long::bitCount)
                        .sum();
        state = new ShardState(fileSet, current.memoryRows(), current.lastChange(), liveRowCount);
    }

    private List<BaseFile> openBaseFiles(List<FileMetadata> files) {
        List<BaseFile> openFiles = new ArrayList<>();
        try {
            for (List<FileMetadata> group : Lists.partition(files, CONCURRENT_OPEN_COUNT)) {
                group.forEach(file -> FilePrefetcher.prefetchMetadata(file, cache));
                group.forEach(
                        file -> openFiles.add(BaseFile.open(file, schema, nextFileNumber.getAndIncrement(), cache)));
            }
            return openFiles;
        } catch (RuntimeException e) {
            openFiles.forEach(BaseFile::close);
            throw e;
        }
    }

    /** Resolves the keys of {@code rows} against the base files. Changes nothing. Blocks if keys are not cached. */
    public PreparedBatch prepare(RowBatch rows) {
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            return new PreparedBatch(rows, keyCodec.encodeKeys(rows), snapshot.fileSet, snapshot.memoryRows, hints);
        }
    }

    /**
     * Makes a batch visible atomically. Each batch is published once, in sequence order. Reads a file only if an install
     * intervened and its keys are not cached; if that read fails, nothing has changed.
     */
    public void publish(PreparedBatch batch, long firstSequence) {
        synchronized (updateLock) {
            publishBatch(batch, firstSequence);
        }
    }

    private void publishBatch(PreparedBatch batch, long firstSequence) {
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
        @Nullable RowReference[] supersededRows = batch.findFileRows(current.fileSet());
        Memtable memoryRows = current.memoryRows().appendRows(batch.rows, batch.keys, firstSequence);
        hints.recordWrites(batch.hashes, firstSequence, current.fileSet().rowCount);
        long[] hiddenLocations = batch.indexRows(memoryRows, firstSequence);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long previousSequence = hiddenLocations[rowIndex];
            RowReference row = supersededRows[rowIndex];
            if (previousSequence != Segment.NO_LOCATION
                    && (row == null || previousSequence >= firstSequence || !row.isVisible())) {
                row = memoryRows.getRow(previousSequence);
            }
            row = row != null && row.isVisible() ? row : null;
            supersededRows[rowIndex] = row;
            hiddenLocations[rowIndex] = row == null ? Segment.NO_LOCATION : row.getLocation();
        }
        hiddenRowLog.appendLocations(firstSequence, memoryRows.toClusteredLocations(hiddenLocations));
        ChangeLogEntry change = new ChangeLogEntry(batch.keys, hiddenLocations);
        current.lastChange().next = change;
        // A reader that sees a cleared bit must also see the entry that restores it.
        VarHandle.storeStoreFence();
        long liveRowCount =
                current.liveRowCount() + rowCount - RowBatches.countFlags(batch.rows.tombstones(), rowCount);
        for (RowReference row : supersededRows) {
            if (row != null && row.segment().hideRow(row.rowIndex())) {
                liveRowCount--;
            }
        }
        state = new ShardState(current.fileSet(), memoryRows.sortNewRows(), change, liveRowCount);
        synchronized (pins) {
            if (!isClosed && !pins.hasChangeLogReaders()) {
                // A dead entry in the old generation would otherwise keep all later ones alive in young collections.
                current.lastChange().next = null;
            }
        }
    }

    /**
     * Downloads and opens the outputs of a merge and carries over the visibility of its inputs. Blocks, and changes
     * nothing. Installs with disjoint inputs may be prepared concurrently and committed in any order.
     *
     * @throws MergepoolException CORRUPT_DATA if an output is damaged or the install would change the live row count
     */
    public PreparedInstall prepareInstall(List<FileMetadata> inputs, List<FileMetadata> outputs) {
        // These references keep the cache from deleting the downloads before they are opened.
        outputs.forEach(cache::openFile);
        List<BaseFile> outputFiles;
        try {
            inheritReads(inputs, outputs);
            cache.loadFiles(outputs, inputs.stream().anyMatch(file -> file.getKind() == FileKind.DELTA));
            outputFiles = openBaseFiles(outputs);
        } finally {
            outputs.forEach(cache::removeFile);
        }
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            PreparedInstall install = new PreparedInstall(snapshot, inputs, outputFiles);
            PageLoader.preloadPages(install.inputFiles, outputFiles);
            install.applyChanges();
            install.retainChangeLog(pins);
            return install;
        } catch (RuntimeException e) {
            outputFiles.forEach(BaseFile::close);
            throw e;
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

    /** Atomically replaces the inputs of {@code install} with its outputs. After a failure nothing has changed. */
    public void commitInstall(PreparedInstall install) {
        synchronized (updateLock) {
            replaceFiles(install);
        }
    }

    private void replaceFiles(PreparedInstall install) {
        ShardState current = state;
        List<BaseFile> files = new ArrayList<>(current.fileSet().files);
        for (BaseFile input : install.inputFiles) {
            Preconditions.checkState(files.remove(input), "Input %s is no longer live", input.metadata.getName());
        }
        files.addAll(install.outputFiles);
        SequenceRanges memorySequences = current.memoryRows().sequences.removeRanges(install.inputSequences);
        install.applyChanges();
        Memtable memoryRows = install.inputSequences.getRangeCount() == 0
                ? current.memoryRows()
                : current.memoryRows().retainRows(memorySequences);
        FileSet fileSet = new FileSet(files, current.fileSet().version + 1, install.outputRuns);
        synchronized (pins) {
            checkOpen();
            install.markCommitted();
            pins.acquireFileSet(fileSet);
            state = new ShardState(fileSet, memoryRows, current.lastChange(), current.liveRowCount());
        }
        memoryRows.hashIndex.removeOtherRows(memoryRows);
        pins.releaseFileSet(current.fileSet());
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
        while (true) {
            Memtable source = state.memoryRows();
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
                state = new ShardState(
                        current.fileSet(),
                        current.memoryRows().replaceRuns(job, run),
                        current.lastChange(),
                        current.liveRowCount());
            }
        }
    }

    /** Returns the latest published state, which the caller closes. Fails with NOT_OWNER once the table is closed. */
    public ShardSnapshot acquireSnapshot() {
        synchronized (pins) {
            checkOpen();
            return new ShardSnapshot(schema, state, hiddenRowLog, pins);
        }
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

    /** Returns, by base file name, the number of rows that are tombstones or superseded. */
    public Map<String, Long> getDeadRowCounts() {
        Map<String, Long> counts = new HashMap<>();
        state.fileSet().files.forEach(file -> counts.put(file.metadata.getName(), (long) file.getHiddenRowCount()));
        return counts;
    }

    public long getLiveRowCount() {
        return state.liveRowCount();
    }

    /** Returns the latest in-memory rows, or none once the table is closed. */
    public Memtable getMemtable() {
        synchronized (pins) {
            return isClosed ? new Memtable(schema) : state.memoryRows();
        }
    }

    /** Returns the approximate heap size of everything but the memtable. */
    public long estimateMetadataBytes() {
        long sizeBytes = hiddenRowLog.getMemoryBytes();
        for (BaseFile file : state.fileSet().files) {
            sizeBytes += file.estimateMemoryBytes();
        }
        return sizeBytes;
    }

    /**
     * Recomputes visibility from the base files and the in-memory rows. For tests: it holds every key in memory.
     *
     * @throws IllegalStateException if a bitmap differs, as after a wrongly dropped tombstone
     */
    public void verifyVisibility() {
        try (ShardSnapshot snapshot = acquireSnapshot()) {
            VisibilityVerifier.verifySnapshot(snapshot);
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
        pins.releaseFileSet(state.fileSet());
    }
}
