package io.mergepool.scheduler.relay;

import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcChannels;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.protocol.RelayBatch;
import java.net.ConnectException;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Relay} open to one scheduler's address. Confined to the event loop. */
public final class RelayLink implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    /** After a ready relay has failed, a connection attempt that fails within this time was refused and did not time out. */
    private static final Duration REFUSAL_WINDOW = Duration.ofSeconds(3);

    /** 10 s, counted in intervals so that a pause of this process does not count. */
    private static final int MAX_UNREADY_INTERVAL_COUNT = 50;

    private final EventLoop loop;
    private final String address;
    private final String dashboardUrl;
    private final ManagedChannel channel;
    private final Runnable readinessListener;
    private final Runnable exitListener;
    private Relay relay;
    private long refusalDeadlineNanos;
    private long unreadyIntervalCount;

    /**
     * @param readinessListener runs whenever a new relay becomes ready
     * @param exitListener runs when a ready relay fails and the address then refuses a connection, or in {@link #recordUnservedPeer}
     */
    public RelayLink(
            EventLoop loop,
            GrpcChannels channelFactory,
            String address,
            String dashboardUrl,
            Runnable readinessListener,
            Runnable exitListener) {
        this.exitListener = exitListener;
        this.refusalDeadlineNanos = loop.getNanoTime();
        this.loop = loop;
        this.address = address;
        this.dashboardUrl = dashboardUrl;
        this.channel = channelFactory.createBuilder(address).directExecutor().build();
        this.readinessListener = readinessListener;
        this.relay = new Relay(loop, readinessListener);
    }

    public String getAddress() {
        return address;
    }

    @Nullable
    public Relay findReadyRelay() {
        return relay.isReady() ? relay : null;
    }

    /**
     * Call it when a peer finds no ready relay. The active scheduler may be cut off from the pool but not from the store,
     * and then keeps its lease. A standby that no peer reaches is the one that is cut off, and must not replace it.
     */
    public void recordUnservedPeer() {
        if (unreadyIntervalCount >= MAX_UNREADY_INTERVAL_COUNT) {
            unreadyIntervalCount = 0;
            exitListener.run();
        }
    }

    /** Opens a relay, and another whenever it has closed. */
    public void maintainRelay() {
        if (channel.isShutdown()) {
            return;
        }
        unreadyIntervalCount = relay.isReady() ? 0 : unreadyIntervalCount + 1;
        if (!relay.isOpen()) {
            openRelay();
        }
        loop.schedule(RETRY_INTERVAL, this::maintainRelay);
    }

    private void openRelay() {
        channel.resetConnectBackoff();
        relay = new Relay(loop, readinessListener);
        relay.start(
                PoolServiceGrpc.newStub(channel).connectRelay(new LoopObserver(loop, relay, this::handleError)),
                dashboardUrl);
    }

    private void handleError(Relay failedRelay, Throwable error) {
        boolean wasReady = failedRelay.isReady();
        failedRelay.onError(error);
        if (wasReady) {
            refusalDeadlineNanos = loop.getNanoTime() + REFUSAL_WINDOW.toNanos();
            openRelay();
        } else if (error.getCause() instanceof ConnectException && refusalDeadlineNanos - loop.getNanoTime() > 0) {
            exitListener.run();
        }
    }

    @Override
    public void close() {
        relay.closeStream("The scheduler at address=" + address + " is no longer active");
        channel.shutdownNow();
    }

    /** Moves the calls from the transport thread to the event loop. */
    private record LoopObserver(EventLoop loop, Relay relay, BiConsumer<Relay, Throwable> errorHandler)
            implements StreamObserver<RelayBatch> {
        @Override
        public void onNext(RelayBatch batch) {
            loop.execute(() -> relay.onNext(batch));
        }

        @Override
        public void onError(Throwable error) {
            loop.execute(() -> errorHandler.accept(relay, error));
        }

        @Override
        public void onCompleted() {
            loop.execute(relay::onCompleted);
        }
    }
}
