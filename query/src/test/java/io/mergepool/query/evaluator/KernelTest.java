package io.mergepool.query.evaluator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.vector.Values;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.LikePattern;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.ScalarFunctions;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the vector kernels with {@link ScalarFunctions} on values of every magnitude, errors included. */
class KernelTest {
    private final Random random = new Random(1);

    private ColumnType createDecimalType() {
        int precision = random.nextBoolean() ? 38 : 1 + random.nextInt(38);
        return ColumnType.createDecimal(precision, random.nextInt(Math.min(20, precision) + 1));
    }

    private Object createDecimal(ColumnType type) {
        int bitCount = random.nextInt(128);
        BigInteger magnitude = random.nextBoolean()
                ? new BigInteger(bitCount, random)
                : BigInteger.ONE.shiftLeft(bitCount).subtract(BigInteger.valueOf(random.nextInt(2)));
        BigDecimal value = new BigDecimal(
                magnitude.min(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE)), type.scale());
        return random.nextBoolean() ? value : value.negate();
    }

    private static Object catchError(Supplier<Object> computation) {
        try {
            return computation.get();
        } catch (MergepoolException error) {
            return error.getMessage();
        }
    }

    private static void checkCall(
            ScalarFunction function,
            ColumnType resultType,
            List<ColumnType> types,
            List<Object> values,
            Expression.Constant... constants) {
        Expression.Call call = new Expression.Call(
                function,
                Stream.<Expression>concat(
                                IntStream.range(0, types.size())
                                        .mapToObj(index -> new Expression.ColumnReference(index, types.get(index))),
                                Stream.of(constants))
                        .toList(),
                resultType);
        RowBatch row = new RowBatchBuilder(types).appendUpsert(values.toArray()).build();
        assertThat(catchError(() -> SqlValues.readValue(
                        resultType,
                        new RowEvaluator(types, _ -> {})
                                .projectRows(List.of(call), row)
                                .columns()
                                .getFirst(),
                        0)))
                .as(() -> call + " of " + values)
                .isEqualTo(catchError(() -> ScalarFunctions.evaluateCall(
                        call,
                        Stream.concat(values.stream(), Stream.of(constants).map(Expression.Constant::value))
                                .toArray())));
    }

    @ParameterizedTest
    @EnumSource(names = {"ADD", "SUBTRACT", "MULTIPLY", "DIVIDE", "REMAINDER"})
    void computesDecimalArithmetic(ScalarFunction function) {
        for (int iteration = 0; iteration < 10_000; iteration++) {
            List<ColumnType> types = List.of(createDecimalType(), createDecimalType());
            checkCall(
                    function,
                    createDecimalType(),
                    types,
                    types.stream().map(this::createDecimal).toList());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ROUND", "TRUNCATE", "FLOOR", "CEIL"})
    void rescalesDecimals(ScalarFunction function) {
        for (int iteration = 0; iteration < 3_000; iteration++) {
            ColumnType source = createDecimalType();
            ColumnType target = createDecimalType();
            List<Object> value = List.of(createDecimal(source));
            checkCall(
                    function,
                    target,
                    List.of(source),
                    value,
                    new Expression.Constant((long) target.scale(), ColumnType.BIGINT));
            checkCall(
                    ScalarFunction.CAST,
                    List.of(target, ColumnType.DOUBLE, ColumnType.INT, ColumnType.BIGINT)
                            .get(iteration % 4),
                    List.of(source),
                    value);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DATE_DIFF", "TIMESTAMP_DIFF"})
    void subtractsTimestamps(ScalarFunction function) {
        for (int iteration = 0; iteration < 2_000; iteration++) {
            List<Object> times = random.longs(2)
                    .mapToObj(micros -> Values.fromLong(ColumnType.TIMESTAMP, micros >> (8 * random.nextInt(5))))
                    .toList();
            checkCall(
                    function,
                    ColumnType.BIGINT,
                    Collections.nCopies(2, ColumnType.TIMESTAMP),
                    times,
                    new Expression.Constant(
                            List.of(TimeField.values()).get(random.nextInt(10)).name(), ColumnType.VARCHAR));
        }
    }

    @Test
    void findsASegmentOnlyWithinItsValue() {
        for (int iteration = 0; iteration < 20_000; iteration++) {
            String text = new BigInteger(60, random).setBit(60).toString(2);
            String segment = Integer.toBinaryString(2 + random.nextInt(200)).substring(1);
            int start = random.nextInt(30);
            int end = start + random.nextInt(32);
            assertThat(LikePattern.compile("%" + segment + "%", "").matches(text.getBytes(UTF_8), start, end))
                    .isEqualTo(text.substring(start, end).contains(segment));
        }
    }
}
