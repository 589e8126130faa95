package io.mergepool.format.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CombinedBlocksTest {
    private static final List<ColumnType> TYPES =
            List.of(ColumnType.BIGINT, ColumnType.VARCHAR, ColumnType.VARCHAR, ColumnType.BIGINT);

    private final Random random = new Random(1);

    private byte[] createBlock(int rowCount, int columnCount) {
        RowBatchBuilder rows = new RowBatchBuilder(TYPES.subList(0, columnCount));
        for (int index = 0; index < rowCount; index++) {
            Object[] values = new Object[columnCount];
            values[0] = 7_000_000_000L + random.nextInt(1_000_000);
            if (random.nextInt(6) == 0) {
                rows.appendTombstone(values);
                continue;
            }
            values[1] = "state-" + random.nextInt(3);
            values[2] = random.nextBoolean() ? null : Long.toString(random.nextLong());
            if (columnCount > 3) {
                values[3] = (long) random.nextInt(100);
            }
            rows.appendUpsert(values);
        }
        return BatchCodec.encode(rows.build());
    }

    /** Each row is its values and whether it is a tombstone. */
    private static List<List<Object>> decodeRows(List<byte[]> blocks) {
        List<List<Object>> rows = new ArrayList<>();
        for (byte[] block : blocks) {
            RowBatch batch = BatchCodec.decode(block);
            List<List<Object>> values =
                    RowBatches.toObjects(batch, TYPES.subList(0, batch.columns().size()));
            EncodedBatch encoded = new EncodedBatch(block, 0, block.length);
            for (int index = 0; index < batch.rowCount(); index++) {
                rows.add(List.of(values.get(index), encoded.isTombstone(index)));
            }
        }
        return rows;
    }

    private static long getFileBytes(List<byte[]> blocks) {
        return DeltaFile.writeEncoded("delta", blocks, 1).metadata().getSizeBytes();
    }

    @Test
    void keepsRowsOfSmallBlocksAcrossAddedColumn() {
        List<byte[]> blocks = IntStream.range(0, 2_000)
                .mapToObj(index -> createBlock(random.nextInt(5), index < 700 ? 3 : 4))
                .toList();

        List<byte[]> combined = DeltaFile.combineSmallBlocks(blocks, TYPES.size());

        assertThat(decodeRows(combined)).isEqualTo(decodeRows(blocks));
        assertThat(getFileBytes(combined)).isLessThan(getFileBytes(blocks) / 2);
    }

    @Test
    void copiesBlocksOfManyRows() {
        List<byte[]> blocks = List.of(createBlock(50, 4), createBlock(50, 4));

        assertThat(DeltaFile.combineSmallBlocks(blocks, TYPES.size())).containsExactlyElementsOf(blocks);
    }

    /** Each block stores its one value in no bits, which a common frame of reference would widen to 64. */
    @Test
    void keepsBlocksThatWouldGrow() {
        List<byte[]> blocks = new ArrayList<>();
        for (long value : new long[] {Long.MIN_VALUE, Long.MAX_VALUE}) {
            RowBatchBuilder rows = new RowBatchBuilder(TYPES.subList(0, 1));
            IntStream.range(0, 1_000).forEach(_ -> rows.appendUpsert(value));
            blocks.add(BatchCodec.encode(rows.build()));
        }

        assertThat(DeltaFile.combineSmallBlocks(blocks, 1)).containsExactlyElementsOf(blocks);
    }
}
