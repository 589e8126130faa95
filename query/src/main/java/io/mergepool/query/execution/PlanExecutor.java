package io.mergepool.query.execution;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.pipeline.MaterializedRows;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.StreamingOperators;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.scan.RuntimeFilter;
import io.mergepool.query.scan.TableScan;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.window.WindowEvaluation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan on one node, on one thread that waits while tasks do the work. An operator that needs all its input reads
 * it at once, so the operators above it are chosen from actual sizes. Every node takes the same decisions.
 */
final class PlanExecutor {
    final Fragment fragment;
    final TaskGroup tasks;
    final Exchanges exchanges;
    private final Map<Integer, Supplier<Relation>> sharedRelations = new HashMap<>();

    /** The number of operators above the current node that consume their whole input. Its scans are not exports. */
    private int consumerDepth;

    PlanExecutor(Fragment fragment) {
        this.fragment = fragment;
        this.tasks = fragment.tasks;
        this.exchanges = fragment.exchanges;
    }

    /** @param offeredFilters tests of the node's columns, which it may apply */
    Relation executeNode(PlanNode node, List<RuntimeFilter> offeredFilters) {
        tasks.checkActive();
        // The creator of a filter discards the rows that it has falsified, but only after this node has evaluated them.
        List<RuntimeFilter> filters = !offeredFilters.isEmpty()
                        && Iterables.any(PlanCost.listExpressions(node), Expressions::canFail)
                        && Iterables.any(node.getInputs(), PlanExecutor::canFilterFalsifyRows)
                ? List.of()
                : offeredFilters;
        return switch (node) {
            case PlanNode.Scan scan -> {
                TableScan tableScan = createScan(scan, filters, consumerDepth > 0);
                yield createRelation(
                        tableScan,
                        fragment.findLookupRows()
                                .map(rows -> Pipeline.fromBatches(scan.getColumnTypes(), rows, 1))
                                .orElseGet(tableScan::createPipeline));
            }
            case PlanNode.Values values ->
                Relation.createOnCoordinator(Pipeline.fromBatches(
                        values.types(), exchanges.isCoordinator() ? buildBatches(values) : List.of(), 1));
            case PlanNode.Filter _, PlanNode.Project _ ->
                addRowOperator(
                        node,
                        executeNode(
                                node.getInputs().getFirst(),
                                RuntimeFilter.mapColumns(filters, column -> findInputColumn(node, column))));
            case PlanNode.Join join -> new JoinExecutor(this, join).executeJoin(filters);
            case PlanNode.Aggregate aggregate -> new AggregateExecutor(this, aggregate).executeAggregate(filters);
            case PlanNode.Window window -> {
                Relation input = executeConsumedNode(window.input(), List.of())
                        .colocateRows(window.partitionIndexes(), exchanges);
                yield input.withRows(WindowEvaluation.evaluateWindow(window, input.rows(), tasks));
            }
            case PlanNode.Sort sort -> new SortExecutor(this, sort).executeSort();
            case PlanNode.Limit limit -> executeLimit(limit);
            case PlanNode.UnionAll union -> executeUnion(union, filters);
            case PlanNode.Shared shared -> executeShared(shared);
        };
    }

    /** A scan may apply a runtime filter to only some rows, which leaves a group incomplete or a row without its match. */
    private static boolean canFilterFalsifyRows(PlanNode node) {
        return node instanceof PlanNode.Aggregate
                || (node instanceof PlanNode.Join join && join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI)
                || (!(node instanceof PlanNode.Shared)
                        && Iterables.any(node.getInputs(), PlanExecutor::canFilterFalsifyRows));
    }

    /** Like {@link #executeNode}, for the input of a join, aggregation or sort. */
    Relation executeConsumedNode(PlanNode node, List<RuntimeFilter> filters) {
        consumerDepth++;
        Relation relation = executeNode(node, filters);
        consumerDepth--;
        return relation;
    }

    TableScan createScan(PlanNode.Scan scan, List<RuntimeFilter> filters, boolean cachesProjection) {
        List<RuntimeFilter> tableFilters = RuntimeFilter.mapColumns(filters, scan.columnIndexes()::get);
        return new TableScan(
                scan,
                fragment.scanPlans.getPlan(scan),
                fragment.getSnapshots(scan),
                tableFilters.isEmpty()
                        ? tableFilters
                        : tableFilters.stream()
                                .filter(filter -> isApplicable(filter, scan.table()))
                                .toList(),
                fragment.caches.pages(),
                cachesProjection,
                tasks.getMemory());
    }

    private boolean isApplicable(RuntimeFilter filter, TableDefinition table) {
        return filter.shardOwners().isEmpty()
                || fragment.getDistribution(table)
                        .satisfies(Distribution.create(List.of(filter.columnIndex()), filter.shardOwners()));
    }

    /** Returns the distribution that the rows of {@code node} have if no operator moves them from their shards. */
    Distribution predictDistribution(PlanNode node) {
        return switch (node) {
            case PlanNode.Scan scan -> fragment.getDistribution(scan.table()).mapColumns(scan.columnIndexes()::indexOf);
            case PlanNode.Filter _, PlanNode.Project _, PlanNode.Shared _ ->
                predictDistribution(node.getInputs().getFirst()).mapColumns(column -> findOutputColumn(node, column));
            case PlanNode.Aggregate aggregate ->
                predictDistribution(aggregate.input()).mapColumns(aggregate.groupIndexes()::indexOf);
            case PlanNode.Join join -> JoinExecutor.predictDistribution(join, this);
            default -> Distribution.UNKNOWN;
        };
    }

    Relation createRelation(TableScan scan, Pipeline rows) {
        int keyCount = scan.plan().request().getKeysCount();
        return new Relation(
                        rows,
                        exchanges.getNodeCount() == 1,
                        fragment.getDistribution(scan.node().table()),
                        keyCount > 0 ? keyCount : Long.MAX_VALUE)
                .mapColumns(rows, scan.node().columnIndexes()::indexOf);
    }

    /** Returns whether {@code node} is a filter or a projection. */
    static boolean isRowOperator(PlanNode node) {
        return node instanceof PlanNode.Filter || node instanceof PlanNode.Project;
    }

    /** Returns the scan below any number of row operators, or null if something else is there. */
    static PlanNode.@Nullable Scan findScan(PlanNode node) {
        return node instanceof PlanNode.Scan scan
                ? scan
                : isRowOperator(node) ? findScan(node.getInputs().getFirst()) : null;
    }

    /** Returns the input column that a column of a row operator copies, or -1. */
    static int findInputColumn(PlanNode node, int columnIndex) {
        if (node instanceof PlanNode.Project project) {
            return project.expressions().get(columnIndex) instanceof Expression.ColumnReference column
                    ? column.index()
                    : -1;
        }
        return columnIndex;
    }

    /** The inverse of {@link #findInputColumn}. */
    private static int findOutputColumn(PlanNode node, int inputColumnIndex) {
        return node instanceof PlanNode.Project project
                ? Iterables.indexOf(
                        project.expressions(),
                        expression -> expression instanceof Expression.ColumnReference column
                                && column.index() == inputColumnIndex)
                : inputColumnIndex;
    }

    static Operator createRowOperator(PlanNode node, List<ColumnType> types, Operator input, Worker worker) {
        return node instanceof PlanNode.Project project
                ? StreamingOperators.createProjection(input, worker, types, project.expressions())
                : StreamingOperators.createFilter(input, worker, types, ((PlanNode.Filter) node).condition());
    }

    static Relation addRowOperator(PlanNode node, Relation input) {
        List<ColumnType> types = node instanceof PlanNode.Project
                ? node.getColumnTypes()
                : input.rows().types();
        return input.mapColumns(
                input.rows().addOperator(types, (rows, worker) -> createRowOperator(node, types, rows, worker)),
                column -> findOutputColumn(node, column));
    }

    private List<RowBatch> buildBatches(PlanNode.Values values) {
        List<RowBatch> batches = new ArrayList<>();
        for (List<@Nullable Object[]> rows : Lists.partition(values.rows(), Batch.MAX_ROW_COUNT)) {
            RowBatchBuilder builder = new RowBatchBuilder(values.types(), rows.size());
            rows.forEach(row -> builder.appendValues(Arrays.asList(row), false));
            batches.add(builder.build());
            tasks.getMemory().reserveBytes(RowBatches.estimateSizeBytes(batches.getLast()));
        }
        return batches;
    }

    private Relation executeLimit(PlanNode.Limit limit) {
        long endRow = LongMath.saturatedAdd(limit.offset(), limit.rowLimit());
        Relation input = executeNode(limit.input(), List.of());
        if (!input.isOnCoordinator()) {
            input = input.withRows(StreamingOperators.limitRows(input.rows(), 0, endRow))
                    .withMaxRowCount(Math.min(endRow, input.maxRowCount()))
                    .gatherRows(exchanges);
        }
        return input.withRows(StreamingOperators.limitRows(input.rows(), limit.offset(), limit.rowLimit()));
    }

    private Relation executeUnion(PlanNode.UnionAll union, List<RuntimeFilter> filters) {
        List<Relation> inputs = union.inputs().stream()
                .map(input -> executeNode(input, filters))
                .toList();
        return new Relation(
                Pipeline.concatenatePipelines(
                        inputs.stream().map(Relation::rows).toList()),
                inputs.stream().allMatch(Relation::isOnCoordinator),
                Distribution.UNKNOWN,
                inputs.stream().mapToLong(Relation::maxRowCount).reduce(0, LongMath::saturatedAdd));
    }

    private Relation executeShared(PlanNode.Shared shared) {
        Supplier<Relation> reader = sharedRelations.get(shared.sharedId());
        if (reader == null) {
            Relation input = executeConsumedNode(shared.input(), List.of());
            MaterializedRows rows = MaterializedRows.collectRows(input.rows(), tasks);
            Relation distribution = input.withRows(Pipeline.createEmpty(rows.types()));
            reader = () -> distribution.withRows(Pipeline.fromBatches(rows.types(), rows.batches(), Integer.MAX_VALUE));
            sharedRelations.put(shared.sharedId(), reader);
        }
        return reader.get();
    }
}
