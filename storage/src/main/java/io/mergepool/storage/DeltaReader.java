package io.mergepool.storage;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.visibility.PartitionVisibility;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Decodes a shard's delta files in sequence order. */
public final class DeltaReader {
    private DeltaReader() {}

    /** Passes on the rows of the delta files among {@code files} in batches, each with its first sequence. Blocks. */
    public static void readDeltaFiles(
            TableSchema schema, List<FileMetadata> files, FileCache cache, ObjLongConsumer<RowBatch> consumer) {
        DroppedPartitions dropped = DroppedPartitions.fromFiles(schema, files);
        cache.readFiles(SequenceRanges.sortDeltaFiles(files), data -> {
            List<EncodedBatch> fileBlocks = DeltaFile.readBlocks(data, data.length);
            long sequence = DeltaFile.getFirstSequence(data);
            // A block is often one small write, and larger batches cost less per row.
            for (List<EncodedBatch> blocks : BatchCodec.groupBySize(fileBlocks)) {
                RowBatch rows = EncodedBatch.decodeAll(blocks);
                consumer.accept(
                        dropped == null ? rows : PartitionVisibility.markDroppedRows(schema, dropped, rows, sequence),
                        sequence);
                sequence += rows.rowCount();
            }
        });
    }
}
