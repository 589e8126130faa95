package io.mergepool.cli;

import java.util.Optional;

/**
 * Splits SQL text at the semicolons outside quotes and comments, by the rules of the server's tokenizer. The server
 * recognizes a repeat by its text, so a statement has no surrounding comments, and LF line ends outside its quotes.
 */
final class StatementSplitter {
    private static final char BYTE_ORDER_MARK = '\uFEFF';
    private static final char NONE = 0;

    /** @param lineNumber the line of the input on which the statement starts */
    record Statement(String sql, long lineNumber) {}

    private final StringBuilder text = new StringBuilder();
    // The range of text from the first token to the last. It is empty while there is no token.
    private int startIndex;
    private int endIndex;
    // The previous character, if it may be the first of "--", "/*" or "*/".
    private char pendingCharacter = NONE;
    private char openQuote = NONE;
    private int commentDepth;
    private boolean isInLineComment;
    private boolean followsCarriageReturn;
    private long lineNumber = 1;
    private long startLineNumber;

    /** Returns the statement that {@code character} completes, without its semicolon. */
    Optional<Statement> addCharacter(char character) {
        boolean isSecondOfLineEnd = character == '\n' && followsCarriageReturn;
        followsCarriageReturn = character == '\r';
        boolean isLineEnd = character == '\n' || character == '\r';
        Optional<Statement> statement = Optional.empty();
        if (openQuote != NONE) {
            text.append(character);
            endIndex = text.length();
            openQuote = character == openQuote ? NONE : openQuote;
        } else if (!isSecondOfLineEnd) {
            statement = addUnquotedCharacter(isLineEnd ? '\n' : character);
        }
        lineNumber += isLineEnd && !isSecondOfLineEnd ? 1 : 0;
        return statement;
    }

    private Optional<Statement> addUnquotedCharacter(char character) {
        char previous = pendingCharacter;
        pendingCharacter = NONE;
        if (isInLineComment) {
            isInLineComment = character != '\n';
        } else if (previous == '/' && character == '*') {
            commentDepth++;
        } else if (commentDepth > 0) {
            if (previous == '*' && character == '/') {
                commentDepth--;
            } else {
                pendingCharacter = character;
            }
        } else if (previous == '-' && character == '-') {
            isInLineComment = true;
        } else {
            if (previous != NONE) {
                markToken(text.length() - 1);
            }
            if (character == ';') {
                return takeRemainder();
            }
            if (character == '-' || character == '/') {
                pendingCharacter = character;
            } else if (!Character.isWhitespace(character) && (character != BYTE_ORDER_MARK || endIndex > 0)) {
                markToken(text.length());
                openQuote = character == '\'' || character == '"' ? character : NONE;
            }
        }
        text.append(character);
        return Optional.empty();
    }

    private void markToken(int index) {
        if (endIndex == 0) {
            startIndex = index;
            startLineNumber = lineNumber;
        }
        endIndex = index + 1;
    }

    boolean isInsideStatement() {
        return endIndex > 0 || commentDepth > 0;
    }

    /** Returns the unterminated statement, if there is one, and resets the splitter. */
    Optional<Statement> takeRemainder() {
        // An unclosed comment is part of the statement, so that the server refuses it.
        if (commentDepth > 0 && endIndex == 0) {
            markToken(0);
        }
        if (commentDepth > 0 || pendingCharacter != NONE) {
            markToken(text.length() - 1);
        }
        Optional<Statement> remainder = endIndex == 0
                ? Optional.empty()
                : Optional.of(new Statement(text.substring(startIndex, endIndex), startLineNumber));
        text.setLength(0);
        endIndex = 0;
        pendingCharacter = NONE;
        openQuote = NONE;
        commentDepth = 0;
        isInLineComment = false;
        return remainder;
    }
}
