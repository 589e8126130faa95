package io.mergepool.node.admin;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.routing.RemoteShardOwner;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.VerificationResult;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Has the owner of a shard recompute its visibility bitmaps and key indexes. */
final class DerivedDataVerifier {
    private static final Duration SHARD_TIMEOUT = Duration.ofHours(1);

    private final Peers peers;
    private final ShardHost host;

    DerivedDataVerifier(Peers peers, ShardHost host) {
        this.peers = peers;
        this.host = host;
    }

    /** Returns the first difference, if any. Blocks, and takes one core of the owner. */
    List<String> findProblems(TableDefinition table, int shardIndex) {
        return Futures.awaitResult(
                        verifyShard(CatalogSnapshot.createShardId(table.tableId(), shardIndex)),
                        SHARD_TIMEOUT,
                        "verify shard %d of table %s".formatted(shardIndex, table.name()))
                .getProblemsList();
    }

    private CompletableFuture<VerificationResult> verifyShard(ShardId shard) {
        return host.readManifest(shard).thenCompose(manifest -> {
            String ownerId = manifest.map(Manifest::getOwnerId).orElse("");
            RemoteShardOwner owner = host.getLiveNodes().stream()
                    .filter(node -> node.nodeId().equals(ownerId))
                    .map(node -> peers.getConnection(node.nodeId(), node.address()))
                    .findFirst()
                    .orElseThrow(() -> new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            "Shard " + shard.getShardIndex() + " has no live owner to verify it"));
            return Futures.startCall(response -> owner.createStub(SHARD_TIMEOUT).verifyShard(shard, response));
        });
    }
}
