package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRefusal;
import io.mergepool.protocol.DemandAnswer;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.ledger.DeduplicationIndex;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Logs each commit record whole in one slot, or refuses it. A record waits while one of its shards is closed, unknown or without
 * credit, and delays no other record meanwhile. See journal/atomic-admission.md. Leader loop only.
 */
final class CommitAdmission implements StatementAdmission.Calls {
    // In leader timeouts. The sender of a record that has waited this long checks the catalog, and sends it again.
    private static final double MAX_WAIT = 20;
    /** Its sender then also checks the request's deadline and cancellation. The request keeps its position. */
    private static final double MAX_QUEUED_WAIT = 2;

    private static final double MAX_WAIT_WITHOUT_OWNER = 2;
    private static final double OWNER_TIMEOUT = 1;
    private static final double PREPARING_OWNER_TIMEOUT = 10;

    private static final int DEMAND_NUMBER_BITS = 40;

    final StatementAdmission statements;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final DeduplicationIndex index;
    private final CatalogAdmission catalog;
    private final CreditPolicy credits;
    private final WaitingCommits waitingCommits;
    private final OwnerDemands demands;
    private final LeaderLease lease;
    private final OpenBulkCommits bulkCommits;
    private final CommitRetries retries;
    private long lastDemandId;

    CommitAdmission(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            SlotPipeline pipeline,
            DeduplicationIndex index,
            CatalogAdmission catalog,
            OwnerDemands demands,
            LeaderLease lease) {
        this.lease = lease;
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
        this.index = index;
        this.catalog = catalog;
        this.credits = new CreditPolicy(term, shards, pipeline);
        // A tenant's waiting records thus leave room in its share of the budget for those that need not wait.
        InboundRecords records = term.memory.records;
        this.waitingCommits = new WaitingCommits(
                Math.min(term.host.configuration.backlogBound().maxBytes() / 4, records.getBudgetBytes()),
                records.getMaxSmallRecordBytes());
        this.demands = demands;
        this.retries = new CommitRetries(term, pipeline, this::tryCommit);
        this.statements = new StatementAdmission(term, shards, pipeline, retries, this);
        this.bulkCommits = statements.bulkCommits;
        this.lastDemandId = term.number << DEMAND_NUMBER_BITS;
    }

    void handleCommit(LogRequest request, CompletableFuture<LogResponse> result) {
        PendingCommit commit = new PendingCommit(request, index, result, createDemandId(), term.loop.getNanoTime());
        if (statements.handleArrival(commit)) {
            result.complete(LogResponse.newBuilder()
                    .setOutcome(CommitOutcome.getDefaultInstance())
                    .build());
        } else {
            tryCommit(commit);
        }
    }

    /** Returns a part of a ProposedCommit. Nobody reads its result. */
    PendingCommit createProposedCommit(LogRequest request) {
        PendingCommit commit =
                new PendingCommit(request, index, new CompletableFuture<>(), createDemandId(), term.loop.getNanoTime());
        commit.isProposed = true;
        return commit;
    }

    /** Logs {@code records}, which have passed {@link #checkRecord} in this task, with their {@code rows}, or else logs nothing. */
    boolean tryLogRows(List<PendingCommit> records, PendingCommit rows) {
        CreditPolicy.Claim claim = credits.startClaim(rows.record.getTenantName());
        boolean isAdmitted = checkRecord(rows)
                && checkBatches(rows, claim)
                && rows.blockedBatches.isEmpty()
                && retries.hasCapacity(rows)
                && !isDelayedByIndexOrEdits(rows);
        if (isAdmitted) {
            records.forEach(record -> logCommit(record, claim));
            logCommit(rows, claim);
        }
        return isAdmitted;
    }

    /** Returns false if {@code commit} is answered, or waits for something else than its shards or the log's capacity. */
    boolean checkRecord(PendingCommit commit) {
        if (term.senderFence.isRevoked(commit.request.getSenderLease())
                && SafetyRule.WAITING_RECORD_OF_REVOKED_SENDER_IS_REFUSED.isEnforced()) {
            refuseCommit(
                    commit,
                    new MergepoolException(ErrorCode.UNAVAILABLE, "The lease of the record's sender is revoked"));
            return false;
        }
        if (!checkNewRequest(commit) || !checkCatalog(commit)) {
            return false;
        }
        Optional<String> storeRefusal = term.findRefusal();
        if (storeRefusal.isPresent() && !commit.mayUseReserve()) {
            refuseCommit(
                    commit,
                    new MergepoolException(
                            ErrorCode.UNAVAILABLE, "The object store refuses writes: " + storeRefusal.get()));
            return false;
        }
        if (term.senderFence.isPastDeadline(commit.request.getSenderLease())
                && SafetyRule.LEADER_CHECKS_DEADLINE.isEnforced()) {
            refuseCommit(commit, createRepeatError("its deadline has passed"));
            return false;
        }
        return checkBulkStep(commit) && statements.checkConflicts(commit);
    }

    /** Lists the blocked batches of {@code commit}. Returns false if it is refused instead. */
    private boolean checkBatches(PendingCommit commit, CreditPolicy.Claim claim) {
        commit.blockedBatches.clear();
        for (PendingCommit.Batch batch : commit.batches) {
            StreamShard shard = shards.get(batch.shardId);
            batch.shard = shard;
            if (shard != null && shard.isOwnerBeyond(pipeline.getOpenSlot())) {
                MergepoolException error = term.createRollbackError(pipeline.getOpenSlot(), shard);
                stopWaiting(commit);
                term.confirmDamage(() -> refuseCommit(commit, error));
                return false;
            }
            if (shard != null && shard.isPositionUnknown) {
                term.rollbackCheck.readManifestPosition(shard, () -> handleOpenedShard(batch.shardId));
                commit.blockedBatches.add(batch);
                continue;
            }
            boolean isClosed =
                    shard != null && !shard.isOpen && SafetyRule.CLOSED_SHARD_GETS_NO_BLIND_WRITE.isEnforced();
            if (shard == null || isClosed || !tryAdmitBatch(batch, shard, claim)) {
                commit.blockedBatches.add(batch);
            }
        }
        return true;
    }

    /** Logs {@code commit}, refuses it or leaves it waiting. Every check is made in the task that logs it. */
    private void tryCommit(PendingCommit commit) {
        CreditPolicy.Claim claim = credits.startClaim(commit.record.getTenantName());
        if (!checkRecord(commit) || !checkBatches(commit, claim)) {
            return;
        }
        if (SafetyRule.RECORD_IS_LOGGED_WHOLE.isRemoved() && !commit.blockedBatches.isEmpty()) {
            addEntries(
                    commit,
                    commit.batches.stream()
                            .filter(batch -> !commit.blockedBatches.contains(batch))
                            .toList(),
                    claim);
            commit.batches.retainAll(commit.blockedBatches);
            pipeline.runAfterCommit(() -> {});
        }

        // A record without rows never waits behind rows.
        boolean needsCapacity = commit.blockedBatches.isEmpty()
                && !retries.hasCapacity(commit)
                && OutboundRecords.hasRows(commit.request.getCommit());
        if (commit.blockedBatches.isEmpty() && !needsCapacity && !isDelayedByIndexOrEdits(commit)) {
            logCommit(commit, claim);
        } else if (tryWait(commit, commit.listShardConditions(), needsCapacity)) {
            demands.addDemands(commit);
        }
    }

    private boolean isDelayedByIndexOrEdits(PendingCommit commit) {
        return (index.isFull() && !commit.mayUseReserve())
                || commit.catalogChange
                        .filter(change ->
                                catalog.isDelayed(commit.request.getCommit().getCatalogEdit(), change))
                        .isPresent();
    }

    /** A begin or abort record needs nothing of the owner, which applies it in memory. */
    private boolean tryAdmitBatch(PendingCommit.Batch batch, StreamShard shard, CreditPolicy.Claim claim) {
        if (batch.rows.hasBulk()) {
            return !batch.isBulkCommit() || batch.hasGrant() || SafetyRule.BULK_COMMIT_NEEDS_GRANTS.isRemoved();
        }
        return batch.hasGrant() || claim.tryAddBatch(shard, batch.rows);
    }

    /** Returns false if {@code commit} waits for the index, or is answered by it. */
    private boolean checkNewRequest(PendingCommit commit) {
        if (!commit.record.hasRequest()) {
            return true;
        }
        if (commit.isReadingIndex) {
            return false;
        }
        CompletableFuture<Void> read = commit.repeatCheck.readIndex();
        if (read != null) {
            waitForIndex(commit, read);
            return false;
        }
        CommitOutcome outcome = commit.repeatCheck.findOutcome();
        if (outcome == null || SafetyRule.LEADER_DROPS_REPEATS.isRemoved()) {
            return true;
        }
        if (commit.isProposed) {
            return false;
        }
        term.host.metrics.duplicateWrites.increment();
        stopWaiting(commit);
        Runnable answer = () -> answerCommit(
                commit, LogResponse.newBuilder().setOutcome(outcome).setIsRepeat(outcome.hasRowCount()));
        if (SafetyRule.REPEAT_AT_LEADER_WAITS_FOR_ORIGINAL.isEnforced()) {
            pipeline.runAfterCommit(answer);
        } else {
            answer.run();
        }
        return false;
    }

    /** Returns false if the catalog refuses {@code commit}. The refusal waits until the edits that may have caused it are durable. */
    private boolean checkCatalog(PendingCommit commit) {
        try {
            commit.catalogChange = catalog.checkRequest(commit.request.getCommit());
            return true;
        } catch (MergepoolException error) {
            stopWaiting(commit);
            if (error.getCode() == ErrorCode.CORRUPT_DATA) {
                term.confirmDamage(() -> refuseCommit(commit, error));
            } else if (SafetyRule.CATALOG_REFUSAL_WAITS_FOR_EDITS.isRemoved()) {
                refuseCommit(commit, error);
            } else if (error.getReason() != ErrorReason.STALE_CATALOG
                    || !statements.tryRefuseOutdatedPlan(commit, error)) {
                pipeline.runAfterCommit(() -> refuseCommit(commit, error));
            }
            return false;
        }
    }

    private void waitForIndex(PendingCommit commit, CompletableFuture<Void> read) {
        if (!tryWait(commit, List.of(), false)) {
            return;
        }
        commit.isReadingIndex = true;
        commit.blockedBatches.clear();
        term.handleRead(
                read,
                _ -> {
                    commit.isReadingIndex = false;
                    if (waitingCommits.findCommit(commit.demandId) != null) {
                        tryCommit(commit);
                    }
                },
                error -> refuseCommit(commit, error));
    }

    /** Returns false if {@code commit} repeats an open begin record, or is refused. */
    private boolean checkBulkStep(PendingCommit commit) {
        Optional<CommitOutcome> outcome = bulkCommits.findBeginOutcome(commit);
        if (outcome.isPresent()) {
            stopWaiting(commit);
            pipeline.runAfterCommit(
                    () -> answerCommit(commit, LogResponse.newBuilder().setOutcome(outcome.get())));
            return false;
        }
        Optional<MergepoolException> refusal = bulkCommits.findRefusal(commit);
        refusal.ifPresent(error -> refuseCommit(commit, error));
        return refusal.isEmpty();
    }

    @Override
    public long createDemandId() {
        return ++lastDemandId;
    }

    @Override
    public boolean tryWait(PendingCommit commit, List<WaitCondition> conditions, boolean needsCapacity) {
        boolean isWaiting = !commit.isProposed && waitingCommits.tryAddCommit(commit);
        if (isWaiting) {
            retries.setConditions(commit, conditions, needsCapacity);
        } else {
            refuseCommit(
                    commit,
                    new MergepoolException(
                            ErrorCode.NOT_OWNER,
                            ErrorReason.LEADER_MEMORY_FULL,
                            "Too many of the tenant's records are waiting in log stream " + term.streamIndex));
        }
        return isWaiting;
    }

    @Override
    public void stopWaiting(PendingCommit commit) {
        waitingCommits.removeCommit(commit);
        retries.removeCommit(commit);
    }

    private void logCommit(PendingCommit commit, CreditPolicy.Claim claim) {
        stopWaiting(commit);
        if (commit.request.getCommit().hasCatalogEdit()) {
            catalog.prepareSlot();
        }
        Optional<BulkStep> bulkStep = OpenBulkCommits.findStep(commit);
        boolean needsOwnSlot = bulkStep.isPresent()
                || commit.catalogChange
                        .filter(change -> CatalogAdmission.needsOwnSlot(
                                commit.request.getCommit().getCatalogEdit(), change))
                        .isPresent();
        if (needsOwnSlot) {
            pipeline.finishSlot();
        }
        if (bulkStep.isPresent()) {
            bulkCommits.recordStep(commit, bulkStep.get(), pipeline.getOpenSlot());
        }
        if (bulkStep.isEmpty() || bulkStep.get().hasCommittedBeginSlot()) {
            statements.recordCommit(commit);
        }
        if (commit.record.hasRequest() && !commit.isBeginRecord()) {
            pipeline.addRecord(commit.repeatCheck.createLoggedRecord(), commit.mayUseReserve());
        }
        commit.catalogChange.ifPresent(change ->
                catalog.logChange(commit.request.getCommit().getCatalogEdit(), change, commit.mayUseReserve()));
        commit.findPartitionDropTableId().ifPresent(statements::recordTableChange);
        addEntries(commit, commit.batches, claim);
        if (needsOwnSlot) {
            pipeline.finishSlot();
        }
        CommitOutcome outcome = bulkCommits.findBeginOutcome(commit).orElse(commit.record.getOutcome());
        pipeline.runAfterCommit(
                () -> answerCommit(commit, LogResponse.newBuilder().setOutcome(outcome)));
    }

    private void addEntries(PendingCommit commit, List<PendingCommit.Batch> batches, CreditPolicy.Claim claim) {
        for (PendingCommit.Batch batch : batches) {
            StreamShard shard = requireNonNull(batch.shard);
            LogEntry.Builder builder = CommitMessages.createEntry(batch.rows);
            if (batch.rows.hasBulk()) {
                builder.setKind(LogEntry.Kind.BULK).setBulk(batch.rows.getBulk());
            } else {
                commit.findSnapshot(batch).ifPresent(builder::setSnapshot);
            }
            LogEntry entry = builder.setHasGrant(batch.hasGrant()).build();
            claim.recordLoggedBatch(shard, batch.rows, batch.hasGrant());
            shard.recordEntry(entry, pipeline.getOpenSlot());
            pipeline.addEntry(shard.id, entry);
        }
    }

    @Override
    public void refuseCommit(PendingCommit commit, MergepoolException error) {
        // The coordinator limits a preparation by the deadline of its request, and the sender would by the log's
        // timeout.
        boolean isUnprepared = error.getCode() == ErrorCode.NOT_OWNER && isBeingPrepared(commit);
        refuseCommit(commit, CommitMessages.createRefusal(isUnprepared ? BulkCommit.createUnpreparedError() : error));
    }

    private void refuseCommit(PendingCommit commit, CommitRefusal refusal) {
        if (SafetyRule.REFUSED_RECORD_IS_NEVER_LOGGED.isEnforced()) {
            stopWaiting(commit);
        }
        answerCommit(
                commit, LogResponse.newBuilder().setRefusal(refusal.toBuilder().setIsQueued(commit.isQueued())));
    }

    private void answerCommit(PendingCommit commit, LogResponse.Builder response) {
        demands.removeDemands(commit);
        statements.endChain(commit);
        if (commit.request.getCommit().hasCatalogEdit()) {
            response.setCatalogVersion(catalog.getCommittedVersion());
        }
        if (response.hasRefusal()
                ? !commit.keepsPriority && !CommitMessages.isRepeatedAfter(response.getRefusal())
                : !response.getOutcome().hasBeginSlot()) {
            statements.priorities.removePriority(commit);
        }
        commit.result.complete(response.build());
    }

    @Override
    public MergepoolException createRepeatError(String cause) {
        return new MergepoolException(
                ErrorCode.NOT_OWNER, "Log stream %d cannot log the record: %s".formatted(term.streamIndex, cause));
    }

    /** Applies the answers of {@code fetch}, whose positions are already recorded, and adds its owner's demands to {@code response}. */
    void handleFetch(LogFetch fetch, LogResponse.Builder response) {
        String ownerId = fetch.getOwnerId();
        if (ownerId.isEmpty()) {
            return;
        }
        credits.handleFetch(fetch, response);
        demands.beginFetch(ownerId);
        boolean hasRetry = false;
        for (DemandAnswer answer : fetch.getAnswersList()) {
            PendingCommit commit = waitingCommits.findCommit(answer.getDemandId());
            if (commit != null && answer.hasRefusal()) {
                forwardRefusal(commit, answer.getRefusal());
            } else if (commit != null) {
                commit.addGrants(answer.getGrantsList());
                retries.requestRetry(commit);
                hasRetry = true;
            }
        }
        for (FetchPosition position : fetch.getPositionsList()) {
            hasRetry |=
                    position.hasRoom() && retries.signalCondition(new WaitCondition.ShardChange(position.getShard()));
        }
        if (hasRetry) {
            retries.runRetries();
        }
        demands.finishFetch(ownerId, response);
    }

    /** If this leader has been replaced, {@code commit} may repeat a request that its successor has logged. */
    private void forwardRefusal(PendingCommit commit, CommitRefusal refusal) {
        if (SafetyRule.OWNER_REFUSAL_NEEDS_LEADER_LEASE.isRemoved()) {
            refuseCommit(commit, refusal);
            return;
        }
        if (SafetyRule.REFUSED_RECORD_IS_NEVER_LOGGED.isEnforced()) {
            stopWaiting(commit);
        }
        demands.removeDemands(commit);
        lease.runWhenConfirmed(() -> refuseCommit(commit, refusal));
    }

    /** Call it directly after an OPEN entry of {@code id}. */
    void handleOpenedShard(ShardId id) {
        if (retries.signalCondition(new WaitCondition.ShardChange(id))) {
            retries.runRetries();
        }
    }

    /** The sender of another attempt of {@code request} only sends its record again. */
    void withdrawCommits(RequestIdentity request) {
        for (PendingCommit commit : waitingCommits.listCommits(request)) {
            refuseCommit(commit, createRepeatError("its statement is cancelled"));
            statements.priorities.removePriority(commit);
        }
    }

    /** Call it when the leader resigns, so that the senders know the outcome. */
    void refuseWaitingCommits() {
        waitingCommits
                .listCommits()
                .forEach(commit -> refuseCommit(commit, createRepeatError("its leader is changing")));
    }

    /** Returns whether {@code commit} is a bulk commit record that waits only for grants that its owners can give. */
    private boolean isBeingPrepared(PendingCommit commit) {
        return commit.blockedBatches.stream().anyMatch(PendingCommit.Batch::isBulkCommit)
                && findShardWithoutOwner(commit).isEmpty()
                && commit.batches.stream().allMatch(batch -> batch.shard != null && batch.shard.isOpen);
    }

    private Optional<ShardId> findShardWithoutOwner(PendingCommit commit) {
        return commit.blockedBatches.stream()
                .filter(batch -> batch.shard == null
                        || term.hasElapsed(
                                batch.shard.lastFetchNanos,
                                batch.isBulkCommit() ? PREPARING_OWNER_TIMEOUT : OWNER_TIMEOUT))
                .map(batch -> batch.shardId)
                .findFirst();
    }

    long getMemoryBytes() {
        return statements.getMemoryBytes();
    }

    void handleTick() {
        credits.handleTick();
        catalog.handleTick();
        for (PendingCommit commit : waitingCommits.listCommits()) {
            if (commit.isDelayedByStatement && commit.statementKeys != null) {
                statements.priorities.keepQueuedPriority(commit);
            } else if (isBeingPrepared(commit)) {
                bulkCommits.recordPreparation(commit);
            }
            Optional<ShardId> shard = term.hasElapsed(commit.arrivalNanos, MAX_WAIT_WITHOUT_OWNER)
                    ? findShardWithoutOwner(commit)
                    : Optional.empty();
            if (shard.isPresent()) {
                MergepoolException error =
                        createRepeatError("no node serves shard " + BucketLayout.formatShard(shard.get()));
                refuseCommit(
                        commit,
                        CommitMessages.createRefusal(error).toBuilder()
                                .setUnavailableShard(shard.get())
                                .build());
            } else if (term.hasElapsed(commit.arrivalNanos, commit.isQueued() ? MAX_QUEUED_WAIT : MAX_WAIT)) {
                refuseCommit(
                        commit,
                        createRepeatError(
                                commit.isDelayedByStatement
                                        ? "a conflicting request is still running"
                                        : "an owner of its shards or the store is behind"));
            } else {
                // No signal announces a deadline, a revocation, an edit or a committed attempt of the same request.
                retries.requestRetry(commit);
            }
        }
        statements.handleTick();
        retries.runRetries();
    }
}
