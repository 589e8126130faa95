package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.memtable.ClusteringPolicy;
import io.mergepool.storage.scan.Scans;
import io.mergepool.storage.visibility.SequenceRanges;
import io.mergepool.storage.visibility.VisibilityVerifier;
import io.mergepool.testsupport.SlowTest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded random writes, installs, restarts and scans, compared with a map that never compacts. */
@SlowTest
final class ShardTableModelTest {
    private static final int SEED_COUNT = Integer.getInteger("mergepool.seedCount", 4);

    private record OpenSnapshot(ShardSnapshot snapshot, Map<ByteString, List<Object>> expectedRows) {}

    private record PendingInstall(ModelShard.Merge merge, PreparedInstall install) {}

    static Stream<Arguments> listCases() {
        return Arrays.stream(RandomTable.values())
                .flatMap(table -> IntStream.range(0, SEED_COUNT).mapToObj(seed -> Arguments.of(table, seed)));
    }

    /** Runs random owner operations, which leave writes and installs pending across other operations. */
    private static final class RandomOwner {
        final ModelShard shard;
        final int keyCount;
        final SplittableRandom random;
        final Deque<ModelShard.PendingWrite> pendingWrites = new ArrayDeque<>();
        final List<PendingInstall> pendingInstalls = new ArrayList<>();

        RandomOwner(RandomTable table, int seed) {
            this(table, seed, OptionalInt.empty());
        }

        RandomOwner(RandomTable table, int seed, OptionalInt partitionColumnIndex) {
            random = new SplittableRandom(seed);
            keyCount = List.of(12, 400, 15_000, 30_000).get(seed % 4);
            shard = new ModelShard(table, random, partitionColumnIndex);
            shard.writeDeltaFile(IntStream.range(0, keyCount / 2), false);
        }

        void runOperation() {
            if (random.nextInt(12) == 0) {
                long localBits = random.nextBoolean() ? -1 : random.longs(2).reduce(-1, (left, right) -> left & right);
                shard.cache.setLocalIndexes(
                        file -> ((localBits >>> file.getName().hashCode()) & 1) != 0);
            }
            if (random.nextInt(15) == 0) {
                try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
                    snapshot.searchWrites();
                }
            }
            if (random.nextInt(60) == 0) {
                shard.storeVisibility();
            }
            int choice = random.nextInt(100);
            if (choice < 30) {
                int rowCount = 1 + random.nextInt(random.nextInt(8) == 0 ? 1 + keyCount / 5 : Math.min(keyCount, 60));
                int firstId = random.nextBoolean() ? 0 : random.nextInt(keyCount);
                pendingWrites.add(shard.prepareWrite(random.ints(rowCount, firstId, keyCount), 0.2));
            } else if (choice < 62 && !pendingWrites.isEmpty()) {
                shard.publishWrite(pendingWrites.remove());
            } else if (choice < 78) {
                shard.flushRows();
            } else if (choice < 88) {
                prepareMerge();
            } else if (choice < 98 && !pendingInstalls.isEmpty()) {
                PendingInstall pending = pendingInstalls.remove(random.nextInt(pendingInstalls.size()));
                if (choice > 88) {
                    shard.commitMerge(pending.merge, pending.install);
                }
                pending.install.close();
            } else if (choice >= 98) {
                finishPendingOperations();
                shard.reopenTable();
            }
        }

        /** Clusters some of the in-memory rows, and sometimes runs {@code operation} while a job is unfinished. */
        void clusterRows(Runnable operation) {
            ClusteringPolicy policy = new ClusteringPolicy(1 + random.nextInt(3000), 1L << random.nextInt(18, 24));
            shard.table.clusterRows(policy, shard.table.getNextSequence() - random.nextInt(500), () -> {
                if (random.nextInt(20) == 0) {
                    operation.run();
                }
            });
        }

        void prepareMerge() {
            List<FileMetadata> inputs = new ArrayList<>(shard.liveFiles);
            pendingInstalls.forEach(pending -> inputs.removeAll(pending.merge.inputs()));
            if (random.nextInt(6) > 0) {
                inputs.removeIf(file -> random.nextInt(10) < (file.getKind() == FileKind.BASE ? 7 : 3));
            }
            boolean hasEveryFile = inputs.size() == shard.liveFiles.size();
            ModelShard.Merge merge = shard.mergeFiles(inputs, version -> !(hasEveryFile && version.isTombstone()));
            pendingInstalls.add(new PendingInstall(merge, shard.table.prepareInstall(merge.inputs(), merge.outputs())));
        }

        void finishPendingOperations() {
            while (!pendingWrites.isEmpty()) {
                shard.publishWrite(pendingWrites.remove());
            }
            pendingInstalls.forEach(pending -> pending.install.close());
            pendingInstalls.clear();
        }

        OpenSnapshot acquireSnapshot() {
            return new OpenSnapshot(shard.table.acquireSnapshot(), new TreeMap<>(shard.expectedRows));
        }

        void verifyRandomScan(OpenSnapshot open, SplittableRandom requestRandom) {
            ScanRequest request = ReferenceScan.createRequest(shard.definition, keyCount, requestRandom);
            // Counting resolves every page, so most scans go without it and resolve only the pages that they read.
            if (requestRandom.nextInt(4) == 0) {
                assertThat(open.snapshot.getLiveRowCount()).isEqualTo(open.expectedRows.size());
            }
            ReferenceScan.verifyResult(
                    Scans.scan(List.of(open.snapshot), request), shard.definition.schema, request, open.expectedRows);
        }

        void verifyNothingLeaks() {
            finishPendingOperations();
            shard.close();
            assertThat(shard.cache.getOpenFileNames()).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void scansOfOldAndNewSnapshotsMatchTheModel(RandomTable table, int seed) {
        RandomOwner owner = new RandomOwner(table, seed);
        List<OpenSnapshot> snapshots = new ArrayList<>();
        for (int step = 0; step < (owner.keyCount > 1000 ? 300 : 1500); step++) {
            owner.runOperation();
            if (step % 7 == 0) {
                owner.clusterRows(owner::runOperation);
            }
            if (step % 3 == 0) {
                snapshots.add(owner.acquireSnapshot());
            }
            if (snapshots.size() > 6) {
                owner.verifyRandomScan(snapshots.remove(owner.random.nextInt(snapshots.size())), owner.random);
            }
            if (step % 50 == 0) {
                owner.shard.table.verifyVisibility();
            }
        }
        snapshots.forEach(open -> owner.verifyRandomScan(open, owner.random));
        owner.verifyNothingLeaks();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void scansAtEarlierPositionsMatchTheModel(RandomTable table, int seed) {
        RandomOwner owner = new RandomOwner(table, seed);
        ModelShard shard = owner.shard;
        SplittableRandom random = owner.random;
        TreeMap<Long, Map<ByteString, List<Object>>> rowsByPosition =
                new TreeMap<>(Map.of(0L, new TreeMap<>(shard.expectedRows)));
        shard.table.startHistory(0);
        for (int step = 0; step < (owner.keyCount > 1000 ? 40 : 300); step++) {
            boolean areIndexesLocal = random.nextBoolean();
            shard.cache.setLocalIndexes(_ -> areIndexesLocal);
            List<StateHistory.Boundary> boundaries = new ArrayList<>();
            TreeMap<ByteString, List<Object>> rows = new TreeMap<>(shard.expectedRows);
            for (int remainingCount = random.nextInt(3); remainingCount >= 0; remainingCount--) {
                int rowCount = 1 + random.nextInt(random.nextInt(3) == 0 ? 1 + owner.keyCount / 5 : 40);
                ModelShard.PendingWrite write = shard.prepareWrite(random.ints(rowCount, 0, owner.keyCount), 0.2);
                for (ModelShard.Version version : write.versions()) {
                    rows.compute(version.key(), (_, _) -> version.isTombstone() ? null : version.row());
                    if (version.equals(write.versions().getLast())
                            ? remainingCount != 1
                            : random.nextInt(rowCount) == 0) {
                        rowsByPosition.put(rowsByPosition.lastKey() + 2, new TreeMap<>(rows));
                        boundaries.add(new StateHistory.Boundary(rowsByPosition.lastKey(), version.sequence()));
                    }
                }
                shard.publishWrite(write);
                owner.clusterRows(() -> {});
            }
            // The position serves as the clock.
            shard.table.getHistory().addBoundaries(boundaries, rowsByPosition.lastKey());
            rowsByPosition.headMap(rowsByPosition.lastKey() - 30).clear();
            shard.table.getHistory().discardStates(rowsByPosition.firstKey());
            shard.flushRows();
            if (random.nextInt(6) == 0) {
                owner.prepareMerge();
                PendingInstall pending = owner.pendingInstalls.removeLast();
                shard.commitMerge(pending.merge, pending.install);
            }
            for (long position : random.longs(3, rowsByPosition.firstKey(), rowsByPosition.lastKey() + 2)
                    .toArray()) {
                owner.verifyRandomScan(
                        new OpenSnapshot(
                                shard.table.acquireSnapshot(position),
                                rowsByPosition.floorEntry(position).getValue()),
                        random);
            }
        }
        shard.table.verifyVisibility();
        owner.verifyNothingLeaks();
    }

    @ParameterizedTest
    @EnumSource
    void repeatedScansFollowWritesAndInstalls(RandomTable table) {
        RandomOwner owner = new RandomOwner(table, 2);
        ModelShard shard = owner.shard;
        shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));
        for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
            shard.writeDeltaFile(owner.random.ints(2500, 0, owner.keyCount), false);
        }
        List<ScanRequest> requests = Stream.generate(
                        () -> ReferenceScan.createRequest(table, owner.keyCount, owner.random))
                .filter(request -> request.getKeysCount() == 0 && request.getColumnIndexesCount() < 3)
                .limit(16)
                .toList();
        OpenSnapshot previous = owner.acquireSnapshot();
        for (int step = 1; step <= 12; step++) {
            boolean isDeferred = step % 4 == 3;
            shard.cache.setLocalIndexes(_ -> !isDeferred);
            shard.publishWrite(shard.prepareWrite(owner.random.ints(step % 2 == 0 ? 40 : 300, 0, owner.keyCount), 0.3));
            if (step % 4 == 2) {
                shard.table.clusterRows(new ClusteringPolicy(1, 1 << 30), Long.MAX_VALUE, () -> {});
            }
            if (step % 5 == 0) {
                FileMetadata deltaFile =
                        SequenceRanges.sortDeltaFiles(shard.liveFiles).get(1);
                shard.installMerge(shard.mergeFiles(List.of(deltaFile), _ -> true));
            }
            OpenSnapshot current = owner.acquireSnapshot();
            for (ScanRequest request : requests) {

                OpenSnapshot open = owner.random.nextInt(3) == 0 ? previous : current;
                ReferenceScan.verifyResult(
                        Scans.scan(List.of(open.snapshot.duplicate()), request),
                        table.schema,
                        request,
                        open.expectedRows);
            }
            previous.snapshot.close();
            previous = current;
        }
        previous.snapshot.close();
        owner.verifyNothingLeaks();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void scansOfALongClusteredBacklogMatchTheModel(RandomTable table, int seed) {
        RandomOwner owner = new RandomOwner(table, 4 * seed + 2);
        ModelShard shard = owner.shard;
        shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));
        List<OpenSnapshot> snapshots = new ArrayList<>();
        int[] partlyRemovedRunCount = {0};
        Runnable changeRows = () -> {
            List<FileMetadata> deltaFiles = SequenceRanges.sortDeltaFiles(shard.liveFiles);
            if (deltaFiles.size() > 8 && owner.random.nextInt(4) == 0) {
                FileMetadata deltaFile = deltaFiles.get(owner.random.nextInt(deltaFiles.size()));
                shard.installMerge(shard.mergeFiles(List.of(deltaFile), _ -> true));
            } else {
                IntStream ids = owner.random.ints(1 + owner.random.nextInt(1200), 0, owner.keyCount);
                shard.publishWrite(shard.prepareWrite(ids, 0.2));
                shard.flushRows();
            }
            snapshots.add(owner.acquireSnapshot());
            partlyRemovedRunCount[0] += (int) snapshots.getLast().snapshot.memoryRows.clusteredRuns.stream()
                    .filter(run -> run.retainedBits() != null)
                    .count();
            if (snapshots.size() > 4) {
                OpenSnapshot open = snapshots.remove(owner.random.nextInt(snapshots.size()));
                for (int scanIndex = 0; scanIndex < 3; scanIndex++) {
                    owner.verifyRandomScan(
                            new OpenSnapshot(open.snapshot.duplicate(), open.expectedRows), owner.random);
                }
                open.snapshot.close();
            }
        };
        for (int step = 0; step < 50; step++) {
            changeRows.run();
            owner.clusterRows(changeRows);
        }
        snapshots.forEach(open -> owner.verifyRandomScan(open, owner.random));
        shard.table.verifyVisibility();
        assertThat(partlyRemovedRunCount[0]).isPositive();
        owner.verifyNothingLeaks();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void partitionDropsKeepInMemoryRowsAndOpenSnapshots(RandomTable table, int seed) {
        RandomOwner owner = new RandomOwner(table, seed, OptionalInt.of(0));
        ModelShard shard = owner.shard;
        int removalCount = 0;
        for (int round = 0; round < 8; round++) {
            if (round % 4 == 1) {
                shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));
            }
            shard.writeDeltaFile(owner.random.ints(1 + owner.keyCount / 3, 0, owner.keyCount), false);
            for (int step = 0; step < 12; step++) {
                owner.runOperation();
            }
            owner.finishPendingOperations();
            // The drop usually leaves nothing of this delta file.
            int droppedId = owner.random.nextInt(owner.keyCount);
            shard.flushRows();
            shard.writeDeltaFile(IntStream.of(round % 2 == 0 ? 0 : droppedId), round % 3 == 0);
            if (owner.random.nextBoolean()) {
                owner.clusterRows(() -> {});
            }
            OpenSnapshot before = owner.acquireSnapshot();
            owner.verifyRandomScan(new OpenSnapshot(before.snapshot.duplicate(), before.expectedRows), owner.random);

            removalCount += shard.dropPartitions(droppedId, round % 2 == 0) ? 1 : 0;

            OpenSnapshot after = owner.acquireSnapshot();
            shard.publishWrite(shard.prepareWrite(owner.random.ints(1 + owner.keyCount / 8, 0, owner.keyCount), 0.2));
            for (OpenSnapshot open : List.of(before, after, owner.acquireSnapshot())) {
                owner.verifyRandomScan(new OpenSnapshot(open.snapshot.duplicate(), open.expectedRows), owner.random);
                assertThat(VisibilityVerifier.verifySnapshot(open.snapshot)).isEqualTo(open.expectedRows.size());
                owner.verifyRandomScan(open, owner.random);
            }
        }
        assertThat(removalCount).isPositive();
        owner.verifyNothingLeaks();
    }

    @ParameterizedTest
    @EnumSource
    void concurrentReadersSeeTheirSnapshots(RandomTable table) throws Exception {
        RandomOwner owner = new RandomOwner(table, 1);
        Deque<Future<?>> scans = new ArrayDeque<>();
        ClusteringPolicy policy = new ClusteringPolicy(1, 1 << 30);
        try (ExecutorService readers = Executors.newFixedThreadPool(3);
                ExecutorService clusterer = Executors.newSingleThreadExecutor()) {
            for (int step = 0; step < 6000; step++) {
                OpenSnapshot open = owner.acquireSnapshot();
                SplittableRandom requestRandom = owner.random.split();
                scans.add(readers.submit(() -> owner.verifyRandomScan(open, requestRandom)));
                ShardTable currentTable = owner.shard.table;
                scans.add(clusterer.submit(() -> currentTable.clusterRows(policy, Long.MAX_VALUE, () -> {})));
                owner.runOperation();
                while (scans.size() > (step == 5999 ? 0 : 16)) {
                    scans.remove().get();
                }
            }
        }
        owner.verifyNothingLeaks();
    }

    @ParameterizedTest
    @EnumSource
    void combinesPartialResultsOfSeveralShards(RandomTable table) {
        SplittableRandom random = new SplittableRandom(7);
        int keyCount = 9000;
        List<ModelShard> shards = new ArrayList<>();
        TreeMap<ByteString, List<Object>> expectedRows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        for (int shardIndex = 0; shardIndex < 3; shardIndex++) {
            int firstId = shardIndex;
            ModelShard shard = new ModelShard(table, random);
            shard.writeDeltaFile(IntStream.range(0, keyCount / 3).map(index -> firstId + 3 * index), false);
            shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));
            shard.publishWrite(
                    shard.prepareWrite(random.ints(1000, 0, keyCount / 3).map(index -> firstId + 3 * index), 0.3));
            expectedRows.putAll(shard.expectedRows);
            shards.add(shard);
        }
        for (int iteration = 0; iteration < 200; iteration++) {
            ScanRequest request = ReferenceScan.createRequest(table, keyCount, random);
            ReferenceScan.verifyResult(
                    Scans.scan(
                            shards.stream()
                                    .map(shard -> shard.table.acquireSnapshot())
                                    .toList(),
                            request),
                    table.schema,
                    request,
                    expectedRows);
        }
        for (ModelShard shard : shards) {
            shard.close();
            assertThat(shard.table.getPinnedFileNames()).isEmpty();
        }
    }
}
