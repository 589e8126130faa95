package io.mergepool.format.index;

/** The constants of a key index page. docs/internals/file-formats.md has the layout. */
final class PageLayout {
    /** The most words of a key that are packed. One more word holds its length. */
    static final int MAX_KEY_WORD_COUNT = 16;

    static final int MAX_FIELD_COUNT = MAX_KEY_WORD_COUNT + 1;

    /** The header starts with four parameters of one byte, the prefix length and the first head. */
    static final int HEADER_WORDS_OFFSET = 2 * Integer.BYTES + Long.BYTES;

    /** For each word, the header has its constant bits, the mask of its varying bits and its letter offsets. */
    static final int HEADER_BYTES_PER_WORD = 3 * Long.BYTES;

    /** The packed values of 8 rows end at a byte boundary. */
    static final int MIN_LEAF_SHIFT = 3;

    static final int MAX_LEAF_SHIFT = 6;

    static final int GROUP_SHIFT = 4;
    static final int LEAVES_PER_GROUP = 1 << GROUP_SHIFT;

    /** A leaf's fence has 15 bits, so that one subtraction compares four of them. */
    static final int MAX_LEAF_FENCE = Short.MAX_VALUE;

    // A node starts with the fences of its leaves.
    static final int NODE_LEAVES_OFFSET = LEAVES_PER_GROUP * Short.BYTES;
    static final int NODE_LEAF_LENGTH_OFFSET = NODE_LEAVES_OFFSET + Integer.BYTES;
    static final int NODE_FENCE_SHIFT_OFFSET = NODE_LEAF_LENGTH_OFFSET + Short.BYTES;
    static final int NODE_FIELDS_OFFSET = NODE_FENCE_SHIFT_OFFSET + Byte.BYTES;

    /** For each field, a node has its bit width and its base. */
    static final int NODE_BYTES_PER_FIELD = Byte.BYTES + Long.BYTES;

    /** The offset and the length of the section with a leaf's suffixes. */
    static final int SUFFIX_LOCATION_BYTES = 2 * Integer.BYTES;

    private PageLayout() {}

    static int countFields(int codeBitCount) {
        return Math.max(1, Math.ceilDiv(codeBitCount, Long.SIZE));
    }

    /** Returns the least difference of adjacent heads. Heads that are whole keys differ, so consecutive integers need no bits. */
    static int getHeadStep(int codeBitCount, boolean hasSuffixes) {
        return codeBitCount <= Long.SIZE && !hasSuffixes ? 1 : 0;
    }

    static int getNodeLength(int fieldCount) {
        return alignLength(NODE_FIELDS_OFFSET + fieldCount * NODE_BYTES_PER_FIELD + Integer.BYTES);
    }

    static int alignLength(int length) {
        return (length + KeyIndexPage.ALIGNMENT_BYTES - 1) & -KeyIndexPage.ALIGNMENT_BYTES;
    }
}
