package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ElasticThreadPoolTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void runsBlockingTasksAtOnceWithoutStartingTheirThreadsOnTheCaller() {
        List<Thread> parents = new CopyOnWriteArrayList<>();
        Phaser barrier = new Phaser(50);
        try (ElasticThreadPool pool = new ElasticThreadPool(task -> {
            parents.add(Thread.currentThread());
            return new Thread(task);
        })) {
            Executor executor = pool.createExecutor();

            Stream.generate(() -> CompletableFuture.runAsync(barrier::arriveAndAwaitAdvance, executor))
                    .limit(50)
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        assertThat(parents).filteredOn(Thread.currentThread()::equals).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    @Timeout(60)
    void runsTaskAfterCloseAndThenEndsItsThreads() throws Exception {
        List<Thread> threads = new CopyOnWriteArrayList<>();
        ElasticThreadPool pool = new ElasticThreadPool(task -> {
            Thread thread = new Thread(task);
            threads.add(thread);
            return thread;
        });
        Executor executor = pool.createExecutor();

        pool.close();

        assertThat(CompletableFuture.supplyAsync(() -> "freed", executor).get()).isEqualTo("freed");
        for (Thread thread : threads) {
            thread.join();
        }
    }
}
