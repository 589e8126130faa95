package io.mergepool.format.parquet;

import com.google.common.base.Suppliers;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/** Parses a file's footer and column indexes on first use. Thread-safe. */
final class StatisticsReader {
    private final FileIndex index;
    private final BaseFileLayout layout;
    private final Supplier<FileMetaData> footer = Suppliers.memoize(this::readFooter);
    /** By column; each array is by page. */
    private final AtomicReferenceArray<ColumnStatistics[]> pageStatistics;

    StatisticsReader(FileIndex index, BaseFileLayout layout) {
        this.index = index;
        this.layout = layout;
        this.pageStatistics = new AtomicReferenceArray<>(layout.columns().size());
    }

    ColumnStatistics getRowGroupStatistics(int columnIndex, int groupIndex) {
        if (index.isAbsent(columnIndex)) {
            return new ColumnStatistics(
                    index.countRows(index.rowGroupFirstPages[groupIndex], index.rowGroupFirstPages[groupIndex + 1]),
                    null,
                    null);
        }
        Statistics statistics = getChunk(columnIndex, groupIndex).meta_data.statistics;
        ColumnType type = layout.getType(columnIndex);
        return statistics.isSetMin_value()
                ? new ColumnStatistics(
                        statistics.null_count,
                        ColumnStatistics.decodeBound(type, statistics.min_value),
                        ColumnStatistics.decodeBound(type, statistics.max_value))
                : new ColumnStatistics(statistics.null_count, null, null);
    }

    ColumnStatistics getPageStatistics(int columnIndex, int pageIndex) {
        if (index.isAbsent(columnIndex)) {
            return new ColumnStatistics(index.countRows(pageIndex, pageIndex + 1), null, null);
        }
        ColumnStatistics[] statistics = pageStatistics.get(columnIndex);
        if (statistics == null) {
            statistics = readPageStatistics(columnIndex);
            pageStatistics.set(columnIndex, statistics);
        }
        return statistics[pageIndex];
    }

    private ColumnStatistics[] readPageStatistics(int columnIndex) {
        ColumnType type = layout.getType(columnIndex);
        ColumnStatistics[] statistics = new ColumnStatistics[index.pageLogicalBytes.length];
        for (int groupIndex = 0; groupIndex < (index.rowGroupFirstPages.length - 1); groupIndex++) {
            var chunk = getChunk(columnIndex, groupIndex);
            ColumnIndex bounds = chunk.isSetColumn_index_offset() ? readColumnIndex(chunk.column_index_offset) : null;
            int firstPage = index.rowGroupFirstPages[groupIndex];
            for (int pageIndex = firstPage; pageIndex < index.rowGroupFirstPages[groupIndex + 1]; pageIndex++) {
                int position = pageIndex - firstPage;
                if (bounds == null) {
                    statistics[pageIndex] = new ColumnStatistics(ColumnStatistics.UNKNOWN_NULL_COUNT, null, null);
                } else if (bounds.null_pages.get(position)) {
                    statistics[pageIndex] = new ColumnStatistics(bounds.null_counts.get(position), null, null);
                } else {
                    statistics[pageIndex] = new ColumnStatistics(
                            bounds.null_counts.get(position),
                            ColumnStatistics.decodeBound(type, bounds.min_values.get(position)),
                            ColumnStatistics.decodeBound(type, bounds.max_values.get(position)));
                }
            }
        }
        return statistics;
    }

    private org.apache.parquet.format.ColumnChunk getChunk(int columnIndex, int groupIndex) {
        return footer.get().row_groups.get(groupIndex).columns.get(index.getStoredIndex(columnIndex));
    }

    private FileMetaData readFooter() {
        try {
            return Util.readFileMetaData(openTail(index.footerOffsetInTail));
        } catch (IOException error) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Cannot parse the base file's footer", error);
        }
    }

    private ColumnIndex readColumnIndex(long offset) {
        try {
            return Util.readColumnIndex(openTail((int) (offset - index.tailOffset)));
        } catch (IOException error) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA, "Cannot parse the base file's column index at offset " + offset, error);
        }
    }

    private InputStream openTail(int offset) {
        return new ByteArrayInputStream(index.tail, offset, index.tail.length - offset);
    }
}
