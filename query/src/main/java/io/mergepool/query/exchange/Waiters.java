package io.mergepool.query.exchange;

import io.mergepool.query.task.Worker;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Suspended workers. One that is added must check its condition again, in case that changed just before. */
final class Waiters {
    private final Queue<CompletableFuture<Void>> wakeUps = new ConcurrentLinkedQueue<>();

    void addWorker(Worker worker) {
        wakeUps.add(worker.suspendTask());
    }

    void wakeAll() {
        // Only those present now: a woken worker may be added again at once.
        for (int count = wakeUps.size(); count > 0; count--) {
            CompletableFuture<Void> wakeUp = wakeUps.poll();
            if (wakeUp != null) {
                wakeUp.complete(null);
            }
        }
    }

    void removeAll() {
        wakeUps.clear();
    }
}
