package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.scan.PageFilter;
import io.mergepool.storage.scan.ScanContext;
import io.mergepool.storage.scan.Scans;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory that a table and its snapshots hold for extreme rows. */
class TableMemoryTest {
    private static final int MIB = 1 << 20;

    private final InMemoryFileCache cache = new InMemoryFileCache();

    private static TableSchema createSchema(int textColumnCount) {
        List<Column> columns = new ArrayList<>(List.of(new Column("k", ColumnType.BIGINT, false)));
        IntStream.range(0, textColumnCount)
                .forEach(index -> columns.add(new Column("c" + index, ColumnType.VARCHAR, true)));
        return new TableSchema(columns, List.of(0), OptionalInt.empty());
    }

    private static RowBatch createRows(
            TableSchema schema, long firstKey, int rowCount, LongFunction<String> createText) {
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        for (long key = firstKey; key < firstKey + rowCount; key++) {
            List<Object> row =
                    new ArrayList<>(Collections.nCopies(schema.columns().size(), createText.apply(key)));
            row.set(0, key);
            rows.appendValues(row, false);
        }
        return rows.build();
    }

    private static long measureAllocatedBytes(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    /** Replaces {@code rows}, whose keys equal their sequences, with a base file. */
    private void mergeRows(ShardTable table, TableSchema schema, RowBatch rows, long firstSequence) {
        FileMetadata input = DeltaFile.write("delta-" + firstSequence, schema, List.of(rows), firstSequence)
                .metadata();
        FileMetadata output = cache.addFile(BaseFiles.write(
                "base-" + firstSequence,
                schema,
                rows,
                LongStream.range(firstSequence, firstSequence + rows.rowCount()).toArray()));
        table.commitInstall(table.prepareInstall(List.of(input), List.of(output)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2040, 2046})
    void allocatesLittleForFewRowsOfWideTable(long firstSequence) {
        TableSchema schema = createSchema(1000);
        RowBatch rows = createRows(schema, 1, 5, key -> "value" + key);
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            PreparedBatch batch = table.prepare(rows);
            assertThat(measureAllocatedBytes(() -> table.publish(batch, firstSequence)))
                    .isLessThan(3 * MIB);
            assertThat(table.getMemtable().measureSize().usedBytes()).isBetween(200_000L, 700_000L);
        }
    }

    @Test
    void replaysRepeatedStringsWithoutExpandingThemAndStatesTheirExpandedSize() {
        TableSchema schema = createSchema(1);
        String text = "x".repeat(100_000);
        byte[] block = BatchCodec.encode(createRows(schema, 1, 100, _ -> text));
        FileMetadata delta = cache.addFile(DeltaFile.writeEncoded("delta", Collections.nCopies(32, block), 1));
        assertThat(delta.getExpandedBytes()).isBetween(320_000_000L, 321_000_000L);

        assertThat(measureAllocatedBytes(() -> {
                    try (ShardTable table = ShardTable.open(schema, List.of(delta), cache);
                            ShardSnapshot snapshot = table.acquireSnapshot()) {
                        assertThat(snapshot.getLiveRowCount()).isEqualTo(100);
                    }
                }))
                .isLessThan(32 * MIB);
    }

    @Test
    void releasesMergedRowsOfChunkThatKeepsOthers() {
        TableSchema schema = createSchema(1);
        LongFunction<String> createText = key -> key + "x".repeat(64 << 10);
        RowBatch mergedRows = createRows(schema, 1, 200, createText);
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(mergedRows), 1);
            table.publish(table.prepare(createRows(schema, 201, 2, createText)), 201);
            assertThat(table.getMemtable().measureSize().usedBytes()).isGreaterThan(12 * MIB);
            mergeRows(table, schema, mergedRows, 1);
            assertThat(table.getMemtable().measureSize().usedBytes()).isBetween(128_000L, 256_000L);
        }
    }

    @Test
    void releasesChangeLogBehindUnreadSnapshotAndKeepsItsRows() {
        TableSchema schema = createSchema(0);
        RowBatch rows = createRows(schema, 1, 1000, _ -> "");
        SnapshotTracker tracker = new SnapshotTracker(MemoryManager.createUnlimited());
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(rows), 1);
            try (ShardSnapshot snapshot = table.acquireSnapshot()) {
                tracker.trackSnapshot("tenant", table, snapshot);
                table.publish(table.prepare(rows), 1001);
                table.publish(table.prepare(rows), 2001);
                WeakReference<Object> change = new WeakReference<>(snapshot.getChangeLogPosition().next);
                System.gc();
                assertThat(change.refersTo(null)).isFalse();

                tracker.updateSnapshots();
                System.gc();
                assertThat(change.refersTo(null)).isTrue();
                assertThat(LongStream.rangeClosed(1, 1000)).allMatch(snapshot::isMemoryRowVisible);
            }
        }
    }

    @Test
    void releasesKeysOfLastBatchWithoutFurtherWrites() {
        TableSchema schema = createSchema(0);
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            PreparedBatch batch = table.prepare(createRows(schema, 1, 1000, _ -> ""));
            WeakReference<Object> keys = new WeakReference<>(batch.keys);
            table.publish(batch, 1);
            batch = null;

            try (ShardSnapshot snapshot = table.acquireSnapshot()) {
                System.gc();
                assertThat(keys.refersTo(null)).isTrue();
                assertThat(snapshot.getLiveRowCount()).isEqualTo(1000);
            }
        }
    }

    @Test
    void releasesKeysOfSearchedWritesWithoutFurtherWrites() {
        TableSchema schema = createSchema(0);
        RowBatch rows = createRows(schema, 1, 1000, _ -> "");
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(rows), 1);
            mergeRows(table, schema, rows, 1);
            table.publish(table.prepare(rows), 1001);
            ShardSnapshot snapshot = table.acquireSnapshot();
            snapshot.searchWrites();
            WeakReference<Object> change =
                    new WeakReference<>(Objects.requireNonNull(snapshot.getChangeLogPosition().next));
            snapshot.close();
            snapshot = null;

            System.gc();
            assertThat(change.refersTo(null)).isTrue();
            assertThat(table.getLiveRowCount()).isEqualTo(1000);
        }
    }

    @Test
    void searchesKeysOfLargeBatchWithLinearAllocation() {
        TableSchema schema = createSchema(0);
        RowBatch fileRows = createRows(schema, 1, 10, _ -> "");
        int rowCount = 3 << 20;
        RowBatch rows = new RowBatch(
                rowCount, List.of(new LongVector(LongStream.range(0, rowCount).toArray(), null)), null);
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(fileRows), 1);
            mergeRows(table, schema, fileRows, 1);
            table.publish(table.prepare(rows), 11);

            try (ShardSnapshot snapshot = table.acquireSnapshot()) {
                assertThat(measureAllocatedBytes(snapshot::searchWrites)).isLessThan(250L * rowCount);
                assertThat(snapshot.getLiveRowCount()).isEqualTo(rowCount);
            }
        }
    }

    @Test
    void revokesTheNewestSnapshotsWhenTheirOverlaysExceedTheirLimit() {
        TableSchema schema = createSchema(0);
        // An overlay of 80 KiB, at one bit for each row.
        int rowCount = 5 << 17;
        RowBatch rows = createRows(schema, 1, rowCount, _ -> "");
        SnapshotTracker tracker = new SnapshotTracker(new MemoryManager(2 * MIB, MIB, _ -> {}));
        List<ShardSnapshot> snapshots = new ArrayList<>();
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(rows), 1);
            for (int index = 0; index < 11; index++) {
                if (index == 10) {
                    table.publish(table.prepare(rows), rowCount + 1);
                }
                ShardSnapshot snapshot = table.acquireSnapshot();
                snapshot.setRevocationHandler(_ -> snapshot.close());
                tracker.trackSnapshot("tenant", table, snapshot);
                snapshots.add(snapshot);
            }

            tracker.updateSnapshots();

            assertThat(snapshots.subList(0, 2)).noneMatch(ShardSnapshot::isClosed);
            assertThat(snapshots.subList(6, 10)).allMatch(ShardSnapshot::isClosed);
            assertThat(snapshots.getLast().isClosed())
                    .as("the snapshot without an overlay")
                    .isFalse();
            assertThat(LongStream.rangeClosed(1, rowCount)).allMatch(snapshots.getFirst()::isMemoryRowVisible);
            snapshots.forEach(ShardSnapshot::close);
        }
    }

    @Test
    void scansChunkOfLargeValuesInSmallBatches() {
        TableSchema schema = createSchema(2);
        RowBatch rows = createRows(schema, 1, 100, key -> key + "x".repeat(256 << 10));
        ScanRequest request =
                ScanRequest.newBuilder().addAllColumnIndexes(List.of(0, 1, 2)).build();
        List<RowBatch> batches = new ArrayList<>();
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(rows), 1);

            try (BatchIterator scan = Scans.scan(List.of(table.acquireSnapshot()), request)) {
                Stream.generate(scan::readBatch).takeWhile(Objects::nonNull).forEach(batches::add);
            }
        }

        assertThat(batches).allMatch(batch -> RowBatches.estimateSizeBytes(batch) < 9 * MIB);
        assertThat(summarizeRows(RowBatches.concatenate(batches), schema))
                .containsExactlyInAnyOrderElementsOf(summarizeRows(rows, schema));
    }

    private static List<String> summarizeRows(RowBatch rows, TableSchema schema) {
        return RowBatches.toObjects(rows, schema.getColumnTypes()).stream()
                .map(row -> row.getFirst() + ":" + row.hashCode())
                .toList();
    }

    @Test
    void chargesSnapshotsOnceForMergedRowsAndRevokesThemWhenMemoryIsFull() {
        TableSchema schema = createSchema(1);
        RowBatch rows = createRows(schema, 1, 4096, key -> key + "x".repeat(1000));
        MemoryManager memory = new MemoryManager(64 * MIB, MIB, Runnable::run);
        SnapshotTracker tracker = new SnapshotTracker(memory);
        try (ShardTable table = ShardTable.open(schema, List.of(), cache)) {
            table.publish(table.prepare(rows), 1);
            for (int index = 0; index < 10; index++) {
                ShardSnapshot snapshot = table.acquireSnapshot();
                snapshot.setRevocationHandler(_ -> snapshot.close());
                tracker.trackSnapshot("tenant", table, snapshot);
            }
            tracker.updateSnapshots();
            assertThat(memory.getReservedBytes(MemoryUse.SNAPSHOT)).isLessThan(MIB / 16);

            mergeRows(table, schema, rows, 1);
            tracker.updateSnapshots();
            assertThat(memory.getReservedBytes(MemoryUse.SNAPSHOT)).isBetween(4L * MIB, 7L * MIB);

            memory.createReservation("other", MemoryUse.MEMTABLE).setBytes(58 * MIB);
            tracker.updateSnapshots();
            assertThat(tracker.hasSnapshots()).isFalse();
            assertThat(memory.getReservedBytes(MemoryUse.SNAPSHOT)).isZero();
        }
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @ParameterizedTest
    @CsvSource({"10, false", "500, false", "2000, false", "500, true"})
    void reservesCursorsOfOrderedScan(int rowCount, boolean isMerged) {
        TableSchema schema = createSchema(1);
        List<ShardTable> tables = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < 512; shardIndex++) {
            RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes());
            for (long index = 0; index < rowCount; index++) {
                builder.appendUpsert(512 * index + shardIndex, "");
            }
            RowBatch rows = builder.build();
            ShardTable table = ShardTable.open(schema, List.of(), cache);
            tables.add(table);
            long firstSequence = 1 + (long) shardIndex * rowCount;
            table.publish(table.prepare(rows), firstSequence);
            if (isMerged) {
                mergeRows(table, schema, rows, firstSequence);
            }
        }
        List<ShardSnapshot> snapshots =
                tables.stream().map(ShardTable::acquireSnapshot).toList();
        ScanRequest request = ScanRequest.newBuilder()
                .addAllColumnIndexes(List.of(0, 1))
                .setIsOrdered(true)
                .build();
        AtomicLong reservedBytes = new AtomicLong();
        Supplier<BatchIterator> startScan = () -> {
            BatchIterator scan = Scans.scanInKeyOrder(
                    snapshots, new ScanContext(request, PageFilter.NONE, null, false, reservedBytes::addAndGet));
            assertThat(scan.readBatch()).isNotNull();
            return scan;
        };
        // The first scan loads classes and the state that all scans share.
        startScan.get().close();
        reservedBytes.set(0);
        long startBytes = measureLiveHeapBytes();

        List<BatchIterator> scans = Stream.generate(startScan).limit(16).toList();

        long heldBytes = measureLiveHeapBytes() - startBytes;
        scans.forEach(BatchIterator::close);
        snapshots.forEach(ShardSnapshot::close);
        tables.forEach(ShardTable::close);
        assertThat(heldBytes).isLessThan(reservedBytes.get() * 5 / 4);
    }
}
