package io.mergepool.cli.load;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private String assumptionOrigin = "";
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
            assumptionOrigin = position.get() + ": " + InvalidInputException.quoteValue(text);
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

    /**
     * Returns the error for a file without evidence whose assumption another file refutes. Files that each have evidence may differ.
     *
     * @param conventions the same rule for each of {@code files}, which are completely read
     */
    static <T> Optional<String> findContradiction(List<Path> files, List<Convention<T>> conventions) {
        Map<T, String> originsByValue = new LinkedHashMap<>();
        for (int index = 0; index < files.size(); index++) {
            Convention<T> convention = conventions.get(index);
            T settledValue = convention.value;
            if (settledValue != null) {
                originsByValue.putIfAbsent(settledValue, convention.origin + " of " + files.get(index));
            }
        }
        for (int index = 0; index < files.size(); index++) {
            Convention<T> convention = conventions.get(index);
            for (Map.Entry<T, String> evidence : originsByValue.entrySet()) {
                if (convention.isAssumptionUnverified() && !evidence.getKey().equals(convention.assumedValue)) {
                    return Optional.of("%s: %s is ambiguous beside %s; pass %s %s"
                            .formatted(
                                    files.get(index),
                                    convention.assumptionOrigin,
                                    evidence.getValue(),
                                    convention.flag,
                                    convention.choices));
                }
            }
        }
        return Optional.empty();
    }
}
