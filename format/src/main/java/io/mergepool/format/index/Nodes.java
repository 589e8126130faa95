package io.mergepool.format.index;

import static io.mergepool.format.index.PageLayout.LEAVES_PER_GROUP;
import static io.mergepool.format.index.PageLayout.MAX_LEAF_FENCE;
import static io.mergepool.format.index.PageLayout.NODE_BYTES_PER_FIELD;
import static io.mergepool.format.index.PageLayout.NODE_FENCE_SHIFT_OFFSET;
import static io.mergepool.format.index.PageLayout.NODE_FIELDS_OFFSET;
import static io.mergepool.format.index.PageLayout.NODE_LEAF_LENGTH_OFFSET;
import static io.mergepool.format.index.PageLayout.NODE_LEAVES_OFFSET;

import io.mergepool.format.encoding.Bytes;

/** Reads the verified node of a group at {@code data[node]}. */
final class Nodes {
    private static final long FENCE_LOW_BITS = 0x0001_0001_0001_0001L;
    private static final long FENCE_SIGN_BITS = FENCE_LOW_BITS << (Short.SIZE - 1);

    private Nodes() {}

    /** Returns the length of each leaf, which is 0 if the node alone determines the keys. */
    static int getLeafLength(byte[] data, int node) {
        return (char) Bytes.getInt(data, node + NODE_LEAF_LENGTH_OFFSET);
    }

    /** Returns the position of a leaf, which is numbered within its page, relative to that page. */
    static int getLeafOffset(byte[] data, int node, int leafIndex) {
        return Bytes.getInt(data, node + NODE_LEAVES_OFFSET)
                + (leafIndex & (LEAVES_PER_GROUP - 1)) * getLeafLength(data, node);
    }

    static int getBitWidth(byte[] data, int node, int fieldIndex) {
        return data[node + NODE_FIELDS_OFFSET + fieldIndex * NODE_BYTES_PER_FIELD];
    }

    static long getBase(byte[] data, int node, int fieldIndex) {
        return Bytes.getLong(data, node + NODE_FIELDS_OFFSET + fieldIndex * NODE_BYTES_PER_FIELD + Byte.BYTES);
    }

    /** Returns the fence of a head that is {@code distance}, an unsigned number, above the group's first. */
    static int computeFence(byte[] data, int node, long distance) {
        long fence = distance >>> data[node + NODE_FENCE_SHIFT_OFFSET];
        return fence >>> (Short.SIZE - 1) == 0 ? (int) fence : MAX_LEAF_FENCE;
    }

    static int getFence(byte[] data, int node, int leafInGroup) {
        return (char) Bytes.getInt(data, node + leafInGroup * Short.BYTES);
    }

    /** Returns the least head that has a leaf's fence. The leaf's stored heads are relative to it. */
    static long getLeafBase(byte[] data, int node, int leafIndex) {
        long fence = getFence(data, node, leafIndex & (LEAVES_PER_GROUP - 1));
        return getBase(data, node, 0) + (fence << data[node + NODE_FENCE_SHIFT_OFFSET]);
    }

    /** Counts the fences that are at most {@code fence}, which is at least -1. */
    static int countFencesUpTo(byte[] data, int node, int fence) {
        long minuends = (fence + MAX_LEAF_FENCE + 1) * FENCE_LOW_BITS;
        return Long.bitCount((minuends - Bytes.getLong(data, node)) & FENCE_SIGN_BITS)
                + Long.bitCount((minuends - Bytes.getLong(data, node + 8)) & FENCE_SIGN_BITS)
                + Long.bitCount((minuends - Bytes.getLong(data, node + 16)) & FENCE_SIGN_BITS)
                + Long.bitCount((minuends - Bytes.getLong(data, node + 24)) & FENCE_SIGN_BITS);
    }
}
