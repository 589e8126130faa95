package io.mergepool.storage.file;

import java.util.List;

/** A shard's base files between two installs. Immutable except for the reference count. */
public final class FileSet {
    public final List<BaseFile> files;
    public final List<SortedRun> runs;

    public final long rowCount;

    /** No row of the files has a higher sequence. */
    public final long maxSequence;

    /** Guarded by the shard's {@link FilePins}. */
    int referenceCount;

    public FileSet(List<BaseFile> files) {
        this.files = List.copyOf(files);
        this.runs = SortedRun.groupFiles(files);
        this.rowCount = runs.stream().mapToLong(run -> run.rowCount).sum();
        this.maxSequence = files.stream()
                .mapToLong(file -> file.metadata.getMaxSequence())
                .max()
                .orElse(0);
    }
}
