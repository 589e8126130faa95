package io.mergepool.shard.wal;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.SectionArchive;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Copies the unflushed sections of shards that no node serves into objects of their own, so that a damaged shard keeps no slot from
 * being trimmed. The next checkpoint names those archives. See journal/section-archives.md. Leader loop only.
 */
final class SectionArchiver {
    private static final int MAX_READ_SLOT_COUNT = 128;
    private static final int MAX_CONCURRENT_SHARD_COUNT = 8;

    /** A smaller archive is rewritten with the shard's next sections. */
    private static final long TARGET_ARCHIVE_BYTES = 1L << 20;

    /** Bounds a checkpoint. A shard with more keeps its slots. */
    private static final int MAX_ARCHIVE_COUNT = 256;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final ArchiveStore archives;
    private final MemoryReservation memory;
    private boolean isRunning;

    SectionArchiver(LeaderTerm term, Map<ShardId, StreamShard> shards, SlotPipeline pipeline, ArchiveStore archives) {
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
        this.archives = archives;
        this.memory = term.host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        var _ = term.termination.thenRun(memory::close);
    }

    /** Does nothing while the previous pass is running. */
    void startPass() {
        shards.values().stream()
                .filter(shard -> shard.firstArchiverPassNanos.isEmpty())
                .forEach(shard -> shard.firstArchiverPassNanos = OptionalLong.of(term.loop.getNanoTime()));
        if (!isRunning && SafetyRule.SECTIONS_OF_UNSERVED_SHARD_ARE_ARCHIVED.isEnforced()) {
            archiveNextSlots(pipeline.getCommittedEndSlot());
        }
    }

    /** Only an owner that serves the shard sends credit. */
    private boolean isDue(StreamShard shard, long endSlot) {
        return shard.pinsSlots()
                && shard.getFirstPinnedSlot() < endSlot
                && hasRetainedAge(shard.lastCreditNanos)
                && shard.firstArchiverPassNanos.stream().anyMatch(this::hasRetainedAge)
                && shard.listArchives(0).size() < MAX_ARCHIVE_COUNT;
    }

    private boolean hasRetainedAge(long startNanos) {
        return term.loop.getNanoTime() - startNanos
                >= term.configuration.maxRetainedAge().toNanos();
    }

    /** Archives one read batch at a time, from the first slot that such a shard pins up to {@code endSlot}. */
    private void archiveNextSlots(long endSlot) {
        Map<StreamShard, Long> startSlots = new LinkedHashMap<>();
        shards.values().stream()
                .filter(shard -> isDue(shard, endSlot))
                .forEach(shard -> startSlots.put(shard, shard.getFirstPinnedSlot()));
        isRunning = !startSlots.isEmpty() && term.findRefusal().isEmpty();
        if (!isRunning) {
            return;
        }
        long firstSlot = Collections.min(startSlots.values());
        long lastShardEndSlot = startSlots.keySet().stream()
                .mapToLong(shard -> shard.endSlot)
                .max()
                .orElseThrow();
        List<CompletableFuture<LogSlot>> reads =
                term.slots.readBatch(LongStream.range(firstSlot, Math.min(endSlot, lastShardEndSlot))
                        .limit(MAX_READ_SLOT_COUNT)
                        .takeWhile(term.slots::isReadDue));
        term.handleResult(HostContext.combineFutures(reads).exceptionally(_ -> null), _ -> {
            List<LogSlot> slots = reads.stream()
                    .takeWhile(read -> !read.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .toList();
            startSlots.values().removeIf(slot -> slot >= firstSlot + Math.max(1, slots.size()));
            if (slots.isEmpty()) {
                startSlots.keySet().forEach(shard -> retainSlot(shard, firstSlot));
                archiveNextSlots(endSlot);
            } else {
                term.handleResult(archiveSlots(startSlots, slots, firstSlot + slots.size()), _ -> {
                    memory.setBytes(0);
                    archiveNextSlots(endSlot);
                });
            }
        });
    }

    /** Returns false if {@code shard} has flushed or left the stream since it pinned {@code startSlot}. */
    private boolean isUnchanged(StreamShard shard, long startSlot) {
        return shard.equals(shards.get(shard.id)) && shard.pinsSlots() && shard.getFirstPinnedSlot() == startSlot;
    }

    /** An operator may restore the slot, so the shard keeps it under its own keys. */
    private void retainSlot(StreamShard shard, long slot) {
        if (isUnchanged(shard, slot)) {
            shard.setArchives(concatenateLists(shard.listArchives(0), List.of(archives.retainSlot(slot))), slot + 1);
        }
    }

    private CompletableFuture<Void> archiveSlots(Map<StreamShard, Long> startSlots, List<LogSlot> slots, long endSlot) {
        // The slots, and for each shard in progress an earlier archive and the new body.
        memory.setBytes(2 * slots.stream().mapToLong(LogSlot::getSerializedSize).sum()
                + 2 * TARGET_ARCHIVE_BYTES * Math.min(startSlots.size(), MAX_CONCURRENT_SHARD_COUNT));
        ListMultimap<ShardId, LogSection> sectionsByShard = LinkedListMultimap.create();
        slots.forEach(
                slot -> slot.getSectionsList().forEach(section -> sectionsByShard.put(section.getShard(), section)));
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (List<Map.Entry<StreamShard, Long>> group :
                Iterables.partition(startSlots.entrySet(), MAX_CONCURRENT_SHARD_COUNT)) {
            result = result.thenCompose(_ -> HostContext.combineFutures(group.stream()
                    .map(start -> archiveSections(
                            start.getKey(),
                            start.getValue(),
                            endSlot,
                            sectionsByShard.get(start.getKey().id).stream()
                                    .filter(section -> section.getSlot() >= start.getValue())
                                    .toList()))
                    .toList()));
        }
        return result;
    }

    /** @param sections all of {@code shard} from {@code startSlot} up to {@code endSlot} */
    private CompletableFuture<Void> archiveSections(
            StreamShard shard, long startSlot, long endSlot, List<LogSection> sections) {
        List<SectionArchive> earlier = shard.listArchives(0);
        return (sections.isEmpty() || !isUnchanged(shard, startSlot)
                        ? CompletableFuture.completedFuture(earlier)
                        : appendSections(shard.id, earlier, sections))
                .thenAccept(extended -> {
                    if (isUnchanged(shard, startSlot)) {
                        shard.setArchives(extended, endSlot);
                    }
                });
    }

    /** A last archive that cannot be read stays as it is. */
    private CompletableFuture<List<SectionArchive>> appendSections(
            ShardId shard, List<SectionArchive> earlier, List<LogSection> sections) {
        boolean rewritesLast = !earlier.isEmpty()
                && !archives.isSlot(earlier.getLast())
                && earlier.getLast().getSizeBytes() < TARGET_ARCHIVE_BYTES;
        CompletableFuture<List<LogSection>> read = rewritesLast
                ? archives.readSections(shard, earlier.getLast(), 0).exceptionally(_ -> List.of())
                : CompletableFuture.completedFuture(List.of());
        return read.thenCompose(lastSections -> archives.writeSections(concatenateLists(lastSections, sections))
                .thenApply(archive -> concatenateLists(
                        earlier.subList(0, earlier.size() - (lastSections.isEmpty() ? 0 : 1)), List.of(archive))));
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return ImmutableList.copyOf(Iterables.concat(first, second));
    }
}
