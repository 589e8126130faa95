package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ReadSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The keys of one kind of access by a term's latest records, in bounded memory. An evicted access counts as one of its whole
 * table, and an evicted table as an access of all tables. Leader loop only.
 */
final class AccessWindow {
    private static final class TableAccesses {
        /** No block is empty. */
        final Deque<AccessBlock> blocks = new ArrayDeque<>(1);

        long lastEvictedSlot = -1;
    }

    private static final int TABLE_OVERHEAD_BYTES = 160;

    private final long maxBytes;
    private final Map<Long, TableAccesses> tablesById = new HashMap<>();
    /** The table of each access, in log order. */
    private final Deque<TableAccesses> evictionQueue = new ArrayDeque<>();

    private long accessBytes;
    private long lastSlotOfEvictedTables = -1;

    AccessWindow(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * @param slot at least that of every earlier call
     * @param chainId 0 if the record belongs to no chain
     */
    void addAccess(long slot, TableKeys keys, long chainId) {
        if (keys.isEmpty()) {
            return;
        }
        TableAccesses table = tablesById.computeIfAbsent(keys.tableId(), _ -> new TableAccesses());
        if (table.blocks.isEmpty() || table.blocks.getLast().isFull()) {
            table.blocks.add(new AccessBlock());
        }
        table.blocks.getLast().addAccess(new AccessBlock.Access(slot, keys, chainId));
        evictionQueue.add(table);
        accessBytes += keys.computeSizeBytes();
        while (getSizeBytes() > maxBytes && !evictionQueue.isEmpty()) {
            evictOldestAccess();
        }
        if (getSizeBytes() - accessBytes > maxBytes * 3 / 4) {
            evictEmptyTables();
        }
    }

    private void evictOldestAccess() {
        TableAccesses table = evictionQueue.removeFirst();
        AccessBlock.Access access = table.blocks.getFirst().removeFirstAccess();
        table.lastEvictedSlot = access.slot();
        accessBytes -= access.keys().computeSizeBytes();
        if (table.blocks.getFirst().isEmpty()) {
            accessBytes -= table.blocks.removeFirst().getSummaryBytes();
        }
    }

    private void evictEmptyTables() {
        for (TableAccesses table : tablesById.values()) {
            if (table.blocks.isEmpty()) {
                lastSlotOfEvictedTables = Math.max(lastSlotOfEvictedTables, table.lastEvictedSlot);
            }
        }
        tablesById.values().removeIf(table -> table.blocks.isEmpty());
    }

    /**
     * Returns whether a slot from the position of {@code readSet} on may have accessed one of the keys, outside its chain. A true result stays true.
     *
     * @param firstUncheckedSlot at least that position. The caller knows that the slots between them have no such access
     */
    boolean hasAccess(KeyMatcher matcher, ReadSet readSet, long firstUncheckedSlot) {
        TableAccesses table = tablesById.get(matcher.keys.tableId());
        long lastEvictedSlot = Math.max(lastSlotOfEvictedTables, table == null ? -1 : table.lastEvictedSlot);
        if (lastEvictedSlot >= readSet.getPosition() && SafetyRule.EVICTED_ACCESS_CONFLICTS.isEnforced()) {
            return true;
        }
        return searchBlocks(
                matcher,
                firstUncheckedSlot,
                access -> access.chainId() == 0 || access.chainId() != readSet.getChainId());
    }

    /** Returns whether an access from {@code firstSlot} on has one of the key hashes of {@code matcher}. */
    boolean hasKeyAccess(KeyMatcher matcher, long firstSlot) {
        return matcher.keys.keyHashes() != null
                && searchBlocks(matcher, firstSlot, access -> access.keys().keyHashes() != null);
    }

    private boolean searchBlocks(KeyMatcher matcher, long firstSlot, Predicate<AccessBlock.Access> filter) {
        TableAccesses table = tablesById.get(matcher.keys.tableId());
        if (table != null) {
            for (AccessBlock block : table.blocks.reversed()) {
                if (block.getLastSlot() < firstSlot) {
                    break;
                }
                long previousBytes = block.getSummaryBytes();
                boolean hasAccess = block.hasAccess(matcher, firstSlot, filter);
                accessBytes += block.getSummaryBytes() - previousBytes;
                if (hasAccess) {
                    return true;
                }
            }
        }
        return false;
    }

    long getSizeBytes() {
        return accessBytes + (long) TABLE_OVERHEAD_BYTES * tablesById.size();
    }
}
