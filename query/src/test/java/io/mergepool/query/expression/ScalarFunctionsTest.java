package io.mergepool.query.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.LongMath;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The unboxed and byte-level functions against their plain definitions. */
class ScalarFunctionsTest {
    private static final List<ColumnType> TYPES = List.of(
            ColumnType.INT,
            ColumnType.BIGINT,
            ColumnType.DOUBLE,
            ColumnType.DATE,
            ColumnType.TIMESTAMP,
            ColumnType.createDecimal(3, 1),
            ColumnType.createDecimal(18, 0),
            ColumnType.createDecimal(18, 4),
            ColumnType.createDecimal(18, 18));

    private final Random random = new Random(1);

    @Test
    void castsAndRoundsLongsAsBoxedValues() {
        int functionCount = 0;
        for (ColumnType source : TYPES) {
            Expression column = new ColumnReference(0, source);
            for (ColumnType target : TYPES) {
                functionCount += compareFunctions(new Call(ScalarFunction.CAST, List.of(column), target));
            }
            for (ScalarFunction function :
                    List.of(ScalarFunction.ROUND, ScalarFunction.TRUNCATE, ScalarFunction.FLOOR, ScalarFunction.CEIL)) {
                ColumnType target = source.scale() > 0
                        ? ColumnType.createDecimal(source.precision() - source.scale() + 1, 0)
                        : source;
                if (Casts.isNumeric(source)) {
                    functionCount += compareFunctions(
                            new Call(function, List.of(column, new Constant(0L, ColumnType.BIGINT)), target));
                }
            }
        }
        assertThat(functionCount).isGreaterThan(70);
    }

    /** Returns 1 if {@code call} has an unboxed function, and otherwise 0. */
    private int compareFunctions(Call call) {
        LongUnaryOperator function = ScalarFunctions.findLongFunction(call);
        ColumnType source = call.arguments().getFirst().type();
        for (int trial = 0; function != null && trial < 300; trial++) {
            long physicalValue = createValue(source);
            Object[] arguments = call.arguments().stream()
                    .map(argument ->
                            argument instanceof Constant constant ? constant.value() : boxValue(source, physicalValue))
                    .toArray();
            assertThat(captureOutcome(() -> boxValue(call.type(), function.applyAsLong(physicalValue))))
                    .as("%s of %s", call, arguments[0])
                    .isEqualTo(captureOutcome(() -> ScalarFunctions.evaluateCall(call, arguments)));
        }
        assertThat(ExpressionCodec.fromMessage(ExpressionCodec.toMessage(call))).isEqualTo(call);
        return function == null ? 0 : 1;
    }

    private long createValue(ColumnType type) {
        long[] extremes = {Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, 995, -5000};
        long value = random.nextInt(10) == 0
                ? extremes[random.nextInt(extremes.length)]
                : random.nextLong() >> random.nextInt(64);
        return switch (type.kind()) {
            case INT, DATE -> (int) value;
            case DOUBLE -> Double.doubleToRawLongBits((double) value / 2);
            case DECIMAL -> value % LongMath.pow(10, type.precision());
            default -> value;
        };
    }

    private static Object boxValue(ColumnType type, long value) {
        return SqlValues.readValue(type, new LongVector(new long[] {value}, null), 0);
    }

    private static Object captureOutcome(Supplier<Object> function) {
        try {
            return function.get();
        } catch (MergepoolException error) {
            return error.getMessage();
        }
    }

    @Test
    void matchesLikePatternsAsRegularExpressions() {
        for (int trial = 0; trial < 20_000; trial++) {
            String text = createText("a", "a", "é", "😀");
            String pattern = createText("a", "é", "😀", "%", "%", "_");
            assertThat(LikePattern.compile(pattern, "").matches(text))
                    .as("%s LIKE %s", text, pattern)
                    .isEqualTo(text.matches(pattern.replace("%", ".*").replace('_', '.')));
        }
    }

    private String createText(String... characters) {
        return random.ints(random.nextInt(6), 0, characters.length)
                .mapToObj(index -> characters[index])
                .collect(Collectors.joining());
    }
}
