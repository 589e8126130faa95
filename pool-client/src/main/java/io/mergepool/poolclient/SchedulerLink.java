package io.mergepool.poolclient;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.Backoff;
import io.mergepool.common.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one stream open to a scheduler, which is the active one or relays to it. It selects the endpoint at random, so
 * that the connections spread over the schedulers, retries with jittered backoff, and abandons a stream that is silent
 * for the timeout. Confined to the event loop.
 */
final class SchedulerLink<U, D> {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchedulerLink.class);
    private static final Backoff BACKOFF = Backoff.ofMillis(50, 1000);
    private static final int RETRY_INDEX_OF_WARNING = 4;
    private static final int TIMEOUT_HEARTBEAT_COUNT = 3;
    /** The first answer can wait for a takeover, and then for the registrations of all other peers. */
    private static final int REGISTRATION_TIMEOUT_HEARTBEAT_COUNT = 6;

    /** The node or executor side of the stream. */
    interface Peer<U, D> {
        /** Returns the first message of a new stream. It must be a heartbeat. */
        U createRegistration();

        U createHeartbeat();

        /** Called when a heartbeat is due and all earlier ones have been answered. */
        boolean canOmitHeartbeat();

        /** Called before the first directive of each stream. */
        void handleConnection();

        void handleDirective(D directive);
    }

    private final EventLoop loop;
    private final RandomGenerator random;
    private final List<SchedulerEndpoint<U, D>> endpoints;
    private final Duration heartbeatInterval;
    private final Peer<U, D> peer;

    private @Nullable Stream stream;
    private int endpointIndex;
    private int retryIndex;

    private boolean isClosed;

    SchedulerLink(
            EventLoop loop,
            RandomGenerator random,
            List<SchedulerEndpoint<U, D>> endpoints,
            Duration heartbeatInterval,
            Peer<U, D> peer) {
        this.loop = loop;
        this.random = random;
        this.endpoints = List.copyOf(endpoints);
        this.heartbeatInterval = heartbeatInterval;
        this.peer = peer;
        this.endpointIndex = endpoints.size() > 1 ? random.nextInt(endpoints.size()) : 0;
    }

    /** Opens the first stream. With no endpoints the link stays disconnected. */
    void connect() {
        if (isClosed || endpoints.isEmpty()) {
            return;
        }
        Stream newStream = new Stream();
        stream = newStream;
        newStream.updates = endpoints.get(endpointIndex).openStream(newStream);
        send(peer.createRegistration());
        // The random phase spreads the heartbeats of peers that connect at the same time.
        scheduleHeartbeat(newStream, Duration.ofMillis(random.nextLong(1, heartbeatInterval.toMillis() + 1)));
    }

    /** Returns whether an active scheduler has answered on the current stream. */
    boolean isConnected() {
        return stream != null && stream.hasResponse;
    }

    /** Drops {@code update} if no stream is open; the next registration replaces it. */
    void send(U update) {
        if (stream != null && stream.updates != null) {
            stream.updates.onNext(update);
        }
    }

    void close() {
        isClosed = true;
        if (stream != null && stream.updates != null) {
            stream.updates.onCompleted();
        }
        stream = null;
    }

    private void scheduleHeartbeat(Stream target, Duration delay) {
        loop.schedule(delay, () -> sendHeartbeat(target));
    }

    /** Counts heartbeats, not elapsed time, so that a pause of this process is not taken for a silent scheduler. */
    private void sendHeartbeat(Stream target) {
        if (stream != target) {
            return;
        }
        scheduleHeartbeat(target, heartbeatInterval);

        if (target.hasResponse && target.unansweredHeartbeatCount == 0 && peer.canOmitHeartbeat()) {
            return;
        }
        int maxCount = target.hasResponse ? TIMEOUT_HEARTBEAT_COUNT : REGISTRATION_TIMEOUT_HEARTBEAT_COUNT;
        if (++target.unansweredHeartbeatCount > maxCount) {
            reconnect(target, true, "no answer to " + maxCount + " heartbeats");
            return;
        }
        send(peer.createHeartbeat());
    }

    private void reconnect(Stream failedStream, boolean isSilent, String cause) {
        if (stream != failedStream) {
            return;
        }
        stream = null;
        if (failedStream.updates != null) {
            // Unlike a cancellation, this tells a scheduler that is merely slow that the peer is alive.
            failedStream.updates.onCompleted();
        }
        if (failedStream.hasResponse) {
            LOGGER.info("Lost the stream to the scheduler: endpointIndex={}, cause={}", endpointIndex, cause);
        } else if (retryIndex == RETRY_INDEX_OF_WARNING) {
            LOGGER.warn("No active scheduler found; retrying: endpointIndex={}, cause={}", endpointIndex, cause);
        }
        // A broken stream may mean only a lost connection, so its scheduler gets the first retry.
        if (!failedStream.hasResponse || isSilent) {
            endpoints.get(endpointIndex).closeConnection();
            int offset = endpoints.size() > 2 ? random.nextInt(1, endpoints.size()) : 1;
            endpointIndex = (endpointIndex + offset) % endpoints.size();
        }
        loop.schedule(BACKOFF.computeDelay(retryIndex++, random), this::connect);
    }

    /** Receives directives on transport threads and moves them to the event loop. */
    private final class Stream implements StreamObserver<D> {
        private @Nullable StreamObserver<U> updates;
        private boolean hasResponse;
        private int unansweredHeartbeatCount;

        @Override
        public void onNext(D directive) {
            loop.execute(() -> {
                if (stream != this) {
                    return;
                }
                unansweredHeartbeatCount = 0;
                if (!hasResponse) {
                    hasResponse = true;
                    retryIndex = 0;
                    peer.handleConnection();
                }
                peer.handleDirective(directive);
            });
        }

        @Override
        public void onError(Throwable error) {
            loop.execute(() -> reconnect(this, false, String.valueOf(error.getMessage())));
        }

        @Override
        public void onCompleted() {
            loop.execute(() -> reconnect(this, false, "closed by the scheduler"));
        }
    }
}
