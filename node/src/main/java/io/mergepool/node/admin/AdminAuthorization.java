package io.mergepool.node.admin;

import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.frontend.flight.CallMemory;
import io.mergepool.frontend.flight.RequestParser;
import io.mergepool.memory.MemoryManager;
import io.mergepool.node.catalog.TenantCredential;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.QuerySelection;
import java.util.Optional;
import java.util.Set;

/** Requires the admin token for the admin service, except that a tenant may make the calls for its own tables and queries. */
public final class AdminAuthorization implements ServerInterceptor {
    private record CallingTenant(String name, long id, Runnable tokenCheck) {}

    private static final Context.Key<CallingTenant> CALLING_TENANT = Context.key("calling-tenant");
    private static final Set<String> TENANT_METHODS = Set.of(
            AdminServiceGrpc.getCompactMethod().getFullMethodName(),
            AdminServiceGrpc.getSelectQueriesMethod().getFullMethodName(),
            AdminServiceGrpc.getGetManifestsMethod().getFullMethodName(),
            AdminServiceGrpc.getVerifyShardMethod().getFullMethodName());

    private final Secrets secrets;
    private final Tenants tenants;

    public AdminAuthorization(Secrets secrets, Tenants tenants) {
        this.secrets = secrets;
        this.tenants = tenants;
    }

    /** Returns the tenant that the current call may access. With a tenant's token, {@code tenantName} may be empty. */
    static String authorizeTenant(String tenantName) {
        checkToken();
        CallingTenant callingTenant = CALLING_TENANT.get();
        if (callingTenant == null) {
            return tenantName;
        }
        if (!tenantName.isEmpty() && !tenantName.equals(callingTenant.name)) {
            throw new MergepoolException(
                    ErrorCode.PERMISSION_DENIED, "The token does not belong to tenant " + tenantName);
        }
        return callingTenant.name;
    }

    /** Restricts {@code selection} to the queries that the current call may access. */
    static QuerySelection authorizeSelection(QuerySelection selection) {
        QuerySelection.Builder authorized =
                selection.toBuilder().setTenantName(authorizeTenant(selection.getTenantName()));
        Optional.ofNullable(CALLING_TENANT.get()).ifPresent(tenant -> authorized.setTenantId(tenant.id));
        return authorized.build();
    }

    /** Returns {@code service} behind this check, with the messages of a tenant's calls counted toward its share of {@code memory}. */
    public ServerServiceDefinition protectService(BindableService service, MemoryManager memory) {
        ServerInterceptor memoryInterceptor = new ServerInterceptor() {
            /** The operator's calls must work when the memory is full. */
            private final MemoryManager operatorMemory = MemoryManager.createUnlimited();

            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                CallingTenant tenant = CALLING_TENANT.get();
                return tenant == null
                        ? CallMemory.interceptCall(operatorMemory, MemoryManager.NO_TENANT, call, headers, next)
                        : CallMemory.interceptCall(memory, tenant.name, call, headers, next);
            }
        };
        return RequestParser.wrapService(ServerInterceptors.intercept(service, memoryInterceptor, this));
    }

    /** Throws UNAUTHENTICATED if the current call has a tenant's token that was revoked since it began. */
    static void checkToken() {
        CallingTenant callingTenant = CALLING_TENANT.get();
        if (callingTenant != null) {
            callingTenant.tokenCheck.run();
        }
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String token = BearerTokens.parseToken(headers.get(BearerTokens.AUTHORIZATION_KEY));
        if (secrets.acceptsAdminToken(token)) {
            return next.startCall(call, headers);
        }
        if (token == null || !TENANT_METHODS.contains(call.getMethodDescriptor().getFullMethodName())) {
            return GrpcErrors.refuseCall(
                    call, new MergepoolException(ErrorCode.UNAUTHENTICATED, "This call requires the admin token"));
        }
        TenantCredential credential;
        try {
            credential = tenants.authenticateTenant(token);
            tenants.confirmToken(credential);
        } catch (MergepoolException error) {
            return GrpcErrors.refuseCall(call, error);
        }
        CallingTenant tenant =
                new CallingTenant(credential.tenantName(), credential.tenantId(), () -> tenants.checkToken(credential));
        return Contexts.interceptCall(Context.current().withValue(CALLING_TENANT, tenant), call, headers, next);
    }
}
