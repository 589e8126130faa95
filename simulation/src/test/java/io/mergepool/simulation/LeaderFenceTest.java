package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.ClockReading;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.simulation.SimulatedBucket.Request;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;

/** Delayed requests of owners, and a leader that has been replaced. The first node leads, and the second owns the shard. */
class LeaderFenceTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;
    private final SimulatedNode first = script.owner;
    private final Manifest firstManifest = script.getManifest();

    @BeforeEach
    void moveShardToSecondNode() {
        simulator.waitForResult(first.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        script.upsertRows(1, 1);
    }

    /** Sends the first node an entry of the owner that has claimed {@code manifest}, whose OPEN entry has the number 1. */
    private CompletableFuture<?> appendCloseEntry(Manifest manifest, long appendNumber, long nextSlot) {
        return first.host.handleLogRequest(
                createCloseEntry(manifest, appendNumber, nextSlot).build());
    }

    private static LogRequest.Builder createCloseEntry(Manifest manifest, long appendNumber, long nextSlot) {
        LogRequest.Builder request = LogRequest.newBuilder();
        request.getSenderLeaseBuilder().setNodeId(manifest.getOwnerId());
        request.getOwnerAppendBuilder()
                .setShard(SHARD)
                .setNextSlot(nextSlot)
                .addEntriesBuilder()
                .setKind(LogEntry.Kind.CLOSE)
                .setAttachment(manifest.getEpoch() + manifest.getLog().getGeneration())
                .setAppendNumber(appendNumber);
        return request;
    }

    private void disconnectNodes() {
        script.cluster.network.blockLink("first", "second");
        script.cluster.network.blockLink("second", "first");
    }

    @DetectsRemoval(SafetyRule.OWNER_ENTRIES_ARE_LOGGED_IN_ORDER)
    void refusesOwnerEntryThatOvertakesAnEarlierOne() {
        assertThatThrownBy(() -> simulator.waitForResult(appendCloseEntry(script.getManifest(), 3, 0)))
                .hasMessageContaining("an earlier entry is missing");

        script.upsertRows(2, 2);
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.REPEATED_OWNER_APPEND_REQUIRES_LEASE_READ)
    void refusesDuplicateOfAnsweredEntryAfterReleaseOfLease() {
        Manifest manifest = script.getManifest();
        ClockReading clock = simulator
                .waitForResult(first.host.handleLogRequest(LogRequest.getDefaultInstance()))
                .getClock();
        LogRequest.Builder duplicate = createCloseEntry(manifest, 1, 0);
        duplicate
                .getSenderLeaseBuilder()
                .setReceiverClock(clock)
                .setLeaseNanos(Duration.ofHours(1).toNanos());
        simulator.waitForResult(first.host.handleLogRequest(duplicate.build()));
        script.revokeLease(manifest.getOwnerId());

        assertThatThrownBy(() -> simulator.waitForResult(first.host.handleLogRequest(duplicate.build())))
                .hasMessageContaining("is revoked");
    }

    @DetectsRemoval(SafetyRule.LATER_ATTACHMENT_FENCES_EARLIER_ONES)
    void refusesDelayedEntryOfPreviousOwner() {
        assertThatThrownBy(() -> simulator.waitForResult(appendCloseEntry(firstManifest, 1, 0)))
                .hasMessageContaining("later attachment");

        script.upsertRows(2, 2);
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.SLOT_BEFORE_FENCE_IS_READ)
    void adoptsSlotThatLandsBetweenListingAndFence() {
        // The first node does not learn that it is replaced, and acknowledges the slot.
        Function<Request, Fault> failRecordRequests = request ->
                request.processName().equals("first") && request.key().equals(LogDamage.RECORD_KEY)
                        ? Fault.FAIL
                        : Fault.NONE;
        Set<String> heldProcessNames = new HashSet<>();
        bucket.setFaultScript(request -> {
            if (request.operation() == Operation.PUT
                    && LogDamage.getSlotKey(request.key()).startsWith(LogDamage.SLOT_PREFIX)) {
                heldProcessNames.add(request.processName());
                return Fault.HOLD;
            }
            return failRecordRequests.apply(request);
        });
        CompletableFuture<?> write =
                first.writer.commitRows(Map.of(SHARD, BatchCodec.encode(script.createUpserts(2, 2))), null);
        script.waitUntil(() -> heldProcessNames.contains("first"));
        disconnectNodes();
        var _ = script.owner.host.awaitAcknowledgedWrites(List.of(SHARD));
        // The new leader has listed the log, and sends its fences.
        script.waitUntil(() -> heldProcessNames.contains("second"));

        bucket.releaseHeldRequests();
        bucket.setFaultScript(failRecordRequests);
        simulator.waitForResult(write);

        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).containsOnlyKeys(1L, 2L);
    }

    @DetectsRemoval(SafetyRule.ONLY_CURRENT_LEADER_REPORTS_DAMAGE)
    void replacedLeaderReportsNoRollbackToOwnerThatIsAheadOfIt() {
        disconnectNodes();
        bucket.setFaultScript(request ->
                request.processName().equals("first") && request.key().contains("/wal/") ? Fault.HOLD : Fault.NONE);
        for (long id = 2; id < 10; id++) {
            script.upsertRows(2, id);
        }
        long nextSlot =
                BucketLayout.parseSlot(bucket.listKeys(LogDamage.SLOT_PREFIX).getLast()) + 1;

        CompletableFuture<?> append = appendCloseEntry(script.getManifest(), 2, nextSlot);
        simulator.advanceTime(Duration.ofMillis(100));
        bucket.releaseHeldRequests();

        assertThatThrownBy(() -> simulator.waitForResult(append))
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        error -> assertThat(error.getCode()).isNotEqualTo(ErrorCode.CORRUPT_DATA));
    }
}
