package io.mergepool.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.testsupport.ExpectedFailure;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTest {
    private static final BacklogSize ONE_ROW = new BacklogSize(1, 0, 0);

    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private long nanoTime;
    private final Backlog backlog =
            new Backlog(new SplittableRandom(1), new BacklogBound(1700, 1700, 1700), 4250, registry, () -> nanoTime);
    private final TenantUsage large = backlog.getTenant("large");
    private final TenantUsage small = backlog.getTenant("small");

    private Optional<MergepoolException> findRefusal(TenantUsage tenant, BacklogSize writeSize) {
        return findRefusal(backlog.addShard(ShardId.getDefaultInstance(), tenant), writeSize);
    }

    private Optional<MergepoolException> findRefusal(SuccessorBacklogs.ShardUsage shard, BacklogSize writeSize) {
        return backlog.findRefusal(List.of(shard), writeSize, 0);
    }

    private double getHeadroomFraction(String tenantName) {
        return backlog.getHeadroomFraction(
                backlog.addShard(ShardId.getDefaultInstance(), backlog.getTenant(tenantName)));
    }

    private int countAdmittedWrites(TenantUsage tenant, BacklogSize writeSize) {
        int writeCount = 0;
        for (; findRefusal(tenant, writeSize).isEmpty(); writeCount++) {
            backlog.addSize(tenant, writeSize, true);
        }
        return writeCount;
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 0, backlog_rows", "0, 1, 0, backlog_bytes", "0, 0, 1, backlog_files"})
    void stopsTenantBelowEachLimitAndAdmitsAnother(long rowCount, long bytes, long fileCount, String expectedCause) {
        BacklogSize writeSize = new BacklogSize(rowCount, bytes, fileCount);
        assertThat(countAdmittedWrites(large, writeSize)).isEqualTo(1600);
        assertThat(getHeadroomFraction("large")).isZero();
        assertThat(getHeadroomFraction("unknown")).isBetween(0.055, 0.056);
        assertThat(countAdmittedWrites(small, writeSize)).isEqualTo(94);
        assertThat(registry.counter("mergepool.tenant.refusals", "tenant", "large", "cause", expectedCause)
                        .count())
                .isEqualTo(1);
    }

    private Optional<ErrorCode> findChunkRefusal(TenantUsage tenant, long chunkBytes) {
        return backlog.findRefusal(
                        List.of(backlog.addShard(ShardId.getDefaultInstance(), tenant)),
                        new BacklogSize(1, chunkBytes, 0),
                        chunkBytes)
                .map(MergepoolException::getCode);
    }

    @Test
    void limitsChunksOfOversizedWriteByHeap() {
        assertThat(findChunkRefusal(large, 2500)).isEmpty();
        assertThat(findChunkRefusal(large, 2600)).contains(ErrorCode.QUERY_LIMIT_EXCEEDED);

        backlog.addSize(small, new BacklogSize(1, 800, 0), true);

        assertThat(findChunkRefusal(large, 2500)).contains(ErrorCode.RETRY_LATER);
        assertThat(findChunkRefusal(large, 1700)).isEmpty();
    }

    @Test
    void admitsLargeWriteBesideSmallOnesThatRefillTheShare() {
        boolean isAdmitted = false;
        for (int mergeIndex = 0; mergeIndex < 100 && !isAdmitted; mergeIndex++) {
            countAdmittedWrites(large, ONE_ROW);
            backlog.addSize(large, new BacklogSize(-50, 0, 0), true);
            backlog.recordMergeInstall(large);
            isAdmitted = findRefusal(large, new BacklogSize(100, 0, 0)).isEmpty();
        }

        assertThat(isAdmitted).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsClaimOfRefusedWriteWithItsRetriesOrWithMerges(boolean isRetried) {
        BacklogSize largeWrite = new BacklogSize(100, 0, 0);
        countAdmittedWrites(large, ONE_ROW);
        assertThat(findRefusal(large, largeWrite)).isPresent();
        backlog.addSize(large, new BacklogSize(-50, 0, 0), true);
        backlog.recordMergeInstall(large);
        assertThat(findRefusal(large, largeWrite)).isPresent();
        assertThat(findRefusal(large, ONE_ROW).orElseThrow()).hasMessageContaining("an earlier write of 100 rows");
        assertThat(findRefusal(small, ONE_ROW)).isEmpty();

        nanoTime += Duration.ofSeconds(4).toNanos();
        if (isRetried) {
            assertThat(findRefusal(large, largeWrite)).isPresent();
        } else {
            backlog.recordMergeInstall(large);
        }
        nanoTime += Duration.ofSeconds(1).toNanos();

        assertThat(countAdmittedWrites(large, ONE_ROW)).isEqualTo(50);
    }

    @Test
    void requestsMergesOfOtherTenantsOnlyIfOwnOnesCannotEndRefusal() {
        BacklogSize shardSize = new BacklogSize(900, 0, 0);
        backlog.addSize(large, shardSize, true);
        backlog.addSize(small, new BacklogSize(300, 0, 0), true);

        assertThat(findRefusal(small, new BacklogSize(700, 0, 0))).isPresent();
        assertThat(backlog.isWriteWaitingForMerge(small)).isTrue();
        assertThat(backlog.isAnyWriteWaitingForMerge(shardSize)).isFalse();

        assertThat(findRefusal(small, new BacklogSize(800, 0, 0))).isPresent();
        assertThat(backlog.isAnyWriteWaitingForMerge(shardSize)).isTrue();
        assertThat(backlog.isAnyWriteWaitingForMerge(ONE_ROW)).isFalse();
    }

    @Test
    void givesFreedSpaceToSmallerTenantFirst() {
        countAdmittedWrites(large, ONE_ROW);
        countAdmittedWrites(small, ONE_ROW);
        backlog.addSize(large, new BacklogSize(-50, 0, 0), true);

        assertThat(countAdmittedWrites(large, ONE_ROW)).isZero();
        assertThat(countAdmittedWrites(small, ONE_ROW)).isEqualTo(47);
    }

    @Test
    void countsInheritedExcessOnlyAgainstItsTenant() {
        backlog.addSize(large, new BacklogSize(3000, 1900, 0), true);
        backlog.addSize(large, new BacklogSize(3000, 3000, 0), false);

        assertThat(backlog.canLoadBytes(large, 50)).isFalse();
        assertThat(backlog.canLoadBytes(small, 50)).isTrue();
        assertThat(countAdmittedWrites(large, ONE_ROW)).isZero();
        assertThat(countAdmittedWrites(small, ONE_ROW)).isEqualTo(94);
    }

    @Test
    void dividesAdmissionLimitAndLoadsShardsUpToBound() {
        countAdmittedWrites(large, ONE_ROW);

        backlog.setTakeoverReserve(TakeoverReserve.HALF);

        assertThat(countAdmittedWrites(large, ONE_ROW)).isZero();
        assertThat(countAdmittedWrites(small, ONE_ROW)).isEqualTo(47);
        assertThat(backlog.canLoadBytes(large, 1700)).isTrue();

        backlog.setTakeoverReserve(TakeoverReserve.NONE);

        assertThat(countAdmittedWrites(small, ONE_ROW)).isEqualTo(47);
    }

    private static ShardId createShardId(int shardIndex) {
        return ShardId.newBuilder().setShardIndex(shardIndex).build();
    }

    /** Shards 0 and 1 have different successors, and other shards have none. */
    private SuccessorBacklogs.ShardUsage addShardWithSmallerReserve(int shardIndex, TenantUsage tenant) {
        backlog.setTakeoverReserve(new TakeoverReserve(65, 35, Map.of(createShardId(0), "b", createShardId(1), "c")));
        return backlog.addShard(createShardId(shardIndex), tenant);
    }

    private int countAdmittedShardWrites(SuccessorBacklogs.ShardUsage shard, BacklogSize writeSize) {
        int writeCount = 0;
        for (; findRefusal(shard, writeSize).isEmpty(); writeCount++) {
            backlog.addSize(shard.getTenant(), writeSize, true);
            shard.addSize(writeSize);
        }
        return writeCount;
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1"})
    void limitsBacklogOfEachSuccessorAndLeavesSomeToSmallerTenant(long rowCount, long bytes) {
        BacklogSize writeSize = new BacklogSize(rowCount, bytes, 0);
        SuccessorBacklogs.ShardUsage firstShard = addShardWithSmallerReserve(0, large);

        assertThat(countAdmittedShardWrites(firstShard, writeSize)).isEqualTo(560);
        assertThat(backlog.getHeadroomFraction(firstShard)).isZero();
        assertThat(findRefusal(firstShard, writeSize).orElseThrow())
                .hasMessageContaining("560 of the 595 that one member may inherit");
        assertThat(countAdmittedShardWrites(addShardWithSmallerReserve(2, large), writeSize))
                .isZero();
        assertThat(countAdmittedShardWrites(addShardWithSmallerReserve(1, large), writeSize))
                .isEqualTo(480);
        assertThat(countAdmittedShardWrites(addShardWithSmallerReserve(0, small), writeSize))
                .isEqualTo(32);
    }

    @Test
    void countsShardWithoutSuccessorTowardEveryMemberUntilItIsClosed() {
        SuccessorBacklogs.ShardUsage unassignedShard = addShardWithSmallerReserve(2, large);
        assertThat(countAdmittedShardWrites(unassignedShard, ONE_ROW)).isEqualTo(560);
        SuccessorBacklogs.ShardUsage assignedShard = addShardWithSmallerReserve(0, large);
        assertThat(findRefusal(assignedShard, ONE_ROW)).isPresent();

        unassignedShard.close();

        assertThat(findRefusal(assignedShard, ONE_ROW)).isEmpty();
    }

    @Test
    void refusesLargeWriteThatExceedsOnlyTheLimitOfItsSuccessor() {
        SuccessorBacklogs.ShardUsage shard = addShardWithSmallerReserve(0, large);
        assertThat(countAdmittedShardWrites(shard, new BacklogSize(300, 0, 0))).isEqualTo(1);

        assertThat(findRefusal(shard, new BacklogSize(500, 0, 0))).isPresent();
        backlog.recordMergeInstall(large);
        assertThat(findRefusal(shard, new BacklogSize(500, 0, 0))).isEmpty();
    }

    @Test
    void onlyMemberAdmitsWriteJustAboveShareBelowHalfOfBound() {
        backlog.addSize(large, new BacklogSize(backlog.getBaseLimit().rowCount() * 49 / 100, 0, 0), true);

        assertThat(findRefusal(large, new BacklogSize(backlog.getBaseLimit().rowCount() * 48 / 100, 0, 0)))
                .isEmpty();
    }

    @Test
    void admitsWriteAboveShareOnlyWhileBacklogIsLow() {
        assertThat(countAdmittedWrites(large, new BacklogSize(5000, 0, 0))).isEqualTo(1);
        assertThat(countAdmittedWrites(small, new BacklogSize(5000, 0, 0))).isZero();
    }

    @ParameterizedTest
    @CsvSource({"300, 0, 550, 0", "0, 300, 0, 550"})
    void refusesWriteIntoReserveUntilMergeOfItsTenant(long rowCount, long bytes, long freeRowCount, long freeBytes) {
        backlog.setTakeoverReserve(TakeoverReserve.HALF);
        backlog.addSize(large, new BacklogSize(Math.max(1, rowCount), bytes, 0), true);
        BacklogSize oversizedWrite = new BacklogSize(freeRowCount + 1, freeBytes + 1, 0);
        assertThat(findRefusal(large, new BacklogSize(freeRowCount, freeBytes, 0)))
                .isEmpty();
        assertThat(backlog.isWriteWaitingForMerge(large)).isFalse();

        backlog.recordMergeInstall(small);
        assertThat(findRefusal(large, oversizedWrite)).isPresent();
        assertThat(backlog.isWriteWaitingForMerge(large)).isTrue();

        backlog.recordMergeInstall(large);
        assertThat(findRefusal(large, oversizedWrite)).isEmpty();
        assertThat(backlog.isWriteWaitingForMerge(large)).isFalse();

        nanoTime += Duration.ofSeconds(5).toNanos();
        assertThat(findRefusal(large, oversizedWrite)).isPresent();

        nanoTime += Duration.ofSeconds(5).toNanos();
        assertThat(backlog.isWriteWaitingForMerge(large)).isFalse();
    }

    @Test
    void admitsOversizedWriteWithoutMergeOnOnlyMember() {
        backlog.addSize(large, new BacklogSize(300, 0, 0), true);

        assertThat(findRefusal(large, new BacklogSize(5000, 0, 0))).isEmpty();
    }

    @Test
    void admitsWriteAboveLimitBesideBacklogOfPausedTenant() {
        backlog.setTakeoverReserve(TakeoverReserve.HALF);
        backlog.addSize(small, new BacklogSize(300, 0, 0), true);
        backlog.addSize(large, new BacklogSize(50, 0, 0), true);

        assertThat(findRefusal(large, new BacklogSize(5000, 0, 0))).isEmpty();
    }

    @Test
    @ExpectedFailure("A tenant with a negligible backlog may take the node into its reserve with one write")
    void keepsReserveAgainstFirstWriteOfTenant() {
        backlog.setTakeoverReserve(TakeoverReserve.HALF);
        backlog.addSize(small, new BacklogSize(300, 0, 0), true);

        assertThat(findRefusal(large, new BacklogSize(700, 0, 0))).isPresent();
    }

    @Test
    void loadsKeysOfMemberAtItsMetadataLimit() {
        backlog.setTakeoverReserve(TakeoverReserve.HALF);
        int keyBytes = countAdmittedWrites(large, new BacklogSize(0, 0, 0, 1));
        backlog.addLoadedKeyBytes(large, keyBytes);

        assertThat(backlog.canLoadKeyBytes(large, keyBytes)).isTrue();
    }

    @Test
    void limitsFileMetadataAndLeavesSmallShareAfterTakeover() {
        BacklogSize writeSize = new BacklogSize(0, 0, 0, 1);
        assertThat(countAdmittedWrites(large, writeSize)).isEqualTo(1600);
        assertThat(getHeadroomFraction("large")).isZero();
        assertThat(findRefusal(large, ONE_ROW).orElseThrow()).hasMessageContaining("metadata");

        backlog.addSize(backlog.getTenant("inherited"), new BacklogSize(0, 0, 0, 1600), true);

        assertThat(countAdmittedWrites(small, writeSize)).isEqualTo(26);
    }

    @Test
    void loadsInheritedKeysOnlyUpToTheirLimit() {
        backlog.addLoadedKeyBytes(large, 1600);

        assertThat(backlog.canLoadKeyBytes(large, 300)).isTrue();
        assertThat(backlog.canLoadKeyBytes(large, 400)).isFalse();
        backlog.addLoadedKeyBytes(large, 300);
        assertThat(backlog.canLoadKeyBytes(small, 100)).isTrue();
    }
}
