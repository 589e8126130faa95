package io.mergepool.shard.wal;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The sections that assemblers have forwarded to this node. An owner uses one only in place of its header in a fetch response, which
 * proves that the slot is committed in the same history. Event loop only.
 */
final class ForwardedSectionCache {
    /** A fetch response whose sections all have their entries. */
    record Delivery(LogResponse response, ListMultimap<ShardId, LogSection> sections) {}

    private record Key(long historyId, long slot, ShardId shard) {}

    private record CachedSection(LogSection section, long sizeBytes, long arrivalNanos) {}

    /** A shard's first slot whose section has not arrived, since when, and the slot after the last such one. */
    private record Gap(long slot, long startNanos, long endSlot, boolean isOverdue) {}

    private static final long MAX_BYTES = 128L << 20;
    private static final int HEAP_CAPACITY_DIVISOR = 16;
    private static final Duration MAX_AGE = Duration.ofSeconds(10);

    private final HostContext context;
    private final long maxBytes;
    private final MemoryReservation memory;
    /** In the order of arrival. */
    private final SequencedMap<Key, CachedSection> sections = new LinkedHashMap<>();

    private final Map<ShardId, Gap> gapsByShard = new HashMap<>();
    private long sizeBytes;

    ForwardedSectionCache(HostContext context) {
        this.context = context;
        MemoryManager manager = context.environment.memory();
        this.maxBytes = Math.min(MAX_BYTES, manager.getHeapCapacityBytes() / HEAP_CAPACITY_DIVISOR);
        this.memory = manager.createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        var _ = context.termination.thenRun(memory::close);
    }

    private static Key createKey(long historyId, LogSection section) {
        return new Key(
                SafetyRule.FORWARDED_SECTION_MATCHES_HISTORY.isEnforced() ? historyId : 0,
                section.getSlot(),
                section.getShard());
    }

    /** Returns whether the shard has been waiting for {@code section}. Without memory for it, the section is dropped. */
    boolean addSection(long historyId, LogSection section) {
        Key key = createKey(historyId, section);
        long sectionBytes =
                section.getSerializedSize() + EncodedSection.OVERHEAD_BYTES * (2L + section.getEntriesCount());
        if (sections.containsKey(key) || sizeBytes + sectionBytes > maxBytes || !memory.tryReserveBytes(sectionBytes)) {
            return false;
        }
        sections.put(key, new CachedSection(section, sectionBytes, context.loop.getNanoTime()));
        sizeBytes += sectionBytes;
        Gap gap = gapsByShard.get(section.getShard());
        return gap != null && gap.slot() == section.getSlot();
    }

    private @Nullable LogSection removeSection(Key key) {
        CachedSection cached = sections.remove(key);
        if (cached == null) {
            return null;
        }
        sizeBytes -= cached.sizeBytes();
        memory.releaseBytes(cached.sizeBytes());
        return cached.section();
    }

    void removeShard(ShardId shard) {
        gapsByShard.remove(shard);
    }

    void handleTick() {
        while (!sections.isEmpty()
                && context.hasElapsed(sections.firstEntry().getValue().arrivalNanos(), MAX_AGE)) {
            removeSection(sections.firstEntry().getKey());
        }
    }

    /** Makes {@code position} ask the leader for the sections that are overdue. */
    FetchPosition addMissingSlots(FetchPosition position) {
        Gap gap = gapsByShard.isEmpty() ? null : gapsByShard.get(position.getShard());
        return gap == null || !gap.isOverdue()
                ? position
                : position.toBuilder().setMissingEndSlot(gap.endSlot()).build();
    }

    /** Replaces the headers in {@code response}. A shard's sections, and its end slot, stop at the first one that has not arrived. */
    Delivery completeResponse(List<FetchPosition> positions, LogResponse response) {
        ListMultimap<ShardId, LogSection> fetchedSections =
                Multimaps.index(EncodedSection.parseSections(response), LogSection::getShard);
        ListMultimap<ShardId, LogSection> completeSections = ArrayListMultimap.create();
        LogResponse.Builder completeResponse = response.toBuilder();
        for (int index = 0; index < positions.size(); index++) {
            FetchPosition position = positions.get(index);
            List<LogSection> shardSections = fetchedSections.get(position.getShard());
            Gap previousGap = gapsByShard.isEmpty() ? null : gapsByShard.remove(position.getShard());
            for (LogSection fetched : shardSections) {
                LogSection section = fetched.hasForwardedAttachment()
                        ? removeSection(createKey(response.getHistoryId(), fetched))
                        : fetched;
                if (section == null) {
                    recordGap(position, previousGap, fetched, findMissingEndSlot(response, shardSections));
                    completeResponse.setEndSlots(index, fetched.getSlot());
                    break;
                }
                completeSections.put(position.getShard(), section);
            }
        }
        return new Delivery(completeResponse.build(), completeSections);
    }

    private long findMissingEndSlot(LogResponse response, List<LogSection> shardSections) {
        return shardSections.reversed().stream()
                        .filter(section -> section.hasForwardedAttachment()
                                && !sections.containsKey(createKey(response.getHistoryId(), section)))
                        .findFirst()
                        .orElseThrow()
                        .getSlot()
                + 1;
    }

    /** A section is sent before its slot's upload, so it is rarely later than the commit. One for an earlier owner never arrives. */
    private void recordGap(FetchPosition position, @Nullable Gap previous, LogSection header, long endSlot) {
        long startNanos = previous != null && header.getSlot() == previous.slot()
                ? previous.startNanos()
                : context.loop.getNanoTime();
        boolean isOverdue = header.getForwardedAttachment() != position.getAttachment()
                || context.hasElapsed(
                        startNanos,
                        context.configuration.log().getTickInterval().multipliedBy(2));
        gapsByShard.put(position.getShard(), new Gap(header.getSlot(), startNanos, endSlot, isOverdue));
    }
}
