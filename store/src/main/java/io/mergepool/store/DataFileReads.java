package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of one file that a manifest lists. Nothing in the metadata or the key index of a base file without a metadata_checksum
 * ties it to that entry. Such a range is accepted only from an object whose checksum a HEAD request has shown, which its ETag identifies.
 * Thread-safe.
 */
public final class DataFileReads {
    private final FileMetadata file;

    /** The last HEAD request, which fails if the object has another checksum. Guarded by this. */
    private @Nullable CompletableFuture<String> verifiedEtag;

    public DataFileReads(FileMetadata file) {
        this.file = file;
    }

    /** Like {@link ObjectStore#getRange(String, long, int, IntFunction)}. */
    public CompletableFuture<byte[]> readRange(
            ObjectStore store, long offset, int length, IntFunction<byte[]> allocator) {
        // The metadata has the checksums of the column pages, and follows the key index.
        if (file.getKind() != FileKind.BASE
                || file.hasMetadataChecksum()
                || length == 0
                || offset + length <= file.getKeyIndexOffset()) {
            return store.getRange(file.getName(), offset, length, allocator);
        }
        CompletableFuture<String> etag = verifyObject(store, null);
        return store.getRangeWithEtag(file.getName(), offset, length, allocator)
                .thenCompose(range -> etag.thenCompose(
                                known -> known.equals(range.etag()) ? etag : verifyObject(store, etag))
                        .thenApply(current -> {
                            if (!current.equals(range.etag())) {
                                throw new MergepoolException(
                                        ErrorCode.UNAVAILABLE,
                                        "File %s was replaced during a read: etag=%s, then %s"
                                                .formatted(file.getName(), range.etag(), current));
                            }
                            return range.data();
                        }));
    }

    /** @param outdatedEtag an earlier result that a range does not match. A restore gives the same bytes a new ETag */
    @SuppressWarnings("ReferenceEquality") // Concurrent reads that have the same outdated result share one new request.
    private synchronized CompletableFuture<String> verifyObject(
            ObjectStore store, @Nullable CompletableFuture<String> outdatedEtag) {
        if (verifiedEtag == null || verifiedEtag == outdatedEtag || verifiedEtag.isCompletedExceptionally()) {
            verifiedEtag = store.getAttributes(file.getName()).thenApply(attributes -> {
                ObjectStore.ObjectAttributes stored = attributes.orElseThrow(() ->
                        new MergepoolException(ErrorCode.NOT_FOUND, "Object does not exist: key=" + file.getName()));
                verifyChecksum(file, stored.checksum());
                return stored.etag();
            });
        }
        return verifiedEtag;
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
