package io.mergepool.node.membership;

import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.wal.GroupLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Assigns shards to members of a group that all reach each other. Afterwards the shard counts of any two of them differ
 * by at most one, both for each table and in total. A balanced catalog is left unchanged.
 */
public final class Placement {
    /** A member that joins receives its share in about this many steps. */
    private static final int STEP_COUNT = 16;
    /** More nodes would save requests, but one of them carries the writes of all and answers a call for each read. */
    private static final int NODES_PER_STREAM = 8;

    private final List<String> nodeNames;
    private final Map<String, Integer> totalCounts = new TreeMap<>();
    private final Comparator<String> byTotalCount = Comparator.comparingInt(name -> totalCounts.getOrDefault(name, 0));

    private Placement(List<String> nodeNames) {
        this.nodeNames = nodeNames;
    }

    /**
     * Like {@link #rebalanceShards}, but while every shard has an owner, each member gains only a part of its share. A
     * process that has just started is slow, and its whole share at once would stall requests for seconds. Tables with
     * few shards move first, because the first moves are the slowest and a slow shard delays all writers of its table.
     */
    public static void rebalanceOneStep(GroupCatalog.Builder catalog) {
        GroupCatalog previous = catalog.build();
        rebalanceShards(catalog);
        List<String> nodeNames = listNodeNames(catalog);
        List<String> previousNames = previous.getTablesList().stream()
                .flatMap(table -> table.getNodeNamesList().stream())
                .toList();
        if (previousNames.isEmpty() || !Set.copyOf(nodeNames).containsAll(previousNames)) {
            return;
        }
        int maxGainedCount = Math.ceilDiv(previousNames.size(), nodeNames.size() * STEP_COUNT);
        Map<String, Integer> gainedCounts = new TreeMap<>();
        List<Integer> tableIndexes = IntStream.range(0, previous.getTablesCount())
                .boxed()
                .sorted(Comparator.comparingInt(
                        index -> previous.getTables(index).getNodeNamesCount()))
                .toList();
        for (int tableIndex : tableIndexes) {
            CatalogTable.Builder table = catalog.getTablesBuilder(tableIndex);
            for (int shardIndex = 0; shardIndex < table.getNodeNamesCount(); shardIndex++) {
                String previousName = previous.getTables(tableIndex).getNodeNames(shardIndex);
                String name = table.getNodeNames(shardIndex);
                if (!name.equals(previousName) && gainedCounts.merge(name, 1, Integer::sum) > maxGainedCount) {
                    table.setNodeNames(shardIndex, previousName);
                }
            }
        }
    }

    /** Returns the log stream of a joining node: that of its previous process, or the first that is not full. */
    static int selectStream(List<GroupMember> members, String nodeName) {
        List<Integer> streamIndexes =
                members.stream().map(GroupMember::getStreamIndex).toList();
        return members.stream()
                .filter(member -> member.getNodeName().equals(nodeName))
                .map(GroupMember::getStreamIndex)
                .findAny()
                .orElseGet(() -> IntStream.range(0, GroupLog.MAX_STREAM_COUNT)
                        .boxed()
                        .min(Comparator.comparingInt(
                                index -> Collections.frequency(streamIndexes, index) / NODES_PER_STREAM))
                        .orElseThrow());
    }

    /** Returns whether further steps will move a shard to {@code nodeName}. */
    static boolean willGainShards(GroupCatalog catalog, String nodeName) {
        GroupCatalog.Builder balanced = catalog.toBuilder();
        rebalanceShards(balanced);
        return IntStream.range(0, catalog.getTablesCount())
                .anyMatch(tableIndex -> countShards(balanced.getTablesBuilder(tableIndex), nodeName)
                        > countShards(catalog.getTables(tableIndex).toBuilder(), nodeName));
    }

    /** Returns the shards that the next update of {@code catalog} will move to the member {@code nodeId}. */
    static List<ShardId> listGainedShards(GroupCatalog catalog, String nodeId) {
        List<String> ownNames = catalog.getMembersList().stream()
                .filter(member -> member.getNodeId().equals(nodeId))
                .map(GroupMember::getNodeName)
                .toList();
        GroupCatalog.Builder next = catalog.toBuilder();
        rebalanceOneStep(next);
        List<ShardId> shards = new ArrayList<>();
        for (int tableIndex = 0; tableIndex < catalog.getTablesCount(); tableIndex++) {
            CatalogTable table = catalog.getTables(tableIndex);
            CatalogTable nextTable = next.getTables(tableIndex);
            for (int shardIndex = 0; shardIndex < table.getNodeNamesCount(); shardIndex++) {
                if (ownNames.contains(nextTable.getNodeNames(shardIndex))
                        && !ownNames.contains(table.getNodeNames(shardIndex))) {
                    shards.add(CatalogSnapshot.createShardId(table.getTableId(), shardIndex));
                }
            }
        }
        return shards;
    }

    private static List<String> listNodeNames(GroupCatalog.Builder catalog) {
        return catalog.getMembersCount() == 0
                ? List.of()
                : new BrokenLinks(catalog)
                        .listConnectedMembers().stream()
                                .map(GroupMember::getNodeName)
                                .toList();
    }

    /** Changes nothing if the group has no member. */
    static void rebalanceShards(GroupCatalog.Builder catalog) {
        if (catalog.getMembersCount() == 0) {
            return;
        }
        Placement placement = new Placement(listNodeNames(catalog));
        List<CatalogTable.Builder> tables = catalog.getTablesBuilderList();
        tables.forEach(
                table -> table.getNodeNamesList().forEach(name -> placement.totalCounts.merge(name, 1, Integer::sum)));
        tables.forEach(placement::balanceTable);
        placement.balanceTotals(tables);
    }

    private void balanceTable(CatalogTable.Builder table) {
        Comparator<String> byLoad = Comparator.<String>comparingInt(name -> countShards(table, name))
                .thenComparing(byTotalCount);
        for (String nodeName : List.copyOf(table.getNodeNamesList())) {
            if (!nodeNames.contains(nodeName)) {
                moveShard(table, nodeName, Collections.min(nodeNames, byLoad));
            }
        }
        while (true) {
            String source = Collections.max(nodeNames, byLoad);
            String target = Collections.min(nodeNames, byLoad);
            if (countShards(table, source) - countShards(table, target) <= 1) {
                return;
            }
            moveShard(table, source, target);
        }
    }

    private void balanceTotals(List<CatalogTable.Builder> tables) {
        while (true) {
            String source = Collections.max(nodeNames, byTotalCount);
            String target = Collections.min(nodeNames, byTotalCount);
            if (totalCounts.getOrDefault(source, 0) - totalCounts.getOrDefault(target, 0) <= 1) {
                return;
            }
            CatalogTable.Builder table = tables.stream()
                    .filter(candidate -> countShards(candidate, source) > countShards(candidate, target))
                    .findFirst()
                    .orElseThrow();
            moveShard(table, source, target);
        }
    }

    private void moveShard(CatalogTable.Builder table, String source, String target) {
        table.setNodeNames(table.getNodeNamesList().indexOf(source), target);
        totalCounts.merge(source, -1, Integer::sum);
        totalCounts.merge(target, 1, Integer::sum);
    }

    private static int countShards(CatalogTable.Builder table, String nodeName) {
        return Collections.frequency(table.getNodeNamesList(), nodeName);
    }
}
