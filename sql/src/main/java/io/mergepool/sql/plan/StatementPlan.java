package io.mergepool.sql.plan;

import io.mergepool.format.Column;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.sql.parse.StatementSyntax;
import java.util.List;
import java.util.function.Supplier;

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
     * @param sources plans for whole rows in the table's types, in order. Each is planned when it is requested
     * @param isPositional whether it has no list of columns, so that a new column makes it invalid
     */
    record Insert(TableDefinition table, Iterable<PlanNode> sources, boolean isPositional) implements RowChanges {}

    /**
     * An UPDATE or DELETE of one key, or with several rows of parameters, that reads only the rows that it changes.
     *
     * @param changes one for each row of parameters
     * @param hasSingleKey whether there is one change, of one key
     */
    record Mutation(TableDefinition table, Iterable<RowChange> changes, boolean hasSingleKey) implements RowChanges {}

    /**
     * An UPDATE or DELETE whose changes one query computes.
     *
     * @param rowPlan returns rows with distinct keys: whole new rows, or for a DELETE their key and version columns in table order
     */
    record QueryMutation(TableDefinition table, PlanNode rowPlan, boolean isDelete) implements RowChanges {}

    /** CREATE, ALTER or DROP TABLE, whose syntax says everything. */
    record Definition(StatementSyntax syntax) implements StatementPlan {}

    /** TRUNCATE or DROP PARTITION. {@code range} requires bound parameters. */
    record DropPartitions(TableDefinition table, Supplier<PartitionRange> range) implements StatementPlan {}

    record SetRetention(TableDefinition table, int dayCount) implements StatementPlan {}
}
