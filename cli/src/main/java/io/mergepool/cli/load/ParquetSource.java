package io.mergepool.cli.load;

import com.google.common.base.Throwables;
import io.mergepool.cli.load.InputOptions.RangeIndexPolicy;
import io.mergepool.format.parquet.ForeignParquetReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file from any writer. */
final class ParquetSource implements RowSource {
    private final ForeignParquetReader file;
    private final ColumnMatcher matcher;
    private final @Nullable RangeIndexPolicy rangeIndexPolicy;
    private int[] columnIndexes = new int[0];
    /** If present, it follows the stored columns in {@code columnIndexes}. */
    private @Nullable PandasRangeIndex rangeIndex;

    private long rowNumber;

    ParquetSource(Path path, ColumnMatcher matcher, @Nullable RangeIndexPolicy rangeIndexPolicy) throws IOException {
        this.file = new ForeignParquetReader(path);
        this.matcher = matcher;
        this.rangeIndexPolicy = rangeIndexPolicy;
    }

    @Override
    public boolean readRow(@Nullable Object[] values) {
        if (rowNumber == 0) {
            List<String> names = new ArrayList<>(file.getColumnNames());
            rangeIndex = rangeIndexPolicy == RangeIndexPolicy.IGNORE ? null : findRangeIndex();
            if (rangeIndex != null) {
                if (rangeIndexPolicy == null) {
                    throw new InvalidInputException(
                            ("column %s is stored only as a pandas RangeIndex, which is wrong if another tool has reordered the rows;"
                                            + " write the file with index=True, or pass --range-index use or ignore")
                                    .formatted(InvalidInputException.quoteValue(rangeIndex.name())));
                }
                names.add(rangeIndex.name());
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
