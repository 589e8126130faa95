package io.mergepool.node.catalog;

import io.mergepool.shard.catalog.TenantCatalogs;
import java.util.Set;

/** Reports when a token that this node has accepted is rotated, or its tenant is deleted. Thread-safe. */
public final class RevocationMonitor {
    private final Catalog catalog;
    private final Runnable revocationHandler;
    private Set<TenantCredential> credentials = Set.of();

    private RevocationMonitor(Catalog catalog, Runnable revocationHandler) {
        this.catalog = catalog;
        this.revocationHandler = revocationHandler;
    }

    /**
     * Call it after the creation of the {@link CatalogLog}, whose listener must run first.
     *
     * @param revocationHandler runs on an event loop, once the snapshot of {@code catalog} refuses the token
     */
    public static void startMonitoring(Catalog catalog, TenantCatalogs replicas, Runnable revocationHandler) {
        RevocationMonitor monitor = new RevocationMonitor(catalog, revocationHandler);
        catalog.addChangeListener(_ -> monitor.compareCredentials());
        replicas.addChangeListener(_ -> monitor.compareCredentials());
    }

    private synchronized void compareCredentials() {
        Set<TenantCredential> previousCredentials = credentials;
        credentials = catalog.getSnapshot().listCredentials();
        if (!credentials.containsAll(previousCredentials)) {
            revocationHandler.run();
        }
    }
}
