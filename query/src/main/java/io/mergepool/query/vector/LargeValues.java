package io.mergepool.query.vector;

import java.util.function.LongConsumer;

/** Keeps work on a batch of large byte strings from outlasting its query. */
public final class LargeValues {
    private static final int MIN_LARGE_VALUE_BYTES = 4096;

    private LargeValues() {}

    /** Throws, for a value of {@code sizeBytes} that is large, if the query behind {@code reserveBytes} has ended. */
    public static void checkActive(int sizeBytes, LongConsumer reserveBytes) {
        if (sizeBytes >= MIN_LARGE_VALUE_BYTES) {
            reserveBytes.accept(0);
        }
    }
}
