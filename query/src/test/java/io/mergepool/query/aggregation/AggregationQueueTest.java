package io.mergepool.query.aggregation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AggregationQueueTest {
    private static final HashCode SIGNATURE = HashCode.fromInt(1);

    private final List<CompletableFuture<?>> waits = new ArrayList<>();

    @Test
    void waitsOnlyForARunningAggregationWithTheSameSignature() {
        AggregationQueue queue = new AggregationQueue(Duration.ofDays(1));
        Runnable releaseFirst = queue.acquireTurn(SIGNATURE, waits::add);
        queue.acquireTurn(HashCode.fromInt(2), waits::add).run();
        Runnable releaseSecond = queue.acquireTurn(SIGNATURE, waits::add);
        assertThat(waits).singleElement().matches(wait -> !wait.isDone());

        releaseFirst.run();
        releaseSecond.run();
        queue.acquireTurn(SIGNATURE, waits::add).run();

        assertThat(waits).singleElement().matches(CompletableFuture::isDone);
    }

    @Test
    void cancelledAggregationDoesNotAdmitItsSuccessorEarly() {
        AggregationQueue queue = new AggregationQueue(Duration.ofDays(1));
        Runnable releaseFirst = queue.acquireTurn(SIGNATURE, waits::add);
        assertThatThrownBy(() -> queue.acquireTurn(SIGNATURE, _ -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        var _ = queue.acquireTurn(SIGNATURE, waits::add);
        assertThat(waits.getFirst()).isNotDone();

        releaseFirst.run();

        assertThat(waits.getFirst()).isDone();
    }

    @Test
    void refusesAllButTheNewestAggregationAfterTheTimeout() {
        AggregationQueue queue = new AggregationQueue(Duration.ZERO);
        var _ = queue.acquireTurn(SIGNATURE, waits::add);
        List<Runnable> admitted = new ArrayList<>();

        assertThatThrownBy(() -> queue.acquireTurn(
                        SIGNATURE, _ -> admitted.add(queue.acquireTurn(SIGNATURE, CompletableFuture::join))))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
        assertThat(admitted).hasSize(1);
    }
}
