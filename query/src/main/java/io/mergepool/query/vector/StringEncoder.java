package io.mergepool.query.vector;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Assigns consecutive codes to the distinct byte strings of a column. For one thread at a time. */
public final class StringEncoder {
    /** An entry's offset and up to four hash slots. */
    private static final int ENTRY_OVERHEAD_BYTES = 40;

    /** A dictionary with more entries is unlikely to be in the processor's cache. */
    private static final int MIN_BATCHED_ENTRY_COUNT = 1024;

    private static final int MAX_BATCHED_BYTES = 1 << 20;

    private final BytesDictionary dictionary = new BytesDictionary();
    private final DictionaryMemo memo;
    private final LongConsumer reserveBytes;
    private final ScanBuffers buffers;
    private byte[] packedStrings = new byte[0];
    private long reservedBytes;

    public StringEncoder(LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        this.buffers = new ScanBuffers(reserveBytes);
        this.memo = new DictionaryMemo(reserveBytes);
    }

    /** Stores the code of each row in {@code target}, and 0 for NULL. */
    public void encodeRows(BytesVector strings, int count, long[] target) {
        boolean[] nulls = strings.nulls();
        int[] translation = memo.findResults(strings, count);
        if (translation == null
                && dictionary.getEntryCount() >= MIN_BATCHED_ENTRY_COUNT
                && tryEncodeTogether(strings, count, target)) {
            return;
        }
        if (translation == null) {
            for (int index = 0; index < count; index++) {
                target[index] = nulls != null && nulls[index] ? 0 : addValue(strings, index);
            }
            return;
        }
        int[] entries = requireNonNull(strings.codes());
        if (nulls == null && translateCodes(entries, translation, count, target)) {
            return;
        }
        for (int index = 0; index < count; index++) {
            int code = 1;
            if (nulls == null || !nulls[index]) {
                code = translation[entries[index]];
                if (code == 0) {
                    code = 1 + addValue(strings, index);
                    translation[entries[index]] = code;
                }
            }
            target[index] = code - 1L;
        }
    }

    /** Returns whether every entry had a translation. */
    private static boolean translateCodes(int[] entries, int[] translation, int count, long[] target) {
        int signs = 0;
        for (int index = 0; index < count; index++) {
            int code = translation[entries[index]] - 1;
            target[index] = code;
            signs |= code;
        }
        return signs >= 0;
    }

    /** Looks all strings up in one call, in which their cache misses overlap. */
    private boolean tryEncodeTogether(BytesVector strings, int count, long[] target) {
        int[] rows = buffers.getSelection(count);
        int valueCount = Selections.selectByFlags(strings.nulls(), false, Batch.ALL_ROWS, count, rows);
        boolean isContiguous = strings.codes() == null && valueCount == count;
        int[] offsets = isContiguous ? Arrays.copyOf(strings.offsets(), count + 1) : new int[valueCount + 1];
        for (int index = 0; !isContiguous && index < valueCount; index++) {
            offsets[index + 1] = offsets[index] + strings.getEnd(rows[index]) - strings.getStart(rows[index]);
            if (offsets[index + 1] > MAX_BATCHED_BYTES) {
                return false;
            }
        }
        if (!isContiguous) {
            packStrings(strings, rows, offsets);
        }
        reserveEntries(valueCount, offsets[valueCount] - offsets[0]);
        int[] codes = dictionary.addValues(isContiguous ? strings.data() : packedStrings, offsets);
        Arrays.fill(target, 0, count, 0);
        for (int index = 0; index < valueCount; index++) {
            target[rows[index]] = codes[index];
        }
        return true;
    }

    private void packStrings(BytesVector strings, int[] rows, int[] offsets) {
        int length = offsets[offsets.length - 1];
        if (packedStrings.length < length) {
            reserveBytes.accept(2L * length - packedStrings.length);
            packedStrings = new byte[2 * length];
        }
        for (int index = 0; index < offsets.length - 1; index++) {
            System.arraycopy(
                    strings.data(),
                    strings.getStart(rows[index]),
                    packedStrings,
                    offsets[index],
                    offsets[index + 1] - offsets[index]);
        }
    }

    private int addValue(BytesVector strings, int rowIndex) {
        int start = strings.getStart(rowIndex);
        int end = strings.getEnd(rowIndex);
        reserveEntries(1, end - start);
        return dictionary.addValue(strings.data(), start, end);
    }

    /** Reserves for the case that all of {@code entryCount} strings are new. */
    private void reserveEntries(int entryCount, int length) {
        long dataBytes = (long) dictionary.getDataLength() + length;
        long requiredBytes =
                dataBytes * 3 / 2 + (long) ENTRY_OVERHEAD_BYTES * (dictionary.getEntryCount() + entryCount);
        if (requiredBytes > reservedBytes) {
            ArrayLimits.checkLength(dataBytes);
            long addedBytes = requiredBytes + requiredBytes / 8 + 1024 - reservedBytes;
            reserveBytes.accept(addedBytes);
            reservedBytes += addedBytes;
        }
    }

    public BytesVector decodeRows(int[] codes, boolean @Nullable [] nulls) {
        return new BytesVector(dictionary.getData(), dictionary.getOffsets(), codes, nulls);
    }
}
