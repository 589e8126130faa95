package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.shard.wal.CommitMessages;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.Scans;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The table of a simulation. A row is identified by its id alone; its day is derived from the id. The millions of its value are the number of added columns in which it is not NULL. */
record TestTable(TableSchema schema) {
    /** The columns that writes change. */
    record Row(long value, long counter) {
        Row incrementValue() {
            return new Row(value + 1, counter);
        }
    }

    enum Layout {
        PARTITIONED_BY_FIRST_KEY,
        PARTITIONED_BY_SECOND_KEY,
        STRING_KEY
    }

    static final int VALUES_PER_WIDTH = 1_000_000;

    private static final int FIRST_ADDED_INDEX = 5;
    private static final int MAX_ADDED_COLUMN_COUNT = 8;

    private static final int ID_INDEX = 1;
    private static final int VALUE_INDEX = 3;
    private static final int COUNTER_INDEX = 4;
    static final int IDS_PER_DAY = 16;

    static TestTable createTable(Layout layout) {
        List<Column> columns = List.of(
                new Column("day", ColumnType.BIGINT, false),
                new Column("id", ColumnType.BIGINT, false),
                new Column("name", ColumnType.VARCHAR, false),
                new Column("value", ColumnType.BIGINT, true),
                new Column("counter", ColumnType.BIGINT, true));
        return new TestTable(
                switch (layout) {
                    case PARTITIONED_BY_FIRST_KEY -> new TableSchema(columns, List.of(0, 1), OptionalInt.of(0));
                    case PARTITIONED_BY_SECOND_KEY -> new TableSchema(columns, List.of(2, 0), OptionalInt.of(0));
                    case STRING_KEY -> new TableSchema(columns, List.of(2), OptionalInt.empty());
                });
    }

    /** Returns the table with its value as the version column. */
    TestTable addVersioning(Duration tombstoneRetention) {
        SchemaMessage.Builder message = schema.toMessage().toBuilder();
        message.getColumnsBuilder(VALUE_INDEX).setIsNullable(false);
        message.getVersioningBuilder()
                .setColumnIndex(VALUE_INDEX)
                .setTombstoneRetentionSeconds(tombstoneRetention.toSeconds());
        return new TestTable(TableSchema.fromMessage(message.build()));
    }

    /** @param day empty for all days */
    static boolean isInDay(long id, OptionalLong day) {
        return day.isEmpty() || id / IDS_PER_DAY == day.getAsLong();
    }

    /** Returns all of {@code rows} as the batch of one shard. */
    ShardBatch createShardBatch(int shardIndex, RowBatch rows) {
        return CommitMessages.createBatches(rows, new KeyCodec(schema), 1).getFirst().toBuilder()
                .setShardIndex(shardIndex)
                .build();
    }

    long computeKeyHash(long id) {
        return createShardBatch(0, createBatch(List.of(Map.entry(id, Optional.empty()))))
                .getKeyHashes()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .getLong();
    }

    int countAddedColumns() {
        return schema.columns().size() - FIRST_ADDED_INDEX;
    }

    /** Returns the table with one more column, up to a limit. Added columns are alternately text and integers. */
    TestTable addColumn() {
        List<Column> columns = new ArrayList<>(schema.columns());
        if (countAddedColumns() < MAX_ADDED_COLUMN_COUNT) {
            columns.add(new Column(
                    "added" + columns.size(), columns.size() % 2 == 0 ? ColumnType.BIGINT : ColumnType.VARCHAR, true));
        }
        return new TestTable(new TableSchema(
                columns,
                schema.keyColumnIndexes(),
                schema.partitionColumnIndex(),
                schema.versioning(),
                schema.distributionColumnCount()));
    }

    private @Nullable Object getAddedValue(long value, int columnIndex) {
        if (columnIndex - FIRST_ADDED_INDEX >= value / VALUES_PER_WIDTH) {
            return null;
        }
        return schema.columns().get(columnIndex).type().isBytes() ? (Object) ("#" + value) : value;
    }

    private ScanRequest createFullScan() {
        return ScanRequest.newBuilder()
                .addAllColumnIndexes(schema.listVisibleIndexes())
                .build();
    }

    /** @param changes an empty value deletes its id */
    RowBatch createBatch(List<Map.Entry<Long, Optional<Row>>> changes) {
        return createBatch(changes, _ -> 0);
    }

    /** @param getTombstoneValue by index in {@code changes} */
    RowBatch createBatch(List<Map.Entry<Long, Optional<Row>>> changes, IntToLongFunction getTombstoneValue) {
        RowBatchBuilder batch = new RowBatchBuilder(schema.getColumnTypes());
        for (int index = 0; index < changes.size(); index++) {
            Map.Entry<Long, Optional<Row>> change = changes.get(index);
            long id = change.getKey();
            Row row = change.getValue().orElse(new Row(getTombstoneValue.applyAsLong(index), 0));
            List<@Nullable Object> values =
                    new ArrayList<>(List.of(id / IDS_PER_DAY, id, Long.reverse(id) + "#", row.value(), row.counter()));
            while (values.size() < schema.columns().size()) {
                values.add(getAddedValue(row.value(), values.size()));
            }
            batch.appendValues(values, change.getValue().isEmpty());
        }
        return batch.build();
    }

    static List<Map.Entry<Long, Optional<Row>>> listChanges(RowBatch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(index -> Map.entry(
                        getLong(batch, ID_INDEX, index),
                        batch.isTombstone(index)
                                ? Optional.<Row>empty()
                                : Optional.of(new Row(
                                        getLong(batch, VALUE_INDEX, index), getLong(batch, COUNTER_INDEX, index)))))
                .toList();
    }

    private static long getLong(RowBatch batch, int columnIndex, int rowIndex) {
        return ((LongVector) batch.columns().get(columnIndex)).values()[rowIndex];
    }

    static void applyChanges(Map<Long, Row> rows, List<Map.Entry<Long, Optional<Row>>> changes) {
        changes.forEach(change -> change.getValue()
                .ifPresentOrElse(row -> rows.put(change.getKey(), row), () -> rows.remove(change.getKey())));
    }

    /** Scans and closes {@code snapshot}. */
    static Map<Long, Row> readRows(Simulator simulator, ShardSnapshot snapshot) {
        Map<Long, Row> rows = new TreeMap<>();
        TestTable table = new TestTable(snapshot.schema);
        try (BatchIterator batches = Scans.scan(List.of(snapshot), table.createFullScan())) {
            for (RowBatch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                table.checkAddedColumns(simulator, batch);
                for (Map.Entry<Long, Optional<Row>> row : listChanges(batch)) {
                    simulator.checkInvariant(
                            rows.put(row.getKey(), row.getValue().orElseThrow()) == null,
                            Invariant.ANSWERS_EQUAL_REFERENCE,
                            () -> "id " + row.getKey() + " is duplicated");
                }
            }
        }
        return rows;
    }

    private void checkAddedColumns(Simulator simulator, RowBatch batch) {
        for (List<@Nullable Object> row : RowBatches.toObjects(batch, schema.getColumnTypes())) {
            long value = (Long) requireNonNull(row.get(VALUE_INDEX));
            simulator.checkInvariant(
                    IntStream.range(FIRST_ADDED_INDEX, row.size())
                            .allMatch(index -> Objects.equals(row.get(index), getAddedValue(value, index))),
                    Invariant.ANSWERS_EQUAL_REFERENCE,
                    () -> "row " + row + " has a wrong value in an added column");
        }
    }

    /** Returns the result of {@code change} for each row whose id matches. A tombstone has the version of its row. */
    RowBatch changeRows(Map<Long, Row> rows, Predicate<Long> idFilter, Function<Row, Optional<Row>> change) {
        List<Map.Entry<Long, Row>> matches = rows.entrySet().stream()
                .filter(row -> idFilter.test(row.getKey()))
                .toList();
        return createBatch(
                matches.stream()
                        .map(row -> Map.entry(row.getKey(), change.apply(row.getValue())))
                        .toList(),
                index -> matches.get(index).getValue().value());
    }
}
