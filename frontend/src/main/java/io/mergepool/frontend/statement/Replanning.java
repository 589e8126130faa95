package io.mergepool.frontend.statement;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.sql.bind.Catalog;
import io.mergepool.sql.plan.StatementPlan;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;

/** Hides from clients that statements are planned with a replica of the catalog, which may lack the latest edits. */
public final class Replanning {
    private Replanning() {}

    /**
     * Runs {@code planningStep} once more if the replica was outdated, and the step has either failed or used a table that its execution does not
     * check.
     *
     * @param isCheckedLater takes the step's result and the ids of the tables that it has looked up
     */
    static <T> T planWithCurrentCatalog(
            Session session, Function<Catalog, T> planningStep, BiPredicate<T, Set<Long>> isCheckedLater) {
        long version = session.warehouse().getCatalogVersion();
        SessionCatalog catalog = new SessionCatalog(session);
        T result;
        try {
            result = planningStep.apply(catalog);
        } catch (MergepoolException error) {
            if ((error.getCode() != ErrorCode.INVALID_ARGUMENT && error.getCode() != ErrorCode.NOT_FOUND)
                    || catalog.getTableIds().isEmpty()
                    || session.warehouse().readCatalogVersion() == version) {
                throw error;
            }
            return planningStep.apply(catalog);
        }
        return isCheckedLater.test(result, catalog.getTableIds())
                        || session.warehouse().readCatalogVersion() == version
                ? result
                : planningStep.apply(catalog);
    }

    /** Returns whether the execution of {@code plan} checks all of {@code tableIds}: a query those that it scans, a commit its target. */
    static boolean checksTables(StatementPlan plan, Set<Long> tableIds) {
        if (!(plan instanceof StatementPlan.Query query)) {
            return tableIds.size() <= 1;
        }
        Set<Long> uncheckedIds = new HashSet<>(tableIds);
        removeScannedTables(query.plan(), uncheckedIds, Sets.newIdentityHashSet());
        return uncheckedIds.isEmpty();
    }

    private static void removeScannedTables(PlanNode plan, Set<Long> tableIds, Set<PlanNode> visitedNodes) {
        if (plan instanceof PlanNode.Scan scan) {
            tableIds.remove(scan.table().tableId());
        }
        for (PlanNode input : plan.getInputs()) {
            if (visitedNodes.add(input)) {
                removeScannedTables(input, tableIds, visitedNodes);
            }
        }
    }

    /** Returns whether the name of {@code table} has that definition in the current catalog. Blocks. */
    public static boolean isDefinitionCurrent(Session session, TableDefinition table) {
        var _ = session.warehouse().readCatalogVersion();
        return session.warehouse()
                .findTable(table.tenantName(), table.name())
                .filter(current -> current.version() == table.version())
                .isPresent();
    }

    /** Repeats {@code planAndRun} while it fails with STALE_CATALOG, after which the replica has the edit that caused the error. */
    static <T> T repeatWhileStale(Session session, Supplier<T> planAndRun) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            try {
                return planAndRun.get();
            } catch (RuntimeException error) {
                if (!isStale(error)
                        || stopwatch.elapsed().compareTo(session.limits().queryTimeout()) >= 0) {
                    throw error;
                }
                session.checkNotCancelled();
            }
        }
    }

    static boolean isStale(RuntimeException error) {
        return GrpcErrors.toMergepoolException(error).getReason() == ErrorReason.STALE_CATALOG;
    }
}
