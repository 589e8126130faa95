package io.mergepool.shard.wal;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The committed sections of one shard that a leader holds in memory for its owner. */
final class SectionBuffer {
    private final NavigableMap<Long, EncodedSection> sectionsBySlot = new TreeMap<>();
    /** Every section from this slot on is here. */
    private long liveStartSlot;
    // So is every section of this range, which was read from the store.
    private long loadedStartSlot;
    private long loadedEndSlot;
    /** The owner has the sections below this slot. Only its successor would fetch them. */
    private long fetchedEndSlot;

    /** No header is in a slot from this one on. */
    private long headerEndSlot;

    private long sizeBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the first slot from {@code slot} on that has to be read from the store, or Long.MAX_VALUE. */
    long findMissingSlot(long slot) {
        long missingSlot = slot >= loadedStartSlot ? Math.max(slot, loadedEndSlot) : slot;
        return missingSlot >= liveStartSlot ? Long.MAX_VALUE : missingSlot;
    }

    /** Returns a slot from which none has to be read from the store. */
    long getLiveStartSlot() {
        return liveStartSlot;
    }

    /** Records that every section from {@code slot} on is here. */
    void lowerLiveStartSlot(long slot) {
        liveStartSlot = slot;
    }

    void setFetchedEndSlot(long slot) {
        fetchedEndSlot = slot;
    }

    void discardFetchedSections() {
        discardSections(fetchedEndSlot);
    }

    Collection<EncodedSection> getSections(long startSlot, long endSlot) {
        return sectionsBySlot.subMap(startSlot, endSlot).values();
    }

    /** A section that was read from the store replaces its header. */
    void addSection(EncodedSection section) {
        if (section.isHeader()) {
            headerEndSlot = section.slot() + 1;
        }
        EncodedSection replaced = sectionsBySlot.put(section.slot(), section);
        sizeBytes += section.estimateMemoryBytes() - (replaced == null ? 0 : replaced.estimateMemoryBytes());
    }

    /** Makes the slots of the headers below {@code endSlot} missing. A header serves only the owner that got its section forwarded. */
    void discardHeaders(long endSlot) {
        if (liveStartSlot >= Math.min(endSlot, headerEndSlot)) {
            return;
        }
        Iterator<EncodedSection> sections = getSections(liveStartSlot, endSlot).iterator();
        while (sections.hasNext()) {
            EncodedSection section = sections.next();
            if (section.isHeader()) {
                sections.remove();
                sizeBytes -= section.estimateMemoryBytes();
                liveStartSlot = section.slot() + 1;
            }
        }
    }

    /** Records that the section of {@code slot}, if there is one, has been added from the store. */
    void markLoaded(long slot) {
        markLoaded(slot, slot + 1);
    }

    /** The same for each slot from {@code startSlot} up to {@code endSlot}. */
    void markLoaded(long startSlot, long endSlot) {
        if (startSlot != loadedEndSlot) {
            loadedStartSlot = startSlot;
        }
        loadedEndSlot = endSlot;
    }

    /**
     * Discards the sections below {@code endSlot}, except those that were read from the store for the owner's next fetches.
     *
     * @param replaySlot the slot that the owner fetches next, or Long.MAX_VALUE if it lacks none
     */
    void discardLiveSections(long replaySlot, long endSlot) {
        if (replaySlot < loadedStartSlot) {
            loadedEndSlot = loadedStartSlot;
        }
        for (Map<Long, EncodedSection> range : List.of(
                sectionsBySlot.headMap(loadedStartSlot),
                sectionsBySlot.subMap(loadedEndSlot, Math.max(loadedEndSlot, endSlot)))) {
            range.values().forEach(section -> sizeBytes -= section.estimateMemoryBytes());
            range.clear();
        }
        liveStartSlot = Math.max(liveStartSlot, endSlot);
    }

    void discardSections(long endSlot) {
        while (!sectionsBySlot.isEmpty() && sectionsBySlot.firstKey() < endSlot) {
            sizeBytes -= sectionsBySlot.pollFirstEntry().getValue().estimateMemoryBytes();
        }
        liveStartSlot = Math.max(liveStartSlot, endSlot);
        loadedStartSlot = Math.max(loadedStartSlot, endSlot);
        loadedEndSlot = Math.max(loadedEndSlot, endSlot);
    }
}
