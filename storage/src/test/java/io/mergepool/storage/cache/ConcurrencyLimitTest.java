package io.mergepool.storage.cache;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ConcurrencyLimitTest {
    @Test
    @Timeout(60)
    void refusesAQueryOnlyBehindALongQueue() throws InterruptedException {
        ConcurrencyLimit limit = new ConcurrencyLimit(/* threadsPerProcessor= */ 1e-6);
        limit.admitQuery();
        Runnable query = () -> {
            limit.admitQuery();
            limit.releasePermit();
        };
        List<CompletableFuture<Void>> waitingQueries = Stream.generate(
                        () -> CompletableFuture.runAsync(query, Thread::startVirtualThread))
                .limit(ConcurrencyLimit.SHORT_QUEUE_LENGTH)
                .toList();
        while (limit.getQueueLength() < ConcurrencyLimit.SHORT_QUEUE_LENGTH) {
            Thread.sleep(1);
        }

        // This outlasts the timeout that the waiting queries would have had.
        assertThatThrownBy(query::run).matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));

        limit.releasePermit();
        waitingQueries.forEach(CompletableFuture::join);
        query.run();
    }
}
