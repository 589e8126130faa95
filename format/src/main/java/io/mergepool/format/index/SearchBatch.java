package io.mergepool.format.index;

import static io.mergepool.format.index.PageLayout.GROUP_SHIFT;
import static io.mergepool.format.index.PageLayout.LEAVES_PER_GROUP;
import static io.mergepool.format.index.PageLayout.MAX_FIELD_COUNT;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.RangeBatch;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.key.Keys;

/**
 * Up to 64 searches in pages of one key index. Each is a binary search among the leaves that the fences leave, which is
 * usually one. A round reads one node for every search and then one leaf, so that the cache misses overlap. For one thread.
 */
final class SearchBatch {
    static final int MAX_CAPACITY = Long.SIZE;

    private static final int CODE_LENGTH = MAX_FIELD_COUNT + 1;

    private final RangeBatch nodes;
    private final RangeBatch leaves;
    private final ByteOutput suffixes = new ByteOutput(0);

    // By search index.
    private final IndexHeader[] headers;
    private final long[] codes;
    private final int[] keyStarts;
    private final int[] keyEnds;
    /** The rows before a search's low leaf are below its key, and those after its high leaf above it. */
    private final int[] lowLeaves;

    private final int[] highLeaves;
    /** The start of the search's node and leaf in their arrays. */
    private final int[] nodeOffsets;

    private final int[] leafOffsets;
    /** The row that has the key, or the complement of the first row above it, as far as is known. */
    private final int[] results;

    SearchBatch(int capacity) {
        nodes = new RangeBatch(capacity);
        leaves = new RangeBatch(capacity);
        headers = new IndexHeader[capacity];
        codes = new long[capacity * CODE_LENGTH];
        keyStarts = new int[capacity];
        keyEnds = new int[capacity];
        lowLeaves = new int[capacity];
        highLeaves = new int[capacity];
        nodeOffsets = new int[capacity];
        leafOffsets = new int[capacity];
        results = new int[capacity];
    }

    /**
     * Sets the search with the given index.
     *
     * @return false if the page cannot have the key. The search would end near the key's position, maybe at another key
     */
    boolean addSearch(int index, IndexHeader header, byte[] keys, int start, int end) {
        boolean hasCode = header.encodeKey(keys, start, end, codes, index * CODE_LENGTH);
        long fence = header.computeFence(codes[index * CODE_LENGTH]);
        int lastGroup = header.findLastGroupBelow(fence + 1);
        // A group whose fence equals the key's may start on either side of the key.
        int firstGroup = header.getFence(lastGroup) < fence ? lastGroup : header.findLastGroupBelow(fence);
        headers[index] = header;
        keyStarts[index] = start;
        keyEnds[index] = end;
        lowLeaves[index] = firstGroup << GROUP_SHIFT;
        highLeaves[index] = Math.min(header.leafCount, (lastGroup + 1) << GROUP_SHIFT) - 1;
        results[index] = -1;
        return hasCode && header.comparePrefix(keys, start, end) == 0;
    }

    /**
     * Finishes the searches whose bit is set in {@code searchBits}.
     *
     * @throws io.mergepool.common.MergepoolException CORRUPT_DATA if a section is damaged
     */
    void runSearches(RandomAccessSource source, byte[] keys, long searchBits) {
        for (long activeBits = searchBits; activeBits != 0; ) {
            long indexOffset = headers[Long.numberOfTrailingZeros(activeBits)].page.indexOffset();
            selectNodes(activeBits);
            byte[] nodeData = ChecksummedSection.readSections(source, indexOffset, nodes);
            long leafBits = selectLeaves(activeBits, nodeData);
            byte[] leafData = ChecksummedSection.readSections(source, indexOffset, leaves);
            for (; leafBits != 0; leafBits &= leafBits - 1) {
                searchLeaf(Long.numberOfTrailingZeros(leafBits), nodeData, leafData, source, keys);
            }
            for (long bits = activeBits; bits != 0; bits &= bits - 1) {
                int index = Long.numberOfTrailingZeros(bits);
                activeBits ^= (long) ((highLeaves[index] - lowLeaves[index]) >>> 31) << index;
            }
        }
    }

    private int getNextLeaf(int index) {
        return (lowLeaves[index] + highLeaves[index] + 1) >>> 1;
    }

    private void selectNodes(long activeBits) {
        nodes.clear();
        for (long bits = activeBits; bits != 0; bits &= bits - 1) {
            int index = Long.numberOfTrailingZeros(bits);
            IndexHeader header = headers[index];
            nodeOffsets[index] =
                    nodes.addRange(header.getNodePosition(getNextLeaf(index) >>> GROUP_SHIFT), header.nodeLength);
        }
    }

    /** Narrows each search by its node, and returns those whose next leaf is one of that node. */
    private long selectLeaves(long activeBits, byte[] nodeData) {
        leaves.clear();
        long leafBits = 0;
        for (long bits = activeBits; bits != 0; bits &= bits - 1) {
            int index = Long.numberOfTrailingZeros(bits);
            int groupIndex = getNextLeaf(index) >>> GROUP_SHIFT;
            int node = nodeOffsets[index];
            narrowSearch(index, nodeData, node, groupIndex << GROUP_SHIFT);
            int leafIndex = getNextLeaf(index);
            if (lowLeaves[index] <= highLeaves[index] && leafIndex >>> GROUP_SHIFT == groupIndex) {
                int length = Nodes.getLeafLength(nodeData, node);
                long position = headers[index].page.offset() + Nodes.getLeafOffset(nodeData, node, leafIndex);
                leafOffsets[index] = length == 0 ? 0 : leaves.addRange(position, length);
                leafBits |= 1L << index;
            }
        }
        return leafBits;
    }

    private void narrowSearch(int index, byte[] nodeData, int node, int firstLeaf) {
        long head = codes[index * CODE_LENGTH];
        long firstHead = Nodes.getBase(nodeData, node, 0);
        if (head + Long.MIN_VALUE < firstHead + Long.MIN_VALUE) {
            highLeaves[index] = firstLeaf - 1;
            return;
        }
        int fence = Nodes.computeFence(nodeData, node, head - firstHead);
        int count = Nodes.countFencesUpTo(nodeData, node, fence);
        // Above the last fence, the key may be in a later group.
        int laterLeafMask = ((LEAVES_PER_GROUP - 1 - count) >> 31) >>> 1;
        highLeaves[index] = Math.min(highLeaves[index], (firstLeaf + count - 1) | laterLeafMask);
        if (Nodes.getFence(nodeData, node, count - 1) == fence) {
            count = Math.max(1, Nodes.countFencesUpTo(nodeData, node, fence - 1));
        }
        if (head != firstHead) {
            lowLeaves[index] = Math.max(lowLeaves[index], firstLeaf + count - 1);
        }
    }

    private void searchLeaf(int index, byte[] nodeData, byte[] leafData, RandomAccessSource source, byte[] keys) {
        IndexHeader header = headers[index];
        int leafIndex = getNextLeaf(index);
        int startRow = leafIndex << header.leafShift;
        int rowCount = Math.min(1 << header.leafShift, header.page.rowCount() - startRow);
        int node = nodeOffsets[index];
        int leaf = leafOffsets[index];
        int bitWidth = Nodes.getBitWidth(nodeData, node, 0);
        // The narrowing has excluded the leaves whose base is above the head.
        long distance = codes[index * CODE_LENGTH] - Nodes.getLeafBase(nodeData, node, leafIndex);
        int row = Leaves.skipLowerHeads(leafData, leaf, bitWidth, rowCount, header.headStep, distance);
        for (; row < rowCount; row++) {
            int order = Long.compareUnsigned(
                    (row & -header.headStep) + Leaves.getValue(leafData, leaf, bitWidth, row), distance);
            if (order == 0 && header.headStep == 0) {
                order = compareRemainder(index, nodeData, leafData, row, source, keys);
            }
            if (order >= 0) {
                results[index] = order == 0 ? startRow + row : ~(startRow + row);
                highLeaves[index] = leafIndex - 1;
                if (order == 0 || row > 0) {
                    lowLeaves[index] = leafIndex;
                }
                return;
            }
        }
        lowLeaves[index] = leafIndex + 1;
    }

    /** Compares a row's other fields and its suffix with those of the key. */
    private int compareRemainder(
            int index, byte[] nodeData, byte[] leafData, int row, RandomAccessSource source, byte[] keys) {
        IndexHeader header = headers[index];
        int node = nodeOffsets[index];
        int offset = leafOffsets[index];
        int bitWidth = Nodes.getBitWidth(nodeData, node, 0);
        for (int fieldIndex = 1; fieldIndex < header.fieldCount; fieldIndex++) {
            offset += header.getFieldLength(bitWidth);
            bitWidth = Nodes.getBitWidth(nodeData, node, fieldIndex);
            long field = Nodes.getBase(nodeData, node, fieldIndex) + Leaves.getValue(leafData, offset, bitWidth, row);
            if (field != codes[index * CODE_LENGTH + fieldIndex]) {
                return Long.compareUnsigned(field, codes[index * CODE_LENGTH + fieldIndex]);
            }
        }
        int suffixStart = keyStarts[index] + header.packedLength;
        if (!header.hasSuffixes || suffixStart > keyEnds[index]) {
            return 0;
        }
        int leafEnd = leafOffsets[index] + Nodes.getLeafLength(nodeData, node);
        ByteInput suffix = Leaves.readSuffix(source, header.page, leafData, leafEnd, row, suffixes);
        int start = suffix.getPosition();
        return Keys.compare(suffix.getData(), start, start + suffix.getRemaining(), keys, suffixStart, keyEnds[index]);
    }

    /** Returns the row within its page that a finished search found, or -1. */
    int getRow(int index) {
        return Math.max(-1, results[index]);
    }

    /** Returns the first row that is not below the key of a finished search, or the row count. */
    int getLowerBound(int index) {
        IndexHeader header = headers[index];
        int result = results[index];
        int lowRow = Math.min(header.page.rowCount(), lowLeaves[index] << header.leafShift);
        return result >= 0 ? result : ~result >>> header.leafShift == lowLeaves[index] ? ~result : lowRow;
    }
}
