package io.mergepool.sql.plan;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.Table;
import org.apache.calcite.schema.impl.AbstractSchema;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.schema.lookup.LikePattern;
import org.apache.calcite.schema.lookup.Lookup;
import org.apache.calcite.schema.lookup.Named;
import org.jspecify.annotations.Nullable;

/** One tenant's tables as Calcite sees them while it plans one statement. Remembers the tables that it resolved. */
public final class TenantSchema extends AbstractSchema {
    public static final String CATALOG_NAME = "mergepool";
    public static final String SCHEMA_NAME = "public";

    private final Function<String, Optional<TableDefinition>> tableFinder;
    private final Map<String, Optional<TableDefinition>> tablesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    TenantSchema(Function<String, Optional<TableDefinition>> tableFinder) {
        this.tableFinder = tableFinder;
    }

    /** Returns the last part of [[catalog.]schema.]table, after checking the other parts. */
    public static String getTableName(List<String> parts) {
        String qualifier = String.join(".", parts.subList(0, parts.size() - 1)).toLowerCase(Locale.ROOT);
        if (!List.of("", SCHEMA_NAME, CATALOG_NAME + "." + SCHEMA_NAME).contains(qualifier)) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "Schema %s does not exist; all tables are in %s.%s"
                            .formatted(qualifier, CATALOG_NAME, SCHEMA_NAME));
        }
        return parts.getLast();
    }

    TableDefinition requireTable(List<String> nameParts) {
        String tableName = getTableName(nameParts);
        return findTable(tableName).orElseThrow(() -> SqlErrors.createTableNotFound(tableName));
    }

    List<TableDefinition> getResolvedTables() {
        return tablesByName.values().stream().flatMap(Optional::stream).toList();
    }

    private Optional<TableDefinition> findTable(String tableName) {
        return tablesByName.computeIfAbsent(tableName, tableFinder);
    }

    @Override
    public Lookup<Table> tables() {
        return new Lookup<>() {
            @Override
            public @Nullable Table get(String name) {
                return findTable(name).map(WarehouseTable::new).orElse(null);
            }

            @Override
            public @Nullable Named<Table> getIgnoreCase(String name) {
                return findTable(name)
                        .map(table -> new Named<Table>(table.name(), new WarehouseTable(table)))
                        .orElse(null);
            }

            @Override
            public Set<String> getNames(LikePattern pattern) {
                return Set.of();
            }
        };
    }

    static final class WarehouseTable extends AbstractTable {
        final TableDefinition definition;

        WarehouseTable(TableDefinition definition) {
            this.definition = definition;
        }

        @Override
        public RelDataType getRowType(RelDataTypeFactory typeFactory) {
            RelDataTypeFactory.Builder builder = typeFactory.builder();
            for (Column column : definition.schema().columns()) {
                RelDataType type = TypeSystem.toRelationalType(column.type(), typeFactory);
                builder.add(column.name(), typeFactory.createTypeWithNullability(type, column.isNullable()));
            }
            return builder.build();
        }
    }
}
