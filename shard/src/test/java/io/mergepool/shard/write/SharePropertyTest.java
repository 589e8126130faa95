package io.mergepool.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.SuccessorBacklogs.ShardUsage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rule of {@link ShareLimit}, under random writes, merges and takeovers of up to twelve tenants. */
class SharePropertyTest {
    private static final int SEED_COUNT = 200;
    private static final int STEP_COUNT = 200;
    private static final long BOUND = 1_000_000;
    private static final List<TakeoverReserve> RESERVES = List.of(
            TakeoverReserve.NONE,
            TakeoverReserve.HALF,
            new TakeoverReserve(65, 35, Map.of(createShardId(0), "b", createShardId(1), "c")));

    private static ShardId createShardId(int shardIndex) {
        return ShardId.newBuilder().setShardIndex(shardIndex).build();
    }

    private static BacklogSize createRows(long rowCount) {
        return new BacklogSize(rowCount, 0, 0);
    }

    /** Each tenant has one shard. */
    private static final class Node {
        final int seed;
        final SplittableRandom random;
        final Backlog backlog;
        final long limit;
        final long exposureLimit;
        final List<ShardUsage> shards;
        final ShardUsage idleShard;
        final NodeCredit.StreamCredit credit;
        int lateTenantCount;
        long nanoTime;
        long totalRowCount;

        Node(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            backlog = new Backlog(
                    random, new BacklogBound(BOUND, BOUND, BOUND), BOUND, new SimpleMeterRegistry(), () -> nanoTime);
            TakeoverReserve reserve = RESERVES.get(seed % RESERVES.size());
            backlog.setTakeoverReserve(reserve);
            limit = BOUND * reserve.admissionPercent() / 100;
            exposureLimit = BOUND * reserve.exposurePercent() / 100;
            shards = IntStream.range(0, random.nextInt(1, 13))
                    .mapToObj(index -> backlog.addShard(createShardId(index % 3), backlog.getTenant("tenant" + index)))
                    .toList();
            idleShard = backlog.addShard(createShardId(0), backlog.getTenant("idle"));
            credit = new NodeCredit(backlog).createStreamCredit();
            credit.setActive(true);
        }

        ShardUsage selectShard() {
            return shards.get(random.nextInt(shards.size()));
        }

        void addRows(ShardUsage shard, long rowCount) {
            backlog.addSize(shard.getTenant(), createRows(rowCount), true);
            shard.addSize(createRows(rowCount));
            totalRowCount += rowCount;
        }

        boolean tryWrite(ShardUsage shard, long rowCount) {
            boolean isAdmitted =
                    backlog.findRefusal(List.of(shard), createRows(rowCount), 0).isEmpty();
            if (isAdmitted) {
                addRows(shard, rowCount);
            }
            return isAdmitted;
        }

        /** No write is large enough to exceed its share, and no refused one keeps a claim. */
        void runRandomStep() {
            nanoTime += 10_000_000_000L;
            ShardUsage shard = selectShard();
            switch (random.nextInt(8)) {
                case 0 ->
                    addRows(shard, -random.nextLong(shard.getTenant().getSize().rowCount() + 1));
                case 1 -> fillShare(shard);
                default -> tryWrite(shard, random.nextLong(1, BOUND / 50));
            }
        }

        void fillShare(ShardUsage shard) {
            for (long rowCount = BOUND / 50; rowCount > 0; ) {
                rowCount = tryWrite(shard, rowCount) ? rowCount : rowCount / 4;
            }
        }

        void inheritRows(long rowCount) {
            for (long remainingCount = rowCount; remainingCount > 0; ) {
                long shardRowCount = random.nextLong(remainingCount) + 1;
                addRows(selectShard(), shardRowCount);
                backlog.recordUnjudgedBacklog();
                remainingCount -= shardRowCount;
            }
        }

        /** Returns the shards of {@code tenantCount} new tenants, which fill their shares one after the other. */
        List<ShardUsage> addFullTenants(int tenantCount) {
            List<ShardUsage> added = new ArrayList<>();
            for (int index = 0; index < tenantCount; index++) {
                added.add(backlog.addShard(createShardId(index % 3), backlog.getTenant("late" + lateTenantCount++)));
                fillShare(added.getLast());
            }
            return added;
        }

        /** Runs an event that leaves each tenant's rows as they are, and then handles a response of a leader. */
        void runEventWithoutNewRows(ShardUsage shard, boolean isJudgedDuringMove) {
            switch (random.nextInt(4)) {
                // CREATE TABLE, or the reopening of a shard.
                case 0 -> credit.recordFirstRoom();
                // ADD COLUMN.
                case 1 -> backlog.recordUnjudgedBacklog();
                // The shard moves to another node and back.
                case 2 -> {
                    long rowCount = shard.getTenant().getSize().rowCount();
                    addRows(shard, -rowCount);
                    if (isJudgedDuringMove) {
                        var _ = backlog.getFreeFraction();
                    }
                    addRows(shard, rowCount);
                    backlog.recordUnjudgedBacklog();
                    credit.recordFirstRoom();
                }
                // A new leader answers a report.
                default -> {
                    credit.beginReport();
                    credit.confirmReport(List.of(), random.nextBoolean());
                    credit.checkStaleRooms();
                }
            }
            credit.recordReceivedRows();
        }

        void assertIdleTenantWrites(long rowCount) {
            assertThat(tryWrite(idleShard, rowCount)).as("seed=%d", seed).isTrue();
            addRows(idleShard, -rowCount);
        }

        void assertTotalIsAtMost(long expectedRowCount) {
            assertThat(totalRowCount).as("seed=%d", seed).isLessThanOrEqualTo(expectedRowCount);
        }
    }

    @Test
    void keepsWritesWithinLimitAndAdmitsEveryShare() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Node node = new Node(seed);
            for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
                node.runRandomStep();
                // Like a restart, which must not make room.
                node.backlog.recordUnjudgedBacklog();

                node.assertTotalIsAtMost(node.limit);
                node.assertIdleTenantWrites(40);
                ShardUsage shard = node.selectShard();
                long freeRowCount = node.exposureLimit - node.totalRowCount - 1;
                if (freeRowCount > node.limit / 500
                        && shard.getTenant().getSize().rowCount() < 16 * freeRowCount) {
                    assertThat(node.tryWrite(shard, 1)).as("seed=%d", seed).isTrue();
                }
            }
        }
    }

    @Test
    void keepsMinimumSharesOfManyTenantsWithinBound() {
        Node node = new Node(0);

        for (int index = 0; index < 100; index++) {
            node.fillShare(node.backlog.addShard(createShardId(0), node.backlog.getTenant("late" + index)));
        }

        assertThat(node.totalRowCount).isEqualTo(BOUND);
    }

    @Test
    void admitsOnlyMinimumSharesAfterEventsWithoutNewRows() {
        assertEventsAdmitOnlyMinimumShares(false);
    }

    @Test
    void admitsOnlyMinimumSharesAfterTakeoverAndEventsWithoutNewRows() {
        assertEventsAdmitOnlyMinimumShares(true);
    }

    private static void assertEventsAdmitOnlyMinimumShares(boolean hasTakeover) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Node node = new Node(seed);
            if (hasTakeover) {
                node.inheritRows(node.limit * 11 / 10);
            }
            List<ShardUsage> shards = node.addFullTenants(node.random.nextInt(60, 90));

            for (int eventIndex = 0; eventIndex < 10; eventIndex++) {
                long previousRowCount = node.totalRowCount;
                // A judgement during a move raises a lowered cap, so the shard's return is a takeover.
                node.runEventWithoutNewRows(shards.get(node.random.nextInt(shards.size())), !hasTakeover);
                node.addFullTenants(3);

                node.assertTotalIsAtMost(previousRowCount + 3 * node.limit / 8192);
            }
        }
    }

    @Test
    void keepsBoundAndSpaceForIdleTenantAfterTakeover() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Node node = new Node(seed);
            if (node.limit == BOUND) {
                continue;
            }
            node.shards.forEach(node::fillShare);
            long inheritedRowCount =
                    node.random.nextLong(BOUND / 2, BOUND * 9 / 10) - node.totalRowCount + node.limit / 10;
            node.inheritRows(Math.max(inheritedRowCount, node.limit + 1 - node.totalRowCount));

            node.assertIdleTenantWrites(node.exposureLimit / 500);
            for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
                node.runRandomStep();
                node.assertTotalIsAtMost(BOUND);
                node.assertIdleTenantWrites(40);
            }

            node.shards.forEach(
                    shard -> node.addRows(shard, -shard.getTenant().getSize().rowCount()));
            node.shards.forEach(node::fillShare);
            node.assertTotalIsAtMost(node.limit);
        }
    }

    @Test
    void leavesSpaceForIdleTenantAfterOversizedWrite() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Node node = new Node(seed);
            node.shards.stream().skip(1).forEach(shard -> node.tryWrite(shard, node.random.nextLong(1, BOUND / 50)));

            assertThat(node.tryWrite(node.shards.getFirst(), node.random.nextLong(node.limit * 8 / 10, 3 * BOUND)))
                    .isTrue();

            node.assertIdleTenantWrites(node.exposureLimit / 100);
        }
    }
}
