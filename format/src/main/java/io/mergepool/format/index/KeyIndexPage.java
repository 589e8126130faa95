package io.mergepool.format.index;

/**
 * The location of the index of one page's keys: a filter, a header, then blocks of packed keys. docs/file-formats.md has
 * the layout.
 *
 * @param filterBlockCount 0 if the page has no filter
 */
public record KeyIndexPage(long offset, int length, int rowCount, int filterBlockCount, int headerLength) {
    /** The header starts with four parameters of one byte, the prefix length and the first head. */
    static final int HEADER_WORDS_OFFSET = 2 * Integer.BYTES + Long.BYTES;

    /** For each word, the header has its constant bits, the mask of its varying bits and its letter offsets. */
    static final int HEADER_BYTES_PER_WORD = 3 * Long.BYTES;

    /** The most words of a key that are packed. One more word holds its length. */
    static final int MAX_KEY_WORD_COUNT = 16;

    static final int MAX_BLOCK_SHIFT = 6;

    public long getHeaderOffset() {
        return offset + (long) filterBlockCount * KeyBloomFilter.BLOCK_BYTES;
    }
}
