package io.mergepool.format.parquet;

import static io.mergepool.format.vector.ColumnBuffer.getSliceEnd;
import static io.mergepool.format.vector.ColumnBuffer.getSliceLength;
import static io.mergepool.format.vector.ColumnBuffer.getSliceStart;

import io.mergepool.format.Column;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.encoding.VectorKernels;
import io.mergepool.format.encoding.VectorSupport;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Writes byte strings with a dictionary, or else as lengths and bytes compressed with Zstandard. */
final class BytesColumnWriter extends ColumnWriter {
    /** A page whose codes span more entries than this takes the bounds of the whole dictionary. */
    private static final int MAX_COMPARED_ENTRY_COUNT = 256;

    private static final int MAX_ESTIMATED_ENTRY_BYTES = 63;

    /** One page may take a dictionary this far beyond twice its maximum size. */
    private static final int DICTIONARY_SLACK_BYTES = 32 << 10;

    /** Two slices. */
    private record Bounds(long min, long max) {}

    private final long maxDictionaryBytes;
    /** Null for a key column, whose values every merge compares, and in a temporary file. */
    private final @Nullable ValueFrames valueFrames;

    private final BytesDictionary dictionary = new BytesDictionary();
    private boolean isDictionaryEnabled;
    /** The dictionary had no room for a value of the current page, whose codes are therefore invalid. */
    private boolean hasRefusedEntry;
    /** The least and the greatest of the first boundedEntryCount entries. */
    private Bounds entryBounds = new Bounds(0, 0);

    private int boundedEntryCount;
    private @Nullable BytesDictionary translatedDictionary;
    /** For each code of translatedDictionary, its code in dictionary plus 1, or 0. */
    private int[] translatedCodes = new int[0];
    /** Every entry came from translatedDictionary, so a code without a translation is a new value. */
    private boolean hasOnlyTranslatedEntries;

    BytesColumnWriter(
            Column column, PageScratch scratch, @Nullable CompressionPolicy compression, long maxDictionaryBytes) {
        super(column, scratch, compression);
        this.maxDictionaryBytes = maxDictionaryBytes;
        this.valueFrames = compression == null || compression.isKey() ? null : new ValueFrames(scratch);
        this.isDictionaryEnabled = !type.isWideDecimal();
    }

    @Override
    EncodedValues encodeValues(ColumnBuffer source, int valueCount, int nullCount) {
        if (source.hasFrames() && Objects.requireNonNull(valueFrames).keepOrExpandFrames(source, valueCount)) {
            isDictionaryEnabled = false;
            return encodeFrames(valueFrames, source, valueCount, nullCount);
        }
        isDictionaryEnabled = isDictionaryEnabled && assignCodes(source, valueCount);
        return isDictionaryEnabled ? encodeCodes(valueCount, nullCount) : encodeStrings(source, valueCount, nullCount);
    }

    /** Fills the scratch's codes. Returns false if the values repeat too little or the dictionary is full. */
    private boolean assignCodes(ColumnBuffer source, int count) {
        int sampleCount = dictionary.getEntryCount() == 0 ? Math.min(count, DICTIONARY_SAMPLE_COUNT) : 0;
        assignCodes(source, 0, sampleCount);
        if (hasRefusedEntry || (sampleCount > 0 && dictionary.getEntryCount() > Math.ceilDiv(sampleCount * 31, 32))) {
            return false;
        }
        if (dictionary.getDataLength() + dictionary.getEntryCount() * Integer.BYTES > maxDictionaryBytes) {
            return false;
        }
        assignCodes(source, sampleCount, count);
        return !hasRefusedEntry;
    }

    /** Without this limit, long values could stay in the dictionary of every column of a wide table. */
    private boolean admitEntry(long slice) {
        hasRefusedEntry |= (long) dictionary.getDataLength() + getSliceLength(slice)
                > 2 * maxDictionaryBytes + DICTIONARY_SLACK_BYTES;
        return !hasRefusedEntry;
    }

    private void assignCodes(ColumnBuffer source, int start, int end) {
        long[] values = scratch.values;
        long[] codes = scratch.codes;
        BytesDictionary sourceDictionary = source.getDictionary();
        if (sourceDictionary == null) {
            hasOnlyTranslatedEntries = false;
            for (int index = start; index < end; index++) {
                codes[index] = addEntry(source.getData(), values[index]);
            }
            return;
        }
        if (translatedDictionary != sourceDictionary) {
            translatedDictionary = sourceDictionary;
            hasOnlyTranslatedEntries = dictionary.getEntryCount() == 0;
            Arrays.fill(translatedCodes, 0);
        }
        if (translatedCodes.length < sourceDictionary.getEntryCount()) {
            translatedCodes = Arrays.copyOf(translatedCodes, sourceDictionary.getOffsets().length);
        }
        int[] translation = translatedCodes;
        if (!hasOnlyTranslatedEntries) {
            for (int index = start; index < end; index++) {
                int sourceCode = (int) values[index];
                if (translation[sourceCode] == 0) {
                    translation[sourceCode] =
                            1 + addEntry(sourceDictionary.getData(), sourceDictionary.getSlice(sourceCode));
                }
                codes[index] = translation[sourceCode] - 1L;
            }
            return;
        }
        int[] newSourceCodes = scratch.newCodes;
        int entryCount = dictionary.getEntryCount();
        int newCount = 0;
        for (int index = start; index < end; index++) {
            int sourceCode = (int) values[index];
            int code = translation[sourceCode] - 1;
            if (code < 0) {
                code = entryCount + newCount;
                newSourceCodes[newCount++] = sourceCode;
                translation[sourceCode] = code + 1;
            }
            codes[index] = code;
        }
        byte[] data = sourceDictionary.getData();
        long[] slices = scratch.slices;
        for (int first = 0; first < newCount; first += slices.length) {
            int count = Math.min(slices.length, newCount - first);
            for (int index = 0; index < count; index++) {
                slices[index] = sourceDictionary.getSlice(newSourceCodes[first + index]);
            }
            scratch.prefetcher.prefetchSlices(data, slices, count);
            for (int index = 0; index < count && admitEntry(slices[index]); index++) {
                dictionary.appendDistinctValue(data, getSliceStart(slices[index]), getSliceEnd(slices[index]));
            }
        }
    }

    private int addEntry(byte[] data, long slice) {
        return admitEntry(slice) ? dictionary.addValue(data, getSliceStart(slice), getSliceEnd(slice)) : 0;
    }

    /** Extends entryBounds to the entries of the current page. Overwrites the scratch's values. */
    private void includeNewEntries() {
        long[] entries = scratch.values;
        int count = 0;
        if (boundedEntryCount > 0) {
            entries[count++] = entryBounds.min;
            entries[count++] = entryBounds.max;
        }
        for (; boundedEntryCount < dictionary.getEntryCount(); boundedEntryCount++) {
            entries[count++] = dictionary.getSlice(boundedEntryCount);
        }
        entryBounds = findBounds(dictionary.getData(), entries, count);
    }

    private EncodedValues encodeCodes(int count, int nullCount) {
        long[] codes = scratch.codes;
        long minCode = Long.MAX_VALUE;
        long maxCode = 0;
        for (int index = 0; index < count; index++) {
            minCode = Math.min(minCode, codes[index]);
            maxCode = Math.max(maxCode, codes[index]);
        }
        long decodedLength = estimateDecodedLength(count);
        writeCodes(count, maxCode, minCode == maxCode);
        includeNewEntries();
        Bounds bounds = entryBounds;
        if (maxCode - minCode < MAX_COMPARED_ENTRY_COUNT) {
            int entryCount = 0;
            for (int code = (int) minCode; code <= maxCode; code++) {
                scratch.values[entryCount++] = dictionary.getSlice(code);
            }
            bounds = findBounds(dictionary.getData(), scratch.values, entryCount);
        }
        return new EncodedValues(
                Encoding.RLE_DICTIONARY, 0, createStatistics(dictionary.getData(), bounds, nullCount), decodedLength);
    }

    /** Is exact if an entry is long, because one rare long entry would otherwise make every page look large. */
    private long estimateDecodedLength(int count) {
        if (dictionary.getMaxEntryLength() <= MAX_ESTIMATED_ENTRY_BYTES) {
            return (long) count * dictionary.getMaxEntryLength();
        }
        long totalLength = 0;
        for (int index = 0; index < count; index++) {
            totalLength += getSliceLength(dictionary.getSlice((int) scratch.codes[index]));
        }
        return totalLength;
    }

    private EncodedValues encodeStrings(ColumnBuffer source, int count, int nullCount) {
        long[] slices = scratch.values;
        BytesDictionary sourceDictionary = source.getDictionary();
        if (sourceDictionary != null) {
            for (int index = 0; index < count; index++) {
                slices[index] = sourceDictionary.getSlice((int) slices[index]);
            }
        }
        long[] lengths = scratch.codes;
        long totalLength = 0;
        for (int index = 0; index < count; index++) {
            lengths[index] = slices[index] & 0xFFFFFFFFL;
            totalLength += lengths[index];
        }
        if (valueFrames != null && valueFrames.shouldCreateFrames(source.getData(), count, totalLength)) {
            return encodeFrames(valueFrames, source, count, nullCount);
        }
        ByteOutput output = scratch.encodedValues;
        if (!type.isWideDecimal()) {
            DeltaBinaryPacked.encode(lengths, count, scratch.deltas, output);
        }
        byte[] data = source.getData();
        copySlices(data, slices, count, output.reserve(Math.toIntExact(totalLength)), output.getSize());
        output.setSize(output.getSize() + (int) totalLength);
        return new EncodedValues(
                type.isWideDecimal() ? Encoding.PLAIN : Encoding.DELTA_LENGTH_BYTE_ARRAY,
                (int) totalLength,
                createStatistics(data, findBounds(data, slices, count), nullCount),
                totalLength);
    }

    /** The page has no bounds, because its values may never be decompressed. */
    private static EncodedValues encodeFrames(ValueFrames frames, ColumnBuffer source, int count, int nullCount) {
        int totalLength = frames.writePage(source.getData(), count);
        return new EncodedValues(
                Encoding.DELTA_LENGTH_BYTE_ARRAY,
                totalLength,
                new ColumnStatistics(nullCount, null, null),
                totalLength,
                true);
    }

    private static void copySlices(byte[] data, long[] slices, int count, byte[] target, int offset) {
        if (VectorSupport.IS_ENABLED) {
            VectorKernels.copySlices(data, slices, count, target, offset);
            return;
        }
        int position = offset;
        for (int index = 0; index < count; index++) {
            int length = getSliceLength(slices[index]);
            System.arraycopy(data, getSliceStart(slices[index]), target, position, length);
            position += length;
        }
    }

    private Bounds findBounds(byte[] data, long[] slices, int count) {
        long min = slices[0];
        long max = min;
        long minPrefix = getSortablePrefix(data, min);
        long maxPrefix = minPrefix;
        for (int index = 1; index < count; index++) {
            long slice = slices[index];
            long prefix = getSortablePrefix(data, slice);
            if (prefix < minPrefix || (prefix == minPrefix && ColumnBuffer.compareSlices(type, data, slice, min) < 0)) {
                min = slice;
                minPrefix = prefix;
            } else if (prefix > maxPrefix
                    || (prefix == maxPrefix && ColumnBuffer.compareSlices(type, data, slice, max) > 0)) {
                max = slice;
                maxPrefix = prefix;
            }
        }
        return new Bounds(min, max);
    }

    private static ColumnStatistics createStatistics(byte[] data, Bounds bounds, int nullCount) {
        return ColumnStatistics.createTruncated(
                nullCount, createScalar(data, bounds.min), createScalar(data, bounds.max));
    }

    private long getSortablePrefix(byte[] data, long slice) {
        long prefix = Long.reverseBytes(Bytes.getPaddedLong(data, getSliceStart(slice), getSliceLength(slice)));
        return type.isWideDecimal() ? prefix : prefix ^ Long.MIN_VALUE;
    }

    private static ScalarValue createScalar(byte[] data, long slice) {
        return Values.createScalar(data, getSliceStart(slice), getSliceEnd(slice));
    }

    @Override
    int finishDictionary() {
        int entryCount = dictionary.getEntryCount();
        for (int code = 0; code < entryCount; code++) {
            long entry = dictionary.getSlice(code);
            scratch.encodedValues.writeInt(getSliceLength(entry));
            scratch.encodedValues.writeBytes(dictionary.getData(), getSliceStart(entry), getSliceLength(entry));
        }
        dictionary.clear();
        translatedDictionary = null;
        boundedEntryCount = 0;
        hasRefusedEntry = false;
        isDictionaryEnabled = !type.isWideDecimal();
        return entryCount;
    }
}
