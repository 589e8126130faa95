package io.mergepool.frontend.statement;

/** What all writes that a node receives share. */
public record UpdateServices(StatementStore store, ProducerPool producers) {
    public UpdateServices withTenantId(long tenantId) {
        return new UpdateServices(store.withTenantId(tenantId), producers);
    }
}
