package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.optimize.ErrorDeferrer;
import io.mergepool.sql.optimize.Optimizer;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.parse.ParsedStatement;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.PlanningTimer;
import io.mergepool.sql.relation.Relation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the binders of one statement share. For one thread. */
final class BindContext {
    private static final int MAX_QUERY_COUNT = 1000;
    private static final int MAX_PLAN_DEPTH = 400;

    /** Folding may copy a constant at each of its uses. A request holds half of this. */
    private static final long MAX_TEXT_LENGTH = 2L * SqlLimits.MAX_WRITE_BYTES;

    final ParsedStatement statement;
    final Catalog catalog;
    final ColumnAllocator allocator = new ColumnAllocator(this::countNodes);
    final Coercions coercions = new Coercions(allocator);
    final Subqueries subqueries = new Subqueries(allocator);
    final ErrorDeferrer errorDeferrer = new ErrorDeferrer(allocator);

    private final Map<String, TableDefinition> tablesByName = new TreeMap<>(Identifiers.ORDER);
    private final Set<Long> scannedTableIds = new HashSet<>();
    private final BitSet untypedNullIds = new BitSet();
    private final List<BitSet> resolvedNameCollectors = new ArrayList<>();
    private final Instant startTime;
    private final boolean hasBoundParameters;
    private @Nullable Object[] parameters = {};
    private boolean subtractsOffsets;
    private boolean hasSelectedNullTyping;
    private boolean defersParameterTypes;
    private boolean hasReadParameter;
    private boolean hasSubquery;
    private int timeReadCount;
    private int queryCount;
    private long nodeCount;
    private long textLength;
    private int depth;

    /** @param hasBoundParameters false while a statement is described, with NULL for each parameter */
    BindContext(ParsedStatement statement, Catalog catalog, Instant startTime, boolean hasBoundParameters) {
        this.hasBoundParameters = hasBoundParameters;
        this.statement = statement;
        this.catalog = catalog;
        this.startTime = startTime;
    }

    /** Starts binding the statement for one row of parameters. */
    void setParameters(@Nullable Object[] values) {
        if (values.length != statement.parameterCount()) {
            throw createInvalidArgument("The statement has %d parameters, but %d values are bound"
                    .formatted(statement.parameterCount(), values.length));
        }
        parameters = values;
        coercions.startExecution(values);
        hasSelectedNullTyping = false;
        nodeCount = 0;
        textLength = 0;
        queryCount = 0;
    }

    boolean hasReadParameter() {
        return hasReadParameter;
    }

    void recordSubquery() {
        hasSubquery = true;
    }

    /** Unlike {@link #subqueries}, also counts one that the values of the parameters have made a constant. */
    boolean hasSubquery() {
        return hasSubquery;
    }

    Operand getParameter(int index) {
        hasReadParameter = true;
        return switch (parameters[index]) {
            case DeclaredParameter declared -> bindDeclaredParameter(declared, index);
            case IntervalParameter interval -> Intervals.requireInterval(new Operand.Untyped(interval.text(), index));
            case ClientDate date -> Operand.of(coercions.times.bindParameter(date));
            case null, default -> bindLiteralParameter(parameters[index], index);
        };
    }

    private Operand bindDeclaredParameter(DeclaredParameter parameter, int index) {
        Object value = parameter.value();
        return switch (parameter.kind()) {
            case DOUBLE -> new Operand.Untyped(value, index, true);
            case DECIMAL -> value == null ? Operand.of(TypeRules.NULL_DECIMAL) : bindLiteralParameter(value, index);
            default -> Operand.of(new Constant(value, new ColumnType(parameter.kind(), 0, 0)));
        };
    }

    private Operand bindLiteralParameter(@Nullable Object value, int index) {
        countText(value);
        return value == null
                        || value instanceof String
                        || value instanceof Double
                        || value instanceof Float
                        || SqlValues.isOversized(value)
                ? new Operand.Untyped(value, index)
                : Operand.of(TypeRules.createLiteral(value));
    }

    /** Returns the value of a constant argument, or {@code placeholder} if that depends on an unbound parameter. */
    Object requireConstant(Operand operand, ColumnType type, Object placeholder, String description) {
        Object value = findConstant(operand, type, description);
        if (value == null && hasBoundParameters) {
            throw createInvalidArgument(description + " cannot be NULL");
        }
        return value == null ? placeholder : value;
    }

    @Nullable
    Object findConstant(Operand operand, ColumnType type, String description) {
        Expression expression = Simplifier.simplifyExpression(coercions.coerceTo(operand, type, description));
        if (!Expressions.collectColumns(expression).isEmpty()) {
            throw createInvalidArgument(description + " must be a constant");
        }
        return Calls.evaluateConstant(expression);
    }

    /** Notes that {@code column} is a NULL literal in all rows, so that each use can give it a type. */
    void recordUntypedNull(ColumnReference column) {
        untypedNullIds.set(column.index());
    }

    Operand restoreUntypedNull(Operand operand) {
        return operand instanceof Operand.Typed(ColumnReference column) && untypedNullIds.get(column.index())
                ? Operand.NULL
                : operand;
    }

    /** Calls {@code binder}, and adds each column to which it resolves a name, also in a subquery, to {@code columnIds}. */
    <T> T collectResolvedNames(BitSet columnIds, Supplier<T> binder) {
        resolvedNameCollectors.add(columnIds);
        T result = binder.get();
        resolvedNameCollectors.removeLast();
        return result;
    }

    void recordResolvedName(Operand operand) {
        if (operand instanceof Operand.Typed(ColumnReference column)) {
            resolvedNameCollectors.forEach(columnIds -> columnIds.set(column.index()));
        }
    }

    Constant readStartTime() {
        timeReadCount++;
        return new Constant(startTime, ColumnType.TIMESTAMP);
    }

    int getTimeReadCount() {
        return timeReadCount;
    }

    /** Returns the same table for each use of a name, even if it is dropped and created meanwhile. */
    TableDefinition requireTable(String tableName) {
        return tablesByName.computeIfAbsent(
                tableName, name -> catalog.findTable(name).orElseThrow(() -> SqlErrors.createTableNotFound(name)));
    }

    PlanNode createPlan(Relation relation, List<Expression> outputs) {
        PlanNode plan =
                Optimizer.createPlan(errorDeferrer.redirectSharedSubplans(relation), outputs, catalog::getStatistics);
        if (measureDepth(plan, new IdentityHashMap<>()) > MAX_PLAN_DEPTH) {
            throw createPlanDepthError();
        }
        return plan;
    }

    private static int measureDepth(PlanNode plan, IdentityHashMap<PlanNode, Integer> depthsByNode) {
        Integer planDepth = depthsByNode.get(plan);
        if (planDepth == null) {
            planDepth = 1;
            for (PlanNode input : plan.getInputs()) {
                planDepth = Math.max(planDepth, 1 + measureDepth(input, depthsByNode));
            }
            depthsByNode.put(plan, planDepth);
        }
        return planDepth;
    }

    static MergepoolException createPlanDepthError() {
        return createInvalidArgument(
                "The statement's joins and subqueries are nested deeper than the limit of %d operators"
                        .formatted(MAX_PLAN_DEPTH));
    }

    void countScan(TableDefinition table) {
        scannedTableIds.add(table.tableId());
        countNodes(table.schema().columns().size());
    }

    boolean hasScan(TableDefinition table) {
        return scannedTableIds.contains(table.tableId());
    }

    /** Makes a NULL parameter in "time - ?" or "? + interval" stand for days or an interval, and not for a time. */
    void subtractOffsets() {
        subtractsOffsets = true;
    }

    /**
     * Returns whether {@code operand} is a NULL that stands for days or an interval. A bound NULL does so if the statement
     * is valid only that way.
     */
    boolean isOffset(Operand.Untyped operand) {
        if (operand.value() != null || operand.parameterIndex() == Operand.NO_PARAMETER) {
            return false;
        }
        if (hasBoundParameters && !hasSelectedNullTyping) {
            hasSelectedNullTyping = true;
            subtractsOffsets = !canBindStatement(false) && canBindStatement(true);
        }
        return subtractsOffsets;
    }

    private boolean canBindStatement(boolean areNullsOffsets) {
        BindContext trial = new BindContext(statement, catalog, startTime, false);
        trial.tablesByName.putAll(tablesByName);
        trial.subtractsOffsets = areNullsOffsets;
        return StatementPlanner.canBindStatement(trial, parameters);
    }

    /** Makes arithmetic on unbound parameters and integer constants leave the parameters' type to its own use. */
    void deferParameterTypes() {
        defersParameterTypes = true;
    }

    boolean defersParameterTypes() {
        return defersParameterTypes;
    }

    void countQuery() {
        if (++queryCount > MAX_QUERY_COUNT) {
            throw createInvalidArgument(
                    "The statement expands to more than the limit of %d SELECT clauses".formatted(MAX_QUERY_COUNT));
        }
    }

    /** Accounts for one more use of {@code operand}. Nesting operators that repeat an operand is exponential. */
    Operand countCopy(Operand operand) {
        switch (operand) {
            case Operand.Typed(Expression expression) -> {
                int copiedNodeCount = Expressions.countNodes(expression);
                countNodes(copiedNodeCount - 1);
                addTextLength(
                        (Expressions.measureSize(expression) - copiedNodeCount) * Expressions.CHARACTERS_PER_NODE);
            }
            case Operand.Row row -> row.elements().forEach(this::countCopy);
            case Operand.Interval interval ->
                Operand.ofAll(List.of(interval.months(), interval.days(), interval.micros()))
                        .forEach(this::countCopy);
            case Operand.Untyped untyped -> countText(untyped.value());
        }
        return operand;
    }

    private void countText(@Nullable Object value) {
        addTextLength(value instanceof String text ? text.length() : 0);
    }

    private void addTextLength(long addedLength) {
        textLength += addedLength;
        if (textLength > MAX_TEXT_LENGTH) {
            throw createInvalidArgument("The statement expands to more than the limit of %d characters of text values"
                    .formatted(MAX_TEXT_LENGTH));
        }
    }

    void countNodes(int addedCount) {
        nodeCount += addedCount;
        if (nodeCount > SqlLimits.MAX_SYNTAX_NODE_COUNT) {
            throw createInvalidArgument("The statement expands to more than the limit of %d names, values and operators"
                    .formatted(SqlLimits.MAX_SYNTAX_NODE_COUNT));
        }
    }

    /** Binds a node of the syntax tree, within the limits on their number and depth. */
    <T> T bindNested(Supplier<T> binder) {
        PlanningTimer.checkActive();
        countNodes(1);
        SqlErrors.checkExpressionDepth(++depth);
        T result = binder.get();
        depth--;
        return result;
    }
}
