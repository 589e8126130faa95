package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.testsupport.SlowTest;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SlowTest
class IncarnationLoopTest {
    private enum Outcome {
        START_TIMES_OUT,
        PORT_IS_IN_USE,
        START_HANGS_UNTIL_CLOSED,
        REVOKED,
        DRAINED_AND_REVOKED,
        SHUT_DOWN
    }

    private final CompletableFuture<Void> shutdownRequest = new CompletableFuture<>();
    private final List<String> calls = new CopyOnWriteArrayList<>();

    @Test
    void repeatsRejoinThatTimesOut() throws Exception {
        runLoop(Duration.ZERO, Outcome.REVOKED, Outcome.START_TIMES_OUT, Outcome.SHUT_DOWN);

        assertThat(calls).containsExactly("start", "close", "start", "close", "start", "stop", "close");
    }

    @Test
    void repeatsFirstJoinOnlyUntilItsTimeout() throws Exception {
        TestGroup.assertFails(ErrorCode.UNAVAILABLE, () -> runLoop(Duration.ZERO, Outcome.START_TIMES_OUT));
        assertThatThrownBy(() -> runLoop(Duration.ofHours(1), Outcome.PORT_IS_IN_USE))
                .isInstanceOf(BindException.class);

        runLoop(Duration.ofHours(1), Outcome.START_TIMES_OUT, Outcome.SHUT_DOWN);

        assertThat(calls).containsOnlyOnce("stop");
    }

    @Test
    void keepsNodeDrainedAfterRevocation() throws Exception {
        runLoop(Duration.ZERO, Outcome.DRAINED_AND_REVOKED, Outcome.SHUT_DOWN);

        assertThat(calls).containsExactly("start", "close", "start drained", "stop", "close");
    }

    @Test
    void abortsStartAtShutdown() throws Exception {
        runLoop(Duration.ZERO, Outcome.START_HANGS_UNTIL_CLOSED);

        assertThat(calls).containsExactly("start", "close");
    }

    @Test
    void rejoinDiscardsUnreleasedReservations() throws Exception {
        MeterRegistry registry = new SimpleMeterRegistry();
        List<Long> initialReservedBytes = new ArrayList<>();
        IncarnationLoop.Factory factory =
                IncarnationLoop.createFactory(MemoryManager::createUnlimited, registry, (memory, _) -> {
                    boolean isFirst = initialReservedBytes.isEmpty();
                    initialReservedBytes.add(memory.getReservedBytes(MemoryUse.INGEST));
                    memory.createReservation("acme", MemoryUse.INGEST).reserveBytes(isFirst ? 64 << 20 : 8 << 20);
                    return new FakeIncarnation(isFirst ? Outcome.REVOKED : Outcome.SHUT_DOWN);
                });

        new IncarnationLoop(factory, shutdownRequest, Duration.ZERO).runUntilShutdown(Duration.ZERO);

        assertThat(initialReservedBytes).containsExactly(0L, 0L);
        assertThat(registry.get("mergepool.memory.reserved.bytes")
                        .tag("use", "ingest")
                        .gauge()
                        .value())
                .isEqualTo(8 << 20);
    }

    private void runLoop(Duration firstJoinTimeout, Outcome... outcomes) throws IOException, InterruptedException {
        Iterator<Outcome> remainingOutcomes = List.of(outcomes).iterator();
        new IncarnationLoop(() -> new FakeIncarnation(remainingOutcomes.next()), shutdownRequest, Duration.ZERO)
                .runUntilShutdown(firstJoinTimeout);
    }

    private final class FakeIncarnation implements Incarnation {
        private final Outcome outcome;
        private final CompletableFuture<Void> closing = new CompletableFuture<>();

        FakeIncarnation(Outcome outcome) {
            this.outcome = outcome;
        }

        @Override
        public void start(boolean isDrained) throws IOException {
            calls.add(isDrained ? "start drained" : "start");
            switch (outcome) {
                case START_TIMES_OUT -> throw new MergepoolException(ErrorCode.UNAVAILABLE, "Timed out");
                case PORT_IS_IN_USE -> throw new BindException();
                case START_HANGS_UNTIL_CLOSED -> {
                    shutdownRequest.complete(null);
                    closing.join();
                }
                default -> {}
            }
        }

        @Override
        public boolean isDrained() {
            return outcome == Outcome.DRAINED_AND_REVOKED;
        }

        @Override
        public CompletableFuture<Boolean> getTermination() {
            if (outcome != Outcome.SHUT_DOWN) {
                return CompletableFuture.completedFuture(true);
            }
            shutdownRequest.complete(null);
            return new CompletableFuture<>();
        }

        @Override
        public void stopGracefully(Duration gracePeriod) {
            calls.add("stop");
        }

        @Override
        public void close() {
            calls.add("close");
            closing.complete(null);
        }
    }
}
