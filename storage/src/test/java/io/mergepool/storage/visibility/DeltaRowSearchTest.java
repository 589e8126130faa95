package io.mergepool.storage.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.cache.InMemoryFileCache;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DeltaRowSearchTest {
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    /** Has no key index on its disk, and records the offsets of the index pages that are requested. */
    private static final class RemoteCache implements FileCache {
        final InMemoryFileCache files = new InMemoryFileCache();
        final List<Long> requestedOffsets = new ArrayList<>();

        RemoteCache() {
            files.setLocalIndexes(_ -> false);
        }

        @Override
        public byte[] readFile(FileMetadata file) {
            return files.readFile(file);
        }

        @Override
        public CachedFile openFile(FileMetadata file) {
            return files.openFile(file);
        }

        @Override
        public void prefetchRange(FileMetadata file, long offset, int length) {
            if (offset + length < file.getSizeBytes()) {
                requestedOffsets.add(offset);
            }
        }
    }

    private final RemoteCache cache = new RemoteCache();

    private static RowBatch createRows(LongStream ids) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        ids.forEach(rows::appendUpsert);
        return rows.build();
    }

    private FileMetadata addDeltaFile(long firstSequence, LongStream ids) {
        return cache.files.addFile(DeltaFile.writeEncoded(
                "delta-" + firstSequence, List.of(BatchCodec.encode(createRows(ids))), firstSequence));
    }

    private FileMetadata addBaseFile(long firstSequence, LongStream ids) {
        RowBatch rows = createRows(ids);
        return cache.files.addFile(BaseFiles.write(
                "base-" + firstSequence,
                SCHEMA,
                rows,
                LongStream.range(firstSequence, firstSequence + rows.rowCount()).toArray()));
    }

    @Test
    void readsEachIndexPageOnceForAllOlderDeltaFiles() {
        List<FileMetadata> files = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            files.add(addDeltaFile(
                    1 + 100 * index, LongStream.iterate(index, id -> id + 500).limit(100)));
        }
        FileMetadata baseFile = addBaseFile(1001, LongStream.range(0, 40_000));
        files.add(baseFile);

        try (ShardTable table = ShardTable.open(SCHEMA, files, cache)) {
            assertThat(cache.requestedOffsets).hasSize(baseFile.getPageCount()).isSorted();
            assertThat(cache.files.getReadColumnBytes()).isZero();
            assertThat(table.verifyVisibility()).isEqualTo(40_000 + 10 * 20);
        }
    }

    @Test
    void hidesFileRowBetweenTwoDeltaRowsOfItsKey() {
        List<FileMetadata> files = List.of(
                addBaseFile(1, LongStream.of(1, 2)),
                addDeltaFile(3, LongStream.of(1, 2)),
                addBaseFile(5, LongStream.of(1, 2)),
                addDeltaFile(7, LongStream.of(1, 3)),
                addBaseFile(9, LongStream.of(3, 4)),
                addDeltaFile(11, LongStream.of(2, 4)));

        try (ShardTable table = ShardTable.open(SCHEMA, files, cache)) {
            assertThat(table.verifyVisibility()).isEqualTo(4);
        }
    }
}
