package io.mergepool.query.window;

import io.mergepool.format.ColumnType;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.aggregation.Accumulator;
import io.mergepool.query.aggregation.ArgumentSelector;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.sort.SortedRows;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.ArrayList;
import java.util.List;

/** The state of an aggregate for each sorted row, and for aligned ranges of 8, 64 and more rows. Read-only once built. */
final class SegmentTree {
    private static final int FANOUT_BITS = 3;
    private static final int FANOUT_MASK = (1 << FANOUT_BITS) - 1;

    private final AggregateCall call;
    private final ColumnType argumentType;
    private final List<Accumulator> levels = new ArrayList<>();

    /** Blocks until the tree is built. */
    SegmentTree(SortedRows sorted, AggregateCall call, TaskGroup tasks) {
        this.call = call;
        this.argumentType = Accumulator.getArgumentType(call, sorted.rows().types());
        Accumulator leaves = addLevel(sorted.order().length, sorted.memory());
        tasks.runRanges(sorted.order().length, 1, worker -> {
            Batch batch = worker.createBatch(sorted.rows().types());
            ScanBuffers buffers = worker.createBuffers();
            ArgumentSelector arguments = new ArgumentSelector(worker.getReservation());
            return (start, end) -> {
                int[] groups = buffers.getCodes(end - start);
                for (int index = 0; index < end - start; index++) {
                    groups[index] = start + index;
                }
                arguments.addRows(
                        leaves,
                        sorted.selectRange(start, end, batch, buffers),
                        call.argumentIndex(),
                        call.filterIndex(),
                        groups,
                        false);
            };
        });
        for (int size = sorted.order().length >> FANOUT_BITS; size > 0; size >>= FANOUT_BITS) {
            Accumulator children = levels.getLast();
            Accumulator parents = addLevel(size, sorted.memory());
            tasks.runRanges(size << FANOUT_BITS, 1, _ -> (start, end) -> {
                for (int child = start; child < end; child++) {
                    parents.mergeGroup(children, child, child >> FANOUT_BITS);
                }
            });
        }
    }

    private Accumulator addLevel(int size, MemoryReservation memory) {
        levels.add(createAccumulator(size, memory));
        return levels.getLast();
    }

    Accumulator createAccumulator(int groupCount, MemoryReservation memory) {
        Accumulator accumulator = Accumulator.create(call, argumentType, memory::reserveBytes);
        accumulator.growGroups(groupCount);
        return accumulator;
    }

    /** Merges the rows at the positions [start, end) into a group of {@code target}. */
    void mergeRange(int start, int end, Accumulator target, int group) {
        for (int level = 0, low = start, high = end; low < high; level++, low >>= FANOUT_BITS, high >>= FANOUT_BITS) {
            Accumulator nodes = levels.get(level);
            while (low < high && (low & FANOUT_MASK) != 0) {
                target.mergeGroup(nodes, low++, group);
            }
            while (low < high && (high & FANOUT_MASK) != 0) {
                target.mergeGroup(nodes, --high, group);
            }
        }
    }
}
