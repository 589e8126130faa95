package io.mergepool.format.parquet;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.parquet.BaseFileWriter.PageRows;
import io.mergepool.protocol.TypeKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.Checksum;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SortingColumn;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Lays out one file: column chunks, the key index, then the metadata that {@link FileIndex} describes. */
final class FileAssembler {
    /** The specification asks for 1, whichever encodings and page versions a file uses. */
    private static final int PARQUET_VERSION = 1;

    private static final int COPY_STEP_BYTES = 128 << 10;

    private final int formatVersion;
    private final BaseFileLayout layout;
    private final List<BaseFileWriter.RowGroup> rowGroups;
    private final List<KeyIndexPage> keyIndexPages;
    private final int keyIndexSalt;
    /** Everything before the metadata, in order. */
    private final List<ByteBuffer> sections = new ArrayList<>();

    private long position = Integer.BYTES;
    private long keyIndexOffset;
    private int metadataChecksum;

    /** @param keyIndexPages empty for a file without a key index */
    FileAssembler(
            int formatVersion,
            BaseFileLayout layout,
            List<BaseFileWriter.RowGroup> rowGroups,
            List<KeyIndexPage> keyIndexPages,
            int keyIndexSalt) {
        this.keyIndexSalt = keyIndexSalt;
        this.formatVersion = formatVersion;
        this.layout = layout;
        this.rowGroups = rowGroups;
        this.keyIndexPages = keyIndexPages;
    }

    /**
     * @param dataPages for each column, the data pages of all its chunks
     * @param checksum is updated with the whole file
     */
    ByteBuffer assembleFile(List<PageBytes> dataPages, PageBytes keyIndexBytes, Checksum checksum, BufferPool buffers) {
        try {
            List<RowGroup> footerGroups = addColumnChunks(dataPages);
            addKeyIndex(keyIndexBytes);
            ByteArrayOutputStream metadata = new ByteArrayOutputStream();
            metadata.writeBytes(
                    FileIndex.encode(formatVersion, layout, rowGroups, keyIndexOffset, keyIndexSalt, keyIndexPages));
            writePageIndexes(footerGroups, metadata);
            ByteArrayOutputStream footer = new ByteArrayOutputStream();
            Util.writeFileMetaData(createFooter(footerGroups), footer);

            ByteOutput tail = FileIndex.encodeTail(metadata.toByteArray(), footer.toByteArray());
            metadataChecksum = Bytes.getInt(tail.getData(), metadata.size());
            addSection(tail.getData(), 0, tail.getSize());
            return concatenateSections(checksum, buffers.acquireBuffer(Math.toIntExact(position)));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Copies in small steps, so that the checksum reads from the cache. */
    private ByteBuffer concatenateSections(Checksum checksum, byte[] file) {
        Bytes.setInt(file, 0, FileIndex.MAGIC);
        checksum.update(file, 0, Integer.BYTES);
        int offset = Integer.BYTES;
        for (ByteBuffer section : sections) {
            while (section.hasRemaining()) {
                int length = Math.min(COPY_STEP_BYTES, section.remaining());
                section.get(file, offset, length);
                checksum.update(file, offset, length);
                offset += length;
            }
        }
        return ByteBuffer.wrap(file, 0, offset);
    }

    private void addSection(byte[] data, int offset, int length) {
        sections.add(ByteBuffer.wrap(data, offset, length));
        position += length;
    }

    private List<RowGroup> addColumnChunks(List<PageBytes> dataPages) {
        List<RowGroup> footerGroups = new ArrayList<>();
        int[] pagesOffsets = new int[dataPages.size()];
        for (BaseFileWriter.RowGroup rowGroup : rowGroups) {
            long rowCount =
                    rowGroup.pages().stream().mapToLong(page -> page.rowCount).sum();
            RowGroup footerGroup = new RowGroup(new ArrayList<>(), 0, rowCount).setFile_offset(position);
            for (int columnIndex = 0; columnIndex < dataPages.size(); columnIndex++) {
                ColumnChunk chunk = rowGroup.chunks().get(columnIndex);
                footerGroup.addToColumns(new org.apache.parquet.format.ColumnChunk(0)
                        .setMeta_data(describeChunk(columnIndex, chunk, rowCount)));
                footerGroup.total_byte_size += chunk.uncompressedLength;
                addSection(chunk.dictionaryPage.getData(), 0, chunk.dictionaryPage.getSize());
                sections.addAll(dataPages.get(columnIndex).getRange(pagesOffsets[columnIndex], chunk.dataPagesLength));
                position += chunk.dataPagesLength;
                pagesOffsets[columnIndex] += chunk.dataPagesLength;
            }
            layout.keyColumnIndexes()
                    .forEach(index -> footerGroup.addToSorting_columns(new SortingColumn(index, false, false)));
            footerGroups.add(footerGroup.setTotal_compressed_size(position - footerGroup.file_offset));
        }
        return footerGroups;
    }

    private ColumnMetaData describeChunk(int columnIndex, ColumnChunk chunk, long rowCount) {
        ColumnType type = layout.getType(columnIndex);
        ColumnStatistics combined = ColumnStatistics.combine(
                type, chunk.pages.stream().map(ColumnChunk.Page::statistics).toList());
        Statistics statistics = new Statistics().setNull_count(combined.nullCount());
        if (type.kind() == TypeKind.DOUBLE) {
            statistics.setNan_count(chunk.nanCount);
        }
        if (combined.min() != null && !chunk.hasUnknownBounds) {
            statistics
                    .setMin_value(ColumnStatistics.encodeBound(type, combined.min()))
                    .setMax_value(ColumnStatistics.encodeBound(type, combined.max()))
                    .setIs_min_value_exact(!type.isBytes())
                    .setIs_max_value_exact(!type.isBytes());
        }
        ColumnMetaData description = new ColumnMetaData(
                        BaseFileLayout.getPhysicalType(type),
                        List.copyOf(chunk.encodings),
                        List.of(layout.columns().get(columnIndex).name()),
                        CompressionCodec.ZSTD,
                        rowCount,
                        chunk.uncompressedLength,
                        chunk.getStoredLength(),
                        position + chunk.dictionaryPage.getSize())
                .setStatistics(statistics);
        return chunk.dictionaryPage.getSize() == 0 ? description : description.setDictionary_page_offset(position);
    }

    private void addKeyIndex(PageBytes keyIndexBytes) {
        if (!keyIndexPages.isEmpty()) {
            int paddingLength = Math.floorMod(-position, KeyIndexPage.ALIGNMENT_BYTES);
            addSection(new byte[paddingLength], 0, paddingLength);
            keyIndexOffset = position;
            sections.addAll(keyIndexBytes.getRange(0, keyIndexBytes.getSize()));
            position += keyIndexBytes.getSize();
        }
    }

    /** Returns 0 if the assembled file has no key index. */
    long getKeyIndexOffset() {
        return keyIndexOffset;
    }

    int getMetadataChecksum() {
        return metadataChecksum;
    }

    /** Appends all column indexes and then all offset indexes to {@code metadata}, which starts at position. */
    private void writePageIndexes(List<RowGroup> footerGroups, ByteArrayOutputStream metadata) throws IOException {
        for (int groupIndex = 0; groupIndex < rowGroups.size(); groupIndex++) {
            BaseFileWriter.RowGroup rowGroup = rowGroups.get(groupIndex);
            for (int columnIndex = 0; columnIndex < rowGroup.chunks().size(); columnIndex++) {
                ColumnChunk chunk = rowGroup.chunks().get(columnIndex);
                if (!chunk.hasUnknownBounds) {
                    int start = metadata.size();
                    Util.writeColumnIndex(createColumnIndex(layout.getType(columnIndex), chunk), metadata);
                    footerGroups
                            .get(groupIndex)
                            .columns
                            .get(columnIndex)
                            .setColumn_index_offset(position + start)
                            .setColumn_index_length(metadata.size() - start);
                }
            }
        }
        for (int groupIndex = 0; groupIndex < rowGroups.size(); groupIndex++) {
            BaseFileWriter.RowGroup rowGroup = rowGroups.get(groupIndex);
            for (int columnIndex = 0; columnIndex < rowGroup.chunks().size(); columnIndex++) {
                var footerChunk = footerGroups.get(groupIndex).columns.get(columnIndex);
                int start = metadata.size();
                Util.writeOffsetIndex(
                        createOffsetIndex(
                                rowGroup.pages(),
                                rowGroup.chunks().get(columnIndex),
                                footerChunk.meta_data.data_page_offset),
                        metadata);
                footerChunk.setOffset_index_offset(position + start).setOffset_index_length(metadata.size() - start);
            }
        }
    }

    private static ColumnIndex createColumnIndex(ColumnType type, ColumnChunk chunk) {
        ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
        for (ColumnChunk.Page page : chunk.pages) {
            ColumnStatistics statistics = page.statistics();
            index.addToNull_pages(statistics.min() == null);
            index.addToMin_values(ColumnStatistics.encodeBound(type, statistics.min()));
            index.addToMax_values(ColumnStatistics.encodeBound(type, statistics.max()));
            index.addToNull_counts(statistics.nullCount());
            if (type.kind() == TypeKind.DOUBLE) {
                // A chunk with a NaN has no column index.
                index.addToNan_counts(0);
            }
        }
        return index;
    }

    private static OffsetIndex createOffsetIndex(List<PageRows> pages, ColumnChunk chunk, long firstPageOffset) {
        OffsetIndex index = new OffsetIndex();
        long offset = firstPageOffset;
        long firstRow = 0;
        for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
            int length = chunk.pages.get(pageIndex).length();
            index.addToPage_locations(new PageLocation(offset, length, firstRow));
            offset += length;
            firstRow += pages.get(pageIndex).rowCount;
        }
        return index;
    }

    private FileMetaData createFooter(List<RowGroup> footerGroups) {
        long rowCount = footerGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
        return new FileMetaData(PARQUET_VERSION, layout.toParquetSchema(), rowCount, footerGroups)
                .setCreated_by("mergepool version 1.0.0 (build format-" + formatVersion + ")")
                .setColumn_orders(
                        Collections.nCopies(layout.columns().size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    }
}
