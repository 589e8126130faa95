package io.mergepool.query.expression;

/**
 * Finds a term in time that is linear in the length of the text. {@link String#indexOf} can take the product of both
 * lengths, and its compiled form has no safepoint, so a garbage collection would stop every thread until it returns.
 */
final class TextSearch {
    private static final int MAX_SHORT_TERM_LENGTH = 32;

    private final String term;

    /** For Knuth-Morris-Pratt, by index: the longest proper prefix of the term that ends there. Empty for a short term. */
    private final int[] borderLengths;

    TextSearch(String term) {
        this.term = term;
        borderLengths = new int[term.length() > MAX_SHORT_TERM_LENGTH ? term.length() : 0];
        for (int index = 1; index < borderLengths.length; index++) {
            borderLengths[index] = extendMatch(borderLengths[index - 1], term.charAt(index));
        }
    }

    /** Returns the index of the term's first occurrence in {@code text} from {@code startIndex} on, or -1. */
    int findTerm(String text, int startIndex) {
        if (borderLengths.length == 0) {
            return text.indexOf(term, startIndex);
        }
        int matchedLength = 0;
        for (int index = startIndex; index < text.length(); index++) {
            matchedLength = extendMatch(matchedLength, text.charAt(index));
            if (matchedLength == term.length()) {
                return index + 1 - matchedLength;
            }
        }
        return -1;
    }

    private int extendMatch(int matchedLength, char character) {
        int length = matchedLength;
        while (length > 0 && term.charAt(length) != character) {
            length = borderLengths[length - 1];
        }
        return term.charAt(length) == character ? length + 1 : 0;
    }
}
