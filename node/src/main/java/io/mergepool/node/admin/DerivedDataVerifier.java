package io.mergepool.node.admin;

import com.google.common.collect.Lists;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Has the owners of a table's shards recompute their visibility bitmaps and key indexes. */
final class DerivedDataVerifier {
    private static final Duration SHARD_TIMEOUT = Duration.ofHours(1);

    private final Peers peers;
    private final ShardHost host;

    DerivedDataVerifier(Peers peers, ShardHost host) {
        this.peers = peers;
        this.host = host;
    }

    /** Returns the first difference in each shard. Blocks, and takes about one core on each node. */
    List<String> findProblems(TableDefinition table) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        List<String> problems = new ArrayList<>();
        for (List<Integer> group :
                Lists.partition(shardIndexes, Math.max(1, host.getLiveNodes().size()))) {
            List<CompletableFuture<VerificationResult>> results = group.stream()
                    .map(shardIndex -> verifyShard(CatalogSnapshot.createShardId(table.tableId(), shardIndex)))
                    .toList();
            for (VerificationResult result : Futures.awaitResult(
                    Futures.collectResults(results), SHARD_TIMEOUT, "verify table " + table.name())) {
                problems.addAll(result.getProblemsList());
            }
        }
        return problems;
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
