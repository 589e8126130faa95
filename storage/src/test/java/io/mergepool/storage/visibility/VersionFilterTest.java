package io.mergepool.storage.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Versioning;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.scan.ColumnPageCache;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

final class VersionFilterTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("lsn", ColumnType.BIGINT, false)),
            List.of(0),
            OptionalInt.empty(),
            Versioning.newBuilder()
                    .setColumnIndex(1)
                    .setTombstoneRetentionSeconds(60)
                    .build(),
            1);

    private static RowBatch createRows(long firstVersion, long secondVersion) {
        return new RowBatch(
                2,
                List.of(
                        new LongVector(new long[] {1, 2}, null),
                        new LongVector(new long[] {firstVersion, secondVersion}, null)),
                null);
    }

    @Test
    void comparesWithBaseFileThatIsNotCached() {
        InMemoryFileCache cache = new InMemoryFileCache();
        cache.setLocalFiles(_ -> false);
        FileMetadata file = cache.addFile(BaseFiles.write("base", SCHEMA, createRows(5, 9), new long[] {1, 2}));
        try (ShardTable table = ShardTable.open(SCHEMA, List.of(file), cache)) {
            assertThat(selectAcceptedRows(table, createRows(6, 8))).containsExactly(0);
        }
    }

    /** A version falls if a tombstone expires in between. The sequences of the two files overlap. */
    @Test
    void comparesOnlyWithTheLatestRowOfEachKey() {
        InMemoryFileCache cache = new InMemoryFileCache();
        List<FileMetadata> files = List.of(
                cache.addFile(BaseFiles.write("first", SCHEMA, createRows(9, 2), new long[] {1, 6})),
                cache.addFile(BaseFiles.write("second", SCHEMA, createRows(2, 9), new long[] {5, 2})));
        try (ShardTable table = ShardTable.open(SCHEMA, files, cache)) {
            assertThat(selectAcceptedRows(table, createRows(3, 3))).containsExactly(0, 1);
            assertThat(selectAcceptedRows(table, createRows(1, 2))).containsExactly(1);
        }
    }

    /** Checks that a search of the single files gives the same result. */
    private static int[] selectAcceptedRows(ShardTable table, RowBatch rows) {
        ColumnPageCache pageCache = new ColumnPageCache(MemoryManager.createUnlimited());
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            VersionFilter snapshotFilter = new VersionFilter(SCHEMA, rows, 4, null, pageCache);
            snapshotFilter.searchSnapshot(snapshot);
            VersionFilter fileFilter = new VersionFilter(SCHEMA, rows, 4, null, pageCache);
            snapshot.fileSet.files.forEach(fileFilter::searchFile);
            int[] selection = snapshotFilter.selectAcceptedRows();
            assertThat(fileFilter.selectAcceptedRows()).isEqualTo(selection);
            return selection;
        }
    }
}
