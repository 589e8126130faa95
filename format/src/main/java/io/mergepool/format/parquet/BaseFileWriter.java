package io.mergepool.format.parquet;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.index.KeyIndexEncoder;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes base files in memory, one after another. Rows arrive in ascending key order, in batches that are written one
 * column at a time: {@link #beginRows}, {@link #writeColumn} once for each column, then {@link #endRows}.
 */
public final class BaseFileWriter {
    public static final int MAX_PAGE_ROW_COUNT = 4096;

    /** A page of several rows ends before this decoded size, if the sizes of its rows are given. */
    public static final int MAX_PAGE_BYTES = 8 << 20;

    /** The decoded size to aim for in one page of every column together. */
    private static final int TARGET_PAGE_BYTES = 1 << 20;
    /** A wide table has larger pages, because each page of each column has about 60 bytes of metadata. */
    private static final int MIN_COLUMN_PAGE_BYTES = 24 << 10;

    private static final int MAX_TARGET_PAGE_BYTES = 3 << 20;

    private static final int TARGET_ROW_GROUP_ROW_COUNT = 850_000;

    private static final int TARGET_ROW_GROUP_BYTES = 64 << 20;

    private static final int MAX_DICTIONARY_BYTES = 1 << 20;
    /** A merge holds the dictionaries of one row group of every input. */
    private static final int MAX_ROW_GROUP_DICTIONARY_BYTES = 6 << 20;

    /** One page of every column. */
    static final class PageRows {
        final int rowCount;
        final byte[] firstKey;
        long logicalBytes;

        PageRows(int rowCount, byte[] firstKey) {
            this.rowCount = rowCount;
            this.firstKey = firstKey;
        }
    }

    record RowGroup(List<PageRows> pages, List<ColumnChunk> chunks) {}

    private final BaseFileLayout layout;
    private final int formatVersion;
    private final OptionalInt saltSeed;
    private final boolean isTemporary;
    private final BufferPool buffers;
    private final KeyCodec keyCodec;
    private final List<ColumnType> keyTypes;
    private final List<ColumnWriter> columnWriters = new ArrayList<>();
    private final KeyIndexEncoder keyIndexEncoder;
    private final PageBytes keyIndexBytes;
    /** Their offsets are relative to keyIndexBytes. */
    private final List<KeyIndexPage> keyIndexPages = new ArrayList<>();

    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<PageRows> rowGroupPages = new ArrayList<>();
    private FileMetadata.Builder metadata = createMetadata();
    private long sizeBytesBeforeRowGroup;
    private long rowCountBeforeRowGroup;
    private long dictionaryBytes;
    private long pageKeyBytes;
    private int keyIndexSalt;

    private final PageSelection pages = new PageSelection();
    private int firstBatchPageIndex;

    /** @param isTemporary omits compression and the key index, for a file that is read once */
    public BaseFileWriter(BaseFileLayout layout, PageScratch scratch, boolean isTemporary) {
        this.layout = layout;
        this.formatVersion = scratch.saltSeed.isPresent() ? FileIndex.FORMAT_VERSION : scratch.writesVersion2 ? 2 : 3;
        this.saltSeed = scratch.saltSeed;
        this.isTemporary = isTemporary;
        this.buffers = scratch.buffers;
        this.keyIndexEncoder = scratch.keyIndexEncoder;
        this.keyIndexBytes = new PageBytes(buffers);
        this.keyCodec = layout.createKeyCodec();
        this.keyTypes = layout.keyColumnIndexes().stream().map(layout::getType).toList();
        long bytesColumnCount = layout.columns().stream()
                .filter(column -> column.type().isBytes())
                .count();
        long maxDictionaryBytes =
                Math.min(MAX_DICTIONARY_BYTES, MAX_ROW_GROUP_DICTIONARY_BYTES / Math.max(1, bytesColumnCount));
        for (Column column : layout.columns()) {
            CompressionPolicy compression = isTemporary
                    ? null
                    : new CompressionPolicy(scratch, layout.keyColumnIndexes().contains(columnWriters.size()));
            columnWriters.add(
                    column.type().isBytes()
                            ? new BytesColumnWriter(column, scratch, compression, maxDictionaryBytes)
                            : new LongColumnWriter(column, scratch, compression));
        }
    }

    private static FileMetadata.Builder createMetadata() {
        return FileMetadata.newBuilder().setKind(FileKind.BASE).setMinSequence(Long.MAX_VALUE);
    }

    /** Returns the row count to pass to {@link #beginRows} for rows of the given decoded size. */
    public long computePageRowCount(long averageRowBytes) {
        return computePageBytes(columnWriters.size()) / Math.max(1, averageRowBytes);
    }

    /** Returns the decoded size to aim for in one page of {@code columnCount} columns. */
    public static long computePageBytes(int columnCount) {
        return Math.clamp((long) columnCount * MIN_COLUMN_PAGE_BYTES, TARGET_PAGE_BYTES, MAX_TARGET_PAGE_BYTES);
    }

    public BaseFileLayout getLayout() {
        return layout;
    }

    public long getRowCount() {
        return metadata.getRowCount();
    }

    /** Returns the size of the current file so far, with no metadata but the page keys. */
    public long getSizeBytes() {
        long sizeBytes = dictionaryBytes + pageKeyBytes + keyIndexBytes.getSize();
        for (ColumnWriter writer : columnWriters) {
            sizeBytes += writer.getDataPages().getSize();
        }
        return sizeBytes;
    }

    /** Returns the current file's pages times its columns. A writer and a reader hold metadata for each. */
    public long countColumnPages() {
        long pageCount = rowGroupPages.size();
        for (RowGroup group : rowGroups) {
            pageCount += group.pages().size();
        }
        return pageCount * columnWriters.size();
    }

    /**
     * Starts a batch of the rows at {@code selection[start, start + rowCount)}, at least one.
     *
     * @param keyColumns in key order
     * @param targetPageRowCount limited to [1, MAX_PAGE_ROW_COUNT]
     * @param rowBytes the decoded size of each row that {@code selection} refers to, or null if they are similar
     */
    public void beginRows(
            List<ColumnBuffer> keyColumns,
            int[] selection,
            int start,
            int rowCount,
            long targetPageRowCount,
            int @Nullable [] rowBytes) {
        this.firstBatchPageIndex = rowGroupPages.size();
        int maxPageRowCount = Math.clamp(targetPageRowCount, 1, MAX_PAGE_ROW_COUNT);
        int pageCount = Math.ceilDiv(rowCount, maxPageRowCount);
        // A multiple of the block size wastes no padding in packed deltas.
        int blockSize = DeltaBinaryPacked.BLOCK_SIZE;
        int pageRowCount = Math.min(maxPageRowCount, Math.ceilDiv(rowCount, pageCount * blockSize) * blockSize);
        int[] pageStarts = findPageStarts(selection, start, start + rowCount, pageRowCount, rowBytes);
        pages.selectRows(selection, pageStarts);
        for (int pageIndex = 0; pageIndex < pages.getPageCount(); pageIndex++) {
            rowGroupPages.add(new PageRows(
                    pages.getRowCount(pageIndex), encodeKey(keyColumns, selection[pageStarts[pageIndex]])));
            pageKeyBytes += rowGroupPages.getLast().firstKey.length;
        }
        ByteString firstKey = ByteString.copyFrom(rowGroupPages.get(firstBatchPageIndex).firstKey);
        if (getRowCount() == 0) {
            metadata.setMinKey(firstKey);
            // The files of one merge share the seed, and differ in their first keys.
            keyIndexSalt = saltSeed.isPresent()
                    ? Hashing.murmur3_32_fixed(saltSeed.getAsInt())
                            .hashBytes(firstKey.asReadOnlyByteBuffer())
                            .asInt()
                    : 0;
        } else {
            Preconditions.checkArgument(
                    ByteString.unsignedLexicographicalComparator().compare(firstKey, metadata.getMaxKey()) > 0,
                    "The batch after row %s does not start with a greater key",
                    getRowCount());
        }
        metadata.setMaxKey(ByteString.copyFrom(encodeKey(keyColumns, selection[start + rowCount - 1])))
                .setRowCount(getRowCount() + rowCount);
        for (int pageIndex = 0; !isTemporary && pageIndex < pages.getPageCount(); pageIndex++) {
            keyIndexPages.add(keyIndexEncoder.encodePage(
                    keyCodec,
                    keyColumns,
                    selection,
                    pageStarts[pageIndex],
                    pages.getRowCount(pageIndex),
                    (long) keyIndexBytes.getSize() + keyIndexSalt));
            keyIndexBytes.appendBytes(keyIndexEncoder.getPageBytes());
        }
    }

    /** Returns the index in {@code selection} at which each page starts, followed by {@code end}. */
    private static int[] findPageStarts(
            int[] selection, int start, int end, int pageRowCount, int @Nullable [] rowBytes) {
        IntStream.Builder pageStarts = IntStream.builder();
        for (int pageStart = start, pageEnd; pageStart < end; pageStart = pageEnd) {
            pageStarts.add(pageStart);
            pageEnd = Math.min(end, pageStart + pageRowCount);
            long pageBytes = 0;
            for (int index = pageStart; rowBytes != null && index < pageEnd; index++) {
                pageBytes += rowBytes[selection[index]];
                if (pageBytes > MAX_PAGE_BYTES && index > pageStart) {
                    pageEnd = index;
                }
            }
        }
        return pageStarts.add(end).build().toArray();
    }

    private byte[] encodeKey(List<ColumnBuffer> keyColumns, int rowIndex) {
        List<ColumnVector> key = new ArrayList<>(keyColumns.size());
        for (ColumnBuffer column : keyColumns) {
            key.add(column.getRow(rowIndex, keyTypes.get(key.size()).isBytes()));
        }
        return keyCodec.encodeKey(key, 0);
    }

    /** Writes the batch's rows of {@code source}. */
    public void writeColumn(int columnIndex, ColumnBuffer source) {
        pages.selectColumn(source);
        for (int pageIndex = 0; pageIndex < pages.getPageCount(); pageIndex++) {
            rowGroupPages.get(firstBatchPageIndex + pageIndex).logicalBytes +=
                    columnWriters.get(columnIndex).writePage(source, pages, pageIndex);
        }
    }

    public void endRows() {
        if (getRowCount() - rowCountBeforeRowGroup >= TARGET_ROW_GROUP_ROW_COUNT
                || getSizeBytes() - sizeBytesBeforeRowGroup >= TARGET_ROW_GROUP_BYTES) {
            finishRowGroup();
        }
    }

    private void finishRowGroup() {
        List<ColumnChunk> chunks = new ArrayList<>();
        for (ColumnWriter writer : columnWriters) {
            ColumnChunk chunk = writer.finishChunk();
            Preconditions.checkState(
                    chunk.pages.size() == rowGroupPages.size(),
                    "Column %s has %s pages, expected %s",
                    chunks.size(),
                    chunk.pages.size(),
                    rowGroupPages.size());
            dictionaryBytes += chunk.dictionaryPage.getSize();
            chunks.add(chunk);
        }
        for (ColumnChunk.Page page : chunks.get(layout.sequenceColumnIndex()).pages) {
            long min = Preconditions.checkNotNull(page.statistics().min()).getLongValue();
            long max = Preconditions.checkNotNull(page.statistics().max()).getLongValue();
            metadata.setMinSequence(Math.min(metadata.getMinSequence(), min))
                    .setMaxSequence(Math.max(metadata.getMaxSequence(), max));
        }
        metadata.setTombstoneCount(metadata.getTombstoneCount() + chunks.get(layout.getDeletedColumnIndex()).trueCount);
        rowGroups.add(new RowGroup(List.copyOf(rowGroupPages), chunks));
        rowGroupPages.clear();
        rowCountBeforeRowGroup = getRowCount();
        sizeBytesBeforeRowGroup = getSizeBytes();
    }

    /** Returns the current file, which must have a row, in an array from the scratch's pool, and starts an empty one. */
    @SuppressWarnings("ByteBufferBackingArray") // The assembler wraps an array from its start.
    public EncodedFile finishFile(String name) {
        Preconditions.checkState(getRowCount() > 0, "Base file %s has no rows", name);
        if (!rowGroupPages.isEmpty()) {
            finishRowGroup();
        }
        CRC32C checksum = new CRC32C();
        FileAssembler assembler = new FileAssembler(formatVersion, layout, rowGroups, keyIndexPages, keyIndexSalt);
        ByteBuffer data = assembler.assembleFile(
                columnWriters.stream().map(ColumnWriter::getDataPages).toList(), keyIndexBytes, checksum, buffers);
        // A reader takes this field as proof that the key index has a salt.
        if (saltSeed.isPresent()) {
            metadata.setMetadataChecksum(assembler.getMetadataChecksum());
        }
        FileMetadata finishedMetadata = metadata.setName(name)
                .setSizeBytes(data.limit())
                .setPageKeyBytes(pageKeyBytes)
                .setPageCount(rowGroups.stream()
                        .mapToInt(group -> group.pages().size())
                        .sum())
                .setLogicalBytes(rowGroups.stream()
                        .flatMap(group -> group.pages().stream())
                        .mapToLong(page -> page.logicalBytes)
                        .sum())
                .setColumnCount(layout.sequenceColumnIndex())
                .setKeyIndexOffset(assembler.getKeyIndexOffset())
                .setChecksum((int) checksum.getValue())
                .build();
        columnWriters.forEach(writer -> writer.getDataPages().clear());
        rowGroups.clear();
        keyIndexBytes.clear();
        keyIndexPages.clear();
        metadata = createMetadata();
        sizeBytesBeforeRowGroup = 0;
        rowCountBeforeRowGroup = 0;
        dictionaryBytes = 0;
        pageKeyBytes = 0;
        return new EncodedFile(data.array(), finishedMetadata);
    }
}
