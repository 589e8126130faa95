package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.VersionedFeed.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Writes rows below the version of a tombstone of one shard. Such a row may be accepted once the retention has passed, but all
 * owners must agree on it. Each write also stores its step number in the next id, so an answer shows which writes it reflects.
 */
final class ExpiryChecker {
    private static final long FIRST_ID = 2000;

    /** By step. The first row can stay in an older file while the last two are compared. */
    private static final List<Long> VERSIONS = List.of(5L, 5L, 2L, 3L);

    private static final int TOMBSTONE_STEP = 1;
    private static final long ABSENT = -1;

    private static final class KeyHistory {
        final long id;
        final Map<Integer, Long> answersByStep = new TreeMap<>();
        int nextStep;
        long earliestExpiryNanos = Long.MAX_VALUE;

        KeyHistory(long id) {
            this.id = id;
        }
    }

    private final Simulator simulator;
    private final List<KeyHistory> histories = new ArrayList<>();
    private final Map<Integer, KeyHistory> historiesByWriter = new HashMap<>();

    ExpiryChecker(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Returns changes that the writer must add to its next batch. */
    List<Change> drawChanges(TestTable table, int writerIndex) {
        if (simulator.drawBoolean(0.5)) {
            return List.of();
        }
        KeyHistory history = historiesByWriter.get(writerIndex);
        if (history == null || history.nextStep == VERSIONS.size()) {
            history = new KeyHistory(FIRST_ID + 2L * histories.size());
            histories.add(history);
            historiesByWriter.put(writerIndex, history);
        }
        long nowNanos = simulator.loop.getNanoTime();
        if (history.nextStep > TOMBSTONE_STEP && nowNanos < history.earliestExpiryNanos && simulator.drawBoolean(0.8)) {
            return List.of();
        }
        int step = history.nextStep++;
        if (step == TOMBSTONE_STEP) {
            long retentionNanos = TimeUnit.SECONDS.toNanos(
                    requireNonNull(table.schema().versioning()).getTombstoneRetentionSeconds());
            history.earliestExpiryNanos = nowNanos + (long) (retentionNanos / (1 + SimulatedProcess.MAX_CLOCK_DRIFT));
        }
        return List.of(
                new Change(history.id, VERSIONS.get(step), step == TOMBSTONE_STEP),
                new Change(history.id + 1, step, false));
    }

    boolean hasId(long id) {
        return id >= FIRST_ID && id < FIRST_ID + 2L * histories.size();
    }

    void checkAnswer(String nodeName, Map<Long, TestTable.Row> rows) {
        for (KeyHistory history : histories) {
            TestTable.Row stepRow = rows.get(history.id + 1);
            if (stepRow != null) {
                int step = (int) stepRow.value();
                long version = rows.getOrDefault(history.id, new TestTable.Row(ABSENT, 0))
                        .value();
                simulator.checkInvariant(
                        isAllowed(history, step, version),
                        Invariant.ANSWERS_EQUAL_REFERENCE,
                        () -> "%s has version=%d for id=%d after step=%d; earlier answers by step are %s"
                                .formatted(nodeName, version, history.id, step, history.answersByStep));
                if (history.answersByStep.put(step, version) == null && step > TOMBSTONE_STEP) {
                    simulator.recordEvent(
                            version == ABSENT ? "row rejected by tombstone" : "row accepted after expiry", "");
                }
            }
        }
    }

    private boolean isAllowed(KeyHistory history, int step, long version) {
        if (history.answersByStep.getOrDefault(step, version) != version) {
            return false;
        }
        if (step <= TOMBSTONE_STEP) {
            return version == (step == TOMBSTONE_STEP ? ABSENT : VERSIONS.get(step));
        }
        return version == ABSENT
                ? history.answersByStep.getOrDefault(step - 1, ABSENT) == ABSENT
                : version == VERSIONS.get(step) && simulator.loop.getNanoTime() >= history.earliestExpiryNanos;
    }
}
