package io.mergepool.format.index;

import static io.mergepool.format.ColumnType.BIGINT;
import static io.mergepool.format.ColumnType.VARCHAR;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generators of primary keys. */
@SuppressWarnings("ImmutableEnumChecker")
enum KeyShape {
    UUID_TEXT(List.of(VARCHAR), random -> List.of(createUuid(random))),
    UPPER_CASE_UUID(List.of(VARCHAR), random -> List.of(createUuid(random).toUpperCase(Locale.ROOT))),
    LONG_PREFIX(
            List.of(VARCHAR),
            random -> List.of("https://shop.example/catalog/" + "department/".repeat(8) + random.nextInt(20) + "/item/"
                    + random.nextLong(1L << 40))),
    EMAIL(
            List.of(VARCHAR),
            random -> List.of(createText(random, "abcdefghijklmnopqrstuvwxyz.0123456789", random.nextInt(5, 20))
                    + "@mail.example")),
    REGION_AND_UUID(List.of(VARCHAR, VARCHAR), random -> List.of("region-" + random.nextInt(32), createUuid(random))),
    METER_AND_TIME(
            List.of(BIGINT, BIGINT),
            random -> List.of(random.nextLong(2000), 1_800_000_000_000_000L + random.nextLong(1L << 45))),
    RANDOM_LONG(List.of(BIGINT), random -> List.of(random.nextLong())),
    DENSE_LONG(List.of(BIGINT), random -> List.of(random.nextLong(-3000, 3000))),
    /** Dense clusters far apart, so that the fences of many leaves and groups are equal. */
    CLUSTERED_LONG(List.of(BIGINT), random -> List.of((random.nextLong(-3, 3) << 60) + random.nextLong(500))),
    /** Many keys share their first 64 varying bits. */
    FEW_WIDE_PREFIXES(
            List.of(BIGINT, BIGINT, BIGINT),
            random -> List.of(random.nextLong(-1, 1), random.nextLong(-2, 2), random.nextLong())),
    /** More columns than a code has words. */
    MANY_COLUMNS(
            Collections.nCopies(20, BIGINT),
            random -> List.of(random.longs(20, -1, 1).boxed().toArray())),
    /** Keys of very different lengths, with zero bytes, that may differ only near their end. */
    IRREGULAR_TEXT(
            List.of(VARCHAR, BIGINT),
            random -> List.of(
                    createText(random, "a\0", 1).repeat(random.nextInt(3) * 150)
                            + createText(random, "\0\1aAfFgG9:`@\u00e9", random.nextInt(1 << random.nextInt(9))),
                    random.nextLong(3)));

    final KeyCodec keyCodec;

    private final List<ColumnType> types;
    private final Function<RandomGenerator, List<Object>> createKey;

    KeyShape(List<ColumnType> types, Function<RandomGenerator, List<Object>> createKey) {
        this.types = types;
        this.createKey = createKey;
        this.keyCodec =
                new KeyCodec(types, IntStream.range(0, types.size()).boxed().toList());
    }

    /** Returns the distinct ones of {@code count} random keys, in key order. */
    RowBatch createSortedKeys(RandomGenerator random, int count) {
        List<List<Object>> rows =
                Stream.generate(() -> createKey.apply(random)).limit(count).toList();
        BytesVector keys = keyCodec.encodeKeys(createBatch(rows.stream()));
        TreeSet<Integer> order = new TreeSet<>((left, right) -> KeyCodec.compareKeys(keys, left, keys, right));
        IntStream.range(0, count).forEach(order::add);
        return createBatch(order.stream().map(rows::get));
    }

    private RowBatch createBatch(Stream<List<Object>> rows) {
        RowBatchBuilder builder = new RowBatchBuilder(types);
        rows.forEach(row -> builder.appendValues(row, false));
        return builder.build();
    }

    private static String createUuid(RandomGenerator random) {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private static String createText(RandomGenerator random, String alphabet, int length) {
        return new String(
                random.ints(length, 0, alphabet.length()).map(alphabet::charAt).toArray(), 0, length);
    }
}
