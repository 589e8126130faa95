package io.mergepool.format.index;

import static io.mergepool.format.index.KeyBloomFilter.BLOCK_BYTES;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.RangeBatch;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Searches many keys in the key index of one file after another. Adjacent keys of one page share its filter and its header.
 * For one thread.
 */
public final class KeyIndexSearcher {
    /** Reading and verifying this many blocks of a whole filter costs about as much as one block by itself. */
    private static final int BLOCKS_PER_SINGLE_READ = 12;

    private final BytesVector keys;
    private final long[] hashes;
    private final int[] keyIndexes;
    private final int[] pageIndexes;
    private final int[] rowIndexes;

    private final int capacity;
    private final SearchBatch batch;
    private final RangeBatch sections;
    private final RangeBatch wholeFilter = new RangeBatch(1);
    /** For each search whose section has been requested: its position, and the start of the section's copy. */
    private final int[] requestPositions;

    private final int[] requestOffsets;
    /** The positions of the searches that no filter has rejected, and one more element. */
    private final int[] candidates;

    private int candidateCount;

    /**
     * The last three arrays describe one search at each position, and may change between calls.
     *
     * @param hashes the {@link KeyBloomFilter#hashKey} of each key
     * @param rowIndexes receives the row within the page that has the key, or -1
     */
    public KeyIndexSearcher(BytesVector keys, long[] hashes, int[] keyIndexes, int[] pageIndexes, int[] rowIndexes) {
        this.keys = keys;
        this.hashes = hashes;
        this.keyIndexes = keyIndexes;
        this.pageIndexes = pageIndexes;
        this.rowIndexes = rowIndexes;
        this.capacity = Math.min(keyIndexes.length, SearchBatch.MAX_CAPACITY);
        this.batch = new SearchBatch(capacity);
        this.sections = new RangeBatch(capacity);
        this.requestPositions = new int[capacity];
        this.requestOffsets = new int[capacity];
        this.candidates = new int[keyIndexes.length + 1];
    }

    /**
     * Runs the searches at the positions [start, end).
     *
     * @throws io.mergepool.common.MergepoolException CORRUPT_DATA if a section is damaged. The call can be repeated
     */
    public void findRows(RandomAccessSource source, IntFunction<KeyIndexPage> getPage, int start, int end) {
        Arrays.fill(rowIndexes, start, end, -1);
        applyFilters(source, getPage, start, end);
        for (int first = 0; first < candidateCount; first += capacity) {
            searchCandidates(source, getPage, first, Math.min(capacity, candidateCount - first));
        }
    }

    private void applyFilters(RandomAccessSource source, IntFunction<KeyIndexPage> getPage, int start, int end) {
        long indexOffset = getPage.apply(pageIndexes[start]).indexOffset();
        candidateCount = 0;
        sections.clear();
        int requestCount = 0;
        for (int position = start; position < end; ) {
            KeyIndexPage page = getPage.apply(pageIndexes[position]);
            int pageEnd = position + 1;
            while (pageEnd < end && pageIndexes[pageEnd] == pageIndexes[position]) {
                pageEnd++;
            }
            if ((long) (pageEnd - position) * BLOCKS_PER_SINGLE_READ >= page.filterBlockCount()) {
                testWholeFilter(source, page, position, pageEnd);
                position = pageEnd;
            }
            for (; position < pageEnd; position++) {
                int blockOffset = KeyBloomFilter.getBlockOffset(hashes[keyIndexes[position]], page.filterBlockCount());
                requestPositions[requestCount] = position;
                requestOffsets[requestCount++] = sections.addRange(page.offset() + blockOffset, BLOCK_BYTES);
                if (requestCount == capacity) {
                    testBlocks(source, indexOffset, requestCount);
                    requestCount = 0;
                }
            }
        }
        testBlocks(source, indexOffset, requestCount);
    }

    private void testWholeFilter(RandomAccessSource source, KeyIndexPage page, int start, int end) {
        int blockCount = page.filterBlockCount();
        int count = candidateCount;
        if (blockCount == 0) {
            for (int position = start; position < end; position++) {
                candidates[count++] = position;
            }
        } else {
            wholeFilter.clear();
            wholeFilter.addRange(page.offset(), blockCount * BLOCK_BYTES);
            source.readRanges(wholeFilter);
            byte[] data = wholeFilter.getData();
            if (Bytes.computeCrc32c(data, 0, blockCount * BLOCK_BYTES) != page.filterChecksum()) {
                throw ChecksummedSection.createError(page.offset());
            }
            for (int position = start; position < end; position++) {
                long hash = hashes[keyIndexes[position]];
                candidates[count] = position;
                count += KeyBloomFilter.testBlock(data, KeyBloomFilter.getBlockOffset(hash, blockCount), hash);
            }
        }
        candidateCount = count;
    }

    private void testBlocks(RandomAccessSource source, long indexOffset, int requestCount) {
        if (requestCount == 0) {
            return;
        }
        byte[] data = ChecksummedSection.readSections(source, indexOffset, sections);
        int count = candidateCount;
        for (int index = 0; index < requestCount; index++) {
            int position = requestPositions[index];
            candidates[count] = position;
            count += KeyBloomFilter.testBlock(data, requestOffsets[index], hashes[keyIndexes[position]]);
        }
        candidateCount = count;
        sections.clear();
    }

    private void searchCandidates(RandomAccessSource source, IntFunction<KeyIndexPage> getPage, int first, int count) {
        sections.clear();
        for (int index = 0, lastPageIndex = -1, offset = 0; index < count; index++) {
            int pageIndex = pageIndexes[candidates[first + index]];
            if (pageIndex != lastPageIndex) {
                KeyIndexPage page = getPage.apply(pageIndex);
                offset = sections.addRange(page.getHeaderOffset(), page.headerLength());
                lastPageIndex = pageIndex;
            }
            requestOffsets[index] = offset;
        }
        long indexOffset = getPage.apply(pageIndexes[candidates[first]]).indexOffset();
        byte[] data = ChecksummedSection.readSections(source, indexOffset, sections);
        byte[] keyData = keys.data();
        int[] keyOffsets = keys.offsets();
        long searchBits = 0;
        for (int index = 0; index < count; ) {
            int offset = requestOffsets[index];
            IndexHeader header = new IndexHeader(getPage.apply(pageIndexes[candidates[first + index]]), data, offset);
            for (; index < count && requestOffsets[index] == offset; index++) {
                int keyIndex = keyIndexes[candidates[first + index]];
                boolean hasCode =
                        batch.addSearch(index, header, keyData, keyOffsets[keyIndex], keyOffsets[keyIndex + 1]);
                searchBits |= (hasCode ? 1L : 0L) << index;
            }
        }
        batch.runSearches(source, keyData, searchBits);
        for (int index = 0; index < count; index++) {
            rowIndexes[candidates[first + index]] = batch.getRow(index);
        }
    }
}
