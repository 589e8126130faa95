package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A node's connection to whichever node leads one stream. It notices a silent leader, finds the successor, and may become
 * it. Silence is counted in ticks, so a pause of this node is one tick. Event loop only, except {@link #callLeader}.
 */
final class LeaderConnection {
    private record Target(StreamRecord record, Set<Call> calls) {}

    /** @param route empty unless the call goes to an assembler */
    private record Call(
            long number,
            long startNanos,
            Optional<AssemblerRouter.Route> route,
            CompletableFuture<LogResponse> result) {}

    private static final int TICKS_BEFORE_READING_RECORD = 3;
    /** A refused connection needs no timeout, but one failure may be a single broken stream. */
    private static final int TICKS_PER_FAILED_HEARTBEAT = 2;
    /**
     * On an overloaded group, or between nodes that cannot reach each other, replacing the leader only adds a stall. So the
     * timeout grows with each change of leader and each silence that ends in a response, and then decays.
     */
    private static final double MAX_TIMEOUT_TICK_COUNT = 80;

    private static final double TIMEOUT_PER_SILENCE = 3;
    private static final double TIMEOUT_DECAY_PER_TICK = 0.996;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    // In leader timeouts: for a call to an assembler, and for one to an assembler that the leader no longer lists.
    private static final int ASSEMBLER_TIMEOUT = 8;
    private static final int FORMER_ASSEMBLER_TIMEOUT = 2;

    /** A deadline takes effect earlier by up to a fifth of the age of the leader's clock reading. */
    private static final Duration MAX_CLOCK_AGE = Duration.ofMillis(150);

    private final HostContext context;
    private final StreamLeaders localLeaders;
    private final int streamIndex;
    private final String prefix;
    private final Consumer<Throwable> damageHandler;
    private final AssemblerRouter assemblers;
    private final ClaimDeferral claimDeferral;
    private final AtomicLong lastCallNumber = new AtomicLong();
    private volatile Target target = createTarget(StreamRecord.getDefaultInstance());
    private volatile boolean hasResponse;
    private volatile boolean hasFailure;
    private int silentTickCount;
    /** For the current period of silence. */
    private LeaderSilenceCheck silenceCheck;

    private double timeoutTickCount = LogConfiguration.TICKS_PER_LEADER_TIMEOUT;
    private boolean isFindingLeader;
    private boolean isCheckingLeader;

    /** @param damageHandler receives CORRUPT_DATA whenever the stream's record is found missing or damaged */
    LeaderConnection(
            HostContext context, StreamLeaders localLeaders, int streamIndex, Consumer<Throwable> damageHandler) {
        this.damageHandler = damageHandler;
        this.context = context;
        this.localLeaders = localLeaders;
        this.streamIndex = streamIndex;
        this.assemblers = new AssemblerRouter(context);
        this.claimDeferral = new ClaimDeferral(context, localLeaders, streamIndex);
        this.silenceCheck = new LeaderSilenceCheck(context, streamIndex);
        this.prefix = BucketLayout.getStreamPrefix(context.configuration.groupName(), streamIndex);
    }

    private static Target createTarget(StreamRecord record) {
        return new Target(record, ConcurrentHashMap.newKeySet());
    }

    /** Returns this node's window at the current leader. Thread-safe. */
    OutboundRecords getWindow() {
        return localLeaders.getWindow(target.record().getLeaderId());
    }

    /** Thread-safe. Fails with UNAVAILABLE, and an unknown outcome, as soon as this node learns of another leader. */
    CompletableFuture<LogResponse> callLeader(LogRequest.Builder operation) {
        return sendCall(operation, OptionalLong.empty(), false);
    }

    /**
     * Like {@link #callLeader(LogRequest.Builder)}, but the leader does not log a commit record after {@code deadlineNanos}.
     *
     * @param mayUseAssembler whether the commit record goes through one of the leader's assemblers, if it is of a kind that can
     */
    CompletableFuture<LogResponse> callLeader(
            LogRequest.Builder operation, OptionalLong deadlineNanos, boolean mayUseAssembler) {
        return deadlineNanos.isEmpty()
                        || localLeaders.leaseStamper.hasRecentClock(
                                target.record().getLeaderId(), MAX_CLOCK_AGE)
                ? sendCall(operation, deadlineNanos, mayUseAssembler)
                : callLeader(LogRequest.newBuilder())
                        .thenCompose(_ -> sendCall(operation, deadlineNanos, mayUseAssembler));
    }

    private CompletableFuture<LogResponse> sendCall(
            LogRequest.Builder operation, OptionalLong deadlineNanos, boolean mayUseAssembler) {
        Target current = target;
        String leaderId = current.record().getLeaderId();
        Optional<AssemblerRouter.Route> route =
                mayUseAssembler ? assemblers.selectRoute(leaderId, operation.getCommit()) : Optional.empty();
        route.ifPresent(present -> operation.setAssembledTerm(present.term()));
        Call call = new Call(
                lastCallNumber.incrementAndGet(), context.loop.getNanoTime(), route, new CompletableFuture<>());
        current.calls().add(call);
        if (StreamLeaders.isAppend(operation)) {
            operation.setSenderLease(localLeaders.leaseStamper.createStamp(leaderId, deadlineNanos));
        }
        LogRequest request = operation.setStreamIndex(streamIndex).build();
        CompletableFuture<LogResponse> response;
        if (leaderId.isEmpty() || !current.record().equals(target.record()) || context.termination.isDone()) {
            response = CompletableFuture.failedFuture(createLeaderChangeError());
        } else {
            response = localLeaders.peers.callPeer(
                    route.map(AssemblerRouter.Route::assembler)
                            .orElseGet(() -> LogPeers.createPeer(
                                    leaderId, current.record().getLeaderAddress())),
                    request);
        }
        var _ = response.whenComplete((value, error) -> {
            current.calls().remove(call);
            if (request.hasSenderLease()) {
                localLeaders.leaseStamper.recordCallEnd(request.getSenderLease(), error == null);
            }
            if (route.isPresent()) {
                HostContext.forwardOutcome(response, call.result());
            } else if (error == null) {
                hasResponse = true;
                if (value.hasAssemblers()) {
                    assemblers.setList(value.getAssemblers());
                }
                localLeaders.leaseStamper.recordClock(leaderId, value.getClock());
                localLeaders.getWindow(leaderId).setWindowBytes(value.getWindowBytes());
                call.result().complete(value);
            } else {
                hasFailure = true;
                call.result().completeExceptionally(HostContext.unwrapError(error));
            }
        });
        return route.isEmpty()
                ? call.result()
                : call.result().whenComplete((_, error) -> assemblers.recordCallEnd(route.get(), error == null));
    }

    private Duration getTimeout(Call call) {
        return call.route()
                .map(route -> context.configuration
                        .log()
                        .leaderTimeout()
                        .multipliedBy(assemblers.isListed(route) ? ASSEMBLER_TIMEOUT : FORMER_ASSEMBLER_TIMEOUT))
                .orElse(CALL_TIMEOUT);
    }

    /** Replaces the leader if it has failed, even if this node has no shard in the stream. */
    void checkLeader() {
        isCheckingLeader = true;
        var _ = callLeader(LogRequest.newBuilder());
    }

    /** @param hasShards whether this node follows the stream, and so may become its leader */
    void handleTick(boolean hasShards) {
        isCheckingLeader &= !hasResponse;
        boolean mayLead = hasShards || isCheckingLeader;
        double slowResponseTickCount = hasResponse ? TIMEOUT_PER_SILENCE * silentTickCount : 0;
        setTimeout(Math.max(TIMEOUT_DECAY_PER_TICK * timeoutTickCount, slowResponseTickCount));
        failCalls(target, call -> context.hasElapsed(call.startNanos(), getTimeout(call)));
        boolean isSilent = !hasResponse && (hasFailure || !target.calls().isEmpty());
        hasResponse = false;
        hasFailure = false;
        if (isSilent) {
            silentTickCount++;
        } else if (silentTickCount > 0) {
            endSilence();
        }
        if (silentTickCount >= TICKS_BEFORE_READING_RECORD
                || (isSilent && target.record().getLeaderId().isEmpty())) {
            findLeader(mayLead);
        }
        if (isSilent && mayLead) {
            // A large message or a slow store delays the other calls, but not this one.
            long term = target.record().getTerm();
            context.handleResult(callLeader(LogRequest.newBuilder()), _ -> {}, _ -> {
                if (target.record().getTerm() == term) {
                    silentTickCount += TICKS_PER_FAILED_HEARTBEAT;
                    silenceCheck.recordFailedHeartbeat();
                }
            });
        }
    }

    private void endSilence() {
        silentTickCount = 0;
        silenceCheck = new LeaderSilenceCheck(context, streamIndex);
    }

    private void setTimeout(double tickCount) {
        timeoutTickCount = Math.clamp(tickCount, LogConfiguration.TICKS_PER_LEADER_TIMEOUT, MAX_TIMEOUT_TICK_COUNT);
    }

    /** Reads the stream's record, and claims the stream if {@code mayLead} and its leader has resigned or timed out. */
    void findLeader(boolean mayLead) {
        if (isFindingLeader) {
            return;
        }
        isFindingLeader = true;
        CompletableFuture<StreamRecord> current = StoredStream.readStream(context.store, prefix)
                .thenCompose(stream -> {
                    boolean isSilent = !hasResponse
                            && silentTickCount > 0
                            && stream.record().getTerm() == target.record().getTerm();
                    if (isSilent && mayLead) {
                        silenceCheck.queryWitnesses(stream.record());
                    }
                    boolean hasTimedOut = isSilent
                            && silentTickCount >= (int) timeoutTickCount
                            && silenceCheck.allowsClaim(stream.record(), silentTickCount);
                    return mayLead
                                    && (hasTimedOut
                                            || stream.record().getLeaderId().isEmpty())
                                    && !claimDeferral.tryDeferClaim(stream.record())
                            ? localLeaders.claimStream(streamIndex, stream)
                            : CompletableFuture.completedFuture(stream.record());
                });
        context.handleResult(current, this::handleRecord, error -> {
            isFindingLeader = false;
            isCheckingLeader = false;
            damageHandler.accept(error);
        });
    }

    private void handleRecord(StreamRecord record) {
        isFindingLeader = false;
        Target previous = target;
        if (record.getTerm() == previous.record().getTerm()
                && record.getLeaderId().equals(previous.record().getLeaderId())) {
            return;
        }
        if (previous.record().getTerm() > 0) {
            setTimeout(2 * timeoutTickCount);
        }
        endSilence();
        target = createTarget(record);
        failCalls(previous, _ -> true);
    }

    /** Call it after the host has terminated. */
    void failCalls() {
        failCalls(target, _ -> true);
    }

    private void failCalls(Target leader, Predicate<Call> filter) {
        leader.calls().stream()
                .filter(filter)
                .sorted(Comparator.comparingLong(Call::number))
                .forEach(call -> call.result().completeExceptionally(createLeaderChangeError()));
    }

    private MergepoolException createLeaderChangeError() {
        return new MergepoolException(
                ErrorCode.UNAVAILABLE, "The leader of log stream " + streamIndex + " is changing or does not respond");
    }
}
