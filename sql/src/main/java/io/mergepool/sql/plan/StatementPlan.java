package io.mergepool.sql.plan;

import io.mergepool.format.Column;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.sql.parse.StatementSyntax;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is planned for one execution, with its parameters and the current time as constants. In the table of an
 * INSERT, UPDATE or DELETE, the columns that the statement does not use are hidden.
 */
public sealed interface StatementPlan {
    record Query(List<Column> columns, PlanNode plan) implements StatementPlan {}

    /**
     * INSERT with VALUES or a query.
     *
     * @param isConstant whether every evaluation gives the same rows
     * @param sources plans for whole rows in the table's types, in order. Each is planned when it is requested
     */
    record Insert(TableDefinition table, boolean isConstant, boolean readsTables, Iterable<PlanNode> sources)
            implements StatementPlan {}

    /**
     * An UPDATE or DELETE that reads only the row that it changes.
     *
     * @param changes one for each row of parameters
     */
    record Mutation(TableDefinition table, Iterable<RowChange> changes) implements StatementPlan {}

    /**
     * An UPDATE or DELETE whose subqueries are all uncorrelated.
     *
     * @param subqueryPlan computes all subqueries at once, so that they share their snapshots
     * @param changeFactory takes the rows of {@code subqueryPlan}
     * @param fallback plans the same statement for the case that those rows are too many or cannot be computed
     * @param readsOwnTable whether a subquery reads {@code table}
     */
    record SubqueryMutation(
            TableDefinition table,
            PlanNode subqueryPlan,
            Function<List<@Nullable Object[]>, RowChange> changeFactory,
            Supplier<KeyedMutation> fallback,
            boolean readsOwnTable)
            implements StatementPlan {}

    /**
     * An UPDATE or DELETE whose rows a query selects.
     *
     * @param rowPlan returns distinct keys, each followed by its arguments for {@code precondition} and {@code change}
     * @param precondition holds for a row as long as its arguments are valid
     * @param readsOwnTable whether a subquery or the FROM clause reads {@code table}
     */
    record KeyedMutation(
            TableDefinition table, PlanNode rowPlan, Expression precondition, RowChange change, boolean readsOwnTable)
            implements StatementPlan {}

    /** CREATE, ALTER or DROP TABLE, whose syntax says everything. */
    record Definition(StatementSyntax syntax) implements StatementPlan {}

    /** TRUNCATE or DROP PARTITION. {@code range} requires bound parameters. */
    record DropPartitions(TableDefinition table, Supplier<PartitionRange> range) implements StatementPlan {}

    record SetRetention(TableDefinition table, int dayCount) implements StatementPlan {}
}
