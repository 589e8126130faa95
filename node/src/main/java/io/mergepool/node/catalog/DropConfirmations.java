package io.mergepool.node.catalog;

import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.OperationScope;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks which drops of tables every node has read. Concurrent drops share one barrier. For one thread. */
public final class DropConfirmations {
    private static final Logger LOGGER = LoggerFactory.getLogger(DropConfirmations.class);

    private final CatalogBarrier barrier;
    private CompletableFuture<?> confirmation = CompletableFuture.completedFuture(null);
    private volatile Set<Long> confirmedTableIds = Set.of();

    public DropConfirmations(CatalogBarrier barrier) {
        this.barrier = barrier;
    }

    /**
     * Returns whether no node resolves a name to {@code tableId} any longer, and otherwise starts a barrier. Does not block.
     *
     * @param snapshot a catalog in which that table is being dropped
     */
    public boolean pollConfirmation(CatalogSnapshot snapshot, long tableId) {
        boolean isIdle = confirmation.isDone();
        if (confirmedTableIds.contains(tableId)) {
            return true;
        }
        if (isIdle) {
            confirmation = CompletableFuture.runAsync(() -> confirmDrops(snapshot), Thread::startVirtualThread);
        }
        return false;
    }

    private void confirmDrops(CatalogSnapshot snapshot) {
        try {
            // The empty scope selects no operation: the dropped shards refuse the running ones.
            barrier.awaitConfirmations(OperationScope.getDefaultInstance());
            confirmedTableIds = snapshot.getMessage().getTablesList().stream()
                    .filter(CatalogTable::getIsDropping)
                    .map(CatalogTable::getTableId)
                    .collect(Collectors.toSet());
        } catch (RuntimeException error) {
            LOGGER.warn(
                    "Cannot confirm the drop of a table: catalog_version={}",
                    snapshot.getMessage().getVersion(),
                    error);
        }
    }
}
