package io.mergepool.shard.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Pure functions over the key ranges of a shard's files. */
public final class KeyRanges {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    /** A run that is smaller than its range by more than this factor may not represent the range's keys. */
    private static final int MAX_RANGE_TO_RUN_RATIO = 16;

    private KeyRanges() {}

    public static long sumRows(Collection<FileMetadata> files) {
        return files.stream().mapToLong(FileMetadata::getRowCount).sum();
    }

    public static long sumBytes(Collection<FileMetadata> files) {
        return files.stream().mapToLong(FileMetadata::getSizeBytes).sum();
    }

    static long sumTombstones(Collection<FileMetadata> files) {
        return files.stream().mapToLong(FileMetadata::getTombstoneCount).sum();
    }

    static long findMaxSequence(Collection<FileMetadata> files) {
        return files.stream().mapToLong(FileMetadata::getMaxSequence).max().orElseThrow();
    }

    public static List<FileMetadata> selectFiles(List<FileMetadata> files, FileKind kind) {
        return files.stream().filter(file -> file.getKind() == kind).toList();
    }

    public static Set<String> getNames(Collection<FileMetadata> files) {
        return files.stream().map(FileMetadata::getName).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Groups base files by run, from the run with the fewest rows to the one with the most. */
    static List<List<FileMetadata>> groupByRun(List<FileMetadata> files) {
        return files.stream()
                .collect(Collectors.groupingBy(FileMetadata::getRunId, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(KeyRanges::sumRows))
                .toList();
    }

    /** Returns the files that are too small to be split at the boundaries of key ranges, and so belong to none. */
    static List<FileMetadata> selectSpanningFiles(List<FileMetadata> files) {
        return files.stream().filter(FileMetadata::getSpansRanges).toList();
    }

    /** Returns the connected components of overlapping base files, without spanning ones. Both levels are in key order. */
    private static List<List<FileMetadata>> findComponents(List<FileMetadata> files) {
        List<FileMetadata> sortedFiles = new ArrayList<>(selectFiles(files, FileKind.BASE));
        sortedFiles.removeIf(FileMetadata::getSpansRanges);
        sortedFiles.sort(Comparator.comparing(FileMetadata::getMinKey, KEY_ORDER));
        List<List<FileMetadata>> components = new ArrayList<>();
        ByteString maxKey = ByteString.EMPTY;
        for (FileMetadata file : sortedFiles) {
            if (components.isEmpty() || KEY_ORDER.compare(file.getMinKey(), maxKey) > 0) {
                components.add(new ArrayList<>());
            }
            components.getLast().add(file);
            maxKey = Comparators.max(maxKey, file.getMaxKey(), KEY_ORDER);
        }
        return components;
    }

    /**
     * Returns disjoint key ranges of base files in key order, each of at most {@code rangeBytes} unless its files
     * overlap. A component that {@code isExcluded} accepts belongs to no range and ends the one before it.
     */
    static List<List<FileMetadata>> findRanges(
            List<FileMetadata> files, long rangeBytes, Predicate<List<FileMetadata>> isExcluded) {
        List<List<FileMetadata>> ranges = new ArrayList<>();
        long remainingBytes = -1;
        for (List<FileMetadata> component : findComponents(files)) {
            if (isExcluded.test(component)) {
                remainingBytes = -1;
                continue;
            }
            long componentBytes = sumBytes(component);
            if (componentBytes > remainingBytes) {
                ranges.add(new ArrayList<>());
                remainingBytes = rangeBytes;
            }
            ranges.getLast().addAll(component);
            remainingBytes -= componentBytes;
        }
        return ranges;
    }

    /**
     * Returns the keys at which new files must end so that ranges stay disjoint. A range that has grown to twice {@code
     * rangeBytes} is also cut at file boundaries of an old run, and separates when the newer runs have been merged.
     */
    static List<ByteString> computeSplitKeys(List<FileMetadata> files, long rangeBytes) {
        NavigableSet<ByteString> splitKeys = new TreeSet<>(KEY_ORDER);
        for (List<FileMetadata> range : findRanges(files, rangeBytes, component -> false)) {
            splitKeys.add(range.getFirst().getMinKey());
            if (sumBytes(range) >= 2 * rangeBytes) {
                long minRunBytes = sumBytes(range) / MAX_RANGE_TO_RUN_RATIO;
                groupByRun(range).stream()
                        .filter(run -> run.size() > 1 && sumBytes(run) >= minRunBytes)
                        .min(Comparator.comparingLong(KeyRanges::findMaxSequence))
                        .ifPresent(
                                run -> addBisectionKeys(findComponents(run), sumBytes(range) / rangeBytes, splitKeys));
            }
        }
        splitKeys.pollFirst();
        return List.copyOf(splitKeys);
    }

    /** A higher {@code partCount} only adds keys, so the runs that are written while a range grows have common boundaries. */
    private static void addBisectionKeys(
            List<List<FileMetadata>> components, long partCount, Set<ByteString> splitKeys) {
        if (partCount >= 2 && components.size() >= 2) {
            int middle = components.size() / 2;
            splitKeys.add(components.get(middle).getFirst().getMinKey());
            addBisectionKeys(components.subList(0, middle), partCount / 2, splitKeys);
            addBisectionKeys(components.subList(middle, components.size()), partCount / 2, splitKeys);
        }
    }

    /** Returns how many of {@code splitKeys} have keys of {@code files} on both sides. */
    static int countSpannedKeys(List<FileMetadata> files, List<ByteString> splitKeys) {
        ByteString minKey = Collections.min(Lists.transform(files, FileMetadata::getMinKey), KEY_ORDER);
        ByteString maxKey = Collections.max(Lists.transform(files, FileMetadata::getMaxKey), KEY_ORDER);
        return (int) splitKeys.stream()
                .filter(key -> KEY_ORDER.compare(minKey, key) < 0 && KEY_ORDER.compare(key, maxKey) <= 0)
                .count();
    }

    /**
     * Returns the lowest sequence that a live file outside {@code inputs} may hold for one of their keys, or
     * Long.MAX_VALUE if there is none. A tombstone below it has nothing left to hide. Unflushed rows are all newer.
     */
    static long computeTombstoneLimit(List<FileMetadata> liveFiles, List<FileMetadata> inputs) {
        Set<String> inputNames = getNames(inputs);
        // A delta file has no key bounds and may hold any key.
        boolean hasDeltaInput = !selectFiles(inputs, FileKind.DELTA).isEmpty();
        ByteString minKey = Collections.min(Lists.transform(inputs, FileMetadata::getMinKey), KEY_ORDER);
        ByteString maxKey = Collections.max(Lists.transform(inputs, FileMetadata::getMaxKey), KEY_ORDER);
        return liveFiles.stream()
                .filter(file -> !inputNames.contains(file.getName())
                        && SafetyRule.TOMBSTONE_OUTLIVES_OLDER_FILES.isEnforced()
                        && (hasDeltaInput
                                || file.getKind() == FileKind.DELTA
                                || (KEY_ORDER.compare(file.getMinKey(), maxKey) <= 0
                                        && KEY_ORDER.compare(file.getMaxKey(), minKey) >= 0)))
                .mapToLong(FileMetadata::getMinSequence)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
