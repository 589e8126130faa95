package io.mergepool.cli.load;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A spelling rule that holds for a whole file, such as the order of day and month. A flag sets it, or the first value
 * that has only one reading. An ambiguous value that comes earlier is read under an assumption; if the assumption
 * proves wrong the file is read again, and if nothing settles it the file is rejected. Thread-safe.
 */
final class Convention<T> {
    private final String flag;
    private final String choices;
    private final boolean isConfigured;
    private volatile @Nullable T value;
    private String origin;
    private @Nullable T assumedValue;
    private @Nullable String unresolvedProblem;

    Convention(String flag, String choices, @Nullable T configuredValue) {
        this.flag = flag;
        this.choices = choices;
        this.value = configuredValue;
        this.isConfigured = configuredValue != null;
        this.origin = flag;
    }

    boolean isConfigured() {
        return isConfigured;
    }

    /** Records that {@code text} can be read only as {@code observedValue}. */
    void observeValue(T observedValue, String text, Supplier<String> position) {
        if (!observedValue.equals(value)) {
            settleValue(observedValue, text, position);
        }
    }

    private synchronized void settleValue(T observedValue, String text, Supplier<String> position) {
        if (value == null) {
            value = observedValue;
            origin = InvalidInputException.quoteValue(text) + " at " + position.get();
        } else if (!value.equals(observedValue)) {
            throw new InvalidInputException("%s is spelled differently from what %s implies"
                    .formatted(InvalidInputException.quoteValue(text), origin));
        }
    }

    /**
     * Returns the rule under which to read the ambiguous {@code text}.
     *
     * @param needsEvidence whether the file is rejected if no other value settles the rule
     */
    T resolveValue(T assumption, boolean needsEvidence, String text, Supplier<String> position) {
        T settledValue = value;
        return settledValue == null ? assumeValue(assumption, needsEvidence, text, position) : settledValue;
    }

    private synchronized T assumeValue(T assumption, boolean needsEvidence, String text, Supplier<String> position) {
        if (assumedValue == null) {
            assumedValue = assumption;
        }
        if (needsEvidence && unresolvedProblem == null) {
            unresolvedProblem = "%s: %s is ambiguous; pass %s %s"
                    .formatted(position.get(), InvalidInputException.quoteValue(text), flag, choices);
        }
        return assumedValue;
    }

    synchronized boolean isAssumptionUnverified() {
        return value == null && assumedValue != null;
    }

    synchronized boolean isAssumptionRefuted() {
        return value != null && assumedValue != null && !value.equals(assumedValue);
    }

    /** Prepares for reading the file again. */
    synchronized void discardAssumption() {
        assumedValue = null;
    }

    /** Returns the error for a file that has ended without settling the rule, or null if there is none. */
    synchronized @Nullable String findUnresolvedProblem() {
        return value == null ? unresolvedProblem : null;
    }
}
