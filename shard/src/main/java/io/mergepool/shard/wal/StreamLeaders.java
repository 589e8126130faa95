package io.mergepool.shard.wal;

import io.mergepool.common.EventLoop;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AccessHistory;
import io.mergepool.protocol.LeaderHandover;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogRequestOrBuilder;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.LeaseStamper;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.ownership.SenderFence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The streams that this node leads, or assembles slots for. Thread-safe: it moves each call to the leader loop. */
final class StreamLeaders {
    final LeaseStamper leaseStamper;
    final TermWitness witness;
    final UploadProbes uploadProbes;
    final LogPeers peers;

    private final HostContext host;
    private final SenderFence senderFence;
    private final Supplier<List<NodeMember>> members;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final LeaderMemory memory;
    private final AssemblerCandidates assemblerCandidates;
    private final SlotAssemblers assemblers;
    /** Receives the index of a stream whose leader has a demand for a shard of this node. */
    private final IntConsumer localDemandListener;

    private final Map<Integer, StreamLeader> leadersByStream = new ConcurrentSkipListMap<>();
    /** The streams whose claim may not have reached the leader loop. */
    private final Set<Integer> claimedStreamIndexes = ConcurrentHashMap.newKeySet();

    private final Map<String, OutboundRecords> windowsByLeaderId = new ConcurrentHashMap<>();
    private boolean isStopping;
    private boolean isIsolated;

    StreamLeaders(
            HostContext host,
            Supplier<List<NodeMember>> members,
            SenderFence senderFence,
            LeaseStamper leaseStamper,
            LogPeers peers,
            IntConsumer localDemandListener) {
        this.senderFence = senderFence;
        this.leaseStamper = leaseStamper;
        this.localDemandListener = localDemandListener;
        this.host = host;
        this.members = members;
        this.witness = new TermWitness(host.loop);
        this.uploadProbes = new UploadProbes(host, members);
        this.loop = host.environment.leaderLoop();
        this.random = new SplittableRandom(host.environment.random().nextLong());
        this.memory = new LeaderMemory(
                host, leadersByStream::size, () -> members.get().size(), random);
        this.peers = peers;
        this.assemblerCandidates = new AssemblerCandidates(host.nodeId, loop::getNanoTime, members);
        this.assemblers = new SlotAssemblers(host, peers, memory.records, random);
        host.metrics.registerGauge("wal.led.streams", leadersByStream::size);
        var _ = host.termination.thenRunAsync(
                () -> {
                    isStopping = true;
                    List.copyOf(leadersByStream.values()).forEach(StreamLeader::endTerm);
                },
                loop);
    }

    /** Returns whether {@code request} asks to log entries, and so needs a {@code sender_lease}. */
    static boolean isAppend(LogRequestOrBuilder request) {
        return request.hasCommit() || request.hasOwnerAppend();
    }

    /** Returns this node's window at the leader {@code nodeId}, which may be this node. */
    OutboundRecords getWindow(String nodeId) {
        return windowsByLeaderId.computeIfAbsent(
                nodeId, _ -> new OutboundRecords(memory.records.computeMinWindowBytes()));
    }

    CompletableFuture<LogResponse> handleRequest(LogRequest request) {
        if (SlotAssemblers.isForAssembler(request)) {
            return callOnLoop(request.hasCommit() ? loop::executeUnordered : loop, result -> {
                if (request.hasCommit() && (isStopping || isIsolated)) {
                    result.complete(SlotAssembler.createReturn());
                } else {
                    assemblers.handleRequest(request, result);
                }
            });
        }
        // An owner's appends must stay in order, and the response to a periodic fetch takes long to encode.
        boolean isShort = request.hasCommit()
                || request.hasReservationRequest()
                || request.getFetch().getIsForRead();
        // A heartbeat asks whether the loop runs, and not how long its queue is.
        Executor executor = request.getOperationCase() == LogRequest.OperationCase.OPERATION_NOT_SET
                        && SafetyRule.HEARTBEAT_PASSES_QUEUED_TASKS.isEnforced()
                ? loop.getUrgentView()
                : isShort ? loop::executeUnordered : loop;
        CompletableFuture<LogResponse> response = callOnLoop(executor, result -> admitRequest(request, result));
        return response.thenApply(value -> value.toBuilder()
                .setClock(senderFence.readClocks())
                .setWindowBytes(memory.records.getWindowBytes())
                .build());
    }

    private void admitRequest(LogRequest request, CompletableFuture<LogResponse> result) {
        if (request.hasCommit() && !memory.records.tryHoldRecord(request, result)) {
            // A fenced sender gets no response, whatever the state of the memory.
            HostContext.forwardOutcome(
                    senderFence.admitSender(request.getSenderLease()).thenApply(_ -> InboundRecords.createRefusal()),
                    result);
            return;
        }
        if (request.hasCancelledReservationId()) {
            memory.records.cancelReservation(request.getCancelledReservationId());
        }
        CompletableFuture<Void> admission = isAppend(request) && leadersByStream.containsKey(request.getStreamIndex())
                ? senderFence.admitSender(request.getSenderLease())
                : CompletableFuture.completedFuture(null);
        if (admission.isDone()) {
            dispatchRequest(request, admission, result);
        } else {
            var _ = admission.whenComplete((_, _) -> loop.execute(() -> dispatchRequest(request, admission, result)));
        }
    }

    private void dispatchRequest(
            LogRequest request, CompletableFuture<Void> admission, CompletableFuture<LogResponse> result) {
        StreamLeader leader = leadersByStream.get(request.getStreamIndex());
        if (admission.isCompletedExceptionally()) {
            result.completeExceptionally(admission.exceptionNow());
        } else if (leader == null) {
            result.completeExceptionally(LeaderTerm.createNotLeaderError(host, request.getStreamIndex()));
        } else {
            leader.handleRequest(request, result);
        }
    }

    /** Tries to replace the leader of {@code observed}, and returns the record as it is afterwards. */
    CompletableFuture<StreamRecord> claimStream(int streamIndex, StoredStream observed) {
        return claimStream(streamIndex, observed, Duration.ZERO, Optional.empty());
    }

    /** Returns whether this node leads or claims another stream, in a group that is large enough for several. */
    boolean prefersOtherLeader(int streamIndex) {
        return members.get().size() > GroupLog.NODES_PER_STREAM
                && Stream.concat(claimedStreamIndexes.stream(), leadersByStream.keySet().stream())
                        .anyMatch(index -> index != streamIndex);
    }

    /** Asks the next peer to claim a stream that has had no term. */
    void requestFirstClaim(int streamIndex) {
        uploadProbes.selectPeer().ifPresent(peer -> {
            var _ = uploadProbes.callPeer(
                    peer,
                    LogRequest.newBuilder()
                            .setStreamIndex(streamIndex)
                            .setLeaderHandover(LeaderHandover.getDefaultInstance()));
        });
    }

    /** Replaces the sender of {@code request}, a LeaderHandover, or starts the stream if its term is 0. Call it on the host's event loop. */
    CompletableFuture<LogResponse> acceptHandover(LogRequest request) {
        LeaderHandover handover = request.getLeaderHandover();
        int streamIndex = request.getStreamIndex();
        return StoredStream.readStream(
                        host.store, BucketLayout.getStreamPrefix(host.configuration.groupName(), streamIndex))
                .thenCompose(stream -> stream.record().getTerm() == handover.getTerm()
                                && stream.record().getLeaderId().equals(handover.getLeaderId())
                                && (handover.getTerm() > 0 || !prefersOtherLeader(streamIndex))
                        ? claimStream(
                                streamIndex,
                                stream,
                                Duration.ofMillis(handover.getWriteTimeoutMillis()),
                                Optional.empty())
                        : CompletableFuture.completedFuture(stream.record()))
                .thenApply(record -> {
                    if (record.getTerm() <= handover.getTerm()) {
                        throw LeaderTerm.createNotLeaderError(host, streamIndex);
                    }
                    return LogResponse.getDefaultInstance();
                });
    }

    private CompletableFuture<StreamRecord> claimStream(
            int streamIndex,
            StoredStream observed,
            Duration handoverTimeout,
            Optional<AccessHistory> previousAccesses) {
        claimedStreamIndexes.add(streamIndex);
        return callOnLoop(loop, result -> {
            if (isStopping || isIsolated) {
                claimedStreamIndexes.remove(streamIndex);
                result.complete(observed.record());
                return;
            }
            Optional.ofNullable(leadersByStream.get(streamIndex)).ifPresent(StreamLeader::endTerm);
            LeaderTerm term =
                    new LeaderTerm(host, senderFence, memory, assemblerCandidates, streamIndex, observed, random);
            StreamLeader leader = new StreamLeader(
                    term, witness, members, () -> localDemandListener.accept(streamIndex), previousAccesses);
            leadersByStream.put(streamIndex, leader);
            claimedStreamIndexes.remove(streamIndex);
            var _ = term.termination.thenRun(() -> {
                leadersByStream.remove(streamIndex, leader);
                memory.updateWindows();
                if (term.isRestarting() && !leadersByStream.containsKey(streamIndex)) {
                    // The term may have ended because it has read the record of a successor.
                    boolean isLastTerm = term.getStream().record().getTerm() == term.number;
                    var _ = claimStream(
                            streamIndex,
                            term.getStream(),
                            Duration.ZERO,
                            isLastTerm ? leader.createAccessHistory() : Optional.empty());
                }
            });
            HostContext.forwardOutcome(leader.claimStream(), result);
            new LeaderUploadMonitor(term, uploadProbes, handoverTimeout).checkPeriodically();
        });
    }

    void setIsolatedMembers(Set<String> nodeIds) {
        loop.execute(() -> assemblerCandidates.setIsolatedMembers(nodeIds));
    }

    void setIsolated(boolean newIsIsolated) {
        loop.execute(() -> {
            isIsolated = newIsIsolated;
            if (isIsolated) {
                for (StreamLeader leader : List.copyOf(leadersByStream.values())) {
                    var _ = leader.resignTerm();
                }
            }
        });
    }

    /** Resigns from every stream, finishes the slots that this node assembles, and starts neither again. */
    CompletableFuture<Void> resignStreams() {
        return callOnLoop(loop, result -> {
            isStopping = true;
            HostContext.forwardOutcome(
                    HostContext.combineFutures(List.copyOf(leadersByStream.values()).stream()
                                    .map(StreamLeader::resignTerm)
                                    .toList())
                            .thenCompose(_ -> assemblers.awaitCalls()),
                    result);
        });
    }

    private static <T> CompletableFuture<T> callOnLoop(Executor executor, Consumer<CompletableFuture<T>> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        // Another thread that touches a future may run its callbacks, so the caller gets a copy.
        CompletableFuture<T> copy = result.copy();
        executor.execute(() -> task.accept(result));
        return copy;
    }
}
