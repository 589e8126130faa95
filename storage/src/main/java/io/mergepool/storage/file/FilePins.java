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

    /** The snapshots and prepared installs. */
    private int changeLogReaderCount;

    public synchronized boolean hasChangeLogReaders() {
        return changeLogReaderCount > 0;
    }

    /** Counts a reader of the change log that needs no file. */
    public synchronized void acquireChangeLog() {
        changeLogReaderCount++;
    }

    public synchronized void releaseChangeLog() {
        changeLogReaderCount--;
    }

    /** Counts a reader of both the change log and {@code fileSet}. */
    public synchronized void acquireFileSet(FileSet fileSet) {
        acquireChangeLog();
        pinFiles(fileSet);
    }

    public void releaseFileSet(FileSet fileSet) {
        releaseChangeLog();
        unpinFiles(fileSet);
    }

    public synchronized void pinFiles(FileSet fileSet) {
        if (fileSet.referenceCount++ == 0) {
            fileSet.files.forEach(file -> fileSetCounts.merge(file, 1, Integer::sum));
        }
    }

    public void unpinFiles(FileSet fileSet) {
        List<BaseFile> unpinnedFiles = new ArrayList<>();
        synchronized (this) {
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
