package io.mergepool.node.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.CatalogTableOrBuilder;
import io.mergepool.protocol.GroupCatalog;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Ends the state between a table's two names, in which operations that began under the old name finish and none starts. A
 * write under the new name therefore follows every change under the old one. Methods block.
 */
final class TableRenames {
    /** After this time a lookup assumes that the renaming node has failed. */
    private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Catalog catalog;
    private final Peers peers;
    private final CatalogBarrier barrier;

    /** One lookup on this node finishes a rename for all that wait. */
    private final Set<Long> takenOverTableIds = ConcurrentHashMap.newKeySet();

    TableRenames(Catalog catalog, Peers peers, CatalogBarrier barrier) {
        this.catalog = catalog;
        this.peers = peers;
        this.barrier = barrier;
    }

    /** Any number of nodes may finish one rename at once. */
    void finishRename(CatalogTable renamed) {
        // The first round ends the senders' operations. In the second, owners refuse the previous name, and end what
        // they still run for a failed sender.
        barrier.awaitConfirmations(RunningOperations.selectTable(renamed.getTableId()));
        catalog.applyUpdate(
                renamed.getTenantName(),
                (_, builder) -> selectPending(builder, renamed).forEach(CatalogTable.Builder::clearPreviousName));
        barrier.awaitConfirmations(RunningOperations.selectTable(renamed.getTableId()));
        peers.publishUpdate(
                renamed.getTenantName(),
                (_, builder) -> selectPending(builder, renamed).forEach(CatalogTable.Builder::clearPendingRenameId));
    }

    private static Stream<CatalogTable.Builder> selectPending(GroupCatalog.Builder catalog, CatalogTable renamed) {
        return catalog.getTablesBuilderList().stream().filter(entry -> isPending(entry, renamed));
    }

    /** Throws UNAVAILABLE if the rename is still pending after {@link Futures#REQUEST_TIMEOUT}. */
    void awaitRename(CatalogTable renamed) {
        long tableId = renamed.getTableId();
        long startNanos = System.nanoTime();
        while (catalog.getSnapshot()
                .findTable(tableId)
                .filter(table -> isPending(table.entry(), renamed))
                .isPresent()) {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            if (elapsed.compareTo(Futures.REQUEST_TIMEOUT) > 0) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "Table %s is still being renamed after %d s".formatted(renamed.getName(), elapsed.toSeconds()));
            }
            if (elapsed.compareTo(TAKEOVER_DELAY) > 0 && takenOverTableIds.add(tableId)) {
                try {
                    finishRename(renamed);
                } finally {
                    takenOverTableIds.remove(tableId);
                }
            } else {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    private static boolean isPending(CatalogTableOrBuilder entry, CatalogTable renamed) {
        return entry.getTableId() == renamed.getTableId()
                && entry.hasPendingRenameId()
                && entry.getPendingRenameId() == renamed.getPendingRenameId();
    }
}
