package io.mergepool.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.common.primitives.Bytes;
import io.mergepool.cli.TestPrograms;
import io.mergepool.client.JavaValues;
import io.mergepool.common.ValueLimits;
import io.mergepool.format.parquet.ForeignParquetReader;
import io.mergepool.testsupport.SlowTest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@SlowTest
class FileStagerTest {
    private static final Schema SCHEMA = new Schema(List.of(
            Field.notNullable("order_id", MinorType.BIGINT.getType()),
            Field.nullable("day", MinorType.DATEDAY.getType()),
            Field.nullable("note", MinorType.VARCHAR.getType()),
            Field.nullable("amount", new ArrowType.Decimal(12, 2, 128)),
            Field.nullable("rate", MinorType.FLOAT8.getType()),
            Field.nullable("is_gift", MinorType.BIT.getType()),
            Field.nullable("seen_at", MinorType.TIMESTAMPMICRO.getType()),
            Field.nullable("quantity", MinorType.INT.getType())));

    private static final Schema TEXT_SCHEMA = new Schema(List.of(
            Field.notNullable("k", MinorType.VARCHAR.getType()), Field.nullable("v", MinorType.VARCHAR.getType())));

    private static final String CLEAN_CSV = """
            order_id,day,note,amount,rate,is_gift,seen_at,quantity
            1,2026-02-01,café,1234.50,0.125,true,2026-02-01T13:45:00Z,1000
            2,2026-11-25,"",-0.99,1.234,false,2026-11-25T00:00:00.000001Z,-7
            3,,,,,,,
            """;

    private static final String CLEAN_JSON = """
            {"order_id": 1, "day": "2026-02-01", "note": "café", "amount": 1234.5, "rate": 0.125, "is_gift": true,\
             "seen_at": "2026-02-01T13:45:00Z", "quantity": 1000}
            {"order_id": 2, "day": "2026-11-25", "note": "", "amount": "-0.99", "rate": 1.234, "is_gift": false,\
             "seen_at": "2026-11-25 00:00:00.000001", "quantity": -7}
            {"ORDER_ID": 3, "note": null}
            """;

    private static final List<List<Object>> EXPECTED_ROWS = List.of(
            List.of(
                    1L,
                    LocalDate.of(2026, 2, 1),
                    "café",
                    new BigDecimal("1234.50"),
                    0.125,
                    true,
                    Instant.parse("2026-02-01T13:45:00Z"),
                    1000),
            List.of(
                    2L,
                    LocalDate.of(2026, 11, 25),
                    "",
                    new BigDecimal("-0.99"),
                    1.234,
                    false,
                    Instant.parse("2026-11-25T00:00:00.000001Z"),
                    -7),
            Arrays.asList(3L, null, null, null, null, null, null, null));

    @TempDir
    Path directory;

    static Stream<Arguments> listEquivalentFiles() {
        return Stream.of(
                argumentSet("clean", CLEAN_CSV),
                argumentSet("byte order mark and CRLF", "\uFEFF" + CLEAN_CSV.replace("\n", "\r\n")),
                argumentSet("tabs", CLEAN_CSV.replace(',', '\t')),
                argumentSet("space after each comma", CLEAN_CSV.replace(",", ", ")),
                argumentSet("semicolons", CLEAN_CSV.replace(',', ';')),
                argumentSet("header spelling", CLEAN_CSV.replace("order_id,day", "Order ID, DAY ")),
                argumentSet(
                        "title and empty rows", "Orders of the day\n\n" + CLEAN_CSV.replace("\n2", "\n\n,,,,,,,\n2")),
                argumentSet("quoted empty row", CLEAN_CSV + "\"\",".repeat(7) + "\"\"\n"),
                argumentSet("title that starts like Parquet", "PAR1 orders\n" + CLEAN_CSV),
                argumentSet("trailing delimiters", CLEAN_CSV.replace("\n", ",\n")),
                argumentSet("no final newline", CLEAN_CSV.strip()),
                argumentSet("NULL spellings", CLEAN_CSV.replace("3,,,,,", "3,NULL,,\\N, ,N/A")),
                argumentSet(
                        "month first, settled by a later row",
                        CLEAN_CSV.replace("2026-02-01,", "2/1/2026,").replace("2026-11-25,", "11/25/2026,")),
                argumentSet(
                        "day first, settled by a later row",
                        CLEAN_CSV.replace("2026-02-01,", "01/02/2026,").replace("2026-11-25,", "25/11/2026,")),
                argumentSet(
                        "month names",
                        CLEAN_CSV
                                .replace("2026-02-01,", "1 February 2026,")
                                .replace("2026-11-25,", "\"Nov 25, 2026\",")),
                argumentSet(
                        "time with offset", CLEAN_CSV.replace("2026-02-01T13:45:00Z", "01-Feb-2026 2:45 PM +01:00")),
                argumentSet(
                        "digit groups",
                        CLEAN_CSV.replace("1234.50", "\"1,234.50\"").replace("1000", "\"1,000\"")),
                argumentSet("German spreadsheet", """
                        quantity;order_id;day;note;amount;rate;is_gift;seen_at
                        1.000;1;01.02.2026;café;1.234,50;0,125;TRUE;01.02.2026 13:45
                        -7;2;25.11.2026;"";-0,99;1,234;FALSE;25.11.2026 00:00:00,000001
                        ;3;;;;;;
                        """),
                argumentSet("JSON Lines", CLEAN_JSON),
                argumentSet(
                        "JSON Lines with byte order mark and blank lines",
                        "\uFEFF" + CLEAN_JSON.replace("\n", "\r\n\r\n")),
                argumentSet("JSON array", "[" + CLEAN_JSON.strip().replace("\n", ",\n") + "]"));
    }

    @ParameterizedTest
    @MethodSource("listEquivalentFiles")
    void readsVariantAsTheCleanFile(String content) throws IOException {
        assertThat(stageText(content)).isEqualTo(EXPECTED_ROWS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            order_id,day~1,2026-11-11~2,01/02/2026    | line 3, column day: '01/02/2026' is ambiguous; pass --date-order
            order_id,day~1,25/11/2026~2,11/25/2026    | line 3, column day: '11/25/2026' is spelled differently
            order_id,day~1,2026-02-30                 | line 2, column day: '2026-02-30' is not a valid date
            order_id,day~1,11/25/26                   | expected a four-digit year
            order_id,day~1,2026-02-03 10:00           | has a time of day
            order_id,rate~1,"1,234"                   | line 2, column rate: '1,234' is ambiguous; pass --decimal-mark
            order_id;rate~1;1.234                     | line 2, column rate: '1.234' is ambiguous
            order_id,rate~1,1d                        | line 2, column rate: '1d' is not a number
            order_id,amount~1,0.005                   | line 2: Column amount cannot hold 0.005: at most 2 digits may follow
            order_id,amount~1,12345678901             | at most 10 digits may precede
            order_id,quantity~1,2147483648            | line 2: Column quantity cannot hold 2147483648
            order_id~1.23457E+11                      | may have lost digits
            order_id~1.5                              | is not a whole number
            order_id,note~,a                          | line 2, column order_id: the value is missing
            order_id,note~1,a,b                       | line 2: expected 2 fields but found 3
            order_id,note~1,a~2                       | line 3: expected 2 fields but found 1
            order_id,note~1,"a~2,b                    | line 2: the quote that opens field 2 is never closed
            order_id,note~1,a~2,"b"c                  | line 3: invalid CSV
            order_id,color~1,red                      | line 1: the table has no column 'color'
            order_id,Order ID~1,1                     | column order_id appears twice
            note~a                                    | the required column order_id is missing
            1,2026-11-11                              | expected a header
            ``                                        | the file is empty
            {"order_id": 1}~{"order_id": 2,}          | line 2: invalid JSON
            {"order_id": 1, "note": {"a": 1}}         | key 'note' holds an object
            {"order_id": 1, "day": 20261111}          | line 1, column day: '20261111' is not a date
            PAR1\025 and nothing else                  | invalid Parquet file
            PAR1 and nothing else but PAR1            | invalid Parquet file
            order_id,rate~1,9007199254740993          | Column rate cannot hold 9007199254740993
            {"order_id": 1, "rate": 9007199254740993.0} | Column rate cannot hold 9007199254740993.0
            order_id,rate~1,1e-400                    | is outside the range of DOUBLE
            order_id,seen_at~1,2026-01-01 00:00:00.123456789 | has digits beyond microseconds
            {"order_id": 1, "seen_at": 1769953500123456789}  | has digits beyond microseconds
            """)
    void rejectsFileWithPositionAndCause(String content, String expectedMessage) {
        assertThatThrownBy(() -> stageText(content.replace('~', '\n')))
                .hasMessageContaining(expectedMessage)
                .hasMessageEndingWith("No rows were loaded.");
    }

    @Test
    void resolvesAmbiguousValuesWithFlags() throws IOException {
        assertThat(stageText(
                        "order_id,day,rate,color\n1,01/02/2026,\"1,234\",red",
                        "--date-order=mdy",
                        "--decimal-mark=comma",
                        "--ignore-extra-columns"))
                .containsExactly(Arrays.asList(1L, LocalDate.of(2026, 1, 2), null, null, 1.234, null, null, null));
    }

    @Test
    void readsMissingValuesAndDoublesAsPandasWritesThem() throws IOException {
        List<Object> row = stageText(
                        "{\"order_id\": 1, \"amount\": 1234567.8899999999, \"quantity\": NaN, \"rate\": NaN}")
                .getFirst();
        assertThat(row).containsExactly(1L, null, null, new BigDecimal("1234567.89"), Double.NaN, null, null, null);
        assertThatThrownBy(() -> stageText("{\"order_id\": 1, \"amount\": 1.005}"))
                .hasMessageContaining("at most 2 digits");
    }

    @Test
    void boundsMessageSizeWithAbsentDecimalColumns() throws IOException {
        Schema schema = new Schema(IntStream.range(0, 200)
                .mapToObj(index -> Field.nullable("c" + index, new ArrowType.Decimal(38, 2, 128)))
                .toList());
        Path file = Files.writeString(directory.resolve("input"), "c0\n" + "1\n".repeat(22_000));
        try (BufferAllocator allocator = new RootAllocator();
                StagedRows rows =
                        new FileStager(new InputOptions(), schema, List.of(), _ -> {}).stageFile(file, allocator)) {
            assertThat(rows.loadNextBatch(rows.computeBatchRowLimit())).isTrue();
            assertThat(rows.getBatch().getFieldVectors().stream()
                            .mapToLong(vector -> vector.getBufferSize())
                            .sum())
                    .isLessThan(36 << 20);
        }
    }

    @Test
    void refusesRowThatLacksIgnoredColumn() {
        assertThatThrownBy(() -> stageText("order_id,amount,rate,extra\n2,0.2,7\n", "--ignore-extra-columns"))
                .hasMessageContaining("line 2: expected 4 fields but found 3");
    }

    @Test
    void refusesMixedWidthsUnderHeaderWithTrailingDelimiter() throws IOException {
        String header = "order_id,amount,rate,\n";
        assertThatThrownBy(() -> stageText(header + "1,10.00,0.1,\n2,0.2,\n"))
                .hasMessageContaining("line 2: expected 3 fields, as on line 3, but found 4");
        assertThatThrownBy(() -> stageText(header + "1,10.00,\n2,1,234.50,\n"))
                .hasMessageContaining("line 3: expected 3 fields, as on line 2, but found 4");
        assertThat(stageText(header + "1,10.00,0.1\n2,0.2,\n"))
                .hasSize(2)
                .isEqualTo(stageText(header + "1,10.00,0.1,\n2,0.2,,\n"));
    }

    @Test
    void refusesTrailingDelimiterThatOtherRowsLack() throws IOException {
        String header = "order_id,amount,rate\n";
        assertThatThrownBy(() -> stageText(header + "1,10.00,\n2,1,234.50,\n"))
                .hasMessageContaining("line 3: expected 3 fields, as on line 2, but found 4");
        assertThatThrownBy(() -> stageText(header + "2,1,234.50,\n1,,\n"))
                .hasMessageContaining("line 2: expected 3 fields, as on line 3, but found 4");
        assertThatThrownBy(() -> stageText(header + "1,10.00,,\n2,1,234.50,,\n"))
                .hasMessageContaining("line 3: expected 4 fields, as on line 2, but found 5");
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, "Lee,\nSmith,John,\n", "--no-header"))
                .hasMessageContaining("line 2: expected 2 fields");
        assertThat(stageText(header + "1,10.00,,\n2,1,0.5,\n3,,,,,\n"))
                .isEqualTo(stageText(header + "1,10.00,\n2,1,0.5\n3,,\n"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"k": "a", "v": "x"}~{"k": "b", "_v": "y"}
            {"k": "b", "_v": "y"}~{"k": "a", "v": "x"}
            {"_k": {"oid": 1}, "k": "a", "v": "x"}~{"k": "b"}
            k,v %,v~a,y,x~b,y,
            """)
    void treatsSimilarNameAsExtraColumnIfFileHasExactName(String lines) throws IOException {
        String content = lines.replace('~', '\n');

        assertThat(stageText(TEXT_SCHEMA, content, "--ignore-extra-columns"))
                .containsExactlyInAnyOrder(List.of("a", "x"), Arrays.asList("b", null));
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, content))
                .hasMessageContainingAll("appears twice", "--ignore-extra-columns");
    }

    @Test
    void matchesJsonKeysOfDifferentSpellings() throws IOException {
        String content = """
                {"order_id": 1, "_note": "a", "extra": {"note": "nested"}}
                {"orderId": 2, "_note": "b"}
                """;

        assertThat(stageText(content, "--ignore-extra-columns")).isEqualTo(stageText("order_id,note\n1,a\n2,b"));
    }

    @ParameterizedTest
    @CsvSource({"0", "50000"})
    void usesEvidenceAfterValueThatIsInvalidUnderAssumption(int fillerRowCount) throws IOException {
        String numbers = "order_id\tquantity\tamount\n1\t1.234\t\n" + "2\t\t\n".repeat(fillerRowCount);
        assertThat(stageText(numbers + "3\t1\t0,5\n").getFirst().get(7)).isEqualTo(1234);
        assertThatThrownBy(() -> stageText(numbers)).hasMessageContaining("line 2, column quantity");
        assertThatThrownBy(() -> stageText(numbers + "3\t1\t0.5\n")).hasMessageContaining("line 2, column quantity");
        assertThatThrownBy(() -> stageText(numbers + "3\tx\t0,5\n")).hasMessageContaining("'x' is not a number");

        String dates = "{\"order_id\": 1, \"day\": 478569600}" + "{\"order_id\": 2}".repeat(fillerRowCount)
                + "{\"order_id\": 3, \"day\": 978652800}";
        assertThat(stageText(dates).getFirst().get(1)).isEqualTo(LocalDate.of(1985, 3, 2));
    }

    @Test
    void keepsExactValueOfFloatThatFitsDecimalColumn() throws Exception {
        TestPrograms.runPythonResource("write_parquet_variants.py", directory.toString());
        Schema schema = new Schema(List.of(
                Field.notNullable("k", new ArrowType.Decimal(12, 2, 128)),
                Field.nullable("v", new ArrowType.Decimal(38, 30, 128))));

        assertThat(stageFile(schema, directory.resolve("float-fractions.parquet")))
                .map(row -> row.getFirst() + " " + ((BigDecimal) row.getLast()).stripTrailingZeros())
                .containsExactly("1234567.25 1234567.25", "0.10 0.1", "12345.67 12345.669921875");
    }

    @Test
    void keepsTextExactly() throws IOException {
        assertThat(stageText("order_id,note\n1, NULL \n2,\"a\r\n\"\"b\"\"\"\n3,007\n4,=1+1"))
                .extracting(row -> row.get(2))
                .containsExactly(" NULL ", "a\r\n\"b\"", "007", "=1+1");
    }

    @Test
    void readsOtherEncodingsAndGzip() throws IOException {
        Path file = Files.writeString(directory.resolve("orders.csv"), CLEAN_CSV, Charset.forName("windows-1252"));
        assertThatThrownBy(() -> stageFile(file)).hasMessageContainingAll("line 2, column note", "--encoding");
        assertThat(stageFile(file, "--encoding=windows-1252")).isEqualTo(EXPECTED_ROWS);

        Path compressedFile = directory.resolve("orders.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressedFile))) {
            output.write(("\uFEFF" + CLEAN_CSV).getBytes(StandardCharsets.UTF_16LE));
        }
        assertThat(stageFile(compressedFile)).isEqualTo(EXPECTED_ROWS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UTF-16LE | k,v~A1,x               | --format=csv
            UTF-16BE | k,v~A1,x~              | --ignore-extra-columns
            UTF-16BE | k,v~A1,本~             | --format=csv
            UTF-32BE | k,v~A1,x~              | --format=csv
            UTF-16LE | Иван,x                 | --no-header
            UTF-16BE | A1,x~                  | --no-header
            UTF-16LE | 上,x~                  | --no-header
            UTF-16BE | A1,三                  | --no-header
            UTF-16LE | A1,Алла                | --no-header
            UTF-16LE | {"k": "A1", "v": "x"}~ | --format=jsonl
            """)
    void requiresEncodingOfUtf16WithoutByteOrderMark(Charset encoding, String lines, String flag) throws IOException {
        String content = lines.replace('~', '\n');
        Path file = Files.writeString(directory.resolve("encoded"), content, encoding);

        assertThatThrownBy(() -> stageFile(TEXT_SCHEMA, file, flag)).hasMessageContaining("--encoding");
        assertThat(stageFile(TEXT_SCHEMA, file, flag, "--encoding=" + encoding))
                .hasSize(1)
                .isEqualTo(stageText(TEXT_SCHEMA, content, flag));
    }

    @Test
    void keepsNulCharactersInUtf8Values() throws IOException {
        assertThat(stageText(TEXT_SCHEMA, "k,v\na\0,b\0\n")).containsExactly(List.of("a\0", "b\0"));
        assertThat(stageText(TEXT_SCHEMA, "a,\0\n", "--no-header", "--encoding=UTF-8"))
                .containsExactly(List.of("a", "\0"));
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, "a,b\n".repeat(50_000) + "a,\0\n", "--no-header"))
                .hasMessageContaining("--encoding");
    }

    @Test
    void refusesAmbiguousHeader() {
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, "k,label\na,x\nk,V\nb,y\n"))
                .hasMessageContaining("line 3: the header is ambiguous, because line 1");
        assertThatThrownBy(() -> stageText("order_id,note\n1,a\n\norder_id,note,rate\n2,b,1\n"))
                .hasMessageContaining("line 4: the header is ambiguous, because line 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            k~by region~         | also names
            k,~by region,~       | also names
            k,all~author,Lee~~   | also names
            k,all~author,Lee~,~  | also names
            K,Label~             | also names
            v,2~author,Lee~      | could be a data row
            b,~                  | could be a data row
            """)
    void skipsPossibleHeaderOrDataRowOnlyWithHeaderLine(String titleLines, String expectedCause) throws IOException {
        String title = titleLines.replace('~', '\n');
        String content = title + "k,v\na,x\n";

        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, content))
                .hasMessageContainingAll("line 1 " + expectedCause, "--header-line");
        assertThat(stageText(
                        TEXT_SCHEMA, content, "--header-line=" + (title.lines().count() + 1)))
                .containsExactly(List.of("a", "x"));
    }

    @Test
    void keepsDataRowThatNamesMoreColumnsThanHeader() throws IOException {
        assertThat(stageText(TEXT_SCHEMA, "k,label\nk,V\nb,y\n", "--header-line=1", "--ignore-extra-columns"))
                .containsExactly(Arrays.asList("k", null), Arrays.asList("b", null));
    }

    @Test
    void skipsOnlyTitleRowsThatCannotBeData() throws IOException {
        assertThat(stageText("Orders,,,,,,,\nDay,11/25/2026,,,,,,\n" + CLEAN_CSV))
                .isEqualTo(EXPECTED_ROWS);
        assertThat(stageText(TEXT_SCHEMA, "by region\nk,v\na,x\n")).containsExactly(List.of("a", "x"));
        assertThatThrownBy(() -> stageText("1,a\n2,b\norder_id,note\n"))
                .as("a file that was sorted with its header")
                .hasMessageContaining("line 1 could be a data row");
    }

    @Test
    void headerLineSkipsAnyTextAndKeepsLineNumbers() throws IOException {
        String title = "\"Orders\r\n" + "of the day\r\n".repeat(30);

        assertThat(stageText(title + CLEAN_CSV, "--header-line=32")).isEqualTo(EXPECTED_ROWS);
        assertThatThrownBy(() -> stageText(title + "order_id\nx\n", "--header-line=32"))
                .hasMessageContaining("line 33, column order_id");
        assertThatThrownBy(() -> stageText("Orders\n" + CLEAN_CSV, "--header-line=1"))
                .hasMessageContaining("expected a header");
        assertThatThrownBy(() -> stageText(CLEAN_CSV, "--header-line=9")).hasMessageContaining("expected a header");
        assertThatThrownBy(() -> stageText(CLEAN_CSV, "--header-line=0")).hasMessageContaining("--header-line is 0");
        assertThatThrownBy(() -> stageText(CLEAN_CSV, "--header-line=2", "--no-header"))
                .hasMessageContaining("--no-header");
    }

    @ParameterizedTest
    @CsvSource({"दिन,दान", "ปี,ปู", "price $,price €", "age>18,age<18", "margin $,margin %"})
    void refusesNameWithDifferentVowelSignsOrSymbols(String columnName, String headerName) {
        assertThatThrownBy(() -> stageNamedColumn(columnName, headerName))
                .hasMessageContaining("the table has no column '" + headerName + "'");
    }

    @ParameterizedTest
    @CsvSource({"जन्म_दिन,जन्म दिन", "price,Price ($)", "price $,Price", "price_$,Price ($)", "il,İl", "café,cafe\u0301"
    })
    void matchesNameWithoutConflictingSymbols(String columnName, String headerName) throws IOException {
        assertThat(stageNamedColumn(columnName, headerName)).containsExactly(List.of("a", "x"));
    }

    private List<List<Object>> stageNamedColumn(String columnName, String headerName) throws IOException {
        Schema schema = new Schema(
                List.of(TEXT_SCHEMA.findField("k"), Field.nullable(columnName, MinorType.VARCHAR.getType())));
        return stageText(schema, "k," + headerName + "\na,x\n");
    }

    @Test
    void refusesLargeIntegerWhoseExponentReplacesDigits() throws IOException {
        Schema schema = new Schema(List.of(Field.notNullable("k", new ArrowType.Decimal(20, 0, 128))));

        assertThatThrownBy(() -> stageText(schema, "k\n1.23457E+11")).hasMessageContaining("may have lost digits");
        assertThatThrownBy(() -> stageText(schema, "{\"k\": -1.152921505e+18}"))
                .hasMessageContaining("may have lost digits");
        assertThatThrownBy(() -> stageText("{\"order_id\": 1.152921505e+18}"))
                .hasMessageContaining("may have lost digits");
        assertThat(stageText(schema, "k\n1.5e3\n1.23456789012E+11"))
                .isEqualTo(stageText(schema, "k\n1500\n123456789012"));
        assertThat(stageText("{\"order_id\": 1.7699535E12}")).isEqualTo(stageText("order_id\n1769953500000"));
    }

    @Test
    void readsEarlierBatchesAgainWhenLastRowSettlesDateOrder() throws IOException {
        int rowCount = 250_000;
        StringBuilder content = new StringBuilder("order_id,day\n");
        IntStream.range(1, rowCount).forEach(id -> content.append(id).append(",01/02/2026\n"));

        List<List<Object>> rows = stageText(content + "0,11/25/2026");

        assertThat(rows).hasSize(rowCount);
        assertThat(rows.subList(0, rowCount - 1)).allMatch(row -> row.get(1).equals(LocalDate.of(2026, 1, 2)));
    }

    @Test
    void skipsUnnamedFirstColumnOnlyIfItHoldsRowNumbers() throws IOException {
        assertThat(stageText("," + CLEAN_CSV.strip().replace("\n", "\n7,"))).isEqualTo(EXPECTED_ROWS);
        assertThatThrownBy(() -> stageText(",order_id\nnorth,1")).hasMessageContaining("no header");
    }

    @Test
    void readsEpochTimesInTheUnitThatTheFileShows() throws IOException {
        String early = "{\"order_id\": 1, \"day\": -86400000}\n";
        assertThatThrownBy(() -> stageText(early)).hasMessageContaining("--epoch-unit");
        assertThat(stageText(early, "--epoch-unit=ms").getFirst().get(1)).isEqualTo(LocalDate.of(1969, 12, 31));

        List<List<Object>> rows = stageText(early + "{\"order_id\": 2, \"seen_at\": 1769953500.25}");
        assertThat(rows.getFirst().get(1)).isEqualTo(LocalDate.EPOCH.minusDays(1000));
        assertThat(rows.getLast().get(6)).isEqualTo(Instant.parse("2026-02-01T13:45:00.250Z"));
        assertThatThrownBy(() -> stageText("{\"order_id\": 1, \"day\": 1769904000, \"seen_at\": 1769953500250}"))
                .hasMessageContaining("spelled differently");
    }

    @Test
    void keepsRowsOfBlankText() throws IOException {
        assertThat(stageText(TEXT_SCHEMA, "k,v\n\"\",\n,\n\n  \n ,\n\"  \",\"\"\n"))
                .containsExactly(Arrays.asList("", null), Arrays.asList(" ", null), List.of("  ", ""));
        assertThat(stageText(TEXT_SCHEMA, "\"\";\n", "--no-header")).containsExactly(Arrays.asList("", null));
    }

    @Test
    void asksForDelimiterThatRowsWithoutHeaderDoNotShow() throws IOException {
        String row = "a1\tSmith, John\n";
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, row, "--no-header")).hasMessageContaining("pass --delimiter");
        assertThat(stageText(TEXT_SCHEMA, row, "--no-header", "--delimiter=\t"))
                .containsExactly(List.of("a1", "Smith, John"));
        assertThat(stageText(TEXT_SCHEMA, row + "a2\tLee\n", "--no-header"))
                .containsExactly(List.of("a1", "Smith, John"), List.of("a2", "Lee"));
        assertThat(stageText(TEXT_SCHEMA, "a1, x\na2,y\n", "--no-header"))
                .containsExactly(List.of("a1", " x"), List.of("a2", "y"));
    }

    @Test
    void removesPaddingWithoutHeaderBesideEmptyFieldsAndQuotedDelimiters() throws IOException {
        assertThat(stageText(TEXT_SCHEMA, "a1, \"Ann\"\na2,\na3, Cy\n", "--no-header"))
                .containsExactly(List.of("a1", "Ann"), Arrays.asList("a2", null), List.of("a3", "Cy"));
        assertThat(stageText(TEXT_SCHEMA, "a1, Ann\na2, \"Smith, Bob\"\n", "--no-header"))
                .containsExactly(List.of("a1", "Ann"), List.of("a2", "Smith, Bob"));
        assertThat(stageText(TEXT_SCHEMA, "a1, Ann\na2, \"[1,\"\"b\"\"]\"\n", "--no-header"))
                .containsExactly(List.of("a1", "Ann"), List.of("a2", "[1,\"b\"]"));
        assertThat(stageText(TEXT_SCHEMA, "a1, \"[1,\"\"b\"\"]\"\na2, Bob\n", "--no-header"))
                .containsExactly(List.of("a1", "[1,\"b\"]"), List.of("a2", "Bob"));
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, "a1,\"Ann\" \na2,\"Bob\"\na3, Cy\n", "--no-header"))
                .hasMessageContaining("line 1");
        assertThat(stageText(TEXT_SCHEMA, "a2, \"Smith, Bob\"\n", "--no-header"))
                .containsExactly(List.of("a2", "Smith, Bob"));
    }

    @Test
    void removesPaddingIfHeaderEndsWithDelimiter() throws IOException {
        assertThat(stageText(TEXT_SCHEMA, "k, v,\na1, Ann,\n")).containsExactly(List.of("a1", "Ann"));
        assertThat(stageText(TEXT_SCHEMA, "k,v,\na1, Ann,\n")).containsExactly(List.of("a1", " Ann"));
    }

    @Test
    void spaceBeforeQuoteInsideQuotedValueIsNotPadding() {
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, "a1,\"x, \"\"y\"\"\" \na2, Bob\n", "--no-header"))
                .hasMessageContaining("line 1");
    }

    @Test
    void keepsEveryDigitOfLargeJsonDecimal() throws IOException {
        Schema schema = new Schema(List.of(Field.notNullable("k", new ArrowType.Decimal(30, 2, 128))));

        assertThat(stageText(schema, "{\"k\": 1152921504606846976.000}"))
                .containsExactly(List.of(new BigDecimal("1152921504606846976.00")));
        assertThatThrownBy(() -> stageText(schema, "{\"k\": 1000000000000000.125}"))
                .hasMessageContaining("at most 2 digits");
    }

    @Test
    void readsAllGzipMembersOrRefusesFile() throws IOException {
        byte[] firstMember = compressText("k,v\na,1\n");
        byte[] members = Bytes.concat(firstMember, compressText("b,2\n"));
        Path file = directory.resolve("input");
        assertThat(stageFile(TEXT_SCHEMA, Files.write(file, members)))
                .containsExactly(List.of("a", "1"), List.of("b", "2"));

        for (int length = firstMember.length + 1; length < members.length; length++) {
            Files.write(file, Arrays.copyOf(members, length));
            assertThatThrownBy(() -> stageFile(TEXT_SCHEMA, file)).hasMessageContaining("gzip data");
        }
        assertThatThrownBy(() -> stageFile(TEXT_SCHEMA, Files.write(file, Arrays.copyOf(members, 512))))
                .as("zeros after the last member")
                .hasMessageContaining("gzip data");
        members[firstMember.length] ^= 1;
        assertThatThrownBy(() -> stageFile(TEXT_SCHEMA, Files.write(file, members)))
                .hasMessageContaining("gzip data");
    }

    @Test
    void readsEmptyJsonArray() throws IOException {
        assertThat(stageText("[]\n")).isEmpty();
    }

    @Test
    void asksForUnitOfTimeThatIsWholeDaysInMilliseconds() throws IOException {
        String row = "{\"order_id\": 1, \"day\": 1728000000}";

        assertThatThrownBy(() -> stageText(row)).hasMessageContaining("--epoch-unit");
        assertThat(stageText(row, "--epoch-unit=s").getFirst().get(1)).isEqualTo(LocalDate.of(2024, 10, 4));
    }

    @Test
    void readsDateOfEarly1970AmongMilliseconds() throws IOException {
        assertThat(stageText("{\"order_id\": 1, \"day\": 1728000000}{\"order_id\": 2, \"day\": 1769904000000}"))
                .extracting(row -> row.get(1))
                .containsExactly(LocalDate.of(1970, 1, 21), LocalDate.of(2026, 2, 1));
    }

    @Test
    void checksSizeOfKeysAndValues() throws IOException {
        String longestKey = "é".repeat(ValueLimits.MAX_KEY_VALUE_BYTES / 2);
        String longestValue = "x".repeat(ValueLimits.MAX_VALUE_BYTES);
        String content = "k,v\n" + longestKey + "," + longestValue + "\n";

        assertThat(stageText(TEXT_SCHEMA, content)).containsExactly(List.of(longestKey, longestValue));
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, content + longestKey + "x,a"))
                .hasMessageContaining("line 3: The value of column k has 16385 bytes");
        assertThatThrownBy(() -> stageText(TEXT_SCHEMA, content + "a,x" + longestValue))
                .hasMessageContaining("line 3: The value of column v has 1048577 bytes");
    }

    @ParameterizedTest
    @CsvSource({"200", "1"})
    void boundsValueCountOfEachBatch(int fileColumnCount) throws IOException {
        int columnCount = 200;
        int rowCount = 50_000;
        Schema schema = new Schema(IntStream.range(0, columnCount)
                .mapToObj(index -> Field.nullable("c" + index, MinorType.BIT.getType()))
                .toList());
        String header = String.join(
                ",",
                schema.getFields().stream()
                        .limit(fileColumnCount)
                        .map(Field::getName)
                        .toList());
        Path file = Files.writeString(
                directory.resolve("input"), header + ("\n1" + ",".repeat(fileColumnCount - 1)).repeat(rowCount));
        int batchedRowCount = 0;
        try (BufferAllocator allocator = new RootAllocator();
                StagedRows rows =
                        new FileStager(new InputOptions(), schema, List.of(), _ -> {}).stageFile(file, allocator)) {
            while (rows.loadNextBatch(rows.computeBatchRowLimit())) {
                assertThat((long) Long.BYTES * columnCount * rows.getBatch().getRowCount())
                        .isLessThan(12 << 20);
                batchedRowCount += rows.getBatch().getRowCount();
            }
        }
        assertThat(batchedRowCount).isEqualTo(rowCount);
    }

    @Test
    void readsParquetValuesExactlyOrRefusesFile() throws Exception {
        TestPrograms.runPythonResource("write_parquet_edge_cases.py", directory.toString());

        Map.of(
                        "latin-1", "row 1: cannot read the Parquet data: the value in column note is not UTF-8",
                        "short-chunk", "the row counts in its footer disagree",
                        "interval", "has a type without a text form",
                        "infinite-time", "column seen_at is an infinite date or timestamp",
                        "negative-infinite-time", "column seen_at is an infinite date or timestamp",
                        "infinite-date", "column note is an infinite date or timestamp",
                        "large-integer", "Column rate cannot hold 9007199254740993",
                        "nanoseconds", "has digits beyond microseconds")
                .forEach((name, expectedMessage) -> assertThatThrownBy(
                                () -> stageFile(directory.resolve(name + ".parquet")))
                        .hasMessageContaining(expectedMessage));
        assertThat(stageFile(directory.resolve("ambiguous-names.parquet"), "--ignore-extra-columns"))
                .map(row -> row.getFirst() + " " + row.get(5))
                .isEqualTo(IntStream.range(0, 3000).mapToObj(id -> id + " true").toList());
        assertThat(stageFile(directory.resolve("nan.parquet")))
                .containsExactly(Arrays.asList(1L, null, null, null, Double.NaN, null, null, null));
        assertThat(stageFile(directory.resolve("long-text.parquet"), "--ignore-extra-columns"))
                .hasSize(120_000);
    }

    @Test
    void readsParquetColumnWithMoreTextThanOneArrayHolds() throws Exception {
        TestPrograms.runPythonResource("write_parquet_edge_cases.py", directory.toString());

        long characterCount = 0;
        try (ForeignParquetReader file = new ForeignParquetReader(directory.resolve("long-text.parquet"))) {
            while (file.advanceRow()) {
                characterCount += String.valueOf(file.readValue(1)).length();
            }
        }
        assertThat(characterCount).isEqualTo(120_000L * 20_000);
    }

    @Test
    void keepsRowWhoseLastFieldHasCarriageReturn() throws IOException {
        assertThat(stageText(TEXT_SCHEMA, "k,v\n1,\"a\rb\"\n2,c\n"))
                .containsExactly(List.of("1", "a\rb"), List.of("2", "c"));
    }

    @Test
    void readsParquetFromOtherWriters() throws Exception {
        TestPrograms.runPythonResource("write_parquet_variants.py", directory.toString());

        try (Stream<Path> files = Files.list(directory)) {
            assertThat(files.filter(file -> file.getFileName().toString().startsWith("clean"))
                            .toList())
                    .hasSizeGreaterThan(5)
                    .allSatisfy(
                            file -> assertThat(stageFile(file)).as("%s", file).isEqualTo(EXPECTED_ROWS));
        }
        assertThat(stageFile(directory.resolve("unsigned.parquet")).getFirst().getFirst())
                .isEqualTo(4_000_000_000L);
        for (String name : List.of("large-float.parquet", "large-double.parquet")) {
            assertThat(stageFile(directory.resolve(name)))
                    .map(row -> row.getFirst() + " " + row.get(3))
                    .containsExactly("1152921504606846976 8589934592.00", "1 0.10");
        }
        assertThat(stageFile(directory.resolve("nested.parquet"), "--ignore-extra-columns"))
                .isEqualTo(EXPECTED_ROWS);
        assertThatThrownBy(() -> stageFile(directory.resolve("overflow.parquet")))
                .hasMessageContaining("row 1, column order_id: '18446744073709551615'");
    }

    private List<List<Object>> stageText(Schema schema, String content, String... flags) throws IOException {
        return stageFile(schema, Files.writeString(directory.resolve("input"), content), flags);
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    private List<List<Object>> stageText(String content, String... flags) throws IOException {
        return stageFile(Files.writeString(directory.resolve("input"), content), flags);
    }

    private static List<List<Object>> stageFile(Path file, String... flags) throws IOException {
        return stageFile(SCHEMA, file, flags);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k,v,_deleted\na,1,false\nb,2,\nc,,%s\n",
                "_DELETED,k,v\n0,a,1\n,b,2\n%s,c,\n",
                "{\"k\": \"a\", \"v\": \"1\"}\n{\"k\": \"b\", \"v\": \"2\"}\n{\"k\": \"c\", \"_deleted\": %s}\n"
            })
    void ignoresDeletedColumnOnlyIfNoRowIsMarked(String template) throws IOException {
        Path file = directory.resolve("changes");

        Files.writeString(file, template.replace("%s", "false"));
        assertThat(stageFile(TEXT_SCHEMA, file, "--ignore-extra-columns"))
                .containsExactly(List.of("a", "1"), List.of("b", "2"), Arrays.asList("c", null));

        Files.writeString(file, template.replace("%s", "true"));
        assertThatThrownBy(() -> stageFile(TEXT_SCHEMA, file, "--ignore-extra-columns"))
                .hasMessageContainingAll("column _deleted", "marked as deleted");
    }

    /** The first column of {@code schema} is the key. */
    private static List<List<Object>> stageFile(Schema schema, Path file, String... flags) throws IOException {
        InputOptions options = new InputOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(flags);
        List<List<Object>> rows = new ArrayList<>();
        try (BufferAllocator allocator = new RootAllocator();
                StagedRows stagedRows = new FileStager(
                                options,
                                schema,
                                List.of(schema.getFields().getFirst().getName()),
                                _ -> {})
                        .stageFile(file, allocator)) {
            while (stagedRows.loadNextBatch(stagedRows.computeBatchRowLimit())) {
                IntStream.range(0, stagedRows.getBatch().getRowCount())
                        .forEach(rowIndex -> rows.add(stagedRows.getBatch().getFieldVectors().stream()
                                .map(vector -> JavaValues.getValue(vector, rowIndex))
                                .toList()));
            }
        }
        return rows;
    }
}
