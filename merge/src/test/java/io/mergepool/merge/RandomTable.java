package io.mergepool.merge;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A seeded schema with every type, and rows whose distributions reach every encoding. */
final class RandomTable {
    static final List<ColumnType> TYPES = List.of(
            ColumnType.BOOLEAN,
            ColumnType.INT,
            ColumnType.BIGINT,
            ColumnType.DOUBLE,
            ColumnType.VARCHAR,
            ColumnType.DATE,
            ColumnType.TIMESTAMP,
            ColumnType.createDecimal(18, 2),
            ColumnType.createDecimal(38, 6));

    private static final String[] CHARACTERS = {"a", "b", "z", "0", " ", "\0", "\1", "é", "\uFFFD", "😀", "\uDBFF\uDFFF"
    };
    private static final double[] SPECIAL_DOUBLES = {
        0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, -Double.MAX_VALUE
    };

    record Row(List<Object> values, boolean isTombstone, long sequence) {}

    final Random random;
    final TableSchema schema;
    private final List<Function<Integer, Object>> generators = new ArrayList<>();
    private final List<List<Object>> generatedRows = new ArrayList<>();
    private long lastSequence;

    RandomTable(long seed) {
        this(seed, false);
    }

    /** @param hasDocuments adds a last column of text that is long enough to be compressed value by value */
    RandomTable(long seed, boolean hasDocuments) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<ColumnType> types = new ArrayList<>(TYPES);
        types.addAll(List.of(ColumnType.VARCHAR, ColumnType.VARCHAR, ColumnType.BIGINT));
        Collections.shuffle(types, random);
        List<Integer> keyIndexes = new ArrayList<>(IntStream.range(0, types.size())
                .filter(index -> types.get(index).kind() != TypeKind.DOUBLE)
                .boxed()
                .toList());
        Collections.shuffle(keyIndexes, random);
        keyIndexes = keyIndexes.subList(0, 1 + random.nextInt(3));
        int partitionIndex = keyIndexes.size() > 1 ? keyIndexes.get(random.nextInt(keyIndexes.size())) : -1;
        List<Column> columns = new ArrayList<>();
        for (ColumnType type : types) {
            int columnIndex = columns.size();
            boolean isNullable = !keyIndexes.contains(columnIndex) && random.nextBoolean();
            columns.add(new Column("c" + columnIndex, type, isNullable));
            int cardinality = columnIndex == partitionIndex
                    ? selectValue(3, 12, 400)
                    : keyIndexes.contains(columnIndex) ? selectValue(0, 0, 5_000) : selectValue(0, 0, 1, 7, 3_000);
            Function<Integer, Object> generator = limitCardinality(createGenerator(type), cardinality);
            generators.add(isNullable ? addNulls(generator) : generator);
        }
        if (hasDocuments) {
            columns.add(new Column("document", ColumnType.VARCHAR, true));
            // Inputs alternate between long and short values, so that merges meet both forms of page.
            generators.add(rowNumber -> random.nextInt(4) == 0
                    ? null
                    : generateDocument(random, random.nextInt(rowNumber / 1_000 % 3 == 2 ? 5 : 150)));
        }
        schema = new TableSchema(
                columns, keyIndexes, partitionIndex < 0 ? OptionalInt.empty() : OptionalInt.of(partitionIndex));
    }

    @SafeVarargs
    final <T> T selectValue(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private Function<Integer, Object> limitCardinality(Function<Integer, Object> generator, int cardinality) {
        if (cardinality == 0) {
            return generator;
        }
        List<Object> values =
                IntStream.range(0, cardinality).boxed().map(generator).toList();
        return _ -> values.get(random.nextInt(1 + random.nextInt(cardinality)));
    }

    private Function<Integer, Object> addNulls(Function<Integer, Object> generator) {
        double nullFraction = selectValue(0.0, 0.01, 0.5, 0.98, 0.9995, 1.0);
        return rowNumber -> random.nextDouble() < nullFraction ? null : generator.apply(rowNumber);
    }

    private Function<Integer, Object> createGenerator(ColumnType type) {
        boolean hasExtremes = random.nextBoolean();
        if (type.kind() == TypeKind.VARCHAR) {
            String prefix = selectValue("", "", "https://example.com/" + "é".repeat(random.nextInt(40)));
            int maxLength = selectValue(3, 10, 40);
            return _ -> prefix + generateText(hasExtremes && random.nextInt(2_000) == 0 ? 70_000 : maxLength);
        }
        if (type.kind() == TypeKind.DOUBLE) {
            return _ -> hasExtremes && random.nextInt(500) == 0
                    ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
                    : random.nextGaussian();
        }
        if (type.kind() == TypeKind.BOOLEAN) {
            return _ -> random.nextBoolean();
        }
        BigInteger max = switch (type.kind()) {
            case DECIMAL -> BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE);
            case INT, DATE -> BigInteger.valueOf(Integer.MAX_VALUE);
            default -> BigInteger.valueOf(Long.MAX_VALUE);
        };
        BigInteger min = type.kind() == TypeKind.DECIMAL ? max.negate() : max.not();
        int bitCount = Math.min(max.bitLength() - 1, selectValue(4, 17, 29, 30, 54, 55, 1 + random.nextInt(126)));
        boolean isAscending = random.nextInt(3) == 0;
        return rowNumber -> {
            BigInteger value = isAscending
                    ? BigInteger.valueOf(3L * rowNumber + random.nextInt(3) - 1_000)
                    : new BigInteger(bitCount + 1, random).subtract(BigInteger.ONE.shiftLeft(bitCount));
            if (hasExtremes && random.nextInt(3_000) == 0) {
                value = random.nextBoolean() ? min : max;
            }
            return type.isWideDecimal()
                    ? new BigDecimal(value, type.scale())
                    : Values.fromLong(type, value.longValue());
        };
    }

    static String generateDocument(Random random, int itemCount) {
        return random.ints(itemCount, 0, 1_000_000_000)
                .mapToObj(amount -> "{\"amount\": " + amount + "}")
                .collect(Collectors.joining(", "));
    }

    private String generateText(int maxLength) {
        StringBuilder text = new StringBuilder();
        for (int remaining = random.nextInt(maxLength + 1); remaining > 0; remaining--) {
            text.append(CHARACTERS[random.nextInt(CHARACTERS.length)]);
        }
        return text.toString();
    }

    /** Returns inserts, updates and tombstones with the next sequences. */
    List<Row> generateRows(int rowCount) {
        List<Row> rows = new ArrayList<>();
        while (rows.size() < rowCount) {
            boolean isTombstone = random.nextInt(12) == 0;
            List<Object> earlierRow = !generatedRows.isEmpty() && random.nextInt(3) == 0
                    ? generatedRows.get(random.nextInt(generatedRows.size()))
                    : null;
            List<Object> values = new ArrayList<>();
            for (Function<Integer, Object> generator : generators) {
                boolean isKey = schema.keyColumnIndexes().contains(values.size());
                if (isKey && earlierRow != null) {
                    values.add(earlierRow.get(values.size()));
                } else {
                    values.add(isTombstone && !isKey ? null : generator.apply(generatedRows.size()));
                }
            }
            generatedRows.add(values);
            rows.add(new Row(values, isTombstone, ++lastSequence));
        }
        return rows;
    }

    RowBatch toBatch(List<Row> rows) {
        RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes());
        rows.forEach(row -> builder.appendValues(row.values(), row.isTombstone()));
        return builder.build();
    }

    /** Returns the key order, computed from the Java values and independently of the normalized keys. */
    Comparator<Row> getKeyOrder() {
        return (left, right) -> {
            for (int columnIndex : schema.keyColumnIndexes()) {
                int order = compareValues(
                        left.values().get(columnIndex), right.values().get(columnIndex));
                if (order != 0) {
                    return order;
                }
            }
            return 0;
        };
    }

    @SuppressWarnings("unchecked")
    static int compareValues(Object left, Object right) {
        return left instanceof String text
                ? Arrays.compareUnsigned(
                        Values.toBytes(ColumnType.VARCHAR, text), Values.toBytes(ColumnType.VARCHAR, right))
                : ((Comparable<Object>) left).compareTo(right);
    }

    /** Returns the newest row of each key, in key order. */
    List<Row> selectNewestRows(List<Row> rows) {
        Comparator<Row> keyOrder = getKeyOrder();
        List<Row> newestRows = new ArrayList<>();
        for (Row row :
                rows.stream().sorted(keyOrder.thenComparingLong(Row::sequence)).toList()) {
            if (!newestRows.isEmpty() && keyOrder.compare(newestRows.getLast(), row) == 0) {
                newestRows.removeLast();
            }
            newestRows.add(row);
        }
        return newestRows;
    }
}
