package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.Values;
import io.mergepool.memory.MemoryManager;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.memtable.ClusteringPolicy;
import io.mergepool.storage.memtable.RowClusterer;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks which rows are clustered and what memory they take. {@link ShardTableModelTest} checks the answers. */
final class RowClusteringTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("text", ColumnType.VARCHAR, true)),
            List.of(0),
            OptionalInt.empty());
    private static final int ROW_COUNT = new ClusteringPolicy(8192, 128 << 20).minSequenceCount();
    private static final ClusteringPolicy POLICY = new ClusteringPolicy(ROW_COUNT, 1 << 30);

    private final ShardTable table = ShardTable.open(SCHEMA, List.of(), new InMemoryFileCache());

    /** The functions give the id and the text for a sequence. */
    private void publishRows(int rowCount, LongUnaryOperator getId, LongFunction<String> getText) {
        long firstSequence = table.getNextSequence();
        RowBatchBuilder builder = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (long sequence = firstSequence; sequence < firstSequence + rowCount; sequence++) {
            builder.appendValues(List.of(getId.applyAsLong(sequence), getText.apply(sequence)), false);
        }
        table.publish(table.prepare(builder.build()), firstSequence);
    }

    private void insertRows(int rowCount) {
        publishRows(rowCount, sequence -> -sequence, sequence -> "text-" + sequence);
    }

    private List<Integer> listRunRowCounts() {
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            return snapshot.memoryRows.clusteredRuns.stream()
                    .map(run -> run.rows().rowCount)
                    .toList();
        }
    }

    private void clusterRows(ClusteringPolicy policy) {
        table.clusterRows(policy, Long.MAX_VALUE, () -> {});
    }

    @Test
    void keepsOneRunPerDoublingOfTheRowCount() {
        for (int round = 0; round < 13; round++) {
            insertRows(ROW_COUNT);
            clusterRows(POLICY);
        }

        assertThat(listRunRowCounts()).containsExactly(8 * ROW_COUNT, 4 * ROW_COUNT, ROW_COUNT);
    }

    /** The last write makes the snapshot's lookups search the runs. If each visited all later hidden rows, that would be 10^11 steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void findsAllKeysOfSnapshotWithHiddenRun() {
        int rowCount = 450_000;
        publishRows(rowCount, sequence -> sequence % rowCount, _ -> "hidden");
        clusterRows(POLICY);
        publishRows(rowCount, sequence -> sequence % rowCount, _ -> "visible");

        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            publishRows(rowCount, sequence -> sequence % rowCount, _ -> "later");
            KeyCodec keyCodec = new KeyCodec(SCHEMA);
            for (long sequence = rowCount; sequence < 2L * rowCount; sequence++) {
                byte[] key = keyCodec.encodePrefix(List.of(Values.createScalar(sequence % rowCount)));
                assertThat(snapshot.findVisibleRow(key)).isEqualTo(snapshot.memoryRows.getRow(sequence));
            }
        }
    }

    @Test
    void limitsTheSizeOfARun() {
        long maxRunBytes = 1 << 20;
        insertRows(10 * ROW_COUNT);

        clusterRows(new ClusteringPolicy(1, maxRunBytes));

        assertThat(listRunRowCounts().stream().mapToInt(count -> count).sum()).isEqualTo(10 * ROW_COUNT);
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            assertThat(snapshot.memoryRows.clusteredRuns).allMatch(run -> run.rows().memoryBytes <= maxRunBytes);
        }
    }

    @Test
    void rebuildsARunOnceMostOfItsRowsAreHidden() {
        insertRows(ROW_COUNT);
        clusterRows(POLICY);
        publishRows(ROW_COUNT - 100, sequence -> ROW_COUNT - sequence, _ -> "updated");

        clusterRows(POLICY);

        assertThat(listRunRowCounts()).containsExactly(100);
    }

    @Test
    void leavesRowsUnclusteredIfKeyOrderWouldDefeatTheirDictionaries() {
        // A chunk has 64 distinct texts, and in key order 1,024 different ones follow each other.
        int textCount = 1024;
        publishRows(
                32 * textCount,
                sequence -> sequence % 32 * textCount + sequence / 32,
                sequence -> "x".repeat(1000) + sequence / 32);
        long memoryBytes = table.getMemtable().measureSize().usedBytes();
        AtomicInteger pageCount = new AtomicInteger();

        clusterRows(POLICY);
        table.clusterRows(POLICY, Long.MAX_VALUE, pageCount::incrementAndGet);

        assertThat(listRunRowCounts()).isEmpty();
        assertThat(table.getMemtable().measureSize().usedBytes()).isEqualTo(memoryBytes);
        assertThat(pageCount).hasValue(0);
    }

    @Test
    void clustersOnlyRowsThatWaitedForTwoPasses() {
        try (RowClusterer clusterer = new RowClusterer(() -> List.of(table), MemoryManager.createUnlimited())) {
            insertRows(ROW_COUNT);
            clusterer.clusterTables();
            insertRows(4 * ROW_COUNT);
            clusterer.clusterTables();
            assertThat(listRunRowCounts()).isEmpty();

            clusterer.clusterTables();
            assertThat(listRunRowCounts()).containsExactly(ROW_COUNT);
        }
    }
}
