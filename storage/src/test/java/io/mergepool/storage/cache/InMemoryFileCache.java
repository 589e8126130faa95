package io.mergepool.storage.cache;

import com.google.common.base.Preconditions;
import io.mergepool.format.EncodedFile;
import io.mergepool.protocol.FileMetadata;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Holds files in a map, and fails a read of a file that is not open. */
public final class InMemoryFileCache implements FileCache {
    private volatile Predicate<FileMetadata> isLocalFile = _ -> true;
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
    private final Map<String, Integer> openCounts = new ConcurrentHashMap<>();
    private volatile Predicate<FileMetadata> hasLocalIndex = _ -> true;
    private final AtomicLong readColumnBytes = new AtomicLong();
    private volatile Runnable readListener = () -> {};

    /** Sets what runs before each read of an open file. */
    public void setReadListener(Runnable listener) {
        readListener = listener;
    }

    /** Returns the total length of the reads that start before a file's key index. */
    public long getReadColumnBytes() {
        return readColumnBytes.get();
    }

    /** Selects the files whose key index is reported as local. Writes defer their searches in the others. */
    public void setLocalIndexes(Predicate<FileMetadata> condition) {
        hasLocalIndex = condition;
    }

    public void setLocalFiles(Predicate<FileMetadata> condition) {
        isLocalFile = condition;
    }

    @Override
    public boolean isLocal(FileMetadata file) {
        return isLocalFile.test(file);
    }

    public FileMetadata addFile(EncodedFile file) {
        contents.put(file.metadata().getName(), file.data());
        return file.metadata();
    }

    public Set<String> getOpenFileNames() {
        return openCounts.keySet();
    }

    @Override
    public byte[] readFile(FileMetadata file) {
        return contents.get(file.getName());
    }

    @Override
    public CachedFile openFile(FileMetadata file) {
        openCounts.merge(file.getName(), 1, Integer::sum);
        return new CachedFile() {
            @Override
            public boolean isIndexLocal() {
                return hasLocalIndex.test(file);
            }

            @Override
            public long getSize() {
                return file.getSizeBytes();
            }

            @Override
            public void read(long position, byte[] target, int offset, int length) {
                Preconditions.checkState(openCounts.containsKey(file.getName()), "%s is not open", file.getName());
                readListener.run();
                readColumnBytes.addAndGet(position < file.getKeyIndexOffset() ? length : 0);
                System.arraycopy(readFile(file), (int) position, target, offset, length);
            }
        };
    }

    @Override
    public void removeFile(FileMetadata file) {
        openCounts.compute(file.getName(), (_, count) -> count == 1 ? null : count - 1);
    }
}
