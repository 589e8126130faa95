package io.mergepool.format.parquet;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.index.KeyIndexEncoder;
import io.mergepool.format.migration.Version2PageWriter;
import java.util.OptionalInt;

/** The working memory for encoding one page, which the writers of one thread share so that it stays in cache. */
public final class PageScratch implements AutoCloseable {
    /** The page's values without NULLs. */
    final long[] values = new long[BaseFileWriter.MAX_PAGE_ROW_COUNT + BitPacking.PADDING_VALUE_COUNT];

    final long[] codes = new long[values.length];
    final int[] newCodes = new int[values.length];
    final long[] slices = new long[Prefetcher.BATCH_SIZE];
    final Prefetcher prefetcher = new Prefetcher();
    final long[] deltas = new long[DeltaBinaryPacked.BLOCK_SIZE + BitPacking.PADDING_VALUE_COUNT];
    /** With the definition levels after it. */
    final ByteOutput pageHeader = new ByteOutput(0);

    final ByteOutput encodedLevels = new ByteOutput(0);
    final ByteOutput encodedValues = new ByteOutput(0);
    final ByteOutput compressedValues = new ByteOutput(0);
    /** For the pages of open files, and for finished files. */
    final BufferPool buffers;

    final PageCompressor compressor = new PageCompressor();

    final KeyIndexEncoder keyIndexEncoder;

    /** The files have format version 2, with its key index, RLE booleans and one run of definition levels. */
    final boolean writesVersion2;

    /** Part of the salt of each file's key index. Without it, the files have format version 3 or 2. */
    final OptionalInt saltSeed;

    /** @param hasKeyFilters whether the key indexes of the files get Bloom filters */
    public PageScratch(BufferPool buffers, boolean hasKeyFilters, boolean writesVersion2, OptionalInt saltSeed) {
        this.saltSeed = saltSeed;
        this.writesVersion2 = writesVersion2;
        this.buffers = buffers;
        this.keyIndexEncoder = writesVersion2
                ? new KeyIndexEncoder(BaseFileWriter.MAX_PAGE_ROW_COUNT, hasKeyFilters, new Version2PageWriter())
                : new KeyIndexEncoder(BaseFileWriter.MAX_PAGE_ROW_COUNT, hasKeyFilters);
    }

    @Override
    public void close() {
        compressor.close();
    }
}
