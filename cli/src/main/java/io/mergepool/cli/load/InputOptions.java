package io.mergepool.cli.load;

import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@code load} that say how to read the file. */
public final class InputOptions {
    enum FileFormat {
        CSV,
        JSONL,
        PARQUET
    }

    enum DateOrder {
        DMY,
        MDY
    }

    enum DecimalMark {
        POINT,
        COMMA
    }

    enum RangeIndexPolicy {
        USE,
        IGNORE
    }

    enum EpochUnit {
        S(0),
        MS(3),
        US(6),
        NS(9);

        final int fractionDigitCount;

        EpochUnit(int fractionDigitCount) {
            this.fractionDigitCount = fractionDigitCount;
        }
    }

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, jsonl or parquet. Default: from the content.")
    @Nullable
    FileFormat format;

    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER",
            description = "CSV field separator. Default: the comma, semicolon, tab or bar in the header.")
    @Nullable
    Character delimiter;

    @Option(names = "--no-header", description = "The CSV file has the table's columns in order, and no header.")
    boolean hasNoHeader;

    @Option(
            names = "--header-line",
            paramLabel = "NUMBER",
            description = "The line of the CSV header, from 1. Default: the one that names the table's columns.")
    @Nullable
    Integer headerLineNumber;

    @Option(
            names = "--encoding",
            paramLabel = "CHARSET",
            description = "For a text file without a byte order mark. Default: UTF-8.")
    @Nullable
    Charset encoding;

    @Option(
            names = "--null-text",
            paramLabel = "TEXT",
            description = "An unquoted CSV field that means NULL, besides the empty one.")
    String nullText = "";

    @Option(
            names = "--date-order",
            paramLabel = "ORDER",
            description = "dmy or mdy, for dates such as 01/02/2026. Default: as the other dates show.")
    @Nullable
    DateOrder dateOrder;

    @Option(
            names = "--decimal-mark",
            paramLabel = "MARK",
            description = "point or comma, for numbers such as 1,234. Default: as the other numbers show.")
    @Nullable
    DecimalMark decimalMark;

    @Option(
            names = "--epoch-unit",
            paramLabel = "UNIT",
            description =
                    "s, ms, us or ns, for times that are JSON numbers. Default: the unit that puts them in 1990 to 2099.")
    @Nullable
    EpochUnit epochUnit;

    @Option(
            names = "--range-index",
            paramLabel = "POLICY",
            description = "use or ignore, for a column that a Parquet file has only as a pandas RangeIndex.")
    @Nullable
    RangeIndexPolicy rangeIndexPolicy;

    @Option(names = "--ignore-extra-columns", description = "Skip the file's columns that the table lacks.")
    boolean ignoresExtraColumns;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIRECTORY",
            description = "Holds the checked rows until they are sent. Default: ${DEFAULT-VALUE}.")
    Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
}
