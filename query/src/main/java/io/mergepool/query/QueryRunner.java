package io.mergepool.query;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import java.util.concurrent.CompletableFuture;

/** Runs plans on a node group's tables, wherever their shards are. Thread-safe. Errors are MergepoolExceptions. */
public interface QueryRunner {
    /**
     * Blocks until the first batch exists. All scans of a shard read one snapshot. Cancelling the current gRPC context,
     * or closing the result from any thread, stops the work on all nodes.
     */
    BatchIterator executeQuery(PlanNode plan, QueryOptions options);

    /**
     * Starts {@link #executeQuery} from a network thread, without blocking. The future completes normally and on that thread,
     * when the query has work for a thread or has waited for long.
     */
    default CompletableFuture<StartedQuery> startQuery(PlanNode plan, QueryOptions options) {
        return CompletableFuture.completedFuture(() -> executeQuery(plan, options));
    }

    /** Returns estimates, which may be a few seconds old. */
    TableStatistics getStatistics(QueryCaller caller, TableDefinition table);

    /** Lists a statement among the running queries until the result is closed. */
    RunningStatement registerStatement(QueryCaller caller, String sql);
}
