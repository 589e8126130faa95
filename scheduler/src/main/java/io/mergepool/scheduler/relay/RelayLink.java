package io.mergepool.scheduler.relay;

import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcChannels;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.protocol.RelayBatch;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Relay} open to one scheduler's address. Confined to the event loop. */
public final class RelayLink implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final EventLoop loop;
    private final String address;
    private final String dashboardUrl;
    private final ManagedChannel channel;
    private final Runnable readinessListener;
    private Relay relay;

    /** @param readinessListener runs whenever a new relay becomes ready */
    public RelayLink(
            EventLoop loop,
            GrpcChannels channelFactory,
            String address,
            String dashboardUrl,
            Runnable readinessListener) {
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

    /** Opens a relay, and another whenever it has closed. */
    public void maintainRelay() {
        if (channel.isShutdown()) {
            return;
        }
        if (!relay.isOpen()) {
            channel.resetConnectBackoff();
            relay = new Relay(loop, readinessListener);
            relay.start(PoolServiceGrpc.newStub(channel).connectRelay(new LoopObserver(loop, relay)), dashboardUrl);
        }
        loop.schedule(RETRY_INTERVAL, this::maintainRelay);
    }

    @Override
    public void close() {
        relay.closeStream("The scheduler at address=" + address + " is no longer active");
        channel.shutdownNow();
    }

    /** Moves the calls from the transport thread to the event loop. */
    private record LoopObserver(EventLoop loop, Relay relay) implements StreamObserver<RelayBatch> {
        @Override
        public void onNext(RelayBatch batch) {
            loop.execute(() -> relay.onNext(batch));
        }

        @Override
        public void onError(Throwable error) {
            loop.execute(() -> relay.onError(error));
        }

        @Override
        public void onCompleted() {
            loop.execute(relay::onCompleted);
        }
    }
}
