package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.ShardBacklogSize;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.TakeoverReserve;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the members of a group in virtual time. Their catalog updates and reads are delayed at random. */
class ReserveNegotiatorTest {
    private static final long MAX_ROW_COUNT = 1000;
    private static final Duration STEP_DURATION = Duration.ofMillis(200);

    private final class Member {
        final String name;
        ReserveNegotiator negotiator;
        TakeoverReserve reserve;
        Optional<Consumer<GroupCatalog.Builder>> pendingUpdate = Optional.empty();

        Member(String name) {
            this.name = name;
            restartProcess();
        }

        void restartProcess() {
            pendingUpdate = Optional.empty();
            negotiator = new ReserveNegotiator(name);
            reserve = negotiator.applyCatalog(catalog);
        }

        void runStep() {
            if (pendingUpdate.isPresent()) {
                updateCatalog(pendingUpdate.get());
                pendingUpdate = Optional.empty();
            } else if (random.nextBoolean()) {
                reserve = negotiator.applyCatalog(catalog);
            } else if (negotiator.isActive((double) sumRows(_ -> true) / MAX_ROW_COUNT)) {
                List<ShardBacklogSize> sizes = listShards(name).stream()
                        .map(shard -> ShardBacklogSize.newBuilder()
                                .setShard(shard)
                                .setRowCount(rowCounts.getOrDefault(shard, 0L))
                                .build())
                        .toList();
                pendingUpdate = negotiator.planUpdate(new ShardBacklogs(sizes, true, MAX_ROW_COUNT, 1), nowNanos);
            }
        }

        long sumRows(Predicate<ShardId> filter) {
            return listShards(name).stream()
                    .filter(filter)
                    .mapToLong(shard -> rowCounts.getOrDefault(shard, 0L))
                    .sum();
        }

        /** Adds rows to {@code shard} if the limits that this member enforces allow that. */
        void tryWrite(ShardId shard, long rowCount) {
            Map<ShardId, String> successors = reserve.successorNames();
            boolean fits = sumRows(_ -> true) + rowCount <= MAX_ROW_COUNT * reserve.admissionPercent() / 100;
            for (Member heir : members) {
                Predicate<ShardId> isInherited =
                        other -> successors.getOrDefault(other, heir.name).equals(heir.name);
                fits &= !isInherited.test(shard)
                        || sumRows(isInherited) + rowCount <= MAX_ROW_COUNT * reserve.exposurePercent() / 100;
            }
            rowCounts.merge(shard, fits ? rowCount : 0, Long::sum);
        }
    }

    private final Random random = new Random(1);
    private final List<Member> members = new ArrayList<>();
    private final Map<ShardId, Long> rowCounts = new HashMap<>();
    private GroupCatalog catalog = GroupCatalog.getDefaultInstance();
    private long nowNanos;

    private void updateCatalog(Consumer<GroupCatalog.Builder> change) {
        GroupCatalog.Builder builder = catalog.toBuilder();
        change.accept(builder);
        Placement.assignOwnerlessShards(builder);
        ReserveClaims.clearObsoleteClaims(builder);
        if (!builder.build().equals(catalog)) {
            catalog = builder.setVersion(catalog.getVersion() + 1).build();
        }
    }

    private void addMembers(int memberCount) {
        for (int index = 0; index < memberCount; index++) {
            String name = "node-" + members.size();
            updateCatalog(
                    builder -> builder.addMembersBuilder().setNodeName(name).setNodeId(name));
            members.add(new Member(name));
        }
    }

    /** Returns the table's id. */
    private long addTable(int shardCount) {
        long tableId = catalog.getTablesCount();
        updateCatalog(builder ->
                builder.addTablesBuilder().setTableId(tableId).addAllNodeNames(Collections.nCopies(shardCount, "")));
        return tableId;
    }

    private List<ShardId> listShards(String nodeName) {
        List<ShardId> shards = new ArrayList<>();
        for (CatalogTable table : catalog.getTablesList()) {
            for (int shardIndex = 0; shardIndex < table.getNodeNamesCount(); shardIndex++) {
                if (table.getNodeNames(shardIndex).equals(nodeName)) {
                    shards.add(CatalogSnapshot.createShardId(table.getTableId(), shardIndex));
                }
            }
        }
        return shards;
    }

    /** Writes to the shards of one table, and checks after each step that the loss of any member takes no other past its bound. */
    private void runSteps(int stepCount, long tableId, long rowsPerStep, List<Member> runningMembers) {
        for (int step = 0; step < stepCount; step++) {
            nowNanos += STEP_DURATION.toNanos();
            for (Member member : members) {
                listShards(member.name).stream()
                        .filter(shard -> shard.getTableId() == tableId)
                        .forEach(shard -> member.tryWrite(shard, rowsPerStep));
            }
            runningMembers.forEach(Member::runStep);
            members.forEach(this::checkLoss);
        }
    }

    private void checkLoss(Member lostMember) {
        Map<ShardId, String> successors = Placement.planSuccessors(catalog, lostMember.name);
        for (Member survivor : members) {
            assertThat(survivor.sumRows(_ -> true)
                            + lostMember.sumRows(shard -> survivor.name.equals(successors.get(shard))))
                    .isLessThanOrEqualTo(MAX_ROW_COUNT);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 12, 500", "3, 3, 500", "3, 12, 650", "4, 12, 750", "8, 32, 750"})
    void admitsWhatSpreadOfLoadAllows(int memberCount, int shardCount, long expectedRowCount) {
        addMembers(memberCount);

        runSteps(600, addTable(shardCount), 1, members);

        assertThat(members)
                .allSatisfy(member -> assertThat(member.sumRows(_ -> true)).isEqualTo(expectedRowCount));
        assertThat(catalog.getReserveClaimsCount()).isEqualTo(expectedRowCount == 500 ? 0 : memberCount);
    }

    @Test
    void givesHalfToOneShardAndClearsClaimsWhenIdle() {
        addMembers(3);
        runSteps(200, addTable(12), 5, members);
        rowCounts.clear();

        runSteps(100, addTable(1), 10, members);

        assertThat(rowCounts.values()).containsExactly(500L);
        rowCounts.clear();
        runSteps(200, 0, 0, members);
        assertThat(catalog.getReserveClaimsList()).isEmpty();
        assertThat(catalog.getTablesList()).allMatch(table -> table.getSuccessorNamesCount() == 0);
    }

    @Test
    void keepsDefaultReserveWhileInheritedBacklogExceedsSmallerOne() {
        addMembers(3);
        long tableId = addTable(12);
        listShards("node-0").forEach(shard -> rowCounts.put(shard, 200L));

        runSteps(200, tableId, 0, members);

        assertThat(members).allSatisfy(member -> assertThat(member.reserve).isEqualTo(TakeoverReserve.HALF));
    }

    @Test
    void changesCatalogNoMoreUnderSteadyLoad() {
        addMembers(3);
        runSteps(200, addTable(12), 5, members);
        long version = catalog.getVersion();

        runSteps(500, 0, 5, members);

        assertThat(catalog.getVersion()).isEqualTo(version);
    }

    @DetectsRemoval(SafetyRule.RESERVE_CLAIM_COVERS_BACKLOG)
    void keepsBoundWhileBacklogExceedsNewLimit() {
        runRandomLoad();
    }

    @DetectsRemoval(SafetyRule.RESERVE_CLAIM_FITS_BESIDE_OTHERS)
    void keepsBoundWhileMemberIsSilent() {
        runRandomLoad();
    }

    /** The placement by shard count would prefer the new members. */
    @DetectsRemoval(SafetyRule.LOST_SHARD_GOES_TO_ITS_SUCCESSOR)
    void keepsSuccessorsWhenPlacementChanges() {
        addMembers(3);
        runSteps(200, addTable(6), 5, members);
        Map<ShardId, String> successors = Placement.listSuccessors(catalog, "node-0");

        addMembers(2);
        addTable(4);

        assertThat(successors).hasSize(2);
        assertThat(Placement.planSuccessors(catalog, "node-0")).containsAllEntriesOf(successors);
    }

    @Test
    void selectsNoSuccessorsUntilJoiningMemberHasItsShare() {
        addMembers(2);
        long tableId = addTable(12);
        addMembers(1);

        runSteps(200, tableId, 5, members);

        assertThat(Placement.listSuccessors(catalog, "node-0")).isEmpty();
    }

    private void runRandomLoad() {
        addMembers(3);
        List.of(12, 1, 6, 2).forEach(this::addTable);
        for (int phase = 0; phase < 150; phase++) {
            Member member = members.get(random.nextInt(members.size()));
            switch (random.nextInt(30)) {
                case 0 -> addTable(1 + random.nextInt(9));
                case 1 -> addMembers(members.size() < 5 ? 1 : 0);
                case 2, 3 -> member.restartProcess();
                default -> {}
            }
            // The pool merges the backlog of some members.
            members.stream()
                    .filter(_ -> random.nextInt(3) > 0)
                    .forEach(merged -> listShards(merged.name).forEach(rowCounts::remove));
            List<Member> runningMembers = new ArrayList<>(members);
            if (random.nextInt(4) == 0) {
                runningMembers.remove(member);
            }
            long tableId = random.nextBoolean() ? 0 : random.nextInt(catalog.getTablesCount());
            runSteps(1 + random.nextInt(150), tableId, 1 + random.nextInt(20), runningMembers);
        }
    }
}
