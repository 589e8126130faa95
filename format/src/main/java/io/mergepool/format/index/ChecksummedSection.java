package io.mergepool.format.index;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.RangeBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;

/**
 * A unit in which the key index is read: some bytes, and then the sum of their CRC32C and their offset in the key index.
 * So an intact section at another offset fails its checksum too.
 */
final class ChecksummedSection {
    private ChecksummedSection() {}

    /** Sets the last four bytes of {@code pageBytes[start, start + length)}. pageOffset is relative to the key index. */
    static void setChecksum(byte[] pageBytes, int start, int length, long pageOffset) {
        int contentLength = length - Integer.BYTES;
        Bytes.setInt(
                pageBytes,
                start + contentLength,
                Bytes.computeCrc32c(pageBytes, start, contentLength) + (int) pageOffset + start);
    }

    /** Returns the array of {@code buffer}, which then starts with the verified section at {@code position} of source. */
    static byte[] readSection(
            RandomAccessSource source, KeyIndexPage page, long position, int length, ByteOutput buffer) {
        byte[] data = buffer.reserve(length);
        source.read(position, data, 0, length);
        verifyChecksum(data, 0, length, position, page.indexOffset());
        return data;
    }

    /** Reads and verifies {@code sections}, of the key index that starts at indexOffset, and returns their array. */
    static byte[] readSections(RandomAccessSource source, long indexOffset, RangeBatch sections) {
        source.readRanges(sections);
        byte[] data = sections.getData();
        for (int index = 0; index < sections.getCount(); index++) {
            verifyChecksum(
                    data,
                    sections.targetOffsets[index],
                    sections.getLength(index),
                    sections.positions[index],
                    indexOffset);
        }
        return data;
    }

    private static void verifyChecksum(byte[] data, int start, int length, long position, long indexOffset) {
        int contentLength = length - Integer.BYTES;
        if (Bytes.computeCrc32c(data, start, contentLength) + (int) (position - indexOffset)
                != Bytes.getInt(data, start + contentLength)) {
            throw createError(position);
        }
    }

    static MergepoolException createError(long position) {
        return new MergepoolException(
                ErrorCode.CORRUPT_DATA,
                "The key index is damaged: the section at offset " + position + " fails its checksum");
    }
}
