package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TenantSemaphoreTest {
    @Test
    void grantsPermitsInOrderAndPassesOnThoseOfCancelledWaiters() {
        TenantSemaphore semaphore = new TenantSemaphore(2);
        assertThat(semaphore.acquirePermits("a", 5)).isCompleted();
        CompletableFuture<Void> cancelled = semaphore.acquirePermits("a", 2);
        CompletableFuture<Void> second = semaphore.acquirePermits("a", 2);
        CompletableFuture<Void> third = semaphore.acquirePermits("a", 1);
        assertThat(semaphore.acquirePermits("b", 1)).isCompleted();
        assertThat(cancelled.cancel(false)).isTrue();

        semaphore.releasePermits("a", 5);

        assertThat(second).isCompleted();
        assertThat(third).isNotDone();
    }
}
