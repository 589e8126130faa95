package io.mergepool.storage.visibility;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one base file in which the bitmap may still show dead rows as visible. Any thread tests for pages;
 * everything else is guarded by the shard's {@link VisibilityResolver}.
 */
public final class UnresolvedPages {
    /** The work that brings the bits of a page up to date. */
    static final class Page {
        /** The page has not been compared with the shard's other files since the shard was opened. */
        boolean needsRecovery;

        /** The low 32 bits of the ascending sequences of the in-memory rows whose keys may be in the page. */
        int[] writes = NO_WRITES;

        /** Set once the page is given up. Writes are then no longer recorded. */
        @Nullable
        String failureCause;

        int writeCount;
        int appliedWriteCount;

        void addWrite(long sequence) {
            if (writeCount == writes.length) {
                writes = Arrays.copyOf(writes, writeCount + writeCount / 2 + 4);
            }
            writes[writeCount++] = (int) sequence;
        }

        /** {@code lastSequence} is at least the write's sequence. */
        long getSequence(int writeIndex, long lastSequence) {
            return lastSequence - Integer.toUnsignedLong((int) lastSequence - writes[writeIndex]);
        }
    }

    private static final int[] NO_WRITES = new int[0];

    private final AtomicReferenceArray<@Nullable Page> pages;
    private volatile boolean isEmpty = true;
    private int pageCount;

    public UnresolvedPages(int filePageCount) {
        this.pages = new AtomicReferenceArray<>(filePageCount);
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    public boolean containsPage(int pageIndex) {
        return !isEmpty && pages.get(pageIndex) != null;
    }

    @Nullable
    Page findPage(int pageIndex) {
        return pages.get(pageIndex);
    }

    Page addPage(int pageIndex) {
        Page page = new Page();
        pages.set(pageIndex, page);
        pageCount++;
        isEmpty = false;
        return page;
    }

    /** Returns false if {@code page} was removed before. */
    boolean removePage(int pageIndex, Page page) {
        boolean isRemoved = pages.compareAndSet(pageIndex, page, null);
        pageCount -= isRemoved ? 1 : 0;
        isEmpty = pageCount == 0;
        return isRemoved;
    }
}
