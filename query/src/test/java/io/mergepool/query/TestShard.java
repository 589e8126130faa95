package io.mergepool.query;

import com.google.common.collect.Iterables;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.memtable.ClusteringPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A shard whose rows a test moves through the storage states: memory, clustered runs and base files. */
final class TestShard implements FileCache {
    @SuppressWarnings("ArrayRecordComponent") // Versions are never compared.
    private record Version(Object[] row, long sequence, boolean isTombstone) {}

    final ShardTable table;
    private final TableSchema schema;
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
    private final List<FileMetadata> deltaFiles = new ArrayList<>();
    private final List<List<Version>> deltaVersions = new ArrayList<>();

    /** Without it, a write leaves the search for the rows that it hides to the first read. */
    volatile boolean hasLocalIndexes = true;

    volatile boolean hasResidentFiles = true;

    /** Runs on the thread of each read of an open file. */
    volatile Runnable readListener = () -> {};

    TestShard(TableSchema schema) {
        this.schema = schema;
        this.table = ShardTable.open(schema, List.of(), this);
    }

    static byte[] encodeKey(TableSchema schema, Object[] row) {
        return new KeyCodec(schema)
                .encodePrefix(schema.keyColumnIndexes().stream()
                        .map(index ->
                                Values.toScalar(schema.columns().get(index).type(), row[index]))
                        .toList());
    }

    void writeRows(List<Object[]> rows, boolean isDelete) {
        long firstSequence = table.getNextSequence();
        List<Version> versions = IntStream.range(0, rows.size())
                .mapToObj(index -> new Version(rows.get(index), firstSequence + index, isDelete))
                .toList();
        deltaVersions.add(versions);
        RowBatch batch = createBatch(versions);
        table.publish(table.prepare(batch), firstSequence);
        deltaFiles.add(addFile(DeltaFile.write("delta-" + contents.size(), schema, List.of(batch), firstSequence)));
    }

    void clusterRows() {
        table.clusterRows(new ClusteringPolicy(1, 1 << 30), Long.MAX_VALUE, () -> {});
    }

    /** Replaces the in-memory rows with one more base file. */
    void mergeDeltaFiles() {
        mergeDeltaRange(0, deltaFiles.size());
    }

    /** Merges the delta files [start, end) of those that remain. */
    void mergeDeltaRange(int start, int end) {
        if (start < end && end <= deltaFiles.size()) {
            TreeMap<byte[], Version> latestVersions = new TreeMap<>(Arrays::compareUnsigned);
            Iterables.concat(deltaVersions.subList(start, end))
                    .forEach(version -> latestVersions.put(encodeKey(schema, version.row), version));
            Collection<Version> versions = latestVersions.values();
            FileMetadata output = addFile(BaseFiles.write(
                    "base-" + contents.size(),
                    schema,
                    createBatch(versions),
                    versions.stream().mapToLong(Version::sequence).toArray()));
            table.commitInstall(table.prepareInstall(List.copyOf(deltaFiles.subList(start, end)), List.of(output)));
            deltaFiles.subList(start, end).clear();
            deltaVersions.subList(start, end).clear();
        }
    }

    private RowBatch createBatch(Collection<Version> versions) {
        RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes());
        versions.forEach(version -> builder.appendValues(Arrays.asList(version.row), version.isTombstone));
        return builder.build();
    }

    private FileMetadata addFile(EncodedFile file) {
        contents.put(file.metadata().getName(), file.data());
        return file.metadata();
    }

    @Override
    public byte[] readFile(FileMetadata file) {
        return contents.get(file.getName());
    }

    @Override
    public boolean isResident(FileMetadata file) {
        return hasResidentFiles;
    }

    @Override
    public CachedFile openFile(FileMetadata file) {
        return new CachedFile() {
            @Override
            public boolean isIndexLocal() {
                return hasLocalIndexes;
            }

            @Override
            public long getSize() {
                return file.getSizeBytes();
            }

            @Override
            public void read(long position, byte[] target, int offset, int length) {
                readListener.run();
                System.arraycopy(readFile(file), (int) position, target, offset, length);
            }
        };
    }
}
