package io.mergepool.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.VirtualEventLoop;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The reads of one attempt from a store that answers only when the test does. */
final class AttemptStoreTest {
    private static final int READ_COUNT = 20_000;

    private final VirtualEventLoop clock = new VirtualEventLoop();
    private final AttemptLease lease = new AttemptLease(clock, AttemptLease.ClockReading.readClocks(clock), 5000);
    private final List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    private final ObjectStore silentStore = (ObjectStore)
            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> {
                responses.add(new CompletableFuture<>());
                return responses.getLast();
            });
    private final AttemptStore store = new AttemptStore(() -> silentStore, lease, BufferPool.UNPOOLED);
    private final List<CompletableFuture<byte[]>> reads = IntStream.range(0, READ_COUNT)
            .mapToObj(offset -> store.readRange(FileMetadata.getDefaultInstance(), offset, 1))
            .toList();

    @Test
    void sendsQueuedReadsAsEarlierOnesEnd() {
        answerAllRequests();

        assertThat(reads).allMatch(read -> read.state() == Future.State.SUCCESS);
        assertThat(store.getTransfers().readBytes()).isEqualTo(READ_COUNT);
    }

    @Test
    void cancellationFailsEveryReadAndWaitsOnlyForSentOnes() {
        store.cancelRequests();
        CompletableFuture<Void> pendingRequests = store.getPendingRequests();

        assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(pendingRequests).isNotDone();
        answerAllRequests();
        assertThat(pendingRequests).isCompleted();
        assertThat(responses).hasSize(64);
    }

    @Test
    void sendsNoQueuedReadAfterLeaseHasEnded() {
        lease.revoke();
        answerAllRequests();

        assertThat(responses).hasSize(64);
        assertThat(reads).allMatch(CompletableFuture::isDone);
    }

    private void answerAllRequests() {
        for (int index = 0; index < responses.size(); index++) {
            responses.get(index).complete(new byte[1]);
        }
    }
}
