package io.mergepool.query;

import io.grpc.Context;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CancelOutcome;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.protocol.StatementProgress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement, a COMMIT or a query before its first row, as operators see and cancel it. Its queries are listed under its id. Thread-safe. */
public final class RunningStatement implements AutoCloseable {
    private static final Context.Key<RunningStatement> COMMITTING_KEY = Context.key("committing-statement");

    private final long statementId;
    private final long startNanos = System.nanoTime();
    private final QueryCaller caller;
    private final String sql;
    private final Consumer<RunningStatement> closeHandler;
    private final StatementProgress.Builder progress = StatementProgress.newBuilder();
    private @Nullable MergepoolException cancellationError;
    private Runnable cancellationHandler = () -> {};
    private CompletableFuture<CancelOutcome> outcome = CompletableFuture.completedFuture(CancelOutcome.CANCEL_STOPPED);

    public RunningStatement(long statementId, QueryCaller caller, String sql, Consumer<RunningStatement> closeHandler) {
        this.statementId = statementId;
        this.caller = caller;
        this.sql = sql;
        this.closeHandler = closeHandler;
    }

    public long getStatementId() {
        return statementId;
    }

    public long getTenantId() {
        return caller.tenantId();
    }

    public String getSql() {
        return sql;
    }

    /** Returns the status without the SQL text and the resources of the queries. */
    public synchronized QueryStatus.Builder getStatus() {
        QueryStatus.Builder status = QueryStatus.newBuilder()
                .setQueryId(statementId)
                .setTenantName(caller.tenantName())
                .setElapsedMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return progress.getEvaluationCount() > 0 || progress.getIsCommitting() ? status.setProgress(progress) : status;
    }

    /** Runs all steps of a change, so that a cancellation can report how it has ended. */
    public <T> T runChange(Supplier<T> steps) {
        CompletableFuture<CancelOutcome> end = new CompletableFuture<>();
        synchronized (this) {
            outcome = end;
        }
        try {
            T result = steps.get();
            end.complete(CancelOutcome.CANCEL_TOO_LATE);
            return result;
        } catch (RuntimeException error) {
            // A client repeats the statement after such an error.
            end.complete(
                    GrpcErrors.toMergepoolException(error).getCode().isRetriable()
                            ? CancelOutcome.CANCEL_UNCONFIRMED
                            : CancelOutcome.CANCEL_STOPPED);
            throw error;
        }
    }

    public synchronized void startEvaluation() {
        checkNotCancelled();
        progress.setEvaluationCount(progress.getEvaluationCount() + 1)
                .clearRowCount()
                .clearIsCommitting();
    }

    public synchronized void addRowCount(long rowCount) {
        checkNotCancelled();
        progress.setRowCount(progress.getRowCount() + rowCount);
    }

    /** Calls {@code commit} in a gRPC context in which {@link #findCommitting} returns this statement. */
    public <T> T callCommit(Supplier<T> commit) {
        synchronized (this) {
            checkNotCancelled();
            progress.setIsCommitting(true);
        }
        Context context = Context.current().withValue(COMMITTING_KEY, this);
        Context previous = context.attach();
        try {
            return commit.get();
        } finally {
            context.detach(previous);
        }
    }

    public static Optional<RunningStatement> findCommitting() {
        return Optional.ofNullable(COMMITTING_KEY.get());
    }

    /**
     * Precedes each call that sends the statement's record, and throws if the statement is cancelled.
     *
     * @param withdrawal runs at a later cancellation, and must not block
     */
    public synchronized void startSending(Runnable withdrawal) {
        checkNotCancelled();
        cancellationHandler = withdrawal;
    }

    /**
     * Makes the statement's next step throw {@code error}. Completes at its end, or unconfirmed after {@code timeout}: until its
     * client has a final error, that may repeat it.
     */
    public CompletableFuture<CancelOutcome> cancelStatement(MergepoolException error, Duration timeout) {
        Runnable handler;
        CompletableFuture<CancelOutcome> result;
        synchronized (this) {
            cancellationError = error;
            handler = cancellationHandler;
            result = outcome.copy()
                    .completeOnTimeout(CancelOutcome.CANCEL_UNCONFIRMED, timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        handler.run();
        return result;
    }

    /** Also throws UNAUTHENTICATED if the token is revoked. */
    public synchronized void checkNotCancelled() {
        caller.checkToken();
        if (cancellationError != null) {
            throw cancellationError;
        }
    }

    @Override
    public void close() {
        closeHandler.accept(this);
    }
}
