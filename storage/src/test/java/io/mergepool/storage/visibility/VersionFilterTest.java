package io.mergepool.storage.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Versioning;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.InMemoryFileCache;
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
            RowBatch accepted = new VersionFilter(SCHEMA, table::acquireSnapshot).removeLateRows(createRows(6, 8));

            assertThat(RowBatches.toObjects(accepted, SCHEMA.getColumnTypes())).containsExactly(List.of(1L, 6L));
        }
    }
}
