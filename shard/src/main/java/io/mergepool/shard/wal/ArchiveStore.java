package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.SectionArchive;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ledger.LedgerStore;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.StoredMessages;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads, writes and deletes the objects of a stream's {@link SectionArchive}s during one term. Leader loop only. */
final class ArchiveStore {
    private static final String DIRECTORY = "archives/";
    private static final Pattern KEY = Pattern.compile("/archives/\\p{XDigit}{16}-\\p{XDigit}{16}(\\.copy)?$");
    private static final long IN_USE = Long.MAX_VALUE;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final String prefix;
    private final LedgerStore store;

    /** For each known object, the first slot whose checkpoint cannot name it, or IN_USE. */
    private final Map<String, Long> unusedSlotsByKey = new LinkedHashMap<>();

    /** The objects that are being written. */
    private final Set<String> pendingKeys = new LinkedHashSet<>();

    private long objectCount;

    ArchiveStore(LeaderTerm term, Map<ShardId, StreamShard> shards) {
        this.term = term;
        this.shards = shards;
        this.prefix = term.getStream().prefix() + DIRECTORY;
        this.store = new LedgerStore(term.host, term.store, term::executeOnLoop, () -> formatKey(objectCount++), true);
        listNamedKeys().forEach(key -> unusedSlotsByKey.put(key, IN_USE));
    }

    /** Keys sort in the order of their creation. */
    private String formatKey(long objectNumber) {
        return prefix + HexFormat.of().toHexDigits(term.number) + "-"
                + HexFormat.of().toHexDigits(objectNumber);
    }

    /** Returns whether {@code archive} is a slot that could not be read, and that stays in the bucket below start_slot. */
    boolean isSlot(SectionArchive archive) {
        return !archive.getKey().startsWith(prefix);
    }

    private List<String> listKeys(SectionArchive archive) {
        return isSlot(archive) ? term.getStream().listObjectKeys(archive.getKey()) : store.listKeys(archive.getKey());
    }

    private Stream<SectionArchive> listNamedArchives() {
        return shards.values().stream().flatMap(shard -> shard.listArchives(0).stream());
    }

    private Set<String> listNamedKeys() {
        return listNamedArchives()
                .flatMap(archive -> listKeys(archive).stream())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    Stream<CopiedObject> listNamedObjects() {
        return listNamedArchives()
                .filter(archive -> !isSlot(archive))
                .map(archive -> CopiedObject.createMessage(listKeys(archive)));
    }

    /** Returns whether only this class may delete {@code key}. */
    boolean hasKey(String key) {
        return unusedSlotsByKey.containsKey(key) && SafetyRule.UNREADABLE_SLOT_OF_ARCHIVE_IS_NOT_TRIMMED.isEnforced();
    }

    /** Returns an archive that consists of {@code slot}, which must not be trimmed yet. */
    SectionArchive retainSlot(long slot) {
        List<String> keys = term.getStream().getObjectKeys(slot);
        keys.forEach(key -> unusedSlotsByKey.put(key, IN_USE));
        return SectionArchive.newBuilder()
                .setKey(keys.getFirst())
                .setEndSlot(slot + 1)
                .setSizeBytes(term.slots.estimateSizeBytes(slot))
                .build();
    }

    /** The archive is garbage unless a shard names it in the task that completes the result. */
    CompletableFuture<SectionArchive> writeSections(List<LogSection> sections) {
        String key = store.createObjectName();
        byte[] body = StoredMessages.encodeMessage(
                key, LogSlot.newBuilder().addAllSections(sections).build());
        pendingKeys.addAll(store.listKeys(key));
        return store.writeObject(key, body).thenApply(_ -> {
            for (String storedKey : store.listKeys(key)) {
                pendingKeys.remove(storedKey);
                unusedSlotsByKey.put(storedKey, IN_USE);
            }
            return SectionArchive.newBuilder()
                    .setKey(key)
                    .setEndSlot(sections.getLast().getSlot() + 1)
                    .setSizeBytes(body.length)
                    .build();
        });
    }

    boolean isReadDue(SectionArchive archive) {
        return term.slots.isReadDue(archive.getEndSlot() - 1);
    }

    /** Completes with the sections of {@code shard} from {@code startSlot} on. Fails like {@link SlotReader#readSlot}. */
    CompletableFuture<List<LogSection>> readSections(ShardId shard, SectionArchive archive, long startSlot) {
        MemoryReservation memory =
                term.host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        memory.forceReserveBytes(archive.getSizeBytes());
        return (isSlot(archive)
                        ? term.slots.readSlot(archive.getEndSlot() - 1, listKeys(archive))
                        : store.readObject(
                                archive.getKey(),
                                body -> StoredMessages.decodeMessage(archive.getKey(), body, LogSlot.parser())))
                .thenApply(content -> content.getSectionsList().stream()
                        .filter(section -> section.getShard().equals(shard) && section.getSlot() >= startSlot)
                        .toList())
                .whenComplete((_, _) -> memory.close());
    }

    /** Finds the objects that earlier leaders left behind, and that delayed requests created again. */
    CompletableFuture<Void> listObjects() {
        return term.store
                .list(prefix)
                .thenAccept(objects -> objects.stream()
                        .map(ObjectSummary::key)
                        .filter(key -> KEY.matcher(key).find()
                                && key.compareTo(formatKey(objectCount)) < 0
                                && !pendingKeys.contains(key))
                        .forEach(key -> unusedSlotsByKey.putIfAbsent(key, IN_USE)));
    }

    /** Deletes the objects that neither the last committed checkpoint names, nor any later one can. */
    void deleteUnusedObjects(SlotPipeline pipeline) {
        if (unusedSlotsByKey.isEmpty()) {
            return;
        }
        Set<String> namedKeys = listNamedKeys();
        unusedSlotsByKey.replaceAll(
                (key, slot) -> namedKeys.contains(key) ? IN_USE : Math.min(slot, pipeline.getOpenSlot()));
        List<String> keys = unusedSlotsByKey.entrySet().stream()
                .filter(entry -> entry.getValue() <= pipeline.getCommittedCheckpointSlot()
                        || (entry.getValue() != IN_USE
                                && SafetyRule.REPLACED_ARCHIVE_STAYS_UNTIL_CHECKPOINT.isRemoved()))
                .map(Map.Entry::getKey)
                .toList();
        keys.forEach(unusedSlotsByKey::remove);
        if (unusedSlotsByKey.values().stream().anyMatch(slot -> slot != IN_USE)) {
            pipeline.requestCheckpoint();
        }
        // A retained slot that other shards still need is left to the trimming.
        StoredStream stream = term.getStream();
        term.handleResult(
                term.store.delete(keys.stream()
                        .filter(key -> !stream.isSlotKey(key) || !stream.containsObjectKey(key))
                        .toList()),
                _ -> {});
    }
}
