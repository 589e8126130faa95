package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Exports random tables with {@code sql} and loads them back. The property {@code roundTrip.seedCount} runs more seeds. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class ExportRoundTripTest {
    private static final List<String> TEXT_PARTS = List.of(
            "",
            " ",
            "\t",
            "\n",
            "\r",
            "\r\n",
            ",",
            ";",
            "|",
            "\"",
            "'",
            "\\",
            "\\N",
            "NULL",
            "NaN",
            "#",
            "{",
            "[",
            "PAR1",
            "\uFEFF",
            "\uFFFD",
            "\0",
            "\u00a0",
            "\u2028",
            "é",
            "😀",
            "007",
            "1,234",
            "01/02/2026",
            "key",
            "c1");
    private static final List<String> NAME_PREFIXES = List.of("", "", " ", "PAR1", "{", "[{", "#", "a,b;c|", "é");

    private record ColumnType(String sql, Function<Random, Object> createValue) {}

    private static final ColumnType VARCHAR = new ColumnType("VARCHAR", ExportRoundTripTest::createText);
    private static final List<ColumnType> TYPES = List.of(
            VARCHAR,
            new ColumnType("BOOLEAN", Random::nextBoolean),
            new ColumnType(
                    "INT", random -> selectValue(random, Integer.MIN_VALUE, Integer.MAX_VALUE, 0, random.nextInt())),
            new ColumnType(
                    "BIGINT", random -> selectValue(random, Long.MIN_VALUE, Long.MAX_VALUE, 0L, random.nextLong())),
            createDecimalType(38, 0),
            createDecimalType(38, 38),
            createDecimalType(30, 2),
            createDecimalType(6, 3),
            new ColumnType(
                    "DATE",
                    random -> LocalDate.ofEpochDay(selectValue(
                            random,
                            0,
                            random.nextInt(30_000),
                            random.nextInt(-4_000_000, 4_000_000),
                            random.nextInt()))),
            new ColumnType(
                    "TIMESTAMP",
                    random -> Instant.EPOCH.plus(
                            selectValue(random, -1L, 0L, random.nextLong(1L << 51), random.nextLong() / 2),
                            ChronoUnit.MICROS)),
            new ColumnType(
                    "DOUBLE",
                    random -> selectValue(
                            random,
                            Double.NaN,
                            Double.POSITIVE_INFINITY,
                            Double.NEGATIVE_INFINITY,
                            -0.0,
                            Double.MIN_VALUE,
                            Double.MAX_VALUE,
                            1.234,
                            1e23,
                            (double) random.nextLong(),
                            random.nextDouble())));

    private final TestCluster cluster;
    private final String tenantName;

    @TempDir
    Path directory;

    ExportRoundTripTest(TestCluster cluster) {
        this.cluster = cluster;
        this.tenantName = cluster.createTenantWithOrders();
    }

    @Test
    void loadsExportedTableUnchanged() throws IOException {
        try (MergepoolClient client =
                cluster.getLocalCluster().connect(cluster.getLocalCluster().loadTenantToken(tenantName))) {
            for (int seed = 0; seed < Integer.getInteger("roundTrip.seedCount", 12); seed++) {
                checkRoundTrip(client, seed);
            }
        }
    }

    private void checkRoundTrip(MergepoolClient client, int seed) throws IOException {
        Random random = new Random(seed);
        List<ColumnType> types = createColumnTypes(random, seed);
        String prefix = NAME_PREFIXES.get(seed % NAME_PREFIXES.size());
        String definition = IntStream.range(0, types.size())
                .mapToObj(index -> "\"%sc%d\" %s%s"
                        .formatted(prefix, index, types.get(index).sql(), index == 0 ? " PRIMARY KEY" : ""))
                .collect(Collectors.joining(", ", " (", ") WITH (shard_count = 1)"));
        client.execute("CREATE TABLE original" + definition);
        Map<Object, List<Object>> expectedRows = new HashMap<>();
        try (BatchWriter writer = new BatchWriter(client, "original")) {
            for (int rowIndex = 0; rowIndex < 200; rowIndex++) {
                List<Object> row = new ArrayList<>();
                types.forEach(type -> row.add(
                        !row.isEmpty() && random.nextInt(3) == 0
                                ? null
                                : type.createValue().apply(random)));
                writer.upsertRow(row.toArray());
                expectedRows.put(row.getFirst(), row);
            }
        }
        for (String format : List.of("csv", "json")) {
            String content = cluster.runCommand(
                            "sql", "--tenant", tenantName, "--format", format, "SELECT * FROM original")
                    .requireOutput();
            Path file = Files.writeString(directory.resolve("export"), content);
            client.execute("CREATE TABLE loaded" + definition);
            cluster.runCommand("load", "--tenant", tenantName, "--table=loaded", file.toString())
                    .requireOutput();

            assertThat(client.queryRows("SELECT * FROM loaded"))
                    .as("seed=%d, format=%s", seed, format)
                    .containsExactlyInAnyOrderElementsOf(expectedRows.values());
            client.execute("DROP TABLE loaded");
        }
        client.execute("DROP TABLE original");
    }

    /** Even seeds give a narrow table of text, in which whole rows are blank. Odd ones have every type. */
    private static List<ColumnType> createColumnTypes(Random random, int seed) {
        if (seed % 2 == 0) {
            return Stream.generate(() -> VARCHAR).limit(1 + seed / 2 % 3).toList();
        }
        // The last type, DOUBLE, cannot be a key.
        return Stream.concat(Stream.of(TYPES.get(random.nextInt(TYPES.size() - 1))), TYPES.stream())
                .toList();
    }

    private static ColumnType createDecimalType(int precision, int scale) {
        BigInteger limit = BigInteger.TEN.pow(precision);
        return new ColumnType("DECIMAL(%d, %d)".formatted(precision, scale), random -> {
            BigInteger digits = selectValue(
                    random,
                    BigInteger.ZERO,
                    limit.subtract(BigInteger.ONE),
                    new BigInteger(random.nextInt(128), random).mod(limit));
            return new BigDecimal(random.nextBoolean() ? digits : digits.negate(), scale);
        });
    }

    private static String createText(Random random) {
        return random.ints(random.nextInt(4), 0, TEXT_PARTS.size())
                .mapToObj(TEXT_PARTS::get)
                .collect(Collectors.joining());
    }

    @SafeVarargs
    private static <T> T selectValue(Random random, T... values) {
        return values[random.nextInt(values.length)];
    }
}
