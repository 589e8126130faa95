package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowMutation;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import io.mergepool.frontend.statement.Fingerprints;
import io.mergepool.frontend.statement.PlannedUpdate;
import io.mergepool.frontend.statement.UpdateExecution;
import io.mergepool.frontend.statement.UpdateServices;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.operator.Session;
import io.mergepool.sql.plan.StatementPlanner;
import io.mergepool.sql.statement.BoundMutation;
import io.mergepool.sql.statement.CreateTableStatement;
import io.mergepool.sql.statement.DropTableStatement;
import io.mergepool.sql.statement.InsertStatement;
import io.mergepool.sql.statement.MutationStatement;
import io.mergepool.sql.statement.PreparedPlan;
import io.mergepool.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans by tenant and SQL text. A plan is used only while its tables are the ones that their names refer to. */
public final class StatementCache {
    private static final long MAX_TOTAL_WEIGHT = 8 << 20;
    private static final int PLAN_WEIGHT = 512;

    /** An estimate for the tokens and the syntax tree. */
    private static final long PLANNING_BYTES_PER_CHARACTER = 64;

    /** The result of an update that is run as a query. */
    static final ArrowResultEncoder ROW_COUNT_ENCODER =
            new ArrowResultEncoder(List.of(new Column("row_count", ColumnType.BIGINT, true)));

    private final Cache<CacheKey, CachedStatement> statements = Caffeine.newBuilder()
            .maximumWeight(MAX_TOTAL_WEIGHT)
            .weigher((CacheKey key, CachedStatement statement) -> PLAN_WEIGHT
                    + key.sql().length()
                    + statement.encoder().getSchemaMessage().size() / 8)
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();

    private final Interner<CacheKey> planningLocks = Interners.newWeakInterner();

    private record CacheKey(String tenantName, String sql) {}

    /** A plan and the encoder of its result. */
    record CachedStatement(PreparedPlan plan, ArrowResultEncoder encoder) {}

    CachedStatement getStatement(Session session, String sql) {
        return getStatement(session, sql, name -> session.warehouse().findTable(session.tenantName(), name));
    }

    private CachedStatement getStatement(
            Session session, String sql, Function<String, Optional<TableDefinition>> tableFinder) {
        CacheKey key = new CacheKey(session.tenantName(), sql);
        CachedStatement statement = statements.getIfPresent(key);
        if (statement != null && isCurrent(statement.plan(), tableFinder)) {
            return statement;
        }
        // Concurrent requests for one statement wait for one plan. On a cold node each would take a CPU for seconds.
        synchronized (planningLocks.intern(key)) {
            statement = statements.getIfPresent(key);
            if (statement == null || !isCurrent(statement.plan(), tableFinder)) {
                statement = planStatement(session, sql, tableFinder);
                statements.put(key, statement);
            }
            return statement;
        }
    }

    private static CachedStatement planStatement(
            Session session, String sql, Function<String, Optional<TableDefinition>> tableFinder) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.INGEST)) {
            memory.reserveBytes(Math.min(
                    PLANNING_BYTES_PER_CHARACTER * sql.length(),
                    session.limits().queryMemoryBytes()));
            PreparedPlan plan = StatementPlanner.planStatement(sql, tableFinder);
            return new CachedStatement(
                    plan,
                    plan.statement() instanceof SqlStatement.Query query
                            ? new ArrowResultEncoder(query.columns())
                            : ROW_COUNT_ENCODER);
        }
    }

    private static boolean isCurrent(PreparedPlan plan, Function<String, Optional<TableDefinition>> tableFinder) {
        for (TableDefinition table : plan.tables()) {
            if (tableFinder
                    .apply(table.name())
                    .filter(current -> current.tableId() == table.tableId())
                    .isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Applies {@code action} to the plan, and once more to a new plan if a table turns out to have been dropped. */
    <T> T runStatement(Session session, String sql, Function<CachedStatement, T> action) {
        CachedStatement statement = getStatement(session, sql);
        try {
            return action.apply(statement);
        } catch (RuntimeException error) {
            CachedStatement current =
                    MergepoolException.hasCode(error, ErrorCode.NOT_FOUND) ? getStatement(session, sql) : statement;
            if (current.plan().tables().equals(statement.plan().tables())) {
                throw error;
            }
            return action.apply(current);
        }
    }

    /** Runs a statement that changes a table once for each of {@code parameterRows}, and blocks until that is durable. */
    long executeUpdate(
            Session session,
            UpdateServices services,
            String sql,
            List<@Nullable Object[]> parameterRows,
            @Nullable RequestId requestId) {
        if (parameterRows.isEmpty()) {
            return 0;
        }
        try (UpdateExecution execution = new UpdateExecution(
                session,
                services,
                requestId == null ? null : Fingerprints.identifyStatement(requestId, sql, parameterRows))) {
            return execution.executeUpdate(
                    () -> bindUpdate(session, getStatement(session, sql).plan(), parameterRows));
        }
    }

    private static PlannedUpdate bindUpdate(
            Session session, PreparedPlan plan, List<@Nullable Object[]> parameterRows) {
        List<@Nullable Object[]> rows =
                parameterRows.stream().map(plan::bindParameters).toList();
        return switch (plan.statement()) {
            case InsertStatement insert ->
                new PlannedUpdate.Insert(insert.table(), insert.volatility(), () -> insert.openRows(session, rows));
            // Of several rows of parameters, only some may be invalid.
            case MutationStatement mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        mutation.volatility(),
                        mutation.isConstant() && rows.size() == 1,
                        () -> mutation.encodeMutation(session, rows, plan.tables()));
            case CreateTableStatement creation ->
                new PlannedUpdate.CreateTable(
                        creation.tableName(), creation.schema(), creation.shardCount(), creation.ignoresExisting());
            case DropTableStatement drop -> new PlannedUpdate.DropTable(drop.tableName(), drop.ignoresMissing());
            default -> throw createInvalidArgument("The statement returns rows; run it as a query, not as an update");
        };
    }

    /** Rebuilds on a shard's owner the mutation that {@link MutationStatement} encoded. */
    public RowMutation decodeMutation(Session session, TableDefinition table, byte[] encodedMutation) {
        MutationMessage message =
                FlightMessages.parseMessage(MutationMessage.parser(), UnsafeByteOperations.unsafeWrap(encodedMutation));
        Map<String, TableDefinition> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        // The subqueries are evaluated, so a table of theirs that has been dropped since is needed only for its schema.
        message.getSchemasByTableNameMap()
                .forEach((name, schema) -> tables.put(
                        name,
                        name.equals(table.name())
                                ? table
                                : session.warehouse()
                                        .findTable(table.tenantName(), name)
                                        .filter(current ->
                                                current.schema().toMessage().equals(schema))
                                        .orElseGet(() -> new TableDefinition(
                                                table.tenantName(),
                                                name,
                                                ThreadLocalRandom.current().nextLong(),
                                                TableSchema.fromMessage(schema),
                                                1))));
        CachedStatement cached = getStatement(session, message.getSql(), name -> Optional.ofNullable(tables.get(name)));
        if (!(cached.plan().statement() instanceof MutationStatement statement)
                || statement.table().tableId() != table.tableId()
                || statement.subqueries().size() != message.getSubqueryResultsCount()) {
            throw createInvalidArgument("The mutation is not an UPDATE or DELETE of table " + table.name());
        }
        return new BoundMutation(statement, message, session);
    }
}
