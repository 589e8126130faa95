package io.mergepool.shard.write;

import io.mergepool.protocol.ShardId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A node's backlog, with its granted rows, by the member that would inherit it. Each such <em>exposure</em> has a limit. */
final class SuccessorBacklogs {
    /** One shard's part, until it is closed. */
    final class ShardUsage implements AutoCloseable {
        private final ShardId id;
        private final TenantUsage tenant;
        private List<ShareLimit> exposures;
        private BacklogSize size = BacklogSize.ZERO;

        private ShardUsage(ShardId id, TenantUsage tenant) {
            this.id = id;
            this.tenant = tenant;
            this.exposures = findExposures(id);
        }

        TenantUsage getTenant() {
            return tenant;
        }

        /** Does nothing after the close. */
        void addSize(BacklogSize change) {
            size = size.addSize(change);
            for (ShareLimit exposure : exposures) {
                exposure.addSize(tenant, change);
            }
        }

        /** Returns the exposure to each member that may inherit this shard. */
        List<ShareLimit> getExposures() {
            return exposures;
        }

        @Override
        public void close() {
            addSize(BacklogSize.ZERO.subtractSize(size));
            exposures = List.of();
            shards.remove(this);
        }
    }

    private final Set<ShardUsage> shards = new LinkedHashSet<>();
    private final Map<String, ShareLimit> exposuresByName = new LinkedHashMap<>();
    private Map<ShardId, String> successorNames = Map.of();

    /** Those of the shards without a successor, which count toward every member. */
    private List<ShareLimit> allExposures = List.of();

    ShardUsage addShard(ShardId id, TenantUsage tenant) {
        ShardUsage shard = new ShardUsage(id, tenant);
        shards.add(shard);
        return shard;
    }

    int getShardCount() {
        return shards.size();
    }

    /** For a node whose admission limit is reached first in any case. */
    void removeExposures() {
        exposuresByName.clear();
        successorNames = Map.of();
        allExposures = List.of();
        shards.forEach(shard -> shard.exposures = List.of());
    }

    void setExposures(Map<ShardId, String> newSuccessorNames, BacklogSize limit) {
        removeExposures();
        successorNames = newSuccessorNames;
        for (String name : successorNames.isEmpty() ? List.of("") : successorNames.values()) {
            exposuresByName.computeIfAbsent(name, _ -> new ShareLimit(BacklogSize.WRITTEN_UNITS, limit, 0));
        }
        allExposures = List.copyOf(exposuresByName.values());
        for (ShardUsage shard : shards) {
            shard.exposures = findExposures(shard.id);
            shard.exposures.forEach(exposure -> exposure.addSize(shard.tenant, shard.size));
        }
    }

    private List<ShareLimit> findExposures(ShardId shard) {
        ShareLimit exposure = exposuresByName.get(successorNames.get(shard));
        return exposure == null ? allExposures : List.of(exposure);
    }

    List<ShareLimit> getExposures() {
        return allExposures;
    }
}
