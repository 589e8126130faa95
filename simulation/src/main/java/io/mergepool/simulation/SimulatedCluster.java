package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.ShardId;
import io.mergepool.scheduler.Scheduler;
import io.mergepool.scheduler.SchedulerConfig;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHostConfiguration;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One node group, its pool and its bucket, with the checkers that watch them. It does nothing until it is driven. */
final class SimulatedCluster {
    static final String GROUP_NAME = "group";

    static final String SCHEDULER_NAME = "scheduler";

    final Simulator simulator;
    final TestTable table;
    final SimulatedNetwork network;
    final SimulatedBucket bucket;
    final BucketChecker bucketChecker;
    final AttemptChecker attemptChecker;
    final LogDamage logDamage;
    final ManifestDamage manifestDamage;

    /** Applies to the nodes that start later. */
    Supplier<MemoryManager> memoryFactory = MemoryManager::createUnlimited;

    /** Whether the node of a name may have too little memory for its shards, and so refuse reads. */
    Predicate<String> mayUnloadShards = _ -> false;

    /** Applies to later claims. After a change, shards are in another stream, as after an upgrade from format version 3. */
    ToIntFunction<ShardId> homeStreams = _ -> 0;

    /** For each acknowledged blind write, the stream that first acknowledged it. */
    final Map<CommitRecord, Integer> streamIndexesByRecord = new HashMap<>();

    /** The stream of each record's latest attempt. */
    final Map<CommitRecord, Integer> lastStreamIndexesByRecord = new HashMap<>();

    private final Function<String, ShardHostConfiguration> configurationFactory;
    private final Map<String, SimulatedNode> nodesByName = new TreeMap<>();
    private final Map<String, SimulatedExecutor> executorsByName = new TreeMap<>();
    private SimulatedProcess schedulerProcess;
    private @Nullable Scheduler scheduler;
    private Optional<BucketCopy> bucketCopy = Optional.empty();
    /** For the cluster of a {@link BucketCopy}. */
    private @Nullable SimulatedCluster original;

    private Supplier<SimulatedExecutor.Defect> defectSource = () -> SimulatedExecutor.Defect.NONE;
    private Supplier<Duration> mergeDurationSource = () -> Duration.ofMillis(50);

    /** @param configurationFactory maps a node's name to its configuration, whose address must be that name */
    SimulatedCluster(
            Simulator simulator, TestTable table, Function<String, ShardHostConfiguration> configurationFactory) {
        this.simulator = simulator;
        this.table = table;
        this.configurationFactory = configurationFactory;
        network = new SimulatedNetwork(simulator);
        bucket = new SimulatedBucket(simulator, network);
        bucketChecker = new BucketChecker(this);
        attemptChecker = new AttemptChecker(this);
        bucket.addListener(bucketChecker);
        logDamage = new LogDamage(simulator, bucket);
        bucket.addListener(logDamage);
        manifestDamage = new ManifestDamage(simulator, bucket, logDamage);
        bucket.addListener(manifestDamage);
        schedulerProcess = new SimulatedProcess(simulator, SCHEDULER_NAME);
        schedulerProcess.kill();
    }

    /** A coordinator aborts its bulk commit by deleting such files, so only the open commit pins them, and no reader does. */
    static boolean isStagedFile(String key) {
        return key.startsWith(BucketLayout.getStagingPrefix(GROUP_NAME));
    }

    /** Does nothing while an earlier copy is in use, or while an object is damaged. */
    void startBucketCopy(ShardId shard) {
        if (bucketCopy.filter(BucketCopy::isRunning).isEmpty()
                && !logDamage.isDamaged()
                && !manifestDamage.isDamaged()) {
            bucketCopy = Optional.of(new BucketCopy(this, shard));
        }
    }

    /** Returns a cluster with an empty bucket that no checker watches. Its nodes can call those of this one. */
    SimulatedCluster createPeerCluster() {
        SimulatedCluster peer = new SimulatedCluster(simulator, table, configurationFactory);
        peer.original = this;
        peer.bucket.removeListener(peer.bucketChecker);
        return peer;
    }

    /** Returns the node that a call to {@code address} reaches. */
    SimulatedNode resolveAddress(String address) {
        return bucketCopy
                .flatMap(copy -> copy.findNode(address))
                .orElseGet(() -> original == null || nodesByName.containsKey(address)
                        ? getNode(address)
                        : original.getNode(address));
    }

    /** Starts a new incarnation, after killing the previous one. */
    SimulatedNode startNode(String name) {
        Optional.ofNullable(nodesByName.get(name)).ifPresent(node -> node.process.kill());
        SimulatedNode node = new SimulatedNode(this, configurationFactory.apply(name));
        nodesByName.put(name, node);
        return node;
    }

    SimulatedExecutor startExecutor(String name, int slotCount) {
        return startExecutor(name, slotCount, /* maxOverlappedJobCount= */ slotCount);
    }

    SimulatedExecutor startExecutor(String name, int slotCount, int maxOverlappedJobCount) {
        Optional.ofNullable(executorsByName.get(name)).ifPresent(executor -> executor.process.kill());
        SimulatedExecutor executor = new SimulatedExecutor(this, name, slotCount, maxOverlappedJobCount);
        executorsByName.put(name, executor);
        return executor;
    }

    /** Starts a scheduler with empty state, after killing the previous one. */
    Scheduler startScheduler() {
        schedulerProcess.kill();
        schedulerProcess = new SimulatedProcess(simulator, SCHEDULER_NAME);
        scheduler =
                new Scheduler(schedulerProcess, SchedulerConfig.createDefault(0, 1000, 1), ExecutorProvider.EXTERNAL);
        scheduler.start();
        return scheduler;
    }

    SimulatedProcess getSchedulerProcess() {
        return schedulerProcess;
    }

    <U, D> StreamObserver<U> connectScheduler(
            SimulatedProcess client,
            StreamObserver<D> directives,
            BiFunction<Scheduler, StreamObserver<D>, StreamObserver<U>> connector) {
        Scheduler target = scheduler;
        return network.openStream(
                client, schedulerProcess, directives, stream -> connector.apply(requireNonNull(target), stream));
    }

    /** Returns the latest incarnation, which may be dead. */
    SimulatedNode getNode(String name) {
        return requireNonNull(nodesByName.get(name));
    }

    <T> CompletableFuture<T> callAnyNode(
            SimulatedProcess caller, Function<SimulatedNode, CompletableFuture<T>> handler) {
        SimulatedNode node = simulator.drawElement(List.copyOf(getNodes()));
        return node.isRunning()
                ? network.callServer(caller, node.process, () -> handler.apply(node))
                : CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, "Connection refused"));
    }

    Collection<SimulatedNode> getNodes() {
        return nodesByName.values();
    }

    Collection<SimulatedExecutor> getExecutors() {
        return executorsByName.values();
    }

    /** Returns the running nodes that consider themselves the owner, rightly or not. */
    List<SimulatedNode> findClaimants(ShardId shard) {
        return getNodes().stream()
                .filter(node -> node.isRunning() && node.host.getOwnedShards().contains(shard))
                .toList();
    }

    /** Returns the claimants and the nodes that are handing {@code shard} over. */
    List<SimulatedNode> findReaders(ShardId shard) {
        return getNodes().stream()
                .filter(node ->
                        node.isRunning() && node.host.getReadableShards().contains(shard))
                .toList();
    }

    void setDefectSource(Supplier<SimulatedExecutor.Defect> source) {
        defectSource = source;
    }

    void setMergeDurationSource(Supplier<Duration> source) {
        mergeDurationSource = source;
    }

    SimulatedExecutor.Defect drawDefect() {
        return defectSource.get();
    }

    Duration drawMergeDuration() {
        return mergeDurationSource.get();
    }
}
