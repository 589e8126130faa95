package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.write.BacklogSize.Unit;
import io.mergepool.shard.write.SuccessorBacklogs.Exposure;
import io.mergepool.shard.write.SuccessorBacklogs.ShardUsage;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The node's un-compacted backlog by tenant, and admission below its limit; see docs/backpressure.md. A tenant's share
 * is a multiple of the part of the limit that is still free, so it always leaves some to tenants that hold less.
 */
public final class Backlog {
    private static final int SHARE_TO_FREE_RATIO = 16;

    /** Takeovers load delta files up to this multiple of the byte bound, and file metadata up to that of its limit. */
    private static final double LOAD_LIMIT_FACTOR = 1.2;

    /** Below this fraction of the limit, a write may exceed its tenant's share: waiting would free no more. */
    private static final double OVERSIZED_WRITE_FRACTION = 0.5;

    /** A tenant that holds at most this fraction of the limit does not wait for a merge before it uses the reserve. */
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
    private static final List<Unit> UNITS = List.of(Unit.values());
    private static final List<Unit> NEGOTIATED_UNITS = List.of(Unit.ROWS, Unit.BYTES);

    private final RandomGenerator random;
    private final MeterRegistry registry;
    private final LongSupplier getNanoTime;
    private final BacklogSize bound;
    private final long maxChunkBytes;
    private boolean hasReserve;

    /** The part of the bound that writes may fill. */
    private BacklogSize limit;

    /** The limit while no smaller reserve is negotiated. Flushes and merges follow it, so a higher limit is all left for delays. */
    private BacklogSize baseLimit;

    /** The limit of the shards that one member would inherit. */
    private BacklogSize exposureLimit;

    private final SuccessorBacklogs successors = new SuccessorBacklogs();

    /** The share of a tenant that is alone on the node. */
    private BacklogSize maxShare;

    private final Map<String, TenantUsage> tenants = new LinkedHashMap<>();
    private BacklogSize total = BacklogSize.ZERO;

    /** What reduces the shares: each tenant's loaded backlog, without what a takeover has added beyond maxShare. */
    private BacklogSize sharedTotal = BacklogSize.ZERO;

    private long loadedBytes;
    private long loadedKeyBytes;
    private long peakRowCount;
    private long inheritedRowCount;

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
        this.limit = this.bound;
        this.baseLimit = this.bound;
        this.exposureLimit = this.bound;
        this.maxShare = computeMaxShare(limit);
    }

    /** The limits of files and their metadata are those of {@link TakeoverReserve#HALF} with any reserve. */
    public void setTakeoverReserve(TakeoverReserve reserve) {
        hasReserve = !reserve.equals(TakeoverReserve.NONE);
        baseLimit = hasReserve ? computeLimit(TakeoverReserve.HALF.admissionPercent()) : bound;
        limit = hasReserve ? computeLimit(reserve.admissionPercent()) : bound;
        exposureLimit = hasReserve ? computeLimit(reserve.exposurePercent()) : bound;
        successors.setSuccessorNames(reserve.successorNames());
        maxShare = computeMaxShare(limit);
        sharedTotal = tenants.values().stream()
                .map(tenant -> tenant.loadedSize.limitSize(maxShare))
                .reduce(BacklogSize.ZERO, BacklogSize::addSize);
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

    ShardUsage addShard(ShardId shard, TenantUsage tenant) {
        return successors.addShard(shard, tenant);
    }

    private boolean limitsExposure() {
        return !exposureLimit.equals(limit);
    }

    /** Returns nothing if the admission limit is reached first in any case. */
    private List<Exposure> listExposures(ShardUsage shard) {
        return limitsExposure() ? shard.listExposures() : List.of();
    }

    private static BacklogSize computeMaxShare(BacklogSize size) {
        return new BacklogSize(
                computeMaxShare(size.rowCount()),
                computeMaxShare(size.bytes()),
                computeMaxShare(size.fileCount()),
                computeMaxShare(size.metadataBytes()));
    }

    private static long computeMaxShare(long amount) {
        return amount - amount / (SHARE_TO_FREE_RATIO + 1);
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
        BacklogSize previous = tenant.loadedSize;
        BacklogSize next = previous.addSize(change);
        tenant.loadedSize = next;
        sharedTotal = sharedTotal.addSize(next.limitSize(maxShare)).subtractSize(previous.limitSize(maxShare));
    }

    /** Counts the backlog of a claimed shard, which the shard itself adds to the size. */
    public void recordInheritedRows(long rowCount) {
        inheritedRowCount += rowCount;
    }

    /** Returns the backlog as a fraction of its nearest limit. */
    public double getFraction() {
        return Math.max(computeFraction(total.rowCount(), total.bytes()), getFileFraction());
    }

    public double getFileFraction() {
        return (double) total.fileCount() / limit.fileCount();
    }

    /** Returns whether a tenant that is alone on the node would be refused with {@code fileCount} more files. */
    boolean reachesFileShare(int fileCount) {
        return total.fileCount() + fileCount >= maxShare.fileCount();
    }

    /** Returns the fraction of the row or byte limit, whichever is lower, that is left to divide between tenants. */
    double getFreeFraction() {
        double fraction = computeFreeFraction(sharedTotal, limit);
        return limitsExposure()
                ? Math.min(fraction, computeFreeFraction(successors.computeLargestSize(), exposureLimit))
                : fraction;
    }

    /** Scales {@code sizeLimit} to the admission limit. */
    private double computeFreeFraction(BacklogSize size, BacklogSize sizeLimit) {
        double usedFraction =
                Math.max((double) size.rowCount() / sizeLimit.rowCount(), (double) size.bytes() / sizeLimit.bytes());
        return (1 - usedFraction) * limit.rowCount() / baseLimit.rowCount();
    }

    /** Returns the fraction of the row or byte limit, whichever is higher, that the given amounts make up. */
    public double computeFraction(long rowCount, long bytes) {
        return Math.max((double) rowCount / baseLimit.rowCount(), (double) bytes / baseLimit.bytes());
    }

    /** Returns the fraction of the nearest limit that its tenant may still add to {@code shard}, or 0 if it is refused. */
    double getHeadroomFraction(ShardUsage shard) {
        BacklogSize size = shard.getTenant().getSize();
        double fraction = 1;
        for (Unit unit : UNITS) {
            fraction = Math.min(fraction, computeHeadroom(size, unit) / baseLimit.getAmount(unit));
        }
        for (Exposure exposure : listExposures(shard)) {
            for (Unit unit : NEGOTIATED_UNITS) {
                fraction = Math.min(fraction, computeHeadroom(exposure, unit) / baseLimit.getAmount(unit));
            }
        }
        return Math.max(0, fraction);
    }

    private double computeHeadroom(Exposure exposure, Unit unit) {
        return computeHeadroom(
                exposure.tenantSize().getAmount(unit),
                (double) exposureLimit.getAmount(unit) - exposure.totalSize().getAmount(unit));
    }

    private double computeHeadroom(BacklogSize tenantSize, Unit unit) {
        double headroom = computeHeadroom(
                tenantSize.getAmount(unit), (double) limit.getAmount(unit) - sharedTotal.getAmount(unit));
        return unit == Unit.METADATA
                ? Math.max(headroom, MIN_METADATA_SHARE_FRACTION * bound.metadataBytes() - tenantSize.metadataBytes())
                : headroom;
    }

    /** Returns the amount after whose addition a tenant holds exactly its share. */
    private static double computeHeadroom(long tenantAmount, double freeAmount) {
        return (SHARE_TO_FREE_RATIO * freeAmount - tenantAmount) / (SHARE_TO_FREE_RATIO + 1);
    }

    /** Returns whether the node has memory for {@code bytes} of a claimed shard's delta files. */
    boolean canLoadBytes(TenantUsage tenant, long bytes) {
        return bytes == 0
                || bytes <= computeHeadroom(tenant.loadedSize.bytes(), LOAD_LIMIT_FACTOR * bound.bytes() - loadedBytes);
    }

    void addLoadedKeyBytes(TenantUsage tenant, long change) {
        tenant.loadedKeyBytes += change;
        loadedKeyBytes += change;
    }

    /** Returns whether the node has memory for {@code bytes} of a claimed shard's file metadata. */
    boolean canLoadKeyBytes(TenantUsage tenant, long bytes) {
        return tenant.loadedKeyBytes + bytes <= MIN_METADATA_SHARE_FRACTION * bound.metadataBytes()
                || bytes
                        <= computeHeadroom(
                                tenant.loadedKeyBytes, LOAD_LIMIT_FACTOR * bound.metadataBytes() - loadedKeyBytes);
    }

    /**
     * Like {@link #findRefusal(ShardUsage, BacklogSize)}, which admits a write of any size to a low backlog. The 64 MiB of a record
     * bound the size of its rows, but not that of its chunks, so the heap limits those. The error is final if they can never fit.
     *
     * @param firstChunkBytes the part of {@code writeSize} that is for the first chunks of empty shards
     */
    Optional<MergepoolException> findRefusal(ShardUsage shard, BacklogSize writeSize, long firstChunkBytes) {
        TenantUsage tenant = shard.getTenant();
        if (firstChunkBytes > maxChunkBytes) {
            return Optional.of(new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    ("The write needs %d bytes for the columns of its shards on one storage node, whose heap allows %d."
                                    + " Write fewer rows at a time, or use a table with a lower shard_count or fewer columns")
                            .formatted(firstChunkBytes, maxChunkBytes)));
        }
        boolean exceedsHeap = firstChunkBytes > Math.max(0, computeHeadroom(tenant.getSize(), Unit.BYTES))
                && firstChunkBytes > maxChunkBytes - sharedTotal.bytes();
        return findRefusal(shard, writeSize)
                .or(() -> exceedsHeap
                        ? Optional.of(createRefusal(
                                tenant, Unit.BYTES, ", and the write needs %d more".formatted(writeSize.bytes())))
                        : Optional.empty());
    }

    /** Returns the RETRY_LATER error for a write of {@code writeSize}, or nothing if the write is admitted. */
    Optional<MergepoolException> findRefusal(ShardUsage shard, BacklogSize writeSize) {
        TenantUsage tenant = shard.getTenant();
        List<Exposure> exposures = listExposures(shard);
        Optional<Unit> exceededUnit = findExceededUnit(tenant.getSize(), exposures, writeSize);
        if (exceededUnit.isEmpty()) {
            exceededUnit = findReservedUnit(tenant, exposures, writeSize);
            if (exceededUnit.isPresent()) {
                tenant.reserveRefusalNanos = OptionalLong.of(getNanoTime.getAsLong());
            }
        }
        tenant.refusedSize = exceededUnit.isPresent() ? writeSize : BacklogSize.ZERO;
        return exceededUnit.map(unit -> createRefusal(tenant, unit, describeExposure(exposures, unit)));
    }

    /**
     * Throws RETRY_LATER unless the tenant may add base files of {@code size}, with the reason BULK_COMMIT_NOT_READY if merges can
     * end the refusal. Their metadata never exceeds the share, because no merge need free it again.
     */
    void checkNewFiles(TenantUsage tenant, BacklogSize size, LongSupplier getReclaimableBytes) {
        double missingBytes = size.metadataBytes() - computeHeadroom(tenant.getSize(), Unit.METADATA);
        if (size.metadataBytes() > 0 && missingBytes > 0) {
            MergepoolException refusal = createRefusal(
                    tenant, Unit.METADATA, ", and the write needs %d more".formatted(size.metadataBytes()));
            throw missingBytes <= getReclaimableBytes.getAsLong() ? BulkCommit.createNotReadyError(refusal) : refusal;
        }
        if (size.fileCount() > 0
                && isRefused(
                        size.fileCount(), computeHeadroom(tenant.getSize(), Unit.FILES), isBacklogLow(Unit.FILES))) {
            throw BulkCommit.createNotReadyError(createRefusal(tenant, Unit.FILES, ""));
        }
    }

    private MergepoolException createRefusal(TenantUsage tenant, Unit unit, String detail) {
        long tenantAmount = tenant.getSize().getAmount(unit);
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

    private boolean isBacklogLow(Unit unit) {
        return sharedTotal.getAmount(unit) < OVERSIZED_WRITE_FRACTION * baseLimit.getAmount(unit);
    }

    private String describeExposure(List<Exposure> exposures, Unit unit) {
        return exposures.stream()
                .filter(_ -> NEGOTIATED_UNITS.contains(unit))
                .map(exposure -> exposure.totalSize().getAmount(unit))
                .max(Long::compare)
                .map(amount -> ", and %d of the %d that one member may inherit"
                        .formatted(amount, exposureLimit.getAmount(unit)))
                .orElse("");
    }

    private Optional<Unit> findExceededUnit(BacklogSize size, List<Exposure> exposures, BacklogSize writeSize) {
        for (Unit unit : UNITS) {
            double oversizedAmount = OVERSIZED_WRITE_FRACTION * baseLimit.getAmount(unit);
            boolean isBacklogLow = isBacklogLow(unit);
            long amount = writeSize.getAmount(unit);
            if (isRefused(amount, computeHeadroom(size, unit), isBacklogLow)
                    || (NEGOTIATED_UNITS.contains(unit)
                            && exposures.stream()
                                    .anyMatch(exposure -> isRefused(
                                            amount,
                                            computeHeadroom(exposure, unit),
                                            isBacklogLow && amount > oversizedAmount)))) {
                return Optional.of(unit);
            }
        }
        return Optional.empty();
    }

    private static boolean isRefused(long amount, double headroom, boolean mayExceedHeadroom) {
        return headroom <= 0 || (amount > headroom && !mayExceedHeadroom);
    }

    /**
     * Returns the unit in which {@code writeSize} would take the node into its takeover reserve, if the write must wait for a
     * merge of the tenant's backlog. It waits for one merge only, because under steady ingest the backlog is never empty, and
     * not for other tenants' merges, which may be paused.
     */
    private Optional<Unit> findReservedUnit(TenantUsage tenant, List<Exposure> exposures, BacklogSize writeSize) {
        BacklogSize size = tenant.loadedSize;
        if (!hasReserve
                || size.rowCount() == 0
                || computeFraction(size.rowCount(), size.bytes()) <= NEGLIGIBLE_BACKLOG_FRACTION
                || isRecent(tenant.mergeInstallNanos)) {
            return Optional.empty();
        }
        return NEGOTIATED_UNITS.stream()
                .filter(unit -> sharedTotal.getAmount(unit) + writeSize.getAmount(unit) > limit.getAmount(unit)
                        || exposures.stream()
                                .anyMatch(exposure -> exposure.totalSize().getAmount(unit) + writeSize.getAmount(unit)
                                        > exposureLimit.getAmount(unit)))
                .findFirst();
    }

    void recordMergeInstall(TenantUsage tenant) {
        tenant.mergeInstallNanos = OptionalLong.of(getNanoTime.getAsLong());
        tenant.reserveRefusalNanos = OptionalLong.empty();
    }

    /** Returns whether a write of {@code tenant} was recently refused that the tenant's next merge would admit. */
    boolean isWriteWaitingForMerge(TenantUsage tenant) {
        return isRecent(tenant.reserveRefusalNanos);
    }

    private boolean isRecent(OptionalLong eventNanos) {
        return eventNanos.isPresent()
                && getNanoTime.getAsLong() - eventNanos.getAsLong() < RECENT_EVENT_DURATION.toNanos();
    }

    MergepoolException createRefusal(TenantUsage tenant, String cause, String description) {
        tenant.countRefusal(cause);
        Duration retryAfter = Duration.ofMillis(random.nextLong(MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS));
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                "%s. Retry after %d ms".formatted(description, retryAfter.toMillis()),
                null,
                retryAfter);
    }

    public void fillStatus(NodeStatus.Builder status) {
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
            boolean isRefusingWrites = findExceededUnit(
                                    size,
                                    limitsExposure() ? successors.listExposures(tenant) : List.of(),
                                    tenant.refusedSize)
                            .isPresent()
                    || isWriteWaitingForMerge(tenant)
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
