package io.mergepool.shard.write;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.SequenceRange;
import io.mergepool.protocol.StatementSnapshot;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.storage.DeltaReader;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.visibility.VersionFilter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link VersionFilter} of a shard over all its earlier rows: those of its table or, if the table is unloaded or has
 * failed, its files and unflushed blocks. For the shard's serial executor, except {@link #setManifest}.
 */
final class LateRowFilter {
    private record Blocks(List<byte[]> encodedRows, long firstSequence, long lastSequence) {}

    private record Drop(PartitionTombstone tombstone, long slot) {}

    private final HostContext context;
    private final TableSchema schema;
    /** Guarded by this, like manifest. The flusher holds the same arrays, and reserves their memory. */
    private final Deque<Blocks> unflushedBlocks = new ArrayDeque<>();

    private final Deque<Drop> unflushedDrops = new ArrayDeque<>();
    private Manifest manifest;

    LateRowFilter(HostContext context, Manifest manifest) {
        this.context = context;
        this.schema = TableSchema.fromMessage(manifest.getSchema());
        this.manifest = manifest;
    }

    synchronized void setManifest(Manifest durableManifest) {
        manifest = durableManifest;
        unflushedBlocks.removeIf(blocks -> blocks.lastSequence <= durableManifest.getFlushedSequence());
        unflushedDrops.removeIf(drop -> drop.slot < durableManifest.getLog().getNextSlot());
    }

    synchronized void addTombstone(PartitionTombstone tombstone, long slot) {
        unflushedDrops.add(new Drop(tombstone, slot));
    }

    /** Records accepted rows. */
    synchronized void addBlocks(List<byte[]> blocks, long firstSequence, long lastSequence) {
        unflushedBlocks.add(new Blocks(List.copyOf(blocks), firstSequence, lastSequence));
    }

    /**
     * Returns the ascending indexes of the {@code rows} that are not late. Blocks.
     *
     * @param table null unless it has every accepted row
     */
    int[] selectAcceptedRows(
            RowBatch rows,
            long expiredSequence,
            @Nullable StatementSnapshot statementSnapshot,
            List<SequenceRange> laterSequences,
            @Nullable ShardTable table) {
        VersionFilter filter =
                new VersionFilter(schema, rows, expiredSequence, statementSnapshot, context.environment.pageCache());
        filter.setLaterSequences(laterSequences);
        if (table != null) {
            try (ShardSnapshot snapshot = table.acquireSnapshot()) {
                filter.searchSnapshot(snapshot);
            }
        } else if (SafetyRule.UNLOADED_SHARD_FILTERS_LATE_ROWS.isEnforced()) {
            searchFiles(filter);
        }
        return filter.selectAcceptedRows();
    }

    /** Holds the metadata of only one base file at a time. */
    private void searchFiles(VersionFilter filter) {
        List<FileMetadata> files;
        TableSchema fileSchema;
        List<Blocks> blocks;
        synchronized (this) {
            files = manifest.getFilesList();
            fileSchema = TableSchema.fromMessage(manifest.getSchema());
            blocks = List.copyOf(unflushedBlocks);
            filter.setUnflushedTombstones(
                    unflushedDrops.stream().map(Drop::tombstone).toList());
        }
        FileCache cache = context.environment.fileCache();
        for (Blocks group : blocks) {
            long sequence = group.firstSequence;
            for (byte[] block : group.encodedRows) {
                RowBatch rows = BatchCodec.decode(block);
                filter.searchRows(rows, sequence);
                sequence += rows.rowCount();
            }
        }
        DeltaReader.readDeltaFiles(schema, files, cache, filter::searchRows);
        for (FileMetadata metadata : KeyRanges.selectFiles(files, FileKind.BASE)) {
            BaseFile file = BaseFile.open(metadata, fileSchema, 0, cache);
            try {
                filter.searchFile(file);
            } finally {
                file.close();
            }
        }
    }
}
