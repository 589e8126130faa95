package io.mergepool.scheduler;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.protocol.RelayBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves the streams of nodes, executors and relays from the transport threads to the scheduler's event loop. */
final class GrpcPoolService extends PoolServiceGrpc.PoolServiceImplBase {
    /** Flow control bounds the event loop's queue at this many updates per stream. */
    private static final int MAX_UNPROCESSED_UPDATE_COUNT = 32;
    /** Four seconds of a relay's batches. With fewer, a short delay of the event loop would limit its throughput. */
    private static final int MAX_UNPROCESSED_BATCH_COUNT = 2048;
    /** Each request is a task for the transport thread, so they are batched. */
    private static final int UPDATES_PER_REQUEST = 16;

    /** Longer than a takeover of the leadership lease, and shorter than a peer's timeout for its registration. */
    private static final Duration MAX_TAKEOVER_WAIT = Duration.ofSeconds(5);

    private final SchedulerHost host;

    /** Streams that wait for an active scheduler, so that their peers need not reconnect during a failover. */
    private final Set<PeerStream<?>> waitingStreams = new LinkedHashSet<>();

    GrpcPoolService(SchedulerHost host) {
        this.host = host;
    }

    /** Starts the sessions of the waiting streams that can now be served. Must run on the event loop. */
    void startWaitingStreams() {
        waitingStreams.removeIf(PeerStream::tryStartSession);
    }

    @Override
    public StreamObserver<NodeUpdate> connectNode(StreamObserver<NodeDirective> directives) {
        return new PeerStream<>(
                directives,
                MAX_UNPROCESSED_UPDATE_COUNT,
                () -> Optional.ofNullable(host.findConnector()).map(connector -> connector.connectNode(directives)));
    }

    @Override
    public StreamObserver<ExecutorUpdate> connectExecutor(StreamObserver<ExecutorDirective> directives) {
        return new PeerStream<>(
                directives,
                MAX_UNPROCESSED_UPDATE_COUNT,
                () -> Optional.ofNullable(host.findConnector())
                        .map(connector -> connector.connectExecutor(directives)));
    }

    @Override
    public StreamObserver<RelayBatch> connectRelay(StreamObserver<RelayBatch> batches) {
        return new PeerStream<>(
                batches,
                MAX_UNPROCESSED_BATCH_COUNT,
                () -> Optional.ofNullable(host.findScheduler())
                        .map(scheduler -> scheduler.connectRelay(batches, host.getDashboardUrl())));
    }

    /** Receives on a transport thread. Its fields are confined to the event loop. */
    private final class PeerStream<U> implements StreamObserver<U> {
        private final ServerCallStreamObserver<?> call;
        private final Supplier<Optional<StreamObserver<U>>> sessionFactory;
        private final List<U> bufferedUpdates = new ArrayList<>();
        private @Nullable StreamObserver<U> session;
        private int processedCount;

        PeerStream(
                StreamObserver<?> directives,
                int maxUnprocessedCount,
                Supplier<Optional<StreamObserver<U>>> sessionFactory) {
            this.call = (ServerCallStreamObserver<?>) directives;
            this.sessionFactory = sessionFactory;
            // With a cancellation handler, onNext drops a message for a cancelled call instead of throwing.
            call.setOnCancelHandler(() -> {});
            call.disableAutoRequest();
            call.request(maxUnprocessedCount);
        }

        @Override
        public void onNext(U update) {
            host.getLoop().execute(() -> {
                if (session != null) {
                    processUpdate(session, update);
                    return;
                }
                bufferedUpdates.add(update);
                if (bufferedUpdates.size() == 1 && !tryStartSession()) {
                    awaitScheduler();
                }
            });
        }

        @Override
        public void onError(Throwable error) {
            endStream(target -> target.onError(error));
        }

        @Override
        public void onCompleted() {
            endStream(StreamObserver::onCompleted);
        }

        private void endStream(Consumer<StreamObserver<U>> event) {
            host.getLoop().execute(() -> {
                if (session != null) {
                    event.accept(session);
                } else if (waitingStreams.remove(this) || bufferedUpdates.isEmpty()) {
                    refuseCall();
                }
            });
        }

        private void awaitScheduler() {
            waitingStreams.add(this);
            host.getLoop().schedule(MAX_TAKEOVER_WAIT, () -> {
                if (waitingStreams.remove(this)) {
                    refuseCall();
                }
            });
        }

        private boolean tryStartSession() {
            StreamObserver<U> newSession = sessionFactory.get().orElse(null);
            if (newSession == null) {
                return false;
            }
            session = newSession;
            bufferedUpdates.forEach(update -> processUpdate(newSession, update));
            bufferedUpdates.clear();
            return true;
        }

        private void processUpdate(StreamObserver<U> target, U update) {
            target.onNext(update);
            if (++processedCount == UPDATES_PER_REQUEST) {
                call.request(processedCount);
                processedCount = 0;
            }
        }

        private void refuseCall() {
            call.onError(GrpcErrors.toStatusException(host.createStandbyError(ErrorCode.NOT_OWNER)));
        }
    }
}
