package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static io.mergepool.sql.parse.ExpressionSyntax.createCall;
import static io.mergepool.sql.parse.ExpressionSyntax.createOperation;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.mergepool.common.Identifiers;
import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses expressions by precedence climbing, with PostgreSQL's precedences. */
final class ExpressionParser {
    private static final ExpressionSyntax NO_ESCAPE = new ExpressionSyntax.UntypedLiteral("");

    private static final int MICROSECOND_DIGITS = 6;
    private static final ExpressionSyntax NULL = new ExpressionSyntax.UntypedLiteral(null);

    /** From the lowest to the highest. */
    enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        MEMBERSHIP,
        CONCATENATION,
        ADDITION,
        MULTIPLICATION,
        POWER,
        SIGN,
        CAST
    }

    private final TokenStream tokens;

    ExpressionParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    ExpressionSyntax parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    /** Returns the expression after {@code keyword}, or null if that does not come next. */
    @Nullable
    ExpressionSyntax parseClause(String keyword) {
        return tokens.acceptText(keyword) ? parseExpression() : null;
    }

    List<QuerySyntax.OrderItem> parseOrder() {
        return tokens.acceptText("ORDER", "BY") ? tokens.parseList(this::parseOrderItem) : List.of();
    }

    QuerySyntax.OrderItem parseOrderItem() {
        return new QuerySyntax.OrderItem(
                parseExpression(),
                !tokens.acceptText("ASC") && tokens.acceptText("DESC"),
                !tokens.acceptText("NULLS", "LAST") && tokens.acceptText("NULLS", "FIRST"));
    }

    /** Parses up to the first operator whose precedence is not above {@code limit}. */
    ExpressionSyntax parseAbove(Precedence limit) {
        return tokens.parseNested(() -> {
            ExpressionSyntax expression = parsePrefix();
            if (tokens.isAt("AT", "TIME", "ZONE")) {
                throw createInvalidArgument(
                        "AT TIME ZONE is not supported, because one type stands for both TIMESTAMP and TIMESTAMPTZ; use convert_tz(time, 'UTC', 'Europe/Berlin')");
            }
            for (Precedence next = peekPrecedence(); next.compareTo(limit) > 0; next = peekPrecedence()) {
                expression = parseInfix(expression, next);
            }
            return expression;
        });
    }

    private Precedence peekPrecedence() {
        return switch (tokens.peekToken().keyword()) {
            case "OR" -> Precedence.OR;
            case "AND" -> Precedence.AND;
            case "IS", "ISNULL", "NOTNULL" -> Precedence.IS;
            case "=", "<>", "!=", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
            case "NOT", "BETWEEN", "IN", "LIKE", "ILIKE" -> Precedence.MEMBERSHIP;
            case "||" -> Precedence.CONCATENATION;
            case "+", "-" -> Precedence.ADDITION;
            case "*", "/", "%" -> Precedence.MULTIPLICATION;
            case "^" -> Precedence.POWER;
            case "::" -> Precedence.CAST;
            default -> Precedence.NONE;
        };
    }

    private ExpressionSyntax parseInfix(ExpressionSyntax left, Precedence precedence) {
        return switch (precedence) {
            case OR, AND -> {
                List<ExpressionSyntax> operands = new ArrayList<>(List.of(left));
                while (tokens.acceptText(precedence.name())) {
                    operands.add(parseAbove(precedence));
                }
                yield new ExpressionSyntax.Operation(ScalarFunction.valueOf(precedence.name()), operands);
            }
            case IS -> parseIs(left);
            case COMPARISON -> parseComparison(left);
            case MEMBERSHIP -> negateIf(tokens.acceptText("NOT"), parseMembership(left));
            case CAST -> {
                tokens.readToken();
                yield parseCastType(left);
            }
            default -> createOperation(parseOperator(), left, parseAbove(precedence));
        };
    }

    private ScalarFunction parseOperator() {
        return switch (tokens.readToken().keyword()) {
            case "=" -> ScalarFunction.EQUAL;
            case "<>", "!=" -> ScalarFunction.NOT_EQUAL;
            case "<" -> ScalarFunction.LESS;
            case "<=" -> ScalarFunction.LESS_OR_EQUAL;
            case ">" -> ScalarFunction.GREATER;
            case ">=" -> ScalarFunction.GREATER_OR_EQUAL;
            case "||" -> ScalarFunction.CONCAT;
            case "+" -> ScalarFunction.ADD;
            case "-" -> ScalarFunction.SUBTRACT;
            case "*" -> ScalarFunction.MULTIPLY;
            case "/" -> ScalarFunction.DIVIDE;
            case "%" -> ScalarFunction.REMAINDER;
            default -> ScalarFunction.POWER;
        };
    }

    private ExpressionSyntax parseIs(ExpressionSyntax left) {
        Token operator = tokens.readToken();
        boolean isNegated = operator.matches("IS") ? tokens.acceptText("NOT") : operator.matches("NOTNULL");
        if (!operator.matches("IS") || tokens.acceptAny("NULL", "UNKNOWN")) {
            Stream<ExpressionSyntax> values =
                    left instanceof ExpressionSyntax.RowConstructor row ? row.elements().stream() : Stream.of(left);
            return new ExpressionSyntax.Operation(
                    ScalarFunction.AND,
                    values.map(value -> negateIf(isNegated, createOperation(ScalarFunction.IS_NULL, value)))
                            .toList());
        }
        if (!tokens.isAt("TRUE") && !tokens.isAt("FALSE")) {
            if (!tokens.acceptText("DISTINCT", "FROM")) {
                throw tokens.createSyntaxError("NULL, TRUE, FALSE or DISTINCT FROM");
            }
            return negateIf(
                    !isNegated, createOperation(ScalarFunction.IS_NOT_DISTINCT, left, parseAbove(Precedence.IS)));
        }
        return negateIf(isNegated, createOperation(ScalarFunction.IS_NOT_DISTINCT, left, parsePrimary()));
    }

    private ExpressionSyntax parseComparison(ExpressionSyntax left) {
        ScalarFunction comparison = parseOperator();
        if (!tokens.isAt("ALL", "(") && !tokens.isAt("ANY", "(") && !tokens.isAt("SOME", "(")) {
            return createOperation(comparison, left, parseAbove(Precedence.COMPARISON));
        }
        boolean isAll = tokens.readToken().matches("ALL");
        ScalarFunction anyComparison = isAll ? comparison.negateComparison() : comparison;
        return negateIf(
                isAll,
                tokens.isAt("(", "ARRAY", "[")
                        ? tokens.parseEnclosed(() -> parseArrayComparison(left, anyComparison))
                        : new ExpressionSyntax.AnyComparison(left, anyComparison, parseSubquery()));
    }

    /** Parses {@code ARRAY[...]}, and returns whether {@code comparison} holds for any element. */
    private ExpressionSyntax parseArrayComparison(ExpressionSyntax left, ScalarFunction comparison) {
        tokens.expectText("ARRAY", "[");
        List<ExpressionSyntax> elements = tokens.parseList(this::parseExpression);
        tokens.expectText("]");
        return new ExpressionSyntax.Operation(
                ScalarFunction.OR,
                elements.stream()
                        .map(element -> createOperation(comparison, left, element))
                        .toList());
    }

    private ExpressionSyntax parseMembership(ExpressionSyntax left) {
        if (tokens.acceptText("BETWEEN")) {
            boolean isSymmetric = tokens.acceptText("SYMMETRIC");
            ExpressionSyntax first = parseAbove(Precedence.MEMBERSHIP);
            tokens.expectText("AND");
            ExpressionSyntax second = parseAbove(Precedence.MEMBERSHIP);
            ExpressionSyntax range = createBetween(left, first, second);
            return isSymmetric ? createOperation(ScalarFunction.OR, range, createBetween(left, second, first)) : range;
        }
        if (tokens.acceptText("IN")) {
            List<ExpressionSyntax> elements = parseParentheses();
            return elements.size() == 1 && elements.getFirst() instanceof ExpressionSyntax.ScalarSubquery subquery
                    ? new ExpressionSyntax.AnyComparison(left, ScalarFunction.EQUAL, subquery.query())
                    : new ExpressionSyntax.Operation(
                            ScalarFunction.IN,
                            Stream.concat(Stream.of(left), elements.stream()).toList());
        }
        boolean ignoresCase = tokens.isAt("ILIKE");
        if (!tokens.acceptAny("LIKE", "ILIKE")) {
            throw tokens.createSyntaxError("BETWEEN, IN, LIKE or ILIKE");
        }
        ExpressionSyntax pattern = parseAbove(Precedence.MEMBERSHIP);
        ExpressionSyntax escape = parseEscapeCharacter();
        if (ignoresCase && !escape.equals(NO_ESCAPE)) {
            // The escape character keeps its case, so it is replaced by one that has none.
            pattern = createOperation(ScalarFunction.NORMALIZE_ESCAPE, pattern, escape);
            escape = new ExpressionSyntax.UntypedLiteral("\\");
        }
        return ignoresCase
                ? createOperation(ScalarFunction.LIKE, createCall("lower", left), createCall("lower", pattern), escape)
                : createOperation(ScalarFunction.LIKE, left, pattern, escape);
    }

    private ExpressionSyntax parseEscapeCharacter() {
        boolean isJdbcEscape = tokens.acceptText("{", "ESCAPE");
        ExpressionSyntax character =
                isJdbcEscape || tokens.acceptText("ESCAPE") ? parseAbove(Precedence.MEMBERSHIP) : NO_ESCAPE;
        if (isJdbcEscape) {
            tokens.expectText("}");
        }
        return character;
    }

    private static ExpressionSyntax createBetween(
            ExpressionSyntax value, ExpressionSyntax lower, ExpressionSyntax upper) {
        return createOperation(
                ScalarFunction.AND,
                createOperation(ScalarFunction.GREATER_OR_EQUAL, value, lower),
                createOperation(ScalarFunction.LESS_OR_EQUAL, value, upper));
    }

    private static ExpressionSyntax negateIf(boolean isNegated, ExpressionSyntax condition) {
        return isNegated ? createOperation(ScalarFunction.NOT, condition) : condition;
    }

    private ExpressionSyntax parsePrefix() {
        if (tokens.acceptText("NOT")) {
            return createOperation(ScalarFunction.NOT, parseAbove(Precedence.NOT));
        }
        if (tokens.acceptText("-")) {
            // The sign is part of a literal, so that the least BIGINT can be written.
            return tokens.peekToken().kind() == Token.Kind.NUMBER
                            && !tokens.peekToken(1).matches("::")
                    ? parseNumber("-" + tokens.readToken().text())
                    : createOperation(ScalarFunction.NEGATE, parseAbove(Precedence.SIGN));
        }
        // An operation, so that ORDER BY +1 is not a position.
        return tokens.acceptText("+")
                ? createOperation(ScalarFunction.ADD, parseAbove(Precedence.SIGN))
                : parsePrimary();
    }

    private ExpressionSyntax parsePrimary() {
        Token token = tokens.peekToken();
        if (token.kind() == Token.Kind.NUMBER) {
            return parseNumber(tokens.readToken().text());
        } else if (token.kind() == Token.Kind.STRING) {
            return new ExpressionSyntax.UntypedLiteral(tokens.readToken().text());
        } else if (token.matches("?") || token.kind() == Token.Kind.PARAMETER) {
            return new ExpressionSyntax.Parameter(tokens.parseParameter());
        } else if (tokens.acceptText("NULL")) {
            return NULL;
        } else if (token.matches("TRUE") || token.matches("FALSE")) {
            return new ExpressionSyntax.Literal(tokens.readToken().matches("TRUE"));
        } else if (token.matches("(") || tokens.isAt("ROW", "(")) {
            tokens.acceptText("ROW");
            List<ExpressionSyntax> elements = parseParentheses();
            return elements.size() == 1 ? elements.getFirst() : new ExpressionSyntax.RowConstructor(elements);
        } else if (tokens.acceptText("CASE")) {
            return parseCase();
        } else if (tokens.isAt("EXISTS", "(")) {
            tokens.readToken();
            return new ExpressionSyntax.Exists(parseSubquery());
        } else if (tokens.acceptText("{")) {
            return parseJdbcEscape();
        } else if (!tokens.isAtName()) {
            throw tokens.createSyntaxError("an expression");
        }
        Token next = tokens.peekToken(1);
        if (token.matches("INTERVAL")
                && (next.kind() == Token.Kind.STRING
                        || next.kind() == Token.Kind.NUMBER
                        || next.matches("?")
                        || next.kind() == Token.Kind.PARAMETER
                        || next.matches("("))) {
            tokens.readToken();
            return IntervalParser.parseUnits(tokens, parsePrimary());
        }
        if (next.kind() == Token.Kind.STRING
                || tokens.isAt("TIMESTAMP", "WITH")
                || tokens.isAt("TIMESTAMP", "WITHOUT")) {
            boolean hasTimeZone = TypeParser.isAtZonedTimestamp(tokens);
            ColumnType type = TypeParser.parseType(tokens);
            return new ExpressionSyntax.Cast(parseAbove(Precedence.CAST), type, hasTimeZone);
        }
        List<String> parts = tokens.parseQualifiedName();
        if (tokens.acceptText("(")) {
            boolean isQualified = parts.size() == 2 && parts.getFirst().equalsIgnoreCase(TableNames.PG_CATALOG_NAME);
            return new CallParser(tokens)
                    .completeCall((isQualified ? parts.getLast() : String.join(".", parts)).toLowerCase(Locale.ROOT));
        }
        if (token.matches("CURRENT_DATE") || token.matches("CURRENT_TIMESTAMP") || token.matches("LOCALTIMESTAMP")) {
            return createCall(String.join(".", parts).toLowerCase(Locale.ROOT));
        }
        return tokens.acceptText(".", "*")
                ? new ExpressionSyntax.Wildcard(parts)
                : new ExpressionSyntax.ColumnName(parts, token.start());
    }

    private ExpressionSyntax parseNumber(String text) {
        Long integer = Longs.tryParse(text);
        if (integer == null && (text.indexOf('e') >= 0 || text.indexOf('E') >= 0)) {
            tokens.recordExponentLiteral();
        }
        return new ExpressionSyntax.Literal(integer != null ? integer : SqlValues.parseDecimal(text));
    }

    /** Parses a subquery or a list of expressions, in parentheses. */
    private List<ExpressionSyntax> parseParentheses() {
        if (QueryParser.startsQuery(tokens, 1)) {
            return List.of(new ExpressionSyntax.ScalarSubquery(parseSubquery()));
        }
        return tokens.parseEnclosed(() -> {
            List<ExpressionSyntax> elements = tokens.parseList(this::parseExpression);
            return elements.size() == 1
                            && elements.getFirst() instanceof ExpressionSyntax.ScalarSubquery first
                            && QueryParser.continuesQuery(tokens)
                    ? List.of(new ExpressionSyntax.ScalarSubquery(new QueryParser(tokens).completeQuery(first.query())))
                    : elements;
        });
    }

    private QuerySyntax parseSubquery() {
        return tokens.parseEnclosed(new QueryParser(tokens)::parseQuery);
    }

    private ExpressionSyntax parseCase() {
        ExpressionSyntax operand = tokens.isAt("WHEN") ? null : parseExpression();
        List<ExpressionSyntax> operands = new ArrayList<>();
        do {
            tokens.expectText("WHEN");
            operands.add(
                    operand == null
                            ? parseExpression()
                            : createOperation(ScalarFunction.EQUAL, operand, parseExpression()));
            tokens.expectText("THEN");
            operands.add(parseExpression());
        } while (tokens.isAt("WHEN"));
        operands.add(Objects.requireNonNullElse(parseClause("ELSE"), NULL));
        tokens.expectText("END");
        return new ExpressionSyntax.Operation(ScalarFunction.CASE, operands);
    }

    /** Parses the type of a cast, and converts {@code operand} to it. */
    ExpressionSyntax parseCastType(ExpressionSyntax operand) {
        if (tokens.acceptText("INTERVAL")) {
            return new ExpressionSyntax.Interval(operand, null);
        }
        if (tokens.acceptText("REGTYPE")) {
            return createCall("regtype", operand);
        }
        Integer fractionDigits = tokens.isAt("TIMESTAMP", "(") || tokens.isAt("TIMESTAMPTZ", "(")
                ? Ints.tryParse(tokens.peekToken(2).text())
                : null;
        boolean hasTimeZone = TypeParser.isAtZonedTimestamp(tokens);
        ExpressionSyntax cast = new ExpressionSyntax.Cast(operand, TypeParser.parseType(tokens), hasTimeZone);
        return fractionDigits == null || fractionDigits >= MICROSECOND_DIGITS
                ? cast
                : roundTimestamp(cast, fractionDigits);
    }

    private static ExpressionSyntax roundTimestamp(ExpressionSyntax time, int fractionDigits) {
        String unit = switch (fractionDigits) {
            case 0 -> "second";
            case 3 -> "millisecond";
            default -> throw createUnsupported("A cast to TIMESTAMP(%d)".formatted(fractionDigits));
        };
        return createCall(
                "date_trunc",
                new ExpressionSyntax.UntypedLiteral(unit),
                createOperation(ScalarFunction.ADD, time, new ExpressionSyntax.UntypedLiteral("0.5 " + unit)));
    }

    /** The Flight SQL JDBC driver passes {d ...}, {ts ...} and {fn ...} on to the server. */
    private ExpressionSyntax parseJdbcEscape() {
        Token kind = tokens.peekToken();
        if (!tokens.acceptAny("D", "TS", "FN")) {
            throw tokens.createSyntaxError("d, ts or fn");
        }
        ExpressionSyntax content = parseExpression();
        tokens.expectText("}");
        return kind.matches("FN")
                ? applyJdbcDefinition(content)
                : new ExpressionSyntax.Cast(content, kind.matches("D") ? ColumnType.DATE : ColumnType.TIMESTAMP, false);
    }

    /** JDBC's LOG is the natural logarithm, its DAYOFWEEK is 1 for Sunday, and its LENGTH omits trailing spaces. */
    private static ExpressionSyntax applyJdbcDefinition(ExpressionSyntax content) {
        if (!(content instanceof ExpressionSyntax.FunctionCall call)
                || call.arguments().size() != 1
                || !call.equals(createCall(call.name(), call.arguments().getFirst()))) {
            return content;
        }
        ExpressionSyntax argument = call.arguments().getFirst();
        return switch (Identifiers.normalizeName(call.name())) {
            case "log" -> createCall("ln", argument);
            case "dayofweek" -> createOperation(ScalarFunction.ADD, call, new ExpressionSyntax.Literal(1L));
            case "length" -> createCall("length", createCall("rtrim", argument));
            default -> content;
        };
    }
}
