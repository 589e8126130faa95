package io.mergepool.frontend.statement;

import com.google.common.collect.Sets;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.StatementRecord.SourceVersion;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The other tables that the subqueries and joins of an UPDATE or DELETE read. All evaluations that change rows must read the same
 * tables and columns, under their current names.
 */
public record SourceTables(List<TableDefinition> tables) {
    public static final SourceTables NONE = new SourceTables(List.of());

    /** Returns the tables that {@code plan} scans, except {@code target}. */
    static SourceTables fromPlan(PlanNode plan, TableDefinition target) {
        Map<Long, TableDefinition> tablesById = new TreeMap<>();
        Set<PlanNode> visitedNodes = Sets.newIdentityHashSet();
        Deque<PlanNode> pendingNodes = new ArrayDeque<>(List.of(plan));
        while (!pendingNodes.isEmpty()) {
            PlanNode node = pendingNodes.pop();
            if (node instanceof PlanNode.Scan scan) {
                tablesById.putIfAbsent(scan.table().tableId(), scan.table());
            } else if (visitedNodes.add(node)) {
                pendingNodes.addAll(node.getInputs());
            }
        }
        tablesById.remove(target.tableId());
        return new SourceTables(List.copyOf(tablesById.values()));
    }

    List<SourceVersion> listVersions() {
        return tables.stream()
                .map(table -> SourceVersion.newBuilder()
                        .setTableId(table.tableId())
                        .setTableName(table.name())
                        .addAllColumnNames(table.listColumnNames())
                        .build())
                .toList();
    }

    /**
     * Throws PARTLY_APPLIED unless the names of {@link #tables} still refer to them, and they have {@code expectedVersions}. Call
     * after a later evaluation has taken its snapshots.
     */
    void checkVersions(Session session, List<SourceVersion> expectedVersions) {
        if (!tables.stream().allMatch(table -> hasCurrentNames(session, table))
                || !listVersions().equals(expectedVersions)) {
            throw new MergepoolException(
                    ErrorCode.PARTLY_APPLIED,
                    "a table that it reads was altered or replaced after its first evaluation: source_tables="
                            + tables.stream()
                                    .map(TableDefinition::name)
                                    .sorted()
                                    .toList());
        }
    }

    private static boolean hasCurrentNames(Session session, TableDefinition table) {
        return session.warehouse()
                .findTable(session.tenantName(), table.name())
                .filter(current -> current.tableId() == table.tableId()
                        && current.listColumnNames().equals(table.listColumnNames()))
                .isPresent();
    }
}
