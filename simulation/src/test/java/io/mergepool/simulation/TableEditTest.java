package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.visibility.VisibilityVerifier;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalog edits that owners apply from the log: added columns, truncations and partition drops. */
class TableEditTest {
    private static final int ALL_DAYS = -1;
    /** A node computes its status at each tick. */
    private static final Duration STATUS_DELAY = Duration.ofMillis(300);

    private ScriptedCluster script;
    private TestTable table;

    private int heldWriteCount;

    private void startCluster(TestTable initialTable, int shardCount) {
        table = initialTable;
        script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, 10_000), table);
        script.simulator.waitForResult(script.owner.editor.createTable(SHARD, shardCount));
    }

    private void startCluster() {
        startCluster(TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY), 1);
    }

    @DetectsRemoval(SafetyRule.TABLE_EDIT_FENCES_JOBS)
    void fencesRunningMergeWithoutNewEpoch() {
        verifyDropDuringMerge(ALL_DAYS);
    }

    @DetectsRemoval(SafetyRule.OUTPUTS_INHERIT_LATER_DROPS)
    void installsRunningMergeWithoutDroppedRows() {
        verifyDropDuringMerge(0);
    }

    private void verifyDropDuringMerge(int day) {
        startCluster();
        script.upsertRows(1, 1, 2, 17, 18);
        script.compactFully();
        script.upsertRows(2, 2, 3, 18, 19);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.upsertRows(3, 4, 20);
        long epoch = script.getManifest().getEpoch();

        dropDay(day);
        script.upsertRows(4, 2);

        assertThat(attempt.reportResult().getIsAccepted()).isEqualTo(day != ALL_DAYS);
        script.simulator.advanceTime(Duration.ofSeconds(1));
        assertThat(script.getLiveNames().containsAll(attempt.getOutputNames())).isEqualTo(day != ALL_DAYS);
        assertThat(script.getManifest().getEpoch()).isEqualTo(epoch);
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.QUEUED_INSTALL_PRECEDES_TABLE_EDIT)
    void appliesDropWhileSwapOfInstallIsInFlight() {
        verifyDropDuringSwap(0);
        verifyDropDuringSwap(ALL_DAYS);
    }

    private void verifyDropDuringSwap(int day) {
        startCluster();
        script.upsertRows(1, 1, 2, 17, 18);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        holdManifestWrites();
        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
        script.waitUntil(() -> heldWriteCount > 0);

        dropDay(day);
        script.upsertRows(2, 2);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        releaseManifestWrites();
        attempt.waitForInstall();

        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.NO_MERGE_BEFORE_TABLE_EDIT_IS_FLUSHED)
    void plansNoMergeUntilManifestHasDrop() {
        startCluster();
        script.upsertRows(1, 1, 17);
        script.requestCompaction(false);
        holdManifestWrites();

        dropDay(0);
        script.simulator.advanceTime(Duration.ofSeconds(3));

        assertThat(script.owner.getStatus().getJobsList()).isEmpty();
        releaseManifestWrites();
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.JOINING_SHARD_REPLAYS_TABLE_EDITS)
    void keepsAddedColumnForShardThatWasNeverAttached() {
        startCluster(TestTable.createTable(TestTable.Layout.STRING_KEY), 2);
        ShardId lateShard = SHARD.toBuilder().setShardIndex(1).build();
        script.simulator.waitForResult(script.owner.host.createShard(lateShard, "tenant", "table", table.schema()));
        addColumn();
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.restartOwner();

        script.simulator.waitForResult(script.owner.acquireShard(lateShard));

        assertThat(script.owner.host.getSchema(lateShard)).isEqualTo(table.schema());
    }

    @Test
    void appliesEditsThatWereLoggedForDeadOwner() {
        startCluster();
        script.upsertRows(1, 1, 17);
        script.owner.process.kill();
        script.owner = script.startNode("sender");

        dropDay(0);
        addColumn();
        script.acquireOnNewNode("successor");

        assertThat(script.owner.host.getSchema(SHARD)).isEqualTo(table.schema());
        script.verifyRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {ALL_DAYS, 0})
    void freesFilesAndBacklogWithoutMerge(int day) {
        startCluster();
        script.upsertRows(1, 1, 2);
        script.compactFully();
        script.upsertRows(2, 2, 3);
        script.requestCompaction(false);
        script.upsertRows(3, 4);

        dropDay(day);
        script.simulator.advanceTime(Duration.ofSeconds(5));

        assertThat(script.listStoredFiles()).isEmpty();
        assertThat(script.owner.getStatus().getBacklogRowCount()).isZero();
        script.upsertRows(4, 2);
        script.verifyRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {ALL_DAYS, 0})
    void readsRowsAndSchemaOfEarlierPosition(int day) {
        startCluster();
        script.upsertRows(1, 1, 17);
        script.compactFully();
        script.upsertRows(2, 2, 18);
        Map<Long, TestTable.Row> earlierRows = new TreeMap<>(script.expectedRows);
        try (ShardRead read = script.owner.host.beginRead(List.of(SHARD))) {
            long position = script.simulator.waitForResult(read.holdPosition());

            dropDay(day);
            addColumn();
            script.upsertRows(3, 1, 17, 18);
            script.simulator.advanceTime(Duration.ofSeconds(5));

            ShardSnapshot snapshot = script.simulator
                    .waitForResult(read.acquireSnapshots(position))
                    .getFirst();
            assertThat(snapshot.schema).isEqualTo(script.cluster.table.schema());
            assertThat(TestTable.readRows(script.simulator, snapshot)).isEqualTo(earlierRows);
        }
        script.verifyRows();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    /** Odd seeds have a version column. Writes are not awaited at the owner, so they share deliveries and flushes with edits. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsModelThroughMergesAndCrashes(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestTable initialTable = TestTable.createTable(TestTable.Layout.values()[seed % 3]);
        boolean hasVersions = seed % 2 == 1;
        startCluster(hasVersions ? initialTable.addVersioning(Duration.ofDays(1)) : initialTable, 1);
        for (int step = 0; step < 150; step++) {
            switch (random.nextInt(14)) {
                case 0 ->
                    dropDay(
                            random.nextInt(4) == 0
                                            || table.schema()
                                                    .partitionColumnIndex()
                                                    .isEmpty()
                                    ? ALL_DAYS
                                    : random.nextInt(3));
                case 1 -> addColumn();
                case 2 -> script.simulator.advanceTime(Duration.ofMillis(random.nextInt(4000)));
                case 3 -> script.requestCompaction(random.nextInt(4) == 0);
                case 4, 5 -> reportQueuedJob();
                case 6 -> {
                    script.simulator.advanceTime(Duration.ofMillis(random.nextInt(100)));
                    if (random.nextBoolean()) {
                        script.restartOwner();
                    }
                }
                case 7 -> verifyTable();
                default -> writeRandomRows(random, hasVersions);
            }
        }
        verifyTable();
        script.verifyRows();
    }

    /** Holds the repeats of a write too. */
    private void holdManifestWrites() {
        heldWriteCount = 0;
        script.cluster.bucket.setFaultScript(request -> {
            if (request.operation() != SimulatedBucket.Operation.PUT
                    || !request.key().endsWith("/manifest")) {
                return SimulatedBucket.Fault.NONE;
            }
            heldWriteCount++;
            return SimulatedBucket.Fault.HOLD;
        });
    }

    private void releaseManifestWrites() {
        script.cluster.bucket.setFaultScript(_ -> SimulatedBucket.Fault.NONE);
        script.simulator.advanceTime(Duration.ofMillis(20));
        script.cluster.bucket.releaseHeldRequests();
    }

    private void verifyTable() {
        script.simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        try (ShardSnapshot snapshot = script.owner.host.acquireSnapshot(SHARD)) {
            assertThat(VisibilityVerifier.verifySnapshot(snapshot)).isEqualTo(script.expectedRows.size());
        }
    }

    private void reportQueuedJob() {
        script.simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        script.simulator.advanceTime(STATUS_DELAY);
        script.owner.getStatus().getJobsList().stream()
                .filter(job -> job.getState() == JobStatus.State.QUEUED)
                .findFirst()
                .ifPresent(job -> assertThat(script.beginAttempt(job.getJob().getJobId())
                                .uploadOutputs()
                                .reportResult()
                                .getRejectionCause())
                        .isEmpty());
    }

    private void writeRandomRows(SplittableRandom random, boolean hasVersions) {
        List<Map.Entry<Long, Optional<TestTable.Row>>> changes = random.longs(6, 0, 3 * TestTable.IDS_PER_DAY)
                .mapToObj(id -> Map.entry(
                        id,
                        Optional.of(new TestTable.Row(
                                        random.nextLong(table.countAddedColumns() + 1L) * TestTable.VALUES_PER_WIDTH
                                                + random.nextInt(100),
                                        0))
                                .filter(_ -> hasVersions || random.nextInt(4) > 0)))
                .toList();
        script.simulator.waitForResult(script.commitRows(table.createBatch(changes)));
        for (Map.Entry<Long, Optional<TestTable.Row>> change : changes) {
            TestTable.Row current = script.expectedRows.get(change.getKey());
            if (!hasVersions
                    || current == null
                    || current.value() <= change.getValue().orElseThrow().value()) {
                TestTable.applyChanges(script.expectedRows, List.of(change));
            }
        }
    }

    /** Like {@link #addColumn}, it does not wait for the owner. */
    private void dropDay(int day) {
        OptionalLong droppedDay = day == ALL_DAYS ? OptionalLong.empty() : OptionalLong.of(day);
        script.simulator.waitForResult(script.commitPartitionDrop(droppedDay, script.owner.writer.createRequestId()));
        script.expectedRows.keySet().removeIf(id -> TestTable.isInDay(id, droppedDay));
    }

    private void addColumn() {
        table = table.addColumn();
        TableEditor editor = script.owner.editor;
        script.simulator.waitForResult(editor.commitRequest(
                SHARD, editor.createColumnAddition(SHARD, table, script.owner.writer.createRequestId())));
    }
}
