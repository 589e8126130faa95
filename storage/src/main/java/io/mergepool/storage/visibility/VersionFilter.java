package io.mergepool.storage.visibility;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.SequenceRange;
import io.mergepool.protocol.StatementSnapshot;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.BatchKeyIndex;
import io.mergepool.storage.index.KeyResolver;
import io.mergepool.storage.memtable.KeyHashIndex;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.storage.scan.ValueReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the late rows of one batch of a table with a version column. A row is late if the latest row of its key, the one with
 * the highest sequence, has a higher version or is a tombstone of the same version. An expired tombstone and a row of a dropped
 * partition have no version. A merge removes no other latest row, so the result does not depend on merges.
 *
 * <p>Rows that apply as of a {@link StatementSnapshot} precede the rows with higher sequences than it, and so lose a tie with them.
 * In a table without a version column, all rows tie. A key that the snapshot had, and that now has no row, was deleted since.
 *
 * <p>Search all earlier rows of the shard, and then call {@link #selectAcceptedRows} once. For one thread; methods may block.
 */
public final class VersionFilter {
    /** The heap size of a row's elements in the arrays of the filter, its key index and a {@link KeyResolver}. */
    public static final int BYTES_PER_ROW = 96;

    /** Keys whose cache misses overlap. */
    private static final int GROUP_SIZE = 64;

    private static final int NO_VERSION_COLUMN = -1;
    private static final LongVector ZERO_VERSION = new LongVector(new long[1], null);

    private final TableSchema schema;
    private final @Nullable StatementSnapshot statementSnapshot;
    private final int columnIndex;
    private final RowBatch rows;
    private final long[] rowVersions;
    private final BatchKeyIndex index;
    private final long expiredSequence;
    private final ValueReader values;
    private List<PartitionTombstone> unflushedTombstones = List.of();
    private List<SequenceRange> laterSequences = List.of();

    // The latest row found so far, by the first row of its key in the batch. Sequences are 0 if there is none.
    private final long[] versions;
    private final boolean[] tombstones;
    private final boolean[] hasVersion;
    /** A lower bound while fileRows has the row. */
    private final long[] sequences;
    /** The rows of base files whose values have not been read yet. */
    private final @Nullable RowReference[] fileRows;

    /** @param expiredSequence the tombstones up to this sequence have passed their retention */
    public VersionFilter(
            TableSchema schema,
            RowBatch rows,
            long expiredSequence,
            @Nullable StatementSnapshot statementSnapshot,
            ColumnPageCache pageCache) {
        this.schema = schema;
        this.statementSnapshot = statementSnapshot;
        this.columnIndex = schema.versioning() == null
                ? NO_VERSION_COLUMN
                : schema.versioning().getColumnIndex();
        this.rows = rows;
        this.rowVersions = getVersions(rows).values();
        this.index = new BatchKeyIndex(new KeyCodec(schema).encodeKeys(rows), rows.rowCount());
        this.expiredSequence = expiredSequence;
        this.values = new ValueReader(pageCache);
        this.versions = new long[rows.rowCount()];
        this.tombstones = new boolean[rows.rowCount()];
        this.hasVersion = new boolean[rows.rowCount()];
        this.sequences = new long[rows.rowCount()];
        this.fileRows = new RowReference[rows.rowCount()];
    }

    private LongVector getVersions(RowBatch batch) {
        return columnIndex == NO_VERSION_COLUMN
                ? new LongVector(new long[batch.rowCount()], null)
                : (LongVector) batch.columns().get(columnIndex);
    }

    /** Makes the batch precede the stored rows with {@code sequenceRanges}, and so lose a tie with them. Call it before a search. */
    public void setLaterSequences(List<SequenceRange> sequenceRanges) {
        laterSequences = sequenceRanges;
    }

    /** Searches all rows of a shard. Nothing may be published or installed meanwhile. */
    public void searchSnapshot(ShardSnapshot snapshot) {
        for (int start = 0; start < rows.rowCount(); start += GROUP_SIZE) {
            searchMemtable(snapshot.memoryRows, start, Math.min(rows.rowCount(), start + GROUP_SIZE));
        }
        List<SortedRun> runs = snapshot.fileSet.runs;
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            long maxVersion = statementSnapshot != null || columnIndex == NO_VERSION_COLUMN
                    ? Long.MAX_VALUE
                    : runs.subList(runIndex, runs.size()).stream()
                            .mapToLong(SortedRun::getMaxVersion)
                            .max()
                            .orElseThrow();
            searchRun(runs.get(runIndex), maxVersion);
        }
        readFileRows(/* needsSequences= */ statementSnapshot != null || !laterSequences.isEmpty());
    }

    /** Sets the partition tombstones that the arguments of later calls of {@link #searchFile} and {@link #searchRows} lack. */
    public void setUnflushedTombstones(List<PartitionTombstone> partitionTombstones) {
        unflushedTombstones = partitionTombstones;
    }

    private boolean hasUnflushedTombstone(int rowIndex, long sequence) {
        for (PartitionTombstone tombstone : unflushedTombstones) {
            if (sequence <= tombstone.getMaxSequence()
                    && (DroppedPartitions.isTruncation(tombstone)
                            || new PartitionRanges(schema)
                                    .containsRow(
                                            tombstone.getPartitions(),
                                            rows.columns()
                                                    .get(schema.partitionColumnIndex()
                                                            .orElseThrow()),
                                            rowIndex))) {
                return true;
            }
        }
        return false;
    }

    /** Searches one base file of a shard whose rows are not in memory. The file may be closed afterwards. */
    public void searchFile(BaseFile file) {
        searchRun(SortedRun.groupFiles(List.of(file)).getFirst(), Long.MAX_VALUE);
        readFileRows(/* needsSequences= */ true);
    }

    /** Searches un-compacted rows that are not in memory. Those of dropped partitions must have a NULL version. */
    public void searchRows(RowBatch storedRows, long firstSequence) {
        BytesVector keys = new KeyCodec(schema).encodeKeys(storedRows);
        long[] hashes = Keys.computeHashes(keys, storedRows.rowCount());
        LongVector storedVersions = getVersions(storedRows);
        for (int storedRow = 0; storedRow < hashes.length; storedRow++) {
            int rowIndex = index.findFirstRow(keys, storedRow, hashes[storedRow]);
            if (rowIndex >= 0 && firstSequence + storedRow > sequences[rowIndex]) {
                setLatestRow(
                        rowIndex,
                        firstSequence + storedRow,
                        storedVersions.values()[storedRow],
                        storedRows.isTombstone(storedRow),
                        storedVersions.isNull(storedRow));
            }
        }
    }

    /** Returns the ascending indexes of the rows that are not late. */
    public int[] selectAcceptedRows() {
        IntStream rowIndexes = IntStream.range(0, rows.rowCount());
        if (statementSnapshot != null || !laterSequences.isEmpty()) {
            // A separate pass, because acceptRow replaces the stored rows with the batch's own.
            rowIndexes = IntStream.of(rowIndexes
                    .filter(rowIndex -> !tiesWithLaterRow(rowIndex)
                            && (statementSnapshot == null || !isOverwritten(rowIndex, statementSnapshot)))
                    .toArray());
        }
        return (columnIndex == NO_VERSION_COLUMN ? rowIndexes : rowIndexes.filter(this::acceptRow)).toArray();
    }

    private boolean isOverwritten(int rowIndex, StatementSnapshot snapshot) {
        int firstRow = index.getFirstRow(rowIndex);
        // A merge may have removed such a tombstone. If the key may be new, the leader has made sure that none has.
        boolean isDeleted = !hasVersion[firstRow] || (columnIndex == NO_VERSION_COLUMN && tombstones[firstRow]);
        if (isDeleted && (snapshot.getHasAllKeys() || !hasVersion[firstRow])) {
            return snapshot.getHasAllKeys() && SafetyRule.ROW_AS_OF_SNAPSHOT_SKIPS_DELETED_KEY.isEnforced();
        }
        return isTie(rowIndex)
                && sequences[firstRow] > snapshot.getSequence()
                && SafetyRule.ROW_AS_OF_SNAPSHOT_PRECEDES_LATER_ROWS.isEnforced();
    }

    private boolean tiesWithLaterRow(int rowIndex) {
        int firstRow = index.getFirstRow(rowIndex);
        for (SequenceRange range : laterSequences) {
            if (range.getMinSequence() <= sequences[firstRow] && sequences[firstRow] <= range.getMaxSequence()) {
                return isTie(rowIndex);
            }
        }
        return false;
    }

    private boolean isTie(int rowIndex) {
        int firstRow = index.getFirstRow(rowIndex);
        return columnIndex == NO_VERSION_COLUMN
                || (versions[firstRow] == rowVersions[rowIndex] && tombstones[firstRow] == rows.isTombstone(rowIndex));
    }

    private boolean acceptRow(int rowIndex) {
        if (isLate(rowIndex)) {
            return false;
        }
        setLatestRow(
                index.getFirstRow(rowIndex), Long.MAX_VALUE, rowVersions[rowIndex], rows.isTombstone(rowIndex), false);
        return true;
    }

    private boolean isLate(int rowIndex) {
        int firstRow = index.getFirstRow(rowIndex);
        return hasVersion[firstRow]
                && (versions[firstRow] > rowVersions[rowIndex]
                        || (versions[firstRow] == rowVersions[rowIndex]
                                && tombstones[firstRow]
                                && !rows.isTombstone(rowIndex)));
    }

    private void setLatestRow(int rowIndex, long sequence, long version, boolean isTombstone, boolean isDropped) {
        sequences[rowIndex] = sequence;
        versions[rowIndex] = version;
        tombstones[rowIndex] = isTombstone;
        hasVersion[rowIndex] = !isDropped
                && !hasUnflushedTombstone(rowIndex, sequence)
                && !(isTombstone
                        && sequence <= expiredSequence
                        && SafetyRule.EXPIRED_TOMBSTONE_REJECTS_NO_ROW.isEnforced());
    }

    private void searchMemtable(Memtable memtable, int startRow, int endRow) {
        memtable.hashIndex.prefetchEntries(memtable, index.hashes, startRow, endRow);
        BytesVector keys = index.keys;
        for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
            if (index.getFirstRow(rowIndex) != rowIndex) {
                continue;
            }
            long sequence = memtable.hashIndex.findSequence(
                    memtable, index.hashes[rowIndex], keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex));
            checkState(sequence != KeyHashIndex.UNKNOWN, "The table changed during a search for versions");
            if (sequence != Segment.NO_LOCATION) {
                MemoryChunk chunk = memtable.getChunk(sequence);
                int chunkRow = MemoryChunk.getRowIndex(sequence);
                LongVector stored = columnIndex == NO_VERSION_COLUMN
                        ? ZERO_VERSION
                        : values.readValue(chunk.apply(columnIndex), chunkRow);
                setLatestRow(
                        rowIndex,
                        sequence,
                        stored.values()[0],
                        chunk.isTombstone(chunkRow),
                        stored.isNull(0) || isDropped(memtable.droppedPartitions, rowIndex, sequence));
            }
        }
    }

    /** Returns whether the stored row with {@code sequence} and the key of the batch's row is dropped. */
    private boolean isDropped(@Nullable DroppedPartitions dropped, int rowIndex, long sequence) {
        return dropped != null
                && dropped.containsRow(
                        rows.columns().get(schema.partitionColumnIndex().orElseThrow()), rowIndex, sequence);
    }

    /** @param maxVersion of all rows that remain to be searched. A feed that is in order exceeds it, and reads no file */
    private void searchRun(SortedRun run, long maxVersion) {
        @Nullable
        RowReference[] matches = KeyResolver.findStoredRows(
                run,
                index.keys,
                rows.rowCount(),
                rowIndex -> index.getFirstRow(rowIndex) == rowIndex
                        && sequences[rowIndex] < run.maxSequence
                        && (rowVersions[rowIndex] <= maxVersion || fileRows[rowIndex] != null || isLate(rowIndex)));
        for (int rowIndex = 0; rowIndex < matches.length; rowIndex++) {
            RowReference match = matches[rowIndex];
            if (match != null && isLatestRow(match, rowIndex)) {
                fileRows[rowIndex] = match;
                sequences[rowIndex] = getFile(match).metadata.getMinSequence();
            }
        }
    }

    /** Reads sequences only if the ranges of the files do not decide. */
    private boolean isLatestRow(RowReference match, int rowIndex) {
        RowReference previous = fileRows[rowIndex];
        long maxSequence = previous == null
                ? sequences[rowIndex]
                : getFile(previous).metadata.getMaxSequence();
        return getFile(match).metadata.getMinSequence() > maxSequence
                || readSequence(match) > (previous == null ? maxSequence : readSequence(previous));
    }

    private static BaseFile getFile(RowReference row) {
        return (BaseFile) row.segment();
    }

    private long readSequence(RowReference row) {
        return values.readLong(getFile(row), getFile(row).reader.getSequenceColumnIndex(), row.rowIndex());
    }

    private void readFileRows(boolean needsSequences) {
        for (RowReference row : fileRows) {
            if (row != null) {
                if (columnIndex != NO_VERSION_COLUMN) {
                    values.prefetchValue(getFile(row), columnIndex, row.rowIndex());
                }
                if (getFile(row).metadata.getTombstoneCount() > 0) {
                    values.prefetchValue(getFile(row), getFile(row).reader.getDeletedColumnIndex(), row.rowIndex());
                }
            }
        }
        Map<BaseFile, DroppedPartitions> droppedByFile = new HashMap<>();
        for (int rowIndex = 0; rowIndex < fileRows.length; rowIndex++) {
            RowReference row = fileRows[rowIndex];
            if (row == null) {
                continue;
            }
            BaseFile file = getFile(row);
            boolean isTombstone = file.metadata.getTombstoneCount() > 0
                    && values.readLong(file, file.reader.getDeletedColumnIndex(), row.rowIndex()) != 0;
            boolean mayBeExpired = isTombstone && sequences[rowIndex] <= expiredSequence;
            DroppedPartitions dropped = file.metadata.getDroppedPartitionsCount() == 0
                    ? null
                    : droppedByFile.computeIfAbsent(
                            file, _ -> requireNonNull(DroppedPartitions.fromFiles(schema, List.of(file.metadata))));
            setLatestRow(
                    rowIndex,
                    needsSequences || mayBeExpired ? readSequence(row) : sequences[rowIndex],
                    columnIndex == NO_VERSION_COLUMN ? 0 : values.readLong(file, columnIndex, row.rowIndex()),
                    isTombstone,
                    isDropped(dropped, rowIndex, file.metadata.getMaxSequence()));
            fileRows[rowIndex] = null;
        }
    }
}
