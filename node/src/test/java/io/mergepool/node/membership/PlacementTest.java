package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    @Test
    void balancesEachTableAndTheTotalThroughRandomChanges() {
        Random random = new Random(1);
        GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
        addMember(catalog, "first");
        for (int step = 0; step < 200; step++) {
            switch (random.nextInt(3)) {
                case 0 -> addMember(catalog, "node-" + step);
                case 1 -> addTable(catalog, 1 + random.nextInt(20));
                default -> {
                    if (catalog.getMembersCount() > 1) {
                        catalog.removeMembers(random.nextInt(catalog.getMembersCount()));
                    }
                }
            }
            balanceShards(catalog);

            catalog.getTablesList().forEach(table -> assertBalanced(catalog, table.getNodeNamesList()));
            assertBalanced(catalog, listAssignments(catalog));
            GroupCatalog expected = catalog.build();
            balanceShards(catalog);
            assertThat(catalog.build()).isEqualTo(expected);
        }
    }

    @Test
    void joiningMembersReachTheirShareInBoundedSteps() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
            IntStream.range(0, 1 + random.nextInt(5)).forEach(index -> addMember(catalog, "old-" + index));
            IntStream.range(0, 1 + random.nextInt(12)).forEach(_ -> addTable(catalog, 1 + random.nextInt(24)));
            Placement.assignOwnerlessShards(catalog);
            assertBalanced(catalog, listAssignments(catalog));
            IntStream.range(0, 1 + random.nextInt(3)).forEach(index -> addMember(catalog, "new-" + index));
            int maxGainedCount = Math.ceilDiv(listAssignments(catalog).size(), 16 * catalog.getMembersCount());
            for (int stepCount = 1; runStep(catalog); stepCount++) {
                assertThat(Collections.frequency(listAssignments(catalog), "new-0"))
                        .isLessThanOrEqualTo(stepCount * maxGainedCount);
                assertThat(stepCount).as("seed %d", seed).isLessThanOrEqualTo(20);
            }
            catalog.getTablesList().forEach(table -> assertBalanced(catalog, table.getNodeNamesList()));
            assertBalanced(catalog, listAssignments(catalog));
        }
    }

    @Test
    void updateMovesOnlyTheShardsOfAMemberThatLeft() {
        GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
        List.of("a", "b", "c").forEach(name -> addMember(catalog, name));
        addTable(catalog, 12);
        Placement.assignOwnerlessShards(catalog);
        List<String> before = listAssignments(catalog);
        catalog.removeMembers(0);

        List<ShardId> gainedShards = Placement.assignOwnerlessShards(catalog).get("b");
        addMember(catalog, "d");

        assertThat(Placement.assignOwnerlessShards(catalog).values()).isEmpty();
        assertThat(listAssignments(catalog)).containsOnly("b", "c");
        assertThat(gainedShards)
                .hasSize(2)
                .allMatch(shard -> before.get(shard.getShardIndex()).equals("a")
                        && listAssignments(catalog).get(shard.getShardIndex()).equals("b"));
    }

    @Test
    void movesOnlyTheShareOfAJoiningNode() {
        GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
        List.of("a", "b", "c").forEach(name -> addMember(catalog, name));
        addTable(catalog, 12);
        addTable(catalog, 4);
        balanceShards(catalog);
        List<String> before = listAssignments(catalog);

        addMember(catalog, "d");
        balanceShards(catalog);

        List<String> after = listAssignments(catalog);
        assertThat(Collections.frequency(after, "d")).isEqualTo(4);
        for (int index = 0; index < after.size(); index++) {
            assertThat(after.get(index)).isIn("d", before.get(index));
        }
    }

    /** In {@code reports}, "a:bc" means that a cannot reach b and c. The group is a, b, c and d. */
    @ParameterizedTest
    @CsvSource({
        "a:bcd, bcd",
        "b:a c:a d:a, bcd",
        "a:cd b:cd c:ab d:ab, ab",
        "b:a, bcd",
        "a:b b:a, acd",
        "a:bcd b:acd c:abd d:abc, a",
        "a:x x:a, abcd",
        "a:bcd a:, abcd"
    })
    void assignsShardsOnlyToMembersThatReachEachOther(String reports, String expectedOwners) {
        GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
        List.of("a", "b", "c", "d").forEach(name -> addMember(catalog, name));
        addTable(catalog, 12);

        for (String report : Splitter.on(' ').split(reports)) {
            Set<String> unreachableNodeIds =
                    report.substring(2).chars().mapToObj(Character::toString).collect(Collectors.toSet());
            BrokenLinks.replaceReport(catalog, report.substring(0, 1), unreachableNodeIds);
        }
        BrokenLinks.updateIsolatedNodes(catalog);
        balanceShards(catalog);

        assertThat(String.join("", new TreeSet<>(listAssignments(catalog)))).isEqualTo(expectedOwners);
    }

    @Test
    void movesShardsOnceForAPartitionAndOnceForItsEnd() {
        GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
        List.of("a", "b", "c", "d", "e", "f").forEach(name -> addMember(catalog, name));
        addTable(catalog, 12);
        IsolationDebouncer debouncer = new IsolationDebouncer();
        Set<String> ownerSets = new LinkedHashSet<>();

        // One round of probes follows each report, or "" for none.
        for (String report : List.of(
                "", "a:def", "d:abc", "e:abc", "b:def", "c:def", "f:abc", "", "a:", "d:", "b:", "e:", "c:", "f:", "")) {
            if (!report.isEmpty()) {
                BrokenLinks.replaceReport(
                        catalog,
                        report.substring(0, 1),
                        Set.copyOf(Splitter.fixedLength(1).omitEmptyStrings().splitToList(report.substring(2))));
            }
            if (debouncer.runRound(catalog.build())) {
                BrokenLinks.updateIsolatedNodes(catalog);
            }
            balanceShards(catalog);
            ownerSets.add(String.join("", new TreeSet<>(listAssignments(catalog))));
        }

        assertThat(ownerSets).containsExactly("abcdef", "abc");
        assertThat(listAssignments(catalog)).contains("d", "e", "f");
    }

    /** Lets each member take one step. Returns whether any had a move. */
    private static boolean runStep(GroupCatalog.Builder catalog) {
        GroupCatalog previous = catalog.build();
        for (GroupMember member : previous.getMembersList()) {
            List<ShardId> shards = Placement.planMoves(catalog.build(), member.getNodeName());
            Placement.takeShards(
                    catalog,
                    catalog.build(),
                    member.getNodeName(),
                    shards.stream().limit(Placement.computeStepSize(previous)).toList());
        }
        return !catalog.build().equals(previous);
    }

    @Test
    void movesNoShardTwiceForMembersThatPlannedOnTheSameCatalog() {
        GroupCatalog.Builder catalog = GroupCatalog.newBuilder();
        addMember(catalog, "a");
        addTable(catalog, 6);
        Placement.assignOwnerlessShards(catalog);
        List.of("b", "c").forEach(name -> addMember(catalog, name));
        GroupCatalog planned = catalog.build();

        List<ShardId> shards = Placement.planMoves(planned, "b");

        List.of("b", "c").forEach(name -> Placement.takeShards(catalog, planned, name, shards));

        assertThat(listAssignments(catalog)).containsExactlyInAnyOrder("a", "a", "a", "a", "b", "b");
    }

    private static void balanceShards(GroupCatalog.Builder catalog) {
        Placement.assignOwnerlessShards(catalog);
        for (int stepCount = 0; runStep(catalog); stepCount++) {
            assertThat(stepCount).isLessThan(100);
        }
    }

    private static void assertBalanced(GroupCatalog.Builder catalog, List<String> assignments) {
        var counts = catalog.getMembersList().stream()
                .mapToInt(member -> Collections.frequency(assignments, member.getNodeName()))
                .summaryStatistics();
        assertThat(counts.getSum()).isEqualTo(assignments.size());
        assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
    }

    private static List<String> listAssignments(GroupCatalog.Builder catalog) {
        return catalog.getTablesList().stream()
                .flatMap(table -> table.getNodeNamesList().stream())
                .toList();
    }

    private static void addMember(GroupCatalog.Builder catalog, String nodeName) {
        catalog.addMembers(GroupMember.newBuilder().setNodeName(nodeName).setNodeId(nodeName));
    }

    private static void addTable(GroupCatalog.Builder catalog, int shardCount) {
        catalog.addTables(CatalogTable.newBuilder()
                .setTableId(catalog.getTablesCount())
                .addAllNodeNames(Collections.nCopies(shardCount, "")));
    }
}
