package io.mergepool.format.parquet;

import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Writes fixed-width values with a dictionary, as packed deltas or plain. */
final class LongColumnWriter extends ColumnWriter {
    private static final int MAX_ENTRY_COUNT = 4095;
    /** Integers that span fewer bits gain too little from a dictionary. */
    private static final int MIN_DICTIONARY_BIT_WIDTH = 13;

    private static final int MAX_SAMPLE_INTEGER_ENTRY_COUNT = DICTIONARY_SAMPLE_COUNT / 4;
    private static final int MAX_SAMPLE_DOUBLE_ENTRY_COUNT = DICTIONARY_SAMPLE_COUNT * 15 / 16;
    private static final long POSITIVE_INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private LongDictionary dictionary = new LongDictionary();
    private boolean isDictionaryEnabled = true;

    LongColumnWriter(Column column, PageScratch scratch, @Nullable CompressionPolicy compression) {
        super(column, scratch, compression);
    }

    @Override
    EncodedValues encodeValues(ColumnBuffer source, int valueCount, int nullCount) {
        return type.kind() == TypeKind.DOUBLE
                ? encodeDoubles(valueCount, nullCount)
                : encodeIntegers(valueCount, nullCount);
    }

    private EncodedValues encodeIntegers(int count, int nullCount) {
        long[] values = scratch.values;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        int bitWidth = BitPacking.getBitWidth(max - min);
        isDictionaryEnabled &= bitWidth >= MIN_DICTIONARY_BIT_WIDTH || dictionary.getEntryCount() > 0;
        Encoding encoding;
        if (type.kind() == TypeKind.BOOLEAN) {
            encoding = encodeBooleans(count, min == max);
        } else if (encodeWithDictionary(count, MAX_SAMPLE_INTEGER_ENTRY_COUNT, min == max)) {
            encoding = Encoding.RLE_DICTIONARY;
        } else if (bitWidth <= (BaseFileLayout.isInt32(type) ? 30 : 55)
                && DeltaBinaryPacked.estimateMinLength(bitWidth) < count * getPlainWidth()) {
            DeltaBinaryPacked.encode(values, count, scratch.deltas, scratch.encodedValues);
            encoding = Encoding.DELTA_BINARY_PACKED;
        } else {
            writePlain(values, count);
            encoding = Encoding.PLAIN;
        }
        return new EncodedValues(
                encoding, 0, new ColumnStatistics(nullCount, Values.createScalar(min), Values.createScalar(max)), 0);
    }

    /** Iceberg's vectorized reader refuses RLE booleans. It does not read the tombstone flags, whose pages are often constant. */
    private Encoding encodeBooleans(int count, boolean isConstant) {
        long[] values = scratch.values;
        if (!column.name().equals(TableSchema.DELETED_COLUMN_NAME) && !scratch.writesVersion2) {
            packValues(values, count, 1);
            return Encoding.PLAIN;
        }
        long trueCount = 0;
        for (int index = 0; index < count; index++) {
            trueCount += values[index];
        }
        chunk.trueCount += trueCount;
        ByteOutput output = scratch.encodedValues;
        output.writeInt(0);
        writeRun(values, count, 1, isConstant);
        Bytes.setInt(output.getData(), 0, output.getSize() - Integer.BYTES);
        return Encoding.RLE;
    }

    private EncodedValues encodeDoubles(int count, int nullCount) {
        long[] values = scratch.values;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            long sortableBits = toggleSortableBits(values[index]);
            min = Math.min(min, sortableBits);
            max = Math.max(max, sortableBits);
        }
        boolean hasDictionary = encodeWithDictionary(count, MAX_SAMPLE_DOUBLE_ENTRY_COUNT, min == max);
        if (!hasDictionary) {
            writePlain(values, count);
        }
        boolean hasNan = max > POSITIVE_INFINITY_BITS || min < ~POSITIVE_INFINITY_BITS;
        for (int index = 0; hasNan && index < count; index++) {
            chunk.nanCount += Double.isNaN(Double.longBitsToDouble(values[index])) ? 1 : 0;
        }
        // Parquet requires a zero minimum to be -0.0, whose sortable form is -1, and a zero maximum to be +0.0.
        ColumnStatistics statistics = hasNan
                ? new ColumnStatistics(nullCount, null, null)
                : new ColumnStatistics(
                        nullCount,
                        Values.createScalar(toggleSortableBits(min == 0 ? -1 : min)),
                        Values.createScalar(toggleSortableBits(max == -1 ? 0 : max)));
        return new EncodedValues(hasDictionary ? Encoding.RLE_DICTIONARY : Encoding.PLAIN, 0, statistics, 0);
    }

    /** Converts between IEEE 754 bits and a long with the same order. */
    private static long toggleSortableBits(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }

    /** Returns false, for this and every later page of the chunk, if there are too many distinct values. */
    private boolean encodeWithDictionary(int count, int maxSampleEntryCount, boolean isConstant) {
        int sampleCount = dictionary.getEntryCount() == 0 ? Math.min(count, DICTIONARY_SAMPLE_COUNT) : 0;
        isDictionaryEnabled = isDictionaryEnabled
                && dictionary.addValues(
                        scratch.values,
                        0,
                        sampleCount,
                        scratch.codes,
                        Math.ceilDiv(maxSampleEntryCount * sampleCount, DICTIONARY_SAMPLE_COUNT))
                && dictionary.addValues(scratch.values, sampleCount, count, scratch.codes, MAX_ENTRY_COUNT);
        if (isDictionaryEnabled) {
            writeCodes(count, dictionary.getEntryCount() - 1, isConstant);
        }
        return isDictionaryEnabled;
    }

    private int getPlainWidth() {
        return BaseFileLayout.isInt32(type) ? Integer.BYTES : Long.BYTES;
    }

    private void writePlain(long[] values, int count) {
        ByteOutput output = scratch.encodedValues;
        int width = getPlainWidth();
        byte[] target = output.reserve(count * width);
        for (int index = 0; index < count; index++) {
            Bytes.setLong(target, index * width, values[index]);
        }
        output.setSize(count * width);
    }

    @Override
    int finishDictionary() {
        int entryCount = dictionary.getEntryCount();
        if (entryCount > 0) {
            writePlain(dictionary.getEntries(), entryCount);
            dictionary = new LongDictionary();
        }
        isDictionaryEnabled = true;
        return entryCount;
    }
}
