package io.mergepool.storage;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Bounds the memory that a node's open snapshots keep alive. It applies the change log to them, which frees its entries,
 * and charges their tenant for the rows that have since left the memtable. If the tenant holds too much, they are revoked.
 */
public final class SnapshotTracker {
    /**
     * Each snapshot has its own overlay of the rows that were hidden since it was taken. Beyond this fraction of the heap
     * capacity, a tenant's newest long queries are revoked, so that its oldest finish and its writes are not refused.
     */
    private static final double MAX_OVERLAY_FRACTION = 0.2;

    /** A snapshot with a smaller overlay may belong to a lookup or a range scan, and is kept. */
    private static final long MIN_REVOKED_OVERLAY_BYTES = 64 << 10;

    private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

    private record Entry(String tenantName, ShardTable table, ShardSnapshot snapshot) {}

    private record TableSnapshots(String tenantName, MemoryReservation memory, List<ShardSnapshot> snapshots) {}

    private final MemoryManager memory;
    private final Queue<Entry> newEntries = new ConcurrentLinkedQueue<>();
    private final Map<ShardTable, TableSnapshots> snapshotsByTable = new LinkedHashMap<>();
    private volatile boolean hasOpenSnapshots;

    public SnapshotTracker(MemoryManager memory) {
        this.memory = memory;
    }

    /** Follows {@code snapshot} until it is closed. Thread-safe. */
    public void trackSnapshot(String tenantName, ShardTable table, ShardSnapshot snapshot) {
        newEntries.add(new Entry(tenantName, table, snapshot));
    }

    /** Returns whether {@link #updateSnapshots} has work. Thread-safe. */
    public boolean hasSnapshots() {
        return hasOpenSnapshots || !newEntries.isEmpty();
    }

    /** Runs periodically, on one thread at a time. */
    public void updateSnapshots() {
        for (Entry entry = newEntries.poll(); entry != null; entry = newEntries.poll()) {
            String tenantName = entry.tenantName;
            if (!entry.snapshot.isClosed()) {
                snapshotsByTable
                        .computeIfAbsent(
                                entry.table,
                                _ -> new TableSnapshots(
                                        tenantName,
                                        memory.createReservation(tenantName, MemoryUse.SNAPSHOT),
                                        new ArrayList<>()))
                        .snapshots
                        .add(entry.snapshot);
            }
        }
        snapshotsByTable.replaceAll((_, tracked) -> renewCancelledReservation(tracked));
        Map<String, Long> overlayBytesByTenant = new HashMap<>();
        snapshotsByTable.forEach((table, tracked) ->
                overlayBytesByTenant.merge(tracked.tenantName, updateTable(table, tracked), Long::sum));
        double maxOverlayBytes = MAX_OVERLAY_FRACTION * (double) memory.getHeapCapacityBytes();
        for (TableSnapshots tracked : snapshotsByTable.values()) {
            long overlayBytes = overlayBytesByTenant.getOrDefault(tracked.tenantName, 0L);
            if (overlayBytes > maxOverlayBytes) {
                revokeNewestSnapshots(tracked, maxOverlayBytes / (double) overlayBytes);
            }
        }
        snapshotsByTable.values().removeIf(tracked -> tracked.snapshots.isEmpty());
        hasOpenSnapshots = !snapshotsByTable.isEmpty();
    }

    /** A cancelled reservation would also revoke each snapshot that was taken after its cancellation. */
    private TableSnapshots renewCancelledReservation(TableSnapshots tracked) {
        if (!tracked.memory.isCancelled()) {
            return tracked;
        }
        tracked.memory.close();
        return new TableSnapshots(
                tracked.tenantName,
                memory.createReservation(tracked.tenantName, MemoryUse.SNAPSHOT),
                tracked.snapshots);
    }

    /** Keeps the oldest snapshot, and the next ones up to {@code keptFraction} of the table's overlay bytes. */
    private static void revokeNewestSnapshots(TableSnapshots tracked, double keptFraction) {
        long[] overlayBytes = tracked.snapshots.stream()
                .mapToLong(ShardSnapshot::applyChangeLog)
                .toArray();
        double remainingBytes =
                keptFraction * (double) Arrays.stream(overlayBytes).sum();
        for (int index = 0; index < overlayBytes.length; index++) {
            remainingBytes -= (double) overlayBytes[index];
            if (index > 0 && remainingBytes < 0 && overlayBytes[index] >= MIN_REVOKED_OVERLAY_BYTES) {
                tracked.snapshots
                        .get(index)
                        .revokeSnapshot(new MergepoolException(
                                ErrorCode.RETRY_LATER,
                                "The snapshots of the long queries of tenant %s exceed their memory limit, and older queries have precedence"
                                        .formatted(tracked.tenantName),
                                null,
                                RETRY_AFTER));
            }
        }
    }

    /** Returns the size of the overlays. */
    private static long updateTable(ShardTable table, TableSnapshots tracked) {
        tracked.snapshots.removeIf(ShardSnapshot::isClosed);
        if (tracked.snapshots.isEmpty()) {
            tracked.memory.close();
            return 0;
        }
        List<ShardSnapshot> snapshots = List.copyOf(tracked.snapshots);
        long overlayBytes =
                snapshots.stream().mapToLong(ShardSnapshot::applyChangeLog).sum();
        tracked.memory.setCancellationHandler(error -> snapshots.forEach(snapshot -> snapshot.revokeSnapshot(error)));
        tracked.memory.setBytes(overlayBytes
                + table.getMemtable().measureRemovedBytes(Lists.transform(snapshots, snapshot -> snapshot.memoryRows)));
        return overlayBytes;
    }
}
