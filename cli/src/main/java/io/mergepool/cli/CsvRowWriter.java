package io.mergepool.cli;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;

/** Writes CSV with a header. NULL is an empty field and the empty string is a quoted one. */
final class CsvRowWriter implements RowWriter {
    /** Also quotes text that {@code load} could take for padding, for a byte order mark or for the start of JSON. */
    private static final QuoteStrategy QUOTE_STRATEGY = new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int lineNumber, int fieldIndex) {
            return true;
        }

        @Override
        public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
            char first = value.charAt(0);
            return Character.isWhitespace(first) || (lineNumber == 1 && "\uFEFF[{".indexOf(first) >= 0);
        }
    };

    private final CsvWriter writer;

    CsvRowWriter(PrintWriter output, List<String> columnNames) {
        writer = CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(QUOTE_STRATEGY)
                .build(output);
        writer.writeRecord(columnNames);
    }

    @Override
    public void writeRow(List<?> row) {
        String[] fields = new String[row.size()];
        for (int index = 0; index < fields.length; index++) {
            Object value = row.get(index);
            if (value != null) {
                fields[index] = RowWriter.formatValue(value);
            }
        }
        writer.writeRecord(fields);
    }

    @Override
    public void finishOutput() throws IOException {
        writer.flush();
    }
}
