package io.mergepool.simulation;

import io.mergepool.format.batch.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Draws the versions of one writer's changes to a table with a version column, many of them late, and tells the reference. */
final class VersionedFeed {
    record Change(long id, long version, boolean isTombstone) {
        Map.Entry<Long, Optional<TestTable.Row>> toEntry() {
            return Map.entry(id, isTombstone ? Optional.empty() : Optional.of(new TestTable.Row(version, 0)));
        }
    }

    static final Comparator<Change> VERSION_ORDER =
            Comparator.comparingLong(Change::version).thenComparing(Change::isTombstone);

    private static final int MAX_VERSION_LAG = 30;

    private final Simulator simulator;
    private final ReferenceShard reference;
    private final int writerIndex;
    private final boolean checksExpiry;
    /** The ids that have a row or may have a tombstone. */
    private final Set<Long> writtenIds = new HashSet<>();

    private long batchCount;

    /** @param checksExpiry false if a write may be applied twice, because its rows would then meet two states of a tombstone */
    VersionedFeed(Simulator simulator, ReferenceShard reference, int writerIndex, boolean checksExpiry) {
        this.checksExpiry = checksExpiry;
        this.simulator = simulator;
        this.reference = reference;
        this.writerIndex = writerIndex;
    }

    /**
     * Returns the batch of {@code changes} with new versions. None is below a stored tombstone, which may have expired: only the
     * rows of the {@link ExpiryChecker} are.
     */
    RowBatch beginWrite(TestTable table, List<Map.Entry<Long, Optional<TestTable.Row>>> changes) {
        long maxVersion =
                (long) table.countAddedColumns() * TestTable.VALUES_PER_WIDTH + MAX_VERSION_LAG + ++batchCount;
        Map<Long, Change> latestChanges = new HashMap<>();
        reference.getValues(writerIndex).forEach((id, value) -> latestChanges.put(id, new Change(id, value, false)));
        List<Change> sentChanges =
                new ArrayList<>(checksExpiry ? reference.expiryChecker.drawChanges(table, writerIndex) : List.of());
        List<Change> acceptedChanges = new ArrayList<>();
        for (Map.Entry<Long, Optional<TestTable.Row>> entry : changes) {
            Change latest = latestChanges.get(entry.getKey());
            boolean mayHaveTombstone = !writtenIds.add(entry.getKey()) && latest == null;
            long version = mayHaveTombstone ? maxVersion : maxVersion - simulator.random.nextInt(MAX_VERSION_LAG);
            Change change = new Change(
                    entry.getKey(),
                    latest != null && simulator.drawBoolean(0.2) ? latest.version : version,
                    entry.getValue().isEmpty());
            sentChanges.add(change);
            if (latest == null || VERSION_ORDER.compare(change, latest) >= 0) {
                latestChanges.put(change.id, change);
                acceptedChanges.add(change);
            } else {
                simulator.recordEvent("late row sent", "");
            }
        }
        reference.beginWrite(
                writerIndex, acceptedChanges.stream().map(Change::toEntry).toList());
        return table.createBatch(
                sentChanges.stream().map(Change::toEntry).toList(), index -> sentChanges.get(index).version);
    }

    /** A partition drop removes the tombstones too. */
    void forgetIds(List<Long> ids) {
        ids.forEach(writtenIds::remove);
    }
}
