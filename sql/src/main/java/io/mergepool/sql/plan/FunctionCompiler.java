package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.operator.Comparison;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.NumericFunctions;
import io.mergepool.query.operator.NumericFunctions.Arithmetic;
import io.mergepool.query.operator.QueryContext;
import io.mergepool.query.operator.TextFunctions;
import io.mergepool.query.operator.TimeFunctions;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Compiles one operator or function call. Only what is listed here can run; no code is generated. */
final class FunctionCompiler {
    private final RexCall call;
    private final ExpressionCompiler compiler;

    /** A function whose arguments are not NULL. */
    private interface StrictFunction {
        Object applyTo(Object[] arguments, QueryContext context);
    }

    FunctionCompiler(RexCall call, ExpressionCompiler compiler) {
        this.call = call;
        this.compiler = compiler;
    }

    static @Nullable Comparison findComparison(SqlKind kind) {
        return switch (kind) {
            case EQUALS -> Comparison.EQUAL;
            case NOT_EQUALS -> Comparison.NOT_EQUAL;
            case LESS_THAN -> Comparison.LESS;
            case LESS_THAN_OR_EQUAL -> Comparison.LESS_OR_EQUAL;
            case GREATER_THAN -> Comparison.GREATER;
            case GREATER_THAN_OR_EQUAL -> Comparison.GREATER_OR_EQUAL;
            default -> null;
        };
    }

    static Expression createCast(Expression operand, ColumnType type) {
        return createUnary(operand, value -> Casts.castValue(value, type));
    }

    static Expression createNot(Expression operand) {
        return createUnary(operand, value -> !(Boolean) value);
    }

    Expression compileCall() {
        Comparison comparison = findComparison(call.getKind());
        if (comparison != null) {
            return compileBinary(comparison::isSatisfiedBy);
        }
        return switch (call.getKind()) {
            case AND -> Expression.createConnective(compileOperands(), false);
            case OR -> Expression.createConnective(compileOperands(), true);
            case NOT -> createNot(compileOperand(0));
            case IS_NULL -> compileIs(null, true);
            case IS_NOT_NULL -> compileIs(null, false);
            case IS_TRUE -> compileIs(true, true);
            case IS_NOT_TRUE -> compileIs(true, false);
            case IS_FALSE -> compileIs(false, true);
            case IS_NOT_FALSE -> compileIs(false, false);
            case IS_DISTINCT_FROM -> createNot(compileNotDistinct());
            case IS_NOT_DISTINCT_FROM -> compileNotDistinct();
            case CASE -> compileCase();

            case CAST -> compileCast();
            case PLUS -> compileArithmetic(Arithmetic.ADD);
            case MINUS -> compileArithmetic(Arithmetic.SUBTRACT);
            case TIMES -> compileArithmetic(Arithmetic.MULTIPLY);
            case DIVIDE -> compileArithmetic(Arithmetic.DIVIDE);
            case MOD -> compileArithmetic(Arithmetic.REMAINDER);
            case MINUS_PREFIX -> compileTypedUnary(NumericFunctions::negateNumber);
            case FLOOR -> call.getOperands().size() == 1 ? compileRounding(RoundingMode.FLOOR) : compileTruncation();
            case EXTRACT -> {
                ToLongFunction<LocalDateTime> reader = TimeFunctions.getFieldReader(getSymbol(0));
                yield createUnary(
                        compileTemporalOperand(1), value -> reader.applyAsLong(TimeFunctions.toDateTime(value)));
            }
            case LIKE -> compileLike();
            case TRIM -> {
                boolean trimsStart = !getSymbol(0).equals("TRAILING");
                boolean trimsEnd = !getSymbol(0).equals("LEADING");
                yield createBinary(
                        compileOperand(1),
                        compileOperand(2),
                        (characters, text) ->
                                TextFunctions.trimCharacters(toText(text), toText(characters), trimsStart, trimsEnd));
            }
            default -> compileNamedFunction();
        };
    }

    private Expression compileNamedFunction() {
        String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
        return switch (name) {
            case "ABS" -> compileTypedUnary(NumericFunctions::computeAbsoluteValue);
            case "SIGN" ->
                compileTypedUnary((value, type) ->
                        Casts.castValue((long) Integer.signum(SqlValues.compareValues(value, 0L)), type));
            case "CEIL" -> compileRounding(RoundingMode.CEILING);
            case "ROUND" -> compileRounding(RoundingMode.HALF_UP);
            case "TRUNCATE" -> compileRounding(RoundingMode.DOWN);
            case "POWER" -> compileBinary((base, exponent) -> Math.pow(toDouble(base), toDouble(exponent)));
            case "LN" -> compileUnary(value -> Math.log(toDouble(value)));
            case "LOG10" -> compileUnary(value -> Math.log10(toDouble(value)));
            case "EXP" -> compileUnary(value -> Math.exp(toDouble(value)));
            case "COALESCE" -> compileCoalesce();
            case "GREATEST" -> compileExtremum(Comparison.GREATER);
            case "LEAST" -> compileExtremum(Comparison.LESS);
            case "UPPER" -> compileUnary(value -> toText(value).toUpperCase(Locale.ROOT));
            case "LOWER" -> compileUnary(value -> toText(value).toLowerCase(Locale.ROOT));
            case "CHAR_LENGTH" -> compileUnary(value -> TextFunctions.countCharacters(toText(value)));
            case "||" -> compileBinary((left, right) -> TextFunctions.concatenateText(toText(left), toText(right)));
            case "CONCAT" -> compileConcat();
            case "POSITION" -> compileBinary((part, text) -> TextFunctions.findPosition(toText(part), toText(text)));
            case "STARTS_WITH" -> compileBinary((text, prefix) -> toText(text).startsWith(toText(prefix)));
            case "ENDS_WITH" -> compileBinary((text, suffix) -> toText(text).endsWith(toText(suffix)));
            case "REPLACE" ->
                compileStrict((arguments, context) ->
                        TextFunctions.replaceText(toText(arguments[0]), toText(arguments[1]), toText(arguments[2])));
            case "SUBSTRING", "SUBSTR" ->
                compileStrict((arguments, context) -> TextFunctions.getSubstring(
                        toText(arguments[0]),
                        SqlValues.toLong(arguments[1]),
                        arguments.length > 2 ? SqlValues.toLong(arguments[2]) : Long.MAX_VALUE));
            case "CURRENT_TIMESTAMP", "LOCALTIMESTAMP", "NOW", "CURRENT_DATE" ->
                createCast((row, context) -> context.getStartTime(), getResultType());
            default -> throw createUnsupported("The function " + name);
        };
    }

    private Expression compileIs(@Nullable Boolean expected, boolean resultIfEqual) {
        Expression operand = compileOperand(0);
        return (row, context) -> Objects.equals(operand.evaluate(row, context), expected) == resultIfEqual;
    }

    private Expression compileNotDistinct() {
        List<Expression> operands = compileOperands();
        return (row, context) -> {
            Object left = operands.getFirst().evaluate(row, context);
            Object right = operands.getLast().evaluate(row, context);
            return (left == null || right == null)
                    ? (left == null && right == null)
                    : Comparison.EQUAL.isSatisfiedBy(left, right);
        };
    }

    private Expression compileCase() {
        List<Expression> operands = compileOperands();
        Expression selection = (row, context) -> {
            for (int index = 0; index + 1 < operands.size(); index += 2) {
                if (operands.get(index).isTrue(row, context)) {
                    return operands.get(index + 1).evaluate(row, context);
                }
            }
            return operands.getLast().evaluate(row, context);
        };
        return createCast(selection, getResultType());
    }

    private Expression compileCoalesce() {
        List<Expression> operands = compileOperands();
        Expression selection = (row, context) -> operands.stream()
                .map(operand -> operand.evaluate(row, context))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return createCast(selection, getResultType());
    }

    private Expression compileCast() {
        if (call.getOperands().size() > 1) {
            throw createUnsupported("CAST with FORMAT");
        }
        RelDataType operandType = call.getOperands().getFirst().getType();
        ColumnType type = getResultType();
        boolean isRedundant = TypeSystem.toColumnType(operandType).equals(type)
                && call.getOperands().getFirst() instanceof RexInputRef;
        return isRedundant ? compileOperand(0) : createCast(compileOperand(0), type);
    }

    private Expression compileArithmetic(Arithmetic operation) {
        RelDataType rightType = call.getOperands().getLast().getType();
        if (SqlTypeUtil.isInterval(call.getType())) {
            if (operation != Arithmetic.MULTIPLY) {
                throw createUnsupported("Arithmetic with an INTERVAL result, other than multiplication,");
            }
            return compileBinary(
                    (left, right) -> NumericFunctions.computeArithmetic(operation, left, right, ColumnType.BIGINT));
        }
        ColumnType type = getResultType();
        if (!Casts.isTemporal(type)) {
            call.getOperands().forEach(operand -> TypeSystem.toColumnType(operand.getType()));
            return compileBinary((left, right) -> NumericFunctions.computeArithmetic(operation, left, right, type));
        }
        if (!SqlTypeUtil.isInterval(rightType)) {
            throw createUnsupported("Adding a value of type " + rightType + " to a " + type);
        }
        if (type.kind() == TypeKind.DATE
                && !rightType.getSqlTypeName().isYearMonth()
                && rightType.getSqlTypeName() != SqlTypeName.INTERVAL_DAY) {
            throw createInvalidArgument("Cannot add an %s to a DATE; cast the date to TIMESTAMP".formatted(rightType));
        }
        ChronoUnit unit = rightType.getSqlTypeName().isYearMonth() ? ChronoUnit.MONTHS : ChronoUnit.MILLIS;
        long sign = operation == Arithmetic.SUBTRACT ? -1 : 1;
        return compileBinary(
                (value, amount) -> TimeFunctions.addInterval(value, sign * SqlValues.toLong(amount), unit, type));
    }

    private Expression compileRounding(RoundingMode mode) {
        ColumnType type = getResultType();
        if (!Casts.isNumeric(type)) {
            throw createUnsupported(call.getOperator().getName() + " of a " + type);
        }
        return compileStrict((arguments, context) -> NumericFunctions.roundNumber(
                arguments[0], arguments.length > 1 ? SqlValues.toLong(arguments[1]) : 0, mode, type));
    }

    private Expression compileTruncation() {
        UnaryOperator<LocalDateTime> truncation = TimeFunctions.getTruncation(getSymbol(1));
        ColumnType type = getResultType();
        return createUnary(
                compileTemporalOperand(0),
                value -> TimeFunctions.fromDateTime(truncation.apply(TimeFunctions.toDateTime(value)), type));
    }

    private Expression compileLike() {
        boolean ignoresCase = !((SqlLikeOperator) call.getOperator()).isCaseSensitive();
        UnaryOperator<String> foldCase = text -> ignoresCase ? text.toLowerCase(Locale.ROOT) : text;
        return compileStrict((arguments, context) -> {
            int escape = TextFunctions.NO_ESCAPE;
            if (arguments.length > 2) {
                String escapeText = foldCase.apply(toText(arguments[2]));
                if (TextFunctions.countCharacters(escapeText) != 1) {
                    throw createInvalidArgument(
                            "ESCAPE takes one character; found " + SqlErrors.quoteValue(escapeText));
                }
                escape = escapeText.codePointAt(0);
            }
            return TextFunctions.matchesPattern(
                    foldCase.apply(toText(arguments[0])),
                    foldCase.apply(toText(arguments[1])),
                    escape,
                    context::countStep);
        });
    }

    private Expression compileExtremum(Comparison comparison) {
        return createCast(
                compileFold(null, (best, value) -> comparison.isSatisfiedBy(value, best) ? value : best),
                getResultType());
    }

    private Expression compileConcat() {
        return compileFold("", (text, value) -> TextFunctions.concatenateText(toText(text), toText(value)));
    }

    /** Combines the operands that are not NULL. */
    private Expression compileFold(@Nullable Object initialValue, BinaryOperator<Object> combiner) {
        List<Expression> operands = compileOperands();
        return (row, context) -> {
            Object result = initialValue;
            for (Object value : Expression.evaluateAll(operands, row, context)) {
                if (value != null) {
                    result = result == null ? value : combiner.apply(result, value);
                }
            }
            return result;
        };
    }

    private Expression compileUnary(UnaryOperator<Object> function) {
        return createUnary(compileOperand(0), function);
    }

    private Expression compileTypedUnary(BiFunction<Object, ColumnType, Object> function) {
        ColumnType type = getResultType();
        return compileUnary(value -> function.apply(value, type));
    }

    private Expression compileBinary(BinaryOperator<Object> function) {
        if (call.getOperands().size() != 2) {
            throw createUnsupported("%s with %d arguments"
                    .formatted(call.getOperator().getName(), call.getOperands().size()));
        }
        return createBinary(compileOperand(0), compileOperand(1), function);
    }

    private Expression compileStrict(StrictFunction function) {
        List<Expression> operands = compileOperands();
        return (row, context) -> {
            @Nullable Object[] arguments = Expression.evaluateAll(operands, row, context);
            return Arrays.asList(arguments).contains(null) ? null : function.applyTo(arguments, context);
        };
    }

    private static Expression createUnary(Expression operand, UnaryOperator<Object> function) {
        return (row, context) -> {
            Object value = operand.evaluate(row, context);
            return value == null ? null : function.apply(value);
        };
    }

    private static Expression createBinary(Expression left, Expression right, BinaryOperator<Object> function) {
        return (row, context) -> {
            Object leftValue = left.evaluate(row, context);
            Object rightValue = leftValue == null ? null : right.evaluate(row, context);
            return leftValue == null || rightValue == null ? null : function.apply(leftValue, rightValue);
        };
    }

    private Expression compileOperand(int operandIndex) {
        return compiler.compileExpression(call.getOperands().get(operandIndex));
    }

    private Expression compileTemporalOperand(int operandIndex) {
        RelDataType type = call.getOperands().get(operandIndex).getType();
        if (!SqlTypeUtil.isDatetime(type)) {
            throw createUnsupported(call.getOperator().getName() + " of a value of type " + type);
        }
        return compileOperand(operandIndex);
    }

    private List<Expression> compileOperands() {
        return call.getOperands().stream().map(compiler::compileExpression).toList();
    }

    private String getSymbol(int operandIndex) {
        return String.valueOf(((RexLiteral) call.getOperands().get(operandIndex)).getValue());
    }

    private ColumnType getResultType() {
        return TypeSystem.toColumnType(call.getType());
    }

    private static String toText(Object value) {
        return Casts.formatValue(value);
    }

    private static double toDouble(Object value) {
        return (Double) Casts.castValue(value, ColumnType.DOUBLE);
    }
}
