package io.mergepool.storage.index;

import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.storage.file.BaseFile;

/**
 * Reads a few values of a key column from the key index. A page of text keys is often most of a row's bytes, and it is
 * evicted from the cache before the index.
 */
public final class IndexedColumns {
    /** Decoding more keys costs far more than reading and verifying their page. */
    private static final int MAX_ROW_COUNT = 200;

    private IndexedColumns() {}

    /**
     * Returns whether {@code rowCount} values of a column are best read with {@link #readRows}.
     *
     * @param columnIndex a column of the file, which has two more than its table
     */
    public static boolean isReadFromIndex(BaseFile file, int columnIndex, int rowCount) {
        return rowCount <= MAX_ROW_COUNT
                && file.hasKeyIndex()
                && file.schema.keyColumnIndexes().contains(columnIndex)
                && file.schema.columns().get(columnIndex).type().isBytes();
    }

    /** Returns the values of the first {@code count} of rowIndexes. */
    public static ColumnVector readRows(BaseFile file, int columnIndex, int[] rowIndexes, int count) {
        int keyIndex = file.schema.keyColumnIndexes().indexOf(columnIndex);
        KeyCodec keyCodec = new KeyCodec(file.schema);
        KeyIndexCursor cursor = new KeyIndexCursor();
        ColumnBuilder values = new ColumnBuilder(true, count);
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            byte[] key = cursor.readKey(file, file.reader.findPageOfRow(rowIndex), rowIndex)
                    .toByteArray();
            byte[] value = keyCodec.decodeKey(key).get(keyIndex).getBytesValue().toByteArray();
            values.appendBytes(value, 0, value.length);
        }
        return values.build();
    }
}
