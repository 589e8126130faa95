package io.mergepool.simulation;

import static io.mergepool.simulation.LogDamage.COPY_PREFIX;
import static io.mergepool.simulation.LogDamage.RECORD_KEY;
import static io.mergepool.simulation.LogDamage.SLOT_PREFIX;
import static io.mergepool.simulation.ScriptedCluster.COLLECTION_DURATION;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.IndexCheckpoint;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.simulation.SimulatedBucket.Request;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Any one object of a log stream is lost, damaged or replaced by another valid one. Nothing is lost, and it is rewritten. */
class LogObjectLossTest {
    private enum Kind {
        RECORD,
        CHECKPOINT_SLOT,
        SLOT_WITH_ROWS,
        FENCE,
        CATALOG_PART,
        INDEX_CHECKPOINT,
        INDEX_RUN
    }

    private enum Damage {
        DELETION,
        BIT_FLIP,
        TRUNCATION,
        REPLACEMENT,
        UNREADABLE_BODY
    }

    private static final String STREAM_PREFIX = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0);
    /** Enough for an index checkpoint with a run of requests and a run of producers. */
    private static final int REQUEST_COUNT = 2100;

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000_000, 1L << 32, 10_000));
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    /** Their reads fail until they are written again, as in a store that has lost a body. */
    private final Set<String> unreadableKeys = new HashSet<>();

    private long nextRowId = 2;

    /** Gives the stream an object of each kind. A repeat of the requests must not revive row 1. */
    private void fillStream() {
        sendRequests(1);
        script.deleteRows(1);
        IntStream.range(2, 40)
                .mapToObj(tableId -> script.owner.editor.createTable(
                        ShardId.newBuilder().setTableId(tableId).build(), 1))
                .forEach(simulator::waitForResult);
        script.restartOwner();
        simulator.advanceTime(COLLECTION_DURATION);
    }

    private void sendRequests(int indexStep) {
        IntStream.iterate(0, index -> index < REQUEST_COUNT, index -> index + indexStep)
                .mapToObj(index -> script.owner.writer.commitRows(
                        Map.of(SHARD, BatchCodec.encode(script.createUpserts(1, 1))),
                        createRequestId("producer-" + index, 7)))
                .toList()
                .forEach(simulator::waitForResult);
    }

    private byte[] readBody(String key) {
        return bucket.readObject(key).orElseThrow();
    }

    private String findLastSlot(Predicate<LogSlot> filter) {
        return bucket.listKeys(SLOT_PREFIX).reversed().stream()
                .filter(key -> filter.test(SlotCodec.decodeSlot(key, readBody(key))))
                .findFirst()
                .orElseThrow();
    }

    private String findIndexCheckpoint() {
        String key = findLastSlot(LogSlot::hasCheckpoint);
        return SlotCodec.decodeSlot(key, readBody(key)).getCheckpoint().getIndexName();
    }

    private List<String> listRuns() {
        String key = findIndexCheckpoint();
        return LedgerStates.listRunNames(StoredMessages.decodeMessage(key, readBody(key), IndexCheckpoint.parser()));
    }

    private String findKey(Kind kind, boolean isCopy) {
        String key = switch (kind) {
            case RECORD -> RECORD_KEY;
            case CHECKPOINT_SLOT -> findLastSlot(LogSlot::hasCheckpoint);
            case SLOT_WITH_ROWS -> findLastSlot(slot -> slot.getRecordsCount() > 0);
            case FENCE -> findLastSlot(LogSlot.getDefaultInstance()::equals);
            case CATALOG_PART -> bucket.listKeys(STREAM_PREFIX + "catalog/").getFirst();
            case INDEX_CHECKPOINT -> findIndexCheckpoint();
            case INDEX_RUN -> listRuns().getFirst();
        };
        if (!isCopy) {
            return key;
        }
        return key.startsWith(SLOT_PREFIX) ? LogDamage.getCopyKey(key) : key + ".copy";
    }

    /** Returns a valid object of {@code kind} that a reader of the right one would take without an error, if nothing named its key. */
    private byte[] createOtherObject(Kind kind) {
        return switch (kind) {
            case RECORD ->
                StoredMessages.encodeMessage(
                        BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 1) + "leader",
                        StreamRecord.newBuilder().setVersion(Long.MAX_VALUE / 2).build());
            case CHECKPOINT_SLOT, SLOT_WITH_ROWS, FENCE ->
                StoredMessages.encodeMessage(
                        SLOT_PREFIX + "0000000000000001-0000000000000001",
                        LogSlot.newBuilder().setCommittedEndSlot(1).build());
            case CATALOG_PART, INDEX_CHECKPOINT ->
                StoredMessages.encodeMessage(
                        STREAM_PREFIX + "index/0000000000000000-0000000000000000",
                        IndexCheckpoint.getDefaultInstance());
            case INDEX_RUN -> readBody(listRuns().getLast());
        };
    }

    private void damageObject(Kind kind, String key, Damage damage) {
        byte[] body = readBody(key).clone();
        body[body.length / 2] ^= 1;
        switch (damage) {
            case DELETION -> deleteObject(key);
            case BIT_FLIP -> script.putObject(key, body);
            case TRUNCATION -> script.putObject(key, Arrays.copyOf(body, body.length / 2));
            case REPLACEMENT -> script.putObject(key, createOtherObject(kind));
            case UNREADABLE_BODY -> {
                unreadableKeys.add(key);
                bucket.setFaultScript(request -> {
                    if (request.operation() == Operation.PUT) {
                        unreadableKeys.remove(request.key());
                    }
                    return request.operation() == Operation.GET && unreadableKeys.contains(request.key())
                            ? Fault.FAIL
                            : Fault.NONE;
                });
            }
        }
    }

    private void deleteObject(String key) {
        bucket.getContents().delete(List.of(key)).join();
    }

    private StreamCatalog readCatalog() {
        return simulator.waitForResult(script.owner.host.getCatalogs().readCatalog(0));
    }

    private void verifyContent(StreamCatalog expectedCatalog) {
        sendRequests(100);
        script.upsertRows(1, nextRowId++);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        assertThat(readCatalog().createDelta(0)).isEqualTo(expectedCatalog.createDelta(0));
    }

    @ParameterizedTest
    @EnumSource
    void losesNothingAfterCrash(Kind kind) {
        fillStream();
        StreamCatalog expectedCatalog = readCatalog();
        for (Damage damage : Damage.values()) {
            for (boolean isCopy : List.of(false, true)) {
                script.upsertRows(1, nextRowId++);
                script.owner.process.kill();
                String key = findKey(kind, isCopy);
                byte[] body = readBody(key);
                damageObject(kind, key, damage);

                script.restartOwner();

                verifyContent(expectedCatalog);
                unreadableKeys.clear();
                if (kind != Kind.RECORD) {
                    script.putObject(key, body);
                }
            }
        }
    }

    @DetectsRemoval(SafetyRule.LEADER_REWRITES_LOST_COPIES)
    void rewritesLostCatalogPart() {
        rewritesObjectOfRunningStream(Kind.CATALOG_PART);
    }

    /** Slots with rows are trimmed before a pass. A fence is known by its size. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SLOT_WITH_ROWS")
    void rewritesObjectOfRunningStream(Kind kind) {
        fillStream();
        StreamCatalog expectedCatalog = readCatalog();
        for (Damage damage : Damage.values()) {
            for (boolean isCopy : List.of(false, true)) {
                String key = findKey(kind, isCopy);
                byte[] expectedBody = readBody(key);
                damageObject(kind, key, damage);

                simulator.advanceTime(COLLECTION_DURATION);

                assertThat(kind == Kind.FENCE || unreadableKeys.isEmpty())
                        .as("%s of %s", damage, key)
                        .isTrue();
                switch (kind) {
                    case RECORD -> assertThat(readBody(RECORD_KEY)).isEqualTo(readBody(LogDamage.RECORD_COPY_KEY));
                    case FENCE -> {
                        assertThat(readBody(key)).hasSameSizeAs(expectedBody);
                        script.putObject(key, expectedBody);
                    }
                    case CHECKPOINT_SLOT ->
                        assertThat(SlotCodec.decodeSlot(key, readBody(key)).getCheckpoint())
                                .isEqualTo(
                                        SlotCodec.decodeSlot(key, expectedBody).getCheckpoint());
                    default -> assertThat(readBody(key)).isEqualTo(expectedBody);
                }
            }
        }
        verifyContent(expectedCatalog);
    }

    @Test
    void replacesRolledBackRecord() {
        byte[] earlierRecord = readBody(RECORD_KEY);
        script.restartOwner();
        script.upsertRows(1, 1);
        script.owner.process.kill();
        script.putObject(RECORD_KEY, earlierRecord);

        script.restartOwner();

        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.UNREADABLE_RECORD_MATCHES_ITS_COPY)
    void keepsCopyWhoseReadsFailBesideRolledBackRecord() {
        byte[] earlierRecord = readBody(RECORD_KEY);
        script.restartOwner();
        script.upsertRows(1, 1);
        script.owner.process.kill();
        script.putObject(RECORD_KEY, earlierRecord);
        AtomicInteger readCount = new AtomicInteger();
        bucket.setFaultScript(request -> request.operation() == Operation.GET
                        && request.key().equals(LogDamage.RECORD_COPY_KEY)
                        && readCount.incrementAndGet() <= 30
                ? Fault.FAIL
                : Fault.NONE);

        script.restartOwner();

        script.verifyRows();
    }

    @Test
    void replacesLostRecordOfStreamWithoutShards() {
        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        deleteObject(RECORD_KEY);

        simulator.advanceTime(COLLECTION_DURATION.multipliedBy(2));

        assertThat(readBody(RECORD_KEY)).isEqualTo(readBody(LogDamage.RECORD_COPY_KEY));
    }

    /** The previous recovery has ended between its fences and its segment. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNREADABLE_BODY")
    void endsLogAtDamagedFence(Damage damage) {
        script.upsertRows(1, 1);
        script.owner.process.kill();
        String key = createNextSlotKey();
        byte[] fence = StoredMessages.encodeVersion4Message(LogSlot.getDefaultInstance());
        script.putObject(key, fence);
        script.putObject(LogDamage.getCopyKey(key), fence);
        damageObject(Kind.FENCE, key, damage);

        script.restartOwner();

        script.verifyRows();
    }

    @Test
    void endsLogAtDamagedSingleObjectOfSlotInFlight() {
        script.upsertRows(1, 1);
        script.owner.process.kill();
        script.putObject(createNextSlotKey(), new byte[50]);

        script.restartOwner();

        script.verifyRows();
    }

    private String createNextSlotKey() {
        String lastKey = bucket.listKeys(SLOT_PREFIX).getLast();
        return BucketLayout.getSlotKey(
                lastKey.substring(0, lastKey.lastIndexOf('-') + 1), BucketLayout.parseSlot(lastKey) + 1);
    }

    private static boolean isRequest(Request request, String processName, Operation operation, String keyPrefix) {
        return request.processName().equals(processName)
                && request.operation() == operation
                && request.key().startsWith(keyPrefix);
    }

    private void assertAcknowledgedRowsAreStored(CompletableFuture<?> write) {
        simulator.advanceTime(Duration.ofSeconds(2));
        if (write.isDone() && !write.isCompletedExceptionally()) {
            script.expectedRows.put(2L, new TestTable.Row(1, 0));
        }
        script.cluster.getNodes().forEach(node -> node.process.kill());
        bucket.releaseHeldRequests();
        script.acquireOnNewNode("last");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    /** A recovery adopts a slot and stalls. Its only object is lost, so the next ends the log there. Then the rewrite lands. */
    @DetectsRemoval(SafetyRule.REWRITTEN_SLOT_FENCES_ITS_WRITER)
    void replacedLeaderDoesNotAcknowledgeRewrittenSlot() {
        script.upsertRows(1, 1);
        simulator.advanceTime(Duration.ofSeconds(2));
        SimulatedNode second = script.startNode("second");
        SimulatedNode third = script.startNode("third");
        String key = createNextSlotKey();
        // A handover or the fence of a later slot would end the term too.
        Predicate<String> isLaterSlot = slotKey -> slotKey.startsWith(SLOT_PREFIX) && slotKey.compareTo(key) > 0;
        Function<Request, Fault> hideRecord = request -> isRequest(request, "first", Operation.GET, RECORD_KEY)
                        || request.key().equals(BucketLayout.getUploadProbeKey(SimulatedCluster.GROUP_NAME))
                        || (request.processName().equals("first")
                                && isLaterSlot.test(LogDamage.getSlotKey(request.key())))
                ? Fault.FAIL
                : Fault.NONE;
        bucket.setFaultScript(request -> {
            if (request.processName().equals("first") && request.key().equals(key)) {
                return Fault.FAIL;
            }
            return isRequest(request, "second", Operation.PUT, key) ? Fault.HOLD : hideRecord.apply(request);
        });
        CompletableFuture<Void> write = script.commitRows(script.createUpserts(1, 2));
        script.waitUntil(() -> bucket.listKeys(COPY_PREFIX).contains(LogDamage.getCopyKey(key)));
        script.putObject(key, StoredMessages.encodeVersion4Message(LogSlot.getDefaultInstance()));
        var _ = second.host.getCatalogs().readCatalog(0);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        second.process.kill();
        deleteObject(LogDamage.getCopyKey(key));
        simulator.waitForResult(third.host.getCatalogs().readCatalog(0));

        bucket.releaseHeldRequests();
        bucket.setFaultScript(hideRecord);

        assertAcknowledgedRowsAreStored(write);
    }

    /** A leader's segment is only in the original when that is lost, so its successor does not fence its slots. */
    @DetectsRemoval(SafetyRule.RECORD_EDIT_WINS_BOTH_OBJECTS)
    void leaderWhoseSegmentIsLostWithRecordDoesNotServe() {
        script.upsertRows(1, 1);
        simulator.advanceTime(Duration.ofSeconds(2));
        SimulatedNode second = script.startNode("second");
        SimulatedNode third = script.startNode("third");
        script.owner.process.kill();
        AtomicInteger copyWriteCount = new AtomicInteger();
        Function<Request, Fault> hideRecord = request -> copyWriteCount.get() > 1
                        && isRequest(request, "second", Operation.GET, RECORD_KEY)
                        && request.key().equals(RECORD_KEY)
                ? Fault.FAIL
                : Fault.NONE;
        bucket.setFaultScript(request -> isRequest(request, "second", Operation.PUT, LogDamage.RECORD_COPY_KEY)
                        && copyWriteCount.incrementAndGet() > 1
                ? Fault.HOLD
                : hideRecord.apply(request));
        var _ = second.host.getCatalogs().readCatalog(0);
        script.waitUntil(() -> bucket.getHeldRequestCount() > 0);
        CompletableFuture<?> write =
                second.writer.commitRows(Map.of(SHARD, BatchCodec.encode(script.createUpserts(1, 2))), null);
        simulator.advanceTime(Duration.ofMillis(200));
        second.process.pause(true);
        deleteObject(RECORD_KEY);
        simulator.waitForResult(third.host.getCatalogs().readCatalog(0));
        third.process.kill();

        bucket.releaseHeldRequests();
        bucket.setFaultScript(hideRecord);
        second.process.resume();

        assertAcknowledgedRowsAreStored(write);
    }
}
