package io.mergepool.sql.optimize;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.mergepool.format.vector.Values;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Estimates row counts from table sizes, primary keys and column ranges, assuming uniform, independent columns. */
final class CardinalityEstimator {
    static final double DEFAULT_SELECTIVITY = 0.3;

    private static final double EQUALITY_SELECTIVITY = 0.05;
    private static final double MAX_ROW_COUNT = 1e30;
    private static final double ROWS_PER_GROUP = 10;

    /** A key would not be composite unless its first column repeated. */
    private static final double MIN_ROWS_PER_KEY_PREFIX = 4;

    private final Function<TableDefinition, TableStatistics> statisticsSource;
    private final Map<Long, TableStatistics> statisticsByTableId = new HashMap<>();
    private final Map<Expression, Relation.Scan> scansByColumn = new HashMap<>();
    private final IdentityHashMap<Relation, Double> rowCounts = new IdentityHashMap<>();

    CardinalityEstimator(Function<TableDefinition, TableStatistics> statisticsSource) {
        this.statisticsSource = statisticsSource;
    }

    static double clampRowCount(double rowCount) {
        return Math.clamp(rowCount, 1, MAX_ROW_COUNT);
    }

    static List<ColumnReference> getKeyColumns(Relation.Scan scan) {
        return scan.table().schema().keyColumnIndexes().stream()
                .map(scan.columns()::get)
                .toList();
    }

    /** Records the estimate of an inner join. */
    void setRows(Relation relation, double rowCount) {
        rowCounts.put(relation, rowCount);
    }

    double estimateRows(Relation relation) {
        Double rowCount = rowCounts.get(relation);
        if (rowCount == null) {
            rowCount = clampRowCount(computeRows(relation));
            rowCounts.put(relation, rowCount);
        }
        return rowCount;
    }

    private double computeRows(Relation relation) {
        double inputRowCount = 0;
        for (Relation input : relation.getInputs()) {
            inputRowCount += estimateRows(input);
        }
        return switch (relation) {
            case Relation.Scan scan -> {
                scan.columns().forEach(column -> scansByColumn.put(column, scan));
                yield (double) getStatistics(scan).rowCount();
            }
            case Relation.Rows rows -> rows.rows().size();
            case Relation.Filter filter ->
                Math.min(inputRowCount * estimateSelectivity(filter.conjuncts()), countSelectedKeys(filter));
            case Relation.Aggregate aggregate -> {
                double groupCount = 1;
                for (ColumnReference group : aggregate.groups()) {
                    groupCount *= findValueCount(group).orElse(inputRowCount / ROWS_PER_GROUP);
                }
                yield Math.min(groupCount, inputRowCount);
            }
            case Relation.Order order -> Math.min(inputRowCount, (double) order.rowLimit());
            case Relation.Join join ->
                switch (join.kind()) {
                    case SEMI -> estimateRows(join.left()) * estimateMatchFraction(join);
                    case ANTI ->
                        estimateRows(join.left()) * Math.max(DEFAULT_SELECTIVITY, 1 - estimateMatchFraction(join));
                    case MARK -> estimateRows(join.left());
                    case LEFT -> estimateRows(join.left()) * Math.max(1, estimateMatchCount(join));
                    case INNER, FULL -> Math.max(estimateRows(join.left()), estimateRows(join.right()));
                };
            case Relation.Compute _, Relation.Window _, Relation.Union _, Relation.Shared _ -> inputRowCount;
        };
    }

    private double estimateMatchFraction(Relation.Join join) {
        return Math.min(1, estimateMatchCount(join));
    }

    /** Returns the mean number of right rows that match a left row. */
    private double estimateMatchCount(Relation.Join join) {
        double rightRowCount = estimateRows(join.right());
        double valueCount = 1;
        for (Expression conjunct : join.conjuncts()) {
            Predicates.Equality equality =
                    Predicates.findEquality(conjunct, join.right().getColumnIds());
            if (equality != null) {
                valueCount = Math.max(
                        valueCount, estimateJoinValues(List.of(equality.left(), equality.right()), rightRowCount));
            }
        }
        return rightRowCount / valueCount;
    }

    /** Returns the number of keys to which {@code filter} restricts a scan, or infinity. */
    private static double countSelectedKeys(Relation.Filter filter) {
        if (!(filter.input() instanceof Relation.Scan scan)) {
            return Double.POSITIVE_INFINITY;
        }
        double keyCount = 1;
        for (ColumnReference column : getKeyColumns(scan)) {
            double valueCount = Double.POSITIVE_INFINITY;
            for (Expression conjunct : filter.conjuncts()) {
                if (conjunct instanceof Call call
                        && (call.function() == ScalarFunction.EQUAL || call.function() == ScalarFunction.IN)
                        && call.arguments().getFirst().equals(column)
                        && call.arguments().getLast() instanceof Constant) {
                    valueCount = call.arguments().size() - 1;
                }
            }
            keyCount *= valueCount;
        }
        return keyCount;
    }

    /**
     * Returns the number of values from which the equal {@code members} of a join are drawn. That is the size of the
     * table whose primary key one of them is, and otherwise the least bound that is known, or {@code defaultCount}.
     */
    double estimateJoinValues(Collection<Expression> members, double defaultCount) {
        double keyCount = 0;
        double leastCount = Double.POSITIVE_INFINITY;
        for (Expression member : members) {
            Expression column = removeCast(member);
            Relation.Scan scan = scansByColumn.get(column);
            if (scan != null) {
                double valueCount = findValueCount(column).orElse(estimateRows(scan));
                keyCount = isPrimaryKey(column, scan) ? Math.max(keyCount, valueCount) : keyCount;
                leastCount = Math.min(leastCount, valueCount);
            }
        }
        return keyCount > 0 ? keyCount : Double.isFinite(leastCount) ? leastCount : defaultCount;
    }

    private double estimateSelectivity(List<Expression> conjuncts) {
        double selectivity = 1;
        Map<Expression, Double> rangeFractions = new LinkedHashMap<>();
        for (Expression conjunct : conjuncts) {
            OptionalDouble fraction = conjunct instanceof Call call ? findRangeFraction(call) : OptionalDouble.empty();
            if (fraction.isPresent()) {
                // A lower and an upper bound exclude disjoint parts of the range.
                rangeFractions.merge(
                        ((Call) conjunct).arguments().getFirst(),
                        fraction.getAsDouble(),
                        (first, second) -> first + second - 1);
            } else {
                selectivity *= estimateCondition(conjunct);
            }
        }
        for (double fraction : rangeFractions.values()) {
            selectivity *= Math.max(fraction, 0.001);
        }
        return selectivity;
    }

    private double estimateCondition(Expression condition) {
        if (!(condition instanceof Call call)) {
            return 0.5;
        }
        List<Expression> arguments = call.arguments();
        double valueFraction = 1 / findValueCount(arguments.getFirst()).orElse(1 / EQUALITY_SELECTIVITY);
        return switch (call.function()) {
            case AND -> estimateSelectivity(arguments);
            case OR ->
                Math.min(
                        1,
                        arguments.stream()
                                .mapToDouble(disjunct -> estimateSelectivity(List.of(disjunct)))
                                .sum());
            case NOT -> Math.max(EQUALITY_SELECTIVITY, 1 - estimateCondition(arguments.getFirst()));
            case EQUAL, IN -> Math.min(1, valueFraction * (arguments.size() - 1));
            case NOT_EQUAL -> 1 - EQUALITY_SELECTIVITY;
            case LIKE, IS_NULL -> EQUALITY_SELECTIVITY;
            default -> DEFAULT_SELECTIVITY;
        };
    }

    private OptionalDouble findRangeFraction(Call call) {
        ScalarFunction function = call.function();
        if (!function.isComparison() || function.acceptsOrder(-1) == function.acceptsOrder(1)) {
            return OptionalDouble.empty();
        }
        TableStatistics.ValueRange range = findRange(call.arguments().getFirst());
        if (range == null || !(call.arguments().getLast() instanceof Constant constant) || constant.value() == null) {
            return OptionalDouble.empty();
        }
        double bound = (double) Values.toLong(constant.type(), constant.value())
                + (function.acceptsOrder(0) == function.acceptsOrder(-1) ? 1 : 0);
        double fractionBelow = Math.clamp((bound - (double) range.minimum()) / getWidth(range), 0, 1);
        return OptionalDouble.of(function.acceptsOrder(-1) ? fractionBelow : 1 - fractionBelow);
    }

    /** Returns an upper bound on the distinct values of a table's column, if its key or range gives one. */
    private OptionalDouble findValueCount(Expression column) {
        Relation.Scan scan = column instanceof ColumnReference ? scansByColumn.get(column) : null;
        if (scan == null) {
            return OptionalDouble.empty();
        }
        if (isPrimaryKey(column, scan)) {
            return OptionalDouble.of(estimateRows(scan));
        }
        TableStatistics.ValueRange range = findRange(column);
        double maxValueCount =
                estimateRows(scan) / (getKeyColumns(scan).getFirst().equals(column) ? MIN_ROWS_PER_KEY_PREFIX : 1);
        return range == null
                ? OptionalDouble.empty()
                : OptionalDouble.of(Math.clamp(maxValueCount, 1, getWidth(range)));
    }

    private TableStatistics.@Nullable ValueRange findRange(Expression column) {
        Relation.Scan scan = scansByColumn.get(column);
        return scan == null
                ? null
                : getStatistics(scan).rangesByColumnIndex().get(scan.columns().indexOf(column));
    }

    private TableStatistics getStatistics(Relation.Scan scan) {
        return statisticsByTableId.computeIfAbsent(scan.table().tableId(), _ -> statisticsSource.apply(scan.table()));
    }

    private static boolean isPrimaryKey(Expression column, Relation.Scan scan) {
        return getKeyColumns(scan).stream().allMatch(column::equals);
    }

    private static double getWidth(TableStatistics.ValueRange range) {
        return Math.max(1, (double) range.maximum() - (double) range.minimum() + 1);
    }

    private static Expression removeCast(Expression expression) {
        return requireNonNull(Iterables.getFirst(Calls.findArguments(expression, ScalarFunction.CAST), expression));
    }
}
