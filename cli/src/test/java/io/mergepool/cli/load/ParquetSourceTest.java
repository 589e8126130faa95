package io.mergepool.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.cli.TestPrograms;
import io.mergepool.cli.load.InputOptions.RangeIndexPolicy;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SlowTest
class ParquetSourceTest {
    private static final List<Field> COLUMNS = List.of(
            Field.nullable("id", MinorType.BIGINT.getType()), Field.nullable("note", MinorType.VARCHAR.getType()));

    @TempDir
    static Path directory;

    @BeforeAll
    static void writeFiles() throws Exception {
        TestPrograms.runPythonResource("write_parquet_footer_cases.py", directory.toString());
    }

    @ParameterizedTest
    @CsvSource({
        "ascending, 1=a 2=b 3=c",
        "descending, 10=a 5=b 0=c",
        "maximum, 9223372036854775805=a 9223372036854775806=b 9223372036854775807=c",
        "stored-column, 7=a 8=b 20=c",
        "unnamed, null=a null=b null=c",
        "unknown-name, null=a null=b null=c",
        "stale-length, null=a null=b null=c",
        "zero-step, null=a null=b null=c",
        "invalid-json, null=a null=b null=c"
    })
    void readsRangeIndexOnlyForAbsentTableColumn(String fileName, String expectedRows) throws IOException {
        assertThat(readRows(fileName)).containsExactly(expectedRows.split(" ", -1));
    }

    @Test
    void rejectsPageThatExceedsColumnChunk() {
        assertThatThrownBy(() -> readRows("understated-chunk-size"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("a page exceeds its column chunk");
    }

    @Test
    void readsFileWithZeroLengthColumnChunks() throws IOException {
        assertThat(readRows("empty-row-groups")).containsExactly("null=a", "null=b", "null=c");
    }

    @Test
    void refusesRangeIndexWithoutPolicy() throws IOException {
        assertThatThrownBy(() -> readRows("ascending", null))
                .hasMessageContainingAll("column 'id'", "reordered", "--range-index");
        assertThat(readRows("ascending", RangeIndexPolicy.IGNORE)).containsExactly("null=a", "null=b", "null=c");
        assertThat(readRows("unnamed", null)).containsExactly("null=a", "null=b", "null=c");
        assertThat(readRows("stored-column", null)).containsExactly("7=a", "8=b", "20=c");
    }

    private static List<String> readRows(String fileName) throws IOException {
        return readRows(fileName, RangeIndexPolicy.USE);
    }

    private static List<String> readRows(String fileName, @Nullable RangeIndexPolicy policy) throws IOException {
        List<String> rows = new ArrayList<>();
        try (ParquetSource source = new ParquetSource(
                directory.resolve(fileName + ".parquet"), new ColumnMatcher(COLUMNS, false, _ -> {}), policy)) {
            Object[] values = new Object[COLUMNS.size()];
            while (source.readRow(values)) {
                rows.add(values[0] + "=" + values[1]);
            }
        }
        return rows;
    }
}
