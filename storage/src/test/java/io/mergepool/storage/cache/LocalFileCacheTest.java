package io.mergepool.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ModelShard;
import io.mergepool.storage.RandomTable;
import io.mergepool.storage.ReferenceScan;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.scan.Scans;
import io.mergepool.store.InMemoryObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalFileCacheTest {
    private static final long UNLIMITED_BYTES = 1L << 40;

    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, new SplittableRandom(1), 1 << 30);

    @TempDir
    Path directory;

    private static final class FakeTicker extends Ticker {
        long nowNanos;

        @Override
        public long read() {
            return nowNanos;
        }
    }

    /** Stores base files that overlap each other and one delta file, and returns the base files. */
    private List<FileMetadata> storeFiles() {
        for (int firstId = 0; firstId < 30_000; firstId += 10_000) {
            FileMetadata delta = shard.writeDeltaFile(IntStream.range(firstId, firstId + 15_000), false);
            shard.installMerge(shard.mergeFiles(List.of(delta), _ -> true));
        }
        List<FileMetadata> baseFiles = List.copyOf(shard.liveFiles);
        shard.writeDeltaFile(IntStream.range(100, 200), true);
        shard.liveFiles.forEach(file -> store.put(file.getName(), ByteBuffer.wrap(shard.cache.readFile(file)))
                .join());
        return baseFiles;
    }

    private LocalFileCache createWarmCache(List<FileMetadata> files, long capacityBytes) {
        LocalFileCache cache = new LocalFileCache(store, directory, capacityBytes, UNLIMITED_BYTES);
        files.forEach(cache::openFile);
        files.forEach(file -> cache.loadFiles(List.of(file), true));
        return cache;
    }

    private void verifyRows(FileCache cache) {
        TableSchema schema = shard.definition.schema;
        ScanRequest request = ScanRequest.newBuilder()
                .addAllColumnIndexes(
                        IntStream.range(0, schema.columns().size()).boxed().toList())
                .build();
        try (ShardTable table = ShardTable.open(schema, shard.liveFiles, cache)) {
            ReferenceScan.verifyResult(
                    Scans.scan(List.of(table.acquireSnapshot()), request), schema, request, shard.expectedRows);
        }
    }

    private List<Path> listCopies() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }

    private void corruptCopies() throws IOException {
        assertThat(listCopies()).isNotEmpty();
        for (Path path : listCopies()) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}), channel.size() / 3);
            }
        }
    }

    private void deleteStoredFiles(List<FileMetadata> files) {
        store.delete(files.stream().map(FileMetadata::getName).toList()).join();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 400_000})
    void readsMoreDataThanItsCapacity(long capacityBytes) throws IOException {
        List<FileMetadata> files = storeFiles();
        assertThat(files.stream().mapToLong(FileMetadata::getSizeBytes).sum()).isGreaterThan(capacityBytes);
        try (LocalFileCache cache = createWarmCache(files, capacityBytes)) {
            verifyRows(cache);
            assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(capacityBytes);
        }
        assertThat(listCopies().stream()
                        .mapToLong(path -> path.toFile().length())
                        .sum())
                .isLessThanOrEqualTo(capacityBytes);
    }

    /** Stores and opens a file of 1,000 bytes, and reads it {@code readCount} times. */
    private FileMetadata openAndReadFile(FileCache cache, String name, int readCount) {
        byte[] content = new byte[1000];
        store.put(name, ByteBuffer.wrap(content)).join();
        FileMetadata file = FileMetadata.newBuilder()
                .setName(name)
                .setSizeBytes(content.length)
                .setChecksum(Bytes.computeCrc32c(content, 0, content.length))
                .build();
        RandomAccessSource source = cache.openFile(file);
        if (readCount > 0) {
            // Reads of a file without a copy would start a copy in the background.
            cache.loadFiles(List.of(file), true);
        }
        for (int index = 0; index < readCount; index++) {
            source.read(0, content, 0, 1);
        }
        return file;
    }

    @Test
    void admitsAMergeOutputOnlyInPlaceOfFilesThatAreReadLess() {
        try (LocalFileCache cache = new LocalFileCache(store, directory, 2500, UNLIMITED_BYTES, new FakeTicker())) {
            FileMetadata hot = openAndReadFile(cache, "hot", 1000);
            FileMetadata warm = openAndReadFile(cache, "warm", 100);
            FileMetadata output = openAndReadFile(cache, "output", 0);

            cache.inheritReads(hot, output, 0.15);
            cache.loadFiles(List.of(output), false);
            assertThat(Stream.of(hot, warm, output).filter(cache::isLocal)).containsExactly(hot, warm);

            cache.inheritReads(hot, output, 0.15);
            cache.loadFiles(List.of(output), false);
            assertThat(Stream.of(hot, warm, output).filter(cache::isLocal)).containsExactly(hot, output);
        }
    }

    @Test
    void evictsAFileWhoseReadsAreOld() {
        FakeTicker ticker = new FakeTicker();
        try (LocalFileCache cache = new LocalFileCache(store, directory, 2500, UNLIMITED_BYTES, ticker)) {
            FileMetadata old = openAndReadFile(cache, "old", 1000);
            FileMetadata first = openAndReadFile(cache, "first", 10);
            FileMetadata second = openAndReadFile(cache, "second", 10);
            assertThat(Stream.of(old, first, second).filter(cache::isLocal)).containsExactly(old, second);

            ticker.nowNanos += ReadFrequency.HALF_LIFE.multipliedBy(10).toNanos();
            FileMetadata third = openAndReadFile(cache, "third", 10);
            FileMetadata fourth = openAndReadFile(cache, "fourth", 10);
            assertThat(Stream.of(old, second, third, fourth).filter(cache::isLocal))
                    .containsExactly(third, fourth);
        }
    }

    @Test
    void reusesTheCopiesOfAnEarlierProcess() {
        List<FileMetadata> files = storeFiles();
        createWarmCache(files, UNLIMITED_BYTES).close();
        deleteStoredFiles(files);
        try (LocalFileCache cache = createWarmCache(files, UNLIMITED_BYTES)) {
            verifyRows(cache);
        }
    }

    @Test
    void replacesCorruptTruncatedAndMissingCopiesOfAnEarlierProcess() throws IOException {
        List<FileMetadata> files = storeFiles();
        createWarmCache(files, UNLIMITED_BYTES).close();
        corruptCopies();
        Files.write(listCopies().getFirst(), new byte[10]);
        Files.delete(listCopies().getLast());
        try (LocalFileCache cache = createWarmCache(files, UNLIMITED_BYTES)) {
            deleteStoredFiles(files);
            verifyRows(cache);
        }
    }

    @Test
    void fetchesAgainWhenACopyIsDamagedWhileInUse() throws IOException {
        try (LocalFileCache cache = createWarmCache(storeFiles(), UNLIMITED_BYTES)) {
            corruptCopies();
            verifyRows(cache);
        }
    }

    @Test
    void readsFromTheStoreWhenTheDirectoryIsGone() throws IOException {
        List<FileMetadata> files = storeFiles();
        try (LocalFileCache cache =
                new LocalFileCache(store, directory.resolve("cache"), UNLIMITED_BYTES, UNLIMITED_BYTES)) {
            Files.delete(directory.resolve("cache"));
            files.forEach(cache::openFile);
            cache.loadFiles(files, true);
            assertThat(cache.getUsedBytes()).isZero();
            verifyRows(cache);
        }
    }

    @Test
    void deletesACopyWhenItsLastUserRemovesIt() throws IOException {
        List<FileMetadata> files = storeFiles();
        try (LocalFileCache cache = createWarmCache(files, UNLIMITED_BYTES)) {
            assertThat(listCopies()).hasSameSizeAs(files);
            files.forEach(cache::removeFile);
        }
        assertThat(listCopies()).isEmpty();
    }

    @Test
    void rejectsAStoredObjectWithTheWrongChecksum() {
        FileMetadata file = storeFiles().getFirst().toBuilder().setChecksum(1).build();
        try (LocalFileCache cache = new LocalFileCache(store, directory, UNLIMITED_BYTES, UNLIMITED_BYTES)) {
            cache.openFile(file);
            assertThatThrownBy(() -> cache.loadFiles(List.of(file), true)).hasMessageContaining("expected 00000001");
            assertThat(cache.getUsedBytes()).isZero();
        }
    }
}
