package io.mergepool.frontend.statement;

import io.mergepool.query.CatalogView;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.bind.Catalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Answers all lookups of one plan from one catalog version, and records them. */
final class PlanningCatalog implements Catalog {
    private final Session session;
    private final CatalogView view;
    private final boolean requiresVersion;
    private final Map<String, Optional<TableDefinition>> tablesByName = new HashMap<>();
    private boolean hasListedTables;

    /** @param requiresVersion whether the plan's scans are stale after any change of {@code view}, and not only of their tables */
    PlanningCatalog(Session session, CatalogView view, boolean requiresVersion) {
        this.session = session;
        this.view = view;
        this.requiresVersion = requiresVersion;
    }

    @Override
    public Optional<TableDefinition> findTable(String tableName) {
        Optional<TableDefinition> table = tablesByName.computeIfAbsent(tableName, view::findTable);
        return requiresVersion ? table.map(found -> found.withListedCatalogVersion(view.getVersion())) : table;
    }

    @Override
    public List<TableDefinition> listTables() {
        hasListedTables = true;
        return view.listTables();
    }

    @Override
    public TableStatistics getStatistics(TableDefinition table) {
        return session.queries().getStatistics(session.caller(), table);
    }

    boolean isUsed() {
        return hasListedTables || !tablesByName.isEmpty();
    }

    boolean hasListedTables() {
        return hasListedTables;
    }

    /** Returns whether the plan relies on the absence of a table, which neither an owner nor the leader checks. */
    boolean dependsOnAbsence() {
        return hasListedTables || tablesByName.containsValue(Optional.empty());
    }

    /** Returns a new set with the ids of the tables that {@link #findTable} has returned. */
    Set<Long> listTableIds() {
        Set<Long> tableIds = new HashSet<>();
        tablesByName.values().forEach(table -> table.ifPresent(found -> tableIds.add(found.tableId())));
        return tableIds;
    }

    boolean hasVersionOf(CatalogView laterView) {
        return laterView.getVersion() == view.getVersion();
    }

    /** Returns whether {@code laterView} has another answer to one of the lookups. */
    boolean isOutdatedBy(CatalogView laterView) {
        return !hasVersionOf(laterView)
                && (hasListedTables
                        || tablesByName.entrySet().stream()
                                .anyMatch(lookup ->
                                        !laterView.findTable(lookup.getKey()).equals(lookup.getValue())));
    }

    /** Returns whether {@code laterView} has a table for each name that was looked up. */
    boolean hasAllNamesIn(CatalogView laterView) {
        return tablesByName.keySet().stream()
                .allMatch(name -> laterView.findTable(name).isPresent());
    }
}
