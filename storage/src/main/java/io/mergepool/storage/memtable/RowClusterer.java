package io.mergepool.storage.memtable;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.storage.ShardTable;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's background thread that clusters by key the in-memory rows that have waited for two intervals. Rows that the
 * pool merges sooner cost nothing. It copies one run at a time, and uses at most a quarter of a CPU.
 */
public final class RowClusterer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowClusterer.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final int PAUSE_TO_WORK_RATIO = 3;

    /** The work between two pauses, and so about the longest delay that it causes to a request. */
    private static final long MIN_WORK_NANOS = 200_000;

    /** Limits the pause after a step that took long only because the thread was not running. */
    private static final Duration MAX_PAUSE = Duration.ofMillis(50);

    /** A table's next sequence at the last pass, and at the one before it. */
    private record Progress(long lastPassSequence, long earlierPassSequence) {}

    private final Supplier<Collection<ShardTable>> listTables;
    private final MemoryReservation reservation;
    private final ClusteringPolicy policy;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("row-clusterer").daemon().factory());
    private Map<ShardTable, Progress> progressByTable = Map.of();
    private long workStartNanos;

    /** @param listTables returns the open tables; called from the clusterer's thread */
    public RowClusterer(Supplier<Collection<ShardTable>> listTables, MemoryManager memory) {
        this.reservation = memory.createReservation(MemoryManager.NO_TENANT, MemoryUse.MEMTABLE);
        this.policy = ClusteringPolicy.createDefault(memory, reservation);
        this.listTables = listTables;
    }

    public void start() {
        var _ = executor.scheduleWithFixedDelay(
                this::clusterTables, INTERVAL.toMillis(), INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Runs one pass over the tables. */
    public void clusterTables() {
        // Weak, so that a closed table's rows are freed before the next pass.
        Map<ShardTable, Progress> newProgress = new WeakHashMap<>();
        for (ShardTable table : listTables.get()) {
            Progress progress = progressByTable.getOrDefault(table, new Progress(0, 0));
            newProgress.put(table, new Progress(table.getNextSequence(), progress.lastPassSequence));
            workStartNanos = System.nanoTime();
            try {
                table.clusterRows(policy, progress.earlierPassSequence, this::pauseWork);
            } catch (RuntimeException e) {
                LOGGER.error("Cannot cluster the in-memory rows of a shard; scans read them in arrival order", e);
            } finally {
                reservation.setBytes(0);
            }
        }
        progressByTable = newProgress;
    }

    private void pauseWork() {
        long workNanos = System.nanoTime() - workStartNanos;
        if (workNanos >= MIN_WORK_NANOS) {
            LockSupport.parkNanos(Math.min(MAX_PAUSE.toNanos(), PAUSE_TO_WORK_RATIO * workNanos));
            workStartNanos = System.nanoTime();
        }
    }

    /** Starts no further pass. A running one ends without pauses. */
    @Override
    public void close() {
        executor.shutdownNow();
    }
}
