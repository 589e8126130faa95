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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * Reads a join's smaller input, and from its size and distribution chooses which rows move between the nodes. The keys
 * that it found then filter the scans of the other input.
 */
final class JoinExecutor {
    /** A side of this size is sent to every node, whatever the estimate of the other. */
    private static final int ALWAYS_BROADCAST_ROW_COUNT = 20_000;

    private static final int MAX_EARLY_BYTES = 512 << 10;

    /** A larger build side gets key filters only if something has removed rows from it. */
    private static final int ALWAYS_FILTERED_ROW_COUNT = 50_000;

    /** A key filter with more words stays on its node, if the probe side can use it there. */
    private static final int ALWAYS_EXCHANGED_WORD_COUNT = 4096;

    private final PlanExecutor executor;
    private final Exchanges exchanges;
    private final TaskGroup tasks;
    private final PlanNode.Join node;
    private final int leftColumnCount;
    private final boolean buildsLeft;
    private final PlanNode probeNode;
    private final List<Integer> buildKeyIndexes;
    private final List<Integer> probeKeyIndexes;

    /** The build side of all nodes. */
    private record BuildSize(
            long rowCount, long sizeBytes, boolean isSentEarly, Map<Integer, KeyFilter.KeyRange> rangesByKeyIndex) {}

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
        probeNode = buildsLeft ? node.right() : node.left();
        buildKeyIndexes = HashJoin.listKeyIndexes(node, buildsLeft);
        probeKeyIndexes = HashJoin.listKeyIndexes(node, !buildsLeft);
    }

    /** See {@link PlanExecutor#predictDistribution}. */
    static Distribution predictDistribution(PlanNode.Join node, PlanExecutor executor) {
        JoinExecutor join = new JoinExecutor(executor, node);
        Distribution probe = executor.predictDistribution(join.probeNode);
        return join.computeResultDistribution(probe, probe.mapColumns(join.probeKeyIndexes::indexOf));
    }

    Relation executeJoin(List<RuntimeFilter> filters) {
        PlanNode buildNode = buildsLeft ? node.left() : node.right();
        List<RuntimeFilter> buildFilters = selectFilters(filters, buildsLeft);
        Relation build = executor.executeConsumedNode(buildNode, buildFilters);
        MaterializedRows rows = MaterializedRows.collectRows(build.rows(), tasks);
        Distribution buildDistribution = build.distribution();
        // A side that is probably small travels together with its size, which saves a hop.
        boolean isSentEarly = exchanges.canSendToAll() && canBroadcast();
        boolean isSmall = rows.countRows() <= 2L * ALWAYS_BROADCAST_ROW_COUNT / exchanges.getNodeCount()
                && rows.memory().getUsedBytes() <= MAX_EARLY_BYTES;
        Pipeline earlyRows = isSentEarly
                ? exchanges.broadcastRows(
                        Pipeline.fromBatches(rows.types(), isSmall ? List.copyOf(rows.batches()) : List.of(), 1), 0)
                : Pipeline.createEmpty(rows.types());
        BuildSize size = measureBuildSide(rows, isSentEarly && isSmall);
        Distribution target = Distribution.UNKNOWN;
        Distribution predicted = Distribution.UNKNOWN;
        if (exchanges.getNodeCount() > 1) {
            predicted = executor.predictDistribution(probeNode).mapColumns(probeKeyIndexes::indexOf);
            target = selectDistribution(size, buildDistribution.mapColumns(buildKeyIndexes::indexOf), predicted);
            if (size.isSentEarly && !target.isKnown()) {
                rows.releaseRows();
                rows = MaterializedRows.collectRows(earlyRows.withWorkRowCount(size.rowCount), tasks);
            } else {
                earlyRows.closeAction().run();
                rows = moveBuildSide(build, rows, size, target.mapColumns(buildKeyIndexes::get));
            }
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
        for (Map.Entry<Integer, KeyFilter> entry : keyFilters.entrySet()) {
            KeyFilter filter = entry.getValue();
            Distribution keyDistribution = Distribution.create(List.of(entry.getKey()), target.shardOwners());
            boolean isLocal = target.satisfies(keyDistribution)
                    && predicted.satisfies(keyDistribution)
                    && Math.min(size.rowCount, filter.getWordCount()) > ALWAYS_EXCHANGED_WORD_COUNT;
            if (target.isKnown() && !isLocal) {
                exchanges
                        .broadcastRows(filter.exportWords(), (long) filter.getWordCount() * exchanges.getNodeCount())
                        .drainRows(tasks, _ -> filter::addWords);
            }
            probeFilters.add(new RuntimeFilter(
                    probeKeyIndexes.get(entry.getKey()),
                    _ -> filter,
                    false,
                    false,
                    isLocal ? target.shardOwners() : List.of()));
        }
        Relation probe = executor.executeConsumedNode(probeNode, probeFilters);
        if (target.isKnown()) {
            probe = probe.distributeRows(target.mapColumns(probeKeyIndexes::get), exchanges);
        }
        return new Relation(
                join.probeTable(probe.rows()).addCloseAction(memory::close),
                probe.isOnCoordinator() && !target.isKnown(),
                computeResultDistribution(probe.distribution(), target),
                Long.MAX_VALUE);
    }

    /** @param target the result of {@link #selectDistribution} */
    private Distribution computeResultDistribution(Distribution probe, Distribution target) {
        return switch (node.kind()) {
            case FULL -> Distribution.UNKNOWN;
            case INNER ->
                probe.addEqualColumns(column -> probeKeyIndexes.contains(column)
                        ? leftColumnCount + buildKeyIndexes.get(probeKeyIndexes.indexOf(column))
                        : -1);
            case LEFT, SEMI, ANTI, MARK -> buildsLeft ? target.mapColumns(buildKeyIndexes::get) : probe;
        };
    }

    private MaterializedRows moveBuildSide(Relation build, MaterializedRows rows, BuildSize size, Distribution target) {
        if (target.isKnown() && build.distribution().satisfies(target)) {
            return rows;
        }
        Pipeline localRows = rows.releaseToPipeline(Integer.MAX_VALUE);
        return MaterializedRows.collectRows(
                target.isKnown()
                        ? build.withRows(localRows)
                                .distributeRows(target, exchanges)
                                .rows()
                                .withWorkRowCount(size.rowCount)
                        : exchanges.broadcastRows(localRows, size.rowCount),
                tasks);
    }

    private BuildSize measureBuildSide(MaterializedRows rows, boolean isSentEarly) {
        List<Long> values =
                new ArrayList<>(List.of(rows.countRows(), rows.memory().getUsedBytes(), isSentEarly ? 1L : 0L));
        List<LongBinaryOperator> combiners = new ArrayList<>(List.of(Long::sum, Long::sum, Long::min));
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
            ranges.put(integerKeys.get(index), new KeyFilter.KeyRange(totals[2 * index + 3], totals[2 * index + 4]));
        }
        return new BuildSize(totals[0], totals[1], totals[2] == 1, ranges);
    }

    /**
     * Returns the one distribution that both inputs get, or UNKNOWN if the build side goes to every node. The columns of
     * the arguments and of the result are indexes of the join's keys.
     */
    private Distribution selectDistribution(BuildSize size, Distribution build, Distribution probe) {

        boolean exceedsMemoryShare = size.sizeBytes > executor.fragment.message.getMemoryLimitBytes() / 8;
        if (canBroadcast()
                && (node.keys().isEmpty() || (size.rowCount <= ALWAYS_BROADCAST_ROW_COUNT && !exceedsMemoryShare))) {
            return Distribution.UNKNOWN;
        }
        if (probe.isKnown()) {
            return Distribution.create(
                    probe.columnLists().stream()
                            .filter(build.columnLists()::contains)
                            .findFirst()
                            .orElse(probe.columnLists().getFirst()),
                    probe.shardOwners());
        }
        if (canBroadcast()
                && !exceedsMemoryShare
                && 2.0 * (double) size.rowCount * (exchanges.getNodeCount() - 1) <= node.leftRowCount()) {
            return Distribution.UNKNOWN;
        }
        boolean usesMostNodes = build.shardOwners().isEmpty()
                || 4 * Set.copyOf(build.shardOwners()).size() >= 3 * exchanges.getNodeCount();
        return build.isKnown() && usesMostNodes
                ? Distribution.create(build.columnLists().getFirst(), build.shardOwners())
                : Distribution.create(
                        IntStream.range(0, node.keys().size()).boxed().toList(), List.of());
    }

    /** To be returned without a match, a build row must meet all its candidates on one node. */
    private boolean canBroadcast() {
        return !buildsLeft && node.kind() != JoinKind.FULL;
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
