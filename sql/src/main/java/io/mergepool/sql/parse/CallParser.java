package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static io.mergepool.sql.parse.ExpressionSyntax.createCall;

import io.mergepool.sql.parse.WindowSyntax.Bound;
import io.mergepool.sql.parse.WindowSyntax.BoundKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses function calls, including those with keywords between their arguments, and window specifications. */
final class CallParser {
    private static final Set<String> FUNCTIONS_WITH_UNIT =
            Set.of("timestampadd", "timestampdiff", "dateadd", "datediff");

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    CallParser(TokenStream tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens);
    }

    /** Parses what follows the opening parenthesis of a call. */
    ExpressionSyntax completeCall(String name) {
        ExpressionSyntax specialForm = switch (name) {
            case "cast" -> {
                ExpressionSyntax operand = expressions.parseExpression();
                tokens.expectText("AS");
                yield expressions.parseCastType(operand);
            }
            case "extract" -> createCall("date_part", parseField(), parseAfter("FROM"));
            case "position" -> {
                ExpressionSyntax searchedText = expressions.parseAbove(ExpressionParser.Precedence.MEMBERSHIP);
                yield createCall("strpos", parseAfter("IN"), searchedText);
            }
            case "floor" -> {
                ExpressionSyntax value = expressions.parseExpression();
                yield tokens.acceptText("TO") ? createCall("date_trunc", parseField(), value) : createCall(name, value);
            }
            case "substring" -> parseSubstring();
            case "trim" -> parseTrim();
            default -> null;
        };
        if (specialForm != null) {
            tokens.expectText(")");
            return specialForm;
        }
        boolean isDistinct = !tokens.acceptText("ALL") && tokens.acceptText("DISTINCT");
        List<ExpressionSyntax> arguments = new ArrayList<>();
        if (FUNCTIONS_WITH_UNIT.contains(name) && tokens.isAtName()) {
            arguments.add(parseField());
            tokens.expectText(",");
        }
        if (name.equals("count") ? isDistinct || !tokens.acceptText("*") : !tokens.isAt(")")) {
            arguments.addAll(tokens.parseList(expressions::parseExpression));
        }
        tokens.expectText(")");
        return new ExpressionSyntax.FunctionCall(
                name,
                arguments,
                isDistinct,
                tokens.acceptText("WITHIN", "GROUP") ? tokens.parseEnclosed(this::parseGroupOrder) : null,
                tokens.isAt("FILTER", "(") && tokens.acceptText("FILTER")
                        ? tokens.parseEnclosed(() -> parseAfter("WHERE"))
                        : null,
                tokens.acceptText("OVER") ? parseWindow() : null);
    }

    private QuerySyntax.OrderItem parseGroupOrder() {
        tokens.expectText("ORDER", "BY");
        return expressions.parseOrderItem();
    }

    private ExpressionSyntax parseAfter(String keyword) {
        tokens.expectText(keyword);
        return expressions.parseExpression();
    }

    private ExpressionSyntax parseField() {
        return new ExpressionSyntax.UntypedLiteral(
                tokens.peekToken().kind() == Token.Kind.STRING
                        ? tokens.readToken().text()
                        : tokens.parseName());
    }

    private ExpressionSyntax parseSubstring() {
        ExpressionSyntax text = expressions.parseExpression();
        ExpressionSyntax position =
                tokens.isAt("FOR") ? new ExpressionSyntax.Literal(1L) : parseAfter(tokens.isAt("FROM") ? "FROM" : ",");
        return tokens.acceptAny("FOR", ",")
                ? createCall("substring", text, position, expressions.parseExpression())
                : createCall("substring", text, position);
    }

    private ExpressionSyntax parseTrim() {
        String name = tokens.isAt("LEADING") ? "ltrim" : tokens.isAt("TRAILING") ? "rtrim" : "trim";
        tokens.acceptAny("LEADING", "TRAILING", "BOTH");
        tokens.acceptText("FROM");
        ExpressionSyntax first = expressions.parseExpression();
        if (tokens.acceptText("FROM")) {
            return createCall(name, expressions.parseExpression(), first);
        }
        return tokens.acceptText(",")
                ? createCall(name, first, expressions.parseExpression())
                : createCall(name, first);
    }

    WindowSyntax parseWindow() {
        if (!tokens.acceptText("(")) {
            return new WindowSyntax(tokens.parseName(), List.of(), List.of(), null);
        }
        boolean hasBase = tokens.isAtName() && !tokens.isAt("PARTITION") && !isAtFrame();
        WindowSyntax window = new WindowSyntax(
                hasBase ? tokens.parseName() : null,
                tokens.acceptText("PARTITION", "BY") ? tokens.parseList(expressions::parseExpression) : List.of(),
                expressions.parseOrder(),
                isAtFrame() ? parseFrame() : null);
        if (tokens.isAt("GROUPS") || tokens.isAt("EXCLUDE")) {
            throw createUnsupported(tokens.peekToken().keyword() + " in a window frame");
        }
        tokens.expectText(")");
        return window;
    }

    private boolean isAtFrame() {
        return tokens.isAt("ROWS") || tokens.isAt("RANGE");
    }

    private WindowSyntax.Frame parseFrame() {
        boolean isRange = tokens.readToken().matches("RANGE");
        boolean hasEnd = tokens.acceptText("BETWEEN");
        Bound start = parseBound();
        Bound end = new Bound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expectText("AND");
            end = parseBound();
        }
        if (start.kind().compareTo(end.kind()) > 0
                || start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING) {
            throw createInvalidArgument("A window frame cannot start at %s and end at %s"
                    .formatted(start.kind(), end.kind())
                    .replace('_', ' '));
        }
        return new WindowSyntax.Frame(isRange, start, end);
    }

    private Bound parseBound() {
        if (tokens.acceptText("CURRENT", "ROW")) {
            return new Bound(BoundKind.CURRENT_ROW, null);
        }
        ExpressionSyntax offset = tokens.acceptText("UNBOUNDED") ? null : expressions.parseExpression();
        if (tokens.acceptText("PRECEDING")) {
            return new Bound(offset == null ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING, offset);
        }
        tokens.expectText("FOLLOWING");
        return new Bound(offset == null ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING, offset);
    }
}
