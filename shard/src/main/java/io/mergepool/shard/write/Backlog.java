package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The node's un-compacted backlog by tenant, and admission at its bound; see docs/backpressure.md. */
public final class Backlog {
    private static final class Usage {
        long rowCount;
        long bytes;
        long fileCount;

        void add(long rowCountChange, long bytesChange, long fileCountChange) {
            rowCount += rowCountChange;
            bytes += bytesChange;
            fileCount += fileCountChange;
        }
    }

    private static final long MIN_RETRY_AFTER_MILLIS = 200;
    private static final long MAX_RETRY_AFTER_MILLIS = 400;
    /** How long after a refusal the tenant's unused share is kept free for its retry. */
    private static final Duration RESERVATION_DURATION = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final RandomGenerator random;
    private final BacklogBound bound;
    private final Usage total = new Usage();
    private final Map<String, Usage> usageByTenant = new HashMap<>();
    /** The time of the last refusal, for tenants that have had no write admitted since. */
    private final Map<String, Long> refusalNanosByTenant = new TreeMap<>();

    private long peakRowCount;
    private long inheritedRowCount;

    public Backlog(EventLoop loop, RandomGenerator random, BacklogBound bound) {
        this.loop = loop;
        this.random = random;
        this.bound = bound;
    }

    public void addUsage(String tenantName, long rowCountChange, long bytesChange, long fileCountChange) {
        total.add(rowCountChange, bytesChange, fileCountChange);
        peakRowCount = Math.max(peakRowCount, total.rowCount);
        Usage usage = usageByTenant.computeIfAbsent(tenantName, _ -> new Usage());
        usage.add(rowCountChange, bytesChange, fileCountChange);
        if (usage.rowCount == 0 && usage.bytes == 0 && usage.fileCount == 0) {
            usageByTenant.remove(tenantName);
        }
    }

    /** Counts the backlog of a claimed shard, which the shard itself adds to the usage. */
    public void recordInheritedRows(long rowCount) {
        inheritedRowCount += rowCount;
    }

    /** Returns the backlog as a fraction of its nearest limit. */
    public double getFraction() {
        return computeFraction(total);
    }

    public double getFileFraction() {
        return (double) total.fileCount / bound.maxFileCount();
    }

    /** Returns the fraction of the row or byte limit, whichever is higher, that the given amounts make up. */
    public double computeFraction(long rowCount, long bytes) {
        return Math.max((double) rowCount / bound.maxRowCount(), (double) bytes / bound.maxBytes());
    }

    private double computeFraction(@Nullable Usage usage) {
        return usage == null
                ? 0
                : Math.max(
                        computeFraction(usage.rowCount, usage.bytes), (double) usage.fileCount / bound.maxFileCount());
    }

    /** Returns the RETRY_LATER error for a write of {@code tenantName}, or nothing if the write is admitted. */
    Optional<MergepoolException> findRefusal(String tenantName) {
        double fraction = getFraction();
        if (fraction < 1 && (refusalNanosByTenant.isEmpty() || fraction + computeReservation(tenantName) < 1)) {
            refusalNanosByTenant.remove(tenantName);
            return Optional.empty();
        }
        refusalNanosByTenant.put(tenantName, loop.getNanoTime());
        Duration retryAfter = Duration.ofMillis(random.nextLong(MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS));
        String message = ("The storage node's un-compacted backlog %s: %d of %d rows, %d of %d bytes, %d of %d files."
                        + " Retry after %d ms")
                .formatted(
                        fraction < 1
                                ? "is near its bound, and the rest is reserved for tenants below their share"
                                : "is at its bound",
                        total.rowCount,
                        bound.maxRowCount(),
                        total.bytes,
                        bound.maxBytes(),
                        total.fileCount,
                        bound.maxFileCount(),
                        retryAfter.toMillis());
        return Optional.of(new MergepoolException(ErrorCode.RETRY_LATER, message, null, retryAfter));
    }

    /** Returns the fraction of the bound that {@code tenantName} must leave to refused tenants below their share. */
    private double computeReservation(String tenantName) {
        long nowNanos = loop.getNanoTime();
        refusalNanosByTenant.values().removeIf(nanos -> nowNanos - nanos >= RESERVATION_DURATION.toNanos());
        Set<String> activeTenants = new HashSet<>(usageByTenant.keySet());
        activeTenants.addAll(refusalNanosByTenant.keySet());
        activeTenants.add(tenantName);
        double share = 1.0 / activeTenants.size();
        if (computeFraction(usageByTenant.get(tenantName)) < share) {
            return 0;
        }
        return refusalNanosByTenant.keySet().stream()
                .mapToDouble(name -> Math.max(0, share - computeFraction(usageByTenant.get(name))))
                .sum();
    }

    public void fillStatus(NodeStatus.Builder status) {
        status.setBacklogRowCount(total.rowCount)
                .setBacklogBytes(total.bytes)
                .setBacklogFileCount(total.fileCount)
                .setPeakBacklogRowCount(peakRowCount)
                .setInheritedBacklogRowCount(inheritedRowCount)
                .setMaxBacklogRowCount(bound.maxRowCount())
                .setMaxBacklogBytes(bound.maxBytes())
                .setMaxBacklogFileCount(bound.maxFileCount());
    }
}
