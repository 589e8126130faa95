package io.mergepool.cli.load;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.List;
import org.apache.arrow.vector.types.Types;
import org.apache.arrow.vector.types.pojo.Field;

/** Decides whether the rows above a CSV header may be skipped without --header-line. */
final class TitleRows {
    private TitleRows() {}

    /** Refuses {@code row}, which precedes {@code header}, if it could be the header or a data row. */
    static void checkTitleRow(CsvRecord row, CsvRecord header, ColumnMatcher matcher) {
        boolean mayBeHeader = matcher.hasRequiredColumns(matcher.findColumns(row.getFields()));
        if (mayBeHeader || mayBeDataRow(row.getFields(), header.getFields(), matcher)) {
            throw new InvalidInputException(
                    "the header is ambiguous, because line %d %s; pass --header-line with the header's line number to skip the lines above it"
                            .formatted(
                                    row.getStartingLineNumber(),
                                    mayBeHeader ? "also names the table's required columns" : "could be a data row"));
        }
    }

    /** Returns whether {@code fields} has one for each column in {@code names}, and valid values for the required ones. */
    private static boolean mayBeDataRow(List<String> fields, List<String> names, ColumnMatcher matcher) {
        for (int index = 0; index < names.size(); index++) {
            int columnIndex = matcher.findColumn(names.get(index));
            if (columnIndex == ColumnMatcher.NO_COLUMN) {
                continue;
            }
            Field column = matcher.getColumn(columnIndex);
            if (index >= fields.size() || !(column.isNullable() || isValidValue(fields.get(index), column))) {
                return false;
            }
        }
        return true;
    }

    /** Uses conventions of its own, so that a title settles none of the file's. */
    private static boolean isValidValue(String field, Field column) {
        ValueConverter converter = new Conventions(new InputOptions()).createConverter(false, column::getName);
        try {
            return !field.isEmpty()
                    && converter.convertValue(field, Types.getMinorTypeForArrowType(column.getType())) != null;
        } catch (InvalidInputException _) {
            return false;
        }
    }
}
