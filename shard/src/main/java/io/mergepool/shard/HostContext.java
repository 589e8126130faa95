package io.mergepool.shard;

import com.google.common.util.concurrent.MoreExecutors;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ledger.LedgerBlockCache;
import io.mergepool.store.RetryingStore;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What all state machines of one host share. Unless stated otherwise, they and this class run on the event loop. */
public final class HostContext {

    public final ShardHostConfiguration configuration;
    public final ShardHostEnvironment environment;
    public final EventLoop loop;
    public final RetryingStore store;
    public final HostMetrics metrics;
    public final String nodeId;
    public final LedgerBlockCache ledgerBlocks;
    /** Runs background work of all shards one task at a time, so that it takes at most one core from requests. */
    public final Executor serialBackground;

    /** Completes with true if another node has fenced this one. No callback or timer runs afterwards. */
    public final CompletableFuture<Boolean> termination = new CompletableFuture<>();

    private long lastUniqueNumber;

    HostContext(ShardHostConfiguration configuration, ShardHostEnvironment environment) {
        this.configuration = configuration;
        this.environment = environment;
        this.loop = environment.loop();
        this.serialBackground = MoreExecutors.newSequentialExecutor(environment.background());
        this.store = new RetryingStore(environment.store(), loop, environment.random());
        this.metrics = new HostMetrics(environment.meterRegistry());
        this.ledgerBlocks = new LedgerBlockCache(environment.memory());
        this.nodeId = configuration.nodeName() + "-"
                + HexFormat.of().toHexDigits(environment.random().nextLong());
    }

    /** Returns a name that no process has used or will use. */
    public String createUniqueName() {
        return nodeId + "-" + ++lastUniqueNumber;
    }

    public boolean hasElapsed(long startNanos, Duration duration) {
        return loop.getNanoTime() - startNanos >= duration.toNanos();
    }

    /** Thread-safe. */
    public void executeOnLoop(Runnable task) {
        loop.execute(() -> runIfActive(task));
    }

    public EventLoop.Timer scheduleTask(Duration delay, Runnable task) {
        return loop.schedule(delay, () -> runIfActive(task));
    }

    private void runIfActive(Runnable task) {
        if (!termination.isDone()) {
            task.run();
        }
    }

    public <T> CompletableFuture<T> computeInBackground(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, environment.background());
    }

    /** Calls one of the handlers on the event loop when {@code future} completes. */
    public <T> void handleResult(
            CompletableFuture<T> future, Consumer<T> successHandler, Consumer<Throwable> errorHandler) {
        var _ = future.whenComplete((value, error) -> executeOnLoop(() -> {
            if (error == null) {
                successHandler.accept(value);
            } else {
                errorHandler.accept(unwrapError(error));
            }
        }));
    }

    /** For a {@code future} that can fail only after termination: any other failure is a broken invariant. */
    public <T> void handleResult(CompletableFuture<T> future, Consumer<T> successHandler) {
        handleResult(future, successHandler, error -> {
            throw new IllegalStateException("Unexpected failure on node " + nodeId, error);
        });
    }

    /** Returns a future with the same outcome whose dependent stages run on the event loop. */
    public <T> CompletableFuture<T> continueOnLoop(CompletableFuture<T> future) {
        CompletableFuture<T> result = new CompletableFuture<>();
        handleResult(future, result::complete, result::completeExceptionally);
        return result;
    }

    /** Completes {@code target} as {@code source} completes, on the same thread. */
    public static <T> void forwardOutcome(CompletableFuture<T> source, CompletableFuture<T> target) {
        var _ = source.whenComplete((value, error) -> {
            if (error == null) {
                target.complete(value);
            } else {
                target.completeExceptionally(unwrapError(error));
            }
        });
    }

    public static Throwable unwrapError(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    public static CompletableFuture<Void> combineFutures(Collection<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    /** Throws UNAVAILABLE after termination. */
    public void checkActive() {
        if (termination.isDone()) {
            throw createEndedError();
        }
    }

    MergepoolException createEndedError() {
        return new MergepoolException(ErrorCode.UNAVAILABLE, "Node " + nodeId + " has stopped or lost its lease");
    }

    public MergepoolException createNotOwnerError(ShardId shard) {
        return new MergepoolException(
                ErrorCode.NOT_OWNER,
                "Node %s does not serve shard %s".formatted(configuration.nodeName(), BucketLayout.formatShard(shard)));
    }
}
