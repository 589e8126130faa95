package io.mergepool.cli;

import com.google.common.base.CharMatcher;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.SqlLimits;
import io.mergepool.sql.parse.SqlTokenizer;
import io.mergepool.sql.parse.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Splits SQL text at the semicolons that the server's tokenizer finds. The server recognizes a repeat by its text, so a statement
 * has no surrounding comments, and LF line ends outside its quotes.
 */
final class StatementSplitter {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Leaves room for comments and CRLF line ends. An unclosed quote would otherwise buffer the whole input. */
    private static final int MAX_PENDING_LENGTH = 4 * SqlLimits.MAX_SQL_LENGTH;

    /** @param lineNumber the line of the input on which the statement starts */
    record Statement(String sql, long lineNumber) {}

    /** The input after the last separating semicolon. */
    private final StringBuilder pendingText = new StringBuilder();

    /** The end of a token of {@link #pendingText}, before which there is no separator. */
    private int scannedLength;

    private long lineNumber = 1;

    /** Returns the statements that {@code text} completes, without their semicolons. */
    List<Statement> addText(String text) {
        if (pendingText.length() > MAX_PENDING_LENGTH) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The statement after line %d exceeds the limit of %d characters, or has an unclosed quote or comment"
                            .formatted(lineNumber, SqlLimits.MAX_SQL_LENGTH));
        }
        pendingText.append(text);
        List<Statement> statements = new ArrayList<>();
        if (!text.contains(";")) {
            return statements;
        }
        // No token but an unclosed one continues after a semicolon.
        int offset = scannedLength;
        String unscannedText = pendingText.substring(offset, pendingText.lastIndexOf(";") + 1);
        SqlTokenizer tokenizer = new SqlTokenizer(unscannedText);
        int statementStart = 0;
        for (Token token = tokenizer.readAnyToken();
                token.kind() != Token.Kind.END
                        && !(token.kind() == Token.Kind.INVALID && token.end() == unscannedText.length());
                token = tokenizer.readAnyToken()) {
            scannedLength = offset + token.end();
            if (token.matches(";")) {
                consumeStatement(pendingText.substring(statementStart, offset + token.start()))
                        .ifPresent(statements::add);
                statementStart = scannedLength;
            }
        }
        pendingText.delete(0, statementStart);
        scannedLength -= statementStart;
        return statements;
    }

    boolean isInsideStatement() {
        return readFirstToken(new SqlTokenizer(pendingText.toString())).kind() != Token.Kind.END;
    }

    /** Returns the unterminated statement, if there is one, and resets the splitter. */
    Optional<Statement> takeRemainder() {
        String text = pendingText.toString();
        pendingText.setLength(0);
        scannedLength = 0;
        return consumeStatement(text);
    }

    /** Keeps invalid tokens, an unclosed comment included, so that the server refuses the statement. */
    private Optional<Statement> consumeStatement(String text) {
        SqlTokenizer tokenizer = new SqlTokenizer(text);
        Token firstToken = readFirstToken(tokenizer);
        long startLineNumber = lineNumber + countLineEnds(text.substring(0, firstToken.start()));
        lineNumber += countLineEnds(text);
        StringBuilder sql = new StringBuilder();
        int copiedEnd = firstToken.start();
        for (Token token = firstToken; token.kind() != Token.Kind.END; token = tokenizer.readAnyToken()) {
            sql.append(normalizeLineEnds(text.substring(copiedEnd, token.start())))
                    .append(text, token.start(), token.end());
            copiedEnd = token.end();
        }
        return sql.isEmpty() ? Optional.empty() : Optional.of(new Statement(sql.toString(), startLineNumber));
    }

    private static Token readFirstToken(SqlTokenizer tokenizer) {
        Token token = tokenizer.readAnyToken();
        while (token.matches(BYTE_ORDER_MARK)) {
            token = tokenizer.readAnyToken();
        }
        return token;
    }

    private static String normalizeLineEnds(String text) {
        return text.replace("\r\n", "\n").replace('\r', '\n');
    }

    private static int countLineEnds(String text) {
        return CharMatcher.is('\n').countIn(normalizeLineEnds(text));
    }
}
