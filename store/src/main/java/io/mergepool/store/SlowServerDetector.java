package io.mergepool.store;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Finds the servers, up to a third of all, that answer conditional writes much more slowly than the others. WAL slots are acknowledged in order,
 * so such a server delays all writes although it receives only its share. Thread-safe. See journal/scale-out.md.
 */
final class SlowServerDetector {
    static final Duration MIN_AVOIDANCE = Duration.ofSeconds(10);

    private static final int MAX_DOUBLING_COUNT = 3;
    private static final int AVERAGE_WRITE_COUNT = 32;
    private static final double SLOW_FACTOR = 1.25;
    private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(5).toNanos();

    private final LongSupplier clock;
    private final List<Server> servers;
    private final int maxAvoidedCount;

    SlowServerDetector(int serverCount, LongSupplier clock) {
        this.clock = clock;
        this.servers = Stream.generate(Server::new).limit(serverCount).toList();
        this.maxAvoidedCount = Math.min(serverCount - 1, Math.max(1, serverCount / 3));
    }

    /** A single server is never avoided. */
    synchronized boolean isAvoided(int serverIndex) {
        return servers.get(serverIndex).isAvoided();
    }

    synchronized void recordWrite(int serverIndex, long durationNanos) {
        Server server = servers.get(serverIndex);
        if (maxAvoidedCount == 0 || server.isAvoided()) {
            return;
        }
        server.averageNanos += (durationNanos - server.averageNanos) / AVERAGE_WRITE_COUNT;
        double[] otherNanos = servers.stream()
                .filter(other -> !other.equals(server) && !other.isAvoided())
                .mapToDouble(other -> other.averageNanos)
                .sorted()
                .toArray();
        int remainingCount = servers.size() - maxAvoidedCount;
        if (otherNanos.length < remainingCount) {
            // An avoided server has no samples, so it returns with the average of another.
            servers.stream().filter(Server::isAvoided).forEach(avoided -> avoided.averageNanos = server.averageNanos);
            return;
        }
        double referenceNanos = otherNanos[remainingCount - 1];
        if (referenceNanos > 0 && server.averageNanos > SLOW_FACTOR * referenceNanos + SLOW_MARGIN_NANOS) {
            server.startAvoidance();
            server.averageNanos = referenceNanos;
        }
    }

    private final class Server {
        double averageNanos;
        private int avoidanceCount;
        private long avoidanceEndNanos = clock.getAsLong();

        boolean isAvoided() {
            return clock.getAsLong() - avoidanceEndNanos < 0;
        }

        void startAvoidance() {
            long nowNanos = clock.getAsLong();
            int doublingCount = nowNanos - avoidanceEndNanos < MIN_AVOIDANCE.toNanos()
                    ? Math.min(avoidanceCount, MAX_DOUBLING_COUNT)
                    : 0;
            avoidanceCount = doublingCount + 1;
            avoidanceEndNanos = nowNanos + (MIN_AVOIDANCE.toNanos() << doublingCount);
        }
    }
}
