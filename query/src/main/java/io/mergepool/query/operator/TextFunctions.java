package io.mergepool.query.operator;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.math.LongMath;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlErrors;

/** String functions on values that are not NULL. Positions and lengths count code points; positions start at 1. */
public final class TextFunctions {
    /** The escape character of a LIKE without an ESCAPE clause. */
    public static final int NO_ESCAPE = -1;

    private TextFunctions() {}

    public static long countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    public static String getSubstring(String text, long position, long length) {
        if (length < 0) {
            throw createInvalidArgument("The length of SUBSTRING is " + length + "; expected 0 or more");
        }
        int characterCount = (int) countCharacters(text);
        int start = Math.clamp(position, 1, characterCount + 1) - 1;
        int end = Math.clamp(LongMath.saturatedAdd(position, length), 1, characterCount + 1) - 1;
        return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
    }

    public static long findPosition(String searchedText, String text) {
        int index = text.indexOf(searchedText);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1;
    }

    public static String trimCharacters(String text, String characters, boolean trimsStart, boolean trimsEnd) {
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
            start += Character.charCount(text.codePointAt(start));
        }
        while (trimsEnd && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end -= Character.charCount(text.codePointBefore(end));
        }
        return text.substring(start, end);
    }

    public static String concatenateText(String left, String right) {
        checkLength((long) left.length() + right.length());
        return left + right;
    }

    public static String replaceText(String text, String searchedText, String replacement) {
        if (searchedText.isEmpty()) {
            return text;
        }
        long length = text.length();
        for (int index = text.indexOf(searchedText); index >= 0; ) {
            length += replacement.length() - searchedText.length();
            index = text.indexOf(searchedText, index + searchedText.length());
        }
        checkLength(length);
        return text.replace(searchedText, replacement);
    }

    private static void checkLength(long length) {
        if (length > SqlLimits.MAX_VALUE_BYTES) {
            throw createInvalidArgument("A computed string has %d characters; the limit is %d"
                    .formatted(length, SqlLimits.MAX_VALUE_BYTES));
        }
    }

    /** Evaluates LIKE in at most (text length x pattern length) steps, calling {@code stepCounter} at each restart. */
    public static boolean matchesPattern(String text, String pattern, int escape, Runnable stepCounter) {
        int textIndex = 0;
        int patternIndex = 0;
        int restartTextIndex = 0;
        int restartPatternIndex = -1;
        while (textIndex < text.length() || patternIndex < pattern.length()) {
            if (patternIndex < pattern.length()) {
                int expected = pattern.codePointAt(patternIndex);
                patternIndex += Character.charCount(expected);
                boolean isEscaped = expected == escape;
                if (isEscaped) {
                    if (patternIndex == pattern.length()) {
                        throw createInvalidArgument("The LIKE pattern " + SqlErrors.quoteValue(pattern)
                                + " ends with its escape character");
                    }
                    expected = pattern.codePointAt(patternIndex);
                    patternIndex += Character.charCount(expected);
                }
                if (!isEscaped && expected == '%') {
                    restartTextIndex = textIndex;
                    restartPatternIndex = patternIndex;
                    continue;
                }
                if (textIndex == text.length()) {
                    return false;
                }
                int actual = text.codePointAt(textIndex);
                if (actual == expected || (!isEscaped && expected == '_')) {
                    textIndex += Character.charCount(actual);
                    continue;
                }
            }
            if (restartPatternIndex < 0) {
                return false;
            }
            stepCounter.run();
            restartTextIndex += Character.charCount(text.codePointAt(restartTextIndex));
            textIndex = restartTextIndex;
            patternIndex = restartPatternIndex;
        }
        return true;
    }
}
