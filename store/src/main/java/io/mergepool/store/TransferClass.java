package io.mergepool.store;

import com.google.common.base.Enums;
import java.util.Optional;

/**
 * The priority of an upload, and its share of a full blob server's reserve. The client and the blob service share this rule,
 * so that each connection carries one kind.
 */
public enum TransferClass {
    /** A data file, which has its own connections and threads. */
    BULK,
    /** New rows, or a file that is not large. Like {@link #BULK}, it may use none of the reserve. */
    CRITICAL,
    /** A small object that may help to free space, but that no query or DROP TABLE needs. */
    MAINTENANCE,
    /** A new lease, fence or marker, or a small log slot without rows. */
    CONTROL,
    /** The next version of a lease, manifest or catalog. */
    REPLACEMENT;

    public static final int MAX_CONTROL_BYTES = 4 << 10;

    /** Has the name of the class of a replacement, or of a new object of up to {@link #MAX_CONTROL_BYTES}. The default is {@link #CONTROL}. */
    public static final String HEADER_NAME = "x-mergepool-small-upload-class";

    private static final int MAX_SMALL_BYTES = 256 << 10;

    public static TransferClass classifyUpload(boolean hasIfMatch, boolean hasIfNoneMatch, long sizeBytes) {
        return classifyUpload(hasIfMatch, hasIfNoneMatch, sizeBytes, CONTROL);
    }

    /** Returns {@code smallUploadClass} for a new object of up to {@link #MAX_CONTROL_BYTES}, and for a replacement unless it is CONTROL. */
    public static TransferClass classifyUpload(
            boolean hasIfMatch, boolean hasIfNoneMatch, long sizeBytes, TransferClass smallUploadClass) {
        if (hasIfMatch) {
            return smallUploadClass == CONTROL ? REPLACEMENT : smallUploadClass;
        }
        if (sizeBytes <= MAX_CONTROL_BYTES) {
            return smallUploadClass;
        }
        return !hasIfNoneMatch && isLarge(sizeBytes) ? BULK : CRITICAL;
    }

    public static Optional<TransferClass> findByName(String name) {
        return Enums.getIfPresent(TransferClass.class, name).toJavaUtil();
    }

    public static boolean isLarge(long sizeBytes) {
        return sizeBytes > MAX_SMALL_BYTES;
    }

    public boolean isLatencyCritical() {
        return this != BULK;
    }
}
