package io.mergepool.frontend.statement;

import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.QueryRunner;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import java.util.BitSet;
import java.util.Collections;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the protocols of one node share to run statements. */
public record SqlServices(
        Warehouse warehouse, QueryRunner queries, SqlLimits limits, MemoryManager memory, StatementCache statements) {
    /** {@code cancellationHandler} is called if the memory manager cancels one of the session's reservations. */
    public Session createSession(
            TenantAccess access, Consumer<MergepoolException> cancellationHandler, BooleanSupplier cancellationCheck) {
        return new Session(
                access.getWarehouse(),
                queries,
                limits,
                memory.withCancellationHandler(cancellationHandler),
                QueryCaller.fromAccess(access),
                cancellationCheck);
    }

    /** Runs and commits a statement that has no request id, and returns the number of changed rows. */
    public long executeUpdate(Session session, StatementCaller caller, String sql, @Nullable Object[] parameters) {
        return statements.executeUpdate(
                session, caller, sql, Collections.singletonList(parameters), new BitSet(), null);
    }
}
