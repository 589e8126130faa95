package io.mergepool.shard.wal;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitVerdicts;
import io.mergepool.protocol.LeaderAddress;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.SlotPlan;
import io.mergepool.protocol.SlotProposal;
import io.mergepool.protocol.SlotState;
import io.mergepool.shard.HostContext;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.TransferClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node as an assembler of one term: it proposes the blind writes that senders give it to the leader, uploads the slots that the
 * leader plans for them, and forwards their sections. See "Assemblers" in docs/internals/commit-log.md. Leader loop only.
 */
@SuppressWarnings("UndefinedEquals") // CompletableFuture compares by identity.
final class SlotAssembler {
    private static final class Proposal {
        final ProposedSlot slot;
        final MemoryReservation memory;
        boolean hasVerdicts;

        @Nullable
        CompletableFuture<SlotState> upload;

        Proposal(ProposedSlot slot, MemoryReservation memory) {
            this.slot = slot;
            this.memory = memory;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(SlotAssembler.class);
    /** In record_bytes. */
    private static final long TARGET_PROPOSAL_BYTES = 4L << 20;

    /** Four times a leader's. The store's latency limits the slots of one leader, but not the total of its assemblers. */
    private static final long BYTES_PER_PUT = 384 << 10;

    /** In leader timeouts. */
    private static final int PROPOSAL_TIMEOUT = 20;

    final LeaderAddress term;

    private final HostContext host;
    private final EventLoop loop;
    private final int streamIndex;
    private final LogPeers peers;
    private final SectionForwarder forwarder;
    private final LongSupplier proposalIds;
    private final RetryingStore store;
    private final SlotBudget budget;
    private final SlotUploader uploader;
    private final MemoryReservation memory;
    private final Set<CompletableFuture<LogResponse>> unansweredCalls = new LinkedHashSet<>();
    private final Deque<ProposedSlot.Call> queuedCalls = new ArrayDeque<>();
    private final Map<Long, Proposal> proposalsById = new HashMap<>();
    private long queuedBytes;
    private long proposalStartNanos;
    /** From the start of the last proposal to its verdicts. The budget paces the uploads, so the next one starts that much earlier. */
    private long preparationNanos;
    /** From the scheduling of a proposal until its verdicts arrive. A leader whose pipeline is full thus gets larger slots. */
    private boolean isProposing;

    private boolean isClosed;

    SlotAssembler(
            HostContext host,
            int streamIndex,
            LeaderAddress term,
            LogPeers peers,
            SectionForwarder forwarder,
            LongSupplier proposalIds,
            RandomGenerator random) {
        this.host = host;
        this.loop = host.environment.leaderLoop();
        this.streamIndex = streamIndex;
        this.term = term;
        this.peers = peers;
        this.forwarder = forwarder;
        this.proposalIds = proposalIds;
        LogConfiguration configuration = host.configuration.log();
        this.store = new RetryingStore(host.environment.store(), loop, random);
        this.budget = new SlotBudget(loop::getNanoTime, configuration.minSlotInterval(), configuration.putsPerSecond());
        this.uploader = new SlotUploader(host.environment.store(), store, loop, budget);
        this.memory = host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
    }

    /** Returns the response after which the sender, knowing that nothing was logged, sends the record to the leader. */
    static LogResponse createReturn() {
        return LogResponse.newBuilder()
                .setRefusal(CommitMessages.createRefusal(
                        new MergepoolException(ErrorCode.NOT_OWNER, "The assembler has returned the record")))
                .build();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Completes when the calls that have arrived so far are answered. */
    CompletableFuture<Void> awaitCalls() {
        return HostContext.combineFutures(unansweredCalls).exceptionally(_ -> null);
    }

    void addRecord(LogRequest request, CompletableFuture<LogResponse> result) {
        trackCall(result);
        queueCall(new ProposedSlot.Call(request, result, true));
        scheduleProposal();
    }

    private void trackCall(CompletableFuture<LogResponse> result) {
        unansweredCalls.add(result);
        var _ = result.whenComplete((_, _) -> unansweredCalls.remove(result));
    }

    private void queueCall(ProposedSlot.Call call) {
        queuedCalls.add(call);
        queuedBytes += call.request().getRecordBytes();
    }

    private void scheduleProposal() {
        if (!isProposing && !queuedCalls.isEmpty()) {
            isProposing = true;
            long delayNanos = Math.max(0, budget.getDelay().toNanos() - preparationNanos);
            loop.schedule(Duration.ofNanos(queuedBytes >= TARGET_PROPOSAL_BYTES ? 0 : delayNanos), this::combineCalls);
        }
    }

    private void combineCalls() {
        if (isClosed) {
            return;
        }
        proposalStartNanos = loop.getNanoTime();
        List<ProposedSlot.Call> calls = new ArrayList<>();
        long sizeBytes = 0;
        while (!queuedCalls.isEmpty() && sizeBytes < TARGET_PROPOSAL_BYTES) {
            calls.add(queuedCalls.removeFirst());
            sizeBytes += calls.getLast().request().getRecordBytes();
        }
        queuedBytes -= sizeBytes;
        MemoryReservation slotMemory = memory.createChild();
        // InboundRecords counts the requests and the slot's body, and this its sections.
        slotMemory.forceReserveBytes(sizeBytes);
        handleResult(
                CompletableFuture.supplyAsync(() -> new ProposedSlot(calls, slotMemory), host.environment.workers()),
                slot -> sendProposal(new Proposal(slot, slotMemory)));
    }

    private void sendProposal(Proposal proposal) {
        long id = proposalIds.getAsLong();
        proposalsById.put(id, proposal);
        SlotProposal.Builder message = SlotProposal.newBuilder()
                .setProposalId(id)
                .setTerm(term.getTerm())
                .setAssembler(peers.self);
        proposal.slot.describeCommits(message);
        EventLoop.Timer timeout =
                loop.schedule(host.configuration.log().leaderTimeout().multipliedBy(PROPOSAL_TIMEOUT), this::close);
        LogRequest request = LogRequest.newBuilder()
                .setStreamIndex(streamIndex)
                .setSlotProposal(message)
                .build();
        handleResult(peers.callPeer(term.getLeader(), request), response -> {
            timeout.cancel();
            proposalsById.remove(id);
            applyVerdicts(proposal, response.getVerdicts());
            proposal.slot.answerCalls();
            proposal.memory.close();
            scheduleProposal();
        });
    }

    private void applyVerdicts(Proposal proposal, CommitVerdicts verdicts) {
        if (!proposal.hasVerdicts) {
            proposal.hasVerdicts = true;
            isProposing = false;
            preparationNanos = loop.getNanoTime() - proposalStartNanos;
            proposal.slot.applyVerdicts(
                    verdicts,
                    call -> call.result().complete(createReturn()),
                    call -> queueCall(new ProposedSlot.Call(call.request(), call.result(), false)));
        }
    }

    /** Answers when the upload has ended, or earlier with PENDING. The leader then repeats {@code plan}. */
    void handlePlan(SlotPlan plan, CompletableFuture<LogResponse> result) {
        Proposal proposal = proposalsById.get(plan.getProposalId());
        if (proposal == null) {
            result.completeExceptionally(SlotAssemblers.createUnknownProposalError(plan));
            return;
        }
        if (proposal.upload == null) {
            applyVerdicts(proposal, plan.getVerdicts());
            proposal.upload = uploadSlot(plan, proposal.slot.createSections(plan));
        }
        trackCall(result);
        EventLoop.Timer timer = loop.schedule(
                host.configuration.log().getTickInterval().multipliedBy(2),
                () -> result.complete(LogResponse.newBuilder()
                        .setSlotState(SlotState.getDefaultInstance())
                        .build()));
        var _ = proposal.upload.thenAccept(state -> {
            timer.cancel();
            result.complete(LogResponse.newBuilder().setSlotState(state).build());
        });
        scheduleProposal();
    }

    private CompletableFuture<SlotState> uploadSlot(SlotPlan plan, ListMultimap<LogPeer, LogSection> sectionsByOwner) {
        ListMultimap<LogPeer, EncodedSection> encodedSections = ImmutableListMultimap.copyOf(Multimaps.transformValues(
                sectionsByOwner,
                section -> new EncodedSection(section.getShard(), section.getSlot(), section.toByteString(), null)));
        byte[] body = SlotCodec.encodeSlot(
                plan.getKeys(0), plan.getContent().toBuilder(), List.copyOf(encodedSections.values()));
        CompletableFuture<Boolean> upload = uploader.uploadSlot(
                plan.getKeysList(), body, (double) body.length / BYTES_PER_PUT, TransferClass.CRITICAL);
        Multimaps.asMap(encodedSections)
                .forEach((owner, sections) ->
                        forwarder.forwardSections(streamIndex, plan.getHistoryId(), owner, sections));
        int sizeBytes = body.length;
        host.metrics.assembledBytes.increment(sizeBytes);
        return upload.thenApply(isStored -> SlotState.newBuilder()
                .setState(isStored ? SlotState.State.STORED : SlotState.State.FENCED)
                .setSizeBytes(sizeBytes)
                .build());
    }

    /** A failure closes this assembler: it has lost the leader, or the term has ended. */
    private <T> void handleResult(CompletableFuture<T> future, Consumer<T> handler) {
        var _ = future.whenComplete((value, error) -> loop.execute(() -> {
            if (error != null && !isClosed) {
                LOGGER.info(
                        "Stopped assembling slots of log stream {} in term {}: {}",
                        streamIndex,
                        term.getTerm(),
                        HostContext.unwrapError(error).toString());
                close();
            } else if (!isClosed) {
                handler.accept(value);
            }
        }));
    }

    /** Returns the records that it has not proposed. The outcome of the others is unknown. */
    void close() {
        isClosed = true;
        store.close();
        memory.close();
        proposalsById.clear();
        queuedCalls.forEach(call -> call.result().complete(createReturn()));
        queuedCalls.clear();
        MergepoolException error = new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "The leader of log stream %d is changing or does not respond".formatted(streamIndex));
        List.copyOf(unansweredCalls).forEach(call -> call.completeExceptionally(error));
    }
}
