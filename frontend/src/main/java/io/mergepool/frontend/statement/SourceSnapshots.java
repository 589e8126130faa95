package io.mergepool.frontend.statement;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Keeps the tables that an INSERT of several queries reads available at the position of its first query. Its queries are planned one
 * by one, so a table may appear when its state is gone. The next evaluation then holds that table from the start. For one thread.
 */
final class SourceSnapshots {
    private final Map<Long, TableDefinition> knownTablesById = new LinkedHashMap<>();
    private final Set<Long> heldTableIds = new HashSet<>();
    private final List<BatchIterator> holds = new ArrayList<>();

    /** Call it before running {@code plan}. */
    void holdTables(
            PlanNode plan,
            BooleanSupplier hasLaterPlans,
            Session session,
            RunningStatement statement,
            ReadTracker reads) {
        List<PlanNode.Scan> scans = plan.listScans();
        scans.forEach(scan -> knownTablesById.putIfAbsent(scan.table().tableId(), scan.table()));
        if (scans.isEmpty() || heldTableIds.size() == knownTablesById.size() || !hasLaterPlans.getAsBoolean()) {
            return;
        }
        List<TableDefinition> tables = knownTablesById.values().stream()
                .filter(table -> !heldTableIds.contains(table.tableId()))
                .toList();
        holds.add(session.holdSnapshots(tables, statement, reads));
        heldTableIds.addAll(knownTablesById.keySet());
    }

    /** Call it at the end of each evaluation. */
    void releaseTables() {
        holds.forEach(BatchIterator::close);
        holds.clear();
        heldTableIds.clear();
    }
}
