package io.mergepool.scheduler.relay;

import io.mergepool.common.EventLoop;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.RelayedEvent;
import io.mergepool.scheduler.session.PeerConnector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The active scheduler's end of a standby's relay stream. Each relayed peer gets a session of its own. */
public final class RelaySession extends RelayStream {
    private final PeerConnector scheduler;
    private final Consumer<RelaySession> closureListener;
    private final Map<Long, EventReceiver<?>> sessions = new LinkedHashMap<>();
    private long lastStreamId;

    public RelaySession(EventLoop loop, PeerConnector scheduler, Consumer<RelaySession> closureListener) {
        super(loop);
        this.scheduler = scheduler;
        this.closureListener = closureListener;
    }

    @Override
    void handleEvent(RelayedEvent event) {
        long streamId = event.getStreamId();
        if (streamId > lastStreamId) {
            lastStreamId = streamId;
            sessions.put(streamId, openSession(streamId, event.hasNodeUpdate()));
        }
        EventReceiver<?> session = sessions.get(streamId);
        if (session != null) {
            session.deliverEvent(event);
        }
    }

    /** The peers are presumably alive and will reconnect, so their jobs are not assigned again at once. */
    @Override
    void handleClosure(String cause) {
        List.copyOf(sessions.values()).forEach(session -> session.observer().onCompleted());
        closureListener.accept(this);
    }

    private EventReceiver<?> openSession(long streamId, boolean isNode) {
        Runnable endListener = () -> sessions.remove(streamId);
        if (isNode) {
            return new EventReceiver<>(
                    scheduler.connectNode(new EventSender<NodeDirective>(
                            streamId, RelayedEvent.Builder::setNodeDirective, endListener)),
                    RelayedEvent::getNodeUpdate);
        }
        return new EventReceiver<>(
                scheduler.connectExecutor(new EventSender<ExecutorDirective>(
                        streamId, RelayedEvent.Builder::setExecutorDirective, endListener)),
                RelayedEvent::getExecutorUpdate);
    }
}
