package io.mergepool.query.expression;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.ErrorValues;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes every {@link ScalarFunction}. A value that a function or its result type excludes is INVALID_ARGUMENT. */
public final class ScalarFunctions {
    private ScalarFunctions() {}

    /** Returns the result of {@code call} for the given values of its arguments, all of them {@link SqlValues}. */
    public static @Nullable Object evaluateCall(Call call, @Nullable Object[] arguments) {
        List<@Nullable Object> values = Arrays.asList(arguments);
        return switch (call.function()) {
            case AND -> evaluateConnective(values, false);
            case OR -> evaluateConnective(values, true);
            case CASE -> evaluateCase(values);
            case COALESCE -> streamPresent(values).findFirst().orElse(null);
            case IS_NULL -> values.getFirst() == null;
            case IS_NOT_DISTINCT -> isNotDistinct(values.getFirst(), values.getLast());
            case GREATEST -> streamPresent(values).max(SqlValues::compareValues).orElse(null);
            case LEAST -> streamPresent(values).min(SqlValues::compareValues).orElse(null);
            case SINGLE_VALUE -> {
                if (values.getFirst() instanceof Long rowCount && rowCount > 1) {
                    throw createInvalidArgument("A subquery used as a value returned more than one row");
                }
                yield values.getLast();
            }
            case TRY -> values.getFirst();
            case ERROR_OF -> null;
            case RAISE_IF -> {
                if (values.getFirst() instanceof String errorValue) {
                    throw ErrorValues.decodeError(errorValue);
                }
                yield values.getLast();
            }
            default -> values.contains(null) ? null : evaluateStrict(call, arguments);
        };
    }

    /**
     * Returns {@code call} as a function from the physical form of its first argument, which must not be NULL, to that
     * of its result. Returns null unless both are held in a long, the other arguments are constants, and such a
     * function exists.
     */
    public static @Nullable LongUnaryOperator findLongFunction(Call call) {
        List<Expression> arguments = call.arguments();
        ColumnType source = arguments.getFirst().type();
        if (source.isBytes() || call.type().isBytes() || arguments.size() > 2) {
            return null;
        }
        ScalarFunction function = call.function();
        if (arguments.size() == 1) {
            return switch (function) {
                case CAST -> LongConversions.findCast(source, call.type());
                case DOUBLE_TO_BITS, BITS_TO_DOUBLE -> LongUnaryOperator.identity();
                case SQRT, EXP, LN, LOG10 ->
                    LongConversions.adaptDoubles(value -> NumericFunctions.computeReal(function, value));
                default -> null;
            };
        }
        if (!(arguments.getLast() instanceof Constant(Object operand, ColumnType _)) || operand == null) {
            return null;
        }
        return switch (function) {
            case EXTRACT, DATE_TRUNC, ADD_MONTHS, ADD_DAYS, ADD_MICROSECONDS ->
                TimeFunctions.createFunction(function, source, operand);
            case ROUND, TRUNCATE, FLOOR, CEIL ->
                LongConversions.findRounding(source, (Long) operand, getRoundingMode(function), call.type());
            default -> null;
        };
    }

    private static Object evaluateStrict(Call call, @Nullable Object[] arguments) {
        ScalarFunction function = call.function();
        ColumnType type = call.type();
        Object first = requireNonNull(arguments[0]);
        Object second = requireNonNull(arguments[Math.min(1, arguments.length - 1)]);
        Object last = requireNonNull(arguments[arguments.length - 1]);
        return switch (function) {
            case NOT -> !(Boolean) first;
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                function.acceptsOrder(SqlValues.compareValues(first, second));
            case IN -> Arrays.stream(arguments).skip(1).anyMatch(candidate -> isNotDistinct(first, candidate));
            case COMPARE -> (long) Integer.signum(SqlValues.compareValues(first, second));
            case ROW_KEY -> encodeRow(arguments);
            case DOUBLE_TO_BITS -> Double.doubleToRawLongBits((Double) first);
            case BITS_TO_DOUBLE -> Double.longBitsToDouble((Long) first);
            case CAST -> Casts.castValue(first, type);
            case EXACT_CAST -> NumericFunctions.castWithoutRounding(first, type);
            case CHECKED_CAST -> NumericFunctions.castWithSignificantDigits((Double) first, type);
            case STICKY_CAST -> NumericFunctions.castWithStickyDigit(first, type);
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER ->
                NumericFunctions.computeArithmetic(function, first, second, type);
            case CHECKED_DIVIDE -> NumericFunctions.computeCheckedQuotient(first, second, type);
            case CHECKED_MULTIPLY -> NumericFunctions.computeCheckedProduct(first, second, type);
            case PRODUCT_TO_DOUBLE -> Casts.castValue(NumericFunctions.computeExactProduct(arguments), type);
            case PRODUCT_TO_TEXT ->
                NumericFunctions.computeExactProduct(arguments).toString();
            case CHECKED_ADD -> NumericFunctions.computeCheckedSum((BigDecimal) first, (BigDecimal) second, type);
            case STICKY_MULTIPLY -> NumericFunctions.computeStickyProduct(first, second, type);
            case STICKY_DIVIDE -> NumericFunctions.computeStickyQuotient(first, second, type);
            case NEGATE -> NumericFunctions.negateNumber(first, type);
            case ABS -> NumericFunctions.computeAbsoluteValue(first, type);
            case SIGN -> NumericFunctions.computeSign(first, type);
            case ROUND, TRUNCATE, FLOOR, CEIL ->
                NumericFunctions.roundNumber(first, (Long) second, getRoundingMode(function), type);
            case POWER -> NumericFunctions.computePower((Double) first, (Double) second);
            case SQRT, EXP, LN, LOG10 -> NumericFunctions.computeReal(function, (Double) first);
            case CONCAT -> TextFunctions.concatenateText((String) first, (String) second);
            case LIKE -> LikePattern.compile((String) second, (String) last).matches((String) first);
            case NORMALIZE_ESCAPE -> LikePattern.normalizeEscape((String) first, (String) second);
            case UPPER -> TextFunctions.mapCharacters((String) first, Character::toUpperCase);
            case LOWER -> TextFunctions.mapCharacters((String) first, Character::toLowerCase);
            case LENGTH -> TextFunctions.countCharacters((String) first);
            case SUBSTRING ->
                arguments.length == 2
                        ? TextFunctions.getSubstring((String) first, Math.max(1, (Long) second), Long.MAX_VALUE)
                        : TextFunctions.getSubstring((String) first, (Long) second, (Long) last);
            case LEFT -> TextFunctions.getPrefix((String) first, (Long) second);
            case RIGHT -> TextFunctions.getSuffix((String) first, (Long) second);
            case POSITION -> TextFunctions.findPosition((String) second, (String) first);
            case STARTS_WITH -> ((String) first).startsWith((String) second);
            case ENDS_WITH -> ((String) first).endsWith((String) second);
            case REPLACE -> TextFunctions.replaceText((String) first, (String) second, (String) last);
            case SPLIT_PART -> TextFunctions.getPart((String) first, (String) second, (Long) last);
            case LTRIM -> TextFunctions.trimCharacters((String) first, (String) second, true, false);
            case RTRIM -> TextFunctions.trimCharacters((String) first, (String) second, false, true);
            case EXTRACT, DATE_TRUNC, ADD_MONTHS, ADD_DAYS, ADD_MICROSECONDS -> {
                ColumnType source = call.arguments().getFirst().type();
                yield Values.fromLong(
                        type,
                        TimeFunctions.createFunction(function, source, second)
                                .applyAsLong(Values.toLong(source, first)));
            }
            case TAG_TIME -> first;
            case CONVERT_TIMEZONE -> TimeFunctions.convertTimeZone((Instant) first, (String) second, (String) last);
            case DATE_DIFF -> TimeField.valueOf((String) last).countBoundaries((Instant) first, (Instant) second);
            case TIMESTAMP_DIFF -> TimeField.valueOf((String) last).countWholeUnits((Instant) first, (Instant) second);
            case AND,
                    OR,
                    CASE,
                    COALESCE,
                    IS_NULL,
                    IS_NOT_DISTINCT,
                    GREATEST,
                    LEAST,
                    SINGLE_VALUE,
                    TRY,
                    ERROR_OF,
                    RAISE_IF -> throw new IllegalArgumentException(function + " is not strict");
        };
    }

    public static RoundingMode getRoundingMode(ScalarFunction function) {
        return switch (function) {
            case TRUNCATE -> RoundingMode.DOWN;
            case FLOOR -> RoundingMode.FLOOR;
            case CEIL -> RoundingMode.CEILING;
            default -> RoundingMode.HALF_UP;
        };
    }

    private static String encodeRow(@Nullable Object[] values) {
        StringBuilder key = new StringBuilder();
        for (Object value : values) {
            String text = switch (value) {
                // Adding 0.0 turns -0.0 into 0.0.
                case Double number -> Double.toString(number + 0.0);
                case BigDecimal number -> number.stripTrailingZeros().toPlainString();
                case null, default -> String.valueOf(value);
            };
            key.append(text.length()).append(':').append(text);
        }
        return key.toString();
    }

    private static @Nullable Boolean evaluateConnective(List<@Nullable Object> values, boolean decisiveValue) {
        if (values.contains(decisiveValue)) {
            return decisiveValue;
        }
        return values.contains(null) ? null : !decisiveValue;
    }

    private static @Nullable Object evaluateCase(List<@Nullable Object> values) {
        for (int index = 0; index + 1 < values.size(); index += 2) {
            if (values.get(index) instanceof Boolean isSelected && isSelected) {
                return values.get(index + 1);
            }
        }
        return values.getLast();
    }

    private static boolean isNotDistinct(@Nullable Object left, @Nullable Object right) {
        return (left == null || right == null)
                ? (left == null && right == null)
                : SqlValues.compareValues(left, right) == 0;
    }

    private static Stream<Object> streamPresent(List<@Nullable Object> values) {
        return values.stream().flatMap(Stream::ofNullable);
    }
}
