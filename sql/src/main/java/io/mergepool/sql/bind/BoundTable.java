package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.collect.Lists;
import io.mergepool.format.Column;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A relation with named {@code columns}, all of them distinct. */
record BoundTable(Relation relation, List<String> names, List<ColumnReference> columns) {
    static BoundTable createScan(TableDefinition table, BindContext context) {
        List<Column> tableColumns = table.schema().columns();
        List<ColumnReference> columns = tableColumns.stream()
                .map(column -> context.allocator.createColumn(column.type()))
                .toList();
        context.countScan(table);
        List<Integer> visibleIndexes = table.schema().listVisibleIndexes();
        return new BoundTable(
                new Relation.Scan(table, columns),
                Lists.transform(visibleIndexes, index -> tableColumns.get(index).name()),
                Lists.transform(visibleIndexes, columns::get));
    }

    BoundTable renameColumns(List<String> leadingNames) {
        if (leadingNames.size() > names.size()) {
            throw createInvalidArgument(
                    "The alias names %d columns, but its table has %d".formatted(leadingNames.size(), names.size()));
        }
        return new BoundTable(
                relation,
                Relations.concatenateLists(leadingNames, names.subList(leadingNames.size(), names.size())),
                columns);
    }

    List<Scope.Field> createFields(@Nullable String tableName) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Scope.Field(tableName, names.get(index), columns.get(index), false))
                .toList();
    }
}
