package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.mergepool.common.Identifiers;
import io.mergepool.sql.parse.QuerySyntax.SetOperator;
import io.mergepool.sql.parse.TableSyntax.JoinType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses queries and their clauses. */
final class QueryParser {
    private static final int MAX_GROUPING_SET_COUNT = 64;
    private static final Set<String> CONTINUATIONS =
            Set.of("UNION", "INTERSECT", "EXCEPT", "ORDER", "LIMIT", "OFFSET", "FETCH");

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    QueryParser(TokenStream tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens);
    }

    static boolean startsQuery(TokenStream tokens, int offset) {
        Token token = tokens.peekToken(offset);
        return token.matches("SELECT")
                || token.matches("WITH")
                || (token.matches("VALUES") && tokens.peekToken(offset + 1).matches("("));
    }

    /** Returns whether the next token extends a query in parentheses that precedes it. */
    static boolean continuesQuery(TokenStream tokens) {
        return CONTINUATIONS.contains(tokens.peekToken().keyword());
    }

    QuerySyntax parseQuery() {
        return parseQuery(parseWithClause());
    }

    /** Parses the query that follows the WITH clause {@code namedQueries}, which may be empty. */
    QuerySyntax parseQuery(List<QuerySyntax.NamedQuery> namedQueries) {
        QuerySyntax query = completeQuery(parsePrimary());
        return namedQueries.isEmpty() ? query : new QuerySyntax.With(namedQueries, query);
    }

    List<QuerySyntax.NamedQuery> parseWithClause() {
        if (tokens.isAt("WITH", "RECURSIVE")) {
            throw createUnsupported("WITH RECURSIVE");
        }
        return tokens.acceptText("WITH") ? tokens.parseList(this::parseNamedQuery) : List.of();
    }

    private QuerySyntax.NamedQuery parseNamedQuery() {
        String name = tokens.parseName();
        List<String> columnNames = tokens.parseColumnNames();
        tokens.expectText("AS");
        tokens.acceptText("NOT", "MATERIALIZED");
        tokens.acceptText("MATERIALIZED");
        return new QuerySyntax.NamedQuery(name, columnNames, tokens.parseEnclosed(this::parseQuery));
    }

    /** Parses the set operations, order and limits that follow {@code first}. */
    QuerySyntax completeQuery(QuerySyntax first) {
        QuerySyntax query = completeIntersection(first);
        while (tokens.isAt("UNION") || tokens.isAt("EXCEPT")) {
            SetOperator operator = SetOperator.valueOf(tokens.readToken().keyword());
            query = new QuerySyntax.SetOperation(
                    operator, parseQuantifier("ALL", "DISTINCT"), query, completeIntersection(parsePrimary()));
        }
        List<QuerySyntax.OrderItem> order = expressions.parseOrder();
        ExpressionSyntax limit = parseLimit();
        ExpressionSyntax offset = expressions.parseClause("OFFSET");
        if (offset != null) {
            tokens.acceptAny("ROW", "ROWS");
            limit = limit == null ? parseLimit() : limit;
        }
        return order.isEmpty() && limit == null && offset == null
                ? query
                : new QuerySyntax.Ordered(query, order, offset, limit);
    }

    private QuerySyntax completeIntersection(QuerySyntax first) {
        QuerySyntax query = first;
        while (tokens.acceptText("INTERSECT")) {
            query = new QuerySyntax.SetOperation(
                    SetOperator.INTERSECT, parseQuantifier("ALL", "DISTINCT"), query, parsePrimary());
        }
        return query;
    }

    /** Reads either keyword if it comes next, and returns whether that was {@code keyword}. */
    private boolean parseQuantifier(String keyword, String defaultKeyword) {
        return !tokens.acceptText(defaultKeyword) && tokens.acceptText(keyword);
    }

    private @Nullable ExpressionSyntax parseLimit() {
        if (tokens.acceptText("LIMIT", "ALL")) {
            return null;
        }
        if (!tokens.acceptText("FETCH", "FIRST") && !tokens.acceptText("FETCH", "NEXT")) {
            return expressions.parseClause("LIMIT");
        }
        ExpressionSyntax limit = tokens.isAt("ROW") || tokens.isAt("ROWS")
                ? new ExpressionSyntax.Literal(1L)
                : expressions.parseExpression();
        tokens.expectText(tokens.isAt("ROW") ? "ROW" : "ROWS", "ONLY");
        return limit;
    }

    private QuerySyntax parsePrimary() {
        if (tokens.isAt("(")) {
            return tokens.parseEnclosed(this::parseQuery);
        }
        if (tokens.acceptText("VALUES")) {
            return new QuerySyntax.ValueRows(tokens.parseOutputs(
                    () -> tokens.parseList(() -> tokens.parseEnclosedList(expressions::parseExpression))));
        }
        tokens.expectText("SELECT");
        List<ExpressionSyntax> distinctKeys = tokens.acceptText("DISTINCT", "ON")
                ? tokens.parseEnclosedList(expressions::parseExpression)
                : List.of();
        return new QuerySyntax.Select(
                distinctKeys.isEmpty() && parseQuantifier("DISTINCT", "ALL"),
                distinctKeys,
                tokens.parseOutputs(() -> tokens.parseList(this::parseSelectItem)),
                parseTables("FROM"),
                expressions.parseClause("WHERE"),
                tokens.acceptText("GROUP", "BY") ? parseGroupBy() : new QuerySyntax.GroupBy(List.of(), List.of()),
                expressions.parseClause("HAVING"),
                tokens.acceptText("WINDOW") ? parseNamedWindows() : Map.of(),
                expressions.parseClause("QUALIFY"));
    }

    private QuerySyntax.SelectItem parseSelectItem() {
        int start = tokens.peekToken().start();
        ExpressionSyntax expression =
                tokens.acceptText("*") ? new ExpressionSyntax.Wildcard(List.of()) : expressions.parseExpression();
        String text = tokens.getTextFrom(start);
        return new QuerySyntax.SelectItem(
                expression, expression instanceof ExpressionSyntax.Wildcard ? null : tokens.parseAlias(), text);
    }

    private Map<String, WindowSyntax> parseNamedWindows() {
        Map<String, WindowSyntax> windowsByName = new TreeMap<>(Identifiers.ORDER);
        do {
            String name = tokens.parseName();
            tokens.expectText("AS");
            if (windowsByName.put(name, new CallParser(tokens).parseWindow()) != null) {
                throw createInvalidArgument("Window " + name + " is defined more than once");
            }
        } while (tokens.acceptText(","));
        return windowsByName;
    }

    /** The grouping sets are the cross product of the sets of each element of GROUP BY. */
    private QuerySyntax.GroupBy parseGroupBy() {
        List<List<List<ExpressionSyntax>>> elements = tokens.parseList(this::parseGroupingElement);
        checkGroupingSetCount(elements.stream().mapToLong(List::size).reduce(1, LongMath::saturatedMultiply));
        return new QuerySyntax.GroupBy(
                concatenateLists(concatenateLists(elements)),
                Lists.cartesianProduct(elements).stream()
                        .map(QueryParser::concatenateLists)
                        .toList());
    }

    private List<List<ExpressionSyntax>> parseGroupingElement() {
        if (tokens.acceptText("GROUPING", "SETS")) {
            return concatenateLists(tokens.parseEnclosedList(this::parseGroupingElement));
        }
        if (!tokens.isAt("ROLLUP", "(") && !tokens.isAt("CUBE", "(")) {
            return List.of(parseGroupingKeys());
        }
        boolean isRollup = tokens.readToken().matches("ROLLUP");
        List<List<ExpressionSyntax>> units = tokens.parseEnclosedList(this::parseGroupingKeys);
        checkGroupingSetCount(isRollup ? units.size() + 1L : LongMath.saturatedPow(2, units.size()));
        Stream<List<List<ExpressionSyntax>>> subsets = isRollup
                ? IntStream.rangeClosed(0, units.size())
                        .mapToObj(omittedCount -> units.subList(0, units.size() - omittedCount))
                : Lists.cartesianProduct(units.stream()
                                .map(unit -> List.of(unit, List.<ExpressionSyntax>of()))
                                .toList())
                        .stream();
        return subsets.map(QueryParser::concatenateLists).toList();
    }

    private List<ExpressionSyntax> parseGroupingKeys() {
        if (tokens.acceptText("(", ")")) {
            return List.of();
        }
        ExpressionSyntax key = expressions.parseExpression();
        return key instanceof ExpressionSyntax.RowConstructor row ? row.elements() : List.of(key);
    }

    private static void checkGroupingSetCount(long setCount) {
        if (setCount > MAX_GROUPING_SET_COUNT) {
            throw createInvalidArgument(
                    "GROUP BY has %d grouping sets; the limit is %d".formatted(setCount, MAX_GROUPING_SET_COUNT));
        }
    }

    private static <T> List<T> concatenateLists(List<List<T>> lists) {
        return lists.stream().flatMap(List::stream).toList();
    }

    /** Returns the tables after {@code keyword}, or null if that does not come next. A comma has a lower precedence than JOIN. */
    @Nullable
    TableSyntax parseTables(String keyword) {
        if (!tokens.acceptText(keyword)) {
            return null;
        }
        return tokens.parseList(() -> completeJoins(parseTable())).stream()
                .reduce((left, right) -> new TableSyntax.Joined(JoinType.INNER, left, right, null, List.of(), false))
                .orElseThrow();
    }

    private TableSyntax completeJoins(TableSyntax first) {
        TableSyntax table = first;
        while (true) {
            boolean isCross = tokens.acceptText("CROSS", "JOIN");
            boolean isNatural = !isCross && tokens.acceptText("NATURAL");
            JoinType type = isCross ? JoinType.INNER : parseJoinType();
            if (type == null) {
                if (isNatural) {
                    throw tokens.createSyntaxError("'JOIN'");
                }
                return table;
            }
            if (isCross || isNatural) {
                table = new TableSyntax.Joined(type, table, parseTable(), null, List.of(), isNatural);
                continue;
            }
            TableSyntax right = tokens.parseNested(() -> completeJoins(parseTable()));
            if (tokens.acceptText("USING")) {
                table = new TableSyntax.Joined(
                        type, table, right, null, tokens.parseEnclosedList(tokens::parseName), false);
            } else {
                tokens.expectText("ON");
                table = new TableSyntax.Joined(type, table, right, expressions.parseExpression(), List.of(), false);
            }
        }
    }

    private @Nullable JoinType parseJoinType() {
        for (JoinType type : JoinType.values()) {
            if (tokens.acceptText(type.name())) {
                if (type != JoinType.INNER) {
                    tokens.acceptText("OUTER");
                }
                tokens.expectText("JOIN");
                return type;
            }
        }
        return tokens.acceptText("JOIN") ? JoinType.INNER : null;
    }

    private TableSyntax parseTable() {
        if (tokens.acceptText("{", "OJ")) {
            TableSyntax join = tokens.parseNested(() -> completeJoins(parseTable()));
            tokens.expectText("}");
            return join;
        }
        boolean isLateral = tokens.acceptText("LATERAL", "(");
        if (!isLateral && !tokens.acceptText("(")) {
            if (!tokens.isAtName()) {
                throw tokens.createSyntaxError("a table");
            }
            List<String> nameParts = tokens.parseQualifiedName();
            if (tokens.isAt("(")) {
                throw createUnsupported("A table function");
            }
            return new TableSyntax.Named(nameParts, tokens.parseAlias(), tokens.parseColumnNames());
        }
        QuerySyntax query;
        if (isLateral || startsQuery(tokens, 0)) {
            query = parseQuery();
        } else {
            TableSyntax table = completeJoins(parseTable());
            if (!(table instanceof TableSyntax.Derived derived) || derived.alias() != null) {
                tokens.expectText(")");
                return table;
            }
            query = completeQuery(derived.query());
        }
        tokens.expectText(")");
        return new TableSyntax.Derived(query, isLateral, tokens.parseAlias(), tokens.parseColumnNames());
    }
}
