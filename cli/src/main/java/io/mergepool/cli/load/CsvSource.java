package io.mergepool.cli.load;

import com.google.common.primitives.Longs;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** Reads CSV. An unquoted empty field is NULL and a quoted one is the empty string. Blank rows are skipped. */
final class CsvSource implements RowSource {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int MAX_TITLE_ROW_COUNT = 20;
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

    private final TextFile file;
    private final InputOptions options;
    private final ColumnMatcher matcher;
    private final Layout layout;
    private final Consumer<String> noteSink;
    private final Iterator<CsvRecord> records;
    private final BitSet quotedFields = new BitSet();
    private int @Nullable [] columnIndexes;
    private long lineNumber = 1;

    private CsvSource(Path path, InputOptions options, ColumnMatcher matcher, Layout layout, Consumer<String> noteSink)
            throws IOException {
        this.file = TextFile.open(path, options.encoding);
        this.options = options;
        this.matcher = matcher;
        this.layout = layout;
        this.noteSink = noteSink;
        this.records = CsvReader.builder()
                .fieldSeparator(layout.delimiter())
                .trimWhitespacesAroundQuotes(layout.isPadded())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .build(
                        CsvRecordHandler.of(builder -> builder.fieldModifier(new QuoteRecorder())),
                        new SequenceReader(file.reader(), new StringReader("\n" + END_MARKER)))
                .iterator();
    }

    /** Selects the delimiter and the header row that match the most columns of the table. */
    static CsvSource open(Path path, InputOptions options, ColumnMatcher matcher, Consumer<String> noteSink)
            throws IOException {
        List<Character> delimiters = options.delimiter == null ? DELIMITERS : List.of(options.delimiter);
        Layout bestLayout = new Layout(delimiters.getFirst(), 0, 0, false);
        for (char delimiter : delimiters) {
            try (CsvSource trial =
                    new CsvSource(path, options, matcher, new Layout(delimiter, 0, 0, false), noteSink)) {
                Layout layout = trial.findHeader();
                bestLayout = layout.score() > bestLayout.score() ? layout : bestLayout;
            }
        }
        return new CsvSource(path, options, matcher, bestLayout, noteSink);
    }

    private Layout findHeader() {
        Layout bestLayout = layout;
        try {
            for (int recordIndex = 0; recordIndex <= (options.hasNoHeader ? 0 : MAX_TITLE_ROW_COUNT); recordIndex++) {
                CsvRecord record = readRecord();
                if (record == null) {
                    break;
                }
                long score = options.hasNoHeader
                        ? (record.getFieldCount() == matcher.getColumnCount() ? 1 : 0)
                        : record.getFields().stream()
                                .map(matcher::findColumn)
                                .filter(columnIndex -> columnIndex != ColumnMatcher.NO_COLUMN)
                                .distinct()
                                .count();
                if (score > bestLayout.score()) {
                    bestLayout = new Layout(layout.delimiter(), recordIndex, score, isPadded(record));
                }
            }
        } catch (InvalidInputException _) {
            // A wrong delimiter makes quotes invalid. With the right one, readRow reports the error.
        }
        return bestLayout;
    }

    private static boolean isPadded(CsvRecord header) {
        return header.getFieldCount() > 1 && header.getFields().stream().skip(1).allMatch(name -> name.startsWith(" "));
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
            } else if ((!field.isEmpty() && !field.equals(options.nullText)) || quotedFields.get(index)) {
                values[indexes[index]] = field;
            }
        }
        return true;
    }

    /** Tolerates only trailing delimiters, in the header or in the row. */
    private void checkFieldCount(CsvRecord record, int[] indexes) {
        for (int index = Math.min(indexes.length, record.getFieldCount());
                index < Math.max(indexes.length, record.getFieldCount());
                index++) {
            if (index < indexes.length
                    ? indexes[index] != ColumnMatcher.NO_COLUMN
                    : !record.getField(index).isBlank()) {
                throw new InvalidInputException("expected %d fields but found %d, in the row that starts with %s"
                        .formatted(
                                indexes.length,
                                record.getFieldCount(),
                                InvalidInputException.quoteValue(record.getField(0))));
            }
        }
    }

    private int[] readHeader() {
        if (options.hasNoHeader) {
            return matcher.matchByPosition();
        }
        for (int recordIndex = 0; recordIndex < layout.recordIndex(); recordIndex++) {
            readRecord();
        }
        CsvRecord header = readRecord();
        if (header == null) {
            throw new InvalidInputException("the file is empty; expected a header");
        }
        if (layout.score() == 0) {
            throw new InvalidInputException(
                    "expected a header with the columns %s but found %s; check --encoding and --delimiter, or pass --no-header"
                            .formatted(
                                    matcher.describeColumns(), InvalidInputException.quoteValue(header.getField(0))));
        }
        if (layout.recordIndex() > 0) {
            noteSink.accept("Skipped the lines above the header on line " + lineNumber + ".");
        }
        if (header.getField(0).isBlank()) {
            noteSink.accept("Skipped the first column, which has no header.");
        }
        return matcher.matchHeader(header.getFields());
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
                if (!isBlank(record)) {
                    return record;
                }
            }
            return null;
        } catch (CsvParseException error) {
            Throwable cause = error.getCause() == null ? error : error.getCause();
            Matcher line = LINE_NUMBER_PATTERN.matcher(String.valueOf(error.getMessage()));
            lineNumber = line.find() ? Long.parseLong(line.group(1)) : lineNumber;
            throw new InvalidInputException("invalid CSV: " + cause.getMessage());
        }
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
            return layout.isPadded() && !isQuoted && fieldIndex > 0 && field.startsWith(" ")
                    ? field.substring(1)
                    : field;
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
