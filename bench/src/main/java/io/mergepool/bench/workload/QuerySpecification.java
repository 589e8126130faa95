package io.mergepool.bench.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a table's {@code queries}. Fields that {@code kind} does not use are 0 or empty. */
public record QuerySpecification(
        String name,
        RequestClass kind,
        double deletedKeyFraction,
        int rowLimit,
        double rowsPerSecond,
        List<Filter> filters,
        List<ColumnSpecification> groupColumns,
        List<Aggregate> aggregates) {

    public enum Operator {
        EQ,
        LT,
        GE,
        IS_NULL
    }

    public enum AggregateFunction {
        COUNT,
        SUM,
        MIN,
        MAX
    }

    /**
     * A condition on one column.
     *
     * @param literal null if the filter compares with the sampled row's value
     */
    public record Filter(
            ColumnSpecification column,
            Operator operator,
            @Nullable Object literal) {
        public @Nullable Object getOperand(long seed, int sampledIndex, int sampledVersion) {
            return literal != null ? literal : column.computeValue(seed, sampledIndex, sampledVersion);
        }
    }

    /**
     * An aggregate function and its argument.
     *
     * @param column null to count rows
     */
    public record Aggregate(
            AggregateFunction function, @Nullable ColumnSpecification column) {}

    /** Returns a range scan of {@code rowLimit} rows that no workload file defines. */
    public static QuerySpecification createRangeScan(String name, int rowLimit) {
        return new QuerySpecification(name, RequestClass.RANGE_SCAN, 0, rowLimit, 0, List.of(), List.of(), List.of());
    }

    static QuerySpecification parse(JsonFields fields, List<ColumnSpecification> columns) {
        RequestClass kind = fields.getEnum("kind", RequestClass.class);
        fields.require(kind != RequestClass.WRITE, "kind", "Expected a query kind");
        List<Aggregate> aggregates = kind.isAggregation()
                ? fields.getList("aggregates", aggregate -> parseAggregate(aggregate, columns))
                : List.of();
        fields.require(!kind.isAggregation() || !aggregates.isEmpty(), "aggregates", "Expected at least one entry");
        return new QuerySpecification(
                fields.getString("name"),
                kind,
                kind == RequestClass.POINT_LOOKUP ? fields.getFraction("deleted_key_fraction") : 0,
                kind == RequestClass.RANGE_SCAN || kind == RequestClass.SLOW_SCAN ? fields.getInt("row_limit", 1) : 0,
                kind == RequestClass.SLOW_SCAN ? fields.getPositive("rows_per_second") : 0,
                kind.isAggregation()
                        ? fields.getOptionalList("filters", filter -> parseFilter(filter, columns))
                        : List.of(),
                kind.isGroupBy() ? TableSpecification.findColumns(fields, "group_columns", columns) : List.of(),
                aggregates);
    }

    private static Filter parseFilter(JsonFields fields, List<ColumnSpecification> columns) {
        ColumnSpecification column = TableSpecification.findColumn(fields, "column", columns);
        return new Filter(
                column,
                fields.getEnum("operator", Operator.class),
                fields.hasField("value") ? column.type().parseLiteral(fields, "value", fields.getNode("value")) : null);
    }

    private static Aggregate parseAggregate(JsonFields fields, List<ColumnSpecification> columns) {
        AggregateFunction function = fields.getEnum("function", AggregateFunction.class);
        if (function == AggregateFunction.COUNT && !fields.hasField("column")) {
            return new Aggregate(function, null);
        }
        ColumnSpecification column = TableSpecification.findColumn(fields, "column", columns);
        fields.require(
                function != AggregateFunction.SUM || column.type().isNumeric(), "column", "Expected a numeric column");
        return new Aggregate(function, column);
    }
}
