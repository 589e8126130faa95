package io.mergepool.format.parquet;

import io.mergepool.format.encoding.ByteOutput;

/** Loads the native library of base files' pages. */
public final class NativeCompression {
    private NativeCompression() {}

    /** The first use takes hundreds of milliseconds, during which every other thread that reads a page waits for it. */
    public static void loadLibrary() {
        byte[] page = new byte[1];
        ByteOutput frame = new ByteOutput(0);
        try (PageCompressor compressor = new PageCompressor()) {
            int length = compressor.compress(page, 0, page.length, PageCompressor.Mode.LEVEL_1, frame);
            PageCompressor.decompress(frame.toByteArray(), 0, length, page, 0, page.length);
        }
    }
}
