package io.mergepool.query.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
    @Test
    void servesAnotherTenantWhileLongSlicesHoldEveryThread() {
        CompletableFuture<Void> start = new CompletableFuture<>();
        CountDownLatch end = new CountDownLatch(1);
        try (TaskScheduler scheduler = new TaskScheduler(1, () -> false)) {
            scheduler.scheduleTask(scheduler.getQueue("slow", 1), new SingleSlice(() -> {
                start.complete(null);
                Uninterruptibles.awaitUninterruptibly(end);
            }));
            start.join();
            scheduler.scheduleTask(
                    scheduler.getQueue("slow", 1), new SingleSlice(() -> Uninterruptibles.awaitUninterruptibly(end)));

            scheduler.scheduleTask(scheduler.getQueue("other", 1), new SingleSlice(end::countDown));

            assertThat(Uninterruptibles.awaitUninterruptibly(end, Duration.ofSeconds(50)))
                    .isTrue();
        }
    }

    private record SingleSlice(Runnable action) implements TaskScheduler.SlicedTask {
        @Override
        public boolean runSlice() {
            action.run();
            return false;
        }

        @Override
        public void addCpuNanos(long cpuNanos) {}
    }

    @Test
    void runsSlicesOnlyOnTheSpareThreadWhilePaused() {
        CompletableFuture<String> threadName = new CompletableFuture<>();
        try (TaskScheduler scheduler = new TaskScheduler(4, () -> true)) {
            scheduler.scheduleTask(
                    scheduler.getQueue("tenant", 1),
                    new SingleSlice(
                            () -> threadName.complete(Thread.currentThread().getName())));

            assertThat(threadName.join()).isEqualTo("query-spare");
        }
    }

    @Test
    void sharesCpuTimeByWeightAndNotByTaskCount() throws InterruptedException {
        CountDownLatch remainingSlices = new CountDownLatch(1000);
        AtomicLong lightNanos = new AtomicLong();
        AtomicLong heavyNanos = new AtomicLong();
        try (TaskScheduler scheduler = new TaskScheduler(1, () -> false)) {
            CountDownLatch start = new CountDownLatch(1);
            for (int index = 0; index < 9; index++) {
                AtomicLong cpuNanos = index == 0 ? heavyNanos : lightNanos;
                scheduler.scheduleTask(
                        index == 0 ? scheduler.getQueue("heavy", 3) : scheduler.getQueue("light", 1),
                        new TaskScheduler.SlicedTask() {
                            @Override
                            public boolean runSlice() {
                                Uninterruptibles.awaitUninterruptibly(start);
                                long endNanos = TaskScheduler.readThreadCpuNanos() + TaskScheduler.SLICE_NANOS;
                                while (TaskScheduler.readThreadCpuNanos() < endNanos) {
                                    Thread.onSpinWait();
                                }
                                remainingSlices.countDown();
                                return remainingSlices.getCount() > 0;
                            }

                            @Override
                            public void addCpuNanos(long addedNanos) {
                                cpuNanos.addAndGet(addedNanos);
                            }
                        });
            }
            start.countDown();
            remainingSlices.await();
        }
        // These are the times that the scheduler itself measured, so the machine's load does not affect their ratio.
        assertThat((double) heavyNanos.get() / (double) lightNanos.get()).isBetween(2.0, 4.5);
    }
}
