package io.mergepool.cli.load;

import com.google.common.primitives.Longs;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** Reads CSV. An unquoted empty field is NULL and a quoted one is the empty string. Blank rows without a key are skipped. */
final class CsvSource implements RowSource {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int MAX_TITLE_ROW_COUNT = 20;
    private static final int SAMPLE_ROW_COUNT = 100;
    private static final Pattern LINE_NUMBER_PATTERN = Pattern.compile("line (\\d+)");

    // FastCSV lets an unclosed quote take the rest of the file. This last line, which is not valid text, reveals that.
    private static final String END_MARKER = "\uDC01.";

    /**
     * Where the header is and how it is written.
     *
     * @param recordIndex the index of the header among the records that are not blank
     * @param isPadded whether a space follows every delimiter, so that it is not part of a value
     */
    private record Layout(char delimiter, int recordIndex, long score, boolean isPadded) {}

    private record RowWidth(long lineNumber, int fieldCount) {}

    private final TextFile file;
    private final InputOptions options;
    private final ColumnMatcher matcher;
    private final Layout layout;
    private final Consumer<String> noteSink;
    private final Iterator<CsvRecord> records;
    private final BitSet quotedFields = new BitSet();
    private final BitSet paddedFields = new BitSet();
    private int @Nullable [] columnIndexes;

    /** The header's fields. Empty with --no-header. */
    private List<String> headerNames = List.of();

    private long lineNumber = 1;
    private RowWidth narrowestRow = new RowWidth(0, Integer.MAX_VALUE);

    /** The widest row that has a value that an unquoted delimiter may have shifted. */
    private RowWidth widestRow = new RowWidth(0, 0);

    /** Whether an unquoted field has started with a space and a quote, also in a record that then failed to parse. */
    private boolean hasReadPaddedQuote;

    private CsvSource(Path path, InputOptions options, ColumnMatcher matcher, Layout layout, Consumer<String> noteSink)
            throws IOException {
        this.file = TextFile.open(path, options.encoding);
        this.options = options;
        this.matcher = matcher;
        this.layout = layout;
        this.noteSink = noteSink;
        this.columnIndexes = options.hasNoHeader ? matcher.matchByPosition() : null;
        this.records = CsvReader.builder()
                .fieldSeparator(layout.delimiter())
                .trimWhitespacesAroundQuotes(layout.isPadded())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .build(
                        CsvRecordHandler.of(builder -> builder.fieldModifier(new QuoteRecorder())),
                        new SequenceReader(
                                clearLinesBefore(
                                        file.reader(), Objects.requireNonNullElse(options.headerLineNumber, 1)),
                                new StringReader("\n" + END_MARKER)))
                .iterator();
    }

    /** Replaces the lines before {@code lineNumber} by empty ones, so that the others keep their numbers. */
    private static Reader clearLinesBefore(Reader reader, int lineNumber) throws IOException {
        BufferedReader lines = new BufferedReader(reader);
        int clearedLineCount = 0;
        while (clearedLineCount < lineNumber - 1 && lines.readLine() != null) {
            clearedLineCount++;
        }
        return new SequenceReader(new StringReader("\n".repeat(clearedLineCount)), lines);
    }

    /** Selects the delimiter and the header row that match the most columns of the table. */
    static CsvSource open(Path path, InputOptions options, ColumnMatcher matcher, Consumer<String> noteSink)
            throws IOException {
        List<Character> delimiters = options.delimiter == null ? DELIMITERS : List.of(options.delimiter);
        List<Layout> layouts = new ArrayList<>();
        for (char delimiter : delimiters) {
            Layout layout;
            boolean hasPaddedQuote;
            try (CsvSource trial =
                    new CsvSource(path, options, matcher, new Layout(delimiter, 0, 0, false), noteSink)) {
                layout = options.hasNoHeader ? trial.scoreHeaderlessRows() : trial.findHeader();
                hasPaddedQuote = trial.hasReadPaddedQuote;
            }
            if (options.hasNoHeader && layout.score() < (layout.isPadded() ? 2 : 1)) {
                // A quoted delimiter counts as one unless the space before the quote is padding.
                try (CsvSource trial =
                        new CsvSource(path, options, matcher, new Layout(delimiter, 0, 0, true), noteSink)) {
                    Layout padded = trial.scoreHeaderlessRows();
                    if (layout.isPadded() || (padded.isPadded() && padded.score() == 2 && hasPaddedQuote)) {
                        layout = new Layout(delimiter, 0, padded.score(), true);
                    }
                }
            }
            layouts.add(layout);
        }
        Layout bestLayout = Collections.max(layouts, Comparator.comparingLong(Layout::score));
        List<String> bestDelimiters = layouts.stream()
                .filter(layout -> layout.score() == bestLayout.score())
                .map(layout -> layout.delimiter() == '\t' ? "tab" : "'" + layout.delimiter() + "'")
                .toList();
        if (options.hasNoHeader
                && matcher.getColumnCount() > 1
                && bestLayout.score() > 0
                && bestDelimiters.size() > 1) {
            throw new InvalidInputException(
                    "the delimiter is ambiguous, because %s give the table's %d columns; pass --delimiter"
                            .formatted(String.join(" and ", bestDelimiters), matcher.getColumnCount()));
        }
        return new CsvSource(path, options, matcher, bestLayout, noteSink);
    }

    /** The score is 2 if the first rows all have the table's column count, and 1 if only some of them do. */
    private Layout scoreHeaderlessRows() {
        int columnCount = matcher.getColumnCount();
        int matchCount = 0;
        boolean hasPadding = layout.isPadded();
        boolean lacksPadding = false;
        try {
            for (CsvRecord record = readRecord();
                    record != null && matchCount < SAMPLE_ROW_COUNT;
                    record = readRecord()) {
                boolean hasTrailingDelimiters = columnCount > 1
                        && record.getFieldCount() > columnCount
                        && record.getFields().stream().skip(columnCount).allMatch(String::isBlank);
                if (record.getFieldCount() != columnCount && !hasTrailingDelimiters) {
                    boolean hasPaddedQuote =
                            record.getFields().stream().skip(1).anyMatch(field -> field.startsWith(" \""));
                    return new Layout(
                            layout.delimiter(),
                            0,
                            Math.min(1, matchCount),
                            !lacksPadding && (hasPadding || hasPaddedQuote));
                }
                for (int index = 1; index < record.getFieldCount(); index++) {
                    // An editor strips the space of an empty last field, so an empty field shows nothing.
                    // Neither does a quoted one if the reader removes the space before its quote.
                    boolean isIgnored = quotedFields.get(index)
                            ? layout.isPadded()
                            : record.getField(index).isEmpty();
                    hasPadding |= paddedFields.get(index);
                    lacksPadding |= !isIgnored && !paddedFields.get(index);
                }
                matchCount++;
            }
            return new Layout(layout.delimiter(), 0, matchCount == 0 ? 0 : 2, hasPadding && !lacksPadding);
        } catch (InvalidInputException _) {
            return new Layout(layout.delimiter(), 0, Math.min(1, matchCount), hasPadding && !lacksPadding);
        }
    }

    private Layout findHeader() {
        Layout bestLayout = layout;
        int maxTitleRowCount = options.headerLineNumber == null ? MAX_TITLE_ROW_COUNT : 0;
        try {
            for (int recordIndex = 0; recordIndex <= maxTitleRowCount; recordIndex++) {
                CsvRecord record = readRecord();
                if (record == null) {
                    break;
                }
                long score = matcher.findColumns(record.getFields()).cardinality();
                if (score > bestLayout.score()) {
                    bestLayout = new Layout(layout.delimiter(), recordIndex, score, isPadded(record));
                }
            }
        } catch (InvalidInputException _) {
            // A wrong delimiter makes quotes invalid. With the right one, readRow reports the error.
        }
        return bestLayout;
    }

    /** An empty field, as after a trailing delimiter, is no evidence for or against padding. */
    private boolean isPadded(CsvRecord record) {
        return IntStream.range(1, record.getFieldCount()).anyMatch(paddedFields::get)
                && IntStream.range(1, record.getFieldCount())
                        .allMatch(index -> paddedFields.get(index)
                                || record.getField(index).isEmpty());
    }

    @Override
    public boolean readRow(@Nullable Object[] values) {
        int[] indexes = columnIndexes == null ? readHeader() : columnIndexes;
        columnIndexes = indexes;
        CsvRecord record = readRecord();
        if (record == null) {
            return false;
        }
        if (record.getFieldCount() != indexes.length) {
            checkFieldCount(record, indexes);
        }
        checkTrailingDelimiters(record, indexes.length);
        for (int index = 0; index < Math.min(indexes.length, record.getFieldCount()); index++) {
            String field = record.getField(index);
            if (indexes[index] == ColumnMatcher.NO_COLUMN) {
                // pandas and R write the row numbers first, without a header.
                boolean isRowNumber = index == 0 && Longs.tryParse(field) != null;
                if (!options.ignoresExtraColumns && !field.isBlank() && !isRowNumber) {
                    throw new InvalidInputException(
                            "field %d has the value %s but no header; name it or pass --ignore-extra-columns"
                                    .formatted(index + 1, InvalidInputException.quoteValue(field)));
                }
            } else if (hasValue(record, index)) {
                values[indexes[index]] = field;
            }
        }
        return true;
    }

    private boolean hasValue(CsvRecord record, int index) {
        String field = record.getField(index);
        return (!field.isEmpty() && !field.equals(options.nullText)) || quotedFields.get(index);
    }

    /** Tolerates only trailing delimiters, in the header or in the row. */
    private void checkFieldCount(CsvRecord record, int[] indexes) {
        for (int index = Math.min(indexes.length, record.getFieldCount());
                index < Math.max(indexes.length, record.getFieldCount());
                index++) {
            if (index < indexes.length
                    ? indexes[index] != ColumnMatcher.NO_COLUMN
                            || !headerNames.get(index).isBlank()
                    : !record.getField(index).isBlank()) {
                throw new InvalidInputException("expected %d fields but found %d, in the row that starts with %s"
                        .formatted(
                                indexes.length,
                                record.getFieldCount(),
                                InvalidInputException.quoteValue(record.getField(0))));
            }
        }
    }

    /**
     * An unquoted delimiter in a row whose last value is empty looks like a trailing delimiter, and a missing
     * field like the lack of one. All rows must therefore have the same width, whatever the header's {@code expectedCount}.
     */
    private void checkTrailingDelimiters(CsvRecord record, int expectedCount) {
        int fieldCount = record.getFieldCount();
        if (fieldCount < narrowestRow.fieldCount()) {
            narrowestRow = new RowWidth(lineNumber, fieldCount);
        }
        if (fieldCount > widestRow.fieldCount()
                && !record.getFields().stream().skip(1).allMatch(String::isBlank)) {
            widestRow = new RowWidth(lineNumber, fieldCount);
            if (fieldCount > expectedCount) {
                noteSink.accept("Skipped the empty fields after field " + expectedCount + " of each row.");
            }
        }
        if (widestRow.fieldCount() > narrowestRow.fieldCount()) {
            lineNumber = widestRow.lineNumber();
            throw new InvalidInputException(
                    "expected %d fields, as on line %d, but found %d; quote the value that contains the delimiter, add the missing field, or remove the trailing delimiter"
                            .formatted(narrowestRow.fieldCount(), narrowestRow.lineNumber(), widestRow.fieldCount()));
        }
    }

    private int[] readHeader() {
        List<CsvRecord> titleRows = new ArrayList<>();
        for (int recordIndex = 0; recordIndex < layout.recordIndex(); recordIndex++) {
            CsvRecord titleRow = readRecord();
            if (titleRow != null) {
                titleRows.add(titleRow);
            }
        }
        CsvRecord header = readRecord();
        if (header == null) {
            throw new InvalidInputException("the file is empty; expected a header");
        }
        if (layout.score() == 0) {
            throw new InvalidInputException(
                    "expected a header with the columns %s but found %s; check --encoding, --delimiter and --header-line, or pass --no-header"
                            .formatted(
                                    matcher.describeColumns(), InvalidInputException.quoteValue(header.getField(0))));
        }
        if (layout.recordIndex() > 0) {
            titleRows.forEach(row -> TitleRows.checkTitleRow(row, header, matcher));
            noteSink.accept("Skipped the lines above the header on line " + lineNumber + ".");
        }
        if (header.getField(0).isBlank()) {
            noteSink.accept("Skipped the first column, which has no header.");
        }
        headerNames = header.getFields();
        return matcher.matchHeader(headerNames);
    }

    private @Nullable CsvRecord readRecord() {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                String lastField = record.getField(record.getFieldCount() - 1);
                if (lastField.equals(END_MARKER)) {
                    return null;
                }
                lineNumber = record.getStartingLineNumber();
                if (lastField.endsWith("\n" + END_MARKER)) {
                    throw new InvalidInputException(
                            "the quote that opens field %d is never closed".formatted(record.getFieldCount()));
                }
                if (!isBlank(record) || isRowOfBlankText(record)) {
                    return record;
                }
            }
            return null;
        } catch (CsvParseException error) {
            Throwable cause = error.getCause() == null ? error : error.getCause();
            Matcher line = LINE_NUMBER_PATTERN.matcher(String.valueOf(error.getMessage()));
            lineNumber = line.find() ? Long.parseLong(line.group(1)) : lineNumber;
            throw new InvalidInputException("invalid CSV: " + cause.getMessage());
        } catch (UncheckedIOException error) {
            IOException cause = Objects.requireNonNull(error.getCause());
            throw new UncheckedIOException(cause.getMessage(), cause);
        }
    }

    /** Returns whether the blank {@code record} is a row of the table, whose key is then empty or blank text. */
    private boolean isRowOfBlankText(CsvRecord record) {
        int[] indexes = columnIndexes;
        return indexes != null
                && IntStream.range(0, indexes.length)
                        .filter(index -> matcher.isTableColumn(indexes[index]))
                        .allMatch(index -> index < record.getFieldCount()
                                && matcher.acceptsBlankField(indexes[index], hasValue(record, index)));
    }

    private static boolean isBlank(CsvRecord record) {
        for (int index = 0; index < record.getFieldCount(); index++) {
            if (!record.getField(index).isBlank()) {
                return false;
            }
        }
        return true;
    }

    private final class QuoteRecorder implements FieldModifier {
        @Override
        public String modify(long startingLineNumber, int fieldIndex, boolean isQuoted, String field) {
            quotedFields.set(fieldIndex, isQuoted);
            paddedFields.set(fieldIndex, !isQuoted && fieldIndex > 0 && field.startsWith(" "));
            hasReadPaddedQuote |= paddedFields.get(fieldIndex) && field.startsWith(" \"");
            return layout.isPadded() && paddedFields.get(fieldIndex) ? field.substring(1) : field;
        }
    }

    @Override
    public long getPosition() {
        return lineNumber;
    }

    @Override
    public double getProgress() {
        return file.getProgress();
    }

    @Override
    public boolean suggestsDecimalComma() {
        return layout.delimiter() == ';';
    }

    @Override
    public void close() throws IOException {
        file.reader().close();
    }
}
