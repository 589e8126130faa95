package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.query.Session;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;

/** Runs the queries that an INSERT, UPDATE or DELETE contains, when its {@link PlannedUpdate} asks for their result. */
public record UpdateEvaluator(Session session, String sql) {

    public PlannedUpdate toPlannedUpdate(StatementPlan plan) {
        return switch (plan) {
            case StatementPlan.Definition(StatementSyntax.CreateTable creation) ->
                new PlannedUpdate.CreateTable(
                        creation.tableName(),
                        creation.schema(),
                        creation.shardCount(),
                        creation.retentionDays(),
                        creation.ignoresExisting());
            case StatementPlan.Definition(StatementSyntax.DropTable drop) ->
                new PlannedUpdate.DropTable(drop.tableName(), drop.ignoresMissing());
            case StatementPlan.Definition(StatementSyntax.AlterTable alteration) ->
                new PlannedUpdate.AlterTable(alteration);
            case StatementPlan.DropPartitions drop ->
                new PlannedUpdate.DropPartitions(drop.table(), drop.range().get());
            case StatementPlan.SetRetention retention ->
                new PlannedUpdate.SetRetention(retention.table(), retention.dayCount());
            default -> throw createInvalidArgument("The statement returns rows; run it as a query, not as an update");
        };
    }
}
