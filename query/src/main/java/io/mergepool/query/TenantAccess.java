package io.mergepool.query;

/** What the token of one call grants, until it is rotated or its tenant is deleted. Thread-safe. */
public interface TenantAccess {
    String getTenantName();

    /** Tells the tenant from others that have had its name. */
    long getTenantId();

    /** Returns a warehouse whose lookups and changes fail with UNAUTHENTICATED once the token is revoked. */
    Warehouse getWarehouse();

    /** Throws UNAUTHENTICATED if the token is revoked. Does not block. */
    void checkToken();
}
