package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.SenderFence;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the parts of a stream's leader share during one term. They all run on the leader loop. */
final class LeaderTerm {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);

    final HostContext host;
    final SenderFence senderFence;
    final LogConfiguration configuration;
    final EventLoop loop;
    final LeaderMemory memory;
    final AssemblerCandidates assemblerCandidates;
    final RetryingStore store;
    final SlotReader slots = new SlotReader(this);
    final RollbackCheck rollbackCheck = new RollbackCheck(this);
    final int streamIndex;
    final long number;
    /** Completes when the term ends. No callback or timer runs afterwards. */
    final CompletableFuture<Void> termination = new CompletableFuture<>();

    private StoredStream stream;
    private boolean isRestarting;
    private CompletableFuture<Void> lastEdit = CompletableFuture.completedFuture(null);

    /** @param previous the record that this term is about to replace */
    LeaderTerm(
            HostContext host,
            SenderFence senderFence,
            LeaderMemory memory,
            AssemblerCandidates assemblerCandidates,
            int streamIndex,
            StoredStream previous,
            RandomGenerator random) {
        this.host = host;
        this.senderFence = senderFence;
        this.configuration = host.configuration.log();
        this.loop = host.environment.leaderLoop();
        this.memory = memory;
        this.assemblerCandidates = assemblerCandidates;
        this.store = new RetryingStore(host.environment.store(), loop, random, memory.reads);
        this.streamIndex = streamIndex;
        this.number = previous.record().getTerm() + 1;
        this.stream = previous;
    }

    StoredStream getStream() {
        return stream;
    }

    /** Edits the stream's record after all earlier edits. If another node has replaced it, the term ends. */
    CompletableFuture<Void> editRecord(UnaryOperator<StreamRecord.Builder> change) {
        lastEdit = lastEdit.thenCompose(_ -> {
            StreamRecord.Builder content = change.apply(stream.record().toBuilder());
            return stream.swapRecord(store, content).thenAccept(current -> {
                stream = current;
                if (!current.hasEqualObjects() || !current.record().equals(content.build())) {
                    endTerm();
                    throw createEndedError();
                }
            });
        });
        return lastEdit;
    }

    /** Returns the cause while the store refuses this node's writes, or may still refuse a slot as it did in an earlier term. */
    Optional<String> findRefusal() {
        return store.findRefusal()
                .or(() -> Optional.of("The object store has refused a log slot because it is full or denies access")
                        .filter(_ -> stream.record().getRefusedSlotBytes() > 0));
    }

    /** A refused slot blocks all later ones, so another object tests whether the store accepts its size and that of its copy again. */
    void clearRefusalWhenWritable() {
        int sizeBytes = stream.record().getRefusedSlotBytes();
        if (sizeBytes > 0) {
            String key = stream.prefix() + "space-check";
            handleResult(
                    store.put(key, ByteBuffer.allocate(2 * sizeBytes), TransferClass.CRITICAL)
                            .thenCompose(_ -> editRecord(StreamRecord.Builder::clearRefusedSlotBytes))
                            .thenCompose(_ -> store.delete(List.of(key))),
                    _ -> {});
        }
    }

    /**
     * Runs {@code reporter} unless the record has changed, which ends the term. To a leader that has been replaced, an intact
     * log can look damaged.
     */
    void confirmDamage(Runnable reporter) {
        handleResult(
                SafetyRule.ONLY_CURRENT_LEADER_REPORTS_DAMAGE.isEnforced()
                        ? editRecord(UnaryOperator.identity())
                        : CompletableFuture.completedFuture(null),
                _ -> reporter.run());
    }

    /** Like {@link #handleResult}, but a failure reaches {@code errorHandler}: as CORRUPT_DATA, or as NOT_OWNER if a repeat may succeed. */
    <T> void handleRead(CompletableFuture<T> read, Consumer<T> handler, Consumer<MergepoolException> errorHandler) {
        handleResult(read.handle((_, error) -> error == null), isSuccess -> {
            if (isSuccess) {
                handler.accept(read.join());
                return;
            }
            MergepoolException error = GrpcErrors.toMergepoolException(read.exceptionNow());
            if (error.getCode() == ErrorCode.CORRUPT_DATA) {
                confirmDamage(() -> errorHandler.accept(error));
            } else {
                errorHandler.accept(
                        new MergepoolException(ErrorCode.NOT_OWNER, String.valueOf(error.getMessage()), error));
            }
        });
    }

    /** Calls {@code handler} on the loop unless the term has ended. A failure ends the term. */
    <T> void handleResult(CompletableFuture<T> future, Consumer<T> handler) {
        handleResult(future, loop, handler);
    }

    /** Like {@link #handleResult}, with {@link EventLoop#executeUnordered}. */
    <T> void handleResultUnordered(CompletableFuture<T> future, Consumer<T> handler) {
        handleResult(future, loop::executeUnordered, handler);
    }

    private <T> void handleResult(CompletableFuture<T> future, Executor executor, Consumer<T> handler) {
        var _ = future.whenComplete((value, error) -> executor.execute(() -> runIfActive(() -> {
            if (error == null) {
                handler.accept(value);
            } else {
                LOGGER.error("Cannot lead log stream {} in term {}", streamIndex, number, error);
                endTerm();
            }
        })));
    }

    /** Thread-safe. */
    void executeOnLoop(Runnable task) {
        loop.execute(() -> runIfActive(task));
    }

    void scheduleTask(Duration delay, Runnable task) {
        loop.schedule(delay, () -> runIfActive(task));
    }

    private void runIfActive(Runnable task) {
        if (!termination.isDone()) {
            task.run();
        }
    }

    /** Returns whether {@code timeoutCount} leader timeouts have passed since {@code startNanos}. */
    boolean hasElapsed(long startNanos, double timeoutCount) {
        return loop.getNanoTime() - startNanos
                >= timeoutCount * configuration.leaderTimeout().toNanos();
    }

    /** Ends the term after its edits of the record, and makes this node claim the next one. */
    void restartTerm() {
        isRestarting = true;
        handleResult(lastEdit, _ -> endTerm());
    }

    boolean isRestarting() {
        return isRestarting;
    }

    void endTerm() {
        store.close();
        termination.complete(null);
    }

    MergepoolException createRollbackError(long endSlot, StreamShard shard) {
        return new MergepoolException(
                ErrorCode.CORRUPT_DATA,
                "The log of record %s was rolled back: it ends before slot %d, but shard %s has next_slot=%d"
                        .formatted(
                                StoredStream.getRecordKey(stream.prefix()),
                                endSlot,
                                BucketLayout.formatShard(shard.id),
                                shard.ownerNextSlot));
    }

    MergepoolException createEndedError() {
        return createNotLeaderError(host, streamIndex);
    }

    static MergepoolException createNotLeaderError(HostContext host, int streamIndex) {
        return new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "Node %s does not lead log stream %d".formatted(host.configuration.nodeName(), streamIndex));
    }
}
