package io.mergepool.format.migration;

import static io.mergepool.format.index.KeyBloomFilter.BLOCK_BYTES;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.index.PageWriter;

/**
 * Writes the key index of base file version 2, which this release does not read. Each section ends with its CRC32C.
 *
 * <pre>
 * page   = filter_block* header block*
 * header = parameters fence:u32* block_end:u32* prefix crc32c:u32
 * block  = (bit_width:u8 base:varint packed_value*)* [suffixes] crc32c:u32
 * </pre>
 *
 * A block stores its heads as differences, less the head step.
 */
public final class Version2PageWriter implements PageWriter {
    private static final int MAX_BLOCK_SHIFT = 6;
    private static final int HEADER_BYTES_PER_BLOCK = 2 * Integer.BYTES;

    private final ByteOutput output = new ByteOutput(0);
    private final long[] blockValues = new long[1 << MAX_BLOCK_SHIFT];

    @Override
    public ByteOutput getOutput() {
        return output;
    }

    @Override
    public KeyIndexPage writePage(Codes codes, long[] hashes, long offset) {
        output.setSize(0);
        int filterBlockCount = codes.writeFilter(hashes, offset, output);
        for (int blockIndex = 0; blockIndex < filterBlockCount; blockIndex++) {
            setChecksum(blockIndex * BLOCK_BYTES, (blockIndex + 1) * BLOCK_BYTES);
        }
        int rowCount = codes.rowCount();
        int blockShift = chooseBlockShift(codes);
        int blockCount = Math.ceilDiv(rowCount, 1 << blockShift);
        long[] heads = codes.fields().getFirst();

        int headerStart = output.getSize();
        int fenceShift = codes.writeParameters(blockShift, output);
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            output.writeInt((int) ((heads[blockIndex << blockShift] - heads[0]) >>> fenceShift));
        }
        int blockEndsOffset = output.getSize();
        output.reserve(Integer.BYTES * blockCount);
        output.setSize(blockEndsOffset + Integer.BYTES * blockCount);
        output.writeBytes(
                codes.keys().data(), codes.keys().offsets()[0], codes.keys().prefixLength());
        output.writeInt(0);
        int headerEnd = output.getSize();

        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            writeBlock(codes, blockIndex << blockShift, Math.min(rowCount, (blockIndex + 1) << blockShift));
            Bytes.setInt(output.getData(), blockEndsOffset + Integer.BYTES * blockIndex, output.getSize() - headerEnd);
        }
        setChecksum(headerStart, headerEnd);
        return new KeyIndexPage(0, offset, output.getSize(), rowCount, filterBlockCount, 0, headerEnd - headerStart);
    }

    private void setChecksum(int start, int end) {
        int checksum = Bytes.computeCrc32c(output.getData(), start, end - Integer.BYTES - start);
        Bytes.setInt(output.getData(), end - Integer.BYTES, checksum);
    }

    /** A search reads the header and one block, which is least if both have the same size. */
    private static int chooseBlockShift(Codes codes) {
        int rowBytes = 1 + codes.bitCount() / Byte.SIZE + codes.keys().suffixBytes() / codes.rowCount();
        int blockRowCount = (int) Math.sqrt((double) HEADER_BYTES_PER_BLOCK * codes.rowCount() / rowBytes);
        return Math.min(MAX_BLOCK_SHIFT, BitPacking.getBitWidth(blockRowCount));
    }

    private void writeBlock(Codes codes, int startRow, int endRow) {
        int blockStart = output.getSize();
        int count = endRow - startRow;
        long[] heads = codes.fields().getFirst();
        int headStep = codes.getHeadStep();
        blockValues[0] = 0;
        for (int index = 1; index < count; index++) {
            blockValues[index] = heads[startRow + index] - heads[startRow + index - 1] - headStep;
        }
        writeField(heads[startRow], count);
        for (int fieldIndex = 1; fieldIndex * Long.SIZE < codes.bitCount(); fieldIndex++) {
            long[] field = codes.fields().get(fieldIndex);
            long base = codes.findCommonBits(fieldIndex, startRow, endRow);
            for (int index = 0; index < count; index++) {
                blockValues[index] = field[startRow + index] - base;
            }
            writeField(base, count);
        }
        if (codes.keys().suffixBytes() > 0) {
            codes.writeSuffixes(startRow, endRow, output);
        }
        output.writeInt(0);
        setChecksum(blockStart, output.getSize());
    }

    private void writeField(long base, int count) {
        long usedBits = 0;
        for (int index = 0; index < count; index++) {
            usedBits |= blockValues[index];
        }
        int bitWidth = BitPacking.getBitWidth(usedBits);
        output.writeByte(bitWidth);
        output.writeVarint(base);
        BitPacking.pack(blockValues, 0, count, 0, bitWidth, output);
    }
}
