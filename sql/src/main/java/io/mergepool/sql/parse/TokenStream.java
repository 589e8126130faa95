package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlErrors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The position in a statement that its parsers share, with lookahead and a limit on their recursion. */
final class TokenStream {
    /** Words that are a name only in quotes, after AS or after a dot. */
    private static final Set<String> RESERVED_WORDS = splitWords(
            "ALL AND AS CASE CROSS DISTINCT ELSE EXCEPT FALSE FROM GROUP HAVING IN INNER INTERSECT INTO JOIN NOT NULL ON OR ORDER SELECT THEN TRUE UNION USING WHEN WHERE WITH");

    /** Further words that can follow an expression or table, and so cannot be its alias without AS. */
    private static final Set<String> CLAUSE_WORDS = splitWords(
            "ANTI ASOF END FETCH FOR FULL LEFT LIMIT MINUS NATURAL OFFSET OUTER POSITIONAL QUALIFY RETURNING RIGHT SEMI SET WINDOW");

    private static final int MAX_PARAMETER_NUMBER = 65_535;

    private final String sql;
    private final SqlTokenizer tokenizer;
    private final List<Token> lookahead = new ArrayList<>();
    private int previousEnd;
    private int parenthesisDepth;
    private int recursionDepth;
    private int parameterCount;
    private boolean hasNumberedParameters;
    private int outputDepth;
    private boolean hasOutputParameter;
    private boolean hasExponentLiteral;

    TokenStream(String sql) {
        this.sql = sql;
        this.tokenizer = new SqlTokenizer(sql);
    }

    private static Set<String> splitWords(String words) {
        return Set.copyOf(Splitter.on(' ').splitToList(words));
    }

    Token peekToken() {
        return peekToken(0);
    }

    Token peekToken(int offset) {
        while (lookahead.size() <= offset) {
            lookahead.add(tokenizer.readToken());
        }
        return lookahead.get(offset);
    }

    Token readToken() {
        Token token = peekToken();
        lookahead.removeFirst();
        previousEnd = token.end();
        parenthesisDepth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
        if (parenthesisDepth > SqlLimits.MAX_PARENTHESIS_DEPTH) {
            throw createInvalidArgument(
                    "Parentheses are nested deeper than the limit of " + SqlLimits.MAX_PARENTHESIS_DEPTH);
        }
        return token;
    }

    /** Reads ? or $n, and returns the index of its value. */
    int parseParameter() {
        boolean isNumbered = peekToken().kind() == Token.Kind.PARAMETER;
        if (parameterCount > 0 && isNumbered != hasNumberedParameters) {
            throw createSyntaxError("either ? or $n for all parameters");
        }
        hasNumberedParameters = isNumbered;
        Integer number =
                isNumbered ? Ints.tryParse(peekToken().text().substring(1)) : Integer.valueOf(parameterCount + 1);
        if (number == null || number < 1 || (isNumbered && number > MAX_PARAMETER_NUMBER)) {
            throw createSyntaxError("a parameter from $1 to $" + MAX_PARAMETER_NUMBER);
        }
        readToken();
        parameterCount = Math.max(parameterCount, number);
        hasOutputParameter |= outputDepth > 0;
        return number - 1;
    }

    /** Calls {@code parser} for a select list or the rows of VALUES. */
    <T> T parseOutputs(Supplier<T> parser) {
        outputDepth++;
        T outputs = parser.get();
        outputDepth--;
        return outputs;
    }

    void recordExponentLiteral() {
        hasExponentLiteral = true;
    }

    boolean hasExponentLiteral() {
        return hasExponentLiteral;
    }

    boolean hasOutputParameter() {
        return hasOutputParameter;
    }

    /** Returns the number of values that the parameters read so far need. */
    int getParameterCount() {
        return parameterCount;
    }

    boolean isAt(String... keywords) {
        for (int offset = 0; offset < keywords.length; offset++) {
            if (!peekToken(offset).matches(keywords[offset])) {
                return false;
            }
        }
        return true;
    }

    /** Consumes {@code keywords} if all of them come next. */
    boolean acceptText(String... keywords) {
        if (!isAt(keywords)) {
            return false;
        }
        expectText(keywords);
        return true;
    }

    /** Consumes the next token if it is one of {@code alternatives}. */
    boolean acceptAny(String... alternatives) {
        return Arrays.stream(alternatives).anyMatch(this::acceptText);
    }

    void expectText(String... keywords) {
        for (String keyword : keywords) {
            if (!peekToken().keyword().equalsIgnoreCase(keyword)) {
                throw createSyntaxError("'" + keyword + "'");
            }
            readToken();
        }
    }

    boolean isAtName() {
        Token token = peekToken();
        return token.kind() == Token.Kind.QUOTED_NAME
                || (token.kind() == Token.Kind.WORD && !RESERVED_WORDS.contains(token.keyword()));
    }

    /** Reads any word or quoted name. */
    String parseName() {
        Token token = peekToken();
        if (token.kind() != Token.Kind.WORD && token.kind() != Token.Kind.QUOTED_NAME) {
            throw createSyntaxError("a name");
        }
        String name = token.text();
        if (name.isEmpty()
                || name.length() > SqlLimits.MAX_NAME_LENGTH
                || CharMatcher.javaIsoControl().matchesAnyOf(name)) {
            throw createSyntaxError(
                    "a name of 1 to %d characters without control characters".formatted(SqlLimits.MAX_NAME_LENGTH));
        }
        return readToken().text();
    }

    List<String> parseQualifiedName() {
        List<String> parts = new ArrayList<>(2);
        do {
            parts.add(parseName());
        } while (!isAt(".", "*") && acceptText("."));
        return parts;
    }

    /** Reads a list of names in parentheses, if one comes next. */
    List<String> parseColumnNames() {
        return isAt("(") ? parseEnclosedList(this::parseName) : List.of();
    }

    @Nullable
    String parseAlias() {
        return acceptText("AS")
                        || (isAtName() && !CLAUSE_WORDS.contains(peekToken().keyword()))
                ? parseName()
                : null;
    }

    int parseInteger() {
        Integer value = peekToken().kind() == Token.Kind.NUMBER
                ? Ints.tryParse(peekToken().text())
                : null;
        if (value == null) {
            throw createSyntaxError("a non-negative integer");
        }
        readToken();
        return value;
    }

    <T> List<T> parseList(Supplier<T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.get());
        } while (acceptText(","));
        return List.copyOf(elements);
    }

    <T> List<T> parseEnclosedList(Supplier<T> elementParser) {
        return parseEnclosed(() -> parseList(elementParser));
    }

    <T> T parseEnclosed(Supplier<T> parser) {
        expectText("(");
        T result = parser.get();
        expectText(")");
        return result;
    }

    /** Runs a rule that can recur without a parenthesis. */
    <T> T parseNested(Supplier<T> parser) {
        SqlErrors.checkExpressionDepth(++recursionDepth);
        T result = parser.get();
        recursionDepth--;
        return result;
    }

    /** Returns the text from {@code start} to the last token read, shortened to the length of a name. */
    String getTextFrom(int start) {
        int end = Math.min(previousEnd, start + SqlLimits.MAX_NAME_LENGTH);
        end -= Character.isHighSurrogate(sql.charAt(end - 1)) ? 1 : 0;
        return CharMatcher.whitespace().collapseFrom(sql.substring(start, end), ' ');
    }

    MergepoolException createSyntaxError(String expected) {
        Token found = peekToken();
        return tokenizer.createSyntaxError(
                found.start(),
                expected,
                found.kind() == Token.Kind.END ? "the end of the statement" : SqlErrors.quoteValue(found.text()));
    }
}
