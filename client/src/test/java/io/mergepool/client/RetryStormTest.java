package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's two defenses against overloading servers that recover from an outage. No test opens a connection. */
@Timeout(60)
class RetryStormTest {
    private static final String UNUSED_ADDRESS = "127.0.0.1:1";

    @Test
    void lengthensBackoffWithTheNumberOfWaitingRequests() throws InterruptedException {
        try (NodeConnections connections = new NodeConnections(List.of(UNUSED_ADDRESS), TlsSettings.DISABLED);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(getFirstDelay(connections)).isLessThan(Duration.ofMillis(10));
            try {
                for (int index = 0; index < 500; index++) {
                    var _ = threads.submit(() -> {
                        connections.sleepBeforeRetry(Duration.ofHours(1));
                        return null;
                    });
                }
                while (connections.getWaitingRequestCount() < 500) {
                    Thread.sleep(1);
                }

                assertThat(getFirstDelay(connections)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
            } finally {
                threads.shutdownNow();
            }
        }
    }

    @Test
    void doublesTheProbeTimeoutAfterEachFailureUpToEightSeconds() throws InterruptedException {
        ExpiringProbes probes = new ExpiringProbes();
        ManagedChannel channel = ManagedChannelBuilder.forTarget(UNUSED_ADDRESS)
                .usePlaintext()
                .intercept(probes)
                .build();
        try {
            NodeConnection connection = new NodeConnection(UNUSED_ADDRESS, List.of(channel), () -> false);
            connection.recordCallEnd(Status.OK, new Metadata());
            while (connection.getFailedProbeCount() < 5) {
                connection.requestProbe();
                Thread.sleep(10);
            }
        } finally {
            channel.shutdownNow();
        }

        assertThat(probes.timeoutsInSeconds).containsExactly(1L, 2L, 4L, 8L, 8L);
    }

    /** Returns the delay that follows a request's first failure, without waiting for it. */
    private static Duration getFirstDelay(NodeConnections connections) {
        List<Duration> delays = new ArrayList<>();
        Retries retries = new Retries(connections, Duration.ofHours(1), (error, delay) -> {
            delays.add(delay);
            throw error;
        });
        assertThatThrownBy(() -> retries.runRequest(_ -> {
                    throw new MergepoolException(ErrorCode.UNAVAILABLE, "Scripted outage");
                }))
                .hasMessage("Scripted outage");
        return delays.getFirst();
    }

    /** Ends every call at once with DEADLINE_EXCEEDED, and records its timeout, rounded up. */
    private static final class ExpiringProbes implements ClientInterceptor {
        final List<Long> timeoutsInSeconds = new CopyOnWriteArrayList<>();

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            timeoutsInSeconds.add(Math.ceilDiv(options.getDeadline().timeRemaining(TimeUnit.MILLISECONDS), 1000));
            return new ClientCall<>() {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    listener.onClose(Status.DEADLINE_EXCEEDED, new Metadata());
                }

                @Override
                public void request(int messageCount) {}

                @Override
                public void cancel(String message, Throwable cause) {}

                @Override
                public void halfClose() {}

                @Override
                public void sendMessage(Q message) {}
            };
        }
    }
}
