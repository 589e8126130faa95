package io.mergepool.storage.file;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Counts the references to a shard's file sets, and closes a file once no referenced set has it. Thread-safe. */
public final class FilePins {
    private final Map<BaseFile, Integer> fileSetCounts = new HashMap<>();

    /** The table's own reference, and those of its snapshots and prepared installs. */
    private int totalReferenceCount;

    /** Returns whether an open table has a snapshot or an install. A later one starts at the latest state. */
    public synchronized boolean hasChangeLogReaders() {
        return totalReferenceCount > 1;
    }

    /** Counts a reader of the change log that needs no file. */
    public synchronized void acquireChangeLog() {
        totalReferenceCount++;
    }

    public synchronized void releaseChangeLog() {
        totalReferenceCount--;
    }

    public synchronized void acquireFileSet(FileSet fileSet) {
        totalReferenceCount++;
        if (fileSet.referenceCount++ == 0) {
            fileSet.files.forEach(file -> fileSetCounts.merge(file, 1, Integer::sum));
        }
    }

    public void releaseFileSet(FileSet fileSet) {
        List<BaseFile> unpinnedFiles = new ArrayList<>();
        synchronized (this) {
            totalReferenceCount--;
            if (--fileSet.referenceCount > 0) {
                return;
            }
            for (BaseFile file : fileSet.files) {
                if (fileSetCounts.merge(file, -1, Integer::sum) == 0) {
                    fileSetCounts.remove(file);
                    unpinnedFiles.add(file);
                }
            }
        }
        unpinnedFiles.forEach(BaseFile::close);
    }

    public synchronized Set<String> getPinnedFileNames() {
        return fileSetCounts.keySet().stream()
                .map(file -> file.metadata.getName())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
