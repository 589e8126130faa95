package io.mergepool.cli.load;

import com.google.common.base.Throwables;
import io.mergepool.format.parquet.ForeignParquetReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file from any writer. */
final class ParquetSource implements RowSource {
    private final ForeignParquetReader file;
    private final ColumnMatcher matcher;
    private final Consumer<String> noteSink;
    private int[] columnIndexes = new int[0];
    /** If present, it follows the stored columns in {@code columnIndexes}. */
    private @Nullable PandasRangeIndex rangeIndex;

    private long rowNumber;

    ParquetSource(Path path, ColumnMatcher matcher, Consumer<String> noteSink) throws IOException {
        this.file = new ForeignParquetReader(path);
        this.matcher = matcher;
        this.noteSink = noteSink;
    }

    @Override
    public boolean readRow(@Nullable Object[] values) {
        if (rowNumber == 0) {
            List<String> names = new ArrayList<>(file.getColumnNames());
            rangeIndex = findRangeIndex();
            if (rangeIndex != null) {
                names.add(rangeIndex.name());
                noteSink.accept(
                        "Column %s is not stored in the file. Its pandas RangeIndex numbers the rows in file order, from %s"
                                .formatted(
                                        InvalidInputException.quoteValue(rangeIndex.name()), rangeIndex.getValue(0)));
            }
            columnIndexes = matcher.matchHeader(names);
        }
        try {
            rowNumber++;
            if (!file.advanceRow()) {
                return false;
            }
            for (int index = 0; index < columnIndexes.length; index++) {
                if (columnIndexes[index] != ColumnMatcher.NO_COLUMN) {
                    values[columnIndexes[index]] = readValue(index);
                }
            }
            return true;
        } catch (InvalidInputException error) {
            throw error;
        } catch (RuntimeException error) {
            Throwable cause = Throwables.getRootCause(error);
            throw new InvalidInputException(
                    "cannot read the Parquet data: " + Objects.requireNonNullElse(cause.getMessage(), cause));
        }
    }

    /** Returns the file's range index if it matches a table column that no stored column matches. */
    private @Nullable PandasRangeIndex findRangeIndex() {
        PandasRangeIndex index = PandasRangeIndex.parseMetadata(
                file.findMetadataValue(PandasRangeIndex.METADATA_KEY), file.getRowCount());
        int columnIndex = index == null ? ColumnMatcher.NO_COLUMN : matcher.findColumn(index.name());
        return columnIndex != ColumnMatcher.NO_COLUMN
                        && file.getColumnNames().stream().noneMatch(name -> matcher.findColumn(name) == columnIndex)
                ? index
                : null;
    }

    private @Nullable Object readValue(int index) {
        if (rangeIndex != null && index == columnIndexes.length - 1) {
            return rangeIndex.getValue(rowNumber - 1);
        }
        if (file.isNested(index)) {
            throw new InvalidInputException("column %s is nested; expected a single value"
                    .formatted(InvalidInputException.quoteValue(
                            file.getColumnNames().get(index))));
        }
        return file.readValue(index);
    }

    @Override
    public long getPosition() {
        return rowNumber;
    }

    @Override
    public String describePosition(long position) {
        return position == 0 ? "schema" : "row " + position;
    }

    @Override
    public double getProgress() {
        return (double) rowNumber / Math.max(1, file.getRowCount());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
