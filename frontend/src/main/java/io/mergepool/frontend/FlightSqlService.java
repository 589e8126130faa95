package io.mergepool.frontend;

import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.mergepool.frontend.flight.CallAuthenticator;
import io.mergepool.frontend.flight.CallMemory;
import io.mergepool.frontend.flight.FlightRequestHandler;
import io.mergepool.frontend.flight.IdleStreamMonitor;
import io.mergepool.frontend.flight.IngestStreamHandler;
import io.mergepool.frontend.flight.RequestParser;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.frontend.statement.StatementCache;
import io.mergepool.memory.MemoryManager;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.QueryRunner;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;

/**
 * Arrow Flight SQL over a {@link Warehouse}, as a gRPC service that authenticates its own calls. The server must have
 * {@link CallMemory#TRACER_FACTORY}, accept
 * messages of {@link SqlLimits#MAX_WRITE_BYTES} and run calls on threads that may block, except for what
 * {@link io.mergepool.frontend.flight.SmallIngestFilter} accepts.
 */
public final class FlightSqlService implements BindableService, AutoCloseable {
    private final Warehouse warehouse;
    private final QueryRunner queries;
    private final SqlLimits limits;
    private final LegacyStatements legacyStatements;
    private final MemoryManager memory;
    private final StatementCache statements;
    private final IdleStreamMonitor idleMonitor;

    public FlightSqlService(
            Warehouse warehouse,
            QueryRunner queries,
            LegacyStatements legacyStatements,
            SqlLimits limits,
            MemoryManager memory) {
        this.warehouse = warehouse;
        this.queries = queries;
        this.limits = limits;
        this.legacyStatements = legacyStatements;
        this.statements = new StatementCache(legacyStatements);
        this.memory = memory;
        this.idleMonitor = new IdleStreamMonitor(limits.idleTimeout());
    }

    @Override
    public ServerServiceDefinition bindService() {
        return RequestParser.wrapService(ServerInterceptors.intercept(
                new FlightRequestHandler(this::createCallSession, statements, legacyStatements, idleMonitor),
                IngestStreamHandler.SUPPORT_ANNOUNCER,
                CallMemory.createInterceptor(memory),
                new CallAuthenticator(warehouse)));
    }

    public SqlServices getServices() {
        return new SqlServices(warehouse, queries, limits, memory, statements);
    }

    /** Loads and runs the planner and the Arrow codecs, so that the first statement is not slow. Reads no table. */
    public void warmUp() {
        WarmUp.runStatements(
                new Session(warehouse, queries, limits, memory, QueryCaller.createInternal(""), () -> false));
    }

    /** Ends the calls of revoked tokens that are waiting for their clients. */
    public void endRevokedStreams() {
        idleMonitor.endRevokedStreams();
    }

    private Session createCallSession() {
        TenantAccess access = CallAuthenticator.getAccess();
        return new Session(
                access.getWarehouse(),
                queries,
                limits,
                CallMemory.getHandlerMemory(),
                QueryCaller.fromAccess(access),
                Context.current()::isCancelled);
    }

    @Override
    public void close() {
        idleMonitor.close();
    }
}
