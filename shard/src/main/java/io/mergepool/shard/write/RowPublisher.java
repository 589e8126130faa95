package io.mergepool.shard.write;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.LogPosition;
import io.mergepool.storage.PreparedBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a shard's log entries into published rows with sequences, and into blocks to flush. */
final class RowPublisher {
    /** @param lastSequences for each entry, the shard's last sequence once that entry is applied */
    record Publication(Commit commit, ImmutableLongArray lastSequences) {}

    /** Smaller pieces, as a table with many shards has, are encoded again as one block. Each block costs a merge time. */
    private static final int MIN_BLOCK_ROW_COUNT = 32;

    private final HostContext context;
    private final OwnedShard shard;
    private volatile long committedSequence;
    /** Serial executor only. Once set, committed rows still reach the flusher but are no longer published. */
    private @Nullable RuntimeException tableError;

    RowPublisher(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.committedSequence = shard.getManifest().getFlushedSequence();
    }

    /** Returns the sequence of the last published row. Thread-safe. */
    long getCommittedSequence() {
        return committedSequence;
    }

    /** Returns whether the table lacks committed rows. Serial executor only. */
    boolean hasFailed() {
        return tableError != null;
    }

    /** Serial executor only. */
    Publication publishEntries(LogPosition position, List<LogEntry> entries) {
        long firstSequence = committedSequence + 1;
        long rowCount = 0;
        long expandedBytes = 0;
        List<byte[]> batches = new ArrayList<>();
        List<ProducerState> requests = new ArrayList<>();
        ImmutableLongArray.Builder lastSequences = ImmutableLongArray.builder(entries.size());
        for (LogEntry entry : entries) {
            rowCount += entry.getRowCount();
            expandedBytes += entry.getExpandedBytes();
            lastSequences.add(firstSequence + rowCount - 1);
            if (entry.getRowCount() > 0) {
                batches.add(entry.getRows().toByteArray());
            }
            if (entry.hasProducer()) {
                requests.add(entry.getProducer());
            }
        }
        List<byte[]> blocks = publishBatches(batches, firstSequence);
        committedSequence = firstSequence + rowCount - 1;
        if (shard.isServing()) {
            context.metrics.acknowledgedRows.increment((double) rowCount);
        }
        return new Publication(
                new Commit(position, firstSequence, blocks, rowCount, expandedBytes, requests), lastSequences.build());
    }

    /** Returns the blocks to flush, also if the rows could not be published. */
    private List<byte[]> publishBatches(List<byte[]> batches, long firstSequence) {
        if (tableError == null && shard.isLoaded()) {
            try (MemoryReservation memory =
                    context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.LOG)) {
                List<byte[]> blocks = new ArrayList<>();
                long sequence = firstSequence;
                int startIndex = 0;
                for (List<EncodedBatch> group : BatchCodec.groupBySize(
                        Lists.transform(batches, data -> new EncodedBatch(data, 0, data.length)))) {
                    List<byte[]> pieces = batches.subList(startIndex, startIndex + group.size());
                    startIndex += group.size();
                    memory.setBytes(group.stream()
                            .mapToLong(PreparedBatch::estimatePublicationBytes)
                            .sum());
                    RowBatch rows = EncodedBatch.decodeAll(group);
                    shard.getTable().publish(shard.getTable().prepare(rows), sequence);
                    sequence += rows.rowCount();
                    boolean hasSmallPieces = pieces.size() > 1 && rows.rowCount() / pieces.size() < MIN_BLOCK_ROW_COUNT;
                    blocks.addAll(hasSmallPieces ? List.of(BatchCodec.encode(rows)) : pieces);
                }
                return blocks;
            } catch (RuntimeException error) {
                tableError = error;
                shard.handleTableError(error);
            }
        }
        return batches;
    }
}
