package io.mergepool.storage;

import com.google.common.base.Preconditions;
import com.google.common.reflect.Reflection;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.BlockCache;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Prints the time to open a large shard with an empty cache, at 20 ms per store request. It is not a test. The table has
 * only key columns, because opening reads no other column of a base file.
 */
final class OpenBenchmark {
    private static final int KEY_COUNT = 60_000_000;
    private static final int FILE_ROW_COUNT = 400_000;
    private static final int DELTA_ROW_COUNT = 5000;
    private static final int DELTA_COUNT = 250;
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    private OpenBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        InMemoryObjectStore store = new InMemoryObjectStore();
        List<FileMetadata> files = new ArrayList<>();
        Consumer<EncodedFile> addFile = file -> {
            store.put(file.metadata().getName(), ByteBuffer.wrap(file.data())).join();
            files.add(file.metadata());
        };
        SplittableRandom random = new SplittableRandom(1);
        long sequence = 0;
        // Four runs that overlap everywhere, which is the worst case.
        for (long keyStep : List.of(1, 10, 31, 97)) {
            for (long firstId = 0; firstId < KEY_COUNT; firstId += keyStep * FILE_ROW_COUNT) {
                long[] ids = LongStream.iterate(firstId, id -> id < KEY_COUNT, id -> id + keyStep)
                        .limit(FILE_ROW_COUNT)
                        .toArray();
                long[] sequences =
                        random.longs(ids.length, sequence, sequence + KEY_COUNT).toArray();
                addFile.accept(BaseFiles.write("base-" + files.size(), SCHEMA, createRows(ids), sequences));
            }
            sequence += KEY_COUNT;
        }
        for (int index = 0; index < DELTA_COUNT; index++, sequence += DELTA_ROW_COUNT) {
            addFile.accept(DeltaFile.write(
                    "delta-" + index,
                    SCHEMA,
                    List.of(createRows(
                            random.longs(DELTA_ROW_COUNT, 0, KEY_COUNT).toArray())),
                    sequence));
        }
        ObjectStore delayedStore = Reflection.newProxy(
                ObjectStore.class,
                (_, method, parameters) -> ((CompletableFuture<?>) method.invoke(store, parameters))
                        .thenApplyAsync(
                                result -> result, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS)));
        Path directory = Files.createTempDirectory("mergepool-open-");
        long startNanos = System.nanoTime();
        try (BlockCache cache = new BlockCache(delayedStore, directory, 0, 1);
                ShardTable table = ShardTable.open(SCHEMA, files, cache)) {
            Preconditions.checkState(table.getLiveRowCount() == KEY_COUNT, "liveRowCount=%s", table.getLiveRowCount());
            System.out.printf("Opened %d files in %.1f s%n", files.size(), (System.nanoTime() - startNanos) / 1e9);
        }
        Files.delete(directory);
    }

    private static RowBatch createRows(long[] ids) {
        long[] keys = Arrays.stream(ids)
                .map(id -> 65_536 * id + (id * 2654435761L & 0xFFFF))
                .toArray();
        return new RowBatch(ids.length, List.of(new LongVector(keys, null)), null);
    }
}
