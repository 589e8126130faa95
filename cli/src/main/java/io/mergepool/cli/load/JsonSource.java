package io.mergepool.cli.load;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of flat JSON objects, or an array of them. An absent key is NULL. */
final class JsonSource implements RowSource {
    /** A number as the file spells it, whose point is always the decimal mark. */
    record NumberLiteral(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    private static final int MAX_CACHED_KEY_COUNT = 10_000;

    private final Path path;
    private final InputOptions options;
    private final TextFile file;
    private final JsonParser parser;
    private final ColumnMatcher matcher;
    private final Map<String, Integer> columnIndexesByKey = new HashMap<>();
    private final BitSet seenColumns = new BitSet();
    private int lineNumber = 1;

    /** The result of {@link #scanKeys} for the whole file, once a key needs it. */
    private @Nullable BitSet closelyMatchedColumns;

    JsonSource(Path path, InputOptions options, ColumnMatcher matcher) throws IOException {
        this.path = path;
        this.options = options;
        this.file = TextFile.open(path, options.encoding);
        this.parser = JsonFactory.builder()
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .build()
                .createParser(file.reader());
        this.matcher = matcher;
    }

    @Override
    public boolean readRow(@Nullable Object[] values) throws IOException {
        try {
            JsonToken token = parser.nextToken();
            while (token == JsonToken.END_ARRAY
                    || (token == JsonToken.START_ARRAY
                            && parser.getParsingContext().getNestingDepth() == 1)) {
                token = parser.nextToken();
            }
            if (token == null) {
                return false;
            }
            lineNumber = parser.currentTokenLocation().getLineNr();
            if (token != JsonToken.START_OBJECT) {
                throw new InvalidInputException(
                        "expected a JSON object but found " + InvalidInputException.quoteValue(parser.getText()));
            }
            readFields(values);
            return true;
        } catch (JacksonException error) {
            lineNumber = parser.currentLocation().getLineNr();
            throw new InvalidInputException("invalid JSON at character %d: %s"
                    .formatted(
                            parser.currentLocation().getColumnNr(),
                            error.getOriginalMessage().replaceFirst(" \\(start marker.*", "")));
        }
    }

    private void readFields(@Nullable Object[] values) throws IOException {
        seenColumns.clear();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            int columnIndex = getColumnIndex(key, this::matchKey);
            JsonToken token = parser.nextToken();
            if (columnIndex == ColumnMatcher.NO_COLUMN) {
                parser.skipChildren();
                continue;
            }
            matcher.markColumnOnce(seenColumns, columnIndex);
            values[columnIndex] = switch (token) {
                case VALUE_NULL -> null;
                case VALUE_STRING -> parser.getText();
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new NumberLiteral(parser.getText());
                case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
                default ->
                    throw new InvalidInputException(
                            "key %s holds an object or array; expected a single value, as pandas writes with orient='records'"
                                    .formatted(InvalidInputException.quoteValue(key)));
            };
        }
    }

    private int getColumnIndex(String key, Function<String, Integer> keyMatcher) {
        if (columnIndexesByKey.size() == MAX_CACHED_KEY_COUNT) {
            columnIndexesByKey.clear();
        }
        return columnIndexesByKey.computeIfAbsent(key, keyMatcher);
    }

    /** A key such as _id matches the column id only if no row of the file has the key id. */
    private int matchKey(String key) {
        int columnIndex = matcher.matchColumn(key);
        if (!matcher.isTableColumn(columnIndex) || !matcher.hasDifferentAffixes(key, columnIndex)) {
            return columnIndex;
        }
        if (closelyMatchedColumns == null) {
            try (JsonSource scan = new JsonSource(path, options, matcher)) {
                closelyMatchedColumns = scan.scanKeys();
            } catch (IOException error) {
                throw new UncheckedIOException(error.getMessage(), error);
            }
        }
        if (!closelyMatchedColumns.get(columnIndex)) {
            return columnIndex;
        }
        return matcher.skipSimilarName(key, columnIndex);
    }

    /** Reads all rows, and returns the columns that a key matches with the same leading and trailing punctuation. */
    private BitSet scanKeys() throws IOException {
        BitSet columns = new BitSet();
        try {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.FIELD_NAME) {
                    int columnIndex = getColumnIndex(parser.currentName(), this::findCloseMatch);
                    if (columnIndex != ColumnMatcher.NO_COLUMN) {
                        columns.set(columnIndex);
                    }
                    parser.nextToken();
                    parser.skipChildren();
                }
            }
        } catch (JacksonException _) {
            // readRow reports the syntax error with its position.
        }
        return columns;
    }

    private int findCloseMatch(String key) {
        int columnIndex = matcher.findColumn(key);
        return columnIndex == ColumnMatcher.NO_COLUMN || matcher.hasDifferentAffixes(key, columnIndex)
                ? ColumnMatcher.NO_COLUMN
                : columnIndex;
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
    public void close() throws IOException {
        parser.close();
    }
}
