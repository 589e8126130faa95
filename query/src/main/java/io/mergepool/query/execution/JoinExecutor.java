package io.mergepool.query.execution;

import com.google.common.primitives.Longs;
import io.mergepool.format.ColumnType;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.join.HashJoin;
import io.mergepool.query.join.KeyFilter;
import io.mergepool.query.pipeline.MaterializedRows;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.scan.RuntimeFilter;
import io.mergepool.query.task.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;

/**
 * Reads a join's smaller input, and from its size chooses between sending it to every node and partitioning both
 * inputs. The keys that it found then filter the scans of the other input.
 */
final class JoinExecutor {
    /** A side of this size is sent to every node, whatever the estimate of the other. */
    private static final int ALWAYS_BROADCAST_ROW_COUNT = 20_000;

    /** A larger build side gets key filters only if something has removed rows from it. */
    private static final int ALWAYS_FILTERED_ROW_COUNT = 50_000;

    private final PlanExecutor executor;
    private final Exchanges exchanges;
    private final TaskGroup tasks;
    private final PlanNode.Join node;
    private final int leftColumnCount;
    private final boolean buildsLeft;
    private final List<Integer> buildKeyIndexes;
    private final List<Integer> probeKeyIndexes;

    /** The build side of all nodes. */
    private record BuildSize(long rowCount, long sizeBytes, Map<Integer, KeyFilter.KeyRange> rangesByKeyIndex) {}

    JoinExecutor(PlanExecutor executor, PlanNode.Join node) {
        this.executor = executor;
        this.exchanges = executor.exchanges;
        this.tasks = executor.tasks;
        this.node = node;
        leftColumnCount = node.left().getColumnTypes().size();
        buildsLeft = node.kind() != JoinKind.INNER
                && node.kind() != JoinKind.FULL
                && !node.keys().isEmpty()
                && 2 * node.leftRowCount() < node.rightRowCount();
        buildKeyIndexes = HashJoin.listKeyIndexes(node, buildsLeft);
        probeKeyIndexes = HashJoin.listKeyIndexes(node, !buildsLeft);
    }

    Relation executeJoin(List<RuntimeFilter> filters) {
        PlanNode buildNode = buildsLeft ? node.left() : node.right();
        List<RuntimeFilter> buildFilters = selectFilters(filters, buildsLeft);
        MaterializedRows rows = MaterializedRows.collectRows(
                executor.executeConsumedNode(buildNode, buildFilters).rows(), tasks);
        BuildSize size = measureBuildSide(rows);
        boolean isPartitioned = shouldPartition(size);
        if (exchanges.getNodeCount() > 1) {
            Pipeline localRows = rows.releaseToPipeline(Integer.MAX_VALUE);
            rows = MaterializedRows.collectRows(
                    isPartitioned
                            ? exchanges
                                    .partitionRows(localRows, buildKeyIndexes)
                                    .withWorkRowCount(size.rowCount)
                            : exchanges.broadcastRows(localRows, size.rowCount),
                    tasks);
        }

        MemoryReservation memory = tasks.getMemory().createChild();
        Map<Integer, KeyFilter> keyFilters = new TreeMap<>();
        boolean dropsUnmatchedProbeRows = buildsLeft || node.kind() == JoinKind.INNER || node.kind() == JoinKind.SEMI;
        if (dropsUnmatchedProbeRows
                && (size.rowCount <= ALWAYS_FILTERED_ROW_COUNT || !buildFilters.isEmpty() || removesRows(buildNode))) {
            size.rangesByKeyIndex.forEach((keyIndex, range) ->
                    keyFilters.put(keyIndex, new KeyFilter(range, size.rowCount, ~exchanges.getSeed(), memory)));
        }
        HashJoin join = new HashJoin(
                node,
                buildsLeft,
                RowStore.concatenateRows(rows, memory, tasks),
                size.rangesByKeyIndex.get(0),
                keyFilters,
                memory,
                tasks);
        List<RuntimeFilter> probeFilters = new ArrayList<>(selectFilters(filters, !buildsLeft));
        keyFilters.forEach((keyIndex, filter) -> {
            if (isPartitioned) {
                Pipeline words = filter.exportWords();
                exchanges
                        .broadcastRows(words, words.workRowCount() * exchanges.getNodeCount())
                        .drainRows(tasks, _ -> filter::addWords);
            }
            probeFilters.add(new RuntimeFilter(probeKeyIndexes.get(keyIndex), _ -> filter, false, false));
        });

        Relation probe = executor.executeConsumedNode(buildsLeft ? node.right() : node.left(), probeFilters);
        Pipeline result = join.probeTable(
                        isPartitioned ? exchanges.partitionRows(probe.rows(), probeKeyIndexes) : probe.rows())
                .addCloseAction(memory::close);
        return isPartitioned
                ? new Relation(
                        result,
                        false,
                        node.kind() == JoinKind.FULL ? List.of() : HashJoin.listKeyIndexes(node, true),
                        Long.MAX_VALUE)
                : probe.withRows(result).withMaxRowCount(Long.MAX_VALUE);
    }

    private BuildSize measureBuildSide(MaterializedRows rows) {
        List<Long> values =
                new ArrayList<>(List.of(rows.countRows(), rows.memory().getUsedBytes()));
        List<LongBinaryOperator> combiners = new ArrayList<>(List.of(Long::sum, Long::sum));
        List<Integer> integerKeys = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < buildKeyIndexes.size(); keyIndex++) {
            ColumnType type = rows.types().get(buildKeyIndexes.get(keyIndex));
            if (!type.isBytes()
                    && type.kind() != TypeKind.DOUBLE
                    && !node.keys().get(keyIndex).matchesNulls()) {
                KeyFilter.KeyRange range =
                        KeyFilter.KeyRange.measureColumn(rows.batches(), buildKeyIndexes.get(keyIndex));
                integerKeys.add(keyIndex);
                values.addAll(List.of(range.min(), range.max()));
                combiners.addAll(List.of(Long::min, Long::max));
            }
        }
        long[] totals = exchanges.combineValues(Longs.toArray(values), combiners);
        Map<Integer, KeyFilter.KeyRange> ranges = new TreeMap<>();
        for (int index = 0; index < integerKeys.size(); index++) {
            ranges.put(integerKeys.get(index), new KeyFilter.KeyRange(totals[2 * index + 2], totals[2 * index + 3]));
        }
        return new BuildSize(totals[0], totals[1], ranges);
    }

    private boolean shouldPartition(BuildSize size) {
        if (exchanges.getNodeCount() == 1) {
            return false;
        }
        // To be returned without a match, a build row must meet all its candidates on one node.
        if (buildsLeft || node.kind() == JoinKind.FULL) {
            return true;
        }
        boolean isBroadcastSlower = size.rowCount > ALWAYS_BROADCAST_ROW_COUNT
                && 2.0 * (double) size.rowCount * (exchanges.getNodeCount() - 1) > node.leftRowCount();
        return !node.keys().isEmpty()
                && (isBroadcastSlower || size.sizeBytes > executor.fragment.message.getMemoryLimitBytes() / 8);
    }

    private static boolean removesRows(PlanNode input) {
        return input instanceof PlanNode.Project project
                ? removesRows(project.input())
                : !(input instanceof PlanNode.Scan scan && scan.filter().equals(Expression.TRUE));
    }

    /** Returns the filters of the join's columns that one input may apply, also by way of an equal key. */
    private List<RuntimeFilter> selectFilters(List<RuntimeFilter> filters, boolean isLeft) {
        return RuntimeFilter.mapColumns(filters, column -> {
            boolean isLeftColumn = column < leftColumnCount;
            if (node.kind() == JoinKind.FULL || (!isLeftColumn && node.kind() != JoinKind.INNER)) {
                return -1;
            }
            int inputColumn = isLeftColumn ? column : column - leftColumnCount;
            if (isLeftColumn == isLeft) {
                return inputColumn;
            }
            int keyIndex = HashJoin.listKeyIndexes(node, isLeftColumn).indexOf(inputColumn);
            return keyIndex < 0 ? -1 : HashJoin.listKeyIndexes(node, isLeft).get(keyIndex);
        });
    }
}
