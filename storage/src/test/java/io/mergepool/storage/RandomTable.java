package io.mergepool.storage;

import com.google.protobuf.ByteString;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A schema with every kind of value column, and random keys and values for it. */
public enum RandomTable {
    INTEGER_KEY(List.of(ColumnType.BIGINT), id -> List.of((id * 2654435761L) % (1L << 31) - (1L << 30))),
    COMPOSITE_KEY(
            List.of(ColumnType.DATE, ColumnType.BIGINT),
            id -> List.of(LocalDate.ofEpochDay(250 + id / 500), 7_000_000_000L + id)),
    STRING_KEY(
            List.of(ColumnType.VARCHAR, ColumnType.INT),
            id -> List.of("https://example.com/\0/" + "x".repeat(id % 3 * 9) + id / 6, id % 2));

    @SuppressWarnings("ImmutableEnumChecker")
    public final TableSchema schema;

    @SuppressWarnings("ImmutableEnumChecker")
    private final IntFunction<List<Object>> createKey;

    RandomTable(List<ColumnType> keyTypes, IntFunction<List<Object>> createKey) {
        this.createKey = createKey;
        List<Column> columns = new ArrayList<>();
        keyTypes.forEach(type -> columns.add(new Column("key" + columns.size(), type, false)));
        for (ColumnType type : getValueTypes()) {
            columns.add(new Column("value" + columns.size(), type, true));
        }
        schema = new TableSchema(
                columns, IntStream.range(0, keyTypes.size()).boxed().toList(), OptionalInt.empty());
    }

    private static List<ColumnType> getValueTypes() {
        return List.of(
                ColumnType.INT,
                ColumnType.BIGINT,
                ColumnType.DOUBLE,
                ColumnType.VARCHAR,
                ColumnType.VARCHAR,
                ColumnType.createDecimal(30, 2),
                ColumnType.BOOLEAN);
    }

    List<Object> createRow(int id, SplittableRandom random) {
        List<Object> row = new ArrayList<>(createKey.apply(id));
        int keyCount = row.size();
        // The INT column follows the key, so that page statistics can prune.
        row.add(id / 700);
        row.add(
                random.nextInt(4) > 0
                        ? random.nextLong(-3, 4)
                        : List.of(Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE - 1)
                                .get(random.nextInt(3)));
        row.add(
                id % 4000 == 7
                        ? Double.NaN
                        : List.of(-0.0, 0.0, 1.5, -2.25, 1024.0).get(random.nextInt(5)));
        row.add(List.of("", "paid", "placed", "é").get(random.nextInt(4)));
        row.add("text-" + random.nextInt(100_000));
        row.add(new BigDecimal(BigInteger.valueOf(random.nextInt(-5, 6)).shiftLeft(random.nextBoolean() ? 0 : 80), 2));
        row.add(random.nextBoolean());
        for (int columnIndex = keyCount + 1; columnIndex < row.size(); columnIndex++) {
            if (random.nextInt(10) == 0) {
                row.set(columnIndex, null);
            }
        }
        return row;
    }

    ByteString encodeKey(List<Object> row, int keyColumnCount) {
        return ByteString.copyFrom(new KeyCodec(schema)
                .encodePrefix(IntStream.range(0, keyColumnCount)
                        .mapToObj(index ->
                                Values.toScalar(schema.columns().get(index).type(), row.get(index)))
                        .toList()));
    }

    ByteString encodeKey(List<Object> row) {
        return encodeKey(row, schema.keyColumnIndexes().size());
    }
}
