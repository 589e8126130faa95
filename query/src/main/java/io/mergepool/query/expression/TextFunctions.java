package io.mergepool.query.expression;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.math.LongMath;
import io.mergepool.query.SqlLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** String functions on values that are not NULL. Positions and lengths count code points; positions start at 1. */
final class TextFunctions {

    /** More characters to trim are looked up in a set. */
    private static final int MAX_SEARCHED_CHARACTER_COUNT = 32;

    private TextFunctions() {}

    static long countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    static String getSubstring(String text, long position, long length) {
        if (length < 0) {
            throw createInvalidArgument("The length of SUBSTRING is " + length + "; expected 0 or more");
        }
        int characterCount = (int) countCharacters(text);
        int start = Math.clamp(position, 1, characterCount + 1) - 1;
        int end = Math.clamp(LongMath.saturatedAdd(position, length), 1, characterCount + 1) - 1;
        return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
    }

    static long findPosition(String searchedText, String text) {
        int index = new TextSearch(searchedText).findTerm(text, 0);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1;
    }

    static String trimCharacters(String text, String characters, boolean trimsStart, boolean trimsEnd) {
        IntPredicate isTrimmed = characters.length() <= MAX_SEARCHED_CHARACTER_COUNT
                ? character -> characters.indexOf(character) >= 0
                : characters.codePoints().collect(BitSet::new, BitSet::set, BitSet::or)::get;
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && isTrimmed.test(text.codePointAt(start))) {
            start += Character.charCount(text.codePointAt(start));
        }
        while (trimsEnd && start < end && isTrimmed.test(text.codePointBefore(end))) {
            end -= Character.charCount(text.codePointBefore(end));
        }
        return text.substring(start, end);
    }

    static String concatenateText(String left, String right) {
        checkLength((long) left.length() + right.length());
        return left + right;
    }

    static String replaceText(String text, String searchedText, String replacement) {
        List<String> parts = splitText(text, searchedText);
        checkLength(text.length() + (parts.size() - 1L) * (replacement.length() - searchedText.length()));
        return String.join(replacement, parts);
    }

    /** An empty {@code separator} occurs nowhere. */
    private static List<String> splitText(String text, String separator) {
        TextSearch search = new TextSearch(separator);
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int end = separator.isEmpty() ? -1 : search.findTerm(text, 0);
                end >= 0;
                end = search.findTerm(text, start)) {
            parts.add(text.substring(start, end));
            start = end + separator.length();
        }
        parts.add(text.substring(start));
        return parts;
    }

    private static void checkLength(long length) {
        if (length > SqlLimits.MAX_VALUE_BYTES) {
            throw createInvalidArgument("A computed string has %d characters; the limit is %d"
                    .formatted(length, SqlLimits.MAX_VALUE_BYTES));
        }
    }

    /** Maps each character by itself. String.toLowerCase depends on the neighbors, and can change the length. */
    static String mapCharacters(String text, IntUnaryOperator mapping) {
        StringBuilder result = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); ) {
            int character = text.codePointAt(index);
            result.appendCodePoint(mapping.applyAsInt(character));
            index += Character.charCount(character);
        }
        return result.toString();
    }

    /** A negative {@code length} is the number of characters to omit at the end. */
    static String getPrefix(String text, long length) {
        return getSubstring(text, 1, length >= 0 ? length : Math.max(0, countCharacters(text) + length));
    }

    /** A negative {@code length} is the number of characters to omit at the start. */
    static String getSuffix(String text, long length) {
        long position = length >= 0 ? countCharacters(text) - length + 1 : LongMath.saturatedSubtract(1, length);
        return getSubstring(text, Math.max(1, position), Long.MAX_VALUE);
    }

    /** A negative {@code position} counts from the end. */
    static String getPart(String text, String separator, long position) {
        if (position == 0) {
            throw createInvalidArgument("The position of SPLIT_PART is 0; expected a positive or negative number");
        }
        List<String> parts = splitText(text, separator);
        long index = position > 0 ? position - 1 : parts.size() + position;
        return 0 <= index && index < parts.size() ? parts.get((int) index) : "";
    }
}
