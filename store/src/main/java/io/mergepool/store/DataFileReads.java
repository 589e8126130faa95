package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Reads the files that a manifest lists. */
public final class DataFileReads {
    private DataFileReads() {}

    /**
     * Like {@link ObjectStore#getRange(String, long, int, IntFunction)}. Nothing in a range ties a base file without a
     * metadata_checksum to {@code file}, so a read of its end, which every open needs, also compares the object's checksum.
     */
    public static CompletableFuture<byte[]> readRange(
            ObjectStore store, FileMetadata file, long offset, int length, IntFunction<byte[]> allocator) {
        CompletableFuture<byte[]> read = store.getRange(file.getName(), offset, length, allocator);
        if (file.getKind() != FileKind.BASE || file.hasMetadataChecksum() || offset + length < file.getSizeBytes()) {
            return read;
        }
        return read.thenCombine(store.getAttributes(file.getName()), (data, attributes) -> {
            attributes.ifPresent(stored -> verifyChecksum(file, stored.checksum()));
            return data;
        });
    }

    /** Throws CORRUPT_DATA unless {@code checksum} is the CRC32C of the whole {@code file}. */
    public static void verifyChecksum(FileMetadata file, int checksum) {
        if (checksum != file.getChecksum()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "File %s has checksum %08x, expected %08x".formatted(file.getName(), checksum, file.getChecksum()));
        }
    }
}
