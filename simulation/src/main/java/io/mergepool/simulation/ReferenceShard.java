package io.mergepool.simulation;

import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a shard may contain, judged only from what clients sent and were told. Each id has one writer, with one request
 * outstanding, so a writer's rows must be exactly those after one of its requests, and never go back. Any client may increment
 * counters; the row {@link #COUNTER_ID} must count each increment exactly once.
 */
final class ReferenceShard {
    static final long COUNTER_ID = 1000;

    private static final class WriterState {
        /** The rows after each request. */
        final List<Map<Long, Long>> versions = new ArrayList<>(List.of(Map.of()));
        /** No snapshot may be older than this version. */
        int visibleIndex;
        /** No read that starts now may be older than this version. */
        int acknowledgedIndex;
    }

    final ShardId id;
    final ExpiryChecker expiryChecker;

    private final Simulator simulator;
    private final List<WriterState> writers;
    private long minCounter;
    private long maxCounter;
    private long acknowledgedIncrementCount;
    private boolean isDropRequested;
    private boolean isDropped;
    private boolean hasChanged;

    ReferenceShard(Simulator simulator, ShardId id, int writerCount) {
        this.simulator = simulator;
        this.id = id;
        this.expiryChecker = new ExpiryChecker(simulator);
        this.writers = Stream.generate(WriterState::new).limit(writerCount).toList();
    }

    int getWriterCount() {
        return writers.size();
    }

    List<Long> listIds(int writerIndex) {
        return List.copyOf(getValues(writerIndex).keySet());
    }

    /** Returns the writer's values by id after its last request. */
    Map<Long, Long> getValues(int writerIndex) {
        return writers.get(writerIndex).versions.getLast();
    }

    void beginWrite(int writerIndex, List<Map.Entry<Long, Optional<TestTable.Row>>> changes) {
        WriterState writer = writers.get(writerIndex);
        Map<Long, Long> values = new TreeMap<>(writer.versions.getLast());
        changes.forEach(change -> values.compute(
                change.getKey(),
                (_, _) -> change.getValue().map(TestTable.Row::value).orElse(null)));
        writer.versions.add(values);
    }

    /** The stream's leader has acknowledged the last write. */
    void confirmWrite(int writerIndex) {
        writers.get(writerIndex).acknowledgedIndex =
                writers.get(writerIndex).versions.size() - 1;
    }

    /** Returns the action for when the read may take its snapshot, which must have what is acknowledged now. */
    Runnable beginRead() {
        List<Integer> indexes =
                writers.stream().map(writer -> writer.acknowledgedIndex).toList();
        long incrementCount = acknowledgedIncrementCount;
        return () -> {
            minCounter = Math.max(minCounter, incrementCount);
            for (int writerIndex = 0; writerIndex < writers.size(); writerIndex++) {
                WriterState writer = writers.get(writerIndex);
                writer.visibleIndex = Math.max(writer.visibleIndex, indexes.get(writerIndex));
            }
            hasChanged = true;
        };
    }

    void beginIncrement() {
        maxCounter++;
    }

    void confirmIncrement() {
        acknowledgedIncrementCount++;
    }

    void beginDrop() {
        isDropRequested = true;
    }

    void confirmDrop() {
        isDropped = true;
        hasChanged = true;
    }

    boolean isDropRequested() {
        return isDropRequested;
    }

    boolean isDropped() {
        return isDropped;
    }

    /** Returns whether fewer answers are allowed than at the last call. */
    boolean takeChange() {
        boolean result = hasChanged;
        hasChanged = false;
        return result;
    }

    void checkAnswer(String nodeName, Map<Long, TestTable.Row> rows) {
        checkThat(!isDropped, () -> nodeName + " answers for a dropped shard");
        long counter = rows.getOrDefault(COUNTER_ID, new TestTable.Row(0, 0)).counter();
        checkThat(
                minCounter <= counter && counter <= maxCounter,
                () -> "%s has counter %d, expected %d to %d".formatted(nodeName, counter, minCounter, maxCounter));
        minCounter = counter;
        expiryChecker.checkAnswer(nodeName, rows);
        List<Map<Long, Long>> valuesByWriter = Stream.<Map<Long, Long>>generate(TreeMap::new)
                .limit(writers.size())
                .toList();
        rows.forEach((rowId, row) -> {
            if (rowId != COUNTER_ID && !expiryChecker.hasId(rowId)) {
                valuesByWriter.get((int) (rowId % writers.size())).put(rowId, row.value());
            }
        });
        for (int writerIndex = 0; writerIndex < writers.size(); writerIndex++) {
            WriterState writer = writers.get(writerIndex);
            Map<Long, Long> values = valuesByWriter.get(writerIndex);
            List<Map<Long, Long>> allowedVersions =
                    writer.versions.subList(writer.visibleIndex, writer.versions.size());
            checkThat(
                    allowedVersions.contains(values),
                    () -> "%s has %s, expected one of %s".formatted(nodeName, values, allowedVersions));
            writer.visibleIndex += Math.max(0, allowedVersions.indexOf(values));
        }
    }

    private void checkThat(boolean holds, Supplier<String> detail) {
        simulator.checkInvariant(
                holds,
                Invariant.ANSWERS_EQUAL_REFERENCE,
                () -> "shard " + BucketLayout.formatShard(id) + ": " + detail.get());
    }
}
