package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.KeyAccess;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.TableHistory;
import io.mergepool.protocol.WindowHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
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
        /** Of the accesses and the summaries of their blocks. */
        long sizeBytes;

        long computeMessageBytes() {
            return blocks.stream()
                    .flatMap(block -> block.getAccesses().stream())
                    .mapToLong(access -> access.keys().computeMessageBytes())
                    .sum();
        }

        /** Keeps the latest accesses that fit in {@code maxBytes}, and evicts the others from the result. */
        TableHistory toMessage(long tableId, long maxBytes) {
            List<KeyAccess> latestAccesses = new ArrayList<>();
            long evictedEndSlot = lastEvictedSlot + 1;
            long freeBytes = maxBytes;
            for (AccessBlock.Access access : Iterables.concat(Iterables.transform(
                    blocks.reversed(), block -> block.getAccesses().reversed()))) {
                freeBytes -= access.keys().computeMessageBytes();
                if (freeBytes < 0) {
                    evictedEndSlot =
                            SafetyRule.ACCESS_OMITTED_FROM_HISTORY_CONFLICTS.isEnforced() ? access.slot() + 1 : 0;
                    break;
                }
                latestAccesses.add(access.keys().toMessage(access.slot()));
            }
            return TableHistory.newBuilder()
                    .setTableId(tableId)
                    .setEvictedEndSlot(evictedEndSlot)
                    .addAllAccesses(latestAccesses.reversed())
                    .build();
        }
    }

    private static final int TABLE_OVERHEAD_BYTES = 160;

    private final long maxBytes;
    private final Map<Long, TableAccesses> tablesById = new HashMap<>();
    /** Has each table once for each of its accesses. The order is that of the log, until eviction passes over a table. */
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
        appendAccess(new AccessBlock.Access(slot, keys, chainId));
        while (getSizeBytes() > maxBytes && !evictionQueue.isEmpty()) {
            evictOldestAccess();
        }
        if (getSizeBytes() - accessBytes > maxBytes * 3 / 4) {
            evictEmptyTables();
        }
    }

    private void appendAccess(AccessBlock.Access access) {
        TableAccesses table = tablesById.computeIfAbsent(access.keys().tableId(), _ -> new TableAccesses());
        if (table.blocks.isEmpty() || table.blocks.getLast().isFull()) {
            table.blocks.add(new AccessBlock());
        }
        table.blocks.getLast().addAccess(access);
        evictionQueue.add(table);
        addBytes(table, access.keys().computeSizeBytes());
    }

    /** The tables share {@code maxAccessBytes} equally, so that a heavy feed evicts only its own accesses from the result. */
    WindowHistory toMessage(long maxAccessBytes) {
        WindowHistory.Builder history = WindowHistory.newBuilder().setEvictedEndSlot(lastSlotOfEvictedTables + 1);
        List<Map.Entry<Long, Long>> sizesByTableId = tablesById.entrySet().stream()
                .map(table -> Map.entry(table.getKey(), table.getValue().computeMessageBytes()))
                .sorted(Map.Entry.comparingByValue())
                .toList();
        long freeBytes = maxAccessBytes;
        for (Map.Entry<Long, Long> size : sizesByTableId) {
            long shareBytes = Math.min(size.getValue(), freeBytes / (sizesByTableId.size() - history.getTablesCount()));
            history.addTables(requireNonNull(tablesById.get(size.getKey())).toMessage(size.getKey(), shareBytes));
            freeBytes -= shareBytes;
        }
        return history.build();
    }

    /**
     * Fills an empty window. It evicts nothing until a slot is logged, so two terms that start from one history refuse the same records.
     *
     * @param endSlot the slots from this one on were fenced
     */
    void restoreHistory(WindowHistory history, long endSlot) {
        lastSlotOfEvictedTables = Math.min(history.getEvictedEndSlot(), endSlot) - 1;
        List<AccessBlock.Access> accesses = new ArrayList<>();
        for (TableHistory table : history.getTablesList()) {
            tablesById.computeIfAbsent(table.getTableId(), _ -> new TableAccesses()).lastEvictedSlot =
                    Math.min(table.getEvictedEndSlot(), endSlot) - 1;
            table.getAccessesList().stream()
                    .filter(access -> access.getSlot() < endSlot)
                    .forEach(access -> accesses.add(new AccessBlock.Access(
                            access.getSlot(), TableKeys.fromMessage(table.getTableId(), access), 0)));
        }
        accesses.sort(Comparator.comparingLong(AccessBlock.Access::slot));
        accesses.forEach(this::appendAccess);
    }

    private void addBytes(TableAccesses table, long changeBytes) {
        table.sizeBytes += changeBytes;
        accessBytes += changeBytes;
    }

    /** The tables have equal parts of half the memory, from which no other table's accesses evict them. */
    private void evictOldestAccess() {
        long protectedBytes = (maxBytes / tablesById.size() - TABLE_OVERHEAD_BYTES) / 2;
        // The window exceeds maxBytes, so some table exceeds its part.
        while (evictionQueue.getFirst().sizeBytes <= protectedBytes
                && SafetyRule.FEED_EVICTS_NO_ACCESS_OF_QUIET_TABLE.isEnforced()) {
            evictionQueue.addLast(evictionQueue.removeFirst());
        }
        TableAccesses table = evictionQueue.removeFirst();
        AccessBlock.Access access = table.blocks.getFirst().removeFirstAccess();
        table.lastEvictedSlot = access.slot();
        addBytes(table, -access.keys().computeSizeBytes());
        if (table.blocks.getFirst().isEmpty()) {
            addBytes(table, -table.blocks.removeFirst().getSummaryBytes());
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
                addBytes(table, block.getSummaryBytes() - previousBytes);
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
