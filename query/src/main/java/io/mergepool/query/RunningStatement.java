package io.mergepool.query;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CancelOutcome;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.protocol.StatementProgress;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement, a COMMIT or a query before its first row, as operators see and cancel it. Its queries are listed under its id. Thread-safe. */
public final class RunningStatement implements AutoCloseable {
    private static final Context.Key<RunningStatement> COMMITTING_KEY = Context.key("committing-statement");

    /** Any other code says that nothing was logged. */
    private static final Set<ErrorCode> UNCERTAIN_CODES =
            Set.of(ErrorCode.UNAVAILABLE, ErrorCode.NOT_OWNER, ErrorCode.FENCED);

    private final long statementId;
    private final long startNanos = System.nanoTime();
    private final QueryCaller caller;
    private final String sql;
    private final Consumer<RunningStatement> closeHandler;
    private final StatementProgress.Builder progress = StatementProgress.newBuilder();
    private @Nullable MergepoolException cancellationError;
    private Consumer<MergepoolException> cancellationHandler = _ -> {};
    /** Runs when the client's call is cancelled. */
    private Runnable callCancellationHandler = () -> {};
    /** Whether a record has been sent, and not refused. */
    private boolean mayBeCommitted;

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

    /**
     * Runs all steps of a change, so that a cancellation can report how it has ended. The change may be committed after an error only if
     * that has the reason {@link ErrorReason#OUTCOME_UNKNOWN}.
     */
    public <T> T runChange(Supplier<T> steps) {
        CompletableFuture<CancelOutcome> end = new CompletableFuture<>();
        synchronized (this) {
            outcome = end;
        }
        Context call = Context.current();
        Context.CancellationListener listener =
                _ -> getCallCancellationHandler().run();
        call.addListener(listener, Runnable::run);
        try {
            T result = steps.get();
            end.complete(CancelOutcome.CANCEL_TOO_LATE);
            return result;
        } catch (RuntimeException cause) {
            MergepoolException error = GrpcErrors.toMergepoolException(cause);
            // A client repeats the statement after such an error.
            end.complete(
                    error.getCode().isRetriable() ? CancelOutcome.CANCEL_UNCONFIRMED : CancelOutcome.CANCEL_STOPPED);
            throw UNCERTAIN_CODES.contains(error.getCode()) && mayBeCommitted()
                    ? new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            ErrorReason.OUTCOME_UNKNOWN,
                            String.valueOf(error.getMessage()),
                            error,
                            Duration.ZERO)
                    : cause;
        } finally {
            call.removeListener(listener);
        }
    }

    private synchronized Runnable getCallCancellationHandler() {
        return callCancellationHandler;
    }

    private synchronized boolean mayBeCommitted() {
        return mayBeCommitted;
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
     * @param endsWithCall whether it also runs at the cancellation of the client's call, because no later call repeats the record
     */
    public synchronized void startSending(Runnable withdrawal, boolean endsWithCall) {
        checkNotCancelled();
        cancellationHandler = _ -> withdrawal.run();
        if (endsWithCall) {
            callCancellationHandler = withdrawal;
        }
        mayBeCommitted = true;
    }

    /** Call it once no leader can log the record that was sent last. */
    public synchronized void recordRefusal() {
        mayBeCommitted = false;
    }

    /** Replaces the previous handler. It runs at once if the statement is cancelled already, and must not block. */
    public synchronized void setCancellationHandler(Consumer<MergepoolException> handler) {
        cancellationHandler = handler;
        if (cancellationError != null) {
            handler.accept(cancellationError);
        }
    }

    /**
     * Makes the statement's next step throw {@code error}. Completes at its end, or unconfirmed after {@code timeout}: until its
     * client has a final error, that may repeat it.
     */
    public CompletableFuture<CancelOutcome> cancelStatement(MergepoolException error, Duration timeout) {
        Consumer<MergepoolException> handler;
        CompletableFuture<CancelOutcome> result;
        synchronized (this) {
            cancellationError = error;
            handler = cancellationHandler;
            result = outcome.copy()
                    .completeOnTimeout(CancelOutcome.CANCEL_UNCONFIRMED, timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        handler.accept(error);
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
