package io.mergepool.query.execution;

import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryNode;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.exchange.QueryLink;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.storage.ShardRead;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntFunction;

/** What the query engine needs from its node and that node's group. Thread-safe. */
public interface QueryCluster {
    QueryNode getLocalNode();

    /** Returns the presumed owner of each shard index, or throws NOT_FOUND if {@code table} has been dropped. */
    IntFunction<QueryNode> getOwners(TableDefinition table);

    /** Throws NOT_OWNER if this node does not know the table. */
    TableDefinition getTable(long tableId);

    /** Does not block. Completes with a position that includes every write to the tenant of {@code table} acknowledged before the call. */
    CompletableFuture<Long> readCommitPosition(TableDefinition table);

    /** Returns a read of one or more of this node's {@code shards}. */
    ShardRead beginRead(List<ShardId> shards);

    /** Returns the live row count of a shard's latest state. Throws NOT_OWNER if this node lacks the shard. */
    long countLiveRows(ShardId shard);

    /**
     * Throws STALE_CATALOG if a table of {@code scans} was dropped, renamed or altered after its planning.
     *
     * @return the version of the catalog that was checked
     */
    long checkNames(Collection<PlanNode.Scan> scans);

    /** Call after taking the snapshots of {@code fragment}. Throws NOT_OWNER if its tables or its token have changed after its catalog_version. */
    void checkNamesUnchanged(PlanFragment fragment);

    /** Does not block. Queries that move many rows have a link of their own, so that they do not delay lookups. */
    QueryLink getLink(QueryNode node, boolean isBulk);

    /** Returns the calling thread if it is a network thread. Its tasks must not block. */
    Optional<ScheduledExecutorService> findNetworkThread();

    /** Does not block. */
    double getTenantWeight(String tenantName);
}
