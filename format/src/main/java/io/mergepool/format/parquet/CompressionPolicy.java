package io.mergepool.format.parquet;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.parquet.PageCompressor.Mode;

/**
 * Compresses the pages of one column as far as is worth the CPU time. Compressible byte strings get Huffman coding. Match
 * finding costs several times as much, so it applies only while a periodic trial shows a large further gain.
 */
final class CompressionPolicy {
    private static final int MIN_PAGE_BYTES = 256;
    private static final int TRIAL_INTERVAL_PAGES = 256;
    private static final int MAX_TRIAL_BYTES = 64 << 10;
    /** Byte strings are divided into frames, of which a point lookup decompresses one. */
    private static final int MAX_FRAME_BYTES = 64 << 10;

    /** Match finding must reduce a page to this fraction of its size without it. */
    private static final double MAX_MATCHING_SIZE_RATIO = 0.55;

    /** The pages of a numeric key are read by every lookup and range scan, which take a text key from the key index. */
    private static final double MAX_KEY_MATCHING_SIZE_RATIO = 0.33;

    /** Match finding goes without Huffman coding if the page then grows by at most this factor. */
    private static final double MAX_MATCHES_ONLY_SIZE_RATIO = 1.1;

    /** Text that neither method reduces to this fraction, such as random identifiers, is not compressed. */
    private static final double MAX_TEXT_SIZE_RATIO = 0.7;

    private final PageScratch scratch;
    private final boolean isKey;
    private int pageCount;
    private Mode mode = Mode.STORE;
    private boolean hadStrings;

    CompressionPolicy(PageScratch scratch, boolean isKey) {
        this.isKey = isKey;
        this.scratch = scratch;
    }

    /**
     * Returns whether the scratch's compressedValues now hold a smaller form of its encodedValues.
     *
     * @param stringsLength how many of the last encoded bytes are byte strings
     */
    boolean compressValues(int stringsLength) {
        int end = scratch.encodedValues.getSize();
        if (end < MIN_PAGE_BYTES) {
            return false;
        }
        int start = stringsLength == 0 ? 0 : end - stringsLength;
        ByteOutput output = scratch.compressedValues;
        output.setSize(0);
        if (pageCount++ % TRIAL_INTERVAL_PAGES == 0 || hadStrings != (stringsLength > 0)) {
            hadStrings = stringsLength > 0;
            mode = runTrial(start, start + Math.min(end - start, MAX_TRIAL_BYTES), stringsLength > 0);
            output.setSize(0);
        }
        if (mode == Mode.STORE) {
            return false;
        }
        if (start > 0) {
            // The packed lengths get their own frame, or their 256 byte values would lengthen the codes of the text.
            writeFrame(0, start, Mode.STORE);
        }
        int frameBytes =
                stringsLength == 0 ? end : Math.ceilDiv(stringsLength, Math.ceilDiv(stringsLength, MAX_FRAME_BYTES));
        for (; start < end; start += frameBytes) {
            writeFrame(start, Math.min(end, start + frameBytes), mode);
        }
        return output.getSize() < end;
    }

    /** Appends a range of the scratch's encodedValues to its compressedValues, and returns the frame's length. */
    private int writeFrame(int start, int end, Mode frameMode) {
        byte[] input = scratch.encodedValues.getData();
        ByteOutput output = scratch.compressedValues;
        int frameStart = output.getSize();
        scratch.compressor.compress(input, start, end, frameMode, output);
        return output.getSize() - frameStart;
    }

    private Mode runTrial(int start, int end, boolean canUseHuffman) {
        int matchedBytes = writeFrame(start, end, Mode.LEVEL_1);
        int otherBytes = canUseHuffman ? writeFrame(start, end, Mode.HUFFMAN) : end - start;
        if (matchedBytes
                < otherBytes * (isKey && !canUseHuffman ? MAX_KEY_MATCHING_SIZE_RATIO : MAX_MATCHING_SIZE_RATIO)) {
            return writeFrame(start, end, Mode.MATCHES_ONLY) <= matchedBytes * MAX_MATCHES_ONLY_SIZE_RATIO
                    ? Mode.MATCHES_ONLY
                    : Mode.LEVEL_1;
        }
        return canUseHuffman && Math.min(matchedBytes, otherBytes) <= (end - start) * MAX_TEXT_SIZE_RATIO
                ? Mode.HUFFMAN
                : Mode.STORE;
    }

    boolean isKey() {
        return isKey;
    }
}
