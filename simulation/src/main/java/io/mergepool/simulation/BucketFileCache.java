package io.mergepool.simulation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A file cache that keeps nothing: every read goes to the bucket, so that no early deletion stays hidden. */
final class BucketFileCache implements FileCache {
    private final SimulatedBucket bucket;
    private final Consumer<String> missingFileHandler;
    private final List<String> openNames = new ArrayList<>();
    private boolean isFailing;

    BucketFileCache(SimulatedBucket bucket, Consumer<String> missingFileHandler) {
        this.bucket = bucket;
        this.missingFileHandler = missingFileHandler;
    }

    /** While set, reads fail as they do on a cache miss during a store outage. */
    void setFailing(boolean value) {
        isFailing = value;
    }

    boolean isOpen(String name) {
        return openNames.contains(name);
    }

    boolean hasOpenFile(String prefix) {
        return openNames.stream().anyMatch(name -> name.startsWith(prefix));
    }

    @Override
    public byte[] readFile(FileMetadata file) {
        if (isFailing) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "Injected read fault for " + file.getName());
        }
        return bucket.readObject(file.getName()).orElseThrow(() -> {
            missingFileHandler.accept(file.getName());
            return new MergepoolException(ErrorCode.NOT_FOUND, "File " + file.getName() + " is missing");
        });
    }

    @Override
    public CachedFile openFile(FileMetadata file) {
        openNames.add(file.getName());
        return new CachedFile() {
            @Override
            public long getSize() {
                return file.getSizeBytes();
            }

            @Override
            public void read(long position, byte[] target, int offset, int length) {
                System.arraycopy(readFile(file), (int) position, target, offset, length);
            }
        };
    }

    @Override
    public void removeFile(FileMetadata file) {
        openNames.remove(file.getName());
    }
}
