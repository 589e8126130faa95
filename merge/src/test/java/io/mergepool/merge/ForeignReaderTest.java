package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.testsupport.SlowTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads random base files with DuckDB, pyarrow and parquet-java. */
@SlowTest
class ForeignReaderTest {
    private static final int SEED_COUNT = Integer.getInteger("mergepool.seedCount", 24);
    /** The last file has separately compressed values. */
    private static final int FILE_COUNT = SEED_COUNT + 1;

    private static final List<RandomBaseFile> FILES = new ArrayList<>();

    @TempDir
    static Path directory;

    @BeforeAll
    static void writeFiles() throws IOException {
        for (int seed = 0; seed < FILE_COUNT; seed++) {
            FILES.add(
                    seed == SEED_COUNT
                            ? RandomBaseFile.generate(new RandomTable(1, true), 2_000)
                            : RandomBaseFile.generate(seed, seed % 3 == 0 ? 1 + seed * 9 : 14_000));
            Files.write(getPath(seed), FILES.getLast().file().data());
        }
    }

    private static Path getPath(int seed) {
        return directory.resolve(seed + ".parquet");
    }

    @ParameterizedTest
    @ValueSource(strings = {"duckdb", "pyarrow"})
    void pythonEngineReadsEveryValue(String engine) throws Exception {
        assumeTrue(hasPythonEngines(), "Needs python with duckdb and pyarrow on PATH");
        List<String> command = new ArrayList<>(List.of(
                "python",
                Path.of(getClass().getResource("/print_parquet_columns.py").toURI())
                        .toString(),
                engine));
        IntStream.range(0, FILE_COUNT).forEach(seed -> command.add(getPath(seed).toString()));
        Path output = directory.resolve(engine + ".txt");
        Path errors = directory.resolve(engine + ".log");

        int exitCode = new ProcessBuilder(command)
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start()
                .waitFor();

        assertThat(exitCode).as(Files.readString(errors)).isZero();
        var lines = Files.readAllLines(output).iterator();
        for (int seed = 0; seed < FILE_COUNT; seed++) {
            for (int columnIndex = 0; columnIndex < FILES.get(seed).columns().size(); columnIndex++) {
                assertColumn(seed, columnIndex, Arrays.asList(lines.next().split(",", -1)));
            }
        }
    }

    private static boolean hasPythonEngines() throws InterruptedException {
        try {
            return new ProcessBuilder("python", "-c", "import duckdb, pyarrow")
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException missingProgram) {
            return false;
        }
    }

    @Test
    void parquetJavaReadsEveryValueAndIndex() throws IOException {
        for (int seed = 0; seed < FILE_COUNT; seed++) {
            try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(getPath(seed)))) {
                List<Group> rows = readRows(reader);
                BlockMetaData rowGroup = reader.getRowGroups().getFirst();
                for (int columnIndex = 0; columnIndex < rowGroup.getColumns().size(); columnIndex++) {
                    ColumnChunkMetaData chunk = rowGroup.getColumns().get(columnIndex);
                    ColumnType type = FILES.get(seed).types().get(columnIndex);
                    List<Object> values = getValues(rows, columnIndex, chunk);
                    assertColumn(
                            seed,
                            columnIndex,
                            values.stream()
                                    .map(value -> formatValue(type, value))
                                    .toList());
                    assertThat(reader.readOffsetIndex(chunk).getOffset(0)).isEqualTo(chunk.getFirstDataPageOffset());
                    if (chunk.getPath().toDotString().equals("document")) {
                        assertThat(reader.readColumnIndex(chunk)).isNull();
                    } else if (!type.equals(ColumnType.DOUBLE)) {
                        assertThat(reader.readColumnIndex(chunk).getNullPages())
                                .hasSize(reader.readOffsetIndex(chunk).getPageCount());
                    }
                }
            }
        }
    }

    @Test
    void footerHasVersionOneAndCountsNans() throws IOException {
        long totalNanCount = 0;
        for (RandomBaseFile file : FILES) {
            FileMetaData footer = readFooter(file);
            int columnIndex = file.types().indexOf(ColumnType.DOUBLE);
            LongVector column = (LongVector) file.columns().get(columnIndex);
            long nanCount = IntStream.range(0, file.rows().rowCount())
                    .filter(row -> !column.isNull(row) && Double.isNaN(Double.longBitsToDouble(column.values()[row])))
                    .count();
            Statistics statistics = footer.row_groups.getFirst().columns.get(columnIndex).meta_data.statistics;

            assertThat(footer.version).isEqualTo(1);
            assertThat(statistics.isSetNan_count()).isTrue();
            assertThat(statistics.nan_count).isEqualTo(nanCount);
            totalNanCount += nanCount;
        }
        assertThat(totalNanCount).isPositive();
    }

    @Test
    void columnsHaveFieldIdsAndBooleansArePlain() throws IOException {
        for (RandomBaseFile file : FILES) {
            FileMetaData footer = readFooter(file);
            int columnCount = file.table().schema.columns().size();
            List<Integer> expectedIds = IntStream.concat(
                            IntStream.rangeClosed(1, columnCount), IntStream.of(2_000_000_001, 2_000_000_002))
                    .boxed()
                    .toList();
            int booleanIndex = file.types().indexOf(ColumnType.BOOLEAN);

            assertThat(footer.schema.stream().skip(1).map(SchemaElement::getField_id))
                    .isEqualTo(expectedIds);
            assertThat(booleanIndex).isLessThan(columnCount);
            assertThat(footer.row_groups.getFirst().columns.get(booleanIndex).meta_data.encodings)
                    .contains(Encoding.PLAIN);
        }
    }

    private static FileMetaData readFooter(RandomBaseFile file) throws IOException {
        byte[] data = file.file().data();
        int footerLength = Bytes.getInt(data, data.length - 8);
        return Util.readFileMetaData(new ByteArrayInputStream(data, data.length - 8 - footerLength, footerLength));
    }

    private static List<Group> readRows(ParquetFileReader reader) throws IOException {
        MessageType schema = reader.getFileMetaData().getSchema();
        PageReadStore pages = reader.readNextRowGroup();
        RecordReader<Group> records =
                new ColumnIOFactory().getColumnIO(schema).getRecordReader(pages, new GroupRecordConverter(schema));
        return IntStream.range(0, (int) pages.getRowCount())
                .mapToObj(_ -> records.read())
                .toList();
    }

    private static List<Object> getValues(List<Group> rows, int columnIndex, ColumnChunkMetaData chunk) {
        return rows.stream()
                .<Object>map(row -> row.getFieldRepetitionCount(columnIndex) == 0
                        ? null
                        : switch (chunk.getPrimitiveType().getPrimitiveTypeName()) {
                            case BOOLEAN -> row.getBoolean(columnIndex, 0) ? 1 : 0;
                            case INT32 -> row.getInteger(columnIndex, 0);
                            case INT64 -> row.getLong(columnIndex, 0);
                            case DOUBLE -> Double.doubleToRawLongBits(row.getDouble(columnIndex, 0));
                            default -> row.getBinary(columnIndex, 0);
                        })
                .toList();
    }

    private static String formatValue(ColumnType type, Object value) {
        if (value instanceof Binary binary) {
            byte[] bytes = binary.getBytes();
            return type.isWideDecimal()
                    ? new BigInteger(bytes).toString()
                    : HexFormat.of().formatHex(bytes);
        }
        return String.valueOf(value);
    }

    private static void assertColumn(int seed, int columnIndex, List<String> actualValues) {
        RandomBaseFile file = FILES.get(seed);
        ColumnVector column = file.columns().get(columnIndex);
        assertThat(actualValues.size()).isEqualTo(file.rows().rowCount());
        for (int rowIndex = 0; rowIndex < actualValues.size(); rowIndex++) {
            Object expected = switch (column) {
                case LongVector longs -> longs.values()[rowIndex];
                case BytesVector bytes ->
                    Binary.fromConstantByteArray(
                            bytes.data(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex) - bytes.getStart(rowIndex));
            };
            assertThat(actualValues.get(rowIndex))
                    .as("seed %d, column %d, row %d", seed, columnIndex, rowIndex)
                    .isEqualTo(formatValue(file.types().get(columnIndex), column.isNull(rowIndex) ? null : expected));
        }
    }
}
