package io.mergepool.simulation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A file cache that keeps nothing: every read goes to the bucket, so that no early deletion stays hidden. */
final class BucketFileCache implements FileCache {
    /** What is wrong with a base file's key index, or with a visibility checkpoint, as this node reads it. */
    enum DerivedDataFault {
        NONE,
        /** The index is not on the local disk; the checkpoint is not in the bucket. */
        MISSING,
        CORRUPT
    }

    private final SimulatedBucket bucket;
    private final Consumer<String> missingFileHandler;
    private final List<String> openNames = new ArrayList<>();
    private boolean isFailing;
    private Function<String, DerivedDataFault> getFault = _ -> DerivedDataFault.NONE;

    BucketFileCache(SimulatedBucket bucket, Consumer<String> missingFileHandler) {
        this.bucket = bucket;
        this.missingFileHandler = missingFileHandler;
    }

    /** While set, reads fail as they do on a cache miss during a store outage. */
    void setFailing(boolean value) {
        isFailing = value;
    }

    /** {@code faultByName} takes the name of an object. */
    void setDerivedDataFaults(Function<String, DerivedDataFault> faultByName) {
        getFault = faultByName;
    }

    boolean isOpen(String name) {
        return openNames.contains(name);
    }

    boolean hasOpenFile(String prefix) {
        return openNames.stream().anyMatch(name -> name.startsWith(prefix));
    }

    @Override
    public byte[] readFile(FileMetadata file) {
        return readSharedBody(file).clone();
    }

    private byte[] readSharedBody(FileMetadata file) {
        if (isFailing) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "Injected read fault for " + file.getName());
        }
        DerivedDataFault fault = getFault.apply(file.getName());
        if (file.getName().endsWith(".visibility") && fault != DerivedDataFault.NONE) {
            if (fault == DerivedDataFault.CORRUPT) {
                return new byte[(int) file.getSizeBytes()];
            }
            throw new MergepoolException(ErrorCode.NOT_FOUND, "Injected loss of " + file.getName());
        }
        return bucket.findSharedBody(file.getName()).orElseThrow(() -> {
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
                System.arraycopy(readSharedBody(file), (int) position, target, offset, length);
                if (position > 0
                        && position == file.getKeyIndexOffset()
                        && getFault.apply(file.getName()) == DerivedDataFault.CORRUPT) {
                    target[offset] ^= 1;
                }
            }

            @Override
            public boolean isIndexLocal() {
                return getFault.apply(file.getName()) != DerivedDataFault.MISSING;
            }
        };
    }

    @Override
    public boolean isLocal(FileMetadata file) {
        return getFault.apply(file.getName()) != DerivedDataFault.MISSING;
    }

    @Override
    public void removeFile(FileMetadata file) {
        openNames.remove(file.getName());
    }
}
