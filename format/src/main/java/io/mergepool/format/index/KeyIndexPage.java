package io.mergepool.format.index;

/**
 * The location of the index of one page's keys: a filter, a header, the nodes of its groups, and their leaves.
 * docs/internals/file-formats.md has the layout.
 *
 * @param indexOffset the offset of the file's first page minus the file's salt. The checksums include distances from it
 * @param filterBlockCount 0 if the page has no filter
 * @param filterChecksum the CRC32C of the whole filter
 */
public record KeyIndexPage(
        long indexOffset,
        long offset,
        int length,
        int rowCount,
        int filterBlockCount,
        int filterChecksum,
        int headerLength) {
    /** Pages and their nodes start at multiples of a cache line. */
    public static final int ALIGNMENT_BYTES = 64;

    public long getHeaderOffset() {
        return offset + (long) filterBlockCount * KeyBloomFilter.BLOCK_BYTES;
    }

    /** Returns a length from the header's start that includes the nodes, unless a code has over two fields. */
    public int getMaxDirectoryLength() {
        int groupCount = Math.ceilDiv(rowCount, PageLayout.LEAVES_PER_GROUP << PageLayout.MIN_LEAF_SHIFT);
        return (int) Math.min(headerLength + (long) groupCount * ALIGNMENT_BYTES, offset + length - getHeaderOffset());
    }
}
