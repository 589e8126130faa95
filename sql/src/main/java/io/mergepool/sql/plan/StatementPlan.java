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

    /** INSERT, UPDATE or DELETE. */
    sealed interface RowChanges extends StatementPlan {
        TableDefinition table();
    }

    /**
     * INSERT with VALUES or a query.
     *
     * @param isConstant whether every evaluation gives the same rows
     * @param sources plans for whole rows in the table's types, in order. Each is planned when it is requested
     */
    record Insert(TableDefinition table, boolean isConstant, boolean readsTables, Iterable<PlanNode> sources)
            implements RowChanges {}

    /**
     * An UPDATE or DELETE of one key, or with several rows of parameters, that reads only the rows that it changes.
     *
     * @param changes one for each row of parameters
     */
    record Mutation(TableDefinition table, Iterable<RowChange> changes) implements RowChanges {}

    /**
     * An UPDATE or DELETE whose changes one query computes.
     *
     * @param rowPlan returns rows with distinct keys: whole new rows, or for a DELETE their key and version columns in table order
     * @param shardPlan plans the statement for its shards' owners, which apply changes that exceed one commit record
     */
    record QueryMutation(TableDefinition table, PlanNode rowPlan, boolean isDelete, Supplier<StatementPlan> shardPlan)
            implements RowChanges {}

    /**
     * An UPDATE whose rows a query selects, and whose owners need the whole results of its uncorrelated subqueries to evaluate
     * it for a newer version of such a row.
     *
     * @param rowPlan returns three kinds of rows in any order, from the same snapshots: the results of the subqueries, of which
     *     it omits any after {@link #MAX_RESULT_ROW_COUNT} + 1, their count, and the matching keys. A row has its kind's tag,
     *     then the columns of all three kinds
     * @param changeFactory takes the results, each of which starts with the index of its subquery
     * @param fallback the same statement for the case that the results are too large or cannot be computed
     * @param readsOwnTable whether a subquery reads {@code table}
     */
    record SubqueryMutation(
            TableDefinition table,
            PlanNode rowPlan,
            Function<List<@Nullable Object[]>, RowChange> changeFactory,
            KeyedMutation fallback,
            boolean readsOwnTable)
            implements StatementPlan {
        public static final long RESULT_TAG = 0;
        public static final long COUNT_TAG = 1;
        public static final long KEY_TAG = 2;
        public static final int MAX_RESULT_ROW_COUNT = 25_000;
    }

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
