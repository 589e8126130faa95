package io.mergepool.node.catalog;

import io.mergepool.node.routing.Peers;
import io.mergepool.protocol.CatalogTable;
import java.time.Duration;

/**
 * Ends the state between a table's two names, in which operations that began under the old name finish and none starts. A
 * write under the new name therefore follows every change under the old one. Methods block.
 */
record TableRenames(Catalog catalog, Peers peers, CatalogBarrier barrier) {
    /** After this time a lookup assumes that the renaming node has failed. */
    private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Any number of nodes may finish one rename at once. */
    void finishRename(CatalogTable renamed) {
        // The first round ends the senders' operations. The second ends those that owners still run for a failed
        // sender.
        barrier.awaitConfirmations(RunningOperations.selectTable(renamed.getTableId()));
        barrier.awaitConfirmations(RunningOperations.selectTable(renamed.getTableId()));
        peers.publishUpdate(
                renamed.getTenantName(),
                (_, builder) -> builder.getTablesBuilderList().stream()
                        .filter(entry -> entry.getTableId() == renamed.getTableId()
                                && entry.getPendingRenameId() == renamed.getPendingRenameId())
                        .forEach(CatalogTable.Builder::clearPendingRenameId));
    }

    void awaitRename(CatalogTable renamed) {
        long deadlineNanos = System.nanoTime() + TAKEOVER_DELAY.toNanos();
        while (catalog.getSnapshot().hasPendingRename(renamed.getTableId())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                finishRename(renamed);
                return;
            }
            catalog.awaitChange(POLL_INTERVAL).join();
        }
    }
}
