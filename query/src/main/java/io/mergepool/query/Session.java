package io.mergepool.query;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.plan.PlanNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one client call may use.
 *
 * @param cancellationCheck returns whether the client has abandoned the call
 */
public record Session(
        Warehouse warehouse,
        QueryRunner queries,
        SqlLimits limits,
        MemoryManager memory,
        QueryCaller caller,
        BooleanSupplier cancellationCheck) {
    /** This much of a message leaves the direct memory at once. */
    private static final long FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

    /** A write of a few rows passes the claim of a larger one. */
    private static final long MIN_YIELDING_WRITE_BYTES = 16 << 10;

    public String tenantName() {
        return caller.tenantName();
    }

    /** @param cancellationCheck throws a MergepoolException to end a wait for the store or the pool */
    public ChangeSet createChangeSet(Runnable cancellationCheck) {
        return new SpillingChangeSet(this, cancellationCheck);
    }

    /** Calls {@link Warehouse#commitRecord} with the memory that it needs. */
    public CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, @Nullable RequestId requestId, CommitRequest header) {
        long sizeBytes = 0;
        for (TableRows write : writes) {
            sizeBytes += RowBatches.estimateSizeBytes(write.rows());
        }
        return callWithCopies(sizeBytes, () -> warehouse.commitRecord(writes, requestId, header));
    }

    /** Reserves the encoded rows and their copy in the messages to other nodes, until the result of {@code write} completes. */
    private <T extends @Nullable Object> CompletableFuture<T> callWithCopies(
            long sizeBytes, Supplier<CompletableFuture<T>> write) {
        List<MemoryReservation> copies =
                List.of(createReservation(MemoryUse.INGEST), createReservation(MemoryUse.NETWORK));
        copies.forEach(copy -> copy.setMinYieldingBytes(MIN_YIELDING_WRITE_BYTES));
        try {
            copies.getFirst().reserveBytes(sizeBytes);
            copies.getLast().reserveBytes(Math.max(0, sizeBytes - FLOW_CONTROL_WINDOW_BYTES));
            return write.get().whenComplete((_, _) -> copies.forEach(MemoryReservation::close));
        } catch (RuntimeException error) {
            copies.forEach(MemoryReservation::close);
            throw error;
        }
    }

    /** Runs {@code plan} within the limits of one statement. Operators see it under {@code sql}. */
    public BatchIterator executeQuery(PlanNode plan, String sql) {
        return queries.executeQuery(plan, createOptions(sql));
    }

    /** See {@link QueryRunner#startQuery}. */
    public CompletableFuture<StartedQuery> startQuery(PlanNode plan, String sql) {
        return queries.startQuery(plan, createOptions(sql));
    }

    private QueryOptions createOptions(String sql) {
        return new QueryOptions(caller, sql, limits.queryMemoryBytes(), limits.queryTimeout());
    }

    /** Runs {@code plan} as a part of {@code statement}, and adds what it reads to {@code reads}. */
    public BatchIterator executeQuery(PlanNode plan, RunningStatement statement, ReadTracker reads) {
        return queries.executeQuery(plan, createOptions(statement, reads, List.of()));
    }

    /** Keeps {@code tables} readable at the position of {@code reads}, which it chooses if there is none, until the result is closed. */
    public BatchIterator holdSnapshots(List<TableDefinition> tables, RunningStatement statement, ReadTracker reads) {
        return queries.executeQuery(new PlanNode.Values(List.of(), List.of()), createOptions(statement, reads, tables));
    }

    private QueryOptions createOptions(
            RunningStatement statement, ReadTracker reads, List<TableDefinition> heldTables) {
        return new QueryOptions(
                caller,
                statement.getSql(),
                limits.queryMemoryBytes(),
                limits.queryTimeout(),
                statement.getStatementId(),
                statement,
                reads,
                heldTables);
    }

    /** Also throws UNAUTHENTICATED if the token is revoked. */
    public void checkNotCancelled() {
        caller.checkToken();
        if (cancellationCheck.getAsBoolean()) {
            throw createCancellationError();
        }
    }

    public static MergepoolException createCancellationError() {
        return new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
    }

    /** Returns a reservation of the tenant. One for a statement has the limit of a statement. */
    public MemoryReservation createReservation(MemoryUse use) {
        return memory.createReservation(
                tenantName(), use, use == MemoryUse.STATEMENT ? limits.queryMemoryBytes() : Long.MAX_VALUE);
    }
}
