package io.mergepool.cli.load;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.Identifiers;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** Matches a file's column names to a table's, ignoring case and, where that is unique, spaces and punctuation. */
final class ColumnMatcher {
    static final int NO_COLUMN = -1;

    /** The name that pandas gives an unnamed index in a Parquet file. */
    private static final Pattern PANDAS_INDEX_NAME = Pattern.compile("__index_level_\\d+__");

    private static final Pattern NAME_STEM = Pattern.compile("(?s)[\\p{L}\\p{N}](.*[\\p{L}\\p{N}\\p{M}])?");

    /** Keeps the marks that distinguish words, such as Indic and Thai vowel signs, and NUL, which shows a wrong encoding. */
    private static final Pattern NON_WORD_CHARACTER =
            Pattern.compile("[^\\p{L}\\p{N}\\p{M}\\x00]|[\\p{M}&&[\\p{IsInherited}\\p{IsHebrew}]]");

    private static final Pattern NON_SYMBOL_CHARACTER = Pattern.compile("[^\\p{Sc}\\p{Sm}\\p{So}%#]");
    private static final Pattern NON_ALPHANUMERIC_CHARACTER = Pattern.compile("[^\\p{L}\\p{N}]");

    private final List<Field> columns;
    private final Consumer<String> noteSink;
    private final boolean ignoresExtraColumns;
    private final BitSet matchedColumns = new BitSet();

    ColumnMatcher(List<Field> columns, boolean ignoresExtraColumns, Consumer<String> noteSink) {
        this.noteSink = noteSink;
        this.columns = columns;
        this.ignoresExtraColumns = ignoresExtraColumns;
    }

    int getColumnCount() {
        return columns.size();
    }

    Field getColumn(int columnIndex) {
        return columns.get(columnIndex);
    }

    /** @param isText whether the field is empty or blank text rather than NULL. Only a VARCHAR column tells them apart */
    boolean acceptsBlankField(int columnIndex, boolean isText) {
        Field column = columns.get(columnIndex);
        return column.isNullable() || (isText && column.getType() instanceof ArrowType.Utf8);
    }

    /** Returns the index of the table column for {@code name}, or NO_COLUMN. */
    int findColumn(String name) {
        int columnIndex = findUniqueColumn(name, Identifiers::normalizeName);
        if (columnIndex != NO_COLUMN) {
            return columnIndex;
        }
        columnIndex = findUniqueColumn(name, text -> normalizeName(text, NON_ALPHANUMERIC_CHARACTER));
        return columnIndex == NO_COLUMN
                        || hasNameConflict(name, columns.get(columnIndex).getName())
                ? NO_COLUMN
                : columnIndex;
    }

    /** Returns the table column whose value the name of the Hive-style {@code directory} has. */
    Optional<String> findPartitionColumnName(Path directory) {
        String name = String.valueOf(directory.getFileName());
        int columnIndex = name.contains("=") ? findColumn(name.substring(0, name.indexOf('='))) : NO_COLUMN;
        return columnIndex == NO_COLUMN
                ? Optional.empty()
                : Optional.of(columns.get(columnIndex).getName());
    }

    /** Symbols conflict only if both names have some, so that "Price ($)" matches price. */
    private static boolean hasNameConflict(String name, String columnName) {
        String symbols = normalizeName(name, NON_SYMBOL_CHARACTER);
        String columnSymbols = normalizeName(columnName, NON_SYMBOL_CHARACTER);
        return !normalizeName(name, NON_WORD_CHARACTER).equals(normalizeName(columnName, NON_WORD_CHARACTER))
                || (!symbols.isEmpty() && !columnSymbols.isEmpty() && !symbols.equals(columnSymbols));
    }

    /** Returns the indexes of the table columns that {@code names} match. */
    BitSet findColumns(List<String> names) {
        BitSet columnIndexes = new BitSet();
        names.stream()
                .mapToInt(this::findColumn)
                .filter(index -> index != NO_COLUMN)
                .forEach(columnIndexes::set);
        return columnIndexes;
    }

    boolean hasRequiredColumns(BitSet columnIndexes) {
        return IntStream.range(0, columns.size())
                .allMatch(
                        index -> columnIndexes.get(index) || columns.get(index).isNullable());
    }

    /** Returns the index after the table's columns, at which a row has the value of an ignored _deleted column. */
    int getTombstoneIndex() {
        return columns.size();
    }

    boolean isTableColumn(int columnIndex) {
        return columnIndex != NO_COLUMN && columnIndex != getTombstoneIndex();
    }

    private int getIgnoredColumnIndex(String name) {
        return Identifiers.isSameName(name.strip(), MergepoolClient.DELETED_COLUMN) ? getTombstoneIndex() : NO_COLUMN;
    }

    /**
     * Like {@link #findColumn}, but refuses an unknown name unless extra columns are ignored. An ignored name may then have the
     * {@linkplain #getTombstoneIndex tombstone index}.
     */
    int matchColumn(String name) {
        int columnIndex = findColumn(name);
        if (columnIndex != NO_COLUMN) {
            matchedColumns.set(columnIndex);
            return columnIndex;
        }
        if (!ignoresExtraColumns && !PANDAS_INDEX_NAME.matcher(name).matches()) {
            throw new InvalidInputException(
                    "the table has no column %s, only %s; rename it or pass --ignore-extra-columns"
                            .formatted(InvalidInputException.quoteValue(name), describeColumns()));
        }
        return getIgnoredColumnIndex(name);
    }

    /** Returns whether {@code name} differs from its column's in leading or trailing punctuation, as _id does from id. */
    boolean hasDifferentAffixes(String name, int columnIndex) {
        return !extractAffixes(name)
                .equals(extractAffixes(columns.get(columnIndex).getName()));
    }

    private static String extractAffixes(String name) {
        return NAME_STEM.matcher(name.strip()).replaceFirst("x");
    }

    /** Skips or refuses {@code name}, because another name in the file matches its column more closely. Returns as {@link #matchColumn} does. */
    int skipSimilarName(String name, int columnIndex) {
        String columnName = columns.get(columnIndex).getName();
        if (!ignoresExtraColumns) {
            throw new InvalidInputException(
                    "column %s appears twice, once as %s; rename that or pass --ignore-extra-columns"
                            .formatted(columnName, InvalidInputException.quoteValue(name)));
        }
        noteSink.accept("Skipped %s, because the file also has column %s."
                .formatted(InvalidInputException.quoteValue(name), columnName));
        return getIgnoredColumnIndex(name);
    }

    private boolean isExactName(String name, int columnIndex) {
        return Identifiers.isSameName(name.strip(), columns.get(columnIndex).getName());
    }

    private int matchHeaderName(String name, List<String> names) {
        int columnIndex = name.isBlank() ? NO_COLUMN : matchColumn(name);
        if (isTableColumn(columnIndex)
                && !isExactName(name, columnIndex)
                && names.stream().anyMatch(otherName -> isExactName(otherName, columnIndex))) {
            return skipSimilarName(name, columnIndex);
        }
        return columnIndex;
    }

    /** Returns the table column of each of a header's {@code names}. A blank name has none. */
    int[] matchHeader(List<String> names) {
        int[] columnIndexes = new int[names.size()];
        BitSet headerColumns = new BitSet();
        for (int index = 0; index < columnIndexes.length; index++) {
            int columnIndex = matchHeaderName(names.get(index), names);
            if (columnIndex != NO_COLUMN) {
                markColumnOnce(headerColumns, columnIndex);
            }
            columnIndexes[index] = columnIndex;
        }
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            if (!headerColumns.get(columnIndex) && !columns.get(columnIndex).isNullable()) {
                throw new InvalidInputException(
                        "the required column " + columns.get(columnIndex).getName() + " is missing");
            }
        }
        return columnIndexes;
    }

    int[] matchByPosition() {
        matchedColumns.set(0, columns.size());
        return IntStream.range(0, columns.size()).toArray();
    }

    void markColumnOnce(BitSet seenColumns, int columnIndex) {
        if (seenColumns.get(columnIndex)) {
            String name =
                    isTableColumn(columnIndex) ? columns.get(columnIndex).getName() : MergepoolClient.DELETED_COLUMN;
            throw new InvalidInputException("column " + name + " appears twice");
        }
        seenColumns.set(columnIndex);
    }

    void clearMatchedColumns() {
        matchedColumns.clear();
    }

    /** Returns how many of the table's columns the file has named so far. */
    int getMatchedColumnCount() {
        return matchedColumns.cardinality();
    }

    /** Returns the table's columns that the file has not named so far. */
    List<String> listUnmatchedColumns() {
        return IntStream.range(0, columns.size())
                .filter(index -> !matchedColumns.get(index))
                .mapToObj(index -> columns.get(index).getName())
                .toList();
    }

    String describeColumns() {
        return String.join(", ", columns.stream().map(Field::getName).toList());
    }

    private int findUniqueColumn(String name, UnaryOperator<String> normalizer) {
        String normalizedName = normalizer.apply(name);
        int[] matches = IntStream.range(0, columns.size())
                .filter(index -> normalizer.apply(columns.get(index).getName()).equals(normalizedName))
                .toArray();
        return matches.length == 1 && !normalizedName.isEmpty() ? matches[0] : NO_COLUMN;
    }

    private static String normalizeName(String name, Pattern ignoredCharacter) {
        String lowerCaseName = Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
        return ignoredCharacter.matcher(lowerCaseName).replaceAll("");
    }
}
