package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.Identifiers;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.parse.AlterationSyntax;
import io.mergepool.sql.parse.StatementSyntax;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Resolves the names of an ALTER TABLE in the current catalog, so that every attempt changes the same table and column. */
final class AlterationEvaluator {
    private AlterationEvaluator() {}

    static StatementRecord.Builder evaluateAlteration(
            Session session, StatementSyntax.AlterTable statement, StatementRecord.Builder record) {
        record.setTableName(statement.tableName()).setCompletedRowCount(0);
        TableDefinition table = session.warehouse().listTables(session.tenantName()).stream()
                .filter(candidate -> Identifiers.isSameName(candidate.name(), statement.tableName()))
                .findAny()
                .orElse(null);
        if (table == null) {
            if (statement.ignoresMissing()) {
                // The statement that dropped or renamed the table may still wait for a node, or may have failed.
                session.warehouse().awaitOutdatedChanges(0);
                return record;
            }
            session.warehouse().awaitRenamesFrom(session.tenantName(), statement.tableName());
            throw SqlErrors.createTableNotFound(statement.tableName());
        }
        TableAlteration.Builder alteration = TableAlteration.newBuilder()
                .setAlterationId(ThreadLocalRandom.current().nextLong());
        switch (statement.alteration()) {
            case AlterationSyntax.AddColumn addition ->
                alteration
                        .setNewName(addition.column().name())
                        .setIgnoresExisting(addition.ignoresExisting())
                        .setAddedColumn(
                                addition.column().toMessage().toBuilder().clearName());
            case AlterationSyntax.DropColumn drop -> {
                if (ColumnNames.findColumn(table.schema().columns(), drop.name()) < 0) {
                    session.warehouse().awaitOutdatedChanges(table.tableId());
                    if (drop.ignoresMissing()) {
                        return record;
                    }
                }
                int columnIndex = resolveColumn(table, drop.name());
                if (table.schema().keyColumnIndexes().contains(columnIndex)) {
                    throw createInvalidArgument("Key column " + drop.name() + " cannot be dropped");
                }
                if (table.schema().isVersionColumn(columnIndex)) {
                    throw createInvalidArgument("Version column " + drop.name() + " cannot be dropped");
                }
                alteration
                        .setDroppedColumnIndex(columnIndex)
                        .setColumnName(drop.name())
                        .setIgnoresMissingColumn(drop.ignoresMissing());
            }
            case AlterationSyntax.RenameColumn rename ->
                alteration
                        .setRenamedColumnIndex(resolveColumn(table, rename.name()))
                        .setColumnName(rename.name())
                        .setNewName(rename.newName());
            case AlterationSyntax.RenameTable rename ->
                alteration.setRenamesTable(true).setNewName(rename.newName());
        }
        return record.setTableName(table.name())
                .setTableId(table.tableId())
                .setIgnoresMissingTable(statement.ignoresMissing())
                .setAlteration(alteration);
    }

    private static int resolveColumn(TableDefinition table, String name) {
        return ColumnNames.resolveColumns(table, List.of(name)).getFirst();
    }
}
