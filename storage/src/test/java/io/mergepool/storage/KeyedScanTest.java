package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.scan.PageFilter;
import io.mergepool.storage.scan.Scans;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scans of many keys whose rows alternate between three sorted runs and the memtable. */
final class KeyedScanTest {
    private static final int ROW_COUNT = 12_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryManager memoryManager = new MemoryManager(64 << 20, 64 << 20, Runnable::run);
    private final MemoryReservation memory = memoryManager.createReservation("tenant", MemoryUse.STATEMENT);
    private ModelShard shard;

    @AfterEach
    void closeShard() {
        shard.close();
    }

    private void createShard(RandomTable definition) {
        shard = new ModelShard(definition, random);
        for (int step : List.of(1, 3, 5)) {
            shard.installMerge(shard.mergeFiles(List.of(shard.writeDeltaFile(listMultiples(step), false)), _ -> true));
        }
        shard.writeDeltaFile(listMultiples(7), false);
        shard.writeDeltaFile(listMultiples(11), true);
        assertThat(shard.table.getLiveRowCount()).isEqualTo(shard.expectedRows.size());
    }

    private static IntStream listMultiples(int step) {
        return IntStream.range(0, ROW_COUNT).filter(id -> id % step == 0);
    }

    /** The ids from ROW_COUNT on were never written. */
    private ScanRequest createRequest(IntPredicate isSelected) {
        ScanRequest.Builder request = ScanRequest.newBuilder().setIsOrdered(true);
        IntStream.range(0, shard.definition.schema.columns().size()).forEach(request::addColumnIndexes);
        IntStream.range(0, ROW_COUNT + 500)
                .filter(isSelected)
                .mapToObj(id -> shard.definition.encodeKey(shard.definition.createRow(id, random)))
                .sorted(shard.expectedRows.comparator())
                .forEach(request::addKeys);
        return request.build();
    }

    private BatchIterator startScan(ScanRequest request) {
        return Scans.scan(List.of(shard.table.acquireSnapshot()), request, PageFilter.NONE, memory);
    }

    /** Returns the number of bytes that the scan read from column pages and dictionaries. */
    private long verifyScan(ScanRequest request) {
        long initialBytes = shard.cache.getReadColumnBytes();
        ReferenceScan.verifyResult(startScan(request), shard.definition.schema, request, shard.expectedRows);
        return shard.cache.getReadColumnBytes() - initialBytes;
    }

    @ParameterizedTest
    @EnumSource
    void readsEachPageAtMostOncePerSplit(RandomTable definition) {
        createShard(definition);
        ScanRequest request = createRequest(_ -> true);
        long fullScanBytes =
                verifyScan(request.toBuilder().clearKeys().setIsOrdered(false).build());

        assertThat(verifyScan(request)).isBetween(1L, Math.ceilDiv(request.getKeysCount(), 1024) * fullScanBytes);
    }

    @ParameterizedTest
    @EnumSource
    void returnsOnlySelectedRows(RandomTable definition) {
        createShard(definition);

        for (double fraction : List.of(0.001, 0.03, 0.5)) {
            verifyScan(createRequest(_ -> random.nextDouble() < fraction));
        }
    }

    @Test
    void reservesOnlyRowsOfCurrentSplit() {
        createShard(RandomTable.COMPOSITE_KEY);
        long maxReservedBytes = 0;

        try (BatchIterator batches = startScan(createRequest(_ -> true))) {
            while (batches.readBatch() != null) {
                maxReservedBytes = Math.max(maxReservedBytes, memory.getUsedBytes());
            }
        }

        // A split has 1,024 keys, with about 1.5 stored versions of 100 bytes each.
        assertThat(maxReservedBytes).isBetween(100_000L, 200_000L);
    }

    @Test
    void returnsAllRowsIfReservationIsRefused() {
        createShard(RandomTable.STRING_KEY);
        MemoryReservation otherMemory = memoryManager.createReservation("tenant", MemoryUse.STATEMENT);
        otherMemory.reserveBytes(30_000);
        while (memoryManager.createReservation("tenant", MemoryUse.STATEMENT).tryReserveBytes(4096)) {}
        otherMemory.close();

        verifyScan(createRequest(_ -> random.nextInt(4) == 0));
    }
}
