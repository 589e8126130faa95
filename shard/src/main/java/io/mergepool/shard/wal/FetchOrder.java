package io.mergepool.shard.wal;

import com.google.common.collect.ListMultimap;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.ShardId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides an owner's fetch responses among tenants. The leader fills a response in the order of the positions, so while responses
 * are incomplete, the tenants that have recently received least go first. Event loop only.
 */
final class FetchOrder {
    private static final double DECAY_PER_RESPONSE = 0.9;

    /** Empty after a complete response. */
    private final Map<String, Double> recentBytesByTenant = new HashMap<>();

    /** Keeps the order among the shards of one tenant. */
    Collection<ShardLog> sortShards(Collection<ShardLog> shards) {
        if (recentBytesByTenant.isEmpty()) {
            return shards;
        }
        return shards.stream()
                .sorted(Comparator.comparingDouble(shard -> recentBytesByTenant.getOrDefault(shard.tenantName, 0.0)))
                .toList();
    }

    void recordResponse(List<ShardLog> shards, LogResponse response, ListMultimap<ShardId, LogSection> sections) {
        if (response.getEndSlotsList().stream().allMatch(endSlot -> endSlot >= response.getCommittedEndSlot())) {
            recentBytesByTenant.clear();
            return;
        }
        recentBytesByTenant.replaceAll((_, sizeBytes) -> sizeBytes * DECAY_PER_RESPONSE);
        recentBytesByTenant.values().removeIf(sizeBytes -> sizeBytes < 1);
        for (ShardLog shard : shards) {
            for (LogSection section : sections.get(shard.getId())) {
                recentBytesByTenant.merge(shard.tenantName, (double) section.getSerializedSize(), Double::sum);
            }
        }
    }
}
