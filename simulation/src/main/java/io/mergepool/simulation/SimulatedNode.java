package io.mergepool.simulation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.executor.JobOwner;
import io.mergepool.memory.MemoryManager;
import io.mergepool.poolclient.PoolJobQueue;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.scheduler.Scheduler;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.shard.ShardHostEnvironment;
import io.mergepool.shard.StorageShardHost;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.ownership.PeerAdmission;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.ColumnPageCache;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One incarnation of a storage node: the production shard host and job queue on a simulated process. */
final class SimulatedNode {
    final SimulatedProcess process;
    final QueuedLoop leaderLoop;
    final MemoryManager memory;
    final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    final StorageShardHost host;
    final BlindWriter writer;
    final TableEditor editor;
    final JobOwner jobOwner;
    final CompletableFuture<Void> startup;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    final BucketFileCache fileCache;
    private final Set<ShardId> prefetchedShards = new HashSet<>();
    private final Set<String> memberIds = new HashSet<>();
    private boolean hasChangedTable;
    private boolean wasLeaseValid;
    private boolean isStarted;
    /** The size of this node's unanswered requests to leaders on other nodes. */
    long inFlightLogBytes;
    /** Draws how long a task of the background executor takes. */
    Supplier<Duration> backgroundDelay;

    SimulatedNode(SimulatedCluster cluster, ShardHostConfiguration configuration) {
        this.cluster = cluster;
        this.memory = cluster.memoryFactory.get();
        this.simulator = cluster.simulator;
        process = new SimulatedProcess(simulator, configuration.nodeName());
        leaderLoop = new QueuedLoop(process);
        backgroundDelay = () -> simulator.drawMillis(0, simulator.drawBoolean(0.1) ? 1500 : 20);
        fileCache = new BucketFileCache(
                cluster.bucket,
                name -> simulator.checkInvariant(
                        !isProtected()
                                || isPrefetched(name)
                                || SimulatedCluster.isStagedFile(name)
                                || cluster.bucketChecker.isAbandonedOutput(
                                        name, getStatus().getJobsList()),
                        Invariant.NO_PINNED_FILE_DELETED,
                        () -> process.getName() + " read the deleted " + name));
        PoolJobQueue jobQueue = new PoolJobQueue(
                process,
                simulator.random,
                List.of(directives -> cluster.connectScheduler(process, directives, Scheduler::connectNode)),
                configuration.address(),
                this::getStatus);
        host = new StorageShardHost(
                configuration,
                new ShardHostEnvironment(
                        process,
                        leaderLoop,
                        this::callLeader,
                        simulator.random,
                        cluster.bucket.createClient(process),
                        fileCache,
                        new ColumnPageCache(memory),
                        task -> runWorkerTask(task, simulator.drawMillis(0, simulator.drawBoolean(0.05) ? 200 : 2)),
                        this::runBackgroundTask,
                        jobQueue,
                        memory,
                        metrics));
        writer = new BlindWriter(cluster, host);
        editor = new TableEditor(cluster, this);
        jobOwner = cluster.attemptChecker.observeOwner(this);
        jobQueue.start();
        startup = host.start().thenRun(() -> isStarted = true);
        var _ = startup.exceptionally(error -> {
            if (MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                simulator.checkInvariant(
                        cluster.logDamage.isReportOfDamage(error), Invariant.NO_UNEXPECTED_ERROR, error::toString);
                process.kill();
            }
            return null;
        });
        var _ = host.getTermination().thenAccept(isFenced -> {
            simulator.recordEvent(isFenced ? "node fenced" : "node stopped", host.getNodeId());
            process.kill();
        });
    }

    CompletableFuture<Void> acquireShard(ShardId shard) {
        return host.acquireShard(shard, cluster.homeStreams.applyAsInt(shard));
    }

    private CompletableFuture<LogResponse> callLeader(String leaderId, String address, LogRequest request) {
        SimulatedNode leader = cluster.resolveAddress(address);
        inFlightLogBytes += request.getSerializedSize();

        Supplier<CompletableFuture<LogResponse>> handler =
                () -> leader.handlePeerCall(host.getNodeId(), leaderId, request);
        // A refusal proves that nothing was logged only because the transport delivers a call at most once.
        return (request.hasCommit() || request.hasSlotProposal()
                        ? cluster.network.callServerOnce(process, leader.process, handler)
                        : cluster.network.callServer(process, leader.process, handler))
                .whenComplete((_, _) -> inFlightLogBytes -= request.getSerializedSize());
    }

    private CompletableFuture<LogResponse> handlePeerCall(String senderId, String recipientId, LogRequest request) {
        return new PeerAdmission(host.getNodeId(), this::checkLeaseExists)
                .findRefusal(senderId, recipientId)
                .thenCompose(refusal -> refusal.isPresent()
                        ? CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, refusal.get()))
                        : handleLogRequest(senderId, request));
    }

    private CompletableFuture<LogResponse> handleLogRequest(String senderId, LogRequest request) {
        boolean isFenced = request.hasSenderLease() && cluster.bucketChecker.isRevoked(senderId);
        if (request.hasSlotPlan()) {
            simulator.recordEvent(
                    "slot planned for assembler", request.getSlotPlan().getKeys(0));
        }
        if (request.getFetch().getPositionsList().stream().anyMatch(position -> position.getMissingEndSlot() > 0)) {
            simulator.recordEvent("forwarded section missing", senderId);
        }
        if (isFenced) {
            simulator.recordEvent("append of revoked node", senderId);
        }
        return host.handleLogRequest(request).thenApply(response -> {
            // An assembler returns a record without a check of its sender.
            boolean isReturned = request.hasAssembledTerm()
                    && response.getRefusal().getMessage().contains("assembler has returned");
            simulator.checkInvariant(!isFenced || isReturned, Invariant.NO_APPEND_OF_REVOKED_NODE, () -> senderId);
            return response;
        });
    }

    /** A real node reads a new member's lease when the catalog changes, and then needs no request for its calls. */
    private CompletableFuture<Boolean> checkLeaseExists(String nodeId) {
        return memberIds.contains(nodeId)
                ? CompletableFuture.completedFuture(true)
                : host.checkLeaseExists(nodeId).thenApply(hasLease -> {
                    if (hasLease) {
                        memberIds.add(nodeId);
                        // Node ids are random. A leader uses only the members whose lease it has read as assemblers.
                        if (nodeId.hashCode() % 2 == 0) {
                            var _ = host.checkLease(nodeId, false);
                        }
                    }
                    return hasLease;
                });
    }

    private void runWorkerTask(Runnable task, Duration delay) {
        process.schedule(delay, () -> {
            runWithReadFaults(task);
            hasChangedTable = true;
        });
    }

    private void runBackgroundTask(Runnable task) {
        process.schedule(backgroundDelay.get(), () -> {
            runWithReadFaults(task);
            // Such a table applies its log here while one of its files is not cached.
            hasChangedTable |= cluster.table.schema().versioning() != null;
        });
    }

    private void runWithReadFaults(Runnable task) {
        fileCache.setFailing(simulator.drawBoolean(cluster.bucket.getFaultProbability()));
        task.run();
        fileCache.setFailing(false);
    }

    NodeStatus getStatus() {
        return host.getStatus();
    }

    boolean isRunning() {
        return isStarted && process.isAlive();
    }

    /** Returns whether a worker task has changed a table, or the lease has become valid, since the last call. */
    boolean takeChange() {
        forgetServedPrefetches();
        boolean isLeaseValid = host.isLeaseValid();
        boolean result = hasChangedTable || (isLeaseValid && !wasLeaseValid);
        hasChangedTable = false;
        wasLeaseValid = isLeaseValid;
        return result;
    }

    /** A revoked node's queries may fail, but must not return wrong rows. */
    boolean isProtected() {
        return process.isAlive() && !cluster.bucketChecker.isRevoked(host.getNodeId());
    }

    boolean isReading(String fileName) {
        return isProtected() && fileCache.isOpen(fileName) && !isPrefetched(fileName);
    }

    /** Acts as if every other node had stopped and this one were to gain {@code shard}, which must be harmless. */
    void suspectOtherNodes(ShardId shard) {
        if (!fileCache.hasOpenFile(BucketLayout.getFilePrefix(shard))
                && !host.getOwnedShards().contains(shard)) {
            prefetchedShards.add(shard);
            var _ = host.prefetchShard(shard, true);
        }
        for (NodeMember member : host.getLiveNodes()) {
            if (!member.nodeId().equals(host.getNodeId())) {
                var _ = host.checkLease(member.nodeId(), true);
            }
        }
    }

    /** A prefetch pins nothing until the node serves the shard. */
    private boolean isPrefetched(String fileName) {
        forgetServedPrefetches();
        return prefetchedShards.stream().anyMatch(shard -> fileName.startsWith(BucketLayout.getFilePrefix(shard)));
    }

    private void forgetServedPrefetches() {
        if (!prefetchedShards.isEmpty()) {
            prefetchedShards.removeAll(host.getOwnedShards());
        }
    }

    void checkBitmaps(ShardId shard) {
        if (isProtected() && host.getOwnedShards().contains(shard)) {
            try {
                host.verifyVisibility(shard);
            } catch (MergepoolException error) {
                if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                    throw error;
                }
                simulator.checkInvariant(false, Invariant.BITMAPS_EQUAL_RECOMPUTED, error::toString);
            }
        }
    }

    /** Returns what a query would see if it arrived now, even if the process is paused. */
    Optional<ShardSnapshot> findSnapshot(ShardId shard) {
        if (!process.isAlive() || !host.getOwnedShards().contains(shard)) {
            return Optional.empty();
        }
        try {
            return Optional.of(host.acquireSnapshot(shard));
        } catch (MergepoolException error) {
            if (error.getCode() == ErrorCode.RETRY_LATER && cluster.mayUnloadShards.test(process.getName())) {
                simulator.recordEvent("read of unloaded shard", "");
            } else {
                simulator.checkInvariant(
                        error.getCode() == ErrorCode.UNAVAILABLE, Invariant.NO_UNEXPECTED_ERROR, error::toString);
            }
            return Optional.empty();
        }
    }
}
