package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.primitives.Longs;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.Casts;
import io.mergepool.sql.relation.Calls;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the arithmetic operators on numbers, dates, timestamps and intervals. */
final class ArithmeticBinder {
    private static final String DESCRIPTION = "Arithmetic";
    private static final Pattern DATE_PREFIX = Pattern.compile("\\s*\\d{4}-");

    private final BindContext context;
    private final Coercions coercions;

    ArithmeticBinder(BindContext context) {
        this.context = context;
        this.coercions = context.coercions;
    }

    Operand bindNegation(Operand operand) {
        if (operand instanceof Operand.Interval interval) {
            return Intervals.negateInterval(interval);
        }
        Expression number = coercions.requireNumber(operand, "Negation");
        return Operand.of(Calls.createCall(ScalarFunction.NEGATE, number.type(), number));
    }

    Operand bindArithmetic(ScalarFunction operation, Operand left, Operand right) {
        Operand parameter = context.defersParameterTypes() ? findDeferredParameter(left, right) : null;
        if (parameter != null) {
            return parameter;
        }
        boolean isAdditive = operation == ScalarFunction.ADD || operation == ScalarFunction.SUBTRACT;
        if (isAdditive && isTime(left)) {
            return bindTimeArithmetic(operation, coercions.resolveOperand(left), right);
        } else if (operation == ScalarFunction.ADD && isTime(right)) {
            return bindTimeArithmetic(operation, coercions.resolveOperand(right), left);
        } else if (isAdditive
                && right instanceof Operand.Interval
                && left instanceof Operand.Untyped untyped
                && context.isOffset(untyped)) {
            return bindArithmetic(operation, Intervals.requireInterval(left), right);
        } else if (isAdditive
                && left instanceof Operand.Untyped
                && (isTime(right) || right instanceof Operand.Interval)) {
            return bindTimeArithmetic(
                    operation,
                    coercions.coerceTo(
                            left, Objects.requireNonNullElse(right.findType(), ColumnType.TIMESTAMP), DESCRIPTION),
                    right);
        } else if (left instanceof Operand.Interval interval && isAdditive) {
            return context.countCopy(Intervals.combineIntervals(operation, interval, Intervals.requireInterval(right)));
        } else if (left instanceof Operand.Interval interval && operation != ScalarFunction.REMAINDER) {
            Operand factor = Operand.of(coercions.resolveOperand(right, ColumnType.BIGINT, Coercions.Usage.FACTOR));
            return context.countCopy(
                    Intervals.scaleInterval(operation, interval, coercions.requireNumber(factor, "INTERVAL")));
        } else if (right instanceof Operand.Interval && operation == ScalarFunction.MULTIPLY) {
            return bindArithmetic(operation, right, left);
        }
        BigDecimal product = operation == ScalarFunction.MULTIPLY ? WideNumbers.findProduct(left, right) : null;
        if (product != null) {
            return new Operand.Untyped(product, Operand.NO_PARAMETER);
        }
        boolean checksProduct = operation == ScalarFunction.MULTIPLY && context.statement.hasExponentLiteral();
        List<Operand> operands = checksProduct ? WideNumbers.regroupFactors(left, right) : List.of(left, right);
        List<Expression> sides = coercions.resolveTogether(
                operands, ColumnType.DOUBLE, isAdditive ? Coercions.Usage.TERM : Coercions.Usage.FACTOR, DESCRIPTION);
        if (operation == ScalarFunction.REMAINDER) {
            coercions.checkNotMixed(sides);
        }
        Expression first = coercions.requireNumber(Operand.of(sides.getFirst()), DESCRIPTION);
        if (isAdditive && context.statement.hasExponentLiteral()) {
            return Operand.of(createCheckedSum(operation, first, sides.getLast()));
        }
        return Operand.of(
                checksProduct
                        ? createCheckedProduct(first, sides.getLast())
                        : createArithmetic(operation, first, sides.getLast()));
    }

    /** Returns a product that is checked if the limit of 38 digits can affect it, so that a cast to DOUBLE can avoid that limit. */
    private static Expression createCheckedProduct(Expression left, Expression right) {
        if (TypeRules.getCommonType(List.of(left, right), DESCRIPTION).kind() != TypeKind.DECIMAL) {
            return createArithmetic(ScalarFunction.MULTIPLY, left, right);
        }
        ColumnType type = TypeRules.getProductType(left, right);
        boolean hasCheckedFactor = Stream.of(left, right)
                .anyMatch(factor -> !Calls.findArguments(factor, ScalarFunction.CHECKED_MULTIPLY)
                        .isEmpty());
        return Calls.createCall(
                hasCheckedFactor || type.precision() == ColumnType.MAX_PRECISION
                        ? ScalarFunction.CHECKED_MULTIPLY
                        : ScalarFunction.MULTIPLY,
                type,
                toDecimal(left),
                toDecimal(right));
    }

    /** Returns a sum or difference that is checked if it has a smaller scale than a product in it. */
    private static Expression createCheckedSum(ScalarFunction operation, Expression left, Expression right) {
        Expression exactSum = createArithmetic(operation, left, right);
        if (exactSum.type().kind() != TypeKind.DECIMAL) {
            return exactSum;
        }
        ColumnType type = TypeRules.getSumOfTermsType(left, right);
        Expression addend = toDecimal(right);
        return type.equals(exactSum.type())
                ? exactSum
                : Calls.createCall(
                        ScalarFunction.CHECKED_ADD,
                        type,
                        toDecimal(left),
                        operation == ScalarFunction.ADD
                                ? addend
                                : Calls.createCall(ScalarFunction.NEGATE, addend.type(), addend));
    }

    /** Returns the unbound parameter that stands for the result, if the other operand is one too or is an integer constant. */
    private @Nullable Operand findDeferredParameter(Operand left, Operand right) {
        if (isUnboundParameter(left) && isUnboundParameter(right)) {
            coercions.linkParameters(
                    ((Operand.Untyped) left).parameterIndex(), ((Operand.Untyped) right).parameterIndex());
            return left;
        }
        Operand parameter = isUnboundParameter(left) ? left : right;
        Operand other = isUnboundParameter(left) ? right : left;
        return isUnboundParameter(parameter)
                        && other instanceof Operand.Typed(Constant constant)
                        && constant.value() instanceof Long
                ? parameter
                : null;
    }

    private static boolean isUnboundParameter(Operand operand) {
        return operand instanceof Operand.Untyped untyped
                && untyped.isUntypedNull()
                && untyped.parameterIndex() != Operand.NO_PARAMETER;
    }

    /** Converts two numbers as {@code operation} requires. */
    static Expression createArithmetic(ScalarFunction operation, Expression left, Expression right) {
        ColumnType type = TypeRules.getCommonType(List.of(left, right), DESCRIPTION);
        if (type.kind() != TypeKind.DECIMAL) {
            return Calls.createCall(operation, type, Calls.createCast(left, type), Calls.createCast(right, type));
        }
        return Calls.createCall(
                operation == ScalarFunction.DIVIDE ? ScalarFunction.CHECKED_DIVIDE : operation,
                TypeRules.getDecimalResultType(operation, left, right),
                toDecimal(left),
                toDecimal(right));
    }

    static Expression toDecimal(Expression number) {
        return number.type().kind() == TypeKind.DECIMAL
                ? number
                : Calls.createCast(number, ColumnType.createDecimal(TypeRules.countIntegerDigits(number), 0));
    }

    private Operand bindTimeArithmetic(ScalarFunction operation, Expression time, Operand operand) {
        boolean isSubtraction = operation == ScalarFunction.SUBTRACT;
        Operand other = operand instanceof Operand.Untyped untyped
                ? resolveBesideTime(untyped, time, isSubtraction && !context.isOffset(untyped))
                : operand;
        if (other instanceof Operand.Interval interval) {
            return Operand.of(Calls.createCast(shiftTime(time, interval, isSubtraction), ColumnType.TIMESTAMP));
        }
        Expression value = coercions.resolveOperand(other);
        boolean isDate = time.type().kind() == TypeKind.DATE;
        if (isDate && TypeRules.isInteger(value.type())) {
            return Operand.of(shiftTime(
                    time,
                    Intervals.scaleInterval(ScalarFunction.MULTIPLY, Intervals.createUnit(TimeField.DAY), value),
                    isSubtraction));
        }
        if (!isSubtraction || !isTime(other)) {
            throw createInvalidArgument("Cannot combine %s and %s with %s; use an INTERVAL"
                    .formatted(time.type(), value.type(), isSubtraction ? "-" : "+"));
        }
        List<Expression> sides = coercions.times.alignOperands(List.of(time, value));
        return isDate && value.type().kind() == TypeKind.DATE
                ? Operand.of(Intervals.createDifference(ScalarFunction.DATE_DIFF, TimeField.DAY, value, time))
                : Intervals.subtractTimes(sides.getFirst(), sides.getLast());
    }

    private Expression shiftTime(Expression time, Operand.Interval interval, boolean isSubtraction) {
        return coercions.times.addInterval(time, isSubtraction ? Intervals.negateInterval(interval) : interval);
    }

    /** An untyped operand beside a time is another time, an interval or a number of days, as its text suggests. */
    private Operand resolveBesideTime(Operand.Untyped untyped, Expression time, boolean isNullATime) {
        ColumnType timeType = time.type();

        if (untyped.value() instanceof String text && Longs.tryParse(text.strip()) == null) {
            return DATE_PREFIX.matcher(text).lookingAt()
                    ? Operand.of(coercions.castTo(untyped, timeType))
                    : Intervals.parseInterval(text);
        }
        if (untyped.isUntypedNull() && (isNullATime || timeType.kind() == TypeKind.TIMESTAMP)) {
            return isNullATime ? Operand.of(coercions.castTo(untyped, timeType)) : Intervals.requireInterval(untyped);
        }
        return Operand.of(coercions.resolveOperand(untyped, ColumnType.BIGINT, Coercions.Usage.ASSIGNMENT));
    }

    private static boolean isTime(Operand operand) {
        ColumnType type = operand.findType();
        return type != null && Casts.isTemporal(type);
    }
}
