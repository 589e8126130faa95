package io.mergepool.sql.bind;

import static io.mergepool.format.ColumnType.BIGINT;
import static io.mergepool.format.ColumnType.BOOLEAN;
import static io.mergepool.format.ColumnType.DOUBLE;
import static io.mergepool.format.ColumnType.INT;
import static io.mergepool.format.ColumnType.VARCHAR;
import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import io.mergepool.common.ErrorReason;
import io.mergepool.format.ColumnType;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.TableNames;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.TimeFrame;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Binds one call of a scalar function by its name. Only what is listed here can run. */
final class FunctionBinder {
    private static final Pattern UTC_NAME = Pattern.compile("(Etc/)?(UTC|GMT)|Z|[+-]00(:?00)?");

    private final BindContext context;
    private final Coercions coercions;
    private final String name;
    private final List<Operand> operands;

    FunctionBinder(BindContext context, String name, List<Operand> operands) {
        this.context = context;
        this.coercions = context.coercions;
        this.name = name;
        this.operands = operands;
    }

    static void checkArgumentCount(String name, List<?> arguments, int minimum, int maximum) {
        if (arguments.size() < minimum || arguments.size() > maximum) {
            throw createInvalidArgument("%s takes %s arguments; found %d"
                    .formatted(name, minimum == maximum ? minimum : minimum + " to " + maximum, arguments.size()));
        }
    }

    static void checkNoAggregateClauses(ExpressionSyntax.FunctionCall call) {
        if (call.isDistinct() || call.filter() != null || call.withinGroup() != null) {
            throw createInvalidArgument(
                    "%s is not a supported aggregate, so it takes no DISTINCT, FILTER or WITHIN GROUP"
                            .formatted(call.name()));
        }
    }

    Expression bindFunction() {
        return switch (name) {
            case "coalesce", "ifnull", "nvl" -> bindChoice(ScalarFunction.COALESCE);
            case "greatest" -> bindChoice(ScalarFunction.GREATEST);
            case "least" -> bindChoice(ScalarFunction.LEAST);
            case "nullif" -> bindNullIf();
            case "abs" -> bindAbsoluteValue();
            case "sign" -> bindSign();
            case "round" -> bindRounding(ScalarFunction.ROUND, 2);
            case "trunc", "truncate" -> bindRounding(ScalarFunction.TRUNCATE, 2);
            case "floor" -> bindRounding(ScalarFunction.FLOOR, 1);
            case "ceil", "ceiling" -> bindRounding(ScalarFunction.CEIL, 1);
            case "mod" ->
                coercions.resolveOperand(new ArithmeticBinder(context)
                        .bindArithmetic(ScalarFunction.REMAINDER, getOperands(2).getFirst(), operands.getLast()));
            case "power", "pow" -> bindSignature(ScalarFunction.POWER, DOUBLE, DOUBLE, DOUBLE);
            case "sqrt" -> bindSignature(ScalarFunction.SQRT, DOUBLE, DOUBLE);
            case "exp" -> bindSignature(ScalarFunction.EXP, DOUBLE, DOUBLE);
            case "ln" -> bindSignature(ScalarFunction.LN, DOUBLE, DOUBLE);
            case "log", "log10" -> bindSignature(ScalarFunction.LOG10, DOUBLE, DOUBLE);
            case "pi" -> bindConstant(TypeRules.createLiteral(Math.PI));
            case "concat" -> bindConcatenation();
            case "upper", "ucase" -> bindSignature(ScalarFunction.UPPER, VARCHAR, VARCHAR);
            case "lower", "lcase" -> bindSignature(ScalarFunction.LOWER, VARCHAR, VARCHAR);
            case "length", "char_length", "character_length" -> bindSignature(ScalarFunction.LENGTH, INT, VARCHAR);
            case "substring", "substr" -> bindSubstring();
            case "left" -> bindSignature(ScalarFunction.LEFT, VARCHAR, VARCHAR, BIGINT);
            case "right" -> bindSignature(ScalarFunction.RIGHT, VARCHAR, VARCHAR, BIGINT);
            case "strpos" -> bindSignature(ScalarFunction.POSITION, INT, VARCHAR, VARCHAR);
            case "starts_with" -> bindSignature(ScalarFunction.STARTS_WITH, BOOLEAN, VARCHAR, VARCHAR);
            case "ends_with" -> bindSignature(ScalarFunction.ENDS_WITH, BOOLEAN, VARCHAR, VARCHAR);
            case "replace" -> bindSignature(ScalarFunction.REPLACE, VARCHAR, VARCHAR, VARCHAR, VARCHAR);
            case "split_part" -> bindSignature(ScalarFunction.SPLIT_PART, VARCHAR, VARCHAR, VARCHAR, BIGINT);
            case "ltrim" -> bindTrim(ScalarFunction.LTRIM);
            case "rtrim" -> bindTrim(ScalarFunction.RTRIM);
            case "trim", "btrim" -> bindTrim(ScalarFunction.LTRIM, ScalarFunction.RTRIM);
            case "now", "current_timestamp", "localtimestamp" -> bindConstant(context.readStartTime());
            case "current_date", "curdate" -> bindConstant(Calls.createCast(context.readStartTime(), ColumnType.DATE));
            case "date" -> coercions.castTo(getOperands(1).getFirst(), ColumnType.DATE);
            case "date_part" -> bindExtraction(bindFieldName(getOperands(2).getFirst()), operands.getLast());
            case "year",
                    "quarter",
                    "month",
                    "week",
                    "day",
                    "dayofmonth",
                    "dayofweek",
                    "dayofyear",
                    "hour",
                    "minute",
                    "second",
                    "epoch" -> bindExtraction(name, getOperands(1).getFirst());
            case "date_trunc" ->
                coercions.times.truncateTime(
                        coercions.requireTime(getOperands(2).getLast(), name), bindUnit());
            case "timestampadd", "dateadd" -> {
                Operand time = getOperands(3).getLast();
                Operand.Interval interval = Intervals.scaleInterval(
                        ScalarFunction.MULTIPLY,
                        Intervals.createUnit(bindUnit()),
                        coercions.coerceTo(operands.get(1), BIGINT, name));
                yield coercions.times.addInterval(coercions.requireTime(time, name), interval);
            }
            case "convert_tz" -> bindZoneConversion();
            case "to_timestamp" ->
                Intervals.addInterval(
                        TypeRules.createLiteral(Instant.EPOCH),
                        Intervals.scaleInterval(
                                ScalarFunction.MULTIPLY,
                                Intervals.createUnit(TimeField.SECOND),
                                coercions.requireNumber(getOperands(1).getFirst(), name)));
            case "date_diff", "datediff" -> bindDifference(ScalarFunction.DATE_DIFF);
            case "timestampdiff" -> bindDifference(ScalarFunction.TIMESTAMP_DIFF);
            case "version" ->
                bindConstant(Calls.createText("PostgreSQL " + PostgresType.SERVER_VERSION + " (Mergepool)"));
            case "current_schema" -> bindConstant(Calls.createText(TableNames.SCHEMA_NAME));
            case "current_database" -> bindConstant(Calls.createText(TableNames.CATALOG_NAME));
            // Every row of pg_class is in the one schema of the search path.
            case "pg_table_is_visible" ->
                Calls.createPredicate(
                        ScalarFunction.NOT,
                        Calls.createPredicate(
                                ScalarFunction.IS_NULL,
                                coercions.coerceTo(getOperands(1).getFirst(), BIGINT, name)));
            case "to_regtype" -> bindTypeOid();
            case "regtype" -> bindTypeName();
            default ->
                throw WindowBinder.findKind(name) != null
                        ? createInvalidArgument(name + " needs an OVER clause")
                        : createUnsupported("The function " + SqlErrors.quoteValue(name));
        };
    }

    /** If substring has only text arguments, PostgreSQL reads a pattern and DuckDB a position. Both read a position in substr. */
    private Expression bindSubstring() {
        if (name.equals("substring")
                && operands.size() > 1
                && operands.stream()
                        .skip(1)
                        .allMatch(operand ->
                                operand instanceof Operand.Untyped untyped && untyped.value() instanceof String)) {
            throw createInvalidArgument(
                    ErrorReason.UNSUPPORTED_FEATURE,
                    "substring with a pattern is not supported; for a position that is text, use substr or CAST it to INT");
        }
        return operands.size() == 2
                ? bindSignature(ScalarFunction.SUBSTRING, VARCHAR, VARCHAR, BIGINT)
                : bindSignature(ScalarFunction.SUBSTRING, VARCHAR, VARCHAR, BIGINT, BIGINT);
    }

    /** The result is an instant only in UTC. */
    private Expression bindZoneConversion() {
        Expression time = bindSignature(
                ScalarFunction.CONVERT_TIMEZONE, ColumnType.TIMESTAMP, ColumnType.TIMESTAMP, VARCHAR, VARCHAR);
        boolean isUtc = coercions.resolveOperand(operands.getLast()) instanceof Constant zone
                && zone.value() instanceof String zoneName
                && UTC_NAME.matcher(zoneName).matches();
        return coercions.times.tagTime(time, isUtc ? TimeFrame.INSTANT : TimeFrame.LOCAL);
    }

    private Expression bindTypeOid() {
        String typeName = (String) context.findConstant(getOperands(1).getFirst(), VARCHAR, "The argument of " + name);
        return new Constant(
                Arrays.stream(PostgresType.values())
                        .filter(type -> type.name().equalsIgnoreCase(typeName)
                                || type.getSqlName().equalsIgnoreCase(typeName))
                        .map(type -> (long) type.getOid())
                        .findFirst()
                        .orElse(null),
                BIGINT);
    }

    /** Like PostgreSQL, it gives the digits of an OID that no type has. */
    private Expression bindTypeName() {
        Operand oid = Operand.of(coercions.coerceTo(getOperands(1).getFirst(), BIGINT, name));
        List<Expression> branches = new ArrayList<>();
        for (PostgresType type : PostgresType.values()) {
            branches.add(new ComparisonBinder(context)
                    .bindComparison(
                            ScalarFunction.EQUAL,
                            context.countCopy(oid),
                            Operand.of(Calls.createBigint(type.getOid()))));
            branches.add(Calls.createText(type.getSqlName()));
        }
        branches.add(coercions.castTo(oid, VARCHAR));
        return Calls.createCall(ScalarFunction.CASE, VARCHAR, branches);
    }

    private List<Operand> getOperands(int expectedCount) {
        checkArgumentCount(name, operands, expectedCount, expectedCount);
        return operands;
    }

    private Expression bindConstant(Expression value) {
        checkArgumentCount(name, operands, 0, 0);
        return value;
    }

    private Expression bindSignature(ScalarFunction function, ColumnType resultType, ColumnType... argumentTypes) {
        List<Expression> arguments = new ArrayList<>();
        for (Operand operand : getOperands(argumentTypes.length)) {
            arguments.add(coercions.coerceTo(operand, argumentTypes[arguments.size()], name));
        }
        return Calls.createCall(function, resultType, arguments);
    }

    private Expression bindChoice(ScalarFunction function) {
        checkArgumentCount(name, operands, 1, SqlLimits.MAX_SYNTAX_NODE_COUNT);
        List<Expression> arguments = coercions.unifyOperands(operands, name);
        return Calls.createCall(function, arguments.getFirst().type(), arguments);
    }

    private Expression bindNullIf() {
        List<Expression> sides = coercions.resolveTogether(getOperands(2), VARCHAR, Coercions.Usage.COMPARISON, name);
        Expression value = sides.getFirst();
        Expression isEqual = new ComparisonBinder(context)
                .bindComparison(ScalarFunction.EQUAL, context.countCopy(Operand.of(value)), operands.getLast());
        if (operands.getLast().isExactNumeric()) {
            Coercions.checkRepresentable(operands.getFirst());
        }
        Expression result = Casts.isExactNumeric(value.type())
                ? promoteNumber(value, sides.getLast().type())
                : value;
        return Calls.createCall(ScalarFunction.CASE, result.type(), isEqual, new Constant(null, result.type()), result);
    }

    /** Converts the first argument of nullif to the kind of {@code secondType}, if that is the wider one. */
    private Expression promoteNumber(Expression number, ColumnType secondType) {
        return switch (secondType.kind()) {
            case BIGINT -> number.type().equals(INT) ? Calls.createCast(number, BIGINT) : number;
            case DECIMAL -> ArithmeticBinder.toDecimal(number);
            // An untyped argument is a DOUBLE here only if no DECIMAL holds it.
            case DOUBLE ->
                operands.getLast() instanceof Operand.Untyped
                        ? ArithmeticBinder.toDecimal(number)
                        : Calls.createCast(number, DOUBLE);
            default -> number;
        };
    }

    private Expression bindSign() {
        Expression number =
                convertExactToDecimal(coercions.requireNumber(getOperands(1).getFirst(), name));
        return Calls.createCall(
                ScalarFunction.SIGN, number.type().equals(DOUBLE) ? DOUBLE : ColumnType.createDecimal(1, 0), number);
    }

    /** PostgreSQL and DuckDB do not truncate a quotient such as round(7) / 2. */
    private static Expression convertExactToDecimal(Expression number) {
        return Casts.isExactNumeric(number.type()) ? ArithmeticBinder.toDecimal(number) : number;
    }

    private Expression bindAbsoluteValue() {
        Expression number = coercions.requireNumber(getOperands(1).getFirst(), name);
        return Calls.createCall(ScalarFunction.ABS, number.type(), number);
    }

    private Expression bindRounding(ScalarFunction function, int maxArgumentCount) {
        checkArgumentCount(name, operands, 1, maxArgumentCount);
        Expression number = convertExactToDecimal(coercions.requireNumber(operands.getFirst(), name));
        Expression digitCount =
                operands.size() == 1 ? Calls.createBigint(0) : coercions.coerceTo(operands.getLast(), BIGINT, name);
        long scale = digitCount instanceof Constant constant && constant.value() instanceof Long value
                ? value
                : number.type().scale();
        // A quotient that is rounded at once needs no further digits after the point, which leaves more before it.
        if (function == ScalarFunction.ROUND
                && !Calls.findArguments(number, ScalarFunction.CHECKED_DIVIDE).isEmpty()
                && number.type().precision() == ColumnType.MAX_PRECISION
                && scale >= 0
                && scale < number.type().scale()) {
            return coercions.castTo(
                    Operand.of(number), ColumnType.createDecimal(ColumnType.MAX_PRECISION, (int) scale));
        }
        return Calls.createCall(function, TypeRules.getRoundedType(number.type(), scale), number, digitCount);
    }

    private Expression bindConcatenation() {
        checkArgumentCount(name, operands, 1, SqlLimits.MAX_SYNTAX_NODE_COUNT);
        return concatenateOperands(operands);
    }

    /** Builds a balanced tree, whose depth stays small. */
    private Expression concatenateOperands(List<Operand> parts) {
        int middle = parts.size() / 2;
        return middle == 0
                ? Calls.createCall(
                        ScalarFunction.COALESCE,
                        VARCHAR,
                        coercions.coerceTo(parts.getFirst(), VARCHAR, name),
                        Calls.createText(""))
                : Calls.createCall(
                        ScalarFunction.CONCAT,
                        VARCHAR,
                        concatenateOperands(parts.subList(0, middle)),
                        concatenateOperands(parts.subList(middle, parts.size())));
    }

    private Expression bindTrim(ScalarFunction... functions) {
        checkArgumentCount(name, operands, 1, 2);
        Expression text = coercions.coerceTo(operands.getFirst(), VARCHAR, name);
        Expression characters = operands.size() == 1
                ? Calls.createText(" ")
                : coercions.coerceTo(context.countCopy(operands.getLast()), VARCHAR, name);
        for (ScalarFunction function : functions) {
            text = Calls.createCall(function, VARCHAR, text, characters);
        }
        return text;
    }

    private Expression bindExtraction(String fieldName, Operand source) {
        TimeField field = TimeField.findField(fieldName);
        if (field == null) {
            throw createInvalidArgument("%s is not a field of a time; expected one of %s"
                    .formatted(SqlErrors.quoteValue(fieldName), List.of(TimeField.values())));
        }
        return source instanceof Operand.Interval interval
                ? Intervals.extractField(field, (Operand.Interval) context.countCopy(interval))
                : Calls.createCall(
                        ScalarFunction.EXTRACT,
                        field == TimeField.EPOCH ? DOUBLE : BIGINT,
                        Calls.removeDateCast(
                                field == TimeField.EPOCH
                                        ? coercions.requireTime(source, name)
                                        : requireCalendarTime(source)),
                        Calls.createText(field.name()));
    }

    private Expression bindDifference(ScalarFunction function) {
        List<Operand> times = getOperands(3).subList(1, 3);
        TimeField unit = bindUnit();
        boolean countsDates =
                function == ScalarFunction.DATE_DIFF && unit.getMicroCount() % TimeField.MICROS_PER_DAY == 0;
        List<Expression> sides = countsDates
                ? times.stream().map(this::requireCalendarTime).toList()
                : coercions.times.alignOperands(times.stream()
                        .map(time -> coercions.requireTime(time, name))
                        .toList());
        return Intervals.createDifference(function, unit, sides.getFirst(), sides.getLast());
    }

    private Expression requireCalendarTime(Operand time) {
        return coercions.times.toLocalTime(coercions.requireTime(time, name));
    }

    private TimeField bindUnit() {
        return Intervals.requireUnit(bindFieldName(operands.getFirst()));
    }

    private String bindFieldName(Operand operand) {
        return (String)
                context.requireConstant(operand, VARCHAR, TimeField.DAY.name(), "The first argument of " + name);
    }
}
