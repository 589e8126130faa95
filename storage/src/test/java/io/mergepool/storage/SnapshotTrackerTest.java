package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.testsupport.ExpectedFailure;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which queries lose their snapshots when memory is short. */
class SnapshotTrackerTest {
    private static final int CAPACITY_BYTES = 2 << 20;
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    private final MemoryManager memory = new MemoryManager(CAPACITY_BYTES, CAPACITY_BYTES, Runnable::run);
    private final SnapshotTracker tracker = new SnapshotTracker(memory);

    @AutoClose
    private final ShardTable table = ShardTable.open(SCHEMA, List.of(), new InMemoryFileCache());

    /** The overlay of a snapshot takes a bit for each row. */
    private int rowCount = 1 << 20;

    private void replaceRows(long firstSequence) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        LongStream.range(0, rowCount).forEach(rows::appendUpsert);
        table.publish(table.prepare(rows.build()), firstSequence);
    }

    private ShardSnapshot startQuery() {
        ShardSnapshot snapshot = table.acquireSnapshot();
        snapshot.setRevocationHandler(_ -> snapshot.close());
        tracker.trackSnapshot("reader", table, snapshot);
        return snapshot;
    }

    @Test
    void keepsSnapshotThatIsTakenAfterCancellation() {
        replaceRows(1);
        ShardSnapshot cancelledSnapshot = startQuery();
        replaceRows(rowCount + 1L);
        tracker.updateSnapshots();
        try (MemoryReservation memtable = memory.createReservation("writer", MemoryUse.MEMTABLE)) {
            memtable.setBytes(CAPACITY_BYTES);
        }
        assertThat(cancelledSnapshot.isClosed()).isTrue();

        try (ShardSnapshot snapshot = startQuery()) {
            tracker.updateSnapshots();

            assertThat(snapshot.isClosed()).isFalse();
        }
    }

    @Test
    void keepsAllSnapshotsWhileEveryRowIsReplaced() {
        rowCount = 1 << 17;
        checkSnapshotsStayOpen();
    }

    @Test
    @ExpectedFailure("A tenant's newest snapshots are revoked when their overlays exceed a fifth of the capacity")
    void keepsAllSnapshotsOfLargeTable() {
        checkSnapshotsStayOpen();
    }

    private void checkSnapshotsStayOpen() {
        replaceRows(1);
        List<ShardSnapshot> snapshots =
                Stream.generate(this::startQuery).limit(10).toList();
        replaceRows(rowCount + 1L);

        tracker.updateSnapshots();

        List<Boolean> areClosed =
                snapshots.stream().map(ShardSnapshot::isClosed).toList();
        snapshots.forEach(ShardSnapshot::close);
        assertThat(areClosed).containsOnly(false);
    }
}
