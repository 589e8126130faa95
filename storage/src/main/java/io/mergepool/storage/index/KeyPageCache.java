package io.mergepool.storage.index;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Bounds the memory of the decoded key pages of many files, with second-chance eviction. The files hold the pages
 * themselves, so a hit takes no lock. Thread-safe.
 */
public final class KeyPageCache {
    /** One fifth of the maximum heap, for all shards of the process. */
    public static final KeyPageCache DEFAULT =
            new KeyPageCache(Runtime.getRuntime().maxMemory() / 5);

    private record PageReference(AtomicReferenceArray<KeyPage> pages, int pageIndex) {}

    private final long capacityBytes;
    private final Set<PageReference> evictionOrder = new LinkedHashSet<>();
    private long usedBytes;

    public KeyPageCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    public synchronized boolean hasFreeCapacity() {
        return usedBytes < capacityBytes - capacityBytes / 16;
    }

    public synchronized void addPage(AtomicReferenceArray<KeyPage> pages, int pageIndex, KeyPage page) {
        if (!pages.compareAndSet(pageIndex, null, page)) {
            return;
        }
        evictionOrder.add(new PageReference(pages, pageIndex));
        usedBytes += page.getMemoryBytes();
        for (int remainingChances = evictionOrder.size(); usedBytes > capacityBytes; remainingChances--) {
            PageReference oldest = evictionOrder.iterator().next();
            KeyPage candidate = oldest.pages.get(oldest.pageIndex);
            if (candidate.isRecentlyUsed && remainingChances > 0) {
                candidate.isRecentlyUsed = false;
                evictionOrder.remove(oldest);
                evictionOrder.add(oldest);
            } else {
                removePage(oldest.pages, oldest.pageIndex);
            }
        }
    }

    public synchronized void removePage(AtomicReferenceArray<KeyPage> pages, int pageIndex) {
        KeyPage page = pages.getAndSet(pageIndex, null);
        if (page != null) {
            evictionOrder.remove(new PageReference(pages, pageIndex));
            usedBytes -= page.getMemoryBytes();
        }
    }
}
