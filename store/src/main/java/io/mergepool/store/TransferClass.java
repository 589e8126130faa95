package io.mergepool.store;

/** The priority of an upload. The client and the blob service share this rule, so that each connection carries one kind. */
public enum TransferClass {
    /** A data file, which has its own connections and threads. */
    BULK,
    /** A WAL object or a small file. */
    CRITICAL,
    /** A new lease, fence or marker. */
    CONTROL,
    /** The next version of a lease, manifest or catalog. */
    REPLACEMENT;

    public static final int MAX_CONTROL_BYTES = 4 << 10;

    private static final int MAX_SMALL_BYTES = 256 << 10;

    public static TransferClass classifyUpload(boolean hasIfMatch, boolean hasIfNoneMatch, long sizeBytes) {
        if (hasIfMatch) {
            return REPLACEMENT;
        }
        if (sizeBytes <= MAX_CONTROL_BYTES) {
            return CONTROL;
        }
        return !hasIfNoneMatch && isLarge(sizeBytes) ? BULK : CRITICAL;
    }

    public static boolean isLarge(long sizeBytes) {
        return sizeBytes > MAX_SMALL_BYTES;
    }

    public boolean isLatencyCritical() {
        return this != BULK;
    }
}
