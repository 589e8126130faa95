package io.mergepool.sql.bind;

import static java.util.Objects.requireNonNull;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.ParsedStatement;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.parse.TableNames;
import io.mergepool.sql.parse.TableSyntax;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Relations;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The reusable plan of a query of one table whose parameters are all in WHERE, such as a lookup. An execution binds only
 * that condition, with its own values and types, and adds it to the scan. Immutable.
 */
public final class QueryTemplate {
    private final ParsedStatement statement;
    private final ExpressionSyntax where;
    private final TableDefinition table;
    private final List<Scope.Field> fields;
    private final StatementPlan.Query unfilteredQuery;

    private QueryTemplate(
            ParsedStatement statement,
            ExpressionSyntax where,
            TableDefinition table,
            List<Scope.Field> fields,
            StatementPlan.Query unfilteredQuery) {
        this.statement = statement;
        this.where = where;
        this.table = table;
        this.fields = fields;
        this.unfilteredQuery = unfilteredQuery;
    }

    /** Returns nothing for any other query. {@code parameters} are those of any one execution. */
    public static Optional<QueryTemplate> tryCreate(
            ParsedStatement statement, Catalog catalog, @Nullable Object[] parameters) {
        if (!(statement.syntax() instanceof StatementSyntax.Query query)) {
            return Optional.empty();
        }
        QuerySyntax.Ordered ordered = query.query() instanceof QuerySyntax.Ordered given
                ? given
                : new QuerySyntax.Ordered(query.query(), List.of(), null, null);
        if (!(ordered.query() instanceof QuerySyntax.Select select)
                || !(select.from() instanceof TableSyntax.Named from)
                || !from.columnNames().isEmpty()
                || select.where() == null
                || SystemTable.findTable(from.nameParts(), catalog).isPresent()) {
            return Optional.empty();
        }
        BindContext context = new BindContext(statement, catalog, Instant.EPOCH, true);
        context.setParameters(parameters);
        TableDefinition table = context.requireTable(TableNames.getTableName(from.nameParts()));
        // These are the context's first columns, so their identifiers equal their indexes in the table.
        List<Scope.Field> fields = BoundTable.createScan(table, context)
                .createFields(Objects.requireNonNullElse(from.alias(), table.name()));
        QuerySyntax unfiltered = new QuerySyntax.Select(
                select.isDistinct(),
                select.distinctKeys(),
                select.items(),
                from,
                null,
                select.groupBy(),
                select.having(),
                select.windowsByName(),
                select.qualify());
        StatementPlan.Query plan = StatementPlanner.planQuery(
                context, new QuerySyntax.Ordered(unfiltered, ordered.order(), ordered.offset(), ordered.limit()));
        if (context.hasReadParameter() || context.getTimeReadCount() > 0 || addFilter(plan.plan(), List.of()) == null) {
            return Optional.empty();
        }
        QueryTemplate template = new QueryTemplate(statement, select.where(), table, fields, plan);
        template.bindCondition(context);
        return Optional.of(template).filter(_ -> !context.hasSubquery());
    }

    /** Returns false once the table's name refers to another table or schema. */
    public boolean isCurrent(Catalog catalog) {
        return catalog.findTable(table.name()).filter(table::equals).isPresent();
    }

    public String getTableName() {
        return table.name();
    }

    /** Returns whether the condition only compares columns with values, so that planning and selecting keys take microseconds. */
    public boolean hasSimpleCondition() {
        return isSimpleCondition(where);
    }

    private static boolean isSimpleCondition(ExpressionSyntax condition) {
        return condition instanceof ExpressionSyntax.Operation operation
                && switch (operation.operator()) {
                    case AND -> operation.operands().stream().allMatch(QueryTemplate::isSimpleCondition);
                    case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                        operation.operands().stream().allMatch(QueryTemplate::isSimpleOperand);
                    default -> false;
                };
    }

    private static boolean isSimpleOperand(ExpressionSyntax operand) {
        return switch (operand) {
            case ExpressionSyntax.RowConstructor row ->
                row.elements().stream().allMatch(QueryTemplate::isSimpleOperand);
            case ExpressionSyntax.ColumnName _,
                    ExpressionSyntax.Parameter _,
                    ExpressionSyntax.Literal _,
                    ExpressionSyntax.UntypedLiteral _ -> true;
            default -> false;
        };
    }

    /** Returns a measure of the heap size, in columns. */
    public int countColumns() {
        return fields.size() + unfilteredQuery.columns().size();
    }

    public StatementPlan.Query planQuery(Catalog catalog, @Nullable Object[] parameters, Instant startTime) {
        BindContext context = new BindContext(statement, catalog, startTime, true);
        context.setParameters(parameters);
        return new StatementPlan.Query(
                unfilteredQuery.columns(), requireNonNull(addFilter(unfilteredQuery.plan(), bindCondition(context))));
    }

    private List<Expression> bindCondition(BindContext context) {
        Scope scope = new Scope(null, NamedQueries.NONE, fields, Scope.Clause.WHERE);
        return Simplifier.simplifyFilter(List.of(new ExpressionBinder(context, scope).bindCondition(where, "WHERE")));
    }

    /** Returns null unless {@code plan} is a chain of simple operators above one scan. */
    private static @Nullable PlanNode addFilter(PlanNode plan, List<Expression> conjuncts) {
        if (plan instanceof PlanNode.Scan scan) {
            return conjuncts.contains(Expression.FALSE)
                    ? new PlanNode.Values(scan.getColumnTypes(), List.of())
                    : new PlanNode.Scan(
                            scan.table(),
                            scan.columnIndexes(),
                            Expressions.combineConjuncts(
                                    Relations.concatenateLists(conjuncts, Expressions.splitConjuncts(scan.filter()))));
        }
        PlanNode input =
                plan.getInputs().size() == 1 ? addFilter(plan.getInputs().getFirst(), conjuncts) : null;
        if (input == null) {
            return null;
        }
        return switch (plan) {
            case PlanNode.Filter filter -> new PlanNode.Filter(input, filter.condition());
            case PlanNode.Project project -> new PlanNode.Project(input, project.expressions());
            case PlanNode.Aggregate aggregate ->
                new PlanNode.Aggregate(input, aggregate.groupIndexes(), aggregate.aggregates());
            case PlanNode.Sort sort -> new PlanNode.Sort(input, sort.keys(), sort.rowLimit());
            case PlanNode.Limit limit -> new PlanNode.Limit(input, limit.offset(), limit.rowLimit());
            default -> null;
        };
    }
}
