package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.storage.cache.InMemoryFileCache;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateRetentionTest {
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    private final MemoryManager memory = new MemoryManager(4 << 20, 4 << 20, Runnable::run);
    private final ShardTable table = ShardTable.open(SCHEMA, List.of(), new InMemoryFileCache());
    private long nowNanos;
    private long position;
    private final StateRetention retention = new StateRetention(table.getHistory(), memory, "tenant", () -> nowNanos);

    @BeforeEach
    void startHistory() {
        table.startHistory(0);
        retention.holdState(0).close();
    }

    private void publishSlot(int rowCount) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        LongStream.range(0, rowCount).forEach(id -> rows.appendValues(List.of(id), false));
        table.publish(table.prepare(rows.build()), table.getNextSequence());
        retention.addBoundaries(List.of(new StateHistory.Boundary(++position, table.getNextSequence() - 1)));
    }

    private void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
        retention.handleTick();
    }

    private boolean hasState(long statePosition) {
        try (ShardSnapshot _ = table.acquireSnapshot(statePosition)) {
            return true;
        } catch (MergepoolException error) {
            assertThat(error.getReason()).isEqualTo(ErrorReason.POSITION_UNAVAILABLE);
            return false;
        }
    }

    @Test
    void retainsNothingWithoutRecentRead() {
        advanceTime(StateRetention.DEMAND_DURATION);

        publishSlot(1);

        assertThat(hasState(0)).isFalse();
        assertThat(hasState(1)).isTrue();
    }

    @Test
    void discardsLargeStatesEarlyUnlessHeld() {
        publishSlot(10);
        advanceTime(Duration.ZERO);
        assertThat(hasState(0)).isTrue();

        try (StateHistory.Hold _ = retention.holdState(1)) {
            publishSlot(20_000);
            advanceTime(Duration.ZERO);

            assertThat(hasState(0)).isFalse();
            assertThat(hasState(1)).isTrue();
            assertThat(memory.getReservedBytes(MemoryUse.SNAPSHOT)).isGreaterThan(20_000 * 16);
        }
        advanceTime(Duration.ZERO);
        assertThat(memory.getReservedBytes(MemoryUse.SNAPSHOT)).isZero();
    }

    @Test
    void searchForStateBeforePartitionDropDoesNotLowerRetainedSize() {
        ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, new SplittableRandom(1), OptionalInt.of(0));
        shard.writeDeltaFile(IntStream.range(0, 20_000), false);
        shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));
        shard.cache.setLocalIndexes(_ -> false);
        shard.writeDeltaFile(IntStream.range(0, 2_000), true);
        shard.table.startHistory(0);
        long lastSequence = shard.table.getNextSequence() - 1;
        StateRetention shardRetention = new StateRetention(shard.table.getHistory(), memory, "tenant", () -> nowNanos);
        try (StateHistory.Hold _ = shardRetention.holdState(0)) {
            shard.dropPartitions(19_999, false);
            shardRetention.addBoundaries(List.of(new StateHistory.Boundary(1, lastSequence)));
            long bytesBeforeSearch = shard.table.getHistory().measureRetainedBytes();
            try (ShardSnapshot snapshot = shard.table.acquireSnapshot(0)) {
                assertThat(snapshot.getLiveRowCount()).isEqualTo(18_000);
            }

            shardRetention.handleTick();

            assertThat(shard.table.getHistory().measureRetainedBytes()).isGreaterThanOrEqualTo(bytesBeforeSearch);
        }
    }

    @Test
    void revokesHeldStatesBeyondTenantShare() {
        try (StateHistory.Hold _ = retention.holdState(0)) {
            publishSlot(300_000);
            advanceTime(Duration.ZERO);

            assertThat(hasState(0)).isFalse();
            assertThat(hasState(1)).isTrue();
        }
    }
}
