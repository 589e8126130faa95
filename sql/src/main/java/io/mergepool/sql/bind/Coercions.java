package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.primitives.Longs;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.TimeFrame;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts operands to typed expressions, and records the type to announce for each parameter that it meets. */
final class Coercions {
    static final int DOUBLE_DIGITS = 15;

    private static final Pattern TIME_WITH_ZONE = Pattern.compile(":[\\d.]+ ?[-+a-zA-Z]");

    private final Map<Integer, ColumnType> parameterTypes = new HashMap<>();
    private final Map<Integer, Integer> leftIndexesByRightIndex = new HashMap<>();
    private final WideNumbers wideNumbers = new WideNumbers();
    final ClientTimes times;

    Coercions(ColumnAllocator allocator) {
        this.times = new ClientTimes(allocator);
    }

    /** How an untyped operand relates to the type beside it. */
    enum Usage {
        /** It must become that type. */
        ASSIGNMENT,
        /** Like ASSIGNMENT, but a number of more than 38 digits is refused instead of rounded. */
        EXACT_ASSIGNMENT,
        COMPARISON,
        /** A summand, or an alternative as in CASE. */
        TERM,
        FACTOR
    }

    /** Starts binding the statement for one row of parameters. */
    void startExecution(@Nullable Object[] parameters) {
        wideNumbers.forgetConversions();
        times.setParameters(parameters);
    }

    /** Stock drivers convert a value to this type without any check, so it is the one that loses least. */
    ColumnType getParameterType(int index) {
        Integer leftIndex = leftIndexesByRightIndex.get(index);
        if (leftIndex == null) {
            return parameterTypes.getOrDefault(index, ColumnType.VARCHAR);
        }
        ColumnType leftType = getParameterType(leftIndex);
        return Casts.isTemporal(leftType) ? ColumnType.BIGINT : leftType;
    }

    /** Records that two parameters are the operands of one operator, so that the right one's type follows the left one's. */
    void linkParameters(int leftIndex, int rightIndex) {
        if (leftIndex < rightIndex) {
            leftIndexesByRightIndex.put(rightIndex, leftIndex);
        }
    }

    private static ColumnType widenParameterType(ColumnType type, Usage usage) {
        boolean prefersDouble = switch (usage) {
            case ASSIGNMENT, EXACT_ASSIGNMENT, COMPARISON -> type.kind() == TypeKind.INT;

            case TERM -> type.precision() <= DOUBLE_DIGITS;
            case FACTOR -> true;
        };
        return prefersDouble && Casts.isNumeric(type) ? ColumnType.DOUBLE : type;
    }

    /** Resolves an operand that nothing gives a type. */
    Expression resolveOperand(Operand operand) {
        return resolveOperand(operand, ColumnType.VARCHAR, Usage.ASSIGNMENT);
    }

    /** Like {@link #resolveOperand(Operand)}, but an interval becomes its length. */
    Expression resolveSortKey(Operand operand) {
        return operand instanceof Operand.Interval interval ? Intervals.toMicros(interval) : resolveOperand(operand);
    }

    /** Reads an untyped operand as a value comparable with {@code type}. A number keeps all its digits. */
    Expression resolveOperand(Operand operand, ColumnType type, Usage usage) {
        return switch (operand) {
            case Operand.Typed typed -> typed.expression();

            case Operand.Untyped(BigDecimal number, int _, boolean _)
            when type.kind() == TypeKind.VARCHAR -> wideNumbers.convertNumber(number);
            case Operand.Untyped(BigDecimal number, int parameterIndex, boolean _)
            when parameterIndex == Operand.NO_PARAMETER && usage == Usage.FACTOR && Casts.isExactNumeric(type) ->
                wideNumbers.convertNumber(number);
            case Operand.Untyped untyped
            when untyped.isDeclaredFloat() && untyped.value() == null ->
                Casts.isExactNumeric(type) ? TypeRules.NULL_DECIMAL : new Constant(null, ColumnType.DOUBLE);
            case Operand.Untyped untyped
            when untyped.parameterIndex() == Operand.NO_PARAMETER -> readOperand(untyped, type, usage);
            case Operand.Untyped parameter -> {
                parameterTypes.putIfAbsent(parameter.parameterIndex(), widenParameterType(type, usage));
                try {
                    if (!parameter.isDeclaredFloat()) {
                        checkNotRoundedInteger(parameter.value(), type, usage);
                    }
                    yield readOperand(parameter, type, usage);
                } catch (MergepoolException error) {
                    throw SqlErrors.addLocation("Parameter " + (parameter.parameterIndex() + 1), error);
                }
            }
            case Operand.Interval _ ->
                throw createInvalidArgument(
                        "An INTERVAL is not a value; add it to a date, compare it, or use extract(EPOCH FROM ...) or date_diff");
            case Operand.Row _ -> throw createInvalidArgument("A row of values can only be compared with another row");
        };
    }

    private Expression readOperand(Operand.Untyped operand, ColumnType type, Usage usage) {
        Constant constant = readValue(operand.value(), type, usage);
        boolean isLocalTime = times.hasClientZone()
                && Casts.isTemporal(type)
                && operand.value() instanceof String text
                && (type.kind() == TypeKind.DATE
                        || !TIME_WITH_ZONE.matcher(text).find());
        return isLocalTime ? times.tagTime(constant, TimeFrame.LOCAL) : constant;
    }

    private static Constant readValue(@Nullable Object value, ColumnType type, Usage usage) {
        if (value == null) {
            return new Constant(null, type);
        }
        if (value instanceof Float number) {
            // The shortest decimal form of a float above 2^24 is another integer than the float.
            boolean isDecimal = Casts.isExactNumeric(type) && Math.ulp(number) <= 1;
            return readValue(isDecimal ? Double.parseDouble(number.toString()) : number.doubleValue(), type, usage);
        }
        if (value instanceof Double number) {
            return Casts.isExactNumeric(type) && Double.isFinite(number)
                    ? readDouble(number)
                    : TypeRules.createLiteral(number);
        }
        if (value instanceof BigDecimal number) {
            return readOversizedNumber(number, type, usage);
        }
        if (!Casts.isExactNumeric(type)) {
            return new Constant(Casts.castValue(value, type), type);
        }
        String text = ((String) value).strip();
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return TypeRules.createLiteral(integer);
        }
        BigDecimal number = SqlValues.parseDecimal(text);
        return SqlValues.isOversized(number)
                ? readOversizedNumber(number, type, usage)
                : TypeRules.createLiteral(number);
    }

    /** An assignment rounds {@code number} once, and a comparison is exact. Exact arithmetic on it is refused. */
    private static Constant readOversizedNumber(BigDecimal number, ColumnType type, Usage usage) {
        if (type.kind() == TypeKind.DOUBLE || (Casts.isExactNumeric(type) && usage == Usage.ASSIGNMENT)) {
            return new Constant(Casts.castValue(number, type), type);
        }
        if (!Casts.isExactNumeric(type) || usage != Usage.COMPARISON) {
            throw TypeRules.createOversizedError(number);
        }
        // Each replacement has the same order as the number with respect to every value of the type.
        if (number.compareTo(Casts.getMaximum(type)) > 0 || number.compareTo(Casts.getMinimum(type)) < 0) {
            return TypeRules.createLiteral(number.signum() * Double.POSITIVE_INFINITY);
        }
        BigDecimal midpoint =
                number.setScale(type.scale(), RoundingMode.FLOOR).add(BigDecimal.valueOf(5, type.scale() + 1));
        if (SqlValues.isOversized(midpoint)) {
            throw TypeRules.createOversizedError(number);
        }
        return TypeRules.createLiteral(midpoint);
    }

    /** A driver may have converted an integer to the DOUBLE that was announced for the parameter. */
    private static void checkNotRoundedInteger(@Nullable Object value, ColumnType type, Usage usage) {
        double number = value instanceof Double || value instanceof Float ? ((Number) value).doubleValue() : 0;
        if (Casts.isExactNumeric(type)
                && (usage == Usage.TERM || usage == Usage.FACTOR)
                && Math.abs(number) >= 0x1p53
                && Math.abs(number) <= 0x1p63) {
            throw createInvalidArgument(
                    "%s beside a %s may be an integer that was rounded to DOUBLE; write CAST(? AS BIGINT) or CAST(? AS DOUBLE)"
                            .formatted(Casts.formatValue(number), type));
        }
    }

    private static Constant readDouble(double number) {
        BigDecimal decimal = SqlValues.toDecimal(number).stripTrailingZeros();
        return TypeRules.createLiteral(SqlValues.isOversized(decimal) ? number : decimal);
    }

    /** Resolves each untyped operand by the common type of the others, or by {@code defaultType} if all are untyped. */
    List<Expression> resolveTogether(List<Operand> operands, ColumnType defaultType, Usage usage, String description) {
        List<Expression> expressions = new ArrayList<>(operands.size());
        ColumnType type = defaultType;
        for (Operand operand : operands) {
            if (operand instanceof Operand.Untyped untyped) {
                type = untyped.isFloat() ? ColumnType.DOUBLE : type;

            } else {
                expressions.add(resolveOperand(operand));
            }
        }
        if (expressions.size() < operands.size()) {
            if (expressions.isEmpty()) {
                operands.forEach(this::checkNotOversized);
            }
            type = expressions.isEmpty() ? type : TypeRules.getCommonType(expressions, description);
            expressions = new ArrayList<>(operands.size());
            for (Operand operand : operands) {
                expressions.add(resolveOperand(operand, type, usage));
            }
        }
        if (usage != Usage.FACTOR) {
            checkNotMixed(expressions);
        }
        return expressions;
    }

    /** Throws if {@code numbers} have a DOUBLE that may stand for exact numbers, and an exact number that it would round. */
    void checkNotMixed(List<Expression> numbers) {
        if (wideNumbers.hasConversion()) {
            wideNumbers.checkNotMixed(numbers.stream()
                    .filter(number -> !WideNumbers.isHeldByDouble(number))
                    .map(Expression::type)
                    .toList());
        }
    }

    /** Converts alternatives, such as the results of a CASE, to their common type. */
    List<Expression> unifyOperands(List<Operand> operands, String description) {
        List<Expression> doubles = wideNumbers.tryConvertAlternatives(operands);
        if (doubles != null) {
            return doubles;
        }
        List<Expression> expressions =
                times.alignAlternatives(resolveTogether(operands, ColumnType.VARCHAR, Usage.TERM, description));
        ColumnType type = TypeRules.getCommonType(expressions, description);
        return expressions.stream()
                .map(expression -> Calls.createCast(expression, type))
                .toList();
    }

    /** Converts an argument implicitly. Anything converts to VARCHAR. */
    Expression coerceTo(Operand operand, ColumnType type, String description) {
        Expression expression = resolveOperand(operand, type, Usage.ASSIGNMENT);
        boolean isImplicit = switch (type.kind()) {
            case VARCHAR -> true;
            case DOUBLE -> Casts.isNumeric(expression.type());
            case BIGINT -> TypeRules.isInteger(expression.type());
            case TIMESTAMP -> Casts.isTemporal(expression.type());
            default -> type.equals(expression.type());
        };
        if (!isImplicit) {
            throw createTypeError(description, type.toString(), expression);
        }
        return Calls.createCast(expression, type);
    }

    /** Keeps a number from being rounded to a DOUBLE where nothing asks for that type. */
    private void checkNotOversized(Operand operand) {
        if (operand instanceof Operand.Untyped untyped && untyped.value() instanceof BigDecimal number) {
            wideNumbers.convertNumber(number);
        }
    }

    /** Refuses a number that a comparison with an exact type would replace, where its own value is needed too. */
    static void checkRepresentable(Operand operand) {
        if (operand instanceof Operand.Untyped untyped
                && (untyped.value() instanceof String || untyped.value() instanceof BigDecimal)) {
            readValue(untyped.value(), ColumnType.DEFAULT_DECIMAL, Usage.TERM);
        }
    }

    Expression requireNumber(Operand operand, String description) {
        checkNotOversized(operand);
        Expression expression = resolveOperand(operand, ColumnType.DOUBLE, Usage.TERM);
        if (!Casts.isNumeric(expression.type())) {
            throw createTypeError(description, "number", expression);
        }
        return expression;
    }

    Expression requireTime(Operand operand, String description) {
        Expression expression = resolveOperand(operand, ColumnType.TIMESTAMP, Usage.TERM);
        if (!Casts.isTemporal(expression.type())) {
            throw createTypeError(description, "DATE or TIMESTAMP", expression);
        }
        return expression;
    }

    /** Converts as CAST does. */
    Expression castTo(Operand operand, ColumnType type) {
        Expression expression = resolveOperand(operand, type, Usage.ASSIGNMENT);
        ColumnType source = expression.type();
        if (type.kind() != TypeKind.DOUBLE) {
            wideNumbers.checkNotMixed(List.of(source, type));
        }
        if (Casts.isTemporal(source) != Casts.isTemporal(type)
                && source.kind() != TypeKind.VARCHAR
                && type.kind() != TypeKind.VARCHAR) {
            throw createInvalidArgument("Cannot convert %s to %s".formatted(source, type));
        }
        // A quotient is computed in the type of its innermost cast, if that has more digits on either side of the
        // point.
        List<Expression> quotient = Calls.findArguments(expression, ScalarFunction.CHECKED_DIVIDE);
        return !quotient.isEmpty()
                        && type.kind() == TypeKind.DECIMAL
                        && (type.scale() >= source.scale()
                                || Casts.countIntegerDigits(type) > Casts.countIntegerDigits(source))
                ? new Call(ScalarFunction.DIVIDE, quotient, type)
                : Calls.createCast(type.kind() == TypeKind.DATE ? times.toLocalTime(expression) : expression, type);
    }

    /**
     * Converts as CAST to DECIMAL without a precision does: an exact number or a constant keeps all its digits.
     *
     * @param readsTime whether {@code operand} depends on now(). It then counts as no constant, so that every plan has the same type
     */
    Expression castToDecimal(Operand operand, boolean readsTime) {
        Expression expression = resolveOperand(operand, ColumnType.DEFAULT_DECIMAL, Usage.EXACT_ASSIGNMENT);
        if (!readsTime
                && expression instanceof Constant constant
                && (constant.value() instanceof String || constant.value() instanceof Double)) {
            expression = readValue(constant.value(), ColumnType.DEFAULT_DECIMAL, Usage.EXACT_ASSIGNMENT);
        }
        ColumnType type = expression.type();
        wideNumbers.checkNotMixed(List.of(type, ColumnType.DEFAULT_DECIMAL));
        return switch (type.kind()) {
            case DECIMAL -> expression;
            case INT, BIGINT ->
                Calls.createCast(expression, ColumnType.createDecimal(Casts.countIntegerDigits(type), 0));
            case VARCHAR -> Calls.createCall(ScalarFunction.EXACT_CAST, ColumnType.DEFAULT_DECIMAL, expression);
            case DOUBLE -> Calls.createCall(ScalarFunction.CHECKED_CAST, ColumnType.DEFAULT_DECIMAL, expression);
            default -> castTo(Operand.of(expression), ColumnType.DEFAULT_DECIMAL);
        };
    }

    /** Converts the value that a statement assigns to {@code column}. */
    Expression castForColumn(Operand operand, Column column) {
        ColumnType type = column.type();
        if (type.kind() == TypeKind.TIMESTAMP) {
            return times.toInstant(castTo(operand, type));
        }
        if (!column.refusesRounding()) {
            return castTo(operand, type);
        }
        Expression expression = resolveOperand(operand, type, Usage.EXACT_ASSIGNMENT);
        // A quotient has no finite digits to keep, so it is computed at the column's scale.
        List<Expression> quotient = Calls.findArguments(expression, ScalarFunction.CHECKED_DIVIDE);
        if (!quotient.isEmpty()) {
            return new Call(ScalarFunction.CHECKED_DIVIDE, quotient, type);
        }
        ColumnType source = expression.type();
        wideNumbers.checkNotMixed(List.of(source, type));
        boolean mayRound =
                source.kind() == TypeKind.VARCHAR || source.kind() == TypeKind.DOUBLE || source.scale() > type.scale();
        return mayRound
                ? Calls.createCall(ScalarFunction.EXACT_CAST, type, expression)
                : castTo(Operand.of(expression), type);
    }

    private static MergepoolException createTypeError(String description, String expected, Expression found) {
        return createInvalidArgument("%s needs a %s; found %s".formatted(description, expected, found.type()));
    }
}
