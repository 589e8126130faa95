package io.mergepool.storage.visibility;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A set of locations in pages of 65,536. A page has the sorted offsets of its locations, or a bit for each offset if that is
 * smaller. So a location takes 2 to 4 bytes, and a page at most 8 KiB. Not thread-safe.
 */
public final class SparseBitmap {
    private static final int PAGE_SHIFT = Character.SIZE;
    private static final int WORDS_PER_PAGE = (1 << PAGE_SHIFT) / Long.SIZE;
    private static final int MAX_OFFSET_COUNT = WORDS_PER_PAGE * Long.BYTES / Character.BYTES;
    private static final int PAGE_OVERHEAD_BYTES = 96;

    private final LongIndex pageIndexes;
    private final List<Page> pages = new ArrayList<>(0);
    private long pageBytes;

    private static final class Page {
        private char[] offsets = new char[8];
        private int offsetCount;

        /** Replaces {@link #offsets} unless it is empty. */
        private long[] words = {};

        Page copyPage() {
            Page copy = new Page();
            copy.offsets = offsets.clone();
            copy.offsetCount = offsetCount;
            copy.words = words.clone();
            return copy;
        }

        long getArrayBytes() {
            return (long) offsets.length * Character.BYTES + (long) words.length * Long.BYTES;
        }

        void setBit(char offset) {
            if (offsetCount == MAX_OFFSET_COUNT) {
                long[] allWords = new long[WORDS_PER_PAGE];
                addBits(0, allWords, 0, WORDS_PER_PAGE);
                words = allWords;
                offsets = new char[0];
                offsetCount = 0;
            }
            if (words.length > 0) {
                words[offset >>> 6] |= 1L << offset;
                return;
            }
            int index = -Arrays.binarySearch(offsets, 0, offsetCount, offset) - 1;
            if (index >= 0) {
                if (offsetCount == offsets.length) {
                    offsets = Arrays.copyOf(offsets, 2 * offsetCount);
                }
                System.arraycopy(offsets, index, offsets, index + 1, offsetCount++ - index);
                offsets[index] = offset;
            }
        }

        /** Adds the bits of {@code wordCount} words from {@code firstWord} on to {@code target} at {@code targetIndex}. */
        void addBits(int firstWord, long[] target, int targetIndex, int wordCount) {
            if (words.length > 0) {
                for (int index = 0; index < wordCount; index++) {
                    target[targetIndex + index] |= words[firstWord + index];
                }
                return;
            }
            int found = Arrays.binarySearch(offsets, 0, offsetCount, (char) (firstWord << 6));
            for (int index = found < 0 ? -found - 1 : found;
                    index < offsetCount && offsets[index] >>> 6 < firstWord + wordCount;
                    index++) {
                target[targetIndex + (offsets[index] >>> 6) - firstWord] |= 1L << offsets[index];
            }
        }
    }

    public SparseBitmap() {
        pageIndexes = new LongIndex(0);
    }

    public SparseBitmap(SparseBitmap original) {
        pageIndexes = new LongIndex(original.pageIndexes);
        original.pages.forEach(page -> pages.add(page.copyPage()));
        pageBytes = original.pageBytes;
    }

    public void setBit(long location) {
        int index = pageIndexes.addValue(location >>> PAGE_SHIFT);
        if (index == pages.size()) {
            pages.add(new Page());
            pageBytes += PAGE_OVERHEAD_BYTES + pages.getLast().getArrayBytes();
        }
        Page page = pages.get(index);
        pageBytes -= page.getArrayBytes();
        page.setBit((char) location);
        pageBytes += page.getArrayBytes();
    }

    /** Sets in {@code target} the bits of the locations from {@code firstLocation} on, which is a multiple of 64. */
    public void addBits(long firstLocation, long[] target) {
        for (int targetIndex = 0; targetIndex < target.length && !pages.isEmpty(); ) {
            long location = firstLocation + (long) targetIndex * Long.SIZE;
            int firstWord = (char) location >>> 6;
            int wordCount = Math.min(target.length - targetIndex, WORDS_PER_PAGE - firstWord);
            int pageIndex = pageIndexes.findIndex(location >>> PAGE_SHIFT);
            if (pageIndex >= 0) {
                pages.get(pageIndex).addBits(firstWord, target, targetIndex, wordCount);
            }
            targetIndex += wordCount;
        }
    }

    public boolean hasBit(long location) {
        long[] word = {0};
        addBits(location & -Long.SIZE, word);
        return (word[0] & (1L << location)) != 0;
    }

    public long getMemoryBytes() {
        return pageBytes + pageIndexes.getMemoryBytes();
    }
}
