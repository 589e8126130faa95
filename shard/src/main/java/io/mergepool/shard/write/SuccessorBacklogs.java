package io.mergepool.shard.write;

import io.mergepool.protocol.ShardId;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A node's backlog, with its granted rows, by the member that would inherit it and by tenant. */
final class SuccessorBacklogs {
    /** What one successor would inherit: in all, and of one tenant. */
    record Exposure(BacklogSize totalSize, BacklogSize tenantSize) {}

    /** One shard's part, until it is closed. */
    final class ShardUsage implements AutoCloseable {
        private final ShardId id;
        private final TenantUsage tenant;
        private Totals totals;
        private BacklogSize size = BacklogSize.ZERO;

        private ShardUsage(ShardId id, TenantUsage tenant) {
            this.id = id;
            this.tenant = tenant;
            this.totals = findTotals(id);
        }

        TenantUsage getTenant() {
            return tenant;
        }

        /** Does nothing after the close. */
        void addSize(BacklogSize change) {
            if (shards.contains(this)) {
                size = size.addSize(change);
                totals.addSize(tenant, change);
            }
        }

        /** Returns the exposure to each member that may inherit this shard. */
        List<Exposure> listExposures() {
            return computeExposures(totals.equals(unassigned) ? totalsByName.values() : List.of(totals), tenant);
        }

        @Override
        public void close() {
            addSize(BacklogSize.ZERO.subtractSize(size));
            shards.remove(this);
        }
    }

    private static final class Totals {
        final Map<TenantUsage, BacklogSize> sizesByTenant = new HashMap<>();
        BacklogSize size = BacklogSize.ZERO;

        void addSize(TenantUsage tenant, BacklogSize change) {
            size = size.addSize(change);
            sizesByTenant.merge(tenant, change, BacklogSize::addSize);
        }

        Exposure addExposure(Exposure other, TenantUsage tenant) {
            return new Exposure(
                    size.addSize(other.totalSize),
                    sizesByTenant.getOrDefault(tenant, BacklogSize.ZERO).addSize(other.tenantSize));
        }
    }

    private static final Exposure NO_EXPOSURE = new Exposure(BacklogSize.ZERO, BacklogSize.ZERO);

    private final Set<ShardUsage> shards = new LinkedHashSet<>();
    private final Map<String, Totals> totalsByName = new LinkedHashMap<>();
    private Map<ShardId, String> successorNames = Map.of();
    /** The shards without a successor, which count toward every member. */
    private Totals unassigned = new Totals();

    ShardUsage addShard(ShardId id, TenantUsage tenant) {
        ShardUsage shard = new ShardUsage(id, tenant);
        shards.add(shard);
        return shard;
    }

    void setSuccessorNames(Map<ShardId, String> newSuccessorNames) {
        successorNames = newSuccessorNames;
        totalsByName.clear();
        unassigned = new Totals();
        for (ShardUsage shard : shards) {
            shard.totals = findTotals(shard.id);
            shard.totals.addSize(shard.tenant, shard.size);
        }
    }

    private Totals findTotals(ShardId shard) {
        String name = successorNames.get(shard);
        return name == null ? unassigned : totalsByName.computeIfAbsent(name, _ -> new Totals());
    }

    /** Returns the exposure to each successor. */
    List<Exposure> listExposures(TenantUsage tenant) {
        return computeExposures(totalsByName.values(), tenant);
    }

    private List<Exposure> computeExposures(Collection<Totals> successors, TenantUsage tenant) {
        Exposure shared = unassigned.addExposure(NO_EXPOSURE, tenant);
        return successors.isEmpty()
                ? List.of(shared)
                : successors.stream()
                        .map(totals -> totals.addExposure(shared, tenant))
                        .toList();
    }

    /** Returns the most that one member would inherit, in each unit. */
    BacklogSize computeLargestSize() {
        return totalsByName.values().stream()
                .map(totals -> totals.size)
                .reduce(BacklogSize.ZERO, BacklogSize::computeMaximum)
                .addSize(unassigned.size);
    }
}
