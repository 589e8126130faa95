package io.mergepool.storage;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.visibility.PartitionVisibility;
import io.mergepool.storage.visibility.VisibilityCheckpoints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Drives a ShardTable as its owner and a merge executor would, next to a map of the expected rows. */
public final class ModelShard implements AutoCloseable {
    public record Version(ByteString key, List<Object> row, long sequence, boolean isTombstone) {}

    public record Merge(List<FileMetadata> inputs, List<FileMetadata> outputs) {}

    record PendingWrite(List<Version> versions, RowBatch rows, PreparedBatch prepared) {}

    public final RandomTable definition;
    public final InMemoryFileCache cache;
    public final List<FileMetadata> liveFiles = new ArrayList<>();
    public final TreeMap<ByteString, List<Object>> expectedRows =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    public ShardTable table;
    boolean saltsKeyIndexes = true;

    private final SplittableRandom random;
    private final TableSchema schema;
    private final Map<String, List<Version>> fileContents = new HashMap<>();
    private final List<Version> unflushedVersions = new ArrayList<>();
    private long nextSequence = 1;
    private FileMetadata checkpoint = FileMetadata.getDefaultInstance();

    public ModelShard(RandomTable definition, SplittableRandom random) {
        this(definition, random, OptionalInt.empty());
    }

    ModelShard(RandomTable definition, SplittableRandom random, OptionalInt partitionColumnIndex) {
        this.schema = new TableSchema(
                definition.schema.columns(), definition.schema.keyColumnIndexes(), partitionColumnIndex);
        this.definition = definition;
        this.random = random;
        this.cache = new InMemoryFileCache();
        this.table = ShardTable.open(schema, List.of(), cache);
    }

    PendingWrite prepareWrite(IntStream ids, double tombstoneFraction) {
        List<Version> versions = ids.mapToObj(id -> {
                    List<Object> row = definition.createRow(id, random);
                    return new Version(
                            definition.encodeKey(row), row, nextSequence++, random.nextDouble() < tombstoneFraction);
                })
                .toList();
        RowBatch rows = createBatch(versions);
        return new PendingWrite(versions, rows, table.prepare(rows));
    }

    void publishWrite(PendingWrite write) {
        table.publish(write.prepared, write.versions.getFirst().sequence);
        unflushedVersions.addAll(write.versions);
        write.versions.forEach(
                version -> expectedRows.compute(version.key, (_, _) -> version.isTombstone ? null : version.row));
    }

    /** Writes and flushes, and returns the delta file. */
    public FileMetadata writeDeltaFile(IntStream ids, boolean isDelete) {
        publishWrite(prepareWrite(ids, isDelete ? 1 : 0));
        flushRows();
        return liveFiles.getLast();
    }

    private RowBatch createBatch(List<Version> versions) {
        RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes());
        versions.forEach(version -> builder.appendValues(version.row, version.isTombstone));
        return builder.build();
    }

    void flushRows() {
        if (!unflushedVersions.isEmpty()) {
            String name = "delta-" + fileContents.size();
            fileContents.put(name, List.copyOf(unflushedVersions));
            liveFiles.add(cache.addFile(DeltaFile.write(
                    name, schema, List.of(createBatch(unflushedVersions)), unflushedVersions.getFirst().sequence)));
            unflushedVersions.clear();
        }
    }

    /** Merges {@code inputs} and writes the winning versions that satisfy {@code isKept}. */
    public Merge mergeFiles(List<FileMetadata> inputs, Predicate<Version> isKept) {
        TreeMap<ByteString, Version> winners = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        inputs.stream()
                .flatMap(file -> fileContents.get(file.getName()).stream())
                .forEach(version -> winners.merge(
                        version.key, version, (left, right) -> left.sequence > right.sequence ? left : right));
        List<Version> keptVersions = winners.values().stream().filter(isKept).toList();
        List<FileMetadata> outputs = new ArrayList<>();
        for (List<Version> part : Lists.partition(keptVersions, 1 + keptVersions.size() / random.nextInt(1, 4))) {
            String name = "base-" + fileContents.size();
            fileContents.put(name, part);
            outputs.add(cache.addFile(BaseFiles.write(
                    name,
                    schema,
                    createBatch(part),
                    part.stream().mapToLong(Version::sequence).toArray(),
                    /* isTemporary= */ false,
                    saltsKeyIndexes ? OptionalInt.of(name.hashCode()) : OptionalInt.empty())));
        }
        return new Merge(List.copyOf(inputs), outputs);
    }

    void commitMerge(Merge merge, PreparedInstall install) {
        if (merge.inputs.size() % 2 == 0) {
            table.catchUpInstall(install);
        }
        table.commitInstall(install);
        if (merge.inputs.size() % 3 == 0) {
            // A table edit may commit an install before its catch-up has run.
            table.catchUpInstall(install);
        }
        liveFiles.removeAll(merge.inputs);
        liveFiles.addAll(merge.outputs);
    }

    public void installMerge(Merge merge) {
        commitMerge(merge, table.prepareInstall(merge.inputs, merge.outputs));
    }

    public void reopenTable() {
        flushRows();
        table.close();
        table = ShardTable.open(schema, liveFiles, checkpoint, cache);
    }

    /** Drops the partition of {@code id}, or those below it. Returns whether a delta file was removed. */
    boolean dropPartitions(int id, boolean isBelow) {
        flushRows();
        PartitionRanges ranges = new PartitionRanges(schema);
        Function<List<Object>, ScalarValue> getValue =
                row -> Values.toScalar(schema.columns().getFirst().type(), row.getFirst());
        ScalarValue value = getValue.apply(definition.createRow(id, random));
        PartitionRange range = isBelow ? ranges.selectValuesBelow(value) : ranges.selectValue(value);
        Predicate<List<Object>> isDropped = row ->
                ranges.computeOverlap(range, getValue.apply(row), getValue.apply(row)) == PartitionRanges.Overlap.ALL;
        PartitionTombstone tombstone = PartitionTombstone.newBuilder()
                .setPartitions(range)
                .setMaxSequence(nextSequence - 1)
                .build();
        expectedRows.values().removeIf(isDropped);
        table.dropPartitions(tombstone);
        liveFiles.replaceAll(file -> DroppedPartitions.addTombstone(file, tombstone));
        List<FileMetadata> droppedFiles;
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            droppedFiles = liveFiles.stream()
                    .filter(file ->
                            file.getKind() == FileKind.DELTA && PartitionVisibility.hasOnlyDroppedRows(snapshot, file))
                    .toList();
        }
        liveFiles.forEach(file -> fileContents.compute(
                file.getName(),
                (_, versions) -> versions.stream()
                        .filter(version -> !isDropped.test(version.row))
                        .toList()));
        if (!droppedFiles.isEmpty()) {
            table.removeDroppedFiles(droppedFiles);
        }
        return liveFiles.removeAll(droppedFiles);
    }

    /** Stores the bitmaps for every later {@link #reopenTable}. */
    public FileMetadata storeVisibility() {
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            checkpoint = cache.addFile(VisibilityCheckpoints.encodeCheckpoint("visibility", snapshot));
            return checkpoint;
        }
    }

    @Override
    public void close() {
        table.close();
    }
}
