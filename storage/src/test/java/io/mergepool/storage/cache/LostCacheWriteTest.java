package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.BlockFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.store.InMemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cache's slots, as after a failed writeback, or the stored object hold another file of the same layout. */
final class LostCacheWriteTest {
    private static final int ROW_COUNT = 100_000;
    private static final long FIRST_KEY = 1L << 44;
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    private final InMemoryObjectStore bucket = new InMemoryObjectStore();

    /** Empty for files of format version 3, which only the cache's mask tells apart. */
    private OptionalInt saltSeed = OptionalInt.empty();

    @TempDir
    Path directory;

    private static RowBatch createRows(long firstKey, IntStream ids) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        ids.forEach(id -> rows.appendValues(List.of(firstKey + (long) id * id), false));
        return rows.build();
    }

    private FileMetadata storeFile(String name, long firstKey, boolean hasIndexOffset) {
        EncodedFile file = BaseFiles.write(
                name,
                SCHEMA,
                createRows(firstKey, IntStream.range(0, ROW_COUNT)),
                LongStream.rangeClosed(1, ROW_COUNT).toArray(),
                /* isTemporary= */ false,
                saltSeed);
        bucket.put(name, ByteBuffer.wrap(file.data())).join();
        FileMetadata.Builder metadata = file.metadata().toBuilder();
        return (hasIndexOffset ? metadata : metadata.clearKeyIndexOffset().clearMetadataChecksum()).build();
    }

    /** Fills the slots in the order of the blocks. */
    private BlockCache createCache(FileMetadata file) {
        BlockWriter writer = BlockCache.createWriter(directory.resolve(file.getName()), 1L << 30);
        BlockCache cache = new BlockCache(bucket, writer, Long.MAX_VALUE, /* pageCacheBytes= */ () -> 1L << 30);
        fillSlots(writer, file, cache.openFile(file));
        return cache;
    }

    private static void fillSlots(BlockWriter writer, FileMetadata file, CachedFile source) {
        for (long position = 0; position < file.getSizeBytes(); position += BLOCK_BYTES) {
            source.read(position, new byte[1], 0, 1);
            while (((BlockCacheFile) source).table.getEntry((int) (position / BLOCK_BYTES)) == 0) {
                writer.submitTask(() -> {}).join();
            }
        }
    }

    private static void overwriteSlots(Path blocks, byte[] content) throws IOException {
        try (FileChannel channel = FileChannel.open(blocks, StandardOpenOption.WRITE)) {
            BlockFile.writeFully(channel, ByteBuffer.wrap(content), 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesStoredObjectOfAnotherFile(boolean hasMetadataChecksum) {
        saltSeed = hasMetadataChecksum ? OptionalInt.of(1) : OptionalInt.empty();
        FileMetadata otherFile = storeFile("other", FIRST_KEY + (1L << 40), true);
        FileMetadata.Builder file = storeFile("own", FIRST_KEY, true).toBuilder();
        bucket.put(
                        "own",
                        ByteBuffer.wrap(bucket.get("other").join().orElseThrow().body()))
                .join();
        assertThat(file.getSizeBytes()).isEqualTo(otherFile.getSizeBytes());
        List<FileMetadata> files = List.of((hasMetadataChecksum ? file : file.clearMetadataChecksum()).build());

        try (BlockCache cache = new BlockCache(bucket, directory, 1L << 30, Long.MAX_VALUE)) {
            assertThatThrownBy(() -> ShardTable.open(SCHEMA, files, cache))
                    .hasMessageContainingAll("File own", "checksum")
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        }
    }

    /** The object is replaced after its metadata was read, and before its key index is. */
    @Test
    void readsNoKeyIndexOfAnotherStoredFile() {
        saltSeed = OptionalInt.of(1);
        assertReplacedObjectFails();
    }

    @Test
    void readsNoKeyIndexOfAnotherStoredFileOfFormatVersion3() {
        assertReplacedObjectFails();
    }

    @Test
    void readsFileOfFormatVersion3ThatIsStoredAgain() {
        FileMetadata file = storeFile("own", FIRST_KEY, true);
        try (BlockCache cache = new BlockCache(bucket, directory, 1L << 30, Long.MAX_VALUE);
                ShardTable table = ShardTable.open(SCHEMA, List.of(file), cache)) {
            String firstEtag = bucket.getAttributes("own").join().orElseThrow().etag();
            storeFile("own", FIRST_KEY, true);
            assertThat(bucket.getAttributes("own").join().orElseThrow().etag()).isNotEqualTo(firstEtag);
            cache.invalidateFile(file);
            table.publish(table.prepare(createRows(FIRST_KEY, IntStream.range(0, 3))), ROW_COUNT + 1);

            assertThat(table.getLiveRowCount()).isEqualTo(ROW_COUNT);
        }
    }

    private void assertReplacedObjectFails() {
        storeFile("other", FIRST_KEY + (1L << 40), true);
        FileMetadata file = storeFile("own", FIRST_KEY, true);
        try (BlockCache cache = new BlockCache(bucket, directory, 1L << 30, Long.MAX_VALUE);
                ShardTable table = ShardTable.open(SCHEMA, List.of(file), cache)) {
            bucket.put(
                            "own",
                            ByteBuffer.wrap(
                                    bucket.get("other").join().orElseThrow().body()))
                    .join();
            cache.invalidateFile(file);
            table.publish(table.prepare(createRows(FIRST_KEY, IntStream.range(0, 3))), ROW_COUNT + 1);

            assertThatThrownBy(table::getLiveRowCount)
                    .hasMessageContaining("File own")
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        }
    }

    /** Before the open, the metadata is read from the other file too. Few writes read single filter blocks, and many whole filters. */
    @ParameterizedTest
    @CsvSource({"true, true, 3", "true, false, 3", "true, false, 20000", "false, true, 3"})
    void supersedesStoredRows(boolean hasIndexOffset, boolean isLostBeforeOpen, int writeCount) throws IOException {
        FileMetadata otherFile = storeFile("other", FIRST_KEY + (1L << 40), hasIndexOffset);
        FileMetadata file = storeFile("own", FIRST_KEY, hasIndexOffset);
        assertThat(file.getSizeBytes()).isEqualTo(otherFile.getSizeBytes());
        createCache(otherFile).close();
        byte[] otherBlocks = Files.readAllBytes(directory.resolve("other/blocks"));

        try (BlockCache cache = createCache(file)) {
            if (isLostBeforeOpen) {
                overwriteSlots(directory.resolve("own/blocks"), otherBlocks);
            }
            try (ShardTable table = ShardTable.open(SCHEMA, List.of(file), cache)) {
                if (!isLostBeforeOpen) {
                    overwriteSlots(directory.resolve("own/blocks"), otherBlocks);
                }
                table.publish(table.prepare(createRows(FIRST_KEY, IntStream.range(0, writeCount))), ROW_COUNT + 1);
                table.resolveVisibility();

                assertThat(table.getLiveRowCount()).isEqualTo(ROW_COUNT);
            }
        }
    }

    @Test
    void readsIntactObjectWhileDiskLosesEveryWrite() {
        FileMetadata metadata = storeFile("own", FIRST_KEY, true);
        BlockWriter writer = BlockCache.createWriter(directory, 1L << 30);
        try (BlockCache cache = new BlockCache(bucket, writer, Long.MAX_VALUE, /* pageCacheBytes= */ () -> 1L << 30)) {
            BaseFile file = BaseFile.open(metadata, SCHEMA, 0, cache);

            assertThatCode(() -> file.readWithRetry(() -> {
                        fillSlots(writer, metadata, file.source);
                        zeroSlots(directory.resolve("blocks"));
                        return BaseFileReader.open(file.source, SCHEMA, metadata.getSequenceOffset());
                    }))
                    .doesNotThrowAnyException();
        }
    }

    private static void zeroSlots(Path blocks) {
        try {
            overwriteSlots(blocks, new byte[Math.toIntExact(Files.size(blocks))]);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
