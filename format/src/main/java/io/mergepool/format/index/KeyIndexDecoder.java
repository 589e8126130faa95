package io.mergepool.format.index;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.key.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Reads single keys of one page of the key index at a time, in the form that {@link KeyIndexEncoder} describes. A read of a
 * damaged section fails with CORRUPT_DATA. Rows are numbered within the page. For one thread.
 */
public final class KeyIndexDecoder {
    private final ByteOutput headerBytes = new ByteOutput(0);
    private final ByteOutput node = new ByteOutput(0);
    private final ByteOutput leaf = new ByteOutput(0);
    private final ByteOutput suffixes = new ByteOutput(0);
    private final long[] code = new long[PageLayout.MAX_FIELD_COUNT + 2];

    private @Nullable RandomAccessSource source;
    private @Nullable IndexHeader openHeader;
    private @Nullable SearchBatch search;
    private int loadedGroupIndex;
    private int loadedLeafIndex;

    /** Reads the header of {@code page}. After a failure, no page is open. */
    public void openPage(RandomAccessSource newSource, KeyIndexPage page) {
        source = newSource;
        openHeader = null;
        loadedGroupIndex = -1;
        loadedLeafIndex = -1;
        openHeader =
                new IndexHeader(page, readSection(page, page.getHeaderOffset(), page.headerLength(), headerBytes), 0);
    }

    private byte[] readSection(KeyIndexPage page, long position, int length, ByteOutput buffer) {
        return ChecksummedSection.readSection(requireNonNull(source), page, position, length, buffer);
    }

    /** Returns the row that has the whole normalized key {@code key[start, end)}, or -1. */
    public int findRow(byte[] key, int start, int end) {
        SearchBatch batch = createSearch();
        if (!batch.addSearch(0, requireNonNull(openHeader), key, start, end)) {
            return -1;
        }
        batch.runSearches(requireNonNull(source), key, 1L);
        return batch.getRow(0);
    }

    private SearchBatch createSearch() {
        if (search == null) {
            search = new SearchBatch(1);
        }
        return search;
    }

    /** Returns the position of the first leaf that a search for {@code bound} will probably read. */
    public long locateLeaf(byte[] bound) {
        IndexHeader header = requireNonNull(openHeader);
        var _ = header.encodeKey(bound, 0, bound.length, code, 0);
        int groupIndex = header.findLastGroupBelow(header.computeFence(code[0]) + 1);
        byte[] data = loadNode(header, groupIndex);
        int fenceCount =
                Nodes.countFencesUpTo(data, 0, Nodes.computeFence(data, 0, code[0] - Nodes.getBase(data, 0, 0)));
        int leafIndex = Math.min(header.leafCount, (groupIndex << PageLayout.GROUP_SHIFT) + fenceCount) - 1;
        return header.page.offset() + Nodes.getLeafOffset(data, 0, leafIndex);
    }

    private byte[] loadNode(IndexHeader header, int groupIndex) {
        if (groupIndex != loadedGroupIndex) {
            loadedGroupIndex = -1;
            loadedLeafIndex = -1;
            readSection(header.page, header.getNodePosition(groupIndex), header.nodeLength, node);
            loadedGroupIndex = groupIndex;
        }
        return node.getData();
    }

    /** Takes a leaf of the loaded node. */
    private byte[] loadLeaf(IndexHeader header, int leafIndex) {
        int length = Nodes.getLeafLength(node.getData(), 0);
        if (leafIndex != loadedLeafIndex && length > 0) {
            loadedLeafIndex = -1;
            long position = header.page.offset() + Nodes.getLeafOffset(node.getData(), 0, leafIndex);
            readSection(header.page, position, length, leaf);
            loadedLeafIndex = leafIndex;
        }
        return leaf.getData();
    }

    /** Replaces the content of {@code key} with the normalized key of a row. */
    public void readKey(int rowIndex, ByteOutput key) {
        IndexHeader header = requireNonNull(openHeader);
        int leafIndex = rowIndex >>> header.leafShift;
        int rowInLeaf = rowIndex - (leafIndex << header.leafShift);
        byte[] nodeData = loadNode(header, leafIndex >>> PageLayout.GROUP_SHIFT);
        byte[] leafData = loadLeaf(header, leafIndex);
        for (int fieldIndex = 0, offset = 0; fieldIndex < header.fieldCount; fieldIndex++) {
            int bitWidth = Nodes.getBitWidth(nodeData, 0, fieldIndex);
            long base = fieldIndex == 0
                    ? Nodes.getLeafBase(nodeData, 0, leafIndex) + (rowInLeaf & -header.headStep)
                    : Nodes.getBase(nodeData, 0, fieldIndex);
            code[fieldIndex] = base + Leaves.getValue(leafData, offset, bitWidth, rowInLeaf);
            offset += header.getFieldLength(bitWidth);
        }
        header.decodeKey(code, key);
        if (header.hasSuffixes && key.getSize() == header.packedLength) {
            ByteInput suffix = Leaves.readSuffix(
                    requireNonNull(source),
                    header.page,
                    leafData,
                    Nodes.getLeafLength(nodeData, 0),
                    rowInLeaf,
                    suffixes);
            key.writeBytes(suffix.getData(), suffix.getPosition(), suffix.getRemaining());
        }
    }

    /** Returns the first row whose key is at least {@code bound}, any byte string, or the row count. Overwrites key. */
    public int findLowerBound(byte[] bound, ByteOutput key) {
        IndexHeader header = requireNonNull(openHeader);
        int rowCount = header.page.rowCount();
        int prefixOrder = header.comparePrefix(bound, 0, bound.length);
        if (prefixOrder != 0) {
            return prefixOrder < 0 ? 0 : rowCount;
        }
        SearchBatch batch = createSearch();
        boolean isExact = batch.addSearch(0, header, bound, 0, bound.length);
        batch.runSearches(requireNonNull(source), bound, 1L);
        int nextRow = batch.getLowerBound(0);
        if (isExact) {
            return nextRow;
        }
        // Comparisons start at the estimate and move away from it in growing steps, until they enclose the bound.
        int low = 0;
        for (int high = rowCount, step = 1; low < high; step = Math.min(2 * step, rowCount)) {
            int rowIndex = low <= nextRow && nextRow <= high ? Math.min(nextRow, high - 1) : (low + high) >>> 1;
            readKey(rowIndex, key);
            if (Keys.compare(key.getData(), 0, key.getSize(), bound, 0, bound.length) < 0) {
                low = rowIndex + 1;
                nextRow = rowIndex + step;
            } else {
                high = rowIndex;
                nextRow = rowIndex - step;
            }
        }
        return low;
    }
}
