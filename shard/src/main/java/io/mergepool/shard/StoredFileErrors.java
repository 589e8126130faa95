package io.mergepool.shard;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.stream.Stream;

/** Classifies the errors of reading a shard's files. */
public final class StoredFileErrors {
    private StoredFileErrors() {}

    /** Returns false for an error that says nothing about the file, such as an outage of the store. */
    public static boolean isMissingOrDamaged(Throwable error) {
        // The store rejects a read beyond the end of a truncated object as INVALID_ARGUMENT.
        return Stream.of(ErrorCode.NOT_FOUND, ErrorCode.CORRUPT_DATA, ErrorCode.INVALID_ARGUMENT)
                .anyMatch(code -> MergepoolException.hasCode(error, code));
    }
}
