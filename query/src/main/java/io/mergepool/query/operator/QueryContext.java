package io.mergepool.query.operator;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableSnapshot;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a plan, for one thread at a time. Plans themselves are immutable and shared. */
public final class QueryContext implements AutoCloseable {
    private static final int CHECK_INTERVAL_MASK = 255;

    private final Session session;
    private final MemoryReservation memory;
    private final Instant startTime;
    private final Map<Integer, @Nullable Object[]> correlatedRows = new HashMap<>();
    private final IdentityHashMap<Object, Object> cachedValues = new IdentityHashMap<>(2);
    private final Map<Long, TableSnapshot> snapshotsByTableId = new HashMap<>();
    private Set<Long> rescannedTableIds = Set.of();
    private @Nullable Object[] parameters;
    private long deadlineNanos;
    private int stepCount;

    public QueryContext(Session session, @Nullable Object[] parameters) {
        this(session, parameters, readCurrentTime());
    }

    public QueryContext(Session session, @Nullable Object[] parameters, Instant startTime) {
        this.session = session;
        this.memory = session.createReservation(MemoryUse.STATEMENT);
        this.parameters = parameters;
        this.startTime = startTime;
        this.deadlineNanos = System.nanoTime() + session.limits().queryTimeout().toNanos();
    }

    public static Instant readCurrentTime() {
        return Instant.now().truncatedTo(ChronoUnit.MICROS);
    }

    public Session getSession() {
        return session;
    }

    public Instant getStartTime() {
        return startTime;
    }

    public @Nullable Object getParameter(int parameterIndex) {
        return parameters[parameterIndex];
    }

    /** Moves to the next row of a parameter batch. Cached values stay, so the plan must have no subquery. */
    public void setParameters(@Nullable Object[] newParameters) {
        parameters = newParameters;
    }

    public void setCorrelatedRow(int correlationId, @Nullable Object[] row) {
        correlatedRows.put(correlationId, row);
    }

    public @Nullable Object getCorrelatedValue(int correlationId, int columnIndex) {
        return requireNonNull(correlatedRows.get(correlationId))[columnIndex];
    }

    /** Names, before the first scan, the tables that the plan may scan more than once. */
    public void setRescannedTableIds(Set<Long> tableIds) {
        rescannedTableIds = tableIds;
    }

    /** Scans {@code table}. All scans of one execution read the same snapshot of a shard. */
    BatchIterator openScan(TableDefinition table, ScanRequest request) {
        if (!rescannedTableIds.contains(table.tableId())) {
            return session.warehouse().scan(table, request);
        }
        return snapshotsByTableId
                .computeIfAbsent(table.tableId(), _ -> session.warehouse().openSnapshot(table))
                .scan(request);
    }

    /** Returns the value that {@code factory} computed the first time this execution asked for {@code key}. */
    <T> T getCachedValue(Object key, Class<T> type, Supplier<T> factory) {
        // Not computeIfAbsent: the factory of a nested subquery modifies the map.
        Object value = cachedValues.get(key);
        if (value == null) {
            value = factory.get();
            cachedValues.put(key, value);
        }
        return type.cast(value);
    }

    /** Returns the account for memory that is held until the execution ends. */
    public MemoryReservation getMemory() {
        return memory;
    }

    /** Returns an account for memory that one cursor holds. */
    MemoryReservation createReservation() {
        return memory.createChild();
    }

    /** Excludes time spent waiting for the client from the timeout. */
    public void extendDeadline(long idleNanos) {
        deadlineNanos += idleNanos;
    }

    /** Called once per row or similar step; calls {@link #checkActive} at intervals. */
    public void countStep() {
        if ((++stepCount & CHECK_INTERVAL_MASK) == 0) {
            checkActive();
        }
    }

    /** Throws if the client has cancelled the call or the timeout has passed. */
    public void checkActive() {
        if (session.cancellationCheck().getAsBoolean()) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the query");
        }
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The query exceeded its timeout of %d ms"
                            .formatted(session.limits().queryTimeout().toMillis()));
        }
    }

    @Override
    public void close() {
        snapshotsByTableId.values().forEach(TableSnapshot::close);
        snapshotsByTableId.clear();
        memory.close();
    }
}
