package io.mergepool.query.execution;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.PlanMessage;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.ExpressionCodec;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Rebuilds the plan that {@link PlanEncoder} serialized. */
final class PlanDecoder {
    private PlanDecoder() {}

    /** @param getTable returns a table by its id */
    static PlanNode decodePlan(PlanMessage message, LongFunction<TableDefinition> getTable) {
        Deque<PlanNode> inputs = new ArrayDeque<>();
        Map<Integer, PlanNode> nodesBySharedId = new HashMap<>();
        for (PlanMessage.Node node : message.getNodesList()) {
            inputs.push(decodeNode(node, inputs, nodesBySharedId, getTable));
        }
        return inputs.element();
    }

    private static PlanNode decodeNode(
            PlanMessage.Node node,
            Deque<PlanNode> inputs,
            Map<Integer, PlanNode> nodesBySharedId,
            LongFunction<TableDefinition> getTable) {
        return switch (node.getOperationCase()) {
            case SCAN -> decodeScan(node.getScan(), getTable);
            case VALUES ->
                new PlanNode.Values(
                        decodeAll(node.getValues().getTypesList(), PlanDecoder::decodeType),
                        decodeAll(node.getValues().getRowsList(), row -> SqlValues.fromMessages(row.getValuesList())));
            case FILTER -> new PlanNode.Filter(inputs.pop(), ExpressionCodec.fromMessage(node.getFilter()));
            case PROJECT ->
                new PlanNode.Project(
                        inputs.pop(), decodeAll(node.getProject().getExpressionsList(), ExpressionCodec::fromMessage));
            case JOIN -> decodeJoin(node.getJoin(), popInputs(inputs, 2));
            case AGGREGATION ->
                new PlanNode.Aggregate(
                        inputs.pop(),
                        node.getAggregation().getGroupIndexesList(),
                        decodeAll(node.getAggregation().getFunctionsList(), PlanDecoder::decodeAggregate));
            case WINDOW ->
                new PlanNode.Window(
                        inputs.pop(),
                        node.getWindow().getPartitionIndexesList(),
                        decodeKeys(node.getWindow().getKeysList()),
                        decodeAll(node.getWindow().getFunctionsList(), PlanDecoder::decodeWindowCall));
            case SORT ->
                new PlanNode.Sort(
                        inputs.pop(),
                        decodeKeys(node.getSort().getKeysList()),
                        node.getSort().getRowLimit());
            case LIMIT ->
                new PlanNode.Limit(
                        inputs.pop(),
                        node.getLimit().getOffset(),
                        node.getLimit().getRowLimit());
            case UNION_INPUT_COUNT -> new PlanNode.UnionAll(popInputs(inputs, node.getUnionInputCount()));
            case SHARED_ID ->
                nodesBySharedId.computeIfAbsent(
                        node.getSharedId(), sharedId -> new PlanNode.Shared(sharedId, inputs.pop()));
            case OPERATION_NOT_SET ->
                throw new IllegalArgumentException("The plan has a node with an unknown operation");
        };
    }

    private static PlanNode decodeScan(PlanMessage.Scan scan, LongFunction<TableDefinition> getTable) {
        return new PlanNode.Scan(
                getTable.apply(scan.getTableId()),
                scan.getColumnIndexesList(),
                ExpressionCodec.fromMessage(scan.getFilter()));
    }

    private static List<PlanNode> popInputs(Deque<PlanNode> inputs, int count) {
        return Stream.generate(inputs::pop).limit(count).toList().reversed();
    }

    private static <M, T> List<T> decodeAll(List<M> messages, Function<M, T> decoder) {
        List<T> values = new ArrayList<>(messages.size());
        messages.forEach(message -> values.add(decoder.apply(message)));
        return values;
    }

    private static ColumnType decodeType(ColumnMessage type) {
        return new ColumnType(type.getKind(), type.getPrecision(), type.getScale());
    }

    private static List<SortKey> decodeKeys(List<PlanMessage.Order> keys) {
        return decodeAll(keys, key -> new SortKey(key.getColumnIndex(), key.getIsDescending(), key.getIsNullFirst()));
    }

    private static PlanNode decodeJoin(PlanMessage.Join join, List<PlanNode> inputs) {
        return new PlanNode.Join(
                JoinKind.valueOf(join.getKind()),
                inputs.getFirst(),
                inputs.getLast(),
                decodeAll(
                        join.getKeysList(),
                        key -> new JoinKey(key.getLeftIndex(), key.getRightIndex(), key.getMatchesNulls())),
                ExpressionCodec.fromMessage(join.getCondition()),
                join.getLeftRowCount(),
                join.getRightRowCount());
    }

    private static AggregateCall decodeAggregate(PlanMessage.AggregateFunction call) {
        return new AggregateCall(
                AggregateCall.Kind.valueOf(call.getKind()),
                call.getArgumentIndex(),
                call.getIsDistinct(),
                call.getFilterIndex(),
                call.getFraction(),
                decodeType(call.getType()));
    }

    private static WindowCall decodeWindowCall(PlanMessage.WindowFunction call) {
        return new WindowCall(
                WindowCall.Kind.valueOf(call.getKind()),
                call.getArgumentIndexesList(),
                call.hasAggregate() ? decodeAggregate(call.getAggregate()) : null,
                decodeBound(call.getStart()),
                decodeBound(call.getEnd()),
                decodeType(call.getType()));
    }

    private static WindowCall.FrameBound decodeBound(PlanMessage.FrameBound bound) {
        return switch (bound.getBoundCase()) {
            case BOUND_NOT_SET -> new WindowCall.FrameBound.Unbounded();
            case ROW_OFFSET -> new WindowCall.FrameBound.Rows(bound.getRowOffset());
            case IS_PEERS -> new WindowCall.FrameBound.Peers();
            case RANGE_COLUMN_INDEX -> new WindowCall.FrameBound.Range(bound.getRangeColumnIndex());
        };
    }
}
