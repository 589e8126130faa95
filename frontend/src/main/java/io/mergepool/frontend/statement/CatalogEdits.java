package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.query.TableDefinition;
import io.mergepool.sql.parse.AlterationSyntax;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;

/** Converts the plan of a DDL statement to the edit that the log's leader resolves. */
final class CatalogEdits {
    private CatalogEdits() {}

    static CatalogEdit.Builder createEdit(StatementPlan plan) {
        return switch (plan) {
            case StatementPlan.Definition(StatementSyntax.CreateTable creation) -> {
                CatalogEdit.CreateTable.Builder table = CatalogEdit.CreateTable.newBuilder()
                        .setSchema(creation.schema().toMessage())
                        .setRetentionDays(creation.retentionDays())
                        .setIgnoresExisting(creation.ignoresExisting());
                creation.shardCount().ifPresent(table::setShardCount);
                yield selectTable(creation.tableName(), false).setCreateTable(table);
            }
            case StatementPlan.Definition(StatementSyntax.DropTable drop) ->
                selectTable(drop.tableName(), drop.ignoresMissing())
                        .setDropTable(CatalogEdit.DropTable.getDefaultInstance());
            case StatementPlan.Definition(StatementSyntax.AlterTable alteration) -> createAlteration(alteration);
            case StatementPlan.DropPartitions drop ->
                selectPlannedTable(drop.table())
                        .setDropPartitions(CatalogEdit.DropPartitions.newBuilder()
                                .setPartitions(drop.range().get()));
            case StatementPlan.SetRetention retention ->
                selectPlannedTable(retention.table())
                        .setSetRetention(CatalogEdit.SetRetention.newBuilder().setRetentionDays(retention.dayCount()));
            default ->
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT, "The statement returns rows; run it as a query, not as an update");
        };
    }

    private static CatalogEdit.Builder createAlteration(StatementSyntax.AlterTable statement) {
        CatalogEdit.Builder edit = selectTable(statement.tableName(), statement.ignoresMissing());
        return switch (statement.alteration()) {
            case AlterationSyntax.AddColumn addition ->
                edit.setAddColumn(CatalogEdit.AddColumn.newBuilder()
                        .setColumn(addition.column().toMessage())
                        .setIgnoresExisting(addition.ignoresExisting()));
            case AlterationSyntax.DropColumn drop ->
                edit.setDropColumn(CatalogEdit.DropColumn.newBuilder()
                        .setName(drop.name())
                        .setIgnoresMissing(drop.ignoresMissing()));
            case AlterationSyntax.RenameColumn rename ->
                edit.setRenameColumn(CatalogEdit.RenameColumn.newBuilder()
                        .setName(rename.name())
                        .setNewName(rename.newName()));
            case AlterationSyntax.RenameTable rename ->
                edit.setRenameTable(CatalogEdit.RenameTable.newBuilder().setNewName(rename.newName()));
        };
    }

    private static CatalogEdit.Builder selectPlannedTable(TableDefinition table) {
        return selectTable(table.name(), false).setTableId(table.tableId());
    }

    private static CatalogEdit.Builder selectTable(String tableName, boolean ignoresMissing) {
        return CatalogEdit.newBuilder().setTableName(tableName).setIgnoresMissingTable(ignoresMissing);
    }
}
