package io.mergepool.sql.plan;

import io.mergepool.format.Column;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Volatility;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.sql.parse.StatementSyntax;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement that is planned for one execution, with its parameters and the current time as constants. */
public sealed interface StatementPlan {
    record Query(List<Column> columns, PlanNode plan) implements StatementPlan {}

    /**
     * INSERT with VALUES or a query.
     *
     * @param sources plans for whole rows in the table's types, in order. Each is planned when it is requested
     */
    record Insert(TableDefinition table, Volatility volatility, Iterable<PlanNode> sources) implements StatementPlan {}

    /**
     * UPDATE or DELETE.
     *
     * @param isConstant whether it has one row of parameters, and assigns constants under a condition that cannot fail
     * @param subqueryPlan computes all subqueries at once, so that they share their snapshots; null if there are none
     * @param changeFactory takes the rows of {@code subqueryPlan}, and gives one change for each row of parameters
     */
    record Mutation(
            TableDefinition table,
            Volatility volatility,
            boolean isConstant,
            @Nullable PlanNode subqueryPlan,
            Function<List<@Nullable Object[]>, Iterable<RowChange>> changeFactory)
            implements StatementPlan {}

    /** CREATE, ALTER or DROP TABLE, whose syntax says everything. */
    record Definition(StatementSyntax syntax) implements StatementPlan {}

    /** TRUNCATE or DROP PARTITION. {@code range} requires bound parameters. */
    record DropPartitions(TableDefinition table, Supplier<PartitionRange> range) implements StatementPlan {}

    record SetRetention(TableDefinition table, int dayCount) implements StatementPlan {}
}
