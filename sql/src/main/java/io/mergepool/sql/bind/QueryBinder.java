package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.parse.QuerySyntax.SetOperator;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a query: its WITH clause, set operations and VALUES. */
final class QueryBinder {
    private final BindContext context;
    private final @Nullable Scope outerScope;
    private final NamedQueries namedQueries;

    QueryBinder(BindContext context, @Nullable Scope outerScope, NamedQueries namedQueries) {
        this.context = context;
        this.outerScope = outerScope;
        this.namedQueries = namedQueries;
    }

    BoundQuery bindQuery(QuerySyntax syntax) {
        return context.bindNested(() -> switch (syntax) {
            case QuerySyntax.Select select -> bindOrdered(new QuerySyntax.Ordered(select, List.of(), null, null));
            case QuerySyntax.Ordered ordered -> bindOrdered(ordered);
            case QuerySyntax.With with ->
                new QueryBinder(context, outerScope, namedQueries.addQueries(with.namedQueries(), outerScope))
                        .bindQuery(with.query());
            case QuerySyntax.ValueRows values -> bindValues(values);
            case QuerySyntax.SetOperation operation ->
                operation.operator() == SetOperator.UNION ? bindUnion(operation) : bindIntersectOrExcept(operation);
        });
    }

    private BoundQuery bindOrdered(QuerySyntax.Ordered ordered) {
        if (ordered.query() instanceof QuerySyntax.Select select) {
            context.countQuery();
            FromBinder.Source source = new FromBinder(context, outerScope, namedQueries).bindFrom(select.from());
            return new SelectBinder(
                            context,
                            new Scope(outerScope, namedQueries, source.fields(), Scope.Clause.WHERE),
                            source.relation())
                    .bindSelect(select, ordered);
        }
        BoundTable table = bindQuery(ordered.query()).toTable(context);
        Scope scope = new Scope(outerScope, namedQueries, table.createFields(null), Scope.Clause.SET_OPERATION);
        return new SelectBinder(context, scope, table.relation()).bindOrder(table, ordered);
    }

    private BoundQuery bindValues(QuerySyntax.ValueRows values) {
        ExpressionBinder expressions =
                new ExpressionBinder(context, new Scope(outerScope, namedQueries, List.of(), Scope.Clause.VALUES));
        List<List<Operand>> sources =
                values.rows().stream().map(expressions::bindOperands).toList();
        List<List<Expression>> rows = unifyColumns(sources, "VALUES");
        List<ColumnReference> columns = context.allocator.createUnionColumns(rows);
        List<String> names = IntStream.rangeClosed(1, columns.size())
                .mapToObj(position -> "column" + position)
                .toList();
        return new BoundQuery(createRows(rows, columns), names, listOutputs(columns, sources));
    }

    /** A column stays untyped if it is an untyped NULL in all of {@code sources}. */
    private static List<Operand> listOutputs(List<ColumnReference> columns, List<List<Operand>> sources) {
        return IntStream.range(0, columns.size())
                .mapToObj(
                        index -> sources.stream().allMatch(row -> row.get(index).isUntypedNull())
                                ? Operand.NULL
                                : Operand.of(columns.get(index)))
                .toList();
    }

    /** Returns a relation of {@code rows}, whose values read no table except through subqueries. */
    Relation createRows(List<List<Expression>> rows, List<ColumnReference> columns) {
        List<@Nullable Object[]> constantRows = new ArrayList<>();
        List<Relation> relations = new ArrayList<>(List.of(new Relation.Rows(columns, constantRows)));
        List<List<Expression>> outputs = new ArrayList<>(List.of(List.copyOf(columns)));
        for (List<Expression> boundRow : rows) {
            List<Expression> row = context.coercions.times.hasClientZone()
                    ? boundRow.stream().map(Simplifier::simplifyExpression).toList()
                    : boundRow;
            if (Iterables.all(row, Constant.class::isInstance)) {
                constantRows.add(Calls.evaluateConstants(row));
            } else {
                context.countQuery();
                relations.add(Relation.Rows.SINGLE_ROW);
                outputs.add(row);
            }
        }
        return relations.size() == 1 ? relations.getFirst() : createUnion(relations, outputs, columns);
    }

    private Relation.Union createUnion(
            List<Relation> relations, List<List<Expression>> outputs, List<ColumnReference> columns) {
        List<Relation> inputs = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (int index = 0; index < relations.size(); index++) {
            RelationBuilder builder = new RelationBuilder(context, relations.get(index));
            inputColumns.add(builder.toColumns(outputs.get(index)));
            inputs.add(builder.getRelation());
        }
        return new Relation.Union(inputs, inputColumns, columns);
    }

    /** Binds a chain of one operator at once, so that its length does not become depth. */
    private BoundQuery bindUnion(QuerySyntax.SetOperation operation) {
        Deque<QuerySyntax> operands = new ArrayDeque<>();
        QuerySyntax first = operation;
        while (first instanceof QuerySyntax.SetOperation link
                && link.operator() == SetOperator.UNION
                && link.keepsDuplicates() == operation.keepsDuplicates()) {
            operands.addFirst(link.right());
            first = link.left();
        }
        operands.addFirst(first);
        List<BoundQuery> queries = operands.stream().map(this::bindQuery).toList();
        List<List<Operand>> sources = Lists.transform(queries, BoundQuery::outputs);
        List<List<Expression>> outputs = unifyColumns(sources, "UNION");
        List<ColumnReference> columns = context.allocator.createUnionColumns(outputs);
        Relation union = createUnion(Lists.transform(queries, BoundQuery::relation), outputs, columns);
        return new BoundQuery(
                operation.keepsDuplicates() ? union : Relations.createDistinct(union, columns),
                queries.getFirst().names(),
                listOutputs(columns, sources));
    }

    private BoundQuery bindIntersectOrExcept(QuerySyntax.SetOperation operation) {
        List<BoundQuery> queries = List.of(bindQuery(operation.left()), bindQuery(operation.right()));
        List<List<Expression>> outputs = unifyColumns(
                Lists.transform(queries, BoundQuery::outputs),
                operation.operator().name());
        List<Relation> sides = new ArrayList<>();
        List<List<ColumnReference>> keys = new ArrayList<>();
        for (BoundQuery query : queries) {
            RelationBuilder builder = new RelationBuilder(context, query.relation());
            List<ColumnReference> columns = new ArrayList<>(builder.toColumns(outputs.get(sides.size())));
            Relation side = builder.getRelation();
            if (operation.keepsDuplicates()) {
                // The nth copy of a row matches only the nth copy on the other side.
                ColumnReference copyNumber = context.allocator.createColumn(ColumnType.BIGINT);
                side = Relations.addRowNumber(side, columns.stream().distinct().toList(), List.of(), copyNumber);
                columns.add(copyNumber);
            } else {
                side = Relations.createDistinct(side, columns);
            }
            sides.add(side);
            keys.add(columns);
        }
        JoinKind kind = operation.operator() == SetOperator.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI;
        Relation join = new Relation.Join(
                kind, sides.getFirst(), sides.getLast(), Relations.matchColumns(keys.getFirst(), keys.getLast()));
        List<String> names = queries.getFirst().names();
        return new BoundQuery(join, names, Operand.ofAll(keys.getFirst().subList(0, names.size())));
    }

    /** Converts the operands at each index of {@code rows} to their common type. */
    private List<List<Expression>> unifyColumns(List<List<Operand>> rows, String description) {
        int columnCount = rows.getFirst().size();
        for (List<Operand> row : rows) {
            if (row.size() != columnCount) {
                throw createInvalidArgument(
                        "%s cannot combine %d columns with %d".formatted(description, columnCount, row.size()));
            }
        }
        List<List<Expression>> columns = IntStream.range(0, columnCount)
                .mapToObj(index ->
                        context.coercions.unifyOperands(Lists.transform(rows, row -> row.get(index)), description))
                .toList();
        return IntStream.range(0, rows.size())
                .mapToObj(index -> Lists.transform(columns, column -> column.get(index)))
                .toList();
    }
}
