package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.shard.compaction.JobConfiguration;
import io.mergepool.shard.compaction.MergePolicyConfiguration;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.ledger.RequestConfiguration;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.store.StoredMessages;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A cluster with one shard and no pool, for tests that play the executor and the placement step by step. */
final class ScriptedCluster {
    static final Duration TIMEOUT = Duration.ofMinutes(1);
    static final ShardId SHARD = ShardId.newBuilder().setTableId(1).build();
    /** Long enough for every lease, pin and sweep of {@link #createConfiguration} to run out. */
    static final Duration COLLECTION_DURATION = Duration.ofSeconds(40);

    /** An attempt that has read its inputs and uploaded nothing yet. */
    final class Attempt {
        final SimulatedNode owner;
        final AttemptGrant grant;
        final List<MergeStep> steps;

        Attempt(SimulatedNode owner, String jobId) {
            this.owner = owner;
            grant = simulator.waitForResult(owner.jobOwner.beginAttempt(BeginAttemptRequest.newBuilder()
                    .setJobId(jobId)
                    .setExecutorName("scripted")
                    .build()));
            steps = MergeStep.computeSteps(cluster.bucket, grant);
        }

        String getJobId() {
            return grant.getToken().getJobId();
        }

        Checkpoint getResult() {
            return steps.getLast().checkpoint();
        }

        List<String> getInputNames() {
            return listNames(grant.getSpecification().getInputsList());
        }

        List<String> getOutputNames() {
            return listNames(getResult().getOutputsList());
        }

        Attempt uploadOutputs() {
            steps.forEach(step ->
                    step.files().forEach(file -> putObject(file.metadata().getName(), file.data())));
            return this;
        }

        void renewLease(long progressCounter, Checkpoint checkpoint) {
            simulator.waitForResult(owner.jobOwner.renewAttempt(RenewAttemptRequest.newBuilder()
                    .setToken(grant.getToken())
                    .setProgressCounter(progressCounter)
                    .setCheckpoint(checkpoint)
                    .build()));
        }

        void workFor(Duration duration) {
            for (long second = 0; second < duration.toSeconds(); second++) {
                simulator.advanceTime(Duration.ofSeconds(1));
                renewLease(simulator.loop.getNanoTime(), grant.getCheckpoint());
            }
        }

        CompletableFuture<ReportAttemptResponse> sendReport(
                ReportAttemptRequest.Outcome outcome, Checkpoint checkpoint) {
            return owner.jobOwner.reportAttempt(ReportAttemptRequest.newBuilder()
                    .setToken(grant.getToken())
                    .setOutcome(outcome)
                    .setCheckpoint(checkpoint)
                    .setFailureCause(outcome == ReportAttemptRequest.Outcome.FAILED ? "scripted failure" : "")
                    .build());
        }

        ReportAttemptResponse reportResult() {
            return simulator.waitForResult(sendReport(ReportAttemptRequest.Outcome.COMPLETED, getResult()));
        }

        void reportOutcome(ReportAttemptRequest.Outcome outcome) {
            assertThat(simulator
                            .waitForResult(sendReport(outcome, grant.getCheckpoint()))
                            .getIsAccepted())
                    .isTrue();
        }

        void installResult() {
            uploadOutputs();
            assertThat(reportResult().getRejectionCause()).isEmpty();
            waitForInstall();
        }

        void waitForInstall() {
            waitUntil(() -> owner.getStatus().getJobsList().stream()
                            .noneMatch(job -> job.getJob().getJobId().equals(getJobId()))
                    && Collections.disjoint(getLiveNames(), getInputNames()));
        }
    }

    final Simulator simulator = new Simulator(1);
    final SimulatedCluster cluster;
    /** The copy that never compacts. */
    final Map<Long, TestTable.Row> expectedRows = new TreeMap<>();

    SimulatedNode owner;

    /** The {@code LogConfiguration.maxCapacityBytes} of the nodes that start from now on. */
    long leaderCapacityBytes = Long.MAX_VALUE;

    /** The {@code LogConfiguration.assembly} of the nodes that start from now on. */
    LogConfiguration.Assembly assembly = LogConfiguration.Assembly.DEFAULT;

    private boolean hasTable;

    ScriptedCluster() {
        this(new BacklogBound(1_000_000, 1L << 30, 10_000));
    }

    ScriptedCluster(BacklogBound bound) {
        this(bound, TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY));
    }

    ScriptedCluster(BacklogBound bound, TestTable table) {
        this(bound, table, RequestConfiguration.DEFAULT);
    }

    ScriptedCluster(BacklogBound bound, TestTable table, RequestConfiguration requests) {
        this(bound, table, requests, _ -> {});
    }

    /** @param setup runs before the first node starts */
    ScriptedCluster(
            BacklogBound bound, TestTable table, RequestConfiguration requests, Consumer<SimulatedCluster> setup) {
        cluster = new SimulatedCluster(
                simulator, table, name -> createConfiguration(name, bound, requests, leaderCapacityBytes, assembly));
        setup.accept(cluster);
        owner = startNode("first");
        createShard(SHARD, "tenant");
    }

    /** Production timing, except that rows are flushed and their deltas submitted within seconds. */
    static ShardHostConfiguration createConfiguration(String name, BacklogBound bound) {
        return createConfiguration(
                name, bound, RequestConfiguration.DEFAULT, Long.MAX_VALUE, LogConfiguration.Assembly.DEFAULT);
    }

    private static ShardHostConfiguration createConfiguration(
            String name,
            BacklogBound bound,
            RequestConfiguration requests,
            long leaderCapacityBytes,
            LogConfiguration.Assembly assembly) {
        return new ShardHostConfiguration(
                SimulatedCluster.GROUP_NAME,
                name,
                name,
                StoreLocation.getDefaultInstance(),
                bound,
                ShardHostConfiguration.DEFAULT_LEASE,
                new LogConfiguration(
                        Duration.ofMillis(5),
                        1000,
                        4,
                        LogConfiguration.DEFAULT.leaderTimeout(),
                        1000,
                        1L << 30,
                        Duration.ofSeconds(3),
                        leaderCapacityBytes,
                        assembly),
                JobConfiguration.DEFAULT,
                new MergePolicyConfiguration(6, 12, 100, 1L << 30, 1L << 20, Duration.ZERO, Duration.ofDays(1)),
                requests,
                Duration.ofMillis(250),
                Duration.ofSeconds(10));
    }

    static List<String> listNames(List<FileMetadata> files) {
        return files.stream().map(FileMetadata::getName).toList();
    }

    static RequestId createRequestId(String producerId, long batchNumber) {
        return RequestId.newBuilder()
                .setProducerId(producerId)
                .setBatchNumber(batchNumber)
                .build();
    }

    void createShard(ShardId shard, String tenantName) {
        simulator.waitForResult(owner.host.createShard(shard, tenantName, "table", cluster.table.schema()));
        simulator.waitForResult(owner.acquireShard(shard));
    }

    SimulatedNode startNode(String name) {
        SimulatedNode node = cluster.startNode(name);
        waitUntil(node::isRunning);
        return node;
    }

    void waitUntil(BooleanSupplier condition) {
        simulator.waitUntil(condition, TIMEOUT, () -> "a scripted condition, with " + owner.getStatus());
    }

    /** Gives the shard to a new node, after the owner has released it or has been killed or paused. */
    void acquireOnNewNode(String name) {
        SimulatedNode node = startNode(name);
        String ownerId = getManifest().getOwnerId();
        waitUntil(() -> ownerId.isEmpty() || cluster.bucketChecker.isRevoked(ownerId));
        simulator.waitForResult(node.acquireShard(SHARD));
        owner = node;
    }

    /** Acts as a third node, which tells nobody. */
    void revokeLease(String nodeId) {
        String leaseKey = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + nodeId;
        byte[] body =
                cluster.bucket.getContents().get(leaseKey).join().orElseThrow().body();
        LeaseRecord lease = StoredMessages.decodeMessage(leaseKey, body, LeaseRecord.parser());
        putObject(
                leaseKey,
                StoredMessages.encodeMessage(
                        leaseKey,
                        lease.toBuilder()
                                .setVersion(lease.getVersion() + 1)
                                .setIsRevoked(true)
                                .build()));
    }

    void restartOwner() {
        owner.process.kill();
        acquireOnNewNode(owner.process.getName());
    }

    RowBatch createUpserts(long value, long... ids) {
        return cluster.table.createBatch(LongStream.of(ids)
                .mapToObj(id -> Map.entry(id, Optional.of(new TestTable.Row(value, 0))))
                .toList());
    }

    void upsertRows(long value, long... ids) {
        writeRows(createUpserts(value, ids), null);
    }

    void deleteRows(long... ids) {
        writeRows(
                cluster.table.createBatch(LongStream.of(ids)
                        .mapToObj(id -> Map.entry(id, Optional.<TestTable.Row>empty()))
                        .toList()),
                null);
    }

    void writeRows(RowBatch rows, RequestId requestId) {
        simulator.waitForResult(owner.writer.writeRows(SHARD, BatchCodec.encode(rows), requestId));
        TestTable.applyChanges(expectedRows, TestTable.listChanges(rows));
    }

    /** Completes when the stream's leader has acknowledged {@code rows}, which the owner may not have applied yet. */
    CompletableFuture<Void> commitRows(RowBatch rows) {
        return owner.writer
                .commitRows(Map.of(SHARD, BatchCodec.encode(rows)), null)
                .thenRun(() -> {});
    }

    /** Runs an UPDATE or DELETE that replaces each row whose id matches with the result of {@code change}. Completes when the owner has applied it. */
    CompletableFuture<CommitOutcome> changeRows(
            ShardId shard, Predicate<Long> idFilter, Function<TestTable.Row, Optional<TestTable.Row>> change) {
        return new SimulatedStatement(
                        cluster,
                        owner,
                        List.of(shard),
                        false,
                        snapshot -> Map.of(shard, cluster.table.changeRows(snapshot.get(shard), idFilter, change)))
                .executeStatement(Duration.ZERO)
                .thenCompose(outcome ->
                        owner.host.awaitAcknowledgedWrites(List.of(shard)).thenApply(_ -> outcome));
    }

    /** Adds {@code requestIds} to the ledger in the manifest of SHARD, as a release before format version 4 did. */
    void storeLegacyRequests(List<RequestId> requestIds) {
        simulator.waitForResult(owner.host.releaseShard(SHARD));
        Manifest manifest = getManifest();
        putObject(
                BucketLayout.getManifestKey(SHARD),
                StoredMessages.encodeMessage(
                        BucketLayout.getManifestKey(SHARD),
                        LedgerStates.setLedger(
                                manifest,
                                LedgerStates.addRequests(
                                        manifest.getLedger(),
                                        requestIds.stream()
                                                .map(LedgerStates::createRequest)
                                                .toList()))));
        simulator.waitForResult(owner.acquireShard(SHARD));
    }

    /** Completes when the drop is logged. {@code day} is empty for a truncation. */
    CompletableFuture<CommitOutcome> commitPartitionDrop(OptionalLong day, RequestId requestId) {
        return owner.editor.commitRequest(SHARD, owner.editor.createPartitionDrop(SHARD, day, requestId));
    }

    /** Adds the table of SHARD, with that shard alone, to the catalog, unless an earlier call has. */
    void createTable() {
        if (!hasTable) {
            simulator.waitForResult(owner.editor.createTable(SHARD, 1));
            hasTable = true;
        }
    }

    /** Returns when the owner has applied the drop. {@code day} is empty for a truncation. */
    void dropPartitions(OptionalLong day) {
        createTable();
        simulator.waitForResult(commitPartitionDrop(day, owner.writer.createRequestId()));
        simulator.waitForResult(owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        expectedRows.keySet().removeIf(id -> TestTable.isInDay(id, day));
    }

    /** Flushes the acknowledged rows and requests their merge. */
    void requestCompaction(boolean isFull) {
        long targetSequence = simulator
                .waitForResult(owner.host.requestCompaction(SHARD, isFull, OptionalLong.empty()))
                .targetSequence();
        waitUntil(() -> getManifest().getFlushedSequence() >= targetSequence);
        simulator.advanceTime(Duration.ofSeconds(1));
    }

    JobStatus waitForJob(JobStatus.State state) {
        simulator.advanceTime(Duration.ofMillis(300));
        Supplier<Optional<JobStatus>> job = () -> owner.getStatus().getJobsList().stream()
                .filter(each -> each.getState() == state)
                .findFirst();
        waitUntil(() -> job.get().isPresent());
        return job.get().orElseThrow();
    }

    Attempt beginAttempt(String jobId) {
        return new Attempt(owner, jobId);
    }

    Attempt beginQueuedJob() {
        return beginAttempt(waitForJob(JobStatus.State.QUEUED).getJob().getJobId());
    }

    Attempt beginDeltaMerge() {
        requestCompaction(false);
        return beginQueuedJob();
    }

    void compactFully() {
        requestCompaction(true);
        while (!simulator
                .waitForResult(owner.host.requestCompaction(SHARD, true, OptionalLong.empty()))
                .isComplete()) {
            beginQueuedJob().installResult();
        }
    }

    Manifest getManifest() {
        return cluster.bucketChecker.getManifest(SHARD);
    }

    List<String> getLiveNames() {
        return listNames(getManifest().getFilesList());
    }

    List<String> listStoredFiles() {
        return cluster.bucket.listKeys(BucketLayout.getFilePrefix(SHARD));
    }

    void putObject(String key, byte[] body) {
        cluster.bucket.getContents().put(key, ByteBuffer.wrap(body)).join();
    }

    /** Applies {@code fault} to the next write of the manifest only. */
    void injectManifestFault(SimulatedBucket.Fault fault) {
        AtomicBoolean isPending = new AtomicBoolean(true);
        cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().endsWith("/manifest")
                        && isPending.getAndSet(false)
                ? fault
                : SimulatedBucket.Fault.NONE);
    }

    Map<Long, TestTable.Row> queryRows() {
        return TestTable.readRows(simulator, owner.host.acquireSnapshot(SHARD));
    }

    /** Compares with the reference now, after a restart that recomputes the bitmaps, and after a full merge. */
    void verifyRows() {
        assertThat(queryRows()).isEqualTo(expectedRows);
        restartOwner();
        assertThat(queryRows()).isEqualTo(expectedRows);
        compactFully();
        assertThat(queryRows()).isEqualTo(expectedRows);
        assertThat(getManifest().getFilesList().stream()
                        .mapToLong(FileMetadata::getRowCount)
                        .sum())
                .isEqualTo(expectedRows.size());
        simulator.advanceTime(COLLECTION_DURATION);
        assertThat(cluster.bucketChecker.listGarbage()).isEmpty();
    }
}
