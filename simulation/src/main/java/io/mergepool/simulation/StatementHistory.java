package io.mergepool.simulation;

import com.google.common.base.Joiner;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.TestTable.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one tenant's statements are serializable. The committed slots give the serial order: a statement precedes all
 * records from its snapshot's position on, and every other record is at its own index. A model that applies the records in that
 * order must give each statement the rows that it has read. A query must equal the model of the records below its position.
 */
final class StatementHistory {
    /** The rows of some shards at one position. */
    record Snapshot(long position, Map<ShardId, Map<Long, Row>> rowsByShard) {}

    /**
     * @param acknowledgedCount the number of requests that were acknowledged before the query began
     * @param overlapSlot that of a bulk commit record which the rows include, although it is not below their position
     */
    private record Query(Snapshot snapshot, int acknowledgedCount, OptionalLong overlapSlot) {}

    /** The content of one commit record. Its outcome's {@code row_count} is its index in {@code operations}. */
    private static final class Operation {
        final String description;
        final long requestNumber;
        final Consumer<Model> change;
        /** The rows in the read set, and a test for its keys. Null unless the record is that of a statement with changes. */
        @Nullable
        Snapshot snapshot;

        BiPredicate<ShardId, Long> isRead = (_, _) -> false;
        long slot = Long.MAX_VALUE;

        Operation(String description, long requestNumber, Consumer<Model> change) {
            this.description = description;
            this.requestNumber = requestNumber;
            this.change = change;
        }

        long getSerialPosition() {
            return snapshot == null ? slot : snapshot.position();
        }

        @Override
        public String toString() {
            return "request %d (%s) in slot %d".formatted(requestNumber, description, slot)
                    + (snapshot == null ? "" : " with position " + snapshot.position());
        }
    }

    /** The latest change of each key. No tombstone expires. */
    private final class Model {
        final Map<ShardId, Map<Long, Change>> changesByShard = new HashMap<>();
        final Map<Long, Integer> retentionDaysByTableId = new HashMap<>();

        void dropPartitions(long tableId, OptionalLong day) {
            changesByShard.forEach((shard, changes) ->
                    changes.keySet().removeIf(id -> shard.getTableId() == tableId && TestTable.isInDay(id, day)));
        }

        void applyChange(ShardId shard, Change change) {
            changesByShard
                    .computeIfAbsent(shard, _ -> new HashMap<>())
                    .merge(change.id(), change, (stored, _) -> isLate(change, stored) ? stored : change);
        }

        Map<Long, Row> getRows(ShardId shard) {
            Map<Long, Row> rows = new TreeMap<>();
            changesByShard.getOrDefault(shard, Map.of()).values().stream()
                    .filter(change -> !change.isTombstone())
                    .forEach(change -> rows.put(change.id(), change.row()));
            return rows;
        }
    }

    /** @param row its value is the version, also of a tombstone */
    record Change(long id, Row row, boolean isTombstone) {}

    private static final Comparator<Change> VERSION_ORDER =
            Comparator.<Change>comparingLong(change -> change.row().value()).thenComparing(Change::isTombstone);

    private final Simulator simulator;
    private final boolean hasVersionColumn;
    private final List<Operation> operations = new ArrayList<>();
    private final List<Operation> acknowledgedOperations = new ArrayList<>();
    /** In log order. */
    private final Map<Long, Operation> loggedOperationsByRequest = new LinkedHashMap<>();

    private final List<Query> queries = new ArrayList<>();

    StatementHistory(Simulator simulator, boolean hasVersionColumn) {
        this.simulator = simulator;
        this.hasVersionColumn = hasVersionColumn;
    }

    private boolean isLate(Change change, Change stored) {
        return hasVersionColumn && VERSION_ORDER.compare(change, stored) < 0;
    }

    private CommitOutcome addOperation(Operation operation) {
        operations.add(operation);
        // The records that create tables have row_count=0.
        return CommitOutcome.newBuilder().setRowCount(operations.size()).build();
    }

    private Operation getOperation(CommitOutcome outcome) {
        return operations.get((int) outcome.getRowCount() - 1);
    }

    /** Returns the outcome that identifies the record, like the other methods that add one. */
    CommitOutcome addWrite(long requestNumber, Map<ShardId, List<Change>> changesByShard) {
        return addOperation(new Operation(
                changesByShard.values().toString(),
                requestNumber,
                model -> changesByShard.forEach(
                        (shard, changes) -> changes.forEach(change -> model.applyChange(shard, change)))));
    }

    /** Adds one evaluation. One without changes takes effect like a query. */
    CommitOutcome addStatement(
            long requestNumber,
            Snapshot snapshot,
            BiPredicate<ShardId, Long> isRead,
            Map<ShardId, List<Change>> changesByShard) {
        CommitOutcome outcome = addWrite(requestNumber, changesByShard);
        if (!changesByShard.isEmpty()) {
            getOperation(outcome).snapshot = snapshot;
            getOperation(outcome).isRead = isRead;
        }
        return outcome;
    }

    CommitOutcome addPartitionDrop(long requestNumber, long tableId, OptionalLong day) {
        return addOperation(new Operation(
                "drop of day %s in table %d".formatted(day, tableId),
                requestNumber,
                model -> model.dropPartitions(tableId, day)));
    }

    /** @param retentionDays unique to this request */
    CommitOutcome addRetentionChange(long requestNumber, long tableId, int retentionDays) {
        return addOperation(new Operation(
                "retention_days=%d in table %d".formatted(retentionDays, tableId),
                requestNumber,
                model -> model.retentionDaysByTableId.put(tableId, retentionDays)));
    }

    /** Adds a drop that takes effect only if its table still has the setting {@code retentionDays}. */
    CommitOutcome addRetentionDrop(long requestNumber, long tableId, int retentionDays, long day) {
        return addOperation(new Operation(
                "drop of day %d in table %d for retention_days=%d".formatted(day, tableId, retentionDays),
                requestNumber,
                model -> {
                    if (model.retentionDaysByTableId.getOrDefault(tableId, 0) == retentionDays) {
                        model.dropPartitions(tableId, OptionalLong.of(day));
                    }
                }));
    }

    /** Adds the rows of a manifest, which are checked like those of a query that requires no write. */
    void addStoredRows(Manifest manifest, Map<Long, Row> rows) {
        queries.add(new Query(
                new Snapshot(manifest.getLog().getNextSlot(), Map.of(manifest.getShard(), rows)),
                0,
                manifest.hasBulkOverlap()
                        ? OptionalLong.of(manifest.getBulkOverlap().getCommitSlot())
                        : OptionalLong.empty()));
    }

    /** Returns the handler of the rows of a query that begins now. */
    Consumer<Snapshot> beginQuery() {
        int acknowledgedCount = acknowledgedOperations.size();
        return snapshot -> queries.add(new Query(snapshot, acknowledgedCount, OptionalLong.empty()));
    }

    void confirmOutcome(long requestNumber, CommitOutcome outcome) {
        Operation operation = getOperation(outcome);
        simulator.checkInvariant(
                operation.requestNumber == requestNumber,
                Invariant.EXACTLY_ONCE,
                () -> "request %d received the outcome of %s".formatted(requestNumber, operation));
        acknowledgedOperations.add(operation);
    }

    /** Call it for each committed slot, in order. */
    void handleCommittedSlot(LogSlot content, long slot) {
        for (CommitRecord record : content.getRecordsList()) {
            if (record.getOutcome().getRowCount() > 0) {
                Operation operation = getOperation(record.getOutcome());
                Operation previous = loggedOperationsByRequest.put(operation.requestNumber, operation);
                simulator.checkInvariant(
                        previous == null, Invariant.EXACTLY_ONCE, () -> "slot " + slot + " repeats " + previous);
                operation.slot = slot;
            }
        }
    }

    boolean areAcknowledgedRecordsLogged() {
        return acknowledgedOperations.stream().allMatch(operation -> operation.slot != Long.MAX_VALUE);
    }

    /** The slots up to the position of each query must have been passed to {@link #handleCommittedSlot}. */
    void checkHistory() {
        List<Operation> serialOrder = loggedOperationsByRequest.values().stream()
                .sorted(Comparator.comparingLong(Operation::getSerialPosition)
                        .thenComparing(operation -> operation.snapshot == null))
                .toList();
        Model model = new Model();
        for (Operation operation : serialOrder) {
            if (operation.snapshot != null) {
                checkRows(operation.toString(), operation.snapshot, operation.isRead, model, serialOrder);
            }
            operation.change.accept(model);
        }
        queries.forEach(query -> checkQuery(query, serialOrder));
    }

    private void checkQuery(Query query, List<Operation> serialOrder) {
        long position = query.snapshot().position();
        for (Operation operation : acknowledgedOperations.subList(0, query.acknowledgedCount())) {
            simulator.checkInvariant(
                    operation.slot < position,
                    Invariant.FRESH_QUERIES,
                    () -> "a query at position %d lacks %s".formatted(position, operation));
        }
        Model model = new Model();
        serialOrder.stream()
                .filter(operation ->
                        operation.slot < position || query.overlapSlot().equals(OptionalLong.of(operation.slot)))
                .forEach(operation -> operation.change.accept(model));
        checkRows("a query at position " + position, query.snapshot(), (_, _) -> true, model, serialOrder);
    }

    private void checkRows(
            String reader,
            Snapshot snapshot,
            BiPredicate<ShardId, Long> isRead,
            Model model,
            List<Operation> serialOrder) {
        snapshot.rowsByShard().forEach((shard, rows) -> {
            MapDifference<Long, Row> difference = Maps.difference(
                    Maps.filterKeys(model.getRows(shard), id -> isRead.test(shard, id)),
                    Maps.filterKeys(rows, id -> isRead.test(shard, id)));
            simulator.checkInvariant(
                    difference.areEqual(),
                    Invariant.SERIALIZABLE_STATEMENTS,
                    () -> "the model of shard %s and the rows of %s are %s; the nearest records are%n%s"
                            .formatted(
                                    BucketLayout.formatShard(shard),
                                    reader,
                                    difference,
                                    describeRecordsNear(snapshot.position(), serialOrder)));
        });
    }

    private static String describeRecordsNear(long position, List<Operation> serialOrder) {
        int endIndex = (int) serialOrder.stream()
                .filter(operation -> operation.getSerialPosition() <= position)
                .count();
        return Joiner.on('\n').join(serialOrder.subList(Math.max(0, endIndex - 12), endIndex));
    }
}
