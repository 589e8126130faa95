package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.Lists;
import io.mergepool.common.Identifiers;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.bind.Scope.Field;
import io.mergepool.sql.parse.TableNames;
import io.mergepool.sql.parse.TableSyntax;
import io.mergepool.sql.parse.TableSyntax.JoinType;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the tables and joins of a FROM clause. */
final class FromBinder {

    private final BindContext context;
    private final @Nullable Scope outerScope;
    private final NamedQueries namedQueries;
    private final Set<String> tableNames = new TreeSet<>(Identifiers.ORDER);

    record Source(Relation relation, List<Field> fields) {}

    FromBinder(BindContext context, @Nullable Scope outerScope, NamedQueries namedQueries) {
        this.context = context;
        this.outerScope = outerScope;
        this.namedQueries = namedQueries;
    }

    Source bindFrom(@Nullable TableSyntax from) {
        return from == null ? new Source(Relation.Rows.SINGLE_ROW, List.of()) : bindSource(from, List.of());
    }

    /** @param lateralFields the columns to the left that a LATERAL subquery may read */
    private Source bindSource(TableSyntax syntax, List<Field> lateralFields) {
        return switch (syntax) {
            case TableSyntax.Named named -> {
                String name = named.nameParts().getLast();
                BoundTable namedQuery = named.nameParts().size() == 1 ? namedQueries.bindUse(name, context) : null;
                BoundTable table = namedQuery != null ? namedQuery : bindTable(named.nameParts());
                yield addTable(
                        table.renameColumns(named.columnNames()), Objects.requireNonNullElse(named.alias(), name));
            }
            case TableSyntax.Derived derived -> {
                BoundQuery query = new QueryBinder(
                                context, derived.isLateral() ? createScope(lateralFields) : outerScope, namedQueries)
                        .bindQuery(derived.query());
                yield addTable(query.toTable(context).renameColumns(derived.columnNames()), derived.alias());
            }
            case TableSyntax.Joined joined -> context.bindNested(() -> bindJoin(joined, lateralFields));
        };
    }

    private BoundTable bindTable(List<String> nameParts) {
        return SystemTable.findTable(nameParts, context.catalog)
                .map(table -> table.bindRows(context))
                .orElseGet(
                        () -> BoundTable.createScan(context.requireTable(TableNames.getTableName(nameParts)), context));
    }

    private Source addTable(BoundTable table, @Nullable String name) {
        if (name != null && !tableNames.add(name)) {
            throw createInvalidArgument("The table name %s occurs twice in FROM; give one an alias".formatted(name));
        }

        return new Source(table.relation(), table.createFields(name));
    }

    private Scope createScope(List<Field> fields) {
        return new Scope(outerScope, namedQueries, fields, Scope.Clause.ON);
    }

    private Source bindJoin(TableSyntax.Joined join, List<Field> lateralFields) {
        JoinType type = join.type();
        Source left = bindSource(join.left(), lateralFields);
        boolean allowsLateral = type == JoinType.INNER || type == JoinType.LEFT;
        Source right = bindSource(
                join.right(), allowsLateral ? Relations.concatenateLists(lateralFields, left.fields()) : lateralFields);
        if (join.isNatural() || !join.usingNames().isEmpty()) {
            return bindUsing(type, left, right, join.isNatural() ? listCommonNames(left, right) : join.usingNames());
        }
        List<Field> fields = Relations.concatenateLists(left.fields(), right.fields());
        Expression condition = join.condition() == null
                ? Expression.TRUE
                : new ExpressionBinder(context, createScope(fields)).bindCondition(join.condition(), "ON");
        return new Source(createJoin(type, left.relation(), right.relation(), condition), fields);
    }

    private Relation createJoin(JoinType type, Relation left, Relation right, Expression condition) {
        if (type == JoinType.RIGHT) {
            return createJoin(JoinType.LEFT, right, left, condition);
        }
        RelationBuilder leftBuilder = new RelationBuilder(context, left);
        if (type == JoinType.INNER) {
            leftBuilder.joinLateral(JoinKind.INNER, right);
            leftBuilder.addFilter(condition);
            return leftBuilder.getRelation();
        }
        RelationBuilder rightBuilder = new RelationBuilder(context, right);
        BitSet leftIds = left.getColumnIds();
        BitSet rightIds = right.getColumnIds();
        // A subquery that reads both sides makes the right side correlated with the left.
        Expression joinedCondition = joinSubqueries(
                condition,
                part -> context.subqueries.collectInputIds(List.of(part)).intersects(rightIds)
                        ? rightBuilder
                        : leftBuilder);
        Relation rightInput = rightBuilder.getRelation();
        if (!Relations.collectIds(Relations.findOuterColumns(rightInput)).intersects(leftIds)) {
            return new Relation.Join(
                    JoinKind.valueOf(type.name()), leftBuilder.getRelation(), rightInput, List.of(joinedCondition));
        }
        if (type == JoinType.FULL) {
            throw createUnsupported("A subquery that reads both sides of a FULL JOIN");
        }
        leftBuilder.setRelation(leftBuilder.getRelation());
        leftBuilder.joinLateral(JoinKind.LEFT, new Relation.Filter(rightInput, List.of(joinedCondition)));
        return leftBuilder.getRelation();
    }

    /** Joins each subquery of {@code expression} to the side that {@code selectSide} returns for it. */
    private static Expression joinSubqueries(Expression expression, Function<Expression, RelationBuilder> selectSide) {
        return Branch.ALL_ROWS.mapColumns(
                expression, (column, branch) -> selectSide.apply(column).joinSubqueries(column, branch));
    }

    private static List<String> listCommonNames(Source left, Source right) {
        return left.fields().stream()
                .filter(field ->
                        !field.needsQualifier() && Scope.findField(right.fields(), List.of(field.name())) != null)
                .map(Field::name)
                .toList();
    }

    /** Each pair of columns becomes one, which comes first and has the value of the side that is present. */
    private Source bindUsing(JoinType type, Source left, Source right, List<String> names) {
        Set<Field> pairedFields = new HashSet<>();
        List<Expression> conjuncts = new ArrayList<>();
        Map<String, Expression> valuesByName = new LinkedHashMap<>();
        for (String name : names) {
            List<Field> pair = List.of(requireField(left, name, "left"), requireField(right, name, "right"));
            if (!pairedFields.addAll(pair)) {
                throw createInvalidArgument("USING names the column %s more than once".formatted(name));
            }
            List<Operand> sides = Operand.ofAll(Lists.transform(pair, Field::column));
            conjuncts.add(new ComparisonBinder(context)
                    .bindComparison(ScalarFunction.EQUAL, sides.getFirst(), sides.getLast()));
            List<Expression> values = context.coercions.unifyOperands(sides, "USING");
            valuesByName.put(
                    pair.getFirst().name(),
                    switch (type) {
                        case INNER, LEFT -> values.getFirst();
                        case RIGHT -> values.getLast();
                        case FULL ->
                            Calls.createCall(
                                    ScalarFunction.COALESCE, values.getFirst().type(), values);
                    });
        }
        RelationBuilder builder = new RelationBuilder(
                context, createJoin(type, left.relation(), right.relation(), Expressions.combineConjuncts(conjuncts)));
        List<Field> fields = new ArrayList<>();
        valuesByName.forEach((name, value) -> fields.add(new Field(null, name, builder.toColumn(value), false)));
        for (Field field : Relations.concatenateLists(left.fields(), right.fields())) {
            fields.add(
                    pairedFields.contains(field)
                            ? new Field(field.tableName(), field.name(), field.column(), true)
                            : field);
        }
        return new Source(builder.getRelation(), fields);
    }

    private static Field requireField(Source source, String name, String side) {
        Field field = Scope.findField(source.fields(), List.of(name));
        if (field == null) {
            throw createInvalidArgument(
                    "USING names the column %s, which the %s side does not have".formatted(name, side));
        }
        return field;
    }
}
