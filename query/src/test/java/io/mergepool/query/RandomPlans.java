package io.mergepool.query;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.value.Casts;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates rows for one schema with every type, and plans over tables of that schema. */
final class RandomPlans {
    static final int ID = 1;
    static final int SMALL_NUMBER = 2;
    static final int SPARSE_NUMBER = 3;
    static final int STATUS = 5;
    static final int NAME = 6;
    static final ColumnType PRICE_TYPE = ColumnType.createDecimal(12, 2);
    static final ColumnType WIDE_TYPE = ColumnType.createDecimal(38, 4);
    static final List<ColumnType> TYPES = List.of(
            ColumnType.DATE,
            ColumnType.BIGINT,
            ColumnType.INT,
            ColumnType.BIGINT,
            ColumnType.DOUBLE,
            ColumnType.VARCHAR,
            ColumnType.VARCHAR,
            PRICE_TYPE,
            WIDE_TYPE,
            ColumnType.BOOLEAN);
    static final List<Integer> ALL_COLUMNS =
            IntStream.range(0, TYPES.size()).boxed().toList();
    static final TableSchema SCHEMA = new TableSchema(
            ALL_COLUMNS.stream()
                    .map(index -> new Column("c" + index, TYPES.get(index), index > ID))
                    .toList(),
            List.of(0, ID),
            OptionalInt.empty());

    final SplittableRandom random;
    private int nextSharedId;

    RandomPlans(long seed) {
        random = new SplittableRandom(seed);
    }

    static Expression createCall(ScalarFunction function, ColumnType type, Expression... arguments) {
        return new Expression.Call(function, List.of(arguments), type);
    }

    static Expression createColumn(int index) {
        return new Expression.ColumnReference(index, TYPES.get(index));
    }

    @SafeVarargs
    final <T> T selectValue(T... values) {
        return values[random.nextInt(values.length)];
    }

    Object[] createRow(int id) {
        Object[] row = {
            LocalDate.ofEpochDay(20_000 + id / 3000),
            (long) id,
            random.nextLong(-5, 30),
            id % 9001 == 17 ? selectValue(Long.MIN_VALUE, Long.MAX_VALUE) : random.nextLong(-3000, 3000) * 1_000_003,
            id % 4000 == 7 ? Double.NaN : selectValue(-0.0, 0.0, 1.5, -2.25, 1024.0, random.nextInt(100) / 4.0),
            selectValue("", "paid", "placed", "é", "shipped today"),
            "customer-" + random.nextInt(50_000) + (id % 5000 == 0 ? "ü" : ""),
            BigDecimal.valueOf(random.nextInt(-500, 100_000), 2),
            new BigDecimal(BigInteger.valueOf(random.nextInt(-50, 60)).shiftLeft(id % 7001 < 9 ? 70 : 0), 4),
            random.nextBoolean()
        };
        for (int index = ID + 1; index < row.length; index++) {
            // Some pages have no NULL.
            row[index] = id / 20_000 % 2 == 0 && random.nextInt(12) == 0 ? null : row[index];
        }
        return row;
    }

    private Expression createConstant(ColumnType type) {
        Object value =
                createRow(random.nextInt(20_000, 40_000) >> selectValue(0, 0, 6))[selectColumn(TYPES, type::equals)];
        return value == null && random.nextInt(4) > 0 ? createConstant(type) : new Expression.Constant(value, type);
    }

    /** Returns -1 if no type matches. */
    private int selectColumn(List<ColumnType> types, Predicate<ColumnType> isAllowed) {
        int[] indexes = IntStream.range(0, types.size())
                .filter(index -> isAllowed.test(types.get(index)))
                .toArray();
        return indexes.length == 0 ? -1 : indexes[random.nextInt(indexes.length)];
    }

    Expression createExpression(List<ColumnType> types, ColumnType type, int depth) {
        int column = selectColumn(types, type::equals);
        if (depth == 0 || (!type.equals(ColumnType.BOOLEAN) && random.nextBoolean())) {
            return column < 0 || random.nextInt(12) == 0
                    ? createConstant(type)
                    : new Expression.ColumnReference(column, type);
        }
        Function<ColumnType, Expression> child = childType -> createExpression(types, childType, depth - 1);
        if (random.nextInt(5) == 0) {
            return random.nextBoolean()
                    ? createCall(
                            ScalarFunction.COALESCE, type, child.apply(type), child.apply(type), createConstant(type))
                    : createCall(
                            ScalarFunction.CASE,
                            type,
                            child.apply(ColumnType.BOOLEAN),
                            child.apply(type),
                            child.apply(ColumnType.BOOLEAN),
                            createConstant(type),
                            child.apply(type));
        }
        if (random.nextInt(8) == 0) {
            return Casts.isNumeric(type) && random.nextBoolean()
                    ? createCall(selectValue(ScalarFunction.ABS, ScalarFunction.NEGATE), type, child.apply(type))
                    : createCall(
                            selectValue(ScalarFunction.GREATEST, ScalarFunction.LEAST),
                            type,
                            child.apply(type),
                            child.apply(type));
        }
        ScalarFunction addition = selectValue(ScalarFunction.ADD, ScalarFunction.SUBTRACT);
        Expression count = new Expression.Constant(random.nextLong(1, 12), ColumnType.BIGINT);
        return switch (type.kind()) {
            case BOOLEAN -> createCondition(child);
            case DATE ->
                createCall(
                        selectValue(ScalarFunction.ADD_DAYS, ScalarFunction.ADD_MONTHS),
                        type,
                        child.apply(type),
                        count);
            case INT ->
                selectValue(
                        createCall(
                                selectValue(addition, ScalarFunction.MULTIPLY),
                                type,
                                child.apply(type),
                                child.apply(type)),
                        createCall(ScalarFunction.LENGTH, type, child.apply(ColumnType.VARCHAR)));
            case BIGINT ->
                selectValue(
                        createCall(ScalarFunction.CAST, type, child.apply(selectValue(ColumnType.INT, PRICE_TYPE))),
                        createCall(
                                selectValue(ScalarFunction.DIVIDE, ScalarFunction.REMAINDER, addition),
                                type,
                                child.apply(type),
                                count));
            case DOUBLE ->
                selectValue(
                        createCall(
                                selectValue(addition, ScalarFunction.MULTIPLY),
                                type,
                                child.apply(type),
                                child.apply(type)),
                        createCall(ScalarFunction.CAST, type, child.apply(ColumnType.INT)));
            case VARCHAR ->
                selectValue(
                        createCall(selectValue(ScalarFunction.UPPER, ScalarFunction.LOWER), type, child.apply(type)),
                        createCall(ScalarFunction.CONCAT, type, child.apply(type), child.apply(type)),
                        createCall(
                                selectValue(ScalarFunction.SUBSTRING, ScalarFunction.LEFT, ScalarFunction.RIGHT),
                                type,
                                child.apply(type),
                                count));
            default ->
                type.isWideDecimal()
                        ? selectValue(
                                createCall(
                                        ScalarFunction.MULTIPLY,
                                        type,
                                        child.apply(PRICE_TYPE),
                                        child.apply(PRICE_TYPE)),
                                createCall(addition, type, child.apply(type), child.apply(PRICE_TYPE)),
                                createCall(ScalarFunction.DIVIDE, type, child.apply(type), createConstant(PRICE_TYPE)),
                                createCall(ScalarFunction.CAST, type, child.apply(ColumnType.BIGINT)))
                        : selectValue(
                                createCall(addition, type, child.apply(type), child.apply(type)),
                                createCall(ScalarFunction.CAST, type, child.apply(ColumnType.INT)));
        };
    }

    private Expression createCondition(Function<ColumnType, Expression> child) {
        ColumnType result = ColumnType.BOOLEAN;
        ColumnType type = TYPES.get(random.nextInt(TYPES.size()));
        ScalarFunction comparison = selectValue(
                ScalarFunction.EQUAL,
                ScalarFunction.NOT_EQUAL,
                ScalarFunction.LESS,
                ScalarFunction.LESS_OR_EQUAL,
                ScalarFunction.GREATER,
                ScalarFunction.GREATER_OR_EQUAL);
        return switch (random.nextInt(9)) {
            case 0, 1 ->
                createCall(
                        selectValue(ScalarFunction.AND, ScalarFunction.OR),
                        result,
                        child.apply(result),
                        createCondition(child));
            case 2 -> createCall(ScalarFunction.NOT, result, createCondition(child));
            case 3 -> createCall(ScalarFunction.IS_NULL, result, child.apply(type));
            case 4 ->
                new Expression.Call(
                        ScalarFunction.IN,
                        Stream.concat(
                                        Stream.of(child.apply(type)),
                                        Stream.generate(() -> createConstant(type))
                                                .filter(constant -> ((Expression.Constant) constant).value() != null)
                                                .distinct()
                                                .limit(2))
                                .toList(),
                        result);
            case 5 ->
                createCall(
                        ScalarFunction.LIKE,
                        result,
                        child.apply(ColumnType.VARCHAR),
                        new Expression.Constant(selectValue("p%", "%1_", "%e%d%"), ColumnType.VARCHAR),
                        new Expression.Constant("", ColumnType.VARCHAR));
            case 6 -> createCall(comparison, result, child.apply(type), child.apply(type));
            default -> createCall(comparison, result, child.apply(type), createConstant(type));
        };
    }

    PlanNode createScan(TableDefinition table) {
        return new PlanNode.Scan(
                table,
                ALL_COLUMNS,
                random.nextInt(3) == 0
                        ? Expression.TRUE
                        : createExpression(TYPES, ColumnType.BOOLEAN, random.nextInt(1, 3)));
    }

    /** Returns a projection or filter that has the columns of the schema. */
    PlanNode createRowOperator(PlanNode input) {
        List<ColumnType> types = input.getColumnTypes();
        return types.equals(TYPES) && random.nextInt(3) == 0
                ? new PlanNode.Filter(input, createExpression(types, ColumnType.BOOLEAN, 3))
                : new PlanNode.Project(
                        input,
                        TYPES.stream()
                                .map(type -> createExpression(types, type, random.nextInt(3)))
                                .toList());
    }

    private AggregateCall createAggregateCall(List<ColumnType> types, boolean allowsDistinct, int kindCount) {
        AggregateCall.Kind kind = List.of(AggregateCall.Kind.values()).get(random.nextInt(kindCount));
        int argument = selectColumn(types, type -> switch (kind) {
            case COUNT -> random.nextInt(10) == 0;
            case SUM, AVG -> Casts.isNumeric(type);
            case MIN, MAX, PERCENTILE_DISC, PERCENTILE_DISC_DESCENDING -> true;
            default -> type.equals(ColumnType.DOUBLE);
        });
        ColumnType type = switch (kind) {
            case COUNT -> ColumnType.BIGINT;
            case AVG -> ColumnType.DOUBLE;
            case SUM ->
                types.get(argument).equals(ColumnType.DOUBLE)
                        ? ColumnType.DOUBLE
                        : types.get(argument).equals(ColumnType.INT)
                                ? ColumnType.BIGINT
                                : ColumnType.createDecimal(
                                        38, types.get(argument).scale());
            default -> types.get(argument);
        };
        return new AggregateCall(
                kind,
                argument,
                allowsDistinct && argument >= 0 && random.nextInt(4) == 0,
                random.nextInt(4) == 0 ? selectColumn(types, ColumnType.BOOLEAN::equals) : -1,
                kind.name().startsWith("PERCENTILE") ? random.nextInt(5) / 4.0 : 0,
                type);
    }

    /** With {@code isSummarizable}, it has few groups, and only COUNT, SUM, AVG, MIN and MAX without DISTINCT. */
    PlanNode createAggregate(PlanNode input, boolean isSummarizable) {
        List<ColumnType> types = input.getColumnTypes();
        return new PlanNode.Aggregate(
                input,
                Stream.generate(() ->
                                isSummarizable ? selectValue(0, SMALL_NUMBER, STATUS) : random.nextInt(types.size()))
                        .limit(random.nextInt(isSummarizable ? 3 : 4))
                        .distinct()
                        .toList(),
                Stream.generate(() -> createAggregateCall(
                                types,
                                !isSummarizable,
                                isSummarizable || random.nextBoolean() ? 5 : AggregateCall.Kind.values().length))
                        .limit(random.nextInt(1, 4))
                        .toList());
    }

    private SortKey createSortKey(int column) {
        return new SortKey(column, random.nextBoolean(), random.nextBoolean());
    }

    /** Sorts by every column, so that the order is determined. */
    PlanNode createSort(PlanNode input) {
        List<SortKey> keys = IntStream.range(0, input.getColumnTypes().size())
                .mapToObj(this::createSortKey)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(keys, random);
        if (random.nextInt(3) == 0) {
            keys.addAll(
                    0, List.of(new SortKey(0, false, false), new SortKey(Math.min(ID, keys.size() - 1), false, false)));
        }
        PlanNode sort = new PlanNode.Sort(input, keys, selectValue(1L, 10L, 200L, 5000L, PlanNode.NO_LIMIT));
        return random.nextInt(3) == 0
                ? new PlanNode.Limit(sort, selectValue(0L, 3L, 4500L), selectValue(0L, 7L, PlanNode.NO_LIMIT))
                : sort;
    }

    /** Both inputs have the columns of the schema. Keys with few values are used only if {@code areInputsSmall}. */
    PlanNode createJoin(PlanNode left, PlanNode right, boolean areInputsSmall) {
        List<JoinKey> keys = new ArrayList<>();
        if (!areInputsSmall) {
            int column = selectValue(ID, ID, SPARSE_NUMBER, NAME);
            keys.add(new JoinKey(column, column, false));
        }
        random.ints(random.nextInt(areInputsSmall ? 3 : 2), 0, TYPES.size())
                .forEach(column -> keys.add(new JoinKey(column, column, random.nextBoolean())));
        Expression condition = random.nextBoolean()
                ? Expression.TRUE
                : createExpression(Stream.of(TYPES, TYPES).flatMap(List::stream).toList(), ColumnType.BOOLEAN, 2);
        return new PlanNode.Join(
                selectValue(JoinKind.values()), left, right, keys, condition, selectValue(1.0, 1e9), 1e4);
    }

    PlanNode createUnion(PlanNode first, PlanNode second) {
        PlanNode shared = new PlanNode.Shared(nextSharedId++, first);
        return new PlanNode.UnionAll(
                List.of(shared, second, new PlanNode.Values(TYPES, List.<Object[]>of(createRow(1))), shared));
    }

    PlanNode createWindow(PlanNode scan) {
        int offsetColumn = TYPES.size();
        Expression offset = new Expression.Constant(random.nextLong(1, 5), ColumnType.BIGINT);
        Expression rangeBound = createCall(
                ScalarFunction.ADD,
                ColumnType.INT,
                createColumn(SMALL_NUMBER),
                new Expression.Constant(random.nextLong(-3, 4), ColumnType.INT));
        PlanNode input = new PlanNode.Project(
                scan,
                Stream.concat(ALL_COLUMNS.stream().map(RandomPlans::createColumn), Stream.of(offset, rangeBound))
                        .toList());
        // With ties in the order, only the functions that treat peers alike are determined.
        boolean hasTies = random.nextBoolean();
        Supplier<WindowCall.FrameBound> bounds = () -> selectValue(
                new WindowCall.FrameBound.Unbounded(),
                new WindowCall.FrameBound.Peers(),
                hasTies
                        ? new WindowCall.FrameBound.Range(offsetColumn + 1)
                        : new WindowCall.FrameBound.Rows(random.nextInt(-20, 20)));
        List<WindowCall> calls = Stream.generate(() -> {
                    WindowCall.Kind kind = random.nextBoolean()
                            ? WindowCall.Kind.AGGREGATE
                            : hasTies
                                    ? List.of(WindowCall.Kind.values()).get(random.nextInt(1, 5))
                                    : selectValue(WindowCall.Kind.values());
                    int value = random.nextInt(TYPES.size());
                    AggregateCall aggregate = kind == WindowCall.Kind.AGGREGATE
                            ? createAggregateCall(TYPES, false, AggregateCall.Kind.values().length)
                            : null;
                    ColumnType type = switch (kind) {
                        case ROW_NUMBER, RANK, DENSE_RANK, NTILE -> ColumnType.BIGINT;
                        case PERCENT_RANK, CUME_DIST -> ColumnType.DOUBLE;
                        case AGGREGATE -> aggregate.type();
                        default -> TYPES.get(value);
                    };
                    return new WindowCall(
                            kind,
                            kind == WindowCall.Kind.NTILE
                                    ? List.of(offsetColumn)
                                    : List.of(value, offsetColumn, selectColumn(TYPES, TYPES.get(value)::equals)),
                            aggregate,
                            bounds.get(),
                            bounds.get(),
                            type);
                })
                .limit(3)
                .toList();
        return new PlanNode.Window(
                input,
                List.of(STATUS, 4),
                hasTies
                        ? List.of(createSortKey(SMALL_NUMBER))
                        : List.of(createSortKey(SMALL_NUMBER), createSortKey(ID)),
                calls);
    }
}
