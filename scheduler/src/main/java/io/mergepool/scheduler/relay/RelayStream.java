package io.mergepool.scheduler.relay;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.EventLoop;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.RelayBatch;
import io.mergepool.protocol.RelayedEvent;
import io.mergepool.scheduler.session.PeerSession;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of the stream between a standby and the active scheduler: batching, heartbeats and the timeout. Confined to
 * the event loop.
 */
public abstract class RelayStream implements StreamObserver<RelayBatch> {
    /** Under load, events wait this long at most to share a message. See journal/scheduler-scale.md. */
    private static final Duration MIN_BATCH_INTERVAL = Duration.ofMillis(2);

    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
    private static final int LATE_HEARTBEAT_COUNT = 4;
    /** Long, because closing the stream makes thousands of peers register again. A takeover closes it sooner. */
    private static final int TIMEOUT_HEARTBEAT_COUNT = 32;

    private final EventLoop loop;
    private final RelayBatch.Builder batch = RelayBatch.newBuilder();
    private @Nullable StreamObserver<RelayBatch> output;
    private String peerDashboardUrl = "";
    private int batchBytes;
    private long nextFlushNanos;
    private boolean isFlushScheduled;
    /** Counts this end's heartbeats, not elapsed time, so that its own pause is not taken for silence. */
    private int silentHeartbeatCount;

    RelayStream(EventLoop loop) {
        this.loop = loop;
        this.nextFlushNanos = loop.getNanoTime();
    }

    abstract void handleEvent(RelayedEvent event);

    /** Called once. Must end every relayed stream. */
    abstract void handleClosure(String cause);

    public final void start(StreamObserver<RelayBatch> batches, String dashboardUrl) {
        batch.setDashboardUrl(dashboardUrl);
        output = batches;
        sendHeartbeat();
    }

    /** Returns "" until the other end's first message. */
    public final String getPeerDashboardUrl() {
        return peerDashboardUrl;
    }

    final boolean isOpen() {
        return output != null;
    }

    /** Returns whether the other end is paused, overloaded or cut off, so that its peers' silence means nothing. */
    public final boolean isLate() {
        return silentHeartbeatCount > LATE_HEARTBEAT_COUNT;
    }

    /** Drops {@code event} if the stream is closed. */
    final void sendEvent(RelayedEvent event) {
        if (!isOpen()) {
            return;
        }
        batch.addEvents(event);
        batchBytes += event.getSerializedSize();
        if (batchBytes >= MAX_BATCH_BYTES) {
            flushBatch();
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.schedule(Duration.ofNanos(Math.max(0, nextFlushNanos - loop.getNanoTime())), () -> {
                isFlushScheduled = false;
                flushBatch();
            });
        }
    }

    public final void closeStream(String cause) {
        StreamObserver<RelayBatch> batches = output;
        if (batches != null) {
            output = null;
            batches.onError(PeerSession.createClosureError(cause));
            handleClosure(cause);
        }
    }

    @Override
    public void onNext(RelayBatch received) {
        silentHeartbeatCount = 0;
        if (peerDashboardUrl.isEmpty()) {
            peerDashboardUrl = received.getDashboardUrl();
        }
        if (isOpen()) {
            received.getEventsList().forEach(this::handleEvent);
        }
    }

    @Override
    public final void onError(Throwable error) {
        closeStream("The relay stream failed: " + error.getMessage());
    }

    @Override
    public final void onCompleted() {
        closeStream("The relay stream ended");
    }

    private void sendHeartbeat() {
        if (++silentHeartbeatCount > TIMEOUT_HEARTBEAT_COUNT) {
            closeStream("Heartbeat timeout of the relay stream");
        } else if (isOpen()) {
            flushBatch();
            loop.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeat);
        }
    }

    private void flushBatch() {
        if (output != null) {
            output.onNext(batch.build());
        }
        batch.clear();
        batchBytes = 0;
        nextFlushNanos = loop.getNanoTime() + MIN_BATCH_INTERVAL.toNanos();
    }

    /** Turns the calls on one peer's stream into events. */
    final class EventSender<T> implements StreamObserver<T> {
        private final long streamId;
        private final BiConsumer<RelayedEvent.Builder, T> bodySetter;
        private final Runnable endListener;

        EventSender(long streamId, BiConsumer<RelayedEvent.Builder, T> bodySetter, Runnable endListener) {
            this.streamId = streamId;
            this.bodySetter = bodySetter;
            this.endListener = endListener;
        }

        @Override
        public void onNext(T message) {
            RelayedEvent.Builder event = createEvent();
            bodySetter.accept(event, message);
            sendEvent(event.build());
        }

        @Override
        public void onError(Throwable error) {
            sendEvent(createEvent()
                    .setErrorCause(String.valueOf(error.getMessage()))
                    .build());
            endListener.run();
        }

        @Override
        public void onCompleted() {
            sendEvent(createEvent().setCompletion(Empty.getDefaultInstance()).build());
            endListener.run();
        }

        private RelayedEvent.Builder createEvent() {
            return RelayedEvent.newBuilder().setStreamId(streamId);
        }
    }

    /** Passes the events of one peer's stream to {@code observer}. */
    record EventReceiver<T>(StreamObserver<T> observer, Function<RelayedEvent, T> bodyGetter) {
        void deliverEvent(RelayedEvent event) {
            switch (event.getBodyCase()) {
                case ERROR_CAUSE -> observer.onError(PeerSession.createClosureError(event.getErrorCause()));
                case COMPLETION -> observer.onCompleted();
                default -> observer.onNext(bodyGetter.apply(event));
            }
        }
    }
}
