package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.ConflictPolicy;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.QueryOptions;
import io.mergepool.query.QueryRunner;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Statements whose changes are committed in one record. Each reads the latest committed rows, and is refused if it could read a
 * row that the transaction has written. The commit has the conflict rule of one statement that has read what all its changes have
 * read, at the earliest of their positions. Unless the leader finds a common key, it moves to a later position instead of failing; see
 * {@link TransactionReads}. For one thread at a time.
 */
public final class Transaction implements AutoCloseable {
    private static final long SAVEPOINT_BYTES = 2048;
    private static final long SAVEPOINT_TABLE_BYTES = 256;

    private record Savepoint(long writeCount, Map<Long, Long> rowCountsByTableId, TransactionReads.Savepoint reads) {
        long getSizeBytes() {
            return SAVEPOINT_BYTES + SAVEPOINT_TABLE_BYTES * rowCountsByTableId.size();
        }
    }

    private final Session parent;
    private final Session session;
    private final Map<Long, WrittenKeys> writtenKeysByTableId = new HashMap<>();
    private final Map<Long, TableDefinition> writtenTablesById = new LinkedHashMap<>();
    private final Set<Long> positionalTableIds = new HashSet<>();
    private @Nullable TrackedChanges changes;
    private volatile @Nullable RunningStatement commitStatement;
    private long writeCount;

    public Transaction(Session parent) {
        this.parent = parent;
        this.session = new Session(
                parent.warehouse(),
                new CheckedQueries(parent.queries(), writtenKeysByTableId),
                parent.limits(),
                parent.memory(),
                parent.caller(),
                parent.cancellationCheck());
    }

    /** Returns 0 if the transaction has no rows, not even of a statement that has failed. */
    public long getWriteCount() {
        return writeCount;
    }

    public BatchIterator executeQuery(PlanNode plan, String sql) {
        return session.executeQuery(plan, sql);
    }

    /** Adds validated {@code rows}, which have every column of {@code table}. */
    public void addRows(TableDefinition table, RowBatch rows) {
        getChanges().addRows(table, rows);
    }

    /** Evaluates {@code plan}, and returns the number of rows that it changes. */
    long addStatement(
            StatementPlan.RowChanges plan,
            RequestCatalog catalog,
            String sql,
            TransactionReads.RepeatableStatement source) {
        try (RunningStatement statement = session.queries().registerStatement(session.caller(), sql)) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            ReadTracker reads = new ReadTracker(List.of());
            RowDigest digest = new RowDigest();
            long rowCount = statement.runChange(() -> {
                statement.startEvaluation();
                return new ChangeEvaluator(session, statement, reads, getChanges()).evaluatePlan(plan, digest);
            });
            if (plan instanceof StatementPlan.Insert insert && insert.isPositional()) {
                positionalTableIds.add(plan.table().tableId());
            }
            if (reads.hasReads()) {
                getChanges().reads.addStatement(source, reads, digest.getHash(), stopwatch.elapsed());
            } else if (rowCount == 0) {
                catalog.confirmPlan();
            }
            return rowCount;
        }
    }

    public void createSavepoint() {
        getChanges().createSavepoint();
    }

    /** Removes the last savepoint. */
    public void releaseSavepoint() {
        getChanges().releaseSavepoint();
    }

    /** Forgets what the statements since the last savepoint have written and read. The savepoint stays. */
    public void rollBackToSavepoint() {
        getChanges().rollBackToSavepoint();
    }

    /** Blocks until the changes are durable. Throws an error with the reason CONFLICT or KEY_CONFLICT if their inputs have changed. */
    public void commitChanges() {
        if (writeCount > 0) {
            try (RunningStatement statement = session.queries().registerStatement(session.caller(), "COMMIT")) {
                commitStatement = statement;
                var _ = statement.runChange(() -> getChanges().reads.hasReads()
                        ? commitReads(statement)
                        : sendChanges(statement, CommitRequest.newBuilder()).join());
            } catch (RuntimeException cause) {
                MergepoolException error = GrpcErrors.toMergepoolException(cause);
                throw error.getReason() == ErrorReason.STALE_CATALOG ? RequestCatalog.createConflict(error) : error;
            }
        }
    }

    private CompletableFuture<CommitOutcome> sendChanges(RunningStatement statement, CommitRequest.Builder request) {
        request.getCatalogPreconditionBuilder().addAllPositionalTableIds(positionalTableIds);
        return statement.callCommit(() -> getChanges().commitChanges(null, request.build()));
    }

    private CommitOutcome commitReads(RunningStatement statement) {
        ConflictPolicy policy = ConflictPolicy.createForTransaction(statement.getStatementId());
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration timeout = session.limits().queryTimeout();
        Duration evaluationTime = getChanges().reads.getEvaluationTime();
        CommitRequest.Builder request =
                CommitRequest.newBuilder().setReadSet(getChanges().reads.toReadSet());
        try {
            while (true) {
                Duration startTime = stopwatch.elapsed();
                request.setReadSet(
                        policy.completeReadSet(request.getReadSet(), evaluationTime, timeout.minus(startTime)));
                CompletableFuture<CommitOutcome> outcome = sendChanges(statement, request);
                Duration encodingTime = stopwatch.elapsed().minus(startTime);
                try {
                    return outcome.join();
                } catch (RuntimeException cause) {
                    MergepoolException conflict = GrpcErrors.toMergepoolException(cause);
                    startTime = stopwatch.elapsed();
                    if (conflict.getReason() != ErrorReason.CONFLICT) {
                        throw conflict;
                    }
                    policy.recordConflict();
                    request = repeatStatements(
                            statement,
                            policy,
                            conflict,
                            () -> stopwatch.elapsed().compareTo(timeout) < 0);
                    evaluationTime = encodingTime.plus(stopwatch.elapsed().minus(startTime));
                }
            }
        } catch (RuntimeException error) {
            DmlExecution.releasePriority(session, policy);
            throw error;
        }
    }

    /** Returns the header for a later position. Throws {@code conflict} unless the statements read the same rows there. */
    private CommitRequest.Builder repeatStatements(
            RunningStatement statement, ConflictPolicy policy, MergepoolException conflict, BooleanSupplier hasTime) {
        List<TableDefinition> writtenTables = List.copyOf(writtenTablesById.values());
        while (hasTime.getAsBoolean()) {
            statement.startEvaluation();
            ReadTracker reads = new ReadTracker(policy.isAsOfSnapshot() ? writtenTables : List.of());
            try {
                Optional<ReadSet> readSet =
                        getChanges().reads.tryRepeatStatements(parent, statement, writtenTables, reads);
                if (readSet.isEmpty()) {
                    break;
                }
                return CommitRequest.newBuilder().setReadSet(readSet.get()).addAllWrites(reads.listSnapshotSequences());
            } catch (RuntimeException cause) {
                checkNotCancelled();
                MergepoolException error = GrpcErrors.toMergepoolException(cause);
                if (!error.getCode().isRetriable() && error.getCode() != ErrorCode.CORRUPT_DATA) {
                    // The statement has succeeded with other rows or tables.
                    conflict.addSuppressed(error);
                    break;
                }
                // CONFLICT is the reason for a lost snapshot.
                if (error.getReason() != ErrorReason.CONFLICT) {
                    throw error;
                }
            }
        }
        throw conflict;
    }

    private void checkNotCancelled() {
        session.checkNotCancelled();
        RunningStatement statement = commitStatement;
        if (statement != null) {
            statement.checkNotCancelled();
        }
    }

    private TrackedChanges getChanges() {
        if (changes == null) {
            changes = new TrackedChanges();
        }
        return changes;
    }

    @Override
    public void close() {
        if (changes != null) {
            changes.close();
        }
    }

    private final class TrackedChanges implements ChangeSet {
        private final ChangeSet delegate = session.createChangeSet(Transaction.this::checkNotCancelled);
        private final MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT);
        private final TransactionReads reads = new TransactionReads(memory);
        private final List<Savepoint> savepoints = new ArrayList<>();

        /** A failure after which {@link #delegate} may lack earlier rows. No rollback to a savepoint clears it. */
        private @Nullable RuntimeException storageError;

        @Override
        public void addRows(TableDefinition table, RowBatch rows) {
            if (rows.rowCount() > 0) {
                writeCount++;
                writtenTablesById.putIfAbsent(table.tableId(), table);
                writtenKeysByTableId
                        .computeIfAbsent(table.tableId(), _ -> new WrittenKeys(table.schema(), memory.createChild()))
                        .addRows(table, rows);
                List<Column> columns = table.schema().columns();
                // The tombstones of a DELETE may have fewer columns than the rows of other statements.
                RowBatch wholeRows = RowBatches.appendNullColumns(
                        rows, columns.size(), index -> columns.get(index).type().isBytes());
                checkRowsAreComplete();
                try {
                    delegate.addRows(table, wholeRows);
                } catch (RuntimeException error) {
                    storageError = error;
                    throw error;
                }
            }
        }

        private void checkRowsAreComplete() {
            if (storageError != null) {
                throw new MergepoolException(
                        ErrorCode.RETRY_LATER,
                        "The transaction cannot be committed, because storing its rows has failed: "
                                + GrpcErrors.toMergepoolException(storageError).getMessage(),
                        storageError);
            }
        }

        @Override
        public void createSavepoint() {
            Savepoint savepoint = new Savepoint(
                    writeCount,
                    Map.copyOf(Maps.transformValues(writtenKeysByTableId, WrittenKeys::getRowCount)),
                    reads.createSavepoint());
            memory.reserveBytes(savepoint.getSizeBytes());
            savepoints.add(savepoint);
            if (storageError == null) {
                delegate.createSavepoint();
            }
        }

        @Override
        public void releaseSavepoint() {
            memory.releaseBytes(savepoints.removeLast().getSizeBytes());
            if (storageError == null) {
                delegate.releaseSavepoint();
            }
        }

        @Override
        public void rollBackToSavepoint() {
            Savepoint savepoint = savepoints.getLast();
            writeCount = savepoint.writeCount();
            writtenKeysByTableId.forEach((tableId, keys) ->
                    keys.truncateKeys(savepoint.rowCountsByTableId().getOrDefault(tableId, 0L)));
            writtenKeysByTableId.values().removeIf(keys -> keys.getRowCount() == 0);
            positionalTableIds.retainAll(writtenKeysByTableId.keySet());
            writtenTablesById.keySet().retainAll(writtenKeysByTableId.keySet());
            reads.rollBackToSavepoint(savepoint.reads());
            if (storageError == null) {
                delegate.rollBackToSavepoint();
            }
        }

        @Override
        public long retainShards(IntPredicate isRetained) {
            return delegate.retainShards(isRetained);
        }

        @Override
        public CompletableFuture<CommitOutcome> commitChanges(@Nullable RequestId requestId, CommitRequest header) {
            checkRowsAreComplete();
            return delegate.commitChanges(requestId, header);
        }

        @Override
        public void close() {
            delegate.close();
            memory.close();
        }
    }

    private record CheckedQueries(QueryRunner delegate, Map<Long, WrittenKeys> writtenKeysByTableId)
            implements QueryRunner {
        @Override
        public BatchIterator executeQuery(PlanNode plan, QueryOptions options) {
            if (!writtenKeysByTableId.isEmpty()) {
                checkScans(plan, Sets.newIdentityHashSet());
            }
            return delegate.executeQuery(plan, options);
        }

        private void checkScans(PlanNode plan, Set<PlanNode> visitedNodes) {
            if (plan instanceof PlanNode.Scan scan) {
                WrittenKeys keys = writtenKeysByTableId.get(scan.table().tableId());
                if (keys != null && keys.mayMatchFilter(scan.filter())) {
                    throw createInvalidArgument(
                            ErrorReason.UNSUPPORTED_FEATURE,
                            "The statement may read rows of table %s that its transaction has written; commit first, or select other rows by primary key"
                                    .formatted(scan.table().name()));
                }
            }
            plan.getInputs().stream().filter(visitedNodes::add).forEach(input -> checkScans(input, visitedNodes));
        }

        @Override
        public TableStatistics getStatistics(QueryCaller caller, TableDefinition table) {
            return delegate.getStatistics(caller, table);
        }

        @Override
        public RunningStatement registerStatement(QueryCaller caller, String sql) {
            return delegate.registerStatement(caller, sql);
        }
    }
}
