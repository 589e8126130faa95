package io.mergepool.storage.cache;

import com.google.common.base.Suppliers;
import io.mergepool.protocol.FileMetadata;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Read access to immutable files in the object store. Thread-safe. */
public interface FileCache {
    /** A request to the object store costs about as much as the transfer of this many bytes. */
    int REQUEST_COST_BYTES = 128 << 10;

    /** Returns a whole file that matches its size and checksum, without caching it. Blocks. */
    byte[] readFile(FileMetadata file);

    /** Returns a thread-safe source whose reads block. It stays valid until {@link #removeFile}. */
    CachedFile openFile(FileMetadata file);

    /** Passes each result of {@link #readFile} to {@code consumer} in order. May fetch several files at once. */
    default void readFiles(List<FileMetadata> files, Consumer<byte[]> consumer) {
        files.forEach(file -> consumer.accept(readFile(file)));
    }

    /**
     * Caches the key indexes of the open {@code files}, and their columns if those fit or are likely to be read. Blocks.
     *
     * @param hasNewRows whether the files replace in-memory rows, and so may evict other columns
     */
    default void loadFiles(List<FileMetadata> files, boolean hasNewRows) {}

    /** Caches the key indexes of the open {@code files} if all indexes fit, and then starts the background downloads. Blocks. */
    default void warmUpFiles(List<FileMetadata> files) {}

    /** Returns whether background downloads are about to complete the local copy of an open file. */
    default boolean isWarmingUp(FileMetadata file) {
        return false;
    }

    /** Counts {@code fraction} of the recent reads of a merge's open input as reads of its open output too. */
    default void inheritReads(FileMetadata input, FileMetadata output, double fraction) {}

    /** Returns whether reads of an open file need no request to the object store, so that prefetching is useless. */
    default boolean isLocal(FileMetadata file) {
        return true;
    }

    /** Returns whether reads of an open file are expected to wait for neither the object store nor the disk. */
    default boolean isResident(FileMetadata file) {
        return isLocal(file);
    }

    /** Announces a read of a file's bytes, so that their transfer overlaps other work. Does not block. */
    default void prefetchRange(FileMetadata file, long offset, int length) {}

    /**
     * Returns the result of {@code read}, which reads a few pages of {@code file}. It runs on first use, or at once on
     * another thread if that lets the disk reads of several files overlap.
     */
    default <T> Supplier<T> startRead(FileMetadata file, Supplier<T> read) {
        return Suppliers.memoize(read::get);
    }

    /** Discards the cached copy of a file that failed validation, so that the next read fetches it again. */
    default void invalidateFile(FileMetadata file) {}

    /** Returns the result of {@code read}, whose reads of the open {@code file} on this thread download their bytes. Blocks. */
    default <T> T readFromStore(FileMetadata file, Supplier<T> read) {
        return read.get();
    }

    /** Ends the use of a source that {@link #openFile} returned. Does not block. */
    default void removeFile(FileMetadata file) {}

    /** Frees the space of files that will not be opened again, once they are closed. Does not block. */
    default void discardFiles(Collection<String> names) {}

    /** Starts to overwrite every cached byte that no open file uses. Does not block. */
    default void eraseClosedFiles() {}
}
