package io.mergepool.format.parquet;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.parquet.BaseFileWriter.PageRows;
import io.mergepool.format.parquet.BaseFileWriter.RowGroup;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * What Parquet's own metadata lacks: the first key of each page, and checksums that also cover page headers and
 * the footer. Other readers never see these bytes. docs/internals/file-formats.md has the layout.
 */
final class FileIndex {
    /** "PAR1" */
    static final int MAGIC = 0x31524150;

    static final int FORMAT_VERSION = 4;

    /** Has the same key index as {@link #FORMAT_VERSION}, but no salt. */
    private static final int UNSALTED_FORMAT_VERSION = 3;

    /** Has a Bloom filter for each row group, which is not read, and no key index. */
    private static final int FIRST_FORMAT_VERSION = 1;

    /** Two ints: before the footer, a checksum and the metadata length; after it, its length and the magic. */
    private static final int TRAILER_BYTES = 8;

    /** A byte range of the file with its CRC32C. */
    record Section(long offset, int length, int checksum) {}

    final int[] pageStartRows;
    final long[] pageLogicalBytes;
    final BytesVector pageFirstKeys;
    final int[] rowGroupFirstPages;
    /** By column and page. */
    final Section[][] pages;
    /** By column and row group; empty if there is none. */
    final Section[][] dictionaries;

    /** Empty if the file has no key index, or one of an earlier format version. */
    final KeyIndexPage[] keyIndexPages;
    /** The bytes from tailOffset to the end of the file: Parquet's page indexes and footer. */
    final byte[] tail;

    final long tailOffset;
    final int footerOffsetInTail;
    final int metadataChecksum;

    /** The columns of the layout in [firstAbsentColumn, endAbsentColumn) were added later. Their sections are empty. */
    private final int firstAbsentColumn;

    private final int endAbsentColumn;

    static byte[] encode(
            int version,
            BaseFileLayout layout,
            List<RowGroup> rowGroups,
            long keyIndexOffset,
            int keyIndexSalt,
            List<KeyIndexPage> keyIndexPages) {
        ByteOutput output = new ByteOutput(1024);
        output.writeVarint(version);
        output.writeInt(layout.computeFingerprint());
        output.writeVarint(rowGroups.size());
        output.writeVarint(
                rowGroups.stream().mapToInt(group -> group.pages().size()).sum());
        for (RowGroup rowGroup : rowGroups) {
            output.writeVarint(rowGroup.pages().size());
            for (PageRows page : rowGroup.pages()) {
                output.writeVarint(page.rowCount);
                output.writeVarint(page.logicalBytes);
                output.writeVarint(page.firstKey.length);
                output.writeBytes(page.firstKey, 0, page.firstKey.length);
            }
            for (ColumnChunk chunk : rowGroup.chunks()) {
                writeSection(chunk.dictionaryPage.getData(), chunk.dictionaryPage.getSize(), output);
                for (ColumnChunk.Page page : chunk.pages) {
                    output.writeVarint(page.length());
                    output.writeInt(page.checksum());
                }
            }
        }
        output.writeVarint(keyIndexOffset);
        if (version > UNSALTED_FORMAT_VERSION) {
            output.writeInt(keyIndexSalt);
        }
        for (KeyIndexPage page : keyIndexPages) {
            output.writeVarint(page.length());
            output.writeVarint(page.filterBlockCount());
            if (version >= UNSALTED_FORMAT_VERSION) {
                output.writeInt(page.filterChecksum());
            }
            output.writeVarint(page.headerLength());
        }
        return output.toByteArray();
    }

    private static void writeSection(byte[] data, int length, ByteOutput output) {
        output.writeVarint(length);
        output.writeInt(Bytes.computeCrc32c(data, 0, length));
    }

    /** @param metadata the result of {@link #encode}, followed by Parquet's page indexes */
    static ByteOutput encodeTail(byte[] metadata, byte[] footer) {
        ByteOutput output = new ByteOutput(metadata.length + footer.length + 2 * TRAILER_BYTES);
        output.writeBytes(metadata, 0, metadata.length);
        output.writeInt(0);
        output.writeInt(metadata.length);
        output.writeBytes(footer, 0, footer.length);
        output.writeInt(footer.length);
        output.writeInt(MAGIC);
        Bytes.setInt(output.getData(), metadata.length, Bytes.computeCrc32c(output.getData(), 0, output.getSize()));
        return output;
    }

    /** Reads and verifies the end of the file. */
    FileIndex(RandomAccessSource source, BaseFileLayout layout) {
        long size = source.getSize();
        byte[] trailer = readBefore(source, size, TRAILER_BYTES);
        checkFormat(Bytes.getInt(trailer, Integer.BYTES) == MAGIC, "it does not end with the Parquet magic number");
        long footerOffset = size - TRAILER_BYTES - Integer.toUnsignedLong(Bytes.getInt(trailer, 0));
        trailer = readBefore(source, footerOffset, TRAILER_BYTES);
        int metadataLength = Bytes.getInt(trailer, Integer.BYTES);
        long metadataOffset = footerOffset - TRAILER_BYTES - Integer.toUnsignedLong(metadataLength);
        byte[] metadata = readBefore(source, size, size - metadataOffset);
        Bytes.setInt(metadata, metadataLength, 0);
        metadataChecksum = Bytes.getInt(trailer, 0);
        checkFormat(
                Bytes.computeCrc32c(metadata, 0, metadata.length) == metadataChecksum,
                "the checksum of its metadata does not match");

        ByteInput input = new ByteInput(metadata, 0, metadataLength);
        long version = input.readVarint();
        checkFormat(
                version >= FIRST_FORMAT_VERSION && version <= FORMAT_VERSION,
                "its format version is " + version + ", expected at most " + FORMAT_VERSION);
        int absentCount = layout.countAddedColumns(input.readInt());
        checkFormat(absentCount >= 0, "its columns are not those of the table");
        endAbsentColumn = layout.sequenceColumnIndex();
        firstAbsentColumn = endAbsentColumn - absentCount;
        int groupCount = input.readCount(metadataLength);
        int pageCount = input.readCount(metadataLength);
        int columnCount = layout.columns().size();
        pageStartRows = new int[pageCount + 1];
        pageLogicalBytes = new long[pageCount];
        rowGroupFirstPages = new int[groupCount + 1];
        pages = new Section[columnCount][pageCount];
        dictionaries = new Section[columnCount][groupCount];

        ColumnBuilder firstKeys = new ColumnBuilder(true, pageCount);
        long offset = Integer.BYTES;
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            int firstPage = rowGroupFirstPages[groupIndex];
            int endPage = firstPage + input.readCount(pageCount - firstPage);
            rowGroupFirstPages[groupIndex + 1] = endPage;
            for (int pageIndex = firstPage; pageIndex < endPage; pageIndex++) {
                pageStartRows[pageIndex + 1] =
                        pageStartRows[pageIndex] + input.readCount(BaseFileWriter.MAX_PAGE_ROW_COUNT);
                pageLogicalBytes[pageIndex] = input.readVarint();
                firstKeys.appendBytes(metadata, input.consume(input.readVarint()), input.getPosition());
            }
            for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
                if (isAbsent(columnIndex)) {
                    dictionaries[columnIndex][groupIndex] = new Section(offset, 0, 0);
                    Arrays.fill(pages[columnIndex], firstPage, endPage, new Section(offset, 0, 0));
                    continue;
                }
                dictionaries[columnIndex][groupIndex] = readSection(offset, input);
                offset += dictionaries[columnIndex][groupIndex].length();
                for (int pageIndex = firstPage; pageIndex < endPage; pageIndex++) {
                    pages[columnIndex][pageIndex] = readSection(offset, input);
                    offset += pages[columnIndex][pageIndex].length();
                }
            }
            if (version == FIRST_FORMAT_VERSION) {
                var _ = readSection(input.readVarint(), input);
            }
        }
        BytesVector keys = (BytesVector) firstKeys.build();
        // The builder's array has room to grow, and long keys make up most of an open file's memory.
        pageFirstKeys = new BytesVector(
                Arrays.copyOf(keys.data(), keys.offsets()[pageCount] + ByteOutput.PADDING_BYTES),
                keys.offsets(),
                null,
                null);
        long indexOffset = version >= UNSALTED_FORMAT_VERSION ? input.readVarint() : 0;
        int salt = version > UNSALTED_FORMAT_VERSION ? input.readInt() : 0;
        offset = indexOffset;
        keyIndexPages = new KeyIndexPage[offset == 0 ? 0 : pageCount];
        for (int pageIndex = 0; pageIndex < keyIndexPages.length; pageIndex++) {
            int length = input.readCount(Integer.MAX_VALUE);
            int rowCount = pageStartRows[pageIndex + 1] - pageStartRows[pageIndex];
            keyIndexPages[pageIndex] = new KeyIndexPage(
                    indexOffset - salt,
                    offset,
                    length,
                    rowCount,
                    input.readCount(length),
                    input.readInt(),
                    input.readCount(length));
            offset += length;
        }
        tail = Arrays.copyOfRange(metadata, input.getPosition(), metadata.length);
        tailOffset = metadataOffset + input.getPosition();
        footerOffsetInTail = Math.toIntExact(footerOffset - tailOffset);
    }

    /** Creates the index of the same file for {@code layout}, which may have more added columns. */
    FileIndex(FileIndex original, BaseFileLayout layout) {
        pageStartRows = original.pageStartRows;
        pageLogicalBytes = original.pageLogicalBytes;
        pageFirstKeys = original.pageFirstKeys;
        rowGroupFirstPages = original.rowGroupFirstPages;
        keyIndexPages = original.keyIndexPages;
        tail = original.tail;
        tailOffset = original.tailOffset;
        footerOffsetInTail = original.footerOffsetInTail;
        metadataChecksum = original.metadataChecksum;
        firstAbsentColumn = original.firstAbsentColumn;
        endAbsentColumn = layout.sequenceColumnIndex();
        pages = insertAbsentColumns(original.pages, original.endAbsentColumn, endAbsentColumn);
        dictionaries = insertAbsentColumns(original.dictionaries, original.endAbsentColumn, endAbsentColumn);
    }

    private static Section[][] insertAbsentColumns(Section[][] sections, int startColumn, int endColumn) {
        Section[] emptySections = new Section[sections[startColumn].length];
        Arrays.fill(emptySections, new Section(0, 0, 0));
        List<Section[]> columns = new ArrayList<>(Arrays.asList(sections));
        columns.addAll(startColumn, Collections.nCopies(endColumn - startColumn, emptySections));
        return columns.toArray(Section[][]::new);
    }

    boolean isAbsent(int columnIndex) {
        return firstAbsentColumn <= columnIndex && columnIndex < endAbsentColumn;
    }

    /** Returns the index in the Parquet metadata of a column that is not absent. */
    int getStoredIndex(int columnIndex) {
        return columnIndex < endAbsentColumn ? columnIndex : columnIndex - (endAbsentColumn - firstAbsentColumn);
    }

    int countRows(int firstPage, int endPage) {
        return pageStartRows[endPage] - pageStartRows[firstPage];
    }

    private static Section readSection(long offset, ByteInput input) {
        return new Section(offset, input.readCount(Integer.MAX_VALUE), input.readInt());
    }

    private static byte[] readBefore(RandomAccessSource source, long end, long length) {
        checkFormat(length <= end && length < Integer.MAX_VALUE, "it is shorter than its metadata");
        byte[] data = new byte[(int) length];
        source.read(end - length, data, 0, data.length);
        return data;
    }

    /** Returns the greatest index whose element of the strictly ascending {@code starts} is at most value. */
    static int findFloorIndex(int[] starts, int value) {
        return findFloorIndex(starts, starts.length, value);
    }

    /** Like {@link #findFloorIndex(int[], int)}, for {@code starts[0, count)}. Of equal elements it returns any. */
    static int findFloorIndex(int[] starts, int count, int value) {
        int index = Arrays.binarySearch(starts, 0, count, value);
        return index >= 0 ? index : -index - 2;
    }

    static void checkFormat(boolean isValid, String problem) {
        if (!isValid) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "The base file is damaged: " + problem);
        }
    }
}
