package io.mergepool.query.execution;

import com.google.common.collect.Lists;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.PlanMessage;
import io.mergepool.query.expression.ExpressionCodec;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.value.SqlValues;
import java.util.List;

/** Serializes a plan for {@link PlanDecoder}. */
final class PlanEncoder {
    private PlanEncoder() {}

    static PlanMessage encodePlan(PlanNode root) {
        PlanMessage.Builder message = PlanMessage.newBuilder();
        root.listNodes().forEach(node -> addNode(node, message));
        return message.build();
    }

    private static void addNode(PlanNode node, PlanMessage.Builder target) {
        PlanMessage.Node.Builder message = PlanMessage.Node.newBuilder();
        target.addNodes(
                switch (node) {
                    case PlanNode.Scan scan -> message.setScan(encodeScan(scan));
                    case PlanNode.Values values ->
                        message.setValues(PlanMessage.Values.newBuilder()
                                .addAllTypes(Lists.transform(values.types(), PlanEncoder::encodeType))
                                .addAllRows(Lists.transform(values.rows(), SqlValues::toMessage)));
                    case PlanNode.Filter filter -> message.setFilter(ExpressionCodec.toMessage(filter.condition()));
                    case PlanNode.Project project ->
                        message.setProject(PlanMessage.Project.newBuilder()
                                .addAllExpressions(Lists.transform(project.expressions(), ExpressionCodec::toMessage)));
                    case PlanNode.Join join -> message.setJoin(encodeJoin(join));
                    case PlanNode.Aggregate aggregate ->
                        message.setAggregation(PlanMessage.Aggregation.newBuilder()
                                .addAllGroupIndexes(aggregate.groupIndexes())
                                .addAllFunctions(
                                        Lists.transform(aggregate.aggregates(), PlanEncoder::encodeAggregate)));
                    case PlanNode.Window window ->
                        message.setWindow(PlanMessage.Window.newBuilder()
                                .addAllPartitionIndexes(window.partitionIndexes())
                                .addAllKeys(encodeKeys(window.sortKeys()))
                                .addAllFunctions(Lists.transform(window.calls(), PlanEncoder::encodeWindowCall)));
                    case PlanNode.Sort sort ->
                        message.setSort(PlanMessage.Sort.newBuilder()
                                .addAllKeys(encodeKeys(sort.keys()))
                                .setRowLimit(sort.rowLimit()));
                    case PlanNode.Limit limit ->
                        message.setLimit(PlanMessage.Limit.newBuilder()
                                .setOffset(limit.offset())
                                .setRowLimit(limit.rowLimit()));
                    case PlanNode.UnionAll union ->
                        message.setUnionInputCount(union.inputs().size());
                    case PlanNode.Shared shared -> message.setSharedId(shared.sharedId());
                });
    }

    private static PlanMessage.Scan.Builder encodeScan(PlanNode.Scan scan) {
        return PlanMessage.Scan.newBuilder()
                .setTableId(scan.table().tableId())
                .addAllColumnIndexes(scan.columnIndexes())
                .setFilter(ExpressionCodec.toMessage(scan.filter()));
    }

    private static ColumnMessage encodeType(ColumnType type) {
        return ColumnMessage.newBuilder()
                .setKind(type.kind())
                .setPrecision(type.precision())
                .setScale(type.scale())
                .build();
    }

    private static List<PlanMessage.Order> encodeKeys(List<SortKey> keys) {
        return Lists.transform(
                keys,
                key -> PlanMessage.Order.newBuilder()
                        .setColumnIndex(key.columnIndex())
                        .setIsDescending(key.isDescending())
                        .setIsNullFirst(key.isNullFirst())
                        .build());
    }

    private static PlanMessage.Join encodeJoin(PlanNode.Join join) {
        return PlanMessage.Join.newBuilder()
                .setKind(join.kind().name())
                .addAllKeys(Lists.transform(
                        join.keys(),
                        key -> PlanMessage.Join.Key.newBuilder()
                                .setLeftIndex(key.leftIndex())
                                .setRightIndex(key.rightIndex())
                                .setMatchesNulls(key.matchesNulls())
                                .build()))
                .setCondition(ExpressionCodec.toMessage(join.condition()))
                .setLeftRowCount(join.leftRowCount())
                .setRightRowCount(join.rightRowCount())
                .build();
    }

    private static PlanMessage.AggregateFunction encodeAggregate(AggregateCall call) {
        return PlanMessage.AggregateFunction.newBuilder()
                .setKind(call.kind().name())
                .setArgumentIndex(call.argumentIndex())
                .setIsDistinct(call.isDistinct())
                .setFilterIndex(call.filterIndex())
                .setFraction(call.fraction())
                .setType(encodeType(call.type()))
                .build();
    }

    private static PlanMessage.WindowFunction encodeWindowCall(WindowCall call) {
        PlanMessage.WindowFunction.Builder message = PlanMessage.WindowFunction.newBuilder()
                .setKind(call.kind().name())
                .addAllArgumentIndexes(call.argumentIndexes())
                .setStart(encodeBound(call.start()))
                .setEnd(encodeBound(call.end()))
                .setType(encodeType(call.type()));
        AggregateCall aggregate = call.aggregate();
        return (aggregate != null ? message.setAggregate(encodeAggregate(aggregate)) : message).build();
    }

    private static PlanMessage.FrameBound.Builder encodeBound(WindowCall.FrameBound bound) {
        PlanMessage.FrameBound.Builder message = PlanMessage.FrameBound.newBuilder();
        return switch (bound) {
            case WindowCall.FrameBound.Unbounded _ -> message;
            case WindowCall.FrameBound.Rows rows -> message.setRowOffset(rows.offset());
            case WindowCall.FrameBound.Peers _ -> message.setIsPeers(true);
            case WindowCall.FrameBound.Range range -> message.setRangeColumnIndex(range.columnIndex());
        };
    }
}
