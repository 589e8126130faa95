package io.mergepool.storage.file;

import com.google.common.base.Suppliers;
import io.mergepool.format.key.Keys;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.storage.index.KeyDirectory;
import io.mergepool.storage.scan.KeyBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Base files with disjoint key ranges, in key order. Immutable. */
public final class SortedRun {
    public final List<BaseFile> files;
    public final long rowCount;
    public final long maxSequence;

    private final Supplier<Long> maxVersion = Suppliers.memoize(this::readMaxVersion);
    /** The first key of every page of every file, and then a key above the last file. */
    public final KeyDirectory pageDirectory;
    /** By page of the run: its file, and its index in that file. */
    private final BaseFile[] pageFiles;

    private final int[] pageIndexes;

    private SortedRun(List<BaseFile> files) {
        this.files = List.copyOf(files);
        this.rowCount =
                files.stream().mapToLong(file -> file.reader.getRowCount()).sum();
        this.maxSequence = files.stream()
                .mapToLong(file -> file.metadata.getMaxSequence())
                .max()
                .orElseThrow();
        int pageCount =
                files.stream().mapToInt(file -> file.reader.getPageCount()).sum();
        this.pageFiles = new BaseFile[pageCount];
        this.pageIndexes = new int[pageCount];
        List<byte[]> boundaries = new ArrayList<>(pageCount + 1);
        for (BaseFile file : files) {
            for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                pageFiles[boundaries.size()] = file;
                pageIndexes[boundaries.size()] = pageIndex;
                boundaries.add(file.pageFirstKeys.get(pageIndex));
            }
        }
        boundaries.add(Arrays.copyOf(files.getLast().maxKey, files.getLast().maxKey.length + 1));
        this.pageDirectory = new KeyDirectory(boundaries);
    }

    /** Groups files into few runs. Newer files are in earlier runs, where a search for a visible row ends sooner. */
    public static List<SortedRun> groupFiles(List<BaseFile> files) {
        List<BaseFile> newestFirst = new ArrayList<>(files);
        newestFirst.sort(Comparator.comparingLong(file -> -file.metadata.getMaxSequence()));
        List<TreeMap<byte[], BaseFile>> runs = new ArrayList<>();
        for (BaseFile file : newestFirst) {
            int runIndex = 0;
            for (; runIndex < runs.size(); runIndex++) {
                Map.Entry<byte[], BaseFile> candidate = runs.get(runIndex).floorEntry(file.maxKey);
                if (candidate == null || !candidate.getValue().overlapsFile(file)) {
                    break;
                }
            }
            if (runIndex == runs.size()) {
                runs.add(new TreeMap<>(Arrays::compareUnsigned));
            }
            runs.get(runIndex).put(file.minKey, file);
        }
        return runs.stream()
                .map(run -> new SortedRun(List.copyOf(run.values())))
                .toList();
    }

    /** Returns an upper bound of the version column, which the table must have. The first call may block. */
    public long getMaxVersion() {
        return maxVersion.get();
    }

    private long readMaxVersion() {
        long result = Long.MIN_VALUE;
        for (BaseFile file : files) {
            int columnIndex = Objects.requireNonNull(file.schema.versioning()).getColumnIndex();
            for (int index = 0; index < file.reader.getRowGroupCount(); index++) {
                int groupIndex = index;
                ScalarValue max = file.readWithRetry(() -> file.reader.getRowGroupStatistics(columnIndex, groupIndex))
                        .max();
                result = Math.max(result, max == null ? Long.MAX_VALUE : max.getLongValue());
            }
        }
        return result;
    }

    /** Returns the files whose key range overlaps {@code bounds}. */
    public List<BaseFile> findFiles(KeyBounds bounds) {
        int start = countLeadingFiles(file -> Arrays.compareUnsigned(file.maxKey, bounds.start()) < 0);
        int end = countLeadingFiles(file -> Keys.isBelowBound(file.minKey, 0, file.minKey.length, bounds.end()));
        return files.subList(start, Math.max(start, end));
    }

    /** Returns the number of files that satisfy {@code condition}, which must precede all others. */
    private int countLeadingFiles(Predicate<BaseFile> condition) {
        int low = 0;
        int high = files.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(files.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the page of the run that could hold the key {@code key[start, end)}, or -1. */
    public int findPage(byte[] key, int start, int end) {
        int boundaryCount = pageDirectory.countKeysUpTo(key, start, end);
        return boundaryCount > pageFiles.length ? -1 : boundaryCount - 1;
    }

    public int getPageCount() {
        return pageFiles.length;
    }

    /** Returns the index of a page in its file. */
    public int getPageIndex(int runPage) {
        return pageIndexes[runPage];
    }

    public BaseFile getFile(int runPage) {
        return pageFiles[runPage];
    }
}
