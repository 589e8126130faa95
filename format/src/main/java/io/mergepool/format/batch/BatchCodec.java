package io.mergepool.format.batch;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.key.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Converts a {@link RowBatch} to and from compact, self-describing bytes; docs/internals/file-formats.md has the layout. The
 * bytes carry no checksum: their container does.
 */
public final class BatchCodec {
    /** Bounds the memory that decoding malformed bytes can allocate. */
    public static final int MAX_ROW_COUNT = 1 << 25;

    static final int FORMAT_VERSION = 1;
    static final int LONGS = 0;
    static final int PLAIN_BYTES = 1;
    static final int DICTIONARY_BYTES = 2;
    static final int HAS_NULLS = 0x80;

    // The packing of a column's string bytes.
    static final int RAW_PACKING = 0;
    static final int ASCII_PACKING = 1;
    static final int UUID_PACKING = 2;

    /** Above the largest write, whose output would otherwise be copied as it grows. */
    private static final int MAX_INITIAL_OUTPUT_BYTES = 65 << 20;

    private static final int MAX_GROUP_BYTES = 8 << 20;

    private BatchCodec() {}

    public static byte[] encode(RowBatch batch) {
        ByteOutput output = createOutput(RowBatches.estimateSizeBytes(batch));
        encode(batch, output);
        return output.toByteArray();
    }

    /** Appends {@code batch} to {@code output}. */
    public static void encode(RowBatch batch, ByteOutput output) {
        int rowCount = checkRowCount(batch);
        int[] rows = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            rows[rowIndex] = rowIndex;
        }
        new BatchEncoder(batch, rowCount).encodeRows(rows, rowCount, output);
    }

    /** Encodes the rows of each shard that has any, in their original order. The result is keyed by shard index. */
    public static SortedMap<Integer, byte[]> encodeByShard(RowBatch batch, KeyCodec keyCodec, int shardCount) {
        return encodeByShard(batch, keyCodec.computeShardIndexes(batch, shardCount), shardCount);
    }

    /** Like {@link #encodeByShard(RowBatch, KeyCodec, int)}, given the shard of each row. */
    public static SortedMap<Integer, byte[]> encodeByShard(RowBatch batch, int[] shardIndexes, int shardCount) {
        int rowCount = checkRowCount(batch);
        int[] positions = new int[shardCount];
        int maxRowCount = 0;
        for (int shardIndex : shardIndexes) {
            maxRowCount = Math.max(maxRowCount, ++positions[shardIndex]);
        }
        int[][] shardRows = new int[shardCount][];
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            shardRows[shardIndex] = new int[positions[shardIndex]];
        }
        for (int rowIndex = rowCount - 1; rowIndex >= 0; rowIndex--) {
            shardRows[shardIndexes[rowIndex]][--positions[shardIndexes[rowIndex]]] = rowIndex;
        }
        BatchEncoder encoder = new BatchEncoder(batch, maxRowCount);
        ByteOutput output = createOutput(RowBatches.estimateSizeBytes(batch) * maxRowCount / Math.max(1, rowCount));
        SortedMap<Integer, byte[]> encodedBatches = new TreeMap<>();
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            if (shardRows[shardIndex].length > 0) {
                output.setSize(0);
                encoder.encodeRows(shardRows[shardIndex], shardRows[shardIndex].length, output);
                encodedBatches.put(shardIndex, output.toByteArray());
            }
        }
        return encodedBatches;
    }

    private static ByteOutput createOutput(long expectedBytes) {
        return new ByteOutput(Math.clamp(expectedBytes + expectedBytes / 64, 0, MAX_INITIAL_OUTPUT_BYTES));
    }

    private static int checkRowCount(RowBatch batch) {
        if (batch.rowCount() > MAX_ROW_COUNT) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The batch has %d rows; the limit is %d".formatted(batch.rowCount(), MAX_ROW_COUNT));
        }
        return batch.rowCount();
    }

    /**
     * Cuts {@code batches} into consecutive groups for {@link EncodedBatch#decodeAll}. The batches of a group have the
     * same column count, and they decode to at most 8 MiB unless there is only one.
     */
    public static List<List<EncodedBatch>> groupBySize(List<EncodedBatch> batches) {
        return groupBySize(batches, MAX_GROUP_BYTES);
    }

    /** Like {@link #groupBySize(List)}, with {@code maxGroupBytes} as the limit. */
    public static List<List<EncodedBatch>> groupBySize(List<EncodedBatch> batches, long maxGroupBytes) {
        List<List<EncodedBatch>> groups = new ArrayList<>();
        long groupBytes = 0;
        for (EncodedBatch batch : batches) {
            long decodedBytes = batch.estimateLogicalBytes();
            if (groups.isEmpty()
                    || groupBytes + decodedBytes > maxGroupBytes
                    || groups.getLast().getFirst().getColumnCount() != batch.getColumnCount()) {
                groups.add(new ArrayList<>());
                groupBytes = 0;
            }
            groups.getLast().add(batch);
            groupBytes += decodedBytes;
        }
        return groups;
    }

    public static RowBatch decode(byte[] data) {
        return decode(data, 0, data.length);
    }

    /** Decodes exactly one batch, which shares no array with {@code data}. Malformed bytes fail with CORRUPT_DATA. */
    public static RowBatch decode(byte[] data, int offset, int length) {
        return new EncodedBatch(data, offset, length).decode();
    }
}
