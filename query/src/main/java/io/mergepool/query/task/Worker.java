package io.mergepool.query.task;

import io.mergepool.format.ColumnType;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The resources of one task: memory that is released when it ends, and the means to wait without a thread. */
public final class Worker {
    private final MemoryReservation memory;
    private final Runnable checkActive;
    private final LongConsumer reservation;
    private @Nullable CompletableFuture<Void> wakeUp;

    Worker(MemoryReservation memory, Runnable checkActive) {
        this.memory = memory;
        this.checkActive = checkActive;
        this.reservation = sizeBytes -> {
            checkActive.run();
            memory.reserveBytes(sizeBytes);
        };
    }

    /** Returns the function that reserves bytes until the task ends. It throws once the query has ended, also for 0 bytes. */
    public LongConsumer getReservation() {
        return reservation;
    }

    /** Throws once the query has ended. A step whose work has no small bound calls it between the parts of that work. */
    public void checkActive() {
        checkActive.run();
    }

    public ScanBuffers createBuffers() {
        return new ScanBuffers(reservation);
    }

    public Batch createBatch(List<ColumnType> types) {
        return new Batch(types, reservation);
    }

    /** Delays the task's next step until the returned future completes. Calls within one step return the same one. */
    public CompletableFuture<Void> suspendTask() {
        if (wakeUp == null) {
            wakeUp = new CompletableFuture<>();
        }
        return wakeUp;
    }

    public boolean isSuspended() {
        return wakeUp != null;
    }

    @Nullable
    CompletableFuture<Void> takeWakeUp() {
        CompletableFuture<Void> future = wakeUp;
        wakeUp = null;
        return future;
    }

    void releaseMemory() {
        memory.close();
    }
}
