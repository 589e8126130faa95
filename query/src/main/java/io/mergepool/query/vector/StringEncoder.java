package io.mergepool.query.vector;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.vector.BytesVector;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Assigns consecutive codes to the distinct byte strings of a column. For one thread at a time. */
public final class StringEncoder {
    /** An entry's offset and up to four hash slots. */
    private static final int ENTRY_OVERHEAD_BYTES = 40;

    private final BytesDictionary dictionary = new BytesDictionary();
    private final DictionaryMemo memo;
    private final LongConsumer reserveBytes;
    private long reservedBytes;

    public StringEncoder(LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        this.memo = new DictionaryMemo(reserveBytes);
    }

    /** Stores the code of each row in {@code target}, and 0 for NULL. */
    public void encodeRows(BytesVector strings, int count, long[] target) {
        boolean[] nulls = strings.nulls();
        int[] translation = memo.findResults(strings, count);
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
            target[index] = code - 1;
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

    private int addValue(BytesVector strings, int rowIndex) {
        int start = strings.getStart(rowIndex);
        int end = strings.getEnd(rowIndex);
        long dataBytes = (long) dictionary.getDataLength() + end - start;
        long requiredBytes = dataBytes * 3 / 2 + (long) ENTRY_OVERHEAD_BYTES * dictionary.getEntryCount();
        if (requiredBytes > reservedBytes) {
            ArrayLimits.checkLength(dataBytes);
            long addedBytes = requiredBytes + requiredBytes / 8 + 1024 - reservedBytes;
            reserveBytes.accept(addedBytes);
            reservedBytes += addedBytes;
        }
        return dictionary.addValue(strings.data(), start, end);
    }

    public BytesVector decodeRows(int[] codes, boolean @Nullable [] nulls) {
        return new BytesVector(dictionary.getData(), dictionary.getOffsets(), codes, nulls);
    }
}
