package io.mergepool.shard.write;

import io.mergepool.shard.write.BacklogSize.Unit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One limit on a node's backlog, and the rule that divides it between tenants; see docs/backpressure.md#shares. In each unit:
 *
 * <ul>
 *   <li>A tenant may hold {@link #SHARE_TO_FREE_RATIO} times the free part of the limit.
 *   <li>It may hold a minimum share in any case, for which the others leave the last part of the limit.
 *   <li>It reduces the free part by at most the <em>cap</em>. After a takeover or an oversized write, that is the equal share at which
 *       the largest tenants would have been refused. It rises again as their backlog is merged.
 * </ul>
 */
public final class ShareLimit {
    private static final int SHARE_TO_FREE_RATIO = 16;

    private static final double MIN_SHARE_FRACTION = 1.0 / 8192;

    /** Less than what two tenants leave one after the other, or twelve together. */
    private static final double MIN_SHARE_RESERVE_FRACTION = 1.0 / 512;

    private final List<Unit> units;
    private final long minMetadataBytes;
    private final boolean isBound;
    private final Map<TenantUsage, BacklogSize> sizesByTenant = new HashMap<>();
    private BacklogSize limit = BacklogSize.ZERO;

    /** The share of a tenant that is alone on the node, and the highest cap. */
    private BacklogSize maxShare = BacklogSize.ZERO;

    private BacklogSize cap = BacklogSize.ZERO;
    private BacklogSize total = BacklogSize.ZERO;
    private BacklogSize cappedTotal = BacklogSize.ZERO;

    /** What the tenants held above the cap when it was last computed. */
    private BacklogSize sizeAboveCap = BacklogSize.ZERO;

    // Why the cap must be computed again before its next use.
    private boolean mayCapRise;
    private boolean hasInheritedBacklog;
    private boolean hasOversizedWrite;
    private boolean hasStaleRoomRows;

    /** @param minMetadataBytes the minimum share of file metadata, which no merge frees */
    ShareLimit(List<Unit> units, BacklogSize limit, long minMetadataBytes) {
        this(units, limit, minMetadataBytes, false);
    }

    /** Returns the limit that not even minimum shares exceed. */
    static ShareLimit createForBound(BacklogSize bound) {
        return new ShareLimit(BacklogSize.WRITTEN_UNITS, bound, 0, true);
    }

    private ShareLimit(List<Unit> units, BacklogSize limit, long minMetadataBytes, boolean isBound) {
        this.isBound = isBound;
        this.units = units;
        this.minMetadataBytes = minMetadataBytes;
        setLimit(limit);
    }

    /** Returns the amount after whose addition a tenant holds exactly its share. */
    public static double computeHeadroom(double tenantAmount, double freeAmount) {
        return (SHARE_TO_FREE_RATIO * freeAmount - tenantAmount) / (SHARE_TO_FREE_RATIO + 1);
    }

    /** Returns the share of each of {@code tenantCount} tenants that fill {@code amount} together. */
    private static long computeEqualShare(long amount, long tenantCount) {
        return (amount - amount / (SHARE_TO_FREE_RATIO * tenantCount + 1)) / tenantCount;
    }

    void setLimit(BacklogSize newLimit) {
        if (!newLimit.equals(limit)) {
            limit = newLimit;
            maxShare = BacklogSize.createSize(unit -> computeEqualShare(newLimit.getAmount(unit), 1));
            setCap(maxShare);
            recordInheritedBacklog();
        }
    }

    /** Returns the units that this limit applies to. */
    List<Unit> getUnits() {
        return units;
    }

    BacklogSize getLimit() {
        return limit;
    }

    BacklogSize getMaxShare() {
        return maxShare;
    }

    BacklogSize getTotal() {
        return total;
    }

    void addSize(TenantUsage tenant, BacklogSize change) {
        BacklogSize previous = sizesByTenant.getOrDefault(tenant, BacklogSize.ZERO);
        BacklogSize next = previous.addSize(change);
        if (next.equals(BacklogSize.ZERO)) {
            sizesByTenant.remove(tenant);
        } else {
            sizesByTenant.put(tenant, next);
        }
        total = total.addSize(change);
        cappedTotal = cappedTotal.addSize(next.limitSize(cap)).subtractSize(previous.limitSize(cap));
        mayCapRise |= !(cap.equals(maxShare) && sizeAboveCap.equals(BacklogSize.ZERO))
                && !previous.limitSize(next).equals(previous);
    }

    /** Lowers the cap if the additions before the next judgement, which admission has not judged, exceed the limit. */
    void recordInheritedBacklog() {
        hasInheritedBacklog = true;
    }

    /** Lowers the cap if the used amount exceeds the limit, as rows can make it that were logged under a room from before a takeover. */
    void recordStaleRoomRows() {
        hasStaleRoomRows = true;
    }

    /** Lowers the cap for a write above its tenant's share, which must be added before the next judgement. */
    void recordOversizedWrite() {
        hasOversizedWrite = true;
    }

    /** Returns the part of the limit that the tenants use, each up to the cap. */
    long getUsedAmount(Unit unit) {
        updateCap();
        return cappedTotal.getAmount(unit);
    }

    /** Returns the most that the tenants may add together, apart from minimum shares. Negative above the limit. */
    double computeAvailableAmount(Unit unit) {
        double freeAmount = (double) limit.getAmount(unit) - getUsedAmount(unit);
        return freeAmount - computeMinShareReserve(unit);
    }

    /** Returns 0 under a lowered cap, where many tenants may leave less than the reserve. */
    private double computeMinShareReserve(Unit unit) {
        return cap.getAmount(unit) < maxShare.getAmount(unit) ? 0 : MIN_SHARE_RESERVE_FRACTION * limit.getAmount(unit);
    }

    private double computeMinShare(Unit unit) {
        return unit == Unit.METADATA ? minMetadataBytes : MIN_SHARE_FRACTION * limit.getAmount(unit);
    }

    /** Returns what {@code tenant} may add. Negative above its share. Its unloaded shards count only against itself. */
    double computeHeadroom(TenantUsage tenant, Unit unit) {
        long amount = getTenantAmount(tenant, unit) + tenant.unloadedSize.getAmount(unit);
        double headroom = Math.min(
                computeHeadroom(amount, (double) limit.getAmount(unit) - getUsedAmount(unit)),
                computeAvailableAmount(unit));
        double minShare = computeMinShare(unit);
        double minHeadroom = isBound
                ? Math.min(minShare - amount, (double) limit.getAmount(unit) - getUsedAmount(unit))
                : minShare - amount;
        return Math.max(headroom, minHeadroom);
    }

    /** Returns the part of {@link #getUsedAmount} that is not of {@code tenant}. */
    long computeOtherTenantsAmount(TenantUsage tenant, Unit unit) {
        return getUsedAmount(unit) - Math.min(getTenantAmount(tenant, unit), cap.getAmount(unit));
    }

    private long getTenantAmount(TenantUsage tenant, Unit unit) {
        return sizesByTenant.getOrDefault(tenant, BacklogSize.ZERO).getAmount(unit);
    }

    private void updateCap() {
        if (mayCapRise || hasInheritedBacklog || hasOversizedWrite || hasStaleRoomRows) {
            setCap(BacklogSize.createSize(this::computeCap));
            sizeAboveCap = total.subtractSize(cappedTotal);
            mayCapRise = false;
            hasInheritedBacklog = false;
            hasOversizedWrite = false;
            hasStaleRoomRows = false;
        }
    }

    /** Writes within the shares never lower the cap, so they cannot make room for each other. */
    private long computeCap(Unit unit) {
        long currentCap = cap.getAmount(unit);
        boolean isCapAtMaximum = currentCap == maxShare.getAmount(unit);
        BacklogSize countedSize =
                isCapAtMaximum ? cappedTotal.computeMaximum(total.subtractSize(sizeAboveCap)) : cappedTotal;
        boolean isExceeded = hasOversizedWrite
                || (hasInheritedBacklog && exceedsAdmissibleAmount(countedSize, unit))
                || (hasStaleRoomRows
                        && BacklogSize.WRITTEN_UNITS.contains(unit)
                        && exceedsAdmissibleAmount(cappedTotal, unit));
        if (isExceeded && unit != Unit.METADATA) {
            return computeLargestShare(unit);
        }
        return isCapAtMaximum ? currentCap : Math.max(currentCap, computeLargestShare(unit));
    }

    /** Returns whether {@code size} is more than writes can reach under the current cap: the limit, and the minimum shares beyond it. */
    private boolean exceedsAdmissibleAmount(BacklogSize size, Unit unit) {
        long excessAmount = size.getAmount(unit) - limit.getAmount(unit);
        if (excessAmount <= 0 || isBound) {
            return excessAmount > 0;
        }
        double minSharesAmount = sizesByTenant.values().stream()
                .mapToDouble(tenantSize -> Math.min(tenantSize.getAmount(unit), computeMinShare(unit)))
                .sum();
        return excessAmount > minSharesAmount - computeMinShareReserve(unit);
    }

    /** Returns the share at which the tenants that exceed it would have been refused, beside the backlog of the others. */
    private long computeLargestShare(Unit unit) {
        long[] amounts = sizesByTenant.values().stream()
                .mapToLong(size -> size.getAmount(unit))
                .sorted()
                .toArray();
        long remainingAmount = limit.getAmount(unit);
        for (int index = 0; index < amounts.length; index++) {
            long share = computeEqualShare(remainingAmount, amounts.length - index);
            if (amounts[index] >= share) {
                return Math.min(share, maxShare.getAmount(unit));
            }
            remainingAmount -= amounts[index];
        }
        return maxShare.getAmount(unit);
    }

    private void setCap(BacklogSize newCap) {
        if (!newCap.equals(cap)) {
            cap = newCap;
            cappedTotal = sizesByTenant.values().stream()
                    .map(size -> size.limitSize(newCap))
                    .reduce(BacklogSize.ZERO, BacklogSize::addSize);
        }
    }
}
