package io.mergepool.format.batch;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One shard's upserts and tombstones in arrival order, with consecutive sequences; docs/internals/file-formats.md has the layout.
 *
 * @param blocks the rows; the first row of the first block has {@code firstSequence}
 */
public record DeltaFile(long firstSequence, List<RowBatch> blocks) {
    /** "MPDF" */
    private static final int MAGIC = 0x4644504D;

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 12;
    private static final int MAX_BLOCK_ROW_COUNT = 16_384;
    private static final int TARGET_BLOCK_BYTES = 4 << 20;

    /** A column takes about 7 bytes besides its values, so a smaller block shrinks by a tenth or more when it is combined. */
    private static final int MAX_SMALL_BLOCK_BYTES_PER_COLUMN = 64;

    private static final int MAX_COMBINED_BLOCK_COUNT = 512;
    private static final int MAX_COMBINED_DECODED_BYTES = 1 << 20;

    /** Encodes {@code batches}, which hold at least one row in all. Consecutive small batches share a block. */
    public static EncodedFile write(String name, TableSchema schema, List<RowBatch> batches, long firstSequence) {
        long rowCount = batches.stream().mapToLong(RowBatch::rowCount).sum();
        Preconditions.checkArgument(rowCount > 0, "Delta file %s has no rows", name);
        RowBatch rows = RowBatches.concatenate(batches);
        int blockRowCount =
                Math.clamp(TARGET_BLOCK_BYTES * rowCount / RowBatches.estimateSizeBytes(rows), 1, MAX_BLOCK_ROW_COUNT);
        List<byte[]> blocks = new ArrayList<>();
        for (int start = 0; start < rowCount; start += blockRowCount) {
            int count = Math.min(blockRowCount, rows.rowCount() - start);
            blocks.add(BatchCodec.encode(RowBatches.sliceRows(rows, start, count)));
        }
        BytesVector keys = new KeyCodec(schema).encodeKeys(rows);
        int minIndex = 0;
        int maxIndex = 0;
        for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
            if (KeyCodec.compareKeys(keys, rowIndex, keys, maxIndex) > 0) {
                maxIndex = rowIndex;
            } else if (KeyCodec.compareKeys(keys, rowIndex, keys, minIndex) < 0) {
                minIndex = rowIndex;
            }
        }
        EncodedFile file = writeEncoded(name, blocks, firstSequence);
        return new EncodedFile(
                file.data(),
                file.metadata().toBuilder()
                        .setMinKey(Values.getScalar(keys, minIndex).getBytesValue())
                        .setMaxKey(Values.getScalar(keys, maxIndex).getBytesValue())
                        .build());
    }

    /**
     * Like {@link #write}, but copies each {@link BatchCodec} encoding as one block. That takes almost no CPU time; the
     * file is larger if the batches are small, and its metadata has no key bounds.
     */
    public static EncodedFile writeEncoded(String name, List<byte[]> encodedBatches, long firstSequence) {
        long sizeBytes = HEADER_BYTES + Long.BYTES;
        for (byte[] encodedBatch : encodedBatches) {
            sizeBytes += Integer.BYTES + encodedBatch.length;
        }
        byte[] data = new byte[Math.toIntExact(sizeBytes)];
        ByteBuffer output = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
        output.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(/* checksum */ 0).putLong(firstSequence);
        long rowCount = 0;
        long tombstoneCount = 0;
        long expandedBytes = 0;
        Map<Integer, Long> rowCountsByColumnCount = new TreeMap<>();
        for (byte[] encodedBatch : encodedBatches) {
            EncodedBatch block = new EncodedBatch(encodedBatch, 0, encodedBatch.length);
            rowCount += block.getRowCount();
            rowCountsByColumnCount.merge(block.getColumnCount(), (long) block.getRowCount(), Long::sum);
            tombstoneCount += block.countTombstones();
            expandedBytes += block.getExpandedBytes();
            output.putInt(encodedBatch.length).put(encodedBatch);
        }
        Preconditions.checkArgument(rowCount > 0, "Delta file %s has no rows", name);
        output.putInt(HEADER_BYTES - Integer.BYTES, computeBodyChecksum(data, data.length));
        return new EncodedFile(
                data,
                FileMetadata.newBuilder()
                        .setName(name)
                        .setKind(FileKind.DELTA)
                        .setRowCount(rowCount)
                        .setTombstoneCount(tombstoneCount)
                        .setMinSequence(firstSequence)
                        .setMaxSequence(firstSequence + rowCount - 1)
                        .setSizeBytes(data.length)
                        .setExpandedBytes(expandedBytes)
                        .putAllRowCountsByColumnCount(rowCountsByColumnCount)
                        .setChecksum(Bytes.computeCrc32c(data, 0, data.length))
                        .build());
    }

    /**
     * Returns the rows of {@code blocks} in the same order, with consecutive blocks encoded as one where they average only a few rows.
     * A write to a table of many shards leaves such blocks. See journal/store-bytes.md.
     *
     * @param columnCount that of the table
     */
    public static List<byte[]> combineSmallBlocks(List<byte[]> blocks, int columnCount) {
        List<byte[]> result = new ArrayList<>();
        for (List<byte[]> part : Lists.partition(blocks, MAX_COMBINED_BLOCK_COUNT)) {
            if (sumLengths(part) > (long) MAX_SMALL_BLOCK_BYTES_PER_COLUMN * columnCount * part.size()) {
                result.addAll(part);
                continue;
            }
            List<EncodedBatch> batches = part.stream()
                    .map(block -> new EncodedBatch(block, 0, block.length))
                    .toList();
            int start = 0;
            for (List<EncodedBatch> group : BatchCodec.groupBySize(batches, MAX_COMBINED_DECODED_BYTES)) {
                result.addAll(combineGroup(group, part.subList(start, start + group.size())));
                start += group.size();
            }
        }
        return result;
    }

    /** Returns {@code encodings}, which are those of {@code group}, unless one block is smaller. It must not add to the backlog either. */
    private static List<byte[]> combineGroup(List<EncodedBatch> group, List<byte[]> encodings) {
        if (group.size() == 1) {
            return encodings;
        }
        byte[] block = BatchCodec.encode(EncodedBatch.decodeAll(group));
        return block.length < sumLengths(encodings)
                        && new EncodedBatch(block, 0, block.length).getExpandedBytes()
                                <= group.stream()
                                        .mapToLong(EncodedBatch::getExpandedBytes)
                                        .sum()
                ? List.of(block)
                : encodings;
    }

    private static long sumLengths(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }

    /** Returns the sum of {@link EncodedBatch#getExpandedBytes} over a file's blocks, or its size if that is not stored. */
    public static long getExpandedBytes(FileMetadata file) {
        return file.getExpandedBytes() == 0 ? file.getSizeBytes() : file.getExpandedBytes();
    }

    public static long sumExpandedBytes(List<FileMetadata> files) {
        return files.stream().mapToLong(DeltaFile::getExpandedBytes).sum();
    }

    private static int computeBodyChecksum(byte[] data, int size) {
        return Bytes.computeCrc32c(data, HEADER_BYTES, size - HEADER_BYTES);
    }

    /** Decodes a whole file. Any damage fails with CORRUPT_DATA. */
    public static DeltaFile read(byte[] data) {
        List<RowBatch> blocks =
                readBlocks(data, data.length).stream().map(EncodedBatch::decode).toList();
        return new DeltaFile(getFirstSequence(data), blocks);
    }

    /** {@code data} must have passed {@link #readBlocks}. */
    public static long getFirstSequence(byte[] data) {
        return Bytes.getLong(data, HEADER_BYTES);
    }

    /** Verifies the file {@code data[0, size)} and returns its blocks, which refer to data. Damage fails with CORRUPT_DATA. */
    public static List<EncodedBatch> readBlocks(byte[] data, int size) {
        ByteInput input = new ByteInput(data, 0, size);
        int magic = input.readInt();
        int version = input.readInt();
        if (magic != MAGIC || version != FORMAT_VERSION) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Expected a delta file of format version %d: magic=%08x, version=%d"
                            .formatted(FORMAT_VERSION, magic, version));
        }
        int expectedChecksum = input.readInt();
        int actualChecksum = computeBodyChecksum(data, size);
        if (actualChecksum != expectedChecksum) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Delta file checksum mismatch: expected=%08x, actual=%08x"
                            .formatted(expectedChecksum, actualChecksum));
        }
        input.consume(Long.BYTES);
        List<EncodedBatch> blocks = new ArrayList<>();
        while (input.getRemaining() > 0) {
            int length = input.readInt();
            blocks.add(new EncodedBatch(data, input.consume(length), length));
        }
        return blocks;
    }
}
