package io.mergepool.shard.write;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.SequenceRange;
import io.mergepool.protocol.StatementSnapshot;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.StoredFileErrors;
import io.mergepool.shard.bulk.BulkManifests;
import io.mergepool.shard.compaction.TombstoneRetention;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.wal.TableEdits;
import io.mergepool.storage.PreparedBatch;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.visibility.VersionFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns a shard's log entries into published rows with sequences, and into blocks to flush. The late rows of a table with a
 * version column get no sequence.
 */
final class RowPublisher {
    /**
     * @param commit null if the entries are left to the next owner
     * @param lastSequences for each entry, the shard's last sequence once that entry is applied
     */
    record Publication(@Nullable Commit commit, ImmutableLongArray lastSequences) {}

    /** Without a table, the filter reads all delta files for each group of batches. */
    private static final long UNLOADED_GROUP_BYTES = 64L << 20;

    /** Smaller pieces, as a table with many shards has, are encoded again as one block. Each block costs a merge time. */
    private static final int MIN_BLOCK_ROW_COUNT = 32;

    private static final long NO_BEGIN_SLOT = -1;

    private final HostContext context;
    private final OwnedShard shard;
    private final LateRowFilter filter;
    private final RowSelections selections;
    private volatile TableSchema schema;
    private volatile long committedSequence;
    private volatile long firstUnappliedSlot = Long.MAX_VALUE;
    /** Serial executor only. The tombstones up to this sequence reject no row. */
    private long expiredSequence;
    /** Serial executor only. The slot of the begin record of the shard's reservation, or NO_BEGIN_SLOT. */
    private long beginSlot;

    /** Serial executor only. Those of the manifest's {@code BulkOverlap}, until its commit record. */
    private List<SequenceRange> laterSequences;

    /** Serial executor only. See {@code Manifest.tombstone_hold_sequence}. */
    private long tombstoneHoldSequence;
    /** Serial executor only. Once set, committed rows still reach the flusher but are no longer published. */
    private @Nullable RuntimeException tableError;

    RowPublisher(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.committedSequence = shard.getManifest().getFlushedSequence();
        this.expiredSequence = shard.getManifest().getExpiredSequence();
        this.beginSlot = findBeginSlot(shard.getManifest());
        this.laterSequences = SafetyRule.ROWS_BEFORE_BLIND_BULK_COMMIT_LOSE_TIES.isEnforced()
                ? shard.getManifest().getBulkOverlap().getLaterSequencesList()
                : List.of();
        this.tombstoneHoldSequence = shard.getManifest().getTombstoneHoldSequence();
        this.schema = TableSchema.fromMessage(shard.getManifest().getSchema());
        this.filter = new LateRowFilter(context, shard.getManifest());
        this.selections = new RowSelections(shard.getManifest());
    }

    private static long findBeginSlot(Manifest manifest) {
        if (manifest.hasBulkOverlap()) {
            return manifest.getBulkOverlap().getBeginSlot();
        }
        return manifest.hasBulk() ? manifest.getBulk().getBeginSlot() : NO_BEGIN_SLOT;
    }

    /** Returns the sequence of the last accepted row. Thread-safe. */
    long getCommittedSequence() {
        return committedSequence;
    }

    /** Returns the schema after the last applied entry. Thread-safe. */
    TableSchema getSchema() {
        return schema;
    }

    /** Returns whether the table lacks committed rows. Serial executor only. */
    boolean hasFailed() {
        return tableError != null;
    }

    /** Keeps all further rows out of the table of a shard that is being released. Serial executor only. */
    void stopPublishing() {
        if (tableError == null) {
            tableError = context.createNotOwnerError(shard.getId());
        }
    }

    /** Returns the slot from which entries are left to the next owner, or Long.MAX_VALUE. Thread-safe. */
    long getFirstUnappliedSlot() {
        return SafetyRule.UNFILTERED_ENTRIES_STAY_IN_LOG.isEnforced() ? firstUnappliedSlot : Long.MAX_VALUE;
    }

    /** Event loop only. */
    void handleManifestChange() {
        filter.setManifest(shard.getManifest());
    }

    /** Serial executor only. */
    synchronized Publication publishEntries(LogPosition position, List<LogEntry> entries) {
        long firstSequence = committedSequence + 1;
        List<byte[]> blocks = new ArrayList<>();
        Deque<Integer> acceptedCounts = new ArrayDeque<>();
        TableEdits edits = new TableEdits(new ArrayList<>(), new ArrayList<>());
        if (firstUnappliedSlot == Long.MAX_VALUE) {
            try {
                applyEntries(position, entries, blocks, acceptedCounts, edits);
            } catch (RuntimeException error) {
                handleFilterError(position, error);
            }
        }
        if (firstUnappliedSlot != Long.MAX_VALUE) {
            return new Publication(
                    null, ImmutableLongArray.copyOf(Collections.nCopies(entries.size(), committedSequence)));
        }
        long loggedRowCount = 0;
        long loggedBytes = 0;
        long rowCount = 0;
        List<ProducerState> requests = new ArrayList<>();
        ImmutableLongArray.Builder lastSequences = ImmutableLongArray.builder(entries.size());
        for (LogEntry entry : entries) {
            loggedRowCount += entry.getRowCount();
            loggedBytes += entry.getExpandedBytes();
            rowCount += entry.getRowCount() == 0 ? 0 : acceptedCounts.removeFirst();
            lastSequences.add(firstSequence + rowCount - 1);
            if (entry.hasProducer()) {
                requests.add(entry.getProducer());
            }
        }
        long expandedBytes = loggedBytes;
        if (rowCount < loggedRowCount) {
            expandedBytes = parseBatches(blocks).stream()
                    .mapToLong(EncodedBatch::getExpandedBytes)
                    .sum();
            removeLateRowsFromBacklog(loggedRowCount - rowCount, loggedBytes - expandedBytes);
        }
        if (shard.isServing()) {
            context.metrics.acknowledgedRows.increment((double) loggedRowCount);
        }
        return new Publication(
                new Commit(
                        position,
                        firstSequence,
                        blocks,
                        rowCount,
                        expandedBytes,
                        selections.finishCommit(),
                        requests,
                        expiredSequence,
                        tombstoneHoldSequence,
                        edits,
                        entries.getFirst().hasBulk()
                                ? Optional.of(applyBulkStep(entries.getFirst().getBulk(), position.firstSlot()))
                                : Optional.empty()),
                lastSequences.build());
    }

    /**
     * Applies a begin or abort record, or a commit record whose files are live. None changes a visible row. Returns the edit with which
     * a flush stores it.
     */
    private UnaryOperator<Manifest> applyBulkStep(BulkStep step, long slot) {
        if (step.hasCommittedBeginSlot()) {
            beginSlot = NO_BEGIN_SLOT;
            laterSequences = List.of();
            return manifest -> manifest.toBuilder().clearBulkOverlap().build();
        }
        if (!step.hasBegin()) {
            beginSlot = beginSlot <= step.getAbortedBeginSlot() ? NO_BEGIN_SLOT : beginSlot;
            return manifest -> BulkManifests.removeReservation(manifest, step.getAbortedBeginSlot());
        }
        long lastSequence = committedSequence;
        committedSequence =
                lastSequence + BulkManifests.countReservedSequences(schema.versioning() != null, step.getBegin());
        beginSlot = slot;
        return manifest -> BulkManifests.reserveSequences(manifest, slot, step.getBegin(), lastSequence);
    }

    private void removeLateRowsFromBacklog(long rowCount, long expandedBytes) {
        if (SafetyRule.LATE_ROWS_LEAVE_BACKLOG.isEnforced()) {
            context.executeOnLoop(() -> shard.getBacklog().removeUnflushedRows(rowCount, expandedBytes));
        }
    }

    /** Rows that may be late must not be flushed, so they and all later ones stay in the log. */
    private void handleFilterError(LogPosition position, RuntimeException error) {
        firstUnappliedSlot = position.firstSlot();
        tableError = error;
        shard.handleTableError(error);
        if (StoredFileErrors.isMissingOrDamaged(error)) {
            context.executeOnLoop(() -> shard.releaseUnreadableShard(error));
        }
    }

    /** Adds the blocks to flush to {@code blocks}, and the accepted row count of each entry with rows to {@code acceptedCounts}. */
    private void applyEntries(
            LogPosition position,
            List<LogEntry> entries,
            List<byte[]> blocks,
            Deque<Integer> acceptedCounts,
            TableEdits edits) {
        List<byte[]> batches = new ArrayList<>();
        for (LogEntry entry : entries) {
            if (ShardLog.isTableEdit(entry)) {
                applyBatches(batches, null, blocks, acceptedCounts);
                batches.clear();
                applyTableEdit(entry, position.firstSlot(), edits);
            }
            if (ShardLog.isTombstoneHold(entry)) {
                applyBatches(batches, null, blocks, acceptedCounts);
                batches.clear();
                tombstoneHoldSequence = entry.getKind() == LogEntry.Kind.RETAIN_TOMBSTONES ? committedSequence + 1 : 0;
            }
            long loggedExpiredSequence =
                    TombstoneRetention.isExpirySuspended(beginSlot != NO_BEGIN_SLOT) ? 0 : entry.getExpiredSequence();
            if (loggedExpiredSequence > expiredSequence || entry.hasSnapshot()) {
                applyBatches(batches, null, blocks, acceptedCounts);
                batches.clear();
                expiredSequence = Math.max(expiredSequence, loggedExpiredSequence);
            }
            if (entry.getRowCount() > 0 && entry.hasSnapshot()) {
                applyBatches(List.of(entry.getRows().toByteArray()), entry.getSnapshot(), blocks, acceptedCounts);
            } else if (entry.getRowCount() > 0) {
                batches.add(entry.getRows().toByteArray());
            }
        }
        applyBatches(batches, null, blocks, acceptedCounts);
    }

    /** Applies {@code entry} and adds it to {@code edits}. */
    private void applyTableEdit(LogEntry entry, long slot, TableEdits edits) {
        if (entry.getKind() == LogEntry.Kind.EXTEND_SCHEMA) {
            edits.schemas().add(entry.getSchema());
            if (entry.getSchema().getColumnsCount() > schema.columns().size()) {
                schema = TableSchema.fromMessage(entry.getSchema());
                editTable(table -> table.extendSchema(schema));
            }
            return;
        }
        PartitionTombstone tombstone = PartitionTombstone.newBuilder()
                .setPartitions(entry.getPartitions())
                .setMaxSequence(committedSequence)
                .build();
        edits.tombstones().add(tombstone);
        filter.addTombstone(tombstone, slot);
        editTable(table -> table.dropPartitions(tombstone));
    }

    /** Serial executor only. Does nothing if the table lacks committed rows. */
    void editTable(Consumer<ShardTable> edit) {
        if (tableError == null && shard.isLoaded()) {
            try {
                edit.accept(shard.getTable());
            } catch (RuntimeException error) {
                tableError = error;
                shard.handleTableError(error);
            }
        }
    }

    private void applyBatches(
            List<byte[]> batches,
            @Nullable StatementSnapshot snapshot,
            List<byte[]> blocks,
            Deque<Integer> acceptedCounts) {
        int startIndex = 0;
        for (List<EncodedBatch> group : shard.isLoaded()
                ? BatchCodec.groupBySize(parseBatches(batches))
                : BatchCodec.groupBySize(parseBatches(batches), UNLOADED_GROUP_BYTES)) {
            try (MemoryReservation memory =
                    context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.LOG)) {
                blocks.addAll(applyGroup(
                        group,
                        batches.subList(startIndex, startIndex + group.size()),
                        snapshot,
                        acceptedCounts,
                        memory));
            }
            startIndex += group.size();
        }
    }

    private static List<EncodedBatch> parseBatches(List<byte[]> batches) {
        return Lists.transform(batches, data -> new EncodedBatch(data, 0, data.length));
    }

    /** Returns the blocks to flush, also if the rows could not be published. */
    private List<byte[]> applyGroup(
            List<EncodedBatch> group,
            List<byte[]> batches,
            @Nullable StatementSnapshot snapshot,
            Deque<Integer> acceptedCounts,
            MemoryReservation memory) {
        ShardTable table = tableError == null && shard.isLoaded() ? shard.getTable() : null;
        int rowCount = EncodedBatch.countRows(group);
        long publicationBytes = 0;
        for (EncodedBatch batch : group) {
            publicationBytes += PreparedBatch.estimatePublicationBytes(batch);
        }
        if (snapshot == null && laterSequences.isEmpty() && shard.getSchema().versioning() == null) {
            memory.setBytes(table == null ? 0 : publicationBytes);
            group.forEach(batch -> acceptedCounts.add(batch.getRowCount()));
            selections.addAcceptedRows(rowCount);
            return publishRows(table, () -> EncodedBatch.decodeAll(group), rowCount, batches);
        }
        // The accepted rows are a second copy.
        memory.setBytes(2 * publicationBytes + (long) VersionFilter.BYTES_PER_ROW * rowCount);
        RowBatch rows = EncodedBatch.decodeAll(group);
        int[] selection = selections.hasStoredSelection()
                ? selections.getStoredSelection(rowCount)
                : filter.selectAcceptedRows(rows, expiredSequence, snapshot, laterSequences, table);
        selections.addSelection(rowCount, selection);
        countAcceptedRows(group, selection, acceptedCounts);
        if (selection.length == 0) {
            return List.of();
        }
        boolean hasLateRows = selection.length < rowCount;
        RowBatch acceptedRows = hasLateRows ? RowBatches.selectRows(rows, selection, selection.length) : rows;
        return publishRows(
                table,
                () -> acceptedRows,
                selection.length,
                hasLateRows ? List.of(BatchCodec.encode(acceptedRows)) : batches);
    }

    private static void countAcceptedRows(List<EncodedBatch> group, int[] selection, Deque<Integer> acceptedCounts) {
        int endRow = 0;
        int endIndex = 0;
        for (EncodedBatch batch : group) {
            int startIndex = endIndex;
            endRow += batch.getRowCount();
            while (endIndex < selection.length && selection[endIndex] < endRow) {
                endIndex++;
            }
            acceptedCounts.add(endIndex - startIndex);
        }
    }

    /** Assigns the next sequences to the rows of {@code batches}, and returns their blocks. */
    private List<byte[]> publishRows(
            @Nullable ShardTable table, Supplier<RowBatch> decodedRows, int rowCount, List<byte[]> batches) {
        long firstSequence = committedSequence + 1;
        committedSequence = firstSequence + rowCount - 1;
        List<byte[]> blocks = batches;
        if (table != null) {
            try {
                RowBatch rows = decodedRows.get();
                table.publish(table.prepare(rows), firstSequence);
                if (batches.size() > 1 && rowCount / batches.size() < MIN_BLOCK_ROW_COUNT) {
                    blocks = List.of(BatchCodec.encode(rows));
                }
            } catch (RuntimeException error) {
                tableError = error;
                shard.handleTableError(error);
            }
        }
        filter.addBlocks(blocks, firstSequence, committedSequence);
        return blocks;
    }
}
