package io.mergepool.storage;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.storage.memtable.Memtable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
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
    private record Entry(String tenantName, ShardTable table, ShardSnapshot snapshot) {}

    private record TableSnapshots(MemoryReservation memory, List<ShardSnapshot> snapshots) {}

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
                                        memory.createReservation(tenantName, MemoryUse.SNAPSHOT), new ArrayList<>()))
                        .snapshots
                        .add(entry.snapshot);
            }
        }
        snapshotsByTable.forEach(SnapshotTracker::updateTable);
        snapshotsByTable.values().removeIf(tracked -> tracked.snapshots.isEmpty());
        hasOpenSnapshots = !snapshotsByTable.isEmpty();
    }

    private static void updateTable(ShardTable table, TableSnapshots tracked) {
        tracked.snapshots.removeIf(ShardSnapshot::isClosed);
        if (tracked.snapshots.isEmpty()) {
            tracked.memory.close();
            return;
        }
        List<ShardSnapshot> snapshots = List.copyOf(tracked.snapshots);
        long retainedBytes =
                snapshots.stream().mapToLong(ShardSnapshot::applyChangeLog).sum();
        Memtable current = table.getMemtable();
        IdentityHashMap<Object, Long> bytesByPart = new IdentityHashMap<>();
        snapshots.stream()
                .map(snapshot -> snapshot.memoryRows)
                .distinct()
                .filter(memtable -> !current.extendsVersion(memtable))
                .forEach(memtable -> memtable.visitParts(bytesByPart::put));
        if (!bytesByPart.isEmpty()) {
            current.visitParts((part, _) -> bytesByPart.remove(part));
        }
        tracked.memory.setCancellationHandler(error -> snapshots.forEach(snapshot -> snapshot.revokeSnapshot(error)));
        tracked.memory.setBytes(retainedBytes
                + bytesByPart.values().stream().mapToLong(Long::longValue).sum());
    }
}
