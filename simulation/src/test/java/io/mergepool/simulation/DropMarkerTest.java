package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node starts in a group that has recently dropped many shards, and becomes its collector. */
class DropMarkerTest {
    private static final int DROPPED_SHARD_COUNT = 100;
    private static final String MARKER_PREFIX = BucketLayout.getDropMarkerPrefix(SimulatedCluster.GROUP_NAME);

    private final ScriptedCluster script = new ScriptedCluster();
    private final SimulatedBucket bucket = script.cluster.bucket;
    private int requestCount;

    @BeforeEach
    void dropShards() {
        bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.LIST
                        && request.key().equals(MARKER_PREFIX)
                ? SimulatedBucket.Fault.HOLD
                : SimulatedBucket.Fault.NONE);
        for (int index = 0; index < DROPPED_SHARD_COUNT; index++) {
            ShardId shard =
                    ShardId.newBuilder().setTableId(2).setShardIndex(index).build();
            script.createShard(shard, "tenant");
            script.simulator.waitForResult(script.owner.host.dropShard(shard));
        }
        script.restartOwner();
        assertThat(bucket.listKeys(MARKER_PREFIX)).hasSize(DROPPED_SHARD_COUNT);
        bucket.releaseHeldRequests();
    }

    @Test
    void sharesTheReadsOfLeasesAmongMarkers() {
        bucket.setFaultScript(request -> {
            if (request.operation() == SimulatedBucket.Operation.LIST
                    && request.key().equals(BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME))) {
                requestCount++;
            }
            return SimulatedBucket.Fault.NONE;
        });

        script.waitUntil(() -> bucket.listKeys(MARKER_PREFIX).isEmpty());

        assertThat(requestCount).isLessThan(DROPPED_SHARD_COUNT / 10);
    }

    @Test
    void readsFewManifestsOfMarkersAtOnce() {
        bucket.setFaultScript(request -> {
            boolean isHeld =
                    request.key().contains("/shards/2-") && request.key().endsWith("/manifest");
            requestCount += isHeld ? 1 : 0;
            return isHeld ? SimulatedBucket.Fault.HOLD : SimulatedBucket.Fault.NONE;
        });

        script.waitUntil(() -> requestCount > 0);
        script.simulator.advanceTime(Duration.ofMillis(50));

        assertThat(requestCount).isLessThan(DROPPED_SHARD_COUNT / 4);
    }
}
