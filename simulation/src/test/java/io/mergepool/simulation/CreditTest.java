package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.shard.write.TakeoverReserve;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Credit and grants together keep a node within its limit, with any number of streams. No pool merges the backlog. */
class CreditTest {
    private static final int LIMIT = 10_000;
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(8);

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(2 * LIMIT, 1L << 30, 10_000));
    private final Simulator simulator = script.simulator;
    /** Leads stream 0, and sends all writes. */
    private final SimulatedNode first = script.owner;

    private final Map<ShardId, Integer> streamIndexes = new LinkedHashMap<>();
    private final Map<ShardId, Long> acknowledgedRowCounts = new LinkedHashMap<>();
    private long nextId;

    CreditTest() {
        script.cluster.homeStreams = shard -> streamIndexes.getOrDefault(shard, 0);
        first.host.setTakeoverReserve(TakeoverReserve.HALF);
    }

    private SimulatedNode startNode(String name) {
        SimulatedNode node = script.startNode(name);
        node.host.setTakeoverReserve(TakeoverReserve.HALF);
        return node;
    }

    /** The owner of a stream's first shard becomes its leader. */
    private ShardId createShard(SimulatedNode owner, String tenantName, int streamIndex) {
        ShardId shard =
                ShardId.newBuilder().setTableId(2 + streamIndexes.size()).build();
        streamIndexes.put(shard, streamIndex);
        acknowledgedRowCounts.put(shard, 0L);
        simulator.waitForResult(first.host.createShard(shard, tenantName, "table", script.cluster.table.schema()));
        simulator.waitForResult(owner.acquireShard(shard));
        simulator.advanceTime(Duration.ofMillis(300));
        return shard;
    }

    /** Completes with whether the write was acknowledged. */
    private CompletableFuture<Boolean> startWrite(List<ShardId> shards, int rowCount, Duration timeout) {
        Map<ShardId, byte[]> rowsByShard = new LinkedHashMap<>();
        for (ShardId shard : shards) {
            nextId += rowCount;
            rowsByShard.put(
                    shard,
                    BatchCodec.encode(script.createUpserts(
                            1, LongStream.range(nextId - rowCount, nextId).toArray())));
        }
        return first.writer.commitRows(rowsByShard, null, timeout).handle((_, error) -> {
            if (error == null) {
                shards.forEach(shard -> acknowledgedRowCounts.merge(shard, (long) rowCount, Long::sum));
            }
            return error == null;
        });
    }

    private boolean tryWrite(ShardId shard, int rowCount) {
        return simulator.waitForResult(startWrite(List.of(shard), rowCount, Duration.ZERO));
    }

    private long writeUntilFailure(ShardId shard, int batchRowCount) {
        long rowCount = 0;
        while (tryWrite(shard, batchRowCount)) {
            rowCount += batchRowCount;
        }
        return rowCount;
    }

    private long sumAcknowledgedRows(List<ShardId> shards) {
        return shards.stream().mapToLong(acknowledgedRowCounts::get).sum();
    }

    @DetectsRemoval(SafetyRule.GRANT_IS_RESERVED_IN_BACKLOG)
    void grantsOneOfSeveralWritesThatExceedTheRoom() {
        ShardId shard = createShard(startNode("second"), "shop", 0);

        Stream.generate(() -> startWrite(List.of(shard), 9500, WRITE_TIMEOUT))
                .limit(3)
                .toList()
                .forEach(simulator::waitForResult);

        assertThat(acknowledgedRowCounts.get(shard)).isEqualTo(9500);
    }

    @DetectsRemoval(SafetyRule.GRANT_WAITS_FOR_LOWER_ROOM)
    void keepsReserveWhileLeaderHoldsCredit() {
        SimulatedNode second = startNode("second");
        List<ShardId> shards = IntStream.range(0, 6)
                .mapToObj(index -> createShard(second, "tenant" + index, 0))
                .toList();

        shards.stream()
                .map(shard -> startWrite(List.of(shard), 3000, WRITE_TIMEOUT))
                .toList()
                .forEach(simulator::waitForResult);

        assertThat(sumAcknowledgedRows(shards)).isEqualTo(9000);
    }

    @DetectsRemoval(SafetyRule.STREAMS_DIVIDE_ROOM)
    void leadersOfSeveralStreamsShareRoomOfSilentOwner() {
        createShard(first, "east", 1);
        SimulatedNode second = startNode("second");
        List<ShardId> shards = List.of(createShard(second, "west", 0), createShard(second, "east", 1));

        second.process.kill();

        shards.forEach(shard -> assertThat(writeUntilFailure(shard, 500)).isGreaterThanOrEqualTo(4500));
        assertThat(sumAcknowledgedRows(shards)).isLessThanOrEqualTo(LIMIT);
    }

    @DetectsRemoval(SafetyRule.GRANT_FITS_BESIDE_OTHER_STREAMS)
    void grantsNoRoomThatUnreachableLeaderMayUse() {
        createShard(startNode("leader"), "east", 1);
        SimulatedNode second = startNode("second");
        List<ShardId> shards = List.of(createShard(second, "west", 0), createShard(second, "east", 1));
        assertThat(tryWrite(shards.getFirst(), 5000)).isTrue();
        simulator.advanceTime(Duration.ofMillis(300));
        script.cluster.network.blockLink("second", "leader");

        assertThat(tryWrite(shards.getLast(), 2000)).isTrue();
        tryWrite(shards.getFirst(), 4000);

        assertThat(sumAcknowledgedRows(shards)).isEqualTo(7000);
    }

    /** The reserved 9,000 rows wait for one leader's answer, while 4,000 arrive that the other has logged under its former room. */
    @DetectsRemoval(SafetyRule.PENDING_GRANT_YIELDS_TO_LOGGED_ROWS)
    void admitsQuietTenantBesidePendingGrantAndLoggedRows() {
        createShard(startNode("leader"), "east", 1);
        SimulatedNode second = startNode("second");
        ShardId westShard = createShard(second, "west", 0);
        ShardId eastShard = createShard(second, "east", 1);
        ShardId quietShard = createShard(second, "quiet", 1);
        assertThat(tryWrite(quietShard, 10)).isTrue();
        simulator.advanceTime(Duration.ofMillis(500));
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().matches(".*/(slots|copies)/.*")
                ? SimulatedBucket.Fault.HOLD
                : SimulatedBucket.Fault.NONE);
        CompletableFuture<Boolean> eastWrite = startWrite(List.of(eastShard), 4000, Duration.ZERO);
        simulator.advanceTime(Duration.ofMillis(20));
        var _ = startWrite(List.of(westShard), 9000, Duration.ZERO);
        simulator.advanceTime(Duration.ofMillis(100));

        script.cluster.network.blockLink("second", "first");
        script.cluster.bucket.setFaultScript(_ -> SimulatedBucket.Fault.NONE);
        script.cluster.bucket.releaseHeldRequests();
        assertThat(simulator.waitForResult(eastWrite)).isTrue();
        simulator.advanceTime(Duration.ofMillis(300));

        assertThat(tryWrite(quietShard, 1)).isTrue();
    }

    @DetectsRemoval(SafetyRule.ROOM_IS_REVOKED_ONCE_STORED)
    void grantsNoRoomThatNextLeaderMayUse() {
        SimulatedNode leader = startNode("leader");
        createShard(leader, "east", 1);
        createShard(first, "east", 1);
        SimulatedNode second = startNode("second");
        List<ShardId> shards = List.of(createShard(second, "west", 0), createShard(second, "east", 1));
        assertThat(tryWrite(shards.getFirst(), 5000)).isTrue();
        simulator.advanceTime(Duration.ofMillis(500));
        script.cluster.network.blockLink("leader", SimulatedNetwork.STORE_NAME);

        var _ = startWrite(List.of(shards.getFirst()), 4000, Duration.ZERO);
        simulator.advanceTime(Duration.ofMillis(400));
        leader.process.kill();
        second.process.kill();

        assertThat(simulator.waitForResult(startWrite(List.of(shards.getLast()), 1500, WRITE_TIMEOUT)))
                .isTrue();
        assertThat(sumAcknowledgedRows(shards)).isLessThanOrEqualTo(LIMIT);
    }

    @Test
    void grantsRoomOfIdleStreamToLargeWrite() {
        createShard(first, "east", 1);
        SimulatedNode second = startNode("second");
        createShard(second, "east", 1);
        ShardId shard = createShard(second, "west", 0);
        assertThat(tryWrite(shard, 5000)).isTrue();

        assertThat(tryWrite(shard, 4400)).isTrue();
    }

    /** As after an outage of all servers, when each owner has to be replaced before it reports a room. */
    @Test
    void newLeaderAcceptsRoomOfEachLostOwnerAndLeavesSomeToQuietTenant() {
        SimulatedNode leader = startNode("leader");
        createShard(leader, "busy", 1);
        List<SimulatedNode> owners = List.of(startNode("second"), startNode("third"));
        List<ShardId> busyShards =
                owners.stream().map(owner -> createShard(owner, "busy", 1)).toList();
        ShardId quietShard = createShard(owners.getFirst(), "quiet", 1);
        createShard(first, "quiet", 1);

        owners.forEach(owner -> owner.process.kill());
        leader.process.kill();
        assertThat(simulator.waitForResult(startWrite(List.of(quietShard), 1, WRITE_TIMEOUT)))
                .isTrue();

        busyShards.forEach(shard -> assertThat(writeUntilFailure(shard, 500)).isBetween(7000L, (long) LIMIT));
        assertThat(tryWrite(quietShard, 300)).isTrue();
    }

    @Test
    void acceptsWritesWhileNewOwnerReplaysForLong() {
        script.leaderCapacityBytes = 1 << 17;
        createShard(startNode("leader"), "other", 1);
        SimulatedNode second = startNode("second");
        ShardId shard = createShard(second, "shop", 1);
        second.process.kill();
        // The leader cannot keep these rows in memory, nor read them again.
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.GET
                        && request.key().matches(".*/(slots|copies)/.*")
                ? SimulatedBucket.Fault.FAIL
                : SimulatedBucket.Fault.NONE);
        for (int index = 0; index < 16; index++) {
            assertThat(simulator.waitForResult(startWrite(List.of(shard), 500, WRITE_TIMEOUT)))
                    .isTrue();
        }
        simulator.waitForResult(first.host.refreshLiveNodes());
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(second.host.getNodeId()));
        CompletableFuture<Void> takeover = first.acquireShard(shard);
        simulator.advanceTime(Duration.ofSeconds(20));

        assertThat(tryWrite(shard, 1)).isTrue();
        assertThat(takeover).isNotDone();
    }

    @Test
    void marksPeriodicStatusOfOwnerThatCannotFetch() {
        SimulatedNode second = startNode("second");
        ShardId shard = createShard(second, "shop", 0);
        assertThat(second.getStatus().getIsBacklogStale()).isFalse();
        script.cluster.network.blockLink("second", "first");
        script.cluster.network.blockLink("second", SimulatedNetwork.STORE_NAME);

        assertThat(tryWrite(shard, 9000)).isTrue();
        simulator.advanceTime(Duration.ofMillis(1400));

        NodeStatus status = second.getStatus();
        assertThat(status.getIsBacklogStale()).isTrue();
        assertThat(status.getBacklogRowCount() + status.getMaxUnfetchedRowCount())
                .isBetween(9000L, (long) LIMIT);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("credit.seedCount", 12));
    }

    /** Two tenants send writes of up to the limit, and one owner takes over the other's shards meanwhile. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void admitsQuietTenantBesideLargeWritesAndTakeover(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedNode survivor = startNode("survivor");
        SimulatedNode lost = startNode("lost");
        int streamCount = random.nextInt(1, 3);
        List<List<ShardId>> shardsByTenant = IntStream.range(0, 2)
                .mapToObj(index -> Stream.of(survivor, lost)
                        .map(owner -> createShard(owner, "tenant" + index, index % streamCount))
                        .toList())
                .toList();
        ShardId quietShard = createShard(survivor, "quiet", 0);
        assertThat(tryWrite(quietShard, 3)).isTrue();
        List<CompletableFuture<Boolean>> quietWrites = new ArrayList<>();
        Runnable writeRounds = () -> {
            for (int round = 0; round < 12; round++) {
                if (random.nextInt(4) == 0) {
                    List<ShardId> shards = shardsByTenant.get(random.nextInt(2));
                    int selection = random.nextInt(3);
                    var _ = startWrite(
                            selection < 2 ? List.of(shards.get(selection)) : shards,
                            1200 * random.nextInt(1, 9),
                            WRITE_TIMEOUT);
                }
                quietWrites.add(startWrite(List.of(quietShard), 1, Duration.ZERO));
                simulator.advanceTime(Duration.ofMillis(random.nextInt(12)));
            }
        };

        writeRounds.run();
        simulator.advanceTime(Duration.ofMillis(300));
        shardsByTenant.forEach(shards -> simulator.waitForResult(lost.host.releaseShard(shards.getLast())));
        shardsByTenant.forEach(shards -> {
            var _ = survivor.acquireShard(shards.getLast());
        });
        writeRounds.run();
        simulator.advanceTime(Duration.ofMillis(100));
        writeRounds.run();
        simulator.advanceTime(Duration.ofSeconds(1));
        writeRounds.run();

        assertThat(quietWrites).allMatch(simulator::waitForResult);
    }

    /** Tenants of up to three streams write to two owners until all are refused. One owner, which may lead streams, is lost meanwhile. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsLimitAndBoundThroughConcurrentWritesAndTakeover(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedNode survivor = startNode("survivor");
        SimulatedNode lost = startNode("lost");
        int streamCount = random.nextInt(1, 4);
        List<ShardId> survivorShards = new ArrayList<>();
        List<ShardId> lostShards = new ArrayList<>();
        int tenantCount = random.nextInt(2, 7);
        for (int index = 0; index < tenantCount; index++) {
            int streamIndex = 1 + index % streamCount;
            for (SimulatedNode owner : random.nextBoolean() ? List.of(survivor, lost) : List.of(lost, survivor)) {
                (owner.equals(lost) ? lostShards : survivorShards)
                        .add(createShard(owner, "tenant" + index, streamIndex));
            }
        }
        ShardId idleShard = createShard(survivor, "idle", 1);
        int maxRowCount = random.nextBoolean() ? 300 : 1500;
        int lossRound = random.nextInt(8);

        List<CompletableFuture<Boolean>> writes = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            if (round == lossRound) {
                lost.process.kill();
            }
            for (int count = random.nextInt(1, 16); count > 0; count--) {
                int index = random.nextInt(tenantCount);
                List<ShardId> shards = List.of(survivorShards.get(index), lostShards.get(index));
                int selection = random.nextInt(3);
                writes.add(startWrite(
                        selection < 2 ? List.of(shards.get(selection)) : shards,
                        random.nextInt(1, maxRowCount),
                        WRITE_TIMEOUT));
            }
            simulator.advanceTime(Duration.ofMillis(random.nextInt(60)));
        }
        writes.forEach(simulator::waitForResult);
        survivorShards.forEach(shard -> writeUntilFailure(shard, 100));

        assertThat(sumAcknowledgedRows(lostShards)).isLessThanOrEqualTo(LIMIT);
        assertThat(simulator.waitForResult(survivor.host.readStatus()).getBacklogRowCount())
                .isBetween(LIMIT * 92L / 100, (long) LIMIT);

        simulator.waitForResult(survivor.host.refreshLiveNodes());
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(lost.host.getNodeId()));
        lostShards.forEach(shard -> simulator.waitForResult(survivor.acquireShard(shard)));
        lostShards.stream()
                .map(shard -> startWrite(List.of(shard), 50, WRITE_TIMEOUT))
                .toList()
                .forEach(simulator::waitForResult);
        lostShards.forEach(shard -> writeUntilFailure(shard, 100));

        assertThat(tryWrite(idleShard, 1)).isTrue();
        assertThat(simulator.waitForResult(survivor.host.readStatus()).getPeakBacklogRowCount())
                .isLessThanOrEqualTo(2 * LIMIT);
    }
}
