package io.mergepool.format.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes ASCII text as Zstandard frames (RFC 8878) that hold only Huffman-coded literals. Unlike the library, it keeps
 * its code from one frame to the next and looks codes up with vectors; journal/page-compression.md has the gain. Use one
 * instance for each column, on one thread at a time.
 */
public final class HuffmanEncoder {
    public static final int MAX_TEXT_BYTES = 64 << 10;

    private static final int MIN_TEXT_BYTES = 1024;
    private static final int MAGIC = 0xFD2FB528;
    /** A single segment, and a content size of four bytes. */
    private static final int FRAME_DESCRIPTOR = 0xA0;
    /** The last block of the frame, compressed. */
    private static final int BLOCK_FLAGS = 0b101;
    /** Compressed literals in four streams, with sizes of 18 bits. */
    private static final int LITERALS_FLAGS = 0b1110;

    private static final int BLOCK_HEADER_BYTES = 3;
    private static final int LITERALS_HEADER_BYTES = 5;
    private static final int STREAM_COUNT = 4;
    /** The codes of this much text stay in the first-level cache. */
    private static final int CHUNK_BYTES = 2048;
    /** A frame that is larger by this factor, per byte of text, than the code's first frame gets a new code. */
    private static final double MAX_SIZE_GROWTH = 1.03;

    private long[] joinedCodes = new long[0];
    private long[] codePairs = new long[0];
    private @Nullable HuffmanCode code;
    private double maxSizeRatio;

    /** The bits of the current stream after the last whole byte of the output. */
    private long pendingBits;

    private int pendingBitCount;

    /**
     * Appends {@code input[start, end)}, at most {@link #MAX_TEXT_BYTES}, as one frame. Returns false and appends
     * nothing if the text is short, not ASCII or incompressible. Needs the Vector API, and is fast only with {@link VectorSupport}.
     */
    public boolean encodeFrame(byte[] input, int start, int end, ByteOutput output) {
        int length = end - start;
        if (length < MIN_TEXT_BYTES) {
            return false;
        }
        if (code != null && writeFrame(code, input, start, end, maxSizeRatio, output)) {
            return true;
        }
        int frameStart = output.getSize();
        code = createCode(input, start, end);
        if (code == null || !writeFrame(code, input, start, end, 1, output)) {
            return false;
        }
        maxSizeRatio = Math.min(1, MAX_SIZE_GROWTH * (output.getSize() - frameStart) / length);
        return true;
    }

    /** Returns a code for the text and for every character of the current code, or null if there is none. */
    private @Nullable HuffmanCode createCode(byte[] input, int start, int end) {
        int[] counts = new int[HuffmanCode.SYMBOL_COUNT];
        for (int index = start; index < end; index++) {
            if (input[index] < 0) {
                return null;
            }
            counts[input[index]]++;
        }
        for (int symbol = 0; code != null && symbol < counts.length; symbol++) {
            counts[symbol] += code.entries[symbol] == HuffmanCode.ABSENT ? 0 : 1;
        }
        joinedCodes = new long[CHUNK_BYTES / VectorKernels.JOINED_CODE_COUNT];
        codePairs = new long[joinedCodes.length / 2];
        return Arrays.stream(counts).filter(count -> count > 0).count() < 2 ? null : new HuffmanCode(counts);
    }

    /** Appends nothing if a character has no code or the frame would exceed {@code maxRatio} of the text. */
    private boolean writeFrame(HuffmanCode code, byte[] input, int start, int end, double maxRatio, ByteOutput output) {
        int frameStart = output.getSize();
        int length = end - start;
        byte[] target = output.reserve(2 * length);
        output.writeInt(MAGIC);
        output.writeByte(FRAME_DESCRIPTOR);
        output.writeInt(length);
        int headersOffset = output.getSize();
        int literalsOffset = headersOffset + BLOCK_HEADER_BYTES + LITERALS_HEADER_BYTES;
        output.setSize(literalsOffset);
        output.writeBytes(code.description, 0, code.description.length);
        int jumpTableOffset = output.getSize();
        output.setSize(jumpTableOffset + (STREAM_COUNT - 1) * Short.BYTES);
        int streamLength = Math.ceilDiv(length, STREAM_COUNT);
        boolean hasAllCodes = true;
        for (int stream = 0; hasAllCodes && stream < STREAM_COUNT; stream++) {
            int streamOffset = output.getSize();
            int textStart = start + stream * streamLength;
            hasAllCodes = writeStream(code.entries, input, textStart, Math.min(end, textStart + streamLength), output);
            if (stream < STREAM_COUNT - 1) {
                Bytes.setShort(target, jumpTableOffset + stream * Short.BYTES, output.getSize() - streamOffset);
            }
        }
        long literalsLength = (long) output.getSize() - literalsOffset;
        output.writeByte(/* sequence count */ 0);
        if (!hasAllCodes || output.getSize() - frameStart > maxRatio * length) {
            output.setSize(frameStart);
            return false;
        }
        long blockHeader = BLOCK_FLAGS | (LITERALS_HEADER_BYTES + literalsLength + 1) << 3;
        long literalsHeader = LITERALS_FLAGS | length << 4 | literalsLength << 22;
        Bytes.setLong(target, headersOffset, blockHeader | literalsHeader << (Byte.SIZE * BLOCK_HEADER_BYTES));
        return true;
    }

    /** A stream is read backward, so the last character comes first. Returns false if a character has no code. */
    private boolean writeStream(short[] entries, byte[] input, int start, int end, ByteOutput output) {
        pendingBits = 0;
        pendingBitCount = 0;
        int position = end;
        while ((position - start) % VectorKernels.VECTOR_BYTES != 0) {
            int symbol = input[--position];
            if (symbol < 0 || entries[symbol] == HuffmanCode.ABSENT) {
                return false;
            }
            appendCode(entries[symbol] >> HuffmanCode.LENGTH_BITS, entries[symbol] & 0xF, output);
        }
        for (; position > start; position -= CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, position - start);
            if (!VectorKernels.joinCodes(entries, input, position - length, length, joinedCodes)) {
                return false;
            }
            int count = length / VectorKernels.JOINED_CODE_COUNT;
            if (VectorKernels.joinCodePairs(joinedCodes, count, codePairs)) {
                appendJoinedCodes(codePairs, count / 2, output);
            } else {
                appendJoinedCodes(joinedCodes, count, output);
            }
        }
        appendCode(/* end marker */ 1, 1, output);
        output.setSize(output.getSize() + Math.ceilDiv(pendingBitCount, Byte.SIZE));
        return true;
    }

    private void appendCode(long bits, int bitCount, ByteOutput output) {
        joinedCodes[0] = bits << Byte.SIZE | bitCount;
        appendJoinedCodes(joinedCodes, 1, output);
    }

    /** Appends {@code codes[0, count)} in reverse order. Each has its length in its low byte. */
    private void appendJoinedCodes(long[] codes, int count, ByteOutput output) {
        byte[] target = output.getData();
        int position = output.getSize();
        long word = pendingBits;
        int usedBits = pendingBitCount;
        for (int index = count - 1; index >= 0; index--) {
            long joined = codes[index];
            word |= joined >>> Byte.SIZE << usedBits;
            usedBits += (byte) joined;
            Bytes.setLong(target, position, word);
            position += usedBits >>> 3;
            word >>>= usedBits & ~7;
            usedBits &= 7;
        }
        output.setSize(position);
        pendingBits = word;
        pendingBitCount = usedBits;
    }
}
