package io.mergepool.blobserver.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class BulkIoQueueTest {
    private final AtomicLong clockNanos = new AtomicLong();
    private final List<String> order = new CopyOnWriteArrayList<>();

    private CompletableFuture<Void> submitTask(BulkIoQueue queue, String name, long bodyBytes) {
        return CompletableFuture.runAsync(() -> order.add(name), queue.createExecutor(bodyBytes));
    }

    @Test
    void runsSmallBodiesFirstUntilLargeOneIsOverdue() throws InterruptedException {
        Semaphore diskPermits = new Semaphore(0);
        CountDownLatch blockedThreads = new CountDownLatch(BulkIoQueue.THREAD_COUNT);
        try (BulkIoQueue queue = new BulkIoQueue("test", clockNanos::get)) {
            try {
                for (int index = 0; index < BulkIoQueue.THREAD_COUNT; index++) {
                    queue.createExecutor(1).execute(() -> {
                        blockedThreads.countDown();
                        diskPermits.acquireUninterruptibly();
                    });
                }
                blockedThreads.await();
                CompletableFuture<Void> overdue = submitTask(queue, "overdue", 5L << 30);
                clockNanos.addAndGet(Duration.ofSeconds(1).toNanos());
                CompletableFuture<Void> large = submitTask(queue, "large", 32 << 20);
                CompletableFuture<Void> medium = submitTask(queue, "medium", 8 << 20);
                clockNanos.addAndGet(Duration.ofMillis(30).toNanos());
                CompletableFuture<Void> small = submitTask(queue, "small", 2 << 20);

                diskPermits.release();
                CompletableFuture.allOf(overdue, large, medium, small).join();
            } finally {
                diskPermits.release(BulkIoQueue.THREAD_COUNT);
            }
        }

        assertThat(order).containsExactly("overdue", "small", "medium", "large");
    }
}
