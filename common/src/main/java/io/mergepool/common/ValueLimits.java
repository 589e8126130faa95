package io.mergepool.common;

/** The limits on the UTF-8 size of a VARCHAR value. Nodes enforce them, and clients check them before they send a batch. */
public final class ValueLimits {
    public static final int MAX_VALUE_BYTES = 1 << 20;
    public static final int MAX_KEY_VALUE_BYTES = 16 << 10;

    public static final int MAX_PRODUCER_ID_LENGTH = 128;

    private ValueLimits() {}

    public static int getMaxSizeBytes(boolean isKeyColumn) {
        return isKeyColumn ? MAX_KEY_VALUE_BYTES : MAX_VALUE_BYTES;
    }
}
