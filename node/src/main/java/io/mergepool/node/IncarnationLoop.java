package io.mergepool.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryMetrics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one incarnation of a storage node after another, until a shutdown is requested. */
final class IncarnationLoop {
    interface Factory {
        Incarnation createIncarnation() throws IOException;
    }

    interface NodeFactory {
        Incarnation createNode(MemoryManager memory, MeterRegistry registry) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(IncarnationLoop.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    /** How long a shutdown waits for a start in progress, which needs the store. */
    private static final Duration START_ABORT_DELAY = Duration.ofSeconds(5);

    private final Factory factory;
    private final CompletableFuture<Void> shutdownRequest;
    private final Duration gracePeriod;
    private boolean hasJoined;
    private boolean isDrained;

    IncarnationLoop(Factory factory, CompletableFuture<Void> shutdownRequest, Duration gracePeriod) {
        this.factory = factory;
        this.shutdownRequest = shutdownRequest;
        this.gracePeriod = gracePeriod;
    }

    /** An incarnation ends as in a crash, so the result lets neither its reservations nor its meters reach the next. */
    static Factory createFactory(
            Supplier<MemoryManager> memoryFactory, MeterRegistry processRegistry, NodeFactory nodeFactory) {
        MeterRegistry registry = new CompositeMeterRegistry().add(processRegistry);
        return () -> {
            registry.clear();
            MemoryManager memory = memoryFactory.get();
            MemoryMetrics.registerMeters(memory, registry);
            return nodeFactory.createNode(memory, registry);
        };
    }

    /** @param firstJoinTimeout after this time, UNAVAILABLE ends a process that has never joined. Any other keeps trying */
    void runUntilShutdown(Duration firstJoinTimeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + firstJoinTimeout.toNanos();
        while (!shutdownRequest.isDone()) {
            try {
                runIncarnation();
            } catch (MergepoolException error) {
                if (error.getCode() != ErrorCode.UNAVAILABLE
                        || (!hasJoined && System.nanoTime() - deadlineNanos >= 0)) {
                    throw error;
                }
                LOGGER.warn("Cannot join the group; trying again: {}", error.getMessage());
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    private void runIncarnation() throws IOException, InterruptedException {
        try (Incarnation node = factory.createIncarnation()) {
            if (!startIncarnation(node)) {
                return;
            }
            hasJoined = true;
            CompletableFuture<Boolean> termination = node.getTermination();
            CompletableFuture.anyOf(shutdownRequest, termination).join();
            if (termination.isDone()) {
                isDrained = node.isDrained();
                LOGGER.warn("The node lease was revoked; joining again: is_drained={}", isDrained);
            } else {
                node.stopGracefully(gracePeriod);
            }
        }
    }

    /** Returns false if a shutdown has aborted the start. */
    private boolean startIncarnation(Incarnation node) throws IOException {
        CompletableFuture<Void> start = new CompletableFuture<>();
        Thread.ofPlatform().name("node-start").daemon().start(() -> {
            try {
                node.start(isDrained);
                start.complete(null);
            } catch (IOException | RuntimeException | Error error) {
                start.completeExceptionally(error);
            }
        });
        try {
            CompletableFuture.anyOf(start, shutdownRequest).join();
            return start.thenApply(_ -> true)
                    .completeOnTimeout(false, START_ABORT_DELAY.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException error) {
            Throwable cause = requireNonNull(error.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw error;
        }
    }
}
