package io.mergepool.format.index;

import static io.mergepool.format.index.PageLayout.GROUP_SHIFT;
import static io.mergepool.format.index.PageLayout.LEAVES_PER_GROUP;
import static io.mergepool.format.index.PageLayout.MAX_LEAF_FENCE;
import static io.mergepool.format.index.PageLayout.MAX_LEAF_SHIFT;
import static io.mergepool.format.index.PageLayout.MIN_LEAF_SHIFT;
import static io.mergepool.format.index.PageLayout.SUFFIX_LOCATION_BYTES;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import java.util.Arrays;

/** Writes pages of the current format version: a header, nodes and leaves. */
final class TreePageWriter implements PageWriter {
    /** The packed values of a leaf take at most two cache lines, unless 8 rows take more. */
    private static final int MAX_LEAF_BITS = 1024;

    private final ByteOutput output = new ByteOutput(0);

    private final long[] groupValues = new long[(LEAVES_PER_GROUP << MAX_LEAF_SHIFT) + BitPacking.PADDING_VALUE_COUNT];
    private final int[] bitWidths = new int[PageLayout.MAX_FIELD_COUNT];
    private final int[] suffixOffsets = new int[LEAVES_PER_GROUP + 1];
    private final ByteOutput packedFields = new ByteOutput(0);

    private int leafShift;
    private long pageOffset;

    @Override
    public ByteOutput getOutput() {
        return output;
    }

    @Override
    public KeyIndexPage writePage(Codes codes, long[] hashes, long offset) {
        int rowCount = codes.rowCount();
        long[] heads = codes.fields().getFirst();
        int headStep = codes.getHeadStep();
        pageOffset = offset;
        leafShift = chooseLeafShift(codes, codes.getHeadSpan() - (long) headStep * (rowCount - 1));
        output.setSize(0);
        int filterBlockCount = codes.writeFilter(hashes, offset, output);
        int groupRowCount = LEAVES_PER_GROUP << leafShift;
        int groupCount = Math.ceilDiv(rowCount, groupRowCount);

        int headerStart = output.getSize();
        int fenceShift = codes.writeParameters(leafShift, output);
        for (int startRow = 0; startRow < rowCount; startRow += groupRowCount) {
            output.writeInt((int) ((heads[startRow] - heads[0]) >>> fenceShift));
        }
        output.writeBytes(
                codes.keys().data(), codes.keys().offsets()[0], codes.keys().prefixLength());
        int headerEnd = PageLayout.alignLength(output.getSize() + Integer.BYTES);
        int nodeLength = PageLayout.getNodeLength(PageLayout.countFields(codes.bitCount()));
        padOutput(headerEnd + groupCount * nodeLength);
        ChecksummedSection.setChecksum(output.getData(), headerStart, headerEnd - headerStart, pageOffset);

        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            int startRow = groupIndex * groupRowCount;
            int nodeStart = headerEnd + groupIndex * nodeLength;
            writeGroup(codes, startRow, Math.min(rowCount, startRow + groupRowCount), headStep, nodeStart);
            ChecksummedSection.setChecksum(output.getData(), nodeStart, nodeLength, pageOffset);
        }
        padOutput(PageLayout.alignLength(output.getSize()));
        int filterChecksum = Bytes.computeCrc32c(output.getData(), 0, headerStart);
        return new KeyIndexPage(
                0, offset, output.getSize(), rowCount, filterBlockCount, filterChecksum, headerEnd - headerStart);
    }

    private void padOutput(int size) {
        Arrays.fill(output.reserve(size - output.getSize()), output.getSize(), size, (byte) 0);
        output.setSize(size);
    }

    private static int chooseLeafShift(Codes codes, long storedHeadSpan) {
        long rowBits = BitPacking.getBitWidth(Long.divideUnsigned(storedHeadSpan, Math.ceilDiv(codes.rowCount(), 32)))
                + Math.max(0, codes.bitCount() - Long.SIZE)
                + (long) Byte.SIZE * codes.keys().suffixBytes() / codes.rowCount();
        return Math.clamp(
                BitPacking.getBitWidth(MAX_LEAF_BITS / Math.max(1, rowBits)) - 1, MIN_LEAF_SHIFT, MAX_LEAF_SHIFT);
    }

    /** Appends the suffixes and the leaves of the rows [startRow, endRow), and fills the node at nodeStart. */
    private void writeGroup(Codes codes, int startRow, int endRow, int headStep, int nodeStart) {
        int rowCount = endRow - startRow;
        int leafCount = Math.ceilDiv(rowCount, 1 << leafShift);
        int fieldCount = PageLayout.countFields(codes.bitCount());
        int fenceShift = writeFences(codes.fields().getFirst(), startRow, endRow, nodeStart);
        packedFields.setSize(0);
        for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
            long[] field = codes.fields().get(fieldIndex);
            long base = fieldIndex == 0 ? field[startRow] : codes.findCommonBits(fieldIndex, startRow, endRow);
            if (fieldIndex == 0) {
                subtractLeafBases(field, startRow, rowCount, headStep, fenceShift);
            } else {
                for (int index = 0; index < rowCount; index++) {
                    groupValues[index] = field[startRow + index] - base;
                }
            }
            bitWidths[fieldIndex] = packGroupValues(rowCount, leafCount << leafShift);
            int offset = nodeStart + PageLayout.NODE_FIELDS_OFFSET + fieldIndex * PageLayout.NODE_BYTES_PER_FIELD;
            output.getData()[offset] = (byte) bitWidths[fieldIndex];
            Bytes.setLong(output.getData(), offset + Byte.BYTES, base);
        }
        boolean hasSuffixes = codes.keys().suffixBytes() > 0;
        if (hasSuffixes) {
            writeSuffixes(codes, startRow, endRow);
        }
        int contentLength = packedFields.getSize() / leafCount + (hasSuffixes ? SUFFIX_LOCATION_BYTES : 0);
        int leafLength = contentLength == 0 ? 0 : contentLength + Integer.BYTES;
        Bytes.setInt(output.getData(), nodeStart + PageLayout.NODE_LEAVES_OFFSET, output.getSize());
        setShort(nodeStart + PageLayout.NODE_LEAF_LENGTH_OFFSET, leafLength);
        if (leafLength > 0) {
            writeLeaves(leafCount, leafLength, fieldCount, hasSuffixes);
        }
    }

    /** Returns their shift. */
    private int writeFences(long[] heads, int startRow, int endRow, int nodeStart) {
        int fenceShift = Math.max(0, BitPacking.getBitWidth(heads[endRow - 1] - heads[startRow]) - (Short.SIZE - 1));
        output.getData()[nodeStart + PageLayout.NODE_FENCE_SHIFT_OFFSET] = (byte) fenceShift;
        for (int leafIndex = 0; leafIndex < 1 << GROUP_SHIFT; leafIndex++) {
            int rowIndex = startRow + (leafIndex << leafShift);
            setShort(
                    nodeStart + leafIndex * Short.BYTES,
                    rowIndex < endRow ? (int) ((heads[rowIndex] - heads[startRow]) >>> fenceShift) : MAX_LEAF_FENCE);
        }
        return fenceShift;
    }

    private void setShort(int offset, int value) {
        output.getData()[offset] = (byte) value;
        output.getData()[offset + 1] = (byte) (value >>> Byte.SIZE);
    }

    /** Sets groupValues to the stored heads. See {@link Nodes#getLeafBase}. */
    private void subtractLeafBases(long[] heads, int startRow, int rowCount, long headStep, int fenceShift) {
        long subtrahend = 0;
        int rowMask = (1 << leafShift) - 1;
        for (int index = 0; index < rowCount; index++) {
            long distance = heads[startRow + index] - heads[startRow];
            subtrahend = (index & rowMask) == 0 ? distance >>> fenceShift << fenceShift : subtrahend + headStep;
            groupValues[index] = distance - subtrahend;
        }
    }

    /** Appends groupValues to packedFields, and returns their bit width. */
    private int packGroupValues(int rowCount, int paddedRowCount) {
        long usedBits = 0;
        for (int index = 0; index < rowCount; index++) {
            usedBits |= groupValues[index];
        }
        Arrays.fill(groupValues, rowCount, paddedRowCount, 0);
        int bitWidth = BitPacking.getBitWidth(usedBits);
        if (bitWidth < Long.SIZE - Byte.SIZE) {
            BitPacking.packInPlace(groupValues, paddedRowCount, 0, bitWidth, packedFields);
        } else {
            BitPacking.pack(groupValues, 0, paddedRowCount, 0, bitWidth, packedFields);
        }
        return bitWidth;
    }

    /** Appends one section for each leaf that has a suffix, and sets suffixOffsets. */
    private void writeSuffixes(Codes codes, int startRow, int endRow) {
        suffixOffsets[0] = output.getSize();
        for (int leafIndex = 0, rowIndex = startRow; rowIndex < endRow; leafIndex++, rowIndex += 1 << leafShift) {
            int sectionStart = output.getSize();
            if (codes.writeSuffixes(rowIndex, Math.min(endRow, rowIndex + (1 << leafShift)), output)) {
                output.writeInt(0);
                ChecksummedSection.setChecksum(
                        output.getData(), sectionStart, output.getSize() - sectionStart, pageOffset);
            } else {
                output.setSize(sectionStart);
            }
            suffixOffsets[leafIndex + 1] = output.getSize();
        }
    }

    /** Divides each field of packedFields among the leaves. */
    private void writeLeaves(int leafCount, int leafLength, int fieldCount, boolean hasSuffixes) {
        int leavesStart = output.getSize();
        byte[] target = output.reserve(leafCount * leafLength);
        output.setSize(leavesStart + leafCount * leafLength);
        int fieldStart = leavesStart;
        for (int fieldIndex = 0, sourceOffset = 0; fieldIndex < fieldCount; fieldIndex++) {
            int length = bitWidths[fieldIndex] << (leafShift - MIN_LEAF_SHIFT);
            for (int leafIndex = 0; leafIndex < leafCount; leafIndex++, sourceOffset += length) {
                System.arraycopy(
                        packedFields.getData(), sourceOffset, target, fieldStart + leafIndex * leafLength, length);
            }
            fieldStart += length;
        }
        for (int leafIndex = 0; hasSuffixes && leafIndex < leafCount; leafIndex++) {
            int offset = fieldStart + leafIndex * leafLength;
            Bytes.setInt(target, offset, suffixOffsets[leafIndex]);
            Bytes.setInt(target, offset + Integer.BYTES, suffixOffsets[leafIndex + 1] - suffixOffsets[leafIndex]);
        }
        for (int leafIndex = 0; leafIndex < leafCount; leafIndex++) {
            ChecksummedSection.setChecksum(target, leavesStart + leafIndex * leafLength, leafLength, pageOffset);
        }
    }
}
