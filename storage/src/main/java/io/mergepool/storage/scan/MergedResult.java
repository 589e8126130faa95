package io.mergepool.storage.scan;

import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.ScanRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges partial results that are each in key order. */
final class MergedResult extends ResultIterator {
    private final List<BatchCursor> cursors;
    private final int columnCount;
    private @Nullable CursorHeap<BatchCursor> heap;

    MergedResult(List<BatchIterator> inputs, TableSchema schema, ScanRequest request, Runnable closeInputs) {
        super(request.getRowLimit(), closeInputs);
        List<ColumnType> columnTypes = Scans.getResultTypes(schema, request);
        this.columnCount = columnTypes.size();
        KeyCodec keyCodec = new KeyCodec(
                columnTypes,
                schema.keyColumnIndexes().stream()
                        .map(request.getColumnIndexesList()::indexOf)
                        .toList());
        this.cursors =
                inputs.stream().map(input -> new BatchCursor(input, keyCodec)).toList();
    }

    @Override
    @Nullable
    RowBatch computeBatch(long maxRowCount) {
        if (heap == null) {
            heap = new CursorHeap<>(cursors);
        }
        int rowLimit = (int) Math.min(maxRowCount, TARGET_BATCH_ROW_COUNT);
        InterleavedRows rows = new InterleavedRows();
        cursors.forEach(cursor -> cursor.sourceIndex = -1);
        for (long sizeBytes = 0; rows.getRowCount() < rowLimit && sizeBytes < TARGET_BATCH_BYTES; ) {
            BatchCursor cursor = heap.advanceRow();
            if (cursor == null) {
                break;
            }
            if (cursor.sourceIndex < 0) {
                cursor.sourceIndex = rows.addSource(cursor.batch.columns()::get);
            }
            rows.addRow(cursor.sourceIndex, cursor.rowIndex);
            sizeBytes += cursor.averageRowBytes;
        }
        return rows.buildBatch(columnCount);
    }

    private static final class BatchCursor extends KeyCursor {
        private final BatchIterator input;
        private final KeyCodec keyCodec;
        private RowBatch batch = new RowBatch(0, List.of(), null);
        private int[] keyOffsets = new int[0];
        private int rowIndex;
        private long averageRowBytes;

        /** The index of batch among the sources of the result batch, or -1. */
        private int sourceIndex;

        BatchCursor(BatchIterator input, KeyCodec keyCodec) {
            this.input = input;
            this.keyCodec = keyCodec;
        }

        @Override
        public boolean advanceRow() {
            for (rowIndex++; rowIndex >= batch.rowCount(); rowIndex = 0) {
                RowBatch nextBatch = input.readBatch();
                if (nextBatch == null) {
                    return false;
                }
                batch = nextBatch;
                sourceIndex = -1;
                BytesVector keys = keyCodec.encodeKeys(batch);
                keyData = keys.data();
                keyOffsets = keys.offsets();
                averageRowBytes = RowBatches.estimateSizeBytes(batch) / Math.max(1, batch.rowCount());
            }
            setKey(keyData, keyOffsets[rowIndex], keyOffsets[rowIndex + 1]);
            return true;
        }
    }
}
