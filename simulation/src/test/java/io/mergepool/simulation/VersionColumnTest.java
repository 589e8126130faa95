package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.JobStatus;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.VersionedFeed.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test table with its value as the version. */
class VersionColumnTest {
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private final ScriptedCluster script =
            new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, 10_000), createTable());
    private final Map<Long, Change> latestChanges = new HashMap<>();
    private long lastCounter;

    private static TestTable createTable() {
        return TestTable.createTable(TestTable.Layout.PARTITIONED_BY_SECOND_KEY).addVersioning(RETENTION);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void ignoresLateChangesThroughMergesTakeoversAndPartitionDrops(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<ScriptedCluster.Attempt> attempts = new ArrayList<>();
        for (int step = 0; step < 80; step++) {
            long maxVersion = 8L + step / 2;
            Stream.generate(() -> sendChanges(Stream.generate(() -> new Change(
                                    random.nextInt(40), maxVersion - random.nextInt(8), random.nextInt(3) == 0))
                            .limit(4)
                            .toList()))
                    .limit(3)
                    .toList()
                    .forEach(script.simulator::waitForResult);
            switch (random.nextInt(16)) {
                case 0 -> {
                    attempts.clear();
                    script.restartOwner();
                }
                case 1 -> {
                    attempts.clear();
                    dropFirstDay();
                }
                case 2, 3, 4, 5 -> {
                    script.requestCompaction(random.nextBoolean());
                    script.owner.getStatus().getJobsList().stream()
                            .filter(job -> job.getState() == JobStatus.State.QUEUED)
                            .forEach(job -> attempts.add(
                                    script.beginAttempt(job.getJob().getJobId()).uploadOutputs()));
                }
                case 6, 7, 8, 9, 10 -> {
                    if (!attempts.isEmpty()) {
                        attempts.removeLast().reportResult();
                    }
                }
                default -> {}
            }
            assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        }

        assertThat(script.cluster.bucketChecker.getInstallCount()).isGreaterThan(3);
    }

    @Test
    void keepsATombstoneForItsRetentionOnly() {
        script.simulator.waitForResult(sendChanges(List.of(new Change(1, 5, true))));
        script.simulator.advanceTime(RETENTION.minusMinutes(1));
        script.simulator.waitForResult(sendChanges(List.of(new Change(2, 1, false))));
        script.compactFully();
        script.upsertRows(4, 1);
        assertThat(script.queryRows()).containsOnlyKeys(2L);

        script.simulator.advanceTime(Duration.ofMinutes(2));
        script.upsertRows(2, 2);
        script.compactFully();
        script.upsertRows(4, 1);

        assertThat(script.queryRows()).containsOnlyKeys(1L, 2L);
    }

    @Test
    void keepsRowWhoseHigherVersionIsInARefusedWrite() {
        ScriptedCluster bounded = new ScriptedCluster(new BacklogBound(100, 1L << 30, 10_000), createTable());
        bounded.upsertRows(1, LongStream.range(100, 160).toArray());
        RowBatch largeBatch = bounded.createUpserts(9, LongStream.range(0, 60).toArray());
        RowBatch smallBatch = bounded.createUpserts(5, 1);

        CompletableFuture<Void> largeWrite = bounded.owner.writer.writeRows(SHARD, BatchCodec.encode(largeBatch), null);
        bounded.simulator.waitForResult(bounded.owner.writer.writeRows(SHARD, BatchCodec.encode(smallBatch), null));

        assertThat(largeWrite).isCompletedExceptionally();
        assertThat(bounded.queryRows()).containsEntry(1L, new TestTable.Row(5, 0));
    }

    private CompletableFuture<Void> sendChanges(List<Change> changes) {
        List<Map.Entry<Long, Optional<TestTable.Row>>> rows = new ArrayList<>();
        boolean[] tombstones = new boolean[changes.size()];
        for (Change change : changes) {
            TestTable.Row row = new TestTable.Row(change.version(), ++lastCounter);
            tombstones[rows.size()] = change.isTombstone();
            rows.add(Map.entry(change.id(), Optional.of(row)));
            if (VersionedFeed.VERSION_ORDER.compare(change, latestChanges.getOrDefault(change.id(), change)) >= 0) {
                latestChanges.put(change.id(), change);
                script.expectedRows.compute(change.id(), (_, _) -> change.isTombstone() ? null : row);
            }
        }
        return script.owner.writer.writeRows(
                SHARD,
                BatchCodec.encode(new RowBatch(
                        rows.size(), script.cluster.table.createBatch(rows).columns(), tombstones)),
                null);
    }

    private void dropFirstDay() {
        latestChanges.keySet().removeIf(id -> id < TestTable.IDS_PER_DAY);
        script.dropPartitions(OptionalLong.of(0));
    }

    @Test
    void endsTombstoneRetentionWithoutFurtherWrites() {
        script.simulator.waitForResult(sendChanges(List.of(new Change(1, 5, true))));
        script.compactFully();
        script.simulator.advanceTime(RETENTION.minusMinutes(1));
        script.compactFully();
        assertThat(script.getLiveNames()).hasSize(1);

        script.simulator.advanceTime(Duration.ofMinutes(2));
        script.compactFully();

        assertThat(script.getLiveNames()).isEmpty();
        long manifestVersion = script.getManifest().getVersion();
        script.simulator.advanceTime(RETENTION.multipliedBy(2));
        assertThat(script.getManifest().getVersion()).isEqualTo(manifestVersion);
    }
}
