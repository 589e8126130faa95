package io.mergepool.sql.bind;

import static io.mergepool.format.ColumnType.BIGINT;
import static io.mergepool.format.ColumnType.INT;
import static io.mergepool.format.ColumnType.VARCHAR;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.mergepool.common.Identifiers;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.sql.parse.TableNames;
import io.mergepool.sql.relation.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The relations of pg_catalog and information_schema. Their rows come from the tenant's catalog when a statement is planned. */
enum SystemTable {
    PG_NAMESPACE(TableNames.PG_CATALOG_NAME, ImmutableMap.of("oid", BIGINT, "nspname", VARCHAR)),
    PG_CLASS(
            TableNames.PG_CATALOG_NAME,
            ImmutableMap.of(
                    "oid",
                    BIGINT,
                    "relname",
                    VARCHAR,
                    "relnamespace",
                    BIGINT,
                    "relkind",
                    VARCHAR,
                    "relpersistence",
                    VARCHAR)),
    PG_TYPE(
            TableNames.PG_CATALOG_NAME,
            ImmutableMap.of(
                    "oid",
                    BIGINT,
                    "typname",
                    VARCHAR,
                    "typnamespace",
                    BIGINT,
                    "typarray",
                    BIGINT,
                    "typdelim",
                    VARCHAR)),
    TABLES(
            TableNames.INFORMATION_SCHEMA_NAME,
            ImmutableMap.of(
                    "table_catalog", VARCHAR, "table_schema", VARCHAR, "table_name", VARCHAR, "table_type", VARCHAR)),
    COLUMNS(
            TableNames.INFORMATION_SCHEMA_NAME,
            ImmutableMap.of(
                    "table_catalog",
                    VARCHAR,
                    "table_schema",
                    VARCHAR,
                    "table_name",
                    VARCHAR,
                    "column_name",
                    VARCHAR,
                    "ordinal_position",
                    INT,
                    "is_nullable",
                    VARCHAR,
                    "data_type",
                    VARCHAR));

    // PostgreSQL's own values.
    private static final long PG_CATALOG_OID = 11;
    private static final long PUBLIC_OID = 2200;

    private final String schemaName;

    @SuppressWarnings("ImmutableEnumChecker")
    private final ImmutableMap<String, ColumnType> typesByColumnName;

    SystemTable(String schemaName, ImmutableMap<String, ColumnType> typesByColumnName) {
        this.schemaName = schemaName;
        this.typesByColumnName = typesByColumnName;
    }

    /** A relation of pg_catalog needs no qualifier, unless the tenant has a table of its name. */
    static Optional<SystemTable> findTable(List<String> nameParts, Catalog catalog) {
        String qualifier = nameParts.size() == 1
                ? TableNames.PG_CATALOG_NAME
                : String.join(".", nameParts.subList(0, nameParts.size() - 1));
        return Arrays.stream(values())
                .filter(table -> Identifiers.isSameName(table.name(), nameParts.getLast())
                        && Identifiers.isSameName(table.schemaName, qualifier))
                .findFirst()
                .filter(_ -> nameParts.size() > 1
                        || catalog.findTable(nameParts.getLast()).isEmpty());
    }

    BoundTable bindRows(BindContext context) {
        List<ColumnReference> columns = typesByColumnName.values().stream()
                .map(context.allocator::createColumn)
                .toList();
        List<@Nullable Object[]> rows = new ArrayList<>();
        emitRows(context.catalog, row -> {
            context.countNodes(1);
            rows.add(row.toArray());
        });
        return new BoundTable(
                new Relation.Rows(columns, rows), typesByColumnName.keySet().asList(), columns);
    }

    private void emitRows(Catalog catalog, Consumer<List<Object>> sink) {
        switch (this) {
            case PG_NAMESPACE -> {
                sink.accept(List.of(PG_CATALOG_OID, TableNames.PG_CATALOG_NAME));
                sink.accept(List.of(PUBLIC_OID, TableNames.SCHEMA_NAME));
            }
            case PG_CLASS ->
                catalog.listTables()
                        .forEach(table -> sink.accept(List.of(table.tableId(), table.name(), PUBLIC_OID, "r", "p")));
            case PG_TYPE ->
                Arrays.stream(PostgresType.values())
                        .forEach(type -> sink.accept(List.of(
                                (long) type.getOid(), Ascii.toLowerCase(type.name()), PG_CATALOG_OID, 0L, ",")));
            case TABLES ->
                catalog.listTables()
                        .forEach(table -> sink.accept(
                                List.of(TableNames.CATALOG_NAME, TableNames.SCHEMA_NAME, table.name(), "BASE TABLE")));
            case COLUMNS -> catalog.listTables().forEach(table -> emitColumns(table, sink));
        }
    }

    private static void emitColumns(TableDefinition table, Consumer<List<Object>> sink) {
        long position = 0;
        for (int index : table.schema().listVisibleIndexes()) {
            Column column = table.schema().columns().get(index);
            sink.accept(List.of(
                    TableNames.CATALOG_NAME,
                    TableNames.SCHEMA_NAME,
                    table.name(),
                    column.name(),
                    ++position,
                    column.isNullable() ? "YES" : "NO",
                    PostgresType.fromColumnType(column.type()).getSqlName()));
        }
    }
}
