package io.mergepool.postgres;

import java.util.concurrent.Executor;

/** The node's request threads, which all protocols share. No method blocks. */
public interface TenantThreads {
    Executor getTenantExecutor(String tenantName);

    /** Returns whether the node's threads are all busy and the tenant has its share of them. */
    boolean isAtLimit(String tenantName);
}
