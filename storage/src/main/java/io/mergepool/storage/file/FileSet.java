package io.mergepool.storage.file;

import java.util.List;

/** A shard's base files between two installs. Immutable except for the reference count. */
public final class FileSet {
    public final List<BaseFile> files;
    public final List<SortedRun> runs;
    /** No row of the files has a higher sequence. */
    public final long maxSequence;

    public final long rowCount;
    /** Rises with each install. */
    public final long version;
    /** The runs of the files that this version added. */
    public final List<SortedRun> addedRuns;
    /** Guarded by the shard's {@link FilePins}. */
    int referenceCount;

    public FileSet(List<BaseFile> files, long version, List<SortedRun> addedRuns) {
        this.files = List.copyOf(files);
        this.runs = SortedRun.groupFiles(files);
        this.maxSequence = files.stream()
                .mapToLong(file -> file.metadata.getMaxSequence())
                .max()
                .orElse(0);
        this.rowCount =
                files.stream().mapToLong(file -> file.reader.getRowCount()).sum();
        this.version = version;
        this.addedRuns = addedRuns;
    }
}
