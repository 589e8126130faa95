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
import io.mergepool.storage.index.KeyPageCache;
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
    private final ModelShard shard = new ModelShard(RandomTable.COMPOSITE_KEY, random, 1 << 30);
    private final TableSchema schema = shard.definition.schema;

    /** A read of bytes that have not arrived takes a round trip, in which all announced bytes arrive too. */
    private final class RemoteFileCache implements FileCache {
        private final Map<String, RangeSet<Long>> announcedBytes = new HashMap<>();
        private final Map<String, RangeSet<Long>> arrivedBytes = new HashMap<>();
        private final KeyPageCache keyPages;
        int roundTripCount;

        RemoteFileCache(long keyPageCapacityBytes) {
            keyPages = new KeyPageCache(keyPageCapacityBytes);
        }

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

        @Override
        public KeyPageCache getKeyPageCache() {
            return keyPages;
        }
    }

    /** Writes four runs that overlap everywhere, and opens them through {@code cache}. */
    private void openRuns(RemoteFileCache cache) {
        for (int step : List.of(1, 3, 5, 7)) {
            FileMetadata delta =
                    shard.writeDeltaFile(IntStream.range(0, ROW_COUNT).filter(id -> id % step == 0), false);
            shard.installMerge(shard.mergeFiles(List.of(delta), _ -> true));
        }
        shard.table.close();
        shard.table = ShardTable.open(schema, shard.liveFiles, cache);
        cache.reset();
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
    void readsAllColumnsOfALookupInOneRoundTrip() {
        RemoteFileCache cache = new RemoteFileCache(1 << 30);
        openRuns(cache);
        verifyScan(ScanRequest.newBuilder().addKeys(encodeKey(10_001)));
        assertThat(cache.roundTripCount).isEqualTo(1);
    }

    @Test
    void readsFiltersThenKeysThenColumnsOfALookupWithoutKeyPages() {
        RemoteFileCache cache = new RemoteFileCache(0);
        openRuns(cache);
        verifyScan(ScanRequest.newBuilder().addKeys(encodeKey(10_001)));
        assertThat(cache.roundTripCount).isEqualTo(3);
    }

    @Test
    void readsAllRunsOfARangeScanInOneRoundTrip() {
        RemoteFileCache cache = new RemoteFileCache(1 << 30);
        openRuns(cache);
        verifyScan(ScanRequest.newBuilder()
                .setIsOrdered(true)
                .setRowLimit(200)
                .addKeyRanges(KeyRange.newBuilder().setStart(encodeKey(4_000))));
        assertThat(cache.roundTripCount).isEqualTo(1);
    }

    @Test
    void resolvesAWriteInAtMostTwoRoundTripsPerRun() {
        RemoteFileCache cache = new RemoteFileCache(0);
        openRuns(cache);
        shard.publishWrite(shard.prepareWrite(IntStream.range(0, 60).map(index -> index * 499), 0));
        assertThat(cache.roundTripCount).isBetween(1, 8);
        assertThat(shard.table.getLiveRowCount()).isEqualTo(ROW_COUNT);
    }
}
