package io.mergepool.shard.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.RequestLookup;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.wal.Commit;
import io.mergepool.shard.wal.ShardLog;
import io.mergepool.shard.write.MutationEvaluator.Changes;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.RowMutation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects a shard's repeated requests, and orders its UPDATE and DELETE statements among its blind writes. A statement is
 * evaluated on a snapshot while the shard is open. It then closes the shard, and is applied only if no write that the snapshot
 * lacks has a key that the statement changes or, if another statement is among those writes, a row that it matches. A large
 * statement is applied in parts, one per call, and the ledger holds the key at which the next one starts.
 */
public final class MutationSequencer {
    private record DeferredRequest(Runnable task, CompletableFuture<RequestOutcome> completion) {}

    /** A statement leaves OPTIMISTIC after repeated conflicts, so it cannot starve. */
    private enum EvaluationMode {
        OPTIMISTIC,
        /** Other statements wait. Blind writes continue, and win for their keys. */
        EXCLUSIVE,
        /** Blind writes wait too. For a statement that names few keys, or whose concurrent writes exceed their memory. */
        CLOSED
    }

    private static final class Statement {
        final RowMutation mutation;
        final @Nullable RequestLookup lookup;
        final CompletableFuture<RequestOutcome> completion;
        final MemoryReservation memory;

        /** The parts that were applied before the current evaluation. */
        @Nullable
        RequestOutcome progress;

        /** Whether another attempt of the request was admitted during the current evaluation. */
        boolean hasLaterPart;

        boolean isChecked;
        boolean hasPartPermit;
        int conflictCount;
        EvaluationMode mode = EvaluationMode.OPTIMISTIC;
        /** The last sequence in the snapshot of the current evaluation. */
        long snapshotSequence;

        Statement(
                RowMutation mutation,
                @Nullable RequestLookup lookup,
                CompletableFuture<RequestOutcome> completion,
                MemoryReservation memory) {
            this.mutation = mutation;
            this.lookup = lookup;
            this.completion = completion;
            this.memory = memory;
        }
    }

    private static final int MAX_OPTIMISTIC_EVALUATION_COUNT = 2;
    private static final int MAX_WAITING_REQUEST_COUNT = 1024;
    /** A statement that changes less than a part divided by this needs neither an ordered scan nor a part permit. */
    private static final int SMALL_STATEMENTS_PER_PART = 16;
    /** A statement that names at most this many keys needs no scan permit. */
    private static final int MAX_LOOKUP_KEY_COUNT = 16;
    /** More concurrent rows than this are compared off the event loop. */
    private static final int MAX_LOOP_COMPARISON_ROW_COUNT = 4096;

    private static final Duration RETRY_AFTER = Duration.ofMillis(200);

    private final HostContext context;
    private final OwnedShard shard;
    private final ShardWriter writer;
    private final LedgerCheckpointSchedule ledgerCheckpoints;
    private final Set<Statement> unansweredStatements = new LinkedHashSet<>();
    private final Map<Statement, ConcurrentWrites> activeStatements = new LinkedHashMap<>();
    private final Map<RequestLookup, CompletableFuture<RequestOutcome>> ledgerWaiters = new LinkedHashMap<>();
    private final Deque<DeferredRequest> deferredRequests = new ArrayDeque<>();
    /** The statement for which all other requests wait. */
    private @Nullable Statement exclusiveRequest;

    public MutationSequencer(
            HostContext context, OwnedShard shard, ShardWriter writer, LedgerCheckpointSchedule ledgerCheckpoints) {
        this.context = context;
        this.shard = shard;
        this.writer = writer;
        this.ledgerCheckpoints = ledgerCheckpoints;
    }

    /** Applies the next part of a statement; see {@link io.mergepool.shard.ShardHost#mutate}. */
    public void submitMutation(
            RowMutation mutation,
            boolean isChecked,
            @Nullable ProducerState request,
            CompletableFuture<RequestOutcome> completion) {
        if (checkCapacity(completion)) {
            mutation.removeTimeout();
            Statement statement = new Statement(
                    mutation,
                    request == null ? null : new RequestLookup(request),
                    completion,
                    context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.STATEMENT));
            statement.isChecked = isChecked;
            unansweredStatements.add(statement);
            var _ = completion.whenComplete((_, _) -> {
                statement.memory.close();
                context.executeOnLoop(() -> unansweredStatements.remove(statement));
            });
            if (shard.getLog().isClosed() || SafetyRule.STATEMENT_READS_ACKNOWLEDGED_WRITES.isRemoved()) {
                scheduleEvaluation(statement);
            } else {
                context.handleResult(
                        ShardLog.awaitAcknowledgedWrites(List.of(shard.getLog())),
                        _ -> scheduleEvaluation(statement),
                        completion::completeExceptionally);
            }
        }
    }

    /** Receives each commit after its publication. */
    void addCommit(Commit commit) {
        activeStatements.forEach((statement, writes) -> {
            if (statement.mode != EvaluationMode.CLOSED && SafetyRule.STATEMENT_COMPARES_BLIND_WRITES.isEnforced()) {
                writes.addCommit(commit);
            }
        });
    }

    /** See {@link io.mergepool.shard.ShardHost#checkMutation}. */
    public CompletableFuture<Void> checkMutation(
            @Nullable RowMutation mutation, @Nullable ProducerState request, Supplier<ShardSnapshot> snapshots) {
        CompletableFuture<RequestOutcome> result = new CompletableFuture<>();
        findProgress(request == null ? null : new RequestLookup(request), result, progress -> {
            if (!writer.refuseWrite(result)) {
                // All rows were checked before the first part, and the statement may be invalid for those that it has
                // changed.
                HostContext.forwardOutcome(
                        checkRows(progress == null ? mutation : null, snapshots).thenApply(_ -> new RequestOutcome(0)),
                        result);
            }
        });
        return result.thenRun(() -> {});
    }

    /** See {@link io.mergepool.shard.ShardHost#findOutcome}. */
    public CompletableFuture<Optional<RequestOutcome>> findOutcome(ProducerState request) {
        if (unansweredStatements.stream()
                .anyMatch(statement -> statement.lookup != null
                        && statement.lookup.getRequest().getRequestHash() == request.getRequestHash())) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The shard is still applying the statement");
        }
        CompletableFuture<RequestOutcome> completeOutcome = new CompletableFuture<>();
        CompletableFuture<Optional<RequestOutcome>> result = new CompletableFuture<>();
        HostContext.forwardOutcome(completeOutcome.thenApply(Optional::of), result);
        findProgress(
                new RequestLookup(request),
                completeOutcome,
                progress -> HostContext.forwardOutcome(
                        progress == null
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : writer.completeAfterWrites(Optional.of(progress)),
                        result));
        return result;
    }

    private CompletableFuture<Void> checkRows(@Nullable RowMutation mutation, Supplier<ShardSnapshot> snapshots) {
        return mutation == null
                ? CompletableFuture.completedFuture(null)
                : context.mutationScanPermits.runTask(
                        shard.getTenantName(),
                        () -> CompletableFuture.runAsync(
                                () -> createEvaluator(mutation).checkRows(snapshots.get()),
                                context.environment.background()));
    }

    /**
     * Answers a request that is complete or that this node cannot serve. For any other it calls {@code continuation} with
     * the parts applied so far, or with null if there are none: at once, unless the ledger has to read from the store.
     */
    private void findProgress(
            @Nullable RequestLookup lookup,
            CompletableFuture<RequestOutcome> completion,
            Consumer<@Nullable RequestOutcome> continuation) {
        if (!shard.isServing()) {
            completion.completeExceptionally(context.createNotOwnerError(shard.getId()));
            return;
        }
        CompletableFuture<Void> read = lookup == null ? null : prepareLedger(lookup);
        if (read != null) {
            ledgerWaiters.put(lookup, completion);
            context.handleResult(
                    read,
                    _ -> {
                        ledgerWaiters.remove(lookup);
                        findProgress(lookup, completion, continuation);
                    },
                    error -> {
                        ledgerWaiters.remove(lookup);
                        completion.completeExceptionally(
                                shard.isLeaseValid() ? error : context.createNotOwnerError(shard.getId()));
                    });
            return;
        }
        RequestOutcome outcome;
        try {
            outcome = lookup == null ? null : shard.getLedger().findOutcome(lookup);
        } catch (MergepoolException error) {
            completion.completeExceptionally(error);
            return;
        }
        if (outcome != null && outcome.isComplete() && SafetyRule.OWNER_APPLIES_REQUEST_ONCE.isEnforced()) {
            context.metrics.duplicateWrites.increment();
            HostContext.forwardOutcome(
                    writer.completeAfterWrites(outcome.withSkippedKeys(context.skippedKeys.getKeys(
                            shard.getManifest(), requireNonNull(lookup).getRequest()))),
                    completion);
        } else {
            continuation.accept(outcome);
        }
    }

    /** An entry of format version 1 also matches other content, so it is not used while its expiry may be overdue. */
    @Nullable
    CompletableFuture<Void> prepareLedger(RequestLookup lookup) {
        CompletableFuture<Void> checkpoint =
                shard.getLedger().canRefuse() ? ledgerCheckpoints.requestDueCheckpoint() : null;
        return checkpoint != null ? checkpoint : shard.getLedger().readRuns(lookup);
    }

    private MutationEvaluator createEvaluator(RowMutation mutation) {
        return new MutationEvaluator(
                shard.getSchema(),
                mutation,
                shard.getApplier()::isBlindWrite,
                context.environment.memory(),
                shard.getTenantName());
    }

    private boolean checkCapacity(CompletableFuture<RequestOutcome> completion) {
        if (deferredRequests.size() + unansweredStatements.size() < MAX_WAITING_REQUEST_COUNT) {
            return true;
        }
        completion.completeExceptionally(new MergepoolException(
                ErrorCode.RETRY_LATER,
                MAX_WAITING_REQUEST_COUNT + " requests are waiting for UPDATE or DELETE statements on the shard",
                null,
                RETRY_AFTER));
        return false;
    }

    /** Returns false if {@code write} is refused or a duplicate. */
    private boolean admitWrite(ShardWriter.Write write) {
        boolean isAdmitted = writer.admitWrite(write);
        if (isAdmitted) {
            activeStatements.forEach((statement, writes) -> {
                statement.hasLaterPart |= isLaterPart(statement, write.producer());
                if (SafetyRule.STATEMENT_CHANGES_ONLY_LATEST_ROWS.isEnforced()) {
                    writes.addWrite(write);
                }
            });
        }
        return isAdmitted;
    }

    /** A statement waits for a permit before it becomes active, so that it delays no write meanwhile. */
    private void scheduleEvaluation(Statement statement) {
        if (statement.hasPartPermit || isLookup(statement)) {
            startEvaluation(statement, new CompletableFuture<>());
            return;
        }
        var _ = context.mutationScanPermits.runTask(shard.getTenantName(), () -> {
            CompletableFuture<Void> scanEnd = new CompletableFuture<>();
            startEvaluation(statement, scanEnd);
            return CompletableFuture.anyOf(scanEnd, statement.completion);
        });
    }

    private static boolean isLookup(Statement statement) {
        int keyCount = statement.mutation.getScanRequest().getKeysCount();
        return keyCount > 0 && keyCount <= MAX_LOOKUP_KEY_COUNT;
    }

    private void schedulePart(Statement statement) {
        var _ = context.mutationPartPermits.runTask(shard.getTenantName(), () -> {
            statement.hasPartPermit = true;
            scheduleEvaluation(statement);
            return statement.completion;
        });
    }

    /** @param scanEnd completed when the statement no longer needs its scan permit, unless it has been answered */
    private void startEvaluation(Statement statement, CompletableFuture<Void> scanEnd) {
        findProgress(statement.lookup, statement.completion, progress -> {
            statement.progress = progress;
            if (exclusiveRequest != null) {
                scanEnd.complete(null);
                deferredRequests.add(new DeferredRequest(() -> scheduleEvaluation(statement), statement.completion));
            } else if (progress != null && !statement.hasPartPermit) {
                scanEnd.complete(null);
                schedulePart(statement);
            } else if (!writer.refuseWrite(statement.completion)) {
                ConcurrentWrites writes = new ConcurrentWrites(
                        context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.STATEMENT));
                activeStatements.put(statement, writes);
                statement.hasLaterPart = false;
                if (statement.mode == EvaluationMode.OPTIMISTIC) {
                    if (SafetyRule.STATEMENT_COUNTS_WRITES_IN_FLIGHT.isEnforced()) {
                        writer.getWritesInFlight().forEach(writes::addWrite);
                    }
                    evaluateStatement(statement, scanEnd);
                    return;
                }
                exclusiveRequest = statement;
                Runnable evaluation = () -> writer.runAfterWrites(() -> evaluateStatement(statement, scanEnd));
                if (statement.mode == EvaluationMode.CLOSED) {
                    closeShard(statement, evaluation);
                } else {
                    evaluation.run();
                }
            }
        });
    }

    /**
     * Keeps the shard closed until the evaluation of {@code statement} ends or is deferred. That starts in a later step of the
     * event loop, so that the statement which has just ended can open the shard for the blind writes that wait.
     */
    private void closeShard(Statement statement, Runnable continuation) {
        context.executeOnLoop(() ->
                context.handleResult(shard.getLog().closeShard(statement), _ -> continuation.run(), _ -> {
                    endEvaluation(statement);
                    statement.completion.completeExceptionally(context.createNotOwnerError(shard.getId()));
                }));
    }

    private void evaluateStatement(Statement statement, CompletableFuture<Void> scanEnd) {
        context.handleResult(
                context.computeInBackground(() -> computeChanges(statement))
                        .whenComplete((_, _) -> scanEnd.complete(null)),
                changes -> {
                    if (changes.isPresent()) {
                        validateChanges(statement, changes.get(), true);
                    } else {
                        endEvaluation(statement);
                        schedulePart(statement);
                    }
                },
                error -> {
                    endEvaluation(statement);
                    // The snapshot may hold the effect of another attempt of this request, or be a fenced owner's.
                    findProgress(statement.lookup, statement.completion, progress -> {
                        if (progress != null && !progress.equals(statement.progress)) {
                            HostContext.forwardOutcome(writer.completeAfterWrites(progress), statement.completion);
                        } else if (progress != null
                                && !GrpcErrors.toMergepoolException(error)
                                        .getCode()
                                        .isRetriable()) {
                            statement.completion.completeExceptionally(new MergepoolException(
                                    ErrorCode.UNAVAILABLE,
                                    "The statement is partly applied: " + error.getMessage(),
                                    error));
                        } else {
                            statement.completion.completeExceptionally(
                                    shard.isLeaseValid() ? error : context.createNotOwnerError(shard.getId()));
                        }
                    });
                });
    }

    /**
     * Runs in the background, and returns nothing if the statement has to be applied in parts. The WAL append that follows
     * proves that the snapshot came from the current owner.
     */
    private Optional<Changes> computeChanges(Statement statement) {
        MutationEvaluator evaluator = createEvaluator(statement.mutation);
        long partBytes = context.configuration.requests().mutationPartBytes();
        statement.memory.setBytes(0);
        ShardSnapshot snapshot = shard.acquireSnapshot();
        statement.snapshotSequence = snapshot.getLastSequence();
        if (statement.hasPartPermit) {
            ByteString startKey = statement.progress == null || SafetyRule.STATEMENT_RESUMES_AFTER_LAST_PART.isRemoved()
                    ? ByteString.EMPTY
                    : statement.progress.resumeKey();
            return Optional.of(evaluator.computePart(snapshot, startKey, partBytes, statement.memory));
        }
        return Optional.ofNullable(evaluator.tryComputeChanges(
                snapshot, statement.isChecked, partBytes / SMALL_STATEMENTS_PER_PART, statement.memory));
    }

    /**
     * Admits {@code changes} unless they conflict. A long comparison runs beside other writes once. The writes that arrive meanwhile
     * are compared exclusively and with the shard closed, so they cannot starve the statement.
     */
    private void validateChanges(Statement statement, Changes changes, boolean isFirstComparison) {
        // A statement that writes no row is ordered at its snapshot.
        boolean needsClose = !changes.keys().isEmpty()
                && !shard.getLog().isClosed()
                && SafetyRule.STATEMENT_WAITS_FOR_CLOSE.isEnforced();
        shard.getApplier().collectCommits();
        ConcurrentWrites concurrentWrites = requireNonNull(activeStatements.get(statement));
        List<ConcurrentWrites.Rows> writes = concurrentWrites.listUncomparedWrites(statement.snapshotSequence);
        boolean comparesMatches = concurrentWrites.hasStatement();
        boolean canConflict = comparesMatches || !changes.keys().isEmpty();
        boolean isShort = writes.isEmpty()
                || !canConflict
                || (statement.mode == EvaluationMode.OPTIMISTIC
                        && (!comparesMatches || isLookup(statement))
                        && writes.stream()
                                        .mapToLong(ConcurrentWrites.Rows::rowCount)
                                        .sum()
                                <= MAX_LOOP_COMPARISON_ROW_COUNT);
        Supplier<Optional<Changes>> comparison = () -> canConflict && !writes.isEmpty()
                ? compareWrites(statement, changes, writes, comparesMatches)
                : Optional.of(changes);
        Consumer<Changes> validateAgain = remainingChanges -> validateChanges(statement, remainingChanges, false);
        if (exclusiveRequest == null && !isFirstComparison && !isShort) {
            exclusiveRequest = statement;
        }
        if (statement.hasLaterPart) {
            // The ledger has the outcome of the other attempt.
            endEvaluation(statement);
            scheduleEvaluation(statement);
        } else if (canConflict && concurrentWrites.hasOverflowed()) {
            statement.mode = EvaluationMode.CLOSED;
            repeatEvaluation(statement);
        } else if (exclusiveRequest != null && exclusiveRequest != statement && (isShort || !isFirstComparison)) {
            shard.getLog().reopenShard(statement);
            deferredRequests.add(new DeferredRequest(() -> validateAgain.accept(changes), statement.completion));
        } else if (!isFirstComparison
                && (needsClose || (!isShort && !shard.getLog().hasCloseHolder(statement)))) {
            closeShard(statement, () -> validateAgain.accept(changes));
        } else if (isShort) {
            concurrentWrites.markCompared();
            comparison
                    .get()
                    .ifPresentOrElse(
                            needsClose
                                    ? validateAgain
                                    : validChanges -> {
                                        admitChanges(statement, validChanges);
                                        endEvaluation(statement);
                                    },
                            () -> repeatEvaluation(statement));
        } else {
            concurrentWrites.markCompared();
            context.handleResult(
                    context.computeInBackground(comparison).exceptionally(_ -> Optional.empty()),
                    result -> result.ifPresentOrElse(validateAgain, () -> repeatEvaluation(statement)));
        }
    }

    /**
     * Returns the changes that may follow {@code writes}, or nothing after a conflict. For a statement that names few keys,
     * those stand for the rows that it matches, so that no expression is evaluated.
     */
    private Optional<Changes> compareWrites(
            Statement statement, Changes changes, List<ConcurrentWrites.Rows> writes, boolean comparesMatches) {
        MutationEvaluator evaluator = createEvaluator(statement.mutation);
        Stream<RowBatch> batches = writes.stream().map(write -> BatchCodec.decode(write.encodedRows()));
        if (statement.mode == EvaluationMode.EXCLUSIVE) {
            return Optional.of(
                    SafetyRule.EXCLUSIVE_STATEMENT_OMITS_OVERWRITTEN_ROWS.isRemoved()
                            ? changes
                            : evaluator.removeOverwrittenRows(changes, batches.flatMap(evaluator::listKeys)));
        }
        Set<ByteBuffer> keys = comparesMatches && isLookup(statement)
                ? statement.mutation.getScanRequest().getKeysList().stream()
                        .map(ByteString::asReadOnlyByteBuffer)
                        .collect(Collectors.toSet())
                : changes.keys();
        boolean hasConflict = batches.anyMatch(rows -> evaluator.listKeys(rows).anyMatch(keys::contains)
                || (comparesMatches && !isLookup(statement) && evaluator.matchesAnyRow(rows)));
        return hasConflict ? Optional.empty() : Optional.of(changes);
    }

    private static boolean isLaterPart(Statement statement, @Nullable ProducerState request) {
        return request != null
                && statement.lookup != null
                && request.getRequestHash() == statement.lookup.getRequest().getRequestHash()
                && (statement.progress == null
                        || request.getResumeKey().isEmpty()
                        || request.getChangedRowCount() > statement.progress.changedRowCount());
    }

    private void admitChanges(Statement statement, Changes changes) {
        RequestOutcome progress = Objects.requireNonNullElse(statement.progress, new RequestOutcome(0));
        RequestOutcome outcome = new RequestOutcome(
                changes.rowCount() + progress.changedRowCount(),
                changes.resumeKey(),
                (int) Math.min(
                        changes.skippedRowCount() + progress.skippedRowCount(), RequestOutcome.MAX_SKIPPED_ROW_COUNT),
                changes.skippedKeys());
        ProducerState request = statement.lookup == null
                ? null
                : statement.lookup.getRequest().toBuilder()
                        .setChangedRowCount(outcome.changedRowCount())
                        .setResumeKey(outcome.resumeKey())
                        .setSkippedRowCount(outcome.skippedRowCount())
                        .build();
        ShardWriter.Write write = ShardWriter.Write.createWrite(changes.encodedRows(), request, true);
        HostContext.forwardOutcome(write.completion().thenApply(_ -> outcome), statement.completion);
        if (admitWrite(write) && request != null) {
            context.skippedKeys.addKeys(
                    shard.getManifest(), shard.getLog().getCurrentAttachment(), request, changes.skippedKeys());
        }
    }

    private void repeatEvaluation(Statement statement) {
        context.metrics.mutationConflicts.increment();
        if (statement.mode != EvaluationMode.OPTIMISTIC) {
            statement.mode = EvaluationMode.CLOSED;
        } else if (++statement.conflictCount >= MAX_OPTIMISTIC_EVALUATION_COUNT) {
            statement.mode = isLookup(statement) ? EvaluationMode.CLOSED : EvaluationMode.EXCLUSIVE;
        }
        endEvaluation(statement);
        scheduleEvaluation(statement);
    }

    private void endEvaluation(Statement statement) {
        requireNonNull(activeStatements.remove(statement)).close();
        if (exclusiveRequest == statement) {
            endExclusion();
        }
        shard.getLog().reopenShard(statement);
    }

    private void endExclusion() {
        exclusiveRequest = null;
        while (exclusiveRequest == null && !deferredRequests.isEmpty()) {
            deferredRequests.removeFirst().task().run();
        }
    }

    public void failRequests(MergepoolException error) {
        activeStatements.values().forEach(ConcurrentWrites::close);
        unansweredStatements.forEach(statement -> statement.completion.completeExceptionally(error));
        ledgerWaiters.values().forEach(completion -> completion.completeExceptionally(error));
        deferredRequests.forEach(request -> request.completion().completeExceptionally(error));
    }
}
