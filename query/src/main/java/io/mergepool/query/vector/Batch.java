package io.mergepool.query.vector;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #MAX_ROW_COUNT} rows on their way through a pipeline. A column is a page and a selection of its rows,
 * and is gathered only when it is read, so a filter or a join copies no values. The operator that owns a batch refills
 * it, and its vectors are valid until then. The data and offsets of byte strings are never rewritten.
 *
 * <p>A wide decimal column may be a {@link LongVector} if all its values fit. For one thread at a time.
 */
public final class Batch {
    public static final int MAX_ROW_COUNT = BaseFileWriter.MAX_PAGE_ROW_COUNT;

    /** The selection 0, 1, 2 and so on. It must not be written. */
    @SuppressWarnings("MutablePublicArray")
    public static final int[] ALL_ROWS = IntStream.range(0, MAX_ROW_COUNT).toArray();

    /** Has no rows and no readable columns. */
    public static final Batch EMPTY = new Batch(List.of(), _ -> {});

    private final List<ColumnType> types;
    private final LongConsumer reserveBytes;
    private final @Nullable ColumnPage[] pages;
    private final int[][] selections;
    private final @Nullable ColumnVector[] vectors;
    private final @Nullable ScanBuffers[] buffers;
    private int rowCount;
    private @Nullable RowBatch immutableRows;

    public Batch(List<ColumnType> types, LongConsumer reserveBytes) {
        this.types = types;
        this.reserveBytes = reserveBytes;
        this.pages = new ColumnPage[types.size()];
        this.selections = new int[types.size()][];
        this.vectors = new ColumnVector[types.size()];
        this.buffers = new ScanBuffers[types.size()];
    }

    public List<ColumnType> getTypes() {
        return types;
    }

    public int getRowCount() {
        return rowCount;
    }

    public void setRowCount(int rowCount) {
        this.rowCount = rowCount;
    }

    public void setVector(int columnIndex, ColumnVector vector) {
        vectors[columnIndex] = vector;
    }

    /** Makes row {@code i} of a column the row {@code selection[i]} of {@code page}. */
    public void setPage(int columnIndex, ColumnPage page, int[] selection) {
        pages[columnIndex] = page;
        selections[columnIndex] = selection;
        vectors[columnIndex] = null;
    }

    /** Makes a column equal to one of {@code source}, without gathering it. */
    public void shareColumn(int columnIndex, Batch source, int sourceIndex) {
        pages[columnIndex] = source.pages[sourceIndex];
        selections[columnIndex] = source.selections[sourceIndex];
        vectors[columnIndex] = source.vectors[sourceIndex];
    }

    /** Becomes the columns {@code sourceIndexes} of {@code source}. */
    public Batch selectColumns(Batch source, List<Integer> sourceIndexes) {
        rowCount = source.rowCount;
        for (int columnIndex = 0; columnIndex < sourceIndexes.size(); columnIndex++) {
            shareColumn(columnIndex, source, sourceIndexes.get(columnIndex));
        }
        return this;
    }

    public Batch wrapRows(RowBatch rows) {
        rowCount = rows.rowCount();
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            vectors[columnIndex] = rows.columns().get(columnIndex);
        }
        return this;
    }

    /** Like {@link #wrapRows} for rows in physical form that a consumer may keep. Not for a batch that is filled otherwise. */
    public Batch wrapImmutableRows(RowBatch rows) {
        immutableRows = rows;
        return wrapRows(rows);
    }

    /** Returns the rows if they can be kept without a copy. */
    public @Nullable RowBatch findImmutableRows() {
        return immutableRows;
    }

    /** Makes the leading columns those of {@code source} at {@code rows[0, count)}, which must then not change. */
    @SuppressWarnings("ReferenceEquality") // Columns of one input share their selection.
    public Batch selectRows(Batch source, int[] rows, int count) {
        rowCount = count;
        int[] previousSelection = null;
        int[] composedSelection = rows;
        for (int columnIndex = 0; columnIndex < source.vectors.length; columnIndex++) {
            ColumnVector vector = source.vectors[columnIndex];
            if (vector != null) {
                setPage(columnIndex, new VectorColumn(vector), rows);
                continue;
            }
            if (source.selections[columnIndex] != previousSelection) {
                previousSelection = source.selections[columnIndex];
                composedSelection = Selections.composeRows(
                        previousSelection, rows, count, getBuffers(columnIndex).getSelection(count));
            }
            setPage(columnIndex, requireNonNull(source.pages[columnIndex]), composedSelection);
        }
        return this;
    }

    /** Returns a column in the physical form of its type. */
    public ColumnVector getColumn(int columnIndex) {
        ColumnVector vector = getCompactColumn(columnIndex);
        if (vector instanceof LongVector longs && types.get(columnIndex).isWideDecimal()) {
            vector = WideDecimals.widenVector(longs, rowCount);
            vectors[columnIndex] = vector;
        }
        return vector;
    }

    /** Like {@link #getColumn}, but wide decimals may be held in longs. */
    public ColumnVector getCompactColumn(int columnIndex) {
        ColumnVector vector = vectors[columnIndex];
        if (vector == null) {
            vector = requireNonNull(pages[columnIndex])
                    .gatherRows(selections[columnIndex], rowCount, getBuffers(columnIndex));
            vectors[columnIndex] = vector;
        }
        return vector;
    }

    /** Like {@link #getCompactColumn}, for {@code rows[0, count)}. The result may use {@code target}. */
    public ColumnVector gatherRows(int columnIndex, int[] rows, int count, ScanBuffers target) {
        ColumnVector vector = vectors[columnIndex];
        return vector != null
                ? new VectorColumn(vector).gatherRows(rows, count, target)
                : requireNonNull(pages[columnIndex])
                        .gatherRows(
                                Selections.composeRows(
                                        selections[columnIndex], rows, count, target.getSelection(count)),
                                count,
                                target);
    }

    private ScanBuffers getBuffers(int columnIndex) {
        ScanBuffers columnBuffers = buffers[columnIndex];
        if (columnBuffers == null) {
            columnBuffers = new ScanBuffers(reserveBytes);
            buffers[columnIndex] = columnBuffers;
        }
        return columnBuffers;
    }
}
