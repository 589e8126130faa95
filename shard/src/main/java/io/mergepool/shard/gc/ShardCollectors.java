package io.mergepool.shard.gc;

import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.GroupLeases;
import io.mergepool.shard.ownership.OwnedShard;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Passes a shard's collector on when this node opens the shard again with no other claim in between, as a bulk
 * commit does. A new collector waits for pins that it cannot know, so frequent bulk commits would stop all deletion.
 */
public final class ShardCollectors {
    private record ReleasedCollector(long epoch, ShardCollector collector) {}

    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final HostContext context;
    private final GroupLeases membership;
    private final Map<ShardId, ReleasedCollector> releasedCollectors = new HashMap<>();

    public ShardCollectors(HostContext context, GroupLeases membership) {
        this.context = context;
        this.membership = membership;
    }

    public ShardCollector acquireCollector(Manifest claimed) {
        ReleasedCollector released = releasedCollectors.remove(claimed.getShard());
        return released != null && released.epoch + 1 == claimed.getEpoch()
                ? released.collector
                : new ShardCollector(context, claimed, membership);
    }

    /** Call it once the release of {@code shard} is durable. */
    public void releaseCollector(OwnedShard shard) {
        ShardId id = shard.getId();
        ReleasedCollector released = new ReleasedCollector(shard.getManifest().getEpoch(), shard.getCollector());
        released.collector.endEpoch(shard.getJobs().captureAttemptPins());
        releasedCollectors.put(id, released);
        context.scheduleTask(RETENTION, () -> releasedCollectors.remove(id, released));
    }
}
