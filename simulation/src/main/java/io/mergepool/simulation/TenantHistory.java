package io.mergepool.simulation;

import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.PrecedenceGraph.Operation;
import io.mergepool.simulation.TestTable.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one tenant's writes and queries have one commit order, judged only from what clients sent and were told.
 *
 * <p>A write adds a marker row, with an id of its own, to each of its shards, and sets or deletes ids that all writes share.
 * Its rows hold the write's number and the attempt's index. A query thus shows which writes precede it, which attempt of each
 * was applied, and which write of each shared id was the last.
 */
final class TenantHistory {
    /** A change of an id below {@link #FIRST_MARKER_ID}. */
    record Change(long id, boolean isDelete) {}

    /** The attempts that share one request id. */
    final class Write {
        final int number = writes.size();

        private final Map<ShardId, List<Change>> changesByShard;
        private final List<Attempt> attempts = new ArrayList<>();
        private final Operation operation = beginOperation("write " + number, "client");
        private @Nullable Attempt appliedAttempt;
        private boolean isCommitted;

        private Write(Map<ShardId, List<Change>> changesByShard) {
            this.changesByShard = changesByShard;
        }

        private long getMarkerId() {
            return FIRST_MARKER_ID + number;
        }

        void confirmCommit() {
            isCommitted = true;
            operation.markEnded();
        }

        Attempt beginAttempt(String nodeName) {
            attempts.add(new Attempt(this, nodeName));
            return attempts.getLast();
        }
    }

    final class Attempt {
        final int index;

        private final Write write;
        private final Operation operation;
        private final String nodeName;
        private final boolean followsCommit;
        private boolean isRefused;

        private Attempt(Write write, String nodeName) {
            this.write = write;
            this.index = write.attempts.size();
            this.operation = write.operation;
            this.nodeName = nodeName;
            this.followsCommit = write.isCommitted;
        }

        /** Returns the outcome in this attempt's record, which differs from that of every other attempt. */
        CommitOutcome getOutcome() {
            return CommitOutcome.newBuilder().setRowCount(index).build();
        }

        void confirmOutcome(CommitOutcome outcome) {
            simulator.checkInvariant(
                    outcome.hasRowCount() && outcome.getRowCount() < write.attempts.size(),
                    Invariant.EXACTLY_ONCE,
                    () -> "%s received the outcome of no attempt: %s".formatted(this, outcome));
            write.attempts.get((int) outcome.getRowCount()).markApplied(operation);
        }

        private Row getRow() {
            return new Row(write.number, index);
        }

        /** In the result, an empty value deletes its id. */
        Map<ShardId, Map<Long, Optional<Row>>> listRows() {
            Map<ShardId, Map<Long, Optional<Row>>> rowsByShard = new LinkedHashMap<>();
            write.changesByShard.keySet().forEach(shard -> rowsByShard.put(shard, listRows(shard)));
            return rowsByShard;
        }

        private Map<Long, Optional<Row>> listRows(ShardId shard) {
            Optional<Row> row = Optional.of(getRow());
            Map<Long, Optional<Row>> rows = new TreeMap<>(Map.of(write.getMarkerId(), row));
            write.changesByShard
                    .getOrDefault(shard, List.of())
                    .forEach(change -> rows.put(change.id(), change.isDelete() ? Optional.empty() : row));
            return rows;
        }

        /** @param isAtBacklogBound whether the refusal is one that a repeat of a committed write must not get */
        void confirmRefusal(boolean isAtBacklogBound) {
            isRefused = true;
            checkNotRefusedAndApplied();

            simulator.checkInvariant(
                    !isAtBacklogBound || !followsCommit,
                    Invariant.EXACTLY_ONCE,
                    () -> this + " was refused, though it repeats a committed write");
        }

        private void markApplied(Operation witness) {
            Attempt previous = write.appliedAttempt;
            simulator.checkInvariant(
                    previous == null || previous.index == index,
                    Invariant.EXACTLY_ONCE,
                    () -> "%s reports %s as applied, but so is %s".formatted(witness, this, previous));
            write.appliedAttempt = this;
            write.confirmCommit();
            checkNotRefusedAndApplied();
        }

        private void checkNotRefusedAndApplied() {
            simulator.checkInvariant(
                    !isRefused || !equals(write.appliedAttempt), Invariant.NO_REFUSED_WRITE_APPLIED, this::toString);
        }

        @Override
        public String toString() {
            return "attempt %d on %s of %s".formatted(index, nodeName, operation);
        }
    }

    static final long FIRST_MARKER_ID = 64;

    private final Simulator simulator;
    private final String tenantName;
    private final PrecedenceGraph graph = new PrecedenceGraph();
    private final List<Write> writes = new ArrayList<>();

    TenantHistory(Simulator simulator, String tenantName) {
        this.simulator = simulator;
        this.tenantName = tenantName;
    }

    Write createWrite(Map<ShardId, List<Change>> changesByShard) {
        writes.add(new Write(changesByShard));
        return writes.getLast();
    }

    Operation beginOperation(String name, String nodeName) {
        return graph.beginOperation("%s of %s on %s from %d ms"
                .formatted(name, tenantName, nodeName, simulator.loop.getNanoTime() / 1_000_000));
    }

    /** Ends {@code query}, which has read all rows of the shards in {@code rowsByShard}. */
    void confirmQuery(Operation query, Map<ShardId, Map<Long, Row>> rowsByShard) {
        List<Attempt> visibleAttempts = writes.stream()
                .flatMap(write -> orderWrite(write, query, rowsByShard).stream())
                .toList();
        rowsByShard.forEach((shard, rows) -> checkRows(query, shard, rows, visibleAttempts));
        query.markEnded();
    }

    /** Orders {@code write} before or after {@code query} by its markers, and returns its visible attempt. */
    private Optional<Attempt> orderWrite(Write write, Operation query, Map<ShardId, Map<Long, Row>> rowsByShard) {
        List<Optional<Row>> markers = rowsByShard.entrySet().stream()
                .filter(entry -> write.changesByShard.containsKey(entry.getKey()))
                .map(entry -> Optional.ofNullable(entry.getValue().get(write.getMarkerId())))
                .toList();
        if (markers.isEmpty()) {
            return Optional.empty();
        }
        simulator.checkInvariant(
                markers.stream().allMatch(markers.getFirst()::equals),
                Invariant.ATOMIC_WRITES,
                () -> "%s has the markers %s of write %d".formatted(query, markers, write.number));
        Optional<Attempt> visibleAttempt = markers.getFirst().map(marker -> write.attempts.get((int) marker.counter()));
        if (visibleAttempt.isPresent()) {
            visibleAttempt.get().markApplied(query);
            query.addPredecessor(visibleAttempt.get().operation);
        } else {
            for (Attempt attempt : write.attempts) {
                simulator.checkInvariant(
                        !query.beganAfter(attempt.operation),
                        Invariant.FRESH_QUERIES,
                        () -> "%s lacks %s".formatted(query, attempt));
                attempt.operation.addPredecessor(query);
            }
        }
        return visibleAttempt;
    }

    private void checkRows(Operation query, ShardId shard, Map<Long, Row> rows, List<Attempt> visibleAttempts) {
        Map<Long, Map<Attempt, Optional<Row>>> versionsById = new TreeMap<>();
        rows.keySet().forEach(id -> versionsById.put(id, new LinkedHashMap<>()));
        for (Attempt attempt : visibleAttempts) {
            if (attempt.write.changesByShard.containsKey(shard)) {
                attempt.listRows(shard)
                        .forEach((id, version) -> versionsById
                                .computeIfAbsent(id, _ -> new LinkedHashMap<>())
                                .put(attempt, version));
            }
        }
        versionsById.forEach((id, versions) -> simulator.checkInvariant(
                orderVersions(versions, Optional.ofNullable(rows.get(id))),
                Invariant.ONE_COMMIT_ORDER,
                () -> "%s has %s for id %d of shard %s, which is not the last of %s"
                        .formatted(query, rows.get(id), id, BucketLayout.formatShard(shard), versions)));
    }

    /** Orders the writer of {@code lastVersion} after the others, if it is unique. Returns false if none can be the last. */
    private static boolean orderVersions(Map<Attempt, Optional<Row>> versions, Optional<Row> lastVersion) {
        List<Attempt> candidates = versions.keySet().stream()
                .filter(attempt -> lastVersion.equals(versions.get(attempt)))
                .filter(attempt ->
                        versions.keySet().stream().noneMatch(other -> other.operation.beganAfter(attempt.operation)))
                .toList();
        if (candidates.size() == 1) {
            versions.keySet().stream()
                    .filter(other -> !candidates.contains(other))
                    .forEach(other -> candidates.getFirst().operation.addPredecessor(other.operation));
        }
        return !candidates.isEmpty();
    }

    void checkCommitOrder() {
        List<Operation> cycle = graph.findCycle();
        simulator.checkInvariant(
                cycle.isEmpty(), Invariant.ONE_COMMIT_ORDER, () -> "these operations form a cycle: " + cycle);
    }
}
