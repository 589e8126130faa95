package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class RequestPoolTest {
    @Test
    void servesLeaseAndOtherTableBeforeQueuedRequestsOfLargeTable() {
        Semaphore responses = new Semaphore(0);
        List<CompletableFuture<Integer>> requests;
        try (RequestPool pool = new RequestPool("test", 64)) {
            requests = IntStream.range(0, 4096)
                    .mapToObj(index -> pool.submit("0a1b/shards/1-" + index + "/manifest", () -> {
                        responses.acquireUninterruptibly();
                        return index;
                    }))
                    .toList();
            assertThat(pool.submit("0a1b/groups/default/leases/node", () -> "lease")
                            .join())
                    .isEqualTo("lease");

            CompletableFuture<String> otherRequest = pool.submit("0a1b/shards/2-0/manifest", () -> "other");
            responses.release(2);
            assertThat(otherRequest.join()).isEqualTo("other");
        }
        assertThat(requests.getLast()).isCompletedExceptionally();
        responses.release(requests.size());
    }
}
