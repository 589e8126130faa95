package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.AccessHistory;
import io.mergepool.protocol.CatalogDelta;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.DeduplicationIndex;
import io.mergepool.shard.ownership.NodeMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as the leader of a stream: claiming, recovering, serving, and then ended. Requests wait while it is not yet
 * serving. Leader loop only.
 */
@SuppressWarnings("UndefinedEquals") // CompletableFuture compares by identity.
final class StreamLeader {
    /** @param earlierRenewalCount how many renewals of the lease were sent before the call arrived */
    private record Call(LogRequest request, CompletableFuture<LogResponse> result, long earlierRenewalCount) {}

    private record Parts(
            SlotPipeline pipeline,
            CommitAdmission commits,
            ProposalAdmission proposals,
            StreamAdmission admission,
            SectionDelivery delivery,
            StreamTrimmer trimmer,
            LeaderCatalog catalog,
            IndexCheckpointer indexCheckpointer) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(StreamLeader.class);
    /** In leader timeouts. */
    private static final int REFUSED_SLOT_TIMEOUT = 6;

    private static final Duration RECOVERY_RETRY_INTERVAL = Duration.ofSeconds(2);

    private final LeaderTerm term;
    private final Supplier<List<NodeMember>> members;
    private final Runnable localDemandListener;
    private final LeaderLease lease;
    private final AssemblerSelection assemblers;
    private final MemoryReservation memory;
    private final Set<CompletableFuture<LogResponse>> unansweredCalls = new LinkedHashSet<>();
    /** {@link InboundRecords} bounds the commit records among them. */
    private final List<Call> waitingCalls = new ArrayList<>();

    private @Nullable Parts parts;
    /** Why the last recovery failed, until one succeeds. */
    private @Nullable Throwable recoveryError;

    /** Until this term serves. */
    private Optional<AccessHistory> previousAccesses;

    private boolean isResigning;

    /**
     * @param localDemandListener takes the place of a DemandNotification to this node
     * @param previousAccesses present only if this node has served the term directly before this one
     */
    StreamLeader(
            LeaderTerm term,
            TermWitness localWitness,
            Supplier<List<NodeMember>> members,
            Runnable localDemandListener,
            Optional<AccessHistory> previousAccesses) {
        this.previousAccesses = previousAccesses;
        this.term = term;
        this.members = members;
        this.localDemandListener = localDemandListener;
        this.lease = new LeaderLease(term, localWitness, members, this::resumeCalls);
        this.assemblers = new AssemblerSelection(term);
        this.memory = term.host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        var _ = term.termination.thenRun(() -> {
            MergepoolException error = term.createEndedError();
            List.copyOf(unansweredCalls).forEach(call -> call.completeExceptionally(error));
            memory.close();
        });
    }

    /** Completes with the stream's record once this node, or another, has claimed the next term. */
    CompletableFuture<StreamRecord> claimStream() {
        StreamRecord previous = term.getStream().record();
        long claimNanos = term.loop.getNanoTime();
        CompletableFuture<Void> claim = term.editRecord(record -> record.setTerm(term.number)
                .setLeaderId(term.host.nodeId)
                .setLeaderAddress(term.host.configuration.address())
                .setLeaseMillis(term.configuration.getLeaderLease().toMillis()));
        term.handleResult(claim, _ -> {
            lease.recordResponse(claimNanos);
            recoverStream(HostContext.combineFutures(List.of(
                    lease.awaitEarlierLeases(previous), term.rollbackCheck.queryMembers(members.get(), previous))));
            term.clearRefusalWhenWritable();
            handleTick();
        });
        return claim.handle((_, _) -> term.getStream().record());
    }

    /** Another leader would find the same damage, so this one keeps the stream, reports it and tries again. */
    private void recoverStream(CompletableFuture<Void> previousLeaseExpiry) {
        CompletableFuture<StreamRecovery.Result> recovery = new StreamRecovery(term).recoverStream();
        term.handleResult(
                recovery.handle(
                        (_, error) -> error != null && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)),
                isDamaged -> {
                    if (isDamaged) {
                        term.confirmDamage(() -> {
                            reportDamage(recovery.exceptionNow());
                            term.scheduleTask(RECOVERY_RETRY_INTERVAL, () -> recoverStream(previousLeaseExpiry));
                        });
                    } else {
                        term.handleResult(
                                recovery,
                                recovered -> term.handleResult(previousLeaseExpiry, _ -> startServing(recovered)));
                    }
                });
    }

    private void reportDamage(Throwable error) {
        if (recoveryError == null) {
            LOGGER.error("Cannot recover log stream {}: {}", term.streamIndex, error.getMessage());
        }
        recoveryError = error;
        if (isResigning) {
            term.endTerm();
        } else {
            resumeCalls();
        }
    }

    private void startServing(StreamRecovery.Result recovered) {
        LOGGER.info(
                "Leading log stream {} in term {} from slot {}", term.streamIndex, term.number, recovered.endSlot());
        term.host.metrics.leaderTerms.increment();
        recoveryError = null;
        Map<ShardId, StreamShard> shards = recovered.shards();
        term.rollbackCheck.startServing(shards);
        ArchiveStore archives = new ArchiveStore(term, shards);
        SectionDelivery delivery = new SectionDelivery(term, shards, archives, recovered.endSlot());
        IndexCheckpointer indexCheckpointer = recovered.indexCheckpointer();
        DeduplicationIndex index = indexCheckpointer.getIndex();
        LeaderCatalog catalog = recovered.catalog();
        SlotPipeline pipeline =
                new SlotPipeline(term, shards, index, catalog, recovered.endSlot(), (slot, sections) -> {
                    catalog.handleCommittedSlot(slot);
                    delivery.addCommittedSlot(sections);
                    indexCheckpointer.handleCommittedSlot(slot);
                });
        CommitAdmission commits = new CommitAdmission(
                term,
                shards,
                pipeline,
                index,
                new CatalogAdmission(term, catalog, pipeline, new TableEditLogger(term, shards, pipeline)),
                new OwnerDemands(term, localDemandListener),
                lease);
        previousAccesses.or(recovered::accessHistory).ifPresent(commits.statements.conflicts::restoreHistory);
        previousAccesses = Optional.empty();
        StreamAdmission admission = new StreamAdmission(term, shards, pipeline, commits);
        parts = new Parts(
                pipeline,
                commits,
                new ProposalAdmission(term, shards, pipeline, commits, assemblers),
                admission,
                delivery,
                new StreamTrimmer(term, shards, pipeline, admission, catalog, archives),
                catalog,
                indexCheckpointer);
        new LogRepairer(term, pipeline, catalog, indexCheckpointer, archives).startPasses();
        if (isResigning) {
            clearLeader(parts);
        }
        // Fetches carry the credit that appends need.
        waitingCalls.sort(Comparator.comparing(call -> !call.request().hasFetch()));
        resumeCalls();
    }

    private void handleTick() {
        OptionalInt refusedBytes = parts == null || term.store.findRefusal().isEmpty()
                ? OptionalInt.empty()
                : parts.pipeline().findStalledSlotBytes(REFUSED_SLOT_TIMEOUT);
        if (refusedBytes.isPresent() && SafetyRule.REFUSED_SLOT_ENDS_TERM.isEnforced()) {
            // The next term fences the slot. A full store may still take the small slots that a drop or takeover needs.
            term.handleResult(
                    term.editRecord(record -> record.setRefusedSlotBytes(refusedBytes.getAsInt())),
                    _ -> term.endTerm());
            term.scheduleTask(term.configuration.leaderTimeout().multipliedBy(REFUSED_SLOT_TIMEOUT), term::endTerm);
            return;
        }
        lease.handleTick(parts != null && !isResigning);
        term.memory.updateWindows();
        if (parts != null && !isResigning) {
            parts.commits().handleTick();
            parts.pipeline().logCredits();
            assemblers.handleTick(parts.pipeline().getStoredBytes());
            parts.delivery().handleTick();
            parts.trimmer().handleTick();
            parts.indexCheckpointer().handleTick();
            // InboundRecords reserves the requests and the body of a slot in flight, and this its sections.
            memory.setBytes(parts.pipeline().getUncommittedBytes()
                    + parts.commits().getMemoryBytes()
                    + parts.delivery().computeBufferedBytes()
                    + parts.indexCheckpointer().getIndex().estimateMemoryBytes());
        }
        term.scheduleTask(term.configuration.getTickInterval(), this::handleTick);
    }

    void handleRequest(LogRequest request, CompletableFuture<LogResponse> result) {
        if (!lease.isStoreReachable()) {
            result.completeExceptionally(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The leader of log stream %d cannot reach the store".formatted(term.streamIndex)));
            return;
        }
        dispatchCall(new Call(request, result, lease.getSentRenewalCount()));
        if (!result.isDone()) {
            unansweredCalls.add(result);
            var _ = result.whenComplete((_, _) -> unansweredCalls.remove(result));
        }
    }

    private void dispatchCall(Call call) {
        LogRequest request = call.request();
        Parts serving = parts;
        if (request.getFetch().getIsForRead()) {
            lease.recordUse();
        }
        if (request.getOperationCase() == LogRequest.OperationCase.OPERATION_NOT_SET
                || request.hasCancelledReservationId()) {
            call.result().complete(LogResponse.getDefaultInstance());
        } else if (recoveryError != null) {
            call.result().completeExceptionally(recoveryError);
        } else if (serving == null
                || isResigning
                || (request.getFetch().getOwnerId().isEmpty() && lacksConfirmation(call))) {
            waitingCalls.add(call);
        } else if (request.hasCommit()) {
            serving.commits().handleCommit(request, call.result());
        } else if (request.hasSlotProposal()) {
            serving.proposals().handleProposal(request.getSlotProposal(), call.result());
        } else if (request.hasReservationRequest()) {
            serving.commits().statements.reservations.reserveBytes(request.getReservationRequest(), call.result());
        } else if (request.hasCommitWithdrawal()) {
            serving.commits().withdrawCommits(request.getCommitWithdrawal());
            call.result().complete(LogResponse.getDefaultInstance());
        } else if (request.hasIndexQuery()) {
            term.handleRead(
                    serving.indexCheckpointer().getIndex().findValue(request.getIndexQuery()),
                    value -> serving.pipeline()
                            .runAfterCommit(() -> call.result()
                                    .complete(LogResponse.newBuilder()
                                            .setIndexValue(value)
                                            .build())),
                    error -> call.result()
                            .complete(LogResponse.newBuilder()
                                    .setRefusal(CommitMessages.createRefusal(error))
                                    .build()));
        } else if (request.hasCatalogFetch()) {
            term.rollbackCheck.recordCatalogVersion(request.getCatalogFetch().getStartVersion());
            CatalogDelta delta = serving.catalog()
                    .getCommittedCatalog()
                    .createDelta(request.getCatalogFetch().getStartVersion());
            call.result()
                    .complete(LogResponse.newBuilder()
                            .setCatalogDelta(delta)
                            .setAssemblers(assemblers.getList())
                            .build());
        } else if (request.hasOwnerAppend()) {
            serving.admission().appendForOwner(request, call.result());
        } else {
            request.getFetch()
                    .getPositionsList()
                    .forEach(position ->
                            serving.admission().recordOwnerPosition(position.getShard(), position.getNextSlot()));
            assemblers.recordFetch(request.getFetch());
            LogResponse.Builder response = serving.delivery().answerFetch(request.getFetch());
            response.setIsUnconfirmed(!request.getFetch().getOwnerId().isEmpty() && lacksConfirmation(call));
            serving.commits().handleFetch(request.getFetch(), response);
            call.result()
                    .complete(response.setStoredBytes(serving.pipeline().getStoredBytes())
                            .setCatalogVersion(
                                    serving.catalog().getCommittedCatalog().getVersion())
                            .setStoreRefusal(term.findRefusal().orElse(""))
                            .setAssemblers(assemblers.getList())
                            .build());
        }
    }

    /** Returns whether {@code call} needs the lease, and that is not valid. */
    private boolean lacksConfirmation(Call call) {
        LogRequest request = call.request();
        return (request.getFetch().getIsForRead()
                        || request.getFetch().getIsForStatus()
                        || request.getCatalogFetch().getIsForRead()
                        || request.getCommit().hasCatalogEdit()
                        || request.hasIndexQuery())
                && SafetyRule.LEADER_CONFIRMS_READS_UNDER_LEASE.isEnforced()
                && !lease.confirmRead(call.earlierRenewalCount());
    }

    private void resumeCalls() {
        List<Call> calls = List.copyOf(waitingCalls);
        waitingCalls.clear();
        calls.forEach(this::dispatchCall);
    }

    /** Ends the term so that a successor need not wait for the lease. */
    CompletableFuture<Void> resignTerm() {
        // Before this term serves, the previous lease may still be running, and the record must keep a successor
        // waiting.
        if (!isResigning && parts != null) {
            clearLeader(parts);
        }
        isResigning = true;
        return term.termination;
    }

    private void clearLeader(Parts serving) {
        serving.commits().refuseWaitingCommits();
        if (term.findRefusal().isEmpty() && SafetyRule.RESIGNING_LEADER_LOGS_ACCESS_HISTORY.isEnforced()) {
            createAccessHistory().ifPresent(serving.pipeline()::logAccessHistory);
        }
        serving.pipeline()
                .runAfterCommit(() -> term.handleResult(
                        term.editRecord(record -> serving.trimmer()
                                .setCommittedEndSlot(record)
                                .clearWitnesses()
                                .clearLeaderId()
                                .clearLeaderAddress()),
                        _ -> term.endTerm()));
    }

    /** Returns nothing unless this term has served. */
    Optional<AccessHistory> createAccessHistory() {
        return Optional.ofNullable(parts)
                .map(serving -> serving.commits().statements.conflicts.createHistory(term.loop.getNanoTime()));
    }

    void endTerm() {
        term.endTerm();
    }
}
