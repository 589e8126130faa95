package io.mergepool.query.execution;

import com.google.common.base.Ascii;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.query.RunningStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Collects, and cancels if asked, one node's parts of the queries of a selection. For one thread. */
final class QuerySelector {
    private static final int MAX_LISTED_SQL_LENGTH = 1000;

    /** How long a cancellation waits for the end of a statement. The calling node waits for 2 s. */
    private static final Duration OUTCOME_TIMEOUT = Duration.ofMillis(1500);

    private final QuerySelection selection;
    private final List<QueryStatus.Builder> parts = new ArrayList<>();
    private final Set<Long> countedIds = new HashSet<>();
    private final List<CompletableFuture<?>> outcomes = new ArrayList<>();

    QuerySelector(QuerySelection selection) {
        this.selection = selection;
    }

    void addStatement(RunningStatement statement) {
        QueryStatus.Builder status = statement.getStatus();
        if (tryAddPart(status, statement.getTenantId(), statement.getSql()) && selection.getCancels()) {
            outcomes.add(statement
                    .cancelStatement(createCancellationError(), OUTCOME_TIMEOUT)
                    .thenAccept(status::setCancelOutcome));
        }
    }

    /** @param sql empty unless this node is the coordinator */
    void addFragment(Fragment fragment, String sql, long startNanos) {
        PlanFragment message = fragment.message;
        QueryStatus.Builder status = QueryStatus.newBuilder()
                .setQueryId(message.getListedId())
                .setTenantName(message.getTenantName())
                .setElapsedMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
                .setCpuMillis(fragment.tasks.getCpuTime().toMillis())
                .setMemoryBytes(fragment.tasks.getMemory().getUsedBytes());
        if (tryAddPart(status, message.getTenantId(), sql) && selection.getCancels()) {
            fragment.tasks.failGroup(createCancellationError());
        }
    }

    private boolean tryAddPart(QueryStatus.Builder status, long tenantId, String sql) {
        if ((selection.hasQueryId() && selection.getQueryId() != status.getQueryId())
                || (selection.hasTenantId() && selection.getTenantId() != tenantId)
                || !(selection.getTenantName().isEmpty()
                        || selection.getTenantName().equals(status.getTenantName()))) {
            return false;
        }
        parts.add(status.setSql(Ascii.truncate(sql, MAX_LISTED_SQL_LENGTH, "..."))
                .setNodeCount(countedIds.add(status.getQueryId()) ? 1 : 0));
        return true;
    }

    private static MergepoolException createCancellationError() {
        return new MergepoolException(
                ErrorCode.QUERY_LIMIT_EXCEEDED, "The query was cancelled with `mergepool query cancel`");
    }

    CompletableFuture<QueryList> finishSelection() {
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    QueryList.Builder queries = QueryList.newBuilder();
                    parts.forEach(queries::addQueries);
                    return queries.build();
                });
    }
}
