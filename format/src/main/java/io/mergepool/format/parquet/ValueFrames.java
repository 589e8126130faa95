package io.mergepool.format.parquet;

import static io.mergepool.format.vector.ColumnBuffer.getSliceLength;
import static io.mergepool.format.vector.ColumnBuffer.getSliceStart;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.parquet.PageCompressor.Mode;
import io.mergepool.format.vector.ColumnBuffer;

/**
 * Gives each long string of one column a Zstandard frame of its own. Later merges copy such a frame without
 * decompressing it, and a lookup decompresses one value. The page is larger, and slower to write for the first time and
 * to scan; journal/page-compression.md has the figures.
 */
final class ValueFrames {
    private static final int MIN_AVERAGE_BYTES = 1024;
    /** Lower, so that a page near the limit does not change its form in every merge. */
    private static final int MIN_AVERAGE_COPIED_BYTES = MIN_AVERAGE_BYTES / 2;
    /** Separate frames may take this many times the size of a shared one, which is about what Snappy takes. */
    private static final double MAX_SIZE_RATIO = 1.6;

    private static final int TRIAL_INTERVAL_PAGES = 64;
    private static final int TRIAL_BYTES = 64 << 10;

    private final PageScratch scratch;
    private int pageCount;
    private boolean hasPassedTrial;

    ValueFrames(PageScratch scratch) {
        this.scratch = scratch;
    }

    /**
     * Returns whether the scratch's first {@code count} values are mostly frames that are worth keeping. Otherwise
     * decompresses those that are frames, so that all are plain slices of {@code source}.
     */
    boolean keepOrExpandFrames(ColumnBuffer source, int count) {
        long[] slices = scratch.values;
        long totalBytes = 0;
        long framedBytes = 0;
        for (int index = 0; index < count; index++) {
            int length = getDecodedLength(source.getData(), slices[index]);
            totalBytes += length;
            framedBytes += ColumnBuffer.isFrame(slices[index]) ? length : 0;
        }
        if (2 * framedBytes >= totalBytes && totalBytes >= (long) count * MIN_AVERAGE_COPIED_BYTES) {
            return true;
        }
        ByteOutput data = source.getSliceData();
        for (int index = 0; index < count; index++) {
            long slice = slices[index];
            if (ColumnBuffer.isFrame(slice)) {
                int length = getDecodedLength(data.getData(), slice);
                byte[] bytes = data.reserve(length);
                int start = data.getSize();
                PageCompressor.decompress(
                        bytes, getSliceStart(slice), getSliceLength(slice), bytes, start, start + length);
                data.setSize(start + length);
                slices[index] = ColumnBuffer.createSlice(start, length);
            }
        }
        return false;
    }

    private static int getDecodedLength(byte[] data, long slice) {
        return ColumnBuffer.isFrame(slice)
                ? PageCompressor.readContentLength(data, getSliceStart(slice), getSliceLength(slice))
                : getSliceLength(slice);
    }

    /** Returns whether the scratch's first {@code count} values, plain slices of data, should become frames. */
    boolean shouldCreateFrames(byte[] data, int count, long totalBytes) {
        if (totalBytes < (long) count * MIN_AVERAGE_BYTES) {
            return false;
        }
        if (pageCount++ % TRIAL_INTERVAL_PAGES == 0) {
            ByteOutput sample = scratch.encodedValues;
            ByteOutput frames = scratch.compressedValues;
            frames.setSize(0);
            for (int index = 0; index < count && sample.getSize() < TRIAL_BYTES; index++) {
                writeFrame(data, scratch.values[index]);
                sample.writeBytes(data, getSliceStart(scratch.values[index]), getSliceLength(scratch.values[index]));
            }
            int separateBytes = frames.getSize();
            int sharedBytes = scratch.compressor.compress(sample.getData(), 0, sample.getSize(), Mode.LEVEL_1, frames);
            hasPassedTrial = separateBytes <= sharedBytes * MAX_SIZE_RATIO;
            sample.setSize(0);
        }
        return hasPassedTrial;
    }

    /**
     * Encodes the lengths of the scratch's first {@code count} values to its encodedValues, and the whole page to its
     * compressedValues. Returns the total length of the strings.
     */
    int writePage(byte[] data, int count) {
        long totalBytes = 0;
        for (int index = 0; index < count; index++) {
            scratch.codes[index] = getDecodedLength(data, scratch.values[index]);
            totalBytes += scratch.codes[index];
        }
        ByteOutput lengths = scratch.encodedValues;
        DeltaBinaryPacked.encode(scratch.codes, count, scratch.deltas, lengths);
        scratch.compressedValues.setSize(0);
        scratch.compressor.compress(lengths.getData(), 0, lengths.getSize(), Mode.STORE, scratch.compressedValues);
        for (int index = 0; index < count; index++) {
            writeFrame(data, scratch.values[index]);
        }
        return Math.toIntExact(totalBytes);
    }

    private void writeFrame(byte[] data, long slice) {
        int start = getSliceStart(slice);
        if (ColumnBuffer.isFrame(slice)) {
            scratch.compressedValues.writeBytes(data, start, getSliceLength(slice));
        } else {
            scratch.compressor.compress(
                    data, start, ColumnBuffer.getSliceEnd(slice), Mode.LEVEL_1, scratch.compressedValues);
        }
    }
}
