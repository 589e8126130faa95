package io.mergepool.node.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.common.SafetyRule;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns shards to members of a group that all reach each other. A shard without such a member gets one in the same
 * update of the catalog. Any other shard moves only when its receiver takes it. Once no member has a move left, the shard
 * counts of any two differ by at most one, both for each table and in total.
 */
public final class Placement {
    /** A member that joins receives its share in about this many steps. */
    private static final int STEP_COUNT = 16;

    private final List<String> nodeNames;
    private final List<CatalogTable.Builder> tables;
    private final Multiset<String> totalCounts = HashMultiset.create();

    private Placement(GroupCatalog.Builder catalog) {
        nodeNames = catalog.getMembersCount() == 0
                ? new ArrayList<>()
                : new BrokenLinks(catalog)
                        .listConnectedMembers().stream()
                                .map(GroupMember::getNodeName)
                                .collect(Collectors.toCollection(ArrayList::new));
        tables = catalog.getTablesBuilderList();
        tables.forEach(table -> totalCounts.addAll(table.getNodeNamesList()));
    }

    /** Gives each shard whose node is not a connected member to its successor, or else to the member with the fewest. Returns those shards. */
    public static ListMultimap<String, ShardId> assignOwnerlessShards(GroupCatalog.Builder catalog) {
        Placement placement = new Placement(catalog);
        ListMultimap<String, ShardId> shardsByNodeName = ArrayListMultimap.create();
        if (!placement.nodeNames.isEmpty()) {
            placement.tables.forEach(table -> placement.assignToSuccessors(table, shardsByNodeName));
            placement.tables.forEach(table -> placement.assignOwnerlessShards(table, shardsByNodeName));
        }
        return shardsByNodeName;
    }

    private void assignToSuccessors(CatalogTable.Builder table, ListMultimap<String, ShardId> shardsByNodeName) {
        for (int shardIndex = 0; shardIndex < table.getSuccessorNamesCount(); shardIndex++) {
            String successor = table.getSuccessorNames(shardIndex);
            if (!nodeNames.contains(table.getNodeNames(shardIndex))
                    && nodeNames.contains(successor)
                    && SafetyRule.LOST_SHARD_GOES_TO_ITS_SUCCESSOR.isEnforced()) {
                shardsByNodeName.put(successor, moveShard(table, shardIndex, successor));
            }
        }
    }

    /** Returns the stored successors of the shards of {@code nodeName}. */
    static Map<ShardId, String> listSuccessors(GroupCatalog catalog, String nodeName) {
        Map<ShardId, String> successorNames = new HashMap<>();
        for (CatalogTable table : catalog.getTablesList()) {
            for (int shardIndex = 0; shardIndex < table.getSuccessorNamesCount(); shardIndex++) {
                if (table.getNodeNames(shardIndex).equals(nodeName)
                        && !table.getSuccessorNames(shardIndex).isEmpty()) {
                    successorNames.put(
                            CatalogSnapshot.createShardId(table.getTableId(), shardIndex),
                            table.getSuccessorNames(shardIndex));
                }
            }
        }
        return successorNames;
    }

    /** Returns the member that would get each shard of {@code nodeName} if that were lost now. */
    static Map<ShardId, String> planSuccessors(GroupCatalog catalog, String nodeName) {
        GroupCatalog.Builder next = catalog.toBuilder();
        Membership.removeMembers(next, member -> member.getNodeName().equals(nodeName));
        Map<ShardId, String> successorNames = new HashMap<>();
        assignOwnerlessShards(next).forEach((successor, shard) -> successorNames.put(shard, successor));
        return successorNames;
    }

    /** While shards are moving, the member with the fewest would become the successor of all, and stay that afterwards. */
    static boolean mayAddSuccessors(GroupCatalog.Builder catalog) {
        Placement placement = new Placement(catalog);
        IntSummaryStatistics counts = placement.nodeNames.stream()
                .mapToInt(placement.totalCounts::count)
                .summaryStatistics();
        return counts.getCount() == 0 || counts.getMax() - counts.getMin() <= 1;
    }

    /** Stores {@link #planSuccessors}, which keeps the successors that are stored already. */
    static void addSuccessors(GroupCatalog.Builder catalog, String nodeName) {
        Map<Long, CatalogTable.Builder> tablesById =
                Maps.uniqueIndex(catalog.getTablesBuilderList(), CatalogTable.Builder::getTableId);
        planSuccessors(catalog.build(), nodeName).forEach((shard, successor) -> {
            CatalogTable.Builder table = requireNonNull(tablesById.get(shard.getTableId()));
            if (table.getNodeNames(shard.getShardIndex()).equals(nodeName)) {
                table.addAllSuccessorNames(
                        Collections.nCopies(table.getNodeNamesCount() - table.getSuccessorNamesCount(), ""));
                table.setSuccessorNames(shard.getShardIndex(), successor);
            }
        });
    }

    private void assignOwnerlessShards(CatalogTable.Builder table, ListMultimap<String, ShardId> shardsByNodeName) {
        Multiset<String> counts = countShards(table);
        for (int shardIndex = 0; shardIndex < table.getNodeNamesCount(); shardIndex++) {
            if (!nodeNames.contains(table.getNodeNames(shardIndex))) {
                String target = Collections.min(nodeNames, compareLoad(counts));
                counts.add(target);
                shardsByNodeName.put(target, moveShard(table, shardIndex, target));
            }
        }
    }

    /**
     * Returns the shards that {@code target} should take from other members. Tables with few shards come first, because a
     * new process is slowest in its first moves and a slow shard delays all requests of its table.
     */
    static List<ShardId> planMoves(GroupCatalog catalog, String target) {
        Placement placement = new Placement(catalog.toBuilder());
        List<ShardId> shards = new ArrayList<>();
        if (placement.nodeNames.contains(target)) {
            List<CatalogTable.Builder> tables = new ArrayList<>(placement.tables);
            tables.removeIf(CatalogTable.Builder::getIsDropping);
            // Members that join together would otherwise all prefetch the same shards.
            Random random = new Random(target.hashCode());
            Collections.shuffle(tables, random);
            Collections.shuffle(placement.nodeNames, random);
            tables.forEach(table -> placement.balanceTable(table, target, shards));
            placement.balanceTotals(tables, target, shards);
        }
        Map<Long, CatalogTable> tablesById = Maps.uniqueIndex(catalog.getTablesList(), CatalogTable::getTableId);
        shards.sort(Comparator.comparingInt(
                shard -> requireNonNull(tablesById.get(shard.getTableId())).getNodeNamesCount()));
        return shards;
    }

    /** Returns how many shards a member takes at once. */
    static int computeStepSize(GroupCatalog catalog) {
        int shardCount = catalog.getTablesList().stream()
                .mapToInt(CatalogTable::getNodeNamesCount)
                .sum();
        return Math.ceilDiv(shardCount, catalog.getMembersCount() * STEP_COUNT);
    }

    /**
     * Gives {@code target} those of {@code shards} that have not moved since the catalog was {@code planned}, and whose
     * move still improves the balance. So moves cannot form a cycle. Returns the moved shards.
     */
    @CanIgnoreReturnValue
    static List<ShardId> takeShards(
            GroupCatalog.Builder catalog, GroupCatalog planned, String target, List<ShardId> shards) {
        List<ShardId> movedShards = new ArrayList<>();
        Map<Long, CatalogTable> plannedTables = Maps.uniqueIndex(planned.getTablesList(), CatalogTable::getTableId);
        Placement placement = new Placement(catalog);
        for (CatalogTable.Builder table : placement.tables) {
            for (ShardId shard : shards) {
                String source =
                        requireNonNull(plannedTables.get(shard.getTableId())).getNodeNames(shard.getShardIndex());
                if (shard.getTableId() == table.getTableId()
                        && table.getNodeNames(shard.getShardIndex()).equals(source)
                        && placement.improvesBalance(table, source, target)) {
                    movedShards.add(placement.moveShard(table, shard.getShardIndex(), target));
                }
            }
        }
        return movedShards;
    }

    private void balanceTable(CatalogTable.Builder table, String target, List<ShardId> movedShards) {
        Multiset<String> counts = countShards(table);
        while (isUnderloaded(counts, target)) {
            String source = Collections.max(nodeNames, compareLoad(counts));
            counts.remove(source);
            counts.add(target);
            movedShards.add(moveShard(table, selectShard(table, source, target), target));
        }
    }

    private void balanceTotals(List<CatalogTable.Builder> movableTables, String target, List<ShardId> movedShards) {
        while (isUnderloaded(totalCounts, target)) {
            String source = Collections.max(nodeNames, compareLoad(totalCounts));
            Optional<CatalogTable.Builder> table = movableTables.stream()
                    .filter(candidate -> improvesBalance(candidate, source, target))
                    .findFirst();
            if (table.isEmpty()) {
                return;
            }
            movedShards.add(moveShard(table.get(), selectShard(table.get(), source, target), target));
        }
    }

    /** Different targets tend to select different shards. */
    private static int selectShard(CatalogTable.Builder table, String source, String target) {
        int[] shardIndexes = IntStream.range(0, table.getNodeNamesCount())
                .filter(index -> table.getNodeNames(index).equals(source))
                .toArray();
        return shardIndexes[Math.floorMod(target.hashCode(), shardIndexes.length)];
    }

    /** A member that has the mean, rounded down, leaves further shards to those that have fewer. */
    private boolean isUnderloaded(Multiset<String> counts, String nodeName) {
        IntSummaryStatistics statistics =
                nodeNames.stream().mapToInt(counts::count).summaryStatistics();
        int count = counts.count(nodeName);
        return statistics.getMax() - count > 1
                && (count == statistics.getMin() || count < (int) statistics.getAverage());
    }

    private boolean improvesBalance(CatalogTable.Builder table, String source, String target) {
        Multiset<String> counts = countShards(table);
        int difference = counts.count(source) - counts.count(target);
        return nodeNames.contains(target)
                && (difference > 1 || (difference == 1 && totalCounts.count(source) - totalCounts.count(target) > 1));
    }

    private Comparator<String> compareLoad(Multiset<String> counts) {
        return Comparator.<String>comparingInt(counts::count).thenComparingInt(totalCounts::count);
    }

    private ShardId moveShard(CatalogTable.Builder table, int shardIndex, String target) {
        totalCounts.remove(table.getNodeNames(shardIndex));
        totalCounts.add(target);
        table.setNodeNames(shardIndex, target);
        if (table.getSuccessorNamesCount() > 0) {
            table.setSuccessorNames(shardIndex, "");
        }
        return CatalogSnapshot.createShardId(table.getTableId(), shardIndex);
    }

    private static Multiset<String> countShards(CatalogTable.Builder table) {
        return HashMultiset.create(table.getNodeNamesList());
    }
}
