package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.Identifiers;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The WITH queries that are visible at one point of a statement, innermost first. */
final class NamedQueries {
    static final NamedQueries NONE = new NamedQueries(null);

    private final @Nullable Definition definition;

    /** The first use of the innermost query, if later ones share its rows. */
    private @Nullable BoundTable firstUse;

    private record Definition(
            QuerySyntax.NamedQuery syntax, @Nullable Scope outerScope, NamedQueries earlier) {}

    private NamedQueries(@Nullable Definition definition) {
        this.definition = definition;
    }

    NamedQueries addQueries(List<QuerySyntax.NamedQuery> queries, @Nullable Scope outerScope) {
        Set<String> names = new TreeSet<>(Identifiers.ORDER);
        NamedQueries result = this;
        for (QuerySyntax.NamedQuery query : queries) {
            if (!names.add(query.name())) {
                throw createInvalidArgument("WITH defines " + query.name() + " more than once");
            }
            result = new NamedQueries(new Definition(query, outerScope, result));
        }
        return result;
    }

    /** Returns one use of the query {@code name}, or null if there is none. */
    @Nullable
    BoundTable bindUse(String name, BindContext context) {
        for (NamedQueries queries = this; queries.definition != null; queries = queries.definition.earlier()) {
            if (Identifiers.isSameName(queries.definition.syntax().name(), name)) {
                return queries.bindInnermost(queries.definition, context);
            }
        }
        return null;
    }

    /** A query is computed once if it aggregates, or if two evaluations could differ. Others are inlined. */
    private BoundTable bindInnermost(Definition innermost, BindContext context) {
        if (firstUse != null) {
            List<ColumnReference> columns = context.allocator.createColumns(firstUse.columns());
            context.countNodes(columns.size() + Relations.countOperators(firstUse.relation()));
            return new BoundTable(
                    Relations.renameColumns(firstUse.relation(), firstUse.columns(), columns),
                    firstUse.names(),
                    columns);
        }
        BoundTable table = new QueryBinder(context, innermost.outerScope(), innermost.earlier())
                .bindQuery(innermost.syntax().query())
                .toTable(context)
                .renameColumns(innermost.syntax().columnNames());
        Relation relation = table.relation();
        // Binding the text again would give new identifiers to all shared subplans but those of earlier queries.
        if (Relations.isDeterministic(relation, innermost.earlier()::containsShared)
                && !(hasAggregate(relation)
                        && Relations.findOuterColumns(relation).isEmpty())) {
            return table;
        }
        firstUse = new BoundTable(
                context.allocator.createShared(relation, table.columns()), table.names(), table.columns());
        return firstUse;
    }

    private boolean containsShared(Relation.Shared shared) {
        for (NamedQueries queries = this; queries.definition != null; queries = queries.definition.earlier()) {
            if (queries.firstUse != null
                    && queries.firstUse.relation() instanceof Relation.Shared own
                    && own.sharedId() == shared.sharedId()) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasAggregate(Relation relation) {
        return Relations.listNodes(relation, node -> !(node instanceof Relation.Aggregate)).stream()
                .noneMatch(node -> node.getInputs().isEmpty());
    }
}
