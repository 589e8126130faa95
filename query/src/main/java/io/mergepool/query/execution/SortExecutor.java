package io.mergepool.query.execution;

import com.google.common.collect.Iterators;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.exchange.MergeOperator;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.pipeline.MaterializedRows;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.StreamingOperators;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.scan.TableScan;
import io.mergepool.query.sort.SortedRows;
import io.mergepool.query.sort.TopN;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Orders each node's rows, by reading them in key order, with a top-N or with a sort, and merges the results. */
final class SortExecutor {
    private static final int MAX_SPLIT_ROW_LIMIT = 1024;

    /** A node's share of a row limit is exceeded in about one of 10,000 scans. */
    private static final int STANDARD_DEVIATION_COUNT = 4;

    /** Causes a failure before the first row of a result: a node had more than its share of a split row limit. */
    static final class ShareExceededException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final PlanExecutor executor;
    private final Exchanges exchanges;
    private final PlanNode.Sort node;

    SortExecutor(PlanExecutor executor, PlanNode.Sort node) {
        this.executor = executor;
        this.exchanges = executor.exchanges;
        this.node = node;
    }

    Relation executeSort() {
        PlanNode.Scan scan = PlanExecutor.findScan(node.input());
        if (scan != null) {
            TableScan tableScan = executor.createScan(scan, List.of(), false);
            if (tableScan.plan().request().getKeysCount() == 0 && isKeyOrder(scan)) {
                return scanInKeyOrder(tableScan);
            }
        }
        TopN topN = node.rowLimit() > 0
                        && node.rowLimit() <= TopN.MAX_ROW_LIMIT
                        && !node.keys().isEmpty()
                ? new TopN(node.getColumnTypes(), node.keys(), (int) node.rowLimit())
                : null;
        Relation input = executor.executeConsumedNode(
                node.input(), topN == null ? List.of() : List.of(topN.createRuntimeFilter()));
        Pipeline sorted = SortedRows.sortPipeline(
                        topN == null ? input.rows() : topN.selectCandidates(input.rows()),
                        node.keys(),
                        false,
                        executor.tasks)
                .releaseToPipeline();
        Pipeline firstRows = StreamingOperators.limitRows(sorted, 0, node.rowLimit())
                .withWorkRowCount(Math.min(sorted.workRowCount(), node.rowLimit()));
        return mergeRows(input.withRows(firstRows), Math.min(input.maxRowCount(), node.rowLimit()), (_, _) -> {});
    }

    private Relation mergeRows(Relation sorted, long maxRowCount, MergeOperator.InputListener listener) {
        return sorted.isOnCoordinator()
                ? sorted
                : Relation.createOnCoordinator(
                        exchanges.mergeRows(sorted.rows(), maxRowCount, node.keys(), node.rowLimit(), listener));
    }

    /** Returns whether rows in key order are in the order of the sort. */
    private boolean isKeyOrder(PlanNode.Scan scan) {
        Set<Integer> constantColumns = new HashSet<>();
        for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
            if (conjunct instanceof Expression.Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().getFirst() instanceof Expression.ColumnReference column
                    && call.arguments().getLast() instanceof Expression.Constant) {
                constantColumns.add(column.index());
            }
        }
        Iterator<Integer> keyColumns = Iterators.filter(
                scan.table().schema().keyColumnIndexes().iterator(), column -> !constantColumns.contains(column));
        for (SortKey key : node.keys()) {
            int column = findTableColumn(node.input(), key.columnIndex());
            // Once the whole key has matched, no rows tie and the remaining columns have no effect.
            if (keyColumns.hasNext()
                    && !constantColumns.contains(column)
                    && (key.isDescending() || keyColumns.next() != column)) {
                return false;
            }
        }
        return true;
    }

    private static int findTableColumn(PlanNode top, int columnIndex) {
        if (columnIndex < 0) {
            return columnIndex;
        }
        return top instanceof PlanNode.Scan scan
                ? scan.columnIndexes().get(columnIndex)
                : findTableColumn(top.getInputs().getFirst(), PlanExecutor.findInputColumn(top, columnIndex));
    }

    private static boolean hasFilter(PlanNode top) {
        return top instanceof PlanNode.Filter
                || (top instanceof PlanNode.Project project && hasFilter(project.input()));
    }

    private Relation addRowOperators(PlanNode top, Relation scanned) {
        return top instanceof PlanNode.Scan
                ? scanned
                : PlanExecutor.addRowOperator(
                        top, addRowOperators(top.getInputs().getFirst(), scanned));
    }

    private Relation scanInKeyOrder(TableScan scan) {
        TableDefinition table = scan.node().table();
        boolean isSplit = executor.fragment.message.getSplitsRowLimit()
                && exchanges.getNodeCount() > 1
                && table.schema().isDistributedByWholeKey()
                && node.rowLimit() <= MAX_SPLIT_ROW_LIMIT;
        long localLimit = isSplit ? computeShare(scan.snapshots().size(), table) : node.rowLimit();
        Relation input = addRowOperators(
                node.input(),
                executor.createRelation(
                        scan, scan.createOrderedPipeline(hasFilter(node.input()) ? PlanNode.NO_LIMIT : localLimit)));
        input = input.withRows(StreamingOperators.limitRows(input.rows(), 0, localLimit));
        if (!isSplit) {
            return mergeRows(input, node.rowLimit(), (_, _) -> {});
        }
        Relation merged = mergeRows(
                input,
                computeShare(Math.ceilDiv(table.shardCount(), exchanges.getNodeCount() - 1), table),
                (nodeIndex, rowCount) -> {
                    if (rowCount >= computeShare(executor.fragment.countShards(nodeIndex, table), table)) {
                        throw new MergepoolException(
                                ErrorCode.UNAVAILABLE,
                                "A node has more than its share of the row limit",
                                new ShareExceededException());
                    }
                });
        return exchanges.isCoordinator()
                ? merged.withRows(MaterializedRows.collectRows(merged.rows(), executor.tasks)
                        .releaseToPipeline(1))
                : merged;
    }

    /** Keys are hashed to shards, so a node with a sixth of the shards rarely has more than 56 of the next 200 rows. */
    private long computeShare(int shardCount, TableDefinition table) {
        double fraction = (double) shardCount / table.shardCount();
        double mean = fraction * (double) node.rowLimit();
        return Math.min(
                node.rowLimit(),
                (long) Math.ceil(mean + STANDARD_DEVIATION_COUNT * Math.sqrt(mean * (1 - fraction))) + 1);
    }
}
