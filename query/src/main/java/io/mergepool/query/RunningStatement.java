package io.mergepool.query;

import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.protocol.StatementProgress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An INSERT, UPDATE or DELETE as operators see and cancel it. Its queries are listed under its id. Thread-safe. */
public final class RunningStatement implements AutoCloseable {
    private final long statementId = ThreadLocalRandom.current().nextLong();
    private final long startNanos = System.nanoTime();
    private final QueryCaller caller;
    private final String sql;
    private final Consumer<RunningStatement> closeHandler;
    private final StatementProgress.Builder progress = StatementProgress.newBuilder();
    private @Nullable MergepoolException cancellationError;

    public RunningStatement(QueryCaller caller, String sql, Consumer<RunningStatement> closeHandler) {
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
        return QueryStatus.newBuilder()
                .setQueryId(statementId)
                .setTenantName(caller.tenantName())
                .setElapsedMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
                .setProgress(progress);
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

    /** A later cancellation takes effect only if the commit is refused. */
    public synchronized void startCommit() {
        checkNotCancelled();
        progress.setIsCommitting(true);
    }

    /** Makes the statement's next step throw {@code error}. */
    public synchronized void cancelStatement(MergepoolException error) {
        cancellationError = error;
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
