package io.mergepool.bench.check;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The never-compacted reference copy of one table at a point in its history, replayed from the writers' logs.
 *
 * <p>A key's <i>state</i> is one int: the number of operations applied to it, and in the lowest bit whether it is live.
 * An operation is <i>in flight</i> for a query if it was not acknowledged before the query was sent, and was sent
 * before the first result arrived. Any number of threads may read between calls of {@link #replayUntil}.
 */
final class ReferenceTable {
    private final List<WriterLog> writerLogs;
    private final MemorySegment states;
    private final int[] appliedCounts;

    /** @param arena holds the states, because each checking task has a copy of four bytes a key */
    ReferenceTable(TenantHistory history, int keyCount, Arena arena) {
        writerLogs = history.getWriterLogs();
        states = arena.allocate(ValueLayout.JAVA_INT, keyCount);
        appliedCounts = new int[writerLogs.size()];
        int preloadedRowCount = history.getTenant().group().preloadedRows();
        for (int index = 0; index < preloadedRowCount; index++) {
            states.setAtIndex(ValueLayout.JAVA_INT, index, applyOperation(0, false));
        }
    }

    static int applyOperation(int state, boolean isDelete) {
        return (state | 1) + (isDelete ? 1 : 2);
    }

    static boolean isLive(int state) {
        return (state & 1) != 0;
    }

    static int getVersion(int state) {
        return (state >>> 1) - 1;
    }

    static String describeState(int state) {
        return state == 0 ? "never written" : (isLive(state) ? "live" : "deleted") + " at version " + getVersion(state);
    }

    /** Applies the operations acknowledged before {@code nanos}, which must not decrease between calls. */
    void replayUntil(long nanos) {
        for (int writer = 0; writer < appliedCounts.length; writer++) {
            WriterLog log = writerLogs.get(writer);
            int end = log.countOperationsAcknowledgedBefore(nanos);
            for (int offset = appliedCounts[writer]; offset < end; offset++) {
                int operation = log.getOperation(offset);
                int index = WriterLog.getKeyIndex(operation);
                states.setAtIndex(
                        ValueLayout.JAVA_INT,
                        index,
                        applyOperation(getAcknowledgedState(index), WriterLog.isDelete(operation)));
            }
            appliedCounts[writer] = end;
        }
    }

    int getAcknowledgedState(int index) {
        return states.getAtIndex(ValueLayout.JAVA_INT, index);
    }

    /** Returns the acknowledged state of a key, then its state after each operation in flight. */
    int[] listAllowedStates(int index, long firstResultNanos) {
        IntStream.Builder allowedStates = IntStream.builder().add(getAcknowledgedState(index));
        int[] state = {getAcknowledgedState(index)};
        visitOperationsInFlight(index % appliedCounts.length, firstResultNanos, operation -> {
            if (WriterLog.getKeyIndex(operation) == index) {
                state[0] = applyOperation(state[0], WriterLog.isDelete(operation));
                allowedStates.add(state[0]);
            }
        });
        return allowedStates.build().toArray();
    }

    /**
     * Returns the operations in flight on the keys that satisfy {@code isRelevant}, by index and then in order. An
     * entry has the index in its upper half, and its lowest bit is set for a delete.
     */
    long[] listOperationsInFlight(long firstResultNanos, IntPredicate isRelevant) {
        LongStream.Builder entries = LongStream.builder();
        int[] position = {0};
        for (int writer = 0; writer < appliedCounts.length; writer++) {
            visitOperationsInFlight(writer, firstResultNanos, operation -> {
                int index = WriterLog.getKeyIndex(operation);
                if (isRelevant.test(index)) {
                    entries.add(
                            (long) index << 32 | (long) position[0]++ << 1 | (WriterLog.isDelete(operation) ? 1 : 0));
                }
            });
        }
        long[] sortedEntries = entries.build().toArray();
        Arrays.sort(sortedEntries);
        return sortedEntries;
    }

    private void visitOperationsInFlight(int writer, long firstResultNanos, IntConsumer visitor) {
        WriterLog log = writerLogs.get(writer);
        int end = log.countOperationsSentUntil(firstResultNanos);
        for (int offset = appliedCounts[writer]; offset < end; offset++) {
            visitor.accept(log.getOperation(offset));
        }
    }
}
