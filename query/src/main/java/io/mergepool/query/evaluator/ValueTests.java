package io.mergepool.query.evaluator;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.LikePattern;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.LargeValues;
import io.mergepool.storage.column.ValueOrder;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the conditions that test one value against constants. */
public final class ValueTests {
    /** A condition that is true exactly where {@code test} matches {@code value}. */
    public record TestedValue(Expression value, ValueTest test) {}

    private ValueTests() {}

    public static @Nullable TestedValue findTest(Expression condition, LongConsumer reserveBytes) {
        return findTest(condition, false, reserveBytes);
    }

    private static @Nullable TestedValue findTest(Expression condition, boolean isNegated, LongConsumer reserveBytes) {
        if (!(condition instanceof Expression.Call call)) {
            return new TestedValue(condition, new RangeTest(1, 1, isNegated, false));
        }
        Expression value = call.arguments().getFirst();
        ScalarFunction function = call.function();
        if (function == ScalarFunction.NOT) {
            return findTest(value, !isNegated, reserveBytes);
        }
        List<Object> operands = new ArrayList<>();
        for (Expression argument : call.arguments().subList(1, call.arguments().size())) {
            Object operand = argument instanceof Expression.Constant constant ? constant.value() : null;
            if (operand == null) {
                return null;
            }
            operands.add(operand);
        }
        ValueTest test = switch (function) {
            case IS_NULL -> new NullTest(!isNegated);
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                createComparison(
                        isNegated ? function.negateComparison() : function,
                        value.type(),
                        Values.toScalar(value.type(), operands.getFirst()),
                        reserveBytes);
            case IN -> createMembership(value.type(), operands, isNegated, reserveBytes);
            case LIKE ->
                findPatternTest((String) operands.getFirst(), (String) operands.getLast(), isNegated, reserveBytes);
            case STARTS_WITH, ENDS_WITH -> {
                String literal = ((String) operands.getFirst())
                        .replace("!", "!!")
                        .replace("%", "!%")
                        .replace("_", "!_");
                yield findPatternTest(
                        function == ScalarFunction.STARTS_WITH ? literal + "%" : "%" + literal,
                        "!",
                        isNegated,
                        reserveBytes);
            }
            default -> null;
        };
        return test == null ? null : new TestedValue(value, test);
    }

    /** Returns the test for {@code value comparison operand}. */
    public static ValueTest createComparison(
            ScalarFunction comparison, ColumnType type, ScalarValue operand, LongConsumer reserveBytes) {
        if (!type.isBytes()) {
            boolean isDouble = type.kind() == TypeKind.DOUBLE;
            return RangeTest.fromComparison(
                    comparison, ValueOrder.toSortKey(operand.getLongValue(), isDouble), isDouble);
        }
        byte[] bytes = operand.getBytesValue().toByteArray();
        BigInteger unscaled = type.isWideDecimal() ? new BigInteger(bytes) : null;
        return new BytesTest(
                (data, start, end) ->
                        comparison.acceptsOrder(Values.compareBytes(type, data, start, end, bytes, 0, bytes.length)),
                (min, max) -> findCoverage(comparison, compareWhole(type, min, bytes), compareWhole(type, max, bytes)),
                unscaled != null && unscaled.bitLength() < Long.SIZE
                        ? RangeTest.fromComparison(comparison, unscaled.longValue(), false)
                        : null,
                reserveBytes);
    }

    private static int compareWhole(ColumnType type, byte[] left, byte[] right) {
        return Integer.signum(Values.compareBytes(type, left, 0, left.length, right, 0, right.length));
    }

    private static ValueTest.Coverage findCoverage(ScalarFunction comparison, int minOrder, int maxOrder) {
        long acceptedCount = IntStream.rangeClosed(minOrder, maxOrder)
                .filter(comparison::acceptsOrder)
                .count();
        return acceptedCount == 0
                ? ValueTest.Coverage.NONE
                : acceptedCount > maxOrder - minOrder ? ValueTest.Coverage.ALL : ValueTest.Coverage.SOME;
    }

    private static ValueTest createMembership(
            ColumnType type, List<Object> operands, boolean isNegated, LongConsumer reserveBytes) {
        if (!type.isBytes()) {
            boolean isDouble = type.kind() == TypeKind.DOUBLE;
            return new LongSetTest(
                    operands.stream()
                            .mapToLong(operand -> ValueOrder.toSortKey(Values.toLong(type, operand), isDouble))
                            .sorted()
                            .toArray(),
                    isNegated,
                    isDouble);
        }
        Set<ByteBuffer> members = operands.stream()
                .map(operand -> ByteBuffer.wrap(Values.toBytes(type, operand)))
                .collect(Collectors.toSet());
        return new BytesTest(
                (data, start, end) -> members.contains(ByteBuffer.wrap(data, start, end - start)) != isNegated,
                (_, _) -> ValueTest.Coverage.SOME,
                null,
                reserveBytes);
    }

    private static @Nullable ValueTest findPatternTest(
            String patternText, String escape, boolean isNegated, LongConsumer reserveBytes) {
        try {
            LikePattern pattern = LikePattern.compile(patternText, escape);
            return new BytesTest(
                    (data, start, end) -> {
                        LargeValues.checkActive(end - start, reserveBytes);
                        return pattern.matches(data, start, end) != isNegated;
                    },
                    (_, _) -> ValueTest.Coverage.SOME,
                    null,
                    reserveBytes);
        } catch (MergepoolException _) {
            // An invalid pattern is an error only if a row reaches it.
            return null;
        }
    }
}
