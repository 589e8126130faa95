package io.mergepool.shard.wal;

import io.mergepool.format.key.Keys;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ordered entries that each have some keys, with a queue for each key, shard and table, like the lock table of a database. An
 * operation takes time in proportion to its own keys. For one thread.
 */
final class KeyQueues<T> {
    private enum Scope {
        /** The entries that have the key. */
        KEY,
        /** The entries that have single keys of the shard. */
        SHARD,
        /** The entries that count as all keys of the table. */
        WHOLE_TABLE,
        /** All entries of the table. */
        TABLE
    }

    private record QueueId(long tableId, Scope scope, long value) {}

    /** A key usually has a queue to itself, and the other queues are shared. */
    private static final int KEY_ENTRY_BYTES = 176;

    private static final int SHARED_ENTRY_BYTES = 64;

    /** By order. No queue is empty. */
    private final Map<QueueId, NavigableMap<Long, T>> queuesById = new HashMap<>();

    static long computeEntryBytes(List<TableKeys> tables) {
        long sizeBytes = 0;
        for (TableKeys keys : tables) {
            long[] hashes = keys.keyHashes();
            BitSet shardIndexes = keys.shardIndexes();
            sizeBytes += hashes == null || shardIndexes == null
                    ? 2 * SHARED_ENTRY_BYTES
                    : (long) KEY_ENTRY_BYTES * hashes.length + SHARED_ENTRY_BYTES * (1L + shardIndexes.cardinality());
        }
        return sizeBytes;
    }

    /** @param order differs from that of every other entry */
    void addEntry(long order, List<TableKeys> tables, T entry) {
        visitQueues(
                tables,
                id -> queuesById.computeIfAbsent(id, _ -> new TreeMap<>()).put(order, entry));
    }

    /** Takes the arguments of {@link #addEntry}. */
    void removeEntry(long order, List<TableKeys> tables) {
        visitQueues(
                tables,
                id -> queuesById.computeIfPresent(id, (_, queue) -> {
                    queue.remove(order);
                    return queue.isEmpty() ? null : queue;
                }));
    }

    private static void visitQueues(List<TableKeys> tables, Consumer<QueueId> visitor) {
        for (TableKeys keys : tables) {
            long[] hashes = keys.keyHashes();
            BitSet shardIndexes = keys.shardIndexes();
            visitor.accept(new QueueId(keys.tableId(), Scope.TABLE, 0));
            if (hashes == null || shardIndexes == null) {
                visitor.accept(new QueueId(keys.tableId(), Scope.WHOLE_TABLE, 0));
            } else {
                shardIndexes.stream().forEach(index -> visitor.accept(new QueueId(keys.tableId(), Scope.SHARD, index)));
                for (long hash : hashes) {
                    visitor.accept(createKeyQueueId(keys.tableId(), hash));
                }
            }
        }
    }

    /** A client can compute {@code keyHash}, but not the result's hash code. */
    private static QueueId createKeyQueueId(long tableId, long keyHash) {
        return new QueueId(tableId, Scope.KEY, Keys.computeHash(keyHash));
    }

    boolean hasTable(long tableId) {
        return !queuesById.isEmpty() && queuesById.containsKey(new QueueId(tableId, Scope.TABLE, 0));
    }

    /** Returns the last entry below {@code endOrder} that may have one of {@code keys}, or {@code candidate} if that is later. */
    Map.@Nullable Entry<Long, T> findLastEntry(TableKeys keys, long endOrder, Map.@Nullable Entry<Long, T> candidate) {
        long tableId = keys.tableId();
        long[] hashes = keys.keyHashes();
        BitSet shardIndexes = keys.shardIndexes();
        if (keys.isEmpty() || !hasTable(tableId)) {
            return candidate;
        }
        Map.Entry<Long, T> last = findLastEntry(new QueueId(tableId, Scope.WHOLE_TABLE, 0), endOrder, candidate);
        if (hashes != null) {
            for (long hash : hashes) {
                last = findLastEntry(createKeyQueueId(tableId, hash), endOrder, last);
            }
        } else if (shardIndexes != null) {
            for (int index : shardIndexes.stream().toArray()) {
                last = findLastEntry(new QueueId(tableId, Scope.SHARD, index), endOrder, last);
            }
        } else {
            last = findLastEntry(new QueueId(tableId, Scope.TABLE, 0), endOrder, last);
        }
        return last;
    }

    private Map.@Nullable Entry<Long, T> findLastEntry(
            QueueId id, long endOrder, Map.@Nullable Entry<Long, T> candidate) {
        NavigableMap<Long, T> queue = queuesById.get(id);
        Map.Entry<Long, T> entry = queue == null ? null : queue.lowerEntry(endOrder);
        return entry == null || (candidate != null && candidate.getKey() >= entry.getKey()) ? candidate : entry;
    }
}
