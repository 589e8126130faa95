package io.mergepool.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.PlanMessage;
import io.mergepool.query.aggregation.Accumulator;
import io.mergepool.query.aggregation.AggregationInput;
import io.mergepool.query.aggregation.AggregationSpec;
import io.mergepool.query.aggregation.HashAggregation;
import io.mergepool.query.aggregation.SummarizedScan;
import io.mergepool.query.aggregation.SummaryCache;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.expression.ExpressionCodec;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.pipeline.MaterializedRows;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.Sink;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.scan.RuntimeFilter;
import io.mergepool.query.scan.TableScan;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Aggregates on each node, and then combines the nodes' groups: few on the coordinator, and many by hash partition. The
 * distinct values of an argument are found by a grouping of their own.
 */
final class AggregateExecutor {
    private static final int MAX_GATHERED_GROUP_COUNT = 1 << 15;

    private final PlanExecutor executor;
    private final Exchanges exchanges;
    private final TaskGroup tasks;
    private final PlanNode.Aggregate node;
    private final List<Integer> keyPositions;
    private final AggregationSpec spec;
    private final HashAggregation total;
    private final AggregationInput plainInput;

    /** The DISTINCT calls by the columns that they group by, with indexes into those columns. */
    private final Map<List<Integer>, SortedMap<Integer, AggregateCall>> distinctCalls = new LinkedHashMap<>();

    AggregateExecutor(PlanExecutor executor, PlanNode.Aggregate node) {
        this.executor = executor;
        this.exchanges = executor.exchanges;
        this.tasks = executor.tasks;
        this.node = node;
        List<ColumnType> inputTypes = node.input().getColumnTypes();
        keyPositions = listPositions(node.groupIndexes());
        spec = new AggregationSpec(
                node.groupIndexes().stream().map(inputTypes::get).toList(), node.aggregates(), inputTypes);
        total = new HashAggregation(spec, tasks);
        SortedMap<Integer, AggregateCall> plainCalls = new TreeMap<>();
        for (int callIndex = 0; callIndex < node.aggregates().size(); callIndex++) {
            AggregateCall call = node.aggregates().get(callIndex);
            if (call.isDistinct()) {
                addDistinctCall(callIndex, call);
            } else {
                plainCalls.put(callIndex, call);
            }
        }
        plainInput = AggregationInput.fromArguments(inputTypes, node.groupIndexes(), plainCalls);
    }

    private static List<Integer> listPositions(List<?> list) {
        return IntStream.range(0, list.size()).boxed().toList();
    }

    private void addDistinctCall(int callIndex, AggregateCall call) {
        List<Integer> columns = new ArrayList<>(node.groupIndexes());
        int argumentPosition = columns.size();
        boolean hasFilter = call.filterIndex() != AggregateCall.NO_COLUMN;
        columns.addAll(hasFilter ? List.of(call.argumentIndex(), call.filterIndex()) : List.of(call.argumentIndex()));
        distinctCalls
                .computeIfAbsent(columns, _ -> new TreeMap<>())
                .put(
                        callIndex,
                        new AggregateCall(
                                call.kind(),
                                argumentPosition,
                                false,
                                hasFilter ? argumentPosition + 1 : AggregateCall.NO_COLUMN,
                                call.fraction(),
                                call.type()));
    }

    Relation executeAggregate(List<RuntimeFilter> outputFilters) {
        List<RuntimeFilter> filters = RuntimeFilter.mapColumns(
                outputFilters,
                column -> column < keyPositions.size() ? node.groupIndexes().get(column) : -1);
        // The state of a percentile is as large as its input, so it is neither kept nor sent.
        boolean hasLargeStates = node.aggregates().stream().anyMatch(Accumulator::keepsEveryValue);
        PlanNode.Scan scan = PlanExecutor.findScan(node.input());
        if (scan != null && filters.isEmpty() && distinctCalls.isEmpty() && !hasLargeStates) {
            TableScan tableScan = executor.createScan(scan, List.of(), true);
            SummaryCache summaries = executor.fragment.caches.summaries();
            HashCode signature = computeSignature(tableScan);
            BiFunction<Operator, Worker, Operator> addOperators =
                    (source, worker) -> addRowOperators(node.input(), source, worker);
            if (summaries.recordSignature(signature)) {
                new SummarizedScan(total, plainInput, summaries, signature)
                        .aggregateRows(tableScan, addOperators, tasks);
            } else {
                total.addRows(tableScan.createPipeline().addOperator(spec.inputTypes(), addOperators), plainInput);
            }
            return combineGroups(total, spec, describeDistribution(node.input(), tableScan), node.groupIndexes());
        }
        Relation input = executor.executeConsumedNode(node.input(), filters);
        input = hasLargeStates ? input.colocateRows(node.groupIndexes(), exchanges) : input;
        Relation distribution = input.withRows(Pipeline.createEmpty(spec.inputTypes()));
        Map<List<Integer>, HashAggregation> distinctGroupings = new LinkedHashMap<>();
        distinctCalls
                .keySet()
                .forEach(columns ->
                        distinctGroupings.put(columns, new HashAggregation(createGroupingSpec(columns), tasks)));
        input.rows().drainRows(tasks, worker -> {
            List<Sink> sinks = new ArrayList<>();
            if (distinctCalls.isEmpty() || !plainInput.sources().isEmpty()) {
                sinks.add(total.createSink(plainInput, worker));
            }
            distinctGroupings.forEach((columns, grouping) -> sinks.add(grouping.createSink(
                    AggregationInput.fromArguments(spec.inputTypes(), columns, new TreeMap<>()), worker)));
            return Sink.combineSinks(sinks);
        });
        distinctCalls.forEach((columns, calls) -> {
            Pipeline values = combineGroups(
                            requireNonNull(distinctGroupings.get(columns)),
                            createGroupingSpec(columns),
                            distribution,
                            columns)
                    .rows();
            total.addRows(values, AggregationInput.fromArguments(values.types(), keyPositions, calls));
        });
        return combineGroups(total, spec, distribution, node.groupIndexes());
    }

    private AggregationSpec createGroupingSpec(List<Integer> columns) {
        return new AggregationSpec(columns.stream().map(spec.inputTypes()::get).toList(), List.of(), spec.inputTypes());
    }

    /** Returns the results of an aggregation whose keys were the columns {@code keyIndexes} of {@code input}. */
    private Relation combineGroups(
            HashAggregation partial, AggregationSpec partialSpec, Relation input, List<Integer> keyIndexes) {
        if (input.isColocatedBy(keyIndexes)) {
            return input.mapColumns(readResults(partial, input.isOnCoordinator()), keyIndexes::indexOf);
        }
        Pipeline states = partial.finishGroups(true);
        Relation moved = keyIndexes.isEmpty()
                ? Relation.createOnCoordinator(exchanges.gatherRows(states, 1))
                : moveStates(states, partial.countGroups(), listPositions(keyIndexes));
        HashAggregation combined = new HashAggregation(partialSpec, tasks);
        combined.addRows(moved.rows(), combined.getStateInput());
        return moved.withRows(readResults(combined, moved.isOnCoordinator()));
    }

    /** Few groups go to the coordinator together with their count, so that it need not wait for the other nodes to learn the total. */
    private Relation moveStates(Pipeline states, long groupCount, List<Integer> keyColumns) {
        long maxGatheredCount = MAX_GATHERED_GROUP_COUNT / exchanges.getNodeCount();
        Pipeline localStates = states;
        Pipeline earlyStates = Pipeline.createEmpty(states.types());
        if (groupCount <= maxGatheredCount) {
            List<RowBatch> batches = MaterializedRows.collectRows(states, tasks).batches();
            localStates = Pipeline.fromBatches(states.types(), batches, 1);
            earlyStates = Pipeline.fromBatches(states.types(), batches, 1);
        }
        Pipeline gathered = exchanges.gatherRows(earlyStates, maxGatheredCount);
        long maxGroupCount = exchanges.combineValues(new long[] {groupCount}, List.of(Long::max))[0];
        if (maxGroupCount <= maxGatheredCount) {
            return Relation.createOnCoordinator(gathered.withWorkRowCount(
                    exchanges.isCoordinator() ? maxGroupCount * exchanges.getNodeCount() : 0));
        }
        gathered.closeAction().run();
        return new Relation(localStates, false, Distribution.UNKNOWN, maxGroupCount)
                .colocateRows(keyColumns, exchanges);
    }

    /** An aggregation without keys has its one row on every node, and only the coordinator's counts. */
    private Pipeline readResults(HashAggregation aggregation, boolean isOnCoordinator) {
        Pipeline results = aggregation.finishGroups(false);
        return isOnCoordinator && !exchanges.isCoordinator() ? Pipeline.createEmpty(results.types()) : results;
    }

    private static Operator addRowOperators(PlanNode top, Operator source, Worker worker) {
        return top instanceof PlanNode.Scan
                ? source
                : PlanExecutor.createRowOperator(
                        top,
                        top.getColumnTypes(),
                        addRowOperators(top.getInputs().getFirst(), source, worker),
                        worker);
    }

    private Relation describeDistribution(PlanNode top, TableScan scan) {
        return top instanceof PlanNode.Scan
                ? executor.createRelation(scan, Pipeline.createEmpty(top.getColumnTypes()))
                : PlanExecutor.addRowOperator(
                        top, describeDistribution(top.getInputs().getFirst(), scan));
    }

    /** Omits the conditions that became key ranges, so that scans of different ranges share summaries. */
    private HashCode computeSignature(TableScan scan) {
        PlanMessage.Builder plan = PlanEncoder.encodePlan(node).toBuilder();
        plan.getNodesBuilder(0)
                .getScanBuilder()
                .setFilter(ExpressionCodec.toMessage(
                        Expressions.combineConjuncts(scan.plan().conjuncts())));
        return Hashing.sha256().hashBytes(plan.build().toByteArray());
    }
}
