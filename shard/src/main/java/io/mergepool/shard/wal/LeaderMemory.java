package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.shard.HostContext;
import io.mergepool.store.ReadLimiter;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * The limits that all streams of a leader share, as fractions of its heap capacity. See docs/internals/node-memory.md and
 * journal/leader-memory.md. Leader loop only.
 */
final class LeaderMemory {
    private static final int READ_DIVISOR = 12;
    private static final long MAX_READ_BYTES = 48L << 20;
    private static final int SECTION_DIVISOR = 6;

    final InboundRecords records;
    final ReadLimiter reads;

    private final long capacityBytes;
    private final IntSupplier ledStreamCount;
    private final IntSupplier memberCount;

    LeaderMemory(HostContext host, IntSupplier ledStreamCount, IntSupplier memberCount, RandomGenerator random) {
        MemoryManager manager = host.environment.memory();
        this.capacityBytes = Math.min(
                manager.getHeapCapacityBytes(), host.configuration.log().maxCapacityBytes());
        this.ledStreamCount = ledStreamCount;
        this.memberCount = memberCount;
        this.records = new InboundRecords(host, capacityBytes, random.nextLong());
        MemoryReservation readMemory = manager.createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        this.reads = SafetyRule.LOG_READS_ARE_LIMITED_BY_BYTES.isEnforced()
                ? new ReadLimiter(computeReadLimitBytes(), readMemory::forceReserveBytes)
                : ReadLimiter.createUnlimited();
        var _ = host.termination.thenRun(readMemory::close);
    }

    /** Call it periodically while this node leads a stream, and when a term has ended. */
    void updateWindows() {
        records.reserveWindows(Math.max(1, memberCount.getAsInt()), ledStreamCount.getAsInt() > 0);
    }

    private long computeReadLimitBytes() {
        return Math.min(MAX_READ_BYTES, capacityBytes / READ_DIVISOR);
    }

    /** Returns how many bytes of slots one stream may read together. The other half of the read limit is for hedges. */
    long getReadBatchBytes() {
        return divideAmongStreams(computeReadLimitBytes() / 2);
    }

    /** Returns how many bytes of committed sections one stream may keep, besides those of its last slot or read batch. */
    long getSectionLimitBytes() {
        return divideAmongStreams(capacityBytes / SECTION_DIVISOR);
    }

    private long divideAmongStreams(long sizeBytes) {
        return sizeBytes / Math.max(1, ledStreamCount.getAsInt());
    }
}
