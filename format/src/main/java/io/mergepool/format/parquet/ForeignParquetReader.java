package io.mergepool.format.parquet;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file from any writer, row by row, through the Hardwood library. It decodes only the columns that are
 * read. Damaged pages cause a RuntimeException. */
public final class ForeignParquetReader implements Closeable {
    // Hardwood announces its SIMD support on standard error. The field keeps the logger from being collected.
    private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

    /** A batch of values at the limit of 1 MiB takes 128 MiB. */
    private static final int BINARY_BATCH_ROW_COUNT = 128;

    private static final int FIXED_WIDTH_BATCH_ROW_COUNT = 4096;

    private final ParquetFileReader file;
    private final List<SchemaNode> fields;
    private final @Nullable ForeignColumnReader[] columns;
    private @Nullable ColumnReaders allColumns;
    private long rowIndex = -1;

    public ForeignParquetReader(Path path) throws IOException {
        LIBRARY_LOGGER.setLevel(Level.WARNING);
        try {
            this.file = ParquetFileReader.open(new ForeignInputFile(InputFile.of(path)));
        } catch (IOException | RuntimeException error) {
            throw new IOException("invalid Parquet file: " + error.getMessage(), error);
        }
        this.fields = file.getFileSchema().getRootNode().children();
        this.columns = new ForeignColumnReader[fields.size()];
        if (!hasConsistentRowCounts()) {
            file.close();
            throw new IOException("invalid Parquet file: the row counts in its footer disagree");
        }
    }

    /** Hardwood ends a column where its chunks end, whatever the row count of the file is. */
    private boolean hasConsistentRowCounts() {
        List<ColumnSchema> leaves = file.getFileSchema().getColumns();
        List<RowGroup> rowGroups = file.getFileMetaData().rowGroups();
        return rowGroups.stream().mapToLong(RowGroup::numRows).sum() == getRowCount()
                && rowGroups.stream()
                        .allMatch(rowGroup -> rowGroup.columns().size() == leaves.size()
                                && leaves.stream()
                                        .filter(leaf -> leaf.maxRepetitionLevel() == 0)
                                        .allMatch(leaf -> rowGroup.columns()
                                                        .get(leaf.columnIndex())
                                                        .metaData()
                                                        .numValues()
                                                == rowGroup.numRows()));
    }

    public List<String> getColumnNames() {
        return fields.stream().map(SchemaNode::name).toList();
    }

    public long getRowCount() {
        return file.getFileMetaData().numRows();
    }

    /** Returns the value of {@code key} in the footer's key-value metadata, or null. */
    public @Nullable String findMetadataValue(String key) {
        return file.getFileMetaData().keyValueMetadata().get(key);
    }

    /** Returns whether the column is a list, a map or a struct. */
    public boolean isNested(int columnIndex) {
        return !(fields.get(columnIndex) instanceof SchemaNode.PrimitiveNode field) || field.maxRepetitionLevel() > 0;
    }

    /** Moves to the next row, or returns false at the end. */
    public boolean advanceRow() {
        if (rowIndex + 1 < getRowCount()) {
            rowIndex++;
            return true;
        }
        for (ForeignColumnReader column : columns) {
            if (column != null) {
                column.checkEnd(getRowCount());
            }
        }
        return false;
    }

    /** Returns the current row's value in a column that is not nested, as the Java object of its logical type, or null for NULL. */
    public @Nullable Object readValue(int columnIndex) {
        ForeignColumnReader column = columns[columnIndex];
        if (column == null) {
            SchemaNode.PrimitiveNode field = (SchemaNode.PrimitiveNode) fields.get(columnIndex);
            column = new ForeignColumnReader(openColumn(field), field);
            columns[columnIndex] = column;
        }
        return column.readValue(rowIndex);
    }

    /**
     * Hardwood selects a single column by its name, even when given its index. It takes a dot for a path, and otherwise the
     * first leaf of that name, which may be in a struct. Only its reader of all columns reaches the others.
     */
    private ColumnReader openColumn(SchemaNode.PrimitiveNode field) {
        boolean isFoundByName = !field.name().contains(".")
                && file.getFileSchema().getColumns().subList(0, field.columnIndex()).stream()
                        .noneMatch(leaf -> leaf.name().equals(field.name()));
        if (isFoundByName) {
            return file.buildColumnReader(field.columnIndex())
                    .batchSize(
                            field.type() == PhysicalType.BYTE_ARRAY
                                    ? BINARY_BATCH_ROW_COUNT
                                    : FIXED_WIDTH_BATCH_ROW_COUNT)
                    .build();
        }
        if (allColumns == null) {
            allColumns = file.buildColumnReaders(ColumnProjection.all())
                    .batchSize(BINARY_BATCH_ROW_COUNT)
                    .build();
        }
        return allColumns.getColumnReader(field.columnIndex());
    }

    @Override
    public void close() throws IOException {
        try (file) {
            Arrays.stream(columns).filter(Objects::nonNull).forEach(ForeignColumnReader::close);
            if (allColumns != null) {
                allColumns.close();
            }
        }
    }
}
