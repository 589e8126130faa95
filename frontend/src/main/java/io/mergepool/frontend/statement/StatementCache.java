package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import io.mergepool.format.Column;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.Session;
import io.mergepool.query.StatementTimer;
import io.mergepool.sql.bind.Catalog;
import io.mergepool.sql.bind.QueryTemplate;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.parse.ParsedStatement;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.PlanningTimer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans each execution of a statement. It caches syntax trees, result encoders and each {@link QueryTemplate}. */
public final class StatementCache {
    private static final long MAX_TOTAL_WEIGHT = 1 << 20;
    private static final int ENTRY_WEIGHT = 64;
    private static final int COLUMN_WEIGHT = 4;

    /** An estimate for the tokens, the syntax tree and the plan. */
    private static final long PLANNING_BYTES_PER_CHARACTER = 64;

    private static final int MAX_SMALL_SQL_LENGTH = 4096;

    /** The plan of a longer statement has so many objects that each collection takes seconds while several are alive. */
    private static final int MAX_CONCURRENT_SQL_LENGTH = 256 << 10;

    private static final int MAX_RUNNING_SQL_LENGTH = 1 << 20;

    private final Cache<String, ParsedStatement> statementsBySql = Caffeine.newBuilder()
            .maximumWeight(MAX_TOTAL_WEIGHT)
            .weigher((String sql, ParsedStatement statement) -> ENTRY_WEIGHT + sql.length())
            .executor(Runnable::run)
            .build();

    private final Cache<TemplateKey, Optional<QueryTemplate>> templates = Caffeine.newBuilder()
            .maximumWeight(MAX_TOTAL_WEIGHT)
            .weigher((TemplateKey key, Optional<QueryTemplate> template) -> ENTRY_WEIGHT
                    + key.sql().length()
                    + COLUMN_WEIGHT * template.map(QueryTemplate::countColumns).orElse(0))
            .executor(Runnable::run)
            .build();

    private final TenantSemaphore planningPermits =
            new TenantSemaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    private final TenantSemaphore longStatementPermits = new TenantSemaphore(MAX_RUNNING_SQL_LENGTH);

    private final RowQueues rowQueues = new RowQueues();
    private final LegacyStatements legacyStatements;

    private record TemplateKey(String tenantName, String sql) {}

    public StatementCache(LegacyStatements legacyStatements) {
        this.legacyStatements = legacyStatements;
    }

    public ParsedStatement parseStatement(Session session, String sql) {
        ParsedStatement statement = statementsBySql.getIfPresent(sql);
        if (statement == null) {
            statement = runPlanningStep(session, sql, () -> SqlParser.parseStatement(sql));
            statementsBySql.put(sql, statement);
        }
        return statement;
    }

    /** Returns the types of the parameters and the result. {@code parameters} is null if they are not bound yet. */
    public StatementPlanner.Description describeStatement(
            Session session, String sql, @Nullable Object @Nullable [] parameters) {
        ParsedStatement statement = parseStatement(session, sql);
        return runPlanningStep(
                session,
                sql,
                () -> callWithTimeout(
                        session,
                        () -> new RequestCatalog(session)
                                .createDescription(catalog ->
                                        StatementPlanner.describeStatement(statement, catalog, parameters))));
    }

    private StatementPlan planStatement(
            Session session, RequestCatalog requestCatalog, String sql, List<@Nullable Object[]> parameterRows) {
        return planStatement(session, requestCatalog, sql, parameterRows, readCurrentTime());
    }

    private StatementPlan planStatement(
            Session session,
            RequestCatalog requestCatalog,
            String sql,
            List<@Nullable Object[]> parameterRows,
            Instant time) {
        ParsedStatement statement = parseStatement(session, sql);
        return runPlanningStep(
                session,
                sql,
                () -> requestCatalog.planStatement(
                        catalog -> StatementPlanner.planStatement(statement, catalog, parameterRows, time)));
    }

    private StatementPlan.Query planQuery(
            Session session, RequestCatalog requestCatalog, String sql, @Nullable Object[] parameters) {
        TemplateKey key = new TemplateKey(session.tenantName(), sql);
        Optional<QueryTemplate> template = templates.getIfPresent(key);
        if (template != null && template.isPresent()) {
            try {
                Optional<StatementPlan.Query> plan = runPlanningStep(
                        session, sql, () -> tryPlanFromTemplate(requestCatalog, template.get(), parameters));
                if (plan.isPresent()) {
                    return plan.get();
                }
            } catch (MergepoolException error) {
                // Full planning fails likewise, unless the catalog is outdated.
                if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw error;
                }
            }
        }
        StatementPlan.Query plan = (StatementPlan.Query)
                planStatement(session, requestCatalog, sql, Collections.singletonList(parameters));
        if (parameters.length > 0 && (template == null || template.isPresent())) {
            templates.put(
                    key, tryCreateTemplate(parseStatement(session, sql), requestCatalog.getPlanCatalog(), parameters));
        }
        return plan;
    }

    /** A template is planned with a placeholder time, for which a valid query can fail. */
    private static Optional<QueryTemplate> tryCreateTemplate(
            ParsedStatement statement, Catalog catalog, @Nullable Object[] parameters) {
        try {
            return QueryTemplate.tryCreate(statement, catalog, parameters);
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            return Optional.empty();
        }
    }

    private static Optional<StatementPlan.Query> tryPlanFromTemplate(
            RequestCatalog requestCatalog, QueryTemplate template, @Nullable Object[] parameters) {
        return requestCatalog.tryPlanQuery(catalog -> template.isCurrent(catalog)
                ? Optional.of(template.planQuery(catalog, parameters, readCurrentTime()))
                : Optional.empty());
    }

    /**
     * Returns the plan if that takes microseconds and does not block: the query has a template with a simple condition. The caller
     * passes an error of its execution to {@link RequestCatalog#needsNewPlan}.
     */
    public Optional<StatementPlan.Query> tryPlanQuery(
            Session session,
            RequestCatalog catalog,
            String sql,
            @Nullable Object[] parameters,
            Predicate<String> isTableCached) {
        return Objects.requireNonNullElse(
                        templates.getIfPresent(new TemplateKey(session.tenantName(), sql)),
                        Optional.<QueryTemplate>empty())
                .filter(template -> template.hasSimpleCondition() && isTableCached.test(template.getTableName()))
                .flatMap(
                        template -> callWithTimeout(session, () -> tryPlanFromTemplate(catalog, template, parameters)));
    }

    private static Instant readCurrentTime() {
        return Instant.now().truncatedTo(ChronoUnit.MICROS);
    }

    /** Runs a statement up to its first row. */
    private <T> T startStatement(Session session, String sql, Supplier<T> start) {
        return sql.length() <= MAX_CONCURRENT_SQL_LENGTH
                ? callWithTimeout(session, start)
                : longStatementPermits.callWithPermits(
                        session.tenantName(),
                        sql.length(),
                        CompletableFuture::join,
                        () -> callWithTimeout(session, start));
    }

    /** An INSERT or UPDATE plans some of its parts only while it runs, so {@code action} may be the whole statement. */
    private static <T> T callWithTimeout(Session session, Supplier<T> action) {
        return PlanningTimer.callWithTimer(
                new StatementTimer(session.limits().queryTimeout(), session.cancellationCheck()), action);
    }

    /** Parses or plans. A tenant's large statements take turns, because this thread is outside the query scheduler. */
    private <T> T runPlanningStep(Session session, String sql, Supplier<T> step) {
        return sql.length() <= MAX_SMALL_SQL_LENGTH
                ? callWithMemory(session, sql, step)
                : planningPermits.callWithPermits(session.tenantName(), 1, CompletableFuture::join, () -> {
                    session.memory().awaitHeapHeadroom(PLANNING_BYTES_PER_CHARACTER * sql.length());
                    session.checkNotCancelled();
                    return callWithMemory(session, sql, step);
                });
    }

    private static <T> T callWithMemory(Session session, String sql, Supplier<T> step) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.INGEST)) {
            memory.reserveBytes(Math.min(
                    PLANNING_BYTES_PER_CHARACTER * sql.length(),
                    session.limits().queryMemoryBytes()));
            return step.get();
        }
    }

    /** Applies {@code action} to the plan, and again to a new plan if a table turns out to have been dropped or altered. */
    public <T> T runQuery(
            Session session, String sql, @Nullable Object[] parameters, Function<StatementPlan.Query, T> action) {
        RequestCatalog catalog = new RequestCatalog(session);
        return catalog.runRequest(
                () -> startStatement(session, sql, () -> action.apply(planQuery(session, catalog, sql, parameters))));
    }

    /** Runs a query for each of {@code parameterRows} in turn, as its result is read. Each must have {@code columns}. */
    public BatchIterator runQueries(
            Session session, String sql, List<@Nullable Object[]> parameterRows, List<Column> columns) {
        return new ConcatenatedResults(Iterators.transform(
                parameterRows.iterator(),
                parameters -> runQuery(session, sql, parameters, plan -> {
                    if (!plan.columns().equals(columns)) {
                        throw createInvalidArgument(
                                "Two rows of parameters give the result types %s and %s; write CAST(? AS type)"
                                        .formatted(
                                                Lists.transform(columns, Column::type),
                                                Lists.transform(plan.columns(), Column::type)));
                    }
                    return ConcatenatedResults.startResult(session.executeQuery(plan.plan(), sql));
                })));
    }

    /** Evaluates an INSERT, UPDATE or DELETE without committing it, and returns the number of rows that it changes. */
    public long addToTransaction(Session session, Transaction transaction, String sql, @Nullable Object[] parameters) {
        RequestCatalog catalog = new RequestCatalog(session);
        long writeCount = transaction.getWriteCount();
        List<@Nullable Object[]> parameterRows = Collections.singletonList(parameters.clone());
        Instant time = readCurrentTime();
        TransactionReads.RepeatableStatement source = new TransactionReads.RepeatableStatement(
                (commitSession, action) -> startStatement(
                        commitSession,
                        sql,
                        () -> action.applyAsLong((StatementPlan.RowChanges) planStatement(
                                commitSession, new RequestCatalog(commitSession), sql, parameterRows, time))),
                TransactionReads.estimateStatementBytes(sql, parameters));
        return catalog.runRequest(
                () -> startStatement(
                        session,
                        sql,
                        () -> transaction.addStatement(
                                (StatementPlan.RowChanges) planStatement(session, catalog, sql, parameterRows, time),
                                catalog,
                                sql,
                                source)),
                () -> transaction.getWriteCount() == writeCount);
    }

    /** Runs a statement that changes a table once for each of {@code parameterRows}, and blocks until that is durable. */
    public long executeUpdate(
            Session session,
            StatementCaller caller,
            String sql,
            List<@Nullable Object[]> parameterRows,
            BitSet uint64Indexes,
            @Nullable RequestId requestId) {
        if (parameterRows.isEmpty()) {
            return 0;
        }
        return startStatement(
                session,
                sql,
                () -> runUpdate(
                        session,
                        caller,
                        sql,
                        parameterRows,
                        requestId == null
                                ? null
                                : Fingerprints.identifyStatement(requestId, sql, parameterRows, uint64Indexes)));
    }

    /** @param requestId has the statement's fingerprint */
    private long runUpdate(
            Session session,
            StatementCaller caller,
            String sql,
            List<@Nullable Object[]> parameterRows,
            @Nullable RequestId requestId) {
        String tableName = parseStatement(session, sql)
                .findChangedTableName()
                .orElseThrow(
                        () -> createInvalidArgument("The statement returns rows; run it as a query, not as an update"));
        OptionalLong legacyRowCount = requestId != null && session.warehouse().mayHaveLegacyStatements()
                ? legacyStatements.findRowCount(
                        session.tenantName(),
                        caller.access().getTenantId(),
                        requestId,
                        record -> session.warehouse().findLegacyRowCount(record, requestId))
                : OptionalLong.empty();
        if (legacyRowCount.isPresent()) {
            // No leader has checked the token.
            var _ = session.warehouse().readCatalog();
        }
        return legacyRowCount.orElseGet(() -> new DmlExecution(
                        session,
                        rowQueues,
                        sql,
                        requestId == null ? null : caller.createWriteAttempt(session, requestId, tableName),
                        catalog -> planStatement(session, catalog, sql, parameterRows))
                .commitStatement());
    }
}
