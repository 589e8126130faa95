package io.mergepool.bench.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The reasons for which a run fails. Thread-safe. */
public final class Failures {
    /** A search reports the first kind in this order as its limiting factor. */
    public enum Kind {
        WRONG_ANSWER,
        ERROR,
        PROCESS_EXIT,
        BACKLOG_AUDIT,
        BUCKET_AUDIT,
        MEMORY,
        DISK,
        BACKLOG_BOUND,
        BACKPRESSURE,
        LATENCY,
        BACKLOG_GROWTH,
        DRAIN_TIMEOUT;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private record Failure(Kind kind, String description) {}

    private final List<Failure> failures = new ArrayList<>();
    private final Set<String> subjects = new HashSet<>();

    /** Keeps only the first failure of each {@code kind} and {@code subject}. */
    public synchronized void addFailure(Kind kind, String subject, String description) {
        if (subjects.add(kind + ":" + subject)) {
            failures.add(new Failure(kind, description));
        }
    }

    public synchronized boolean isEmpty() {
        return failures.isEmpty();
    }

    public synchronized Optional<Kind> findFirstKind() {
        return failures.stream().map(Failure::kind).min(Comparator.naturalOrder());
    }

    public synchronized List<String> listDescriptions() {
        return failures.stream()
                .sorted(Comparator.comparing(Failure::kind))
                .map(failure -> failure.kind() + ": " + failure.description())
                .toList();
    }
}
