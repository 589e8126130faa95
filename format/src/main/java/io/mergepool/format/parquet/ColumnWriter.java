package io.mergepool.format.parquet;

import com.google.common.base.Preconditions;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Encodes the pages of one column of a file. Subclasses choose the encoding of the values. */
abstract sealed class ColumnWriter permits LongColumnWriter, BytesColumnWriter {
    /** How many of a chunk's first values decide whether it has a dictionary. */
    static final int DICTIONARY_SAMPLE_COUNT = 256;

    /**
     * The result of encoding a page's values into the scratch.
     *
     * @param stringsLength how many of the last encoded bytes are byte strings
     * @param logicalBytes an upper bound on the length of the page's byte strings
     * @param hasValueFrames the scratch's compressedValues hold the page, and its encodedValues lack the byte strings
     */
    record EncodedValues(
            Encoding encoding,
            int stringsLength,
            ColumnStatistics statistics,
            long logicalBytes,
            boolean hasValueFrames) {
        EncodedValues(Encoding encoding, int stringsLength, ColumnStatistics statistics, long logicalBytes) {
            this(encoding, stringsLength, statistics, logicalBytes, false);
        }
    }

    final ColumnType type;
    final PageScratch scratch;
    final Column column;
    private final @Nullable CompressionPolicy compression;
    /** The data pages of every chunk of the file. */
    private final PageBytes dataPages;

    ColumnChunk chunk = new ColumnChunk();

    ColumnWriter(Column column, PageScratch scratch, @Nullable CompressionPolicy compression) {
        this.compression = compression;
        this.column = column;
        this.type = column.type();
        this.scratch = scratch;
        this.dataPages = new PageBytes(scratch.buffers);
    }

    /** Encodes the first valueCount values of the scratch, at least one, which came from {@code source}. */
    abstract EncodedValues encodeValues(ColumnBuffer source, int valueCount, int nullCount);

    /** Encodes the chunk's dictionary into the scratch, starts an empty one and returns the entry count. */
    abstract int finishDictionary();

    PageBytes getDataPages() {
        return dataPages;
    }

    /** Writes one page of {@code selection} and returns about its decoded size in bytes. */
    long writePage(ColumnBuffer source, PageSelection selection, int pageIndex) {
        int rowCount = selection.getRowCount(pageIndex);
        int valueCount = selection.gatherValues(source.getValues(), pageIndex, scratch.values);
        int nullCount = rowCount - valueCount;
        Preconditions.checkArgument(
                nullCount == 0 || column.isNullable(), "Column %s has %s NULL values", column.name(), nullCount);
        scratch.encodedValues.setSize(0);
        EncodedValues encoded = valueCount == 0
                ? new EncodedValues(Encoding.PLAIN, 0, new ColumnStatistics(nullCount, null, null), 0)
                : encodeValues(source, valueCount, nullCount);
        ByteOutput levels = encodeLevels(selection, pageIndex, valueCount);
        boolean isCompressed = encoded.hasValueFrames()
                || (compression != null && compression.compressValues(encoded.stringsLength()));
        int valuesLength = scratch.encodedValues.getSize() + (encoded.hasValueFrames() ? encoded.stringsLength() : 0);
        ByteOutput storedValues = isCompressed ? scratch.compressedValues : scratch.encodedValues;
        ByteOutput header = scratch.pageHeader;
        header.setSize(0);
        new PageHeader(
                        false,
                        rowCount,
                        nullCount,
                        encoded.encoding(),
                        levels.getSize(),
                        valuesLength,
                        storedValues.getSize(),
                        isCompressed)
                .write(header);
        header.writeBytes(levels.getData(), 0, levels.getSize());
        CRC32C checksum = new CRC32C();
        checksum.update(header.getData(), 0, header.getSize());
        checksum.update(storedValues.getData(), 0, storedValues.getSize());
        dataPages.appendBytes(header);
        dataPages.appendBytes(storedValues);
        int pageLength = header.getSize() + storedValues.getSize();
        chunk.pages.add(new ColumnChunk.Page(pageLength, (int) checksum.getValue(), encoded.statistics()));
        chunk.encodings.add(encoded.encoding());
        chunk.dataPagesLength += pageLength;
        chunk.uncompressedLength += pageLength - storedValues.getSize() + valuesLength;
        chunk.hasUnknownBounds |= valueCount > 0 && encoded.statistics().min() == null;
        return (long) rowCount * Long.BYTES + encoded.logicalBytes();
    }

    private ByteOutput encodeLevels(PageSelection selection, int pageIndex, int valueCount) {
        int rowCount = selection.getRowCount(pageIndex);
        ByteOutput levels = scratch.encodedLevels;
        levels.setSize(0);
        if (valueCount > 0 && valueCount < rowCount) {
            selection.writeLevels(
                    pageIndex, !scratch.writesVersion2 && DefinitionLevels.isSparse(valueCount, rowCount), levels);
        } else if (column.isNullable()) {
            levels.writeVarint(rowCount << 1);
            levels.writeByte(valueCount == 0 ? 0 : 1);
        }
        return levels;
    }

    /** Appends {@code values} to the scratch, bit-packed and padded to a multiple of 8. Overwrites them. */
    void packValues(long[] values, int count, int bitWidth) {
        int paddedCount = Math.ceilDiv(count, Byte.SIZE) * Byte.SIZE;
        Arrays.fill(values, count, paddedCount, 0);
        BitPacking.packInPlace(values, paddedCount, 0, bitWidth, scratch.encodedValues);
    }

    /** Appends one run of Parquet's RLE and bit-packing hybrid to the scratch. Overwrites {@code values}. */
    void writeRun(long[] values, int count, int bitWidth, boolean isConstant) {
        ByteOutput output = scratch.encodedValues;
        if (isConstant) {
            output.writeVarint(count << 1);
            BitPacking.pack(values, 0, 1, 0, bitWidth, output);
        } else {
            output.writeVarint(Math.ceilDiv(count, Byte.SIZE) << 1 | 1);
            packValues(values, count, bitWidth);
        }
    }

    /** Appends the scratch's codes as RLE_DICTIONARY. */
    void writeCodes(int count, long maxCode, boolean isConstant) {
        int bitWidth = Math.max(1, BitPacking.getBitWidth(maxCode));
        scratch.encodedValues.writeByte(bitWidth);
        writeRun(scratch.codes, count, bitWidth, isConstant);
    }

    ColumnChunk finishChunk() {
        ColumnChunk finishedChunk = chunk;
        chunk = new ColumnChunk();
        ByteOutput entries = scratch.encodedValues;
        ByteOutput compressedEntries = scratch.compressedValues;
        entries.setSize(0);
        int entryCount = finishDictionary();
        if (finishedChunk.encodings.contains(Encoding.RLE_DICTIONARY)) {
            compressedEntries.setSize(0);
            scratch.compressor.compress(
                    entries.getData(),
                    0,
                    entries.getSize(),
                    compression == null ? PageCompressor.Mode.STORE : PageCompressor.Mode.HUFFMAN,
                    compressedEntries);
            ByteOutput page = finishedChunk.dictionaryPage;
            new PageHeader(true, entryCount, 0, Encoding.PLAIN, 0, entries.getSize(), compressedEntries.getSize(), true)
                    .write(page);
            finishedChunk.uncompressedLength += page.getSize() + entries.getSize();
            page.writeBytes(compressedEntries.getData(), 0, compressedEntries.getSize());
            finishedChunk.encodings.add(Encoding.PLAIN);
        }
        return finishedChunk;
    }
}
