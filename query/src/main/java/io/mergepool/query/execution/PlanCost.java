package io.mergepool.query.execution;

import io.mergepool.query.evaluator.TextVolume;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import java.util.List;

/** What the expressions of a plan's scans, filters, projections and joins cost, whatever rows they read. */
record PlanCost(long nodeCount, boolean computesText) {
    /** A constant of an IN list is an expression, a protobuf message, and a key or an entry of a set. */
    private static final int HEAP_BYTES_PER_NODE = 256;

    /** Up to this size, a plan is neither reserved nor costly. */
    private static final int MAX_SMALL_NODE_COUNT = 1024;

    static PlanCost measurePlan(PlanNode plan) {
        long nodeCount = 0;
        boolean computesText = false;
        for (PlanNode node : plan.listNodes()) {
            for (Expression expression : listExpressions(node)) {
                nodeCount += Expressions.measureSize(expression);
                computesText |= TextVolume.hasTextCall(expression);
            }
        }
        return new PlanCost(nodeCount, computesText);
    }

    static List<Expression> listExpressions(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan scan -> List.of(scan.filter());
            case PlanNode.Filter filter -> List.of(filter.condition());
            case PlanNode.Project project -> project.expressions();
            case PlanNode.Join join -> List.of(join.condition());
            default -> List.of();
        };
    }

    long estimateHeapBytes() {
        return nodeCount > MAX_SMALL_NODE_COUNT ? HEAP_BYTES_PER_NODE * nodeCount : 0;
    }

    /** Returns whether even a few rows can take milliseconds. */
    boolean isCostly() {
        return computesText || nodeCount > MAX_SMALL_NODE_COUNT;
    }
}
