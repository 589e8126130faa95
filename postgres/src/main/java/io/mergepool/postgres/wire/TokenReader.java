package io.mergepool.postgres.wire;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.parse.SqlTokenizer;
import io.mergepool.sql.parse.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The position in a statement that this module parses itself. */
public final class TokenReader {
    private static final int MAX_TOKEN_COUNT = 20_000;

    private final SqlTokenizer tokenizer;
    private final List<Token> lookahead = new ArrayList<>();
    private int tokenCount;

    public TokenReader(String sql) {
        this.tokenizer = new SqlTokenizer(sql);
    }

    public Token peekToken(int offset) {
        while (lookahead.size() <= offset) {
            lookahead.add(tokenizer.readToken());
        }
        return lookahead.get(offset);
    }

    @CanIgnoreReturnValue
    public Token readToken() {
        if (isAtEnd()) {
            throw createSyntaxError("more text");
        }
        if (++tokenCount > MAX_TOKEN_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                    "The statement exceeds the limit of %d tokens".formatted(MAX_TOKEN_COUNT));
        }
        return lookahead.removeFirst();
    }

    public boolean isAtEnd() {
        return peekToken(0).kind() == Token.Kind.END;
    }

    public boolean isAt(String... keywords) {
        for (int offset = 0; offset < keywords.length; offset++) {
            if (!peekToken(offset).matches(keywords[offset])) {
                return false;
            }
        }
        return true;
    }

    /** Consumes {@code keywords} if all of them come next. */
    @CanIgnoreReturnValue
    public boolean acceptText(String... keywords) {
        boolean isMatch = isAt(keywords);
        for (int index = 0; isMatch && index < keywords.length; index++) {
            readToken();
        }
        return isMatch;
    }

    @CanIgnoreReturnValue
    public boolean acceptAny(String... alternatives) {
        return Arrays.stream(alternatives).anyMatch(this::acceptText);
    }

    public void expectText(String... keywords) {
        if (!acceptText(keywords)) {
            throw createSyntaxError(String.join(" ", keywords));
        }
    }

    public void expectEnd() {
        if (!isAtEnd()) {
            throw createSyntaxError("the end of the statement");
        }
    }

    public boolean isAtName() {
        return peekToken(0).kind() == Token.Kind.WORD || peekToken(0).kind() == Token.Kind.QUOTED_NAME;
    }

    /** Returns an unquoted name in lower case. */
    public String parseName() {
        if (!isAtName() || peekToken(0).text().length() > SqlLimits.MAX_NAME_LENGTH) {
            throw createSyntaxError("a name");
        }
        Token token = readToken();
        return token.kind() == Token.Kind.WORD ? Ascii.toLowerCase(token.text()) : token.text();
    }

    public List<String> parseQualifiedName() {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(parseName());
        } while (!isAt(".", "*") && acceptText("."));
        return parts;
    }

    public <T> List<T> parseList(Supplier<T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.get());
        } while (acceptText(","));
        return elements;
    }

    public <T> T parseEnclosed(Supplier<T> parser) {
        expectText("(");
        T result = parser.get();
        expectText(")");
        return result;
    }

    /** Reads a list of names in parentheses, if one comes next. */
    public List<String> parseColumnNames() {
        return isAt("(") ? parseEnclosed(() -> parseList(this::parseName)) : List.of();
    }

    public boolean isAtString() {
        return peekToken(0).kind() == Token.Kind.STRING;
    }

    public String parseString() {
        if (!isAtString()) {
            throw createSyntaxError("a string");
        }
        return readToken().text();
    }

    public PostgresException createSyntaxError(String expected) {
        return SqlState.SYNTAX_ERROR.createError("Syntax error at character %d: expected %s, found %s"
                .formatted(
                        peekToken(0).start() + 1,
                        expected,
                        isAtEnd()
                                ? "the end of the statement"
                                : SqlErrors.quoteValue(peekToken(0).text())));
    }
}
