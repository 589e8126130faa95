package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.scan.Scans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the sequential round trips to the object store of operations on files that have no local copy. */
final class PrefetchTest {
    private static final int ROW_COUNT = 30_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ModelShard shard = new ModelShard(RandomTable.COMPOSITE_KEY, random);
    private final TableSchema schema = shard.definition.schema;

    /** A read of bytes that have not arrived takes a round trip, in which all announced bytes arrive too. */
    private final class RemoteFileCache implements FileCache {
        private final Map<String, RangeSet<Long>> announcedBytes = new HashMap<>();
        private final Map<String, RangeSet<Long>> arrivedBytes = new HashMap<>();

        int roundTripCount;

        void reset() {
            announcedBytes.clear();
            arrivedBytes.clear();
            roundTripCount = 0;
        }

        @Override
        public byte[] readFile(FileMetadata file) {
            return shard.cache.readFile(file);
        }

        @Override
        public CachedFile openFile(FileMetadata file) {
            return new CachedFile() {
                @Override
                public boolean isIndexLocal() {
                    return false;
                }

                @Override
                public long getSize() {
                    return file.getSizeBytes();
                }

                @Override
                public void read(long position, byte[] target, int offset, int length) {
                    RangeSet<Long> arrived = arrivedBytes.getOrDefault(file.getName(), TreeRangeSet.create());
                    if (!arrived.encloses(Range.closedOpen(position, position + length))) {
                        roundTripCount++;
                        prefetchRange(file, position, length);
                        announcedBytes.forEach((name, ranges) -> arrivedBytes.put(name, TreeRangeSet.create(ranges)));
                    }
                    System.arraycopy(readFile(file), (int) position, target, offset, length);
                }
            };
        }

        @Override
        public void prefetchRange(FileMetadata file, long offset, int length) {
            announcedBytes
                    .computeIfAbsent(file.getName(), _ -> TreeRangeSet.create())
                    .add(Range.closedOpen(offset, offset + length));
        }

        @Override
        public boolean isLocal(FileMetadata file) {
            return false;
        }
    }

    /** Writes four runs that overlap everywhere, and opens them through {@code cache}. */
    private void openRuns(RemoteFileCache cache) {
        for (int step : List.of(1, 3, 5, 7)) {
            FileMetadata delta =
                    shard.writeDeltaFile(IntStream.range(0, ROW_COUNT).filter(id -> id % step == 0), false);
            shard.installMerge(shard.mergeFiles(List.of(delta), _ -> true));
        }
        FileMetadata checkpoint = shard.storeVisibility();
        shard.table.close();
        shard.table = ShardTable.open(schema, shard.liveFiles, checkpoint, cache);
        cache.reset();
    }

    private void openRunsWithCachedIndexes(RemoteFileCache cache) {
        openRuns(cache);
        for (FileMetadata file : shard.liveFiles) {
            int length = (int) (file.getSizeBytes() - file.getKeyIndexOffset());
            cache.openFile(file).read(file.getKeyIndexOffset(), new byte[length], 0, length);
        }
        cache.roundTripCount = 0;
    }

    private ByteString encodeKey(int id) {
        return shard.definition.encodeKey(shard.definition.createRow(id, random));
    }

    private void verifyScan(ScanRequest.Builder builder) {
        ScanRequest request = builder.addAllColumnIndexes(
                        IntStream.range(0, schema.columns().size()).boxed().toList())
                .build();
        ReferenceScan.verifyResult(
                Scans.scan(List.of(shard.table.acquireSnapshot()), request), schema, request, shard.expectedRows);
    }

    @Test
    void readsTheMetadataOfAllFilesInOneRoundTrip() {
        RemoteFileCache cache = new RemoteFileCache();
        openRuns(cache);
        ShardTable.open(schema, shard.liveFiles, cache).close();
        assertThat(cache.roundTripCount).isEqualTo(1);
    }

    @Test
    void readsAllColumnsOfALookupInOneRoundTrip() {
        RemoteFileCache cache = new RemoteFileCache();
        openRunsWithCachedIndexes(cache);
        verifyScan(ScanRequest.newBuilder().addKeys(encodeKey(10_001)));
        assertThat(cache.roundTripCount).isEqualTo(1);
    }

    @Test
    void readsAllIndexesThenAllColumnsOfALookup() {
        RemoteFileCache cache = new RemoteFileCache();
        openRuns(cache);
        verifyScan(ScanRequest.newBuilder().addKeys(encodeKey(10_001)));
        assertThat(cache.roundTripCount).isEqualTo(2);
    }

    @Test
    void readsAllRunsOfARangeScanInOneRoundTrip() {
        RemoteFileCache cache = new RemoteFileCache();
        openRunsWithCachedIndexes(cache);
        verifyScan(ScanRequest.newBuilder()
                .setIsOrdered(true)
                .setRowLimit(200)
                .addKeyRanges(KeyRange.newBuilder().setStart(encodeKey(4_000))));
        assertThat(cache.roundTripCount).isEqualTo(1);
    }

    @Test
    void publishesAWriteWithoutARoundTripAndResolvesItInOnePerFile() {
        RemoteFileCache cache = new RemoteFileCache();
        openRuns(cache);
        shard.publishWrite(shard.prepareWrite(IntStream.range(0, 60).map(index -> index * 499), 0));
        assertThat(cache.roundTripCount).isZero();
        assertThat(shard.table.getLiveRowCount()).isEqualTo(ROW_COUNT);
        assertThat(cache.roundTripCount).isBetween(1, shard.liveFiles.size());
    }
}
