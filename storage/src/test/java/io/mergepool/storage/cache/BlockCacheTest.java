package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.BlockFile.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RangeBatch;
import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ModelShard;
import io.mergepool.storage.RandomTable;
import io.mergepool.storage.ReferenceScan;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.scan.Scans;
import io.mergepool.storage.visibility.VisibilityCheckpoints;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockCacheTest {
    private static final int UNLIMITED_BLOCK_COUNT = 1 << 20;

    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private final List<Integer> requestLengths = Collections.synchronizedList(new ArrayList<>());
    private final Map<String, byte[]> contents = new HashMap<>();

    /** Responses wait for the future under their object key. */
    private final Map<String, CompletableFuture<Void>> responseDelays = new ConcurrentHashMap<>();

    private final ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, _, arguments) -> {
        String key = (String) arguments[0];
        requestLengths.add((int) arguments[2]);
        return responseDelays
                .getOrDefault(key, CompletableFuture.completedFuture(null))
                .thenCompose(_ -> bucket.getRange(key, (long) arguments[1], (int) arguments[2]));
    });

    @TempDir
    Path directory;

    private BlockWriter writer;
    private BlockCache cache;

    @BeforeEach
    void startUnlimitedCache() {
        startCache(UNLIMITED_BLOCK_COUNT);
    }

    @AfterEach
    void closeCache() {
        cache.close();
    }

    private void startCache(int slotCount) {
        writer = BlockCache.createWriter(directory, (long) slotCount * BLOCK_BYTES);
        cache = new BlockCache(store, writer, Long.MAX_VALUE, /* pageCacheBytes= */ () -> 8L * BLOCK_BYTES);
    }

    private void restartCache(int slotCount) {
        closeCache();
        startCache(slotCount);
    }

    /** Waits for the writer's tasks, and for those that they submit. */
    private void awaitWriter() {
        for (int depth = 0; depth < 8; depth++) {
            writer.submitTask(() -> {}).join();
        }
    }

    private void runTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            writer.submitTask(cache::handleTick);
            awaitWriter();
        }
    }

    /** The file's last block is 5 bytes short. */
    private FileMetadata storeFile(String name, int columnBlockCount, int indexBlockCount) {
        byte[] content = new byte[(columnBlockCount + indexBlockCount) * BLOCK_BYTES - 5];
        new SplittableRandom(name.hashCode()).nextBytes(content);
        contents.put(name, content);
        bucket.put(name, ByteBuffer.wrap(content)).join();
        return FileMetadata.newBuilder()
                .setName(name)
                .setSizeBytes(content.length)
                .setKeyIndexOffset(indexBlockCount == 0 ? 0 : (long) columnBlockCount * BLOCK_BYTES)
                .setChecksum(Bytes.computeCrc32c(content, 0, content.length))
                .build();
    }

    private void verifyRange(FileMetadata file, CachedFile source, int position, int length) {
        byte[] target = new byte[length];
        source.read(position, target, 0, length);
        assertThat(Arrays.mismatch(target, 0, length, contents.get(file.getName()), position, position + length))
                .isEqualTo(-1);
    }

    /** Reads the range in two parts of one batch. */
    private void verifyBatch(FileMetadata file, CachedFile source, int position, int length) {
        RangeBatch ranges = new RangeBatch(2);
        ranges.addRange(position, length / 2);
        ranges.addRange(position + length / 2, length - length / 2);
        source.readRanges(ranges);
        byte[] content = contents.get(file.getName());
        assertThat(Arrays.mismatch(ranges.getData(), 0, length, content, position, position + length))
                .isEqualTo(-1);
    }

    private void verifyFile(FileMetadata file, CachedFile source) {
        verifyRange(file, source, 0, (int) file.getSizeBytes());
        awaitWriter();
    }

    private CachedFile loadFile(FileMetadata file) {
        CachedFile source = cache.openFile(file);
        cache.loadFiles(List.of(file), /* hasNewRows= */ false);
        return source;
    }

    private void deleteObject(FileMetadata file) {
        bucket.delete(List.of(file.getName())).join();
    }

    private void overwriteBytes(String fileName, long position) throws IOException {
        try (FileChannel channel = FileChannel.open(directory.resolve(fileName), StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}), position);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, UNLIMITED_BLOCK_COUNT})
    void fetchesAdjacentMissingBlocksWithOneBoundedRequest(int slotCount) {
        restartCache(slotCount);
        FileMetadata file = storeFile("file", 70, 0);
        CachedFile source = cache.openFile(file);
        verifyRange(file, source, 3 * BLOCK_BYTES + 1, 10);
        verifyFile(file, source);
        verifyFile(file, source);
        assertThat(requestLengths)
                .containsExactlyInAnyOrder(BLOCK_BYTES, 3 * BLOCK_BYTES, 64 * BLOCK_BYTES, 2 * BLOCK_BYTES - 5);
    }

    private CachedFile openFileInACacheWithoutSpaceForColumns(FileMetadata file) {
        restartCache(4);
        CachedFile source = loadFile(file);
        runTicks(2);
        requestLengths.clear();
        return source;
    }

    @Test
    void fetchesSinglePagesAndRarelyBlocksWhenFewColumnsFit() {
        FileMetadata file = storeFile("file", 100, 2);
        CachedFile source = openFileInACacheWithoutSpaceForColumns(file);
        for (int index = 0; index < UncachedRanges.ADMISSION_INTERVAL; index++) {
            int position = (10 + 2 * index) * BLOCK_BYTES - 40;
            cache.prefetchRange(file, position, 100);
            awaitWriter();
            cache.prefetchRange(file, position, 100);
            awaitWriter();
            awaitWriter();
            verifyRange(file, source, position, 100);
        }
        assertThat(requestLengths.subList(0, UncachedRanges.ADMISSION_INTERVAL - 1))
                .containsOnly(100);
        assertThat(requestLengths).hasSize(UncachedRanges.ADMISSION_INTERVAL).endsWith(2 * BLOCK_BYTES);
    }

    @Test
    void fetchesTheBlocksOfAPageWhoseDownloadFailedOrWasDamaged() {
        FileMetadata file = storeFile("file", 100, 2);
        CachedFile source = openFileInACacheWithoutSpaceForColumns(file);
        deleteObject(file);
        cache.prefetchRange(file, 10L * BLOCK_BYTES, 100);
        bucket.put("file", ByteBuffer.allocate((int) file.getSizeBytes())).join();
        cache.prefetchRange(file, 20L * BLOCK_BYTES, 100);
        storeFile("file", 100, 2);

        verifyRange(file, source, 10 * BLOCK_BYTES, 100);
        cache.invalidateFile(file);
        verifyRange(file, source, 20 * BLOCK_BYTES, 100);
    }

    @Test
    void doesNotCacheAFailedRequest() {
        FileMetadata file = storeFile("file", 2, 0);
        deleteObject(file);
        CachedFile source = cache.openFile(file);
        assertThatThrownBy(() -> verifyFile(file, source)).hasMessageContaining("file");
        verifyFile(storeFile("file", 2, 0), source);
    }

    @Test
    void sendsAllPrefetchesBeforeAnyResponseArrives() {
        FileMetadata file = storeFile("file", 1, 40);
        responseDelays.put("file", new CompletableFuture<>());
        CachedFile source = cache.openFile(file);
        CompletableFuture<Void> fetches = CompletableFuture.allOf(IntStream.range(0, 100)
                .mapToObj(index -> source.fetchRange((1 + index % 20 * 2L) * BLOCK_BYTES + index, 32))
                .toArray(CompletableFuture<?>[]::new));
        assertThat(requestLengths).hasSize(20);
        assertThat(fetches).isNotDone();
        responseDelays.get("file").complete(null);
        fetches.join();
        verifyRange(file, source, 3 * BLOCK_BYTES, 100);
        assertThat(requestLengths).hasSize(20);
    }

    @Test
    void readsWhileScansAndTheWarmUpWaitForTheStore() {
        FileMetadata scanned = storeFile("scanned", 2000, 0);
        responseDelays.put("scanned", new CompletableFuture<>());
        cache.openFile(scanned);
        cache.prefetchRange(scanned, 0, (int) scanned.getSizeBytes());
        runTicks(1);
        assertThat(requestLengths.stream().mapToLong(length -> length).sum()).isEqualTo(40 << 20);
        FileMetadata other = storeFile("other", 2, 0);
        verifyFile(other, cache.openFile(other));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 40})
    void returnsTheRightBytesWhileSlotsAreReused(int slotCount) throws IOException {
        restartCache(slotCount);
        List<FileMetadata> files = List.of(storeFile("a", 20, 10), storeFile("b", 30, 0), storeFile("c", 1, 1));
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            IntStream.range(0, 4)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> readRandomRanges(files, seed), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(Files.size(directory.resolve("blocks"))).isLessThanOrEqualTo((long) slotCount * BLOCK_BYTES);
    }

    private void readRandomRanges(List<FileMetadata> files, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 200; round++) {
            FileMetadata file = files.get(random.nextInt(files.size()));
            CachedFile source = random.nextInt(10) == 0 ? loadFile(file) : cache.openFile(file);
            for (int index = 0; index < 10; index++) {
                int length = random.nextInt(2 * BLOCK_BYTES - 5);
                verifyRange(file, source, random.nextInt((int) file.getSizeBytes() - length + 1), length);
                verifyBatch(file, source, random.nextInt((int) file.getSizeBytes() - 2000), 2000);
            }
            switch (random.nextInt(20)) {
                case 0 -> cache.invalidateFile(file);
                case 1 -> cache.discardFiles(List.of(file.getName()));
                case 2, 3, 4, 5 -> writer.submitTask(cache::handleTick);
                default -> {}
            }
            cache.removeFile(file);
        }
    }

    @Test
    void keepsIndexesThroughScansOfMoreColumnsThanFit() {
        restartCache(64);
        List<FileMetadata> files = List.of(storeFile("a", 100, 30), storeFile("b", 100, 30));
        List<CachedFile> sources = files.stream().map(cache::openFile).toList();
        verifyRange(files.getFirst(), sources.getFirst(), 0, 100 * BLOCK_BYTES);
        assertThat(sources).noneMatch(CachedFile::isIndexLocal);
        runTicks(2);
        assertThat(sources).allMatch(CachedFile::isIndexLocal);
        verifyRange(files.getLast(), sources.getLast(), 0, 100 * BLOCK_BYTES);
        awaitWriter();
        assertThat(sources).allMatch(CachedFile::isIndexLocal);
    }

    @Test
    void stopsWarmingUpWhenIndexesExceedTheCapacity() {
        restartCache(64);
        cache.openFile(storeFile("file", 100, 100));
        runTicks(5);
        assertThat(requestLengths).containsExactly(62 * BLOCK_BYTES);
    }

    @Test
    void fetchesOnlyTheExcessOfIndexesThatAreReadInACycle() {
        restartCache(64);
        List<FileMetadata> files = IntStream.range(0, 8)
                .mapToObj(index -> storeFile("file" + index, 1, 10))
                .toList();
        files.forEach(this::readIndex);
        requestLengths.clear();
        files.forEach(this::readIndex);
        assertThat(requestLengths).hasSizeLessThanOrEqualTo(80 - 62);

        runTicks(130);
        readIndex(files.getLast());
        readIndex(files.getLast());
        assertThat(cache.openFile(files.getLast()).isIndexLocal())
                .as("replaces idle indexes")
                .isTrue();
    }

    private void readIndex(FileMetadata file) {
        CachedFile source = cache.openFile(file);
        for (long position = file.getKeyIndexOffset(); position < file.getSizeBytes(); position += BLOCK_BYTES) {
            verifyRange(file, source, (int) position, 32);
            awaitWriter();
        }
    }

    @Test
    void evictsOneLargeIndexForNewRows() {
        restartCache(64);
        List<CachedFile> sources = Stream.of(storeFile("a", 1, 20), storeFile("b", 50, 22), storeFile("c", 1, 20))
                .map(cache::openFile)
                .toList();
        runTicks(2);
        FileMetadata output = storeFile("output", 1, 2);
        CachedFile outputSource = cache.openFile(output);
        cache.loadFiles(List.of(output), /* hasNewRows= */ true);
        runTicks(1);
        assertThat(outputSource.isIndexLocal()).isTrue();
        assertThat(sources.stream().map(CachedFile::isIndexLocal)).containsExactly(true, false, true);
    }

    @Test
    void keepsAFrequentlyReadBlockThroughAScan() {
        restartCache(32);
        FileMetadata hot = storeFile("hot", 1, 0);
        CachedFile source = cache.openFile(hot);
        for (int index = 0; index < 20; index++) {
            verifyFile(hot, source);
            runTicks(1);
        }
        deleteObject(hot);
        FileMetadata scanned = storeFile("scanned", 100, 0);
        verifyFile(scanned, cache.openFile(scanned));
        verifyFile(hot, source);
    }

    @Test
    void readsOnAnotherThreadOnlyWhileColumnsBypassThePageCache() {
        FileMetadata file = storeFile("file", 10, 2);
        verifyFile(file, loadFile(file));
        assertThat(cache.startRead(file, Thread::currentThread).get()).isSameAs(Thread.currentThread());

        runTicks(1);

        assertThat(cache.startRead(file, Thread::currentThread).get()).isNotSameAs(Thread.currentThread());
        Supplier<Object> failedRead = cache.startRead(file, () -> {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "The page is damaged");
        });
        assertThatThrownBy(failedRead::get)
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
    }

    @Test
    void loadsAnOutputsColumnsIntoAFullCacheOnlyIfItsInputsWereRead() {
        restartCache(64);
        cache.openFile(storeFile("large", 100, 0));
        FileMetadata input = storeFile("input", 10, 2);
        verifyFile(input, cache.openFile(input));
        verifyFile(input, cache.openFile(input));
        List<FileMetadata> outputs = List.of(storeFile("hot", 10, 2), storeFile("cold", 10, 2));
        List<CachedFile> sources = outputs.stream().map(cache::openFile).toList();
        cache.inheritReads(input, outputs.getFirst(), 0.9);
        cache.inheritReads(input, outputs.getLast(), 0.1);
        cache.loadFiles(outputs, /* hasNewRows= */ false);
        assertThat(outputs.stream().filter(cache::isLocal)).containsExactly(outputs.getFirst());
        assertThat(sources).allMatch(CachedFile::isIndexLocal);
    }

    @Test
    void fetchesOnlyTheDamagedBlocksOfAnEarlierProcess() throws IOException {
        FileMetadata file = storeFile("file", 8, 2);
        loadFile(file);
        closeCache();
        overwriteBytes("blocks", 3L * BLOCK_BYTES + 17);
        overwriteBytes("descriptors", 6 * 32 + 16);
        startCache(UNLIMITED_BLOCK_COUNT);
        requestLengths.clear();
        verifyFile(file, cache.openFile(file));
        assertThat(requestLengths).containsExactly(BLOCK_BYTES, BLOCK_BYTES);
    }

    @Test
    void startsWithATruncatedFileAndASmallerLimit() throws IOException {
        FileMetadata file = storeFile("file", 8, 2);
        loadFile(file);
        restartCache(6);
        verifyFile(file, cache.openFile(file));
        closeCache();
        try (FileChannel channel = FileChannel.open(directory.resolve("blocks"), StandardOpenOption.WRITE)) {
            channel.truncate(BLOCK_BYTES + 10);
        }
        startCache(UNLIMITED_BLOCK_COUNT);
        verifyFile(file, cache.openFile(file));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheRightBytesWhileTheFileIsTruncated(boolean readsBatches) throws IOException {
        FileMetadata file = storeFile("file", 8, 2);
        CachedFile source = loadFile(file);
        for (int round = 0; round < 20; round++) {
            // Compiled code reports a fault in another way than the interpreter.
            for (int position = 0; position < 100_000; position++) {
                if (readsBatches) {
                    verifyBatch(file, source, 3 * position, 100);
                } else {
                    verifyRange(file, source, 3 * position, 100);
                }
            }
            awaitWriter();
            try (FileChannel channel = FileChannel.open(directory.resolve("blocks"), StandardOpenOption.WRITE)) {
                channel.truncate(0);
            }
        }
    }

    @Test
    void keepsAClosedFileUntilItIsDiscardedOrExpires() throws IOException {
        List<FileMetadata> files = List.of(storeFile("expired", 4, 1), storeFile("discarded", 4, 1));
        for (FileMetadata file : files) {
            loadFile(file);
            cache.removeFile(file);
            deleteObject(file);
            verifyFile(file, cache.openFile(file));
            cache.removeFile(file);
        }
        cache.discardFiles(List.of("discarded"));
        runTicks(30);
        assertThat(Files.size(directory.resolve("blocks"))).isEqualTo(5L * BLOCK_BYTES);
        runTicks(BlockCache.RETENTION_TICK_COUNT);
        assertThat(Files.size(directory.resolve("blocks"))).isZero();
    }

    @Test
    void readsFromTheStoreWhenTheDiskFails() throws IOException {
        writer.blockFile.close();
        FileMetadata file = storeFile("file", 8, 2);
        verifyFile(file, loadFile(file));
        assertThat(cache.isLocal(file)).isFalse();
    }

    @Test
    void rejectsAStoredObjectWithTheWrongChecksum() {
        FileMetadata file = storeFile("file", 8, 2).toBuilder().setChecksum(1).build();
        assertThatThrownBy(() -> loadFile(file)).hasMessageContaining("expected 00000001");
    }

    @Test
    void erasesTheBlocksOfAnEarlierProcessThatNoFileUses() throws IOException {
        loadFile(storeFile("deleted", 2, 1));
        FileMetadata keptFile = storeFile("kept", 40, 1);
        loadFile(keptFile);
        restartCache(UNLIMITED_BLOCK_COUNT);
        CachedFile source = cache.openFile(keptFile);
        deleteObject(keptFile);

        runTicks(BlockCache.RETENTION_TICK_COUNT);

        assertThat(Files.readString(directory.resolve("blocks"), ISO_8859_1)
                        .indexOf(new String(contents.get("deleted"), 0, 64, ISO_8859_1)))
                .isEqualTo(-1);
        verifyFile(keptFile, source);
    }

    @Test
    void overwritesWholeSlotWithShortBlock() throws IOException {
        loadFile(storeFile("deleted", 2, 0));
        closeCache();
        Files.delete(directory.resolve("descriptors"));
        startCache(UNLIMITED_BLOCK_COUNT);

        loadFile(storeFile("short", 1, 0));

        assertThat(Arrays.copyOfRange(Files.readAllBytes(directory.resolve("blocks")), BLOCK_BYTES - 5, BLOCK_BYTES))
                .isEqualTo(new byte[5]);
    }

    @Test
    void ignoresTruncatedVisibilityCheckpoint() {
        FileMetadata file = storeFile("checkpoint", 1, 0);
        bucket.put(file.getName(), ByteBuffer.allocate(100)).join();

        assertThat(VisibilityCheckpoints.readCheckpoint(file, cache).getFilesList())
                .isEmpty();
    }

    @Test
    void reportsMissingObjectAsCorrupt() {
        FileMetadata file = storeFile("missing", 2, 0);
        CachedFile source = cache.openFile(file);
        deleteObject(file);

        assertThatThrownBy(() -> source.read(BLOCK_BYTES, new byte[1], 0, 1))
                .hasMessageContaining(file.getName())
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        assertThatThrownBy(() -> cache.readFile(file))
                .hasMessageContaining(file.getName())
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
    }

    @Test
    void reportsTruncatedObjectAsCorrupt() {
        FileMetadata file = storeFile("truncated", 2, 0);
        CachedFile source = cache.openFile(file);
        bucket.put(file.getName(), ByteBuffer.allocate(100)).join();

        assertThatThrownBy(() -> source.read(BLOCK_BYTES, new byte[1], 0, 1))
                .hasMessageContaining(file.getName())
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
    }

    @Test
    void answersAScanAfterBlocksAreDamagedWhileInUse() throws IOException {
        ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, new SplittableRandom(1));
        FileMetadata delta = shard.writeDeltaFile(IntStream.range(0, 15_000), false);
        shard.installMerge(shard.mergeFiles(List.of(delta), _ -> true));
        for (FileMetadata file : shard.liveFiles) {
            bucket.put(file.getName(), ByteBuffer.wrap(shard.cache.readFile(file)))
                    .join();
            loadFile(file);
        }
        for (long position = 100; position < Files.size(directory.resolve("blocks")); position += BLOCK_BYTES) {
            overwriteBytes("blocks", position);
        }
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

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nonBlockingReadWaitsNeitherForDownloadNorForEvictionOfDamagedFile() {
        FileMetadata file = storeFile("a", 2, 1);
        CachedFile source = cache.openFile(file);
        Supplier<Boolean> read = () -> {
            verifyRange(file, source, 0, 100);
            return true;
        };
        verifyRange(file, source, 0, 100);
        awaitWriter();
        assertThat(NonBlockingReads.tryRead(read)).isPresent();

        // The timeout lets the cache close after a failure.
        CompletableFuture<Void> delay = new CompletableFuture<Void>().orTimeout(40, TimeUnit.SECONDS);
        responseDelays.put("a", delay);
        writer.submitTask(delay::join);
        assertThat(NonBlockingReads.tryRead(() -> {
                    cache.invalidateFile(file);
                    return true;
                }))
                .isEmpty();
        responseDelays.put("a", new CompletableFuture<>());
        delay.complete(null);
        awaitWriter();

        assertThat(NonBlockingReads.tryRead(read)).isEmpty();
        responseDelays.get("a").complete(null);
        verifyRange(file, source, 0, 100);
    }
}
