package io.mergepool.shard.wal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.TableWrite;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Concatenates the small batches that several blind writes have for each shard of one table. In a large group a batch has only a few
 * rows, so that its headers are a third of its bytes, and the leader's and the owner's work is mostly per batch.
 */
final class RecordCombiner {
    /** The rows of records with equal keys have the same columns. */
    record Key(String tenantName, long tenantId, long catalogVersion, long tableId, int columnCount) {}

    /** Larger batches gain too little to pay for decoding them. */
    private static final int MAX_MEAN_BATCH_ROW_COUNT = 32;

    /** The objects with which an EncodedBatch describes a column. */
    private static final int PARSED_COLUMN_BYTES = 160;

    private RecordCombiner() {}

    /** Returns nothing if {@code request} is not to be combined. */
    static Optional<Key> findKey(CommitRequest request) {
        TableWrite write = request.getWrites(0);
        long rowCount = write.getBatchesList().stream()
                .mapToLong(ShardBatch::getRowCount)
                .sum();
        return request.getWritesCount() > 1 || rowCount > (long) MAX_MEAN_BATCH_ROW_COUNT * write.getBatchesCount()
                ? Optional.empty()
                : Optional.of(new Key(
                        request.getRecord().getTenantName(),
                        request.getRecord().getTenantId(),
                        request.getCatalogPrecondition().getCatalogVersion(),
                        write.getTableId(),
                        parseBatch(write.getBatches(0)).getColumnCount()));
    }

    /** Returns the memory that {@code request} adds to {@link #combineWrites}: its decoded rows, and one parsed batch at a time. */
    static long estimateMemoryBytes(CommitRequest request, Key key) {
        long sizeBytes = (long) PARSED_COLUMN_BYTES * key.columnCount();
        for (ShardBatch batch : request.getWrites(0).getBatchesList()) {
            sizeBytes += batch.getExpandedBytes() + (long) Long.BYTES * key.columnCount() * batch.getRowCount();
        }
        return sizeBytes;
    }

    /** Returns writes with the effect of those of {@code requests}, in their order. Several requests must have one key. */
    static List<TableWrite> combineWrites(List<CommitRequest> requests) {
        if (requests.size() == 1) {
            return requests.getFirst().getWritesList();
        }
        ListMultimap<Integer, ShardBatch> batchesByShardIndex =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (CommitRequest request : requests) {
            request.getWrites(0)
                    .getBatchesList()
                    .forEach(batch -> batchesByShardIndex.put(batch.getShardIndex(), batch));
        }
        TableWrite.Builder write = TableWrite.newBuilder()
                .setTableId(requests.getFirst().getWrites(0).getTableId());
        Multimaps.asMap(batchesByShardIndex).values().forEach(batches -> write.addBatches(combineBatches(batches)));
        return List.of(write.build());
    }

    private static ShardBatch combineBatches(List<ShardBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        RowBatch rows = EncodedBatch.decodeAll(
                batches.stream().map(RecordCombiner::parseBatch).toList());
        return CommitMessages.createBatch(batches.getFirst().getShardIndex(), BatchCodec.encode(rows)).toBuilder()
                .setKeyHashes(combineKeyHashes(batches, rows.rowCount()))
                .build();
    }

    /** Returns the hashes of all tombstones and then those of all upserts, or none if a batch lacks its own. */
    private static ByteString combineKeyHashes(List<ShardBatch> batches, int rowCount) {
        if (batches.stream().anyMatch(batch -> batch.getKeyHashes().size() != Long.BYTES * batch.getRowCount())) {
            return ByteString.EMPTY;
        }
        ByteBuffer hashes = ByteBuffer.allocate(Long.BYTES * rowCount);
        batches.forEach(batch -> batch.getKeyHashes()
                .substring(0, Long.BYTES * batch.getTombstoneCount())
                .copyTo(hashes));
        batches.forEach(batch -> batch.getKeyHashes()
                .substring(Long.BYTES * batch.getTombstoneCount())
                .copyTo(hashes));
        return UnsafeByteOperations.unsafeWrap(hashes.array());
    }

    private static EncodedBatch parseBatch(ShardBatch batch) {
        byte[] rows = batch.getRows().toByteArray();
        return new EncodedBatch(rows, 0, rows.length);
    }
}
