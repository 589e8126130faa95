package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.shard.compaction.JobConfiguration;
import io.mergepool.shard.compaction.MergePolicyConfiguration;
import io.mergepool.shard.compaction.ShardCompaction;
import io.mergepool.shard.ledger.RequestConfiguration;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.InvariantViolation.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One seed: a random cluster under random load and faults, then the checks of progress and of leaks. */
final class RandomScenario {
    private enum Workload {
        /** Several {@link SimulatedClient}s for each shard. */
        SHARDS,
        /** One {@link StatementClient}. */
        STATEMENTS,
        /** A {@link TenantClient} for each tenant. */
        TENANTS
    }

    private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(40);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    /** Longer than the clients write. */
    private static final Duration UNREACHED_TOMBSTONE_RETENTION = Duration.ofSeconds(100);

    private static final long SMALL_BACKLOG_BYTES = 4000;
    private static final long FIRST_TABLE_ID = 7;
    private static final long MAX_QUERY_MILLIS = 25_000;
    private static final long MAX_RESTART_MILLIS = 10_000;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final List<ReferenceShard> references = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Placement placement;
    private final Workload workload;
    /** Positions and catalogs belong to one stream, so such a seed has neither statements nor table edits. */
    private final boolean changesStreams;

    /** True for negative seeds. */
    private final boolean hasFrequentBulkCommits;

    private final LogChecker logChecker;
    private boolean isRecovering;

    RandomScenario(long seed) {
        simulator = new Simulator(seed);
        TestTable table = TestTable.createTable(simulator.drawElement(List.of(TestTable.Layout.values())));
        hasFrequentBulkCommits = seed < 0;
        workload = seed % 3 == 2
                ? Workload.TENANTS
                : seed % 6 == 1 || hasFrequentBulkCommits ? Workload.STATEMENTS : Workload.SHARDS;
        changesStreams = workload == Workload.SHARDS && simulator.drawBoolean(0.25);
        if (workload == Workload.STATEMENTS && simulator.drawBoolean(hasFrequentBulkCommits ? 0.5 : 0.25)) {
            table = table.addVersioning(UNREACHED_TOMBSTONE_RETENTION);
        }
        if (workload == Workload.SHARDS && simulator.drawBoolean(0.25)) {
            table = table.addVersioning(Duration.ofSeconds(simulator.drawElement(List.of(1, 5))));
        }
        boolean hasSmallNode = workload == Workload.STATEMENTS && simulator.drawBoolean(0.3);
        Predicate<String> isSmallNode = name -> hasSmallNode && name.equals("node1");
        cluster = new SimulatedCluster(simulator, table, drawConfiguration(simulator, isSmallNode));
        cluster.mayUnloadShards = isSmallNode;
        logChecker = new LogChecker(simulator);
        cluster.bucket.addListener(logChecker);
        cluster.bucket.addListener(new SequenceChecker(simulator));
        placement = new Placement(cluster, references);
    }

    /**
     * Lease and attempt timing are the production defaults. Sizes are tiny, so that every policy rule applies.
     *
     * @param isSmallNode whether the node of a name has too little memory for the backlog of another node, and so leaves shards unloaded
     */
    private static Function<String, ShardHostConfiguration> drawConfiguration(
            Simulator simulator, Predicate<String> isSmallNode) {
        BacklogBound bound = new BacklogBound(
                simulator.drawElement(List.of(60L, 200L, 2000L)), 1 << 20, simulator.drawElement(List.of(12L, 1000L)));
        LogConfiguration log = new LogConfiguration(
                simulator.drawMillis(0, 10),
                simulator.drawElement(List.of(5, 100)),
                simulator.random.nextInt(1, 6),
                LogConfiguration.DEFAULT.leaderTimeout().multipliedBy(simulator.drawElement(List.of(1, 3))),
                20,
                1 << 20,
                simulator.drawMillis(500, 15_000),
                simulator.drawElement(List.of(32L << 10, 256L << 10, Long.MAX_VALUE)),
                new LogConfiguration.Assembly(simulator.drawElement(List.of(1L, 1L, 2000L, Long.MAX_VALUE)), 1, 1));
        JobConfiguration defaults = JobConfiguration.DEFAULT;
        JobConfiguration jobs = new JobConfiguration(
                defaults.attemptLease(),
                defaults.pinMargin(),
                Duration.ofSeconds(10),
                defaults.initialBackoff(),
                3,
                Duration.ofSeconds(15));
        long targetFileBytes = simulator.drawElement(List.of(2000L, 8000L, 1L << 20));
        int tierRunCount = simulator.random.nextInt(2, 5);
        MergePolicyConfiguration policy = new MergePolicyConfiguration(
                tierRunCount,
                tierRunCount + 2,
                simulator.drawElement(List.of(0.3, 3.0)),
                targetFileBytes * simulator.random.nextInt(1, 4),
                targetFileBytes,
                simulator.drawMillis(0, 5000),
                Duration.ofSeconds(8));
        RequestConfiguration requests = new RequestConfiguration(
                Duration.ofDays(365), simulator.random.nextInt(2, 40), simulator.random.nextInt(1, 6), 4);
        return name -> new ShardHostConfiguration(
                SimulatedCluster.GROUP_NAME,
                name,
                name,
                StoreLocation.getDefaultInstance(),
                isSmallNode.test(name)
                        ? new BacklogBound(bound.maxRowCount(), SMALL_BACKLOG_BYTES, bound.maxFileCount())
                        : bound,
                ShardHostConfiguration.DEFAULT_LEASE,
                log,
                jobs,
                policy,
                requests,
                Duration.ofMillis(400),
                SWEEP_INTERVAL);
    }

    /** Returns the finished simulator, or throws the first violation. */
    Simulator runScenario() {
        SimulatedNode firstNode = cluster.startNode("node0");
        simulator.waitUntil(firstNode::isRunning, RECOVERY_TIMEOUT, () -> "the first node starts");
        switch (workload) {
            case SHARDS -> createShardClients(firstNode);
            case STATEMENTS -> createStatementClient(firstNode);
            case TENANTS -> createTenantClients(firstNode);
        }
        simulator.waitForResult(firstNode.host.stop());
        simulator.addInvariantCheck(this::checkAnswers);
        simulator.addInvariantCheck(cluster.bucketChecker::checkLeases);
        IntStream.range(0, simulator.random.nextInt(2, 4)).forEach(index -> superviseNode("node" + index));
        IntStream.range(0, simulator.random.nextInt(1, 4)).forEach(index -> superviseExecutor("executor" + index));
        superviseProcess(() -> {
            cluster.startScheduler();
            return cluster.getSchedulerProcess();
        });
        // Statements overlap only while all their shards are served.
        double kindProbability =
                workload == Workload.STATEMENTS ? simulator.drawElement(List.of(0.05, 0.15, 0.5)) : 0.5;
        FaultInjector faults = new FaultInjector(
                cluster, placement, changesStreams, /* refusesFlushes= */ hasFrequentBulkCommits, kindProbability);
        faults.start();
        clients.forEach(Client::scheduleRequest);
        scheduleLongQuery();
        if (workload == Workload.SHARDS && references.size() > 1 && simulator.drawBoolean(0.2)) {
            simulator.loop.schedule(
                    simulator.drawMillis(0, FAULT_PHASE_DURATION.toMillis()), references.getLast()::beginDrop);
        }
        simulator.advanceTime(FAULT_PHASE_DURATION);

        isRecovering = true;
        faults.stop();
        clients.forEach(Client::stopWriting);
        simulator.waitUntil(() -> clients.stream().noneMatch(Client::isBusy), RECOVERY_TIMEOUT, this::describeNodes);
        // Delayed requests, pauses and restarts of the fault phase end within this time.
        simulator.advanceTime(Duration.ofMillis(MAX_QUERY_MILLIS));
        if (workload == Workload.STATEMENTS && cluster.table.schema().versioning() != null) {
            simulator.advanceTime(UNREACHED_TOMBSTONE_RETENTION);
        }
        pollUntil(
                () -> references.stream()
                                .filter(shard -> !requestFullCompaction(shard))
                                .count()
                        == 0,
                Invariant.PROGRESS,
                this::describeNodes);
        references.stream().filter(shard -> !shard.isDropped()).forEach(this::checkMergedShard);
        clients.forEach(Client::checkFinalState);
        pollUntil(
                () -> cluster.bucketChecker.listGarbage().isEmpty(),
                Invariant.NO_LEAKED_OBJECT,
                () -> cluster.bucketChecker.listGarbage().toString());
        checkEmptyBacklog();
        return simulator;
    }

    private ReferenceShard createShard(
            SimulatedNode node, String tenantName, long tableId, int shardIndex, int writerCount) {
        ShardId id = ShardId.newBuilder()
                .setTableId(tableId)
                .setShardIndex(shardIndex)
                .build();
        ReferenceShard reference = new ReferenceShard(simulator, id, writerCount);
        references.add(reference);
        simulator.waitForResult(node.host.createShard(id, tenantName, "table", cluster.table.schema()));
        placement.assignShard(id, "node" + simulator.random.nextInt(2));
        return reference;
    }

    private void createShardClients(SimulatedNode node) {
        int shardCount = simulator.random.nextInt(1, 4);
        long maxIdleMillis = simulator.drawElement(List.of(2000L, 5000L));
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            ReferenceShard reference = createShard(
                    node, "tenant" + shardIndex % 2, FIRST_TABLE_ID + shardIndex, 0, simulator.random.nextInt(1, 4));
            simulator.waitForResult(node.acquireShard(reference.id));
            if (!changesStreams) {
                simulator.waitForResult(node.editor.createTable(reference.id, 1));
            }
            RowBatch counterRow = cluster.table.createBatch(
                    List.of(Map.entry(ReferenceShard.COUNTER_ID, Optional.of(new TestTable.Row(0, 0)))));
            simulator.waitForResult(node.writer.writeRows(reference.id, BatchCodec.encode(counterRow), null));
            for (int writerIndex = 0; writerIndex < reference.getWriterCount(); writerIndex++) {
                clients.add(new SimulatedClient(cluster, reference, writerIndex, maxIdleMillis, !changesStreams));
            }
        }
    }

    /** Some shards begin in no stream or in another one, so that their table's edits may precede their joining. */
    private void createStatementClient(SimulatedNode node) {
        List<ShardId> shards = new ArrayList<>();
        for (long tableId = FIRST_TABLE_ID; tableId < FIRST_TABLE_ID + 2; tableId++) {
            int shardCount = simulator.random.nextInt(1, 3);
            for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
                shards.add(createShard(node, "tenant0", tableId, shardIndex, 0).id);
                if (simulator.drawBoolean(0.8)) {
                    simulator.waitForResult(
                            node.host.acquireShard(shards.getLast(), simulator.drawBoolean(0.1) ? 1 : 0));
                }
            }
            simulator.waitForResult(node.editor.createTable(shards.getLast(), shardCount));
        }
        clients.add(new StatementClient(cluster, logChecker, shards, hasFrequentBulkCommits));
    }

    /** Some shards begin outside their tenant's home stream, as after an upgrade from format version 3. */
    private void createTenantClients(SimulatedNode node) {
        Map<ShardId, Integer> homeStreams = new HashMap<>();
        int tenantCount = simulator.random.nextInt(1, 3);
        for (int tenantIndex = 0; tenantIndex < tenantCount; tenantIndex++) {
            String tenantName = "tenant" + tenantIndex;
            int homeStream = simulator.random.nextInt(tenantIndex + 1);
            List<ShardId> shards = new ArrayList<>();
            int shardCount = simulator.random.nextInt(2, 5);
            for (int index = 0; index < shardCount; index++) {
                ShardId shard =
                        createShard(node, tenantName, FIRST_TABLE_ID + 2L * tenantIndex + index % 2, index / 2, 0).id;
                shards.add(shard);
                homeStreams.put(shard, homeStream);
                simulator.waitForResult(
                        node.host.acquireShard(shard, simulator.drawBoolean(0.1) ? 1 - homeStream : homeStream));
            }
            clients.add(new TenantClient(cluster, tenantName, shards));
        }
        IntStream.range(0, simulator.random.nextInt(3))
                .forEach(index -> clients.add(new CatalogClient(cluster, "catalog" + index)));
        cluster.homeStreams = shard -> requireNonNull(homeStreams.get(shard));
    }

    private void superviseProcess(Supplier<SimulatedProcess> starter) {
        var _ = starter.get()
                .getExit()
                .thenRun(() -> simulator.loop.schedule(
                        simulator.drawMillis(0, MAX_RESTART_MILLIS), () -> superviseProcess(starter)));
    }

    private void superviseNode(String name) {
        superviseProcess(() -> {
            SimulatedNode node = cluster.startNode(name);
            placement.startReconciling(node);
            return node.process;
        });
    }

    private void superviseExecutor(String name) {
        superviseProcess(() -> cluster.startExecutor(name, simulator.random.nextInt(1, 3)).process);
    }

    /** Runs after every event. An answer can only become wrong if the node or the reference has changed. */
    private void checkAnswers() {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.takeChange()) {
                references.forEach(reference -> {
                    checkAnswer(node, reference);
                    node.checkBitmaps(reference.id);
                });
            }
        }
        for (ReferenceShard reference : references) {
            if (reference.takeChange()) {
                cluster.getNodes().forEach(node -> checkAnswer(node, reference));
            }
        }
    }

    private void checkAnswer(SimulatedNode node, ReferenceShard reference) {
        if (workload != Workload.SHARDS) {
            return;
        }
        node.findSnapshot(reference.id).ifPresent(snapshot -> {
            simulator.recordEvent("answer checked", "");
            reference.checkAnswer(node.host.getNodeId(), TestTable.readRows(simulator, snapshot));
        });
    }

    private void scheduleLongQuery() {
        simulator.loop.schedule(simulator.drawMillis(0, 3000), () -> {
            if (!isRecovering) {
                ShardId shard = placement.drawShard();
                cluster.findClaimants(shard).forEach(node -> startLongQuery(node, shard));
                scheduleLongQuery();
            }
        });
    }

    private void startLongQuery(SimulatedNode node, ShardId shard) {
        node.findSnapshot(shard).ifPresent(snapshot -> {
            Map<Long, TestTable.Row> expected = TestTable.readRows(simulator, node.host.acquireSnapshot(shard));
            node.process.schedule(simulator.drawMillis(0, simulator.drawBoolean(0.3) ? MAX_QUERY_MILLIS : 3000), () -> {
                if (!node.isProtected()) {
                    snapshot.close();
                    return;
                }
                Map<Long, TestTable.Row> rows = TestTable.readRows(simulator, snapshot);
                simulator.recordEvent("long query", "");
                simulator.checkInvariant(
                        rows.equals(expected),
                        Invariant.STABLE_SNAPSHOT,
                        () -> Maps.difference(expected, rows).toString());
            });
        });
    }

    private void pollUntil(BooleanSupplier condition, Invariant invariant, Supplier<String> detail) {
        for (Duration elapsed = Duration.ZERO; !condition.getAsBoolean(); elapsed = elapsed.plus(POLL_INTERVAL)) {
            simulator.checkInvariant(elapsed.compareTo(RECOVERY_TIMEOUT) < 0, invariant, detail);
            simulator.advanceTime(POLL_INTERVAL);
        }
    }

    /** Returns whether the shard is dropped or fully merged. */
    private boolean requestFullCompaction(ReferenceShard shard) {
        if (!shard.isDropRequested() && retainsTombstones(shard.id)) {
            return false;
        }
        // The owner acts on the stored manifest only once it has the response to its swap.
        simulator.advanceTime(POLL_INTERVAL);
        List<SimulatedNode> owners = cluster.findClaimants(shard.id);
        if (shard.isDropRequested() || owners.size() != 1) {
            return shard.isDropped();
        }
        CompletableFuture<ShardCompaction> progress =
                owners.getFirst().host.requestCompaction(shard.id, true, OptionalLong.empty());
        return simulator.runUntil(progress::isDone, POLL_INTERVAL)
                && !progress.isCompletedExceptionally()
                && progress.resultNow().isComplete()
                && !retainsTombstones(shard.id);
    }

    private boolean retainsTombstones(ShardId shard) {
        Manifest manifest = cluster.bucketChecker.getManifest(shard);
        return manifest.getSequenceExpiriesCount() > 0 || manifest.getTombstoneHoldSequence() > 0 || manifest.hasBulk();
    }

    private void checkMergedShard(ReferenceShard reference) {
        // A node that learns of a restarted member late may have moved the shard since its merge.
        pollUntil(() -> cluster.findClaimants(reference.id).size() == 1, Invariant.PROGRESS, this::describeNodes);
        SimulatedNode owner = cluster.findClaimants(reference.id).getFirst();
        Map<Long, TestTable.Row> rows = TestTable.readRows(simulator, owner.host.acquireSnapshot(reference.id));
        if (workload == Workload.SHARDS) {
            reference.checkAnswer(owner.host.getNodeId(), rows);
        }
        List<FileMetadata> files =
                cluster.bucketChecker.getManifest(reference.id).getFilesList();
        boolean isPartitioned = cluster.table.schema().partitionColumnIndex().isPresent();
        simulator.checkInvariant(
                files.stream().mapToLong(FileMetadata::getRowCount).sum() == rows.size()
                        && files.stream()
                                .allMatch(file -> file.getKind() == FileKind.BASE
                                        && (file.getIsSinglePartition() || !isPartitioned)),
                Invariant.PROGRESS,
                () -> "a fully merged shard of %d rows has the files %s".formatted(rows.size(), files));
    }

    private void checkEmptyBacklog() {
        pollUntil(
                () -> cluster.getNodes().stream()
                        .map(SimulatedNode::getStatus)
                        .allMatch(status -> status.getBacklogRowCount() == 0
                                && status.getBacklogBytes() == 0
                                && status.getBacklogFileCount() == 0
                                && status.getJobsCount() == 0),
                Invariant.BACKLOG_MATCHES_MANIFESTS,
                this::describeNodes);
    }

    private String describeNodes() {
        return cluster.getNodes().stream()
                .map(node -> node.host.getNodeId() + " " + node.getStatus())
                .toList()
                .toString();
    }
}
