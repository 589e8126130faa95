package io.mergepool.merge;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.merge.DeltaReader.Block;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adapts a stored block to a merge. A block is one write of up to 64 MiB, with the columns that its table had then, so
 * neither its row count nor its size with today's columns fits in a run.
 */
final class BlockDivider {
    private static final int MAX_ROW_COUNT = 65_536;
    private static final int MAX_VALUE_COUNT = 2 << 20;

    private BlockDivider() {}

    /** Returns the rows of {@code block} in parts that have all {@code columnTypes}. Each is encoded when it is reached. */
    static Iterator<Block> divideBlock(Block block, List<ColumnType> columnTypes) {
        int partRowCount = Math.min(MAX_ROW_COUNT, MAX_VALUE_COUNT / columnTypes.size());
        if (block.getRowCount() <= partRowCount && block.batch().getColumnCount() == columnTypes.size()) {
            return List.of(block).iterator();
        }
        RowBatch rows = block.batch().decode();
        return IntStream.iterate(0, start -> start < rows.rowCount(), start -> start + partRowCount)
                .mapToObj(start -> {
                    byte[] data = BatchCodec.encode(RowBatches.appendNullColumns(
                            RowBatches.sliceRows(rows, start, Math.min(partRowCount, rows.rowCount() - start)),
                            columnTypes.size(),
                            index -> columnTypes.get(index).isBytes()));
                    return new Block(
                            new EncodedBatch(data, 0, data.length),
                            block.firstSequence() + start,
                            block.sequenceColumnIndex());
                })
                .iterator();
    }
}
