package io.mergepool.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.SyncPutListener;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.Decimal256Vector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk ingest from Arrow's Java client. */
class IngestTest {
    private static final ArrowType INT64 = new ArrowType.Int(64, true);
    private static final ArrowType TEXT = ArrowType.Utf8.INSTANCE;
    private static final ArrowType DECIMAL256 = new ArrowType.Decimal(76, 38, 256);

    private SqlServerFixture server;

    private record ArrowColumn(String name, ArrowType type, List<Object> values) {}

    @BeforeEach
    void createTable() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate(
                "CREATE TABLE t (k BIGINT PRIMARY KEY, s VARCHAR, i INT, n DECIMAL(5, 2), w DECIMAL(30, 2), x DOUBLE, d DATE, u TIMESTAMP)");
    }

    @AfterEach
    void stopServer() throws Exception {
        server.close();
    }

    static Stream<Arguments> listConversions() {
        return Stream.of(
                Arguments.of("i", new ArrowType.Int(8, true), -5L, "-5"),
                Arguments.of("i", new ArrowType.Int(16, false), 65535L, "65535"),
                Arguments.of("i", INT64, -2147483648L, "-2147483648"),
                Arguments.of("i", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE), 3.0, "3"),
                Arguments.of("w", new ArrowType.Int(64, false), -1L, "18446744073709551615.00"),
                Arguments.of("n", new ArrowType.Decimal(38, 4, 128), new BigDecimal("-999.9900"), "-999.99"),
                Arguments.of("n", new ArrowType.Decimal(3, 2, 128), new BigDecimal("-1.25"), "-1.25"),
                Arguments.of(
                        "w",
                        new ArrowType.Decimal(50, 2, 256),
                        new BigDecimal("-1234567890123456789012.34"),
                        "-1234567890123456789012.34"),
                Arguments.of("n", DECIMAL256, new BigDecimal("-999.99").setScale(38), "-999.99"),
                Arguments.of("n", DECIMAL256, BigDecimal.ZERO.setScale(38), "0.00"),
                Arguments.of("i", DECIMAL256, new BigDecimal("2147483647").setScale(38), "2147483647"),
                Arguments.of("x", DECIMAL256, new BigDecimal("1." + "3".repeat(38)), "1.3333333333333333"),
                Arguments.of("w", new ArrowType.Decimal(76, 50, 256), new BigDecimal("1.25").setScale(50), "1.25"),
                Arguments.of("i", new ArrowType.Decimal(5, -2, 128), new BigDecimal("-12e2"), "-1200"),
                Arguments.of("n", TEXT, "12.5", "12.50"),
                Arguments.of("x", new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE), 0.5, "0.5"),
                Arguments.of("x", INT64, 7L, "7.0"),
                Arguments.of("x", new ArrowType.Int(64, false), Long.MIN_VALUE, "9.223372036854776E18"),
                Arguments.of("x", new ArrowType.Decimal(3, 1, 128), new BigDecimal("0.1"), "0.1"),
                Arguments.of("x", TEXT, "1e300", "1.0E300"),
                Arguments.of("x", TEXT, "-inf", "-Infinity"),
                Arguments.of("x", TEXT, "NaN", "NaN"),
                Arguments.of("u", TEXT, "2026-01-01 00:00:00.123456000", "2026-01-01T00:00:00.123456"),
                Arguments.of("s", ArrowType.LargeUtf8.INSTANCE, "é😀", "é😀"),
                Arguments.of("s", ArrowType.Utf8View.INSTANCE, "short", "short"),
                Arguments.of("s", ArrowType.Utf8View.INSTANCE, "longer than twelve bytes", "longer than twelve bytes"),
                Arguments.of("d", new ArrowType.Date(DateUnit.MILLISECOND), -86_400_000L, "1969-12-31"),
                Arguments.of(
                        "u",
                        new ArrowType.Timestamp(TimeUnit.NANOSECOND, "Asia/Tokyo"),
                        1000L,
                        "1970-01-01T00:00:00.000001"),
                Arguments.of("u", new ArrowType.Timestamp(TimeUnit.SECOND, null), 61L, "1970-01-01T00:01:01"),
                Arguments.of("u", TEXT, "2026-11-11T01:00:00+01:00", "2026-11-11T00:00"),
                Arguments.of("d", ArrowType.Null.INSTANCE, null, "null"));
    }

    @ParameterizedTest
    @MethodSource("listConversions")
    void convertsWithoutLoss(String column, ArrowType type, Object value, String expected) throws Exception {
        ingestBatches(
                Map.of(),
                List.of(List.of(
                        createColumn(column.toUpperCase(Locale.ROOT), type, null, value),
                        createColumn("k", INT64, 1L, 2L))));
        assertThat(server.queryText("SELECT " + column + " FROM t ORDER BY k")).isEqualTo("null;" + expected);
    }

    static Stream<Arguments> listBadValues() {
        return Stream.of(
                Arguments.of("i", INT64, 1L << 31, "Row 2, column i: Type INT cannot hold the value '2147483648'"),
                Arguments.of(
                        "n",
                        new ArrowType.Decimal(10, 2, 128),
                        new BigDecimal("1000.00"),
                        "Row 2, column n: Type DECIMAL(5, 2)"),
                Arguments.of(
                        "n",
                        new ArrowType.Decimal(10, 3, 128),
                        new BigDecimal("1.001"),
                        "cannot hold the value '1.001'"),
                Arguments.of(
                        "n",
                        new ArrowType.Decimal(5, 2, 128),
                        100_000L,
                        "more digits than its Arrow type DECIMAL(5, 2)"),
                Arguments.of(
                        "n",
                        DECIMAL256,
                        new BigDecimal("1000").setScale(38),
                        "Row 2, column n: Type DECIMAL(5, 2) cannot hold"),
                Arguments.of(
                        "w",
                        DECIMAL256,
                        BigDecimal.ONE.add(new BigDecimal("1e-38")),
                        "Row 2, column w: Type DECIMAL(30, 2) cannot hold"),
                Arguments.of(
                        "x", DECIMAL256, new BigDecimal("9007199254740993").setScale(38), "Type DOUBLE cannot hold"),
                Arguments.of(
                        "s",
                        DECIMAL256,
                        BigDecimal.ONE.setScale(38),
                        "Expected a value of type VARCHAR, found one of type DECIMAL"),
                Arguments.of("i", new ArrowType.Decimal(5, -2, 128), 100_000L, "more digits than its Arrow type"),
                Arguments.of("x", INT64, (1L << 53) + 1, "Type DOUBLE cannot hold"),
                Arguments.of("x", new ArrowType.Int(64, false), (1L << 53) + 1, "Type DOUBLE cannot hold"),
                Arguments.of(
                        "x",
                        new ArrowType.Decimal(18, 2, 128),
                        new BigDecimal("9007199254740993.00"),
                        "Type DOUBLE cannot hold"),
                Arguments.of("x", TEXT, "-9007199254740993", "Type DOUBLE cannot hold"),
                Arguments.of("u", TEXT, "2026-01-01 00:00:00.123456789", "Type TIMESTAMP cannot hold"),
                Arguments.of("d", TEXT, "2026-01-01 00:00:00.000000001", "Type DATE cannot hold"),
                Arguments.of("s", TEXT, new byte[] {(byte) 0xC3, 0x28}, "Row 2, column s: the text is not valid UTF-8"),
                Arguments.of(
                        "s",
                        TEXT,
                        new byte[SqlLimits.MAX_VALUE_BYTES + 1],
                        "Row 2: the value of column s has 1048577 bytes; the limit is 1048576"),
                Arguments.of("s", INT64, 1L, "Expected a value of type VARCHAR, found one of type BIGINT"),
                Arguments.of(
                        "u", new ArrowType.Timestamp(TimeUnit.NANOSECOND, null), 1L, "more precise than TIMESTAMP"),
                Arguments.of("u", new ArrowType.Timestamp(TimeUnit.SECOND, null), Long.MAX_VALUE, "out of range"),
                Arguments.of("d", TEXT, "2026-02-30", "'2026-02-30' is not a valid DATE"),
                Arguments.of(
                        "s",
                        ArrowType.Binary.INSTANCE,
                        new byte[1],
                        "The Arrow type Binary of column s is not supported"),
                Arguments.of("missing", TEXT, "a", "Table t has no column 'missing'"),
                Arguments.of("K", INT64, 1L, "Column K is given more than once"));
    }

    @ParameterizedTest
    @MethodSource("listBadValues")
    void writesNothingIfAnyBatchIsInvalid(String column, ArrowType type, Object value, String expectedMessage) {
        List<List<ArrowColumn>> batches = List.of(
                List.of(createColumn("k", INT64, 1L), createColumn(column, type, (Object) null)),
                List.of(createColumn("k", INT64, 2L), createColumn(column, type, value)));
        assertThatThrownBy(() -> ingestBatches(Map.of(), batches))
                .isInstanceOfSatisfying(
                        FlightRuntimeException.class,
                        error -> assertThat(error.status().code()).isEqualTo(FlightStatusCode.INVALID_ARGUMENT))
                .hasMessageContaining(expectedMessage);
        assertThat(server.warehouse.writeCount).hasValue(0);
    }

    @Test
    void appliesTombstonesInOrderAndLetsThemOmitRequiredColumns() throws Exception {
        server.executeUpdate("DROP TABLE t");
        server.executeUpdate("CREATE TABLE t (k BIGINT PRIMARY KEY, s VARCHAR NOT NULL)");
        ingestBatches(
                Map.of(),
                List.of(List.of(
                        createColumn("k", INT64, 1L, 2L, 1L, 3L),
                        createColumn("s", TEXT, "a", "b", null, "c"),
                        createColumn("_deleted", ArrowType.Bool.INSTANCE, false, null, true, false))));
        ingestBatches(
                Map.of(),
                List.of(List.of(
                        createColumn("k", INT64, 3L), createColumn("_deleted", ArrowType.Bool.INSTANCE, true))));
        assertThat(server.queryText("SELECT * FROM t")).isEqualTo("2|b");
        assertThatThrownBy(() -> ingestBatches(Map.of(), List.of(List.of(createColumn("k", INT64, 5L)))))
                .hasMessageContaining("Row 1: NOT NULL column s cannot be NULL or absent");
        assertThatThrownBy(() -> ingestBatches(
                        Map.of(), List.of(List.of(createColumn("_deleted", ArrowType.Bool.INSTANCE, true)))))
                .hasMessageContaining("key column k cannot be NULL");
    }

    @Test
    void treatsAllBatchesOfRequestAsOneIdempotentWrite() throws Exception {
        List<List<ArrowColumn>> batches = List.of(
                List.of(createColumn("k", INT64, 1L)),
                List.of(createColumn("k", INT64)),
                List.of(createColumn("k", INT64, 2L)));
        assertThat(ingestBatches(Map.of("producer_id", "p", "batch_number", "1"), batches))
                .isEqualTo(2);
        assertThat(server.warehouse.writeCount).hasValue(1);
        server.executeUpdate("DELETE FROM t WHERE k = 2");
        assertThat(ingestBatches(Map.of(), batches, "producer_id", "p", "batch_number", "1"))
                .isEqualTo(2);
        assertThat(server.queryText("SELECT k FROM t")).isEqualTo("1");
        assertThatThrownBy(() -> ingestBatches(Map.of("producer_id", "p"), batches))
                .hasMessageContaining("batch_number=null");
        assertThatThrownBy(() -> ingestBatches(Map.of("producerid", "p"), batches))
                .hasMessageContaining("Unknown ingest option 'producerid'");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsLargeRequestWholeOrNotAtAll(boolean hasRequestId) throws Exception {
        Map<String, String> options = hasRequestId ? Map.of("producer_id", "p", "batch_number", "1") : Map.of();
        byte[] text = new byte[SqlLimits.MAX_VALUE_BYTES];
        List<List<ArrowColumn>> batches = new ArrayList<>(
                Collections.nCopies(70, List.of(createColumn("k", INT64, 1L), createColumn("s", TEXT, (Object) text))));
        batches.add(List.of(createColumn("k", INT64, (Object) null), createColumn("s", TEXT, "")));
        assertThatThrownBy(() -> ingestBatches(options, batches)).hasMessageContaining("Row 71");
        assertThat(server.warehouse.writeCount).hasValue(0);

        batches.removeLast();
        assertThat(ingestBatches(options, batches)).isEqualTo(70);
        assertThat(server.warehouse.writeCount).hasValue(1);
    }

    @Test
    void reportsBackpressureWithRetryAfter() {
        server.warehouse.writeError =
                new MergepoolException(ErrorCode.RETRY_LATER, "Backlog is at its bound", null, Duration.ofMillis(250));
        assertThatThrownBy(() -> ingestBatches(Map.of(), List.of(List.of(createColumn("k", INT64, 1L)))))
                .isInstanceOfSatisfying(FlightRuntimeException.class, error -> {
                    assertThat(error.status().code()).isEqualTo(FlightStatusCode.RESOURCE_EXHAUSTED);
                    assertThat(error.status().metadata().get(GrpcErrors.RETRY_AFTER_TRAILER))
                            .isEqualTo("250");
                })
                .hasMessageContainingAll("Backlog is at its bound", "250 ms");
    }

    @Test
    void writesToTableThatAnotherNodeCreatedAgain() throws Exception {
        TableDefinition droppedTable = server.warehouse.findTable("acme", "t").orElseThrow();
        server.executeUpdate("DROP TABLE t");
        server.executeUpdate("CREATE TABLE t (s VARCHAR, k INT PRIMARY KEY)");
        server.warehouse.staleTable = droppedTable;
        ingestBatches(Map.of(), List.of(List.of(createColumn("k", INT64, 1L), createColumn("s", TEXT, "a"))));
        server.warehouse.staleTable = droppedTable;
        assertThat(server.queryText("SELECT * FROM t")).isEqualTo("a|1");
    }

    @Test
    void repeatsSingleRowBatchesOnTableThatWasCreatedAgain() throws Exception {
        TableDefinition droppedTable = server.warehouse.findTable("acme", "t").orElseThrow();
        server.executeUpdate("DROP TABLE t");
        server.executeUpdate("CREATE TABLE t (i VARCHAR, k INT PRIMARY KEY)");
        server.warehouse.staleTable = droppedTable;
        List<List<ArrowColumn>> batches = LongStream.range(0, 1000)
                .mapToObj(index -> List.of(createColumn("k", INT64, index % 900), createColumn("i", TEXT, "0" + index)))
                .toList();
        assertThat(ingestBatches(Map.of(), batches)).isEqualTo(1000);
        assertThat(server.queryText("SELECT count(*), min(CAST(i AS INT)), max(i) FROM t"))
                .isEqualTo("900|100|0999");
    }

    @Test
    void retainsFewVectorsOfSingleRowBatches() throws Exception {
        int batchCount = 20_000;
        long initialVectorCount = countLiveVectors();
        try (VectorSchemaRoot root = VectorSchemaRoot.of(
                        createVector(createColumn("k", INT64, 1L), null),
                        createVector(createColumn("s", TEXT, ""), null));
                SyncPutListener responses = new SyncPutListener()) {
            FlightClient.ClientStreamListener stream = server.flightClient.startPut(
                    createDescriptor(Map.of()), root, responses, SqlServerFixture.createHeaders("acme"));
            for (int index = 0; index < batchCount; index++) {
                stream.putNext();
            }
            // A row of t has 56 bytes.
            SqlServerFixture.waitUntil(() -> server.getReservedBytes() >= 56L * batchCount);
            long vectorCount = countLiveVectors() - initialVectorCount;
            stream.completed();
            stream.getResult();
            assertThat(vectorCount).isLessThan(batchCount / 4);
        }
        assertThat(server.warehouse.writeCount).hasValue(1);
    }

    private static long countLiveVectors() throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return Pattern.compile("(\\d+) +\\d+ +" + Pattern.quote(LongVector.class.getName()))
                .matcher(histogram)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    @Test
    void decodesDictionaries() throws Exception {
        DictionaryEncoding encoding = new DictionaryEncoding(7, false, new ArrowType.Int(8, true));
        try (FieldVector entries = createVector(createColumn("entries", TEXT, "a", null, "é"), null);
                VectorSchemaRoot root = VectorSchemaRoot.of(
                        createVector(createColumn("k", INT64, 1L, 2L, 3L, 4L), null),
                        createVector(createColumn("s", encoding.getIndexType(), 2L, null, 1L, 0L), encoding));
                SyncPutListener responses = new SyncPutListener()) {
            FlightClient.ClientStreamListener stream = server.flightClient.startPut(
                    createDescriptor(Map.of()),
                    root,
                    new DictionaryProvider.MapDictionaryProvider(new Dictionary(entries, encoding)),
                    responses,
                    SqlServerFixture.createHeaders("acme"));
            stream.putNext();
            stream.completed();
            stream.getResult();
        }
        assertThat(server.queryText("SELECT s FROM t ORDER BY k")).isEqualTo("é;null;null;a");
    }

    @Test
    void writesNothingIfClientAbandonsStream() throws Exception {
        try (VectorSchemaRoot root = VectorSchemaRoot.of(createVector(createColumn("k", INT64, 1L), null));
                SyncPutListener responses = new SyncPutListener()) {
            FlightClient.ClientStreamListener stream = server.flightClient.startPut(
                    createDescriptor(Map.of()), root, responses, SqlServerFixture.createHeaders("acme"));
            stream.putNext();
            SqlServerFixture.waitUntil(() -> server.getReservedBytes() > 0);
            stream.error(new IllegalStateException("The producer failed"));
            server.waitUntilReleased();
        }
        assertThat(server.warehouse.writeCount).hasValue(0);
    }

    private static ArrowColumn createColumn(String name, ArrowType type, Object... values) {
        return new ArrowColumn(name, type, Arrays.asList(values));
    }

    private static FlightDescriptor createDescriptor(Map<String, String> options) {
        return FlightDescriptor.command(Any.pack(CommandStatementIngest.newBuilder()
                        .setTable("T")
                        .putAllOptions(options)
                        .build())
                .toByteArray());
    }

    private long ingestBatches(Map<String, String> options, List<List<ArrowColumn>> batches, String... headers)
            throws Exception {
        Schema schema = new Schema(batches.getFirst().stream()
                .map(column -> Field.nullable(column.name(), column.type()))
                .toList());
        try (VectorSchemaRoot root = VectorSchemaRoot.create(schema, server.allocator);
                SyncPutListener responses = new SyncPutListener()) {
            FlightClient.ClientStreamListener stream = server.flightClient.startPut(
                    createDescriptor(options), root, responses, SqlServerFixture.createHeaders("acme", headers));
            for (List<ArrowColumn> batch : batches) {
                for (int index = 0; index < batch.size(); index++) {
                    fillVector(root.getVector(index), batch.get(index).values());
                }
                root.setRowCount(batch.getFirst().values().size());
                stream.putNext();
            }
            stream.completed();
            stream.getResult();
            try (PutResult result = responses.read()) {
                return FlightSql.DoPutUpdateResult.parseFrom(
                                result.getApplicationMetadata().nioBuffer())
                        .getRecordCount();
            }
        }
    }

    private FieldVector createVector(ArrowColumn column, DictionaryEncoding encoding) {
        FieldVector vector = new Field(column.name(), new FieldType(true, column.type(), encoding), null)
                .createVector(server.allocator);
        fillVector(vector, column.values());
        return vector;
    }

    private static void fillVector(FieldVector vector, List<Object> values) {
        vector.allocateNew();
        for (int index = 0; index < values.size(); index++) {
            switch (values.get(index)) {
                case null -> {}
                case String text -> ((VariableWidthFieldVector) vector).setSafe(index, text.getBytes(UTF_8));
                case byte[] bytes -> ((VariableWidthFieldVector) vector).setSafe(index, bytes);
                case Boolean flag -> ((BitVector) vector).setSafe(index, flag ? 1 : 0);
                case Double number -> ((FloatingPointVector) vector).setSafeWithPossibleTruncate(index, number);
                case BigDecimal decimal
                when vector instanceof Decimal256Vector decimals -> decimals.setSafe(index, decimal);
                case BigDecimal decimal -> ((DecimalVector) vector).setSafe(index, decimal);
                case Long number
                when vector instanceof DecimalVector decimals -> decimals.setSafe(index, (long) number);
                case Long number when vector instanceof TimeStampVector timestamps -> timestamps.setSafe(index, number);
                case Long number when vector instanceof DateMilliVector dates -> dates.setSafe(index, number);
                case Object number -> ((BaseIntVector) vector).setWithPossibleTruncate(index, (Long) number);
            }
        }
        vector.setValueCount(values.size());
    }
}
