package io.mergepool.client;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection per server, selected round-robin among those that respond. Thread-safe. */
final class NodeConnections implements AutoCloseable {
    private final List<NodeConnection> connections;
    private final AtomicInteger nextIndex =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    private final AtomicInteger waitingRequestCount = new AtomicInteger();

    NodeConnections(List<String> addresses, TlsSettings tls) {
        if (addresses.isEmpty()) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Expected at least one address");
        }
        addresses.forEach(GrpcChannels::parseAddress);
        GrpcChannels channels = new GrpcChannels(tls, null);
        // The listeners only enqueue responses, so they can run on the transport's threads.
        this.connections = addresses.stream()
                .map(address -> new NodeConnection(
                        address,
                        Stream.generate(() -> channels.createBuilder(address)
                                        .directExecutor()
                                        .build())
                                .limit(NodeConnection.CHANNEL_COUNT)
                                .toList(),
                        this::hasUnsuspectedServer))
                .toList();
    }

    private boolean hasUnsuspectedServer() {
        return connections.stream().anyMatch(connection -> connection.isResponsive() && !connection.isSuspected());
    }

    /** Returns the number of requests that are sleeping before another attempt. */
    int getWaitingRequestCount() {
        return waitingRequestCount.get();
    }

    void sleepBeforeRetry(Duration delay) throws InterruptedException {
        waitingRequestCount.incrementAndGet();
        try {
            Thread.sleep(delay);
        } finally {
            waitingRequestCount.decrementAndGet();
        }
    }

    int getCount() {
        return connections.size();
    }

    /**
     * Prefers a responsive connection other than {@code failedConnection}, the one of the previous attempt. First attempts
     * follow the connections' weights.
     */
    NodeConnection selectConnection(@Nullable NodeConnection failedConnection) {
        int startIndex = failedConnection == null
                ? Math.floorMod(nextIndex.getAndIncrement(), connections.size())
                : connections.indexOf(failedConnection) + 1;
        NodeConnection skippedConnection = null;
        for (int offset = 0; offset < connections.size(); offset++) {
            NodeConnection connection = connections.get((startIndex + offset) % connections.size());
            if (!connection.isResponsive() || connection.shouldBeAvoided()) {
                connection.requestProbe();
            } else if (failedConnection != null
                    || ThreadLocalRandom.current().nextDouble() < connection.computeWeight(System.nanoTime())) {
                return connection;
            } else if (skippedConnection == null) {
                skippedConnection = connection;
            }
        }
        return skippedConnection == null ? connections.get(startIndex % connections.size()) : skippedConnection;
    }

    NodeConnection getConnection(String address) {
        return connections.stream()
                .filter(connection -> connection.getAddress().equals(address))
                .findFirst()
                .orElseThrow(() -> new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT, "The client has no connection to address=" + address));
    }

    @Override
    public void close() {
        connections.forEach(NodeConnection::close);
    }
}
