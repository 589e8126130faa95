package io.mergepool.node;

import io.mergepool.common.EventLoop;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.shard.ShardHost;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the group's expired statement records while this node has the lowest id. Concurrent sweeps are safe. */
record StatementSweeper(LegacyStatements statements, ShardHost host, EventLoop loop, Executor background) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementSweeper.class);

    void scheduleSweep() {
        loop.schedule(LegacyStatements.SWEEP_INTERVAL, () -> {
            scheduleSweep();
            if (host.getLiveNodes().stream()
                    .limit(1)
                    .anyMatch(node -> node.nodeId().equals(host.getNodeId()))) {
                var _ = CompletableFuture.runAsync(
                                () -> statements.deleteExpiredObjects(loop.getEpochMillis()), background)
                        .exceptionally(error -> {
                            LOGGER.warn("Cannot delete expired statement records", error);
                            return null;
                        });
            }
        });
    }
}
