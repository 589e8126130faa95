package io.mergepool.scheduler.relay;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.EventLoop;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.RelayBatch;
import io.mergepool.protocol.RelayedEvent;
import io.mergepool.scheduler.session.PeerConnector;
import io.mergepool.scheduler.session.PeerSession;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A standby's end of its stream to the active scheduler. It forwards the streams of the peers that are connected to this
 * process, and closes them when it closes. It holds no scheduling state.
 */
public final class Relay extends RelayStream implements PeerConnector {
    private final Runnable readinessListener;
    private final Map<Long, EventReceiver<?>> peers = new LinkedHashMap<>();
    private long lastStreamId;
    private boolean hasResponse;

    /** @param readinessListener runs when the active scheduler first answers */
    public Relay(EventLoop loop, Runnable readinessListener) {
        super(loop);
        this.readinessListener = readinessListener;
    }

    public boolean isReady() {
        return hasResponse && isOpen();
    }

    @Override
    public StreamObserver<NodeUpdate> connectNode(StreamObserver<NodeDirective> directives) {
        return addPeer(
                new EventReceiver<>(directives, RelayedEvent::getNodeDirective), RelayedEvent.Builder::setNodeUpdate);
    }

    @Override
    public StreamObserver<ExecutorUpdate> connectExecutor(StreamObserver<ExecutorDirective> directives) {
        return addPeer(
                new EventReceiver<>(directives, RelayedEvent::getExecutorDirective),
                RelayedEvent.Builder::setExecutorUpdate);
    }

    @Override
    public void onNext(RelayBatch received) {
        super.onNext(received);
        if (!hasResponse) {
            hasResponse = true;
            readinessListener.run();
        }
    }

    /** The active scheduler ends every stream with an error, even one that the peer has ended. */
    @Override
    void handleEvent(RelayedEvent event) {
        EventReceiver<?> peer =
                event.hasErrorCause() ? peers.remove(event.getStreamId()) : peers.get(event.getStreamId());
        if (peer != null) {
            peer.deliverEvent(event);
        }
    }

    @Override
    void handleClosure(String cause) {
        Throwable error = PeerSession.createClosureError(cause);
        peers.values().forEach(peer -> peer.observer().onError(error));
        peers.clear();
    }

    private <U> StreamObserver<U> addPeer(EventReceiver<?> peer, BiConsumer<RelayedEvent.Builder, U> bodySetter) {
        peers.put(++lastStreamId, peer);
        return new EventSender<>(lastStreamId, bodySetter, () -> {});
    }
}
