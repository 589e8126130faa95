package io.mergepool.format.index;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;

/** A unit in which the key index is read: some bytes and then their CRC32C. */
final class ChecksummedSection {
    private ChecksummedSection() {}

    /** Appends the checksum of the bytes of {@code output} from {@code start} on. */
    static void finishSection(ByteOutput output, int start) {
        output.writeInt(Bytes.computeCrc32c(output.getData(), start, output.getSize() - start));
    }

    /** Sets the last four bytes of {@code data[start, start + length)}. */
    static void setChecksum(byte[] data, int start, int length) {
        Bytes.setInt(data, start + length - Integer.BYTES, Bytes.computeCrc32c(data, start, length - Integer.BYTES));
    }

    /** @throws MergepoolException CORRUPT_DATA if {@code data[start, start + length)}, a section of page, is damaged */
    static void verifyChecksum(byte[] data, int start, int length, KeyIndexPage page) {
        int contentLength = length - Integer.BYTES;
        if (Bytes.computeCrc32c(data, start, contentLength) != Bytes.getInt(data, start + contentLength)) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "The key index is damaged: a section of the page at offset " + page.offset()
                            + " fails its checksum");
        }
    }
}
