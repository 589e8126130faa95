package io.mergepool.query.join;

import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.task.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A join on one node: the rows of one input in a table, through which those of the other stream. */
public final class HashJoin {
    /** Which rows of a side the join returns by themselves. */
    enum Output {
        NONE,
        MATCHED,
        UNMATCHED,
        MARKED
    }

    final JoinTable table;
    final List<Integer> probeKeyIndexes;

    /** Refers to the probe columns followed by the build columns. */
    final Expression condition;

    final boolean returnsPairs;
    final Output probeOutput;
    final Output buildOutput;

    /** By build row, unless buildOutput is NONE. Workers only set flags, and the last one to finish reads them. */
    final boolean[] isBuildRowMatched;

    private final PlanNode.Join node;
    private final boolean buildsLeft;
    private int activeWorkerCount;
    private boolean hasLastWorker;

    /**
     * Builds the table from {@code buildRows}, and adds their keys to the filters. Blocks until that is done.
     *
     * @param firstKeyRange covers the first key of the build rows, if that is an integer
     */
    public HashJoin(
            PlanNode.Join node,
            boolean buildsLeft,
            RowStore buildRows,
            KeyFilter.@Nullable KeyRange firstKeyRange,
            Map<Integer, KeyFilter> filtersByKeyIndex,
            MemoryReservation memory,
            TaskGroup tasks) {
        this.node = node;
        this.buildsLeft = buildsLeft;
        List<Integer> buildKeyIndexes = listKeyIndexes(node, buildsLeft);
        probeKeyIndexes = listKeyIndexes(node, !buildsLeft);
        JoinTable newTable = new JoinTable(
                buildRows,
                buildKeyIndexes,
                node.keys().stream().map(JoinKey::matchesNulls).toList(),
                firstKeyRange,
                memory,
                tasks);
        tasks.runRanges(buildRows.rowCount(), Integer.MAX_VALUE, worker -> {
            TaskGroup.RangeProcessor inserter = newTable.createInserter(worker);
            return (start, end) -> {
                inserter.processRange(start, end);
                filtersByKeyIndex.forEach((keyIndex, filter) -> filter.addKeys(
                        (LongVector) buildRows.columns().get(buildKeyIndexes.get(keyIndex)), start, end));
            };
        });
        table = newTable;
        Output leftOutput = switch (node.kind()) {
            case INNER -> Output.NONE;
            case LEFT, FULL, ANTI -> Output.UNMATCHED;
            case SEMI -> Output.MATCHED;
            case MARK -> Output.MARKED;
        };
        Output rightOutput = node.kind() == JoinKind.FULL ? Output.UNMATCHED : Output.NONE;
        returnsPairs = node.kind() == JoinKind.INNER || node.kind() == JoinKind.LEFT || node.kind() == JoinKind.FULL;
        probeOutput = buildsLeft ? rightOutput : leftOutput;
        buildOutput = buildsLeft ? leftOutput : rightOutput;
        int flagCount = buildOutput == Output.NONE ? 0 : buildRows.rowCount();
        memory.reserveBytes(flagCount);
        isBuildRowMatched = new boolean[flagCount];
        int leftCount = buildRows.types().size();
        int rightCount = buildsLeft ? node.right().getColumnTypes().size() : 0;
        condition = buildsLeft
                ? Expressions.replaceColumns(
                        node.condition(),
                        column -> new Expression.ColumnReference(
                                (column.index() + rightCount) % (leftCount + rightCount), column.type()))
                : node.condition();
    }

    public static List<Integer> listKeyIndexes(PlanNode.Join node, boolean isLeft) {
        return node.keys().stream()
                .map(key -> isLeft ? key.leftIndex() : key.rightIndex())
                .toList();
    }

    /** Returns the join's result for the rows of the other input. */
    public Pipeline probeTable(Pipeline probe) {
        List<ColumnType> buildTypes = table.rows.types();
        List<ColumnType> pairTypes =
                Stream.concat(probe.types().stream(), buildTypes.stream()).toList();
        List<ColumnType> outputTypes =
                new ArrayList<>(returnsPairs ? pairTypes : buildsLeft ? buildTypes : probe.types());
        if (node.kind() == JoinKind.MARK) {
            outputTypes.add(ColumnType.BOOLEAN);
        }
        long pairCount =
                LongMath.saturatedMultiply(probe.workRowCount(), table.hasChains() ? table.rows.rowCount() : 1);
        Pipeline result = new Pipeline(
                outputTypes,
                probe.maxWorkerCount(),
                LongMath.saturatedAdd(pairCount, isBuildRowMatched.length),
                worker -> {
                    // A worker that finds the source's slots taken ends at once, so their holders must be counted by
                    // then.
                    addWorker();
                    return new ProbeOperator(this, probe.createOperator(worker), worker, pairTypes, outputTypes);
                },
                probe.closeAction());
        return buildsLeft && returnsPairs
                ? result.selectColumns(IntStream.range(0, pairTypes.size())
                        .map(index -> (index + probe.types().size()) % pairTypes.size())
                        .boxed()
                        .toList())
                : result;
    }

    private synchronized void addWorker() {
        activeWorkerCount++;
    }

    /** Returns true for exactly one worker, once every probe row has been matched. */
    synchronized boolean finishWorker() {
        boolean isLast = --activeWorkerCount == 0 && !hasLastWorker;
        hasLastWorker |= isLast;
        return isLast;
    }
}
