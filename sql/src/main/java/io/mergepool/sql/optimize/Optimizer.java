package io.mergepool.sql.optimize;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.relation.Relation;
import java.util.List;
import java.util.function.Function;

/** Turns an uncorrelated relation into the plan that the engine runs. */
public final class Optimizer {
    private Optimizer() {}

    /**
     * Returns a plan whose columns are {@code outputs}.
     *
     * @param statisticsSource called only for tables that are joined
     */
    public static PlanNode createPlan(
            Relation relation, List<Expression> outputs, Function<TableDefinition, TableStatistics> statisticsSource) {
        CardinalityEstimator estimator = new CardinalityEstimator(statisticsSource);
        Relation optimized = new PredicatePushdown(estimator, relation).pushConditions(relation, List.of());
        return new PlanEmitter(estimator)
                .emitPlan(
                        optimized,
                        outputs.stream().map(Simplifier::simplifyExpression).toList());
    }
}
