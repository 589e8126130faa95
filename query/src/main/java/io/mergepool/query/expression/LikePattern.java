package io.mergepool.query.expression;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.query.value.SqlErrors;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A LIKE pattern that matches UTF-8 bytes, in at most (text length x pattern length) steps. Immutable. */
public final class LikePattern {
    /** Bounds the time that one value takes, during which a query cannot be cancelled. */
    private static final int MAX_SEARCHED_SEGMENT_BYTES = 1024;

    /** Stands for '_'. UTF-8 never contains this byte. */
    private static final byte ANY_CHARACTER = (byte) 0xFF;

    private static final int NO_MATCH = -1;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;

    /** The parts before, between and after the '%' wildcards. */
    private final byte[][] segments;

    /** Whether the pattern has no '_'. */
    private final boolean isLiteral;

    private LikePattern(byte[][] segments) {
        this.isLiteral = Arrays.stream(segments)
                .noneMatch(segment ->
                        IntStream.range(0, segment.length).anyMatch(index -> segment[index] == ANY_CHARACTER));
        this.segments = segments;
    }

    /**
     * Parses a pattern with the wildcards {@code %} and {@code _}.
     *
     * @param escape one character, or empty for none
     */
    public static LikePattern compile(String pattern, String escape) {
        int escapeCharacter = parseEscape(escape);
        List<byte[]> segments = new ArrayList<>();
        ByteArrayOutputStream segment = new ByteArrayOutputStream();
        boolean isEscaped = false;
        for (int character : pattern.codePoints().toArray()) {
            if (isEscaped || (character != escapeCharacter && character != '%' && character != '_')) {
                segment.writeBytes(Character.toString(character).getBytes(UTF_8));
                isEscaped = false;
            } else if (character == escapeCharacter) {
                isEscaped = true;
            } else if (character == '_') {
                segment.write(ANY_CHARACTER);
            } else if (segments.isEmpty() || segment.size() > 0) {
                if (!segments.isEmpty() && segment.size() > MAX_SEARCHED_SEGMENT_BYTES) {
                    throw createInvalidArgument("A LIKE pattern has %d bytes between two '%%'; the limit is %d"
                            .formatted(segment.size(), MAX_SEARCHED_SEGMENT_BYTES));
                }
                segments.add(segment.toByteArray());
                segment.reset();
            }
        }
        if (isEscaped) {
            throw createInvalidArgument(
                    "The LIKE pattern " + SqlErrors.quoteValue(pattern) + " ends with its escape character");
        }
        segments.add(segment.toByteArray());
        return new LikePattern(segments.toArray(byte[][]::new));
    }

    private static int parseEscape(String escape) {
        if (TextFunctions.countCharacters(escape) > 1) {
            throw createInvalidArgument("ESCAPE takes one character; found " + SqlErrors.quoteValue(escape));
        }
        return escape.isEmpty() ? -1 : escape.codePointAt(0);
    }

    /** See {@link ScalarFunction#NORMALIZE_ESCAPE}. */
    static String normalizeEscape(String pattern, String escape) {
        int escapeCharacter = parseEscape(escape);
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int character : pattern.codePoints().toArray()) {
            boolean isEscape = !isEscaped && character == escapeCharacter;
            if (isEscape || (!isEscaped && character == '\\')) {
                result.append('\\');
            }
            if (!isEscape) {
                result.appendCodePoint(character);
            }
            isEscaped = isEscape;
        }
        return result.toString();
    }

    public boolean matches(String text) {
        byte[] data = text.getBytes(UTF_8);
        return matches(data, 0, data.length);
    }

    /** Returns whether the pattern matches all of {@code data[start, end)}. */
    public boolean matches(byte[] data, int start, int end) {
        int index = matchPrefix(segments[0], data, start, end);
        if (segments.length == 1) {
            return index == end;
        }
        for (int segmentIndex = 1; index != NO_MATCH && segmentIndex < segments.length - 1; segmentIndex++) {
            index = findSegment(segments[segmentIndex], isLiteral, data, index, end);
        }
        return index != NO_MATCH && matchesSuffix(segments[segments.length - 1], data, index, end);
    }

    /** Returns the index after the first occurrence of the non-empty {@code segment}, or NO_MATCH. */
    private static int findSegment(byte[] segment, boolean isLiteral, byte[] data, int start, int end) {
        byte first = segment[0];
        int index = start;
        if (isLiteral) {
            // Tests eight positions at once for the segment's first and last byte.
            int lastOffset = segment.length - 1;
            long firstBytes = (first & 0xFFL) * LOW_BITS;
            long lastBytes = (segment[lastOffset] & 0xFFL) * LOW_BITS;
            for (; index + lastOffset < end && index + lastOffset <= data.length - Long.BYTES; index += Long.BYTES) {
                long differences = (Bytes.getLong(data, index) ^ firstBytes)
                        | (Bytes.getLong(data, index + lastOffset) ^ lastBytes);
                for (long candidates = (differences - LOW_BITS) & ~differences & (LOW_BITS << 7);
                        candidates != 0;
                        candidates &= candidates - 1) {
                    int position = index + (Long.numberOfTrailingZeros(candidates) >>> 3);
                    if (position + lastOffset < end
                            && Arrays.equals(data, position, position + segment.length, segment, 0, segment.length)) {
                        return position + segment.length;
                    }
                }
            }
        }
        for (; index <= end - segment.length; index++) {
            if (data[index] == first || (first == ANY_CHARACTER && !isContinuation(data[index]))) {
                int matchEnd = matchPrefix(segment, data, index, end);
                if (matchEnd != NO_MATCH) {
                    return matchEnd;
                }
            }
        }
        return NO_MATCH;
    }

    /** Returns the index after an occurrence of {@code segment} at {@code start}, or NO_MATCH. */
    private static int matchPrefix(byte[] segment, byte[] data, int start, int end) {
        int index = start;
        for (byte expected : segment) {
            if (index == end || (data[index++] != expected && expected != ANY_CHARACTER)) {
                return NO_MATCH;
            }
            while (expected == ANY_CHARACTER && index < end && isContinuation(data[index])) {
                index++;
            }
        }
        return index;
    }

    private static boolean matchesSuffix(byte[] segment, byte[] data, int start, int end) {
        int index = end;
        for (int segmentIndex = segment.length - 1; segmentIndex >= 0; segmentIndex--) {
            byte expected = segment[segmentIndex];
            if (index == start || (data[--index] != expected && expected != ANY_CHARACTER)) {
                return false;
            }
            while (expected == ANY_CHARACTER && index > start && isContinuation(data[index])) {
                index--;
            }
        }
        return true;
    }

    private static boolean isContinuation(byte value) {
        return (value & 0xC0) == 0x80;
    }

    /** Returns true only if no part of {@code pattern} can exceed the limit on its length. */
    public static boolean isWithinLimit(String pattern) {
        return pattern.getBytes(UTF_8).length <= MAX_SEARCHED_SEGMENT_BYTES;
    }
}
