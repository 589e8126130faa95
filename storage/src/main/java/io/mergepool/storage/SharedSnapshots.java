package io.mergepool.storage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Optional;

/**
 * The open snapshots of one shard that statements keep for their later queries. Unlike a held state, one of them retains none of the
 * states after it. Thread-safe.
 */
public final class SharedSnapshots {
    private final ListMultimap<Long, ShardSnapshot> snapshotsByPosition = ArrayListMultimap.create(0, 1);

    public synchronized void addSnapshot(long position, ShardSnapshot snapshot) {
        snapshotsByPosition.put(position, snapshot);
    }

    /** Call it before closing {@code snapshot}. */
    public synchronized void removeSnapshot(long position, ShardSnapshot snapshot) {
        snapshotsByPosition.remove(position, snapshot);
    }

    public synchronized boolean hasPosition(long position) {
        return snapshotsByPosition.containsKey(position);
    }

    /** The caller closes the result. */
    synchronized Optional<ShardSnapshot> duplicateSnapshot(long position) {
        return hasPosition(position)
                ? Optional.of(snapshotsByPosition.get(position).getFirst().duplicate())
                : Optional.empty();
    }
}
