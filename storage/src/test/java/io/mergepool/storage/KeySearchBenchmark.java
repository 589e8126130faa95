package io.mergepool.storage;

import com.google.common.io.MoreFiles;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.encoding.FastHash;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.PageScratch;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.BlockCache;
import io.mergepool.store.InMemoryObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the CPU time per written key of {@link ShardSnapshot#searchWrites}, sorting and hiding included, in four shards of
 * six runs in a block cache. It is not a test; journal/key-search.md has the results. The argument is a {@link KeyShape}.
 */
final class KeySearchBenchmark {
    private static final int SHARD_COUNT = 4;
    private static final int ORDINAL_BITS = 22;
    private static final int ORDINAL_COUNT = 1 << ORDINAL_BITS;
    private static final int FILE_ROW_COUNT = 500_000;
    private static final List<Integer> NEWER_RUN_WRITE_COUNTS = List.of(1_200_000, 400_000, 120_000, 40_000, 15_000);
    private static final List<Integer> SEARCH_WRITE_COUNTS = List.of(16_384, 16_384, 2048, 256, 16_384, 2048, 256);
    private static final int WARMUP_SEARCH_SIZE_COUNT = 4;
    private static final int WRITES_PER_SEARCH_SIZE = 1 << 17;

    /** Each key ascends with its ordinal. */
    @SuppressWarnings("ImmutableEnumChecker")
    private enum KeyShape {
        UUID_TEXT(List.of(ColumnType.VARCHAR), ordinal -> List.of(createUuid(ordinal, ORDINAL_BITS))),
        LONG_PREFIX(
                List.of(ColumnType.VARCHAR),
                ordinal -> List.of("https://shop.example/catalog/" + "department/".repeat(8) + "item/"
                        + (1_000_000_000_000L + spreadOrdinal(ordinal, 16)))),
        REGION_AND_UUID(
                List.of(ColumnType.VARCHAR, ColumnType.VARCHAR),
                ordinal -> List.of("region-" + (10 + (ordinal >> 17)), createUuid(ordinal, 17))),
        METER_AND_TIME(
                List.of(ColumnType.BIGINT, ColumnType.BIGINT),
                ordinal -> List.of(ordinal >> 9, 1_800_000_000_000_000L + spreadOrdinal(ordinal & 511, 36))),
        RANDOM_LONG(List.of(ColumnType.BIGINT), ordinal -> List.of(spreadOrdinal(ordinal, 63 - ORDINAL_BITS))),
        SEQUENTIAL_LONG(List.of(ColumnType.BIGINT), List::of);

        final TableSchema schema;
        final LongFunction<List<Object>> createKey;

        KeyShape(List<ColumnType> types, LongFunction<List<Object>> createKey) {
            List<Integer> indexes = IntStream.range(0, types.size()).boxed().toList();
            this.schema = new TableSchema(
                    indexes.stream()
                            .map(index -> new Column("c" + index, types.get(index), false))
                            .toList(),
                    indexes,
                    OptionalInt.empty());
            this.createKey = createKey;
        }
    }

    private final KeyShape shape;
    private final SplittableRandom random = new SplittableRandom(1);
    /** Writing it displaces the keys and the indexes from the core's caches, as a node's other work does. */
    private final long[] otherData = new long[1 << 18];

    private long nextSequence = 1;

    private KeySearchBenchmark(KeyShape shape) {
        this.shape = shape;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("mergepool-key-search-");
        InMemoryObjectStore store = new InMemoryObjectStore();
        try (BlockCache cache = new BlockCache(store, directory, 1L << 32, 1L << 32)) {
            KeySearchBenchmark benchmark = new KeySearchBenchmark(KeyShape.valueOf(arguments[0]));
            benchmark.measureSearches(benchmark.openShards(store, cache));
        }
        MoreFiles.deleteRecursively(directory);
    }

    private static long hashOrdinal(long ordinal) {
        return FastHash.hashLong(FastHash.hashLong(ordinal, 1), 2);
    }

    private static long spreadOrdinal(long ordinal, int randomBitCount) {
        return ordinal << randomBitCount | hashOrdinal(ordinal) >>> -randomBitCount;
    }

    private static String createUuid(long ordinal, int bitCount) {
        return new UUID(spreadOrdinal(ordinal, Long.SIZE - bitCount), hashOrdinal(~ordinal)).toString();
    }

    /** A quarter of the writes are uniform, and the others follow Zipf 0.8. Sequential keys prefer the recent ones. */
    private long chooseOrdinal() {
        if (shape == KeyShape.SEQUENTIAL_LONG) {
            return Math.max(0, ORDINAL_COUNT - 1 - (long) (random.nextExponential() * 0.1 * ORDINAL_COUNT));
        }
        double exponent = random.nextInt(4) == 0 ? 1 : 5;
        long rank = (long) (ORDINAL_COUNT * Math.pow(random.nextDouble(), exponent));
        return rank * 2_654_435_761L % ORDINAL_COUNT;
    }

    private long[] chooseOrdinals(int count) {
        return LongStream.generate(this::chooseOrdinal).limit(count).toArray();
    }

    private RowBatch createRows(long[] ordinals) {
        RowBatchBuilder builder = new RowBatchBuilder(shape.schema.getColumnTypes(), ordinals.length);
        for (long ordinal : ordinals) {
            builder.appendValues(shape.createKey.apply(ordinal), false);
        }
        return builder.build();
    }

    private List<ShardTable> openShards(InMemoryObjectStore store, BlockCache cache) {
        List<EncodedFile> files = new ArrayList<>();
        long[] oldestOrdinals = LongStream.range(0, ORDINAL_COUNT)
                .filter(_ -> shape == KeyShape.SEQUENTIAL_LONG || random.nextInt(8) > 0)
                .toArray();
        writeRun(oldestOrdinals, /* hasFilters= */ false, files);
        for (int writeCount : NEWER_RUN_WRITE_COUNTS) {
            long[] ordinals = LongStream.of(chooseOrdinals(writeCount))
                    .sorted()
                    .distinct()
                    .toArray();
            writeRun(ordinals, /* hasFilters= */ true, files);
        }
        List<ShardTable> tables = new ArrayList<>();
        while (tables.size() < SHARD_COUNT) {
            List<FileMetadata> shardFiles = new ArrayList<>();
            for (EncodedFile file : files) {
                String name = tables.size() + "-" + shardFiles.size();
                store.put(name, ByteBuffer.wrap(file.data())).join();
                shardFiles.add(file.metadata().toBuilder().setName(name).build());
            }
            tables.add(ShardTable.open(shape.schema, shardFiles, cache));
            cache.loadFiles(shardFiles, /* hasNewRows= */ true);
            tables.getLast().resolveVisibility();
        }
        return tables;
    }

    private void writeRun(long[] ordinals, boolean hasFilters, List<EncodedFile> files) {
        for (int start = 0; start < ordinals.length; start += FILE_ROW_COUNT) {
            int rowCount = Math.min(FILE_ROW_COUNT, ordinals.length - start);
            List<ColumnVector> vectors =
                    new ArrayList<>(createRows(Arrays.copyOfRange(ordinals, start, start + rowCount))
                            .columns());
            vectors.add(new LongVector(
                    LongStream.range(nextSequence, nextSequence + rowCount).toArray(), null));
            vectors.add(new LongVector(new long[rowCount], null));
            nextSequence += rowCount;
            List<ColumnBuffer> columns = new ArrayList<>();
            for (ColumnVector vector : vectors) {
                columns.add(new ColumnBuffer());
                columns.getLast().appendVector(vector, 0, rowCount);
            }
            try (PageScratch scratch =
                    new PageScratch(BufferPool.UNPOOLED, hasFilters, /* writesVersion2= */ false, OptionalInt.of(0))) {
                BaseFileWriter writer = new BaseFileWriter(BaseFileLayout.create(shape.schema), scratch, false);
                writer.beginRows(
                        columns.subList(0, columns.size() - 2),
                        IntStream.range(0, rowCount).toArray(),
                        0,
                        rowCount,
                        BaseFileWriter.MAX_PAGE_ROW_COUNT,
                        null);
                for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
                    writer.writeColumn(columnIndex, columns.get(columnIndex));
                }
                writer.endRows();
                files.add(writer.finishFile("base"));
            }
        }
    }

    private void measureSearches(List<ShardTable> tables) {
        StringBuilder line = new StringBuilder(shape + ", ns a searched key by writes a search:");
        for (int index = 0; index < SEARCH_WRITE_COUNTS.size(); index++) {
            double nanos = measureSearches(tables, SEARCH_WRITE_COUNTS.get(index));
            if (index >= WARMUP_SEARCH_SIZE_COUNT) {
                line.append(" %d: %.0f;".formatted(SEARCH_WRITE_COUNTS.get(index), nanos));
            }
        }
        // Every implementation must give the same count.
        System.out.println(line + " liveRowCount=" + tables.getFirst().getLiveRowCount());
    }

    private double measureSearches(List<ShardTable> tables, int writeCount) {
        long totalNanos = 0;
        long keyCount = 0;
        for (int round = 0; round < WRITES_PER_SEARCH_SIZE / writeCount; round++) {
            for (ShardTable table : tables) {
                table.publish(table.prepare(createRows(chooseOrdinals(writeCount))), nextSequence);
            }
            nextSequence += writeCount;
            for (ShardTable table : tables) {
                Arrays.setAll(otherData, index -> otherData[index] + 1);
                keyCount += table.getUnsearchedWriteCount();
                try (ShardSnapshot snapshot = table.acquireSnapshot()) {
                    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    snapshot.searchWrites();
                    totalNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
                }
            }
        }
        return (double) totalNanos / keyCount;
    }
}
