package io.mergepool.query;

/**
 * The tenant and token for which a query or statement runs.
 *
 * @param tenantId distinguishes the tenant from others that have had its name
 * @param tokenCheck throws UNAUTHENTICATED once this node has seen the revocation of the token, and does not block
 */
public record QueryCaller(String tenantName, long tenantId, Runnable tokenCheck) {
    /** Returns the caller of a query that no client has sent. */
    public static QueryCaller createInternal(String tenantName) {
        return new QueryCaller(tenantName, 0, () -> {});
    }

    public static QueryCaller fromAccess(TenantAccess access) {
        return new QueryCaller(access.getTenantName(), access.getTenantId(), access::checkToken);
    }

    public void checkToken() {
        tokenCheck.run();
    }
}
