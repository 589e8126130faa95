package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.shard.ledger.RequestConfiguration;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.shard.ledger.SkippedKeyCache;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.storage.scan.RowMutation;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** UPDATE and DELETE beside other writes of their shard. */
class MutationConflictTest {
    private static final BacklogBound BOUND = new BacklogBound(10_000_000, 1L << 32, 10_000);
    private static final TestTable TABLE = TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY);

    /** UPDATE table SET value = newValue WHERE value = oldValue */
    private record Replacement(long oldValue, long newValue) implements RowMutation {
        @Override
        public ScanRequest getScanRequest() {
            return TABLE.createMutation(_ -> true, Optional::of).getScanRequest();
        }

        @Override
        public long getMaxAssignedBytes() {
            return 0;
        }

        @Override
        public RowBatch computeChanges(RowBatch candidates) {
            return TABLE.createBatch(TestTable.listChanges(candidates).stream()
                    .filter(row -> row.getValue().orElseThrow().value() == oldValue)
                    .map(row -> Map.entry(row.getKey(), Optional.of(new Row(newValue, 0))))
                    .toList());
        }
    }

    @Test
    void concurrentStatementsGiveTheResultOfOneOrder() {
        ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
        script.upsertRows(1, 1);
        script.upsertRows(2, 2);

        // This statement closes the shard, which needs the log. The next two are evaluated while neither can be stored.
        script.simulator.waitForResult(script.owner.host.mutate(SHARD, new Replacement(1, 1), false, null));
        script.cluster.bucket.setFaultScript(
                request -> request.key().contains("/slots/") ? SimulatedBucket.Fault.HOLD : SimulatedBucket.Fault.NONE);
        List<CompletableFuture<RequestOutcome>> statements = Stream.of(new Replacement(1, 2), new Replacement(2, 1))
                .map(mutation -> script.owner.host.mutate(SHARD, mutation, false, null))
                .toList();
        script.simulator.advanceTime(Duration.ofMillis(200));
        script.cluster.bucket.releaseHeldRequests();
        statements.forEach(script.simulator::waitForResult);

        Map<Long, Row> rows = script.queryRows();
        assertThat(rows.get(1L)).isEqualTo(rows.get(2L));
    }

    @Test
    void finishesStatementWhileLargeVersionedBatchesArrive() {
        TestTable table = TABLE.addVersioning(Duration.ofMinutes(10));
        ScriptedCluster script = new ScriptedCluster(BOUND, table);
        script.upsertRows(1, 0);
        byte[] rows = BatchCodec.encode(
                script.createUpserts(1, LongStream.rangeClosed(1, 5000).toArray()));
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        CompletableFuture<RequestOutcome> statement =
                script.owner.host.mutate(SHARD, table.createMutation(id -> id == 0, Optional::of), false, null);

        // More rows arrive during every comparison.
        while (!statement.isDone() && writes.size() < 100) {
            if (writes.stream().filter(write -> !write.isDone()).count() < 4) {
                writes.add(script.owner.writer.writeRows(SHARD, rows, null));
            }
            script.simulator.advanceTime(Duration.ofMillis(1));
        }

        assertThat(statement).isCompletedWithValue(new RequestOutcome(1));
    }

    @Test
    void countsEachSkippedRowOnceAcrossPartsAndTakeovers() {
        ScriptedCluster script =
                new ScriptedCluster(BOUND, TABLE, new RequestConfiguration(Duration.ofDays(1), 2048, 1024, 4096, 500));
        script.upsertRows(1, LongStream.range(0, 60).filter(id -> id % 3 != 0).toArray());
        script.upsertRows(2, LongStream.range(0, 60).filter(id -> id % 3 == 0).toArray());
        RowMutation mutation = TABLE.createMutation(_ -> true, row -> {
            if (row.value() == 2) {
                throw new RowMutation.StaleRowException();
            }
            return Optional.empty();
        });
        List<RequestOutcome> outcomes = new ArrayList<>();
        while (outcomes.isEmpty() || !outcomes.getLast().isComplete()) {
            outcomes.add(script.simulator.waitForResult(
                    script.owner.host.mutate(SHARD, mutation, true, createRequestId("p", 1))));
        }
        script.requestCompaction(false);
        script.restartOwner();
        RequestOutcome repeated = script.simulator.waitForResult(
                script.owner.host.mutate(SHARD, mutation, true, createRequestId("p", 1)));

        assertThat(outcomes)
                .hasSizeGreaterThan(2)
                .flatMap(RequestOutcome::skippedKeys)
                .hasSize(20)
                .doesNotHaveDuplicates();
        assertThat(List.of(outcomes.getLast(), repeated))
                .allMatch(outcome -> outcome.changedRowCount() == 40 && outcome.skippedRowCount() == 20);
    }

    @Test
    void returnsSkippedKeysOfStatementThatAddedColumnInterrupts() {
        ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
        script.upsertRows(1, 1);
        script.simulator.waitForResult(script.owner.host.mutate(SHARD, new Replacement(1, 1), false, null));
        script.cluster.bucket.setFaultScript(
                request -> request.key().contains("/slots/") ? SimulatedBucket.Fault.HOLD : SimulatedBucket.Fault.NONE);
        CompletableFuture<RequestOutcome> statement = skipRow(script, TABLE, 1);
        script.simulator.advanceTime(Duration.ofMillis(200));
        TestTable extendedTable = TABLE.addColumn();

        CompletableFuture<Void> extension = script.owner.host.extendSchema(SHARD, extendedTable.schema());
        script.waitUntil(statement::isCompletedExceptionally);
        script.cluster.bucket.releaseHeldRequests();
        script.simulator.waitForResult(extension);
        RequestOutcome repeated = script.simulator.waitForResult(skipRow(script, extendedTable, 1));

        assertThat(repeated.skippedRowCount()).isOne();
        assertThat(repeated.skippedKeys()).hasSize(1);
    }

    @Test
    @ExpectedFailure("A claim restores skipped keys only from log entries that it replays")
    void returnsSkippedKeysAfterTwoAddedColumns() {
        ScriptedCluster script = createClusterWithSkippedRow();
        TestTable table = TABLE;
        for (int columnCount = 0; columnCount < 2; columnCount++) {
            table = table.addColumn();
            script.simulator.waitForResult(script.owner.host.extendSchema(SHARD, table.schema()));
        }

        assertThat(script.simulator.waitForResult(skipRow(script, table, 1)).skippedKeys())
                .hasSize(1);
    }

    @Test
    @ExpectedFailure("Skipped keys are only in the memory of the node that skipped them")
    void returnsSkippedKeysOnNewOwner() {
        ScriptedCluster script = createClusterWithSkippedRow();
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("successor");

        assertThat(script.simulator.waitForResult(skipRow(script, TABLE, 1)).skippedKeys())
                .hasSize(1);
    }

    private static ScriptedCluster createClusterWithSkippedRow() {
        ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
        script.upsertRows(1, 1);
        RequestOutcome outcome = script.simulator.waitForResult(skipRow(script, TABLE, 1));
        // A failed assertion would count as the expected failure.
        Preconditions.checkState(outcome.skippedKeys().size() == 1, "Expected one skipped key: outcome=%s", outcome);
        return script;
    }

    @Test
    void returnsNoSkippedKeyOfEntryThatWasNeverLogged() {
        ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
        Manifest manifest = script.getManifest();
        Manifest laterManifest =
                manifest.toBuilder().setEpoch(manifest.getEpoch() + 2).build();
        ProducerState request = ProducerState.newBuilder()
                .setRequestHash(1)
                .setSkippedRowCount(1)
                .build();
        SkippedKeyCache cache = new SkippedKeyCache();
        cache.addKeys(manifest, 1, request, List.of(ByteString.copyFromUtf8("key")));

        // Another owner has logged the request with the same counts.
        cache.restoreKeys(
                laterManifest,
                LogEntry.newBuilder().setAttachment(2).setProducer(request).build());

        assertThat(cache.getKeys(laterManifest, request)).isEmpty();
    }

    private static CompletableFuture<RequestOutcome> skipRow(ScriptedCluster script, TestTable table, long skippedId) {
        RowMutation mutation = table.createMutation(id -> id == skippedId, _ -> {
            throw new RowMutation.StaleRowException();
        });
        return script.owner.host.mutate(SHARD, mutation, true, createRequestId("p", 1));
    }

    @Test
    void checkPassesStatementThatIsInvalidForRowsOfItsAppliedPart() {
        ScriptedCluster script =
                new ScriptedCluster(BOUND, TABLE, new RequestConfiguration(Duration.ofDays(1), 2048, 1024, 4096, 500));
        script.upsertRows(1, LongStream.range(0, 60).filter(id -> id % 3 != 0).toArray());
        script.upsertRows(1, LongStream.range(0, 60).filter(id -> id % 3 == 0).toArray());
        RowMutation mutation = TABLE.createMutation(_ -> true, row -> {
            if (row.value() > 1) {
                throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "The value overflows");
            }
            return Optional.of(row.incrementValue());
        });
        RequestOutcome firstPart = script.simulator.waitForResult(
                script.owner.host.mutate(SHARD, mutation, false, createRequestId("p", 1)));
        assertThat(firstPart.isComplete()).isFalse();

        CompletableFuture<Void> repeat = script.owner.host.checkMutation(SHARD, mutation, createRequestId("p", 1));
        CompletableFuture<Void> other = script.owner.host.checkMutation(SHARD, mutation, createRequestId("p", 2));
        script.simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(repeat).isCompleted();
        assertThat(other).isCompletedExceptionally();
    }

    @Test
    void reportsNoOutcomeWhileStatementIsEvaluated() {
        ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
        script.upsertRows(1, 1);
        script.simulator.waitForResult(script.owner.host.mutate(SHARD, new Replacement(1, 1), false, null));
        script.cluster.bucket.setFaultScript(
                request -> request.key().contains("/slots/") ? SimulatedBucket.Fault.HOLD : SimulatedBucket.Fault.NONE);
        // The second statement conflicts with the first, which cannot be stored, and so waits outside the ledger.
        var _ = script.owner.host.mutate(SHARD, new Replacement(1, 2), false, null);
        script.simulator.advanceTime(Duration.ofMillis(20));
        CompletableFuture<RequestOutcome> statement = script.owner.host.mutate(
                SHARD, TABLE.createMutation(_ -> true, Optional::of), false, createRequestId("p", 1));
        script.simulator.advanceTime(Duration.ofMillis(50));
        CompletableFuture<Optional<RequestOutcome>> outcome =
                script.owner.host.findOutcome(SHARD, createRequestId("p", 1));
        script.simulator.advanceTime(Duration.ofMillis(50));
        script.cluster.bucket.releaseHeldRequests();
        script.simulator.waitForResult(statement);

        assertThat(outcome).isCompletedExceptionally();
        assertThat(script.simulator.waitForResult(script.owner.host.findOutcome(SHARD, createRequestId("p", 1))))
                .contains(new RequestOutcome(1));
    }

    @Test
    void timeoutEndsCheckButNotApplication() {
        ScriptedCluster script = new ScriptedCluster(BOUND, TABLE);
        script.upsertRows(1, 1);
        Replacement replacement = new Replacement(1, 2);
        RowMutation slowMutation = new RowMutation() {
            private boolean hasTimeout = true;

            @Override
            public void restartTimeout() {
                hasTimeout = true;
            }

            @Override
            public void removeTimeout() {
                hasTimeout = false;
            }

            @Override
            public ScanRequest getScanRequest() {
                return replacement.getScanRequest();
            }

            @Override
            public long getMaxAssignedBytes() {
                return 0;
            }

            @Override
            public RowBatch computeChanges(RowBatch candidates) {
                if (hasTimeout) {
                    throw new MergepoolException(ErrorCode.QUERY_LIMIT_EXCEEDED, "The timeout has passed");
                }
                return replacement.computeChanges(candidates);
            }
        };

        CompletableFuture<RequestOutcome> application = script.owner.host.mutate(SHARD, slowMutation, true, null);
        script.waitUntil(application::isDone);
        CompletableFuture<Void> check = script.owner.host.checkMutation(SHARD, slowMutation, null);
        script.waitUntil(check::isDone);

        assertThat(application).isCompletedWithValue(new RequestOutcome(1));
        assertThat(check).isCompletedExceptionally();
    }
}
