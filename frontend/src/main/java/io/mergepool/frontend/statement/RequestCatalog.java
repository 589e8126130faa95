package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.CatalogView;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.sql.bind.Catalog;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only user of the node's catalog replica, which may lack the latest edits. No result or final error of a request depends on a replica
 * that the log's leader has not confirmed since the request began. An owner confirms the tables that a query scans, and the leader those
 * that a record writes. For every other outcome this class reads the leader's catalog, which also checks the token.
 *
 * <p>See docs/internals/commit-log.md. For one request and one thread at a time. Methods block unless they say otherwise.
 */
public final class RequestCatalog {
    /** The final errors that an outdated definition can cause. */
    private static final Set<ErrorCode> DEFINITION_ERROR_CODES = Sets.immutableEnumSet(
            ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND, ErrorCode.ALREADY_EXISTS, ErrorCode.CORRUPT_DATA);

    private final Session session;
    private boolean isReplicaConfirmed;

    /** A read of the leader's catalog that has started during this request. */
    private @Nullable CompletableFuture<CatalogView> startedRead;

    /** The lookups of the latest plan. */
    private @Nullable PlanningCatalog lookups;

    private boolean areLookupsConfirmed;

    public RequestCatalog(Session session) {
        this.session = session;
    }

    /** Begins the next request of a stream. */
    public void startNextRequest() {
        isReplicaConfirmed = false;
        lookups = null;
    }

    private CatalogView getConfirmedView() {
        CatalogView view = isReplicaConfirmed
                ? session.warehouse().getUnconfirmedCatalog()
                : startedRead == null ? session.warehouse().readCatalog() : awaitRead(startedRead);
        isReplicaConfirmed = true;
        return view;
    }

    private CatalogView awaitRead(CompletableFuture<CatalogView> read) {
        startedRead = null;
        try {
            return read.join();
        } catch (CompletionException error) {
            throw GrpcErrors.toMergepoolException(error);
        }
    }

    private PlanningCatalog startLookups(boolean requiresVersion) {
        lookups = new PlanningCatalog(session, session.warehouse().getUnconfirmedCatalog(), requiresVersion);
        areLookupsConfirmed = isReplicaConfirmed;
        return lookups;
    }

    /** Applies {@code describer} to a confirmed catalog, for a result that no execution checks. */
    <T> T createDescription(Function<Catalog, T> describer) {
        // The leader answers while the statement is bound.
        startedRead = session.warehouse().startCatalogRead();
        return runRequest(
                () -> createPlan(describer, _ -> !requireNonNull(lookups).isUsed()));
    }

    /** Call it inside {@link #runRequest}, which confirms an error of the planning or the execution. */
    <T extends StatementPlan> T planStatement(Function<Catalog, T> planner) {
        return createPlan(planner, this::isCheckedByExecution);
    }

    /** Returns the catalog version of the latest plan. */
    Catalog getPlanCatalog() {
        return requireNonNull(lookups);
    }

    /** Returns the result of {@code planner} if its execution confirms it. Blocks only if {@code planner} does. */
    Optional<StatementPlan.Query> tryPlanQuery(Function<Catalog, Optional<StatementPlan.Query>> planner) {
        return planner.apply(startLookups(false)).filter(this::isCheckedByExecution);
    }

    /** Blocks only if the replica lacks the table or its placement. Pass any later error to {@link #confirmIngestFailure}. */
    public Optional<TableDefinition> findIngestTable(String tableName) {
        return createPlan(catalog -> catalog.findTable(tableName), Optional::isPresent);
    }

    private <T> T createPlan(Function<Catalog, T> planner, Predicate<T> isCheckedLater) {
        PlanningCatalog catalog = startLookups(false);
        T plan = planner.apply(catalog);
        if (isCheckedLater.test(plan)) {
            return plan;
        }
        // The rows of a system relation must be of the snapshot at which the tables are read.
        boolean joinsTableList =
                catalog.hasListedTables() && !catalog.listTableIds().isEmpty();
        return isPlanOutdated() || joinsTableList ? planner.apply(startLookups(catalog.hasListedTables())) : plan;
    }

    /** A query checks the tables that it scans, and a commit its target. */
    private boolean isCheckedByExecution(StatementPlan plan) {
        PlanningCatalog catalog = requireNonNull(lookups);
        if (catalog.dependsOnAbsence()) {
            return false;
        }
        Set<Long> tableIds = catalog.listTableIds();
        if (!(plan instanceof StatementPlan.Query query)) {
            return tableIds.size() <= 1;
        }
        removeScannedTables(query.plan(), tableIds, Sets.newIdentityHashSet());
        return tableIds.isEmpty();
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

    private boolean isPlanOutdated() {
        if (lookups == null || !lookups.isUsed() || areLookupsConfirmed) {
            return false;
        }
        areLookupsConfirmed = !lookups.isOutdatedBy(getConfirmedView());
        return !areLookupsConfirmed;
    }

    /** Throws STALE_CATALOG if the latest plan is outdated. Call it for an execution that neither reads nor writes a shard. */
    public void confirmPlan() {
        if (isPlanOutdated()) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND, ErrorReason.STALE_CATALOG, "A table was changed during the request");
        }
    }

    /** Does not block. Completes on any thread, with whether the catalog is still at the version of the latest plan. */
    public CompletableFuture<Boolean> startConfirmation() {
        PlanningCatalog catalog = requireNonNull(lookups);
        return session.warehouse().startCatalogRead().thenApply(catalog::hasVersionOf);
    }

    /** Returns whether a new plan may succeed after {@code error}. The replica then has the edit that has caused the error. */
    public boolean needsNewPlan(Throwable error) {
        MergepoolException exception = GrpcErrors.toMergepoolException(error);
        return exception.getReason() == ErrorReason.STALE_CATALOG
                || (DEFINITION_ERROR_CODES.contains(exception.getCode()) && isPlanOutdated());
    }

    /** Repeats {@code planAndRun} while it fails with an outdated plan. */
    <T> T runRequest(Supplier<T> planAndRun) {
        return runRequest(planAndRun, () -> true);
    }

    /** Like {@link #runRequest(Supplier)}, but throws a CONFLICT unless {@code isRepeatable} holds after such a failure. */
    <T> T runRequest(Supplier<T> planAndRun, BooleanSupplier isRepeatable) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            lookups = null;
            try {
                return planAndRun.get();
            } catch (RuntimeException error) {
                if (!needsNewPlan(error)) {
                    throw error;
                }
                if (!isRepeatable.getAsBoolean()
                        || stopwatch.elapsed().compareTo(session.limits().queryTimeout()) >= 0) {
                    throw createConflict(error);
                }
                session.checkNotCancelled();
            }
        }
    }

    /** Returns the error after which a client repeats a statement or transaction that {@code cause} has ended. */
    static MergepoolException createConflict(RuntimeException cause) {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                ErrorReason.CONFLICT,
                "A concurrent change of a table conflicts with the statement: "
                        + GrpcErrors.toMergepoolException(cause).getMessage(),
                cause,
                Duration.ZERO);
    }

    /** Does not block. Completes with the error for the client of an ingest, whose rows may be valid for a later definition. */
    public CompletableFuture<Throwable> confirmIngestFailure(Throwable error) {
        PlanningCatalog catalog = lookups;
        MergepoolException exception = GrpcErrors.toMergepoolException(error);
        if (catalog == null || !DEFINITION_ERROR_CODES.contains(exception.getCode())) {
            return CompletableFuture.completedFuture(error);
        }
        return CompletableFuture.supplyAsync(
                        () -> needsNewPlan(error)
                                        && (exception.getCode() != ErrorCode.NOT_FOUND
                                                || catalog.hasAllNamesIn(getConfirmedView()))
                                ? new MergepoolException(
                                        ErrorCode.UNAVAILABLE,
                                        "The table was changed during the ingest; repeat it: " + exception.getMessage(),
                                        error)
                                : error,
                        Thread::startVirtualThread)
                .exceptionally(readError -> readError);
    }
}
