package io.mergepool.query.evaluator;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.query.vector.DictionaryMemo;
import io.mergepool.query.vector.WideDecimals;
import io.mergepool.storage.column.PackedColumn;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A test of byte strings. It runs once for each dictionary entry that occurs. */
final class BytesTest implements ValueTest {
    /** Tests {@code data[start, end)}. */
    interface Matcher {
        boolean matches(byte[] data, int start, int end);
    }

    private static final int ENTRY_MATCHES = 3;
    private static final int ENTRY_DIFFERS = 2;

    /** A page with a wider range of dictionary codes evaluates only the entries of its selected rows. */
    private static final int MAX_ENUMERATED_CODE_COUNT = 256;

    private final Matcher matcher;
    private final BiFunction<byte[], byte[], ValueTest.Coverage> boundsTest;
    private final @Nullable ValueTest narrowTest;
    private final DictionaryMemo memo;

    /**
     * @param boundsTest returns the coverage of the values between a minimum and a maximum
     * @param narrowTest the same test for wide decimals that are held in longs, if there is one
     */
    BytesTest(
            Matcher matcher,
            BiFunction<byte[], byte[], ValueTest.Coverage> boundsTest,
            @Nullable ValueTest narrowTest,
            LongConsumer reserveBytes) {
        this.matcher = matcher;
        this.boundsTest = boundsTest;
        this.narrowTest = narrowTest;
        this.memo = new DictionaryMemo(reserveBytes);
    }

    @Override
    public int selectRows(ColumnVector values, int[] rows, int count, int[] target) {
        if (values instanceof LongVector longs) {
            return narrowTest != null
                    ? narrowTest.selectRows(longs, rows, count, target)
                    : selectRows(WideDecimals.widenVector(longs, count), rows, count, target);
        }
        BytesVector strings = (BytesVector) values;
        boolean[] nulls = strings.nulls();
        int[] entryResults = memo.findResults(strings, count);
        int keptCount = 0;
        if (entryResults == null) {
            for (int index = 0; index < count; index++) {
                target[keptCount] = rows[index];
                keptCount += (nulls == null || !nulls[index])
                                && matcher.matches(strings.data(), strings.getStart(index), strings.getEnd(index))
                        ? 1
                        : 0;
            }
            return keptCount;
        }
        int[] codes = requireNonNull(strings.codes());
        for (int index = 0; index < count; index++) {
            target[keptCount] = rows[index];
            keptCount += nulls != null && nulls[index] ? 0 : matchEntry(strings, codes[index], entryResults);
        }
        return keptCount;
    }

    /** Returns 1 if entry {@code code} matches, and otherwise 0. */
    private int matchEntry(BytesVector dictionary, int code, int[] entryResults) {
        int result = entryResults[code];
        return (result != 0 ? result : evaluateEntry(dictionary, code, entryResults)) & 1;
    }

    private int evaluateEntry(BytesVector dictionary, int code, int[] entryResults) {
        int[] offsets = dictionary.offsets();
        entryResults[code] =
                matcher.matches(dictionary.data(), offsets[code], offsets[code + 1]) ? ENTRY_MATCHES : ENTRY_DIFFERS;
        return entryResults[code];
    }

    /** Succeeds if the matching codes, or all the others, form one range. */
    @Override
    public boolean tryFilterBits(PackedColumn column, long[] rowBits) {
        BytesVector dictionary = column.dictionary;
        // The dictionary of a page with only NULL rows may lack code 0.
        if (dictionary == null
                || column.max - column.min >= MAX_ENUMERATED_CODE_COUNT
                || column.max + 1 >= dictionary.offsets().length) {
            return false;
        }
        int[] entryResults = memo.getResults(dictionary.offsets());
        // The range is the second run of equal results, and everything outside it equals the first entry's result.
        int outerResult = matchEntry(dictionary, (int) column.min, entryResults);
        int low = Integer.MAX_VALUE;
        int high = -1;
        for (int code = (int) column.min + 1; code <= column.max; code++) {
            if (matchEntry(dictionary, code, entryResults) != outerResult) {
                if (high >= 0 && high != code - 1) {
                    return false;
                }
                low = Math.min(low, code);
                high = code;
            }
        }
        column.filterRange(low, high, outerResult == 1, rowBits);
        column.filterNulls(false, rowBits);
        return true;
    }

    @Override
    public ValueTest.Coverage evaluateBounds(ScalarValue min, ScalarValue max) {
        return boundsTest.apply(
                min.getBytesValue().toByteArray(), max.getBytesValue().toByteArray());
    }
}
