package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.write.BacklogSize.Unit;
import io.mergepool.shard.write.SuccessorBacklogs.ShardUsage;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The node's un-compacted backlog by tenant, and the admission of writes; see docs/backpressure.md. A write must fit in its tenant's
 * share of each {@link ShareLimit} that its shards count toward.
 */
public final class Backlog {
    /** Takeovers load delta files up to this multiple of the byte bound, and file metadata up to that of its limit. */
    private static final double LOAD_LIMIT_FACTOR = 1.2;

    /** Below this fraction of the limit, a write may exceed its tenant's share: waiting would free no more. */
    private static final double OVERSIZED_WRITE_FRACTION = 0.5;

    /** No write waits for the merge of this fraction of the limit, or of a shard's equal part of it. */
    private static final double NEGLIGIBLE_BACKLOG_FRACTION = 1.0 / 16;

    /** How long an installed merge shows that the pool works, and a refusal that its write is still being retried. */
    private static final Duration RECENT_EVENT_DURATION = Duration.ofSeconds(5);

    /** The part of the heap capacity that the default byte bound leaves. */
    private static final double METADATA_CAPACITY_FRACTION = 0.4;

    /** The part of the heap capacity up to which a write above its tenant's share may start chunks. It is about the default byte bound. */
    private static final double MAX_CHUNK_CAPACITY_FRACTION = 1 - METADATA_CAPACITY_FRACTION;

    /** A tenant may hold this fraction of the metadata limit in any case, because no merge frees what a takeover adds. */
    private static final double MIN_METADATA_SHARE_FRACTION = 1.0 / 64;

    private static final long MIN_RETRY_AFTER_MILLIS = 200;
    private static final long MAX_RETRY_AFTER_MILLIS = 400;

    private final RandomGenerator random;
    private final MeterRegistry registry;
    private final LongSupplier getNanoTime;
    private final BacklogSize bound;
    private final long maxChunkBytes;
    private boolean hasReserve;

    /** The part of the bound that writes may fill. */
    private final ShareLimit admissionLimit;

    /** Keeps the writes that follow a takeover, when the admission limit is exceeded, within the bound. */
    private final ShareLimit boundLimit;

    /** The limit while no smaller reserve is negotiated. Flushes and merges follow it, so a higher limit is all left for delays. */
    private BacklogSize baseLimit;

    private final SuccessorBacklogs successors = new SuccessorBacklogs();
    private final Map<String, TenantUsage> tenants = new LinkedHashMap<>();
    private BacklogSize total = BacklogSize.ZERO;

    /** The time at which a write was last refused that the merges of its own tenant would not admit. */
    private OptionalLong sharedRefusalNanos = OptionalLong.empty();

    private long loadedBytes;
    private long loadedKeyBytes;
    private long peakRowCount;
    private long inheritedRowCount;

    /** Rises with each change that the rooms which the leaders hold do not allow for. */
    private long roomVersion;

    public Backlog(
            RandomGenerator random,
            BacklogBound bound,
            long heapCapacityBytes,
            MeterRegistry registry,
            LongSupplier getNanoTime) {
        this.getNanoTime = getNanoTime;
        this.random = random;
        this.registry = registry;
        long maxMetadataBytes = (long) (METADATA_CAPACITY_FRACTION * heapCapacityBytes);
        this.bound = new BacklogSize(bound.maxRowCount(), bound.maxBytes(), bound.maxFileCount(), maxMetadataBytes);
        this.maxChunkBytes = Math.max(bound.maxBytes(), (long) (MAX_CHUNK_CAPACITY_FRACTION * heapCapacityBytes));
        this.baseLimit = this.bound;
        this.admissionLimit = new ShareLimit(
                List.of(Unit.values()), this.bound, (long) (MIN_METADATA_SHARE_FRACTION * maxMetadataBytes));
        this.boundLimit = ShareLimit.createForBound(this.bound);
    }

    /** The limits of files and their metadata are those of {@link TakeoverReserve#HALF} with any reserve. */
    public void setTakeoverReserve(TakeoverReserve reserve) {
        invalidateRooms();
        hasReserve = !reserve.equals(TakeoverReserve.NONE);
        baseLimit = hasReserve ? computeLimit(TakeoverReserve.HALF.admissionPercent()) : bound;
        admissionLimit.setLimit(hasReserve ? computeLimit(reserve.admissionPercent()) : bound);
        if (reserve.exposurePercent() < reserve.admissionPercent()) {
            successors.setExposures(reserve.successorNames(), computeLimit(reserve.exposurePercent()));
        } else {
            successors.removeExposures();
        }
    }

    /** File metadata gets half of what a takeover may load. */
    private BacklogSize computeLimit(int percent) {
        return new BacklogSize(
                computePercentage(bound.rowCount(), percent),
                computePercentage(bound.bytes(), percent),
                Math.ceilDiv(bound.fileCount(), 2),
                (long) (LOAD_LIMIT_FACTOR * bound.metadataBytes() / 2));
    }

    private static long computePercentage(long amount, int percent) {
        return amount / 100 * percent + Math.ceilDiv(amount % 100 * percent, 100);
    }

    /** Returns the limit to which every fraction of this class refers. */
    BacklogSize getBaseLimit() {
        return baseLimit;
    }

    ShareLimit getAdmissionLimit() {
        return admissionLimit;
    }

    ShardUsage addShard(ShardId shard, TenantUsage tenant) {
        return successors.addShard(shard, tenant);
    }

    /** Returns the limits that the rows of {@code shard} count toward. */
    List<ShareLimit> listLimits(ShardUsage shard) {
        return listLimits(shard.getExposures());
    }

    List<ShareLimit> listAllLimits() {
        return listLimits(successors.getExposures());
    }

    private List<ShareLimit> listLimits(Collection<ShareLimit> exposures) {
        List<ShareLimit> limits = new ArrayList<>(2 + exposures.size());
        limits.add(admissionLimit);
        limits.add(boundLimit);
        limits.addAll(exposures);
        return limits;
    }

    TenantUsage getTenant(String tenantName) {
        return tenants.computeIfAbsent(tenantName, _ -> new TenantUsage(tenantName, registry));
    }

    void addSize(TenantUsage tenant, BacklogSize change, boolean isLoaded) {
        total = total.addSize(change);
        peakRowCount = Math.max(peakRowCount, total.rowCount());
        if (isLoaded) {
            addShareUsage(tenant, change);
            loadedBytes += change.bytes();
        } else {
            BacklogSize previous = tenant.unloadedSize;
            tenant.unloadedSize = previous.addSize(change);
        }
    }

    /** Counts {@code change} toward the share of {@code tenant}, but not toward the rows that the node holds. */
    void addShareUsage(TenantUsage tenant, BacklogSize change) {
        tenant.loadedSize = tenant.loadedSize.addSize(change);
        admissionLimit.addSize(tenant, change);
        boundLimit.addSize(tenant, change);
    }

    /** Counts the backlog of a claimed shard, which the shard itself adds to the size in the same task. */
    public void recordInheritedRows(long rowCount) {
        inheritedRowCount += rowCount;
    }

    /** Call it in the task that adds backlog which admission has not judged. That then stops no tenant which holds less. */
    void recordUnjudgedBacklog() {
        listAllLimits().forEach(ShareLimit::recordInheritedBacklog);
        invalidateRooms();
    }

    /** Records that the leaders may hold rooms which do not fit in the limits. */
    void invalidateRooms() {
        roomVersion++;
    }

    long getRoomVersion() {
        return roomVersion;
    }

    /** Returns the backlog as a fraction of its nearest limit. */
    public double getFraction() {
        return Math.max(computeFraction(total.rowCount(), total.bytes()), getFileFraction());
    }

    public double getFileFraction() {
        return (double) total.fileCount() / admissionLimit.getLimit().fileCount();
    }

    /** Returns whether a tenant that is alone on the node would be refused with {@code fileCount} more files. */
    boolean reachesFileShare(int fileCount) {
        return total.fileCount() + fileCount >= admissionLimit.getMaxShare().fileCount();
    }

    /** Returns the fraction of the row or byte limit, whichever is lower, that is left to divide between tenants. */
    double getFreeFraction() {
        double fraction = computeFreeFraction(admissionLimit);
        for (ShareLimit exposure : successors.getExposures()) {
            fraction = Math.min(fraction, computeFreeFraction(exposure));
        }
        return fraction;
    }

    /** Scales {@code limit} to the admission limit. */
    private double computeFreeFraction(ShareLimit limit) {
        double usedFraction = BacklogSize.createSize(limit::getUsedAmount).computeFraction(limit.getLimit());
        return (1 - usedFraction) * admissionLimit.getLimit().rowCount() / baseLimit.rowCount();
    }

    /** Returns the fraction of the row or byte limit, whichever is higher, that the given amounts make up. */
    public double computeFraction(long rowCount, long bytes) {
        return Math.max((double) rowCount / baseLimit.rowCount(), (double) bytes / baseLimit.bytes());
    }

    /** Returns the fraction of the nearest limit that its tenant may still add to {@code shard}, or 0 if it is refused. */
    double getHeadroomFraction(ShardUsage shard) {
        double fraction = 1;
        for (ShareLimit limit : listLimits(shard)) {
            for (Unit unit : limit.getUnits()) {
                fraction = Math.min(
                        fraction,
                        computeHeadroom(limit, shard.getTenant(), unit, BacklogSize.ZERO) / baseLimit.getAmount(unit));
            }
        }
        return Math.max(0, fraction);
    }

    /** Returns what {@code tenant} may add with a write of {@code writeSize}, without taking the space of a larger one that waits. */
    double computeHeadroom(ShareLimit limit, TenantUsage tenant, Unit unit, BacklogSize writeSize) {
        double headroom = limit.computeHeadroom(tenant, unit);
        long claimedAmount = findClaimedSize(tenant, writeSize).getAmount(unit);
        return claimedAmount == 0
                ? headroom
                : Math.min(headroom, Math.max(headroom - claimedAmount, computeLowBacklogMargin(unit) - 1));
    }

    /** A claim lasts only while the pool works, because the tenant could otherwise not fill its share. */
    private BacklogSize findClaimedSize(TenantUsage tenant, BacklogSize writeSize) {
        WaitingWrite waiting = tenant.waitingWrite;
        return waiting != null
                        && waiting.hasClaim()
                        && isRecent(waiting.getRefusalNanos())
                        && isRecent(tenant.mergeInstallNanos)
                        && !waiting.isCoveredBy(writeSize, baseLimit)
                ? waiting.getSize()
                : BacklogSize.ZERO;
    }

    /** Returns whether the node has memory for {@code bytes} of a claimed shard's delta files. */
    boolean canLoadBytes(TenantUsage tenant, long bytes) {
        return bytes == 0
                || bytes
                        <= ShareLimit.computeHeadroom(
                                tenant.loadedSize.bytes(), LOAD_LIMIT_FACTOR * bound.bytes() - loadedBytes);
    }

    void addLoadedKeyBytes(TenantUsage tenant, long change) {
        tenant.loadedKeyBytes += change;
        loadedKeyBytes += change;
    }

    /** Returns whether the node has memory for {@code bytes} of a claimed shard's file metadata. */
    boolean canLoadKeyBytes(TenantUsage tenant, long bytes) {
        return tenant.loadedKeyBytes + bytes <= MIN_METADATA_SHARE_FRACTION * bound.metadataBytes()
                || bytes
                        <= ShareLimit.computeHeadroom(
                                tenant.loadedKeyBytes, LOAD_LIMIT_FACTOR * bound.metadataBytes() - loadedKeyBytes);
    }

    /**
     * Returns the RETRY_LATER error for a write of {@code writeSize} to {@code shards}, which have one tenant, or nothing if it is
     * admitted. It must then be added in the same task. A low backlog admits a write of any size. The 64 MiB of a record bound the
     * size of its rows, but not that of its chunks, so the heap limits those. The error is final if they can never fit.
     *
     * @param firstChunkBytes the part of {@code writeSize} that is for the first chunks of empty shards
     */
    Optional<MergepoolException> findRefusal(List<ShardUsage> shards, BacklogSize writeSize, long firstChunkBytes) {
        TenantUsage tenant = shards.getFirst().getTenant();
        if (firstChunkBytes > maxChunkBytes) {
            return Optional.of(new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    ("The write needs %d bytes for the columns of its shards on one storage node, whose heap allows %d."
                                    + " Write fewer rows at a time, or use a table with a lower shard_count or fewer columns")
                            .formatted(firstChunkBytes, maxChunkBytes)));
        }
        List<ShareLimit> exposures = shards.stream()
                .flatMap(shard -> shard.getExposures().stream())
                .distinct()
                .toList();
        List<ShareLimit> limits = listLimits(exposures);
        Optional<MergepoolException> refusal = findRefusedUnit(tenant, limits, writeSize)
                .map(unit -> createRefusal(
                        tenant, unit, describeExposure(exposures, unit) + describeClaim(tenant, writeSize)));
        if (refusal.isEmpty()
                && firstChunkBytes > Math.max(0, admissionLimit.computeHeadroom(tenant, Unit.BYTES))
                && firstChunkBytes > maxChunkBytes - admissionLimit.getUsedAmount(Unit.BYTES)) {
            refusal = Optional.of(
                    createRefusal(tenant, Unit.BYTES, ", and the write needs %d more".formatted(writeSize.bytes())));
        }
        if (refusal.isPresent()) {
            recordRefusal(tenant, limits, writeSize, firstChunkBytes);
        } else {
            recordAdmission(tenant, limits, writeSize);
        }
        return refusal;
    }

    private void recordAdmission(TenantUsage tenant, List<ShareLimit> limits, BacklogSize writeSize) {
        tenant.refusedSize = BacklogSize.ZERO;
        if (tenant.waitingWrite != null && tenant.waitingWrite.isCoveredBy(writeSize, baseLimit)) {
            tenant.waitingWrite = null;
        }
        for (ShareLimit limit : limits) {
            if (BacklogSize.WRITTEN_UNITS.stream()
                    .anyMatch(unit -> writeSize.getAmount(unit) > limit.computeHeadroom(tenant, unit))) {
                limit.recordOversizedWrite();
                invalidateRooms();
            }
        }
    }

    private void recordRefusal(
            TenantUsage tenant, List<ShareLimit> limits, BacklogSize writeSize, long firstChunkBytes) {
        long nowNanos = getNanoTime.getAsLong();
        tenant.refusedSize = writeSize;
        WaitingWrite waiting = tenant.waitingWrite;
        if (!fitsAfterOwnMerges(tenant, limits, writeSize, firstChunkBytes)) {
            sharedRefusalNanos = OptionalLong.of(nowNanos);
        } else if (waiting == null || !isRecent(waiting.getRefusalNanos())) {
            tenant.waitingWrite = new WaitingWrite(writeSize, nowNanos);
        } else if (waiting.isCoveredBy(writeSize, baseLimit)) {
            waiting.recordRefusal(writeSize, nowNanos);
        }
    }

    /** Returns whether the rows and bytes of the write would be admitted if {@code tenant} had no backlog. */
    private boolean fitsAfterOwnMerges(
            TenantUsage tenant, List<ShareLimit> limits, BacklogSize writeSize, long firstChunkBytes) {
        for (Unit unit : BacklogSize.WRITTEN_UNITS) {
            boolean isBacklogLow =
                    admissionLimit.computeOtherTenantsAmount(tenant, unit) < computeOversizedAmount(unit);
            for (ShareLimit limit : limits) {
                double freeAmount =
                        (double) limit.getLimit().getAmount(unit) - limit.computeOtherTenantsAmount(tenant, unit);
                if (isRefused(limit, unit, writeSize, ShareLimit.computeHeadroom(0, freeAmount), isBacklogLow)) {
                    return false;
                }
            }
        }
        return firstChunkBytes <= maxChunkBytes - admissionLimit.computeOtherTenantsAmount(tenant, Unit.BYTES);
    }

    /**
     * Throws RETRY_LATER unless the tenant may add base files of {@code size}, with the reason BULK_COMMIT_NOT_READY if merges can
     * end the refusal. Their metadata never exceeds the share, because no merge need free it again.
     */
    void checkNewFiles(TenantUsage tenant, BacklogSize size, LongSupplier getReclaimableBytes) {
        double missingBytes = size.metadataBytes() - admissionLimit.computeHeadroom(tenant, Unit.METADATA);
        if (size.metadataBytes() > 0 && missingBytes > 0) {
            MergepoolException refusal = createRefusal(
                    tenant, Unit.METADATA, ", and the write needs %d more".formatted(size.metadataBytes()));
            throw missingBytes <= getReclaimableBytes.getAsLong() ? BulkCommit.createNotReadyError(refusal) : refusal;
        }
        if (size.fileCount() > 0
                && isRefused(
                        admissionLimit,
                        Unit.FILES,
                        size,
                        admissionLimit.computeHeadroom(tenant, Unit.FILES),
                        computeLowBacklogMargin(Unit.FILES) > 0)) {
            throw BulkCommit.createNotReadyError(createRefusal(tenant, Unit.FILES, ""));
        }
    }

    private MergepoolException createRefusal(TenantUsage tenant, Unit unit, String detail) {
        long tenantAmount = tenant.getSize().getAmount(unit);
        BacklogSize limit = admissionLimit.getLimit();
        if (unit == Unit.METADATA) {
            return createRefusal(
                    tenant,
                    "file_metadata",
                    ("The metadata of the tenant's files is at its limit on this storage node: %d bytes, with %d of the node's %d in use%s."
                                    + " Remove data with TRUNCATE, DROP PARTITION or DROP TABLE, or add nodes or heap")
                            .formatted(tenantAmount, total.metadataBytes(), limit.metadataBytes(), detail));
        }
        String name = unit.name().toLowerCase(Locale.ROOT);
        return createRefusal(
                tenant,
                "backlog_" + name,
                "The tenant's un-compacted backlog is at its bound on this storage node: %d %s, with %d of the node's %d in use%s"
                        .formatted(tenantAmount, name, total.getAmount(unit), limit.getAmount(unit), detail));
    }

    private double computeOversizedAmount(Unit unit) {
        return OVERSIZED_WRITE_FRACTION * baseLimit.getAmount(unit);
    }

    /** Positive while the backlog is low. */
    private double computeLowBacklogMargin(Unit unit) {
        return computeOversizedAmount(unit) - admissionLimit.getUsedAmount(unit);
    }

    private static String describeExposure(List<ShareLimit> exposures, Unit unit) {
        return exposures.stream()
                .filter(exposure -> exposure.getUnits().contains(unit))
                .max(Comparator.comparingLong(exposure -> exposure.getTotal().getAmount(unit)))
                .map(exposure -> ", and %d of the %d that one member may inherit"
                        .formatted(
                                exposure.getTotal().getAmount(unit),
                                exposure.getLimit().getAmount(unit)))
                .orElse("");
    }

    private String describeClaim(TenantUsage tenant, BacklogSize writeSize) {
        long rowCount = findClaimedSize(tenant, writeSize).rowCount();
        return rowCount == 0 ? "" : ", and an earlier write of %d rows waits for space".formatted(rowCount);
    }

    private Optional<Unit> findRefusedUnit(TenantUsage tenant, List<ShareLimit> limits, BacklogSize writeSize) {
        boolean mayBeOversized = findClaimedSize(tenant, writeSize).equals(BacklogSize.ZERO);
        for (ShareLimit limit : limits) {
            for (Unit unit : limit.getUnits()) {
                if (isRefused(
                        limit,
                        unit,
                        writeSize,
                        computeHeadroom(limit, tenant, unit, writeSize),
                        mayBeOversized && computeLowBacklogMargin(unit) > 0)) {
                    return Optional.of(unit);
                }
            }
        }
        return findReservedUnit(tenant, limits, writeSize);
    }

    /** A low backlog may fill an exposure, which then admits only a write that no merge could make room for. */
    private boolean isRefused(
            ShareLimit limit, Unit unit, BacklogSize writeSize, double headroom, boolean isBacklogLow) {
        long amount = writeSize.getAmount(unit);
        boolean mayExceedHeadroom = isBacklogLow
                && (limit.equals(admissionLimit)
                        || (!hasReserve && limit.equals(boundLimit))
                        || amount > computeOversizedAmount(unit));
        return headroom <= 0 || (amount > headroom && !mayExceedHeadroom);
    }

    /**
     * Returns the unit in which {@code writeSize} would take the node into its takeover reserve, if the write must wait for a
     * merge of the tenant's backlog. It waits for one merge only, because under steady ingest the backlog is never empty, and
     * not for other tenants' merges, which may be paused.
     */
    private Optional<Unit> findReservedUnit(TenantUsage tenant, List<ShareLimit> limits, BacklogSize writeSize) {
        BacklogSize size = tenant.loadedSize;
        if (!hasReserve
                || size.rowCount() == 0
                || computeFraction(size.rowCount(), size.bytes()) <= NEGLIGIBLE_BACKLOG_FRACTION
                || isRecent(tenant.mergeInstallNanos)) {
            return Optional.empty();
        }
        return BacklogSize.WRITTEN_UNITS.stream()
                .filter(unit -> limits.stream()
                        .anyMatch(limit -> writeSize.getAmount(unit)
                                > Math.max(
                                        limit.computeHeadroom(tenant, unit),
                                        limit.getLimit().getAmount(unit) - limit.getUsedAmount(unit))))
                .findFirst();
    }

    void recordMergeInstall(TenantUsage tenant) {
        tenant.mergeInstallNanos = OptionalLong.of(getNanoTime.getAsLong());
        tenant.refusalNanos = OptionalLong.empty();
        if (tenant.waitingWrite != null) {
            tenant.waitingWrite.recordMergeInstall();
        }
    }

    /** Returns whether a write of {@code tenant} was recently refused, and none of its merges was installed since. */
    boolean isWriteWaitingForMerge(TenantUsage tenant) {
        return isRecent(tenant.refusalNanos);
    }

    /** Returns whether a refused write needs the merge of other tenants' shards, and one of {@code shardSize} is worth that. */
    boolean isAnyWriteWaitingForMerge(BacklogSize shardSize) {
        return isRecent(sharedRefusalNanos)
                && shardSize.computeFraction(baseLimit) * successors.getShardCount() >= NEGLIGIBLE_BACKLOG_FRACTION;
    }

    private boolean isRecent(OptionalLong eventNanos) {
        return eventNanos.isPresent() && isRecent(eventNanos.getAsLong());
    }

    private boolean isRecent(long eventNanos) {
        return getNanoTime.getAsLong() - eventNanos < RECENT_EVENT_DURATION.toNanos();
    }

    /** Every refusal starts the merges of its tenant; see {@link #isWriteWaitingForMerge}. */
    MergepoolException createRefusal(TenantUsage tenant, String cause, String description) {
        tenant.countRefusal(cause);
        tenant.refusalNanos = OptionalLong.of(getNanoTime.getAsLong());
        Duration retryAfter = Duration.ofMillis(random.nextLong(MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS));
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                "%s. Retry after %d ms".formatted(description, retryAfter.toMillis()),
                null,
                retryAfter);
    }

    public void fillStatus(NodeStatus.Builder status) {
        BacklogSize limit = admissionLimit.getLimit();
        List<ShareLimit> limits = listAllLimits();
        status.setBacklogRowCount(total.rowCount())
                .setBacklogBytes(total.bytes())
                .setBacklogFileCount(total.fileCount())
                .setPeakBacklogRowCount(peakRowCount)
                .setInheritedBacklogRowCount(inheritedRowCount)
                .setMaxBacklogRowCount(bound.rowCount())
                .setMaxBacklogBytes(bound.bytes())
                .setMaxBacklogFileCount(bound.fileCount())
                .setAdmissionLimitRowCount(limit.rowCount())
                .setAdmissionLimitBytes(limit.bytes())
                .setAdmissionLimitFileCount(limit.fileCount());
        tenants.forEach((tenantName, tenant) -> {
            BacklogSize size = tenant.getSize();
            boolean isRefusingWrites =
                    findRefusedUnit(tenant, limits, tenant.refusedSize).isPresent()
                            || tenant.unloadedSize.rowCount() > 0;
            if (size.rowCount() > 0
                    || size.bytes() > 0
                    || size.fileCount() > 0
                    || (size.metadataBytes() > 0 && isRefusingWrites)) {
                status.addTenantBacklogsBuilder()
                        .setTenantName(tenantName)
                        .setRowCount(size.rowCount())
                        .setBytes(size.bytes())
                        .setFileCount(size.fileCount())
                        .setIsRefusingWrites(isRefusingWrites);
            }
        });
    }
}
