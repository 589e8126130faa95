package io.mergepool.query;

import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.SchemaMessage;
import java.util.List;

/** A catalog entry. Immutable for a given tableId. */
public record TableDefinition(String tenantName, String name, long tableId, TableSchema schema, int shardCount) {
    /** Returns this definition with as many columns as {@code storedSchema}, which is an earlier or later schema of the table. Further columns are hidden. */
    public TableDefinition matchColumns(TableSchema storedSchema) {
        if (storedSchema.columns().size() == schema.columns().size()) {
            return this;
        }
        SchemaMessage known = schema.toMessage();
        SchemaMessage.Builder matched = storedSchema.toMessage().toBuilder();
        for (int index = 0; index < matched.getColumnsCount(); index++) {
            matched.setColumns(
                    index,
                    index < known.getColumnsCount()
                            ? known.getColumns(index)
                            : matched.getColumns(index).toBuilder()
                                    .setName(Column.createHiddenName(index))
                                    .build());
        }
        return new TableDefinition(tenantName, name, tableId, TableSchema.fromMessage(matched.build()), shardCount);
    }

    /** Returns this definition with {@code columnNames}, which its leading columns once had. Further columns are hidden. */
    public TableDefinition renameColumns(List<String> columnNames) {
        if (columnNames.equals(schema.columns().stream().map(Column::name).toList())) {
            return this;
        }
        SchemaMessage.Builder renamed = schema.toMessage().toBuilder();
        for (int index = 0; index < renamed.getColumnsCount(); index++) {
            renamed.getColumnsBuilder(index)
                    .setName(index < columnNames.size() ? columnNames.get(index) : Column.createHiddenName(index));
        }
        return new TableDefinition(tenantName, name, tableId, TableSchema.fromMessage(renamed.build()), shardCount);
    }
}
