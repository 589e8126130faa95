package io.mergepool.simulation;

import io.mergepool.protocol.ShardId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/**
 * A node that runs for a while on a copy of the bucket, whose records name the nodes of the original. Neither it nor the
 * original may use the other's log.
 */
final class BucketCopy {
    private static final String NODE_NAME = "copy";
    private static final Duration LIFETIME = Duration.ofSeconds(15);
    private static final Duration CLAIM_INTERVAL = Duration.ofMillis(500);

    private final SimulatedCluster original;
    private final SimulatedNode node;
    private Optional<String> takenAddress = Optional.empty();

    BucketCopy(SimulatedCluster original, ShardId shard) {
        this.original = original;
        SimulatedCluster copy = original.createPeerCluster();
        for (String key : original.bucket.listKeys("")) {
            byte[] body = original.bucket.readObject(key).orElseThrow();
            copy.bucket.getContents().put(key, ByteBuffer.wrap(body)).join();
        }
        node = copy.startNode(NODE_NAME);
        original.simulator.loop.schedule(LIFETIME, node.process::kill);
        claimPeriodically(shard);
    }

    private void claimPeriodically(ShardId shard) {
        node.process.schedule(CLAIM_INTERVAL, () -> {
            if (!node.isRunning()) {
                claimPeriodically(shard);
                return;
            }
            node.suspectOtherNodes(shard);
            var _ = node.acquireShard(shard).whenComplete((_, error) -> {
                if (error == null) {
                    takeLeaderAddress();
                } else {
                    claimPeriodically(shard);
                }
            });
        });
    }

    private void takeLeaderAddress() {
        takenAddress = original.logDamage.findLeaderName();
        takenAddress.ifPresent(name -> {
            original.simulator.recordEvent("address reused", name);
            original.getNode(name).process.kill();
        });
    }

    boolean isRunning() {
        return node.process.isAlive();
    }

    /** Returns the copy's node if it has replaced a stopped node of the original at {@code address}. */
    Optional<SimulatedNode> findNode(String address) {
        return takenAddress
                .filter(name -> name.equals(address)
                        && isRunning()
                        && !original.getNode(name).process.isAlive())
                .map(_ -> node);
    }
}
