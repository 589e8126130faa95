package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.store.RetryingStore.WriteResult;
import java.lang.reflect.InvocationHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hedging, backoff and health, in virtual time. */
final class RetryingStoreTest {
    private final MergepoolException throttlingError =
            new MergepoolException(ErrorCode.UNAVAILABLE, "SlowDown", null, Duration.ofMillis(1));

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private Duration latency = Duration.ofMillis(20);
    private int requestsToDropCount;
    private int writeRequestCount;
    private int nextKeyIndex;
    private @Nullable MergepoolException writeError;

    private final RetryingStore store = new RetryingStore(
            Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> {
                if (method.isDefault()) {
                    return InvocationHandler.invokeDefault(proxy, method, arguments);
                }
                writeRequestCount += method.getName().equals("putIfAbsent") ? 1 : 0;
                CompletableFuture<Object> response = new CompletableFuture<>();
                if (writeError != null
                        && (method.getName().startsWith("put")
                                || method.getName().equals("delete"))) {
                    response.completeExceptionally(writeError);
                } else if (requestsToDropCount > 0) {
                    requestsToDropCount--;
                } else {
                    Object value = ((CompletableFuture<?>) method.invoke(bucket, arguments)).join();
                    loop.schedule(latency, () -> response.complete(value));
                }
                return response;
            }),
            loop,
            new SplittableRandom(1));

    private CompletableFuture<WriteResult> startWrite() {
        return store.writeConditionally("key-" + nextKeyIndex++, new byte[] {1}, null);
    }

    private void establishUsualLatency() {
        for (int index = 0; index < 100; index++) {
            assertThat(loop.runUntil(startWrite()::isDone, Duration.ofSeconds(1)))
                    .isTrue();
        }
        writeRequestCount = 0;
    }

    @Test
    void repeatsLostWriteBeforeTcpRetransmits() {
        establishUsualLatency();
        requestsToDropCount = 1;

        CompletableFuture<WriteResult> write = startWrite();
        loop.advanceTime(Duration.ofMillis(100));

        assertThat(write).isCompletedWithValueMatching(WriteResult::isApplied);
        assertThat(writeRequestCount).isEqualTo(2);
    }

    @Test
    void hedgesStalledRead() {
        requestsToDropCount = 1;

        assertThat(loop.runUntil(store.get("key")::isDone, Duration.ofMillis(500)))
                .isTrue();
    }

    @Test
    void resumesSoonAfterAShortOutage() {
        writeError = new MergepoolException(ErrorCode.UNAVAILABLE, "No leader");
        List<CompletableFuture<WriteResult>> writes =
                Stream.generate(this::startWrite).limit(16).toList();
        loop.advanceTime(Duration.ofMillis(1400));

        writeError = null;
        loop.advanceTime(Duration.ofMillis(130));

        assertThat(writes).allMatch(CompletableFuture::isDone);
    }

    @Test
    void backsOffWhileThrottledAndReportsIt() {
        writeError = throttlingError;
        CompletableFuture<WriteResult> write = startWrite();

        loop.advanceTime(Duration.ofMillis(99));
        assertThat(writeRequestCount).isEqualTo(1);
        loop.advanceTime(Duration.ofSeconds(10));
        assertThat(writeRequestCount).isBetween(6, 10);
        assertThat(store.isThrottled()).isTrue();

        writeError = null;
        loop.advanceTime(Duration.ofSeconds(6));
        assertThat(write).isCompletedWithValueMatching(WriteResult::isApplied);
        assertThat(store.isThrottled()).isFalse();
    }

    @Test
    void reportsRefusalUntilAccessReturnsOrClientCloses() {
        for (Runnable ending : List.<Runnable>of(() -> writeError = null, store::close)) {
            writeError = new MergepoolException(ErrorCode.PERMISSION_DENIED, "AccessDenied");
            CompletableFuture<WriteResult> write = startWrite();
            loop.advanceTime(Duration.ofMinutes(1));
            assertThat(store.findRefusal()).contains("AccessDenied");

            ending.run();
            loop.advanceTime(Duration.ofSeconds(6));
            assertThat(write).isDone();
            assertThat(store.findRefusal()).isEmpty();
        }
    }

    @Test
    void reportsProblemOnlyWhileRequestHasFailedForTenSeconds() {
        StoreHealth health = new StoreHealth();
        writeError = new MergepoolException(ErrorCode.UNAVAILABLE, "No progress");
        var _ = new StoreRetries(loop, loop, new SplittableRandom(1), health, null)
                .createRequest(
                        () -> writeError == null ? bucket.get("key") : CompletableFuture.failedFuture(writeError))
                .sendRequest();

        loop.advanceTime(Duration.ofSeconds(9));
        assertThat(health.findProblem(loop.getNanoTime())).isEmpty();
        loop.advanceTime(Duration.ofSeconds(2));
        assertThat(health.findProblem(loop.getNanoTime())).contains("No progress");
        writeError = null;
        loop.advanceTime(Duration.ofSeconds(1));
        assertThat(health.findProblem(loop.getNanoTime())).isEmpty();
    }

    @Test
    void delaysTakingLeaseWhileThrottled() {
        bucket.put("lease", ByteBuffer.wrap(StoredMessages.encodeMessage("lease", LeaseRecord.getDefaultInstance())))
                .join();
        LeaseObserver observer = new LeaseObserver(store, loop, "lease", LeaseConfiguration.DEFAULT);
        writeError = throttlingError;
        var _ = startWrite();

        for (int second = 0; second < 70; second++) {
            CompletableFuture<Optional<LeaseObserver.Observation>> read = observer.readLease();
            loop.advanceTime(Duration.ofSeconds(1));
            assertThat(read.join().orElseThrow().isAbandoned())
                    .as("second=%d", second)
                    .isEqualTo(second > 65);
        }
    }

    @ParameterizedTest
    @CsvSource({"putIfAbsent, If-None-Match", "putIfMatch, If-Match"})
    void detectsStoreThatIgnoresCondition(String methodName, String expectedHeaderName) {
        ObjectStore faultyStore = Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) -> method.getName().equals(methodName)
                        ? bucket.put((String) arguments[0], (ByteBuffer) arguments[1])
                                .thenApply(_ -> Optional.of("etag"))
                        : method.invoke(bucket, arguments));
        StoreRetries retries =
                new StoreRetries(loop, Runnable::run, new SplittableRandom(1), new StoreHealth(), Duration.ZERO);

        assertThat(new ConditionalWriteCheck(bucket, retries).runCheck()).isCompleted();
        assertThat(bucket.list("").join()).isEmpty();
        assertThatThrownBy(new ConditionalWriteCheck(faultyStore, retries).runCheck()::join)
                .hasMessageContaining("does not enforce " + expectedHeaderName);
    }

    @Test
    void doesNotRepeatWriteWithUsualLatency() {
        latency = Duration.ofMillis(150);
        establishUsualLatency();

        CompletableFuture<WriteResult> write = startWrite();
        loop.advanceTime(Duration.ofSeconds(2));

        assertThat(write).isCompleted();
        assertThat(writeRequestCount).isEqualTo(1);
    }

    @Test
    void limitsEarlyRepeatsWhileStoreIsStalled() {
        establishUsualLatency();
        requestsToDropCount = 12;

        List<CompletableFuture<WriteResult>> writes =
                IntStream.range(0, 10).mapToObj(_ -> startWrite()).toList();
        loop.advanceTime(Duration.ofMillis(900));
        assertThat(writeRequestCount).isEqualTo(12);

        loop.advanceTime(Duration.ofMillis(200));
        assertThat(writes).allSatisfy(write -> assertThat(write).isCompletedWithValueMatching(WriteResult::isApplied));
    }

    @Test
    void endsDeniedDeletionWithoutRefusingWrites() {
        writeError = new MergepoolException(ErrorCode.PERMISSION_DENIED, "AccessDenied");
        CompletableFuture<Void> deletion = store.delete(List.of("locked"));
        loop.advanceTime(Duration.ofSeconds(1));

        assertThat(deletion).isCompleted();
        assertThat(store.findRefusal()).isEmpty();
    }

    @Test
    void repeatsDeletionThroughOutage() {
        bucket.put("garbage", ByteBuffer.allocate(1)).join();
        writeError = new MergepoolException(ErrorCode.UNAVAILABLE, "No leader");
        CompletableFuture<Void> deletion = store.delete(List.of("garbage"));
        loop.advanceTime(Duration.ofMinutes(1));
        writeError = null;

        assertThat(loop.runUntil(deletion::isDone, Duration.ofMinutes(1))).isTrue();
        assertThat(bucket.get("garbage").join()).isEmpty();
    }
}
