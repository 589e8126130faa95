package io.mergepool.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryNode;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.scan.ScanPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;

/** The {@link ScanPlan} of each scan of one query, computed once. For one thread. */
final class ScanPlans {
    private static final int MAX_FEW_ROW_COUNT = 1024;

    /** Keys times columns. Each value may be in a page of its own. */
    private static final int MAX_LOOKUP_VALUE_COUNT = 64;

    private static final int MAX_LOOKUP_KEY_COUNT = 8;

    private final IdentityHashMap<PlanNode.Scan, ScanPlan> plans = new IdentityHashMap<>(2);

    private final MemoryReservation memory;

    /** @param memory the query's reservation, which holds the keys that the scans select */
    ScanPlans(MemoryReservation memory) {
        this.memory = memory;
    }

    ScanPlan getPlan(PlanNode.Scan scan) {
        return plans.computeIfAbsent(
                scan, _ -> ScanPlan.create(scan.table().schema(), scan.filter(), memory::reserveBytes));
    }

    /** Returns the shards that {@code roots} read by their owner, starting with this node, which may have none. */
    SequencedMap<QueryNode, List<ShardId>> assignShards(List<PlanNode> roots, QueryCluster cluster) {
        SequencedMap<QueryNode, List<ShardId>> shardsByNode = new LinkedHashMap<>();
        shardsByNode.put(cluster.getLocalNode(), new ArrayList<>());
        Set<ShardId> assignedShards = new HashSet<>();
        roots.forEach(root -> addShards(root, cluster, assignedShards, shardsByNode));
        return shardsByNode;
    }

    /** Call after {@link #assignShards}. */
    Set<PlanNode.Scan> getScans() {
        return plans.keySet();
    }

    /** Returns the owners of each table that has a scan plan, given the values of {@link #assignShards}. */
    Map<Long, PlanFragment.ShardOwners> listShardOwners(List<List<ShardId>> shardsOfNodes) {
        Map<Long, PlanFragment.ShardOwners.Builder> owners = new HashMap<>();
        plans.keySet()
                .forEach(scan -> owners.put(
                        scan.table().tableId(),
                        PlanFragment.ShardOwners.newBuilder()
                                .addAllNodeIndexes(
                                        Collections.nCopies(scan.table().shardCount(), 0))));
        for (int nodeIndex = 0; nodeIndex < shardsOfNodes.size(); nodeIndex++) {
            for (ShardId shard : shardsOfNodes.get(nodeIndex)) {
                requireNonNull(owners.get(shard.getTableId())).setNodeIndexes(shard.getShardIndex(), nodeIndex);
            }
        }
        return Maps.transformValues(owners, PlanFragment.ShardOwners.Builder::build);
    }

    static boolean hasJoin(PlanNode plan) {
        return Iterables.any(plan.listNodes(), PlanNode.Join.class::isInstance);
    }

    /** Returns whether {@code plan} is a lookup of a few keys or the first few rows of one table. */
    boolean movesFewRows(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan scan ->
                getPlan(scan).request().getKeysCount() > 0
                        && getPlan(scan).request().getKeysCount() <= MAX_FEW_ROW_COUNT;
            case PlanNode.Sort sort
            when sort.rowLimit() <= MAX_FEW_ROW_COUNT && PlanExecutor.findScan(sort.input()) != null -> true;
            default ->
                plan.getInputs().size() == 1 && movesFewRows(plan.getInputs().getFirst());
        };
    }

    /** Returns whether {@code plan} selects rows by key, and orders or limits them, without evaluating an expression. */
    boolean onlyCopiesRows(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan scan -> getPlan(scan).conjuncts().isEmpty();
            case PlanNode.Project project ->
                Iterables.all(project.expressions(), Expression.ColumnReference.class::isInstance)
                        && onlyCopiesRows(project.input());
            case PlanNode.Sort sort -> onlyCopiesRows(sort.input());
            case PlanNode.Limit limit -> onlyCopiesRows(limit.input());
            default -> false;
        };
    }

    /** Returns whether {@code plan} only copies a few values of rows that it selects by key, in one exchange. */
    boolean isLookup(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan scan -> {
                int keyCount = getPlan(scan).request().getKeysCount();
                yield keyCount > 0
                        && keyCount <= MAX_LOOKUP_KEY_COUNT
                        && keyCount * scan.columnIndexes().size() <= MAX_LOOKUP_VALUE_COUNT
                        && onlyCopiesRows(scan);
            }
            case PlanNode.Project project -> onlyCopiesRows(project) && isLookup(project.input());
            case PlanNode.Limit limit -> isLookup(limit.input());
            default -> false;
        };
    }

    private void addShards(
            PlanNode root,
            QueryCluster cluster,
            Set<ShardId> assignedShards,
            Map<QueryNode, List<ShardId>> shardsByNode) {
        for (PlanNode.Scan scan : root.listScans()) {
            IntFunction<QueryNode> owners = cluster.getOwners(scan.table());
            for (int shardIndex : getPlan(scan).selectShards(scan.table().shardCount())) {
                ShardId shard = ShardId.newBuilder()
                        .setTableId(scan.table().tableId())
                        .setShardIndex(shardIndex)
                        .build();
                if (assignedShards.add(shard)) {
                    shardsByNode
                            .computeIfAbsent(owners.apply(shardIndex), _ -> new ArrayList<>())
                            .add(shard);
                }
            }
        }
    }
}
