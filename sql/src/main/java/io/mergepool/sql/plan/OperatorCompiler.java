package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.base.Enums;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.operator.AggregateFunction;
import io.mergepool.query.operator.AggregateOperator;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.JoinOperator;
import io.mergepool.query.operator.LimitOperator;
import io.mergepool.query.operator.LookupOperator;
import io.mergepool.query.operator.Operator;
import io.mergepool.query.operator.ProjectOperator;
import io.mergepool.query.operator.RowCursor;
import io.mergepool.query.operator.ScanOperator;
import io.mergepool.query.operator.ScanPredicate;
import io.mergepool.query.operator.SetOperator;
import io.mergepool.query.operator.SharedSnapshotOperator;
import io.mergepool.query.operator.SortOperator;
import io.mergepool.query.operator.Subquery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.RepeatUnion;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns one statement's relational algebra into operators. On the way down it moves predicates toward the scans and
 * tracks which columns are read, so that the shards return as little as possible.
 */
final class OperatorCompiler {
    private static final int MAX_RELATION_COUNT = 20_000;

    /** For each correlation variable in scope, the set that collects the columns read through it. */
    final Map<CorrelationId, BitSet> correlationScopes = new HashMap<>();

    /** Every use of a correlation variable so far. */
    final List<RexFieldAccess> correlatedReferences = new ArrayList<>();

    /** The subqueries that are not inside another one, in the order of compilation. */
    final List<Subquery> outermostSubqueries = new ArrayList<>();

    private final Set<Long> scannedTableIds = new HashSet<>();
    private final Set<Long> rescannedTableIds = new HashSet<>();
    private int relationCount;

    /** Compiles the whole query of a statement. */
    Operator compileQuery(RelNode relation) {
        Operator plan = compileSubquery(relation);
        return rescannedTableIds.isEmpty() ? plan : new SharedSnapshotOperator(plan, getRescannedTableIds());
    }

    Operator compileSubquery(RelNode relation) {
        return compileRelation(relation, List.of(), selectAllColumns(relation));
    }

    /** Returns the tables that the operators compiled so far may scan more than once in one execution. */
    Set<Long> getRescannedTableIds() {
        return Set.copyOf(rescannedTableIds);
    }

    /**
     * @param predicates conjuncts over the relation's output that its rows must satisfy
     * @param usedColumns the output columns that the consumer reads; not modified
     */
    private Operator compileRelation(RelNode relation, List<RexNode> predicates, BitSet usedColumns) {
        if (++relationCount > MAX_RELATION_COUNT) {
            throw createInvalidArgument(
                    "The statement expands to more than the limit of %d plan operators".formatted(MAX_RELATION_COUNT));
        }
        return switch (relation) {
            case TableScan scan -> compileScan(scan, predicates, usedColumns);
            case org.apache.calcite.rel.core.Filter filter -> compileFilter(filter, predicates, usedColumns);
            case Join join -> compileJoin(join, predicates, usedColumns);
            case Project project -> compileProject(project, predicates, usedColumns);
            default ->
                filterOutput(predicates, Set.of(), usedColumns, columns -> switch (relation) {
                    case org.apache.calcite.rel.core.Aggregate aggregate -> compileAggregate(aggregate);
                    case Sort sort -> compileSort(sort, columns);
                    case SetOp setOperation -> compileSetOperation(setOperation);
                    case org.apache.calcite.rel.core.Values values -> compileValues(values);
                    default -> throw createUnsupported(describeRelation(relation));
                });
        };
    }

    private static String describeRelation(RelNode relation) {
        return switch (relation) {
            case Correlate _ -> "A LATERAL join";
            case RepeatUnion _ -> "WITH RECURSIVE";
            default -> "The operation " + relation.getRelTypeName().replace("Logical", "");
        };
    }

    /** Applies {@code predicates} to the operator that {@code compileInput} returns for the columns that are needed. */
    private Operator filterOutput(
            List<RexNode> predicates,
            Set<CorrelationId> variables,
            BitSet usedColumns,
            Function<BitSet, Operator> compileInput) {
        if (predicates.isEmpty()) {
            return compileInput.apply(usedColumns);
        }
        BitSet inputColumns = (BitSet) usedColumns.clone();
        Expression condition = new ExpressionCompiler(this, inputColumns).compileConjunction(predicates, variables);
        return Operator.createFilter(compileInput.apply(inputColumns), condition);
    }

    private Operator compileFilter(
            org.apache.calcite.rel.core.Filter filter, List<RexNode> predicates, BitSet usedColumns) {
        List<RexNode> pushed = new ArrayList<>();
        List<RexNode> retained = new ArrayList<>();
        for (RexNode conjunct : RelOptUtil.conjunctions(filter.getCondition())) {
            (usesVariables(conjunct, filter.getVariablesSet()::contains) ? retained : pushed).add(conjunct);
        }
        (retained.isEmpty() ? pushed : retained).addAll(predicates);
        return filterOutput(
                retained,
                filter.getVariablesSet(),
                usedColumns,
                columns -> compileRelation(filter.getInput(), pushed, columns));
    }

    private Operator compileProject(Project project, List<RexNode> predicates, BitSet usedColumns) {
        List<RexNode> pushed = new ArrayList<>();
        List<RexNode> retained = new ArrayList<>();
        for (RexNode predicate : predicates) {
            boolean readsCopiesOnly = RelOptUtil.InputFinder.bits(predicate).asList().stream()
                    .allMatch(index -> project.getProjects().get(index) instanceof RexInputRef);
            if (readsCopiesOnly) {
                pushed.add(RelOptUtil.pushPastProject(predicate, project));
            } else {
                retained.add(predicate);
            }
        }
        return filterOutput(retained, Set.of(), usedColumns, columns -> {
            BitSet inputColumns = new BitSet();
            ExpressionCompiler compiler = new ExpressionCompiler(this, inputColumns);
            List<Expression> expressions = new ArrayList<>();
            for (RexNode node : project.getProjects()) {
                expressions.add(
                        columns.get(expressions.size())
                                ? compiler.compileCorrelating(node, project.getVariablesSet())
                                : ProjectOperator.UNUSED);
            }
            return new ProjectOperator(compileRelation(project.getInput(), pushed, inputColumns), expressions);
        });
    }

    private Operator compileScan(TableScan scan, List<RexNode> predicates, BitSet usedColumns) {
        TableDefinition table = scan.getTable().unwrapOrThrow(TenantSchema.WarehouseTable.class).definition;
        // A scan under a correlation variable runs once per outer row.
        if (!scannedTableIds.add(table.tableId()) || !correlationScopes.isEmpty()) {
            rescannedTableIds.add(table.tableId());
        }
        List<RexNode> uncorrelated = new ArrayList<>();
        List<RexNode> retained = new ArrayList<>();
        List<KeyPair> keyPairs = new ArrayList<>();
        for (RexNode predicate : predicates) {
            KeyPair pair = KeyPair.match(
                    predicate,
                    node -> !isCorrelated(node),
                    node -> RelOptUtil.InputFinder.bits(node).isEmpty());
            if (!isCorrelated(predicate)) {
                uncorrelated.add(predicate);
            } else if (pair != null) {
                keyPairs.add(pair);
            } else {
                retained.add(predicate);
            }
        }
        if (keyPairs.isEmpty()) {
            return createScan(table, predicates, usedColumns);
        }
        ScanOperator directScan = createScan(table, predicates, usedColumns);
        if (table.schema().keyColumnIndexes().stream().allMatch(directScan.predicate()::isColumnConstant)) {
            return directScan;
        }
        return filterOutput(retained, Set.of(), usedColumns, columns -> {
            BitSet scanColumns = (BitSet) columns.clone();
            ExpressionCompiler compiler = new ExpressionCompiler(this, scanColumns);
            List<Expression> keys = keyPairs.stream()
                    .map(pair -> compiler.compileKey(pair.first(), pair.second()))
                    .toList();
            List<Expression> probeValues = keyPairs.stream()
                    .map(pair -> compiler.compileKey(pair.second(), pair.first()))
                    .toList();
            return new LookupOperator(createScan(table, uncorrelated, scanColumns), keys, probeValues);
        });
    }

    private ScanOperator createScan(TableDefinition table, List<RexNode> predicates, BitSet usedColumns) {
        List<Integer> columnIndexes = usedColumns.isEmpty()
                ? List.of(table.schema().keyColumnIndexes().getFirst())
                : usedColumns.stream().boxed().toList();
        return new ScanOperator(table, compilePredicate(table, predicates), columnIndexes, false);
    }

    ScanPredicate compilePredicate(TableDefinition table, List<RexNode> predicates) {
        BitSet predicateColumns = new BitSet();
        ExpressionCompiler compiler = new ExpressionCompiler(this, predicateColumns);
        List<ScanPredicate.Conjunct> conjuncts = predicates.stream()
                .map(node -> new ScanPredicate.Conjunct(
                        compiler.compileExpression(node), ConditionExtractor.extractCondition(node, false, compiler)))
                .toList();
        return new ScanPredicate(
                table.schema(), conjuncts, predicateColumns.stream().boxed().toList());
    }

    private Operator compileJoin(Join join, List<RexNode> predicates, BitSet usedColumns) {
        JoinRelType type = join.getJoinType();
        if (!Set.of(JoinRelType.INNER, JoinRelType.LEFT, JoinRelType.RIGHT, JoinRelType.FULL)
                .contains(type)) {
            throw createUnsupported("The join type " + type);
        }
        int leftCount = join.getLeft().getRowType().getFieldCount();
        int totalCount = join.getRowType().getFieldCount();
        boolean preservesLeft = type.generatesNullsOnRight();
        boolean preservesRight = type.generatesNullsOnLeft();
        Predicate<RexNode> isOnLeft = node -> RelOptUtil.InputFinder.bits(node).length() <= leftCount
                && !usesVariables(node, join.getVariablesSet()::contains);
        Predicate<RexNode> isOnRight = node -> RelOptUtil.InputFinder.bits(node).nextSetBit(0) >= leftCount
                && !usesVariables(node, join.getVariablesSet()::contains);
        List<RexNode> leftPredicates = new ArrayList<>();
        List<RexNode> rightPredicates = new ArrayList<>();
        List<RexNode> retained = new ArrayList<>();
        List<RexNode> conditions = new ArrayList<>(RelOptUtil.conjunctions(join.getCondition()));
        for (RexNode predicate : predicates) {
            if (type == JoinRelType.INNER) {
                conditions.add(predicate);
            } else if (!preservesRight && isOnLeft.test(predicate)) {
                leftPredicates.add(predicate);
            } else if (!preservesLeft && isOnRight.test(predicate)) {
                rightPredicates.add(RexUtil.shift(predicate, -leftCount));
            } else {
                retained.add(predicate);
            }
        }
        List<KeyPair> keyPairs = new ArrayList<>();
        List<RexNode> residual = new ArrayList<>();
        for (RexNode condition : conditions) {
            KeyPair pair = KeyPair.match(condition, isOnLeft, isOnRight);
            if (!preservesLeft && isOnLeft.test(condition)) {
                leftPredicates.add(condition);
            } else if (!preservesRight && isOnRight.test(condition)) {
                rightPredicates.add(RexUtil.shift(condition, -leftCount));
            } else if (pair != null) {
                keyPairs.add(new KeyPair(pair.first(), RexUtil.shift(pair.second(), -leftCount)));
            } else {
                residual.add(condition);
            }
        }
        return filterOutput(retained, Set.of(), usedColumns, outputColumns -> {
            BitSet columns = (BitSet) outputColumns.clone();
            Expression condition =
                    new ExpressionCompiler(this, columns).compileConjunction(residual, join.getVariablesSet());
            return new JoinOperator(
                    compileJoinSide(join.getLeft(), leftPredicates, columns.get(0, leftCount), keyPairs, preservesLeft),
                    compileJoinSide(
                            join.getRight(),
                            rightPredicates,
                            columns.get(leftCount, totalCount),
                            keyPairs.stream()
                                    .map(pair -> new KeyPair(pair.second(), pair.first()))
                                    .toList(),
                            preservesRight),
                    condition);
        });
    }

    private JoinOperator.Side compileJoinSide(
            RelNode input, List<RexNode> predicates, BitSet columns, List<KeyPair> keyPairs, boolean isPreserved) {
        ExpressionCompiler compiler = new ExpressionCompiler(this, columns);
        List<Expression> keys = keyPairs.stream()
                .map(pair -> compiler.compileKey(pair.first(), pair.second()))
                .toList();
        return new JoinOperator.Side(
                compileRelation(input, predicates, columns), input.getRowType().getFieldCount(), keys, isPreserved);
    }

    private Operator compileAggregate(org.apache.calcite.rel.core.Aggregate aggregate) {
        if (aggregate.getGroupSets().size() != 1) {
            throw createUnsupported("GROUP BY with ROLLUP, CUBE or GROUPING SETS");
        }
        BitSet inputColumns = aggregate.getGroupSet().toBitSet();
        List<AggregateFunction> functions = new ArrayList<>();
        for (AggregateCall call : aggregate.getAggCallList()) {
            String name = call.getAggregation().getKind().name();
            AggregateFunction.Kind kind =
                    Enums.getIfPresent(AggregateFunction.Kind.class, name).orNull();
            if (kind == null || call.getArgList().size() > 1 || call.distinctKeys != null) {
                throw createUnsupported("The aggregate %s with %d argument(s)"
                        .formatted(
                                call.getAggregation().getName(),
                                call.getArgList().size()));
            }
            call.getArgList().forEach(inputColumns::set);
            if (call.hasFilter()) {
                inputColumns.set(call.filterArg);
            }
            int argumentIndex =
                    call.getArgList().isEmpty() ? -1 : call.getArgList().getFirst();
            functions.add(new AggregateFunction(
                    kind, argumentIndex, call.isDistinct(), call.filterArg, TypeSystem.toColumnType(call.getType())));
        }
        Operator input = compileRelation(aggregate.getInput(), List.of(), inputColumns);
        return new AggregateOperator(input, aggregate.getGroupSet().asList(), functions);
    }

    private Operator compileSort(Sort sort, BitSet usedColumns) {
        List<SortOperator.SortKey> keys = sort.getCollation().getFieldCollations().stream()
                .map(field -> new SortOperator.SortKey(
                        field.getFieldIndex(),
                        field.getDirection().isDescending(),
                        field.nullDirection == RelFieldCollation.NullDirection.FIRST))
                .toList();
        BitSet inputColumns = (BitSet) usedColumns.clone();
        keys.forEach(key -> inputColumns.set(key.columnIndex()));
        Operator input = compileRelation(sort.getInput(), List.of(), inputColumns);
        Operator sorted = keys.isEmpty() ? input : sortOutput(input, keys);
        if (sort.offset == null && sort.fetch == null) {
            return sorted;
        }
        ExpressionCompiler compiler = new ExpressionCompiler(this, new BitSet());
        return new LimitOperator(
                sorted,
                sort.offset == null ? null : compiler.compileExpression(sort.offset),
                sort.fetch == null ? null : compiler.compileExpression(sort.fetch));
    }

    private static Operator sortOutput(Operator input, List<SortOperator.SortKey> keys) {
        ScanOperator scan = input.findScan();
        if (scan != null && keys.stream().noneMatch(SortOperator.SortKey::isDescending)) {
            List<Integer> tableColumns = keys.stream()
                    .map(key -> input.findTableColumn(key.columnIndex()))
                    .toList();
            if (scan.isKeyOrderSortedBy(tableColumns)) {
                return input.withKeyOrder();
            }
        }
        return new SortOperator(input, keys);
    }

    private Operator compileSetOperation(SetOp operation) {
        SetOperator.Kind kind = SetOperator.Kind.valueOf(operation.kind.name());
        List<Operator> inputs = new ArrayList<>();
        for (RelNode input : operation.getInputs()) {
            List<Expression> casts = new ArrayList<>();
            for (RelDataTypeField field : operation.getRowType().getFieldList()) {
                casts.add(FunctionCompiler.createCast(
                        new Expression.ColumnReference(field.getIndex()), TypeSystem.toColumnType(field.getType())));
            }
            inputs.add(new ProjectOperator(compileSubquery(input), casts));
        }
        if (kind == SetOperator.Kind.UNION) {
            return uniteInputs(inputs, operation.all);
        }
        return inputs.stream()
                .reduce((left, right) -> new SetOperator(kind, operation.all, left, right))
                .orElseThrow();
    }

    /** Builds a balanced tree: a long VALUES list with expressions is a union of one input per row. */
    private static Operator uniteInputs(List<Operator> inputs, boolean keepsDuplicates) {
        int middle = inputs.size() / 2;
        return middle == 0
                ? inputs.getFirst()
                : new SetOperator(
                        SetOperator.Kind.UNION,
                        keepsDuplicates,
                        uniteInputs(inputs.subList(0, middle), true),
                        uniteInputs(inputs.subList(middle, inputs.size()), true));
    }

    private static Operator compileValues(org.apache.calcite.rel.core.Values values) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (List<RexLiteral> tuple : values.getTuples()) {
            rows.add(tuple.stream().map(Literals::getValue).toArray());
        }
        return (context, rowLimit) -> RowCursor.fromRows(rows, context);
    }

    private static BitSet selectAllColumns(RelNode relation) {
        return ImmutableBitSet.range(relation.getRowType().getFieldCount()).toBitSet();
    }

    private boolean isCorrelated(RexNode node) {
        return !correlationScopes.isEmpty() && usesVariables(node, correlationScopes::containsKey);
    }

    /** Returns whether {@code node} or a subquery in it reads a variable that satisfies {@code isSelected}. */
    private static boolean usesVariables(RexNode node, Predicate<CorrelationId> isSelected) {
        return switch (node) {
            case RexFieldAccess access -> usesVariables(access.getReferenceExpr(), isSelected);
            case RexCorrelVariable variable -> isSelected.test(variable.id);
            case RexSubQuery subquery
            when RelOptUtil.getVariablesUsed(subquery.rel).stream().anyMatch(isSelected) -> true;
            case RexCall call -> call.getOperands().stream().anyMatch(operand -> usesVariables(operand, isSelected));
            default -> false;
        };
    }

    /** The two sides of an equality that a hash table can evaluate. */
    private record KeyPair(RexNode first, RexNode second) {
        static @Nullable KeyPair match(RexNode node, Predicate<RexNode> isFirst, Predicate<RexNode> isSecond) {
            if (node instanceof RexCall call && call.getKind() == SqlKind.EQUALS) {
                for (int firstIndex = 0; firstIndex < 2; firstIndex++) {
                    KeyPair pair = new KeyPair(
                            call.getOperands().get(firstIndex),
                            call.getOperands().get(1 - firstIndex));
                    if (isFirst.test(pair.first()) && isSecond.test(pair.second())) {
                        return pair;
                    }
                }
            }
            return null;
        }
    }
}
