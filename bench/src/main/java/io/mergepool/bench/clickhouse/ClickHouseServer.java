package io.mergepool.bench.clickhouse;

import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.stub.StreamObserver;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CompactRequest;
import io.mergepool.protocol.CompactionProgress;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.protocol.TenantToken;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;

/** Serves the load generator's calls from ClickHouse on a loopback port, so that both systems meet the same client. */
final class ClickHouseServer {
    private static final Context.Key<ClickHouseTable> TABLE_KEY = Context.key("table");

    private final Map<ClickHouseSql.QueryClass, ClickHouseQueryPool> pools =
            new EnumMap<>(ClickHouseSql.QueryClass.class);
    private final Map<String, String> tokensByTenant = new HashMap<>();
    private final Map<String, ClickHouseTable> tablesByToken = new HashMap<>();
    private final Server server;

    /** The server runs until the process ends. */
    ClickHouseServer(ChdbLibrary library, List<Tenant> tenants, ClickHouseSettings settings, String adminToken)
            throws IOException {
        TaskGroup tasks = new TaskGroup();
        for (ClickHouseSql.QueryClass queryClass : ClickHouseSql.QueryClass.values()) {
            pools.put(
                    queryClass,
                    new ClickHouseQueryPool(library, settings, queryClass.name().toLowerCase(Locale.ROOT), tasks));
        }
        MemorySegment connection = library.openConnection(settings.formatAssignments("session"));
        for (Tenant tenant : tenants) {
            library.runQuery(connection, ClickHouseSql.buildCreateTable(tenant, settings));
            String token = Secrets.generateToken();
            ClickHouseTable table = new ClickHouseTable(library, tenant, settings);
            tokensByTenant.put(tenant.name(), token);
            tablesByToken.put(token, table);
            tasks.startPlatformThread("clickhouse-insert", table);
        }
        server = GrpcServers.createBuilder(new ListenerOptions(), TlsSettings.DISABLED)
                .directExecutor()
                .addService(GrpcServers.requireToken(new AdminService(), adminToken::equals))
                .addService(ServerInterceptors.intercept(new FlightService(), new TenantAuthenticator()))
                .build()
                .start();
    }

    String getAddress() {
        return "127.0.0.1:" + server.getPort();
    }

    private final class TenantAuthenticator implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            ClickHouseTable table =
                    tablesByToken.get(BearerTokens.parseToken(headers.get(BearerTokens.AUTHORIZATION_KEY)));
            return table == null
                    ? GrpcErrors.refuseCall(call, new MergepoolException(ErrorCode.UNAUTHENTICATED, "Unknown token"))
                    : Contexts.interceptCall(Context.current().withValue(TABLE_KEY, table), call, headers, next);
        }
    }

    private final class AdminService extends AdminServiceGrpc.AdminServiceImplBase {
        @Override
        public void createTenant(TenantUpdate update, StreamObserver<TenantToken> response) {
            response.onNext(TenantToken.newBuilder()
                    .setToken(Objects.requireNonNull(tokensByTenant.get(update.getTenantName())))
                    .build());
            response.onCompleted();
        }

        /** ClickHouse has no backlog bound, so a drain asks nothing of it. */
        @Override
        public void compact(CompactRequest request, StreamObserver<CompactionProgress> response) {
            response.onNext(CompactionProgress.getDefaultInstance());
            response.onCompleted();
        }
    }

    private final class FlightService extends FlightServiceGrpc.FlightServiceImplBase {
        @Override
        public void doGet(Flight.Ticket ticket, StreamObserver<Flight.FlightData> responses) {
            try {
                StatementHandle statement = Any.parseFrom(ticket.getTicket()).unpack(StatementHandle.class);
                // The tables exist already.
                String sql = statement.getSql().startsWith("CREATE TABLE")
                        ? "SELECT toInt64(0) AS row_count"
                        : ClickHouseSql.translateQuery(TABLE_KEY.get().getTenant(), statement);
                Objects.requireNonNull(pools.get(ClickHouseSql.classifyQuery(statement.getSql())))
                        .submitQuery(sql, responses);
            } catch (InvalidProtocolBufferException | RuntimeException error) {
                responses.onError(GrpcErrors.toStatusException(error));
            }
        }

        @Override
        public StreamObserver<Flight.FlightData> doPut(StreamObserver<Flight.PutResult> response) {
            ClickHouseTable table = TABLE_KEY.get();
            List<Flight.FlightData> messages = new ArrayList<>();
            return new StreamObserver<>() {
                @Override
                public void onNext(Flight.FlightData message) {
                    messages.add(message);
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {
                    table.submitWrite(new ClickHouseTable.Write(messages, response));
                }
            };
        }
    }
}
