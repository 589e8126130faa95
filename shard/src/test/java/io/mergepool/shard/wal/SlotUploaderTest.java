package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.TransferClass;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotUploaderTest {
    private static final int DURATION_SECONDS = 200;

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private int requestCount;
    private int storedSlotCount;

    @ParameterizedTest
    @CsvSource({"20, 20, 1.0, 1.01", "30, 90, 1.1, 1.3", "70, 200, 1.9, 2.02"})
    void spendsItsBudgetOnSecondPutsAsTheLatencySpreadGrows(
            int p50Millis, int p99Millis, double minRequestsPerSlot, double maxRequestsPerSlot) {
        ObjectStore store = createStore(new StoreLatency(p50Millis, p99Millis));
        SlotBudget budget = new SlotBudget(loop::getNanoTime, Duration.ofMillis(4), 30);
        SlotUploader uploader =
                new SlotUploader(store, new RetryingStore(store, loop, new SplittableRandom(1)), loop, budget);

        for (int slot = 0;
                loop.getNanoTime() < Duration.ofSeconds(DURATION_SECONDS).toNanos();
                slot++) {
            var _ = uploader.uploadSlot(List.of("slot-" + slot), new byte[100], 0, TransferClass.CRITICAL)
                    .thenAccept(isStored -> storedSlotCount += isStored ? 1 : 0);
            loop.advanceTime(budget.getDelay());
        }
        loop.advanceTime(Duration.ofSeconds(1));

        // The budget includes a burst of 20 s.
        assertThat(requestCount / (DURATION_SECONDS + 20.0)).isBetween(29.0, 31.5);
        assertThat((double) requestCount / storedSlotCount).isBetween(minRequestsPerSlot, maxRequestsPerSlot);
    }

    @ParameterizedTest
    @CsvSource({"1500, 2", "20000, 4"})
    void repeatsLargeSlotOnlyWhenItsTransferIsOverdue(int latencyMillis, int expectedRequestCount) {
        ObjectStore store = createStore(new StoreLatency(latencyMillis, latencyMillis));
        SlotUploader uploader = new SlotUploader(
                store,
                new RetryingStore(store, loop, new SplittableRandom(1)),
                loop,
                new SlotBudget(loop::getNanoTime, Duration.ofMillis(4), 30));

        var _ = uploader.uploadSlot(List.of("slot", "copy"), new byte[40_000_000], 0, TransferClass.CRITICAL);
        loop.advanceTime(Duration.ofSeconds(16));

        assertThat(requestCount).isEqualTo(expectedRequestCount);
    }

    private ObjectStore createStore(StoreLatency latency) {
        ObjectStore objects = new InMemoryObjectStore();
        SplittableRandom random = new SplittableRandom(2);
        return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getReturnType() != CompletableFuture.class) {
                return method.invoke(objects, arguments);
            }
            requestCount++;
            CompletableFuture<Void> delay = new CompletableFuture<>();
            loop.schedule(Duration.ofNanos(latency.drawNanos(random)), () -> delay.complete(null));
            return delay.thenCompose(_ -> {
                try {
                    return (CompletableFuture<?>) method.invoke(objects, arguments);
                } catch (ReflectiveOperationException error) {
                    throw new IllegalStateException(error);
                }
            });
        });
    }
}
