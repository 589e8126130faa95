package io.mergepool.storage;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.memtable.ClusteringPolicy;
import io.mergepool.storage.scan.Scans;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the median time of several query shapes on shards without and with a backlog. The queries rotate over the
 * shards, so that their data is not in the processor's cache. It is not a test; journal/read-path.md has the results.
 * The first argument is the key, {@code composite} or {@code string}. The second is a pattern of query names, and the third
 * the backlog of a shard in rows.
 */
final class ScanBenchmark {
    private static final int SHARD_COUNT = 6;
    private static final int BASE_ROW_COUNT = 600_000;
    private static final int PARTITION_ROW_COUNT = 400_000;
    private static final int BATCH_ROW_COUNT = 36;
    private static final int SAMPLE_COUNT = 400;
    private static final int DAY = 0;
    private static final int REGION = 2;
    private static final int STATUS = 3;
    private static final int QUANTITY = 4;
    private static final int AMOUNT = 5;
    private static final int DISCOUNT = 6;
    private static final int UPDATED_AT = 7;
    private static final int WIDE_AMOUNT = 8;

    private final SplittableRandom random = new SplittableRandom(1);
    private final boolean hasStringKey;
    private final TableSchema schema;

    private ScanBenchmark(boolean hasStringKey) {
        this.hasStringKey = hasStringKey;
        schema = new TableSchema(
                List.of(
                        new Column("day", hasStringKey ? ColumnType.VARCHAR : ColumnType.INT, false),
                        new Column("id", hasStringKey ? ColumnType.VARCHAR : ColumnType.BIGINT, false),
                        new Column("region", ColumnType.VARCHAR, true),
                        new Column("status", ColumnType.VARCHAR, true),
                        new Column("quantity", ColumnType.INT, true),
                        new Column("amount", ColumnType.BIGINT, true),
                        new Column("discount", ColumnType.DOUBLE, true),
                        new Column("updated_at", ColumnType.BIGINT, true),
                        new Column("wide_amount", ColumnType.createDecimal(30, 2), true),
                        new Column("address", ColumnType.VARCHAR, true)),
                List.of(0, 1),
                OptionalInt.empty());
    }

    public static void main(String[] arguments) {
        new ScanBenchmark(arguments[0].equals("string")).measureQueries(arguments[1], Integer.parseInt(arguments[2]));
    }

    private List<Object> createKey(long id) {
        int day = (int) (id / PARTITION_ROW_COUNT);
        return hasStringKey ? List.of("day-" + day, "order-line-" + (7_000_000_000L + id)) : List.of(day, id);
    }

    private RowBatch createRows(LongStream ids) {
        RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes());
        ids.forEach(id -> {
            List<Object> row = new ArrayList<>(createKey(id));
            row.add("region-" + (int) (32 * Math.pow(random.nextDouble(), 2)));
            row.add(List.of("placed", "paid", "shipped").get(random.nextInt(3)));
            row.add(random.nextInt(500));
            row.add(random.nextLong(250_000));
            row.add(random.nextInt(10) < 3 ? null : random.nextDouble());
            row.add(random.nextLong(86_400_000_000L));
            row.add(BigDecimal.valueOf(random.nextLong(250_000), 2));
            row.add(Long.toString(random.nextLong(), 36) + Long.toString(random.nextLong(), 36));
            builder.appendValues(row, false);
        });
        return builder.build();
    }

    private long sampleRecentId() {
        return Math.max(0, BASE_ROW_COUNT - 1 - (long) (random.nextExponential() * BASE_ROW_COUNT / 5));
    }

    private void measureQueries(String namePattern, int backlogRowCount) {
        InMemoryFileCache cache = new InMemoryFileCache();
        long[] ids = LongStream.range(0, BASE_ROW_COUNT).toArray();
        List<FileMetadata> files =
                List.of(cache.addFile(BaseFiles.write("base", schema, createRows(Arrays.stream(ids)), ids)));
        List<ShardTable> tables = new ArrayList<>();
        for (int index = 0; index < 2 * SHARD_COUNT; index++) {
            ShardTable table = ShardTable.open(schema, files, cache);
            for (int rowCount = 0; rowCount < index % 2 * backlogRowCount; rowCount += BATCH_ROW_COUNT) {
                RowBatch rows =
                        createRows(LongStream.generate(this::sampleRecentId).limit(BATCH_ROW_COUNT));
                table.publish(table.prepare(rows), BASE_ROW_COUNT + rowCount);
            }
            table.clusterRows(ClusteringPolicy.DEFAULT, Long.MAX_VALUE, () -> {});
            tables.add(table);
        }
        Map<String, Supplier<ScanRequest.Builder>> queries = createQueries();
        queries.keySet().removeIf(name -> !name.matches(namePattern));
        // The first pass only warms up the compiler.
        queries.values()
                .forEach(query ->
                        measureQuery(tables, () -> random.nextBoolean() ? makeUnique(query.get()) : query.get()));
        System.out.println("query,first_compacted_us,first_backlog_us,repeated_compacted_us,repeated_backlog_us");
        queries.forEach((name, query) -> System.out.println(
                name + "," + measureQuery(tables, () -> makeUnique(query.get())) + "," + measureQuery(tables, query)));
    }

    private Map<String, Supplier<ScanRequest.Builder>> createQueries() {
        List<Integer> allColumns =
                IntStream.range(0, schema.columns().size()).boxed().toList();
        Map<String, Supplier<ScanRequest.Builder>> queries = new LinkedHashMap<>();
        queries.put(
                "lookup",
                () -> ScanRequest.newBuilder()
                        .addAllColumnIndexes(allColumns)
                        .addKeys(encodeKey(createKey(sampleRecentId()))));
        queries.put(
                "range",
                () -> ScanRequest.newBuilder()
                        .addAllColumnIndexes(allColumns)
                        .addKeyRanges(KeyRange.newBuilder().setStart(encodeKey(createKey(sampleRecentId()))))
                        .setIsOrdered(true)
                        .setRowLimit(200));
        queries.put(
                "partition_sum",
                () -> createAggregation(Aggregate.Function.SUM, AMOUNT)
                        .addKeyRanges(KeyRange.newBuilder()
                                .setEnd(encodeKey(
                                        List.of(createKey(PARTITION_ROW_COUNT).get(DAY)))))
                        .addFilters(createFilter(STATUS, ColumnFilter.Operator.IN, "paid")));
        queries.put(
                "selective_min",
                () -> createAggregation(Aggregate.Function.MIN, AMOUNT)
                        .addFilters(createFilter(QUANTITY, ColumnFilter.Operator.LESS, 10))
                        .addFilters(createFilter(REGION, ColumnFilter.Operator.IN, "region-7")));
        queries.put(
                "group_by_string",
                () -> createAggregation(Aggregate.Function.SUM, AMOUNT)
                        .addColumnIndexes(REGION)
                        .addAggregates(Aggregate.newBuilder()
                                .setFunction(Aggregate.Function.MAX)
                                .setColumnIndex(UPDATED_AT)));
        queries.put(
                "group_by_two",
                () -> createAggregation(Aggregate.Function.SUM, AMOUNT)
                        .addColumnIndexes(STATUS)
                        .addColumnIndexes(QUANTITY));
        queries.put("nullable_double_sum", () -> createAggregation(Aggregate.Function.SUM, DISCOUNT));
        queries.put("wide_decimal_sum", () -> createAggregation(Aggregate.Function.SUM, WIDE_AMOUNT));
        return queries;
    }

    /** Changes a field that COUNT_ROWS ignores, so that no summary of an earlier aggregation applies. */
    private ScanRequest.Builder makeUnique(ScanRequest.Builder request) {
        if (request.getIsAggregation()) {
            request.getAggregatesBuilder(0).setColumnIndex(random.nextInt());
        }
        return request;
    }

    private ByteString encodeKey(List<Object> values) {
        return ByteString.copyFrom(new KeyCodec(schema)
                .encodePrefix(IntStream.range(0, values.size())
                        .mapToObj(
                                index -> Values.toScalar(schema.getColumnTypes().get(index), values.get(index)))
                        .toList()));
    }

    private ColumnFilter.Builder createFilter(int columnIndex, ColumnFilter.Operator operator, Object value) {
        return ColumnFilter.newBuilder()
                .setColumnIndex(columnIndex)
                .setOperator(operator)
                .addValues(Values.toScalar(schema.getColumnTypes().get(columnIndex), value));
    }

    private static ScanRequest.Builder createAggregation(Aggregate.Function function, int columnIndex) {
        return ScanRequest.newBuilder()
                .setIsAggregation(true)
                .addAggregates(Aggregate.newBuilder().setFunction(Aggregate.Function.COUNT_ROWS))
                .addAggregates(Aggregate.newBuilder().setFunction(function).setColumnIndex(columnIndex));
    }

    private static String measureQuery(List<ShardTable> tables, Supplier<ScanRequest.Builder> query) {
        long[][] nanos = new long[2][SAMPLE_COUNT];
        for (int index = 0; index < 2 * SAMPLE_COUNT; index++) {
            ScanRequest request = query.get().build();
            long startNanos = System.nanoTime();
            try (BatchIterator result =
                    Scans.scan(List.of(tables.get(index % tables.size()).acquireSnapshot()), request)) {
                Preconditions.checkState(result.readBatch() != null, "No result for %s", request);
            }
            nanos[index % 2][index / 2] = System.nanoTime() - startNanos;
        }
        return Arrays.stream(nanos)
                .map(samples -> Long.toString(Arrays.stream(samples).sorted().toArray()[SAMPLE_COUNT / 2] / 1000))
                .collect(Collectors.joining(","));
    }
}
