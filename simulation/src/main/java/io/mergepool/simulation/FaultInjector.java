package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.BucketFileCache.DerivedDataFault;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Applies random faults and operator actions until it is stopped. Each run enables a random subset of the kinds. */
final class FaultInjector {
    private enum Kind {
        KILL_NODE,
        INTERRUPT_RESTART,
        STOP_NODE,
        PAUSE_NODE,
        KILL_EXECUTOR,
        DRAIN_EXECUTOR,
        PAUSE_EXECUTOR,
        KILL_SCHEDULER,
        PAUSE_SCHEDULER,
        PARTITION_FROM_STORE,
        PARTITION_PEERS,
        PARTITION_NODES,
        ISOLATE_NODE,
        CHANGE_STREAM,
        STORE_OUTAGE,
        DISTURB_CLOCK,
        MOVE_SHARD,
        CONTEND_FOR_SHARD,
        CANCEL_JOB,
        REQUEST_COMPACTION,
        DAMAGE_DERIVED_DATA,
        DAMAGE_LOG,
        DAMAGE_LAST_SLOT,
        ROLL_BACK_MANIFEST,
        SLOW_STORE,
        SLOW_UPLOADS,
        ISOLATE_SLOW_LEADER,
        SUSPEND_LEADER,
        COPY_BUCKET,
        SUSPECT_NODES,
        REFUSE_FLUSHES
    }

    private static final long MAX_FAULT_MILLIS = 20_000;
    private static final Duration SUSPICION_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_SUSPICION_COUNT = 150;
    private static final int SUSPICIONS_PER_LEASE_TIMING = 20;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Placement placement;
    private final List<Kind> enabledKinds;
    /** A wall clock that steps back cannot measure a suspension, so one run has only one of the two. */
    private final boolean hasSuspensions;

    private final long maxGapMillis;
    private final Map<String, Runnable> armedFaultsByName = new HashMap<>();
    /** The nodes that lose the store's responses from their next write on, which creates their lease. */
    private final Set<String> restartingNames = new HashSet<>();

    /** Run soon after the next deletion of log objects. */
    private final List<Runnable> sweepHandlers = new ArrayList<>();

    /** The nodes that are killed after their next manifest swap while the store refuses flushes. */
    private final Set<String> refusedProcessNames = new HashSet<>();

    private long refusalEndNanos = Long.MIN_VALUE;
    private boolean isStopped;

    /**
     * @param changesStreams whether a tenant may have shards in several streams, where it has no commit position
     * @param refusesFlushes whether the store may refuse the delta files of shards, as a full one does
     * @param kindProbability with which each kind of fault is enabled
     */
    FaultInjector(
            SimulatedCluster cluster,
            Placement placement,
            boolean changesStreams,
            boolean refusesFlushes,
            double kindProbability) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.placement = placement;
        this.enabledKinds = Stream.of(Kind.values())
                .filter(kind -> kind != Kind.REFUSE_FLUSHES || refusesFlushes)
                .filter(kind ->
                        kind == Kind.MOVE_SHARD || kind == Kind.CHANGE_STREAM || simulator.drawBoolean(kindProbability))
                .filter(kind -> kind != Kind.CHANGE_STREAM || changesStreams)
                .toList();
        this.hasSuspensions = simulator.drawBoolean(0.5);
        this.maxGapMillis = simulator.drawElement(List.of(1500L, 4000L, 8000L));
    }

    void start() {
        cluster.bucket.setFaultScript(this::triggerArmedFault);
        cluster.bucket.setFaultProbability(simulator.drawElement(List.of(0.0, 0.01, 0.05, 0.2)));
        cluster.network.setFaultProbability(simulator.drawElement(List.of(0.0, 0.02, 0.1)));
        double defectProbability = simulator.drawElement(List.of(0.0, 0.15));
        cluster.setDefectSource(() -> simulator.drawBoolean(defectProbability)
                ? simulator.drawElement(List.of(SimulatedExecutor.Defect.values()))
                : SimulatedExecutor.Defect.NONE);
        cluster.setMergeDurationSource(() -> simulator.drawMillis(0, simulator.drawBoolean(0.2) ? 15_000 : 300));
        scheduleFault();
    }

    void stop() {
        isStopped = true;
        armedFaultsByName.clear();
        restartingNames.clear();
        cluster.bucket.setFaultProbability(0);
        cluster.network.setFaultProbability(0);
        cluster.network.unblockAllLinks();
        cluster.setDefectSource(() -> SimulatedExecutor.Defect.NONE);
        cluster.setMergeDurationSource(() -> simulator.drawMillis(0, 100));
    }

    private void scheduleFault() {
        simulator.loop.schedule(simulator.drawMillis(0, maxGapMillis), () -> {
            if (!isStopped) {
                applyFault(simulator.drawElement(enabledKinds));
                scheduleFault();
            }
        });
    }

    private void applyFault(Kind kind) {
        SimulatedNode node = simulator.drawElement(List.copyOf(cluster.getNodes()));
        SimulatedExecutor executor = simulator.drawElement(List.copyOf(cluster.getExecutors()));
        SimulatedProcess scheduler = cluster.getSchedulerProcess();
        ShardId shard = placement.drawShard();
        simulator.recordEvent("fault " + kind, node.process.getName() + " " + executor.process.getName());
        switch (kind) {
            case KILL_NODE -> interruptProcess(node.process, node.process::kill);
            case INTERRUPT_RESTART -> {
                node.process.kill();
                restartingNames.add(node.process.getName());
            }
            case STOP_NODE -> callNode(node, node.host::stop);
            case PAUSE_NODE -> interruptProcess(node.process, () -> pauseProcess(node.process));
            case KILL_EXECUTOR -> interruptProcess(executor.process, executor.process::kill);
            case DRAIN_EXECUTOR -> executor.worker.drain();
            case PAUSE_EXECUTOR -> interruptProcess(executor.process, () -> pauseProcess(executor.process));
            case KILL_SCHEDULER -> scheduler.kill();
            case PAUSE_SCHEDULER -> pauseProcess(scheduler);
            case PARTITION_FROM_STORE -> partitionProcesses(node.process.getName(), SimulatedNetwork.STORE_NAME);
            case PARTITION_PEERS ->
                partitionProcesses(
                        simulator.drawElement(List.of(node.process, scheduler)).getName(),
                        simulator
                                .drawElement(List.of(executor.process, executor.process, scheduler))
                                .getName());
            case PARTITION_NODES -> partitionProcesses(node.process.getName(), drawNodeName());
            case ISOLATE_NODE -> {
                // If it leads a stream, one node replaces it while another may still ask it for reads.
                Duration duration = simulator.drawMillis(0, MAX_FAULT_MILLIS / 4);
                blockLink(node.process.getName(), drawNodeName(), duration);
                if (simulator.drawBoolean(0.3)) {
                    simulator.loop.schedule(duration.dividedBy(2), () -> node.host.setIsolated(true));
                    simulator.loop.schedule(duration.plusMillis(1), () -> node.host.setIsolated(false));
                }
                simulator.loop.schedule(
                        simulator.drawMillis(0, 1000),
                        () -> blockLink(node.process.getName(), SimulatedNetwork.STORE_NAME, duration));
            }
            case CHANGE_STREAM -> {
                int streamIndex = simulator.random.nextInt(2);
                cluster.homeStreams = _ -> streamIndex;
                placement.assignShard(shard, node.process.getName());
            }
            case STORE_OUTAGE -> {
                Duration duration = simulator.drawMillis(0, MAX_FAULT_MILLIS / 2);
                cluster.getNodes()
                        .forEach(each -> blockLink(each.process.getName(), SimulatedNetwork.STORE_NAME, duration));
            }
            case DISTURB_CLOCK ->
                simulator
                        .drawElement(List.of(node.process, executor.process))
                        .stepWallClock(simulator.random.nextLong(hasSuspensions ? 0 : -60_000, 60_000));
            case MOVE_SHARD -> placement.assignShard(shard, node.process.getName());
            case CONTEND_FOR_SHARD ->
                cluster.getNodes().forEach(each -> callNode(each, () -> each.acquireShard(shard)));
            case SUSPECT_NODES -> suspectNodes(node, shard, simulator.random.nextInt(MAX_SUSPICION_COUNT));
            case DAMAGE_DERIVED_DATA -> cluster.getNodes().forEach(this::damageDerivedData);
            case DAMAGE_LOG -> {
                cluster.logDamage.damageObject(simulator.drawMillis(0, MAX_FAULT_MILLIS));
                killSomeNodes();
            }
            case DAMAGE_LAST_SLOT -> cluster.logDamage.findLeaderName().ifPresent(this::killLeaderAndDamageLastSlot);
            case ROLL_BACK_MANIFEST -> {
                cluster.manifestDamage.rollBackManifest(shard, simulator.drawMillis(0, MAX_FAULT_MILLIS));
                cluster.findClaimants(shard).stream()
                        .filter(_ -> simulator.drawBoolean(0.5))
                        .forEach(owner -> owner.process.kill());
            }
            case SLOW_STORE -> slowDownStore(node.process.getName(), simulator.drawMillis(0, MAX_FAULT_MILLIS));
            case SLOW_UPLOADS ->
                slowDownUploads(cluster.logDamage
                        .findLeaderName()
                        .filter(_ -> simulator.drawBoolean(0.7))
                        .orElse(node.process.getName()));
            case ISOLATE_SLOW_LEADER ->
                cluster.logDamage.findLeaderName().ifPresent(name -> {
                    // It learns late that it has been replaced, and meanwhile gets the reads of its own shards.
                    Duration duration = simulator.drawMillis(3000, MAX_FAULT_MILLIS / 2);
                    if (simulator.drawBoolean(0.3)) {
                        slowDownStore(name, duration);
                    } else {
                        slowDownKeys(name, duration, key -> key.contains("/wal/"));
                    }
                    cluster.getNodes().stream()
                            .map(each -> each.process.getName())
                            .filter(other -> !other.equals(name))
                            .forEach(other -> blockLink(name, other, duration));
                });
            case SUSPEND_LEADER -> cluster.logDamage.findLeaderName().ifPresent(this::suspendLeader);
            case REFUSE_FLUSHES -> {
                cluster.bucketChecker.allowEarlyDrops();
                refusalEndNanos = simulator.loop.getNanoTime()
                        + simulator.drawMillis(0, MAX_FAULT_MILLIS).toNanos();
            }
            case COPY_BUCKET -> cluster.startBucketCopy(shard);
            case CANCEL_JOB ->
                node.getStatus().getJobsList().stream()
                        .findFirst()
                        .ifPresent(job -> callNode(
                                node, () -> node.host.cancelJob(job.getJob().getJobId())));
            case REQUEST_COMPACTION ->
                cluster.findClaimants(shard)
                        .forEach(owner -> callNode(
                                owner,
                                () -> owner.host.requestCompaction(
                                        shard, simulator.drawBoolean(0.5), OptionalLong.empty())));
        }
    }

    /** Only a new leader or owner reads the log. */
    private void killSomeNodes() {
        cluster.getNodes().stream().filter(_ -> simulator.drawBoolean(0.6)).forEach(node -> node.process.kill());
    }

    /** Waits for a write of the leader, so that often no later slot or record proves the last commit. */
    private void killLeaderAndDamageLastSlot(String name) {
        SimulatedProcess process = cluster.getNode(name).process;
        armedFaultsByName.put(
                name,
                () -> simulator.loop.schedule(simulator.drawMillis(0, 150), () -> {
                    process.kill();
                    cluster.logDamage.damageLastSlot(simulator.drawMillis(0, MAX_FAULT_MILLIS));
                }));
    }

    private void slowDownStore(String name, Duration duration) {
        cluster.bucket.setResponseDelay(name, simulator.drawMillis(300, 3500));
        simulator.loop.schedule(duration, () -> cluster.bucket.setResponseDelay(name, Duration.ZERO));
    }

    /** Leases and records stay fast, so the node looks healthy. */
    private void slowDownUploads(String name) {
        cluster.bucket.setUploadDelay(
                name,
                simulator.random.nextInt(StoredMessages.FENCE_BYTES, 300),
                simulator.drawMillis(2000, SimulatedBucket.MAX_LANDING_DELAY.toMillis()));
        simulator.loop.schedule(
                simulator.drawMillis(0, MAX_FAULT_MILLIS), () -> cluster.bucket.setUploadDelay(name, 0, Duration.ZERO));
    }

    /** A delay below 3 s does not make a leader consider the store unreachable. */
    private void slowDownKeys(String name, Duration duration, Predicate<String> keyFilter) {
        cluster.bucket.setResponseDelay(name, simulator.drawMillis(2200, 2800), keyFilter);
        simulator.loop.schedule(duration, () -> cluster.bucket.setResponseDelay(name, Duration.ZERO));
    }

    /** The leader resumes after a successor has swept its slots, and takes writes for a while before it learns of that. */
    private void suspendLeader(String name) {
        SimulatedProcess process = cluster.getNode(name).process;
        process.pause(hasSuspensions);
        Runnable resume = () -> {
            slowDownKeys(
                    name,
                    Duration.ofSeconds(3),
                    key -> !LogDamage.getSlotKey(key).startsWith(LogDamage.SLOT_PREFIX));
            process.resume();
        };
        sweepHandlers.add(resume);
        simulator.loop.schedule(Duration.ofMillis(MAX_FAULT_MILLIS), () -> {
            if (sweepHandlers.remove(resume)) {
                resume.run();
            }
        });
    }

    private String drawNodeName() {
        return simulator.drawElement(List.copyOf(cluster.getNodes())).process.getName();
    }

    /** Applies {@code fault} now or, more often, while one of the next writes of {@code process} is in flight. */
    private void interruptProcess(SimulatedProcess process, Runnable fault) {
        if (simulator.drawBoolean(0.3)) {
            fault.run();
        } else {
            armedFaultsByName.put(process.getName(), fault);
        }
    }

    private SimulatedBucket.Fault triggerArmedFault(SimulatedBucket.Request request) {
        if (request.operation() == SimulatedBucket.Operation.DELETE
                && LogDamage.getSlotKey(request.key()).startsWith(LogDamage.SLOT_PREFIX)) {
            sweepHandlers.forEach(handler -> simulator.loop.schedule(Duration.ofMillis(200), handler));
            sweepHandlers.clear();
        }
        if (request.operation() == SimulatedBucket.Operation.PUT && restartingNames.remove(request.processName())) {
            blockLink(
                    SimulatedNetwork.STORE_NAME, request.processName(), simulator.drawMillis(0, MAX_FAULT_MILLIS / 2));
            return SimulatedBucket.Fault.LOSE_RESPONSE;
        }
        if (request.operation() == SimulatedBucket.Operation.PUT
                && armedFaultsByName.containsKey(request.processName())
                && simulator.drawBoolean(0.4)) {
            simulator.loop.execute(requireNonNull(armedFaultsByName.remove(request.processName())));
        }
        boolean isStoreFull =
                simulator.loop.getNanoTime() < refusalEndNanos && request.operation() == SimulatedBucket.Operation.PUT;
        if (isStoreFull && request.key().endsWith("/manifest") && refusedProcessNames.remove(request.processName())) {
            // The swap may be an early partition drop, whose rows the next owner then replays.
            simulator.loop.schedule(Duration.ofMillis(50), cluster.getNode(request.processName()).process::kill);
        }
        boolean isRefused =
                isStoreFull && request.key().endsWith(".delta") && !SimulatedCluster.isStagedFile(request.key());
        if (isRefused && simulator.drawBoolean(0.5)) {
            refusedProcessNames.add(request.processName());
        }
        return isRefused ? SimulatedBucket.Fault.REFUSE : SimulatedBucket.Fault.NONE;
    }

    private static void callNode(SimulatedNode node, Supplier<CompletableFuture<?>> call) {
        if (node.isRunning()) {
            var _ = call.get();
        }
    }

    private void suspectNodes(SimulatedNode node, ShardId shard, int remainingCount) {
        node.process.schedule(SUSPICION_INTERVAL, () -> {
            if (node.isRunning() && !isStopped && remainingCount > 0) {
                // The timing of every lease changes each few seconds.
                cluster.getNodes().stream()
                        .filter(SimulatedNode::isRunning)
                        .forEach(other ->
                                other.host.setShortLease(remainingCount / SUSPICIONS_PER_LEASE_TIMING % 2 == 1));
                node.suspectOtherNodes(shard);
                suspectNodes(node, shard, remainingCount - 1);
            }
        });
    }

    /** A node keeps these faults until the next ones, so they also meet files that do not exist yet. */
    private void damageDerivedData(SimulatedNode node) {
        long missingBits = simulator.random.nextLong();
        long corruptBits = Long.rotateLeft(0xFF, simulator.random.nextInt());
        node.fileCache.setDerivedDataFaults(name -> {
            long bit = isStopped ? 0 : 1L << name.hashCode();
            return (corruptBits & bit) != 0
                    ? DerivedDataFault.CORRUPT
                    : (missingBits & bit) != 0 ? DerivedDataFault.MISSING : DerivedDataFault.NONE;
        });
    }

    private void pauseProcess(SimulatedProcess process) {
        process.pause(hasSuspensions && simulator.drawBoolean(0.5));
        simulator.loop.schedule(simulator.drawMillis(0, MAX_FAULT_MILLIS), process::resume);
    }

    private void partitionProcesses(String first, String second) {
        Duration duration = simulator.drawMillis(0, MAX_FAULT_MILLIS);
        int directions = simulator.random.nextInt(1, 4);
        if ((directions & 1) != 0) {
            blockLink(first, second, duration);
        }
        if ((directions & 2) != 0) {
            blockLink(second, first, duration);
        }
    }

    private void blockLink(String from, String to, Duration duration) {
        cluster.network.blockLink(from, to);
        simulator.loop.schedule(duration, () -> cluster.network.unblockLink(from, to));
    }
}
