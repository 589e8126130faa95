package io.mergepool.shard.wal;

import com.google.common.collect.Streams;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.shard.HostContext;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Rewrites the lost and damaged objects of a stream from their copies, before a second loss can meet the first. Each pass lists
 * the stream, which shows missing objects and wrong sizes, and reads some of those that it has not read lately. Leader loop only.
 */
final class LogRepairer {
    /** When an object was found intact under all its keys, and the sizes that those were listed with. */
    private record Verification(List<Long> sizes, long nanos) {}

    private static final Duration FIRST_PASS_DELAY = Duration.ofSeconds(5);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(30);

    // What one pass reads of the objects whose listed sizes agree.
    private static final int MAX_VERIFIED_OBJECT_COUNT = 32;
    private static final long MAX_VERIFIED_OBJECT_BYTES = 4L << 20;
    private static final long TARGET_VERIFIED_BYTES = 8L << 20;

    private static final long MISSING_SIZE = -1;

    private final LeaderTerm term;
    private final SlotPipeline pipeline;
    private final LeaderCatalog catalog;
    private final IndexCheckpointer indexCheckpointer;
    private final ArchiveStore archives;
    private final MemoryReservation memory;

    private final Map<List<String>, Verification> verificationsByKeys = new HashMap<>();

    LogRepairer(
            LeaderTerm term,
            SlotPipeline pipeline,
            LeaderCatalog catalog,
            IndexCheckpointer indexCheckpointer,
            ArchiveStore archives) {
        this.archives = archives;
        this.term = term;
        this.pipeline = pipeline;
        this.catalog = catalog;
        this.indexCheckpointer = indexCheckpointer;
        this.memory = term.host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);

        var _ = term.termination.thenRun(memory::close);
    }

    void startPasses() {
        if (SafetyRule.LEADER_REWRITES_LOST_COPIES.isEnforced()) {
            schedulePass(FIRST_PASS_DELAY);
        }
    }

    /** Most slots are trimmed within a pass interval, so a pass covers those that are committed when it is scheduled. */
    private void schedulePass(Duration delay) {
        long endSlot = pipeline.getCommittedEndSlot();
        term.scheduleTask(
                delay,
                () -> term.handleResult(
                        term.findRefusal().isPresent()
                                ? CompletableFuture.completedFuture(null)
                                : repairRecord().thenCompose(_ -> repairObjects(endSlot)),
                        _ -> schedulePass(PASS_INTERVAL)));
    }

    /** If the original is the lost one, the edit ends the term, and the next claim starts from the copy. */
    private CompletableFuture<Void> repairRecord() {
        return StoredStream.readRecord(term.store, term.getStream().prefix())
                .thenCompose(stored -> stored.hasEqualObjects()
                        ? CompletableFuture.completedFuture(null)
                        : term.editRecord(UnaryOperator.identity()));
    }

    private CompletableFuture<Void> repairObjects(long endSlot) {
        List<CopiedObject> objects =
                Streams.concat(listNamedObjects(), listSlots(endSlot)).toList();
        return term.store.list(term.getStream().prefix()).thenCompose(listing -> {
            Map<String, Long> sizesByKey =
                    listing.stream().collect(Collectors.toMap(ObjectSummary::key, ObjectSummary::sizeBytes));
            return repairFences(listing)
                    .thenCompose(
                            _ -> restoreNext(selectObjects(objects, sizesByKey).iterator(), sizesByKey));
        });
    }

    private Stream<CopiedObject> listNamedObjects() {
        return Streams.concat(
                catalog.listCommittedParts(), indexCheckpointer.listObjects(), archives.listNamedObjects());
    }

    private Stream<CopiedObject> listSlots(long endSlot) {
        StoredStream stream = term.getStream();
        // The last slots come first, because a recovery needs them for all shards.
        return LongStream.range(stream.record().getStartSlot(), endSlot)
                .mapToObj(slot -> CopiedObject.createSlot(stream, slot))
                .toList()
                .reversed()
                .stream();
    }

    private CompletableFuture<Void> repairFences(List<ObjectSummary> listing) {
        return HostContext.combineFutures(term.getStream().findUnfencedKeys(listing, term.number).stream()
                .map(key -> term.store.put(key, ByteBuffer.wrap(StreamRecovery.FENCE), TransferClass.CONTROL))
                .toList());
    }

    private List<CopiedObject> selectObjects(List<CopiedObject> objects, Map<String, Long> sizesByKey) {
        verificationsByKeys
                .keySet()
                .retainAll(objects.stream().map(CopiedObject::keys).collect(Collectors.toSet()));
        List<CopiedObject> suspectObjects = new ArrayList<>();
        List<CopiedObject> unverifiedObjects = new ArrayList<>();
        long unverifiedBytes = 0;
        for (CopiedObject object : objects) {
            List<Long> sizes = listSizes(object, sizesByKey);
            long maxBytes = Collections.max(sizes);
            if (maxBytes == MISSING_SIZE || isRecentlyVerified(object, sizes)) {
                continue;
            }
            if (Collections.min(sizes) != maxBytes) {
                suspectObjects.add(object);
            } else if (maxBytes <= MAX_VERIFIED_OBJECT_BYTES
                    && unverifiedObjects.size() < MAX_VERIFIED_OBJECT_COUNT
                    && unverifiedBytes < TARGET_VERIFIED_BYTES) {
                unverifiedObjects.add(object);
                unverifiedBytes += maxBytes;
            }
        }
        suspectObjects.addAll(unverifiedObjects);
        return suspectObjects;
    }

    private static List<Long> listSizes(CopiedObject object, Map<String, Long> sizesByKey) {
        return object.keys().stream()
                .map(key -> sizesByKey.getOrDefault(key, MISSING_SIZE))
                .toList();
    }

    private boolean isRecentlyVerified(CopiedObject object, List<Long> sizes) {
        Verification verification = verificationsByKeys.get(object.keys());
        return verification != null
                && verification.sizes().equals(sizes)
                && term.loop.getNanoTime() - verification.nanos()
                        < term.host.configuration.sweepInterval().toNanos();
    }

    /** One object at a time, so that a pass takes little memory and bandwidth. */
    private CompletableFuture<Void> restoreNext(Iterator<CopiedObject> objects, Map<String, Long> sizesByKey) {
        if (!objects.hasNext()) {
            memory.setBytes(0);
            return CompletableFuture.completedFuture(null);
        }
        CopiedObject object = objects.next();
        List<Long> sizes = listSizes(object, sizesByKey);
        // Each key's body, and the one that is written.
        memory.setBytes((sizes.size() + 1) * Collections.max(sizes));
        return object.restoreKeys(term.store, Collections.max(sizes), TransferClass.CRITICAL, () -> isLive(object))
                .thenCompose(wasIntact -> {
                    if (wasIntact) {
                        verificationsByKeys.put(object.keys(), new Verification(sizes, term.loop.getNanoTime()));
                    }
                    return restoreNext(objects, sizesByKey);
                });
    }

    /** An object that is being deleted looks lost too. */
    private boolean isLive(CopiedObject object) {
        String key = object.keys().getFirst();
        return term.getStream().isSlotKey(key)
                ? term.getStream().containsObjectKey(key)
                : listNamedObjects().anyMatch(named -> named.keys().equals(object.keys()));
    }
}
