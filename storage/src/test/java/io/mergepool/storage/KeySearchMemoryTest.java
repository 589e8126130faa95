package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.scan.Scans;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes whose keys all fall into the only page of a base file. Each key is written twice, and every 100th is in the file. */
final class KeySearchMemoryTest {
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("k", ColumnType.VARCHAR, false)), List.of(0), OptionalInt.empty());
    private static final int FILE_KEY_STEP = 100;

    private final InMemoryFileCache cache = new InMemoryFileCache();

    private static RowBatch createKeys(int keyCount, int step, int keyLength) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (int key = 0; key < keyCount; key += step) {
            rows.appendUpsert((1_000_000 + key) + "x".repeat(keyLength - 7));
        }
        return rows.build();
    }

    private ShardTable openTable(int keyCount, int keyLength) {
        RowBatch fileRows = createKeys(keyCount, FILE_KEY_STEP, keyLength);
        FileMetadata file = cache.addFile(BaseFiles.write(
                "base",
                SCHEMA,
                fileRows,
                LongStream.rangeClosed(1, fileRows.rowCount()).toArray()));
        ShardTable table = ShardTable.open(SCHEMA, List.of(file), cache);
        RowBatch rows = createKeys(keyCount, 1, keyLength);
        table.publish(table.prepare(rows), fileRows.rowCount() + 1L);
        table.publish(table.prepare(rows), fileRows.rowCount() + 1L + keyCount);
        return table;
    }

    private static long countRows(ShardTable table) {
        long rowCount = 0;
        try (BatchIterator scan = Scans.scan(
                List.of(table.acquireSnapshot()),
                ScanRequest.newBuilder().addColumnIndexes(0).build())) {
            for (RowBatch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                rowCount += batch.rowCount();
            }
        }
        return rowCount;
    }

    @ParameterizedTest
    @CsvSource({"false, 200000, 16, 2", "false, 2000, 8000, 2", "true, 2000, 8000, 12"})
    void copiesFewKeysBeforeReadingIndex(boolean isIndexLocal, int keyCount, int keyLength, long maxMebibytes) {
        cache.setLocalIndexes(_ -> isIndexLocal);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (ShardTable table = openTable(keyCount, keyLength);
                ShardSnapshot snapshot = table.acquireSnapshot()) {
            if (!isIndexLocal) {
                snapshot.searchWrites();
            }
            AtomicLong firstReadBytes = new AtomicLong();
            cache.setReadListener(() -> firstReadBytes.compareAndSet(0, threads.getCurrentThreadAllocatedBytes()));
            long startBytes = threads.getCurrentThreadAllocatedBytes();

            assertThat(snapshot.getLiveRowCount()).isEqualTo(keyCount);

            assertThat(firstReadBytes.get() - startBytes).isBetween(0L, maxMebibytes << 20);
        }
    }

    @Test
    void resolvesPageInSeveralThreads() {
        cache.setLocalIndexes(_ -> false);
        try (ShardTable table = openTable(100_000, 16)) {
            List<CompletableFuture<Long>> counts = Stream.generate(
                            () -> CompletableFuture.supplyAsync(() -> countRows(table), Thread.ofPlatform()::start))
                    .limit(8)
                    .toList();

            assertThat(counts).extracting(CompletableFuture::join).containsOnly(100_000L);
        }
    }
}
