package io.mergepool.scheduler.records;

import io.mergepool.protocol.PoolUsage;
import io.mergepool.protocol.TenantUsage;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** Sums usage by hour and tenant. Not thread-safe. */
public final class UsageTotals {
    private static final Comparator<TenantUsage> KEY_ORDER = Comparator.comparingLong(TenantUsage::getEpochHour)
            .thenComparing(TenantUsage::getTenantName)
            .thenComparing(TenantUsage::getDeploymentId);

    private final Map<TenantUsage, TenantUsage.Builder> totals = new TreeMap<>(KEY_ORDER);

    public void addUsage(TenantUsage usage) {
        TenantUsage.Builder total = totals.get(usage);
        if (total == null) {
            totals.put(usage, usage.toBuilder());
        } else {
            total.setSlotSeconds(total.getSlotSeconds() + usage.getSlotSeconds())
                    .setReadBytes(total.getReadBytes() + usage.getReadBytes())
                    .setWrittenBytes(total.getWrittenBytes() + usage.getWrittenBytes());
        }
    }

    public PoolUsage toMessage() {
        PoolUsage.Builder message = PoolUsage.newBuilder();
        totals.values().forEach(message::addTenants);
        return message.build();
    }
}
