package io.mergepool.query.vector;

import com.google.common.primitives.Ints;
import io.mergepool.format.ColumnType;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Assigns rows to partitions by their key columns. For one thread at a time. */
public interface PartitionFunction {
    /** Stores the partition index of each row of {@code batch} in {@code partitions}. */
    void assignPartitions(Batch batch, int[] partitions);

    static PartitionFunction createByHash(
            List<Integer> keyIndexes, long seed, int partitionCount, LongConsumer reserveBytes) {
        ScanBuffers scratch = new ScanBuffers(reserveBytes);
        return (batch, partitions) -> {
            int count = batch.getRowCount();
            long[] hashes = RowHasher.hashRows(batch, keyIndexes, seed, scratch.getValues(count));
            for (int index = 0; index < count; index++) {
                partitions[index] = (int) (((hashes[index] >>> 32) * partitionCount) >>> 32);
            }
        };
    }

    /**
     * Assigns a row to the partition of the shard that it would have in a table that is distributed by {@code keyIndexes}.
     * No table has a key with NULL, and such rows get partition 0.
     */
    static PartitionFunction createByShard(
            List<ColumnType> types,
            List<Integer> keyIndexes,
            List<Integer> partitionsByShard,
            LongConsumer reserveBytes) {
        KeyCodec keyCodec = new KeyCodec(types, keyIndexes);
        int[] shardPartitions = Ints.toArray(partitionsByShard);
        ScanBuffers scratch = new ScanBuffers(reserveBytes);
        Batch selected = new Batch(types, reserveBytes);
        return (batch, partitions) -> {
            int count = batch.getRowCount();
            Arrays.fill(partitions, 0, count, 0);
            int[] rows = Batch.ALL_ROWS;
            Batch source = batch;
            for (int keyIndex : keyIndexes) {
                boolean[] nulls = source.getColumn(keyIndex).nulls();
                if (nulls != null) {
                    int[] keptRows = scratch.getSelection(batch.getRowCount());
                    count = Selections.selectByFlags(nulls, false, rows, count, keptRows);
                    rows = keptRows;
                    source = selected.selectRows(batch, rows, count);
                }
            }
            List<ColumnVector> keyColumns =
                    keyIndexes.stream().map(source::getColumn).toList();
            if (keyCodec.getFixedLength() < 0) {
                // A join or a dictionary repeats a long value at no cost, so such keys are encoded one at a time.
                for (int index = 0; index < count; index++) {
                    byte[] key = keyCodec.encodeKey(keyColumns, index);
                    partitions[rows[index]] =
                            shardPartitions[KeyCodec.getShardIndex(key, 0, key.length, shardPartitions.length)];
                    LargeValues.checkActive(key.length, reserveBytes);
                }
                return;
            }
            BytesVector keys = keyCodec.encodeKeyColumns(keyColumns, count);
            int[] offsets = keys.offsets();
            for (int index = 0; index < count; index++) {
                partitions[rows[index]] = shardPartitions[
                        KeyCodec.getShardIndex(
                                keys.data(), offsets[index], offsets[index + 1], shardPartitions.length)];
            }
        };
    }
}
