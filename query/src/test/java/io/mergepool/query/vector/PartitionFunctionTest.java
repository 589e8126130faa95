package io.mergepool.query.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionFunctionTest {
    /** The keys of the batch total more than an array holds. */
    @Test
    void assignsRepeatedLongKeyToItsShard() {
        List<ColumnType> types = List.of(ColumnType.VARCHAR);
        byte[] value = "x".repeat(1 << 20).getBytes(UTF_8);
        int rowCount = 2100;
        List<ColumnVector> columns =
                List.of(new BytesVector(value, new int[] {0, value.length}, new int[rowCount], null));
        int[] partitions = new int[rowCount];

        PartitionFunction.createByShard(types, List.of(0), List.of(1, 2, 3), _ -> {})
                .assignPartitions(
                        new Batch(types, _ -> {}).wrapRows(new RowBatch(rowCount, columns, null)), partitions);

        assertThat(partitions)
                .containsOnly(
                        1 + new KeyCodec(types, List.of(0)).computeShardIndexes(new RowBatch(1, columns, null), 3)[0]);
    }
}
