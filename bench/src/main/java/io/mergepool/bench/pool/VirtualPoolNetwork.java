package io.mergepool.bench.pool;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.EventLoop;
import io.mergepool.poolclient.SchedulerEndpoint;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.scheduler.Scheduler;
import io.mergepool.scheduler.SchedulerConfig;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One scheduler and ordered streams to it with a fixed latency, all on one event loop. */
final class VirtualPoolNetwork implements PoolNetwork {
    static final Duration DEFAULT_LATENCY = Duration.ofNanos(500_000);

    private final EventLoop loop;
    private final Duration latency;
    private @Nullable Scheduler scheduler;

    VirtualPoolNetwork(EventLoop loop, Duration latency) {
        this.latency = latency;
        this.loop = loop;
    }

    /** Starts a scheduler with empty state. */
    Scheduler startScheduler(SchedulerConfig config, ExecutorProvider provider) {
        scheduler = new Scheduler(loop, config, provider);
        scheduler.start();
        return scheduler;
    }

    void stopScheduler() {
        requireNonNull(scheduler).close();
        scheduler = null;
    }

    @Override
    public List<SchedulerEndpoint<NodeUpdate, NodeDirective>> createNodeEndpoints() {
        return List.of(directives -> openStream(directives, Scheduler::connectNode));
    }

    @Override
    public List<SchedulerEndpoint<ExecutorUpdate, ExecutorDirective>> createExecutorEndpoints() {
        return List.of(directives -> openStream(directives, Scheduler::connectExecutor));
    }

    private <U, D> StreamObserver<U> openStream(
            StreamObserver<D> directives, BiFunction<Scheduler, StreamObserver<D>, StreamObserver<U>> connector) {
        if (scheduler == null) {
            new DelayedObserver<>(directives).onError(Status.UNAVAILABLE.asException());
            return new DelayedObserver<>(null);
        }
        return new DelayedObserver<>(connector.apply(scheduler, new DelayedObserver<>(directives)));
    }

    private final class DelayedObserver<T> implements StreamObserver<T> {
        private final @Nullable StreamObserver<T> target;

        /** @param target null drops every event */
        DelayedObserver(@Nullable StreamObserver<T> target) {
            this.target = target;
        }

        @Override
        public void onNext(T message) {
            deliverEvent(observer -> observer.onNext(message));
        }

        @Override
        public void onError(Throwable error) {
            deliverEvent(observer -> observer.onError(error));
        }

        @Override
        public void onCompleted() {
            deliverEvent(StreamObserver::onCompleted);
        }

        private void deliverEvent(Consumer<StreamObserver<T>> event) {
            StreamObserver<T> observer = target;
            if (observer != null) {
                loop.schedule(latency, () -> event.accept(observer));
            }
        }
    }
}
